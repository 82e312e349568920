"""Reads and writes of this node's object files, which pass through neither a socket nor an event loop.

P8: only the store creates a file. A writer fills an empty file that the store has reserved and indexed, so a sweep
finds it. After the sweep has deleted the file, a late writer cannot open it, or writes to an inode that has no name.
"""

import os
import sys

from expunge.config import NodeConfig
from expunge.errors import AttemptClosedError
from expunge.storage.durability import create_disk_error, sync_descriptor, write_all
from expunge.storage.object_files import CorruptCopyError, get_object_path, get_objects_directory, read_file_range
from expunge.storage.object_protocol import ObjectRange, ReserveObjects
from expunge.storage.partial_copies import read_partial_copy
from expunge.transport.rpc import RpcPool

# A timeout loses all checkpoints of a job, which makes later erasures replay more slices.
_RESERVATION_TIMEOUT_SECONDS = 10


class LocalObjects:
    """The methods that are not coroutines block, and any thread may call them."""

    def __init__(self, pool: RpcPool, node: NodeConfig, node_directory: str) -> None:
        self._pool = pool
        self._node = node
        self._directory = get_objects_directory(node_directory)

    def prefetch_file(self, key: str) -> bool:
        """Start to read the file of `key` into the page cache. Return False if it cannot be opened."""
        try:
            descriptor = os.open(get_object_path(self._directory, key), os.O_RDONLY)
        except OSError:
            return False
        try:
            if sys.platform == "linux":
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
        finally:
            os.close(descriptor)
        return True

    def read_range(self, object_range: ObjectRange) -> bytes | None:
        """Return the verified bytes, or None if this node has no valid copy."""
        try:
            return read_file_range(self._directory, object_range) or read_partial_copy(self._directory, object_range)
        except CorruptCopyError:
            return None

    async def reserve_keys(self, keys: list[str]) -> None:
        node = self._node
        await self._pool.call(node.host, node.get_port("store"), ReserveObjects(keys), _RESERVATION_TIMEOUT_SECONDS)

    @property
    def node_name(self) -> str:
        return self._node.name

    def append_reserved(self, key: str, *parts: bytes | memoryview, should_sync: bool = False) -> None:
        """Append to a recomputable object, once `reserve_keys` has returned for `key`."""
        try:
            # No descriptor stays open between calls, because it would keep the blocks of a swept file allocated.
            descriptor = os.open(get_object_path(self._directory, key), os.O_WRONLY | os.O_APPEND)
            try:
                if (written_size := os.writev(descriptor, parts)) < sum(map(len, parts)):
                    write_all(descriptor, b"".join(parts)[written_size:])
                if should_sync:
                    sync_descriptor(descriptor)
            finally:
                os.close(descriptor)
        except FileNotFoundError:
            raise AttemptClosedError(f"the reserved file of {key} was swept") from None
        except OSError as error:
            raise create_disk_error(error) from error
