"""Large ingests reserve their size before the gateway reads them."""

import asyncio
import gzip
from types import SimpleNamespace
from unittest.mock import Mock

import pyarrow as pa
import pytest
from starlette.requests import Request

from expunge.api import ARROW_CONTENT_TYPE, IngestResult
from expunge.config import EnsembleConfig
from expunge.data.records import arrow_records
from expunge.errors import OverloadedError
from expunge.services.gateway import ingest_budget
from expunge.services.gateway.http import LARGE_BODY_BYTES, read_body
from expunge.services.gateway.ingest_budget import MEMORY_SHARE, IngestBudget
from expunge.services.gateway.routes import CoreRoutes
from tests.support.arrow_streams import encode_stream

MAX_BYTES = 16 * LARGE_BODY_BYTES


def create_routes(memory_bytes, ensemble_count=1):
    settings, catalog = Mock(memory_bytes=memory_bytes), Mock(ensembles=[Mock()] * ensemble_count)
    return CoreRoutes(Mock(ensemble=EnsembleConfig(), tombstone_key=bytes(32), settings=settings, catalog=catalog))


async def test_small_reservation_does_not_pass_a_waiting_one_that_exceeds_the_budget():
    budget, admitted_sizes = IngestBudget(100 / MEMORY_SHARE), []

    async def reserve_bytes(byte_count):
        async with budget.reserve_bytes(byte_count):
            admitted_sizes.append(byte_count)

    async with budget.reserve_bytes(60):
        await reserve_bytes(40)
        waiters = asyncio.gather(reserve_bytes(500), reserve_bytes(10))
        await asyncio.sleep(0)
        assert admitted_sizes == [40]
    await waiters
    assert admitted_sizes == [40, 500, 10]


async def test_reservation_that_times_out_is_refused_and_holds_nothing(monkeypatch):
    monkeypatch.setattr(ingest_budget, "MAX_WAIT_SECONDS", 0)
    budget = IngestBudget(100 / MEMORY_SHARE)
    async with budget.reserve_bytes(60):
        with pytest.raises(OverloadedError):
            await budget.reserve_bytes(60).__aenter__()
        async with budget.reserve_bytes(40):
            pass


@pytest.mark.parametrize("encoding", ["length", "chunked", "gzip"])
@pytest.mark.parametrize("body_size", [LARGE_BODY_BYTES, 3 * LARGE_BODY_BYTES])
async def test_large_body_reserves_its_size_or_else_the_limit(encoding, body_size):
    body, reserved_sizes = bytes(body_size), []
    data = gzip.compress(body) if encoding == "gzip" else body
    headers = [] if encoding == "chunked" else [(b"content-length", b"%d" % len(data))]
    headers += [(b"content-encoding", b"gzip")] * (encoding == "gzip")
    chunks = [data[start : start + 65536] for start in range(0, len(data), 65536)]

    async def receive_chunk():
        return {"type": "http.request", "body": chunks.pop(0), "more_body": bool(chunks)}

    async def reserve_bytes(byte_count):
        reserved_sizes.append(byte_count)

    scope = {"type": "http", "headers": headers, "body_size": 0, "app": SimpleNamespace(buffered_bytes=0)}
    assert await read_body(Request(scope, receive_chunk), MAX_BYTES, reserve_bytes) == body
    expected_size = body_size if encoding == "length" else MAX_BYTES
    assert reserved_sizes == ([expected_size] if body_size > LARGE_BODY_BYTES else [])


def encode_dictionary_body(dictionary_size):
    """Return a body of 60 kB for each dictionary entry, which decodes to 6 MB."""
    texts = pa.DictionaryArray.from_arrays([0] * 100, [f"{index:60000}" for index in range(dictionary_size)])
    return encode_stream(pa.table({"user_id": range(100), "text": texts, "label": [0] * 100}))


@pytest.mark.parametrize(("ensemble_count", "memory_bytes"), [(1, 10_000_000), (4, 40_000_000)])
@pytest.mark.parametrize("dictionary_size", [1, 20], ids=["small body", "large body"])
async def test_arrow_body_reserves_its_decoded_size(dictionary_size, ensemble_count, memory_bytes, monkeypatch):
    monkeypatch.setattr(ingest_budget, "MAX_WAIT_SECONDS", 0)
    routes = create_routes(memory_bytes / MEMORY_SHARE, ensemble_count)
    has_started, may_finish = asyncio.Event(), asyncio.Event()

    async def ingest_tables(tables, is_bulk):
        if not has_started.is_set():
            has_started.set()
            await may_finish.wait()
        return [SimpleNamespace(result=IngestResult(len(tables[0]), 0, 0, 1))]

    async def receive_body():
        return {"type": "http.request", "body": encode_dictionary_body(dictionary_size)}

    async def post_body():
        headers, application = [(b"content-type", ARROW_CONTENT_TYPE.encode())], SimpleNamespace(buffered_bytes=0)
        headers.append((b"content-length", b"%d" % len(encode_dictionary_body(dictionary_size))))
        scope = {"type": "http", "headers": headers, "body_size": 0, "app": application}
        return (await routes.ingest_records(Request(scope, receive_body))).status_code

    monkeypatch.setattr(routes.ingestor, "_ingest_tables", ingest_tables)
    queues = asyncio.create_task(routes.ingestor.process_queues())
    first_request = asyncio.create_task(post_body())
    await asyncio.wait_for(has_started.wait(), 60)
    with pytest.raises(OverloadedError):
        await post_body()
    may_finish.set()
    assert [await first_request, await post_body()] == [200, 200]
    queues.cancel()


def test_failed_allocation_is_not_reported_as_an_invalid_body(monkeypatch):
    monkeypatch.setattr(arrow_records, "validate_records", Mock(side_effect=pa.ArrowMemoryError))
    with pytest.raises(OverloadedError):
        arrow_records.decode_arrow_records(encode_dictionary_body(1), EnsembleConfig())
