"""A disk of a lost history that starts long after its cluster was founded again."""

import pytest

from expunge.control.state.skipped_attempts import MAX_SKIPPED_RANGE_COUNT
from tests.control.state.test_skipped_attempts import is_unread, open_attempt
from tests.support.control import ControlDriver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sweep-forgets-old-attempt-ranges.md")
def test_ids_of_a_lost_history_stay_unread_through_many_leaders():
    driver = ControlDriver()
    lost_id = open_attempt(driver) + 1
    driver.now = 1.8e9
    for _ in range(MAX_SKIPPED_RANGE_COUNT + 1):
        driver.replace_leader()
        open_attempt(driver)
        driver.advance_time(2)
        driver.sweep_nodes()
    assert is_unread(driver, lost_id)
