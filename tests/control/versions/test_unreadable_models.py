"""A model that most predictors cannot read is retrained, and dropped if an acknowledgment or a start waits for that."""

import pytest

from expunge.control.versions.predictors import MAX_UNREADABLE_SECONDS
from tests.support.control import TICK_SECONDS, ControlDriver

DEADLINE_SECONDS = 900


@pytest.fixture
def driver():
    driver = ControlDriver(shard_count=16, trainer_count=16, min_voting_share=0.75, deadline_seconds=DEADLINE_SECONDS)
    driver.served_version = driver.machine.versions.header.version
    report_models(driver, [])
    return driver


def report_models(driver, shard_indexes, reporter_count=2, has_lease=True):
    """Three predictors stay at their version, and `reporter_count` of them cannot read these shards' models."""
    keys = tuple(driver.machine.shards[index].record.model.reference.key for index in shard_indexes)
    for index in range(3):
        unreadable_keys = keys if index < reporter_count else ()
        driver.poll_version(driver.served_version, f"p{index}", unreadable_keys=unreadable_keys, has_lease=has_lease)
    driver.advance_time(TICK_SECONDS)


def list_trained_shards(driver):
    return sorted(job.snapshot.shard_index for job in driver.list_jobs() if job.kind == "train")


def test_shard_is_retrained_and_keeps_its_vote_while_no_acknowledgment_waits(driver):
    report_models(driver, [3])
    assert (driver.list_dropped_shards(), list_trained_shards(driver)) == ([], [3])


def test_shards_are_dropped_for_an_acknowledgment_and_return(driver):
    driver.erase(0)
    report_models(driver, [3, 4])
    assert driver.list_dropped_shards() == list_trained_shards(driver) == [0, 3, 4]
    for index in range(3):
        driver.poll_version(predictor_id=f"p{index}")
    assert driver.machine.activation.active_version == driver.machine.versions.header.version
    driver.finish_jobs()
    for index in [0, 1, 2] * 2:
        driver.poll_version(predictor_id=f"p{index}", loaded_prefetch_number=driver.machine.publisher.prefetch_number)
        driver.advance_time(TICK_SECONDS)
    assert driver.list_dropped_shards() == []


def test_shard_is_dropped_if_no_predictor_has_a_version(driver):
    report_models(driver, [3], has_lease=False)
    assert driver.list_dropped_shards() == list_trained_shards(driver) == [3]


def test_minority_of_the_predictors_changes_nothing(driver):
    driver.erase(0)
    report_models(driver, [3], reporter_count=1)
    assert driver.list_dropped_shards() == list_trained_shards(driver) == [0]


@pytest.mark.parametrize(("checksum", "has_lease", "expected"), [(1, False, [3]), (1, True, []), (None, False, [])])
def test_fused_model_that_stops_one_predictor_is_retrained_once(checksum, has_lease, expected):
    driver = ControlDriver(shard_count=16, trainer_count=16)
    driver.checksum = checksum
    driver.erase(3)
    for _ in range(5):  # The retrain, and then the rewrite of the segments.
        driver.finish_jobs()
        driver.advance_time(10)
    assert driver.machine.shards[3].record.model.checksum == checksum

    def report_model(duration_seconds):
        for _ in range(duration_seconds):
            prefetch_number = driver.machine.publisher.prefetch_number
            keys = (driver.machine.shards[3].record.model.reference.key,)
            for index, fields in enumerate([{}, {}, {"unreadable_keys": keys, "has_lease": has_lease}]):
                driver.poll_version(predictor_id=f"p{index}", loaded_prefetch_number=prefetch_number, **fields)
            driver.advance_time(1)
        assert driver.list_dropped_shards() == []
        return list_trained_shards(driver)

    assert report_model(MAX_UNREADABLE_SECONDS - 1) == []
    assert report_model(5) == expected
    driver.finish_jobs()
    assert report_model(3 * MAX_UNREADABLE_SECONDS) == []


def test_vote_floor_holds_until_the_deadline_is_near(driver):
    driver.erase(0)
    report_models(driver, range(1, 5))
    driver.advance_time(DEADLINE_SECONDS - 60)
    assert driver.list_dropped_shards() == [0]
    while driver.list_dropped_shards() == [0]:
        driver.advance_time(1)
    assert driver.list_dropped_shards() == list(range(5))
    assert driver.machine.activation.active_version == driver.served_version


@pytest.mark.parametrize(
    ("lost_count", "has_lease", "expected_count"),
    [
        (15, False, 15),
        (16, False, 0),
        (15, True, 0),
    ],
)
def test_vote_floor_does_not_keep_every_predictor_stopped(driver, lost_count, has_lease, expected_count):
    report_models(driver, range(lost_count), has_lease=has_lease)
    driver.advance_time(MAX_UNREADABLE_SECONDS - 1)
    assert driver.list_dropped_shards() == []
    driver.advance_time(2)
    assert driver.list_dropped_shards() == list(range(expected_count))


def test_load_that_fails_for_another_reason_does_not_restart_the_wait_at_the_vote_floor(driver):
    report_models(driver, range(15), has_lease=False)
    report_models(driver, [], has_lease=False)
    driver.advance_time(MAX_UNREADABLE_SECONDS)
    assert driver.list_dropped_shards() == []
    report_models(driver, range(15), has_lease=False)
    assert driver.list_dropped_shards() == list(range(15))


def test_lost_models_of_shards_with_live_records_are_not_retrained_at_the_rate_of_ingest():
    driver = ControlDriver(shard_count=64, trainer_count=64)
    driver.served_version = driver.machine.versions.header.version
    driver.ingest_batch(range(64))
    report_models(driver, range(64))
    assert list_trained_shards(driver) == list(range(64))
