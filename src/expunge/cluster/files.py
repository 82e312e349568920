"""Private files of a data directory."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec

from expunge.config import drop_unknown_keys
from expunge.errors import InvalidInputError
from expunge.format_versions import Format
from expunge.storage.disk.durability import replace_file

# The processes of a supervisor that was just killed may hold the lock and the ports for a moment.
RELEASE_TIMEOUT_SECONDS = 2.0

Contents = TypeVar("Contents")


def open_private(path: str, flags: int) -> int:
    """An `opener` that creates files with mode 0600."""
    return os.open(path, flags, 0o600)


def create_private_directory(path: Path) -> None:
    """Create `path` and its missing parents with mode 0700."""
    if not path.is_dir():
        create_private_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)


def write_private_file(path: Path, data: bytes, is_durable: bool = True) -> None:
    """Replace `path` atomically."""
    create_private_directory(path.parent)
    replace_file(str(path), data, should_sync=is_durable)


def read_versioned_json(path: Path, contents_type: type[Contents], file_format: Format) -> Contents:
    """Decode `path`. An unknown `format_version` raises InvalidInputError before the other fields are validated."""
    fields = msgspec.json.decode(path.read_bytes(), type=dict[str, object])
    file_format.check_version(fields.get("format_version"), path, InvalidInputError)
    if isinstance(tables := fields.get("config"), dict):  # A later release may have written it, before a rollback.
        drop_unknown_keys(tables)
    return msgspec.convert(fields, contents_type)


@contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    """Create `data_directory` and hold its lock, or raise InvalidInputError if another process holds it."""
    try:
        create_private_directory(data_directory)
        descriptor = open_private(str(data_directory / "lock"), os.O_RDWR | os.O_CREAT)
    except OSError as error:
        raise InvalidInputError(f"cannot use {data_directory} as the data directory: {error}") from error
    try:
        deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
        while True:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise InvalidInputError(f"a cluster is already running in {data_directory}") from None
                time.sleep(0.05)
        yield
    finally:
        os.close(descriptor)
