"""After a restore, each ensemble copies its records to the others."""

from expunge.catalog import get_ensemble_id
from tests.control.test_ensembles import create_ensemble, finish_jobs
from tests.support.control import TICK_SECONDS, ControlDriver


def test_copies_into_the_promoted_ensemble_keep_a_slot_during_a_wave():
    driver = ControlDriver()
    create_ensemble(driver)
    for _ in range(100):
        finish_jobs(driver)
    for shard in driver.machine.shards.by_ensemble[1]:
        driver.machine.transitions.add_copy_target(shard, 0)
    driver.advance_time(TICK_SECONDS)
    driver.replace_leader()
    driver.advance_time(TICK_SECONDS)
    driver.erase(*range(8))
    assert {get_ensemble_id(job.snapshot.shard_index) for job in driver.list_jobs()} == {0, 1}
