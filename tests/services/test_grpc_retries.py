"""A predictor ends a gRPC call that it does not answer with a status that the client's retry policy repeats."""

import asyncio
import json
import time
from contextlib import ExitStack, suppress

import grpc

from expunge.services.predictor import grpc_server
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.grpc_server import SERVICE_PATH, InferenceService
from tests.services.test_predictor_grpc import HEADERS, encode_request, start_grpc_predictor
from tests.support.waiting import WAIT_SECONDS

RETRY_POLICY = {
    "maxAttempts": 3,
    "initialBackoff": "0.01s",
    "maxBackoff": "0.01s",
    "backoffMultiplier": 1,
    "retryableStatusCodes": ["UNAVAILABLE"],
}


async def test_client_repeats_a_call_that_is_refused_as_unavailable(tmp_path, monkeypatch):
    def count_call(service, call_details, handle_call=InferenceService.service):
        calls.append(call_details)
        return handle_call(service, call_details)

    calls = []
    monkeypatch.setattr(InferenceService, "service", count_call)
    options = [("grpc.service_config", json.dumps({"methodConfig": [{"name": [{}], "retryPolicy": RETRY_POLICY}]}))]
    async with (
        start_grpc_predictor(tmp_path, wait_limits=WaitLimits(timeout_seconds=0.1)) as (running, address),
        grpc.aio.insecure_channel(address, options) as channel,
    ):
        running.plane.is_leader_up = running.plane.is_store_up = False
        running.plane.commit_version({0: None})
        call = channel.unary_unary(SERVICE_PATH + "ModelInfer")(encode_request(), metadata=list(HEADERS.items()))
        with suppress(grpc.aio.AioRpcError):
            await call
        assert (await call.code(), len(calls)) == (grpc.StatusCode.UNAVAILABLE, RETRY_POLICY["maxAttempts"])


def start_unaccepted_calls(channel, call_count):
    """This blocks the event loop, so the calls wait in gRPC's core. Those that arrive after the pause test nothing."""
    method = channel.unary_unary(SERVICE_PATH + "ModelInfer")
    calls = [method.future(encode_request(), metadata=list(HEADERS.items())) for _ in range(call_count)]
    time.sleep(1)
    return calls


async def open_channel(address, resources):
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_retries", 0)]
    channel = resources.enter_context(grpc.insecure_channel(address, options))
    await asyncio.to_thread(channel.unary_unary(SERVICE_PATH + "ServerLive"), b"", WAIT_SECONDS)
    return channel


async def get_status_codes(calls):
    return await asyncio.to_thread(lambda: {call.code() for call in calls})


async def test_burst_of_calls_is_not_cancelled(tmp_path):
    """By default, gRPC's core cancels some calls above 1,000, and all above 3,000."""
    with ExitStack() as resources:
        async with start_grpc_predictor(tmp_path) as (_, address):
            channels = [await open_channel(address, resources) for _ in range(2)]
            codes = await get_status_codes([call for item in channels for call in start_unaccepted_calls(item, 1000)])
    assert codes - {grpc.StatusCode.RESOURCE_EXHAUSTED} == {grpc.StatusCode.OK}


async def test_stop_ends_the_calls_that_were_not_accepted_as_unavailable(tmp_path, monkeypatch):
    def start_calls_and_stop(server, *arguments):
        calls.extend(start_unaccepted_calls(channel, 20))
        return stop_server(server, *arguments)

    calls, stop_server = [], grpc_server.stop_grpc_server
    monkeypatch.setattr(grpc_server, "stop_grpc_server", start_calls_and_stop)
    with ExitStack() as resources:
        async with start_grpc_predictor(tmp_path) as (_, address):
            channel = await open_channel(address, resources)
        assert await get_status_codes(calls) == {grpc.StatusCode.UNAVAILABLE}
