"""A multiset of times with a constant-time minimum, so that a status does not visit every unfinished erasure."""

from heapq import heappop, heappush


class AgeTracker:
    def __init__(self) -> None:
        # Two heaps. A removed time stays in both until it is the oldest.
        self._added_times: list[float] = []
        self._removed_times: list[float] = []

    def __len__(self) -> int:
        return len(self._added_times) - len(self._removed_times)

    def add_time(self, start_time: float) -> None:
        heappush(self._added_times, start_time)

    def remove_time(self, start_time: float) -> None:
        """Remove one occurrence of `start_time`, which must be present."""
        heappush(self._removed_times, start_time)
        while self._removed_times and self._removed_times[0] == self._added_times[0]:
            heappop(self._added_times)
            heappop(self._removed_times)

    def get_oldest_seconds(self, now: float) -> float:
        return now - self._added_times[0] if self._added_times else 0.0
