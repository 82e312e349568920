"""Group commit: requests that arrive while a group is being processed form the next group."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from expunge.errors import ExpungeError, OverloadedError, UnavailableError
from expunge.services.gateway.http import describe_exception

logger = logging.getLogger(__name__)

Item = TypeVar("Item")
Result = TypeVar("Result")

# A group that takes longer than this no longer holds back the next, up to `max_group_count` groups.
OVERLAP_SECONDS = 0.01


def convert_exception(error: Exception) -> ExpungeError:
    """Return the error for the requests that await a shared task. They may repeat, since another may be the cause."""
    if isinstance(error, ExpungeError):
        return error
    logger.error("a shared task failed", extra=describe_exception(error))
    return UnavailableError("the request failed; see the gateway's log")


class GroupQueue(Generic[Item, Result]):
    """`process_group` returns one result for each item. Sizes are in any one unit, such as records."""

    def __init__(
        self,
        process_group: Callable[[list[Item]], Awaitable[list[Result]]],
        group_size: int,
        max_queued_size: int,
        max_group_count: int = 1,
    ) -> None:
        self._group_slots = asyncio.Semaphore(max_group_count)
        self._process_group = process_group
        self._group_size = group_size
        self._max_queued_size = max_queued_size
        self._queued_size = 0
        self._queue: deque[tuple[Item, int, asyncio.Future[Result]]] = deque()
        self._wakeup = asyncio.Event()
        self._next_group_time = -math.inf

    def delay_next_group(self, seconds: float) -> None:
        """A full group does not wait."""
        self._next_group_time = max(self._next_group_time, asyncio.get_running_loop().time() + seconds)

    async def _wait_for_next_group(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._next_group_time):
                while self._queued_size < self._group_size:
                    self._wakeup.clear()
                    await self._wakeup.wait()

    def submit_item(self, item: Item, size: int) -> asyncio.Future[Result]:
        if self._queued_size + size > self._max_queued_size:
            raise OverloadedError("the gateway's queue is full")
        reply: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._queue.append((item, size, reply))
        self._queued_size += size
        self._wakeup.set()
        return reply

    async def process_groups(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._wakeup.wait()
                self._wakeup.clear()
                while self._queue:
                    await self._group_slots.acquire()
                    if self._next_group_time > asyncio.get_running_loop().time():
                        await self._wait_for_next_group()
                    group = tasks.create_task(self._process_next_group())
                    group.add_done_callback(lambda _: self._group_slots.release())
                    await asyncio.wait([group], timeout=OVERLAP_SECONDS)

    async def _process_next_group(self) -> None:
        items, replies, total_size = [], [], 0
        while self._queue and total_size < self._group_size:
            item, size, reply = self._queue.popleft()
            items.append(item)
            replies.append(reply)
            total_size += size
        try:
            results = await self._process_group(items)
        except Exception as cause:
            error = convert_exception(cause)
            for reply in replies:
                if not reply.done():
                    reply.set_exception(type(error)(str(error)))
        else:
            for reply, result in zip(replies, results, strict=True):
                if not reply.done():
                    reply.set_result(result)
        finally:
            self._queued_size -= total_size
