"""Bounds the memory of large ingests. One takes about four times its body, so it waits before its body is read."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from expunge.api import MAX_ARROW_BODY_BYTES
from expunge.errors import OverloadedError

# The bodies take at most this share of the node's memory.
MEMORY_SHARE = 1 / 32
MAX_WAIT_SECONDS = 5


class IngestBudget:
    """Admits bodies in order of arrival. One that exceeds the whole budget runs alone."""

    def __init__(self, memory_bytes: int) -> None:
        self._max_bytes = min(MAX_ARROW_BODY_BYTES, MEMORY_SHARE * memory_bytes)
        self._reserved_bytes = 0
        self._first_waiter_lock = asyncio.Lock()
        self._released = asyncio.Event()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        """Raises OverloadedError after MAX_WAIT_SECONDS."""
        try:
            async with asyncio.timeout(MAX_WAIT_SECONDS), self._first_waiter_lock:
                while self._reserved_bytes and self._reserved_bytes + byte_count > self._max_bytes:
                    self._released.clear()
                    await self._released.wait()
        except TimeoutError:
            raise OverloadedError(f"the gateway is ingesting {self._reserved_bytes} bytes of other requests") from None
        self._reserved_bytes += byte_count
        try:
            yield
        finally:
            self._reserved_bytes -= byte_count
            self._released.set()
