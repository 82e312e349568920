"""The gateways share one rate of batches while many wait for the trainers."""

import pytest

from expunge import protocol
from expunge.control.ingest import BATCHES_PER_SECOND, MAX_PAUSE_SECONDS, MIN_PACED_BATCH_COUNT
from tests.support.control import ControlDriver


def test_gateways_take_turns_only_under_a_backlog():
    driver = ControlDriver()
    for _ in range(MIN_PACED_BATCH_COUNT):
        (attempt,) = driver.run_iteration(protocol.OpenIngest())
        assert attempt.pause_seconds == 0
        driver.ingest_batch([0], attempt)
    bulk_attempt, *attempts = driver.run_iteration(protocol.OpenIngest(is_bulk=True), *[protocol.OpenIngest()] * 200)
    assert bulk_attempt.pause_seconds == 0
    expected_seconds = [min(count / BATCHES_PER_SECOND, MAX_PAUSE_SECONDS) for count in range(1, 201)]
    assert [attempt.pause_seconds for attempt in attempts] == pytest.approx(expected_seconds)
