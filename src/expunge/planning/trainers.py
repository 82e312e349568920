"""Simulated trainers. They keep the length of each shard's valid checkpoint prefix, and turn jobs into durations."""

import heapq
import math
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from expunge import formats, protocol
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import ShardRecord, get_shard_key
from expunge.planning.workload import Population

# The time to read, write and commit objects, besides the model's own time.
JOB_OVERHEAD_SECONDS = 0.05
SLICE_OVERHEAD_SECONDS = 0.002
# What a trainer and its store spend on a record besides those (journal/decisions/plan-calibration.md).
RECORD_OVERHEAD_SECONDS = 0.25e-6
# The simulation stores no objects, so every reference is this one.
REFERENCE = formats.ObjectReference("", 0, b"")


@dataclass(slots=True)
class SimulatedShard:
    # The checkpoints of the slices before this one are valid for the last job that started.
    valid_slice_count: int
    # The sequence and the first slice of each erasure that no job has read.
    unread_erasures: deque[tuple[int, int]] = field(default_factory=deque)
    has_unread_records: bool = False


@dataclass(slots=True)
class RunningJob:
    job: protocol.Job
    trainer_id: str
    # Infinite while it waits in its trainer's pipeline.
    start_time: float


class SimulatedTrainers:
    def __init__(self, population: Population) -> None:
        self._population = population
        self._slice_count = population.layout.slice_count
        workload, layout = population.workload, population.layout
        # A paced slice's time includes the reads.
        record_count = workload.record_count if layout.node_count and not workload.is_paced else 0
        self._slice_time_factor = 1 + record_count * RECORD_OVERHEAD_SECONDS / workload.training_seconds
        self._finish_times: list[tuple[float, int]] = []
        self._last_attempt_id = 0
        # By trainer id and attempt id, the durations of its pipelined jobs. Only the first one computes.
        self._pipelines: defaultdict[str, dict[int, float]] = defaultdict(dict)
        self.shards = [SimulatedShard(self._slice_count) for _ in population.shard_costs]
        trainer_ids = map(str, range(population.layout.slot_count))
        self.polls = {trainer_id: protocol.PollJobs(trainer_id, "node", []) for trainer_id in trainer_ids}
        self.running_jobs: dict[int, RunningJob] = {}
        self.cancelled_job_count = self.finished_job_count = 0

    def create_trained_state(self) -> dict[str, bytes]:
        """Return the stored control state of a settled cluster."""
        records = [
            ShardRecord(
                index,
                REFERENCE,
                formats.ModelReference(REFERENCE, b"", 0, 0, 1),
                record_count=1,
                slice_count=self._slice_count - cost.first_slice,
                full_training_seconds=self._population.get_retrain_seconds(index),
            )
            for index, cost in enumerate(self._population.shard_costs)
            if cost.first_slice < self._slice_count
        ]
        return {get_shard_key(record.index): msgspec.msgpack.encode(record) for record in records}

    def get_next_finish_time(self) -> float:
        while self._finish_times and self._finish_times[0][1] not in self.running_jobs:
            heapq.heappop(self._finish_times)
        return self._finish_times[0][0] if self._finish_times else math.inf

    def finish_jobs(self, machine: ControlMachine, now: float) -> Iterator[protocol.FinishShardJob]:
        """Yield the reports of the jobs that have finished by `now`."""
        while self.get_next_finish_time() <= now:
            finish_time, attempt_id = heapq.heappop(self._finish_times)
            # The overheads of pipelined jobs overlap.
            running = self._remove_job(attempt_id, finish_time - JOB_OVERHEAD_SECONDS)
            job, snapshot = running.job, running.job.snapshot
            if job.kind == "rewrite":
                yield protocol.FinishShardJob(
                    job.attempt_id, snapshot.ledger_head, REFERENCE, 1, has_erased_records=False
                )
                continue
            self.finished_job_count += 1
            trained_slice_count = self._slice_count - self.shards[snapshot.shard_index].valid_slice_count
            self.shards[snapshot.shard_index].valid_slice_count = self._slice_count
            shard = machine.shards[snapshot.shard_index]
            yield protocol.FinishShardJob(
                job.attempt_id,
                snapshot.ledger_head,
                REFERENCE,
                record_count=1,
                has_erased_records=bool(shard.unclean) and shard.unclean[0].sequence <= snapshot.erasure_sequence,
                model=formats.ModelReference(REFERENCE, b"", snapshot.erasure_sequence, snapshot.batch_number, 1),
                slice_count=shard.record.slice_count,
                trained_slice_count=trained_slice_count,
            )

    def follow_assignments(self, machine: ControlMachine) -> None:
        """Cancel the jobs whose attempts `machine` has closed, and start those that it has opened."""
        open_shards = machine.trainers.open_shards
        for attempt_id in sorted(self.running_jobs.keys() - open_shards.keys()):
            self._cancel_job(attempt_id, machine.now)
        if machine.header.reserved_attempt_id == self._last_attempt_id:
            return
        for attempt_id in range(self._last_attempt_id + 1, machine.header.reserved_attempt_id + 1):
            attempt = open_shards[attempt_id].attempt if attempt_id in open_shards else None
            if attempt is not None and attempt.trainer_id in self.polls:
                self.running_jobs[attempt_id] = RunningJob(attempt.job, attempt.trainer_id, math.inf)
                job_seconds, pipeline = self._start_job(attempt.job), self._pipelines[attempt.trainer_id]
                if not attempt.job.is_pipelined or not pipeline:
                    self._schedule_finish(attempt_id, machine.now, job_seconds)
                if attempt.job.is_pipelined:
                    pipeline[attempt_id] = job_seconds
        self._last_attempt_id = machine.header.reserved_attempt_id

    def kill_trainer(self, trainer_id: str, now: float) -> None:
        del self.polls[trainer_id]
        for attempt_id in [key for key, running in self.running_jobs.items() if running.trainer_id == trainer_id]:
            self._cancel_job(attempt_id, now)

    def _start_job(self, job: protocol.Job) -> float:
        """Return the duration of `job`."""
        shard_index = job.snapshot.shard_index
        if job.kind == "rewrite":
            return JOB_OVERHEAD_SECONDS + self._slice_count * SLICE_OVERHEAD_SECONDS
        shard = self.shards[shard_index]
        while shard.unread_erasures and shard.unread_erasures[0][0] <= job.snapshot.erasure_sequence:
            shard.valid_slice_count = min(shard.valid_slice_count, shard.unread_erasures.popleft()[1])
        if shard.has_unread_records:
            shard.valid_slice_count = min(shard.valid_slice_count, self._slice_count - 1)
            shard.has_unread_records = False
        shard.valid_slice_count = max(shard.valid_slice_count, self._population.shard_costs[shard_index].first_slice)
        trained_count = self._slice_count - shard.valid_slice_count
        return JOB_OVERHEAD_SECONDS + trained_count * self._get_slice_seconds(shard_index)

    def _cancel_job(self, attempt_id: int, now: float) -> None:
        """The next job resumes from the last slice that this one finished."""
        running = self._remove_job(attempt_id, now)
        if running.job.kind == "train":
            self.cancelled_job_count += 1
            shard_index = running.job.snapshot.shard_index
            training_seconds = max(0, now - running.start_time - JOB_OVERHEAD_SECONDS)
            trained_count = int(training_seconds / self._get_slice_seconds(shard_index))
            shard = self.shards[shard_index]
            shard.valid_slice_count = min(shard.valid_slice_count + trained_count, self._slice_count - 1)

    def _schedule_finish(self, attempt_id: int, start_time: float, job_seconds: float) -> None:
        self.running_jobs[attempt_id].start_time = start_time
        heapq.heappush(self._finish_times, (start_time + job_seconds, attempt_id))

    def _remove_job(self, attempt_id: int, next_start_time: float) -> RunningJob:
        """If the job was the first of a pipeline, the next one starts at `next_start_time`."""
        running = self.running_jobs.pop(attempt_id)
        pipeline = self._pipelines[running.trainer_id]
        if pipeline.pop(attempt_id, None) is not None and pipeline and running.start_time < math.inf:
            next_attempt_id, job_seconds = next(iter(pipeline.items()))
            self._schedule_finish(next_attempt_id, next_start_time, job_seconds)
        return running

    def _get_slice_seconds(self, shard_index: int) -> float:
        return (
            self._population.shard_costs[shard_index].slice_seconds * self._slice_time_factor + SLICE_OVERHEAD_SECONDS
        )
