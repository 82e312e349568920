"""Large ingests reserve their size before the gateway reads them."""

import asyncio
import gzip
from types import SimpleNamespace

import pytest
from starlette.requests import Request

from expunge.errors import OverloadedError
from expunge.services.gateway import ingest_budget
from expunge.services.gateway.http import LARGE_BODY_BYTES, read_body
from expunge.services.gateway.ingest_budget import MEMORY_SHARE, IngestBudget

MAX_BYTES = 16 * LARGE_BODY_BYTES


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
