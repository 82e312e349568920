"""The retry policy of a gRPC client, and a predictor's refusals."""

import json
from contextlib import suppress

import grpc
import pytest

from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.grpc_server import SERVICE_PATH, InferenceService
from tests.services.test_predictor_grpc import HEADERS, encode_request, start_grpc_predictor

RETRY_POLICY = {
    "maxAttempts": 3,
    "initialBackoff": "0.01s",
    "maxBackoff": "0.01s",
    "backoffMultiplier": 1,
    "retryableStatusCodes": ["UNAVAILABLE"],
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/grpc-refusals-are-not-retried.md")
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
