"""A disk of a lost history that starts long after its cluster was founded again."""

from expunge.control.state.skipped_attempts import MAX_SKIPPED_RANGE_COUNT, add_skipped_attempts, drop_old_ranges
from expunge.formats import EPOCH_SHIFT
from tests.control.state.test_skipped_attempts import is_unread, open_attempt
from tests.support.control import ControlDriver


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


def test_only_the_ranges_of_later_leaders_are_dropped():
    clock_id, epoch_start = 10**11, 1 << EPOCH_SHIFT
    unread = add_skipped_attempts(None, 1, clock_id - 500)  # The report of one surviving disk.
    unread = add_skipped_attempts(unread, clock_id - 499, clock_id)  # The founding leader's first attempt.
    unread = add_skipped_attempts(unread, clock_id + 5, clock_id + 5, frozenset({"disk"}))  # An open ingest.
    unread = add_skipped_attempts(unread, epoch_start - 100, epoch_start)  # A recovery.
    for index in range(1, MAX_SKIPPED_RANGE_COUNT + 3):
        unread = add_skipped_attempts(unread, epoch_start + 100 * index, epoch_start + 100 * index + 50)
    assert drop_old_ranges(unread).skipped == (*unread.skipped[:4], *unread.skipped[-MAX_SKIPPED_RANGE_COUNT:])
