"""The promoted and an unpromoted ensemble share one training slot."""

import contextlib
import math

import pytest

from expunge import protocol
from expunge.errors import EnsembleBusyError
from tests.control.scheduling.test_unpromoted_ensembles import (
    create_driver,
    get_promoted_name,
    run_erasure_stream,
    run_periodic_erasures,
)
from tests.control.test_ensembles import erase_user, ingest_into_all_ensembles


def run_slow_candidate(driver, duration_seconds, candidate_seconds):
    """Send an erasure every 10 s. Return the longest time for which one waited for the promoted shard's retrain."""
    shard, max_wait_seconds = driver.machine.shards.find_shard(5), 0
    for step_index in range(duration_seconds // 2):
        if step_index % 5 == 0:
            erase_user(driver, 5, 2)
        for job in driver.machine.trainers.trainers["trainer-0"].list_jobs():
            end_time = driver.machine.trainers.get_attempt(job.attempt_id)[1].start_time + candidate_seconds
            if job.kind != "train" or job.snapshot.shard_index == 5 or driver.now >= end_time:
                driver.run_iteration(driver.create_result(job))
        driver.advance_time(2)
        if shard.untrained:
            max_wait_seconds = max(max_wait_seconds, driver.now - shard.untrained[0].received_time)
    return max_wait_seconds


def test_hung_unpromoted_job_delays_a_promoted_retrain_by_15_seconds_at_most():
    driver = create_driver(trainer_count=1, training_seconds=0.1)
    erasure_id = erase_user(driver, 5, 2)
    assert run_slow_candidate(driver, 1400, candidate_seconds=math.inf) <= 16
    driver.sweep_nodes()
    assert driver.get_state(erasure_id) == "purged"


def test_timeout_of_an_unpromoted_job_doubles_while_no_promoted_retrain_and_no_purge_waits():
    driver = create_driver(trainer_count=1, training_seconds=0.1)
    shard = driver.machine.shards.by_ensemble[1][2]
    ingest_into_all_ensembles(driver)
    for _ in range(440):
        for job in driver.list_jobs():
            if job.snapshot.shard_index != shard.record.index:
                driver.run_iteration(driver.create_result(job))
        driver.advance_time(2)
    assert shard.backoffs["train"].failure_count == 1 and driver.now - shard.attempt.start_time > 500


@pytest.mark.parametrize("period_seconds", [5, 8])
def test_every_unpromoted_shard_is_retrained_under_periodic_erasures(period_seconds):
    driver = create_driver(trainer_count=1, training_seconds=0.1)
    run_periodic_erasures(driver, 320, period_seconds, 0, 7)
    assert all(shard.record.trained_sequence > 0 for shard in driver.machine.shards.by_ensemble[1])


def test_slice_of_420_seconds_finishes_while_promoted_retrains_wait():
    driver = create_driver(trainer_count=1, training_seconds=0.1)
    record = driver.machine.shards.by_ensemble[1][2].record
    training_count = record.training_count
    assert run_slow_candidate(driver, 800, candidate_seconds=421) <= 16
    assert record.training_count > training_count


@pytest.mark.parametrize(("deadline_seconds", "expected_name"), [(900, "second"), (90, "default")])
def test_pending_promotion_gets_the_only_slot_unless_that_could_empty_the_vote(deadline_seconds, expected_name):
    """A round of retrains takes 32 s, so an erasure can wait for 64 s if the promotion takes half of the slot."""
    driver = create_driver(trainer_count=1, training_seconds=4, deadline_seconds=deadline_seconds)

    def request_promotion():
        assert driver.machine.versions.voter_count > 0
        with contextlib.suppress(EnsembleBusyError):
            driver.run_iteration(protocol.PromoteEnsemble("second"))

    run_erasure_stream(driver, 6)
    run_erasure_stream(driver, 60, request_promotion)
    assert get_promoted_name(driver) == expected_name
