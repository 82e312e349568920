"""Workers join and vanish at any time, and the leader says how many slots it needs."""

import pytest

from expunge import protocol
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS
from expunge.control.scheduling.retrain_estimate import RecoveryWork, compute_desired_slot_count
from tests.support.control import TICK_SECONDS, ControlDriver

WORKER_NAME = "worker:host-1"


def add_worker(driver, slot_count):
    trainer_ids = [f"{WORKER_NAME}/{index}" for index in range(slot_count)]
    driver.trainer_ids += trainer_ids
    driver.node_names |= dict.fromkeys(trainer_ids, WORKER_NAME)
    driver.run_iteration()


def list_worker_job_kinds(driver):
    trainers = driver.machine.trainers.trainers.values()
    return [job.kind for trainer in trainers if trainer.node_name == WORKER_NAME for job in trainer.list_jobs()]


def test_queued_jobs_start_in_the_iteration_in_which_a_worker_joins():
    driver = ControlDriver()
    driver.erase(*range(8))
    add_worker(driver, 10)
    assert list_worker_job_kinds(driver) == ["train"] * 6


def test_vanished_worker_does_not_delay_a_purge():
    driver = ControlDriver()
    add_worker(driver, 6)
    erasure_id = driver.erase(*range(8))
    del driver.trainer_ids[2:]
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    while driver.list_jobs():
        driver.finish_jobs()
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"


def test_worker_gets_no_audit_and_rewrites_only_without_a_node_trainer():
    driver = ControlDriver(trainer_count=1)
    add_worker(driver, 8)
    driver.erase(*range(4))
    driver.finish_jobs()
    driver.run_iteration(*map(protocol.RequestAudit, range(4, 8)))
    driver.advance_time(TICK_SECONDS)
    assert sorted(job.kind for job in driver.list_jobs()) == ["audit", "rewrite"]
    assert list_worker_job_kinds(driver) == []
    del driver.trainer_ids[0]
    driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    assert set(list_worker_job_kinds(driver)) == {"rewrite"}


@pytest.mark.parametrize(
    ("work", "expected_count"),
    [
        (RecoveryWork([], []), 0),
        (RecoveryWork([], [0.1] * 1024), 1),
        (RecoveryWork([], [100] * 1024), 256),
        (RecoveryWork([], [100] * 1024, elapsed_seconds=200), 512),
        (RecoveryWork([253] * 64, [253] * 960), 1024),
        (RecoveryWork([5] * 700, []), 700),
        (RecoveryWork([253], [1] * 253, elapsed_seconds=5000), 2),
    ],
)
def test_desired_slots_finish_the_work_in_half_of_the_fence_age(work, expected_count):
    assert compute_desired_slot_count(work, deadline_seconds=900) == expected_count
