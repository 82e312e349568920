"""The files with which a restore marks a data directory. A store deletes them once it has reached a leader."""

import contextlib
from pathlib import Path

import msgspec

from expunge.config import TrainingSpecification
from expunge.storage.disk.durability import create_directory, replace_file, sync_path

# In a data directory that was empty before a restore. A cluster that was founded there would lack every erasure.
RESTORE_MARKER_FILE_NAME = "awaits-restore"
# In a node's directory.
RESTORE_ATTEMPT_FILE_NAME = "restore-attempt.json"


class RestoreAttempt(msgspec.Struct, frozen=True):
    """The last run of `expunge restore` that has passed its checks. Each store saves it before the first object."""

    # That of the restored objects. A node that was started on an empty disk has the defaults of a new cluster.
    specification: TrainingSpecification
    # The lowest attempt id of the restored objects.
    first_attempt_id: int
    # Covers the keys of the earlier objects with records, on all disks and in the bucket.
    source_digest: str
    # Identifies the backup. None for a restore from the disks alone.
    backup_marker_key: str | None
    is_committed: bool = False


def write_restore_marker(data_directory: Path) -> None:
    create_directory(data_directory)
    # The stores of `expunge up` write it at once, so they cannot share a temporary file.
    (data_directory / RESTORE_MARKER_FILE_NAME).touch(0o600)
    sync_path(data_directory)


def describe_pending_restore(data_directory: Path) -> str | None:
    """Return why no cluster may be founded in `data_directory`, or None if one may."""
    if not (path := data_directory / RESTORE_MARKER_FILE_NAME).exists():
        return None
    return (
        f"no restore into {data_directory} has finished, and a new cluster would accept the erased users again. Run"
        f" `expunge restore` until it succeeds. To found an empty cluster instead, delete {path}."
    )


def write_restore_attempt(node_directory: Path, attempt: RestoreAttempt) -> None:
    replace_file(str(node_directory / RESTORE_ATTEMPT_FILE_NAME), msgspec.json.encode(attempt), should_sync=True)


def read_restore_attempt(node_directory: Path) -> RestoreAttempt | None:
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode((node_directory / RESTORE_ATTEMPT_FILE_NAME).read_bytes(), type=RestoreAttempt)
    return None


def delete_restore_files(node_directory: Path) -> None:
    (node_directory / RESTORE_ATTEMPT_FILE_NAME).unlink(missing_ok=True)
    (node_directory.parent / RESTORE_MARKER_FILE_NAME).unlink(missing_ok=True)
