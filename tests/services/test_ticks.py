"""An idle leader gets fewer periodic ticks, and any work restores the short interval."""

import asyncio
import time
from unittest.mock import Mock

import pytest
import uvloop

from expunge.services.controller import ticks


@pytest.fixture
def scheduler(monkeypatch):
    """The scheduler of a leader that has been idle for IDLE_SECONDS. `run_timer` returns the delay that it skips."""
    clock, timers = Mock(now=0.0), []
    monkeypatch.setattr(ticks, "time", Mock(monotonic=lambda: clock.now))
    leader = Mock(is_committing=False, has_unanswered_poll=False, needs_iteration=False, has_urgent_input=False)
    leader.machine.erasures.unacknowledged, leader.machine.membership.members = {}, ["node-0"]
    loop = Mock(call_later=lambda *timer: timers.append(timer) or Mock())
    loop.call_soon = lambda callback: loop.call_later(0, callback)
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "get_running_loop", lambda: loop)
        scheduler = ticks.TickScheduler(leader, lambda starts_iteration: None)

    def run_timer():
        delay_seconds, callback = timers.pop()
        clock.now += delay_seconds
        callback()
        if callback == scheduler._queue_iteration:
            run_timer()
        return delay_seconds

    scheduler.leader, scheduler.run_timer = leader, run_timer
    scheduler.start_ticks()
    while clock.now < ticks.IDLE_SECONDS:
        assert run_timer() <= ticks.TICK_SECONDS
    return scheduler


def test_idle_leader_gets_the_long_interval_until_it_issues_a_command(scheduler):
    assert scheduler.run_timer() == ticks.IDLE_TICK_SECONDS
    scheduler.record_activity()
    assert [scheduler.run_timer() for _ in range(3)] == [ticks.TICK_SECONDS] * 3


def test_request_to_an_idle_leader_starts_an_iteration_at_once(scheduler):
    scheduler.leader.needs_iteration = True
    scheduler.schedule_ticks()
    assert scheduler.run_timer() == 0


@pytest.mark.parametrize(("is_committing", "unacknowledged"), [(True, {}), (False, {"erasure-0": None})])
def test_leader_is_not_idle_during_a_commit_or_before_an_acknowledgment(scheduler, is_committing, unacknowledged):
    scheduler.leader.is_committing, scheduler.leader.machine.erasures.unacknowledged = is_committing, unacknowledged
    scheduler.run_timer()
    assert scheduler.run_timer() == ticks.TICK_SECONDS


@pytest.mark.parametrize(
    ("is_wave_running", "expected_seconds"), [(False, ticks.MAX_ROUTINE_INTERVAL_SECONDS), (True, ticks.TICK_SECONDS)]
)
def test_leader_of_many_nodes_gets_the_short_interval_only_in_a_wave(scheduler, is_wave_running, expected_seconds):
    machine = scheduler.leader.machine
    machine.membership.members, machine.dispatcher.conditions.is_wave_running = range(400), is_wave_running
    scheduler.record_activity()
    assert [scheduler.run_timer() for _ in range(3)] == [expected_seconds] * 3


def test_replies_of_a_commit_are_sent_before_an_iteration_whose_timer_has_expired():
    """A wave's iteration takes 50 ms, for which the committed jobs would wait."""
    order = []

    async def finish_slow_commit():
        leader = Mock(is_committing=False, has_unanswered_poll=False, needs_iteration=False)
        leader.machine.membership.members = ["node-0"]
        scheduler = ticks.TickScheduler(leader, lambda _: order.append("iteration"))
        scheduler.record_activity()
        time.sleep(2 * ticks.TICK_SECONDS)
        asyncio.get_running_loop().call_soon(order.append, "reply")
        while len(order) < 2:
            await asyncio.sleep(0)
        scheduler.stop_ticks()

    uvloop.run(finish_slow_commit())
    assert order[:2] == ["reply", "iteration"]
