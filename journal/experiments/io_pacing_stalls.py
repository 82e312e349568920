"""The I/O scheduler on a modeled volume, in a process that SIGSTOP suspends at random, as a host's steal time does.

Usage: io_pacing_stalls.py SECONDS STOPPED_SHARE MEAN_STOP_MS LIMIT_MB_PER_SECOND MAX_SYNC_DELAY_MS
The volume is a token bucket, and each sync has a further random delay. The figures are of the last third of the run.
"""

import asyncio
import multiprocessing
import os
import random
import signal
import sys
import threading
import time

from expunge.services.store.io_scheduler import IoScheduler
from expunge.storage.disk.durability import SYNC_COST_BYTES, Pacing
from expunge.storage.objects.io_classes import IoClass

BURST_SECONDS = 0.1
run_seconds, stopped_share, mean_stop_ms, limit_mb_per_second, max_sync_delay_ms = map(float, sys.argv[1:])


class ModeledScheduler(IoScheduler):
    def __init__(self) -> None:
        self._volume_lock, self._refill_time = threading.Lock(), 0.0
        self.queue_delays: list[float] = []
        self.written_bytes = 0
        super().__init__("")

    def _write_synced(self, cost_bytes: int) -> float:
        """Return the time that the write waited for the token bucket."""
        with self._volume_lock:
            now = time.monotonic()
            self._refill_time = max(self._refill_time, now - BURST_SECONDS) + cost_bytes / limit_mb_per_second / 1e6
            queue_seconds = max(0, self._refill_time - now)
        time.sleep(queue_seconds + 0.0004 + random.uniform(0, max_sync_delay_ms / 1000))
        return queue_seconds

    def _time_probe(self) -> float:
        start_time = time.monotonic()
        self.queue_delays.append(self._write_synced(4096))
        return time.monotonic() - start_time

    def write_step(self, pacing: Pacing) -> None:
        with pacing.pace_step(cost_bytes := pacing.step_bytes + SYNC_COST_BYTES):
            self._write_synced(cost_bytes)
            self.written_bytes += cost_bytes


async def measure_writes() -> None:
    async def write_steps(io_class: IoClass) -> None:
        while True:
            await scheduler.run(io_class, scheduler.write_step)

    scheduler = ModeledScheduler()
    tasks = [asyncio.create_task(write_steps(key)) for key in (IoClass.INGEST, IoClass.PURGE) for _ in range(4)]
    await asyncio.sleep(run_seconds * 2 / 3)
    scheduler.written_bytes, scheduler.queue_delays = 0, []
    await asyncio.sleep(run_seconds / 3)
    throughput, delays = scheduler.written_bytes * 3 / run_seconds / 1e6, sorted(scheduler.queue_delays)
    p50, p90 = (delays[int(share * len(delays))] * 1000 for share in (0.5, 0.9))
    print(f"{sys.argv[1:]}: {throughput:.1f} MB/s; a probe's wait for the volume, ms: {p50=:.0f} {p90=:.0f}")
    for task in tasks:
        task.cancel()
    scheduler.close()


if __name__ == "__main__":
    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(measure_writes()))
    process.start()
    time.sleep(3)
    while stopped_share and process.is_alive():
        for signal_number, mean_ms in (
            (signal.SIGSTOP, mean_stop_ms),
            (signal.SIGCONT, mean_stop_ms * (1 - stopped_share) / stopped_share),
        ):
            os.kill(process.pid, signal_number)
            time.sleep(random.expovariate(1000 / mean_ms))
    process.join()
