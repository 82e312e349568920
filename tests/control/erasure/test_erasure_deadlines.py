from msgspec.structs import replace

from tests.support.control import ControlDriver


def test_queued_erasure_keeps_its_deadline_when_the_setting_is_raised():
    driver = ControlDriver(deadline_seconds=900)
    erasure_id = driver.erase(*list(range(8)) * 4)
    driver.config = replace(driver.config, erasure=replace(driver.config.erasure, deadline_seconds=9000))
    driver.replace_leader()
    driver.advance_time(100)
    assert driver.get_state(erasure_id) == "queued"
    driver.advance_time(790)
    assert driver.get_state(erasure_id) == "acknowledged"
