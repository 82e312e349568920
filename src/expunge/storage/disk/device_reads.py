"""Reads what a device holds. The page cache hides a damaged sector until the file is evicted from it."""

import errno
import os
import time
from pathlib import Path

import numpy as np

# A direct read needs an address, an offset and a size that are multiples of the device's block size.
_ALIGNMENT_BYTES = 4096
# Each fsync of etcd and of the ledger waits for the read in progress, so a step grows only after a fast one.
_FIRST_STEP_BYTES = 128 * 1024
_FAST_STEP_SECONDS = 0.02
# macOS has no such flag.
_DIRECT_FLAG = getattr(os, "O_DIRECT", 0)


def open_direct(path: str | Path) -> int:
    """Return a descriptor whose reads bypass the page cache, and leave it as it is."""
    try:
        return os.open(path, os.O_RDONLY | _DIRECT_FLAG)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return os.open(path, os.O_RDONLY)  # The file system has no direct reads, as tmpfs has no device.


def read_direct(descriptor: int, offset: int, size: int) -> memoryview:
    """Return `size` bytes from the aligned `offset` of an `open_direct` descriptor, or fewer at the end of the file."""
    aligned_size = size + -size % _ALIGNMENT_BYTES
    memory = np.empty(aligned_size + _ALIGNMENT_BYTES, np.uint8)
    data, read_size = memory[-memory.ctypes.data % _ALIGNMENT_BYTES :][:aligned_size].data, 0
    step_bytes = _FIRST_STEP_BYTES
    while read_size < size:
        start_time = time.monotonic()
        read_size += (count := os.preadv(descriptor, [data[read_size:][:step_bytes]], offset + read_size))
        if not count or read_size % _ALIGNMENT_BYTES:
            break
        step_bytes = 2 * step_bytes if time.monotonic() - start_time < _FAST_STEP_SECONDS else _FIRST_STEP_BYTES
    return data[: min(size, read_size)]


def evict_file(path: str | Path) -> None:
    """Make the next read of `path` come from the device, apart from pages that are dirty or mapped."""
    if hasattr(os, "posix_fadvise"):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_from_device(path: str | Path) -> memoryview:
    descriptor = open_direct(path)
    try:
        return read_direct(descriptor, 0, os.fstat(descriptor).st_size)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        evict_file(path)  # Some FUSE file systems accept the flag, and refuse each read.
        return memoryview(Path(path).read_bytes())
    finally:
        os.close(descriptor)
