"""A backup directory: one archive for each built shard, each base and the ledger, and a summary written last."""

import fcntl
import functools
import itertools
import os
import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.catalog import MAX_SHARD_COUNT, Catalog, create_default_catalog, get_ensemble_id, get_local_index
from expunge.client.sync_client import Client
from expunge.cluster.backup.ledger_copy import LedgerCut
from expunge.cluster.files import create_private_directory, open_private, read_versioned_json, write_private_file
from expunge.config import TrainingSpecification
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.errors import (
    EnsembleBusyError,
    ExpungeError,
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from expunge.format_versions import BACKUP_FORMAT
from expunge.formats import ShardCopy
from expunge.models.bases import list_base_digests
from expunge.storage.backup_files import ArchiveReader, LedgerCopy
from expunge.storage.disk.durability import sync_descriptor
from expunge.storage.ledger.protocol import LedgerItem
from expunge.training.manifests import decode_manifest

SUMMARY_FILE_NAME = "backup.json"
LEDGER_FILE_NAME = "ledger.archive"
# A change of leader releases the pins, so an archive may have to start again.
MAX_DOWNLOAD_ATTEMPTS = 3
RETRY_DELAY_SECONDS = 1
# After a restore, a shard is refused for as long as copy jobs add records to its ensemble.
COPY_TIMEOUT_SECONDS = 120
# What a killed backup can leave: archives, and the temporary file of the summary.
_INCOMPLETE_FILE_NAME = re.compile(r"(shard-\d{4,}|base-[0-9a-f]{64}|ledger)\.archive|\.backup\.json")

Contents = TypeVar("Contents")


class BackupSummary(msgspec.Struct, frozen=True):
    format_version: int
    # Every record that was acknowledged before this time is in the backup, unless it was erased.
    started_at: datetime
    specification: TrainingSpecification
    model_version: str
    key_fingerprint: str
    record_count: int
    model_count: int
    size_bytes: int
    # By file name.
    digests: dict[str, str]


def get_shard_file_name(shard_index: int) -> str:
    return f"shard-{shard_index:04d}.archive"


def get_base_file_name(base_digest: str) -> str:
    return f"base-{base_digest}.archive"


def create_backup(client: Client, directory: Path, report_progress: Callable[[int, int], None]) -> BackupSummary:
    """Download a backup into `directory`, and verify it. `report_progress` gets the finished and total shards."""
    with _reserve_directory(directory):
        summary = _download_archives(client, directory, report_progress)
        problems = client.get_status().problems
        # These are the checks of a restore. The summary marks the backup as complete, so it is written after them.
        Backup(directory, summary)
        write_private_file(directory / SUMMARY_FILE_NAME, msgspec.json.format(msgspec.json.encode(summary)))
    if problem := next((item for item in problems if item.code == "unread_data"), None):
        # The files stay, because they protect the other records during the restore that the problem advises.
        raise UnavailableError(
            f"the backup in {directory} is restorable and has {summary.record_count:,} records, but omits those that"
            f" the cluster has not read. {problem.message} Then back up into a new directory"
        )
    # The backup is whole without this. Its age is then overstated.
    with suppress(ExpungeError):
        client.complete_backup()
    return summary


@contextmanager
def _reserve_directory(directory: Path) -> Iterator[None]:
    """Lock `directory`, and remove an incomplete backup from it before the block, and again if the block fails."""
    refusal = InvalidInputError(f"{directory} exists and is not an empty directory or an incomplete backup")
    if directory.exists() and not directory.is_dir():
        raise refusal
    create_private_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"another backup is writing to {directory}") from None
        if not all(_INCOMPLETE_FILE_NAME.fullmatch(path.name) for path in directory.iterdir()):
            raise refusal
        _remove_incomplete_backup(directory)
        try:
            yield
        finally:
            _remove_incomplete_backup(directory)
    finally:
        os.close(descriptor)


def _remove_incomplete_backup(directory: Path) -> None:
    if not (directory / SUMMARY_FILE_NAME).exists():
        for path in directory.iterdir():
            if _INCOMPLETE_FILE_NAME.fullmatch(path.name):
                path.unlink()


def _download_archives(client: Client, directory: Path, report_progress: Callable[[int, int], None]) -> BackupSummary:
    started_at, status = datetime.now(UTC), client.get_status()
    # By shard index.
    ensemble_names = {
        ensemble.id * MAX_SHARD_COUNT + index: ensemble.name
        for ensemble in status.ensembles
        if ensemble.state != "building"
        for index in range(ensemble.total_shards)
    }

    def download_shard(index: int) -> ArchiveReader[ShardCopy] | None:
        download = functools.partial(
            client.download_backup_archive, get_local_index(index), ensemble=ensemble_names[index]
        )
        try:
            return _download_archive(download, directory / get_shard_file_name(index), ShardCopy)
        except NotFoundError:
            return None  # Its ensemble was deleted.

    shards: dict[int, ArchiveReader[ShardCopy] | None] = {}
    for index, shard in zip(ensemble_names, map_in_threads(download_shard, ensemble_names), strict=True):
        shards[index] = shard
        report_progress(len(shards), len(ensemble_names))
    # The ledger comes last, so that it has every erasure that a shard has applied.
    ledger = _download_archive(
        lambda file: client.download_backup_archive(None, file), directory / LEDGER_FILE_NAME, LedgerCopy
    )
    catalog = _get_catalog(ledger.contents)
    digests, record_count, model_count, size_bytes = {}, 0, 0, 0
    for index, shard in shards.items():
        if catalog.find_ensemble(get_ensemble_id(index)) is None:
            (directory / get_shard_file_name(index)).unlink()
            continue
        if shard is None:
            raise UnavailableError(f"shard {get_local_index(index)} of {ensemble_names[index]} was not found")
        digests[get_shard_file_name(index)] = shard.digest.hex()
        if get_ensemble_id(index) == catalog.promoted_id:
            record_count += shard.contents.record_count
        model_count += shard.contents.model is not None
        size_bytes += shard.size
    for base_digest in list_base_digests(catalog.ensembles):
        download = functools.partial(client.download_base_archive, base_digest)
        base = _download_archive(download, directory / get_base_file_name(base_digest), str)
        digests[get_base_file_name(base_digest)] = base.digest.hex()
        size_bytes += base.size
    identity = ledger.contents.identity
    return BackupSummary(
        BACKUP_FORMAT.version,
        started_at,
        identity.specification,
        identity.model_version,
        identity.key_fingerprint.hex(),
        record_count,
        model_count,
        size_bytes + ledger.size,
        digests | {LEDGER_FILE_NAME: ledger.digest.hex()},
    )


def _get_catalog(ledger: LedgerCopy) -> Catalog:
    return ledger.catalog or create_default_catalog(ledger.identity.specification)


def _download_archive(
    download: Callable[[BinaryIO], None], path: Path, contents_type: type[Contents]
) -> ArchiveReader[Contents]:
    """Write and fsync one archive, and verify it while other archives download. Return its closed reader."""
    remaining_count, copy_deadline = MAX_DOWNLOAD_ATTEMPTS, time.monotonic() + COPY_TIMEOUT_SECONDS
    while True:
        with open(path, "wb", opener=open_private) as file:
            download(file)
            file.flush()
            sync_descriptor(file.fileno())
        try:
            with ArchiveReader(path, contents_type) as archive:
                archive.verify_parts()
                return archive
        except (UnavailableError, OverloadedError):
            remaining_count -= 1
            if remaining_count == 0:
                raise
        except EnsembleBusyError:
            if time.monotonic() > copy_deadline:
                raise
        time.sleep(RETRY_DELAY_SECONDS)


class Backup:
    """A backup whose bytes, references and ledger were verified. The constructor raises InvalidInputError otherwise."""

    def __init__(self, directory: Path, summary: BackupSummary | None = None) -> None:
        """`summary` stands in for the summary file of a backup that is being written, and whose parts are verified."""
        self._directory = directory
        self._are_parts_verified = summary is not None
        self.summary = summary or _read_summary(directory)
        self.ledger = self._verify_archive(LEDGER_FILE_NAME, LedgerCopy)
        self.catalog = self._create_catalog()
        self.base_digests = list_base_digests(self.catalog.ensembles)
        for base_digest in self.base_digests:
            self._verify_archive(get_base_file_name(base_digest), str)
        shard_indexes = [index for item in self.catalog.ensembles if item.is_ready for index in item.shard_indexes]
        self.shards = list(
            map_in_threads(lambda index: self._verify_archive(get_shard_file_name(index), ShardCopy), shard_indexes)
        )
        if [shard.shard_index for shard in self.shards] != shard_indexes:
            raise InvalidInputError(f"the backup is damaged: the shard files in {directory} were renamed")
        # By shard index.
        self.manifests = {shard.shard_index: self._verify_references(shard) for shard in self.shards}
        self._cut = LedgerCut(
            itertools.chain.from_iterable(self._read_ledger_pages()),
            [shard.ledger_head for shard in self.shards],
            self.ledger.identity.key_fingerprint,
        )
        erasures = [item for item in self.ledger.unfinished_erasures if item.status.id in self._cut.erasure_ids]
        self.ledger = replace(self.ledger, unfinished_erasures=erasures)

    def _create_catalog(self) -> Catalog:
        """The catalog is that of the backup's end. An ensemble that was built only by then has no archives."""
        catalog = _get_catalog(self.ledger)
        ensembles = tuple(
            item
            if get_shard_file_name(item.shard_indexes[0]) in self.summary.digests
            else replace(item, ready_sequence=None)
            for item in catalog.ensembles
        )
        catalog = replace(catalog, ensembles=ensembles)
        if not catalog.get_ensemble(None).is_ready:
            raise InvalidInputError("the backup lacks the promoted ensemble, which was built while it ran; repeat it")
        return catalog

    def open_shard(self, shard_index: int) -> ArchiveReader[ShardCopy]:
        return ArchiveReader(self._directory / get_shard_file_name(shard_index), ShardCopy)

    def open_base(self, base_digest: str) -> ArchiveReader[str]:
        return ArchiveReader(self._directory / get_base_file_name(base_digest), str)

    def iterate_ledger_pages(self) -> Iterator[list[LedgerItem]]:
        """Yield a consistent state of the ledger, as non-empty pages in key order."""
        for page in self._read_ledger_pages():
            if items := list(self._cut.select_items(page)):
                yield items

    def _read_ledger_pages(self) -> Iterator[list[LedgerItem]]:
        with ArchiveReader(self._directory / LEDGER_FILE_NAME, LedgerCopy) as archive:
            for part in archive.parts.values():
                yield msgspec.msgpack.decode(archive.read_part(part), type=list[LedgerItem])

    def _verify_references(self, shard: ShardCopy) -> ShardManifest:
        with self.open_shard(shard.shard_index) as archive:
            manifest = decode_manifest(
                archive.start_get(shard.manifest).result(), shard.manifest.key, InvalidInputError
            )
            for reference in manifest.list_references() + ([shard.model.reference] if shard.model else []):
                part = archive.parts.get(reference.key)
                if part is None or part.digest != reference.digest:
                    raise InvalidInputError(f"the backup is damaged: it lacks the object {reference.key}")
        return manifest

    def _verify_archive(self, file_name: str, contents_type: type[Contents]) -> Contents:
        with ArchiveReader(self._directory / file_name, contents_type) as archive:
            if archive.digest.hex() != self.summary.digests.get(file_name):
                raise InvalidInputError(f"the backup is damaged: {file_name} is not the file in {SUMMARY_FILE_NAME}")
            if not self._are_parts_verified:
                archive.verify_parts()
            return archive.contents


def _read_summary(directory: Path) -> BackupSummary:
    path = directory / SUMMARY_FILE_NAME
    if not path.is_file():
        raise InvalidInputError(f"{directory} is not a complete backup: it has no {SUMMARY_FILE_NAME}")
    try:
        return read_versioned_json(path, BackupSummary, BACKUP_FORMAT)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"the backup is damaged: {path}: {error}") from error
