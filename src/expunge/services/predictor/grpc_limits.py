"""Bounds the memory of a predictor's gRPC calls. A call does not announce its size, so the reads are limited too."""

import asyncio
from typing import Any
from weakref import WeakValueDictionary

import grpc

from expunge.errors import InvalidInputError, OverloadedError

# A message is parsed on the event loop, where other predictions wait for it.
MAX_MESSAGE_BYTES = 16 * 1024**2
MAX_STREAMS_PER_CONNECTION = 1024
# What gRPC's core receives of a message before its read. A connection sends this much of short ones in a round trip.
STREAM_WINDOW_BYTES = 128 * 1024
# Calls wait in gRPC's core until the event loop accepts them. The core ends any further ones with CANCELLED.
MAX_PENDING_CALL_COUNT = 32768
MAX_OPEN_CALL_COUNT = 8192
MAX_READ_COUNT = 64
# One connection's large messages do not delay the reads of the others.
MAX_CONNECTION_READ_COUNT = 4
READ_TIMEOUT_SECONDS = 30
MAX_SMALL_MESSAGE_BYTES = 32 * 1024
# Of all unanswered messages above MAX_SMALL_MESSAGE_BYTES. Each takes about three times its size.
MAX_LARGE_MESSAGE_BYTES = 128 * 1024**2
SERVER_OPTIONS = {
    "grpc.max_receive_message_length": MAX_MESSAGE_BYTES,
    "grpc.max_concurrent_streams": MAX_STREAMS_PER_CONNECTION,
    "grpc.http2.lookahead_bytes": STREAM_WINDOW_BYTES,
    # The estimate of the bandwidth-delay product would raise the window of every stream to megabytes.
    "grpc.http2.bdp_probe": 0,
    "grpc.server.max_pending_requests": MAX_PENDING_CALL_COUNT,
    "grpc.server.max_pending_requests_hard_limit": MAX_PENDING_CALL_COUNT,
}


class CallLimiter:
    """Each call of `open_call` that returns needs one of `close_call`."""

    def __init__(self) -> None:
        self.open_call_count = 0
        self._large_message_bytes = 0
        self._read_slots = asyncio.Semaphore(MAX_READ_COUNT)
        self._connection_read_slots: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def open_call(self, context: grpc.aio.ServicerContext) -> bytes:
        """Return the call's message, or raise OverloadedError."""
        if self.open_call_count >= MAX_OPEN_CALL_COUNT:
            raise OverloadedError(f"this predictor has {self.open_call_count} open gRPC calls")
        self.open_call_count += 1
        try:
            data = await self._read_message(context)
            if len(data) > MAX_SMALL_MESSAGE_BYTES:
                if self._large_message_bytes + len(data) > MAX_LARGE_MESSAGE_BYTES:
                    raise OverloadedError(f"this predictor holds {self._large_message_bytes} bytes of gRPC messages")
                self._large_message_bytes += len(data)
        except BaseException:
            self.open_call_count -= 1
            raise
        return data

    def close_call(self, data: bytes) -> None:
        self.open_call_count -= 1
        if len(data) > MAX_SMALL_MESSAGE_BYTES:
            self._large_message_bytes -= len(data)

    async def _read_message(self, context: grpc.aio.ServicerContext) -> bytes:
        peer: str = context.peer()
        if (connection_slots := self._connection_read_slots.get(peer)) is None:
            connection_slots = self._connection_read_slots[peer] = asyncio.Semaphore(MAX_CONNECTION_READ_COUNT)
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS), connection_slots, self._read_slots:
                data: Any = await context.read()
        except TimeoutError:
            raise OverloadedError(f"this predictor has not read the message in {READ_TIMEOUT_SECONDS} s") from None
        if not isinstance(data, bytes):
            raise InvalidInputError("the call has no message")
        return data
