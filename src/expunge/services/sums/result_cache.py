"""Shares one computation among all concurrent requests for it, and keeps the most recently used results."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, NamedTuple, TypeVar

from expunge.errors import OverloadedError
from expunge.transport.quorum import discard_peer_error

Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")


class ByteLimit(NamedTuple):
    max_bytes: float
    get_size: Callable[[Any], int]
    # This many results stay whatever their size, so that one above `max_bytes` is not computed for each request.
    min_result_count: int = 1


_NO_BYTE_LIMIT = ByteLimit(math.inf, lambda _: 0)


class ResultCache(Generic[Key, Result]):
    """A computation is cancelled with its last waiter, so abandoned work delays no other. An error is not kept."""

    def __init__(self, max_result_count: int, max_running_count: int, byte_limit: ByteLimit = _NO_BYTE_LIMIT) -> None:
        self.max_result_count = max_result_count
        self.max_running_count = max_running_count
        self.byte_count = 0
        self._byte_limit = byte_limit
        # The least recently used comes first.
        self.results: dict[Key, Result] = {}
        self._use_times: dict[Key, float] = {}
        self._tasks: dict[Key, asyncio.Task[Result]] = {}
        self._waiter_counts: Counter[Key] = Counter()

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        # A reference cycle may keep this object for long, and a result may hold an erased user's terms (P8).
        for key in list(self.results):
            self.drop_result(key)

    def list_running_keys(self) -> list[Key]:
        return list(self._tasks)

    def find_result(self, key: Key) -> Result | None:
        return self.store_result(key, self.results[key]) if key in self.results else None

    async def get_result(self, key: Key, compute_result: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        """Raise OverloadedError instead of starting more than `max_running_count` computations."""
        if (result := self.find_result(key)) is not None:
            return result
        if key not in self._tasks:
            if len(self._tasks) >= self.max_running_count:
                raise OverloadedError(f"{self.max_running_count} other sums are in progress")
            self._tasks[key] = asyncio.create_task(compute_result())
            self._tasks[key].add_done_callback(discard_peer_error)
        self._waiter_counts[key] += 1
        try:
            return self.store_result(key, await asyncio.shield(self._tasks[key]))
        finally:
            self._waiter_counts[key] -= 1
            if not self._waiter_counts[key]:
                del self._waiter_counts[key]
                self._tasks.pop(key).cancel()

    def list_idle_keys(self, idle_seconds: float) -> list[Key]:
        return [key for key, use_time in self._use_times.items() if use_time + idle_seconds <= time.monotonic()]

    def drop_result(self, key: Key) -> None:
        if key in self.results:
            self.byte_count -= self._byte_limit.get_size(self.results.pop(key))
            del self._use_times[key]

    def reserve_bytes(self, byte_count: int) -> None:
        """Evict what storing a result of `byte_count` bytes would evict, so that both are not in memory at once."""
        max_bytes, _, min_result_count = self._byte_limit
        while self.results and len(self.results) >= min_result_count and self.byte_count + byte_count > max_bytes:
            self.drop_result(next(iter(self.results)))

    def store_result(self, key: Key, result: Result) -> Result:
        self.drop_result(key)
        self.reserve_bytes(size := self._byte_limit.get_size(result))
        self.results[key], self._use_times[key] = result, time.monotonic()
        self.byte_count += size
        while len(self.results) > self.max_result_count:
            self.drop_result(next(iter(self.results)))
        return result
