"""Concurrent exports of shards at one gateway."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.errors import OverloadedError
from expunge.protocol import ReleasePin
from expunge.services.gateway import query_limiter, routes, shards
from expunge.services.gateway.query_limiter import QueryLimiter
from tests.support.store_cluster import run_store_cluster
from tests.support.system import SPECIFICATION
from tests.support.waiting import WAIT_SECONDS, wait_until_async

# The size of asyncio's default executor on a machine of 4 CPUs.
THREAD_COUNT = 8
EXPORT_COUNT = 8
REPLY_BYTES = 200 * 1024**2
MAX_UNSENT_BYTES = 4 * 1024**3
ENSEMBLE = SimpleNamespace(specification=SPECIFICATION)


def create_service(objects):
    leader = Mock(call=AsyncMock(return_value=Mock()))
    return shards.ShardService(SimpleNamespace(leader=leader, objects=objects, tombstones=AsyncMock()))


async def test_exports_that_occupy_every_default_thread_read_their_segments(tmp_path, monkeypatch, mock_s3):
    def read_segment(snapshot, access, *_):
        barrier.wait(WAIT_SECONDS)
        stalled_reads.extend(wait([access.start_get(segment)], WAIT_SECONDS).not_done)
        yield from ()

    barrier, stalled_reads = threading.Barrier(EXPORT_COUNT), []
    monkeypatch.setattr(shards, "read_shard_records", read_segment)
    async with run_store_cluster(tmp_path, 1, s3=mock_s3.config) as cluster:
        objects = cluster.open_objects()
        segment = await objects.put("shard-0/1-segment", bytes(2 * 1024**2))
        monkeypatch.setattr(objects, "set_nodes", Mock())
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        service = create_service(objects)
        await asyncio.gather(*(service.export_records(ENSEMBLE, index) for index in range(EXPORT_COUNT)))
    assert not stalled_reads


async def test_unsent_exports_are_bounded(monkeypatch):
    """The replies are unallocated zeros, which no client reads."""
    monkeypatch.setattr(routes, "fetch_requested_shard", AsyncMock(return_value=(ENSEMBLE, 0)))
    monkeypatch.setattr(shards, "read_shard_records", lambda *_: [])
    monkeypatch.setattr(shards, "encode_arrow_records", lambda table: memoryview(bytes(REPLY_BYTES)))
    monkeypatch.setattr(query_limiter, "MAX_WAIT_SECONDS", 0)
    limiter, responses = QueryLimiter("exports", routes.MAX_CONCURRENT_EXPORTS, 1024**4), []
    core_routes = SimpleNamespace(_context=None, shards=create_service(Mock()), export_limiter=limiter)
    with suppress(OverloadedError):
        for _ in range(24):
            responses.append(await routes.CoreRoutes.export_shard(core_routes, None))
    assert 0 < len(responses) * REPLY_BYTES <= MAX_UNSENT_BYTES


@pytest.mark.xfail(strict=True, raises=OverloadedError, reason="journal/bugs/frozen-export-reader-blocks-exports.md")
async def test_frozen_reader_of_a_large_export_does_not_block_a_small_one(monkeypatch):
    monkeypatch.setattr(query_limiter, "MAX_WAIT_SECONDS", 0)
    limiter, is_frozen = QueryLimiter("exports", routes.MAX_CONCURRENT_EXPORTS, 1024**4), asyncio.Event()

    async def send_message(message):
        is_frozen.set()
        await asyncio.Event().wait()

    large_reply = memoryview(bytes(query_limiter.MAX_UNSENT_BYTES + 1))
    response = await limiter.build_response(AsyncMock(return_value=large_reply), "text/plain")
    connection = asyncio.create_task(response({"type": "http"}, asyncio.Event().wait, send_message))
    await is_frozen.wait()
    try:
        response = await limiter.build_response(AsyncMock(return_value=memoryview(b"reply")), "text/plain")
    finally:
        connection.cancel()
        await asyncio.wait([connection])
    assert response.status_code == 200


async def test_pin_that_is_granted_after_its_cancellation_is_released():
    async def call_leader(request, timeout_seconds=None):
        requests.append(request)
        await may_answer.wait()
        return SimpleNamespace(id=7)

    requests, may_answer = [], asyncio.Event()
    service = shards.ShardService(SimpleNamespace(leader=SimpleNamespace(call=call_leader)))
    export = asyncio.create_task(service.export_records(ENSEMBLE, 0))
    await wait_until_async(lambda: requests)
    export.cancel()
    may_answer.set()
    await asyncio.wait([export])
    assert export.cancelled() and requests[1:] == [ReleasePin(7)]
