"""The rate follows a disk's limit, and the classes share it."""

import asyncio
import math
import threading
import time
from types import SimpleNamespace

import pytest

from expunge.services.store import io_scheduler
from expunge.services.store.io_scheduler import CLASS_WEIGHTS, IoScheduler, RateController, is_probe_congested
from expunge.storage.objects.io_classes import IoClass
from tests.support.waiting import wait_until_async

WINDOW_SECONDS = 0.5


def simulate_disk(controller: RateController, limit: float, window_count: int) -> tuple[float, float]:
    """Return the share of `limit` that was used, and the share of congested windows."""
    throughputs = []
    for _ in range(window_count):
        throughputs.append(min(controller.bytes_per_second, limit))
        controller.record_window(throughputs[-1], WINDOW_SECONDS, is_congested=controller.bytes_per_second > limit)
    return sum(throughputs) / window_count / limit, throughputs.count(limit) / window_count


def test_rate_stays_just_below_a_limit_that_changes():
    controller = RateController()
    for limit in (125e6, 5e6, 1000e6):
        simulate_disk(controller, limit, 400)
        used_share, congested_share = simulate_disk(controller, limit, 200)
        assert used_share > 0.9 and congested_share < 0.25, limit


def test_disk_without_congestion_is_not_paced():
    controller = RateController()
    controller.record_window(1e6, WINDOW_SECONDS, is_congested=False)
    assert controller.bytes_per_second == math.inf


def test_congestion_by_another_program_does_not_stop_bulk_writes():
    controller = RateController()
    for _ in range(20):
        controller.record_window(min(controller.bytes_per_second, 100e6), WINDOW_SECONDS, is_congested=True)
    assert controller.bytes_per_second > 35e6


@pytest.mark.parametrize("busy_window_count", [0, 20])
@pytest.mark.parametrize("stall_seconds", [30, 600])
def test_bulk_writes_resume_when_a_stall_of_the_disk_ends(busy_window_count, stall_seconds):
    controller, step_bytes = RateController(), 384 * 1024
    for _ in range(busy_window_count):
        controller.record_window(125e6, WINDOW_SECONDS, is_congested=False)
    controller.record_window(step_bytes / stall_seconds, stall_seconds, is_congested=True)
    assert step_bytes / controller.bytes_per_second < 0.5
    simulate_disk(controller, 125e6, round(45 / WINDOW_SECONDS))
    assert controller.bytes_per_second > 60e6


async def test_waiting_classes_get_turns_in_proportion_to_their_weights(tmp_path):
    scheduler, turns = IoScheduler(str(tmp_path / "probe")), []
    wait_for_turn = scheduler._wait_for_turn

    def record_turn(io_class, cost_bytes):
        wait_for_turn(io_class, cost_bytes)
        turns.append(io_class)

    def run_step(pacing):
        with pacing.pace_step(1200):
            pass

    scheduler._wait_for_turn, scheduler._next_step_time = record_turn, 1e9
    steps = [scheduler.run(io_class, run_step) for io_class in (IoClass.BACKGROUND, IoClass.PURGE) for _ in range(4)]
    await wait_until_async(lambda: len(scheduler._waiting_steps) == len(steps))
    scheduler.stop_pacing()
    await asyncio.gather(*steps)
    scheduler.close()
    assert turns[:4].count(IoClass.PURGE) == CLASS_WEIGHTS[IoClass.PURGE] and IoClass.BACKGROUND in turns[:4]


async def test_purge_step_waits_for_a_burst_of_small_writes(tmp_path, monkeypatch):
    monkeypatch.setattr(io_scheduler, "_MAX_YIELD_SECONDS", 600)
    scheduler, may_finish = IoScheduler(str(tmp_path / "probe")), threading.Event()

    def run_step(pacing):
        with pacing.pace_step(1200):
            return may_finish.is_set()

    small_writes = [scheduler.run_small_write(lambda _: may_finish.wait()) for _ in range(2)]
    purge_step = scheduler.run(IoClass.PURGE, run_step)
    assert not await scheduler.run(IoClass.INGEST, run_step)
    may_finish.set()
    assert await purge_step
    await asyncio.gather(*small_writes)
    scheduler.close()


def test_rate_recovers_from_a_slow_period_although_congestion_recurs():
    controller = RateController()
    simulate_disk(controller, 125e6, 100)
    simulate_disk(controller, 5e6, 400)
    for index in range(400):
        controller.record_window(min(controller.bytes_per_second, 125e6), WINDOW_SECONDS, is_congested=index % 10 == 0)
    assert controller.bytes_per_second > 40e6


@pytest.mark.parametrize("stall_count", [0, 5])
def test_probes_that_are_late_at_any_rate_do_not_stop_bulk_writes(stall_count):
    controller = RateController()
    simulate_disk(controller, 125e6, 100)
    for _ in range(stall_count):
        controller.record_window(1e4, 60, is_congested=True)
    for _ in range(1000):
        controller.record_window(min(controller.bytes_per_second, 125e6), WINDOW_SECONDS, is_congested=True)
    assert controller.bytes_per_second > 35e6


@pytest.mark.parametrize("congested_window_count", [3, 5, 7])
def test_rate_recovers_from_a_stall_although_only_some_windows_have_late_probes(congested_window_count):
    controller = RateController()
    simulate_disk(controller, 125e6, 100)
    controller.record_window(1e4, 3, is_congested=True)
    for index in range(1000):
        is_congested = index * congested_window_count % 10 < congested_window_count
        controller.record_window(min(controller.bytes_per_second, 125e6), WINDOW_SECONDS, is_congested)
    assert controller.bytes_per_second > 35e6


@pytest.mark.parametrize(
    ("seconds", "scheduling_delay", "expected"),
    [(0.01, 0.0001, False), (0.05, 0.0001, True), (0.05, 0.02, False), (0.3, 0.02, True)],
)
def test_probe_that_waited_for_the_cpu_shows_no_congestion(seconds, scheduling_delay, expected):
    assert is_probe_congested(seconds, 0.001, [0.0001, scheduling_delay]) == expected


@pytest.mark.parametrize(
    ("wake_up_delay", "step_seconds", "is_saturated"),
    [(0, 0, False), (0.2, 0, False), (0, 0.2, True), (0.2, 0.2, True)],
    ids=["idle", "starved CPU", "slow disk", "both"],
)
def test_only_a_slow_disk_lowers_the_throughput_of_a_window(monkeypatch, wake_up_delay, step_seconds, is_saturated):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds, sleep=time.sleep)

    def wait_for_timeout(timeout):
        clock.seconds += timeout + wake_up_delay

    monkeypatch.setattr(io_scheduler, "time", clock)
    monkeypatch.setattr(IoScheduler, "_probe_disk", lambda _: None)
    scheduler = IoScheduler("")
    scheduler._condition.wait, scheduler.controller.bytes_per_second = wait_for_timeout, 8e6
    for _ in range(100):
        with scheduler._pace_step(IoClass.PURGE, 400_000):
            clock.seconds += step_seconds
    scheduler.close()
    throughput = scheduler._window_bytes / scheduler._window_seconds
    assert throughput == pytest.approx(2e6 if is_saturated else 8e6, rel=0.02)
