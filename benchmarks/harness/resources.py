"""The CPU time and the disk space that a temporary cluster uses."""

from collections import Counter
from contextlib import suppress

import psutil

from expunge.cluster.temporary import TemporaryCluster


class CpuSampler:
    """Times are nanoseconds on CLOCK_MONOTONIC. A process that restarts is not followed."""

    def __init__(self, cluster: TemporaryCluster) -> None:
        self._roles = {psutil.Process(process.pid): process.role for process in cluster.read_description().processes}
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._samples: dict[int, Counter[str]] = {}

    def take_sample(self, now: int) -> None:
        sample = self._samples[now] = Counter()
        for process, role in self._roles.items():
            with suppress(psutil.NoSuchProcess):
                cpu_times = process.cpu_times()
                self._cpu_seconds[process] = cpu_times.user + cpu_times.system
            sample[role] += self._cpu_seconds.get(process, 0)

    def compute_cpu_seconds(self, start: int, end: int) -> Counter[str]:
        """Return the CPU time of each role between the samples of `start` and `end`."""
        return self._samples[end] - self._samples[start]

    def compute_core_counts(self, start: int, end: int) -> dict[str, float]:
        """Return the mean number of cores that each role used, between the samples nearest to `start` and `end`."""
        start, end = (min(self._samples, key=lambda sampled_at: abs(sampled_at - bound)) for bound in (start, end))
        cpu_seconds = self.compute_cpu_seconds(start, end)
        return {role: round(seconds * 1e9 / (end - start), 1) for role, seconds in cpu_seconds.items()}


def count_object_bytes(cluster: TemporaryCluster) -> int:
    """Return the disk space of all copies of all objects."""
    byte_count = 0
    for path in cluster.data_directory.glob("node-*/objects/**/*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count
