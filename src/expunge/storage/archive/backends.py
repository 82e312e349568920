"""The two backends of the ledger archive: a directory, which may be a network mount, and an S3 bucket."""

import asyncio
import errno
import os
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol, TypeVar

from expunge.config import S3Config
from expunge.errors import UnavailableError
from expunge.storage.disk.device_reads import read_from_device
from expunge.storage.disk.durability import create_directory, sync_path, write_durably

Result = TypeVar("Result")

_THREAD_COUNT = 8
_DIRECTORY_TIMEOUT_SECONDS = 20


class DamagedFileError(UnavailableError):
    """A file of the archive exists, but has a bad sector or invalid content."""


class ArchiveFiles(Protocol):
    """Small files under keys of the form "directory/name". Every method raises UnavailableError on any failure.

    Several processes may write at once. No method depends on conditional writes, which some S3 services lack.
    """

    async def create_directory(self, directory: str) -> None:
        """Create `directory` and its missing parents."""

    async def write_file(self, key: str, data: bytes) -> None:
        """Create or replace `key`, atomically and durably. Of its directories, only the innermost may be missing."""

    async def read_file(self, key: str) -> bytes:
        """Return the stored content of `key`, never a cached one. A bad sector raises DamagedFileError."""

    async def list_names(self, directory: str) -> list[str]:
        """Return the names of the files in `directory`, which is empty if it does not exist."""

    async def delete_files(self, keys: list[str]) -> None:
        """Delete `keys`, some of which may be absent."""


def open_archive_files(location: str | S3Config, prefix: str) -> ArchiveFiles:
    """Return the files below `prefix` in `location`, which is the path of a directory or a bucket."""
    if isinstance(location, str):
        return DirectoryFiles(Path(location, prefix))
    from expunge.storage.archive.bucket import BucketFiles  # Only clusters with a bucket import obstore.

    return BucketFiles(location, prefix)


class DirectoryFiles:
    """Implements ArchiveFiles. A call to a stalled mount blocks for ever, so the threads are not shared."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, thread_name_prefix="ledger-archive")

    async def create_directory(self, directory: str) -> None:
        def create_parents() -> None:
            path = self._root / directory
            for parent in (*reversed(path.parents), path):
                if not parent.is_dir():
                    create_directory(parent)

        await self._run_in_thread(create_parents)

    async def write_file(self, key: str, data: bytes) -> None:
        await self._run_in_thread(lambda: _write_file(self._root / key, data))

    async def read_file(self, key: str) -> bytes:
        def read_stored_bytes() -> bytes:
            try:
                return bytes(read_from_device(self._root / key))
            except OSError as error:
                if error.errno == errno.EIO:
                    raise DamagedFileError(f"the file {key} cannot be read: {error}") from error
                raise

        return await self._run_in_thread(read_stored_bytes)

    async def list_names(self, directory: str) -> list[str]:
        def list_directory() -> list[str]:
            try:
                return [name for name in os.listdir(self._root / directory) if not name.startswith(".")]
            except FileNotFoundError:
                return []

        return await self._run_in_thread(list_directory)

    async def delete_files(self, keys: list[str]) -> None:
        def unlink_files() -> None:
            for key in keys:
                (self._root / key).unlink(missing_ok=True)

        await self._run_in_thread(unlink_files)

    async def _run_in_thread(self, function: Callable[[], Result]) -> Result:
        try:
            async with asyncio.timeout(_DIRECTORY_TIMEOUT_SECONDS):
                return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except TimeoutError as error:
            raise UnavailableError(f"{self._root} did not answer within {_DIRECTORY_TIMEOUT_SECONDS} s") from error
        except OSError as error:
            raise UnavailableError(str(error)) from error


def _write_file(path: Path, data: bytes) -> None:
    if not path.parent.is_dir():
        # Without `parents`, so that a write to an unmounted archive fails instead of landing below the mount point.
        path.parent.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent.parent)
    # A deposed leader may write the same key at the same time, so the temporary name is random.
    temporary_path = path.with_name(f".{secrets.token_hex(8)}")
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        write_durably(descriptor, data)
        temporary_path.replace(path)
    except OSError:
        temporary_path.unlink(missing_ok=True)
        raise
    finally:
        os.close(descriptor)
    sync_path(path.parent)
