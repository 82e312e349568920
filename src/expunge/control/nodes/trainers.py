"""The live trainers, and which of their slots hold which job."""

import enum
import math
import statistics
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import chain

from expunge.catalog import EnsembleDefinition, SlotResources
from expunge.config import NodeConfig
from expunge.control.nodes.attempt_index import AttemptIndex
from expunge.control.nodes.slow_nodes import JobOutcomes, is_overdue
from expunge.control.replicas import get_layout, rank_nodes
from expunge.control.scheduler import MAX_SHORT_JOB_SECONDS, get_late_job_seconds, is_bound_by_reads
from expunge.control.state.entities import Attempt, Shard
from expunge.control.state.timers import TimerHeap
from expunge.errors import AttemptClosedError
from expunge.formats import get_shard_group
from expunge.protocol import MAX_ENDING_JOBS, Job, JobKind, PollJobs, PollSweep, is_worker_name

TRAINER_TIMEOUT_SECONDS = 3
# A poll is held for half of this at most. A trainer that is silent for longer is probably dead, and gets no job.
UNRESPONSIVE_SECONDS = 1
# A trainer whose job failed is chosen last for this long. One that fails every job is otherwise always free.
FAILURE_PENALTY_SECONDS = 10
DURATION_SAMPLE_COUNT = 63
# A store that lacks this many copies is catching up. Fewer may merely be in flight.
MIN_CATCH_UP_COPY_COUNT = 16


class SlotKind(enum.IntEnum):
    """A trainer has one slot of each kind, so that a purge never waits for a long retrain."""

    # Train, audit and copy jobs, which need a core.
    TRAINING = enum.auto()
    # Rewrite jobs, which mostly wait for the disks.
    REWRITE = enum.auto()


JOB_SLOT_KINDS: dict[JobKind, SlotKind] = {
    "train": SlotKind.TRAINING,
    "audit": SlotKind.TRAINING,
    "copy": SlotKind.TRAINING,
    "rewrite": SlotKind.REWRITE,
}


@dataclass(slots=True)
class Trainer:
    id: str
    node_name: str
    contact_time: float
    resources: SlotResources
    # A free slot has no key.
    slots: dict[SlotKind, Job] = field(default_factory=dict)
    penalty_end_time: float = -math.inf
    # The last job in its training slot was started on the credit of its class.
    was_last_job_reserved: bool = False
    # It gets no job, because it is unresponsive, or its node is slow or catching up.
    is_suspended: bool = False
    # By attempt id, the jobs that have left their slot and are not yet reported.
    ending_jobs: dict[int, Job] = field(default_factory=dict)
    # The jobs that it has finished since its last assignment. It need not be told to cancel them.
    finished_attempt_ids: set[int] = field(default_factory=set)

    def list_jobs(self) -> list[Job]:
        return [*self.ending_jobs.values(), *self.slots.values()]

    def has_job(self, job: Job) -> bool:
        return job.attempt_id in self.ending_jobs or self.slots.get(JOB_SLOT_KINDS[job.kind]) is job


def _count_slot(counts: Counter[tuple[SlotResources, bool]], trainer: Trainer, change: int) -> None:
    key = trainer.resources, is_worker_name(trainer.node_name)
    if count := counts.get(key, 0) + change:
        counts[key] = count
    else:
        counts.pop(key, None)


class TrainerPool:
    def __init__(self, are_segments_on_nodes: bool) -> None:
        """`are_segments_on_nodes` is false for a bucket, which all nodes read equally fast."""
        self._are_segments_on_nodes = are_segments_on_nodes
        self.trainers: dict[str, Trainer] = {}
        self._layout = get_layout([])
        # By shard index, the owners of the segments in `_layout`.
        self._segment_nodes: dict[int, tuple[str, ...]] = {}
        # By node name and trainer id.
        self._node_trainers: dict[str, dict[str, Trainer]] = {}
        # Each trainer either has a timer for the time when it would become unresponsive, or is among the silent ones.
        self._contact_timers = TimerHeap[str]()
        self._silent_trainers: dict[str, Trainer] = {}
        # By node name and trainer id. A node without a free slot has no key.
        self._free_trainers: dict[SlotKind, dict[str, dict[str, Trainer]]] = {kind: {} for kind in SlotKind}
        self._free_slot_counts = dict.fromkeys(SlotKind, 0)
        # For the same nodes: see `get_node_loads`.
        self._node_loads: dict[SlotKind, dict[str, int]] = {kind: {} for kind in SlotKind}
        # The workers' part of `trainers` and of `_free_slot_counts`.
        self._worker_trainer_count = 0
        self._free_worker_slot_counts = dict.fromkeys(SlotKind, 0)
        # The numbers of all and of the free training slots, by their resources and by whether they are a worker's.
        self._resource_counts: Counter[tuple[SlotResources, bool]] = Counter()
        self._free_resource_counts: Counter[tuple[SlotResources, bool]] = Counter()
        # The shards that have an `attempt`, and those that also have a `speculative_attempt`, by that attempt's id.
        self.open_shards: dict[int, Shard] = {}
        self.speculative_shards: dict[int, Shard] = {}
        self.attempts = AttemptIndex()
        # Ordered sets: the shards whose attempt was closed or adopted, and the attempts that left their slot or ended.
        self._closed_shards: dict[Shard, None] = {}
        self._adopted_shards: dict[Shard, None] = {}
        self._released_attempts: dict[Attempt, None] = {}
        # By id, the node of each trainer whose jobs have changed since the leader last answered the polls.
        self.changed_trainers: dict[str, str] = {}
        self._job_durations: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        # None if `_job_durations` has changed since it was computed.
        self._median_job_seconds: float | None = 0
        self._outcomes = JobOutcomes()
        self._node_penalty_end_times: dict[str, float] = {}
        self.slow_node_names: frozenset[str] = frozenset()
        self._is_wave_running = False
        self._are_retrains_waiting = False
        # The nodes whose stores are catching up, and those of them whose trainers leave the link to repair.
        self._catch_up_node_names: set[str] = set()
        self._reserved_node_names: set[str] = set()

    # Trainers

    def record_poll(self, request: PollJobs, now: float) -> None:
        if request.trainer_id not in self.trainers:
            trainer = Trainer(request.trainer_id, request.node_name, now, request.resources)
            self.trainers[trainer.id] = trainer
            _count_slot(self._resource_counts, trainer, 1)
            self._node_trainers.setdefault(trainer.node_name, {})[trainer.id] = trainer
            self._contact_timers.set_timer(trainer.id, now + UNRESPONSIVE_SECONDS)
            self._worker_trainer_count += is_worker_name(request.node_name)
            self._update_free_slots(trainer)
        trainer = self.trainers[request.trainer_id]
        trainer.contact_time = now
        if trainer.resources != request.resources:
            is_free = trainer.id in self._free_trainers[SlotKind.TRAINING].get(trainer.node_name, ())
            for resources, change in ((trainer.resources, -1), (request.resources, 1)):
                trainer.resources = resources
                _count_slot(self._resource_counts, trainer, change)
                _count_slot(self._free_resource_counts, trainer, change * is_free)

    def record_known_poll(self, request: PollJobs, now: float) -> bool:
        """Like `record_poll`, but do nothing and return False if the trainer or its resources are new."""
        if (trainer := self.trainers.get(request.trainer_id)) is None or trainer.resources != request.resources:
            return False
        trainer.contact_time = now
        return True

    def list_timed_out_trainers(self, now: float) -> list[Trainer]:
        trainers = self._list_silent_trainers(now)
        return [trainer for trainer in trainers if now > trainer.contact_time + TRAINER_TIMEOUT_SECONDS]

    def _list_silent_trainers(self, now: float) -> list[Trainer]:
        """Return the unresponsive trainers, and those that have polled again and are still suspended for it."""
        for trainer_id in self._contact_timers.take_expired_keys(now):
            if (trainer := self.trainers.get(trainer_id)) is None:
                continue
            if now > trainer.contact_time + UNRESPONSIVE_SECONDS:
                self._silent_trainers[trainer_id] = trainer
            else:
                self._contact_timers.set_timer(trainer_id, trainer.contact_time + UNRESPONSIVE_SECONDS)
        return list(self._silent_trainers.values())

    def count_nodes(self) -> int:
        """Return the number of the nodes and workers that have a trainer."""
        return len(self._node_trainers)

    def remove_trainer(self, trainer: Trainer) -> None:
        """The caller has closed the attempts of the trainer's jobs."""
        del self.trainers[trainer.id]
        _count_slot(self._resource_counts, trainer, -1)
        self._silent_trainers.pop(trainer.id, None)
        del self._node_trainers[trainer.node_name][trainer.id]
        if not self._node_trainers[trainer.node_name]:
            del self._node_trainers[trainer.node_name]
        self._worker_trainer_count -= is_worker_name(trainer.node_name)
        trainer.is_suspended = True
        self._update_free_slots(trainer)

    def set_wave_running(self, is_wave_running: bool, now: float) -> None:
        self._is_wave_running = is_wave_running
        if self.slow_node_names or self._catch_up_node_names:
            self.reconcile_trainers(now)

    def set_retrains_waiting(self, are_retrains_waiting: bool, now: float) -> None:
        were_waiting, self._are_retrains_waiting = self._are_retrains_waiting, are_retrains_waiting
        if were_waiting != are_retrains_waiting and self._catch_up_node_names:
            self.reconcile_trainers(now)

    def record_store_report(self, report: PollSweep, now: float) -> None:
        """Idle trainers would help neither a full disk nor a copy that no store has."""
        copy_count = 0 if report.is_disk_full or report.lost_keys else report.missing_copy_count
        if (copy_count >= MIN_CATCH_UP_COPY_COUNT) != (report.node.name in self._catch_up_node_names):
            self._catch_up_node_names ^= {report.node.name}
            self.reconcile_trainers(now)

    def _select_reserved_nodes(self) -> set[str]:
        """Return the nodes that are catching up, if no erasure needs their slots and the others can replace them."""
        names = self._catch_up_node_names & self._node_trainers.keys()
        if not names or self._is_wave_running or self._are_retrains_waiting:
            return set()
        other_names = {name for name in self._node_trainers if not is_worker_name(name)} - names - self.slow_node_names
        if len(other_names) <= len(names):
            return set()
        resources = {trainer.resources for name in other_names for trainer in self._node_trainers[name].values()}
        return {
            name for name in names if all(item.resources in resources for item in self._node_trainers[name].values())
        }

    def reconcile_trainers(self, now: float) -> None:
        """Suspend the unresponsive trainers, those of the slow nodes, and those of the nodes that are catching up.

        Outside a wave, whose last job it would run, a slow node keeps one, so that its jobs show when it recovers.
        """
        for attempt, shard in self.list_late_attempts(now):
            seconds = now - attempt.start_time - attempt.queue_seconds
            if not attempt.has_outcome and is_overdue(seconds, self.estimate_job_seconds(shard)):
                self.record_outcome(shard, attempt, now, was_overdue=True)
        previous_slow_names, self.slow_node_names = self.slow_node_names, frozenset(self._outcomes.list_slow_nodes(now))
        trainers: dict[str, Trainer] = {}
        previous_reserved_names, self._reserved_node_names = self._reserved_node_names, self._select_reserved_nodes()
        for name in sorted(
            previous_slow_names | self.slow_node_names | previous_reserved_names | self._reserved_node_names
        ):
            trainers |= self._node_trainers.get(name, {})
        trainers |= {trainer.id: trainer for trainer in self._list_silent_trainers(now)}
        # The slow nodes that get no further trainer.
        excluded_names = set(self.slow_node_names if self._is_wave_running else ())
        if excluded_names >= self._node_trainers.keys():
            excluded_names.clear()
        excluded_names |= self._reserved_node_names
        for trainer in trainers.values():
            is_silent = now > trainer.contact_time + UNRESPONSIVE_SECONDS
            if not is_silent and trainer.id in self._silent_trainers:
                del self._silent_trainers[trainer.id]
                self._contact_timers.set_timer(trainer.id, trainer.contact_time + UNRESPONSIVE_SECONDS)
            is_suspended = is_silent or trainer.node_name in excluded_names
            if not is_suspended and trainer.node_name in self.slow_node_names:
                excluded_names.add(trainer.node_name)
            if is_suspended != trainer.is_suspended:
                trainer.is_suspended = is_suspended
                self._update_free_slots(trainer)

    def penalize_trainer(self, trainer_id: str, now: float, seconds: float = FAILURE_PENALTY_SECONDS) -> None:
        if trainer := self.trainers.get(trainer_id):
            trainer.penalty_end_time = max(trainer.penalty_end_time, now + seconds)

    def penalize_node(self, node_name: str, now: float, seconds: float) -> None:
        self._node_penalty_end_times = {name: end for name, end in self._node_penalty_end_times.items() if now < end}
        self._node_penalty_end_times[node_name] = now + seconds

    # Free slots

    def _are_workers_excluded(self, kind: JobKind) -> bool:
        """A worker may vanish, so it rewrites only if no node can. It lacks the key for an audit or a copy."""
        if kind == "train" or not self._worker_trainer_count:
            return False
        return kind != "rewrite" or self._worker_trainer_count < len(self.trainers)

    def _get_free_trainers(self, kind: JobKind) -> dict[str, dict[str, Trainer]]:
        free_trainers = self._free_trainers[JOB_SLOT_KINDS[kind]]
        if self._are_workers_excluded(kind):
            return {name: by_id for name, by_id in free_trainers.items() if not is_worker_name(name)}
        return free_trainers

    def count_slots(self, kind: JobKind) -> int:
        return len(self.trainers) - (self._worker_trainer_count if self._are_workers_excluded(kind) else 0)

    def count_free_slots(self, kind: JobKind) -> int:
        slot_kind = JOB_SLOT_KINDS[kind]
        excluded_count = self._free_worker_slot_counts[slot_kind] if self._are_workers_excluded(kind) else 0
        return self._free_slot_counts[slot_kind] - excluded_count

    def is_restricted(self, kind: JobKind, ensemble: EnsembleDefinition) -> bool:
        """Return whether some slots can run such a job of `ensemble`, and others cannot."""
        if kind not in ("train", "audit") or len(self._resource_counts) <= 1:
            return False
        return 0 < self.count_suitable_slots(kind, ensemble) < self.count_slots(kind)

    def count_suitable_slots(self, kind: JobKind, ensemble: EnsembleDefinition, must_be_free: bool = False) -> int:
        counts = self._free_resource_counts if must_be_free else self._resource_counts
        return sum(
            count
            for (resources, is_worker), count in counts.items()
            if resources.can_train(ensemble) and not (is_worker and self._are_workers_excluded(kind))
        )

    def count_eligible_slots(self, kind: JobKind, ensemble: EnsembleDefinition, must_be_free: bool = False) -> int:
        """Return the slots to which such a job may be assigned: the suitable ones, or all if none is suitable."""
        if self.is_restricted(kind, ensemble):
            return self.count_suitable_slots(kind, ensemble, must_be_free)
        return self.count_free_slots(kind) if must_be_free else self.count_slots(kind)

    def is_in_eligible_slot(self, attempt: Attempt, ensemble: EnsembleDefinition) -> bool:
        """Return whether a train job of `ensemble` may be assigned to the trainer of `attempt`."""
        trainer = self.trainers.get(attempt.trainer_id)
        return not self.is_restricted("train", ensemble) or bool(trainer and trainer.resources.can_train(ensemble))

    def _get_suitable_trainers(self, job: Job) -> dict[str, dict[str, Trainer]]:
        """Return the free trainers for `job`, by node name and trainer id."""
        free_trainers = self._get_free_trainers(job.kind)
        if not self.is_restricted(job.kind, job.ensemble):
            return free_trainers
        return {
            name: suitable
            for name, by_id in free_trainers.items()
            if (suitable := {key: item for key, item in by_id.items() if item.resources.can_train(job.ensemble)})
        }

    def count_busy_slots(self) -> int:
        return sum(SlotKind.TRAINING in trainer.slots for trainer in self.trainers.values())

    def iterate_free_trainers(self, kind: JobKind) -> Iterator[Trainer]:
        return (trainer for by_id in self._get_free_trainers(kind).values() for trainer in by_id.values())

    def list_available_trainers(self, node_name: str, now: float) -> list[Trainer]:
        """Return those without a penalty whose training slot is free, or has a pipelined job that can leave it."""
        if node_name in self.slow_node_names or now < self._node_penalty_end_times.get(node_name, now):
            return []
        return [
            trainer
            for trainer in self._node_trainers.get(node_name, {}).values()
            if not trainer.is_suspended
            and now >= trainer.penalty_end_time
            and (
                (job := trainer.slots.get(SlotKind.TRAINING)) is None
                or (job.is_pipelined and len(trainer.ending_jobs) < MAX_ENDING_JOBS)
            )
        ]

    def get_node_loads(self, kind: JobKind) -> Mapping[str, int]:
        """Return, for each node with a free slot, the running jobs with which a job of `kind` would share its speed.

        A node's rewrites share its disk, whereas each training slot has a core.
        """
        loads = self._node_loads[JOB_SLOT_KINDS[kind]]
        if self._are_workers_excluded(kind):
            return {name: load for name, load in loads.items() if not is_worker_name(name)}
        return loads

    def _update_free_slots(self, trainer: Trainer) -> None:
        for slot_kind in SlotKind:
            self._update_free_slot(trainer, slot_kind)

    def _update_free_slot(self, trainer: Trainer, slot_kind: SlotKind) -> None:
        name, free_trainers = trainer.node_name, self._free_trainers[slot_kind]
        by_id, is_free = free_trainers.setdefault(name, {}), slot_kind not in trainer.slots and not trainer.is_suspended
        if is_free != (trainer.id in by_id):
            if is_free:
                by_id[trainer.id] = trainer
            else:
                del by_id[trainer.id]
            change = 1 if is_free else -1
            self._free_slot_counts[slot_kind] += change
            self._free_worker_slot_counts[slot_kind] += change * is_worker_name(name)
            if slot_kind is SlotKind.TRAINING:
                _count_slot(self._free_resource_counts, trainer, change)
        if by_id:
            load = len(self._node_trainers[name]) - len(by_id) if slot_kind is SlotKind.REWRITE else 0
            self._node_loads[slot_kind][name] = load
        else:
            del free_trainers[name]
            self._node_loads[slot_kind].pop(name, None)

    # Locality

    def set_storage_nodes(self, nodes: Iterable[NodeConfig]) -> None:
        if (layout := get_layout(nodes)) is not self._layout:
            self._layout, self._segment_nodes = layout, {}

    def list_segment_nodes(self, shard: Shard) -> tuple[str, ...]:
        """Return the nodes that own the shard's segments, whether or not they have a live trainer."""
        if (names := self._segment_nodes.get(index := shard.record.index)) is None:
            names = self._segment_nodes[index] = self._layout.select_owners(get_shard_group(index))
        return names

    def get_preferred_node(self, shard: Shard) -> str:
        """Return the node that has both the shard's last checkpoints and its segments, or an empty string."""
        return shard.last_node_name if shard.last_node_name in self.list_segment_nodes(shard) else ""

    def can_read_locally(self, shard: Shard) -> bool:
        """Return whether any trainer that is not slow, free or not, has the shard's segments on its own node."""
        owner_names = set(self.list_segment_nodes(shard)) - self.slow_node_names
        return self._are_segments_on_nodes and not self._node_trainers.keys().isdisjoint(owner_names)

    def list_eligible_nodes(self, shard: Shard) -> Iterable[str]:
        """Return the nodes that can read the shard's segments cheaply, the owners first."""
        if is_bound_by_reads(shard) and self.can_read_locally(shard):
            return self.list_segment_nodes(shard)
        return chain(self.list_segment_nodes(shard), self._node_trainers)

    def select_trainer(self, shard: Shard, job: Job, now: float) -> Trainer:
        """Return a free trainer, preferably one without a penalty on the shard's home node, or else on an owner.

        Only the nodes on which this job has failed least often are eligible, since a fault may affect all their slots.
        If all have a penalty, a hash of the attempt id selects one. With a round-robin, each of two retried jobs could
        always get the trainer that fails it.
        """
        free_trainers = self._get_suitable_trainers(job)
        node_names = chain([self.get_preferred_node(shard)], self.list_segment_nodes(shard), free_trainers)
        if counts := shard.get_backoff(job.kind).node_failure_counts:
            min_count = min(counts[name] for name in free_trainers)
            free_trainers = {name: by_id for name, by_id in free_trainers.items() if counts[name] == min_count}
        if trainer := self._find_free_trainer(node_names, free_trainers, now):
            return trainer
        trainer_ids = [trainer_id for by_id in free_trainers.values() for trainer_id in by_id]
        return self.trainers[rank_nodes(str(job.attempt_id), trainer_ids)[0]]

    def select_speculative_trainer(self, shard: Shard, attempt: Attempt, now: float) -> Trainer | None:
        """Return a free trainer on another node than that of `attempt`, since a whole machine may be slow or dead."""
        late_node_name = self.trainers[attempt.trainer_id].node_name
        node_names = [name for name in self.list_segment_nodes(shard) if name != late_node_name]
        if not is_bound_by_reads(shard) or self._node_trainers.keys().isdisjoint(node_names):
            node_names += [name for name in self._free_trainers[SlotKind.TRAINING] if name != late_node_name]
        return self._find_free_trainer(node_names, self._get_suitable_trainers(attempt.job), now)

    def _find_free_trainer(
        self, node_names: Iterable[str], free_trainers: Mapping[str, dict[str, Trainer]], now: float
    ) -> Trainer | None:
        """Of the first node that has any without a penalty, return the one with the fewest jobs that still write."""
        for name in node_names:
            if now < self._node_penalty_end_times.get(name, now):
                continue
            trainers = free_trainers.get(name, {}).values()
            if candidates := [trainer for trainer in trainers if now >= trainer.penalty_end_time]:
                return min(candidates, key=lambda trainer: len(trainer.ending_jobs))
        return None

    # Attempts

    def assign_job(self, shard: Shard, job: Job, trainer: Trainer, is_speculative: bool = False) -> None:
        slot_kind = JOB_SLOT_KINDS[job.kind]
        trainer.slots[slot_kind] = job
        self.changed_trainers[trainer.id] = trainer.node_name
        self._update_free_slot(trainer, slot_kind)
        trainer.was_last_job_reserved &= job.kind == "rewrite"
        (self.speculative_shards if is_speculative else self.open_shards)[job.attempt_id] = shard

    def adopt_job(self, shard: Shard, job: Job, trainer: Trainer) -> None:
        """Jobs are offered oldest first, so the one that has the slot must have announced its end."""
        if earlier_job := trainer.slots.get(SlotKind.TRAINING):
            trainer.ending_jobs[earlier_job.attempt_id] = earlier_job
        self.assign_job(shard, job, trainer)
        self._adopted_shards[shard] = None

    def get_attempt(self, attempt_id: int) -> tuple[Shard, Attempt]:
        if (shard := self.open_shards.get(attempt_id)) and shard.attempt:
            return shard, shard.attempt
        if (shard := self.speculative_shards.get(attempt_id)) and shard.speculative_attempt:
            return shard, shard.speculative_attempt
        raise AttemptClosedError(f"the attempt is closed: {attempt_id=}")

    def list_open_attempt_ids(self) -> list[int]:
        return [*self.open_shards, *self.speculative_shards]

    def record_finish(self, attempt: Attempt) -> None:
        if trainer := self.trainers.get(attempt.trainer_id):
            trainer.finished_attempt_ids.add(attempt.job.attempt_id)

    def release_slot_early(self, attempt: Attempt) -> None:
        """Free the slot of a job that is still running, so that its final writes overlap the next job's first reads."""
        trainer, job = self.trainers.get(attempt.trainer_id), attempt.job
        if trainer is None or trainer.node_name in self.slow_node_names:
            return  # More jobs would only queue up behind these writes.
        if trainer.slots.get(SlotKind.TRAINING) is job and len(trainer.ending_jobs) < MAX_ENDING_JOBS:
            self.release_slot(attempt)
            trainer.ending_jobs[job.attempt_id] = job

    def reoccupy_slot(self, trainer: Trainer) -> None:
        """Return the trainer's newest job to its training slot if that is free, so that it gets no other."""
        if trainer.ending_jobs and SlotKind.TRAINING not in trainer.slots:
            trainer.slots[SlotKind.TRAINING] = trainer.ending_jobs.popitem()[1]
            self._update_free_slot(trainer, SlotKind.TRAINING)

    def release_slot(self, attempt: Attempt) -> None:
        """Take the job from its trainer. The attempt stays open, as it does while its model awaits publication."""
        self._released_attempts[attempt] = None
        if (trainer := self.trainers.get(attempt.trainer_id)) is None:
            return
        self.changed_trainers[trainer.id] = trainer.node_name
        trainer.ending_jobs.pop(attempt.job.attempt_id, None)
        slot_kind = JOB_SLOT_KINDS[attempt.job.kind]
        if trainer.slots.get(slot_kind) is attempt.job:
            del trainer.slots[slot_kind]
            self._update_free_slot(trainer, slot_kind)

    def release_attempt(self, shard: Shard, attempt: Attempt) -> None:
        """Release the shard's only attempt."""
        self.release_slot(attempt)
        self.attempts.remove_attempt(attempt)
        del self.open_shards[attempt.job.attempt_id]
        self.record_closed_shard(shard)

    def record_closed_shard(self, shard: Shard) -> None:
        """Make the dispatcher reconcile the fence and the queues of `shard`, whose job has ended."""
        self._closed_shards[shard] = None

    def release_competing_attempt(self, shard: Shard, kept_attempt: Attempt, closed_attempt: Attempt) -> None:
        """Release one of the shard's two attempts."""
        self.release_slot(closed_attempt)
        self.attempts.remove_attempt(closed_attempt)
        for attempt in (kept_attempt, closed_attempt):
            self.open_shards.pop(attempt.job.attempt_id, None)
            self.speculative_shards.pop(attempt.job.attempt_id, None)
        self.open_shards[kept_attempt.job.attempt_id] = shard

    def take_closed_shards(self) -> dict[Shard, None]:
        """Return the shards whose attempt has closed since the last call."""
        shards, self._closed_shards = self._closed_shards, {}
        return shards

    def take_adopted_shards(self) -> dict[Shard, None]:
        shards, self._adopted_shards = self._adopted_shards, {}
        return shards

    def take_released_attempts(self) -> dict[Attempt, None]:
        attempts, self._released_attempts = self._released_attempts, {}
        return attempts

    # Durations

    def record_job_duration(self, shard: Shard, attempt: Attempt, now: float) -> None:
        """Record the time from the assignment of a train job to its report. Only an unqueued job's is typical."""
        seconds = max(0, now - attempt.start_time - attempt.queue_seconds)
        if shard.untrained and shard.is_promoted and not attempt.is_adopted and not attempt.queue_seconds:
            self._job_durations.append(seconds)
            self._median_job_seconds = None
        self.record_outcome(shard, attempt, now, is_overdue(seconds, self.estimate_job_seconds(shard)))

    def record_outcome(self, shard: Shard, attempt: Attempt, now: float, was_overdue: bool) -> None:
        """Only short jobs count. With long ones, even a much slower node shortens a wave."""
        is_short = 0 < shard.full_training_seconds <= MAX_SHORT_JOB_SECONDS
        is_sample = is_short and shard.is_promoted and attempt.job.kind == "train" and not attempt.has_outcome
        if is_sample and (trainer := self.trainers.get(attempt.trainer_id)):
            attempt.has_outcome = True
            self._outcomes.record_outcome(trainer.node_name, was_overdue, now)

    def estimate_job_seconds(self, shard: Shard) -> float:
        """Return the expected duration of an erasure job. The median includes the reads, the writes and the load."""
        return max(self.compute_median_job_seconds(), shard.full_training_seconds)

    def list_late_attempts(self, now: float) -> list[tuple[Attempt, Shard]]:
        """Return the short train jobs that would be late if they were expected to take the median duration."""
        start_time = now - get_late_job_seconds(self.compute_median_job_seconds())
        return [
            (attempt, shard)
            for attempt, shard in self.attempts.short_train_jobs.items()
            if attempt.start_time + attempt.queue_seconds <= start_time and shard.attempt is attempt
        ]

    def compute_median_job_seconds(self) -> float:
        if self._median_job_seconds is None:
            self._median_job_seconds = statistics.median(self._job_durations)
        return self._median_job_seconds
