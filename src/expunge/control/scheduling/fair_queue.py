"""A weighted fair queue over the time of one kind of slot. It knows nothing of a job but its class.

1. A free slot goes to the class with the lowest rank. That costs the class nothing.
2. A class that has yielded to lower ranks for its `due_seconds` is *due*. It then earns `weight` slot-seconds for each
   second and slot, and while it has credit it goes before every rank. Such a job is *reserved*: it spends the credit,
   and is never preempted. So every class finishes jobs under any load (P7, P8).
3. A class that has waited for its `due_seconds` preempts the other jobs of the preemptible classes of higher ranks.
4. A reserved job keeps the last slot from a lower rank for MAX_YIELD_SECONDS at most, and then runs beside that rank's
   jobs. A preemption would keep a long slice from ever finishing, and the leader cannot tell that from a hang.

The shares are of the slots that can train the promoted ensemble, since the others cannot return a voter (P4).

The cost of a call depends on the classes, the free slots and the preempted jobs, and not on the waiting shards.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from expunge.catalog import EnsembleDefinition
from expunge.control import scheduler
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduler import JobPriority
from expunge.control.scheduling.job_classes import ClusterConditions, JobClass
from expunge.control.scheduling.waiting_shards import WaitingShards, create_arrival_priority
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Shard
from expunge.control.state.shard_table import ShardTable
from expunge.protocol import JobKind


@dataclass(slots=True, eq=False)
class Flow:
    """The jobs of one class."""

    job_class: JobClass
    # The shards that are ready for such a job. Those that have no other job are also in `waiting`.
    waiting: WaitingShards
    backlog: dict[Shard, JobPriority] = field(default_factory=dict)
    # The jobs that occupy a slot, oldest first, with the priorities that they had in the queue.
    running: dict[Attempt, tuple[Shard, JobPriority]] = field(default_factory=dict)
    reserved_count: int = 0
    # The ready shards that wait outside the queue for a suitable slot (`resource_waits.py`).
    held_count: int = 0
    # The class's weight as a number of slots.
    slot_share: float = 0
    # Infinite while the class has not yielded.
    due_time: float = math.inf
    credit_seconds: float = 0
    # Since it yielded, a reserved job or its last job has ended.
    is_served: bool = False
    last_start_number: int = 0

    @property
    def has_ready_shards(self) -> bool:
        return bool(self.backlog or self.held_count)


class FairQueue:
    def __init__(
        self,
        job_classes: Iterable[JobClass],
        conditions: ClusterConditions,
        shards: ShardTable,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        start_job: Callable[[Shard, JobClass], Attempt | None],
    ) -> None:
        """`start_job` is called while a slot is free. It returns None if the shard is no longer ready."""
        self._conditions = conditions
        self._shards = shards
        self._trainers = trainers
        self._transitions = transitions
        self._start_job = start_job
        self.flows = {job_class: Flow(job_class, WaitingShards(trainers)) for job_class in job_classes}
        self._running_flows: dict[Attempt, Flow] = {}
        # The jobs that yield to a wave, have announced their end and still write.
        self._ending_jobs: dict[Attempt, Shard] = {}
        # For rule 4: the reserved jobs that have left their slot, and when a preemptible job was last reserved.
        self.overcommitted_jobs: dict[Attempt, Shard] = {}
        self._reservation_time = -math.inf
        # After a preemption by a delayed class, the preemptible jobs are limited until this time, so as not to thrash.
        self._preemptible_limit, self._limit_end_time = 0, -math.inf
        self._start_numbers = itertools.count(1)
        self._now = -math.inf

    # Shards and jobs

    def add_shard(self, shard: Shard, job_class: JobClass) -> None:
        """Record that `shard` is ready. It keeps its position while it has a job of another kind."""
        flow, now = self.flows[job_class], self._conditions.now
        if job_class.get_priority is not None:
            flow.backlog[shard] = job_class.get_priority(shard, self._conditions)
        elif shard not in flow.backlog:
            flow.backlog[shard] = create_arrival_priority(shard, now)
        if shard.attempt is None:
            flow.waiting.add_shard(shard, flow.backlog[shard], now)
        else:
            flow.waiting.remove_shard(shard)

    def remove_shard(self, shard: Shard, job_class: JobClass) -> None:
        if (flow := self.flows[job_class]).backlog.pop(shard, None) is not None:
            flow.waiting.remove_shard(shard)

    def record_start(self, shard: Shard, kind: JobKind) -> None:
        """`shard` has started a job of `kind`. It keeps its position only in the classes of other kinds."""
        for flow in self.flows.values():
            if shard in flow.backlog:
                flow.waiting.remove_shard(shard)
                if flow.job_class.kind == kind:
                    del flow.backlog[shard]

    def add_running_job(self, shard: Shard, attempt: Attempt, job_class: JobClass, priority: JobPriority) -> None:
        flow = self._running_flows[attempt] = self.flows[job_class]
        flow.running[attempt] = shard, priority
        flow.reserved_count += attempt.is_reserved

    def clear_jobs(self) -> None:
        """Forget all shards and jobs, whose classes may have changed. The classes keep their credit."""
        self._running_flows.clear()
        self._ending_jobs.clear()
        for flow in self.flows.values():
            flow.waiting, flow.running = WaitingShards(self._trainers), {}
            flow.reserved_count = flow.held_count = 0
            flow.backlog.clear()

    def release_job(self, attempt: Attempt) -> None:
        """`attempt` has left its slot, or has ended after it had left."""
        self._ending_jobs.pop(attempt, None)
        shard = self.overcommitted_jobs.get(attempt)
        if shard is not None and shard.attempt is attempt and attempt.result is None:
            return
        self.overcommitted_jobs.pop(attempt, None)
        if (flow := self._running_flows.get(attempt)) is None:
            return
        shard, _ = self._remove_running_job(flow, attempt)
        flow.is_served |= attempt.is_reserved or not (flow.has_ready_shards or flow.running)
        self._preemptible_limit += flow.job_class.is_preemptible
        is_ending = shard.attempt is attempt and attempt.result is None
        if is_ending and flow.job_class.is_preemptible and flow.job_class.yields_to_wave and not attempt.is_reserved:
            self._ending_jobs[attempt] = shard

    def requeue_job(self, attempt: Attempt) -> None:
        """The caller cancels `attempt` for a lower rank. Its shard returns to its position."""
        if flow := self._running_flows.get(attempt):
            shard, flow.backlog[shard] = self._remove_running_job(flow, attempt)
            self._record_yield(flow)

    def _remove_running_job(self, flow: Flow, attempt: Attempt) -> tuple[Shard, JobPriority]:
        del self._running_flows[attempt]
        flow.reserved_count -= attempt.is_reserved
        return flow.running.pop(attempt)

    # Credit

    def _get_promoted_ensemble(self) -> EnsembleDefinition:
        return self._shards.ensembles[self._shards.catalog.promoted_id]

    def _count_shared_slots(self, kind: JobKind) -> int:
        slot_count = self._trainers.count_slots(kind)
        if kind == "rewrite":
            return slot_count
        return min(slot_count, self._trainers.count_eligible_slots("train", self._get_promoted_ensemble()))

    def advance_time(self) -> None:
        """Call this first in an iteration, while the flows still describe the time since the last one."""
        last_time, self._now = self._now, self._conditions.now
        for flow in self.flows.values():
            if self._now > flow.due_time:
                elapsed_seconds = self._now - max(last_time, flow.due_time)
                flow.credit_seconds += elapsed_seconds * (flow.slot_share - flow.reserved_count)
                if not flow.has_ready_shards and len(flow.running) == flow.reserved_count:
                    flow.credit_seconds = min(flow.credit_seconds, 0)

    def _record_yield(self, flow: Flow) -> None:
        if flow.due_time == math.inf:
            due_seconds = flow.job_class.due_seconds
            if flow.job_class.is_preemptible and self._count_shared_slots(flow.job_class.kind) == 1:
                due_seconds = max(due_seconds, scheduler.MAX_YIELD_SECONDS)
            flow.due_time, flow.is_served = self._conditions.now + due_seconds, False

    def _update_due_times(self, flows: list[Flow], first_start_number: int) -> None:
        """A class that is served and delays nobody loses its credit or its debt, and is no longer due."""
        contended_rank = started_rank = math.inf
        for flow in flows:
            if (flow.waiting or flow.held_count) and self._count_allowed_starts(flow) > 0:
                contended_rank = min(contended_rank, flow.job_class.rank)
            if flow.last_start_number > first_start_number:
                started_rank = min(started_rank, flow.job_class.rank)
        for flow in self.flows.values():
            rank, is_held = flow.job_class.rank, flow.job_class.yields_to_wave and self._conditions.is_wave_running
            is_contended = is_held or contended_rank < rank or len(flow.backlog) > len(flow.waiting)
            if flow.is_served and not is_contended:
                flow.due_time, flow.credit_seconds, flow.is_served = math.inf, 0, False
            is_below_share = flow.has_ready_shards and len(flow.running) < flow.slot_share
            if is_below_share and (is_contended or started_rank < rank):
                self._record_yield(flow)

    # Starting jobs

    def _list_active_flows(self) -> list[Flow]:
        return [flow for flow in self.flows.values() if flow.has_ready_shards or flow.running]

    def start_jobs(self) -> None:
        flows = self._list_active_flows()
        first_start_number = next(self._start_numbers)
        total_weight = max(1, sum(flow.job_class.weight for flow in flows))
        for flow in flows:
            flow.slot_share = flow.job_class.weight / total_weight * self._count_shared_slots(flow.job_class.kind)
            if flow.job_class.rank and not flow.job_class.due_seconds:
                self._record_yield(flow)
        due_flows = [flow for flow in flows if self._now >= flow.due_time and flow.credit_seconds >= 0]
        for flow in sorted(due_flows, key=lambda flow: flow.credit_seconds / flow.job_class.weight, reverse=True):
            self._start_reserved_jobs(flow, flows)
        blocking_rank = math.inf
        for flow in sorted(flows, key=lambda flow: (flow.job_class.rank, flow.last_start_number)):
            if not flow.waiting or (flow.job_class.is_preemptible and flow.job_class.rank > blocking_rank):
                continue
            if (max_count := self._count_unreserved_starts(flow, flows)) <= 0:
                continue
            may_preempt = self._now >= flow.waiting.get_first_queue_time() + flow.job_class.due_seconds
            if may_preempt:
                self.preempt_jobs(flow.job_class, min(max_count, len(flow.waiting)))
            if len(self._start_waiting_jobs(flow, max_count)) < max_count and flow.waiting and may_preempt:
                blocking_rank = min(blocking_rank, flow.job_class.rank)  # It waits for a slot beside its data.
        self._update_due_times(flows, first_start_number)

    def _count_allowed_starts(self, flow: Flow) -> float:
        slot_count = self._trainers.count_slots(flow.job_class.kind)
        return flow.job_class.count_allowed_starts(self._conditions, slot_count, len(flow.running))

    def _count_unreserved_starts(self, flow: Flow, flows: list[Flow]) -> float:
        job_class, max_count = flow.job_class, self._count_allowed_starts(flow)
        if job_class.yields_to_wave and self._conditions.is_wave_running:
            return 0
        if job_class.yields_to_wave and self._conditions.is_purge_waiting:
            slot_count = math.ceil(flow.slot_share) if job_class.is_preemptible else 0
            max_count = min(max_count, slot_count - len(flow.running))
        if not job_class.is_preemptible:
            return max_count
        # An overcommitted job still counts, so that no job of its ensemble waits behind it in its trainer.
        limit = len(self._trainers.trainers)
        if job_class.yields_to_wave and self._now < self._limit_end_time:
            limit = min(limit, self._preemptible_limit)
        return min(max_count, limit - _count_preemptible_jobs(flows))

    def _count_reservable_slots(self, flows: list[Flow]) -> int:
        """Return the slots that the preemptible classes may reserve together. One remains for the lowest rank."""
        slot_share = sum(flow.slot_share for flow in flows if flow.job_class.is_preemptible)
        return min(math.ceil(slot_share), self._count_shared_slots("train") - 1)

    def _start_reserved_jobs(self, flow: Flow, flows: list[Flow]) -> None:
        job_class = flow.job_class
        if job_class.is_preemptible:
            reserved_count = sum(item.reserved_count for item in flows if item.job_class.is_preemptible)
            free_count = max(1, self._count_reservable_slots(flows)) - reserved_count
            max_count = min(math.ceil(flow.slot_share) - flow.reserved_count, free_count)
            is_suspended = job_class.count_allowed_starts(self._conditions, 1, 0) <= 0
            if max_count <= 0 or is_suspended:
                return
            attempts = list(itertools.islice((item for item in flow.running if not item.is_reserved), max_count))
            max_count -= len(attempts)
        elif flow.waiting and self._trainers.count_free_slots(job_class.kind):
            attempts, max_count = [], self._count_affordable_jobs(flow)
        else:
            return
        for attempt in attempts + self._start_waiting_jobs(flow, min(max_count, self._count_allowed_starts(flow))):
            attempt.is_reserved = True
            flow.reserved_count += 1
            if job_class.is_preemptible:
                self._reservation_time = self._now
            elif job_class.kind == "train":
                self._trainers.trainers[attempt.trainer_id].was_last_job_reserved = True

    def _count_affordable_jobs(self, flow: Flow) -> int:
        """Return how many jobs of about one slice the credit pays for.

        Many slots take one each, and none takes two in a row: a slot that kept running them would add a round of
        retrains to a wave.
        """
        shard, kind = flow.waiting.get_first_shard(), flow.job_class.kind
        job_seconds = max(
            scheduler.JOB_OVERHEAD_SECONDS, shard.full_training_seconds / max(1, shard.record.slice_count)
        )
        job_count = math.ceil(flow.credit_seconds / job_seconds) - flow.reserved_count
        if kind != "train" or job_count <= 0:
            return job_count
        trainers = (item for item in self._trainers.iterate_free_trainers(kind) if not item.was_last_job_reserved)
        return len(list(itertools.islice(trainers, min(job_count, len(flow.waiting)))))

    def _start_waiting_jobs(self, flow: Flow, max_count: float) -> list[Attempt]:
        job_class, attempts = flow.job_class, list[Attempt]()
        while flow.waiting and len(attempts) < max_count and self._trainers.count_free_slots(job_class.kind):
            if (shard := flow.waiting.take_shard(self._trainers.get_node_loads(job_class.kind), self._now)) is None:
                break
            priority = flow.backlog.pop(shard)
            if attempt := self._start_job(shard, job_class):
                self.add_running_job(shard, attempt, job_class, priority)
                flow.last_start_number = next(self._start_numbers)
                attempts.append(attempt)
        return attempts

    # Preemption

    def cancel_new_retrains(self, job_class: JobClass, slot_count: int) -> None:
        """Free up to `slot_count` slots, by cancelling jobs of `job_class` that have only just started."""
        for attempt, (shard, _) in reversed(list(self.flows[job_class].running.items())):
            if self._count_usable_slots(job_class) >= slot_count:
                return
            is_running = shard.attempt is attempt and attempt.result is None
            if is_running and scheduler.may_yield_to_resumed_retrain(shard, attempt, self._now):
                self._transitions.close_attempt(shard)

    def _count_usable_slots(self, job_class: JobClass) -> int:
        """The jobs of rank 0 are those of the promoted ensemble."""
        if job_class.rank:
            return self._trainers.count_free_slots(job_class.kind)
        return self._trainers.count_eligible_slots(job_class.kind, self._get_promoted_ensemble(), must_be_free=True)

    def _is_in_shared_slot(self, attempt: Attempt) -> bool:
        return self._trainers.is_in_eligible_slot(attempt, self._get_promoted_ensemble())

    def preempt_jobs(self, job_class: JobClass, slot_count: float) -> None:
        """Free up to `slot_count` slots for `job_class`. A class with a delay leaves the others their share."""
        if self._count_usable_slots(job_class) >= slot_count:
            return
        flows = self._list_active_flows()
        kept_count = self._count_reservable_slots(flows) if job_class.due_seconds else 0
        for shard, attempt in self._iterate_preemptible_jobs(job_class.rank, flows):
            if self._count_usable_slots(job_class) >= slot_count or _count_preemptible_jobs(flows) <= kept_count:
                break
            if not job_class.rank and not self._is_in_shared_slot(attempt):
                continue
            self.requeue_job(attempt)
            self._transitions.close_attempt(shard)
            if job_class.due_seconds:
                self._preemptible_limit = _count_preemptible_jobs(flows)
                self._limit_end_time = self._now + scheduler.MAX_YIELD_SECONDS
        if not job_class.rank and self._count_usable_slots(job_class) < slot_count:
            while self._ending_jobs:  # Their queued writes would share the disks with the wave.
                self._transitions.close_attempt(self._ending_jobs.popitem()[1])
        if self._now >= self._reservation_time + scheduler.MAX_YIELD_SECONDS:
            self._overcommit_slots(job_class.rank, flows)

    def _iterate_preemptible_jobs(self, rank: int, flows: list[Flow]) -> Iterator[tuple[Shard, Attempt]]:
        """Yield the jobs of the highest rank first, and of those the newest, which loses the least work."""
        jobs = [
            (flow.job_class.rank, attempt.job.attempt_id, shard, attempt)
            for flow in flows
            if flow.job_class.is_preemptible and flow.job_class.rank > rank and len(flow.running) > flow.reserved_count
            for attempt, (shard, _) in flow.running.items()
            if not attempt.is_reserved
        ]
        return ((shard, attempt) for _, _, shard, attempt in sorted(jobs, key=lambda job: job[:2], reverse=True))

    def _overcommit_slots(self, rank: int, flows: list[Flow]) -> None:
        """Rule 4. The jobs can hold every slot if there is only one, or if the other trainers have left."""
        if _count_preemptible_jobs(flows) < (slot_count := self._count_shared_slots("train")):
            return
        shards = {
            attempt: shard
            for flow in flows
            if flow.job_class.is_preemptible and flow.job_class.rank > rank
            for attempt, (shard, _) in flow.running.items()
            if self._is_in_shared_slot(attempt)
        }
        for attempt, shard in shards.items() if len(shards) >= slot_count else ():
            if attempt not in self.overcommitted_jobs:
                self.overcommitted_jobs[attempt] = shard
                self._trainers.release_slot_early(attempt)


def _count_preemptible_jobs(flows: list[Flow]) -> int:
    return sum(len(flow.running) for flow in flows if flow.job_class.is_preemptible)
