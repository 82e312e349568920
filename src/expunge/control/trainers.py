"""The live trainers, and which of their slots hold which job."""

import enum
import math
import statistics
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain

from expunge.config import NodeConfig
from expunge.control.replicas import get_layout, rank_nodes
from expunge.control.scheduler import is_bound_by_reads
from expunge.control.state import Attempt, Shard
from expunge.errors import AttemptClosedError
from expunge.formats import get_shard_group
from expunge.protocol import MAX_ENDING_JOBS, Job, JobKind, PollJobs, is_worker_name

TRAINER_TIMEOUT_SECONDS = 3
# A trainer whose job failed is chosen last for this long. One that fails every job is otherwise always free.
FAILURE_PENALTY_SECONDS = 10
DURATION_SAMPLE_COUNT = 63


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
    # A free slot has no key.
    slots: dict[SlotKind, Job] = field(default_factory=dict)
    penalty_end_time: float = -math.inf
    was_last_job_ingest: bool = False
    # By attempt id, the jobs that have left their slot and are not yet reported.
    ending_jobs: dict[int, Job] = field(default_factory=dict)
    # The jobs that it has finished since its last assignment. It need not be told to cancel them.
    finished_attempt_ids: set[int] = field(default_factory=set)

    def list_jobs(self) -> list[Job]:
        return [*self.ending_jobs.values(), *self.slots.values()]


class TrainerPool:
    def __init__(self, are_segments_on_nodes: bool) -> None:
        """`are_segments_on_nodes` is false for a bucket, which all nodes read equally fast."""
        self._are_segments_on_nodes = are_segments_on_nodes
        self.trainers: dict[str, Trainer] = {}
        self._layout = get_layout([])
        self._trainer_counts: Counter[str] = Counter()
        # By node name and trainer id. A node without a free slot has no key.
        self._free_trainers: dict[SlotKind, dict[str, dict[str, Trainer]]] = {kind: {} for kind in SlotKind}
        self._free_slot_counts = dict.fromkeys(SlotKind, 0)
        # The workers' part of `trainers` and of `_free_slot_counts`.
        self._worker_trainer_count = 0
        self._free_worker_slot_counts = dict.fromkeys(SlotKind, 0)
        # The shards that have an `attempt`, and those that also have a `backup_attempt`, by the id of that attempt.
        self.open_shards: dict[int, Shard] = {}
        self.backup_shards: dict[int, Shard] = {}
        # Ordered sets: the shards whose audit holds a slot, those in a rewrite, and those whose attempt has closed.
        self.audited_shards: dict[Shard, None] = {}
        self.rewritten_shards: dict[Shard, None] = {}
        self._closed_shards: dict[Shard, None] = {}
        self._job_durations: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        # None if `_job_durations` has changed since it was computed.
        self._median_job_seconds: float | None = 0

    # Trainers

    def record_poll(self, request: PollJobs, now: float) -> None:
        if request.trainer_id not in self.trainers:
            trainer = self.trainers[request.trainer_id] = Trainer(request.trainer_id, request.node_name, now)
            self._trainer_counts[request.node_name] += 1
            self._worker_trainer_count += is_worker_name(request.node_name)
            for slot_kind in SlotKind:
                self._add_free_slot(trainer, slot_kind)
        self.trainers[request.trainer_id].contact_time = now

    def list_timed_out_trainers(self, now: float) -> list[Trainer]:
        return [trainer for trainer in self.trainers.values() if now - trainer.contact_time > TRAINER_TIMEOUT_SECONDS]

    def remove_trainer(self, trainer: Trainer) -> None:
        """The caller has closed the attempts of the trainer's jobs."""
        del self.trainers[trainer.id]
        self._trainer_counts -= Counter([trainer.node_name])
        self._worker_trainer_count -= is_worker_name(trainer.node_name)
        for slot_kind in SlotKind:
            self._remove_free_slot(trainer, slot_kind)

    def penalize_trainer(self, trainer_id: str, now: float, seconds: float = FAILURE_PENALTY_SECONDS) -> None:
        if trainer := self.trainers.get(trainer_id):
            trainer.penalty_end_time = max(trainer.penalty_end_time, now + seconds)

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

    def list_free_trainers(self, kind: JobKind) -> list[Trainer]:
        return [trainer for by_id in self._get_free_trainers(kind).values() for trainer in by_id.values()]

    def get_node_loads(self, kind: JobKind) -> dict[str, int]:
        """Return, for each node with a free slot, the running jobs with which a job of `kind` would share its speed.

        A node's rewrites share its disk, whereas each training slot has a core.
        """
        free_trainers = self._get_free_trainers(kind)
        if kind != "rewrite":
            return dict.fromkeys(free_trainers, 0)
        return {name: self._trainer_counts[name] - len(by_id) for name, by_id in free_trainers.items()}

    def _add_free_slot(self, trainer: Trainer, slot_kind: SlotKind) -> None:
        self._free_trainers[slot_kind].setdefault(trainer.node_name, {})[trainer.id] = trainer
        self._free_slot_counts[slot_kind] += 1
        self._free_worker_slot_counts[slot_kind] += is_worker_name(trainer.node_name)

    def _remove_free_slot(self, trainer: Trainer, slot_kind: SlotKind) -> None:
        free_trainers = self._free_trainers[slot_kind]
        del free_trainers[trainer.node_name][trainer.id]
        if not free_trainers[trainer.node_name]:
            del free_trainers[trainer.node_name]
        self._free_slot_counts[slot_kind] -= 1
        self._free_worker_slot_counts[slot_kind] -= is_worker_name(trainer.node_name)

    # Locality

    def set_storage_nodes(self, nodes: Iterable[NodeConfig]) -> None:
        self._layout = get_layout(nodes)

    def list_segment_nodes(self, shard: Shard) -> tuple[str, ...]:
        """Return the nodes that own the shard's segments, whether or not they have a live trainer."""
        return self._layout.select_owners(get_shard_group(shard.record.index))

    def get_home_node(self, shard: Shard) -> str:
        """Return the node that has both the shard's last checkpoints and its segments, or an empty string."""
        return shard.last_node_name if shard.last_node_name in self.list_segment_nodes(shard) else ""

    def can_read_locally(self, shard: Shard) -> bool:
        """Return whether any trainer, free or not, has the shard's segments on its own node."""
        owner_names = self.list_segment_nodes(shard)
        return self._are_segments_on_nodes and not self._trainer_counts.keys().isdisjoint(owner_names)

    def select_trainer(self, shard: Shard, job: Job, now: float) -> Trainer:
        """Return a free trainer, preferably one without a penalty on the shard's home node, or else on an owner.

        If all have a penalty, a hash of the attempt id selects one. With a round-robin, each of two retried jobs could
        always get the trainer that fails it.
        """
        slot_kind, free_trainers = JOB_SLOT_KINDS[job.kind], self._get_free_trainers(job.kind)
        node_names = chain([self.get_home_node(shard)], self.list_segment_nodes(shard), free_trainers)
        if trainer := self._find_free_trainer(node_names, slot_kind, now):
            return trainer
        trainer_ids = [trainer.id for trainer in self.list_free_trainers(job.kind)]
        return self.trainers[rank_nodes(str(job.attempt_id), trainer_ids)[0]]

    def select_backup_trainer(self, shard: Shard, attempt: Attempt, now: float) -> Trainer | None:
        """Return a free trainer on another node than that of `attempt`, since a whole machine may be slow or dead."""
        late_node_name = self.trainers[attempt.trainer_id].node_name
        node_names = [name for name in self.list_segment_nodes(shard) if name != late_node_name]
        if not is_bound_by_reads(shard) or self._trainer_counts.keys().isdisjoint(node_names):
            node_names += [name for name in self._free_trainers[SlotKind.TRAINING] if name != late_node_name]
        return self._find_free_trainer(node_names, SlotKind.TRAINING, now)

    def _find_free_trainer(self, node_names: Iterable[str], slot_kind: SlotKind, now: float) -> Trainer | None:
        """Of the first node that has any without a penalty, return the one with the fewest jobs that still write."""
        for name in node_names:
            trainers = self._free_trainers[slot_kind].get(name, {}).values()
            if candidates := [trainer for trainer in trainers if now >= trainer.penalty_end_time]:
                return min(candidates, key=lambda trainer: len(trainer.ending_jobs))
        return None

    # Attempts

    def assign_job(self, shard: Shard, job: Job, trainer: Trainer, is_backup: bool = False) -> None:
        trainer.slots[JOB_SLOT_KINDS[job.kind]] = job
        self._remove_free_slot(trainer, JOB_SLOT_KINDS[job.kind])
        match job.kind:
            case "train":
                trainer.was_last_job_ingest = not shard.untrained
            case "audit":
                self.audited_shards[shard] = None
            case "rewrite":
                self.rewritten_shards[shard] = None
        (self.backup_shards if is_backup else self.open_shards)[job.attempt_id] = shard

    def get_attempt(self, attempt_id: int) -> tuple[Shard, Attempt]:
        if (shard := self.open_shards.get(attempt_id)) and shard.attempt:
            return shard, shard.attempt
        if (shard := self.backup_shards.get(attempt_id)) and shard.backup_attempt:
            return shard, shard.backup_attempt
        raise AttemptClosedError(f"the attempt is closed: {attempt_id=}")

    def holds_training_slot(self, attempt: Attempt) -> bool:
        trainer = self.trainers.get(attempt.trainer_id)
        return trainer is not None and trainer.slots.get(SlotKind.TRAINING) is attempt.job

    def list_open_attempt_ids(self) -> list[int]:
        return [*self.open_shards, *self.backup_shards]

    def record_finish(self, attempt: Attempt) -> None:
        if trainer := self.trainers.get(attempt.trainer_id):
            trainer.finished_attempt_ids.add(attempt.job.attempt_id)

    def release_slot_early(self, shard: Shard, attempt: Attempt) -> None:
        """Free the slot of a job that is still running, so that its final writes overlap the next job's first reads."""
        trainer, job = self.trainers.get(attempt.trainer_id), attempt.job
        if trainer and trainer.slots.get(SlotKind.TRAINING) is job and len(trainer.ending_jobs) < MAX_ENDING_JOBS:
            self.release_slot(attempt)
            self.audited_shards.pop(shard, None)
            trainer.ending_jobs[job.attempt_id] = job

    def release_slot(self, attempt: Attempt) -> None:
        """Take the job from its trainer. The attempt stays open, as it does while its model awaits publication."""
        if (trainer := self.trainers.get(attempt.trainer_id)) is None:
            return
        trainer.ending_jobs.pop(attempt.job.attempt_id, None)
        slot_kind = JOB_SLOT_KINDS[attempt.job.kind]
        if trainer.slots.get(slot_kind) is attempt.job:
            del trainer.slots[slot_kind]
            self._add_free_slot(trainer, slot_kind)

    def release_attempt(self, shard: Shard, attempt: Attempt) -> None:
        """Release the shard's only attempt."""
        self.release_slot(attempt)
        del self.open_shards[attempt.job.attempt_id]
        self.audited_shards.pop(shard, None)
        self.rewritten_shards.pop(shard, None)
        self._closed_shards[shard] = None

    def release_competing_attempt(self, shard: Shard, kept_attempt: Attempt, closed_attempt: Attempt) -> None:
        """Release one of the shard's two attempts."""
        self.release_slot(closed_attempt)
        for attempt in (kept_attempt, closed_attempt):
            self.open_shards.pop(attempt.job.attempt_id, None)
            self.backup_shards.pop(attempt.job.attempt_id, None)
        self.open_shards[kept_attempt.job.attempt_id] = shard

    def take_closed_shards(self) -> dict[Shard, None]:
        """Return the shards whose attempt has closed since the last call."""
        shards, self._closed_shards = self._closed_shards, {}
        return shards

    # Durations

    def record_job_duration(self, seconds: float) -> None:
        """Record the time from the assignment of an erasure job to its report."""
        self._job_durations.append(seconds)
        self._median_job_seconds = None

    def estimate_job_seconds(self, shard: Shard) -> float:
        """Return the expected duration of an erasure job. The median includes the reads, the writes and the load."""
        if self._median_job_seconds is None:
            self._median_job_seconds = statistics.median(self._job_durations)
        return max(self._median_job_seconds, shard.full_training_seconds)
