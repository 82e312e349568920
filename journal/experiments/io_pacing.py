"""The latency of a small fdatasync beside bulk writes, with and without the I/O scheduler.

Usage: io_pacing.py DIRECTORY SECONDS. Run it on a disk with a bandwidth limit.
"""

import asyncio
import multiprocessing
import os
import shutil
import sys
import time

import numpy as np

from expunge.services.store.io_scheduler import IoScheduler
from expunge.storage.disk.durability import replace_files
from expunge.storage.objects.io_classes import IoClass


def measure_small_writes(path: str, seconds: float) -> list[float]:
    descriptor, latencies, end_time = os.open(path, os.O_WRONLY | os.O_CREAT), [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        os.pwrite(descriptor, bytes(4096), 0)
        os.fdatasync(descriptor)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.02)
    return latencies


async def run_case(directory: str, seconds: float, mode: str) -> None:
    os.makedirs(directory)
    scheduler, data = IoScheduler(f"{directory}/probe"), os.urandom(1024**2)
    if mode != "paced":
        scheduler.stop_pacing()
    written_counts = dict.fromkeys([IoClass.PURGE, IoClass.BACKGROUND], 0)

    async def write_files(io_class: IoClass, index: int) -> None:
        while time.monotonic() < end_time:
            path = f"{directory}/{io_class}-{index}-{written_counts[io_class]}"
            await scheduler.run(
                io_class, lambda pacing, path=path: replace_files({path: data}, should_sync=True, pacing=pacing)
            )
            written_counts[io_class] += 1

    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(int)
        end_time = time.monotonic() + seconds
        result = pool.apply_async(measure_small_writes, (f"{directory}/small", seconds))
        await asyncio.gather(*(write_files(key, index) for key in written_counts for index in range(4)))
        p50, p90, p99, longest = np.percentile(result.get(), [50, 90, 99, 100]) * 1000
    rates = {key.name: round(count / seconds, 1) for key, count in written_counts.items()}
    print(f"{mode}: MiB/s {rates}; fdatasync ms {p50=:.1f} {p90=:.1f} {p99=:.1f} {longest=:.1f}")
    scheduler.close()
    shutil.rmtree(directory)


if __name__ == "__main__":
    for mode in ("unpaced", "paced"):
        asyncio.run(run_case(f"{sys.argv[1]}/{mode}", float(sys.argv[2]), mode))
        time.sleep(3)
