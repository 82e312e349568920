"""The predictor's HTTP server, on uvloop as in production."""

import asyncio
import functools
import json
import resource
import subprocess
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from expunge.api import MAX_TEXT_BYTES
from expunge.config import ClusterConfig, EnsembleConfig, ServingConfig, TlsConfig
from expunge.services.predictor.connections import HttpLimits
from expunge.transport.certificates import CertificateAuthority
from expunge.transport.tls_identity import get_client_context
from tests.support.fake_serving import create_config, encode_request, read_response, start_predictor

BODY = json.dumps({"texts": ["free money"]}).encode()


def run_on_uvloop(test: Callable[..., Awaitable[None]]) -> Callable[..., None]:
    @functools.wraps(test)
    def run_test(**arguments: Any) -> None:
        uvloop.run(test(**arguments))

    return run_test


@run_on_uvloop
async def test_invalid_requests_get_a_4xx_and_keep_the_connection(tmp_path: Path) -> None:
    cases = [
        (encode_request(BODY, token=None), 401),
        (encode_request(BODY, token="wrong"), 401),
        (encode_request(BODY, token="erase"), 403),
        (encode_request(path="/metrics", token=None), 401),
        (encode_request(BODY, path="/v1/other"), 404),
        (encode_request(), 405),
        (encode_request(b""), 400),
        (encode_request(b"{"), 400),
        (encode_request(b'{"texts": ["secret \xff"]}'), 400),
        (encode_request(b'{"texts": ["\\ud8"]}'), 400),
        (encode_request(b"[" * 50_000), 400),
        (encode_request({"texts": "secret"}), 400),
        (encode_request({"texts": [1]}), 400),
        (encode_request({"texts": []}), 400),
        (encode_request({"texts": ["secret"] * 1025}), 400),
        (encode_request({"texts": ["é" * (MAX_TEXT_BYTES // 2) + "x"]}), 400),
        (encode_request({"features": [[1.0]]}), 400),
        (encode_request(BODY, Content_Encoding="gzip"), 400),
        *((encode_request(BODY, Expunge_Min_Version=token), 400) for token in ("-1", "1.0", "", "x", 2**53)),
        (encode_request({"texts": ["é" * (MAX_TEXT_BYTES // 2), "", "\0"]}), 200),
        (encode_request({"texts": ["x"] * 1024}, token="admin"), 200),
        (encode_request({"texts": ['\\",' * 20_000] * 5}), 200),
        (encode_request(BODY, path="http://localhost:8701/v1/predict"), 200),
        (encode_request(BODY, Content_Length="0" * 5000 + str(len(BODY))), 200),
    ]
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        for request, expected_status in cases * 2:
            writer.write(request)
            response = await read_response(reader)
            assert response.status == expected_status, request[:200]
            assert expected_status == 200 or set(response.parse_json()) == {"error", "code"}
            assert b"secret" not in response.body


@pytest.mark.parametrize("feature_count", [0, 2])
@run_on_uvloop
async def test_body_with_too_many_values_is_refused_before_it_is_decoded(tmp_path: Path, feature_count: int) -> None:
    name, values = ("features", [[]] * 100_000) if feature_count else ("text", [""] * 100_000)
    tensor = {"name": name, "shape": [1], "datatype": "BYTES", "data": values}
    bodies = {
        "/v1/predict": {name if feature_count else "texts": values},
        "/v2/models/expunge/infer": {"inputs": [tensor]},
    }
    config = create_config(ensemble=EnsembleConfig(feature_count=feature_count))
    async with start_predictor(tmp_path, config) as running:
        for path, body in bodies.items():
            response = await running.send_request(encode_request(body, path))
            assert response.status == 400 and b"JSON values" in response.body


@run_on_uvloop
async def test_pipelined_responses_keep_their_order(tmp_path: Path) -> None:
    texts = [" ".join(["free", "hello", "lunch"][: 1 + index % 3] * (1 + index % 5)) for index in range(3000)]
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        for index, text in enumerate(texts):
            writer.write(encode_request({"texts": [text]}, Expunge_Min_Version=0 if index % 7 else None))
            writer.write(encode_request(path="/health/live"))
        writer.write_eof()
        for score in running.plane.compute_scores(texts):
            assert (await read_response(reader)).parse_json()["scores"] == [score]
            assert (await read_response(reader)).parse_json() == {"live": True}
        assert await reader.read() == b""


@run_on_uvloop
async def test_cached_head_gives_the_same_answer_for_any_segmentation(tmp_path: Path) -> None:
    request = encode_request(BODY, Expunge_Min_Version=0)
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        expected_response = await running.send_request(request)
        for split_index in range(len(request)):
            writer.write(request + request[:split_index])
            assert await read_response(reader) == expected_response
            writer.write(request[split_index:])
            assert await read_response(reader) == expected_response
        writer.write(request.replace(b"free money", b"hello some"))
        assert (await read_response(reader)).parse_json()["scores"] == running.plane.compute_scores(["hello some"])


@run_on_uvloop
async def test_chunked_body_expectation_and_upgrade_offer(tmp_path: Path) -> None:
    chunks = b"".join(b"1\r\n%c\r\n" % byte for byte in BODY) + b"0\r\nTrailer: value\r\n\r\n"
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        expected_response = await running.predict_texts()
        for _ in range(2):
            writer.write(encode_request(chunks, Content_Length=None, Transfer_Encoding="chunked"))
            assert await read_response(reader) == expected_response
            writer.write(encode_request(BODY, Connection="Upgrade, HTTP2-Settings", Upgrade="h2c"))
            assert await read_response(reader) == expected_response
            writer.write(encode_request(b"", Content_Length=len(BODY), Expect="100-continue"))
            assert (await read_response(reader)).status == 100
            writer.write(BODY)
            assert await read_response(reader) == expected_response


@run_on_uvloop
async def test_connection_closes_after_a_refusal_or_on_request(tmp_path: Path) -> None:
    large_chunk = b"%x\r\n%b\r\n" % (200_000, bytes(200_000))
    cases = [
        (encode_request(b"", Content_Length=10**12), 413),
        (encode_request(bytes(3_000_000)), 413),
        (encode_request(large_chunk, Content_Length=None, Transfer_Encoding="chunked"), 413),
        (encode_request(b"", token=None, Content_Length=10, Expect="100-continue"), 401),
        (encode_request(BODY, Padding="x" * 20_000), 431),
        (b"GET / HTTP/1.1\r\nPadding: " + b"x" * 20_000, 431),
        (b"not HTTP\r\n\r\n", 400),
        (b"CONNECT localhost:1 HTTP/1.1\r\n\r\n", 400),
        (encode_request(BODY, Transfer_Encoding="chunked"), 400),
        (encode_request(BODY, Connection="close"), 200),
        (encode_request(BODY).replace(b"HTTP/1.1", b"HTTP/1.0"), 200),
    ]
    async with start_predictor(tmp_path, http_limits=HttpLimits(100, max_body_bytes=100_000)) as running:
        for request, expected_status in cases * 2:
            async with running.connect() as (reader, writer):
                writer.write(request)
                response = await read_response(reader)
                assert (response.status, response.headers["connection"]) == (expected_status, "close"), request[:200]
                assert await reader.read() == b""
        async with running.connect() as (reader, writer):
            writer.write(b"HEAD /health/live HTTP/1.1\r\n\r\n")
            data = await reader.read()
            assert data.startswith(b"HTTP/1.1 200") and data.endswith(b"\r\n\r\n")


@run_on_uvloop
async def test_slow_and_idle_connections_time_out(tmp_path: Path) -> None:
    limits = HttpLimits(100, idle_timeout_seconds=2, head_timeout_seconds=0.25, body_timeout_seconds=0.25)
    async with start_predictor(tmp_path, http_limits=limits) as running, running.connect() as (idle_reader, _):
        for request in (b"POST /v1/predict HTTP/1.1\r\nHo", encode_request(BODY)[:-1]):
            assert (await running.send_request(request)).status == 408
        assert await asyncio.wait_for(idle_reader.read(), 30) == b""


@run_on_uvloop
async def test_connections_and_buffered_bodies_are_bounded(tmp_path: Path) -> None:
    async with (
        start_predictor(tmp_path, http_limits=HttpLimits(2, max_buffered_bytes=100_000)) as running,
        running.connect() as (first_reader, first_writer),
        running.connect() as (reader, writer),
    ):
        response = await running.predict_texts()
        assert (response.status, response.headers["retry-after"]) == (503, "1")
        first_writer.write(encode_request(bytes(200_000)))
        assert (await read_response(first_reader)).status == 429
        writer.write(encode_request({"texts": ["x" * 45_000] * 2}))
        assert (await read_response(reader)).status == 200


@run_on_uvloop
async def test_client_that_does_not_read_is_not_read_from(tmp_path: Path) -> None:
    requests = encode_request(path="/health/live") * 1000
    async with start_predictor(tmp_path) as running, running.connect() as (_, writer):
        with pytest.raises(TimeoutError):
            for _ in range(2000):
                writer.write(requests)
                await asyncio.wait_for(writer.drain(), 1)
        assert (await running.predict_texts()).status == 200


@run_on_uvloop
async def test_tls_serves_predictions_and_survives_a_plaintext_client(tmp_path: Path) -> None:
    credentials = CertificateAuthority("secret").issue_credentials("node-0", ["127.0.0.1"])
    for name, data in credentials._asdict().items():
        (tmp_path / name).write_bytes(data)
    tls = TlsConfig(*(str(tmp_path / name) for name in ("certificate", "key", "ca_certificate")))
    config = create_config(cluster=ClusterConfig(nodes=create_config().cluster.nodes, tls=tls))
    async with start_predictor(tmp_path, config) as running:
        with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
            await running.predict_texts()
        reader, writer = await asyncio.open_connection("127.0.0.1", running.port, ssl=get_client_context(tls))
        writer.write(encode_request(BODY) + encode_request(BODY, Connection="close"))
        assert [(await read_response(reader)).status for _ in range(2)] == [200, 200]
        assert await reader.read() == b""
        writer.close()


@run_on_uvloop
async def test_vector_ensemble_takes_features(tmp_path: Path) -> None:
    rows = [[0.5, 1, -2.0], [0.0, 0.25, 3.0]]
    async with start_predictor(tmp_path, create_config(ensemble=EnsembleConfig(feature_count=3))) as running:
        response = await running.send_request(encode_request({"features": rows}))
        assert response.parse_json()["scores"] == running.plane.compute_scores(rows)
        for body in ({"features": [[1, 2]]}, {"features": [[1, 2, 1e39]]}, {"features": []}, {"texts": ["x"]}):
            assert (await running.send_request(encode_request(body))).status == 400


@run_on_uvloop
async def test_any_process_on_a_shared_port_reports_all_metrics(tmp_path: Path) -> None:
    config = create_config(serving=ServingConfig(lease_seconds=30, processes_per_node=2))
    async with (
        start_predictor(tmp_path, config) as running,
        start_predictor(tmp_path, config, running.plane, process_index=1),
    ):
        for _ in range(20):
            await running.predict_texts(["free", "money"])
        await running.predict_texts([])
        for _ in range(8):
            response = await running.send_request(encode_request(path="/metrics", token="monitor"))
            totals: dict[tuple[str, str | None], float] = {}
            for family in text_string_to_metric_families(response.body.decode()):
                for sample in family.samples:
                    key = (sample.name, sample.labels.get("status"))
                    totals[key] = totals.get(key, 0) + sample.value
            assert totals["expunge_predictor_predictions_total", None] == 40
            assert totals["expunge_predictor_request_duration_seconds_count", None] == 20
            assert totals["expunge_predictor_responses_total", "200"] == 20
            assert totals["expunge_predictor_responses_total", "400"] == 1


@pytest.mark.parametrize(
    ("shard_count", "model_name", "is_enough"),
    [(16, "network", True), (512, "logistic", True), (512, "network", False), (4096, "logistic", False)],
)
def test_file_limit_is_raised_or_reported(shard_count: int, model_name: str, is_enough: bool) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    hard_limit = 2048 if hard_limit == resource.RLIM_INFINITY else min(2048, hard_limit)
    program = (
        "import resource; from expunge.services.predictor.server import reserve_file_descriptors;"
        f"resource.setrlimit(resource.RLIMIT_NOFILE, (256, {hard_limit}));"
        "from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification;"
        f"ensemble, model = EnsembleConfig(shard_count={shard_count}), ModelConfig({model_name!r});"
        "reserve_file_descriptors(TrainingSpecification(ensemble, model));"
        "print(resource.getrlimit(resource.RLIMIT_NOFILE)[0])"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.stdout.strip() == str(hard_limit) if is_enough else "ulimit -Hn" in result.stderr
