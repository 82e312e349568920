"""Shares one computation among all concurrent requests for it, and keeps the most recently used results."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from expunge.errors import OverloadedError
from expunge.transport.quorum import discard_peer_error

Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")


class ResultCache(Generic[Key, Result]):
    """A computation is cancelled with its last waiter, so abandoned work delays no other. An error is not kept."""

    def __init__(self, max_result_count: int, max_running_count: int) -> None:
        self.max_result_count = max_result_count
        self.max_running_count = max_running_count
        # The least recently used comes first.
        self.results: dict[Key, Result] = {}
        self._use_times: dict[Key, float] = {}
        self._tasks: dict[Key, asyncio.Task[Result]] = {}
        self._waiter_counts: Counter[Key] = Counter()

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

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
        self.results.pop(key, None)
        self._use_times.pop(key, None)

    def store_result(self, key: Key, result: Result) -> Result:
        self.drop_result(key)
        self.results[key], self._use_times[key] = result, time.monotonic()
        while len(self.results) > self.max_result_count:
            self.drop_result(next(iter(self.results)))
        return result
