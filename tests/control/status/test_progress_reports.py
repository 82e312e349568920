"""The status does not understate the training that remains."""

import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.protocol import CommitCheckpoints
from tests.control.scheduling.test_retrain_estimate import get_status, run_timed_jobs
from tests.control.status.test_health_verdict import send_reports
from tests.control.test_ensembles import SHARD_COUNT, create_ensemble
from tests.support.control import ControlDriver


def report_remaining_seconds(driver, remaining_seconds):
    for job in driver.list_jobs():
        manifest = driver.create_result(job).manifest
        driver.run_iteration(CommitCheckpoints(job.attempt_id, manifest, remaining_seconds))


def test_short_jobs_of_one_list_do_not_lower_the_estimate_for_the_next():
    driver = ControlDriver(shard_count=16, trainer_count=4, training_seconds=24, deadline_seconds=80)
    driver.erase(*[*range(16)] * 10)
    driver.advance_time(1)
    driver.finish_jobs()
    driver.erase(*[*range(16)] * 10)
    estimated_seconds, start_time = get_status(driver).estimated_recovery_seconds, driver.now
    while get_status(driver).wave:
        driver.advance_time(24)
        driver.finish_jobs()
    assert estimated_seconds > (driver.now - start_time) / 2


def test_status_has_a_notice_while_few_shards_of_a_first_import_vote():
    driver = ControlDriver(shard_count=64, trained_shard_count=1)
    driver.ingest_batch(range(64), is_bulk=True)
    send_reports(driver)
    status = get_status(driver)
    assert (status.health, [problem.code for problem in status.problems]) == ("healthy", ["first_training"])
    while not get_status(driver).is_settled:
        driver.finish_jobs()
    send_reports(driver)
    assert not get_status(driver).problems


@pytest.mark.parametrize("has_report", [False, True])
def test_slow_jobs_of_a_list_raise_the_estimate_before_they_end(has_report):
    driver = ControlDriver(shard_count=16, trainer_count=4, training_seconds=24, deadline_seconds=80)
    driver.erase(*[*range(16)] * 10)
    driver.advance_time(1)
    driver.finish_jobs()
    assert get_status(driver).estimated_recovery_seconds < 5
    driver.advance_time(1 if has_report else 3)
    if has_report:
        report_remaining_seconds(driver, 23)
    # Three rounds of 24 s remain, and half of the samples are short.
    assert 72 / 2 < get_status(driver).estimated_recovery_seconds <= 72
    assert get_status(driver).desired_trainer_slots > 4


def test_adopted_job_is_no_sample():
    driver = ControlDriver(shard_count=16, trainer_count=4, training_seconds=24, deadline_seconds=80)
    driver.erase(*[*range(16)] * 10)
    for job in driver.list_jobs():
        driver.machine.trainers.get_attempt(job.attempt_id)[1].is_adopted = True
    driver.advance_time(1)
    driver.finish_jobs()
    assert get_status(driver).estimated_recovery_seconds == pytest.approx(3 * 24, abs=1)


def test_build_of_another_model_progresses_within_its_first_jobs():
    driver = ControlDriver(trainer_count=8 * SHARD_COUNT)
    specification = TrainingSpecification(EnsembleConfig(shard_count=SHARD_COUNT, seed=1), ModelConfig("network"))
    create_ensemble(driver, specification=specification)
    while sum(job.kind == "train" for job in driver.list_jobs()) < SHARD_COUNT:
        run_timed_jobs(driver, 0, [1, 1000])
    driver.advance_time(20)
    report_remaining_seconds(driver, 20)
    assert get_status(driver).ensembles[1].build_progress == pytest.approx(0.5, abs=0.1)
