import asyncio
import io
from datetime import UTC, datetime
from uuid import UUID

import numpy as np
import pytest
from aiohttp import web

from expunge import AsyncClient
from expunge.client.bodies import INGEST_CHUNK_BYTES, encode_record_chunks
from expunge.errors import ExpungeError, InvalidInputError
from tests.support.fake_cluster import (
    TOKEN,
    FakeCluster,
    ReceivedRequest,
    create_erasure_reply,
    create_error_reply,
    create_reply,
)

SERVER_COUNT = 1


async def test_version_token_follows_predictions_and_erasures(cluster: FakeCluster, client: AsyncClient) -> None:
    await client.predict(["a"])
    await client.predict(["a"])
    await client.erase(["u1"])
    await client.predict(["a"])
    tokens = [request.headers.get("Expunge-Min-Version") for request in cluster.list_requests("/v1/predict")]
    assert tokens == [None, "5", "43"]


async def test_version_of_an_erasure_does_not_replace_the_first_sync(cluster: FakeCluster, client: AsyncClient) -> None:
    await client.erase(["u1"])
    cluster.version = 50
    await client.predict(["a"])
    await client.predict(["a"])
    tokens = [request.headers.get("Expunge-Min-Version") for request in cluster.list_requests("/v1/predict")]
    assert tokens == [None, "50"]


async def test_client_sends_its_initial_token(cluster: FakeCluster) -> None:
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN, min_version=0) as client:
        await client.predict(["a"])
        await client.predict(features=np.array([[0.5, 1]], np.float32))
    requests = cluster.list_requests("/v1/predict")
    assert [request.headers.get("Expunge-Min-Version") for request in requests] == ["0", "5"]
    assert requests[1].decode_body() == {"features": [[0.5, 1]], "ensemble": None}


async def test_erase_polls_until_the_acknowledgment(cluster: FakeCluster, client: AsyncClient) -> None:
    gateway = cluster.gateways[0]
    gateway.replies = [create_erasure_reply("queued", 202), create_erasure_reply("queued")]
    erasure = await client.erase(["007", 7, np.int64(8), UUID(int=1)], [{"user_id": 1, "record_id": "r", "text": "a"}])
    assert (erasure.state, erasure.first_clean_version) == ("acknowledged", 43)
    submission, *polls = gateway.requests
    assert submission.headers["Prefer"] == "respond-async, wait=10"
    assert submission.decode_body() == {
        "verbatim_ids": False,
        "user_ids": ["007", "7", "8", "00000000-0000-0000-0000-000000000001"],
        "records": [{"user_id": "1", "record_id": "r"}],
    }
    assert [(poll.path, poll.query["wait"]) for poll in polls] == [("/v1/erasures/e1", "acknowledged")] * 2
    assert await erasure.wait_until("purged") is erasure
    assert (erasure.state, erasure.matched_records) == ("purged", 7)


async def test_wait_until_times_out(cluster: FakeCluster, client: AsyncClient) -> None:
    erasure = await client.erase(["u1"])
    cluster.gateways[0].is_frozen = True
    with pytest.raises(TimeoutError, match="erasure e1 is not purged"):
        await erasure.wait_until("purged", timeout_seconds=0.05)


@pytest.mark.parametrize(
    "arguments",
    [
        {"user_ids": "alice"},
        {"user_ids": b"alice"},
        {"user_ids": 7},
        {"user_ids": [7.0]},
        {"user_ids": [np.float32(7)]},
        {"user_ids": [True]},
        {"user_ids": [np.True_]},
        {"user_ids": [None]},
        {"user_ids": ["alice\ud800"]},
        {"user_ids": []},
        {"user_ids": range(100_001)},
        {"user_ids": ["alice"], "wait": "finished"},
        {"records": {"user_id": "alice", "record_id": "r"}},
        {"records": [{"user_id": "alice"}]},
        {"records": [("alice", "r")]},
    ],
)
async def test_invalid_erasure_is_not_sent(cluster: FakeCluster, client: AsyncClient, arguments: dict) -> None:
    with pytest.raises(InvalidInputError) as raised:
        await client.erase(**arguments)
    assert "alice" not in str(raised.value)
    assert not cluster.gateways[0].requests


@pytest.mark.parametrize("arguments", [{}, {"texts": "abc"}, {"texts": [b"a"]}, {"texts": ["a"], "features": "1"}])
async def test_invalid_prediction_input_is_refused(client: AsyncClient, arguments: dict) -> None:
    with pytest.raises(InvalidInputError):
        await client.predict(**arguments)


@pytest.mark.parametrize(("field", "value"), [("user_id", 1.0), ("user_id", True), ("record_id", 1.5), ("text", b"a")])
async def test_invalid_record_is_named(client: AsyncClient, field: str, value: object) -> None:
    record = {"user_id": "u", "text": "a", "label": 0}
    with pytest.raises(InvalidInputError, match=rf"records\[1\].{field}"):
        await client.ingest([record, record | {field: value}])


async def test_ingest_chunks_a_generator(cluster: FakeCluster, client: AsyncClient) -> None:
    created_at = datetime(2026, 1, 2, 3, 4, 5, 6, UTC)
    result = await client.ingest(
        {"user_id": index, "text": "a", "label": np.int8(1), "created_at": created_at} for index in range(20_001)
    )
    chunks = [request.decode_body()["records"] for request in cluster.list_requests("/v1/records")]
    assert [len(chunk) for chunk in chunks] == [10_000, 10_000, 1]
    assert chunks[2] == [{"user_id": "20000", "text": "a", "label": 1, "created_at": "2026-01-02T03:04:05.000006Z"}]
    assert (result.accepted, result.batch_number) == (20_001, 3)


@pytest.mark.parametrize("unit", ["s", "us", "ns"])
def test_numpy_dates_of_each_unit_are_encoded_alike(unit: str) -> None:
    record = {"user_id": "u", "text": "a", "label": 0, "created_at": np.datetime64("2026-01-02T03:04:05", unit)}
    (chunk,) = encode_record_chunks([record])
    assert b'"created_at":"2026-01-02T03:04:05"' in chunk.body


def test_chunks_of_long_texts_are_bounded_by_size() -> None:
    chunks = list(encode_record_chunks({"user_id": "u", "text": "a" * 65_536, "label": 0} for _ in range(300)))
    assert [chunk.first_index for chunk in chunks] == [0, 128, 256]
    assert max(len(chunk.body) for chunk in chunks) < INGEST_CHUNK_BYTES + 70_000


async def test_error_in_a_later_chunk_gives_its_offset(cluster: FakeCluster, client: AsyncClient) -> None:
    accepted = create_reply({"accepted": 10_000, "suppressed": 0, "undated": 0, "batch_number": 1})
    cluster.gateways[0].replies = [accepted, create_error_reply(400, "invalid_input", message="records[0].label")]
    with pytest.raises(InvalidInputError, match=r"records\[0\].label \(indexes count from records\[10000\]"):
        await client.ingest({"user_id": "u", "text": "a", "label": 0} for _ in range(10_001))


async def test_truncated_export_is_replaced(cluster: FakeCluster, client: AsyncClient) -> None:
    async def generate_truncated_body():
        yield b"the first attempt"
        await asyncio.sleep(0.05)
        raise ConnectionResetError

    async def answer_export(request: ReceivedRequest) -> web.Response:
        return web.Response(body=b"complete")

    cluster.gateways[0].replies = [web.Response(body=generate_truncated_body())]
    cluster.gateways[0].handler = answer_export
    output = io.BytesIO()
    await client.export_shard(3, output)
    assert output.getvalue() == b"complete"


async def test_proxy_variables_are_ignored(cluster: FakeCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("http_proxy", "HTTP_PROXY", "all_proxy"):
        monkeypatch.setenv(name, cluster.predictors[0].url)
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
        await client.erase(["u1"])
    assert not cluster.predictors[0].requests


async def test_redirect_is_not_followed(cluster: FakeCluster, client: AsyncClient) -> None:
    cluster.gateways[0].replies = [web.Response(status=307, headers={"Location": cluster.predictors[0].url})]
    with pytest.raises(ExpungeError, match="HTTP 307"):
        await client.erase(["u1"])
    assert not cluster.predictors[0].requests


@pytest.mark.parametrize("urls", ["", [], "localhost:8700", "ftp://localhost", "http://localhost:port"])
def test_invalid_gateway_urls_are_refused(urls: str | list[str]) -> None:
    with pytest.raises(InvalidInputError, match="gateway_urls"):
        AsyncClient(urls, TOKEN)
