"""Bounds the memory of a predictor's gRPC calls, such that no call waits for another connection.

A call does not announce its size, and gRPC's core does not report how much of a message it has received. So a read
that holds 16 MiB is indistinguishable from one whose client sends nothing, except by the memory of the process.
"""

import asyncio
import ctypes
import time
from collections.abc import Collection
from typing import Any
from weakref import WeakValueDictionary

import grpc
import psutil

from expunge.errors import InvalidInputError, OverloadedError

# A message is parsed on the event loop, where other predictions wait for it.
MAX_MESSAGE_BYTES = 16 * 1024**2
MAX_STREAMS_PER_CONNECTION = 1024
# What gRPC's core receives of a message before its read. A connection sends this much of short ones in a round trip.
STREAM_WINDOW_BYTES = 128 * 1024
# Calls wait in gRPC's core until the event loop accepts them. The core ends any further ones with CANCELLED.
MAX_PENDING_CALL_COUNT = 32768
MAX_OPEN_CALL_COUNT = 8192
# Above this count, each connection reads one message at a time, and the memory of the process is monitored.
MAX_READ_COUNT = 48
MAX_CONNECTION_READ_COUNT = 4
# Once the monitored memory has grown by this much, all but MAX_READ_COUNT reads are refused. Half of those
# are the oldest, so that retries cannot evict every read, and half the newest, so that stalled ones cannot either.
MAX_MEMORY_GROWTH_BYTES = 256 * 1024**2
# Not counted as growth: what an open call and its share of a connection take without a message.
CALL_OVERHEAD_BYTES = 64 * 1024
MEMORY_POLL_SECONDS = 0.01
# While reads are refused, the allocator returns their freed memory this often. It would otherwise count as growth.
MEMORY_TRIM_SECONDS = 1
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


class _Connection:
    def __init__(self) -> None:
        self.read_count = 0
        self.read_slots = asyncio.Semaphore(MAX_CONNECTION_READ_COUNT)
        self.read_ended = asyncio.Event()


def _measure_resident_bytes() -> int:
    return int(psutil.Process().memory_info().rss)


def _release_free_memory() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Only glibc has it.
        malloc_trim(0)


def _expire_timeouts(timeouts: Collection[asyncio.Timeout]) -> None:
    for timeout in timeouts:
        if not timeout.expired():
            timeout.reschedule(0)


class CallLimiter:
    """Each call of `open_call` that returns needs one of `close_call`."""

    def __init__(self) -> None:
        self.open_call_count = 0
        self._large_message_bytes = 0
        self._connections: WeakValueDictionary[str, _Connection] = WeakValueDictionary()
        # The timeouts of the calls without a message, and of those among them that read. Both are ordered by age.
        self._unread_calls: dict[asyncio.Timeout, None] = {}
        self._reads: dict[asyncio.Timeout, None] = {}
        self._memory_monitor: asyncio.Task[None] | None = None

    def stop_monitor(self) -> None:
        if self._memory_monitor is not None:
            self._memory_monitor.cancel()

    async def open_call(self, context: grpc.aio.ServicerContext) -> bytes:
        """Return the call's message, or raise OverloadedError. It may evict the oldest call without a message."""
        if self.open_call_count >= MAX_OPEN_CALL_COUNT:
            if not self._unread_calls:
                raise OverloadedError(f"this predictor has {self.open_call_count} open gRPC calls")
            del self._unread_calls[oldest_call := next(iter(self._unread_calls))]
            _expire_timeouts([oldest_call])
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
        if (connection := self._connections.get(peer)) is None:
            connection = self._connections[peer] = _Connection()
        timeout = asyncio.timeout(READ_TIMEOUT_SECONDS)
        self._unread_calls[timeout] = None
        try:
            async with timeout, connection.read_slots:
                while connection.read_count and len(self._reads) >= MAX_READ_COUNT:
                    connection.read_ended.clear()
                    await connection.read_ended.wait()
                data = await self._run_read(context, connection, timeout)
        except TimeoutError:
            raise OverloadedError(
                f"this predictor has not read the message in {READ_TIMEOUT_SECONDS} s, or before newer calls needed"
                " its memory"
            ) from None
        finally:
            self._unread_calls.pop(timeout, None)
        if not isinstance(data, bytes):
            raise InvalidInputError("the call has no message")
        return data

    async def _run_read(
        self, context: grpc.aio.ServicerContext, connection: _Connection, timeout: asyncio.Timeout
    ) -> Any:
        self._reads[timeout] = None
        connection.read_count += 1
        try:
            if len(self._reads) > MAX_READ_COUNT and (self._memory_monitor is None or self._memory_monitor.done()):
                self._memory_monitor = asyncio.create_task(self._monitor_memory(_measure_resident_bytes()))
            return await context.read()
        finally:
            del self._reads[timeout]
            connection.read_count -= 1
            connection.read_ended.set()

    async def _monitor_memory(self, initial_bytes: int) -> None:
        """Run until READ_TIMEOUT_SECONDS after the last excess read, so that an overload has one `initial_bytes`."""
        excess_time, overhead_bytes = time.monotonic(), 0
        trim_time = excess_time
        while len(self._reads) > MAX_READ_COUNT or time.monotonic() < excess_time + READ_TIMEOUT_SECONDS:
            if len(self._reads) > MAX_READ_COUNT:
                excess_time = time.monotonic()
                # The allocator may keep the memory of ended calls.
                overhead_bytes = max(overhead_bytes, CALL_OVERHEAD_BYTES * self.open_call_count)
                if _measure_resident_bytes() > initial_bytes + overhead_bytes + MAX_MEMORY_GROWTH_BYTES:
                    _expire_timeouts(list(self._reads)[MAX_READ_COUNT // 2 : -MAX_READ_COUNT // 2])
                    if excess_time >= trim_time + MEMORY_TRIM_SECONDS:
                        _release_free_memory()
                        trim_time = time.monotonic()
            await asyncio.sleep(MEMORY_POLL_SECONDS)
