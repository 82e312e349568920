"""A recorded call times out if its predictor is late, and not because the harness was."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from faults import timeouts
from faults.clients import PREDICT_TIMEOUT_SECONDS, RecordingClients
from faults.history import History, PredictCall
from tests.simulation.replacements import VirtualTimeLoop
from tests.support.fake_serving import create_config


@contextlib.asynccontextmanager
async def start_call(wait_before_reply: Callable[[], Awaitable[object]]) -> AsyncIterator[asyncio.Task[PredictCall]]:
    async def handle_request(request: web.BaseRequest) -> web.Response:
        await wait_before_reply()
        prediction = {"version": 1, "scores": [], "labels": [], "voting_shards": 1, "total_shards": 1}
        return web.json_response(prediction, headers={"Expunge-Version": "1"})

    async with RawTestServer(handle_request, host="127.0.0.1") as server, contextlib.AsyncExitStack() as stack:
        clients = RecordingClients(create_config(), "token", [], History())
        stack.push_async_callback(clients.close)
        yield asyncio.create_task(clients.predict_records(f"http://127.0.0.1:{server.port}", []))


async def test_stall_of_the_harness_does_not_fail_a_call() -> None:
    async with start_call(lambda: asyncio.sleep(0)) as task:
        await asyncio.sleep(0)
        time.sleep(PREDICT_TIMEOUT_SECONDS)
        call = await task
    assert (call.status, call.error) == (200, "")
    assert call.replied_at - call.sent_at >= PREDICT_TIMEOUT_SECONDS


async def test_call_without_a_reply_times_out_although_the_harness_stalls() -> None:
    may_reply = asyncio.Event()
    async with start_call(may_reply.wait) as task:
        await asyncio.sleep(0)
        time.sleep(1)
        call = await task
        may_reply.set()
    assert (call.status, call.error) == (0, "TimeoutError")


@pytest.mark.parametrize(("stall_seconds", "expected_seconds"), [(0, 2.5), (0.25, 2.5), (1, 3.25)])
def test_timeout_is_extended_only_by_the_excess_of_a_stall(stall_seconds: float, expected_seconds: float) -> None:
    async def measure_timeout() -> float:
        loop = asyncio.get_running_loop()
        with pytest.raises(TimeoutError):
            async with timeouts.limit_running_time(2.5):
                loop._advance_time(stall_seconds)
                await asyncio.Event().wait()
        return loop.time()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        assert runner.run(measure_timeout()) == pytest.approx(expected_seconds)
