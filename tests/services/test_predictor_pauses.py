"""No wait of a request expires within a pause of the predictor, and a lease that has just ended is waited for."""

import asyncio
import threading

import pytest

from expunge.services.clock import LEASE_CLOCK
from expunge.services.predictor import rounds, scoring, sum_loader
from tests.support.fake_serving import GRANTOR_NAMES, RunningPredictor, create_config, start_predictor
from tests.support.waiting import wait_until_async

LEASE_SECONDS = 600


@pytest.fixture(autouse=True)
def extend_timeouts(monkeypatch):
    """A busy machine must not reach them. They stay far below the pauses."""
    monkeypatch.setattr(rounds, "RENEWAL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(sum_loader, "CHANGE_TIMEOUT_SECONDS", 60)


def simulate_pause(monkeypatch, seconds: float) -> None:
    """Advance both clocks, as after SIGSTOP. Unlike a paused virtual machine, that shows no step between them."""
    for name in ("_read_monotonic_clock", "_read_wall_clock"):
        read_clock = getattr(LEASE_CLOCK, name)
        monkeypatch.setattr(LEASE_CLOCK, name, lambda read_clock=read_clock: read_clock() + seconds)


def require_delayed_version(running: RunningPredictor) -> asyncio.Event:
    """Make the grantors refuse version 1. Version 2 is loaded once the result is set."""
    plane, model = running.plane, running.plane.create_model(8)
    gate = plane.map_gates[model.key] = asyncio.Event()
    plane.activate_version(version := plane.commit_version({0: model}), min_version=version)
    return gate


async def wait_until_deferred(running: RunningPredictor, request: asyncio.Task) -> None:
    await wait_until_async(lambda: running.predictor._batcher.waiting_request_count or request.done())


@pytest.mark.parametrize("min_version", [None, 0])
async def test_request_waits_for_the_version_and_the_lease_that_follow_a_pause(tmp_path, monkeypatch, min_version):
    async with start_predictor(tmp_path, create_config(LEASE_SECONDS)) as running:
        gate = require_delayed_version(running)
        simulate_pause(monkeypatch, LEASE_SECONDS)
        request = asyncio.create_task(running.predict_texts(min_version=min_version))
        await wait_until_deferred(running, request)
        assert not running.predictor.is_serving()
        gate.set()
        response = await request
        assert (response.status, response.parse_json().get("version")) == (200, 2)


@pytest.mark.parametrize("pause_seconds", [LEASE_SECONDS / 2, LEASE_SECONDS])
async def test_wait_for_a_version_does_not_expire_within_a_pause(tmp_path, monkeypatch, pause_seconds):
    async with start_predictor(tmp_path, create_config(LEASE_SECONDS)) as running:
        gate = require_delayed_version(running)
        request = asyncio.create_task(running.predict_texts(min_version=2))
        await wait_until_deferred(running, request)
        simulate_pause(monkeypatch, pause_seconds)
        running.predictor._batcher.check_waiting_requests()
        await asyncio.sleep(0)
        gate.set()
        assert (await request).status == 200


async def test_admitted_request_survives_a_pause_during_the_calibration(tmp_path, monkeypatch):
    has_started, may_finish, time_probe = threading.Event(), threading.Event(), scoring.Scorer._time_probe

    def wait_and_time_probe(*arguments):
        has_started.set()
        may_finish.wait(30)
        return time_probe(*arguments)

    monkeypatch.setattr(scoring.Scorer, "_time_probe", wait_and_time_probe)
    async with start_predictor(tmp_path, create_config(LEASE_SECONDS)) as running:
        request = asyncio.create_task(running.predict_texts(min_version=0))
        await wait_until_async(has_started.is_set)
        gate = require_delayed_version(running)
        simulate_pause(monkeypatch, LEASE_SECONDS)
        may_finish.set()
        await wait_until_async(lambda: running.predictor._batcher._queue._scorer.call_seconds)
        gate.set()
        response = await request
        assert (response.status, response.parse_json().get("version")) == (200, 2)


async def test_request_is_refused_if_no_renewal_follows_the_pause(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "RENEWAL_TIMEOUT_SECONDS", 1)
    async with start_predictor(tmp_path, create_config(LEASE_SECONDS)) as running:
        require_delayed_version(running)
        simulate_pause(monkeypatch, LEASE_SECONDS)
        response = await running.predict_texts(min_version=0)
        assert (response.status, response.parse_json()["error"]) == (503, "this predictor holds no lease")


async def test_predictor_that_is_cut_off_does_not_wait_for_a_renewal(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "MAX_LAG_SECONDS", 0.2)
    async with start_predictor(tmp_path, create_config(LEASE_SECONDS)) as running:
        running.plane.stopped_grantor_names.update(GRANTOR_NAMES)
        running.predictor._rounds.request_round()
        await wait_until_async(lambda: running.predictor._rounds.stop_reason)
        simulate_pause(monkeypatch, LEASE_SECONDS)
        request = asyncio.create_task(running.predict_texts(min_version=0))
        await wait_until_deferred(running, request)
        assert request.done() and request.result().status == 503
