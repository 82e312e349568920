"""The framing of calls between processes.

A frame is a header, an ASCII label and a body. The label of a request is its class name; that of a reply is empty, or
an error code. A large frame is received directly into its own buffer, and a trailing memoryview is sent without a copy.
"""

import asyncio
import mmap
import struct
from collections import deque
from typing import Any, cast

import msgspec

from expunge.errors import RequestTooLargeError

MAX_BODY_BYTES = 2**31 - 1
_HEADER = struct.Struct("<IQB")  # Body size, call id, label size.
_SHARED_BUFFER_BYTES = 64 * 1024
# From this size, an anonymous mapping replaces a bytearray, whose zeroing would block the event loop.
_MAPPED_BUFFER_BYTES = 8 * 1024**2
# TLS encrypts each write at once into a buffer of its own, so a larger one would block the event loop for long.
_MAX_WRITE_BYTES = 1024**2
_EMPTY_BINARY = msgspec.msgpack.encode(b"")
_BINARY_32_HEADER = struct.Struct(">BI")
_BINARY_32_MARKER = 0xC6
_ENCODER = msgspec.msgpack.Encoder()

Body = list[bytes | memoryview]


def encode_body(value: Any) -> Body:
    """Return the MessagePack of `value` in parts. If `value` or its last field is a memoryview, that is one part."""
    if isinstance(value, msgspec.Raw):
        return [memoryview(value)]
    if isinstance(value, memoryview):
        prefix, payload = b"", value
    elif (
        isinstance(value, msgspec.Struct)
        and (fields := value.__struct_fields__)
        and isinstance(payload := getattr(value, fields[-1]), memoryview)
    ):
        prefix = _ENCODER.encode(msgspec.structs.replace(value, **{fields[-1]: b""})).removesuffix(_EMPTY_BINARY)
    else:
        prefix = _ENCODER.encode(value)
        _check_body_size(len(prefix))
        return [prefix]
    _check_body_size(len(prefix) + _BINARY_32_HEADER.size + payload.nbytes)
    return [prefix + _BINARY_32_HEADER.pack(_BINARY_32_MARKER, payload.nbytes), payload]


def _check_body_size(body_size: int) -> None:
    if body_size > MAX_BODY_BYTES:
        raise RequestTooLargeError(f"{body_size=} exceeds {MAX_BODY_BYTES}")


def encode_header(call_id: int, label: str, body_size: int) -> bytes:
    return _HEADER.pack(body_size, call_id, len(label)) + label.encode("ascii")


class FrameProtocol(asyncio.BufferedProtocol):
    """Splits a stream into frames. A frame above `max_body_bytes` aborts the connection."""

    transport: asyncio.Transport

    def __init__(self, max_body_bytes: int) -> None:
        self.max_body_bytes = max_body_bytes
        self.read_count = 0
        self._shared_buffer = memoryview(bytearray(_SHARED_BUFFER_BYTES))
        self._buffer = self._shared_buffer
        self._filled_bytes = 0
        # The call id and the label of the frame whose body `_buffer` receives, if that is not the shared buffer.
        self._partial_frame: tuple[int, str] | None = None
        self._unsent_parts: deque[memoryview] = deque()
        self._is_paused = False

    @property
    def is_writable(self) -> bool:
        """Whether the transport takes more. `send_frame` queues a frame in any case."""
        return not self._is_paused and not self._unsent_parts

    def handle_drain(self) -> None:
        """Called when `is_writable` has become true again."""

    def handle_frame(self, call_id: int, label: str, body: memoryview) -> None:
        raise NotImplementedError

    def send_frame(self, call_id: int, label: str, body: Body) -> None:
        if self.transport.is_closing():
            return
        body_size = sum(map(len, body))
        parts = [encode_header(call_id, label, body_size), *body]
        if body_size <= _MAX_WRITE_BYTES and not self._unsent_parts:
            self.transport.writelines(parts)
        else:
            self._unsent_parts += map(memoryview, parts)
            self._write_unsent_parts()

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        # A transport may call this from within a write.
        asyncio.get_running_loop().call_soon(self._continue_writing)

    def _continue_writing(self) -> None:
        self._write_unsent_parts()
        if self.is_writable:
            self.handle_drain()

    def _write_unsent_parts(self) -> None:
        while self._unsent_parts and not self._is_paused and not self.transport.is_closing():
            part = self._unsent_parts.popleft()
            if len(part) > _MAX_WRITE_BYTES:
                self._unsent_parts.appendleft(part[_MAX_WRITE_BYTES:])
            self.transport.write(part[:_MAX_WRITE_BYTES])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._filled_bytes :]

    def buffer_updated(self, nbytes: int) -> None:
        self.read_count += 1
        self._filled_bytes += nbytes
        if self._partial_frame is None:
            self._parse_shared_buffer()
        elif self._filled_bytes == len(self._buffer):
            (call_id, label), body = self._partial_frame, self._buffer
            self._partial_frame, self._buffer, self._filled_bytes = None, self._shared_buffer, 0
            self.handle_frame(call_id, label, body)

    def _parse_shared_buffer(self) -> None:
        unparsed = self._shared_buffer[: self._filled_bytes]
        while len(unparsed) >= _HEADER.size and not self.transport.is_closing():
            body_size, call_id, label_size = _HEADER.unpack_from(unparsed)
            if body_size > self.max_body_bytes:
                self.transport.abort()
                return
            body_offset = _HEADER.size + label_size
            if len(unparsed) < body_offset:
                break
            label = str(unparsed[_HEADER.size : body_offset], "latin-1")
            body, unparsed = unparsed[body_offset : body_offset + body_size], unparsed[body_offset + body_size :]
            if len(body) < body_size:
                is_mapped = body_size >= _MAPPED_BUFFER_BYTES
                self._buffer = memoryview(
                    mmap.mmap(-1, body_size, flags=mmap.MAP_PRIVATE) if is_mapped else bytearray(body_size)
                )
                self._buffer[: len(body)] = body
                self._partial_frame, self._filled_bytes = (call_id, label), len(body)
                return
            self.handle_frame(call_id, label, memoryview(bytes(body)))
        self._shared_buffer[: len(unparsed)] = unparsed
        self._filled_bytes = len(unparsed)
