"""The backups in a bucket: `PREFIX/backups/FULL_ID/ID/FILE_NAME.PIECE_INDEX`, and `backup.json` beside them.

A full backup and the incremental ones that depend on it form a chain. See journal/decisions/bucket-backups.md.

- A backup writes only below its own new id, and its summary last. So no failure changes another backup.
- An object holds only records that were not erased when its backup started, and its chain started no later. So once
  the chains that started before some time are deleted, no user remains who was erased before that time.
"""

import asyncio
import functools
import os
import re
import tempfile
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from secrets import token_hex
from typing import BinaryIO, NamedTuple

import msgspec
import obstore

from expunge.cluster.backup.directory import SUMMARY_FILE_NAME, Backup, BackupSummary, Contents
from expunge.cluster.backup.pieces import PIECE_BYTES, decode_piece, encode_piece
from expunge.cluster.validation import check_s3_config, find_exposed_host
from expunge.config import S3Config, Section
from expunge.errors import InvalidInputError, NotFoundError
from expunge.format_versions import BACKUP_FORMAT, BUCKET_BACKUP_FORMAT
from expunge.storage.backup_files import ArchiveReader
from expunge.storage.bucket.objects import compute_transfer_timeout, find_versioning_error
from expunge.storage.bucket.rules import find_replication_error
from expunge.storage.bucket.s3_client import delete_keys, format_url, translate_errors, watch_store
from expunge.storage.bucket.s3_listing import list_directory

DIRECTORY_NAME = "backups"
# Each holds a piece, its base and their encodings in memory.
MAX_CONCURRENT_PIECES = 4
_TIME_FORMAT = "%Y%m%dT%H%M%S.%fZ"
_ID_PATTERN = r"\d{8}T\d{6}\.\d{6}Z-[0-9a-f]{4}"
_KEY_PATTERN = re.compile(rf"({_ID_PATTERN})/({_ID_PATTERN})/[^/]+")


class _BucketFile(Section, frozen=True):
    bucket: S3Config
    allow_plaintext: bool = False
    bucket_replicates_deletions: bool = False


class BucketSummary(msgspec.Struct, frozen=True):
    format_version: int
    cluster_id: str | None
    backup: BackupSummary
    # By file name.
    piece_counts: dict[str, int]
    # Of this backup's own objects.
    stored_bytes: int
    # The cluster may have lacked records that an earlier backup has.
    is_partial: bool = False
    # `LedgerCopy.marker_key` and the ledger's epoch. Empty and 0 in a backup of release 0.8.0.
    marker_key: str = ""
    epoch: int = 0
    # `ArchiveRecord.marker`, and the ledger's change number.
    archive_marker: str = ""
    change_number: int = 0


class BackupName(NamedTuple):
    """Names sort by time."""

    id: str
    full_id: str

    def is_full(self) -> bool:
        return self.id == self.full_id

    def get_full_name(self) -> "BackupName":
        return BackupName(self.full_id, self.full_id)

    def get_start_time(self) -> datetime:
        return datetime.strptime(self.id.partition("-")[0], _TIME_FORMAT).replace(tzinfo=UTC)

    def get_key(self, file_name: str) -> str:
        return f"{DIRECTORY_NAME}/{self.full_id}/{self.id}/{file_name}"


# The keys of each backup, complete or not.
Listing = dict[BackupName, list[str]]


def create_backup_name(start_time: datetime, full_name: BackupName | None) -> BackupName:
    backup_id = f"{start_time:{_TIME_FORMAT}}-{token_hex(2)}"
    return BackupName(backup_id, full_name.id if full_name else backup_id)


def list_complete_names(listing: Listing) -> list[BackupName]:
    """Return the backups that have a summary, as their full backup does, oldest first."""
    names = {name for name, keys in listing.items() if name.get_key(SUMMARY_FILE_NAME) in keys}
    return sorted(name for name in names if name.get_full_name() in names)


def open_backup_bucket(path: Path) -> "BackupBucket":
    """Read the `[bucket]` table of `path`. Relative file names in it are resolved against its directory."""
    try:
        content = msgspec.toml.decode(path.read_text("utf-8-sig"), type=_BucketFile)
    except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    config = content.bucket
    if find_exposed_host(check_s3_config("bucket", config)) and not content.allow_plaintext:
        raise InvalidInputError(
            f"{path}: records would reach {config.endpoint} without TLS: use https, or set allow_plaintext = true"
        )
    paths = {key: getattr(config, key) for key in ("ca_file", "credentials_file")}
    paths = {key: str(path.absolute().parent / os.path.expanduser(value)) for key, value in paths.items() if value}
    return BackupBucket(msgspec.structs.replace(config, **paths), content.bucket_replicates_deletions)


class BackupBucket:
    """Every method raises UnavailableError if the bucket does not answer."""

    def __init__(self, config: S3Config, replicates_deletions: bool = False) -> None:
        self.url = f"{format_url(config)}/{DIRECTORY_NAME}"
        self._replicates_deletions = replicates_deletions
        self._get_store = watch_store(config, "")
        self._get_transfer_store = watch_store(config, "", compute_transfer_timeout(PIECE_BYTES))

    def list_backups(self) -> Listing:
        """Keys of any other form are not a backup's, so they are never deleted."""
        listing: Listing = {}
        for key in list_directory(self._get_store(), DIRECTORY_NAME):
            if match := _KEY_PATTERN.fullmatch(key):
                listing.setdefault(BackupName(match[2], match[1]), []).append(f"{DIRECTORY_NAME}/{key}")
        return listing

    def check_versioning(self) -> None:
        """Raise InvalidInputError if versions or replicas keep deleted objects."""
        error = asyncio.run(find_versioning_error(self._get_store()))
        if not error and not self._replicates_deletions:
            error = asyncio.run(find_replication_error(self._get_store(), f"{DIRECTORY_NAME}/"))
        if error:
            raise InvalidInputError(f"{self.url} would keep the records of deleted backups. {error}")

    def delete_backups(self, listing: Listing, names: Collection[BackupName]) -> None:
        """The summaries go first, so that an interruption leaves no backup that looks complete and is not."""
        keys = {key for name in names for key in listing[name]}
        summary_keys = keys & {name.get_key(SUMMARY_FILE_NAME) for name in names}
        for group in (summary_keys, keys - summary_keys):
            asyncio.run(delete_keys(self._get_store(), sorted(group), is_verified=True))

    def delete_old_chains(self, end_time: datetime, kept_name: BackupName | None = None) -> list[str]:
        """Delete each chain that started before `end_time`, but that of `kept_name`. Return its backups' ids."""
        listing = self.list_backups()
        names = [
            name
            for name in sorted(listing)
            if name.get_full_name().get_start_time() < end_time
            and not (kept_name and name.full_id == kept_name.full_id)
        ]
        self.delete_backups(listing, names)
        return [name.id for name in names]

    def open_backup(self, backup_id: str | None) -> Backup:
        """Return the verified backup `backup_id`, or the newest one."""
        names = [name for name in list_complete_names(self.list_backups()) if backup_id in (None, name.id)]
        if not names:
            description = f"with the id {backup_id!r}; see `expunge list-backups`" if backup_id else "under this prefix"
            raise InvalidInputError(f"{self.url} has no complete backup {description}")
        summary = self.read_summary(names[-1])
        if summary.is_partial and (whole := self.find_whole_backup(names[:-1])):
            raise InvalidInputError(
                f"the newest backup, {names[-1].id}, may lack records that {whole[0].id} has. Restore both, one after"
                " the other, each with --backup-id"
            )
        return Backup(BucketFiles(self, names[-1], summary.piece_counts), summary.backup)

    def find_whole_backup(self, names: list[BackupName]) -> tuple[BackupName, BucketSummary] | None:
        """Return the last of `names` whose summary is readable, and is not partial."""
        for name in reversed(names):
            with suppress(InvalidInputError):
                if not (summary := self.read_summary(name)).is_partial:
                    return name, summary
        return None

    def read_summary(self, name: BackupName) -> BucketSummary:
        key = name.get_key(SUMMARY_FILE_NAME)
        try:
            fields = msgspec.json.decode(self.read_object(key), type=dict[str, object])
            BUCKET_BACKUP_FORMAT.check_version(fields.get("format_version"), key, InvalidInputError)
            summary = msgspec.convert(fields, BucketSummary)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidInputError(f"the backup is damaged: {key}: {error}") from error
        BACKUP_FORMAT.check_version(summary.backup.format_version, key, InvalidInputError)
        return summary

    def read_piece(self, name: BackupName, file_name: str, index: int) -> bytes:
        """Raises InvalidInputError if the piece, or the one of the full backup that it needs, is absent or damaged."""
        key = name.get_key(f"{file_name}.{index}")
        read_base: Callable[[], bytes] = functools.partial(self.read_piece, name.get_full_name(), file_name, index)
        try:
            return decode_piece(self.read_object(key), bytes if name.is_full() else read_base)
        except ValueError as error:
            raise InvalidInputError(f"the backup is damaged: {key}: {error}") from error

    def read_object(self, key: str) -> bytes:
        try:
            with translate_errors():
                return bytes(obstore.get(self._get_transfer_store(), key).bytes())
        except NotFoundError:
            raise InvalidInputError(f"the backup is damaged: {key} is absent") from None

    def write_object(self, key: str, data: bytes) -> None:
        with translate_errors():
            obstore.put(self._get_transfer_store(), key, data, use_multipart=False)


class BucketFiles:
    """Implements `BackupFiles`. An archive passes through a temporary file without a name, which no crash leaves."""

    def __init__(self, bucket: BackupBucket, name: BackupName, piece_counts: dict[str, int]) -> None:
        self.location = f"{bucket.url}/{name.full_id}/{name.id}"
        self.piece_counts = piece_counts
        self._bucket = bucket
        self._name = name
        self._piece_slots = threading.Semaphore(MAX_CONCURRENT_PIECES)

    def open_archive(self, file_name: str, contents_type: type[Contents]) -> ArchiveReader[Contents]:
        with tempfile.TemporaryFile() as file:
            for index in range(self.piece_counts.get(file_name, 0)):
                with self._piece_slots:
                    file.write(self._bucket.read_piece(self._name, file_name, index))
            file.flush()
            return ArchiveReader(f"{self.location}/{file_name}", contents_type, file)


class BucketDestination(BucketFiles):
    """Implements `BackupDestination`."""

    def __init__(self, bucket: BackupBucket, name: BackupName, base_piece_counts: dict[str, int]) -> None:
        super().__init__(bucket, name, {})
        self._base_piece_counts = base_piece_counts
        # By key.
        self.stored_sizes: dict[str, int] = {}
        # The pieces of the full backup that could not serve as a base.
        self.damage_messages: list[str] = []

    @contextmanager
    def create_file(self, file_name: str) -> Iterator[BinaryIO]:
        with tempfile.TemporaryFile() as file:
            yield file
            piece_count = -(-file.seek(0, os.SEEK_END) // PIECE_BYTES)
            file.seek(0)
            for index in range(piece_count):
                with self._piece_slots:
                    data = encode_piece(file.read(PIECE_BYTES), self._read_base(file_name, index))
                    key = self._name.get_key(f"{file_name}.{index}")
                    self._bucket.write_object(key, data)
                self.stored_sizes[key] = len(data)
            self.piece_counts[file_name] = piece_count

    def delete_file(self, file_name: str) -> None:
        keys = [self._name.get_key(f"{file_name}.{index}") for index in range(self.piece_counts.pop(file_name, 0))]
        self._bucket.delete_backups({self._name: keys}, [self._name])
        for key in keys:
            del self.stored_sizes[key]

    def _read_base(self, file_name: str, index: int) -> bytes:
        if index >= self._base_piece_counts.get(file_name, 0):
            return b""
        try:
            return self._bucket.read_piece(self._name.get_full_name(), file_name, index)
        except InvalidInputError as error:
            self.damage_messages.append(str(error))
            return b""
