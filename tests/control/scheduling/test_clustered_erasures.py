"""Steady erasures in some shards of an unpromoted ensemble leave slot time for its other shards."""

import pytest

from expunge import protocol
from expunge.control.retention import SECONDS_PER_DAY
from tests.control.scheduling.test_unpromoted_ensembles import create_driver
from tests.control.test_ensembles import SHARD_COUNT, create_copy_result, create_ensemble, erase_user
from tests.control.test_retention import configure_retention, record_cutoff
from tests.support.control import ControlDriver

pytestmark = pytest.mark.parametrize("first_erased_index", [0, 1])


def run_erasure_stream(driver, first_erased_index, duration_seconds):
    """Send one erasure a second to the shards from `first_erased_index` on. Unpromoted train jobs take 7 s."""
    for step in range(duration_seconds * 4):
        if step % 4 == 0:
            index = first_erased_index + step // 4 % (SHARD_COUNT - first_erased_index)
            erase_user(driver, index, index)
        for shard in list(driver.machine.trainers.open_shards.values()):
            if (attempt := shard.attempt) is None or attempt.result:
                continue
            if attempt.job.kind != "train" or shard.is_promoted or driver.now >= attempt.start_time + 7:
                create_result = create_copy_result if attempt.job.kind == "copy" else driver.create_result
                driver.run_iteration(create_result(attempt.job))
        driver.advance_time(1 / 4)


def test_build_finishes_under_steady_erasures(first_erased_index):
    driver = ControlDriver(training_seconds=1)
    create_ensemble(driver)
    run_erasure_stream(driver, first_erased_index, 100)
    assert driver.machine.shards.catalog.get_ensemble("second").is_ready


def test_promoted_shards_expire_under_steady_erasures(first_erased_index):
    driver = create_driver(shard_count=SHARD_COUNT, training_seconds=1)
    driver.run_iteration(protocol.PromoteEnsemble("second"))
    configure_retention(driver, 100)
    driver.advance_time(1000 * SECONDS_PER_DAY)
    run_erasure_stream(driver, first_erased_index, 20)
    driver.run_iteration(protocol.ConfirmRetention(100))
    cutoff_day = record_cutoff(driver)
    run_erasure_stream(driver, first_erased_index, 400)
    assert {shard.record.trained_cutoff_day for shard in driver.machine.shards.promoted} == {cutoff_day} == {900}
