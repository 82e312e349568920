"""The benchmarks' gateway client, against gateways that the tests script."""

import asyncio
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from benchmarks.harness import gateway
from benchmarks.harness.clusters import Endpoints
from benchmarks.harness.gateway import GatewayClient

# Far above the tests' duration, so that only a hedge can end an attempt at an unresponsive gateway.
TIMEOUT_SECONDS = 3600


async def test_request_is_hedged_past_two_unresponsive_gateways() -> None:
    async def answer_request(request: web.BaseRequest) -> web.Response:
        return web.Response(body=b"reply")

    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        async with RawTestServer(answer_request) as server:
            ports = first.getsockname()[1], second.getsockname()[1], server.port
            async with GatewayClient(Endpoints([f"http://127.0.0.1:{port}" for port in ports], "secret")) as client:
                # Neither unresponsive gateway gets the second request.
                for is_hedged in (True, False):
                    reply = client.request("GET", "/v1/status", timeout_seconds=TIMEOUT_SECONDS, is_hedged=is_hedged)
                    assert await asyncio.wait_for(reply, 60) == b"reply"


async def test_long_poll_of_a_live_gateway_is_not_duplicated(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(gateway, "PROBE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    paths, is_probed = [], asyncio.Event()

    async def answer_after_probe(request: web.BaseRequest) -> web.Response:
        paths.append(request.path)
        if request.path == "/health/live":
            asyncio.get_running_loop().call_later(0.3, is_probed.set)
        else:
            await is_probed.wait()
        return web.Response(body=b"reply")

    async with RawTestServer(answer_after_probe) as first, RawTestServer(answer_after_probe) as second:
        endpoints = Endpoints([f"http://127.0.0.1:{server.port}" for server in (first, second)], "secret")
        async with GatewayClient(endpoints) as client:
            assert await client.request("GET", "/v1/status", is_hedged=True) == b"reply"
    assert (paths.count("/v1/status"), client.retry_count) == (1, 0)
