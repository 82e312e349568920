"""Copy-on-write memory for the arrays of a module. Undoing a write needs no pass over the data.

Only Linux defines that MADV_DONTNEED restores the pages of a private mapping from its file.
"""

import mmap
import os
import sys
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from expunge.models.base import Array
from expunge.models.memory_files import create_memory_descriptor

# A smaller array is hashed faster than its pages are mapped again.
MIN_MAPPED_BYTES = 16 * 1024
# The flags of an entry of /proc/self/pagemap.
_PRESENT_OR_SWAPPED_BITS, _FILE_PAGE_BIT = np.uint64(3 << 62), np.uint64(1 << 61)


def is_mappable(item: Any) -> bool:
    """Another subclass may have attributes, and an array of objects owns their references."""
    is_plain = type(item) in (np.ndarray, np.memmap) and not item.dtype.hasobject
    return sys.platform == "linux" and is_plain and item.nbytes >= MIN_MAPPED_BYTES


class ArrayFile:
    """A memory file with the initial values of `arrays`, which must be mappable and at least one."""

    def __init__(self, arrays: Iterable[Array]) -> None:
        self._descriptor = create_memory_descriptor("module-arrays")
        weakref.finalize(self, os.close, self._descriptor)
        self._layouts: list[dict[str, Any]] = []
        with open(self._descriptor, "wb", closefd=False) as file:
            for array in arrays:
                dense = array.copy(order="K")  # The strides of a deep copy, on which the order of a sum depends.
                self._layouts.append(
                    {"shape": dense.shape, "dtype": dense.dtype, "offset": file.tell(), "strides": dense.strides}
                )
                file.write(dense.ravel(order="K").view(np.uint8).data)
                file.write(bytes(-file.tell() % mmap.PAGESIZE))

    def map_arrays(self) -> tuple[mmap.mmap, list[Array]]:
        """Return a new private mapping, and the writable arrays in it."""
        mapping = mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_COPY)
        return mapping, [np.ndarray(buffer=mapping, **layout) for layout in self._layouts]


def has_writes(mapping: mmap.mmap) -> bool:
    """A written page is present or swapped, and no longer that of the file. Without a page table, assume one."""
    first_page = np.frombuffer(mapping, np.uint8).ctypes.data // mmap.PAGESIZE
    try:
        with open("/proc/self/pagemap", "rb", buffering=0) as file:
            data = os.pread(file.fileno(), 8 * (len(mapping) // mmap.PAGESIZE), 8 * first_page)
    except OSError:
        return True
    entries = np.frombuffer(data, np.uint64)
    return bool(((entries & _PRESENT_OR_SWAPPED_BITS != 0) & (entries & _FILE_PAGE_BIT == 0)).any())


def discard_writes(mapping: mmap.mmap) -> None:
    mapping.madvise(mmap.MADV_DONTNEED)
