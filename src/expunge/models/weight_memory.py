"""Voters' weights in immutable memory that processes can share, and that a model can index as stacked arrays.

Each voter is a sealed memory file. A stack is a range of addresses into which those files are mapped at a fixed stride,
so replacing one voter copies nothing, and the pages of the others stay mapped (journal/decisions/plug-in-serving.md).
"""

import ctypes
import heapq
import math
import mmap
import os
import sys
import tempfile
import weakref
from typing import IO

import numpy as np

from expunge.errors import InvalidInputError, UnavailableError
from expunge.models.base import Array, Weights
from expunge.models.memory_files import MFD_ALLOW_SEALING, MFD_CLOEXEC, create_memory_descriptor, seal_memory_file
from expunge.models.weights import decode_weights, encode_weights, list_encoded_parts

# Without this, the first predictions of a voter would each take hundreds of page faults.
_MAP_POPULATE = getattr(mmap, "MAP_POPULATE", 0)
# Python's `mmap` cannot map at a given address.
_MAP_FIXED = 0x10
_mmap = ctypes.CDLL(None, use_errno=True).mmap
_mmap.restype = ctypes.c_void_p
_mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)


class MappedWeights(dict[str, Array]):
    """Arrays that cannot change. In a stack, they are valid only while this dictionary is referenced."""

    stack: "WeightStack | None" = None
    slot_index = 0


def create_memory_file(weights: Weights) -> IO[bytes]:
    """Encode `weights` without their environment, so that voters of equal shapes have equal offsets."""
    if sys.platform == "linux":
        file: IO[bytes] = os.fdopen(create_memory_descriptor("expunge-weights", MFD_CLOEXEC | MFD_ALLOW_SEALING), "wb")
    else:
        file = tempfile.TemporaryFile()  # noqa: SIM115
    file.writelines(list_encoded_parts(weights))
    file.flush()
    if sys.platform == "linux":
        seal_memory_file(file.fileno())
    return file


def _replace_mapping(address: int, size: int, flags: int, descriptor: int) -> None:
    if _mmap(address, size, mmap.PROT_READ, flags | mmap.MAP_PRIVATE | _MAP_FIXED, descriptor, 0) != address:
        raise OSError(ctypes.get_errno(), f"cannot map {size} bytes of weights")


def _reserve_addresses(size: int) -> Array:
    """Return read-only zeros. Whatever is mapped over them is unmapped when the result is garbage."""
    return np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE, mmap.PROT_READ), np.uint8)


def map_memory_file(file: IO[bytes]) -> MappedWeights:
    """Python's `mmap` would hold a further descriptor for each voter."""
    memory = _reserve_addresses(os.fstat(file.fileno()).st_size)
    _replace_mapping(memory.ctypes.data, len(memory), _MAP_POPULATE, file.fileno())
    return MappedWeights(decode_weights(memory.data))


class WeightStack:
    """Holds up to `slot_count` voters with the shapes of `template`. A free slot reads as zeros and uses no memory."""

    def __init__(self, template: Weights, slot_count: int) -> None:
        encoded = np.frombuffer(encode_weights(template), np.uint8)
        self._file_size = len(encoded)
        largest_array = max(template.values(), key=lambda array: array.nbytes)
        # With whole rows in a slot, `create_stacked_bags` can present the largest array of all voters as one matrix.
        alignment = math.lcm(mmap.PAGESIZE, largest_array.itemsize * math.prod(largest_array.shape[1:]))
        self._stride = -(-self._file_size // alignment) * alignment
        memory = _reserve_addresses(slot_count * self._stride)
        self._address = memory.ctypes.data
        self._arrays: Weights = {}
        for name, array in decode_weights(encoded.data).items():
            offset = array.ctypes.data - encoded.ctypes.data if array.size else 0
            shape, strides = (slot_count, *array.shape), (self._stride, *array.strides)
            self._arrays[name] = np.ndarray(shape, array.dtype, memory, offset, strides)
        self._free_slots = list(range(slot_count))

    def get_arrays(self, slot_count: int) -> Weights:
        return {name: array[:slot_count] for name, array in self._arrays.items()}

    def map_memory_file(self, file: IO[bytes]) -> MappedWeights:
        """Put a voter into the lowest free slot, which it keeps until the result is garbage."""
        if (file_size := os.fstat(file.fileno()).st_size) != self._file_size:
            raise InvalidInputError(f"stacked voters need equal shapes: {file_size=}, expected {self._file_size}")
        if not self._free_slots:
            raise UnavailableError("every slot of the weight stack is in use")
        slot_index = heapq.heappop(self._free_slots)
        weights = MappedWeights({name: array[slot_index, ...] for name, array in self._arrays.items()})
        weights.stack, weights.slot_index = self, slot_index
        weakref.finalize(weights, self._free_slot, slot_index)
        self._map_slot(slot_index, _MAP_POPULATE, file.fileno())
        return weights

    def _free_slot(self, slot_index: int) -> None:
        self._map_slot(slot_index, mmap.MAP_ANONYMOUS, -1)
        heapq.heappush(self._free_slots, slot_index)

    def _map_slot(self, slot_index: int, flags: int, descriptor: int) -> None:
        _replace_mapping(self._address + slot_index * self._stride, self._file_size, flags, descriptor)
