"""The training that remains until every erasure is retrained, and its duration on a given number of slots.

The work does not depend on the slot count, so one `RecoveryWork` can be evaluated for several counts.
"""

import bisect
import heapq
import itertools
import operator
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from expunge.control.erasure.wave import JobSample, create_job_sample
from expunge.control.scheduler import get_max_retrain_seconds, get_train_attempt
from expunge.control.state.entities import Attempt, Shard

LATE_JOB_FACTOR = 2


@dataclass(frozen=True, slots=True)
class RecoveryWork:
    # The expected remaining duration of each job that has started, and the duration of each that has not.
    running_seconds: list[float]
    queued_seconds: list[float]
    # The age of the oldest erasure that is not retrained.
    elapsed_seconds: float = 0


class _DurationRatios:
    """A job's duration relative to a retrain from nothing, by the jobs that have applied the same erasures.

    An earlier job says nothing about a later list, whose accounts may be older.
    """

    def __init__(self, samples: Iterable[JobSample]) -> None:
        ordered = sorted((sample for sample in samples if sample.full_training_seconds), reverse=True)
        seconds = itertools.accumulate(sample.seconds for sample in ordered)
        full_seconds = itertools.accumulate(sample.full_training_seconds for sample in ordered)
        self._negated_sequences = [-sample.erasure_sequence for sample in ordered]
        self._ratios: list[float] = [1, *map(operator.truediv, seconds, full_seconds)]

    def get_ratio(self, erasure_sequence: int) -> float:
        return self._ratios[bisect.bisect_right(self._negated_sequences, -erasure_sequence)]


def _estimate_end_time(shard: Shard, attempt: Attempt, ratios: _DurationRatios, now: float) -> float:
    """Short jobs end first, so one that takes far longer than those is assumed to retrain from nothing."""
    if attempt.expected_end_time is not None:
        return max(now, attempt.expected_end_time)
    ratio = ratios.get_ratio(min(attempt.job.snapshot.erasure_sequence, _get_last_sequence(shard)))
    start_time, full_seconds = attempt.start_time + attempt.queue_seconds, shard.full_training_seconds
    is_late = now > start_time + LATE_JOB_FACTOR * ratio * full_seconds
    return max(now, attempt.start_time + (max(1, ratio) if is_late or not shard.untrained else ratio) * full_seconds)


def _get_last_sequence(shard: Shard) -> int:
    return shard.untrained[-1].sequence if shard.untrained else 0


def estimate_recovery_work(shards: Collection[Shard], finished_samples: list[JobSample], now: float) -> RecoveryWork:
    """`finished_samples` are the wave's. Running jobs count as samples too, with their expected durations."""
    ratios, end_times, samples = _DurationRatios(finished_samples), {}, finished_samples.copy()
    for shard in shards:
        if (attempt := get_train_attempt(shard)) and attempt.result is None:
            end_times[shard] = end_time = _estimate_end_time(shard, attempt, ratios, now)
            if shard.untrained and not attempt.is_adopted:
                samples.append(create_job_sample(shard, attempt, end_time - attempt.start_time))
    ratios = _DurationRatios(samples)
    first_time = min((shard.untrained[0].received_time for shard in shards if shard.untrained), default=now)
    work = RecoveryWork([], [], now - first_time)
    for shard in shards:
        if not shard.untrained and not shard.needs_model:
            continue
        job_seconds = shard.full_training_seconds * (
            ratios.get_ratio(_get_last_sequence(shard)) if shard.untrained else 1
        )
        attempt = get_train_attempt(shard)
        # A job applies only the erasures that preceded its start. Later ones need another job, after this one.
        needs_job = attempt is None or _get_last_sequence(shard) > attempt.job.snapshot.erasure_sequence
        if shard in end_times:
            work.running_seconds.append(end_times[shard] - now + (job_seconds if needs_job else 0))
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
