"""The progress of the current wave, counted incrementally so that a status does not visit every erasure.

A wave starts with an erasure that is not individual, and ends when all such erasures are acknowledged and retrained.
Nothing here is durable or affects a decision: a new leader counts the erasures that are not yet retrained.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from expunge.catalog import get_ensemble_id
from expunge.control.state.entities import Attempt, Erasure, Shard


@dataclass(slots=True)
class WaveCounters:
    # The wave is running while this is above 0.
    unretrained_erasure_count: int = 0
    id_count: int = 0
    acknowledged_id_count: int = 0
    # The leader knows an erasure's shards but not its ids in each, so this assumes that they are spread evenly.
    retrained_id_count: float = 0
    # By ensemble id, the duration of the wave's finished train jobs, and what they would have taken from nothing.
    job_seconds: defaultdict[int, float] = field(default_factory=lambda: defaultdict(float))
    full_training_seconds: defaultdict[int, float] = field(default_factory=lambda: defaultdict(float))

    def add_erasure(self, erasure: Erasure) -> None:
        status = erasure.record.status
        self.unretrained_erasure_count += 1
        self.id_count += status.id_count
        if status.acknowledged_at is not None:
            self.acknowledged_id_count += status.id_count
        if erasure.built_shard_count:
            erasure.ids_per_shard = status.id_count / erasure.built_shard_count
            self.retrained_id_count += erasure.ids_per_shard * (erasure.built_shard_count - erasure.untrained_count)

    def count_job(self, shard: Shard, attempt: Attempt) -> None:
        ensemble_id = get_ensemble_id(shard.record.index)
        self.job_seconds[ensemble_id] += attempt.finish_time - attempt.start_time
        self.full_training_seconds[ensemble_id] += shard.full_training_seconds

    def get_job_duration_ratio(self, ensemble_id: int) -> float:
        """Return a job's expected duration relative to a retrain from nothing, which is assumed until one finishes."""
        full_seconds = self.full_training_seconds.get(ensemble_id)
        return self.job_seconds[ensemble_id] / full_seconds if self.unretrained_erasure_count and full_seconds else 1
