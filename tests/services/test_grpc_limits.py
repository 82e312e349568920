"""The memory that gRPC calls take of a predictor."""

import asyncio

import grpc

from expunge.services.predictor import grpc_limits
from expunge.services.predictor.grpc_server import SERVICE_PATH
from tests.services.test_predictor_grpc import HEADERS, call_method, encode_request, get_error, start_grpc_predictor
from tests.support.waiting import wait_until_async

NEXT_VERSION = {"min_version": {"int64_param": 2}}
LARGE_ID = "x" * 1024**2


def assert_overloaded(error):
    assert error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
    assert error.trailing_metadata()["expunge-code"] == "overloaded"


async def test_large_messages_are_refused_above_their_budget_and_small_ones_are_not(tmp_path, monkeypatch):
    data = encode_request(id=LARGE_ID, parameters=NEXT_VERSION)
    monkeypatch.setattr(grpc_limits, "MAX_LARGE_MESSAGE_BYTES", 2 * len(data))
    async with start_grpc_predictor(tmp_path) as (running, address):
        calls = asyncio.gather(call_method(address, data), call_method(address, data))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 2)
        assert_overloaded(await get_error(address, data))
        await call_method(address, encode_request())
        running.plane.commit_version({0: None})
        await calls
        await asyncio.gather(call_method(address, data), call_method(address, data))


async def test_calls_are_refused_above_their_limit_until_one_is_cancelled(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_OPEN_CALL_COUNT", 1)
    async with start_grpc_predictor(tmp_path) as (running, address):
        call = asyncio.create_task(call_method(address, encode_request(parameters=NEXT_VERSION)))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 1)
        assert_overloaded(await get_error(address, encode_request()))
        call.cancel()
        await wait_until_async(lambda: not running.predictor._grpc_service._limiter.open_call_count)
        await call_method(address, encode_request())


async def test_connection_that_sends_no_message_does_not_delay_another(tmp_path):
    async with (
        start_grpc_predictor(tmp_path) as (running, address),
        grpc.aio.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)]) as channel,
    ):
        method, limiter = channel.stream_unary(SERVICE_PATH + "ModelInfer"), running.predictor._grpc_service._limiter
        calls = [method(metadata=list(HEADERS.items())) for _ in range(2 * grpc_limits.MAX_READ_COUNT)]
        await wait_until_async(lambda: limiter.open_call_count == len(calls))
        await call_method(address, encode_request())
        assert limiter.open_call_count == len(calls)
        await asyncio.gather(*(call.done_writing() for call in calls))
        assert {await call.code() for call in calls} == {grpc.StatusCode.INVALID_ARGUMENT}


async def test_message_that_does_not_arrive_frees_its_read(tmp_path, monkeypatch):
    async with start_grpc_predictor(tmp_path) as (_, address), grpc.aio.insecure_channel(address) as channel:
        method = channel.stream_unary(SERVICE_PATH + "ModelInfer")
        with monkeypatch.context() as patches:
            patches.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 0.05)
            calls = [method(metadata=list(HEADERS.items())) for _ in range(2 * grpc_limits.MAX_CONNECTION_READ_COUNT)]
            assert {await call.code() for call in calls} == {grpc.StatusCode.RESOURCE_EXHAUSTED}
        await channel.unary_unary(SERVICE_PATH + "ModelInfer")(encode_request(), metadata=list(HEADERS.items()))
