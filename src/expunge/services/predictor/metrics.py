"""Prometheus metrics.

A scrape reaches one of the node's processes at random, because they share a port. So each process keeps its values in
its own row of a table in shared memory, and a scrape reports every row under the label `process`. An update on the
hot path is one addition for each batch of requests.
"""

import contextlib
import fcntl
import hashlib
import mmap
import os
import sys
from bisect import bisect_left
from collections import deque
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from expunge.services.clock import read_clock
from expunge.services.predictor.score_counts import PROCESS_BYTES, ScoreCounts

TABLE_FILE_NAME = "expunge-predictor-metrics"
PREFIX = "expunge_predictor_"
COUNTERS = {
    "predictions": "Inputs that were scored.",
    "syncs": "Rounds of calls to the grantors that were started.",
    "sync_errors": "Rounds that no majority of the grantors answered in time.",
}
GAUGES = {
    "version": "The applied ensemble version.",
    "voting_shards": "Voters in the applied version.",
    "connections": "Open client connections.",
    "waiting_requests": "Requests that wait for the grantors or a version.",
}
STATUSES = (200, 400, 401, 403, 404, 405, 408, 409, 413, 429, 431, 500, 503)
DURATION_BOUNDS = (0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5)
# A status is the name of its own column. The duration buckets follow these columns.
COLUMNS = {name: index for index, name in enumerate([*COUNTERS, *GAUGES, *STATUSES, "expires_at", "duration_sum"])}
ROW_LENGTH = len(COLUMNS) + len(DURATION_BOUNDS) + 1
ROW_BYTES = 8 * ROW_LENGTH
RATE_SAMPLE_COUNT = 5


def _open_locked_table(path: Path) -> int:
    """Return a descriptor of the file at `path`, with a shared lock that marks it as in use."""
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        if os.fstat(descriptor).st_nlink:
            return descriptor
        os.close(descriptor)  # Another process has removed it before the lock.


def _remove_unused_tables(directory: Path) -> None:
    """This includes the tables of killed processes, whose locks the kernel has released."""
    for path in directory.glob(f"{TABLE_FILE_NAME}-{os.geteuid()}-*"):
        with contextlib.suppress(OSError), open(os.open(path, os.O_RDWR | os.O_NOFOLLOW), "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if os.fstat(file.fileno()).st_nlink:
                path.unlink()


@contextlib.contextmanager
def _map_table(node_directory: Path, process_count: int) -> Iterator[mmap.mmap]:
    """The table is not on a disk, where a write to its page can wait for the writeback of that page."""
    if process_count == 1:
        yield mmap.mmap(-1, ROW_BYTES + PROCESS_BYTES)
        return
    directory = Path("/dev/shm") if sys.platform == "linux" else node_directory
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{TABLE_FILE_NAME}-{os.geteuid()}-{hashlib.sha256(bytes(node_directory)).hexdigest()[:16]}"
    with open(_open_locked_table(path), "r+b") as file:
        try:
            _remove_unused_tables(directory)
            file.truncate(process_count * (ROW_BYTES + PROCESS_BYTES))
            yield mmap.mmap(file.fileno(), 0)
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # The mapping has a duplicate of the descriptor.
            _remove_unused_tables(directory)


class PredictorMetrics(Collector):
    """Writes the row of `process_index`, and reads all rows."""

    def __init__(self, node_directory: Path, process_index: int, process_count: int) -> None:
        self._resources = contextlib.ExitStack()
        memory = memoryview(self._resources.enter_context(_map_table(node_directory, process_count)))
        self.score_counts = ScoreCounts(memory[process_count * ROW_BYTES :], process_index)
        table = memory.cast("d")
        self._rows = [table[index * ROW_LENGTH : (index + 1) * ROW_LENGTH] for index in range(process_count)]
        self._row = self._rows[process_index]
        self._row.cast("B")[:] = bytes(ROW_BYTES)
        self._rate_samples = deque([(read_clock(), 0.0)], maxlen=RATE_SAMPLE_COUNT)
        self._registry = CollectorRegistry()
        self._registry.register(self)

    def close(self) -> None:
        """Remove the table's file unless another process uses it. The memory stays mapped."""
        self._resources.close()

    def set_values(self, **values: float) -> None:
        for name, value in values.items():
            self._row[COLUMNS[name]] = value

    def count_responses(self, status: int, count: int = 1) -> None:
        self._row[COLUMNS[status]] += count

    def count_answers(self, request_count: int, input_count: int, duration_seconds: float) -> None:
        """Record requests that were answered `duration_seconds` after the first of them arrived."""
        row = self._row
        row[COLUMNS[200]] += request_count
        row[COLUMNS["predictions"]] += input_count
        row[COLUMNS["duration_sum"]] += request_count * duration_seconds
        row[len(COLUMNS) + bisect_left(DURATION_BOUNDS, duration_seconds)] += request_count

    def sample_prediction_rate(self) -> float:
        """Return this process's predictions a second over the last RATE_SAMPLE_COUNT calls."""
        now, count = read_clock(), self._row[COLUMNS["predictions"]]
        self._rate_samples.append((now, count))
        start_time, start_count = self._rate_samples[0]
        return (count - start_count) / (now - start_time)

    def encode_text(self) -> bytes:
        return generate_latest(self._registry)

    def collect(self) -> Iterator[Metric]:
        labels = ["process"]
        counters = {name: CounterMetricFamily(PREFIX + name, text, labels=labels) for name, text in COUNTERS.items()}
        gauges = {name: GaugeMetricFamily(PREFIX + name, text, labels=labels) for name, text in GAUGES.items()}
        lease = GaugeMetricFamily(PREFIX + "lease_remaining_seconds", "Time until the lease expires.", labels=labels)
        responses = CounterMetricFamily(
            PREFIX + "responses", "Responses to predictions, and errors of every route.", labels=[*labels, "status"]
        )
        duration = HistogramMetricFamily(
            PREFIX + "request_duration_seconds", "Time from a complete request to its scores.", labels=labels
        )
        for process_index, row in enumerate(self._rows):
            process = [str(process_index)]
            for name, family in (counters | gauges).items():
                family.add_metric(process, row[COLUMNS[name]])
            lease.add_metric(process, max(0.0, row[COLUMNS["expires_at"]] - read_clock()))
            for status in STATUSES:
                responses.add_metric([*process, str(status)], row[COLUMNS[status]])
            buckets = zip([*map(str, DURATION_BOUNDS), "+Inf"], accumulate(row[len(COLUMNS) :]), strict=True)
            duration.add_metric(process, list(buckets), row[COLUMNS["duration_sum"]])
        yield from (*counters.values(), *gauges.values(), lease, responses, duration)
        yield from self.score_counts.collect_metrics(PREFIX)
