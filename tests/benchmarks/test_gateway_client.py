"""The benchmarks' gateway client, against gateways that the tests script."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from benchmarks.harness.clusters import Endpoints
from benchmarks.harness.gateway import GatewayClient

STALL_SECONDS = 2


async def test_request_waits_for_a_stalled_gateway() -> None:
    """A hedge would remove the stall from the measured time."""

    async def answer_after_stall(request: web.BaseRequest) -> web.Response:
        await asyncio.sleep(STALL_SECONDS)
        return web.json_response("stalled")

    async def answer_immediately(request: web.BaseRequest) -> web.Response:
        return web.json_response("healthy")

    async with RawTestServer(answer_after_stall) as first, RawTestServer(answer_immediately) as second:
        endpoints = Endpoints([f"http://127.0.0.1:{server.port}" for server in (first, second)], "secret")
        async with GatewayClient(endpoints) as client:
            assert [await client.get("/v1/status", str) for _ in range(3)] == ["stalled", "healthy", "stalled"]
