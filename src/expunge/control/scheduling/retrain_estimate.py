"""The training that remains until every erasure is retrained, and its duration on a given number of slots.

The work does not depend on the slot count, so one `RecoveryWork` can be evaluated for several counts.
"""

import bisect
import heapq
from collections.abc import Collection
from dataclasses import dataclass

from expunge.control.scheduler import get_max_retrain_seconds, get_train_attempt
from expunge.control.state.entities import Shard


@dataclass(frozen=True, slots=True)
class RecoveryWork:
    # The expected remaining duration of each job that has started, and the duration of each that has not.
    running_seconds: list[float]
    queued_seconds: list[float]
    # The age of the oldest erasure that is not retrained.
    elapsed_seconds: float = 0


def estimate_recovery_work(shards: Collection[Shard], job_duration_ratio: float, now: float) -> RecoveryWork:
    """A job for erasures takes `job_duration_ratio` times its shard's retrain from nothing."""
    first_time = min((shard.untrained[0].received_time for shard in shards if shard.untrained), default=now)
    work = RecoveryWork([], [], now - first_time)
    for shard in shards:
        if not shard.untrained and not shard.needs_model:
            continue
        job_seconds = shard.full_training_seconds * (job_duration_ratio if shard.untrained else 1)
        attempt = get_train_attempt(shard)
        # A job applies only the erasures that preceded its start. Later ones need another job, after this one.
        needs_job = attempt is None or (
            bool(shard.untrained) and shard.untrained[-1].sequence > attempt.job.snapshot.erasure_sequence
        )
        if attempt is not None and attempt.result is None:
            remaining_seconds = max(0, attempt.start_time + job_seconds - now)
            work.running_seconds.append(remaining_seconds + (job_seconds if needs_job else 0))
        elif needs_job:
            work.queued_seconds.append(job_seconds)
    return work


def estimate_recovery_seconds(work: RecoveryWork, slot_count: int) -> float | None:
    """Return the makespan of `work` if each queued job takes the first free slot, or None if no slot can run it."""
    if slot_count == 0:
        return None if work.running_seconds or work.queued_seconds else 0
    # Running jobs can outnumber the slots, because a job releases its slot before its final writes.
    end_seconds = sorted([0.0] * (slot_count - len(work.running_seconds)) + work.running_seconds)
    for job_seconds in work.queued_seconds:
        heapq.heapreplace(end_seconds, end_seconds[0] + job_seconds)
    return max(end_seconds)


def compute_desired_slot_count(work: RecoveryWork, deadline_seconds: float) -> int:
    """Return the fewest slots that finish `work` in half of the time after which the deadline forces fences.

    The other half is the margin in which workers start, and lost or superseded jobs run again
    (journal/decisions/workers.md). The result includes every running job, so that an autoscaler does not remove a slot
    that is in use.
    """
    job_seconds = work.running_seconds + work.queued_seconds
    if not job_seconds:
        return 0
    # No number of slots is faster than the longest job.
    max_seconds = max(get_max_retrain_seconds(deadline_seconds) - work.elapsed_seconds, *job_seconds)
    min_count = max(1, len(work.running_seconds))
    # If a job takes the first free slot, it starts before the mean load of the slots.
    if sum(job_seconds) / min_count + max(job_seconds) <= max_seconds:
        return min_count
    return bisect.bisect_left(
        range(len(job_seconds)),
        True,
        lo=min_count,
        key=lambda slot_count: (estimate_recovery_seconds(work, slot_count) or 0) <= max_seconds,
    )
