"""No job can count an erasure's records among those that a rollback or a restore has left unread."""

import pytest

from expunge.api import create_erasure_info
from expunge.protocol import UnreadData
from tests.control.test_health_verdict import send_reports
from tests.support.control import NODES, ControlDriver


@pytest.mark.parametrize("has_unread_data", [False, True])
def test_erasure_has_no_count_while_a_store_holds_unread_records(has_unread_data):
    driver = ControlDriver()
    send_reports(driver, has_predictor=False, has_unread_data=has_unread_data)
    erasure_id = driver.erase(0)
    for _ in range(3):
        driver.finish_jobs()
        driver.advance_time(5)
    info = create_erasure_info(driver.machine.erasures.get_details(erasure_id).status)
    assert (info.state, info.matched_records is None) == ("retrained", has_unread_data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-receipts-absent-disks.md")
def test_erasure_has_no_count_while_a_disk_that_the_restore_did_not_read_is_absent():
    driver = ControlDriver()
    driver.replace_leader()
    driver.machine.unread_data = UnreadData(1000, frozenset({NODES[0].name}), frozenset())
    send_reports(driver, has_predictor=False, nodes=NODES[:1])
    erasure_id = driver.erase(0)
    assert driver.machine.erasures.get_details(erasure_id).status.has_partial_counts
