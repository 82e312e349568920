"""The progress of the current wave, counted incrementally so that a status does not visit every erasure.

A wave starts with an erasure that is not individual, and ends when all such erasures are acknowledged and retrained.
Nothing here is durable or affects a decision: a new leader counts the erasures that are not yet retrained.
"""

from dataclasses import dataclass

from expunge.control.state import Erasure


@dataclass(slots=True)
class WaveCounters:
    # The wave is running while this is above 0.
    unretrained_erasure_count: int = 0
    id_count: int = 0
    acknowledged_id_count: int = 0
    # The leader knows an erasure's shards but not its ids in each, so this assumes that they are spread evenly.
    retrained_id_count: float = 0
    # The duration of the wave's finished train jobs, and what they would have taken from nothing.
    job_seconds: float = 0
    full_training_seconds: float = 0

    def add_erasure(self, erasure: Erasure) -> None:
        status = erasure.record.status
        self.unretrained_erasure_count += 1
        self.id_count += status.id_count
        if status.acknowledged_at is not None:
            self.acknowledged_id_count += status.id_count
        if trained_count := len(erasure.shards) - erasure.untrained_count:
            self.count_retrained_shards(erasure, trained_count)

    def count_retrained_shards(self, erasure: Erasure, shard_count: int) -> None:
        self.retrained_id_count += erasure.record.status.id_count * shard_count / len(erasure.shards)

    def get_job_duration_ratio(self) -> float:
        """Return a job's expected duration relative to a retrain from nothing, which is assumed until one finishes."""
        is_measured = self.unretrained_erasure_count and self.full_training_seconds
        return self.job_seconds / self.full_training_seconds if is_measured else 1
