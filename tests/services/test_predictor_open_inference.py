"""The Open Inference Protocol, through the stock Triton client and as plain JSON."""

import asyncio
import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tritonclient.http as triton

from expunge.config import EnsembleConfig
from tests.support.fake_serving import create_config, encode_request, start_predictor

INFER_PATH = "/v2/models/expunge/infer"
TEXTS = ["free money", "héllo 你好", ""]


def create_headers() -> dict[str, str]:
    """The client adds Inference-Header-Content-Length to the dictionary, so each call needs its own."""
    return {"Authorization": "Bearer predict"}


def create_text_input(is_binary: bool = True) -> triton.InferInput:
    tensor = triton.InferInput("text", [len(TEXTS)], "BYTES")
    return tensor.set_data_from_numpy(np.array(TEXTS, dtype=object), binary_data=is_binary)


async def test_triton_client_works_at_its_defaults(tmp_path: Path) -> None:
    def check_server(port: int, expected_scores: list[float]) -> None:
        with triton.InferenceServerClient(f"127.0.0.1:{port}") as client:
            assert client.is_server_live() and client.is_server_ready()
            assert client.is_model_ready("expunge", headers=create_headers())
            assert client.is_model_ready("expunge", "1", headers=create_headers())
            assert not client.is_model_ready("expunge", "2", headers=create_headers())
            assert not client.is_model_ready("other", headers=create_headers())
            assert client.get_server_metadata(headers=create_headers())["extensions"] == ["binary_tensor_data"]
            metadata = client.get_model_metadata("expunge", headers=create_headers())
            assert metadata["versions"] == ["1"]
            assert metadata["inputs"] == [{"name": "text", "datatype": "BYTES", "shape": [-1]}]

            result = client.infer("expunge", [create_text_input()], headers=create_headers())
            assert result.get_response()["model_version"] == "1"
            assert result.as_numpy("score").tolist() == expected_scores
            assert result.as_numpy("label").tolist() == [int(score >= 0.5) for score in expected_scores]
            assert (result.as_numpy("score").dtype, result.as_numpy("label").dtype) == (np.float64, np.int32)

            result = client.infer(
                "expunge",
                [create_text_input(is_binary=False)],
                model_version="1",
                outputs=[triton.InferRequestedOutput("score", binary_data=False)],
                request_id="request-7",
                parameters={"min_version": 1},
                headers=create_headers(),
            )
            assert result.get_response()["id"] == "request-7"
            assert result.get_response()["outputs"] == [
                {"name": "score", "datatype": "FP64", "shape": [3], "data": expected_scores}
            ]

            with pytest.raises(triton.InferenceServerException, match="Bearer"):
                client.infer("expunge", [create_text_input()])
            with pytest.raises(triton.InferenceServerException, match="version 7 is not served"):
                client.infer("expunge", [create_text_input()], model_version="7", headers=create_headers())

    async with start_predictor(tmp_path) as running:
        await asyncio.to_thread(check_server, running.port, running.plane.compute_scores(TEXTS))


async def test_triton_client_sends_features(tmp_path: Path) -> None:
    features = np.array([[0.5, 1, -2], [0, 0.25, 3]], np.float32)

    def infer_scores(port: int, is_binary: bool) -> list[float]:
        tensor = triton.InferInput("features", [2, 3], "FP32").set_data_from_numpy(features, binary_data=is_binary)
        with triton.InferenceServerClient(f"127.0.0.1:{port}") as client:
            return client.infer("expunge", [tensor], headers=create_headers()).as_numpy("score").tolist()

    async with start_predictor(tmp_path, create_config(ensemble=EnsembleConfig(feature_count=3))) as running:
        for is_binary in (True, False):
            scores = await asyncio.to_thread(infer_scores, running.port, is_binary)
            assert scores == running.plane.compute_scores(features.tolist())


async def test_nested_rows_must_match_the_shape(tmp_path: Path) -> None:
    statuses = []
    async with start_predictor(tmp_path, create_config(ensemble=EnsembleConfig(feature_count=3))) as running:
        for data in ([[1, 2, 3], [4, 5, 6]], [[1, 2, 3, 4], [5, 6]], [[1, 2], [3, 4], [5, 6]], [1, [2, 3, 4], 5, 6]):
            body = create_body(name="features", datatype="FP32", shape=[2, 3], data=data)
            statuses.append((await running.send_request(encode_request(body, INFER_PATH))).status)
    assert statuses == [200, 400, 400, 400]


def create_body(request_fields: dict[str, Any] | None = None, **tensor_fields: Any) -> dict[str, Any]:
    tensor = {"name": "text", "datatype": "BYTES", "shape": [1], "data": ["hello"]} | tensor_fields
    return {"inputs": [tensor]} | (request_fields or {})


def encode_binary_request(data: bytes, declared_size: int) -> bytes:
    header = json.dumps(create_body(data=None, parameters={"binary_data_size": declared_size})).encode()
    return encode_request(header + data, INFER_PATH, Inference_Header_Content_Length=len(header))


async def test_version_token_and_version_path_are_monotonic(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running:
        running.plane.is_leader_up = False
        for shard_index, fields in ((0, {"parameters": {"min_version": "2"}}), (1, {})):
            version = running.plane.commit_version({shard_index: None})
            body = create_body(fields, shape=[1, 1], data=[["hello"]])
            response = await running.send_request(encode_request(body, INFER_PATH))
            assert response.parse_json()["model_version"] == str(version)
        running.plane.commit_version({0: running.plane.create_model(9)})
        stale_path = f"/v2/models/expunge/versions/{version}/infer"
        assert (await running.send_request(encode_request(create_body(), stale_path))).status == 404


async def test_invalid_inference_requests_get_400(tmp_path: Path) -> None:
    bodies = [
        {},
        {"inputs": []},
        create_body(name="other"),
        create_body(datatype="FP32"),
        create_body(shape=[2]),
        create_body(shape=[-1]),
        create_body(shape=[0], data=[]),
        create_body(shape=[1025], data=["x"] * 1025),
        create_body(data=[1]),
        create_body(data=None),
        create_body(data=["x" * 65537]),
        create_body({"outputs": [{"name": "other"}]}),
        create_body({"parameters": {"min_version": -1}}),
        create_body({"parameters": {"min_version": True}}),
        b'{"other": ' + b"[" * 50_000,
    ]
    requests = [
        *(encode_request(body, INFER_PATH) for body in bodies),
        encode_request(create_body(), INFER_PATH, Inference_Header_Content_Length="x"),
        encode_binary_request(b"\x01\0\0\0a", 6),
        encode_binary_request(b"\x09\0\0\0a", 5),
        encode_binary_request(b"\x01\0\0\0ab", 6),
        encode_binary_request(b"\x01\0\0\0\xff", 5),
        encode_binary_request(b"", 0),
    ]
    async with start_predictor(tmp_path) as running:
        assert (await running.send_request(encode_binary_request(b"\x01\0\0\0a", 5))).status == 200
        for request in requests:
            response = await running.send_request(request)
            assert (response.status, response.parse_json()["code"]) == (400, "invalid_input"), request[:300]
