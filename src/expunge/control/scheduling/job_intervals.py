"""Estimates how long each node takes for one of a wave's pipelined jobs, and the latency that a pipeline must hide."""

from dataclasses import dataclass

from expunge.control.scheduler import JOB_OVERHEAD_SECONDS

# A node's estimate is the mean of about this many of its last jobs.
NODE_SAMPLE_COUNT = 24
# It starts from the cluster's estimate, which counts as this many jobs.
PRIOR_SAMPLE_COUNT = 4
# Until it is measured, each trainer adds this to the latency, since the leader's iterations grow with the cluster.
LATENCY_SECONDS_PER_TRAINER = 0.001


@dataclass(slots=True)
class _MovingMean:
    value: float
    max_sample_count: int
    sample_count: int = 1

    def add_sample(self, value: float) -> None:
        self.sample_count = min(self.sample_count + 1, self.max_sample_count)
        self.value += (value - self.value) / self.sample_count


class JobIntervals:
    """An interval is the time between two results of one trainer, so it includes all that slows its node down."""

    def __init__(self, training_seconds: float, trainer_count: int) -> None:
        """`training_seconds` is the estimated interval until the first results arrive."""
        sample_count = NODE_SAMPLE_COUNT + 2 * trainer_count
        latency_seconds = JOB_OVERHEAD_SECONDS + LATENCY_SECONDS_PER_TRAINER * trainer_count
        self._durations = _MovingMean(training_seconds + latency_seconds, sample_count)
        self._cluster_intervals = _MovingMean(training_seconds, sample_count)
        self._node_intervals: dict[str, _MovingMean] = {}

    def record_interval(self, node_name: str, seconds: float) -> None:
        self._cluster_intervals.add_sample(seconds)
        if node_name not in self._node_intervals:
            prior_seconds = self.get_mean_seconds()
            self._node_intervals[node_name] = _MovingMean(prior_seconds, NODE_SAMPLE_COUNT, PRIOR_SAMPLE_COUNT)
        self._node_intervals[node_name].add_sample(seconds)

    def record_duration(self, seconds: float) -> None:
        """A job that waited behind no other took `seconds` from its assignment to its result."""
        self._durations.add_sample(seconds)

    def get_mean_seconds(self) -> float:
        return self._cluster_intervals.value

    def get_node_seconds(self, node_name: str) -> float:
        return self._node_intervals.get(node_name, self._cluster_intervals).value

    def get_latency_seconds(self) -> float:
        """Return the part of a job's duration that a pipeline hides: its messages, its reads and its writes."""
        return max(JOB_OVERHEAD_SECONDS, self._durations.value - self._cluster_intervals.value)
