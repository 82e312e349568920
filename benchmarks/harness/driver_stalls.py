"""Shows whether a driver's own machine delayed its slowest predictions. Times are nanoseconds on CLOCK_MONOTONIC."""

import os
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

SAMPLE_INTERVAL_SECONDS = 0.1
# Half of the production profiles' limit, so that a run which passes also shows its margin.
SLOW_REQUEST_NS = 500_000_000
PERIOD_GAP_NS = 1_000_000_000
MAX_PERIOD_COUNT = 5


class DriverSample(NamedTuple):
    sampled_at: int
    # Of all the machine's cores.
    steal_seconds: float
    # Of all the generator's threads: on a CPU, and runnable without one.
    cpu_seconds: float
    run_queue_seconds: float
    retransmitted_segments: int


def read_sample(pid: int) -> DriverSample:
    steal_ticks = int(Path("/proc/stat").read_text().split(maxsplit=9)[8])
    threads = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    cpu_seconds, run_queue_seconds = (sum(int(fields[index]) for fields in threads) / 1e9 for index in (0, 1))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    steal_seconds, segment_count = steal_ticks / os.sysconf("SC_CLK_TCK"), int(values[names.index("RetransSegs")])
    return DriverSample(time.monotonic_ns(), steal_seconds, cpu_seconds, run_queue_seconds, segment_count)


@contextmanager
def sample_driver(pid: int) -> Iterator[list[DriverSample]]:
    """Yield a list to which a thread appends samples of this machine and of the generator `pid`."""
    samples, stop = [read_sample(pid)], threading.Event()

    def append_samples() -> None:
        while not stop.wait(SAMPLE_INTERVAL_SECONDS):
            with suppress(OSError):  # A thread of the generator has ended.
                samples.append(read_sample(pid))

    thread = threading.Thread(target=append_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop.set()
        thread.join()


def describe_period(records: np.ndarray, samples: np.ndarray) -> dict[str, float]:
    start, end = records["scheduled_at"].min(), records["replied_at"].max()
    first_index, last_index = np.searchsorted(samples[:, 0], [start, end])
    covering = samples[max(first_index - 1, 0) : last_index + 1]
    sent_at = np.where(records["sent_at"] > 0, records["sent_at"], records["replied_at"])
    figures = {
        "start_unix_time": time.time() + (start - time.monotonic_ns()) / 1e9,
        "seconds": (end - start) / 1e9,
        "count": len(records),
        "max_seconds": (records["replied_at"] - records["scheduled_at"]).max() / 1e9,
        "max_send_delay_seconds": (sent_at - records["scheduled_at"]).max() / 1e9,
        "max_attempt_count": records["attempt_count"].max(),
        "lacked_connection_count": records["lacked_connection"].sum(),
        # Far above SAMPLE_INTERVAL_SECONDS, it shows that the sampling thread was stalled too.
        "max_sample_interval_seconds": np.diff(covering[:, 0]).max(initial=0) / 1e9,
        # The counters of the generator fall when its threads end.
        **dict(zip(DriverSample._fields[1:], (covering.max(axis=0) - covering[0])[1:], strict=True)),
    }
    return {name: round(np.asarray(value).item(), 3) for name, value in figures.items()}


def describe_slow_periods(records: np.ndarray, samples: Sequence[DriverSample]) -> list[dict[str, float]]:
    """Return the periods with requests above SLOW_REQUEST_NS, slowest first. `records` are in scheduled order."""
    slow = records[records["replied_at"] - records["scheduled_at"] > SLOW_REQUEST_NS]
    groups = np.split(slow, np.flatnonzero(np.diff(slow["scheduled_at"]) > PERIOD_GAP_NS) + 1)
    table = np.array(samples)
    periods = [describe_period(group, table) for group in groups if len(group)]
    return sorted(periods, key=lambda period: -period["max_seconds"])[:MAX_PERIOD_COUNT]
