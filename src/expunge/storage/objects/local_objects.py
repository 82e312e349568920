"""Access to this node's objects that passes through no socket: reads of its files, and memory shared with its store.

P8: only the store keeps an object. It copies a shared buffer while its owner waits, and the owner then clears it.
"""

import mmap
import os
import secrets
import sys
from collections import deque

import numpy as np

from expunge.config import NodeConfig
from expunge.errors import OverloadedError
from expunge.formats import ObjectReference
from expunge.models.memory_files import create_memory_descriptor
from expunge.storage.objects.files import CorruptCopyError, get_object_path, get_objects_directory, read_file_range
from expunge.storage.objects.partial_copies import read_partial_copy
from expunge.storage.objects.protocol import CopySharedBuffer, ObjectRange
from expunge.transport.rpc import RpcPool

# A timeout loses checkpoints, which makes later erasures replay more slices.
_COPY_TIMEOUT_SECONDS = 10
# The system allocates only the pages that are written.
_INITIAL_BUFFER_BYTES = 16 * 1024**2
_MAX_FREE_BUFFERS = 4


class SharedBuffer:
    """A growing memory file. Another process finds it by the pid and `descriptor`, and recognizes it by `name`."""

    def __init__(self) -> None:
        self.name = f"expunge-buffer-{secrets.token_hex(8)}"
        self.file = os.fdopen(create_memory_descriptor(self.name), "rb")
        os.ftruncate(self.file.fileno(), _INITIAL_BUFFER_BYTES)
        self.mapping = mmap.mmap(self.file.fileno(), 0)

    def append(self, data: bytes | memoryview) -> None:
        if (size := self.mapping.tell() + len(data)) > len(self.mapping):
            self.mapping.resize(size)
        self.mapping.write(data)

    def get_bytes(self) -> bytes:
        return self.mapping[: self.mapping.tell()]

    def clear(self) -> None:
        np.frombuffer(self.mapping, np.uint8, self.mapping.tell()).fill(0)
        self.mapping.seek(0)

    def close(self) -> None:
        """Free the memory. A later `append` raises ValueError."""
        self.mapping.close()
        self.file.close()


class LocalObjects:
    """The methods that are not coroutines block, and any thread may call them."""

    def __init__(self, pool: RpcPool, node: NodeConfig, node_directory: str) -> None:
        self._pool = pool
        self._node = node
        self.node_name = node.name
        self._directory = get_objects_directory(node_directory)
        self._free_buffers: deque[SharedBuffer] = deque(maxlen=_MAX_FREE_BUFFERS)

    def prefetch_file(self, key: str) -> bool:
        """Start to read the file of `key` into the page cache. Return False if it cannot be opened."""
        try:
            descriptor = os.open(get_object_path(self._directory, key), os.O_RDONLY)
            try:
                if sys.platform == "linux":
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
            finally:
                os.close(descriptor)
        except OSError:
            return False
        return True

    def read_range(self, object_range: ObjectRange) -> bytes | memoryview | None:
        """Return the verified bytes, or None if this node has no valid file."""
        try:
            # On a large cluster, few nodes have the whole of a live batch.
            return read_partial_copy(self._directory, object_range) or read_file_range(self._directory, object_range)
        except CorruptCopyError:
            return None

    def take_buffer(self) -> SharedBuffer:
        """Return an empty buffer. The caller must pass it to `release_buffer`, or close it."""
        try:
            return self._free_buffers.pop()
        except IndexError:
            return SharedBuffer()

    def release_buffer(self, buffer: SharedBuffer) -> None:
        """The store must have answered for `buffer`. It could otherwise copy the next object under the old key."""
        if len(buffer.mapping) == _INITIAL_BUFFER_BYTES:
            buffer.clear()
            self._free_buffers.append(buffer)
        else:
            buffer.close()

    async def put_buffer(self, key: str, buffer: SharedBuffer) -> ObjectReference:
        """Store a recomputable object in the store's memory, or raise OverloadedError if that is full.

        The object is read only by ranges, so it has no digest.
        """
        node = self._node
        reference = ObjectReference(key, buffer.mapping.tell(), b"", node.name)
        request = CopySharedBuffer(reference, os.getpid(), buffer.file.fileno(), buffer.name)
        if not await self._pool.call(node.host, node.get_port("store"), request, _COPY_TIMEOUT_SECONDS):
            raise OverloadedError(f"the store has no free memory for {reference.size} bytes")
        return reference
