"""Detects a pause of this process, during which a replacement of the cluster may have erased users.

A replacement waits for the periodic check of the claims (`storage/archive/claims.py`), which a paused cluster does not
make. The time from the start of a pause until a check that began after it has ended is therefore *unchecked*. The
replacement also waits for an allowance of such time, and any excess is deducted from the leases.
"""

import asyncio
import math
from collections.abc import Callable

from expunge.services.clock import read_lease_clock

# A longer gap between two readings of the clock is a pause. The wait of a replacement has room for a shorter one.
MAX_GAP_SECONDS = 0.5
READ_INTERVAL_SECONDS = 0.25
# Neither an outage of the archive nor the lack of a leader may stop predictions for longer than this running time.
CHECK_TIMEOUT_SECONDS = 3


class PauseDetector:
    def __init__(self, read_time: Callable[[], float] = read_lease_clock) -> None:
        # Set at the end of each pause, for the task that starts the check.
        self.has_resumed = asyncio.Event()
        # See `GrantorUpdate.allowed_unchecked_seconds`.
        self.allowed_seconds = 0.0
        self._read_time = read_time
        self._last_time = read_time()
        # The start of the first pause that no check has followed, and the end of the last one.
        self._pause_time, self._resume_time = math.inf, -math.inf
        # The running time without a check since that start. From the timeout on, the cluster counts as cut off.
        self._waited_seconds = 0.0

    def read_time(self) -> float:
        now = self._read_time()
        if (gap_seconds := now - self._last_time) <= MAX_GAP_SECONDS:
            self._waited_seconds += gap_seconds if self._pause_time < math.inf else 0
        else:
            # Short pauses in a row share one timeout, or a starved process would never reach it. It may have run for
            # one interval of each gap, and for no other time.
            if gap_seconds > CHECK_TIMEOUT_SECONDS:
                self._waited_seconds = 0
            elif self._pause_time < math.inf:
                self._waited_seconds += READ_INTERVAL_SECONDS
            self._pause_time, self._resume_time = min(self._pause_time, self._last_time + MAX_GAP_SECONDS), now
            self.has_resumed.set()
        if self._waited_seconds >= CHECK_TIMEOUT_SECONDS:
            self._pause_time = math.inf
        self._last_time = now
        return now

    def get_unchecked_seconds(self) -> float:
        """Return the time since the start of a pause that no check has followed, or 0."""
        return max(0.0, self.read_time() - self._pause_time)

    def get_excess_seconds(self) -> float:
        """Return the unchecked time for which a replacement does not wait."""
        return max(0.0, self.get_unchecked_seconds() - self.allowed_seconds)

    def record_check(self, start_time: float, unchecked_seconds: float = 0) -> None:
        """Record a check that began at `start_time`. If another process made it, pass its `get_unchecked_seconds`."""
        self.read_time()
        self._waited_seconds = 0
        if unchecked_seconds:
            self._pause_time = start_time - unchecked_seconds
        elif start_time >= self._resume_time:
            self._pause_time = math.inf
        else:
            self._pause_time = max(self._pause_time, start_time)

    def get_state(self) -> tuple[float, ...]:
        return self.allowed_seconds, self._last_time, self._pause_time, self._resume_time, self._waited_seconds

    def restore_state(self, state: tuple[float, ...]) -> None:
        """Continue from an earlier process with the same clock. The time since `state` counts as a pause."""
        self.allowed_seconds, self._last_time, self._pause_time, self._resume_time, self._waited_seconds = state

    async def follow_clock(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(READ_INTERVAL_SECONDS)
            self.read_time()
