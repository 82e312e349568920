"""Writes files, and flushes files and directories to stable storage."""

import array
import contextlib
import errno
import fcntl
import os
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

from expunge.errors import DiskFullError, UnavailableError

# From linux/fs.h, for x86-64 and ARM64.
_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_TOPDIR_FL = 0x20000
# Every fsync on a disk, of etcd and the ledger too, waits for the flushes and discards in progress. Large files are
# therefore flushed and freed in steps of at most this size (journal/decisions/disk-contention.md).
MAX_STEP_BYTES = 4 * 1024**2
# Volumes also limit operations. A standard volume allows this much for each, and an fsync takes about three.
OPERATION_COST_BYTES = 43 * 1024
SYNC_COST_BYTES = 128 * 1024
# Freeing a file's blocks costs about this fraction of writing them.
_DELETION_COST_DIVISOR = 16


class Pacing(NamedTuple):
    """Splits bulk I/O into steps. `pace_step` gets the cost of a step in bytes, and blocks until that may run."""

    step_bytes: int = MAX_STEP_BYTES
    pace_step: Callable[[int], contextlib.AbstractContextManager[object]] = contextlib.nullcontext


UNPACED = Pacing()


def get_deletion_cost(freed_bytes: int) -> int:
    return freed_bytes // _DELETION_COST_DIVISOR


def write_all(descriptor: int, data: bytes | memoryview) -> None:
    unwritten = memoryview(data)
    while unwritten:
        unwritten = unwritten[os.write(descriptor, unwritten) :]


def create_disk_error(error: OSError) -> UnavailableError:
    error_type = DiskFullError if error.errno in (errno.ENOSPC, errno.EDQUOT) else UnavailableError
    return error_type(f"the disk failed: {error}")


def sync_descriptor(descriptor: int) -> None:
    if sys.platform == "darwin":
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)  # fsync leaves the data in the drive's cache there.
    else:
        os.fsync(descriptor)


def sync_data(descriptor: int) -> None:
    """Flush bytes that were overwritten. Unlike `sync_descriptor`, this need not commit the file system's journal."""
    if sys.platform == "darwin":
        sync_descriptor(descriptor)
    else:
        os.fdatasync(descriptor)


def sync_path(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def write_durably(descriptor: int, data: bytes | memoryview, pacing: Pacing = UNPACED) -> None:
    view = memoryview(data)
    # Equal steps avoid an fsync for a small remainder.
    step_count = max(1, round(len(view) / pacing.step_bytes))
    for index in range(step_count):
        part = view[len(view) * index // step_count : len(view) * (index + 1) // step_count]
        with pacing.pace_step(len(part) + SYNC_COST_BYTES):
            write_all(descriptor, part)
            sync_descriptor(descriptor)


def overwrite_extents(descriptor: int, data: memoryview, extents: list[list[int]]) -> None:
    """Durably write `data[start:end]` at `start`, for each of `extents`. `data` has the size of the file."""
    for start, end in extents:
        while unwritten := data[start:end]:
            start += os.pwrite(descriptor, unwritten, start)
    sync_data(descriptor)


def delete_file_in_steps(path: str, pacing: Pacing = UNPACED) -> None:
    """Unlink `path`, then free its blocks by truncation. No process may have the file mapped."""
    descriptor = os.open(path, os.O_RDWR)
    try:
        os.unlink(path)
        status = os.fstat(descriptor)
        if status.st_nlink == 0:  # Another hard link keeps its content.
            with contextlib.suppress(OSError):  # Closing the file frees the remaining blocks.
                for size in range(status.st_size - MAX_STEP_BYTES, 0, -MAX_STEP_BYTES):
                    with pacing.pace_step(get_deletion_cost(MAX_STEP_BYTES)):
                        os.ftruncate(descriptor, size)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` if it is missing, and make its directory entry durable."""
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_path(path.parent)


def spread_subdirectories(path: str) -> None:
    """Make ext4 allocate the subdirectories of `path` in different block groups, as `chattr +T` does.

    Without a journal, ext4 examines every recently deleted inode of a group whenever it creates a file there.
    """
    if sys.platform != "linux":
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        with contextlib.suppress(OSError):  # Other file systems lack this flag.
            flags = array.array("I", [0, 0])
            fcntl.ioctl(descriptor, _FS_IOC_GETFLAGS, flags)
            flags[0] |= _FS_TOPDIR_FL
            fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, flags)
    finally:
        os.close(descriptor)


def replace_file(path: str, data: bytes | memoryview, *, should_sync: bool) -> None:
    replace_files({path: data}, should_sync=should_sync)


def replace_files(files: Mapping[str, bytes | memoryview], *, should_sync: bool, pacing: Pacing = UNPACED) -> None:
    """Write `files`, which are in one directory, atomically and in order. The caller excludes other writers of them."""
    for path, data in files.items():
        _write_and_rename(path, data, should_sync, pacing)
    if should_sync:
        sync_path(os.path.dirname(path) or os.curdir)


def _write_and_rename(path: str, data: bytes | memoryview, should_sync: bool, pacing: Pacing) -> None:
    temporary_path = get_temporary_path(path)
    try:
        # The built-in `open` makes three more system calls, and the thread waits for the GIL after each.
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            if should_sync:
                write_durably(descriptor, data, pacing)
            else:
                write_all(descriptor, data)
        finally:
            os.close(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        Path(temporary_path).unlink(missing_ok=True)
        raise


def get_temporary_path(path: str) -> str:
    directory, name = os.path.split(path)
    return os.path.join(directory, f".{name}")
