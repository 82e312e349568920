"""A late erasure job is repeated on another node, and the first of the two attempts to report closes the other."""

import pytest

from expunge import protocol
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS
from expunge.control.scheduler import MAX_SHORT_JOB_SECONDS
from expunge.errors import AttemptClosedError
from tests.support.control import TICK_SECONDS, ControlDriver, create_reference

LATE_SECONDS = 0.6


@pytest.fixture
def driver():
    driver = ControlDriver(trainer_count=6, node_count=3, training_seconds=0.05)
    driver.erase(3)
    return driver


def start_speculation(driver):
    shard = driver.machine.shards[3]
    assert shard.speculative_attempt is None
    driver.advance_time(LATE_SECONDS)
    return shard, [shard.attempt, shard.speculative_attempt]


def test_speculative_attempt_has_the_same_snapshot_on_another_node_and_is_not_swept(driver):
    driver.ingest_batch([3])
    _, (first, second) = start_speculation(driver)
    assert second.job.snapshot == first.job.snapshot
    assert driver.node_names[second.trainer_id] != driver.node_names[first.trainer_id]
    assert set(driver.machine.purge.view.open_attempt_ids) == {first.job.attempt_id, second.job.attempt_id}


@pytest.mark.parametrize("winner_index", [0, 1])
def test_first_result_is_published_and_the_other_is_refused(driver, winner_index):
    shard, attempts = start_speculation(driver)
    result = driver.create_result(attempts.pop(winner_index).job)
    driver.run_iteration(result)
    with pytest.raises(AttemptClosedError):
        driver.run_iteration(driver.create_result(attempts[0].job))
    driver.advance_time(TICK_SECONDS)
    assert (shard.record.model, driver.get_state("e0")) == (result.model, "retrained")


@pytest.mark.parametrize("winner_index", [0, 1])
def test_committed_checkpoints_close_the_other_attempt_and_start_the_next_speculation(driver, winner_index):
    shard, attempts = start_speculation(driver)
    manifest = create_reference("shard-3/1-manifest-1")
    driver.run_iteration(protocol.CommitCheckpoints(attempts[winner_index].job.attempt_id, manifest))
    assert driver.list_jobs() == [attempts[winner_index].job]
    start_speculation(driver)
    assert shard.speculative_attempt.job.snapshot.manifest == manifest


@pytest.mark.parametrize("failed_index", [0, 1])
@pytest.mark.parametrize("failure", ["report", "timeout"])
def test_failure_of_one_attempt_leaves_the_other_running(driver, failed_index, failure):
    shard, attempts = start_speculation(driver)
    failed_attempt = attempts.pop(failed_index)
    if failure == "report":
        driver.run_iteration(protocol.FailJob(failed_attempt.job.attempt_id, "failure"))
    else:
        driver.trainer_ids.remove(failed_attempt.trainer_id)
        driver.advance_time(TRAINER_TIMEOUT_SECONDS + 1)
    assert shard.attempt is attempts[0]


def test_later_erasure_restarts_both_attempts(driver):
    start_speculation(driver)
    driver.erase(3)
    assert [job.snapshot.erasure_sequence for job in driver.list_jobs()] == [2]


def test_long_job_gets_no_speculative_attempt():
    driver = ControlDriver(trainer_count=6, node_count=3, training_seconds=MAX_SHORT_JOB_SECONDS + 1)
    driver.erase(3)
    driver.advance_time(10 * MAX_SHORT_JOB_SECONDS)
    assert len(driver.list_jobs()) == 1
