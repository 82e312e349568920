"""A build's job that does not finish occupies the only training slot."""

import pytest

from tests.control.test_ensembles import create_ensemble, erase_user, finish_jobs
from tests.support.control import ControlDriver


def run_promoted_jobs(driver, duration_seconds):
    end_time = driver.now + duration_seconds
    while driver.now < end_time:
        finish_jobs(driver, ensemble_ids=[0])


@pytest.mark.parametrize("blocked_seconds", [5, 40])
def test_blocked_build_yields_the_only_slot_to_a_wave(blocked_seconds):
    driver = ControlDriver(trainer_count=1, training_seconds=0.1)
    create_ensemble(driver)
    run_promoted_jobs(driver, blocked_seconds)
    for shard_index in range(len(driver.machine.shards.promoted)):
        erase_user(driver, shard_index, 2)
    run_promoted_jobs(driver, 120)
    assert not any(shard.untrained for shard in driver.machine.shards.promoted)
