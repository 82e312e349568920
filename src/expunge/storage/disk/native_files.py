"""Writes, overwrites or deletes several files of one directory in one native call, on Linux.

A thread must win the GIL back after each system call that it makes from Python. In a wave that halved the number of
objects that a store could write (journal/decisions/job-data-path.md).
"""

import errno
import os
from collections.abc import Mapping
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import int32, int64, types
from numba.core import cgutils
from numba.extending import intrinsic

import expunge.data.kernels.verified_cache  # noqa: F401
from expunge.storage.disk.durability import get_temporary_path

_WRITE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_CLOEXEC
_READ_FLAGS = os.O_RDONLY | os.O_CLOEXEC

# Pointers are passed as addresses.
_open = types.ExternalFunction("open", int32(int64, int32, int32))
_write = types.ExternalFunction("write", int64(int32, int64, int64))
_fsync = types.ExternalFunction("fsync", int32(int32))
_pwrite = types.ExternalFunction("pwrite", int64(int32, int64, int64, int64))
_fdatasync = types.ExternalFunction("fdatasync", int32(int32))
_close = types.ExternalFunction("close", int32(int32))
_rename = types.ExternalFunction("rename", int32(int64, int64))
_unlink = types.ExternalFunction("unlink", int32(int64))


@intrinsic  # type: ignore[untyped-decorator]
def _get_errno(typing_context: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(ir.IntType(32).as_pointer(), [])
        function = cgutils.get_or_insert_function(builder.module, function_type, "__errno_location")
        return builder.load(builder.call(function, []))

    return int32(), generate_code


@numba.njit(int64(int64[:, ::1], int64), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _change_files(operations: np.ndarray, directory: int) -> int:
    """Apply `operations` in order, then fsync `directory`. Return the errno of the first failure, or 0.

    A row holds the addresses of a path, of its temporary path (0 to delete it) and of its data, and the data's size.
    """
    error_number = 0
    for row in range(len(operations)):
        path, temporary_path, address, size = operations[row]
        if temporary_path == 0:
            if _unlink(path) and _get_errno() != errno.ENOENT:
                return int(_get_errno())
            continue
        descriptor = _open(temporary_path, _WRITE_FLAGS, 0o600)
        if descriptor < 0:
            return int(_get_errno())
        while size > 0:
            written_size = _write(descriptor, address, size)
            if written_size < 0:
                break
            address, size = address + written_size, size - written_size
        error_number = _get_errno() if size > 0 or _fsync(descriptor) else 0
        if _close(descriptor) or (error_number == 0 and _rename(temporary_path, path)):
            error_number = _get_errno()
        if error_number:
            _unlink(temporary_path)
            return error_number
    descriptor = _open(directory, _READ_FLAGS, 0)
    if descriptor < 0:
        return int(_get_errno())
    error_number = _get_errno() if _fsync(descriptor) else 0
    _close(descriptor)
    return error_number


@numba.njit(int64(int32, int64, int64[:, ::1]), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _overwrite_extents(descriptor: int, address: int, extents: np.ndarray) -> int:
    for row in range(len(extents)):
        start, end = extents[row]
        while start < end:
            written_size = _pwrite(descriptor, address + start, end - start, start)
            if written_size < 0:
                return int(_get_errno())
            start += written_size
    return int(_get_errno()) if _fdatasync(descriptor) else 0


def overwrite_extents(descriptor: int, data: memoryview, extents: list[list[int]]) -> None:
    """Like the function of this name in `durability.py`."""
    bounds = np.array(extents, np.int64).reshape(-1, 2).clip(0, len(data))
    if error_number := _overwrite_extents(descriptor, np.frombuffer(data, np.uint8).ctypes.data, bounds):
        raise OSError(error_number, os.strerror(error_number))


def apply_changes(directory: str, files: Mapping[str, bytes | memoryview | None]) -> None:
    """Write `files` atomically and in order, deleting those whose data is None. Then fsync `directory`."""
    buffers = []

    def get_address(data: str | bytes | memoryview) -> int:
        buffers.append(np.frombuffer(os.fsencode(data) + b"\0" if isinstance(data, str) else data, np.uint8))
        return int(buffers[-1].ctypes.data)

    operations = np.zeros((len(files), 4), np.int64)
    for operation, (path, data) in zip(operations, files.items(), strict=True):
        operation[0] = get_address(path)
        if data is not None:
            operation[1:] = get_address(get_temporary_path(path)), get_address(data), len(data)
    if error_number := _change_files(operations, get_address(directory)):
        raise OSError(error_number, os.strerror(error_number), directory)
