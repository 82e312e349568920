"""Writes files, and flushes files and directories to stable storage."""

import array
import contextlib
import errno
import fcntl
import os
import sys
from collections.abc import Mapping
from pathlib import Path

from expunge.errors import DiskFullError, UnavailableError

# From linux/fs.h, for x86-64 and ARM64.
_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_TOPDIR_FL = 0x20000
# Every fsync on a disk, of etcd and the ledger too, waits for the flushes and discards in progress. Large files are
# therefore flushed and freed in steps of this size (journal/disk-contention.md).
DISK_STEP_BYTES = 4 * 1024**2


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


def sync_path(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def write_durably(descriptor: int, data: bytes | memoryview) -> None:
    view = memoryview(data)
    for offset in range(0, max(len(view), 1), DISK_STEP_BYTES):
        write_all(descriptor, view[offset : offset + DISK_STEP_BYTES])
        sync_descriptor(descriptor)


def delete_file_in_steps(path: str) -> None:
    """Unlink `path`, then free its blocks by truncation. No process may have the file mapped."""
    descriptor = os.open(path, os.O_RDWR)
    try:
        os.unlink(path)
        status = os.fstat(descriptor)
        if status.st_nlink == 0:  # Another hard link keeps its content.
            with contextlib.suppress(OSError):  # Closing the file frees the remaining blocks.
                for size in range(status.st_size - DISK_STEP_BYTES, 0, -DISK_STEP_BYTES):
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


def replace_files(files: Mapping[str, bytes | memoryview], *, should_sync: bool) -> None:
    """Write `files`, which are in one directory, atomically and in order. The caller excludes other writers of them."""
    for path, data in files.items():
        _write_and_rename(path, data, should_sync)
    if should_sync:
        sync_path(os.path.dirname(path) or os.curdir)


def _write_and_rename(path: str, data: bytes | memoryview, should_sync: bool) -> None:
    temporary_path = get_temporary_path(path)
    try:
        # The built-in `open` makes three more system calls, and the thread waits for the GIL after each.
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            if should_sync:
                write_durably(descriptor, data)
            else:
                write_all(descriptor, data)
        finally:
            os.close(descriptor)
        os.replace(temporary_path, path)
    except OSError:
        Path(temporary_path).unlink(missing_ok=True)
        raise


def get_temporary_path(path: str) -> str:
    directory, name = os.path.split(path)
    return os.path.join(directory, f".{name}")
