"""Schedules the shards of unpromoted ensembles, and the copy jobs, in the slots that the promoted ensemble leaves.

1. An unpromoted shard is fenced as soon as an erasure names it, so it delays no acknowledgment, unless its
   promotion is pending (`ensembles.py`).
2. A retrain of the promoted ensemble takes any of these slots at once. Its other jobs take those of long jobs.
3. A share of the slots is guaranteed, so that builds and purges finish under any load (P7, P8). Where that is less
   than one slot, it is a share of the time. Recurring waves let some jobs finish, however short each wave is.
4. Within those slots, retrains go first. Audits and ingest jobs that they have starved get every second start.
5. Under steady erasures a shard never votes, so an overdue audit checks its last model before its next retrain.
"""

import dataclasses
import itertools
import math
from collections.abc import Callable, Iterable

from expunge.catalog import get_ensemble_id
from expunge.config import Config
from expunge.control import scheduler
from expunge.control.ingest import MAX_UNCOMPACTED_BATCHES, IngestTracker
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.job_queue import JobQueue
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Shard
from expunge.control.state.shard_table import ShardTable
from expunge.protocol import JobKind

SCAN_INTERVAL_SECONDS = 0.05
MAX_SCANNED_SHARDS = 128
GUARANTEED_SLOT_SHARE = 1 / 4
# A wave gets every slot for this long, and then leaves this share, which lengthens it by 14% at most.
# The share also applies to the wave's purge, because the next wave would have to wait for overdue rewrites.
WAVE_PAUSE_SECONDS = 15
WAVE_SLOT_SHARE = 1 / 8
# A shorter job frees its slot soon enough by itself.
MIN_PREEMPTED_JOB_SECONDS = 0.5
# After a preemption, the slot stays with the promoted ensemble for this long, so that long jobs do not thrash.
SLOT_RETURN_SECONDS = 10
# Each job that starts returns this share of a slot too: frequent starts mean that slots become free without preemption.
SLOT_RETURN_PER_JOB = 1 / 4
REWRITE_SLOT_SHARE = 1 / 2
# A purge waits this long for a build. Cleaning its shards for each erasure would rewrite their segments many times.
MAX_BUILD_PURGE_DELAY_SECONDS = 120
# After a failed train job of a crashing shard, no such shard trains for this long.
CRASH_RETRY_SECONDS = 30
# An audit or ingest job is starved once it was queued this long before the first waiting retrain.
MAX_QUEUE_TIME_GAP_SECONDS = 5
# The audit of a retained model precedes the next retrain for this long, so that its preemptions stall no purge.
MAX_RETAINED_MODEL_SECONDS = 300
# Copy jobs wait from this many batches on, which leaves the rest of the capacity to ingest.
MAX_COPY_BATCH_COUNT = MAX_UNCOMPACTED_BATCHES // 2


def _get_last_result_time(shard: Shard) -> float:
    return max(shard.last_training_time, shard.retry_time)


class BackgroundDispatcher:
    """Serves one revision of the catalog. The queues are hints: an entry is checked again when it gets a slot."""

    def __init__(
        self,
        config: Config,
        shards: ShardTable,
        ingest: IngestTracker,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        start_job: Callable[[Shard, JobKind], None],
    ) -> None:
        self._config = config
        self._table = shards
        self._ingest = ingest
        self._trainers = trainers
        self._transitions = transitions
        self._start_job = start_job
        self._shards = [shard for shard in shards if not shard.is_promoted or shard.record.copy_target_ids]
        self._unpromoted_count = len(shards) - len(shards.promoted)
        self._unreviewed_shards = self._shards
        self._scanned_shards = itertools.cycle(self._shards)
        self._now = self._unix_time = 0.0
        self._scan_time = -math.inf
        self._conditions = scheduler.ClusterConditions(False, 0, 0)
        # Since when the promoted ensemble has needed every slot for erasures, or None.
        self._wave_start_time: float | None = None
        self._is_purge_waiting = False
        # The running jobs that the last preemption left, plus SLOT_RETURN_PER_JOB for each later one, and its time.
        self._remaining_job_count, self._preemption_time = 0.0, -math.inf
        # Since when jobs have waited without a whole slot, the slot time that they have been granted since, and the job
        # that is using it.
        self._starvation_time = math.inf
        self._used_slot_seconds = 0.0
        self._protected_attempt: Attempt | None = None
        # When retrains first preempted a job, and when this dispatcher last had a job. An idle period resets the first.
        self._first_preemption_time, self._last_job_time = math.inf, -math.inf
        # Since when rewrites have been queued without any of them starting.
        self._rewrite_wait_time = math.inf
        # The only shard with `is_crashing` that may start a train job.
        self._retried_shard: Shard | None = None
        # Whether a retrain has started since the last starved job.
        self._may_start_starved_job = True
        self._erasure_jobs = JobQueue(trainers)
        self._ingest_jobs = JobQueue(trainers)
        self._copy_jobs = JobQueue(trainers)
        self._overdue_copy_jobs = JobQueue(trainers)
        self._audit_jobs = JobQueue(trainers)
        self._rewrite_jobs = JobQueue(trainers)

    def reconcile_shards(self, changed_shards: Iterable[Shard], now: float, unix_time: float) -> None:
        """Call this first in an iteration, with the shards that have a new erasure or a closed attempt."""
        self._now, self._unix_time = now, unix_time
        for shard in itertools.chain(self._unreviewed_shards, changed_shards):
            if shard not in self._table:
                continue
            if not shard.is_promoted:
                if (shard.unenforced and not shard.has_priority) or (shard.awaits_audit_repair and shard.is_voting):
                    sequence = shard.unenforced[-1].sequence if shard.unenforced else 0
                    self._transitions.fence_shard(shard, sequence, unix_time)
                if scheduler.should_cancel_job(shard, now):
                    self._transitions.cancel_job(shard, now)
            self._queue_due_jobs(shard)
        self._unreviewed_shards = []

    def release_slots(self, conditions: scheduler.ClusterConditions, retrain_count: int, has_other_jobs: bool) -> None:
        """Call this before the promoted ensemble starts its `retrain_count` waiting retrains and its other jobs."""
        if not conditions.is_wave_running and not retrain_count:
            self._wave_start_time = None
        elif self._wave_start_time is None:
            self._wave_start_time = self._now
        if self._now >= self._scan_time + SCAN_INTERVAL_SECONDS:
            self._scan_shards(conditions)
        is_paused = conditions.is_wave_running and self._now < (self._wave_start_time or 0) + WAVE_PAUSE_SECONDS
        if self._overdue_copy_jobs and not is_paused and self._trainers.count_free_slots("train") >= retrain_count:
            retrain_count -= self._start_overdue_copies()
        if self._now >= self._rewrite_wait_time + WAVE_PAUSE_SECONDS:
            self._start_rewrites(1)  # The promoted ensemble's rewrites may never leave a free slot.
        if retrain_count and self._trainers.count_slots("train") == 1:
            for shard, attempt in self._list_running_jobs().items():
                if attempt.job.kind != "copy":
                    timeout_seconds = scheduler.get_blocking_job_timeout_seconds(self._config, shard)
                    self._transitions.fail_job_if_hung(shard, attempt, timeout_seconds, self._now)

        running, guaranteed_count = self._list_running_jobs(), self._count_guaranteed_slots()
        is_overdue = self._now >= self._first_preemption_time + WAVE_PAUSE_SECONDS
        if is_overdue:
            running = dict(sorted(running.items(), key=lambda item: self._get_preemption_rank(*item)))
        # A shard with steady erasures is in the copy queue only between its retrains.
        has_copies = self._copy_jobs or any(self._table.pending_copy_counts.values())
        has_jobs = any([running, has_copies, self._erasure_jobs, self._audit_jobs, self._ingest_jobs])
        if guaranteed_count or not has_jobs:
            self._starvation_time, self._used_slot_seconds, self._protected_attempt = math.inf, 0, None
        else:
            guaranteed_count = int(self._grant_slot_time(list(running.values())))
        if has_jobs:
            self._last_job_time = self._now
        elif self._now >= self._last_job_time + WAVE_PAUSE_SECONDS:
            self._first_preemption_time = math.inf
        if is_overdue:
            guaranteed_count = max(guaranteed_count, self._count_protected_jobs(running.values()))
        # Unless `is_overdue`, this preempts the job that started last, which loses the least work.
        while len(running) > guaranteed_count and self._trainers.count_free_slots("train") < retrain_count:
            self._preempt_job(running.popitem()[0])
        if not guaranteed_count and not is_overdue and self._trainers.count_free_slots("train") < retrain_count:
            # These have announced their end, but their queued writes would share the disks with the wave.
            for shard in self._list_unfinished_jobs():
                self._preempt_job(shard)
        if has_other_jobs and len(running) > guaranteed_count and not self._trainers.count_free_slots("train"):
            shard, attempt = running.popitem()
            if self._now >= attempt.start_time + MIN_PREEMPTED_JOB_SECONDS:
                self._transitions.close_attempt(shard)
                self._remaining_job_count, self._preemption_time = len(running), self._now
        else:
            self._start_training_jobs(guaranteed_count - len(running))

    def start_jobs(self, is_purge_waiting: bool) -> None:
        """Call this after the promoted ensemble has started its jobs. `is_purge_waiting` if its rewrites are queued."""
        self._is_purge_waiting = is_purge_waiting
        max_rewrite_count = math.ceil(self._trainers.count_slots("rewrite") * REWRITE_SLOT_SHARE)
        rewrite_count = max_rewrite_count - len(self._trainers.rewritten_shards)
        if self._wave_start_time is None or self._now >= self._wave_start_time + WAVE_PAUSE_SECONDS:
            self._start_rewrites(rewrite_count)
        self._rewrite_wait_time = min(self._rewrite_wait_time, self._now) if self._rewrite_jobs else math.inf
        if self._wave_start_time is None and not is_purge_waiting and self._trainers.count_free_slots("train"):
            returned_count = (self._now - self._preemption_time) / SLOT_RETURN_SECONDS
            max_count = int(min(self._remaining_job_count + returned_count, self._trainers.count_slots("train")))
            self._start_training_jobs(max_count - len(self._list_running_jobs()))

    def _start_rewrites(self, max_count: int) -> None:
        if self._start_queued_jobs("rewrite", self._rewrite_jobs, self._is_rewrite_due, max_count):
            self._rewrite_wait_time = math.inf

    def _start_overdue_copies(self) -> int:
        """Each takes the slot of its own shard's next retrain, so no other retrain waits for it."""
        max_count = math.ceil(self._trainers.count_slots("train") * GUARANTEED_SLOT_SHARE)
        copy_count = sum(attempt.job.kind == "copy" for attempt in self._list_running_jobs().values())
        return self._start_queued_jobs("copy", self._overdue_copy_jobs, self._is_copy_due, max_count - copy_count)

    def _count_guaranteed_slots(self) -> int:
        slot_count = self._trainers.count_slots("train")
        if self._wave_start_time is None:
            share = WAVE_SLOT_SHARE if self._is_purge_waiting else GUARANTEED_SLOT_SHARE
            return min(math.ceil(slot_count * share), max(0, slot_count - 1))
        wave_seconds = self._now - self._wave_start_time
        # After a restore, the promoted ensemble may lack records until the others have copied theirs (P7). Those can be
        # deleted only afterwards, so a cluster that is too small for all of them must still finish the copies.
        copy_slot_count = int(slot_count > 1 and self._table.pending_copy_counts[self._table.catalog.promoted_id] > 0)
        if wave_seconds < WAVE_PAUSE_SECONDS:
            return copy_slot_count
        return max(int(slot_count * WAVE_SLOT_SHARE), copy_slot_count)

    def _preempt_job(self, shard: Shard) -> None:
        self._first_preemption_time = min(self._first_preemption_time, self._now)
        self._transitions.close_attempt(shard)

    def _get_preemption_rank(self, shard: Shard, attempt: Attempt) -> tuple[bool, bool, float]:
        """The lowest is preempted last. By start time alone, the same shards could lose their jobs to every wave."""
        started_in_wave = self._wave_start_time is not None and attempt.start_time > self._wave_start_time
        is_urgent = attempt.job.kind == "copy" or (attempt.job.kind == "audit" and shard.retained_model is not None)
        last_result_time = -math.inf if is_urgent else _get_last_result_time(shard)
        return attempt is not self._protected_attempt, started_in_wave, last_result_time

    def _count_protected_jobs(self, running: Iterable[Attempt]) -> int:
        """Return how many jobs from before the wave may finish. A job may be longer than every gap between waves."""
        if self._wave_start_time is None:
            return 0
        slot_count = self._trainers.count_slots("train")
        job_count = sum(attempt.start_time <= self._wave_start_time for attempt in running)
        return min(job_count, math.ceil(slot_count * WAVE_SLOT_SHARE), slot_count - 1)

    def _grant_slot_time(self, running: list[Attempt]) -> bool:
        """Return whether one job may have a slot. It must have earned its expected time, and is then not preempted."""
        self._starvation_time = min(self._starvation_time, self._now)
        if self._protected_attempt in running:
            return True
        if self._protected_attempt is not None:
            self._used_slot_seconds += self._now - self._protected_attempt.start_time
        earning_seconds = self._now - self._starvation_time - WAVE_PAUSE_SECONDS
        credit_seconds = earning_seconds * WAVE_SLOT_SHARE * self._trainers.count_slots("train")
        is_granted = credit_seconds >= self._used_slot_seconds + self._trainers.estimate_job_seconds(self._shards[0])
        if is_granted and self._trainers.count_slots("train") == 1 and (shard := self._find_starved_shard()):
            self._erasure_jobs.prepend_shard(shard, self._now)
            is_granted = not running  # The grant waits for that shard's job.
        self._protected_attempt = running[0] if is_granted and running else None
        return is_granted

    def _find_starved_shard(self) -> Shard | None:
        """Return the shard of the due retrain with the oldest result, unless the running job is as urgent.

        Each preemption rotates the queue, so under periodic erasures the same shards could get every grant.
        """
        running = self._list_running_jobs()
        if any(attempt.job.kind != "train" or not shard.untrained for shard, attempt in running.items()):
            return None
        due_shards = filter(self._is_erasure_job_due, self._shards)
        shard = min(itertools.chain(running, due_shards), key=_get_last_result_time, default=None)
        return None if shard in running else shard

    def _list_running_jobs(self) -> dict[Shard, Attempt]:
        """Return the jobs of this dispatcher that hold a training slot, oldest first."""
        jobs = self._list_unfinished_jobs()
        return {shard: attempt for shard, attempt in jobs.items() if self._trainers.holds_training_slot(attempt)}

    def _list_unfinished_jobs(self) -> dict[Shard, Attempt]:
        """Return the train, audit and copy jobs of this dispatcher that have no result, oldest first."""
        return {
            shard: attempt
            for shard in self._trainers.open_shards.values()
            if (attempt := shard.attempt)
            and (attempt.job.kind == "copy" or not (shard.is_promoted or (shard.has_priority and shard.untrained)))
            and attempt.job.kind != "rewrite"
            and attempt.result is None
        }

    def _scan_shards(self, conditions: scheduler.ClusterConditions) -> None:
        self._scan_time = self._now
        interval_seconds = scheduler.get_ingest_interval_seconds(self._unpromoted_count)
        self._conditions = dataclasses.replace(conditions, ingest_interval_seconds=interval_seconds)
        self._retried_shard = self._select_retried_shard()
        for shard in itertools.islice(self._scanned_shards, min(len(self._shards), MAX_SCANNED_SHARDS)):
            if not shard.is_promoted and scheduler.get_train_attempt(shard) and self._holds_excess_batches(shard):
                # A rewrite job compacts the batches, and the next train job resumes from the committed checkpoints.
                self._transitions.close_attempt(shard)
            self._queue_due_jobs(shard)

    def _select_retried_shard(self) -> Shard | None:
        """Crashing shards take turns, one at a time, because each crash also ends the trainer's other jobs."""
        shards = [shard for shard in self._shards if shard.is_crashing]
        if running_shard := next(filter(scheduler.get_train_attempt, shards), None):
            return running_shard
        if any(self._now < shard.last_failure_time + CRASH_RETRY_SECONDS for shard in shards):
            return None
        return min(shards, key=lambda shard: shard.last_failure_time, default=None)

    def _awaits_crash_retry(self, shard: Shard) -> bool:
        return shard.is_crashing and shard is not self._retried_shard

    def _holds_excess_batches(self, shard: Shard) -> bool:
        return (
            len(self._ingest.batches) >= MAX_UNCOMPACTED_BATCHES
            and bool(shard.batches)
            and shard.batches[0].record.batch.number <= self._conditions.excess_batch_number
        )

    def _queue_due_jobs(self, shard: Shard) -> None:
        if shard.attempt is not None:
            return
        if self._is_copy_due(shard):
            self._copy_jobs.append_shard(shard, self._now)
            if shard.is_promoted and shard.is_copy_overdue:
                self._overdue_copy_jobs.append_shard(shard, self._now)
        if shard.is_promoted:
            return
        if self._awaits_crash_retry(shard):
            self._transitions.request_reset(shard)
        for queue, is_due in (
            (self._rewrite_jobs, self._is_rewrite_due),
            (self._erasure_jobs, self._is_erasure_job_due),
            (self._ingest_jobs, self._is_ingest_job_due),
            (self._audit_jobs, self._is_audit_due),
        ):
            if is_due(shard):
                queue.append_shard(shard, self._now)

    def _is_copy_due(self, shard: Shard) -> bool:
        return (
            bool(shard.record.copy_target_ids)
            # Erasures that never stop would starve the copy of an unpromoted shard, whose retrains get few slots.
            and (shard.is_copy_overdue or not (shard.untrained and shard.is_promoted))
            and shard.attempt is None
            # A shard whose training keeps failing is free only before its `retry_time`.
            and (self._now >= shard.retry_time or shard.record.has_failed_training)
            and self._now >= shard.copy_retry_time
            and len(self._ingest.batches) < MAX_COPY_BATCH_COUNT
        )

    def _is_rewrite_due(self, shard: Shard) -> bool:
        conditions = self._conditions
        is_building = not shard.is_built and not shard.record.has_failed_training
        if is_building and shard.batches and self._is_purge_deferred(shard.batches[0].commit_time):
            conditions = dataclasses.replace(conditions, purge_sequence=0)
        return scheduler.is_rewrite_due(shard, conditions, self._now)

    def _is_erasure_job_due(self, shard: Shard) -> bool:
        if shard.has_priority:
            return False  # The main dispatcher starts it.
        if self._awaits_crash_retry(shard):
            return False
        if not shard.untrained or (
            self._awaits_copies(shard) and self._is_purge_deferred(shard.untrained[0].received_time)
        ):
            return False
        return scheduler.can_start_job(shard, self._now) and not self._is_rewrite_due(shard)

    def _is_purge_deferred(self, start_time: float) -> bool:
        return self._now < start_time + MAX_BUILD_PURGE_DELAY_SECONDS

    def _awaits_copies(self, shard: Shard) -> bool:
        """Each batch of a copy job invalidates most checkpoints, so a build trains once all have been committed."""
        return not shard.is_built and self._table.pending_copy_counts[get_ensemble_id(shard.record.index)] > 0

    def _is_ingest_job_due(self, shard: Shard) -> bool:
        if self._awaits_crash_retry(shard):
            return False
        # Train jobs start first in an iteration, so under live ingest a due rewrite would never find the shard free.
        may_starve_rewrite = shard.unclean_time is not None or shard.record.has_failed_training
        if self._awaits_copies(shard) or (may_starve_rewrite and self._is_rewrite_due(shard)):
            return False
        return not self._holds_excess_batches(shard) and scheduler.is_ingest_job_due(
            shard, self._unpromoted_count, self._conditions, self._ingest.bulk_end_time, self._now
        )

    def _is_audit_due(self, shard: Shard) -> bool:
        is_idle = not self._audit_jobs and not self._trainers.audited_shards
        return scheduler.is_audit_due(self._config, shard, is_idle, self._now, self._unix_time)

    def _start_training_jobs(self, max_count: float) -> None:
        count = self._start_queued_jobs("copy", self._copy_jobs, self._is_copy_due, max_count)
        if self._may_start_starved_job and count < max_count and self._start_starved_job():
            self._may_start_starved_job = False
            count += 1
        retrain_count = self._erasure_jobs.start_jobs(
            "train", self._is_erasure_job_due, self._start_audit_or_retrain, max_count - count, self._now
        )
        self._may_start_starved_job |= retrain_count > 0
        count += retrain_count
        count += self._start_queued_jobs("audit", self._audit_jobs, self._is_audit_due, max_count - count)
        count += self._start_queued_jobs("train", self._ingest_jobs, self._is_ingest_job_due, max_count - count)
        self._remaining_job_count += count * SLOT_RETURN_PER_JOB

    def _start_audit_or_retrain(self, shard: Shard, kind: JobKind) -> None:
        is_recent = self._now < shard.last_publication_time + MAX_RETAINED_MODEL_SECONDS
        is_audit_due = is_recent and scheduler.can_audit_retained_model(shard) and self._is_audit_due(shard)
        self._start_job(shard, "audit" if is_audit_due and self._trainers.count_free_slots("audit") else kind)

    def _start_starved_job(self) -> int:
        audit_time, ingest_time = self._audit_jobs.get_first_queue_time(), self._ingest_jobs.get_first_queue_time()
        retrain_time = self._erasure_jobs.get_first_queue_time()
        if not self._erasure_jobs or min(audit_time, ingest_time) + MAX_QUEUE_TIME_GAP_SECONDS > retrain_time:
            return 0
        if audit_time < ingest_time:
            return self._start_queued_jobs("audit", self._audit_jobs, self._is_audit_due, 1)
        return self._start_queued_jobs("train", self._ingest_jobs, self._is_ingest_job_due, 1)

    def _start_queued_jobs(
        self, kind: JobKind, queue: JobQueue, is_due: Callable[[Shard], bool], max_count: float
    ) -> int:
        return queue.start_jobs(kind, is_due, self._start_job, max_count, self._now)
