"""Applies the rules of `scheduler.py` at the end of each iteration, and holds the queues of jobs.

An iteration examines only the shards that its events changed, and a bounded part of the others, so its cost depends
little on the numbers of shards and of queued erasures. The queues are hints: an entry is checked again when it gets a
slot.

A dispatcher serves one revision of the catalog, and schedules the promoted ensemble and the retrains of one whose
promotion is pending. `background.py` has the other jobs.
"""

import heapq
import itertools
import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from expunge.config import Config
from expunge.control import scheduler
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.ingest import IngestTracker
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.background import BackgroundDispatcher
from expunge.control.scheduling.fences import FencePolicy
from expunge.control.scheduling.job_queue import JobQueue
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Shard
from expunge.control.state.shard_table import ShardTable
from expunge.control.versions.tracker import VersionTracker
from expunge.protocol import Job, JobKind, ReportBlockedTrainer

# The work that depends on the whole cluster is done at this interval.
REVIEW_INTERVAL_SECONDS = 0.05
# Each shard is examined once in that interval, within these limits for a second and for an iteration.
MAX_SCANNED_SHARDS_PER_SECOND = 5120
MAX_SCANNED_SHARDS = 256
# While erasure jobs wait for a slot, new data gets this share of the slots' time.
INGEST_SLOT_SHARE = 1 / 64
# Overdue audits get up to this share of the slots' time, one at a time.
AUDIT_SLOT_SHARE = 1 / 8
# While retrains of the promoted ensemble wait, those of a pending promotion hold this share of the slots, rounded down.
PROMOTION_SLOT_SHARE = 1 / 2
# A short wave ends before new data has earned this much slot time.
INITIAL_INGEST_TOKEN_SECONDS = -0.25


class _DelayedJob(NamedTuple):
    retry_time: float
    shard_index: int


class Dispatcher:
    def __init__(
        self,
        config: Config,
        shards: ShardTable,
        versions: VersionTracker,
        erasures: ErasureTracker,
        ingest: IngestTracker,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        create_job: Callable[[Shard, JobKind], Job],
    ) -> None:
        self._config = config
        self._table = shards
        self._shards = shards.promoted
        self._erasures = erasures
        self._ingest = ingest
        self._trainers = trainers
        self._transitions = transitions
        self._create_job = create_job
        self._fences = FencePolicy(config, shards.promoted, versions, erasures, transitions, self._handle_fence)
        self._background = (
            BackgroundDispatcher(config, shards, ingest, trainers, transitions, self._start_job)
            if len(shards.by_ensemble) > 1
            else None
        )
        self._now = self._unix_time = 0.0
        self._reconcile_time = self._scan_time = -math.inf
        self._scan_index = 0
        self._conditions = scheduler.ClusterConditions(False, 0, 0)
        self._ingest_jobs_per_second: float = scheduler.INGEST_JOBS_PER_SECOND
        # A token bucket of slot time for ingest jobs, which fills while erasure jobs wait.
        self._ingest_token_seconds = INITIAL_INGEST_TOKEN_SECONDS
        # The ingest jobs so far have used up their rate limit through this time.
        self._ingest_limit_time = -math.inf
        # A heap of the erasure jobs that wait for their `retry_time`.
        self._delayed_jobs: list[_DelayedJob] = []
        self._erasure_jobs = JobQueue(trainers)
        # The erasure jobs of the ensembles whose promotion is pending.
        self._promotion_jobs = JobQueue(trainers)
        # These are in the order in which the jobs became due.
        self._ingest_jobs = JobQueue(trainers)
        self._audit_jobs = JobQueue(trainers)
        self._overdue_audit_jobs = JobQueue(trainers)
        self._wave_rewrite_jobs = JobQueue(trainers)
        # The rewrites that need not wait for those of a wave.
        self._urgent_rewrite_jobs = JobQueue(trainers)
        # The last overdue audit, which no erasure job preempts, and the earliest start of the next one.
        self._protected_audit: Attempt | None = None
        self._next_audit_time = -math.inf
        # The last shard that was told to restore its dropped checkpoints.
        self._restoring_shard: Shard | None = None

    def schedule_iteration(self, now: float, unix_time: float) -> None:
        # Unused rate expires, because a burst of jobs would delay predictions and fences.
        self._ingest_limit_time = max(self._ingest_limit_time, self._now - REVIEW_INTERVAL_SECONDS, now - 1)
        self._now, self._unix_time = now, unix_time
        admitted_erasures = self._erasures.take_admitted_erasures()
        self._fences.start_iteration(admitted_erasures, now, unix_time)
        changed_shards = dict.fromkeys(shard for erasure in admitted_erasures for shard in erasure.shards)
        closed_shards = self._trainers.take_closed_shards()
        if self._background is not None:
            self._background.reconcile_shards(changed_shards | closed_shards, now, unix_time)
        changed_shards, closed_shards = map(self._select_priority_shards, (changed_shards, closed_shards))
        for shard in changed_shards:
            self._cancel_superseded_job(shard)
        self._fences.fence_due_erasures()
        for shard in changed_shards | closed_shards:
            self._fences.reconcile_shard(shard)
            self._queue_overdue_audit(shard)
            self._queue_erasure_job(shard)
        if admitted_erasures:
            self._fences.fence_admitted_erasures(admitted_erasures, self._estimate_remaining_seconds())
        is_reconciliation_due = now >= self._reconcile_time + REVIEW_INTERVAL_SECONDS
        if is_reconciliation_due:
            self._reconcile_waiting_work()
        self._scan_shards()
        if self._background is not None:
            has_other_jobs = bool(self._ingest_jobs or self._audit_jobs)
            self._background.release_slots(self._conditions, self._count_waiting_retrains(), has_other_jobs)
        self._start_jobs()
        if is_reconciliation_due:
            self._start_speculative_attempts()
        if self._background is not None:
            self._background.start_jobs(is_purge_waiting=bool(self._wave_rewrite_jobs))

    def drop_shards(self, shards: list[Shard], ignores_floor: bool) -> None:
        self._fences.drop_shards(shards, ignores_floor)

    def find_countdown_end(self) -> float:
        return self._fences.find_countdown_end()

    def get_next_retry_time(self) -> float:
        return self._delayed_jobs[0].retry_time if self._delayed_jobs else math.inf

    def reconcile_blocked_trainer(self, report: ReportBlockedTrainer) -> bool:
        """Return whether the job is cancelled, and its ensemble is deleted or the promoted one needs the trainer."""
        catalog, trainers = self._table.catalog, self._trainers
        if catalog.find_ensemble(report.ensemble_id) is None:
            return True
        if report.ensemble_id == catalog.promoted_id:
            return False
        trainers.record_blocked_time(report.ensemble_id, report.blocked_seconds, self._now)
        needs_slot = (self._erasure_jobs or self._ingest_jobs or self._audit_jobs) and not trainers.count_free_slots(
            "train"
        )
        has_rewrites = self._urgent_rewrite_jobs or self._wave_rewrite_jobs
        is_needed = needs_slot or (has_rewrites and not trainers.count_free_slots("rewrite"))
        return bool(is_needed) and not trainers.has_training_job(report.trainer_id, report.ensemble_id)

    def _select_priority_shards(self, shards: dict[Shard, None]) -> dict[Shard, None]:
        return {shard: None for shard in shards if shard.has_priority}

    def _handle_fence(self, shard: Shard) -> None:
        self._cancel_superseded_job(shard)
        self._queue_erasure_job(shard)

    def _cancel_superseded_job(self, shard: Shard) -> None:
        if scheduler.should_cancel_job(shard, self._now):
            self._transitions.cancel_job(shard, self._now)

    def _count_waiting_retrains(self) -> int:
        return len(self._erasure_jobs) + len(self._promotion_jobs)

    def _estimate_remaining_seconds(self) -> float:
        """Return the expected time until every pending erasure is retrained, taking one of their shards as typical."""
        shard = next(iter(self._erasures.untrained_shards.values()), None)
        if shard is None or not self._trainers.trainers:
            return math.inf
        round_count = 1 + self._count_waiting_retrains() / len(self._trainers.trainers)
        return round_count * self._trainers.estimate_job_seconds(shard)

    # Queues

    def _reconcile_waiting_work(self) -> None:
        """Do the work that depends on the whole cluster."""
        if self._erasures.unenforced:
            self._fences.fence_waiting_erasures(self._estimate_remaining_seconds())
        self._refill_ingest_tokens(self._now - self._reconcile_time)
        self._reconcile_time = self._now
        slot_count, untrained_shards = len(self._trainers.trainers), self._erasures.untrained_shards.values()
        self._ingest_jobs_per_second = scheduler.compute_ingest_job_rate(self._shards, slot_count)
        self._conditions = scheduler.ClusterConditions(
            is_wave_running=len(untrained_shards) > slot_count or any(shard.is_in_wave for shard in untrained_shards),
            purge_sequence=self._erasures.last_clean_sequence,
            excess_batch_number=self._ingest.get_excess_batch_number(),
            ingest_interval_seconds=scheduler.get_ingest_interval_seconds(
                len(self._shards), self._ingest_jobs_per_second
            ),
        )

    def _refill_ingest_tokens(self, elapsed_seconds: float) -> None:
        """A token bucket of slot-seconds: waiting ingest jobs fill it at their share, and running ones drain it."""
        if not self._count_waiting_retrains() or math.isinf(elapsed_seconds):
            self._ingest_token_seconds = INITIAL_INGEST_TOKEN_SECONDS
            return
        slot_count = len(self._trainers.trainers) * INGEST_SLOT_SHARE if self._ingest_jobs else 0
        self._ingest_token_seconds += elapsed_seconds * (slot_count - len(self._list_ingest_shards()))

    def _list_ingest_shards(self) -> list[Shard]:
        """Return the shards whose running train job serves no erasure."""
        shards = self._trainers.open_shards.values()
        return [shard for shard in shards if not shard.untrained and scheduler.get_train_attempt(shard)]

    def _scan_shards(self) -> None:
        """Examine as many shards as the elapsed time allows, so that no single iteration is long."""
        rate = min(MAX_SCANNED_SHARDS_PER_SECOND, len(self._shards) / REVIEW_INTERVAL_SECONDS)
        count = int(min(MAX_SCANNED_SHARDS, len(self._shards), (self._now - self._scan_time) * rate))
        if count:
            self._scan_time = self._now
        for _ in range(count):
            self._queue_due_jobs(self._shards[self._scan_index])
            self._scan_index = (self._scan_index + 1) % len(self._shards)

    def _queue_due_jobs(self, shard: Shard) -> None:
        if shard.attempt is not None:
            return
        if (shard.batches or shard.unclean_time is not None) and self._is_rewrite_due(shard):
            if not scheduler.is_wave_rewrite(shard):
                self._urgent_rewrite_jobs.append_shard(shard, self._now)
            elif not self._is_ingest_job_near(shard):
                self._wave_rewrite_jobs.append_shard(shard, self._now)
        self._queue_overdue_audit(shard)
        if shard.untrained:
            return
        if shard.lacks_checkpoints and self._can_restore_checkpoints():
            self._restoring_shard = shard
            self._transitions.request_checkpoints(shard)
        needs_training = shard.untrained_time is not None or shard.needs_model or shard.is_expiring
        if needs_training and self._is_ingest_job_due(shard):
            self._ingest_jobs.append_shard(shard, self._now)
        if self._is_audit_due(shard):
            self._audit_jobs.append_shard(shard, self._now)

    def _queue_overdue_audit(self, shard: Shard) -> None:
        if scheduler.is_audit_overdue(shard, self._now):
            self._overdue_audit_jobs.append_shard(shard, self._now)

    def _can_restore_checkpoints(self) -> bool:
        """One shard at a time, while no wave needs the slots and no purge needs the disks."""
        is_restoring = self._restoring_shard is not None and self._restoring_shard.record.needs_full_retrain
        return not (is_restoring or self._conditions.is_wave_running or self._wave_rewrite_jobs)

    def _is_rewrite_due(self, shard: Shard) -> bool:
        return scheduler.is_rewrite_due(shard, self._conditions, self._now)

    def _is_ingest_job_near(self, shard: Shard) -> bool:
        return scheduler.is_ingest_job_near(shard, len(self._shards), self._conditions, self._now)

    def _is_wave_rewrite_due(self, shard: Shard) -> bool:
        return self._is_rewrite_due(shard) and not self._is_ingest_job_near(shard)

    def _is_ingest_job_due(self, shard: Shard) -> bool:
        conditions, bulk_end_time = self._conditions, self._ingest.bulk_end_time
        return scheduler.is_ingest_job_due(shard, len(self._shards), conditions, bulk_end_time, self._now)

    def _is_audit_due(self, shard: Shard) -> bool:
        is_idle = not self._audit_jobs and not self._trainers.audited_shards
        return scheduler.is_audit_due(self._config, shard, is_idle, self._now, self._unix_time)

    def _queue_erasure_job(self, shard: Shard) -> None:
        if shard.untrained and shard.attempt is None:
            self._ingest_jobs.remove_shard(shard)
            queue = self._erasure_jobs if shard.is_promoted else self._promotion_jobs
            queue.add_shard(shard, scheduler.get_job_priority(shard), self._now)

    # Starting jobs

    def _start_jobs(self) -> None:
        while self._delayed_jobs and self._delayed_jobs[0].retry_time <= self._now:
            self._queue_erasure_job(self._table[heapq.heappop(self._delayed_jobs).shard_index])
        self._start_queued_jobs("rewrite", self._urgent_rewrite_jobs, self._is_rewrite_due)
        if self._wave_rewrite_jobs:
            max_count = self._count_allowed_rewrites()
            self._start_queued_jobs("rewrite", self._wave_rewrite_jobs, self._is_wave_rewrite_due, max_count)
        if self._overdue_audit_jobs and self._can_start_overdue_audit():
            self._overdue_audit_jobs.start_jobs("audit", self._is_audit_due, self._start_protected_audit, 1, self._now)
        if self._count_waiting_retrains():
            self._spend_ingest_tokens()
            self._start_erasure_jobs()
        self._start_queued_jobs("audit", self._audit_jobs, self._is_audit_due)
        if self._ingest_jobs:
            self._start_ingest_jobs()

    def _can_start_overdue_audit(self) -> bool:
        is_running = any(shard.attempt is self._protected_audit for shard in self._trainers.audited_shards)
        return self._now >= self._next_audit_time and not is_running

    def _start_protected_audit(self, shard: Shard, kind: JobKind) -> None:
        self._start_job(shard, kind)
        self._protected_audit = shard.attempt
        slot_count = AUDIT_SLOT_SHARE * self._trainers.count_slots("train")
        self._next_audit_time = self._now + self._trainers.estimate_job_seconds(shard) / slot_count

    def _find_preemptible_audit(self) -> Shard | None:
        """Return the shard of the audit that started last, which loses the least work."""
        shards = itertools.filterfalse(scheduler.can_audit_retained_model, reversed(self._trainers.audited_shards))
        return next((shard for shard in shards if shard.attempt is not self._protected_audit), None)

    def _start_ingest_jobs(self) -> None:
        """When live ingest begins, all shards are due at once. Their models would delay predictions and fences."""
        if scheduler.is_ingest_job_urgent(self._ingest_jobs.get_first_shard(), self._ingest.bulk_end_time):
            self._start_queued_jobs("train", self._ingest_jobs, self._is_ingest_job_due)
            return
        max_rate = self._ingest_jobs_per_second * scheduler.INGEST_CATCH_UP_FACTOR
        max_count = int((self._now - self._ingest_limit_time) * max_rate)
        started_count = self._start_queued_jobs("train", self._ingest_jobs, self._is_ingest_job_due, max_count)
        self._ingest_limit_time += started_count / max_rate

    def _count_allowed_rewrites(self) -> int:
        max_count = math.ceil(self._trainers.count_slots("rewrite") * scheduler.WAVE_REWRITE_SLOT_SHARE)
        return max_count - sum(map(scheduler.is_wave_rewrite, self._trainers.rewritten_shards))

    def _spend_ingest_tokens(self) -> None:
        """A slot runs no two such jobs in a row: a slot kept for new data would add a round of retrains to a wave."""
        if self._ingest_token_seconds <= 0 or not self._ingest_jobs or not self._trainers.count_free_slots("train"):
            return
        shard = self._ingest_jobs.get_first_shard()
        job_seconds = max(REVIEW_INTERVAL_SECONDS, shard.full_training_seconds / max(1, shard.record.slice_count))
        token_count = math.ceil(self._ingest_token_seconds / job_seconds) - len(self._list_ingest_shards())
        slot_count = sum(not trainer.was_last_job_ingest for trainer in self._trainers.list_free_trainers("train"))
        self._start_queued_jobs("train", self._ingest_jobs, self._is_ingest_job_due, min(token_count, slot_count))

    def _start_erasure_jobs(self) -> None:
        """P4: the backlog of a pending promotion must not keep the promoted shards waiting until their deadline."""
        reserved_count = int(self._trainers.count_slots("train") * PROMOTION_SLOT_SHARE)
        if self._promotion_jobs:
            self._start_retrains(self._promotion_jobs, reserved_count - len(self._list_promotion_shards()))
        self._start_retrains(self._erasure_jobs)
        # The job that started last loses the least work.
        for shard in reversed(self._list_promotion_shards()[reserved_count:]):
            if self._erasure_jobs and not self._trainers.count_free_slots("train"):
                self._transitions.close_attempt(shard)
                self._start_retrains(self._erasure_jobs)
        if not self._erasure_jobs:
            self._start_retrains(self._promotion_jobs)

    def _list_promotion_shards(self) -> list[Shard]:
        """Return the shards of pending promotions whose retrain holds a slot, oldest job first."""
        if self._background is None:
            return []
        return [
            shard
            for shard in self._trainers.open_shards.values()
            if shard.is_promotion_pending
            and shard.untrained
            and (attempt := scheduler.get_train_attempt(shard))
            and attempt.result is None
            and self._trainers.holds_training_slot(attempt)
        ]

    def _start_retrains(self, queue: JobQueue, max_count: float = math.inf) -> None:
        while queue and max_count > 0 and (self._trainers.count_free_slots("train") or self._find_preemptible_audit()):
            if not self._trainers.count_free_slots("train"):
                shard = queue.get_first_shard()
                queue.remove_shard(shard)
            elif local_shard := queue.take_shard(self._trainers.get_node_loads("train"), self._now):
                shard = local_shard
            else:
                return
            if shard.attempt is not None:
                continue  # The end of that attempt queues the shard again.
            if self._now < shard.retry_time:
                heapq.heappush(self._delayed_jobs, _DelayedJob(shard.retry_time, shard.record.index))
            elif scheduler.is_rewrite_overdue(shard, self._now) and self._can_start_rewrite(shard):
                self._start_job(shard, "rewrite")
            else:
                if not self._trainers.count_free_slots("train") and (audited_shard := self._find_preemptible_audit()):
                    self._transitions.close_attempt(audited_shard)
                if self._trainers.count_free_slots("train"):
                    self._start_job(shard, "train")
                    max_count -= 1
                else:  # The audit's trainer is suspended.
                    self._queue_erasure_job(shard)

    def _can_start_rewrite(self, shard: Shard) -> bool:
        """A train job compacts batches too, so only erased records in segments justify a rewrite before it."""
        is_due = shard.unclean_time is not None and self._is_rewrite_due(shard)
        return is_due and self._trainers.count_free_slots("rewrite") > 0

    def _start_queued_jobs(
        self, kind: JobKind, queue: JobQueue, is_due: Callable[[Shard], bool], max_count: float = math.inf
    ) -> int:
        return queue.start_jobs(kind, is_due, self._start_job, max_count, self._now)

    def _start_job(self, shard: Shard, kind: JobKind) -> None:
        job = self._create_job(shard, kind)
        is_ingest_job = kind == "train" and not shard.untrained
        if is_ingest_job and not scheduler.is_ingest_job_urgent(shard, self._ingest.bulk_end_time):
            job = replace(job, should_announce_end=False)
        self._transitions.open_attempt(shard, job, self._now)

    def _start_speculative_attempts(self) -> None:
        """Use the slots that no other job needs to repeat late erasure jobs, and a slow node's, on another node."""
        for shard in self._trainers.open_shards.values():
            if not self._trainers.count_free_slots("train"):
                return
            if (attempt := scheduler.get_train_attempt(shard)) is None or attempt.result is not None:
                continue
            node_name = self._trainers.trainers[attempt.trainer_id].node_name
            if not shard.untrained and not (shard.is_promoted and node_name in self._trainers.slow_node_names):
                continue
            is_due = scheduler.is_speculation_due(shard, attempt, self._trainers.estimate_job_seconds(shard), self._now)
            if is_due and (trainer := self._trainers.select_speculative_trainer(shard, attempt, self._now)):
                # The first attempt may have committed checkpoints, and its original manifest is then garbage.
                snapshot = replace(attempt.job.snapshot, manifest=shard.record.manifest)
                job = replace(self._create_job(shard, "train"), snapshot=snapshot)
                self._transitions.open_speculative_attempt(shard, job, trainer, self._now)
