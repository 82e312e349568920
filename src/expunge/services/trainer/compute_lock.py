"""Lets one of a trainer's pipelined jobs compute at a time, the earliest one first."""

import heapq
import threading


class ComputeLock:
    """A job's last writes each need a moment of it, which must not wait for a whole later job."""

    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._is_held = False
        # A heap of the attempt id of each waiting job, with the event that passes the lock to it.
        self._waiters: list[tuple[int, int, threading.Event]] = []

    def acquire(self, attempt_id: int) -> None:
        with self._mutex:
            if not self._is_held:
                self._is_held = True
                return
            is_passed = threading.Event()
            heapq.heappush(self._waiters, (attempt_id, id(is_passed), is_passed))
        is_passed.wait()

    def release(self) -> None:
        with self._mutex:
            if self._waiters:
                heapq.heappop(self._waiters)[-1].set()
            else:
                self._is_held = False

    def yield_to_earlier_jobs(self, attempt_id: int) -> None:
        """The job `attempt_id` holds the lock, and holds it again afterwards."""
        with self._mutex:
            if not self._waiters or self._waiters[0][0] > attempt_id:
                return
            is_passed = threading.Event()
            heapq.heapreplace(self._waiters, (attempt_id, id(is_passed), is_passed))[-1].set()
        is_passed.wait()
