"""Applies the rules of `scheduler.py` at the end of each turn, and holds the queues of jobs.

A turn examines only the shards that its events changed, and a bounded part of the others, so its cost depends little on
the numbers of shards and of queued erasures. The queues are hints: an entry is checked again when it gets a slot.
"""

import bisect
import heapq
import math
from collections.abc import Callable, Iterable
from itertools import islice, takewhile
from typing import NamedTuple

from expunge.config import Config
from expunge.control import scheduler
from expunge.control.erasures import ErasureTracker
from expunge.control.ingest import IngestTracker
from expunge.control.shards import ShardTransitions
from expunge.control.state import Erasure, Shard
from expunge.control.trainers import TrainerPool
from expunge.control.versions import VersionTracker
from expunge.protocol import Job, JobKind

# Each shard is examined at this interval, if turns are frequent enough.
SCAN_INTERVAL_SECONDS = 0.05
MAX_SCANNED_SHARDS = 256
# A free slot looks this far into a queue for a shard that its node stores: 3 of 100 nodes store each shard.
MAX_LOCAL_CANDIDATES = 256
# While erasure jobs wait for a slot, fresh data gets this share of the slots' time.
FRESH_SLOT_SHARE = 1 / 64
# A short wave ends before fresh data has earned this much slot time.
INITIAL_FRESH_CREDIT_SECONDS = -0.25


class _Deadline(NamedTuple):
    time: float
    erasure_id: str


class _DelayedJob(NamedTuple):
    retry_time: float
    shard_index: int


class Dispatcher:
    def __init__(
        self,
        config: Config,
        shards: list[Shard],
        versions: VersionTracker,
        erasures: ErasureTracker,
        ingest: IngestTracker,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        create_job: Callable[[Shard, JobKind], Job],
    ) -> None:
        self._config = config
        self._shards = shards
        self._versions = versions
        self._erasures = erasures
        self._ingest = ingest
        self._trainers = trainers
        self._transitions = transitions
        self._create_job = create_job
        self._now = self._unix_time = 0.0
        self._review_time = self._scan_time = -math.inf
        self._scan_index = 0
        self._rewrite_conditions = scheduler.RewriteConditions(False, 0, 0)
        # The slot time that fresh data is owed since erasure jobs began to wait.
        self._fresh_credit_seconds = INITIAL_FRESH_CREDIT_SECONDS
        # The fresh jobs so far have used up their rate limit through this time.
        self._fresh_limit_time = -math.inf
        # Two heaps. A deadline stays until it is the first, even if its erasure has been enforced.
        self._deadlines: list[_Deadline] = []
        self._delayed_jobs: list[_DelayedJob] = []
        # The priorities of the shards that wait for a slot: sorted, and by shard index.
        self._erasure_jobs: list[scheduler.JobPriority] = []
        self._job_priorities: dict[int, scheduler.JobPriority] = {}
        # Ordered sets, in the order in which the jobs became due.
        self._fresh_jobs: dict[Shard, None] = {}
        self._audit_jobs: dict[Shard, None] = {}
        self._rewrite_jobs: dict[Shard, None] = {}
        # Those of `_rewrite_jobs` that need not wait for the rewrites of a wave.
        self._urgent_rewrite_jobs: dict[Shard, None] = {}

    def schedule_turn(self, now: float, unix_time: float) -> None:
        self._now, self._unix_time = now, unix_time
        admitted_erasures = self._erasures.take_admitted_erasures()
        for erasure in admitted_erasures:
            if erasure.unenforced_count:
                status = erasure.record.status
                deadline_time = erasure.received_time + scheduler.get_deadline_seconds(self._config, status)
                heapq.heappush(self._deadlines, _Deadline(deadline_time, status.id))
        changed_shards = dict.fromkeys(shard for erasure in admitted_erasures for shard in erasure.shards)
        for shard in changed_shards:
            self._cancel_superseded_job(shard)
        self._fence_due_erasures()
        for shard in changed_shards | self._trainers.take_closed_shards():
            if shard.record.needs_full_retrain and shard.is_voting:
                self._drop_failed_shard(shard)
            if fence := scheduler.select_free_fence(shard):
                self._apply_fences([fence])
            self._queue_erasure_job(shard)
        if admitted_erasures:
            self._fence_admitted_erasures(admitted_erasures)
        if now >= self._review_time + SCAN_INTERVAL_SECONDS:
            self._review_waiting_work()
        if now >= self._scan_time + SCAN_INTERVAL_SECONDS * min(1, MAX_SCANNED_SHARDS / len(self._shards)):
            self._scan_shards()
        self._start_jobs()
        next_due = self._find_next_due_erasure()
        self._versions.set_countdown(scheduler.create_countdown(self._config, next_due, now) if next_due else None)

    def get_next_retry_time(self) -> float:
        return self._delayed_jobs[0].retry_time if self._delayed_jobs else math.inf

    # Fences

    def _cancel_superseded_job(self, shard: Shard) -> None:
        if scheduler.should_cancel_job(shard, self._now):
            self._transitions.cancel_job(shard, self._now)

    def _apply_fences(self, fences: Iterable[scheduler.Fence]) -> None:
        for fence in fences:
            self._transitions.fence_shard(fence.shard, fence.sequence, self._unix_time)
            self._cancel_superseded_job(fence.shard)
            self._queue_erasure_job(fence.shard)

    def _fence_due_erasures(self) -> None:
        while erasure := self._find_next_due_erasure():
            deadline_seconds = scheduler.get_deadline_seconds(self._config, erasure.record.status)
            if erasure.received_time > self._now - scheduler.get_fence_age_seconds(deadline_seconds):
                return
            self._apply_fences(scheduler.select_deadline_fences(erasure))

    def _find_next_due_erasure(self) -> Erasure | None:
        if not self._erasures.unenforced:
            self._deadlines.clear()
        while self._deadlines:
            if erasure := self._erasures.unenforced.get(self._deadlines[0].erasure_id):
                return erasure
            heapq.heappop(self._deadlines)
        return None

    def _compute_minimum_voter_counts(self) -> tuple[int, int]:
        # This is `not shard.is_empty`, without a call for each shard.
        nonempty_count = len([shard for shard in self._shards if shard.record.record_count or shard.batches])
        return scheduler.compute_minimum_voter_counts(self._config, nonempty_count)

    def _drop_failed_shard(self, shard: Shard) -> None:
        """Keep the floor, counting this iteration's other drops: every audit of a nondeterministic model fails."""
        floor_count, _ = self._compute_minimum_voter_counts()
        if self._versions.voter_count > floor_count:
            self._transitions.fence_shard(shard, shard.record.required_sequence, self._unix_time)

    def _apply_early_fences(self, erasures: Iterable[Erasure], minimum_voter_count: int) -> None:
        for erasure in erasures:
            max_count = self._versions.voter_count - minimum_voter_count
            if max_count <= 0:
                return
            if 0 < erasure.unenforced_count <= max_count:
                self._apply_fences(scheduler.select_early_fences(erasure, max_count))

    def _fence_admitted_erasures(self, erasures: list[Erasure]) -> None:
        lone_minimum, wave_minimum = self._compute_minimum_voter_counts()
        self._apply_early_fences((erasure for erasure in erasures if erasure.is_lone), lone_minimum)
        self._apply_early_fences((erasure for erasure in erasures if not erasure.is_lone), wave_minimum)

    def _fence_waiting_erasures(self) -> None:
        """Try each shard's newest erasure if it is lone, then each shard's oldest."""
        lone_minimum, wave_minimum = self._compute_minimum_voter_counts()
        if self._versions.voter_count <= lone_minimum:
            return
        shards = self._erasures.untrained_shards.values()
        queues = [shard.unenforced for shard in shards if shard.unenforced and not shard.has_backlog]
        self._apply_early_fences([queue[-1] for queue in queues if queue[-1].is_lone], lone_minimum)
        if self._versions.voter_count > wave_minimum:
            self._apply_early_fences(dict.fromkeys([queue[0] for queue in queues if queue]), wave_minimum)

    # Queues

    def _review_waiting_work(self) -> None:
        """Do the work that depends on the whole cluster."""
        if self._erasures.unenforced:
            self._fence_waiting_erasures()
        self._update_fresh_credit(self._now - self._review_time)
        self._review_time = self._now
        untrained_shards = self._erasures.untrained_shards.values()
        self._rewrite_conditions = scheduler.RewriteConditions(
            is_wave_running=len(untrained_shards) > len(self._trainers.trainers)
            or any(shard.is_in_wave for shard in untrained_shards),
            purge_sequence=self._erasures.last_clean_sequence,
            excess_batch_number=self._ingest.get_excess_batch_number(),
            fresh_interval_seconds=scheduler.get_fresh_interval_seconds(len(self._shards)),
        )

    def _update_fresh_credit(self, elapsed_seconds: float) -> None:
        """A token bucket of slot-seconds: waiting ingest jobs fill it at their share, and running ones drain it."""
        if not self._job_priorities or math.isinf(elapsed_seconds):
            self._fresh_credit_seconds = INITIAL_FRESH_CREDIT_SECONDS
            return
        slot_count = len(self._trainers.trainers) * FRESH_SLOT_SHARE if self._fresh_jobs else 0
        self._fresh_credit_seconds += elapsed_seconds * (slot_count - len(self._list_fresh_shards()))

    def _list_fresh_shards(self) -> list[Shard]:
        """Return the shards whose running train job serves no erasure."""
        shards = self._trainers.open_shards.values()
        return [shard for shard in shards if not shard.untrained and scheduler.get_train_attempt(shard)]

    def _scan_shards(self) -> None:
        shards = self._shards[self._scan_index : self._scan_index + MAX_SCANNED_SHARDS]
        self._scan_index = (self._scan_index + len(shards)) % len(self._shards)
        self._scan_time = self._now
        for shard in shards:
            if shard.attempt is not None:
                continue
            if (shard.batches or shard.unclean_time is not None) and self._is_rewrite_due(shard):
                self._rewrite_jobs[shard] = None
                if not scheduler.is_wave_rewrite(shard):
                    self._urgent_rewrite_jobs[shard] = None
            if shard.untrained:
                continue
            if (shard.untrained_time is not None or shard.needs_model) and self._is_fresh_job_due(shard):
                self._fresh_jobs[shard] = None
            if self._is_audit_due(shard):
                self._audit_jobs[shard] = None

    def _is_rewrite_due(self, shard: Shard) -> bool:
        return scheduler.is_rewrite_due(shard, self._rewrite_conditions, self._now)

    def _is_fresh_job_due(self, shard: Shard) -> bool:
        is_wave_running, bulk_end_time = self._rewrite_conditions.is_wave_running, self._ingest.bulk_end_time
        return scheduler.is_fresh_job_due(shard, len(self._shards), is_wave_running, bulk_end_time, self._now)

    def _is_audit_due(self, shard: Shard) -> bool:
        """Background audits run one at a time, and never beside requested ones."""
        is_due = scheduler.is_audit_requested(shard) or (
            not self._audit_jobs
            and scheduler.is_background_audit_due(self._config, shard, self._unix_time)
            and not self._trainers.audited_shards
        )
        return is_due and scheduler.is_audit_possible(shard, self._now)

    def _queue_erasure_job(self, shard: Shard) -> None:
        if not shard.untrained or shard.attempt is not None:
            return
        index, priority = shard.record.index, scheduler.get_job_priority(shard)
        if self._job_priorities.get(index) != priority:
            self._remove_erasure_job(index)
            self._job_priorities[index] = priority
            bisect.insort(self._erasure_jobs, priority)

    def _remove_erasure_job(self, shard_index: int) -> None:
        if priority := self._job_priorities.pop(shard_index, None):
            del self._erasure_jobs[bisect.bisect_left(self._erasure_jobs, priority)]

    # Starting jobs

    def _start_jobs(self) -> None:
        while self._delayed_jobs and self._delayed_jobs[0].retry_time <= self._now:
            self._queue_erasure_job(self._shards[heapq.heappop(self._delayed_jobs).shard_index])
        if self._rewrite_jobs:
            self._start_queued_jobs("rewrite", self._rewrite_jobs, self._is_rewrite_due, self._count_allowed_rewrites())
        self._start_queued_jobs("rewrite", self._urgent_rewrite_jobs, self._is_rewrite_due)
        if self._erasure_jobs:
            self._start_owed_fresh_jobs()
            self._start_erasure_jobs()
        self._start_queued_jobs("audit", self._audit_jobs, self._is_audit_due)
        if self._fresh_jobs:
            self._start_fresh_jobs()

    def _start_fresh_jobs(self) -> None:
        """When live ingest begins, all shards are due at once. Their models would delay predictions and fences."""
        if scheduler.is_fresh_job_urgent(next(iter(self._fresh_jobs)), self._ingest.bulk_end_time):
            self._start_queued_jobs("train", self._fresh_jobs, self._is_fresh_job_due)
            return
        # At most one second of the unused rate is kept for a burst.
        self._fresh_limit_time = max(self._fresh_limit_time, self._now - 1)
        max_count = int((self._now - self._fresh_limit_time) * scheduler.MAX_FRESH_JOBS_PER_SECOND)
        started_count = self._start_queued_jobs("train", self._fresh_jobs, self._is_fresh_job_due, max_count)
        self._fresh_limit_time += started_count / scheduler.MAX_FRESH_JOBS_PER_SECOND

    def _count_allowed_rewrites(self) -> int:
        shards = self._trainers.open_shards.values()
        rewritten_shards = [shard for shard in shards if shard.attempt and shard.attempt.job.kind == "rewrite"]
        max_count = math.ceil(len(self._trainers.trainers) * scheduler.WAVE_REWRITE_SLOT_SHARE)
        return max_count - sum(map(scheduler.is_wave_rewrite, rewritten_shards))

    def _start_owed_fresh_jobs(self) -> None:
        """A slot runs no two such jobs in a row: a slot kept for fresh data would add a round of retrains to a wave."""
        if self._fresh_credit_seconds <= 0 or not self._fresh_jobs or not self._trainers.count_free_slots("train"):
            return
        shard = next(iter(self._fresh_jobs))
        job_seconds = max(SCAN_INTERVAL_SECONDS, shard.full_training_seconds / max(1, shard.record.slice_count))
        owed_count = math.ceil(self._fresh_credit_seconds / job_seconds) - len(self._list_fresh_shards())
        slot_count = sum(not trainer.was_last_job_fresh for trainer in self._trainers.list_free_trainers("train"))
        self._start_queued_jobs("train", self._fresh_jobs, self._is_fresh_job_due, min(owed_count, slot_count))

    def _start_erasure_jobs(self) -> None:
        while self._erasure_jobs and (self._trainers.count_free_slots("train") or self._trainers.audited_shards):
            shard = self._select_erasure_job()
            self._remove_erasure_job(shard.record.index)
            if shard.attempt is not None:
                continue  # The end of that attempt queues the shard again.
            if self._now < shard.retry_time:
                heapq.heappush(self._delayed_jobs, _DelayedJob(shard.retry_time, shard.record.index))
            elif scheduler.is_rewrite_overdue(shard, self._now) and self._can_start_rewrite(shard):
                self._start_job(shard, "rewrite")
            else:
                if not self._trainers.count_free_slots("train"):
                    # An erasure takes the slot of the audit that started last, which loses the least work.
                    self._transitions.close_attempt(next(reversed(self._trainers.audited_shards)))
                self._start_job(shard, "train")

    def _select_erasure_job(self) -> Shard:
        """Of the most urgent shards, prefer one whose checkpoints, or else segments, are beside a free slot."""
        node_names, first, local_shard = self._trainers.list_free_nodes("train"), self._erasure_jobs[0], None
        for priority in takewhile(first.is_equally_urgent, self._erasure_jobs[:MAX_LOCAL_CANDIDATES]):
            shard = self._shards[priority.shard_index]
            if shard.last_node_name in node_names and self._trainers.get_preferred_node(shard):
                return shard
            if local_shard is None and self._has_segments_on(shard, node_names):
                local_shard = shard
        return local_shard or self._shards[first.shard_index]

    def _has_segments_on(self, shard: Shard, node_names: set[str]) -> bool:
        return not node_names.isdisjoint(self._trainers.list_segment_nodes(shard))

    def _can_start_rewrite(self, shard: Shard) -> bool:
        """A train job folds batches too, so only erased records in segments justify a rewrite before it."""
        is_due = shard.unclean_time is not None and self._is_rewrite_due(shard)
        return is_due and self._trainers.count_free_slots("rewrite") > 0

    def _start_queued_jobs(
        self, kind: JobKind, queue: dict[Shard, None], is_due: Callable[[Shard], bool], max_count: float = math.inf
    ) -> int:
        started_count = 0
        while queue and started_count < max_count and self._trainers.count_free_slots(kind):
            node_names, shards = self._trainers.list_free_nodes(kind), list(islice(queue, MAX_LOCAL_CANDIDATES))
            shard = next((shard for shard in shards if self._has_segments_on(shard, node_names)), shards[0])
            del queue[shard]
            if is_due(shard):
                self._start_job(shard, kind)
                started_count += 1
        return started_count

    def _start_job(self, shard: Shard, kind: JobKind) -> None:
        self._transitions.open_attempt(shard, self._create_job(shard, kind), self._now)
