"""The rules for a model whose jobs take a fraction of a second."""

import pytest

from expunge.control import scheduler
from tests.support.control import TICK_SECONDS, ControlDriver

SHARD_COUNT = 32


@pytest.fixture
def driver():
    return ControlDriver(SHARD_COUNT, trainer_count=4, training_seconds=0.05)


def test_wave_drops_no_shard(driver):
    erasure_id = driver.erase(*range(SHARD_COUNT))
    driver.erase(*[31] * 20)
    while driver.get_state(erasure_id) != "retrained":
        assert driver.list_dropped_shards() == []
        driver.finish_jobs()


def test_bulk_erasure_of_a_few_shards_is_fenced_at_once(driver):
    assert driver.get_state(driver.erase(*[1, 2] * 20)) == "acknowledged"


def test_wave_whose_last_jobs_do_not_end_is_fenced_after_a_bounded_time(driver):
    erasure_id = driver.erase(*range(SHARD_COUNT))
    while len(driver.machine.erasures.untrained_shards) > 4:
        driver.finish_jobs()
    assert driver.get_state(erasure_id) == "queued"
    driver.advance_time(2 * scheduler.MAX_SHORT_JOB_SECONDS)
    assert driver.get_state(erasure_id) == "acknowledged"


@pytest.mark.parametrize("stage", ["queued", "running", "announced"])
def test_individual_erasure_is_fenced_at_once_at_any_stage_of_its_shards_job(driver, stage):
    driver.erase(*range(SHARD_COUNT))
    driver.advance_time(2 * scheduler.BURST_GAP_SECONDS)
    shard = next(shard for shard in driver.machine.shards if (shard.attempt is None) == (stage == "queued"))
    if stage == "announced":
        driver.poll_version()
        driver.run_iteration(driver.create_result(shard.attempt.job))
        assert shard.attempt.prefetch_number
    driver.erase(shard.record.index)
    assert (driver.list_dropped_shards(), shard.record.required_sequence) == ([shard.record.index], 2)


def test_stream_of_individual_erasures_does_not_keep_a_shard_out(driver):
    shard = driver.machine.shards[3]
    for _ in range(round(scheduler.BURST_GAP_SECONDS / TICK_SECONDS) + 2):
        driver.erase(3)
        driver.advance_time(TICK_SECONDS)
    attempt = shard.attempt
    driver.erase(3)
    assert shard.attempt is attempt
    driver.finish_jobs()
    assert shard.is_voting


@pytest.mark.parametrize(("checksum", "shard_count", "expected_rate"), [(None, 400, 40), (1, 400, 400 / 6)])
def test_ingest_jobs_are_limited_by_the_predictors_only_without_sums(checksum, shard_count, expected_rate):
    driver = ControlDriver(shard_count=shard_count, trainer_count=32, training_seconds=0.05)
    driver.checksum, job_counts = checksum, []
    for _ in range(round(32 / TICK_SECONDS)):
        driver.ingest_batch(range(shard_count))
        job_counts.append(len(driver.list_jobs()))
        driver.finish_jobs()
    assert sum(job_counts[-60:]) / (60 * TICK_SECONDS) == pytest.approx(expected_rate, rel=0.1)


def test_rewrites_of_a_wave_delay_no_ingest_job():
    driver, rewrite_seconds = ControlDriver(shard_count=128, trainer_count=32, training_seconds=0.05), 1
    driver.erase(*range(128))
    end_time, max_wait_seconds = driver.now + 25, 0
    while driver.now < end_time:
        driver.ingest_batch(range(128))
        attempts = [shard.attempt for shard in driver.machine.shards if shard.attempt and not shard.attempt.result]
        finished = [
            item for item in attempts if item.job.kind == "train" or driver.now > item.start_time + rewrite_seconds
        ]
        driver.run_iteration(*(driver.create_result(attempt.job) for attempt in finished))
        driver.advance_time(TICK_SECONDS)
        oldest_time = min(shard.untrained_time or driver.now for shard in driver.machine.shards)
        max_wait_seconds = max(max_wait_seconds, driver.now - oldest_time) if driver.now > end_time - 20 else 0
    assert not any(shard.unclean for shard in driver.machine.shards)
    assert max_wait_seconds < scheduler.get_ingest_interval_seconds(128) + rewrite_seconds / 2
