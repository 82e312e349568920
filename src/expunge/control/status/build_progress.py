"""Estimates the share of a build's time that has passed. The build first copies the records, and then trains."""

import math
from collections.abc import Collection

from expunge.catalog import EnsembleDefinition
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import Attempt, Shard

# The slot time in which a copy job, or a train job apart from its model, reads and writes one record. Only its
# order of magnitude matters.
RECORD_IO_SECONDS = 1e-5
# The copy's share while the cost of training is unknown, and its lowest share, so that the progress does not fall.
MIN_COPY_SHARE = 0.02
# A job that takes longer than expected stays at this share.
MAX_RUNNING_SHARE = 0.9


def estimate_build_progress(machine: ControlMachine, ensemble: EnsembleDefinition) -> float:
    shards, sources = machine.shards.by_ensemble[ensemble.id], machine.shards.promoted
    trained_count: float = machine.ensembles.count_built_shards(ensemble)
    model_seconds = _compute_seconds_per_record(shards)
    if (
        model_seconds is None
        and ensemble.specification.model == machine.shards.catalog.get_ensemble(None).specification.model
    ):
        model_seconds = _compute_seconds_per_record(sources)
    copy_share, pending_count = MIN_COPY_SHARE, machine.shards.pending_copy_counts[ensemble.id]
    job_seconds = math.inf
    if model_seconds is not None:
        copy_share = max(MIN_COPY_SHARE, RECORD_IO_SECONDS / (2 * RECORD_IO_SECONDS + model_seconds))
        record_count = max(1, sum(shard.record.record_count for shard in sources))
        job_seconds = (RECORD_IO_SECONDS + model_seconds) * record_count / len(shards)
    trained_count += sum(
        _estimate_running_share(shard.attempt, job_seconds, machine.now)
        for shard in shards
        if not pending_count
        and shard.error is None
        and shard.attempt
        and shard.attempt.job.kind == "train"
        and not shard.record.training_count
    )
    return copy_share * max(0, 1 - pending_count / len(sources)) + (1 - copy_share) * min(
        1, trained_count / len(shards)
    )


def _estimate_running_share(attempt: Attempt, job_seconds: float, now: float) -> float:
    """`job_seconds` applies until the trainer has reported its own estimate."""
    if attempt.expected_end_time is not None:
        job_seconds = attempt.expected_end_time - attempt.start_time
    return min(MAX_RUNNING_SHARE, (now - attempt.start_time) / job_seconds)


def _compute_seconds_per_record(shards: Collection[Shard]) -> float | None:
    """Return the training time of one record, or None if none of `shards` has been trained."""
    records = [shard.record for shard in shards if shard.record.full_training_seconds]
    record_count = sum(record.record_count for record in records)
    return sum(record.full_training_seconds for record in records) / record_count if record_count else None
