"""Detects a pause of this process, during which a replacement of the cluster may have erased users.

A replacement waits for the periodic check of the claims (`storage/archive/claims.py`), which a paused cluster does not
make. The time from the start of a pause until a check that began after it has ended is therefore *unchecked*. The
replacement also waits for an allowance of such time, and any excess is deducted from the leases.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from expunge.services.clock import read_lease_clock

# A longer gap between two readings of the clock is a pause. The wait of a replacement has room for a shorter one.
MAX_GAP_SECONDS = 0.5
READ_INTERVAL_SECONDS = 0.25
# Neither an outage of the archive nor the lack of a leader may stop predictions for longer than this running time.
CHECK_TIMEOUT_SECONDS = 3


class _Pause(NamedTuple):
    start_time: float
    # The value of `PauseState.running_seconds` at which the pause no longer counts.
    timeout_seconds: float


@dataclass(slots=True)
class PauseState:
    last_time: float
    # The end of the last pause.
    resume_time: float = -math.inf
    running_seconds: float = 0.0
    # The pauses that no check has followed, oldest first. Each that is longer than the timeout has its own, because the
    # running time before it says nothing about a replacement within it.
    pauses: list[_Pause] = field(default_factory=list)
    # The last timeout has ended without a check, so short pauses do not count.
    is_cut_off: bool = False


class PauseDetector:
    def __init__(self, read_time: Callable[[], float] = read_lease_clock) -> None:
        # Set at the end of each pause, for the task that starts the check.
        self.has_resumed = asyncio.Event()
        # See `GrantorUpdate.allowed_unchecked_seconds`.
        self.allowed_seconds = 0.0
        # A later process with the same clock may continue from this. The time between them then counts as a pause.
        self.state = PauseState(read_time())
        self._read_time = read_time

    def read_time(self) -> float:
        now, state = self._read_time(), self.state
        if (gap_seconds := now - state.last_time) <= MAX_GAP_SECONDS:
            state.running_seconds += gap_seconds
        else:
            # Short pauses in a row share one timeout, or a starved process would never reach it. It may have run for
            # one interval of each gap, and for no other time.
            if gap_seconds > CHECK_TIMEOUT_SECONDS or not (state.pauses or state.is_cut_off):
                state.pauses.append(self._create_pause(state.last_time + MAX_GAP_SECONDS))
            else:
                state.running_seconds += READ_INTERVAL_SECONDS
            state.resume_time = now
            self.has_resumed.set()
        while state.pauses and state.running_seconds >= state.pauses[0].timeout_seconds:
            del state.pauses[0]
            state.is_cut_off = True
        state.last_time = now
        return now

    def _create_pause(self, start_time: float) -> _Pause:
        return _Pause(start_time, self.state.running_seconds + CHECK_TIMEOUT_SECONDS)

    def get_unchecked_seconds(self) -> float:
        """Return the time since the start of the first pause that no check and no timeout has followed, or 0."""
        now = self.read_time()
        return max(0.0, now - self.state.pauses[0].start_time) if self.state.pauses else 0.0

    def get_excess_seconds(self) -> float:
        """Return the unchecked time for which a replacement does not wait."""
        return max(0.0, self.get_unchecked_seconds() - self.allowed_seconds)

    def record_check(self, start_time: float, unchecked_seconds: float = 0) -> None:
        """Record a check that began at `start_time`. If another process made it, pass its `get_unchecked_seconds`."""
        self.read_time()
        state = self.state
        state.is_cut_off = False
        if unchecked_seconds:
            state.pauses = [self._create_pause(start_time - unchecked_seconds)]
        elif start_time >= state.resume_time:
            state.pauses = []
        elif state.pauses:
            state.pauses = [self._create_pause(max(state.pauses[0].start_time, start_time))]

    async def follow_clock(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(READ_INTERVAL_SECONDS)
            self.read_time()
