"""The scheduling rules: which shards to fence, and which jobs to cancel and start. They change no state.

In order of priority:
1. Fence whatever reaches the deadline less a margin.
2. Keep `min_voting_share` of the non-empty shards voting, and never fence the last voter before the deadline.
   A failed audit overrides both.
3. Never starve a shard: restart its job for later erasures only for a bounded time.
4. Acknowledge as early as 2 and 3 allow, with a reserve of fences for individual erasures. A wave that is about to be
   retrained anyway drops no shard.
5. Retrain once for all pending erasures of a shard. New data and purging keep a share of the slots.

`fences.py` and `dispatcher.py` apply them. journal/decisions/scheduling.md has the measurements behind the constants.
"""

import functools
import math
from dataclasses import dataclass
from typing import NamedTuple

from expunge.config import Config
from expunge.control.state.entities import Attempt, Erasure, Shard
from expunge.formats import ErasureStatus

MAX_DEADLINE_MARGIN_SECONDS = 60
# The grantors' countdown ends this share of the margin before the deadline, which allows for a leader's clock offset.
COUNTDOWN_MARGIN_SHARE = 1 / 8
# A job is restarted for later erasures within this share of a retrain from nothing after the oldest pending erasure.
WAVE_RESTART_SHARE = 1 / 3
INDIVIDUAL_RESTART_SHARE = 1
# With a fast model, the requests of one bulk wave arrive over a longer time than a job takes.
MIN_RESTART_SECONDS = 1
# After a restart in a wave, the next job waits for more erasures for this share of a retrain from nothing.
RESTART_DELAY_SHARE = 1 / 128
# A job without progress for this many retrains from nothing is assumed to hang.
JOB_TIMEOUT_RETRAIN_COUNT = 2
MIN_JOB_TIMEOUT_SECONDS = 300
# A trainer gets several jobs at once for shards within both limits. The measured time includes waits for a core.
MAX_PIPELINED_RECORDS = 5000
MAX_PIPELINED_TRAINING_SECONDS = 0.03
# A job up to this long may be repeated: on another node if it is late, or for an individual erasure.
MAX_SHORT_JOB_SECONDS = 5
# A job is late after this multiple of its expected duration.
SPECULATION_DELAY_FACTOR = 1.25
MIN_SPECULATION_DELAY_SECONDS = 0.25
# Reading a record from another node takes about this long.
REMOTE_READ_SECONDS_PER_RECORD = 2e-6
# A remote read is worth avoiding from this duration on, which is about the fixed cost of a job.
MIN_REMOTE_READ_SECONDS = 0.04
# A wave is not fenced if its retrains should end within this time, unless it has already waited for the second time.
MIN_FENCE_GAIN_SECONDS = 2
MAX_FENCE_DELAY_SECONDS = 10
# This share of the shards that may be dropped is kept for individual erasures.
INDIVIDUAL_RESERVE_SHARE = 0.25
# Live ingest starts about this many train jobs a second, since every predictor must load each of their models.
INGEST_JOBS_PER_SECOND = 40
# Predictors that load sums do not limit the rate. Each shard then trains at least at this interval, if the slots allow
# it. A job's cost hardly depends on its new records, so this is as long as a vote within 10 s permits.
SUMMED_INGEST_INTERVAL_SECONDS = 6
MAX_INGEST_JOBS_PER_SLOT_SECOND = 5
INGEST_CATCH_UP_FACTOR = 1.25
MIN_INGEST_INTERVAL_SECONDS = 1.5
# A shard skips a phase that follows its previous train job by less than this, or in a wave by less than that interval.
MIN_PHASE_GAP_SECONDS = 0.8
# Training waits for a pause in a bulk import, because each of its batches invalidates most checkpoints.
BULK_PAUSE_SECONDS = 1
MAX_BULK_DELAY_SECONDS = 300
# Rewrite jobs yield to erasure work for this long.
MAX_REWRITE_DELAY_SECONDS = 15
# The purge of a wave takes minutes on a standard volume, so a later wave of short jobs may delay it this much longer.
WAVE_REWRITE_DELAY_FACTOR = 20
# The disks limit a wave's rewrites. More at once would each hold a shard longer, and delay its new records.
WAVE_REWRITE_SLOT_SHARE = 1 / 4
# On busy disks, the rewrite of a whole shard takes up to this long.
EXPECTED_REWRITE_SECONDS = 2
# An ingest job starts within this time after it is due, unless it waits for a slot.
INGEST_START_DELAY_SECONDS = 0.2
# A requested audit yields to erasure work for this long.
MAX_AUDIT_DELAY_SECONDS = 15
MAX_SHARD_BATCHES = 512
# A batch delays a purge until all its shards have compacted it.
# Rewrite jobs compact it once the ingest jobs are this late.
PURGE_COMPACTION_DELAY_SECONDS = 3


class JobPriority(NamedTuple):
    """The sort key of a shard that waits for a job. The lowest goes first."""

    # The sequence of the shard's oldest pending erasure, whose deadline is nearest, or 0 for an urgent shard.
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
class ClusterConditions:
    is_wave_running: bool
    # A batch that is filtered below this sequence delays a purge.
    purge_sequence: int
    # The batches through this number must be compacted, or ingest will soon be refused.
    excess_batch_number: int
    ingest_interval_seconds: float = 0


def get_margin_seconds(deadline_seconds: float) -> float:
    return min(MAX_DEADLINE_MARGIN_SECONDS, deadline_seconds / 4)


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


# Cancellation


def should_cancel_job(shard: Shard, now: float) -> bool:
    """Return whether the open attempt of `shard` should stop for the shard's pending erasures."""
    attempt = shard.attempt
    if attempt is None or not shard.untrained:
        return False
    if attempt.prefetch_number:
        return _has_new_individual_erasure(shard, attempt.job.snapshot.erasure_sequence, now)
    if attempt.job.kind == "audit":
        return not _may_audit_precede_retrain(shard, attempt.start_time)
    if attempt.job.kind == "copy":
        return shard.is_promoted and not shard.is_copy_overdue
    if attempt.job.kind == "rewrite":
        return not is_rewrite_overdue(shard, now)
    job_sequence = attempt.job.snapshot.erasure_sequence
    if job_sequence < shard.record.required_sequence and shard.has_priority:
        return True
    return shard.untrained[-1].sequence > job_sequence and is_restart_allowed(shard, job_sequence, now)


def is_restart_allowed(shard: Shard, job_sequence: int, now: float) -> bool:
    """Return whether erasures above `job_sequence` may still keep the shard's job from returning it to the vote."""
    if shard.untrained[0].sequence > job_sequence:
        return True  # The job serves no erasure.
    share = WAVE_RESTART_SHARE if shard.is_in_wave else INDIVIDUAL_RESTART_SHARE
    restart_seconds = max(MIN_RESTART_SECONDS, share * shard.full_training_seconds)
    is_in_window = now - shard.untrained[0].received_time <= restart_seconds
    return is_in_window or _has_new_individual_erasure(shard, job_sequence, now)


def _has_new_individual_erasure(shard: Shard, job_sequence: int, now: float) -> bool:
    """Return whether an individual erasure may restart a short job, however long the shard's wave has waited.

    The window starts with the oldest pending individual erasure, so a stream of them cannot starve the shard.
    """
    if shard.last_individual_sequence <= job_sequence or shard.full_training_seconds > MAX_SHORT_JOB_SECONDS:
        return False
    received_time = next(erasure.received_time for erasure in shard.untrained if erasure.is_individual)
    return now - received_time <= MIN_RESTART_SECONDS


def _get_first_job_timeout_seconds(shard: Shard) -> float:
    return max(MIN_JOB_TIMEOUT_SECONDS, JOB_TIMEOUT_RETRAIN_COUNT * shard.full_training_seconds)


def get_job_timeout_seconds(shard: Shard) -> float:
    """Return how long a job may run without progress. It doubles, since a first training's duration is not known."""
    return _get_first_job_timeout_seconds(shard) * 2.0**shard.timeout_count


def get_blocking_job_timeout_seconds(config: Config, shard: Shard) -> float:
    """Return the timeout of an unpromoted job that keeps promoted retrains from the only slot. It never doubles."""
    return max(_get_first_job_timeout_seconds(shard), config.erasure.deadline_seconds / 2)


def get_restart_delay_seconds(shard: Shard) -> float:
    return 0 if shard.untrained[-1].is_individual else RESTART_DELAY_SHARE * shard.full_training_seconds


# Fences


def _get_max_fence_sequence(shard: Shard) -> int:
    """Return the highest sequence that `shard` can be fenced at without invalidating its job."""
    attempt = get_train_attempt(shard)
    return attempt.job.snapshot.erasure_sequence if attempt else shard.unenforced[-1].sequence


def _list_unenforced_shards(erasure: Erasure) -> list[Shard]:
    return [shard for shard in erasure.shards if shard.record.required_sequence < erasure.sequence]


def select_deadline_fences(erasure: Erasure) -> list[Fence]:
    """Return the fences that enforce `erasure`, whatever they do to the vote and to running jobs."""
    shards = _list_unenforced_shards(erasure)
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


def is_swap_imminent(erasure: Erasure, remaining_seconds: float, now: float) -> bool:
    """Return whether clean models should enforce `erasure` about as soon as fences would.

    `remaining_seconds` is an estimate that knows nothing of failing jobs, so it is trusted only for a bounded time.
    """
    return remaining_seconds < MIN_FENCE_GAIN_SECONDS and now - erasure.received_time < MAX_FENCE_DELAY_SECONDS


def select_early_fences(erasure: Erasure, max_count: int) -> list[Fence]:
    """Return at most `max_count` fences that complete the enforcement of `erasure`, or none."""
    if erasure.unenforced_count > max_count:
        return []
    shards = _list_unenforced_shards(erasure)
    if any(shard.is_promotion_pending for shard in shards):
        return []  # That ensemble has no voter to spare.
    # A shard that returned to a backlog retrains first, or a steady stream would keep it out for ever.
    if any(shard.has_backlog or _get_max_fence_sequence(shard) < erasure.sequence for shard in shards):
        return []
    return [Fence(shard, _get_max_fence_sequence(shard)) for shard in shards]


# Jobs


def can_start_job(shard: Shard, now: float) -> bool:
    return shard.attempt is None and now >= shard.retry_time


def get_job_priority(shard: Shard) -> JobPriority:
    """A dropped shard of a wave is urgent if it also has an individual erasure.

    That user may be older than the wave's accounts, which makes the shard's job the longest of the wave.
    A shard whose training keeps failing goes behind the erasures that its last attempt preceded in the queue (P7).
    """
    if shard.retry_sequence:
        return JobPriority(shard.retry_sequence, True, shard.retry_time, shard.record.index)
    is_urgent = shard.is_in_wave and shard.has_individual_erasure and not shard.is_voting
    sequence = 0 if is_urgent else shard.untrained[0].sequence
    return JobPriority(sequence, shard.is_voting, shard.last_training_time, shard.record.index)


def is_bound_by_reads(shard: Shard) -> bool:
    """Return whether reading the shard from another node takes longer than waiting for a slot on its own."""
    read_seconds = shard.record.record_count * REMOTE_READ_SECONDS_PER_RECORD
    return read_seconds > max(MIN_REMOTE_READ_SECONDS, shard.full_training_seconds)


def is_shorter_than_dispatch(shard: Shard) -> bool:
    """Return whether retraining the shard takes less time than the commits that assign its trainer the next job."""
    is_small = 0 < shard.record.record_count <= MAX_PIPELINED_RECORDS
    return is_small and 0 < shard.full_training_seconds <= MAX_PIPELINED_TRAINING_SECONDS


def is_speculation_due(shard: Shard, attempt: Attempt, expected_seconds: float, now: float) -> bool:
    """A long job gets no speculative attempt: the timeout of a dead trainer costs it little, and a second run much."""
    if shard.speculative_attempt is not None or expected_seconds > MAX_SHORT_JOB_SECONDS:
        return False
    delay_seconds = max(MIN_SPECULATION_DELAY_SECONDS, SPECULATION_DELAY_FACTOR * expected_seconds)
    return now >= max(attempt.start_time, attempt.progress_time) + delay_seconds


def compute_ingest_job_rate(shards: list[Shard], slot_count: int) -> float:
    """Return the number of ingest jobs to start in a second, taking the first voter as typical."""
    shard = next((shard for shard in shards if shard.record.model), shards[0])
    is_summed = shard.record.model is not None and shard.record.model.checksum is not None
    if not is_summed or shard.full_training_seconds > MAX_SHORT_JOB_SECONDS:
        return INGEST_JOBS_PER_SECOND
    rate = min(len(shards) / SUMMED_INGEST_INTERVAL_SECONDS, slot_count * MAX_INGEST_JOBS_PER_SLOT_SECOND)
    return max(INGEST_JOBS_PER_SECOND, rate)


def get_ingest_interval_seconds(shard_count: int, jobs_per_second: float = INGEST_JOBS_PER_SECOND) -> float:
    return max(MIN_INGEST_INTERVAL_SECONDS, shard_count / jobs_per_second)


def get_ingest_job_time(shard: Shard, shard_count: int, conditions: ClusterConditions) -> float:
    """Each shard has its own phase in a long interval, so that the predictors receive the models at an even rate.

    A short interval has few jobs, and would be doubled by a job that starts too late for the shard's next phase.
    """
    interval_seconds = conditions.ingest_interval_seconds
    if interval_seconds < 2 * MIN_INGEST_INTERVAL_SECONDS or math.isinf(shard.last_training_time):
        return shard.last_training_time + interval_seconds
    gap_seconds = MIN_INGEST_INTERVAL_SECONDS if conditions.is_wave_running else MIN_PHASE_GAP_SECONDS
    earliest_time = shard.last_training_time + gap_seconds
    phase_seconds = interval_seconds * shard.record.index / shard_count
    return earliest_time + (phase_seconds - earliest_time) % interval_seconds


def is_ingest_job_due(
    shard: Shard, shard_count: int, conditions: ClusterConditions, bulk_end_time: float, now: float
) -> bool:
    """Return whether `shard` should train on new records, replace a missing model or apply a cutoff."""
    if shard.untrained or not can_start_job(shard, now):
        return False
    if shard.untrained_time is None or shard.is_model_lost:
        return shard.needs_model or shard.is_expiring
    if now < bulk_end_time + BULK_PAUSE_SECONDS:
        return now >= shard.untrained_time + MAX_BULK_DELAY_SECONDS
    return now >= get_ingest_job_time(shard, shard_count, conditions) or shard.untrained_time <= bulk_end_time


def is_ingest_job_near(shard: Shard, shard_count: int, conditions: ClusterConditions, now: float) -> bool:
    """Return whether a rewrite that started now would still hold the shard when its next ingest job is due.

    This is true for at most half of the time between two train jobs, so the rewrite starts in the other half.
    """
    if shard.untrained_time is None:
        return False
    job_time = get_ingest_job_time(shard, shard_count, conditions)
    idle_seconds = min(conditions.ingest_interval_seconds, job_time - shard.last_publication_time)
    return 0 < job_time + INGEST_START_DELAY_SECONDS - now < min(EXPECTED_REWRITE_SECONDS, idle_seconds / 2)


def is_ingest_job_urgent(shard: Shard, bulk_end_time: float) -> bool:
    """Return whether `shard` lacks a model or has records of a bulk import, so that no rate limit applies."""
    return not shard.is_voting or shard.untrained_time is None or shard.untrained_time <= bulk_end_time


def is_audit_overdue(shard: Shard, now: float) -> bool:
    return now >= shard.audit_request_time + MAX_AUDIT_DELAY_SECONDS


def can_audit_retained_model(shard: Shard) -> bool:
    """Such an audit is scheduled like the shard's next retrain, which it precedes. It delays no acknowledgment."""
    return shard.retained_model is not None and not shard.has_priority


def _may_audit_precede_retrain(shard: Shard, start_time: float) -> bool:
    """P4: before its deadline, a pending erasure must have time for an earlier retrain, the audit and its own."""
    if not shard.is_promoted:
        return can_audit_retained_model(shard)
    deadline_seconds = shard.untrained[0].record.status.deadline_seconds or 0
    has_time = 3 * shard.full_training_seconds <= get_fence_age_seconds(deadline_seconds)
    return has_time and is_audit_overdue(shard, start_time)


def is_audit_possible(shard: Shard, now: float) -> bool:
    if shard.untrained and not _may_audit_precede_retrain(shard, now):
        return False
    has_model = shard.is_voting or can_audit_retained_model(shard)
    return has_model and can_start_job(shard, now) and now >= shard.audit_retry_time


def is_audit_requested(shard: Shard) -> bool:
    is_repair_unverified = shard.record.needs_repair_audit and not shard.record.needs_full_retrain
    return is_repair_unverified or shard.audit_ticket > shard.audited_attempt_id


def is_background_audit_due(config: Config, shard: Shard, unix_time: float) -> bool:
    """An `audited_at` far in the future came from a wrong clock."""
    interval_seconds = config.training.audit_interval_seconds
    return interval_seconds > 0 and abs(unix_time - shard.record.audited_at) >= interval_seconds


def is_audit_due(config: Config, shard: Shard, is_idle: bool, now: float, unix_time: float) -> bool:
    """A background audit starts only if `is_idle`: no other audit is queued or running."""
    is_due = is_audit_requested(shard) or (is_idle and is_background_audit_due(config, shard, unix_time))
    return is_due and is_audit_possible(shard, now)


def _get_rewrite_delay_seconds(shard: Shard, yields_to_wave: bool) -> float:
    is_short = shard.full_training_seconds <= MAX_SHORT_JOB_SECONDS
    return MAX_REWRITE_DELAY_SECONDS * (WAVE_REWRITE_DELAY_FACTOR if yields_to_wave and is_short else 1)


def is_rewrite_overdue(shard: Shard, now: float) -> bool:
    """An overdue rewrite goes before the shard's next retrain, so that erasures cannot stall a purge or ingest."""
    overdue_time = now - _get_rewrite_delay_seconds(shard, shard.is_in_wave)
    if shard.needs_reset or (shard.unclean_time is not None and shard.unclean_time <= overdue_time):
        return True
    return bool(shard.batches) and shard.batches[0].commit_time <= overdue_time


def is_wave_rewrite(shard: Shard) -> bool:
    """Return whether the segments of `shard` hold erased records, and no individual erasure waits for their rewrite."""
    return shard.unclean_time is not None and shard.last_individual_sequence <= shard.record.clean_sequence


def is_rewrite_due(shard: Shard, conditions: ClusterConditions, now: float) -> bool:
    if not can_start_job(shard, now) or now < shard.rewrite_retry_time:
        return False
    delay_seconds = MAX_REWRITE_DELAY_SECONDS if conditions.is_wave_running or shard.untrained else 0
    yields_to_wave = shard.is_in_wave or is_wave_rewrite(shard)
    purge_delay_seconds = _get_rewrite_delay_seconds(shard, yields_to_wave) if delay_seconds else 0
    if shard.needs_reset or (shard.unclean_time is not None and now >= shard.unclean_time + purge_delay_seconds):
        return True
    if not shard.batches:
        return False
    batch = shard.batches[0]
    if len(shard.batches) >= MAX_SHARD_BATCHES or batch.record.batch.number <= conditions.excess_batch_number:
        return True
    is_delaying_purge = batch.record.filtered_sequence < conditions.purge_sequence
    compaction_delay_seconds = max(delay_seconds, conditions.ingest_interval_seconds + PURGE_COMPACTION_DELAY_SECONDS)
    return is_delaying_purge and now >= batch.commit_time + compaction_delay_seconds
