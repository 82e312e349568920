"""Delays the start of a long test while the machine is overloaded, as `make --load-average` does for a job.

An idle cluster needs a fifth of a core for its heartbeats and leases. Without a limit, those of all workers can
saturate a slow machine, and the tests then time out without progress (journal/decisions/ci-duration.md). Linux only.
"""

import fcntl
import os
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import mean
from typing import NamedTuple

# This includes the simulations, which have 0.75 runnable threads for each core and yield to the tests.
MAX_RUNNABLE_THREADS_PER_CORE = 2
# A machine with 10 runnable threads for each core was still idle for up to 5% of a measurement.
MIN_IDLE_FRACTION = 0.15
SAMPLE_COUNT = 6
SAMPLE_INTERVAL_SECONDS = 0.05
# A waiting worker averages this many measurements, so that a brief dip of the load admits no test.
AVERAGED_LOAD_COUNT = 4


class Load(NamedTuple):
    runnable_threads_per_core: float
    idle_fraction: float

    def has_spare_capacity(self) -> bool:
        return (
            self.runnable_threads_per_core <= MAX_RUNNABLE_THREADS_PER_CORE or self.idle_fraction >= MIN_IDLE_FRACTION
        )


def measure_load() -> Load:
    """Return the load of the whole machine during the next quarter of a second. Steal time does not count as idle."""
    samples = [_read_cpu_counters()]
    while len(samples) < SAMPLE_COUNT:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        samples.append(_read_cpu_counters())
    runnable_counts, idle_ticks, total_ticks = zip(*samples, strict=True)
    idle_fraction = (idle_ticks[-1] - idle_ticks[0]) / max(1, total_ticks[-1] - total_ticks[0])
    return Load(mean(runnable_counts) / (os.cpu_count() or 1), idle_fraction)


def _read_cpu_counters() -> tuple[int, int, int]:
    """Return the number of runnable threads, the idle ticks and all ticks."""
    rows = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    ticks = [int(field) for field in rows["cpu"].split()[:8]]
    return int(rows["procs_running"]), ticks[3], sum(ticks)


@contextmanager
def admit_test(
    lock_directory: Path, min_running_count: int, measure_load: Callable[[], Load] = measure_load
) -> Iterator[None]:
    """Enter the block when the machine has spare capacity, or one of `min_running_count` reserved slots is free.

    The slots guarantee progress beside any other work. One worker measures at a time, which also staggers the starts.
    """
    slot_paths = [lock_directory / f"admission-slot-{index}.lock" for index in range(min_running_count)]
    with ExitStack() as slot:
        with ExitStack() as turn:
            _lock_file(lock_directory / "admission.lock", turn, fcntl.LOCK_EX)
            loads: deque[Load] = deque(maxlen=AVERAGED_LOAD_COUNT)
            while True:
                loads.append(measure_load())
                has_slot = any(_lock_file(path, slot, fcntl.LOCK_EX | fcntl.LOCK_NB) for path in slot_paths)
                if has_slot or Load(*map(mean, zip(*loads, strict=True))).has_spare_capacity():
                    break
        yield


def _lock_file(path: Path, locks: ExitStack, operation: int) -> bool:
    """Return whether `locks` now holds the lock of `path`."""
    with ExitStack() as resources:
        file = resources.enter_context(path.open("w"))
        try:
            fcntl.flock(file, operation)
        except BlockingIOError:
            return False
        resources.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child may share the descriptor.
        locks.push(resources.pop_all())
        return True
