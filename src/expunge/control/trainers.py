"""The live trainers, and which of their slots hold which job."""

import enum
import math
from dataclasses import dataclass, field

from expunge.control.replicas import rank_nodes, select_owners
from expunge.control.state import Attempt, Shard
from expunge.errors import AttemptClosedError
from expunge.formats import get_shard_group
from expunge.protocol import MAX_ENDING_JOBS, Job, JobKind, PollJobs

TRAINER_TIMEOUT_SECONDS = 3
# A trainer whose job failed is chosen last for this long. One that fails every job is otherwise always free.
FAILURE_PENALTY_SECONDS = 10


class SlotKind(enum.IntEnum):
    """A trainer has one slot of each kind, so that a purge never waits for a long retrain."""

    # Train and audit jobs, which need a core.
    TRAINING = enum.auto()
    # Rewrite jobs, which mostly wait for the disks.
    REWRITE = enum.auto()


JOB_SLOT_KINDS: dict[JobKind, SlotKind] = {
    "train": SlotKind.TRAINING,
    "audit": SlotKind.TRAINING,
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
    was_last_job_fresh: bool = False
    # By attempt id, the jobs that have left their slot and are not yet reported.
    ending_jobs: dict[int, Job] = field(default_factory=dict)

    def list_jobs(self) -> list[Job]:
        return [*self.ending_jobs.values(), *self.slots.values()]


class TrainerPool:
    def __init__(self) -> None:
        self.trainers: dict[str, Trainer] = {}
        self._node_names: frozenset[str] = frozenset()
        # The shards that have an open attempt, by attempt id.
        self.open_shards: dict[int, Shard] = {}
        # Ordered sets: the shards whose audit holds a slot, and those whose attempt has closed.
        self.audited_shards: dict[Shard, None] = {}
        self._closed_shards: dict[Shard, None] = {}
        self._busy_slot_counts = dict.fromkeys(SlotKind, 0)

    def record_poll(self, request: PollJobs, now: float) -> None:
        if request.trainer_id not in self.trainers:
            self.trainers[request.trainer_id] = Trainer(request.trainer_id, request.node_name, now)
            self._node_names |= {request.node_name}
        self.trainers[request.trainer_id].contact_time = now

    def count_free_slots(self, kind: JobKind) -> int:
        return len(self.trainers) - self._busy_slot_counts[JOB_SLOT_KINDS[kind]]

    def list_free_trainers(self, kind: JobKind) -> list[Trainer]:
        slot_kind = JOB_SLOT_KINDS[kind]
        return [trainer for trainer in self.trainers.values() if slot_kind not in trainer.slots]

    def list_free_nodes(self, kind: JobKind) -> set[str]:
        return {trainer.node_name for trainer in self.list_free_trainers(kind)}

    def list_segment_nodes(self, shard: Shard) -> tuple[str, ...]:
        """Return the nodes that own the shard's segments, assuming that every member has a live trainer."""
        return select_owners(get_shard_group(shard.record.index), self._node_names)

    def get_preferred_node(self, shard: Shard) -> str:
        """Return the node that has both the shard's last checkpoints and its segments, or an empty string."""
        return shard.last_node_name if shard.last_node_name in self.list_segment_nodes(shard) else ""

    def assign_job(self, shard: Shard, job: Job, now: float) -> Trainer:
        """Assign `job` to a free trainer, preferably on a node that holds the shard's checkpoints or segments."""
        # Of a node's free trainers, the dictionary keeps the last: the one with the fewest jobs that are still writing.
        candidates = sorted(self._list_candidates(job, now), key=lambda trainer: -len(trainer.ending_jobs))
        free_trainers = {trainer.node_name: trainer for trainer in candidates}
        node_name = self.get_preferred_node(shard)
        if node_name not in free_trainers:
            node_name = rank_nodes(get_shard_group(shard.record.index), list(free_trainers))[0]
        trainer = free_trainers[node_name]
        trainer.slots[JOB_SLOT_KINDS[job.kind]] = job
        self._busy_slot_counts[JOB_SLOT_KINDS[job.kind]] += 1
        if job.kind == "train":
            trainer.was_last_job_fresh = not shard.untrained
        elif job.kind == "audit":
            self.audited_shards[shard] = None
        self.open_shards[job.attempt_id] = shard
        return trainer

    def _list_candidates(self, job: Job, now: float) -> list[Trainer]:
        """Return the free trainers without a penalty or, if all have one, one that a hash of the attempt id selects.

        With a round-robin in place of the hash, each of two retried jobs could always get the trainer that fails it.
        """
        trainers = self.list_free_trainers(job.kind)
        candidates = [trainer for trainer in trainers if now >= trainer.penalty_end_time]
        return candidates or [self.trainers[rank_nodes(str(job.attempt_id), [trainer.id for trainer in trainers])[0]]]

    def get_attempt(self, attempt_id: int) -> tuple[Shard, Attempt]:
        shard = self.open_shards.get(attempt_id)
        if shard is None or shard.attempt is None:
            raise AttemptClosedError(f"the attempt is closed: {attempt_id=}")
        return shard, shard.attempt

    def penalize_trainer(self, trainer_id: str, now: float, seconds: float = FAILURE_PENALTY_SECONDS) -> None:
        if trainer := self.trainers.get(trainer_id):
            trainer.penalty_end_time = max(trainer.penalty_end_time, now + seconds)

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
            self._busy_slot_counts[slot_kind] -= 1

    def release_attempt(self, shard: Shard, attempt: Attempt) -> None:
        self.release_slot(attempt)
        del self.open_shards[attempt.job.attempt_id]
        self.audited_shards.pop(shard, None)
        self._closed_shards[shard] = None

    def take_closed_shards(self) -> dict[Shard, None]:
        """Return the shards whose attempt has closed since the last call."""
        shards, self._closed_shards = self._closed_shards, {}
        return shards

    def list_timed_out_trainers(self, now: float) -> list[Trainer]:
        return [trainer for trainer in self.trainers.values() if now - trainer.contact_time > TRAINER_TIMEOUT_SECONDS]

    def remove_trainer(self, trainer: Trainer) -> None:
        """The caller has closed the attempts of the trainer's jobs."""
        del self.trainers[trainer.id]
        self._node_names = frozenset(other.node_name for other in self.trainers.values())
