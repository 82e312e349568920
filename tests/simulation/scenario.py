"""One seed: clients and faults for a while, then a period without either, in which the cluster must settle."""

import contextlib
import math
import random
from functools import partial
from types import SimpleNamespace
from unittest import mock

from expunge.control import ensembles, ingest, scheduler
from expunge.control.erasure import purge
from expunge.control.scheduling import job_classes
from expunge.control.versions import tracker as versions
from expunge.services.ledger import node
from expunge.services.store import sweeper
from expunge.storage.metadata import commit_log
from tests.simulation.checker import ViolationError
from tests.simulation.cluster import (
    FIRST_GRANTOR_SEED,
    LONG_LEASE_SECONDS,
    LONG_LEASE_SEEDS,
    PROCESS_RESTART_SEEDS,
    WORKER_PREDICTOR_SEEDS,
    Cluster,
)
from tests.simulation.ensembles import FIRST_ENSEMBLE_SEED
from tests.simulation.faults import FaultInjector
from tests.simulation.kernel import World
from tests.simulation.ledger import InMemoryDatabase
from tests.simulation.recovery.profiles import FIRST_RECOVERY_SEED, get_profile
from tests.simulation.recovery.scenario import run_recovery_scenario
from tests.simulation.workload import Workload

WARM_UP_SECONDS = 2
FAULT_SECONDS = 12
MAX_SETTLING_SECONDS = 60
ROLLBACK_PROBABILITY = 0.1
# Smaller limits make a short run reach expiry, several voter pages, compactions and commits in several parts.
SCALED_CONSTANTS = [
    *((job_class, "due_seconds", min(2, job_class.due_seconds)) for job_class in job_classes.JOB_CLASSES),
    (job_classes, "get_build_delay_seconds", lambda shard: 0 if shard.is_built else 3),
    (ensembles, "MAX_LAGGING_BATCHES", 20),
    (ingest, "ATTEMPT_TIMEOUT_SECONDS", 5),
    (purge, "PIN_TIMEOUT_SECONDS", 5),
    (scheduler, "MAX_YIELD_SECONDS", 4),
    (scheduler, "MAX_DELAY_SECONDS", 80),
    (versions, "MIN_PAGE_SIZE", 2),
    (commit_log, "MIN_LOG_BYTES", 4096),
    (commit_log, "MIN_COMPACTION_STEP_BYTES", 256),
    (sweeper, "_WORKER_COUNT", 2),
    (node, "_CATCH_UP_INTERVAL_SECONDS", 0.2),
    (node, "_CATCH_UP_WARNING_SECONDS", math.inf),
    (commit_log, "MAX_PART_BYTES", 1024),
    (commit_log, "RESOLVE_TIMEOUT_SECONDS", 3),
]


def run_seed(seed):
    """Return the settled Cluster, or raise an error with a note that names `seed`."""
    world = World(seed)
    # The product draws its jitter from the global generator.
    world.cleanups.append(partial(random.setstate, random.getstate()))
    random.seed(f"product {seed}")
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
            if seed >= FIRST_RECOVERY_SEED:
                return run_recovery_scenario(world, get_profile(seed))
            return _run_scenario(world, seed)
        except Exception as error:
            error.add_note(
                f"{seed=}, time={world.time:.3f}; replay: python -m tests.simulation.run --first-seed {seed}"
            )
            raise
        finally:
            world.close_tasks()


def _run_scenario(world, seed):
    has_ensembles = seed >= FIRST_ENSEMBLE_SEED
    has_process_restarts = seed in PROCESS_RESTART_SEEDS
    is_long = seed in LONG_LEASE_SEEDS or (has_process_restarts and seed % 4 == 1)
    is_grantor_seed = FIRST_GRANTOR_SEED <= seed < FIRST_ENSEMBLE_SEED or (is_long and seed % 2 == 1)
    is_grantor_seed |= has_process_restarts and seed % 4 != 0
    has_workers = seed in WORKER_PREDICTOR_SEEDS
    cluster = Cluster(world, is_grantor_seed, LONG_LEASE_SECONDS * is_long, has_workers, has_process_restarts)
    random = world.random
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
        (workload.restore_copy, 3),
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
