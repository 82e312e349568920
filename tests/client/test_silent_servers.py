"""A server that leaves a connection silent holds no call while another server answers."""

import asyncio
import socket

import pytest

from expunge import AsyncClient
from expunge.client import gateways, session
from tests.support.fake_cluster import TOKEN, create_prediction_reply
from tests.support.waiting import wait_until_async

SERVER_COUNT = 6


@pytest.fixture(autouse=True)
def select_first_server(monkeypatch):
    monkeypatch.setattr("random.getrandbits", lambda bit_count: 0)


async def test_long_running_call_leaves_a_silent_connection_whose_gateway_refuses_probes(cluster, monkeypatch):
    monkeypatch.setattr(session, "LIVENESS_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(session, "LIVENESS_TIMEOUT_SECONDS", 1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", cluster.gateways[0].url]
        async with AsyncClient(urls, TOKEN) as client:
            call = asyncio.create_task(client.ingest_arrow(b"arrow"))
            with (await asyncio.get_running_loop().sock_accept(listener))[0]:
                listener.close()
                await asyncio.wait([call], timeout=20)
                assert call.done()
            assert call.result().accepted == 1


async def test_connection_of_a_pending_call_has_tcp_keepalive(cluster, client):
    cluster.gateways[0].is_frozen = True
    call = asyncio.create_task(client.ingest_arrow(b"arrow"))
    await wait_until_async(lambda: cluster.gateways[0].requests)
    connection = next(iter(client._session._session.connector._acquired)).transport.get_extra_info("socket")
    assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
    assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= session.LIVENESS_TIMEOUT_SECONDS
    call.cancel()


@pytest.mark.parametrize("frozen_count", [3, 5])
async def test_prediction_succeeds_with_adjacent_frozen_predictors(cluster, frozen_count):
    for predictor in cluster.predictors[:frozen_count]:
        predictor.is_frozen = True
    urls = [predictor.url for predictor in cluster.predictors]
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, predictor_urls=urls, timeout_seconds=15) as client:
        assert (await client.predict(["a"])).scores == [0.75]


async def test_slow_predictor_among_frozen_ones_gets_enough_time(cluster):
    async def answer_slowly(request):
        await asyncio.sleep(0.6)
        return create_prediction_reply(cluster.version)

    for predictor in cluster.predictors:
        predictor.is_frozen, predictor.handler = predictor is not cluster.predictors[2], answer_slowly
    urls = [predictor.url for predictor in cluster.predictors[:4]]
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, predictor_urls=urls) as client:
        assert (await client.predict(["a"])).scores == [0.75]


async def test_erasure_succeeds_with_three_adjacent_frozen_gateways(cluster, monkeypatch):
    monkeypatch.setattr(gateways, "HEDGE_DELAY_SECONDS", 0.05)
    for gateway in cluster.gateways[:3]:
        gateway.is_frozen = True
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, timeout_seconds=15) as client:
        assert (await client.erase(["u1"], wait="queued")).id
