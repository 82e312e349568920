"""Downloads the archives of a backup from a running cluster."""

import fcntl
import functools
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import BinaryIO, Protocol

import msgspec

from expunge.api import Problem
from expunge.catalog import MAX_SHARD_COUNT, get_ensemble_id, get_local_index
from expunge.client.sync_client import Client
from expunge.cluster.backup.directory import (
    LEDGER_FILE_NAME,
    SUMMARY_FILE_NAME,
    Backup,
    BackupDirectory,
    BackupFiles,
    BackupSummary,
    Contents,
    get_base_file_name,
    get_catalog,
    get_shard_file_name,
)
from expunge.cluster.backup.pending_shards import download_retrained_shards
from expunge.cluster.files import create_private_directory, open_private, write_private_file
from expunge.data.kernels.parallel import map_in_threads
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

# A change of leader releases the pins, so an archive may have to start again.
MAX_DOWNLOAD_ATTEMPTS = 3
RETRY_DELAY_SECONDS = 1
# After a restore, a shard is refused for as long as copy jobs add records to its ensemble.
COPY_TIMEOUT_SECONDS = 120
# What a killed backup can leave: archives, and the temporary file of the summary.
_INCOMPLETE_FILE_NAME = re.compile(r"(shard-\d{4,}|base-[0-9a-f]{64}|ledger)\.archive|\.backup\.json")
# By the code of a health problem.
_OMITTED_RECORDS = {
    "unread_data": "those that the cluster has not read",
    "recovery_unaccepted": "any that the cluster has lost",
}


class BackupDestination(BackupFiles, Protocol):
    def create_file(self, file_name: str) -> AbstractContextManager[BinaryIO]:
        """Return an empty file for reading and writing, which is durable once the block has ended without an error."""

    def delete_file(self, file_name: str) -> None:
        """`file_name` may be absent."""


class DirectoryDestination(BackupDirectory):
    """Implements `BackupDestination`."""

    @contextmanager
    def create_file(self, file_name: str) -> Iterator[BinaryIO]:
        with open(self.path / file_name, "w+b", opener=open_private) as file:
            yield file
            file.flush()
            sync_descriptor(file.fileno())

    def delete_file(self, file_name: str) -> None:
        (self.path / file_name).unlink(missing_ok=True)


def create_backup(client: Client, directory: Path, report_progress: Callable[[int, int], None]) -> BackupSummary:
    """Download a backup into `directory`, and verify it. `report_progress` gets the finished and total shards."""
    with _reserve_directory(directory):
        summary = download_archives(client, DirectoryDestination(directory), report_progress)
        problems = client.get_status().problems
        # These are the checks of a restore. The summary marks the backup as complete, so it is written after them.
        Backup(directory, summary, are_parts_verified=True)
        write_private_file(directory / SUMMARY_FILE_NAME, msgspec.json.format(msgspec.json.encode(summary)))
    finish_backup(client, str(directory), summary, describe_omission(problems))
    return summary


def describe_omission(problems: Sequence[Problem]) -> str | None:
    """Return which acknowledged records a cluster with `problems` may lack, or None if it has all."""
    problem = next((item for item in problems if item.code in _OMITTED_RECORDS), None)
    return f"{_OMITTED_RECORDS[problem.code]}. {problem.message}" if problem else None


def finish_backup(client: Client, location: str, summary: BackupSummary, omission: str | None) -> None:
    """Record a stored backup in the cluster, or raise UnavailableError if it has an `omission`."""
    if omission:
        # The files stay, because they protect the other records during the restore that the message advises.
        raise UnavailableError(
            f"the backup in {location} is restorable and has {summary.record_count:,} records, but omits {omission}"
            " Then make a new backup"
        )
    # The backup is whole without this. Its age is then overstated.
    with suppress(ExpungeError):
        client.complete_backup()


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


def download_archives(
    client: Client, destination: BackupDestination, report_progress: Callable[[int, int], None]
) -> BackupSummary:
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
            return _download_archive(download, destination, get_shard_file_name(index), ShardCopy)
        except NotFoundError:
            return None  # Its ensemble was deleted.

    shards: dict[int, ArchiveReader[ShardCopy] | None] = {}

    def download_shards(indexes: list[int]) -> list[ShardCopy]:
        for index in shards.keys() & indexes:
            destination.delete_file(get_shard_file_name(index))
            del shards[index]
        for index, shard in zip(indexes, map_in_threads(download_shard, indexes), strict=True):
            shards[index] = shard
            report_progress(len(shards), len(ensemble_names))
        return [shard.contents for shard in shards.values() if shard]

    download_retrained_shards(client, ensemble_names, download_shards)
    # The ledger comes last, so that it has every erasure that a shard has applied.
    ledger = _download_archive(
        lambda file: client.download_backup_archive(None, file), destination, LEDGER_FILE_NAME, LedgerCopy
    )
    catalog = get_catalog(ledger.contents)
    digests, record_count, model_count, size_bytes = {}, 0, 0, 0
    for index, shard in shards.items():
        if catalog.find_ensemble(get_ensemble_id(index)) is None:
            destination.delete_file(get_shard_file_name(index))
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
        base = _download_archive(download, destination, get_base_file_name(base_digest), str)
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


def _download_archive(
    download: Callable[[BinaryIO], None], destination: BackupDestination, file_name: str, contents_type: type[Contents]
) -> ArchiveReader[Contents]:
    """Store one archive, and verify it while other archives download. Return its closed reader."""
    remaining_count, copy_deadline = MAX_DOWNLOAD_ATTEMPTS, time.monotonic() + COPY_TIMEOUT_SECONDS
    while True:
        has_reply = False
        try:
            with destination.create_file(file_name) as file:
                download(file)
                file.flush()
                has_reply = True
                with ArchiveReader(f"{destination.location}/{file_name}", contents_type, file) as archive:
                    archive.verify_parts()
            return archive
        except (UnavailableError, OverloadedError):
            remaining_count -= 1
            if remaining_count == 0 or not has_reply:  # The client has its own retries.
                raise
        except EnsembleBusyError:
            if time.monotonic() > copy_deadline:
                raise
        time.sleep(RETRY_DELAY_SECONDS)
