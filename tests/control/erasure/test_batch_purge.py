"""P8: a purge waits for exactly the batches that may hold its user."""

import pytest

from expunge import protocol
from expunge.control.ingest import MAX_BATCH_USER_COUNT
from tests.control.scheduling.test_job_failures import run_jobs
from tests.support.control import ControlDriver

ERASED_PREFIX = 7


def purge_shard(driver, shard_index):
    """Finish the jobs of this shard alone, so that the others keep their batches."""
    for _ in range(3):
        jobs = [job for job in driver.list_jobs() if job.snapshot.shard_index == shard_index]
        driver.run_iteration(*map(driver.create_result, jobs))
        driver.sweep_nodes()


@pytest.mark.parametrize("is_ingest_open", [False, True])
@pytest.mark.parametrize(
    ("user_prefixes", "expected_state"), [([5, 6], "purged"), ([5, ERASED_PREFIX], "retrained"), (None, "retrained")]
)
def test_purge_waits_only_for_a_batch_that_may_hold_the_user(user_prefixes, expected_state, is_ingest_open):
    driver = ControlDriver(trainer_count=4)
    (attempt,) = driver.run_iteration(protocol.OpenIngest())
    if not is_ingest_open:
        driver.ingest_batch([0, 1], attempt, user_prefixes=user_prefixes)
    driver.erase(0, user_prefix=1)
    erasure_id = driver.erase(0, user_prefix=ERASED_PREFIX)
    driver.erase(0, user_prefix=2)
    if is_ingest_open:
        driver.ingest_batch([0, 1], attempt, user_prefixes=user_prefixes)
    purge_shard(driver, 0)
    assert (len(driver.machine.ingest.batches), driver.get_state(erasure_id)) == (1, expected_state)


@pytest.mark.parametrize("is_ingest_open", [False, True])
def test_purge_of_a_wave_waits_for_a_batch_whose_users_are_not_compared(is_ingest_open):
    driver = ControlDriver(trainer_count=4)
    (attempt,) = driver.run_iteration(protocol.OpenIngest())
    if not is_ingest_open:
        driver.ingest_batch([0, 1], attempt, user_prefixes=[ERASED_PREFIX])
    erasure_id = driver.erase(*[0] * (MAX_BATCH_USER_COUNT + 1), user_prefix=ERASED_PREFIX)
    if is_ingest_open:
        driver.ingest_batch([0, 1], attempt, user_prefixes=[ERASED_PREFIX])
    purge_shard(driver, 0)
    assert driver.get_state(erasure_id) == "retrained"
    purge_shard(driver, 1)
    assert driver.get_state(erasure_id) == "purged"


def test_new_leader_assumes_that_a_batch_holds_any_user():
    driver = ControlDriver(trainer_count=4)
    driver.ingest_batch([0, 1], user_prefixes=[5, ERASED_PREFIX])
    driver.replace_leader()
    erasure_id = driver.erase(0, user_prefix=ERASED_PREFIX)
    purge_shard(driver, 0)
    assert driver.get_state(erasure_id) == "retrained"
    purge_shard(driver, 1)
    assert driver.get_state(erasure_id) == "purged"


def test_failing_shard_compacts_a_batch_that_delays_a_purge_behind_one_that_does_not():
    driver = ControlDriver(trainer_count=4)
    driver.ingest_batch([0], user_prefixes=[5])
    driver.ingest_batch([0, 1], user_prefixes=[6, ERASED_PREFIX])
    erasure_id = driver.erase(1, user_prefix=ERASED_PREFIX)
    run_jobs(driver, lambda trainer, job: job.kind == "train" and job.snapshot.shard_index == 0, 10)
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"
