"""A build gets its share of the slots during a wave that does not end."""

import pytest

from expunge.control.scheduler import MAX_YIELD_SECONDS
from tests.control.scheduling.test_fair_queue import finish_old_jobs
from tests.control.test_ensembles import create_ensemble
from tests.support.control import ControlDriver

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/failovers-in-a-wave-starve-a-build.md"
)


@pytest.mark.parametrize(
    "leader_seconds", [2 * MAX_YIELD_SECONDS, pytest.param(MAX_YIELD_SECONDS - 5, marks=EXPECTED_FAILURE)]
)
def test_build_copies_a_shard_during_a_wave_with_repeated_failovers(leader_seconds):
    driver = ControlDriver(shard_count=8, trainer_count=2, training_seconds=1)
    driver.erase(*list(range(6)) * 4)
    create_ensemble(driver)
    ensemble_id = driver.machine.shards.catalog.get_ensemble("second").id
    initial_count = driver.machine.shards.pending_copy_counts[ensemble_id]
    for second in range(1, 71):
        driver.erase(*list(range(6)) * 4)
        finish_old_jobs(driver, 1)
        driver.advance_time(1)
        if second % leader_seconds == 0:
            driver.replace_leader()
    assert driver.machine.shards.pending_copy_counts[ensemble_id] < initial_count
