"""Any number of concurrent calls uses a bounded number of connections."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from expunge import AsyncClient
from expunge.api import Prediction
from expunge.client.predictors import MAX_CONCURRENT_ATTEMPTS, MAX_CONCURRENT_PREDICTIONS
from expunge.client.version_order import UNRESERVED_ATTEMPT_COUNT, VersionOrder
from expunge.errors import UnavailableError
from tests.support.fake_cluster import TOKEN, create_erasure_reply, create_prediction_reply
from tests.support.waiting import wait_until_async

SERVER_COUNT = 1
CALL_COUNT = 600


async def test_waiting_erasures_use_bounded_connections_and_do_not_block_a_later_one(cluster, client):
    is_wave_retrained, long_poll_count = asyncio.Event(), 0

    async def answer_request(request):
        nonlocal long_poll_count
        if b"later" in request.body:
            return create_erasure_reply("queued", 202, "later")
        if request.path.endswith("/later"):
            return create_erasure_reply("acknowledged", erasure_id="later")
        if "wait" in request.query or "wait=10" in request.headers.get("Prefer", ""):
            long_poll_count += 1
            await is_wave_retrained.wait()
        return create_erasure_reply("acknowledged" if is_wave_retrained.is_set() else "queued")

    cluster.gateways[0].handler = answer_request
    wave = asyncio.gather(*(client.erase([f"u{index}"]) for index in range(CALL_COUNT)))
    await wait_until_async(lambda: len(cluster.list_requests("/v1/erasures")) >= CALL_COUNT)
    assert (await client.erase(["later"])).state == "acknowledged"
    open_count = long_poll_count
    is_wave_retrained.set()
    assert {erasure.state for erasure in await wave} == {"acknowledged"}
    assert open_count < CALL_COUNT / 2


async def test_time_in_the_queue_is_no_timeout_while_gateways_answer(cluster, monkeypatch):
    monkeypatch.setattr("expunge.client.gateways.MAX_CONCURRENT_CALLS", 1)

    async def answer_slowly(request):
        await asyncio.sleep(0.05)
        return create_erasure_reply("queued")

    cluster.gateways[0].handler = answer_slowly
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, timeout_seconds=4) as client:
        erasures = await asyncio.gather(*(client.erase([f"u{index}"], wait="queued") for index in range(100)))
    assert {erasure.state for erasure in erasures} == {"queued"}


async def test_queued_calls_fail_together_if_no_gateway_answers(cluster, monkeypatch):
    monkeypatch.setattr("expunge.client.gateways.MAX_CONCURRENT_CALLS", 1)
    cluster.gateways[0].is_frozen = True
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, timeout_seconds=0.2) as client:
        calls = (client.erase([f"u{index}"], wait="queued") for index in range(50))
        assert {type(error) for error in await asyncio.gather(*calls, return_exceptions=True)} == {UnavailableError}
    assert len(cluster.gateways[0].requests) <= 2


async def test_concurrent_predictions_use_bounded_connections_and_keep_their_timeouts(cluster):
    predictor, may_answer = cluster.predictors[0], asyncio.Event()

    async def answer_later(request):
        await may_answer.wait()
        return create_prediction_reply(cluster.version)

    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, timeout_seconds=120) as client:
        await client.predict(["a"])
        predictor.handler = answer_later
        calls = asyncio.gather(*(client.predict(["a"]) for _ in range(CALL_COUNT)))
        await wait_until_async(lambda: len(predictor.requests) > CALL_COUNT / 3)
        with pytest.raises(UnavailableError):
            await client.predict(["a"], timeout_seconds=3)
        open_count = len(predictor.requests)
        may_answer.set()
        assert {prediction.version for prediction in await calls} == {cluster.version}
    assert open_count < CALL_COUNT / 2


async def test_pending_predictions_of_one_ensemble_do_not_block_another(cluster, client):
    predictor, may_answer = cluster.predictors[0], asyncio.Event()

    async def answer_request(request):
        if request.decode_body().get("ensemble") == "next":
            await may_answer.wait()
        return create_prediction_reply(cluster.version)

    predictor.handler = answer_request
    shadow_calls = asyncio.gather(
        *(client.predict(["a"], ensemble="next", timeout_seconds=120) for _ in range(CALL_COUNT))
    )
    await wait_until_async(lambda: len(predictor.requests) >= MAX_CONCURRENT_PREDICTIONS)
    (result,) = await asyncio.gather(client.predict(["a"], timeout_seconds=15), return_exceptions=True)
    may_answer.set()
    await shadow_calls
    assert isinstance(result, Prediction)


async def test_replies_of_another_route_do_not_defer_the_timeout_of_queued_calls(cluster, monkeypatch):
    monkeypatch.setattr("expunge.client.gateways.MAX_CONCURRENT_CALLS", 1)
    monkeypatch.setattr("expunge.client.predictors.REFRESH_INTERVAL_SECONDS", 0.05)
    gateway, default_handler = cluster.gateways[0], cluster.gateways[0].handler

    async def answer_only_discovery(request):
        if request.path != "/v1/predictors":
            await asyncio.Event().wait()
        return await default_handler(request)

    gateway.handler = answer_only_discovery
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
        await client.predict(["a"])
        client._gateways.timeout_seconds = 0.5
        calls = (client.erase([f"u{index}"], wait="queued") for index in range(10))
        # A call that enters the queue after the first has started rightly outlasts it.
        async with (semaphore := client._gateways._route_semaphores["POST", "erasures", False]):
            results = asyncio.gather(*calls, return_exceptions=True)
            await wait_until_async(lambda: len(semaphore._waiters or ()) == 10)
        assert {type(error) for error in await results} == {UnavailableError}
    assert len(cluster.list_requests("/v1/erasures")) <= 2


async def test_named_ensembles_leave_descriptors_to_the_promoted_one(cluster, client, monkeypatch):
    predictor, may_answer, file_limit = cluster.predictors[0], asyncio.Event(), 1024
    monkeypatch.setattr("resource.getrlimit", lambda _: (file_limit, file_limit))

    async def answer_request(request):
        if request.decode_body().get("ensemble"):
            await may_answer.wait()
        return create_prediction_reply(cluster.version)

    await client.predict(["a"])
    predictor.handler = answer_request
    shadow_calls = asyncio.gather(*(client.predict(["a"], ensemble=name, timeout_seconds=120) for name in "bc" * 200))
    await wait_until_async(lambda: len(predictor.requests) > 64)
    with pytest.raises(UnavailableError):
        await client.predict(["a"], ensemble="b", timeout_seconds=2)
    await client.predict(["a"])
    open_count = len(predictor.requests)
    may_answer.set()
    await shadow_calls
    # With three predictors, hedging multiplies the connections.
    assert MAX_CONCURRENT_ATTEMPTS * open_count <= file_limit / 2


async def test_overtaken_shadow_prediction_does_not_delay_the_default_ensemble():
    order, replies, tokens = VersionOrder(1), asyncio.Queue(), []

    async def request_shadow(min_version):
        tokens.append(min_version)
        await replies.get()
        return Mock(version=min_version)

    shadow_call = asyncio.create_task(order.get_shadow_prediction(request_shadow, timeout_seconds=120))
    for version in range(2, UNRESERVED_ATTEMPT_COUNT + 3):
        await wait_until_async(lambda token=version - 1: token in tokens)
        call = asyncio.create_task(order.get_prediction(AsyncMock(return_value=Mock(version=version))))
        await wait_until_async(call.done)
        assert call.result().version == version
        replies.put_nowait(None)
    replies.put_nowait(None)
    assert (await shadow_call).version == version


async def test_new_versions_are_returned_while_a_shadow_prediction_is_pending(cluster, client):
    predictor, replies, shadow_versions = cluster.predictors[0], asyncio.Queue(), []

    async def answer_request(request):
        version = cluster.version
        if request.decode_body().get("ensemble"):
            shadow_versions.append(version)
            await replies.get()
        return create_prediction_reply(version)

    await client.predict(["a"])
    predictor.handler = answer_request
    shadow_call = asyncio.create_task(client.predict(["a"], ensemble="next", timeout_seconds=120))
    for _ in range(UNRESERVED_ATTEMPT_COUNT + 2):
        await wait_until_async(lambda: cluster.version in shadow_versions)
        cluster.version += 1
        assert (await asyncio.wait_for(client.predict(["a"]), 15)).version == cluster.version
        replies.put_nowait(None)
    replies.put_nowait(None)
    assert (await shadow_call).version == cluster.version
