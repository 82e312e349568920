"""Gives a trainer several of a wave's short retrains at once. It computes one at a time.

Otherwise its core would be idle during each job's reads and durable writes, and until the leader's next commit. A job
cannot leave its trainer, so each holds fewer as the queue shortens, and the last ones go to whichever is free
(journal/decisions/wave-pipeline.md).

No job of an iteration is sent before its end. So the pipelines fill over several, and the first jobs run meanwhile.
"""

from expunge.catalog import is_plug_in
from expunge.control import scheduler
from expunge.control.nodes.trainers import SlotKind, TrainerPool
from expunge.control.state.entities import Attempt, Shard
from expunge.protocol import MAX_ENDING_JOBS, Job


class JobPipelines:
    def __init__(self, trainers: TrainerPool, min_start_limit: int) -> None:
        """An iteration frees slots for `min_start_limit` jobs, or for twice as many as the last one has started."""
        self._trainers = trainers
        self._min_start_limit = self._start_limit = min_start_limit
        self._start_count = 0
        # An ordered set of the trainers that have room for another job, and get it in a later iteration.
        self._deferred_trainer_ids: dict[str, None] = {}
        # The share of its shard's slices that the last pipelined job has trained. It is low for new accounts.
        self._slice_share = 1.0

    def start_iteration(self, waiting_count: int) -> None:
        self._start_limit, self._start_count = max(self._min_start_limit, 2 * self._start_count), 0
        trainer_ids, self._deferred_trainer_ids = self._deferred_trainer_ids, {}
        for trainer_id in trainer_ids if waiting_count else ():
            self._release_slot(trainer_id, waiting_count)

    def should_pipeline_job(self, shard: Shard, job: Job, waiting_count: int) -> bool:
        """`waiting_count` other retrains wait for a slot. The job of an individual erasure waits behind none."""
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
        if attempt.job.is_pipelined:
            self._start_count += 1
            earlier_count = len(self._trainers.trainers[attempt.trainer_id].ending_jobs)
            attempt.queue_seconds = earlier_count * self._slice_share * shard.full_training_seconds
            self._release_slot(attempt.trainer_id, waiting_count)

    def record_release(self, attempt: Attempt, waiting_count: int) -> None:
        """`attempt` has left its slot or has ended, so its trainer may have room for another job."""
        if attempt.job.is_pipelined and attempt.result is not None and attempt.result.slice_count:
            self._slice_share = attempt.result.trained_slice_count / attempt.result.slice_count
        if waiting_count:
            self._release_slot(attempt.trainer_id, waiting_count)

    def reset_estimate(self) -> None:
        self._slice_share = 1

    def _release_slot(self, trainer_id: str, waiting_count: int) -> None:
        trainer = self._trainers.trainers.get(trainer_id)
        if trainer is None or (job := trainer.slots.get(SlotKind.TRAINING)) is None or not job.is_pipelined:
            return
        (shard, attempt), job_count = self._trainers.get_attempt(job.attempt_id), 1 + len(trainer.ending_jobs)
        if not self._has_room(shard, job_count, waiting_count):
            return
        if self._start_count + self._trainers.count_free_slots("train") < self._start_limit:
            self._trainers.release_slot_early(attempt)
        else:
            self._deferred_trainer_ids[trainer_id] = None

    def _has_room(self, shard: Shard, job_count: int, waiting_count: int) -> bool:
        """Return whether a trainer with `job_count` jobs like that of `shard` should get another."""
        trainer_count = len(self._trainers.trainers)
        round_count = waiting_count / trainer_count
        # With this many trainers, the leader's iterations and the commit of a group of models outlast several jobs. A
        # slow node's last jobs are left to speculative attempts.
        if 2 * trainer_count >= self._min_start_limit and job_count <= round_count + MAX_ENDING_JOBS // 2:
            return True
        # Even at half of the others' speed, it should finish its jobs before they have emptied the queue. That counts
        # for less if the jobs together compute for less time than it takes to replace one.
        is_brief = job_count * self._slice_share * shard.full_training_seconds < scheduler.DISPATCH_SECONDS / 2
        if not is_brief and job_count < MAX_ENDING_JOBS // 2:
            # In a busy cluster, the commits and the reads and writes between two jobs take longer than several jobs.
            compute_seconds = self._slice_share * shard.full_training_seconds
            idle_seconds = self._trainers.compute_median_job_seconds() - compute_seconds
            is_brief = idle_seconds > max(scheduler.DISPATCH_SECONDS, job_count * compute_seconds)
        min_round_count = job_count / 2 if is_brief else 2 * job_count
        return scheduler.is_shorter_than_dispatch(shard) or round_count >= min_round_count
