"""Reused memory for the recomputable objects that a store has not yet written to its disk.

The first write to a page costs up to forty times as much as a later one, so blocks are never returned to the system.
P8: a free block holds only zeros.
"""

import mmap
import os
import sys
from dataclasses import dataclass

import numpy as np

from expunge.errors import UnavailableError

BLOCK_BYTES = 64 * 1024
_MAX_BLOCKS_PER_READ = os.sysconf("SC_IOV_MAX")


@dataclass(frozen=True, slots=True)
class Buffer:
    """Its owner may call the methods from any thread."""

    blocks: np.ndarray
    block_indexes: list[int]
    size: int

    def copy_bytes(self, data: bytes | memoryview) -> None:
        source, whole_count = np.frombuffer(data, np.uint8), self.size // BLOCK_BYTES
        self.blocks[self.block_indexes[:whole_count]] = source[: whole_count * BLOCK_BYTES].reshape(-1, BLOCK_BYTES)
        if remaining_size := self.size % BLOCK_BYTES:
            self.blocks[self.block_indexes[-1], :remaining_size] = source[-remaining_size:]

    def copy_file(self, descriptor: int) -> None:
        """Fill the buffer with the first `size` bytes of a file."""
        parts = [
            self.blocks[block_index, : self.size - position * BLOCK_BYTES].data
            for position, block_index in enumerate(self.block_indexes)
        ]
        copied_size = sum(
            os.preadv(descriptor, parts[start : start + _MAX_BLOCKS_PER_READ], start * BLOCK_BYTES)
            for start in range(0, len(parts), _MAX_BLOCKS_PER_READ)
        )
        if copied_size != self.size:
            raise UnavailableError(f"a shared buffer has {copied_size} bytes, expected {self.size}")

    def read_range(self, offset: int, size: int) -> memoryview:
        """Return a copy. A reader that does not own the buffer must verify it, since the blocks may be reused."""
        block_indexes = self.block_indexes[offset // BLOCK_BYTES : -(-(offset + size) // BLOCK_BYTES)]
        start = offset % BLOCK_BYTES
        return self.blocks.take(block_indexes, axis=0).ravel()[start : start + size].data

    def clear(self) -> None:
        self.blocks[self.block_indexes] = 0


class BufferPool:
    """Only the event loop may call the methods."""

    def __init__(self, limit_bytes: int) -> None:
        self._block_count = limit_bytes // BLOCK_BYTES
        # The system allocates a page of this mapping when it is first written.
        memory = mmap.mmap(-1, max(1, self._block_count) * BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
        if sys.platform == "linux":
            # This also keeps the mapping apart from the heap in /proc/PID/smaps, where the purge tests look for it.
            memory.madvise(mmap.MADV_DONTDUMP)
        self._blocks = np.frombuffer(memory, np.uint8).reshape(-1, BLOCK_BYTES)
        # The blocks below `_resident_count` have been used. The free ones among them are reused last in, first out.
        self._resident_count = 0
        self._free_indexes: list[int] = []

    def get_used_share(self) -> float:
        return (self._resident_count - len(self._free_indexes)) / max(1, self._block_count)

    def get_resident_bytes(self) -> int:
        return self._resident_count * BLOCK_BYTES

    def allocate(self, size: int) -> Buffer | None:
        """Return None if the pool has no room for `size` bytes."""
        count = -(-size // BLOCK_BYTES)
        first_reused = max(0, len(self._free_indexes) - count)
        new_buffer = self.allocate_new_blocks((count - len(self._free_indexes) + first_reused) * BLOCK_BYTES)
        if new_buffer is None:
            return None
        block_indexes = self._free_indexes[first_reused:] + new_buffer.block_indexes
        del self._free_indexes[first_reused:]
        return Buffer(self._blocks, block_indexes, size)

    def allocate_new_blocks(self, size: int) -> Buffer | None:
        """Like `allocate`, with blocks that were never used."""
        block_indexes = range(self._resident_count, self._resident_count + -(-size // BLOCK_BYTES))
        if block_indexes.stop > self._block_count:
            return None
        self._resident_count = block_indexes.stop
        return Buffer(self._blocks, list(block_indexes), size)

    def release(self, buffer: Buffer) -> None:
        """The caller has cleared `buffer`."""
        self._free_indexes += buffer.block_indexes
