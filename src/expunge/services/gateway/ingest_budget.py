"""Bounds the memory of large ingests. One takes several times its body, so it waits before its body is read."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from expunge.api import MAX_ARROW_BODY_BYTES
from expunge.errors import OverloadedError

# The bodies take at most this share of the node's memory.
MEMORY_SHARE = 1 / 32
MAX_WAIT_SECONDS = 5
# A slower upload continues without its reservation, and waits for another one once its body is complete.
UPLOAD_RESERVATION_SECONDS = 10


class IngestBudget:
    """Admits bodies in order of arrival. One that exceeds the whole budget runs alone."""

    def __init__(self, memory_bytes: int) -> None:
        self._max_bytes = min(MAX_ARROW_BODY_BYTES, MEMORY_SHARE * memory_bytes)
        self._reserved_bytes = 0
        self._first_waiter_lock = asyncio.Lock()
        self._released = asyncio.Event()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int, extra_wait_seconds: float = 0) -> AsyncIterator[None]:
        """Raises OverloadedError after MAX_WAIT_SECONDS plus `extra_wait_seconds`."""
        try:
            async with asyncio.timeout(MAX_WAIT_SECONDS + extra_wait_seconds), self._first_waiter_lock:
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


class Reservation:
    """The part of `budget` that one request holds until `aclose`. Each byte counts once for each ensemble."""

    def __init__(self, budget: IngestBudget, ensemble_count: int = 1) -> None:
        self._ensemble_count = ensemble_count
        self._budget = budget
        self._exit_stack = AsyncExitStack()
        self._expiry: asyncio.Task[None] | None = None

    async def reserve_bytes(self, byte_count: int) -> None:
        # Requests that kept an earlier reservation while they wait would block each other.
        await self.aclose()
        # A complete upload waits until each preceding waiter could be admitted and its reservation could expire.
        # With a shorter timeout, slow uploads would refuse each other on every retry.
        extra_wait_seconds = 0 if self._expiry is None else MAX_WAIT_SECONDS + UPLOAD_RESERVATION_SECONDS
        reservation = self._budget.reserve_bytes(self._ensemble_count * byte_count, extra_wait_seconds)
        await self._exit_stack.enter_async_context(reservation)

    async def start_upload(self, byte_count: int) -> None:
        """Reserve `byte_count` for UPLOAD_RESERVATION_SECONDS, unless `finish_upload` follows in that time."""
        await self.reserve_bytes(byte_count)
        self._expiry = asyncio.create_task(self._expire_upload())

    async def finish_upload(self, byte_count: int) -> None:
        if self._expiry is not None and not self._expiry.cancel():
            await self.reserve_bytes(byte_count)

    async def _expire_upload(self) -> None:
        await asyncio.sleep(UPLOAD_RESERVATION_SECONDS)
        await self._exit_stack.aclose()

    async def aclose(self) -> None:
        if self._expiry is not None:
            self._expiry.cancel()
        await self._exit_stack.aclose()
