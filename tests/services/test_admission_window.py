"""A gateway refuses erasures while the leader admits them more slowly than they arrive."""

import contextlib
from collections import deque
from types import SimpleNamespace

import pytest

from expunge.errors import OverloadedError
from expunge.services.gateway import admission_window
from expunge.services.gateway.admission_window import CLUSTER_WINDOW_SIZE, MAX_DELAY_SECONDS, MIN_WINDOW_SIZE


class GatewayDriver:
    def __init__(self, node_count):
        self.now, self.delays = 0.0, []
        self._node_count, self._window, self._queue = node_count, admission_window.AdmissionWindow(), deque()

    def run_seconds(self, seconds, arrival_rate, admission_rate):
        """Return the number of refusals. The rates are multiples of 10."""
        refusal_count = 0
        for _ in range(10 * seconds):
            self.now += 0.1
            for _ in range(min(admission_rate // 10, len(self._queue))):
                arrival_time, request = self._queue.popleft()
                request.close()
                self.delays.append(self.now - arrival_time)
            for _ in range(arrival_rate // 10):
                try:
                    (request := contextlib.ExitStack()).enter_context(self._window.track_request(self._node_count))
                    self._queue.append((self.now, request))
                except OverloadedError:
                    refusal_count += 1
        return refusal_count


@pytest.fixture
def create_driver(monkeypatch):
    def create_gateway(node_count):
        driver = GatewayDriver(node_count)
        monkeypatch.setattr(admission_window, "time", SimpleNamespace(monotonic=lambda: driver.now))
        return driver

    return create_gateway


def test_erasures_that_arrive_at_twice_the_admission_rate_for_a_minute_are_refused(create_driver):
    driver = create_driver(node_count=200)
    assert driver.run_seconds(60, arrival_rate=200, admission_rate=100) == pytest.approx(6000, rel=0.03)
    assert max(driver.delays) < 3 * MAX_DELAY_SECONDS
    driver.run_seconds(2, arrival_rate=50, admission_rate=100)
    assert driver.run_seconds(10, arrival_rate=50, admission_rate=100) == 0
    assert driver.delays[-1] == pytest.approx(0.1)


def test_burst_that_is_admitted_in_time_is_not_refused(create_driver):
    assert create_driver(node_count=200).run_seconds(1, arrival_rate=20_000, admission_rate=20_000) == 0


@pytest.mark.parametrize(("node_count", "window_size"), [(4, CLUSTER_WINDOW_SIZE // 4), (200, MIN_WINDOW_SIZE)])
def test_stall_refuses_only_the_requests_beyond_the_window(create_driver, node_count, window_size):
    assert create_driver(node_count).run_seconds(60, arrival_rate=10, admission_rate=0) == 600 - window_size
