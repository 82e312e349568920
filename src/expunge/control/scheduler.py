"""The scheduling rules for one shard: when to fence it, and when to cancel or repeat its job. They change no state.

In order of priority:
1. Fence whatever reaches the deadline less a margin.
2. Keep `min_voting_share` of the non-empty shards voting, and never fence the last voter before the deadline.
   A failed audit overrides both.
3. Never starve a shard: restart its job for later erasures only for a bounded time. A slow job that a fault
   interrupts resumes on the same records.
4. Acknowledge as early as 2 and 3 allow, with a reserve of fences for individual erasures. A wave that is about to be
   retrained anyway drops no shard, and steady erasures drop few.
5. Retrain once for all pending erasures of a shard. New data and purging keep a share of the slots.

`scheduling/` applies them, and has the table of job classes. journal/decisions/scheduler-constants.md lists the
constants and their measurements.
"""

import functools
import math
from dataclasses import dataclass
from typing import NamedTuple

from expunge.config import Config
from expunge.control.quorum.grantor import MAX_CLOCK_DRIFT
from expunge.control.state.entities import Attempt, Erasure, Shard, StartedRetrain
from expunge.errors import InvalidInputError
from expunge.formats import ErasureStatus
from expunge.protocol import JobKind

# Fences
MAX_DEADLINE_MARGIN_SECONDS = 60
# The grantors' countdown ends this share of the margin before the deadline, which allows for a leader's clock offset.
COUNTDOWN_MARGIN_SHARE = 1 / 8
# This share of the shards that may be dropped is kept for individual erasures.
INDIVIDUAL_RESERVE_SHARE = 0.25
# Steady erasures are fenced only while this share of the non-empty shards votes. The others wait for their retrains.
STEADY_VOTING_SHARE = 0.975

# Versions
# Each node adds this to the least time between two groups of models, and between two groups of fences for steady
# erasures, because each group costs the leader several messages to every node.
VERSION_INTERVAL_SECONDS_PER_NODE = 0.001

# Waiting
# Other work yields to erasures for this long.
MAX_YIELD_SECONDS = 15
# The longest wait where ending it would repeat work: a purge behind a build or a wave of short jobs, training during a
# bulk import, and a job that makes no progress.
MAX_DELAY_SECONDS = 300
# The requests of one wave or one bulk import arrive within this time of each other.
BURST_GAP_SECONDS = 1

# Costs
# The fixed cost of a job in its slot, and the time until the leader has seen a trivial job start and end.
JOB_OVERHEAD_SECONDS = 0.04
DISPATCH_SECONDS = 0.2
# A job up to this long is cheap to wait for in place of a fence, and to repeat: on another node if it is late, or for a
# new erasure.
MAX_SHORT_JOB_SECONDS = 5
# Reading a record from another node takes about this long.
REMOTE_READ_SECONDS_PER_RECORD = 2e-6
# The tolerance of an expected value: a job is late, and ingest jobs catch up, by this factor.
SLACK_FACTOR = 1.25

# Live ingest
# It starts about this many train jobs a second, since every predictor must load each of their models.
INGEST_JOBS_PER_SECOND = 40
# Predictors that load sums do not limit the rate. Each shard then trains at least at this interval, if the slots allow
# it. A job's cost hardly depends on its new records, so this is as long as a vote within 10 s permits.
SUMMED_INGEST_INTERVAL_SECONDS = 6
MIN_INGEST_INTERVAL_SECONDS = 1.5
# Each job costs the leader time, so above this rate the shards queue, unless too many batches wait for them.
MAX_INGEST_JOBS_PER_SECOND = 175


class JobPriority(NamedTuple):
    """The sort key of a shard that waits for a job. The lowest goes first."""

    # The sequence of the shard's oldest pending erasure, whose deadline is nearest, or a lower one for an urgent shard.
    # It is -1 if the job resumes from the checkpoints of an interrupted one.
    sequence: int
    # A dropped shard goes first, because its job returns a voter.
    is_voting: bool
    # Since when the shard has waited. For an erasure job this is its last training, as its new records wait too.
    start_time: float
    shard_index: int

    def is_equally_urgent(self, other: "JobPriority") -> bool:
        return self.sequence == other.sequence and self.is_voting == other.is_voting


@dataclass(frozen=True, slots=True)
class Fence:
    shard: Shard
    sequence: int


@dataclass(frozen=True, slots=True)
class IngestSchedule:
    """When the shards train on live records."""

    shard_count: int
    interval_seconds: float

    def get_job_time(self, shard: Shard, is_wave_running: bool) -> float:
        """Each shard has its own phase in a long interval, so that the predictors receive the models at an even rate.

        A short interval has few jobs, and would be doubled by a job that starts too late for the shard's next phase.
        A wave's job trains on the new records too, so the next phase would mostly take a slot from the wave in vain.
        """
        is_short = self.interval_seconds < 2 * MIN_INGEST_INTERVAL_SECONDS
        if is_short or is_wave_running or math.isinf(shard.last_training_time):
            return shard.last_training_time + self.interval_seconds
        # A shard skips a phase that follows its previous train job this closely.
        earliest_time = shard.last_training_time + MIN_INGEST_INTERVAL_SECONDS / 2
        phase_seconds = self.interval_seconds * shard.record.index / self.shard_count
        return earliest_time + (phase_seconds - earliest_time) % self.interval_seconds


def get_margin_seconds(deadline_seconds: float) -> float:
    return min(MAX_DEADLINE_MARGIN_SECONDS, deadline_seconds / 4)


def check_leases(config: Config) -> None:
    """A lease that was granted just before an erasure arrived must end before its deadline (P6)."""
    serving, deadline_seconds = config.serving, config.erasure.deadline_seconds
    max_seconds = (deadline_seconds - get_margin_seconds(deadline_seconds)) / (1 + MAX_CLOCK_DRIFT)
    if serving.lease_seconds > max_seconds:
        raise InvalidInputError(
            f"[serving] lease_seconds ({serving.lease_seconds:g}) must be at most {max_seconds:g} with [erasure]"
            f" deadline_seconds = {deadline_seconds:g}, or a cut-off predictor could miss the deadline"
        )
    if serving.long_lease_seconds and not serving.lease_seconds < serving.long_lease_seconds <= max_seconds:
        raise InvalidInputError(
            f"[serving] long_lease_seconds must be above lease_seconds ({serving.lease_seconds:g}), and at most"
            f" {max_seconds:g} with deadline_seconds = {deadline_seconds:g}"
        )


def get_deadline_seconds(config: Config, status: ErasureStatus) -> float:
    """An erasure keeps the deadline of its admission, whatever the configuration of a later leader."""
    return status.deadline_seconds or config.erasure.deadline_seconds


def get_fence_age_seconds(deadline_seconds: float) -> float:
    return deadline_seconds - get_margin_seconds(deadline_seconds)


def get_max_retrain_seconds(deadline_seconds: float) -> float:
    """Return the longest retrain from nothing with which a shard can always be swapped before it must be fenced.

    An erasure that arrives just after a job has started may wait for that job, and then for its own.
    """
    return (deadline_seconds - get_margin_seconds(deadline_seconds)) / 2


@functools.cache
def get_countdown_seconds(deadline_seconds: float) -> float:
    """Return the age of an erasure from which no version that does not enforce it is served."""
    return deadline_seconds - COUNTDOWN_MARGIN_SHARE * get_margin_seconds(deadline_seconds)


def get_train_attempt(shard: Shard) -> Attempt | None:
    return shard.attempt if shard.attempt is not None and shard.attempt.job.kind == "train" else None


def get_started_retrain(shard: Shard) -> StartedRetrain | None:
    """Return the slow retrain that is running or was interrupted, if its model could still vote (I3)."""
    retrain = shard.record.started_retrain
    if retrain is None or not shard.is_promoted or not shard.untrained:
        return None
    min_sequence = max(shard.record.required_sequence, shard.untrained[0].sequence)
    return retrain if retrain.erasure_sequence >= min_sequence else None


def get_interrupted_retrain(shard: Shard) -> StartedRetrain | None:
    return None if get_train_attempt(shard) else get_started_retrain(shard)


def can_resume_retrain(shard: Shard) -> bool:
    return (retrain := get_started_retrain(shard)) is not None and retrain.has_checkpoints


# Cancellation


def should_cancel_job(shard: Shard, now: float) -> bool:
    """Return whether the open attempt of `shard` should stop for the shard's pending erasures."""
    attempt = shard.attempt
    if attempt is None or not shard.untrained:
        return False
    if attempt.prefetch_number:
        return _has_new_individual_erasure(shard, attempt.job.snapshot.erasure_sequence, now)
    if attempt.job.kind == "audit":
        return not may_audit_precede_retrain(shard) or (shard.is_promoted and not attempt.is_reserved)
    if attempt.job.kind == "copy":
        return shard.is_promoted and not attempt.is_reserved
    if attempt.job.kind == "rewrite":
        return not is_rewrite_overdue(shard, now)
    job_sequence = attempt.job.snapshot.erasure_sequence
    if job_sequence < shard.record.required_sequence and shard.has_priority:
        return True
    return should_restart_retrain(shard, job_sequence, now)


def should_restart_retrain(shard: Shard, job_sequence: int, now: float) -> bool:
    return shard.untrained[-1].sequence > job_sequence and is_restart_allowed(shard, job_sequence, now)


def may_yield_to_resumed_retrain(shard: Shard, attempt: Attempt, now: float) -> bool:
    """Return whether the retrain `attempt` is so new that cancelling it loses little."""
    is_new = not attempt.is_adopted and now <= attempt.start_time + MAX_SHORT_JOB_SECONDS
    return is_new and not attempt.is_reserved and not can_resume_retrain(shard)


def is_restart_allowed(shard: Shard, job_sequence: int, now: float) -> bool:
    """Return whether erasures above `job_sequence` may still keep the shard's job from returning it to the vote."""
    if shard.untrained[0].sequence > job_sequence:
        return True  # The job serves no erasure.
    is_in_window = now - shard.untrained[0].received_time <= max(BURST_GAP_SECONDS, shard.full_training_seconds)
    return is_in_window or _has_new_individual_erasure(shard, job_sequence, now)


def _has_new_individual_erasure(shard: Shard, job_sequence: int, now: float) -> bool:
    """Return whether an individual erasure may restart a short job, however long the shard's wave has waited.

    The window starts with the oldest pending individual erasure, so a stream of them cannot starve the shard.
    """
    if shard.last_individual_sequence <= job_sequence or shard.full_training_seconds > MAX_SHORT_JOB_SECONDS:
        return False
    received_time = next(erasure.received_time for erasure in shard.untrained if erasure.is_individual)
    return now - received_time <= BURST_GAP_SECONDS


def _get_first_job_timeout_seconds(shard: Shard) -> float:
    return max(MAX_DELAY_SECONDS, 2 * shard.full_training_seconds)


def get_job_timeout_seconds(shard: Shard, kind: JobKind) -> float:
    """Return how long a job may run without progress. It doubles, since a first training's duration is not known."""
    return _get_first_job_timeout_seconds(shard) * 2.0 ** shard.backoffs[kind].timeout_count


def is_purge_delayed_by_unpromoted_job(shard: Shard) -> bool:
    has_delayed_purge = bool(shard.unclean) or (shard.first_batch is not None and shard.first_batch.delays_purge)
    return has_delayed_purge and not shard.is_promoted and get_train_attempt(shard) is not None


def get_fixed_job_timeout_seconds(config: Config, shard: Shard) -> float:
    """Return the timeout of a job that delays a purge, or shares a slot with promoted retrains. It never doubles."""
    return max(_get_first_job_timeout_seconds(shard), config.erasure.deadline_seconds / 2)


def get_restart_delay_seconds(shard: Shard, job_sequence: int) -> float:
    """After a wave has restarted a long job that served an earlier erasure, the next waits for a further request."""
    is_burst = shard.untrained[0].sequence <= job_sequence and not shard.untrained[-1].is_individual
    return BURST_GAP_SECONDS if is_burst and shard.full_training_seconds > MAX_SHORT_JOB_SECONDS else 0


# Fences


def _get_max_fence_sequence(shard: Shard) -> int:
    """Return the highest sequence that `shard` can be fenced at without invalidating its job."""
    if attempt := get_train_attempt(shard):
        return attempt.job.snapshot.erasure_sequence
    retrain = get_started_retrain(shard)
    return retrain.erasure_sequence if retrain else shard.unenforced[-1].sequence


def list_unenforced_shards(erasure: Erasure) -> list[Shard]:
    return [shard for shard in erasure.shards if shard.record.required_sequence < erasure.sequence]


def select_deadline_fences(erasure: Erasure) -> list[Fence]:
    """Return the fences that enforce `erasure`, whatever they do to the vote and to running jobs."""
    shards = list_unenforced_shards(erasure)
    return [Fence(shard, max(erasure.sequence, _get_max_fence_sequence(shard))) for shard in shards]


def select_free_fence(shard: Shard) -> Fence | None:
    """Return a fence that enforces erasures at no cost, because `shard` is out of the vote anyway."""
    if shard.is_voting or not shard.unenforced:
        return None
    sequence = _get_max_fence_sequence(shard)
    return Fence(shard, sequence) if sequence >= shard.unenforced[0].sequence else None


def compute_minimum_voter_counts(config: Config, nonempty_count: int) -> tuple[int, int]:
    """Return the voters that must remain after an early fence: for an individual erasure, and for any other."""
    # In floating point, 0.07 * 100 exceeds 7, and its ceiling would be 8.
    floor_count = max(1, math.ceil(round(config.erasure.min_voting_share * nonempty_count, 9)))
    return floor_count, floor_count + math.ceil(max(0, nonempty_count - floor_count) * INDIVIDUAL_RESERVE_SHARE)


def is_swap_imminent(age_seconds: float, remaining_seconds: float) -> bool:
    """Return whether clean models should enforce an erasure of `age_seconds` about as soon as fences would.

    `remaining_seconds` is an estimate that knows nothing of failing jobs. So it is trusted only for two short jobs: the
    one that was running when the erasure arrived, and the erasure's own.
    """
    return remaining_seconds < MAX_SHORT_JOB_SECONDS and age_seconds < 2 * MAX_SHORT_JOB_SECONDS


def select_early_fences(erasure: Erasure, max_count: int) -> list[Fence]:
    """Return at most `max_count` fences that complete the enforcement of `erasure`, or none."""
    if erasure.unenforced_count > max_count:
        return []
    shards = list_unenforced_shards(erasure)
    if any(shard.is_promotion_pending for shard in shards):
        return []  # That ensemble has no voter to spare.
    # A shard that returned to a backlog retrains first, or a steady stream would keep it out for ever.
    if any(shard.has_backlog or _get_max_fence_sequence(shard) < erasure.sequence for shard in shards):
        return []
    return [Fence(shard, _get_max_fence_sequence(shard)) for shard in shards]


# Jobs


def get_job_priority(shard: Shard) -> JobPriority:
    """A dropped shard of a wave is urgent if it also has an individual erasure.

    That user may be older than the wave's accounts, which makes the shard's job the longest of the wave. It
    overtakes only the erasures that have arrived since its last job, so a stream of them starves no other shard (P7).
    A shard whose training keeps failing goes behind the erasures that its last attempt preceded in the queue (P7).
    """
    if (backoff := shard.get_backoff("train")).retry_sequence:
        return JobPriority(backoff.retry_sequence, True, backoff.retry_time, shard.record.index)
    if can_resume_retrain(shard):
        return JobPriority(-1, shard.is_voting, shard.last_training_time, shard.record.index)
    is_urgent = shard.is_in_wave and shard.has_individual_erasure and not shard.is_voting
    sequence = shard.record.trained_sequence if is_urgent else shard.untrained[0].sequence
    return JobPriority(sequence, shard.is_voting, shard.last_training_time, shard.record.index)


def is_bound_by_reads(shard: Shard) -> bool:
    """Return whether reading the shard from another node takes longer than waiting for a slot on its own."""
    read_seconds = shard.record.record_count * REMOTE_READ_SECONDS_PER_RECORD
    return read_seconds > max(JOB_OVERHEAD_SECONDS, shard.full_training_seconds)


def is_shorter_than_dispatch(shard: Shard) -> bool:
    """Return whether retraining the shard takes less time than the commits that assign its trainer the next job."""
    is_small = shard.record.record_count > 0 and not is_bound_by_reads(shard)
    return is_small and 0 < shard.full_training_seconds <= JOB_OVERHEAD_SECONDS


def is_speculation_due(shard: Shard, attempt: Attempt, expected_seconds: float, now: float) -> bool:
    """A long job gets no speculative attempt: the timeout of a dead trainer costs it little, and a second run much."""
    if shard.speculative_attempt is not None or expected_seconds > MAX_SHORT_JOB_SECONDS:
        return False
    return now >= max(attempt.start_time + attempt.queue_seconds, attempt.progress_time) + get_late_job_seconds(
        expected_seconds
    )


def get_late_job_seconds(expected_seconds: float) -> float:
    return SLACK_FACTOR * max(DISPATCH_SECONDS, expected_seconds)


def compute_ingest_job_rate(shards: list[Shard], slot_count: int) -> float:
    """Return the number of ingest jobs to start in a second, taking the first voter as typical."""
    shard = next((shard for shard in shards if shard.record.model), shards[0])
    is_summed = shard.record.model is not None and shard.record.model.checksum is not None
    if not is_summed or shard.full_training_seconds > MAX_SHORT_JOB_SECONDS:
        return INGEST_JOBS_PER_SECOND
    rate = min(len(shards) / SUMMED_INGEST_INTERVAL_SECONDS, slot_count / DISPATCH_SECONDS)
    return max(INGEST_JOBS_PER_SECOND, rate)


def get_ingest_interval_seconds(shard_count: int, jobs_per_second: float = INGEST_JOBS_PER_SECOND) -> float:
    return max(MIN_INGEST_INTERVAL_SECONDS, shard_count / jobs_per_second)


def create_ingest_schedule(shard_count: int, jobs_per_second: float = INGEST_JOBS_PER_SECOND) -> IngestSchedule:
    return IngestSchedule(shard_count, get_ingest_interval_seconds(shard_count, jobs_per_second))


def is_audit_overdue(shard: Shard, now: float) -> bool:
    return now >= shard.audit_request_time + MAX_YIELD_SECONDS


def can_audit_retained_model(shard: Shard) -> bool:
    """Such an audit is scheduled like the shard's next retrain, which it precedes. It delays no acknowledgment."""
    return shard.retained_model is not None and not shard.has_priority


def may_audit_precede_retrain(shard: Shard) -> bool:
    """P4: before its deadline, a pending erasure must have time for an earlier retrain, the audit and its own."""
    if not shard.is_promoted:
        return can_audit_retained_model(shard)
    deadline_seconds = shard.untrained[0].record.status.deadline_seconds or 0
    return 3 * shard.full_training_seconds <= get_fence_age_seconds(deadline_seconds)


def is_audit_requested(shard: Shard) -> bool:
    is_repair_unverified = shard.record.needs_repair_audit and not shard.record.needs_full_retrain
    return is_repair_unverified or shard.audit_ticket > shard.audited_attempt_id


def get_rewrite_delay_seconds(shard: Shard, yields_to_wave: bool) -> float:
    is_short = shard.full_training_seconds <= MAX_SHORT_JOB_SECONDS
    return MAX_DELAY_SECONDS if yields_to_wave and is_short else MAX_YIELD_SECONDS


def is_rewrite_overdue(shard: Shard, now: float) -> bool:
    """An overdue rewrite goes before the shard's next retrain, so that erasures cannot stall a purge or ingest."""
    overdue_time = now - get_rewrite_delay_seconds(shard, shard.is_in_wave)
    if shard.needs_reset or (shard.unclean_time is not None and shard.unclean_time <= overdue_time):
        return True
    return shard.first_batch is not None and shard.first_batch.commit_time <= overdue_time


def is_wave_rewrite(shard: Shard) -> bool:
    """Return whether the segments of `shard` hold erased records, and no individual erasure waits for their rewrite."""
    return shard.unclean_time is not None and shard.last_individual_sequence <= shard.record.clean_sequence
