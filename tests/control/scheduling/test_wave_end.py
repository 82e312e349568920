"""What may overtake a wave of short jobs, and what waits until it is reported."""

import pytest

from expunge.control import scheduler
from expunge.control.erasure import purge
from expunge.control.scheduling import publication
from tests.control.scheduling.test_publication import (
    BULK_ID_COUNT,
    Predictor,
    announce_group,
    get_version,
    start_wave,
)
from tests.support.control import TICK_SECONDS, ControlDriver

LOAD_SECONDS = 0.9


def start_slowly_loaded_wave(shard_count):
    """Return a driver whose first two shards are published, after a load of LOAD_SECONDS."""
    driver, predictor, erasure_id = start_wave(shard_count)
    driver.checksum = 1
    announce_group(driver, 1)
    driver.advance_time(LOAD_SECONDS)
    predictor.load_models()
    return driver, predictor, erasure_id


def finish_jobs_together(driver, shard_indexes):
    driver.run_iteration(*(driver.create_result(driver.machine.shards[index].attempt.job) for index in shard_indexes))


@pytest.mark.parametrize("is_reported", [True, False])
def test_purge_of_a_wave_waits_a_bounded_time_for_its_report(is_reported):
    driver = ControlDriver(trainer_count=8, training_seconds=1)
    driver.copies_records = False
    driver.erase(*list(range(8)) * BULK_ID_COUNT)
    driver.finish_jobs()
    assert (driver.machine.erasures.untrained_shards, driver.list_jobs()) == ({}, [])
    driver.copies_records = is_reported
    driver.advance_time(TICK_SECONDS if is_reported else scheduler.MAX_SHORT_JOB_SECONDS)
    assert {job.kind for job in driver.list_jobs()} == {"rewrite"}


def test_wave_that_ends_within_one_load_gets_no_further_group_for_a_bounded_time():
    driver, predictor, _ = start_slowly_loaded_wave(8)
    finish_jobs_together(driver, range(2, 7))
    driver.advance_time(LOAD_SECONDS)
    assert predictor.load_models() == 0
    driver.advance_time(LOAD_SECONDS + TICK_SECONDS)
    assert predictor.load_models() == 5


def test_last_models_that_exceed_one_iteration_are_committed_in_whole_groups(monkeypatch):
    driver, predictor, _ = start_slowly_loaded_wave(8)
    monkeypatch.setattr(publication, "MAX_ITERATION_CHANGES", 10)
    driver.advance_time(LOAD_SECONDS)
    finish_jobs_together(driver, range(2, 5))
    assert set(predictor.receive_update().announced_voters) == {2, 3, 4}
    finish_jobs_together(driver, range(5, 8))
    assert set(driver.machine.erasures.untrained_shards) == {5, 6, 7}
    driver.run_iteration()
    assert not driver.machine.erasures.untrained_shards


@pytest.mark.parametrize("is_sent", [True, False])
def test_large_last_group_is_announced_and_then_committed_without_its_load(monkeypatch, is_sent):
    monkeypatch.setattr(publication, "MIN_OVERLAPPED_GROUP_SIZE", 4)
    driver, predictor, _ = start_slowly_loaded_wave(8)
    version = get_version(driver)
    finish_jobs_together(driver, range(2, 8))
    assert (set(driver.machine.activation.announcement.voters), get_version(driver)) == (set(range(2, 8)), version)
    if is_sent:
        predictor.receive_update()
    driver.run_iteration()
    assert get_version(driver) == version
    driver.advance_time(publication.ANNOUNCEMENT_SEND_SECONDS if is_sent else publication.MIN_OFFER_SECONDS)
    assert (driver.machine.erasures.untrained_shards, get_version(driver)) == ({}, version + 1)


def test_few_last_models_are_announced_with_a_large_group_before_their_commit(monkeypatch):
    monkeypatch.setattr(publication, "MIN_OVERLAPPED_GROUP_SIZE", 4)
    driver, _, _ = start_slowly_loaded_wave(8)
    version = get_version(driver)
    driver.advance_time(3 * LOAD_SECONDS)
    finish_jobs_together(driver, range(2, 7))
    assert set(driver.machine.activation.announcement.voters) == set(range(2, 7))
    finish_jobs_together(driver, [7])
    assert (set(driver.machine.activation.announcement.voters), get_version(driver)) == (set(range(2, 8)), version)


def test_shards_of_the_group_that_is_being_committed_do_not_count_as_the_rest_of_the_wave():
    driver, predictor, _ = start_slowly_loaded_wave(8)
    driver.advance_time(3 * LOAD_SECONDS)
    finish_jobs_together(driver, range(2, 5))
    finish_jobs_together(driver, range(5, 7))
    driver.advance_time(LOAD_SECONDS + TICK_SECONDS)
    assert predictor.load_models() == 3
    assert (set(driver.machine.erasures.untrained_shards), predictor.load_models()) == ({5, 6, 7}, 0)


def test_individual_erasure_discards_no_finished_job_of_a_wave():
    driver = ControlDriver(trainer_count=8, training_seconds=1, min_voting_share=0.8)
    predictor = Predictor(driver)
    wave_id = driver.erase(*list(range(4)) * BULK_ID_COUNT)
    finish_jobs_together(driver, range(3))
    individual_id = driver.erase(1)
    finish_jobs_together(driver, [3])
    for _ in range(2):
        predictor.load_models()
    assert (driver.get_state(wave_id), driver.get_state(individual_id)) == ("retrained", "acknowledged")
    assert driver.list_dropped_shards() == [1]


@pytest.mark.parametrize(
    ("training_seconds", "wave_seconds", "overtakes"), [(1, 0, True), (30, 0, False), (1, 16, False)]
)
def test_short_job_of_an_individual_erasure_overtakes_a_wave_that_is_not_long(
    training_seconds, wave_seconds, overtakes
):
    driver = ControlDriver(shard_count=16, trainer_count=1, training_seconds=training_seconds, min_voting_share=0.8)
    driver.erase(*list(range(8)) * BULK_ID_COUNT)
    for _ in range(wave_seconds):
        driver.advance_time(1)
    driver.erase(15)
    assert driver.list_dropped_shards() == [15]
    driver.finish_jobs()
    assert ([job.snapshot.shard_index for job in driver.list_jobs()] == [15]) == overtakes


@pytest.mark.parametrize(("node_count", "expected_count"), [(8, 6), (9, 1), (48, 0)])
def test_wave_on_many_nodes_gets_few_sweep_rounds(node_count, expected_count):
    driver = ControlDriver(node_count=node_count)
    driver.erase(*list(range(8)) * BULK_ID_COUNT)
    first_round = driver.machine.purge.round
    for _ in range(6):
        driver.advance_time(purge.ROUND_INTERVAL_SECONDS + 0.01)
    assert driver.machine.purge.round - first_round == expected_count
