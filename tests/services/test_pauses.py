"""Repeated stalls shorten leases only for a while, and a long pause always counts."""

import pytest

from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS
from expunge.services.pauses import CHECK_TIMEOUT_SECONDS, READ_INTERVAL_SECONDS, PauseDetector


class StallingProcess:
    def __init__(self):
        self.now = 0.0
        self.pauses = PauseDetector(lambda: self.now)

    def run_then_stall(self, running_seconds, stalled_seconds):
        for _ in range(round(running_seconds / READ_INTERVAL_SECONDS)):
            self.now += READ_INTERVAL_SECONDS
            self.pauses.read_time()
        self.now += stalled_seconds
        return self.pauses.get_unchecked_seconds()


def test_short_pauses_without_a_check_reach_the_timeout_and_a_long_one_counts_again():
    process = StallingProcess()
    seconds = [process.run_then_stall(1.25, 0.75) for _ in range(10)]
    assert 0 < max(seconds) < 5 and seconds[3:] == [0] * 7
    assert process.run_then_stall(0, 60) == pytest.approx(59.5)
    assert process.run_then_stall(CHECK_TIMEOUT_SECONDS - 0.5, 0) > 60
    assert process.run_then_stall(0.5, 0) == 0


@pytest.mark.parametrize("stalled_seconds", [0.75, 60])
def test_check_that_spans_a_pause_counts_as_of_its_start(stalled_seconds):
    process = StallingProcess()
    process.run_then_stall(0, stalled_seconds)
    for _ in range(10):
        start_time = process.pauses.read_time()
        process.run_then_stall(0.25, stalled_seconds)
        process.pauses.record_check(start_time)
        assert process.pauses.get_unchecked_seconds() == pytest.approx(0.25 + stalled_seconds)


@pytest.mark.parametrize(
    ("running_seconds", "stalled_seconds"), [(0, 1), (0.25, 2.5), (2, 4), (1, 4), (2, 8), (3, 4), (3, 15)]
)
def test_repeated_pauses_without_any_check_shorten_no_lease(running_seconds, stalled_seconds):
    process = StallingProcess()
    process.pauses.allowed_seconds = ALLOWED_UNCHECKED_SECONDS
    for _ in range(100):
        process.run_then_stall(running_seconds, stalled_seconds)
        assert process.pauses.get_excess_seconds() == 0
    process.run_then_stall(0, 60)
    assert process.pauses.get_excess_seconds() >= 59.5 - ALLOWED_UNCHECKED_SECONDS


@pytest.mark.parametrize("first_running_seconds", [2.75, 4])
def test_long_pauses_within_the_allowance_add_up_whatever_an_earlier_pause_has_used(first_running_seconds):
    process = StallingProcess()
    process.pauses.allowed_seconds = ALLOWED_UNCHECKED_SECONDS
    process.run_then_stall(0, 1)
    process.run_then_stall(first_running_seconds, 15)
    for _ in range(3):
        process.run_then_stall(0.25, 15)
    assert process.pauses.get_excess_seconds() >= 40


def test_each_long_pause_counts_until_a_whole_timeout_has_followed_it():
    process = StallingProcess()
    process.run_then_stall(0, 100)
    assert process.run_then_stall(CHECK_TIMEOUT_SECONDS - 0.25, 50) > 150
    assert process.run_then_stall(0.25, 0) == pytest.approx(49.75)
    assert process.run_then_stall(CHECK_TIMEOUT_SECONDS - 0.5, 0) == pytest.approx(52.25)
    assert process.run_then_stall(0.25, 0) == 0
