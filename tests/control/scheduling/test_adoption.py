"""A new leader adopts its predecessor's train jobs and results, unless a sweep view may have closed their attempts."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control.leader.polls import answer_poll
from expunge.control.scheduling.adoption import ADOPTION_SECONDS
from expunge.errors import AttemptClosedError, UnavailableError
from expunge.formats import EPOCH_SHIFT
from tests.support.control import NODES, TICK_SECONDS, ControlDriver, create_reference


@pytest.fixture
def driver():
    driver = ControlDriver(trainer_count=1)
    driver.erase(3)
    return driver


def fail_over(driver):
    """Replace the leader, which no trainer has polled yet."""
    driver.trainer_ids = []
    driver.replace_leader()


def offer_job(driver, job, result=None):
    """Return whether the leader has adopted `job`."""
    driver.run_iteration(protocol.PollJobs("trainer-0", "node-0", [], (protocol.OfferedJob(job, result),)))
    driver.trainer_ids.append("trainer-0")
    return job in driver.list_jobs()


def test_unknown_trainer_keeps_its_jobs_until_it_has_offered_them(driver):
    (job,) = driver.list_jobs()
    fail_over(driver)
    driver.run_iteration(poll := protocol.PollJobs("trainer-0", "node-0", [job.attempt_id], None))
    assignment = answer_poll(driver.machine, poll, False, driver.now)
    assert (assignment.attempt_ids, assignment.new_jobs, assignment.requests_offers) == ([job.attempt_id], [], True)


@pytest.mark.parametrize("failover_count", [1, 2])
def test_running_job_outlasts_its_leader_and_is_not_swept(driver, failover_count):
    (job,) = driver.list_jobs()
    for _ in range(failover_count):
        fail_over(driver)
        assert driver.machine.purge.view is None
        assert offer_job(driver, job)
        driver.advance_time(ADOPTION_SECONDS)
        assert driver.machine.purge.view.open_attempt_ids == [job.attempt_id]
    driver.finish_jobs()
    assert driver.machine.shards[3].record.model.reference.key == f"shard-3/{job.attempt_id}-model"


def test_uncommitted_result_replaces_the_job_that_the_new_leader_has_started(driver):
    (job,) = driver.list_jobs()
    result = driver.create_result(job)
    fail_over(driver)
    driver.trainer_ids = ["trainer-1"]
    driver.run_iteration()
    (new_job,) = driver.list_jobs()
    offer_job(driver, job, result)
    driver.advance_time(TICK_SECONDS)
    assert driver.machine.shards[3].record.model == result.model
    assert new_job not in driver.list_jobs()


def test_job_that_has_committed_checkpoints_is_adopted_and_its_early_commit_is_retried(driver):
    (job,) = driver.list_jobs()
    commit = protocol.CommitCheckpoints(job.attempt_id, create_reference(f"shard-3/{job.attempt_id}-manifest-1"))
    driver.run_iteration(commit)
    fail_over(driver)
    with pytest.raises(UnavailableError):
        driver.run_iteration(commit)
    assert offer_job(driver, job)
    driver.run_iteration(commit)


@pytest.mark.parametrize("cause", ["failure", "result", "late_offer", "earlier_leader", "started_store"])
def test_attempt_that_a_view_may_have_closed_is_not_adopted(driver, cause):
    (job,) = driver.list_jobs()
    if cause == "failure":
        driver.run_iteration(protocol.FailJob(job.attempt_id, "failure"))
    if cause == "result":
        driver.finish_jobs()
    fail_over(driver)
    if cause in ("late_offer", "earlier_leader"):
        driver.advance_time(ADOPTION_SECONDS)
    if cause == "earlier_leader":
        fail_over(driver)
    if cause == "started_store":
        driver.run_iteration(protocol.PollSweep(NODES[0], "disk"))
        assert driver.machine.purge.view is not None
    assert not offer_job(driver, job)
    with pytest.raises(AttemptClosedError):
        driver.run_iteration(driver.create_result(job))


def test_job_whose_manifest_another_attempt_has_replaced_is_not_adopted(driver):
    (job,) = driver.list_jobs()
    fail_over(driver)
    driver.trainer_ids = ["trainer-1"]
    driver.run_iteration()
    (new_job,) = driver.list_jobs()
    manifest = create_reference(f"shard-3/{new_job.attempt_id}-manifest-1")
    driver.run_iteration(protocol.CommitCheckpoints(new_job.attempt_id, manifest))
    assert not offer_job(driver, job)


def test_job_from_before_a_restore_is_not_adopted(driver):
    (job,) = driver.list_jobs()
    driver.machine.header.reserved_attempt_id = 1 << EPOCH_SHIFT
    driver.ingest_batch([0])  # Commits the header.
    fail_over(driver)
    assert not offer_job(driver, job)


@pytest.mark.parametrize("field_name", ["erasure_sequence", "batch_number", "cutoff_day"])
def test_job_with_a_position_that_no_leader_has_reached_is_not_adopted(driver, field_name):
    (job,) = driver.list_jobs()
    fail_over(driver)
    assert not offer_job(driver, replace(job, snapshot=replace(job.snapshot, **{field_name: 99})))
