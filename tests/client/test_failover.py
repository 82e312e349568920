import asyncio
import time

import pytest
from aiohttp import web

from expunge import AsyncClient
from expunge.client import predictors, session
from expunge.client.endpoints import SUSPICION_SECONDS, EndpointPool
from expunge.errors import DiskFullError, InvalidInputError, NoCleanModelError, UnauthorizedError, UnavailableError
from tests.support.fake_cluster import TOKEN, FakeCluster, ReceivedRequest, create_error_reply, create_prediction_reply

SERVER_COUNT = 3


async def test_predictions_use_every_predictor(cluster: FakeCluster, client: AsyncClient) -> None:
    while not all(predictor.requests for predictor in cluster.predictors):
        assert (await client.predict(["a"])).scores == [0.75]


@pytest.mark.parametrize("fault", ["stopped", "frozen", "no_lease", "proxy_error"])
async def test_no_call_fails_with_one_faulty_node(cluster: FakeCluster, client: AsyncClient, fault: str) -> None:
    await client.predict(["a"])
    for server in (cluster.predictors[0], cluster.gateways[0]):
        if fault == "stopped":
            await server.stop()
        server.is_frozen = fault == "frozen"
        if fault == "no_lease":
            server.replies = [create_error_reply(503, "unavailable", 3600) for _ in range(100)]
        if fault == "proxy_error":
            server.replies = [web.Response(status=502, text="<html>") for _ in range(100)]
    for _ in range(6):
        assert (await client.predict(["a"])).version >= 5
        assert (await client.erase(["u1"])).state == "acknowledged"
        assert (await client.ingest([{"user_id": "u2", "text": "a", "label": 0}])).accepted == 1


@pytest.mark.parametrize("live_index", range(SERVER_COUNT))
async def test_call_reaches_the_third_gateway_when_two_are_frozen(
    cluster: FakeCluster, monkeypatch: pytest.MonkeyPatch, live_index: int
) -> None:
    monkeypatch.setattr("random.getrandbits", lambda bit_count: 0)  # The first attempt goes to gateway 0.
    for index, gateway in enumerate(cluster.gateways):
        gateway.is_frozen = index != live_index
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
        assert (await client.erase(["u1"], wait="queued")).id


def test_suspect_endpoint_gets_one_trial_request_per_interval() -> None:
    pool = EndpointPool("predictor", ["a", "b", "c"], first_index=0)
    pool.endpoints[1].mark_suspect(now=0)
    assert [pool.select_endpoint((), now=0.1).url for _ in range(4)] == ["a", "c", "a", "c"]
    assert [pool.select_endpoint((), now=SUSPICION_SECONDS).url for _ in range(6)] == ["a", "b", "c", "a", "c", "a"]


def test_suspect_endpoint_is_used_when_no_other_remains() -> None:
    pool = EndpointPool("predictor", ["a", "b"], first_index=0)
    pool.endpoints[0].mark_suspect(now=0)
    assert pool.select_endpoint([pool.endpoints[1]], now=0).url == "a"
    assert pool.select_endpoint(pool.endpoints, now=0) is None


async def test_frozen_predictor_is_avoided_and_then_recovers(cluster: FakeCluster, client: AsyncClient) -> None:
    frozen = cluster.predictors[0]
    frozen.is_frozen = True
    start_time = time.monotonic()
    for _ in range(100):
        await client.predict(["a"])
    assert len(frozen.requests) <= 3 + (time.monotonic() - start_time) / SUSPICION_SECONDS
    frozen.is_frozen = False
    frozen.requests.clear()
    async with asyncio.timeout(30):
        while len(frozen.requests) < 100:
            await client.predict(["a"])


async def test_retry_after_delays_the_next_attempt(cluster: FakeCluster, client: AsyncClient) -> None:
    for gateway in cluster.gateways:
        gateway.replies = [create_error_reply(429, "overloaded", 1)]
    start_time = time.monotonic()
    await client.erase(["u1"])
    assert time.monotonic() - start_time >= 1


async def test_back_pressure_is_not_a_timeout(cluster: FakeCluster) -> None:
    cluster.gateways[0].replies = [create_error_reply(429, "overloaded", 1) for _ in range(2)]
    async with AsyncClient(cluster.gateways[0].url, TOKEN, timeout_seconds=0.5) as client:
        assert (await client.ingest_arrow(b"arrow")).accepted == 1


async def test_timeout_reports_the_error_of_the_server(cluster: FakeCluster) -> None:
    await cluster.gateways[0].stop()
    for gateway in cluster.gateways:
        gateway.replies = [create_error_reply(503, "disk_full", 3600)]
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, timeout_seconds=1) as client:
        with pytest.raises(DiskFullError):
            await client.ingest_arrow(b"arrow")


async def test_timeout_names_a_frozen_gateway_beside_a_stopped_one(cluster: FakeCluster) -> None:
    frozen, stopped = cluster.gateways[:2]
    frozen.is_frozen = True
    await stopped.stop()
    async with AsyncClient([frozen.url, stopped.url], TOKEN, timeout_seconds=1) as client:
        with pytest.raises(UnavailableError, match=f"{frozen.url}.* timed out; {stopped.url}"):
            await client.get_status()


async def test_timeout_names_the_frozen_endpoints(cluster: FakeCluster) -> None:
    predictor = cluster.predictors[0]
    predictor.is_frozen = True
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, predictor_urls=[predictor.url]) as client:
        with pytest.raises(UnavailableError, match=f"no predictor answered within 0.2 s: {predictor.url}"):
            await client.predict(["a"], timeout_seconds=0.2)
    assert not cluster.list_requests("/v1/predictors")


@pytest.mark.parametrize(("status", "error_type"), [(400, InvalidInputError), (503, NoCleanModelError)])
async def test_permanent_error_is_not_retried(
    cluster: FakeCluster, client: AsyncClient, status: int, error_type: type[Exception]
) -> None:
    for predictor in cluster.predictors:
        predictor.replies = [create_error_reply(status, error_type.code)]
    with pytest.raises(error_type):
        await client.predict(["a"])


async def test_wrong_token_is_reported(cluster: FakeCluster) -> None:
    async with AsyncClient(cluster.get_gateway_urls(), "wrong") as client:
        with pytest.raises(UnauthorizedError):
            await client.predict(["a"])


async def test_discovery_replaces_a_dead_predictor_during_a_call(
    cluster: FakeCluster, client: AsyncClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(predictors, "REFRESH_INTERVAL_SECONDS", 0.05)
    cluster.listed_predictors = cluster.predictors[:1]
    await client.predict(["a"])
    await cluster.predictors[0].stop()
    cluster.listed_predictors = cluster.predictors[1:2]
    await client.predict(["a"])
    assert cluster.predictors[1].requests


async def test_predictions_continue_without_gateways(cluster: FakeCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(predictors, "REFRESH_INTERVAL_SECONDS", 0.01)
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
        await client.predict(["a"])
        cluster.listed_predictors = []
        await asyncio.sleep(0.1)
        for gateway in cluster.gateways:
            await gateway.stop()
        assert (await client.predict(["a"])).version == 5


async def test_slow_arrow_body_is_sent_once(cluster: FakeCluster, client: AsyncClient) -> None:
    answer_request = cluster.gateways[0].handler

    async def answer_slowly(request: ReceivedRequest) -> web.StreamResponse:
        await asyncio.sleep(0.6)
        return await answer_request(request)

    for gateway in cluster.gateways:
        gateway.handler = answer_slowly
    data = bytes(3 * 1024**2)
    await client.ingest_arrow(data)
    assert [request.body == data for request in cluster.list_requests("/v1/records")] == [True]


async def test_arrow_body_leaves_a_frozen_gateway(
    cluster: FakeCluster, client: AsyncClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(session, "LIVENESS_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(session, "LIVENESS_TIMEOUT_SECONDS", 0.5)
    cluster.gateways[0].is_frozen = True
    while not cluster.gateways[0].requests:
        assert (await client.ingest_arrow(b"arrow")).accepted == 1


async def test_large_batch_is_not_hedged_at_the_latency_of_small_ones(
    cluster: FakeCluster, client: AsyncClient
) -> None:
    async def answer_slowly(request: ReceivedRequest) -> web.Response:
        await asyncio.sleep(0.5)
        return create_prediction_reply(cluster.version)

    await client.predict(["a"])
    for predictor in cluster.predictors:
        predictor.handler = answer_slowly
    await client.predict(["a" * 500] * 1024, timeout_seconds=60)
    assert sum(len(request.body) > 500 for request in cluster.list_requests("/v1/predict")) == 1
