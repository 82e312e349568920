"""A plug-in call that never returns must not lengthen the timeout of other trainers for good."""

from expunge import protocol
from tests.control.scheduling.test_unpromoted_ensembles import create_driver, erase_user
from tests.control.test_ensembles import finish_jobs


def test_lost_trainer_is_removed_a_minute_after_another_was_blocked_for_an_hour():
    driver = create_driver(trainer_count=1)
    driver.run_iteration(protocol.ReportBlockedTrainer("node-0/1/blocked", 1, 3600))
    for _ in range(60):
        driver.advance_time(1)
    erase_user(driver, 5, 2)
    for _ in range(20):
        finish_jobs(driver, ensemble_ids=[0])
    trainer_id = driver.trainer_ids.pop()
    for _ in range(30):
        driver.advance_time(1)
    assert trainer_id not in driver.machine.trainers.trainers
