"""An unpromoted plug-in holds the GIL in a trainer whose promoted job has yet to report."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.config import ModelConfig
from tests.control.test_ensembles import SHARD_COUNT, SPECIFICATION, create_ensemble, erase_user, finish_jobs
from tests.support.control import ControlDriver

KNOWN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/jobs-gil-blocks-ending-job.md")


@pytest.mark.parametrize("announces_end", [False, pytest.param(True, marks=KNOWN_BUG)])
def test_promoted_shard_returns_while_unpromoted_jobs_hold_the_gil(announces_end):
    driver = ControlDriver(trainer_count=4, training_seconds=0.1)
    create_ensemble(driver, specification=replace(SPECIFICATION, model=ModelConfig("package.module:Model")))
    for _ in range(100):
        finish_jobs(driver)
    trainers, shard = driver.machine.trainers, driver.machine.shards.find_shard(5)
    for local_index in range(SHARD_COUNT):
        erase_user(driver, 5, local_index)
    for blocked_seconds in range(5, 125):
        if announces_end and shard.attempt and shard.attempt.result is None:
            driver.run_iteration(protocol.AnnounceJobEnd(shard.attempt.job.attempt_id))
        for trainer_id in driver.node_names:
            if trainer_id in driver.trainer_ids and trainers.has_training_job(trainer_id, 1):
                driver.trainer_ids.remove(trainer_id)  # It neither polls nor reports until its restart.
            report = protocol.ReportBlockedTrainer(trainer_id, 1, blocked_seconds)
            if trainer_id not in driver.trainer_ids and driver.run_iteration(report) == [True]:
                driver.trainer_ids.append(trainer_id)
        if (attempt := shard.attempt) and attempt.result is None and attempt.trainer_id in driver.trainer_ids:
            driver.run_iteration(driver.create_result(attempt.job))
        driver.advance_time(1)
    assert shard.is_voting and not shard.untrained
