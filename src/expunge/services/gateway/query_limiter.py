"""Bounds the threads and the memory of the requests that only read, such as receipts and exports."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from starlette.responses import Response

from expunge.errors import OverloadedError
from expunge.services.gateway.http import ChunkedResponse

Result = TypeVar("Result")

MAX_WAIT_SECONDS = 5
MAX_WAITING_COUNT = 256
# No query starts while the unsent replies exceed the smaller of this size and this share of the node's memory.
MAX_UNSENT_BYTES = 512 * 1024**2
MEMORY_SHARE = 1 / 16


class QueryLimiter:
    """Runs up to `slot_count` queries at once, in order of arrival. `name` is their plural noun in error messages.

    A query cannot be interrupted in a thread. So a cancelled one keeps its slot, and runs to its end, if it has begun.
    """

    def __init__(self, name: str, slot_count: int, memory_bytes: int) -> None:
        self._name = name
        self._slot_count = slot_count
        self._memory_bytes = memory_bytes
        self._unsent_bytes = 0
        self._waiting_count = 0
        self._queries: set[asyncio.Task[Any]] = set()
        self._first_waiter_lock = asyncio.Lock()
        self._released = asyncio.Event()

    async def run_query(self, query: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        """Raises OverloadedError after MAX_WAIT_SECONDS, or at once if MAX_WAITING_COUNT queries wait."""
        await self._wait_for_slot()
        self._queries.add(task := asyncio.create_task(query()))
        try:
            await asyncio.wait([task])
            return task.result()
        finally:
            # The next query starts only after `build_response` has counted this one's reply.
            task.add_done_callback(self._release_slot)

    async def build_response(
        self, encode_reply: Callable[[], Coroutine[Any, Any, memoryview]], media_type: str
    ) -> Response:
        """Run `encode_reply` as a query. Its result counts as unsent until the returned response has been called."""
        byte_count = len(data := await self.run_query(encode_reply))
        self._unsent_bytes += byte_count

        def release_bytes() -> None:
            self._unsent_bytes -= byte_count
            self._released.set()

        return ChunkedResponse(data, media_type, release_bytes)

    def _is_full(self) -> bool:
        if len(self._queries) >= self._slot_count:
            return True
        return self._unsent_bytes > 0 and self._unsent_bytes > min(MAX_UNSENT_BYTES, MEMORY_SHARE * self._memory_bytes)

    async def _wait_for_slot(self) -> None:
        self._waiting_count += 1
        try:
            if self._waiting_count > MAX_WAITING_COUNT:
                raise TimeoutError
            async with asyncio.timeout(MAX_WAIT_SECONDS), self._first_waiter_lock:
                while self._is_full():
                    self._released.clear()
                    await self._released.wait()
        except TimeoutError:
            raise OverloadedError(
                f"the gateway is busy with other {self._name}: {len(self._queries)} are running, and their unsent"
                f" replies have {self._unsent_bytes} bytes"
            ) from None
        finally:
            self._waiting_count -= 1

    def _release_slot(self, task: asyncio.Task[Any]) -> None:
        self._queries.remove(task)
        self._released.set()
        if not task.cancelled():
            task.exception()  # The event loop would log the message of an abandoned query's error.
