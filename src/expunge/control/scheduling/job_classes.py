"""The table of job classes. It is the whole policy for starting jobs, and `fair_queue.py` applies it to the slots.

Each class has a function that returns a shard's *ready time*: from when the shard needs such a job, or infinity. The
dispatcher calls it when the shard changes and when that time arrives, so it may depend on nothing else that can make it
earlier, except the end of a wave, and the start and the end of steady erasures.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from expunge.catalog import get_ensemble_id
from expunge.control import scheduler
from expunge.control.ingest import MAX_UNCOMPACTED_BATCHES
from expunge.control.state.entities import Shard
from expunge.protocol import JobKind

# After a failed train job of a crashing shard, no such shard trains for this long.
CRASH_RETRY_SECONDS = 30


@dataclass(slots=True)
class ClusterConditions:
    """What the table may know of the cluster. The dispatcher updates it at the start of each iteration."""

    audit_interval_seconds: float
    pending_copy_counts: Counter[int]
    promoted_schedule: scheduler.IngestSchedule
    unpromoted_schedule: scheduler.IngestSchedule
    now: float = 0
    # Unix time less `now`.
    clock_offset_seconds: float = 0
    # `erasure_load.py` defines these six. A long wave has lasted, or recurred, for MAX_YIELD_SECONDS.
    wave_shards: set[Shard] = field(default_factory=set)
    is_wave_running: bool = False
    is_wave_ending: bool = False
    is_wave_long: bool = False
    are_erasures_steady: bool = False
    are_retrains_held: bool = False
    waiting_retrain_count: int = 0
    node_count: int = 0
    version_interval_seconds: float = 0
    # The next fences of steady erasures are committed at this time, together with the next group of models.
    steady_version_time: float = -math.inf
    # The rate limit makes the time between a shard's ingest jobs this many times the interval of its schedule.
    ingest_delay_factor: float = 1
    # Rewrite jobs of a wave wait for a slot.
    is_purge_waiting: bool = False
    # With half of the slots, the promoted ensemble's retrains would still precede every deadline fence.
    has_deadline_slack: bool = True
    bulk_end_time: float = -math.inf
    batch_count: int = 0
    # The ingest jobs that their rate limit allows now.
    ingest_token_count: float = 0
    last_crash_time: float = -math.inf

    def get_schedule(self, shard: Shard) -> scheduler.IngestSchedule:
        return self.promoted_schedule if shard.is_promoted else self.unpromoted_schedule

    @property
    def are_rewrites_periodic(self) -> bool:
        """Whether steady erasures are being purged now. They then cancel no rewrite."""
        return self.are_erasures_steady and (self.is_wave_long or not self.is_wave_running)


@dataclass(slots=True, eq=False)
class JobClass:
    name: str
    kind: JobKind
    # A free slot goes to the lowest rank. Classes of one rank alternate.
    rank: int
    # The share of the slots' time that the class gets whatever the lower ranks need.
    weight: float
    # The class is due, and gets that share, once it has yielded to lower ranks for this long.
    due_seconds: float
    # A lower rank may cancel a job that runs outside that share.
    is_preemptible: bool
    get_ready_time: Callable[[Shard, ClusterConditions], float]
    # Returns how many more jobs may start, given the numbers of slots and of the class's running jobs.
    count_allowed_starts: Callable[[ClusterConditions, int, int], float] = lambda *_: math.inf
    # Its jobs would compete with a wave and its purge for the disks, so they leave even free slots unused.
    yields_to_wave: bool = False
    # The order of its shards. By default it is the order in which they became ready.
    get_priority: Callable[[Shard, ClusterConditions], scheduler.JobPriority] | None = None

    def compute_start_time(self, shard: Shard, conditions: ClusterConditions) -> float:
        """Return the ready time, or the end of the shard's backoff if that is later."""
        if (ready_time := self.get_ready_time(shard, conditions)) == math.inf:
            return math.inf
        return max(ready_time, shard.get_backoff(self.kind).retry_time)


# Rewrite jobs


def _get_rewrite_time(shard: Shard, conditions: ClusterConditions) -> float:
    if shard.needs_reset:
        return -math.inf
    ready_time = _get_compaction_time(shard, conditions)
    if shard.unclean_time is None:
        return ready_time
    if not conditions.is_wave_running and not shard.untrained:
        return min(ready_time, shard.unclean_time)
    yields_to_wave = shard.is_in_wave or scheduler.is_wave_rewrite(shard)
    return min(ready_time, shard.unclean_time + scheduler.get_rewrite_delay_seconds(shard, yields_to_wave))


def _get_compaction_time(shard: Shard, conditions: ClusterConditions) -> float:
    """Return when the shard's batches need a rewrite job."""
    if (batch := shard.first_batch) is None:
        return math.inf
    if batch.is_excess or shard.has_many_batches:
        return -math.inf
    if not batch.delays_purge:
        return math.inf
    # A train job compacts the batch too, so a rewrite waits until that is late.
    interval_seconds = conditions.get_schedule(shard).interval_seconds * conditions.ingest_delay_factor
    is_failing = shard.record.has_failed_training or shard.get_backoff("train").first_transient_time < math.inf
    return batch.commit_time + max(
        interval_seconds + 2 * scheduler.MIN_INGEST_INTERVAL_SECONDS,
        scheduler.MAX_YIELD_SECONDS if conditions.is_wave_running or shard.untrained else 0,
        0 if is_failing else get_build_delay_seconds(shard),
    )


def get_build_delay_seconds(shard: Shard) -> float:
    """A purge waits for a build, because cleaning its shards for each erasure would rewrite them many times."""
    return 0 if shard.is_built else scheduler.MAX_DELAY_SECONDS


def _is_wave_purge(shard: Shard) -> bool:
    """A rewrite that precedes a pending retrain must not wait in the queue of a wave's purge."""
    return scheduler.is_wave_rewrite(shard) and not shard.untrained


def _get_promoted_rewrite_time(shard: Shard, conditions: ClusterConditions) -> float:
    return _get_rewrite_time(shard, conditions) if shard.is_promoted and not _is_wave_purge(shard) else math.inf


def _get_wave_rewrite_time(shard: Shard, conditions: ClusterConditions) -> float:
    """The rewrite must not hold the shard when its next ingest job is ready, so it avoids the time just before.

    Under steady erasures a shard may never be idle, and a rewrite for each would be wasted. So each is rewritten at its
    own phase of MAX_YIELD_SECONDS.
    """
    if not shard.is_promoted or shard.unclean_time is None:
        return math.inf
    if conditions.are_erasures_steady:
        phase_seconds = scheduler.MAX_YIELD_SECONDS * shard.record.index / conditions.promoted_schedule.shard_count
        phase_time = shard.unclean_time + (phase_seconds - shard.unclean_time) % scheduler.MAX_YIELD_SECONDS
        return min(phase_time, _get_compaction_time(shard, conditions))
    if not _is_wave_purge(shard):
        return math.inf
    ready_time, schedule = _get_rewrite_time(shard, conditions), conditions.promoted_schedule
    if shard.untrained_time is None or ready_time > conditions.now:
        return ready_time
    job_time = schedule.get_job_time(shard, conditions.is_wave_running)
    idle_seconds = min(schedule.interval_seconds, job_time - shard.last_publication_time)
    start_time = job_time + scheduler.DISPATCH_SECONDS
    is_near = 0 < start_time - conditions.now < min(scheduler.MAX_SHORT_JOB_SECONDS, idle_seconds / 2)
    return start_time if is_near else ready_time


def _get_unpromoted_rewrite_time(shard: Shard, conditions: ClusterConditions) -> float:
    return math.inf if shard.is_promoted else _get_rewrite_time(shard, conditions)


# Train jobs of the promoted ensemble


def _get_retrain_time(shard: Shard, conditions: ClusterConditions) -> float:
    return -math.inf if shard.is_promoted and shard.untrained else math.inf


def _get_retrain_priority(shard: Shard, conditions: ClusterConditions) -> scheduler.JobPriority:
    """The short job of a dropped shard with an individual erasure overtakes a wave, until that is long or at risk."""
    priority = scheduler.get_job_priority(shard)
    is_urgent = not priority.is_voting and shard.is_promoted and shard.has_individual_erasure
    is_short = shard.full_training_seconds <= scheduler.MAX_SHORT_JOB_SECONDS
    may_overtake = conditions.wave_shards and conditions.has_deadline_slack and not conditions.is_wave_long
    return priority._replace(sequence=0) if is_urgent and is_short and may_overtake else priority


def _get_new_model_time(shard: Shard, conditions: ClusterConditions) -> float:
    """Return when `shard` should train on new records, replace a missing model or apply a cutoff."""
    if shard.untrained:
        return math.inf
    if shard.untrained_time is None or shard.is_model_lost:
        return -math.inf if shard.needs_model or shard.is_expiring else math.inf
    # Each batch of a bulk import invalidates most checkpoints.
    if conditions.now < (pause_time := conditions.bulk_end_time + scheduler.BURST_GAP_SECONDS):
        return min(pause_time, shard.untrained_time + scheduler.MAX_DELAY_SECONDS)
    if shard.untrained_time <= conditions.bulk_end_time:
        return -math.inf
    return conditions.get_schedule(shard).get_job_time(shard, conditions.is_wave_running)


def _has_only_live_records(shard: Shard, conditions: ClusterConditions) -> bool:
    has_model = shard.is_voting and not shard.is_model_lost
    return has_model and shard.untrained_time is not None and shard.untrained_time > conditions.bulk_end_time


def _get_import_time(shard: Shard, conditions: ClusterConditions) -> float:
    is_member = shard.is_promoted and not _has_only_live_records(shard, conditions)
    return _get_new_model_time(shard, conditions) if is_member else math.inf


def _get_ingest_time(shard: Shard, conditions: ClusterConditions) -> float:
    is_member = shard.is_promoted and _has_only_live_records(shard, conditions)
    return _get_new_model_time(shard, conditions) if is_member else math.inf


def _get_checkpoint_time(shard: Shard, conditions: ClusterConditions) -> float:
    is_member = shard.lacks_checkpoints and shard.is_promoted and not shard.record.needs_full_retrain
    return -math.inf if is_member and not shard.untrained else math.inf


# Train jobs of the other ensembles


def _get_unpromoted_training_time(shard: Shard, conditions: ClusterConditions) -> float:
    """P8: its train jobs may follow each other without a gap, so a rewrite that is ready goes first."""
    is_failing = shard.record.has_failed_training or shard.is_training_retried
    may_starve_rewrite = shard.untrained or shard.unclean_time is not None or is_failing
    if may_starve_rewrite and UNPROMOTED_REWRITE.compute_start_time(shard, conditions) <= conditions.now:
        return math.inf
    # Each batch of a copy job invalidates most checkpoints, so a build trains once all have been committed.
    if not shard.is_built and conditions.pending_copy_counts[get_ensemble_id(shard.record.index)]:
        return shard.untrained[0].received_time + get_build_delay_seconds(shard) if shard.untrained else math.inf
    if scheduler.can_audit_retained_model(shard):  # A train job would release the model that the audit waits for.
        return shard.last_publication_time + scheduler.MAX_DELAY_SECONDS if shard.untrained else math.inf
    if shard.untrained:
        return -math.inf
    return math.inf if holds_excess_batches(shard, conditions) else _get_new_model_time(shard, conditions)


def holds_excess_batches(shard: Shard, conditions: ClusterConditions) -> bool:
    batch = shard.first_batch
    return conditions.batch_count >= MAX_UNCOMPACTED_BATCHES and batch is not None and batch.is_excess


def _get_promotion_time(shard: Shard, conditions: ClusterConditions) -> float:
    return -math.inf if shard.is_promotion_pending and shard.untrained and not shard.is_crashing else math.inf


def _get_unpromoted_retrain_time(shard: Shard, conditions: ClusterConditions) -> float:
    is_member = not shard.is_promoted and shard.untrained and not shard.is_crashing
    return _get_unpromoted_training_time(shard, conditions) if is_member else math.inf


def _get_build_time(shard: Shard, conditions: ClusterConditions) -> float:
    is_member = not shard.is_promoted and not shard.untrained and not shard.is_crashing
    return _get_unpromoted_training_time(shard, conditions) if is_member else math.inf


def _get_crash_retry_time(shard: Shard, conditions: ClusterConditions) -> float:
    return _get_unpromoted_training_time(shard, conditions) if shard.is_crashing else math.inf


# Audit and copy jobs


def _get_audit_time(shard: Shard, conditions: ClusterConditions) -> float:
    if not scheduler.is_audit_requested(shard) or (shard.untrained and not scheduler.may_audit_precede_retrain(shard)):
        return math.inf
    return -math.inf if shard.is_voting or scheduler.can_audit_retained_model(shard) else math.inf


def _get_periodic_audit_time(shard: Shard, conditions: ClusterConditions) -> float:
    """An `audited_at` far in the future came from a wrong clock."""
    interval_seconds = conditions.audit_interval_seconds
    if not interval_seconds or shard.untrained or not shard.is_voting or scheduler.is_audit_requested(shard):
        return math.inf
    audit_time = shard.record.audited_at - conditions.clock_offset_seconds
    return -math.inf if audit_time >= conditions.now + interval_seconds else audit_time + interval_seconds


def _get_copy_time(shard: Shard, conditions: ClusterConditions) -> float:
    return -math.inf if shard.record.copy_target_ids and shard.is_promoted else math.inf


def _get_read_check_time(shard: Shard, conditions: ClusterConditions) -> float:
    """It writes no batch, so it also runs while those of a lagging ensemble hold back the other copy jobs."""
    return -math.inf if shard.needs_read_check else math.inf


def _get_recovery_copy_time(shard: Shard, conditions: ClusterConditions) -> float:
    """P7: after a restore, the promoted ensemble may lack records until the others have copied theirs."""
    return -math.inf if shard.record.copy_target_ids and not shard.is_promoted else math.inf


# Limits


def _limit_to_slot_share(share: float) -> Callable[[ClusterConditions, int, int], float]:
    return lambda conditions, slot_count, running_count: math.ceil(share * slot_count) - running_count


def _limit_wave_rewrites(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    """The disks limit them. More at once would each hold a shard longer, and delay its new records.

    A periodic rewrite clears few records, and mostly waits for the stores, so twice as many may run.
    """
    if conditions.are_erasures_steady:
        return math.ceil(slot_count / 2) - running_count if conditions.are_rewrites_periodic else 0
    return math.ceil(slot_count / 4) - running_count


def _limit_retrains(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    return 0 if conditions.are_retrains_held else math.inf


def _limit_to_one_job(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    return 1 - running_count


def _limit_ingest_rate(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    return math.floor(conditions.ingest_token_count)


def _limit_promotion(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    """P4. Without slack, these shards get only the share of UNPROMOTED_RETRAIN, to which they also belong."""
    return math.inf if conditions.has_deadline_slack else 0


def _limit_copies(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    """Copy jobs leave half of the capacity for batches to ingest."""
    return math.inf if conditions.batch_count < MAX_UNCOMPACTED_BATCHES // 2 else 0


def _limit_crash_retries(conditions: ClusterConditions, slot_count: int, running_count: int) -> float:
    """Each crash also ends the trainer's other jobs."""
    return 1 - running_count if conditions.now >= conditions.last_crash_time + CRASH_RETRY_SECONDS else 0


# The table. Its first columns are the name, the kind, the rank, the weight, `due_seconds` and `is_preemptible`.

_YIELD, _DELAY = scheduler.MAX_YIELD_SECONDS, scheduler.MAX_DELAY_SECONDS
_create_retrain_class = partial(JobClass, get_priority=_get_retrain_priority)
_create_background_class = partial(JobClass, yields_to_wave=True)

REWRITE = JobClass("rewrite", "rewrite", 0, 1 / 4, 0, False, _get_promoted_rewrite_time)
WAVE_REWRITE = JobClass(
    "wave rewrite", "rewrite", 1, 1 / 8, _YIELD, False, _get_wave_rewrite_time, _limit_wave_rewrites
)
UNPROMOTED_REWRITE = JobClass(
    "unpromoted rewrite", "rewrite", 2, 1 / 8, _YIELD, False, _get_unpromoted_rewrite_time, _limit_to_slot_share(1 / 2)
)

RETRAIN = _create_retrain_class("retrain", "train", 0, 1 / 4, 0, False, _get_retrain_time, _limit_retrains)
PROMOTION = _create_retrain_class("promotion", "train", 1, 1 / 2, 0, True, _get_promotion_time, _limit_promotion)
AUDIT = JobClass("audit", "audit", 2, 1 / 8, _YIELD, True, _get_audit_time)
IMPORT = JobClass("import", "train", 3, 1 / 64, 0.5, False, _get_import_time)
INGEST = JobClass("ingest", "train", 3, 1 / 64, 0.5, False, _get_ingest_time, _limit_ingest_rate)
COPY = _create_background_class("copy", "copy", 4, 1 / 8, _YIELD, True, _get_copy_time, _limit_copies)
READ_CHECK = JobClass("read check", "copy", 2, 1 / 8, _YIELD, True, _get_read_check_time)
RECOVERY_COPY = _create_background_class(
    "recovery copy", "copy", 4, 1 / 4, 0, True, _get_recovery_copy_time, _limit_copies
)
UNPROMOTED_RETRAIN = _create_retrain_class(
    "unpromoted retrain", "train", 4, 1 / 8, _YIELD, True, _get_unpromoted_retrain_time, yields_to_wave=True
)
BUILD = _create_background_class("build", "train", 4, 1 / 16, _YIELD, True, _get_build_time)
CRASH_RETRY = _create_background_class(
    "crash retry", "train", 4, 1 / 64, _YIELD, True, _get_crash_retry_time, _limit_crash_retries
)
PERIODIC_AUDIT = _create_background_class(
    "periodic audit", "audit", 4, 1 / 64, _DELAY, True, _get_periodic_audit_time, _limit_to_one_job
)
CHECKPOINT_RESTORE = _create_background_class(
    "checkpoint restore", "train", 4, 1 / 64, _DELAY, False, _get_checkpoint_time, _limit_to_one_job
)

JOB_CLASSES = (
    *(REWRITE, WAVE_REWRITE, UNPROMOTED_REWRITE, RETRAIN, PROMOTION, AUDIT, IMPORT, INGEST),
    *(COPY, READ_CHECK, RECOVERY_COPY, UNPROMOTED_RETRAIN, BUILD, CRASH_RETRY, PERIODIC_AUDIT, CHECKPOINT_RESTORE),
)
# By `Shard.is_promoted`, the classes for which a shard can be ready.
ELIGIBLE_CLASSES = {
    True: (
        REWRITE,
        WAVE_REWRITE,
        RETRAIN,
        AUDIT,
        IMPORT,
        INGEST,
        COPY,
        READ_CHECK,
        PERIODIC_AUDIT,
        CHECKPOINT_RESTORE,
    ),
    False: (
        UNPROMOTED_REWRITE,
        PROMOTION,
        AUDIT,
        RECOVERY_COPY,
        UNPROMOTED_RETRAIN,
        BUILD,
        CRASH_RETRY,
        PERIODIC_AUDIT,
    ),
}


def classify_job(shard: Shard, kind: JobKind) -> JobClass:
    """Return the class of a job that was started before a change of the catalog."""
    match kind:
        case "rewrite" if shard.is_promoted:
            return WAVE_REWRITE if _is_wave_purge(shard) else REWRITE
        case "rewrite":
            return UNPROMOTED_REWRITE
        case "audit":
            return AUDIT if scheduler.is_audit_requested(shard) else PERIODIC_AUDIT
        case "copy" if shard.needs_read_check:
            return READ_CHECK
        case "copy":
            return COPY if shard.is_promoted else RECOVERY_COPY
    if shard.is_promoted:
        return RETRAIN if shard.untrained else IMPORT
    if shard.is_crashing:
        return CRASH_RETRY
    if not shard.untrained:
        return BUILD
    return PROMOTION if shard.is_promotion_pending else UNPROMOTED_RETRAIN
