"""Runs at the end of each iteration: fences shards, cancels superseded jobs, and starts jobs from the fair queues.

It examines a shard only when the shard has changed or one of its timers has expired, so an iteration's cost does not
depend on the numbers of shards and of queued erasures. Whatever can make a shard ready for a job must therefore mark it
as changed (`ShardTransitions.changed_shards`). The queues may hold a shard that is no longer ready: each is checked
again when it gets a slot.
"""

import itertools
import math
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.config import Config
from expunge.control import scheduler
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.ingest import MAX_UNCOMPACTED_BATCHES, IngestTracker
from expunge.control.nodes.trainers import JOB_SLOT_KINDS, SlotKind, TrainerPool
from expunge.control.scheduling import job_classes
from expunge.control.scheduling.erasure_load import ErasureLoad
from expunge.control.scheduling.fair_queue import FairQueue, Flow
from expunge.control.scheduling.fences import FencePolicy
from expunge.control.scheduling.job_classes import ELIGIBLE_CLASSES, JOB_CLASSES, ClusterConditions, JobClass
from expunge.control.scheduling.pipelines import JobPipelines
from expunge.control.scheduling.resource_waits import ResourceWaits
from expunge.control.scheduling.waiting_shards import create_arrival_priority
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Erasure, Shard
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.timers import TimerHeap
from expunge.control.versions.tracker import VersionTracker
from expunge.protocol import Job, JobKind

# The work that depends on the whole cluster is done at this interval.
RECONCILE_INTERVAL_SECONDS = 0.05
# An iteration examines at most this many shards, beside those with a new erasure or a closed attempt.
MAX_EXAMINED_SHARDS = 512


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
        self._shards = shards
        self._versions = versions
        self._erasures = erasures
        self._ingest = ingest
        self._trainers = trainers
        self._transitions = transitions
        self._create_job = create_job
        schedule, audit_seconds = scheduler.create_ingest_schedule(len(shards)), config.training.audit_interval_seconds
        self.conditions = ClusterConditions(audit_seconds, shards.pending_copy_counts, schedule, schedule)
        self.timers = TimerHeap[tuple[int, str]]()
        # A rewrite that is ready goes before its shard's next train job, so its queue is first.
        self._queues = {slot_kind: self._create_queue(slot_kind) for slot_kind in (SlotKind.REWRITE, SlotKind.TRAINING)}
        self.class_queues = {job_class: self._queues[JOB_SLOT_KINDS[job_class.kind]] for job_class in JOB_CLASSES}
        self._eligible_classes = {
            is_promoted: [(item, item.get_ready_time, self.get_backlog(item)) for item in classes]
            for is_promoted, classes in ELIGIBLE_CLASSES.items()
        }
        self.started_job_counts = {job_class.name: 0 for job_class in JOB_CLASSES}
        self._unix_time = 0.0
        self._reconcile_time = -math.inf
        self._ingest_jobs_per_second: float = scheduler.INGEST_JOBS_PER_SECOND
        self._pipelines = JobPipelines(trainers, MAX_EXAMINED_SHARDS)
        self._load = ErasureLoad(self.conditions, erasures, trainers)
        # The shards whose ready times assumed a wave or steady erasures.
        self._deferred_shards: dict[Shard, None] = {}
        # The shards that wait for a retrain, and join its queue in the next iteration.
        self._unqueued_shards: dict[Shard, None] = {}
        self.apply_catalog()

    def _create_queue(self, slot_kind: SlotKind) -> FairQueue:
        classes = [job_class for job_class in JOB_CLASSES if JOB_SLOT_KINDS[job_class.kind] == slot_kind]
        return FairQueue(classes, self.conditions, self._shards, self._trainers, self._transitions, self._start_job)

    def apply_catalog(self) -> None:
        """Call this after a change of the catalog or of the pending promotions, which moves shards between classes."""
        self._fences = FencePolicy(
            self._config, self._shards.promoted, self._versions, self._erasures, self._transitions, self._handle_fence
        )
        self._reconcile_time = -math.inf
        self.conditions.wave_shards.clear()
        self._examined_shards: dict[Shard, None] = {}
        self._resource_waits = ResourceWaits(self._shards, self._trainers, self.conditions, self._get_flow)
        # A superset of the shards that wait to resume a retrain from its checkpoints.
        self._interrupted_shards: set[Shard] = set()
        self._transitions.changed_shards.update(dict.fromkeys(self._shards))
        for queue in self._queues.values():
            queue.clear_jobs()
        for shard in self._trainers.open_shards.values():
            if (attempt := shard.attempt) and attempt.result is None:
                job_class = job_classes.classify_job(shard, attempt.job.kind)
                priority = create_arrival_priority(shard, attempt.start_time)
                self.class_queues[job_class].add_running_job(shard, attempt, job_class, priority)

    def schedule_iteration(self, now: float, unix_time: float, queued_id_count: int) -> None:
        """`queued_id_count` ids wait for their admission."""
        self._advance_time(now, unix_time)
        conditions, admitted_erasures = self.conditions, self._erasures.take_admitted_erasures()
        self._fences.start_iteration(admitted_erasures, now, unix_time)
        erased_shards = self._select_affected_shards(admitted_erasures)
        self._update_load(admitted_erasures, erased_shards)
        for shard in erased_shards:
            self._cancel_superseded_job(shard)
        closed_shards = {shard: None for shard in self._trainers.take_closed_shards() if shard in self._shards}
        self._fences.fence_due_erasures()
        self._update_load([], closed_shards)
        conditions.are_retrains_held = self._load.should_hold_retrains(
            queued_id_count, len(self._shards.promoted), self._config.erasure.deadline_seconds
        )
        is_reconciliation_due = now >= self._reconcile_time + RECONCILE_INTERVAL_SECONDS
        if is_reconciliation_due:
            self._reconcile_conditions()
        for shard in self._defer_wave_shards(erased_shards) | closed_shards:
            self._reconcile_fence(shard)
            self._queue_shard(shard)
        self._fence_erasures(admitted_erasures, is_reconciliation_due)
        self._examine_changed_shards()
        if is_reconciliation_due:
            self._free_slots_for_interrupted_retrains()
        if held_count := self._get_flow(job_classes.RETRAIN).held_count:
            self._release_jobs()
            self._queues[SlotKind.TRAINING].preempt_jobs(job_classes.RETRAIN, held_count)
        for shard in self._resource_waits.release_shards():
            self._queue_shard(shard)
        self._pipelines.start_iteration(self._count_waiting_shards(job_classes.RETRAIN))
        for queue in self._queues.values():
            self._release_jobs()
            queue.start_jobs()
            conditions.is_purge_waiting = self._count_waiting_shards(job_classes.WAVE_REWRITE) > 0
        conditions.waiting_retrain_count = self._count_waiting_shards(job_classes.RETRAIN)
        self._trainers.set_retrains_waiting(conditions.waiting_retrain_count > 0, now)
        if is_reconciliation_due:
            self._move_queued_jobs()
            self._start_speculative_attempts()

    def drop_shards(self, shards: list[Shard], ignores_floor: bool) -> None:
        self._fences.drop_shards(shards, ignores_floor)

    def find_countdown_end(self) -> float:
        return self._fences.find_countdown_end()

    def count_nonempty_shards(self) -> int:
        return self._fences.count_nonempty_shards()

    def get_backlog(self, job_class: JobClass) -> Mapping[Shard, scheduler.JobPriority]:
        return self._get_flow(job_class).backlog

    def _get_flow(self, job_class: JobClass) -> Flow:
        return self.class_queues[job_class].flows[job_class]

    def take_examined_shards(self) -> dict[Shard, None]:
        """Return the shards that have left `changed_shards`, or were queued for an erasure, since the last call."""
        shards, self._examined_shards = self._examined_shards, {}
        return shards

    # Conditions

    def _advance_time(self, now: float, unix_time: float) -> None:
        conditions = self.conditions
        # Unused tokens expire, because a burst of ingest jobs would delay predictions and fences.
        token_rate = self._ingest_jobs_per_second * scheduler.SLACK_FACTOR
        kept_count = min(conditions.ingest_token_count, token_rate * RECONCILE_INTERVAL_SECONDS)
        conditions.ingest_token_count = min(kept_count + token_rate * (now - conditions.now), token_rate)
        conditions.now, self._unix_time = now, unix_time
        # Two events move the ready times of all shards: the start of a bulk import, and a step of the wall clock.
        is_import_starting = self._ingest.bulk_end_time > conditions.bulk_end_time + scheduler.BURST_GAP_SECONDS
        is_clock_set = abs(unix_time - now - conditions.clock_offset_seconds) > RECONCILE_INTERVAL_SECONDS
        if is_import_starting or is_clock_set:
            conditions.clock_offset_seconds = unix_time - now
            self._transitions.changed_shards.update(dict.fromkeys(self._shards))
        conditions.bulk_end_time, conditions.batch_count = self._ingest.bulk_end_time, len(self._ingest.batches)
        self._pipelines.advance_time(now)
        for queue in self._queues.values():
            queue.advance_time()

    def _update_load(self, admitted_erasures: list[Erasure], shards: dict[Shard, None]) -> None:
        conditions = self.conditions
        was_wave_running, was_steady = conditions.is_wave_running, conditions.are_erasures_steady
        self._load.update_conditions(admitted_erasures, shards)
        if was_wave_running != conditions.is_wave_running:
            self._trainers.set_wave_running(conditions.is_wave_running, conditions.now)
        if was_wave_running > conditions.is_wave_running or was_steady != conditions.are_erasures_steady:
            self._transitions.changed_shards.update(self._deferred_shards)
            self._deferred_shards = {}

    def _reconcile_conditions(self) -> None:
        conditions, promoted = self.conditions, self._shards.promoted
        self._reconcile_time = conditions.now
        job_rate = scheduler.compute_ingest_job_rate(promoted, len(self._trainers.trainers))
        conditions.promoted_schedule = scheduler.create_ingest_schedule(len(promoted), job_rate)
        conditions.ingest_delay_factor = max(1, job_rate / scheduler.MAX_INGEST_JOBS_PER_SECOND)
        # From a quarter of MAX_UNCOMPACTED_BATCHES on, each shard would get a rewrite job as well. The limit is lifted
        # gradually before that, because a step would start the waiting jobs in bursts.
        max_count, min_rate = MAX_UNCOMPACTED_BATCHES // 4, job_rate / conditions.ingest_delay_factor
        counts = (max_count / scheduler.SLACK_FACTOR**2, max_count)
        self._ingest_jobs_per_second = float(np.interp(conditions.batch_count, counts, (min_rate, job_rate)))
        conditions.node_count = self._trainers.count_nodes()
        conditions.version_interval_seconds = (
            RECONCILE_INTERVAL_SECONDS + scheduler.VERSION_INTERVAL_SECONDS_PER_NODE * conditions.node_count
        )
        conditions.unpromoted_schedule = scheduler.create_ingest_schedule(len(self._shards) - len(promoted))
        margin_seconds = scheduler.get_margin_seconds(self._config.erasure.deadline_seconds)
        conditions.has_deadline_slack = (
            not self._erasures.untrained_shards
            or conditions.now + 2 * self._estimate_remaining_seconds() + margin_seconds < self.find_countdown_end()
        )
        for shard in self._ingest.mark_urgent_batches(self._erasures.last_clean_sequence):
            self._transitions.changed_shards[shard] = None
        for attempt, shard in list(self._queues[SlotKind.TRAINING].overcommitted_jobs.items()):
            if shard.attempt is attempt and attempt.result is None and attempt.job.kind != "copy":
                timeout_seconds = scheduler.get_fixed_job_timeout_seconds(self._config, shard)
                self._transitions.fail_job_if_hung(shard, attempt, timeout_seconds, conditions.now)
        if conditions.batch_count >= MAX_UNCOMPACTED_BATCHES:
            # A rewrite job compacts the batches, and the next train job resumes from the committed checkpoints.
            for shard in list(self._trainers.open_shards.values()):
                is_training = not shard.is_promoted and scheduler.get_train_attempt(shard)
                if is_training and job_classes.holds_excess_batches(shard, conditions):
                    self._transitions.close_attempt(shard)

    def _count_waiting_shards(self, job_class: JobClass) -> int:
        flow = self._get_flow(job_class)
        unqueued_count = len(self._unqueued_shards) if job_class is job_classes.RETRAIN else 0
        return len(flow.waiting) + flow.held_count + unqueued_count

    def _estimate_remaining_seconds(self) -> float:
        """Return the expected time until every pending erasure is retrained, taking one of their shards as typical."""
        shard = next(iter(self._erasures.untrained_shards.values()), None)
        if shard is None or not self._trainers.trainers:
            return math.inf
        job_count = sum(map(self._count_waiting_shards, (job_classes.RETRAIN, job_classes.PROMOTION)))
        ensemble = self._shards.ensembles[get_ensemble_id(shard.record.index)]
        slot_count = self._trainers.count_suitable_slots("train", ensemble) or len(self._trainers.trainers)
        return (1 + job_count / slot_count) * self._trainers.estimate_job_seconds(shard)

    # Shards

    def _select_affected_shards(self, erasures: list[Erasure]) -> dict[Shard, None]:
        """Return the shards of `erasures`, less the voters that keep their position in a wave's queue."""
        shards = dict.fromkeys(itertools.chain.from_iterable(erasure.shards for erasure in erasures))
        wave_shards, individual_shards = self.conditions.wave_shards, self._erasures.individual_shards
        return {
            shard: None
            for shard in shards
            if (
                shard.attempt
                or shard.record.started_retrain
                or not shard.record.model
                or shard not in wave_shards
                or shard in individual_shards
            )
            and shard in self._shards
        }

    def _defer_wave_shards(self, erased_shards: dict[Shard, None]) -> dict[Shard, None]:
        """Return the shards to queue now. The other voters of a large wave follow in the next iteration.

        The first jobs are sent only after this one, and twice their number gives nearly each a shard at its home.
        """
        shards = {shard: None for shard in self._unqueued_shards if shard in self._shards}
        max_count = 2 * max(MAX_EXAMINED_SHARDS, len(self._trainers.trainers))
        wave_shards, individual_shards = self.conditions.wave_shards, self._erasures.individual_shards
        voters = (
            shard
            for shard in (erased_shards if len(erased_shards) > max_count else ())
            if shard.record.model and not shard.attempt and shard in wave_shards and shard not in individual_shards
        )
        self._unqueued_shards = dict.fromkeys(itertools.islice(voters, max_count, None))
        self._examined_shards |= self._unqueued_shards
        return shards | dict.fromkeys(itertools.filterfalse(self._unqueued_shards.__contains__, erased_shards))

    def _fence_erasures(self, admitted_erasures: list[Erasure], is_reconciliation_due: bool) -> None:
        conditions, fences = self.conditions, self._fences
        if is_version_due := conditions.now >= conditions.steady_version_time:
            conditions.steady_version_time = conditions.now + conditions.version_interval_seconds
        if not self._erasures.unenforced:
            return
        fences.fence_individual_erasures(admitted_erasures, includes_waiting=is_reconciliation_due)
        if not conditions.are_erasures_steady:
            if admitted_erasures:
                fences.fence_admitted_wave(admitted_erasures, self._estimate_remaining_seconds())
            if is_reconciliation_due:
                fences.fence_waiting_wave(self._estimate_remaining_seconds())
        elif is_version_due:
            has_slot_queue = bool(self._trainers.trainers) and not self._trainers.count_free_slots("train")
            fences.fence_steady_erasures(has_slot_queue or conditions.are_retrains_held)

    def _reconcile_fence(self, shard: Shard) -> None:
        """An unpromoted shard is fenced as soon as an erasure names it, unless its promotion is pending."""
        if shard.has_priority:
            self._fences.reconcile_shard(shard)
        elif shard.unenforced or (shard.awaits_audit_repair and shard.is_voting):
            sequence = shard.unenforced[-1].sequence if shard.unenforced else 0
            self._transitions.fence_shard(shard, sequence, self._unix_time)

    def _handle_fence(self, shard: Shard) -> None:
        self._cancel_superseded_job(shard)
        self._queue_shard(shard)

    def _cancel_superseded_job(self, shard: Shard) -> None:
        retrain = scheduler.get_interrupted_retrain(shard)
        if retrain and scheduler.should_restart_retrain(shard, retrain.erasure_sequence, self.conditions.now):
            self._transitions.discard_started_retrain(shard)
        if (attempt := shard.attempt) and scheduler.should_cancel_job(shard, self.conditions.now):
            is_periodic = attempt.job.kind == "rewrite" and shard.is_promoted and self.conditions.are_rewrites_periodic
            if is_periodic and not shard.has_individual_erasure:
                return
            if attempt.job.kind in ("audit", "copy"):
                self._queues[SlotKind.TRAINING].requeue_job(attempt)
            self._transitions.cancel_job(shard, self.conditions.now)

    def _examine_changed_shards(self) -> None:
        changed_shards = self._transitions.changed_shards
        for shard_index, _ in self.timers.take_expired_keys(self.conditions.now):
            if shard := self._shards.find_shard(shard_index):
                changed_shards[shard] = None
        for shard in list(itertools.islice(changed_shards, MAX_EXAMINED_SHARDS)):
            del changed_shards[shard]
            if shard not in self._shards:
                continue
            if shard.attempt and shard.attempt.job.kind in ("audit", "copy") and shard.untrained:
                # The job may have started during the backoff of the retrain.
                if self.conditions.now >= shard.backoffs["train"].retry_time:
                    self._cancel_superseded_job(shard)
            elif not shard.has_priority:
                self._reconcile_fence(shard)
            self._queue_shard(shard)

    def _queue_shard(self, shard: Shard) -> None:
        """Put `shard` in the queue of each class for which it is ready, and set a timer for each later one."""
        conditions, attempt = self.conditions, shard.attempt
        self._transitions.changed_shards.pop(shard, None)
        self._unqueued_shards.pop(shard, None)
        self._examined_shards[shard] = None
        if attempt is None and scheduler.can_resume_retrain(shard):
            self._interrupted_shards.add(shard)
        if shard.is_crashing:
            conditions.last_crash_time = max(conditions.last_crash_time, shard.backoffs["train"].last_failure_time)
            if attempt is None:
                self._transitions.request_reset(shard)
        if conditions.is_wave_running or conditions.are_erasures_steady:
            self._deferred_shards[shard] = None
        running_kind = attempt.job.kind if attempt else None
        for job_class, get_ready_time, backlog in self._eligible_classes[shard.is_promoted]:
            if job_class.kind != running_kind and (start_time := get_ready_time(shard, conditions)) < math.inf:
                if backoff := shard.backoffs.get(job_class.kind):
                    start_time = max(start_time, backoff.retry_time)
                if start_time <= conditions.now:
                    self.class_queues[job_class].add_shard(shard, job_class)
                    continue
                self.timers.set_timer((shard.record.index, job_class.name), start_time)
            if shard in backlog:
                self.class_queues[job_class].remove_shard(shard, job_class)

    # Jobs

    def _free_slots_for_interrupted_retrains(self) -> None:
        """A restarted trainer may get another job before the old one's timeout, and any trainer during a backoff."""
        now = self.conditions.now
        self._interrupted_shards = {
            shard for shard in self._interrupted_shards if not shard.attempt and scheduler.can_resume_retrain(shard)
        }
        if ready_count := sum(now >= shard.get_backoff("train").retry_time for shard in self._interrupted_shards):
            self._queues[SlotKind.TRAINING].cancel_new_retrains(job_classes.RETRAIN, ready_count)

    def _release_jobs(self) -> None:
        while attempts := self._trainers.take_released_attempts():
            waiting_count = self._count_waiting_shards(job_classes.RETRAIN)
            for attempt in attempts:
                self._queues[JOB_SLOT_KINDS[attempt.job.kind]].release_job(attempt)
                self._pipelines.record_release(attempt, waiting_count)

    def _start_job(self, shard: Shard, job_class: JobClass) -> Attempt | None:
        conditions = self.conditions
        if shard.attempt is not None or job_class.compute_start_time(shard, conditions) > conditions.now:
            self._queue_shard(shard)
            return None
        if self._resource_waits.hold_shard(shard, job_class):
            return None
        if job_class is job_classes.CHECKPOINT_RESTORE:
            self._transitions.request_checkpoints(shard)
        job = self._create_job(shard, job_class.kind)
        if job_class is job_classes.INGEST:
            conditions.ingest_token_count -= 1
            job = replace(job, should_announce_end=False)
        self.started_job_counts[job_class.name] += 1
        for queue in self._queues.values():
            queue.record_start(shard, job.kind)
        waiting_count = self._count_waiting_shards(job_classes.RETRAIN)
        if self._pipelines.should_pipeline_job(shard, job, waiting_count):
            job = replace(job, is_pipelined=True)
        attempt = self._transitions.open_attempt(shard, job, conditions.now)
        self._pipelines.record_start(shard, attempt, waiting_count)
        return attempt

    def _move_queued_jobs(self) -> None:
        self._release_jobs()
        for shard, attempt, trainer in self._pipelines.iterate_moves(self.conditions.waiting_retrain_count):
            job = replace(self._create_repeated_job(shard, attempt), is_pipelined=True)
            self._pipelines.record_start(shard, self._transitions.move_job(shard, job, trainer, self.conditions.now), 0)
            self._pipelines.record_release(attempt, 0)

    def _create_repeated_job(self, shard: Shard, attempt: Attempt) -> Job:
        # `attempt` may have committed checkpoints, and its original manifest is then garbage.
        snapshot = replace(attempt.job.snapshot, manifest=shard.record.manifest)
        return replace(self._create_job(shard, "train"), snapshot=snapshot)

    def _start_speculative_attempts(self) -> None:
        """Use the slots that no other job needs to repeat late erasure jobs, and a slow node's, on another node."""
        now = self.conditions.now
        for attempt, shard in self._trainers.list_late_attempts(now):
            if not self._trainers.count_free_slots("train"):
                return
            node_name = self._trainers.trainers[attempt.trainer_id].node_name
            if not shard.untrained and not (shard.is_promoted and node_name in self._trainers.slow_node_names):
                continue
            is_due = scheduler.is_speculation_due(shard, attempt, self._trainers.estimate_job_seconds(shard), now)
            if is_due and (trainer := self._trainers.select_speculative_trainer(shard, attempt, now)):
                job = self._create_repeated_job(shard, attempt)
                self._transitions.open_speculative_attempt(shard, job, trainer, now)
