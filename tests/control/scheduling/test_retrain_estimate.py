"""A wave's progress and its estimated end, as the status reports them."""

import pytest

from expunge.api import WaveProgress
from expunge.catalog import get_ensemble_id
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.control.scheduling.retrain_estimate import RecoveryWork, estimate_recovery_seconds
from expunge.control.status.summary import create_status
from tests.control.test_ensembles import SHARD_COUNT, create_copy_result, create_ensemble, finish_jobs
from tests.support.control import ControlDriver

# 10 ids in each of 8 shards.
WAVE_SHARD_INDEXES = [*range(8)] * 10


def get_status(driver):
    return create_status(driver.machine, "node-0", 0)


@pytest.mark.parametrize(("slot_count", "expected_seconds"), [(0, None), (1, 34), (2, 20), (3, 14), (1000, 10)])
def test_estimate_is_never_below_the_longest_job(slot_count, expected_seconds):
    assert estimate_recovery_seconds(RecoveryWork([4], [10, 10, 10]), slot_count) == expected_seconds
    assert estimate_recovery_seconds(RecoveryWork([], []), slot_count) == 0


@pytest.mark.parametrize("job_seconds", [30, 6])
def test_estimate_assumes_full_retrains_until_it_has_measured_jobs(job_seconds):
    driver = ControlDriver(trainer_count=2, training_seconds=30)
    driver.erase(*WAVE_SHARD_INDEXES)
    assert get_status(driver).estimated_recovery_seconds == pytest.approx(4 * 30)
    for finished_round_count in range(1, 4):
        driver.advance_time(job_seconds)
        driver.finish_jobs()
        status = get_status(driver)
        assert status.wave.retrained_id_count == 20 * finished_round_count
        assert status.estimated_recovery_seconds == pytest.approx((4 - finished_round_count) * job_seconds, abs=0.5)
    driver.finish_jobs()
    assert (get_status(driver).wave, get_status(driver).estimated_recovery_seconds) == (None, 0)


def test_wave_counts_ids_across_a_change_of_leader_and_restarts_at_zero():
    driver = ControlDriver(min_voting_share=0.5)
    driver.erase(0)
    assert get_status(driver).wave is None
    driver.erase(*[1] * 20)
    driver.erase(*WAVE_SHARD_INDEXES)
    assert get_status(driver).wave == WaveProgress(id_count=100, acknowledged_id_count=20, retrained_id_count=0)
    driver.replace_leader()
    # A new leader does not know which erasures were individual.
    assert get_status(driver).wave == WaveProgress(id_count=101, acknowledged_id_count=21, retrained_id_count=0)
    while not get_status(driver).is_settled:
        driver.finish_jobs()
    driver.erase(*WAVE_SHARD_INDEXES)
    assert get_status(driver).wave == WaveProgress(id_count=80, acknowledged_id_count=0, retrained_id_count=0)


def test_dropped_shards_have_a_reason_and_a_queue_position():
    driver = ControlDriver(trainer_count=1, min_voting_share=0.5)
    for shard_index in (2, 1, 0):
        driver.erase(shard_index)
    driver.advance_time(2)
    assert [
        (shard.drop_reason, shard.queue_position, shard.job_seconds) for shard in get_status(driver).shards[:4]
    ] == [
        ("erasure", 2, None),
        ("erasure", 1, None),
        ("erasure", None, 2),
        (None, None, None),
    ]


def run_timed_jobs(driver, copy_seconds, train_seconds):
    """Advance by 1 s, and finish the jobs whose time has passed. `train_seconds` is by ensemble id."""
    driver.advance_time(1)
    for job in driver.list_jobs():
        elapsed_seconds = driver.now - driver.machine.trainers.get_attempt(job.attempt_id)[1].start_time
        driver.training_seconds = train_seconds[get_ensemble_id(job.snapshot.shard_index)]
        if elapsed_seconds >= {"copy": copy_seconds, "train": driver.training_seconds}.get(job.kind, 0):
            driver.run_iteration(create_copy_result(job) if job.kind == "copy" else driver.create_result(job))


def test_estimate_includes_the_retraining_of_a_slower_ensemble():
    driver = ControlDriver(training_seconds=10)
    create_ensemble(driver)
    driver.training_seconds = 100
    for _ in range(100):
        finish_jobs(driver)
    erasure_id, estimates = driver.erase(*WAVE_SHARD_INDEXES), {}
    while (status := get_status(driver)).wave:
        estimates[driver.now] = status.estimated_recovery_seconds
        run_timed_jobs(driver, 0, [10, 100])
    assert driver.get_state(erasure_id) == "retrained"
    duration = driver.now - min(estimates)
    for now, seconds in estimates.items():
        assert seconds == pytest.approx(driver.now - now, abs=0.15 * duration)


def test_wave_does_not_count_the_shards_of_a_build_as_retrained():
    driver = ControlDriver()
    create_ensemble(driver)
    driver.erase(*WAVE_SHARD_INDEXES)
    assert get_status(driver).wave.retrained_id_count == 0


@pytest.mark.parametrize(
    ("model_name", "copy_seconds", "train_seconds"), [("network", 1, 40), ("logistic", 1, 200), ("logistic", 10, 20)]
)
def test_build_progress_is_proportional_to_its_time(model_name, copy_seconds, train_seconds):
    """With the promoted ensemble's model, a job's cost is known before the first one has finished."""
    is_same_model = model_name == "logistic"
    promoted_seconds = max(1, train_seconds / 2 - copy_seconds) if is_same_model else 1
    driver = ControlDriver(
        trainer_count=2 if is_same_model else 1, training_seconds=promoted_seconds, record_count=copy_seconds * 100_000
    )
    specification = TrainingSpecification(EnsembleConfig(shard_count=SHARD_COUNT, seed=1), ModelConfig(model_name))
    create_ensemble(driver, specification=specification)
    driver.record_count = driver.record_count * 8 // SHARD_COUNT
    start_time, shares = driver.now, {}
    while (status := get_status(driver).ensembles[1]).state == "building":
        shares[driver.now] = status.build_progress
        run_timed_jobs(driver, copy_seconds, [promoted_seconds, train_seconds])
    for now, share in shares.items():
        assert share == pytest.approx((now - start_time) / (driver.now - start_time), abs=0.27)
