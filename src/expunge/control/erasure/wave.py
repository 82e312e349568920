"""The progress of the current wave, counted incrementally so that a status does not visit every erasure.

A wave starts with an erasure that is not individual, and ends when all such erasures are acknowledged and retrained.
Nothing here is durable or affects a decision: a new leader counts the erasures that are not yet retrained.
"""

from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import NamedTuple

from expunge.catalog import get_ensemble_id
from expunge.control.state.entities import Attempt, Erasure, Shard

MAX_JOB_SAMPLE_COUNT = 1024


class JobSample(NamedTuple):
    """The duration of a train job that applied the erasures through `erasure_sequence`."""

    erasure_sequence: int
    seconds: float
    # What it would have taken from nothing.
    full_training_seconds: float


def create_job_sample(shard: Shard, attempt: Attempt, seconds: float) -> JobSample:
    return JobSample(attempt.job.snapshot.erasure_sequence, seconds, shard.full_training_seconds)


@dataclass(slots=True)
class WaveCounters:
    # The wave is running while this is above 0.
    unretrained_erasure_count: int = 0
    id_count: int = 0
    acknowledged_id_count: int = 0
    # The leader knows an erasure's shards but not its ids in each, so this assumes that they are spread evenly.
    retrained_id_count: float = 0
    # By ensemble id, the wave's last finished train jobs.
    job_samples: defaultdict[int, deque[JobSample]] = field(
        default_factory=lambda: defaultdict(lambda: deque(maxlen=MAX_JOB_SAMPLE_COUNT))
    )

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
        if not attempt.is_adopted:
            sample = create_job_sample(shard, attempt, attempt.finish_time - attempt.start_time)
            self.job_samples[get_ensemble_id(shard.record.index)].append(sample)

    def list_job_samples(self, ensemble_id: int) -> list[JobSample]:
        return list(self.job_samples.get(ensemble_id, ())) if self.unretrained_erasure_count else []
