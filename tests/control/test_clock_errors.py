"""A time that a wrong clock has stored does not outlast the error."""

from expunge.control.scheduling.job_classes import PERIODIC_AUDIT
from tests.support.control import ControlDriver


def test_audit_dated_in_the_future_is_due_again():
    driver = ControlDriver()
    shard, interval_seconds = driver.machine.shards[0], driver.config.training.audit_interval_seconds
    for offset_seconds, is_due in ((-2 * interval_seconds, True), (1, False), (2 * interval_seconds, True)):
        shard.record.audited_at = driver.now + offset_seconds
        assert (PERIODIC_AUDIT.get_ready_time(shard, driver.machine.dispatcher.conditions) <= driver.now) == is_due
