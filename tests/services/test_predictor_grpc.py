"""The Open Inference Protocol over gRPC, through the stock Triton client and its generated messages."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from datetime import timedelta

import grpc
import numpy as np
import pytest
import tritonclient.grpc.aio as triton
from tritonclient.grpc import service_pb2
from tritonclient.utils import InferenceServerException

from expunge.cluster.credentials import write_certificates
from expunge.cluster.ports import reserve_ports
from expunge.config import ClusterConfig, EnsembleConfig, NodeConfig, ServingConfig, TlsConfig
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.grpc_limits import MAX_MESSAGE_BYTES
from expunge.services.predictor.grpc_server import SERVICE_PATH
from expunge.transport import watched_files
from tests.support.fake_serving import create_config, start_predictor
from tests.support.waiting import wait_until_async

TEXTS = ["free money", "héllo 你好", ""]
HEADERS = {"authorization": "Bearer predict"}
TEXT_TENSOR = {"name": "text", "datatype": "BYTES", "shape": [1], "contents": {"bytes_contents": [b"private"]}}


@contextlib.asynccontextmanager
async def start_grpc_predictor(tmp_path, ensemble=None, tls=None, **options):
    """Yield the running predictor, and its address."""
    with contextlib.ExitStack() as reservations:
        node = NodeConfig("node-0", base_port=reserve_ports(1, reservations))
        serving = ServingConfig(lease_seconds=30, drain_seconds=0, grpc=True)
        config = create_config(ensemble=ensemble, serving=serving, cluster=ClusterConfig(nodes=(node,), tls=tls))
        async with start_predictor(tmp_path, config, **options) as running:
            yield running, f"127.0.0.1:{node.get_port('grpc')}"


def create_text_input():
    return triton.InferInput("text", [len(TEXTS)], "BYTES").set_data_from_numpy(np.array(TEXTS, dtype=object))


def encode_request(**fields):
    return service_pb2.ModelInferRequest(
        **{"model_name": "expunge", "inputs": [TEXT_TENSOR]} | fields
    ).SerializeToString()


async def call_method(address, data, headers=HEADERS, method="ModelInfer"):
    async with grpc.aio.insecure_channel(address) as channel:
        return await channel.unary_unary(SERVICE_PATH + method)(data, metadata=list(headers.items()), timeout=60)


async def get_error(*arguments, **options):
    with pytest.raises(grpc.aio.AioRpcError) as caught:
        await call_method(*arguments, **options)
    return caught.value


async def test_triton_client_works_at_its_defaults(tmp_path):
    async with start_grpc_predictor(tmp_path) as (running, address), triton.InferenceServerClient(address) as client:
        assert await client.is_server_live() and await client.is_server_ready()
        models = [("expunge", ""), ("expunge", "1"), ("expunge", "2"), ("other", "")]
        assert [await client.is_model_ready(*model, headers=HEADERS) for model in models] == [True, True, False, False]
        assert (await client.get_server_metadata(headers=HEADERS)).name == "expunge"
        metadata = await client.get_model_metadata("expunge", headers=HEADERS, as_json=True)
        assert metadata["versions"] == ["1"]
        assert metadata["inputs"] == [{"name": "text", "datatype": "BYTES", "shape": ["-1"]}]
        index = await client.get_model_repository_index(headers=HEADERS)
        assert [(model.name, model.state) for model in index.models] == [("expunge", "READY"), ("default", "READY")]

        expected_scores = running.plane.compute_scores(TEXTS)
        result = await client.infer("expunge", [create_text_input()], headers=HEADERS, request_id="request-7")
        response = result.get_response()
        assert (response.id, response.model_version, response.parameters["voting_shards"].int64_param) == (
            "request-7",
            "1",
            3,
        )
        assert result.as_numpy("score").tolist() == expected_scores
        assert result.as_numpy("label").tolist() == [int(score >= 0.5) for score in expected_scores]
        outputs = [triton.InferRequestedOutput("label")]
        result = await client.infer("default", [create_text_input()], "1", outputs, headers=HEADERS)
        assert [output.name for output in result.get_response().outputs] == ["label"]


@pytest.mark.parametrize(("datatype", "field"), [("FP32", "fp32_contents"), ("FP64", "fp64_contents")])
async def test_features_are_read_raw_or_typed_and_answered_in_the_same_form(tmp_path, datatype, field):
    vectors = np.array([[0.5, -1, 2], [0, 0.25, 1]], {"FP32": np.float32, "FP64": np.float64}[datatype])
    tensor = {"name": "features", "datatype": datatype, "shape": [2, 3]}
    async with start_grpc_predictor(tmp_path, EnsembleConfig(feature_count=3)) as (running, address):
        requests = [
            encode_request(inputs=[tensor], raw_input_contents=[vectors.tobytes()]),
            encode_request(inputs=[tensor | {"contents": {field: vectors.ravel()}}]),
        ]
        raw, typed = [service_pb2.ModelInferResponse.FromString(await call_method(address, data)) for data in requests]
        expected_scores = running.plane.compute_scores(vectors.tolist())
        assert np.frombuffer(raw.raw_output_contents[0]).tolist() == expected_scores
        assert (typed.outputs[0].contents.fp64_contents, typed.raw_output_contents) == (expected_scores, [])
        error = await get_error(address, encode_request(inputs=[tensor], raw_input_contents=[vectors.tobytes()[:-1]]))
        assert error.code() == grpc.StatusCode.INVALID_ARGUMENT


@pytest.mark.parametrize(
    "options",
    [
        {"parameters": {"min_version": 2}},
        {"parameters": {"min_version": "2"}},
        {"headers": {"expunge-min-version": "2"}},
    ],
)
async def test_request_waits_for_the_version_of_its_token(tmp_path, options):
    options = options | {"headers": HEADERS | options.get("headers", {})}
    async with start_grpc_predictor(tmp_path) as (running, address), triton.InferenceServerClient(address) as client:
        call = asyncio.create_task(client.infer("expunge", [create_text_input()], **options))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count or call.done())
        running.plane.commit_version({0: None})
        result = await call
        assert result.get_response().model_version == "2"
        assert result.as_numpy("score").tolist() == running.plane.compute_scores(TEXTS)


async def test_request_without_a_token_gets_no_older_version_than_another_predictor_has_served(tmp_path):
    async with start_grpc_predictor(tmp_path) as (running, address):
        running.plane.is_leader_up = False
        running.plane.commit_version({0: None})
        assert (
            service_pb2.ModelInferResponse.FromString(await call_method(address, encode_request())).model_version == "2"
        )


async def test_invalid_requests_get_their_status_and_are_not_quoted(tmp_path):
    codes = grpc.StatusCode
    invalid_tensors = [
        {"name": "other"},
        {"datatype": "FP32"},
        {"shape": [2]},
        {"shape": [-1]},
        {"shape": [1, 1, 1]},
        {"contents": {"bytes_contents": [b"private\xff"]}},
        {"contents": {"bytes_contents": [b"private" * 10_000]}},
        {"shape": [1025], "contents": {"bytes_contents": [b"private"] * 1025}},
    ]
    cases = [
        *((encode_request(inputs=[TEXT_TENSOR | fields]), codes.INVALID_ARGUMENT) for fields in invalid_tensors),
        (encode_request(inputs=[]), codes.INVALID_ARGUMENT),
        (encode_request(inputs=[TEXT_TENSOR] * 2), codes.INVALID_ARGUMENT),
        (encode_request(raw_input_contents=[b"\x07\0\0\0private"]), codes.INVALID_ARGUMENT),
        (encode_request(outputs=[{"name": "private"}]), codes.INVALID_ARGUMENT),
        (encode_request(parameters={"min_version": {"int64_param": -1}}), codes.INVALID_ARGUMENT),
        (encode_request(parameters={"min_version": {"double_param": 9}}), codes.INVALID_ARGUMENT),
        (encode_request(model_version="latest"), codes.INVALID_ARGUMENT),
        (b"\xffprivate", codes.INVALID_ARGUMENT),
        (encode_request(model_version="7"), codes.NOT_FOUND),
        (encode_request(model_name="other" * 10_000), codes.NOT_FOUND),
        (encode_request(id="x" * MAX_MESSAGE_BYTES), codes.RESOURCE_EXHAUSTED),
        (encode_request(parameters={"min_version": {"uint64_param": 9}}), codes.UNAVAILABLE),
    ]
    async with start_grpc_predictor(tmp_path, wait_limits=WaitLimits(timeout_seconds=0)) as (_, address):
        errors = [await get_error(address, data, HEADERS | {"expunge-min-version": "1"}) for data, _ in cases]
        assert [error.code() for error in errors] == [expected_code for _, expected_code in cases]
        assert [error.details() for error in errors if "private" in error.details()] == []
        assert errors[-1].trailing_metadata()["expunge-code"] == "unavailable"
        assert (await get_error(address, b"", method="ModelStreamInfer")).code() == codes.UNIMPLEMENTED


@pytest.mark.parametrize("method", ["ModelInfer", "ModelReady", "ModelMetadata", "ServerMetadata", "RepositoryIndex"])
async def test_method_needs_a_token_that_may_predict(tmp_path, method):
    async with start_grpc_predictor(tmp_path) as (_, address):
        for headers, expected_code in [
            ({}, grpc.StatusCode.UNAUTHENTICATED),
            ({"authorization": "Bearer wrong"}, grpc.StatusCode.UNAUTHENTICATED),
            ({"authorization": "Bearer erase"}, grpc.StatusCode.PERMISSION_DENIED),
        ]:
            assert (await get_error(address, encode_request(), headers, method)).code() == expected_code


async def test_revoked_token_is_refused_on_an_open_connection(tmp_path):
    async with start_grpc_predictor(tmp_path) as (running, address), triton.InferenceServerClient(address) as client:
        await client.infer("expunge", [create_text_input()], headers=HEADERS)
        running.predictor._authorizer.get_digests = dict
        with pytest.raises(InferenceServerException, match="UNAUTHENTICATED"):
            await client.infer("expunge", [create_text_input()], headers=HEADERS)


async def test_stopping_predictor_answers_the_calls_in_progress_and_outlives_a_cancelled_one(tmp_path):
    async with start_grpc_predictor(tmp_path) as (running, address):
        data = encode_request(parameters={"min_version": {"int64_param": 2}})
        cancelled_call, call = (asyncio.create_task(call_method(address, data)) for _ in range(2))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 2)
        cancelled_call.cancel()
        running.stop.set()
        await wait_until_async(lambda: not running.predictor.is_serving())
        running.plane.commit_version({0: None})
        assert service_pb2.ModelInferResponse.FromString(await call).model_version == "2"
        await running.task
        assert (await get_error(address, data)).code() == grpc.StatusCode.UNAVAILABLE


async def test_tls_is_required_and_follows_a_renewal(tmp_path, monkeypatch):
    monkeypatch.setattr(watched_files, "CHECK_INTERVAL_SECONDS", 0)
    (old,), (new,) = (write_certificates(tmp_path / name, [NodeConfig("node-0")], timedelta(days=1)) for name in "ab")
    tls = TlsConfig(
        certificate_file=str(old / "certificate.pem"), key_file=str(old / "key.pem"), ca_file=str(old / "ca.pem")
    )

    async def can_predict(directory):
        options = {"ssl": True, "root_certificates": str(directory / "ca.pem")} if directory else {}
        channel_arguments = [("grpc.use_local_subchannel_pool", 1)]
        async with triton.InferenceServerClient(address, channel_args=channel_arguments, **options) as client:
            with contextlib.suppress(InferenceServerException):
                return bool(await client.infer("expunge", [create_text_input()], headers=HEADERS))
        return False

    async with start_grpc_predictor(tmp_path, tls=tls) as (_, address):
        assert [await can_predict(directory) for directory in (None, old, new)] == [False, True, False]
        shutil.copy(new / "certificate.pem", old)
        assert await can_predict(old)
        shutil.copy(new / "key.pem", old)
        assert [await can_predict(directory) for directory in (old, new)] == [False, True]


def test_predictor_imports_nothing_for_grpc_until_it_is_on():
    code = "import sys, expunge.services.predictor.server; print([name for name in sys.modules if 'grpc' in name])"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"
