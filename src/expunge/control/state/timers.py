"""A heap of timers, each of which names a key."""

import heapq
import math
from typing import Generic, TypeVar

# A trainer's id, or a shard index and the name of a job class.
TimerKey = TypeVar("TimerKey", str, tuple[int, str])


class TimerHeap(Generic[TimerKey]):
    """A timer cannot be cancelled or postponed. The caller examines its key when it expires, and may set another."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, TimerKey]] = []
        self.expiry_times: dict[TimerKey, float] = {}

    def set_timer(self, key: TimerKey, expiry_time: float) -> None:
        if expiry_time < self.expiry_times.get(key, math.inf):
            self.expiry_times[key] = expiry_time
            heapq.heappush(self._heap, (expiry_time, key))

    def get_next_time(self) -> float:
        return self._heap[0][0] if self._heap else math.inf

    def take_expired_keys(self, now: float) -> list[TimerKey]:
        keys = []
        while self.get_next_time() <= now:
            expiry_time, key = heapq.heappop(self._heap)
            if self.expiry_times.get(key) == expiry_time:
                del self.expiry_times[key]
                keys.append(key)
        return keys
