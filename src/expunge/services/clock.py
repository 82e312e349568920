"""The clocks that time leases (I5), and the waits for them."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

# Both clocks count the time that the machine is suspended. macOS has no CLOCK_BOOTTIME.
read_clock = partial(time.clock_gettime, getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))

HARDWARE_CLOCK_PATH = Path("/sys/class/rtc/rtc0/since_epoch")
# Smaller steps are noise: the thread can be preempted between the reads of two clocks, and the hardware clock has a
# resolution of one second.
MIN_WALL_CLOCK_STEP_SECONDS = 0.1
MIN_HARDWARE_CLOCK_STEP_SECONDS = 1.5
HARDWARE_CLOCK_INTERVAL_SECONDS = 0.25


class LeaseClock:
    """A monotonic clock that also counts every forward step of the wall clock and of the hardware clock.

    A hypervisor that pauses a virtual machine can stop its monotonic clocks. The pause then shows only as a step of
    another clock. A step without a pause ends a lease early, which is safe for its holder. Whoever waits for another
    process's lease to end must use `read_clock` instead.
    """

    def __init__(
        self,
        read_monotonic_clock: Callable[[], float] = read_clock,
        read_wall_clock: Callable[[], float] = time.time,
        hardware_clock_path: Path = HARDWARE_CLOCK_PATH,
    ) -> None:
        self._read_monotonic_clock = read_monotonic_clock
        self._read_wall_clock = read_wall_clock
        self._hardware_clock_path = hardware_clock_path
        self._wall_clock_offset = read_wall_clock() - read_monotonic_clock()
        self._hardware_clock_offset = float("inf")
        self._skipped_seconds = 0.0

    def read_time(self) -> float:
        wall_time, monotonic_time = self._read_wall_clock(), self._read_monotonic_clock()
        # A preemption between these reads can only lower the offset, so a higher offset is a real step.
        step_seconds = wall_time - monotonic_time - self._wall_clock_offset
        if step_seconds > MIN_WALL_CLOCK_STEP_SECONDS:
            self._skipped_seconds += step_seconds
            self._wall_clock_offset += step_seconds
        elif step_seconds < -MIN_WALL_CLOCK_STEP_SECONDS:
            # The second read tells a backward step from a preemption.
            self._wall_clock_offset = min(self._wall_clock_offset, self._read_wall_clock() - monotonic_time)
        return monotonic_time + self._skipped_seconds

    def read_skipped_seconds(self) -> float:
        """Return how far this clock is ahead of the monotonic one."""
        self.read_time()
        return self._skipped_seconds

    def get_state(self) -> tuple[float, float, float]:
        return self._wall_clock_offset, self._hardware_clock_offset, self._skipped_seconds

    def restore_state(self, state: tuple[float, float, float]) -> None:
        """Continue the clock of an earlier process of this boot, so that the steps since `state` count too."""
        self._wall_clock_offset, self._hardware_clock_offset, self._skipped_seconds = state

    def read_hardware_clock_offset(self) -> float | None:
        """Return None if the machine has no hardware clock. The read can block for milliseconds."""
        with contextlib.suppress(OSError):
            return int(self._hardware_clock_path.read_bytes()) - self._read_monotonic_clock()
        return None

    def record_hardware_clock_offset(self, offset: float) -> None:
        step_seconds, self._hardware_clock_offset = offset - self._hardware_clock_offset, offset
        if step_seconds > MIN_HARDWARE_CLOCK_STEP_SECONDS:
            self._skipped_seconds += step_seconds


class RunningClock:
    """Measures the time in which this process ran, so that no timeout expires within a pause of the process.

    A gap between two readings counts as `max_gap_seconds` at most, so the owner must read the clock more often.
    """

    def __init__(self, max_gap_seconds: float, now: float) -> None:
        self._max_gap_seconds = max_gap_seconds
        self._last_time = now
        self._running_seconds = 0.0

    def read_time(self, now: float) -> float:
        """`now` is the time of the clock that includes the pauses."""
        if now > self._last_time:
            self._running_seconds += min(now - self._last_time, self._max_gap_seconds)
            self._last_time = now
        return self._running_seconds


LEASE_CLOCK = LeaseClock()
read_lease_clock = LEASE_CLOCK.read_time


async def follow_hardware_clock() -> None:
    """Return at once if the machine has no hardware clock."""
    while (offset := await asyncio.to_thread(LEASE_CLOCK.read_hardware_clock_offset)) is not None:
        LEASE_CLOCK.record_hardware_clock_offset(offset)
        await asyncio.sleep(HARDWARE_CLOCK_INTERVAL_SECONDS)
