"""I6: the wait for a dead predictor's lease starts soon after its death, and not at the end of a wave."""

import pytest

from expunge import protocol
from expunge.control.acknowledgment import MAX_CLOCK_DRIFT, NEXT_POLL_TIMEOUT_SECONDS
from expunge.control.polls import answer_poll
from tests.support.control import TICK_SECONDS, ControlDriver

REGISTRATION = protocol.RegisterPredictor("predictor", "node-0", "", 0)
WAVE_SECONDS = 1.5


@pytest.mark.parametrize(
    ("history", "expected_state"),
    [("dead", "retrained"), ("held poll", "queued"), ("registered again", "queued")],
)
def test_acknowledgment_one_lease_after_the_last_reply(history, expected_state):
    driver = ControlDriver(trainer_count=8)
    driver.run_iteration(REGISTRATION, poll := protocol.PollVersion("predictor", 0, 0, 0, 0))
    if history == "held poll":
        driver.run_iteration(protocol.PollVersion("predictor", 0, 0, 0, 0))
    answer_poll(driver.machine, poll, True, driver.now)
    erasure_id = driver.erase(*range(8))
    driver.advance_time(NEXT_POLL_TIMEOUT_SECONDS + TICK_SECONDS)
    lease_end_time = driver.now + driver.config.serving.lease_seconds * (1 + MAX_CLOCK_DRIFT)
    driver.advance_time(WAVE_SECONDS)
    if history == "registered again":
        driver.run_iteration(REGISTRATION)
    driver.finish_jobs()
    while driver.now < lease_end_time - TICK_SECONDS:
        driver.advance_time(TICK_SECONDS)
    assert driver.get_state(erasure_id) == "queued"
    driver.advance_time(2 * TICK_SECONDS)
    assert driver.get_state(erasure_id) == expected_state
