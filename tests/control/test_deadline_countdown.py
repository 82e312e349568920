"""P6: the version header always carries the countdown of the unenforced erasure whose deadline is nearest."""

import pytest

from tests.support.control import ControlDriver


def test_countdown_follows_the_nearest_deadline_without_a_new_version():
    driver = ControlDriver()
    version, received_at = driver.machine.versions.header.version, driver.now
    driver.erase(*range(8))
    assert driver.machine.versions.header.countdown.deadline_at == received_at + 900
    driver.erase(*range(8), waited_seconds=100)
    driver.advance_time(50)
    driver.replace_leader()
    header = driver.machine.versions.header
    assert header.version == version
    assert header.countdown.deadline_at == pytest.approx(received_at + 800)
    assert 750 - 60 < header.countdown.remaining_seconds < 750


def test_countdown_is_removed_by_the_version_that_enforces_the_last_erasure():
    driver = ControlDriver(trainer_count=8)
    driver.erase(*range(8))
    assert driver.machine.versions.header.countdown is not None
    driver.finish_jobs()
    assert not driver.machine.erasures.unenforced
    assert driver.machine.versions.header.countdown is None


def test_erasure_that_is_fenced_at_admission_needs_no_countdown():
    driver = ControlDriver()
    driver.erase(0)
    assert driver.machine.versions.header.countdown is None
