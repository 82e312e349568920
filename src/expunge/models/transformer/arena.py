"""Memory for the CPU kernels."""

import math

import numpy as np

from expunge.models.base import Array

_CACHE_LINE_SIZE = 64
# NumPy asks Linux for huge pages from 4 MiB on, which saves the products most of their TLB misses.
_BLOCK_SIZE = 2**24


def _allocate_aligned(size: int) -> Array:
    """Return uninitialized bytes that start at a cache line, since a vector in two lines costs two accesses."""
    memory = np.empty(size + _CACHE_LINE_SIZE, np.uint8)
    return memory[-memory.ctypes.data % _CACHE_LINE_SIZE :][:size]


def allocate_floats(*shape: int) -> Array:
    """Return uninitialized float32 for temporary use."""
    return _allocate_aligned(4 * math.prod(shape)).view(np.float32).reshape(shape)


class Arena:
    """Divides large blocks among arrays of the same lifetime."""

    def __init__(self) -> None:
        self._free_bytes = _allocate_aligned(0)

    def allocate_array(self, *shape: int, dtype: type = np.float32) -> Array:
        """Return zeros that start at a cache line."""
        size = math.prod(shape) * np.dtype(dtype).itemsize
        if size > len(self._free_bytes):
            self._free_bytes = _allocate_aligned(max(size, _BLOCK_SIZE))
        memory, self._free_bytes = self._free_bytes[:size], self._free_bytes[size + -size % _CACHE_LINE_SIZE :]
        memory[:] = 0
        return memory.view(dtype).reshape(shape)
