"""The messages between a plug-in's process and its parent: a MessagePack header and one payload.

On Linux a large payload is written once, to a memory file that the receiver maps. It is freed with its last view.
"""

import mmap
import os
import secrets
import socket
import struct
import sys
import threading
import weakref
from collections.abc import Sequence
from typing import Any

import msgspec

from expunge.models.memory_files import create_memory_descriptor
from expunge.models.weights import Buffer

# A smaller payload costs less to send than to map.
MIN_SHARED_BYTES = 256 * 1024
# The sizes of the header and of the payload.
_PREFIX = struct.Struct("<QQ")


class SharedBuffers:
    """The memory files of one job that this process still maps."""

    def __init__(self) -> None:
        self._mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()
        self._lock = threading.Lock()

    def map_file(self, descriptor: int, size: int) -> mmap.mmap:
        mapping = mmap.mmap(descriptor, size)
        with self._lock:
            self._mappings.add(mapping)
        return mapping

    def erase_contents(self) -> None:
        """P8: free the pages in both processes, whatever still refers to them. A remaining view reads zeros."""
        with self._lock:
            for mapping in self._mappings:
                mapping.madvise(mmap.MADV_REMOVE)


class Channel:
    """Its calls block. They raise ConnectionError once the other process has ended."""

    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection
        weakref.finalize(self, connection.close)

    def send_message(self, header: object, parts: Sequence[Buffer], buffers: SharedBuffers) -> mmap.mmap | None:
        """The payload is the concatenation of `parts`. `buffers` can erase it for as long as the result is kept."""
        encoded_header, size = msgspec.msgpack.encode(header), sum(map(len, parts))
        prefix = _PREFIX.pack(len(encoded_header), size)
        if size < MIN_SHARED_BYTES or sys.platform != "linux":
            self._socket.sendall(b"".join([prefix, encoded_header, *parts]))
            return None
        with open(create_memory_descriptor(f"expunge-buffer-{secrets.token_hex(8)}"), "wb") as file:
            file.truncate(size)
            mapping = buffers.map_file(file.fileno(), size)
            file.writelines(parts)  # Writing through the mapping would take a page fault every 4 KiB.
            file.flush()
            socket.send_fds(self._socket, [prefix], [file.fileno()])
        self._socket.sendall(encoded_header)
        return mapping

    def receive_message(self, buffers: SharedBuffers) -> tuple[Any, memoryview]:
        """Return the header and the writable payload."""
        prefix, descriptors, _, _ = socket.recv_fds(self._socket, _PREFIX.size, 1)
        try:
            header_size, size = _PREFIX.unpack(prefix + self._receive_bytes(_PREFIX.size - len(prefix)))
            header = msgspec.msgpack.decode(self._receive_bytes(header_size))
            payload = buffers.map_file(descriptors[0], size) if descriptors else self._receive_bytes(size)
            return header, memoryview(payload)
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def send_descriptor(self, descriptor: int) -> None:
        socket.send_fds(self._socket, [b"\0"], [descriptor])

    def receive_descriptor(self) -> int:
        if not (descriptors := socket.recv_fds(self._socket, 1, 1)[1]):
            raise ConnectionResetError
        return descriptors[0]

    def _receive_bytes(self, size: int) -> bytearray:
        data = bytearray(size)
        view = memoryview(data)
        while view:
            if (count := self._socket.recv_into(view)) == 0:
                raise ConnectionResetError
            view = view[count:]
        return data
