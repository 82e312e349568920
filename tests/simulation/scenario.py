"""One seed: clients and faults for a while, then a period without either, in which the cluster must settle."""

import contextlib
import itertools
import math
from types import SimpleNamespace
from unittest import mock

from expunge.control import background, ensembles, ingest, purge, scheduler, versions
from expunge.services.ledger import node
from expunge.services.store import sweeper
from expunge.storage import commit_log
from tests.simulation.checker import ViolationError
from tests.simulation.cluster import Cluster
from tests.simulation.ensembles import FIRST_ENSEMBLE_SEED, choose_change
from tests.simulation.faults import FaultInjector
from tests.simulation.gateway import Gateway
from tests.simulation.kernel import Process, World
from tests.simulation.ledger import InMemoryDatabase
from tests.simulation.restore import check_restore

WARM_UP_SECONDS = 2
FAULT_SECONDS = 12
MAX_SETTLING_SECONDS = 60
ROLLBACK_PROBABILITY = 0.1
# Smaller limits make a short run reach expiry, several voter pages, compactions and commits in several parts.
SCALED_CONSTANTS = [
    (background, "WAVE_PAUSE_SECONDS", 2),
    (background, "SLOT_RETURN_SECONDS", 1),
    (background, "MAX_BUILD_PURGE_DELAY_SECONDS", 3),
    (ensembles, "MAX_LAGGING_BATCHES", 20),
    (ingest, "ATTEMPT_TIMEOUT_SECONDS", 5),
    (purge, "PIN_TIMEOUT_SECONDS", 5),
    (scheduler, "MAX_REWRITE_DELAY_SECONDS", 4),
    (versions, "MIN_PAGE_SIZE", 2),
    (commit_log, "MIN_LOG_BYTES", 4096),
    (commit_log, "MIN_COMPACTION_STEP_BYTES", 256),
    (sweeper, "_WORKER_COUNT", 2),
    (node, "_CATCH_UP_INTERVAL_SECONDS", 0.2),
    (node, "_CATCH_UP_WARNING_SECONDS", math.inf),
    (commit_log, "MAX_PART_BYTES", 1024),
    (commit_log, "RESOLVE_TIMEOUT_SECONDS", 3),
]


class Workload(Process):
    """The clients. Their requests and replies take no time, which makes the real-time order as strict as possible."""

    def __init__(self, cluster):
        super().__init__(cluster.world, "clients")
        self._cluster = cluster
        self._shard_count = cluster.config.ensemble.shard_count
        self._user_count = 3 * self._shard_count
        self._serials = itertools.count()
        self._erasures = []
        self._backups = []
        self._start_operation(Gateway.ingest_records, [(user, -1) for user in range(self._user_count)], 0)

    async def repeat_function(self, function, mean_interval_seconds):
        while True:
            await self.sleep(self.random.expovariate(1 / mean_interval_seconds))
            function()

    def send_prediction(self):
        checker, predictor = self._cluster.checker, self.random.choice(self._cluster.list_processes("predictor"))
        min_version = checker.answered_version if self.random.random() < 0.5 and checker.answered_version else None
        check_answer = checker.start_prediction(min_version, predictor)
        self.world.schedule_event(0, predictor, predictor.handle_prediction, min_version, check_answer)

    def ingest_records(self):
        self._user_count += self.random.randint(0, 3)
        records = [(self._choose_user(), next(self._serials)) for _ in range(self.random.randint(1, 3))]
        encoding_seconds = self.random.random() * self.random.choice([0.1, 0.1, 6])
        self._start_operation(Gateway.ingest_records, records, encoding_seconds)
        if self.random.random() < 0.25:
            self._start_operation(Gateway.erase_users, (records[0][0],), delay_seconds=0.3)

    def erase_users(self):
        if self._erasures and self.random.random() < 0.15:
            users = self.random.choice(self._erasures)
        else:
            user_count = self.random.choice([1, 1, 1, 2, self._shard_count])
            users = tuple(sorted({self._choose_user() for _ in range(user_count)}))
            self._erasures.append(users)
        self._start_operation(Gateway.erase_users, users)

    def send_query(self):
        definitions = self._cluster.checker.ensembles.ensembles
        shard_index = self.random.choice([index for ensemble in definitions for index in ensemble.shard_indexes])
        operations = [
            (Gateway.look_up_erasures,),
            (Gateway.export_shard, shard_index, self.random.random() * 6),
            (Gateway.audit_shard, shard_index),
        ]
        self._start_operation(*self.random.choice(operations))

    def change_ensembles(self, inject_fault):
        """An erasure, an ingest and a fault each race with half of the changes."""
        self._start_operation(Gateway.call_leader, choose_change(self._cluster, self.random), delay_seconds=0.2)
        for function in (self.erase_users, self.ingest_records, inject_fault):
            if self.random.random() < 0.5:
                self.world.schedule_event(self.random.random() * 0.4, self, function)

    def rehearse_restore(self):
        if self._cluster.checker.version:
            self._backups.append(dict(self._cluster.checker.state))
            check_restore(self._cluster, self.random.choice(self._backups))

    def read_watermark(self):
        self._start_operation(Gateway.read_watermark)

    def _choose_user(self):
        return self.random.randrange(self._user_count)

    def _start_operation(self, function, *arguments, delay_seconds=0):
        gateway = self.random.choice(self._cluster.list_processes("gateway"))
        self.world.schedule_event(
            delay_seconds, gateway, gateway.start_task, gateway.run_operation, function, *arguments
        )


def run_seed(seed):
    """Return the settled Cluster, or raise an error with a note that names `seed`."""
    world = World(seed)
    clock = SimpleNamespace(monotonic=lambda: world.current_process.read_clock())
    event_loop = SimpleNamespace(sleep=lambda seconds: world.current_process.sleep(seconds))
    replacements = [*SCALED_CONSTANTS, (commit_log, "time", clock), (commit_log, "asyncio", event_loop)]
    replacements += [
        (node, "time", clock),
        (node, "LedgerDatabase", InMemoryDatabase),
        (sweeper.logger, "disabled", True),
        (commit_log.logger, "disabled", True),
    ]
    if world.random.random() < 0.4:
        # Cancelling a job is only an optimization (I3).
        replacements.append((scheduler, "should_cancel_job", lambda *arguments: False))
    with contextlib.ExitStack() as patches:
        for replacement in replacements:
            patches.enter_context(mock.patch.object(*replacement))
        try:
            return _run_scenario(world, has_ensembles=seed >= FIRST_ENSEMBLE_SEED)
        except Exception as error:
            error.add_note(
                f"{seed=}, time={world.time:.3f}; replay: python -m tests.simulation.run --first-seed {seed}"
            )
            raise
        finally:
            world.close_tasks()


def _run_scenario(world, has_ensembles):
    cluster, random = Cluster(world), world.random
    check_invariants = cluster.checker.check_invariants
    workload = Workload(cluster)
    injector = FaultInjector(cluster, workload)
    world.run_until(WARM_UP_SECONDS, check_invariants)

    def inject_fault():
        injector.inject_fault()
        if random.random() < 0.4:
            world.schedule_event(random.random() * 0.6, workload, workload.erase_users)

    cluster.max_training_seconds = random.choice([0.1, 0.5, 1.5, 5, 14])
    for function, mean_interval_seconds in [
        (workload.send_prediction, 0.15),
        (workload.ingest_records, random.choice([1, 3])),
        (workload.erase_users, random.choice([0.7, 2, 5])),
        (workload.send_query, 3),
        (workload.rehearse_restore, 3),
        (workload.read_watermark, 1),
        (inject_fault, random.choice([1, 2, 4])),
    ]:
        workload.start_task(workload.repeat_function, function, mean_interval_seconds)
    if has_ensembles:
        racing_fault = random.choice([injector.crash_leader, inject_fault, lambda: None])
        workload.start_task(workload.repeat_function, lambda: workload.change_ensembles(racing_fault), 2)
        world.run_until(world.time + FAULT_SECONDS, check_invariants)
    world.run_until(world.time + FAULT_SECONDS, check_invariants)
    if random.random() < ROLLBACK_PROBABILITY:
        injector.roll_back_metadata()
    workload.is_alive, cluster.max_training_seconds = False, 0.2
    injector.end_faults()
    end_time = world.time + (6 if cluster.checker.is_rolled_back else MAX_SETTLING_SECONDS)
    while world.time < end_time:
        world.run_until(world.time + 0.5, check_invariants)
        if cluster.failing_job_kind and cluster.find_unfinished_training() is None:
            cluster.failing_job_kind = None
        if not cluster.checker.is_rolled_back and cluster.find_unfinished_work() is None:
            return cluster
    if not cluster.checker.is_rolled_back:
        raise ViolationError("P7", cluster.find_unfinished_work())
    return cluster
