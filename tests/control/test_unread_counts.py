"""No job can count an erasure's records among those that a rollback or a restore has left unread."""

import pytest

from expunge.api import create_erasure_info
from tests.control.test_health_verdict import send_reports
from tests.support.control import ControlDriver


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
