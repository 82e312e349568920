"""A simulated autoscaler, which follows the leader's desired slots as examples/autoscale_workers.py does."""

import math
from collections import deque

from expunge.control.machine import ControlMachine
from expunge.control.scheduling.retrain_estimate import compute_desired_slot_count, estimate_recovery_work
from expunge.planning.trainers import SimulatedTrainers
from expunge.planning.workload import Layout
from expunge.protocol import WORKER_NAME_PREFIX, PollJobs

# The metric is read at the longer of these shares of the deadline and of the elapsed time.
READ_DEADLINE_SHARE = 1 / 450
READ_ELAPSED_SHARE = 1 / 20


class SimulatedWorkers:
    def __init__(self, layout: Layout, trainers: SimulatedTrainers) -> None:
        self._layout = layout
        self._trainers = trainers
        self._read_time = 0.0
        self._loss_time = layout.workers.loss_seconds
        self._start_times: deque[float] = deque()
        # Lost slots stay here, so they are not replaced.
        self._trainer_ids: list[str] = []
        self.max_desired_count = 0

    def update_slots(self, machine: ControlMachine, now: float) -> None:
        workers = self._layout.workers
        if now >= self._read_time and machine.erasures.untrained_shards:
            self._read_metric(machine, now)
        while self._start_times and self._start_times[0] <= now:
            self._start_times.popleft()
            trainer_id = f"{WORKER_NAME_PREFIX}{len(self._trainer_ids)}"
            self._trainer_ids.append(trainer_id)
            self._trainers.polls[trainer_id] = PollJobs(trainer_id, WORKER_NAME_PREFIX, [])
        if now >= self._loss_time:
            self._loss_time = math.inf
            count, lost_count = len(self._trainer_ids), round(len(self._trainer_ids) * workers.lost_share)
            for index in range(lost_count):
                self._trainers.kill_trainer(self._trainer_ids[index * count // lost_count], now)

    def _read_metric(self, machine: ControlMachine, now: float) -> None:
        workers, deadline_seconds = self._layout.workers, machine.config.erasure.deadline_seconds
        self._read_time = now + max(READ_DEADLINE_SHARE * deadline_seconds, READ_ELAPSED_SHARE * now)
        samples = machine.erasures.wave.list_job_samples(machine.shards.catalog.promoted_id)
        work = estimate_recovery_work(machine.shards, samples, machine.now)
        self.max_desired_count = max(self.max_desired_count, compute_desired_slot_count(work, deadline_seconds))
        slot_count = min(self.max_desired_count - self._layout.slot_count, workers.max_slot_count)
        new_count = slot_count - len(self._trainer_ids) - len(self._start_times)
        self._start_times += [now + workers.start_seconds] * new_count
