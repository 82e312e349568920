"""The creation time of a file, which `os.stat` does not report on Linux."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_SIZE_BYTES = 256
# `stx_mask` and `stx_btime` of `struct statx`, whose layout is the same on every architecture.
_STATX_FIELDS = struct.Struct("=I76xqI")


def read_birth_time_ns(path: Path) -> int | None:
    """Return the Unix time of the creation of `path`, or None if libc, the kernel or the file system reports none."""
    statx, buffer = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(_STATX_SIZE_BYTES)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) != 0:
        return None
    mask, seconds, nanoseconds = _STATX_FIELDS.unpack_from(buffer)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else None
