"""Prints the CPU time, the bytes and the private memory that each role of a temporary cluster adds in a phase."""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

from expunge.cluster.temporary import TemporaryCluster


def read_usage(cluster: TemporaryCluster) -> Counter[tuple[str, str]]:
    totals: Counter[tuple[str, str]] = Counter()
    for entry in cluster.read_description().processes:
        process = psutil.Process(entry.pid)
        role = "etcd" if entry.role == "etcd" else process.cmdline()[0].rpartition("/")[2].partition("-")[0].strip()
        totals[role, "CPU-s"] += sum(process.cpu_times()[:2])
        totals[role, "MB read"] += process.io_counters().read_chars / 1e6
        totals[role, "MB written"] += process.io_counters().write_chars / 1e6
        totals[role, "MB private"] += process.memory_full_info().uss / 1e6
    return totals


@contextmanager
def measure_phase(cluster: TemporaryCluster, name: str) -> Iterator[None]:
    initial, start_time = read_usage(cluster), time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s")
    usage = read_usage(cluster)
    for role in sorted({role for role, _ in usage}):
        values = (f"{usage[key] - initial[key]:8.1f} {key[1]}" for key in usage if key[0] == role)
        print(f"  {role:11}", *values, flush=True)
