"""A time that a wrong clock has stored does not outlast the error."""

from expunge.control.scheduler import is_background_audit_due
from tests.support.control import ControlDriver


def test_audit_dated_in_the_future_is_due_again():
    driver = ControlDriver()
    shard, interval_seconds = driver.machine.shards[0], driver.config.training.audit_interval_seconds
    for offset_seconds, is_due in ((-2 * interval_seconds, True), (1, False), (2 * interval_seconds, True)):
        shard.record.audited_at = driver.now + offset_seconds
        assert is_background_audit_due(driver.config, shard, driver.now) == is_due
