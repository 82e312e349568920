"""Finds the nodes that are far slower than the others. If most are slow, the cluster is loaded and none is named."""

import statistics
from collections import defaultdict, deque
from collections.abc import Iterable

from expunge.protocol import PollSweep

# A short job is overdue after this multiple of its expected duration, and at least this much later than expected.
OVERDUE_FACTOR = 3
MIN_OVERDUE_SECONDS = 0.5
# A node is slow if more than half of this many recent jobs were overdue.
SAMPLE_COUNT = 7
# A node without work counts as fast again after this time.
SAMPLE_RETENTION_SECONDS = 60
# A disk is slow if the median node's throughput is this many times its own.
SLOW_DISK_FACTOR = 5


def is_overdue(elapsed_seconds: float, expected_seconds: float) -> bool:
    return elapsed_seconds > max(OVERDUE_FACTOR * expected_seconds, expected_seconds + MIN_OVERDUE_SECONDS)


def list_slow_disks(reports: Iterable[PollSweep]) -> list[str]:
    """Return the names of their nodes."""
    speeds = {report.node.name: speed for report in reports if (speed := report.disk_bytes_per_second)}
    median_speed = statistics.median_high(speeds.values()) if speeds else 0
    return [name for name, speed in speeds.items() if SLOW_DISK_FACTOR * speed < median_speed]


class JobOutcomes:
    def __init__(self) -> None:
        # By node name: the time of each sample, and whether its job was overdue.
        self._samples: dict[str, deque[tuple[float, bool]]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))
        # Unless it is true, no node has enough overdue samples to be slow.
        self._may_have_slow_node = False

    def record_outcome(self, node_name: str, was_overdue: bool, now: float) -> None:
        samples = self._samples[node_name]
        if samples and samples[-1][0] + SAMPLE_RETENTION_SECONDS < now:
            samples.clear()
        samples.append((now, was_overdue))
        self._may_have_slow_node |= was_overdue and 2 * sum(sample[1] for sample in samples) > SAMPLE_COUNT

    def list_slow_nodes(self, now: float) -> list[str]:
        if not self._may_have_slow_node:
            return []
        for name, samples in list(self._samples.items()):
            if samples[-1][0] + SAMPLE_RETENTION_SECONDS < now:
                del self._samples[name]
        counts = {name: sum(was_overdue for _, was_overdue in samples) for name, samples in self._samples.items()}
        timely_node_count = sum(not count for count in counts.values())
        slow_names = [name for name, count in counts.items() if 2 * count > SAMPLE_COUNT]
        self._may_have_slow_node = bool(slow_names)
        return slow_names if 2 * timely_node_count >= len(counts) else []
