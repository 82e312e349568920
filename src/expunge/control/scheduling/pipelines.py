"""Gives a trainer several of a wave's short retrains at once. It computes one at a time.

Otherwise its core would be idle during each job's reads and durable writes, and until the leader's next commit. A
trainer holds no more jobs than it should finish by the end of the wave, at the speed of its node. If it falls behind,
its queued jobs move to the trainers that would finish them sooner (journal/decisions/balanced-pipelines.md).

No job of an iteration is sent before its end. So the pipelines fill over several, and the first jobs run meanwhile.
"""

import heapq
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from expunge.catalog import is_plug_in
from expunge.control import scheduler
from expunge.control.nodes.trainers import SlotKind, Trainer, TrainerPool
from expunge.control.scheduling.job_intervals import JobIntervals
from expunge.control.state.entities import Attempt, Shard
from expunge.protocol import Job

# A trainer's queued jobs last this multiple of the latency, which outlasts the longer commits too.
DEPTH_LATENCY_FACTOR = 2.5
# A job moves only if it would wait for this multiple of the latency. It may otherwise start before its cancellation.
MOVE_LATENCY_FACTOR = 1.5
# The tolerance of the estimated ends of a trainer's jobs and of the wave, as a share of the mean interval.
TOLERANCE_SHARE = 0.5
# Away from its checkpoints, a job that trains only its last slices takes up to this much longer.
REMOTE_CHECKPOINT_SECONDS = 0.3


@dataclass(slots=True)
class _Pipeline:
    trainer: Trainer
    # The trainer's last result, or the assignment of its first job.
    progress_time: float
    # Oldest first. All attempts but the first have an infinite `queue_seconds`, so they are never late.
    shards: dict[Attempt, Shard] = field(default_factory=dict)


class JobPipelines:
    def __init__(self, trainers: TrainerPool, min_start_limit: int) -> None:
        """An iteration frees slots for `min_start_limit` jobs, or for twice as many as the last one has started."""
        self._trainers = trainers
        self._min_start_limit = self._start_limit = min_start_limit
        self._start_count = 0
        self._now = -math.inf
        # An ordered set of the trainers that have room for another job, and get it in a later iteration.
        self._deferred_trainer_ids: dict[str, None] = {}
        # By trainer id. No pipeline is empty.
        self._pipelines: dict[str, _Pipeline] = {}
        self._job_count = 0
        self._intervals = JobIntervals(0, 0)
        # The share of its shard's slices that the last pipelined job has trained. It is low for new accounts.
        self._slice_share = 1.0

    def advance_time(self, now: float) -> None:
        self._now = now
        for shard in self._trainers.take_adopted_shards():
            if (attempt := shard.attempt) and attempt.is_adopted and attempt.result is None:
                self.record_start(shard, attempt, 0)

    def start_iteration(self, waiting_count: int) -> None:
        """`waiting_count` retrains wait for a slot, here and in the methods below."""
        self._start_limit, self._start_count = max(self._min_start_limit, 2 * self._start_count), 0
        trainer_ids, self._deferred_trainer_ids = self._deferred_trainer_ids, {}
        for pipeline in filter(None, map(self._pipelines.get, trainer_ids)):
            self._release_slot(pipeline, waiting_count)

    def should_pipeline_job(self, shard: Shard, job: Job, waiting_count: int) -> bool:
        """The job of an individual erasure waits behind none."""
        if job.kind != "train" or not shard.is_in_wave:
            return False
        return scheduler.is_shorter_than_dispatch(shard) or (
            waiting_count > 0
            and shard.is_promoted
            and not shard.has_individual_erasure
            and 0 < shard.full_training_seconds < scheduler.BURST_GAP_SECONDS
            and not is_plug_in(job.ensemble.specification)
        )

    def record_start(self, shard: Shard, attempt: Attempt, waiting_count: int) -> None:
        if not attempt.job.is_pipelined:
            return
        if not self._job_count:
            self._intervals = JobIntervals(shard.full_training_seconds, len(self._trainers.trainers))
        if pipeline := self._pipelines.get(attempt.trainer_id):
            attempt.queue_seconds = math.inf
        else:
            trainer = self._trainers.trainers[attempt.trainer_id]
            pipeline = self._pipelines[trainer.id] = _Pipeline(trainer, self._now)
        pipeline.shards[attempt] = shard
        self._job_count += 1
        self._start_count += 1
        self._release_slot(pipeline, waiting_count)

    def record_release(self, attempt: Attempt, waiting_count: int) -> None:
        """`attempt` has left its slot or has ended, so its trainer may have room for another job."""
        if (pipeline := self._pipelines.get(attempt.trainer_id)) is None:
            return
        if attempt in pipeline.shards and not pipeline.trainer.has_job(attempt.job):
            del pipeline.shards[attempt]
            self._job_count -= 1
            if attempt.result is not None:
                self._record_result(pipeline, attempt)
            if not pipeline.shards:
                del self._pipelines[attempt.trainer_id]
                return
            first_attempt = next(iter(pipeline.shards))
            first_attempt.queue_seconds = max(0, pipeline.progress_time - first_attempt.start_time)
        self._release_slot(pipeline, waiting_count)

    def _record_result(self, pipeline: _Pipeline, attempt: Attempt) -> None:
        if attempt.queue_seconds:
            self._intervals.record_interval(pipeline.trainer.node_name, self._now - pipeline.progress_time)
        elif not attempt.is_adopted:
            self._intervals.record_duration(self._now - attempt.start_time)
        pipeline.progress_time = self._now
        if attempt.result is not None and attempt.result.slice_count:
            self._slice_share = attempt.result.trained_slice_count / attempt.result.slice_count

    # Depth

    def _release_slot(self, pipeline: _Pipeline, waiting_count: int) -> None:
        if not waiting_count:
            return
        attempt, shard = next(reversed(pipeline.shards.items()))
        if pipeline.trainer.slots.get(SlotKind.TRAINING) is not attempt.job:
            return
        if not self._has_room(pipeline, waiting_count) and not scheduler.is_shorter_than_dispatch(shard):
            return
        if self._start_count + self._trainers.count_free_slots("train") < self._start_limit:
            self._trainers.release_slot_early(attempt)
        else:
            self._deferred_trainer_ids[attempt.trainer_id] = None

    def _has_room(self, pipeline: _Pipeline, waiting_count: int) -> bool:
        intervals, job_count = self._intervals, len(pipeline.shards)
        job_seconds = intervals.get_node_seconds(pipeline.trainer.node_name)
        if (job_count - 1) * job_seconds >= DEPTH_LATENCY_FACTOR * intervals.get_latency_seconds():
            return False
        end_seconds = self._estimate_wave_seconds(waiting_count) + intervals.get_mean_seconds()
        return (job_count + 1) * job_seconds < end_seconds

    def _estimate_wave_seconds(self, waiting_count: int) -> float:
        """Return the time until the last result, if the trainers end together."""
        return (waiting_count + self._job_count) / len(self._trainers.trainers) * self._intervals.get_mean_seconds()

    # Moves

    def iterate_moves(self, waiting_count: int) -> Iterator[tuple[Shard, Attempt, Trainer]]:
        """Yield queued jobs that would end after the wave, each with a free trainer that would finish it sooner.

        The caller moves each job, and calls `record_start` and `record_release`, before it takes the next.
        """
        if self._job_count == len(self._pipelines):
            return
        tolerance_seconds = TOLERANCE_SHARE * self._intervals.get_mean_seconds()
        wave_seconds = self._estimate_wave_seconds(waiting_count) + tolerance_seconds
        sources = [
            (-busy_seconds, trainer_id)
            for trainer_id, pipeline in self._pipelines.items()
            if len(pipeline.shards) > 1 and (busy_seconds := self._estimate_busy_seconds(pipeline)) > wave_seconds
        ]
        heapq.heapify(sources)
        remote_seconds = (1 - self._slice_share) * REMOTE_CHECKPOINT_SECONDS
        # By node name, the result of `_select_target`.
        targets: dict[str, tuple[float, Trainer | None]] = {}
        while sources:
            pipeline = self._pipelines[heapq.heappop(sources)[1]]
            end_seconds, move = self._estimate_busy_seconds(pipeline) - tolerance_seconds, None
            for attempt, shard in self._list_movable_jobs(pipeline):
                for name in (pipeline.trainer.node_name, *self._trainers.list_eligible_nodes(shard)):
                    seconds, target = targets.get(name) or targets.setdefault(name, self._select_target(name))
                    seconds += 0 if name == shard.last_node_name else remote_seconds
                    if seconds < end_seconds and target and target.resources.can_train(attempt.job.ensemble):
                        end_seconds, move = seconds, (shard, attempt, target)
            if move is None:
                continue
            target = move[-1]
            if job := target.slots.get(SlotKind.TRAINING):
                self._trainers.release_slot_early(self._trainers.get_attempt(job.attempt_id)[1])
            yield move
            self._trainers.reoccupy_slot(pipeline.trainer)
            targets.pop(target.node_name)
            targets.pop(pipeline.trainer.node_name, None)
            if (busy_seconds := self._estimate_busy_seconds(pipeline)) > wave_seconds:
                heapq.heappush(sources, (-busy_seconds, pipeline.trainer.id))

    def _estimate_busy_seconds(self, pipeline: _Pipeline) -> float:
        """Return the time until the last result of `pipeline`. A late first job is expected to take as long again."""
        first_seconds = job_seconds = self._intervals.get_node_seconds(pipeline.trainer.node_name)
        if not next(iter(pipeline.shards)).queue_seconds:
            first_seconds += self._intervals.get_latency_seconds()
        remaining_seconds = max(abs(pipeline.progress_time + first_seconds - self._now), job_seconds / 4)
        return remaining_seconds + (len(pipeline.shards) - 1) * job_seconds

    def _list_movable_jobs(self, pipeline: _Pipeline) -> list[tuple[Attempt, Shard]]:
        """Return them newest first. The retry of a failed job stays on the node that was selected for it."""
        job_seconds = self._intervals.get_node_seconds(pipeline.trainer.node_name)
        min_wait_seconds = MOVE_LATENCY_FACTOR * self._intervals.get_latency_seconds()
        busy_seconds, newest_items = self._estimate_busy_seconds(pipeline), list(pipeline.shards.items())[:0:-1]
        return [
            (attempt, shard)
            for job_count, (attempt, shard) in enumerate(newest_items, 1)
            if busy_seconds - job_count * job_seconds > min_wait_seconds
            and shard.is_promoted
            and shard.speculative_attempt is None
            and not shard.get_backoff("train").node_failure_counts
        ]

    def _select_target(self, node_name: str) -> tuple[float, Trainer | None]:
        """Return the time until the node would finish another job, and the trainer that would."""
        min_seconds, target = math.inf, None
        for trainer in self._trainers.list_available_trainers(node_name, self._now):
            pipeline = self._pipelines.get(trainer.id)
            if (busy_seconds := self._estimate_busy_seconds(pipeline) if pipeline else 0) < min_seconds:
                min_seconds, target = busy_seconds, trainer
        start_seconds = max(min_seconds, MOVE_LATENCY_FACTOR * self._intervals.get_latency_seconds())
        return start_seconds + self._intervals.get_node_seconds(node_name), target
