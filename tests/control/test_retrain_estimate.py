"""A wave's progress and its estimated end, as the status reports them."""

import pytest

from expunge.api import WaveProgress
from expunge.control.retrain_estimate import RecoveryWork, estimate_recovery_seconds
from expunge.control.status import create_status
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
