"""Bounds the time that one event-loop iteration spends on work that clients can supply without limit."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

# Answering the requests that these steps parse takes about five times as long again.
MAX_ITERATION_SECONDS = 0.0002


class StepQueue:
    """Runs short steps in order, for about MAX_ITERATION_SECONDS in each iteration. A step may add its successor."""

    def __init__(self) -> None:
        self._steps: deque[Callable[[], object]] = deque()
        self._is_scheduled = False

    def __len__(self) -> int:
        return len(self._steps)

    def add_step(self, step: Callable[[], object]) -> None:
        self._steps.append(step)
        if not self._is_scheduled:
            self._schedule_steps()

    def _schedule_steps(self) -> None:
        self._is_scheduled = bool(self._steps)
        if self._steps:
            asyncio.get_running_loop().call_soon(self._run_steps)

    def _run_steps(self) -> None:
        end_time = time.perf_counter() + MAX_ITERATION_SECONDS
        try:
            while self._steps and time.perf_counter() < end_time:
                self._steps.popleft()()
        finally:
            self._schedule_steps()
