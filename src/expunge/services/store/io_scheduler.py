"""Paces the bulk disk I/O of one node, so that its small synced writes keep their idle latency.

etcd, the ledger and the commits of jobs share the disk with segments, checkpoints and deletions. A volume with a
bandwidth limit delays every write once that limit is reached, so bulk I/O must stay just below it. The limit is not
configured: a probe measures the latency of a small synced write, and `RateController` adapts the rate.
journal/decisions/io-scheduler.md has the measurements behind the constants.
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from expunge.storage.disk.durability import MAX_STEP_BYTES, UNPACED, Pacing, sync_descriptor
from expunge.storage.objects.io_classes import IoClass

Result = TypeVar("Result")

# The classes that have steps waiting share the rate in these proportions, so none of them starves.
CLASS_WEIGHTS = {IoClass.INGEST: 16, IoClass.MODEL: 8, IoClass.REPAIR: 4, IoClass.PURGE: 3, IoClass.BACKGROUND: 1}
# More threads add no throughput, because they contend for the GIL (journal/decisions/ledger-replication.md).
THREAD_COUNT = 4
# A step takes about this long at the current rate, which bounds the time that it can delay another write.
_STEP_SECONDS = 0.01
_MIN_STEP_BYTES = 256 * 1024
_PROBE_INTERVAL_SECONDS = 0.025
_PROBE_DATA = bytes(4096)
# A probe shows congestion if it takes this much longer than twice the fastest one. Waits for the GIL are shorter.
_CONGESTION_MARGIN_SECONDS = 0.015
# A synced write wakes threads about this many times, so on a starved CPU it is late by as many scheduling delays.
_WAKE_UPS_PER_PROBE = 4
_SCHEDULING_SAMPLE_COUNT = 16
# A window is congested if such probes took this share of it. A busy process alone causes one now and then.
_CONGESTED_TIME_SHARE = 0.1
# The rate changes after this much time in which a step was waiting or running.
_WINDOW_SECONDS = 0.5
# The rate reacts within seconds, which is the length of a wave. So while this many small writes are in progress, each
# step of a repair, a purge or a background write waits for them, up to the time limit.
_BURST_WRITE_COUNT = 2
_MAX_YIELD_SECONDS = 0.5


class RateController:
    """Finds the highest rate without congestion, as CUBIC (RFC 9438) finds a congestion window. It performs no I/O."""

    # After congestion the rate falls to the difference of these shares of the throughput, and rises to the first in
    # this time. A volume allows bursts, so the throughput at congestion may exceed its limit.
    PLATEAU_SHARE = 0.9
    BACKOFF_SHARE = 0.1
    RECOVERY_SECONDS = 4
    # Another program may be the cause of the congestion, so the rate keeps this share of the best recent throughput.
    MIN_PEAK_SHARE = 0.5
    PEAK_HALF_LIFE_SECONDS = 30
    # That throughput decays only to the capacity: the throughput of the last window that got less than this share of
    # its rate. A disk whose latency varies is congested at any rate, and would otherwise be slowed to the minimum.
    SATURATION_SHARE = 0.9
    # After this long a congestion without saturation, the capacity grows, because it may have been measured in a stall.
    UNSATURATED_CONGESTION_SECONDS = 10
    # Time without congestion is subtracted with this weight. Congestion in over a fifth of the windows, at which the
    # rate falls faster than it recovers, therefore accumulates, and that of probing a limit does not.
    UNCONGESTED_WEIGHT = 0.25
    # A window that contains a stall has almost no throughput. At that rate, the next step would last as long again.
    MIN_CONGESTION_THROUGHPUT = 1024**2
    # Below half of the best throughput so far, the rate grows by at least this factor in a second. Congestion every few
    # seconds would otherwise lower it for ever.
    MIN_GROWTH_FACTOR = 1.15
    SPEED_WINDOW_COUNT = 5

    def __init__(self) -> None:
        self.bytes_per_second = math.inf
        self._congestion_throughput = math.inf
        self._uncongested_seconds = 0.0
        self._peak_throughput = self._best_throughput = 0.0
        self._capacity = self._unsaturated_congestion_seconds = 0.0
        self._recent_throughputs: deque[float] = deque(maxlen=self.SPEED_WINDOW_COUNT)

    def estimate_disk_speed(self) -> float | None:
        """Return the best throughput of the last windows, or None if there have been too few."""
        return max(self._recent_throughputs) if len(self._recent_throughputs) == self.SPEED_WINDOW_COUNT else None

    def record_window(self, throughput: float, seconds: float, is_congested: bool) -> None:
        """`throughput` is in bytes per second, over `seconds` in which bulk I/O was waiting or running."""
        self._recent_throughputs.append(throughput)
        self._best_throughput = max(self._best_throughput, throughput)
        self._update_capacity(throughput, seconds, is_congested)
        decayed_throughput = self._peak_throughput * 0.5 ** (seconds / self.PEAK_HALF_LIFE_SECONDS)
        self._peak_throughput = max(throughput, decayed_throughput, self._capacity)
        if is_congested:
            self._congestion_throughput, self._uncongested_seconds = max(throughput, self.MIN_CONGESTION_THROUGHPUT), 0
        elif self.bytes_per_second < 2 * throughput:  # A rate that limits nothing has not been tested.
            self._uncongested_seconds += seconds
        growth = self.PLATEAU_SHARE + self.BACKOFF_SHARE * (self._uncongested_seconds / self.RECOVERY_SECONDS - 1) ** 3
        if 2 * self._congestion_throughput < self._best_throughput:
            lowest_share = self.PLATEAU_SHARE - self.BACKOFF_SHARE
            growth = max(growth, lowest_share * self.MIN_GROWTH_FACTOR ** min(self._uncongested_seconds, 60))
        self.bytes_per_second = max(self._congestion_throughput * growth, self.MIN_PEAK_SHARE * self._peak_throughput)

    def _update_capacity(self, throughput: float, seconds: float, is_congested: bool) -> None:
        if throughput < self.SATURATION_SHARE * self.bytes_per_second:
            self._capacity, self._unsaturated_congestion_seconds = throughput, 0
            return
        if not is_congested:
            congestion_seconds = min(self._unsaturated_congestion_seconds, self.UNSATURATED_CONGESTION_SECONDS)
            self._unsaturated_congestion_seconds = max(0, congestion_seconds - self.UNCONGESTED_WEIGHT * seconds)
            return
        self._unsaturated_congestion_seconds += seconds
        if self._unsaturated_congestion_seconds > self.UNSATURATED_CONGESTION_SECONDS:
            self._capacity = min(self._best_throughput, max(self._capacity, throughput) * self.MIN_GROWTH_FACTOR)


def is_probe_congested(seconds: float, idle_seconds: float, scheduling_delays: Iterable[float]) -> bool:
    """`scheduling_delays` are the times by which recent sleeps of the probing thread ended late."""
    margin_seconds = max(_CONGESTION_MARGIN_SECONDS, _WAKE_UPS_PER_PROBE * max(scheduling_delays))
    return seconds > 2 * idle_seconds + margin_seconds


class IoScheduler:
    """Each class has its own threads, which block before each step until the class has its turn."""

    def __init__(self, probe_path: str) -> None:
        self.controller = RateController()
        self._probe_path = probe_path
        self._executors = {key: ThreadPoolExecutor(THREAD_COUNT, f"io-{key.name.lower()}") for key in IoClass}
        self._deletion_executor = ThreadPoolExecutor(THREAD_COUNT, "io-deletion")
        self._small_write_executor = ThreadPoolExecutor(THREAD_COUNT, "io-small")
        self._small_write_count = 0
        self._has_no_burst = threading.Event()
        self._has_no_burst.set()
        self._condition = threading.Condition()
        # Weighted fair queuing. A waiting step has a virtual finish time and a ticket, and the lowest goes first.
        self._waiting_steps: list[tuple[float, int]] = []
        self._tickets = itertools.count()
        self._virtual_time = 0.0
        self._finish_times = dict.fromkeys(IoClass, 0.0)
        self._next_step_time = 0.0
        # The steps that are waiting or running, and the measurements of the current window.
        self._active_count = 0
        self._is_active = threading.Event()
        self._active_time = self._window_seconds = self._window_bytes = 0.0
        self._is_paced = True
        threading.Thread(target=self._probe_disk, name="io-probe", daemon=True).start()

    def run(self, io_class: IoClass, function: Callable[[Pacing], Result]) -> asyncio.Future[Result]:
        """Call `function` in a thread. It must do all its bulk I/O in steps of the Pacing that it gets."""
        return asyncio.get_running_loop().run_in_executor(
            self._executors[io_class], function, self._create_pacing(io_class)
        )

    def is_idle(self) -> bool:
        return self._active_count == 0

    def run_deletion(self, function: Callable[[Pacing], Result]) -> asyncio.Future[Result]:
        """Like `run` for the class PURGE, in other threads, so that no rewrite holds its shard behind a sweep."""
        pacing = self._create_pacing(IoClass.PURGE)
        return asyncio.get_running_loop().run_in_executor(self._deletion_executor, function, pacing)

    def _create_pacing(self, io_class: IoClass) -> Pacing:
        step_bytes = min(MAX_STEP_BYTES, max(_MIN_STEP_BYTES, self.controller.bytes_per_second * _STEP_SECONDS))
        return Pacing(int(step_bytes), functools.partial(self._pace_step, io_class))

    def run_small_write(self, function: Callable[[Pacing], Result]) -> asyncio.Future[Result]:
        """Call `function` in a thread, without pacing."""
        future = asyncio.get_running_loop().run_in_executor(self._small_write_executor, function, UNPACED)
        self._count_small_writes(1)
        future.add_done_callback(lambda _: self._count_small_writes(-1))
        return future

    def _count_small_writes(self, change: int) -> None:
        self._small_write_count += change
        if self._small_write_count < _BURST_WRITE_COUNT:
            self._has_no_burst.set()
        else:
            self._has_no_burst.clear()

    def stop_pacing(self) -> None:
        """Let all steps run at once, as for the last writes of a store that is stopping."""
        with self._condition:
            self._is_paced = False
            self._is_active.set()
            self._condition.notify_all()

    def close(self) -> None:
        self.stop_pacing()
        for executor in (*self._executors.values(), self._deletion_executor, self._small_write_executor):
            executor.shutdown(wait=False, cancel_futures=True)

    @contextlib.contextmanager
    def _pace_step(self, io_class: IoClass, cost_bytes: int) -> Iterator[None]:
        """Block until the body, which does I/O equivalent to `cost_bytes`, may run."""
        if io_class >= IoClass.REPAIR and self._is_paced:
            self._has_no_burst.wait(_MAX_YIELD_SECONDS)
        with self._condition:
            self._count_active_steps(1)
            self._wait_for_turn(io_class, cost_bytes)
        try:
            yield
        finally:
            with self._condition:
                self._window_bytes += cost_bytes
                self._count_active_steps(-1)

    def _wait_for_turn(self, io_class: IoClass, cost_bytes: int) -> None:
        finish_time = max(self._virtual_time, self._finish_times[io_class]) + cost_bytes / CLASS_WEIGHTS[io_class]
        self._finish_times[io_class] = finish_time
        step = (finish_time, next(self._tickets))
        heapq.heappush(self._waiting_steps, step)
        while True:
            delay_seconds = self._next_step_time - time.monotonic() if self._is_paced else 0
            if self._waiting_steps[0] is not step:
                self._condition.wait()
            elif delay_seconds > 0:
                self._condition.wait(delay_seconds)
            else:
                break
        self._count_active_steps(0)
        self._virtual_time, _ = heapq.heappop(self._waiting_steps)
        # A late wake-up does not lower the rate, but idle time is not saved up for a burst.
        start_time = max(self._next_step_time, time.monotonic() - _STEP_SECONDS)
        self._next_step_time = start_time + cost_bytes / self.controller.bytes_per_second
        self._condition.notify_all()

    def _count_active_steps(self, change: int) -> None:
        now = end_time = time.monotonic()
        if self._waiting_steps:
            # A step that is overdue waits for a CPU. The window omits that time, which would pass for a saturated disk.
            end_time = min(now, self._next_step_time + _STEP_SECONDS)
        if self._active_count:
            self._window_seconds += max(0, end_time - self._active_time)
        self._active_time, self._active_count = now, self._active_count + change
        if self._active_count:
            self._is_active.set()

    def _probe_disk(self) -> None:
        """Probe only while steps are active, so that an idle node writes nothing."""
        idle_seconds = min(self._time_probe() for _ in range(3))
        congested_seconds = 0.0
        scheduling_delays: deque[float] = deque(maxlen=_SCHEDULING_SAMPLE_COUNT)
        while self._is_paced:
            self._is_active.wait()
            wake_time = time.monotonic() + _PROBE_INTERVAL_SECONDS
            time.sleep(_PROBE_INTERVAL_SECONDS)
            scheduling_delays.append(time.monotonic() - wake_time)
            with self._condition:
                if not self._active_count:
                    if self._is_paced:
                        self._is_active.clear()
                    continue
            if math.isfinite(seconds := self._time_probe()):
                idle_seconds = min(idle_seconds, seconds)
                if is_probe_congested(seconds, idle_seconds, scheduling_delays):
                    congested_seconds += seconds
            with self._condition:
                self._count_active_steps(0)
                if self._window_seconds >= _WINDOW_SECONDS and self._window_bytes:
                    throughput = self._window_bytes / self._window_seconds
                    is_congested = congested_seconds > _CONGESTED_TIME_SHARE * self._window_seconds
                    self.controller.record_window(throughput, self._window_seconds, is_congested)
                    self._window_seconds, self._window_bytes, congested_seconds = 0, 0, 0

    def _time_probe(self) -> float:
        """Return the duration of a small synced write, or infinity if it fails."""
        try:
            descriptor = os.open(self._probe_path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, _PROBE_DATA)
                start_time = time.monotonic()
                sync_descriptor(descriptor)
                return time.monotonic() - start_time
            finally:
                os.close(descriptor)
        except OSError:
            return math.inf
