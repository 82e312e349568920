"""Requests that only read take a bounded share of a gateway, and none once their clients have left."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from starlette.requests import Request

from expunge.config import EnsembleConfig
from expunge.errors import ExpungeError, OverloadedError
from expunge.protocol import PinShard
from expunge.services.gateway import privacy_routes, query_limiter
from expunge.services.gateway.privacy_routes import MAX_CONCURRENT_QUERIES, PrivacyRoutes
from expunge.services.gateway.query_limiter import QueryLimiter
from expunge.services.gateway.shards import MAX_CONCURRENT_PINS, ShardService
from tests.support.waiting import wait_until_async

CLIENT_COUNT = 20


class ReceiptRoute:
    """`POST /v1/user-receipts`, whose receipts are issued once `may_issue` is set."""

    def __init__(self, monkeypatch):
        self.issue_count, self.may_issue = 0, asyncio.Event()
        monkeypatch.setattr(privacy_routes, "watch_secrets", Mock())
        monkeypatch.setattr(privacy_routes, "ReceiptIssuer", lambda _: self)
        self.context = Mock(ensemble=EnsembleConfig(), settings=Mock(memory_bytes=2**40), fetch_catalog=AsyncMock())
        endpoints = PrivacyRoutes(self.context, Mock(), Mock()).list_endpoints()
        (self._handler,) = (item.handler for item in endpoints if item.path == "/v1/user-receipts")

    async def issue_user_receipts(self, user_ids):
        self.issue_count += 1
        await self.may_issue.wait()
        return [None]

    def start_request(self):
        """Return its task, and the queue of its client's further messages."""
        messages = asyncio.Queue()
        body = json.dumps({"user_ids": ["ann"], "verbatim_ids": True}).encode()
        messages.put_nowait({"type": "http.request", "body": body})
        application = SimpleNamespace(buffered_bytes=0)
        scope = {"type": "http", "method": "POST", "headers": [], "body_size": 0, "app": application}
        return asyncio.create_task(self._handler(Request(scope, messages.get))), messages


async def test_queued_receipts_are_dropped_when_their_clients_leave(monkeypatch):
    monkeypatch.setattr(query_limiter, "MAX_WAIT_SECONDS", 3600)
    route = ReceiptRoute(monkeypatch)
    requests = [route.start_request() for _ in range(CLIENT_COUNT)]
    await wait_until_async(lambda: route.context.fetch_catalog.await_count == CLIENT_COUNT and route.issue_count)
    for task, messages in requests:
        messages.put_nowait({"type": "http.disconnect"})
        with pytest.raises(ExpungeError, match="closed the connection"):
            await task
    last_request, _ = route.start_request()
    await wait_until_async(lambda: route.context.fetch_catalog.await_count > CLIENT_COUNT)
    assert route.issue_count == MAX_CONCURRENT_QUERIES  # The abandoned ones that have begun keep their slots.
    route.may_issue.set()
    assert (await last_request).status_code == 200
    assert route.issue_count == MAX_CONCURRENT_QUERIES + 1


@pytest.mark.parametrize(("max_wait_seconds", "max_waiting_count"), [(0, 256), (3600, 0)])
async def test_excess_receipts_are_refused(monkeypatch, max_wait_seconds, max_waiting_count):
    route = ReceiptRoute(monkeypatch)
    tasks = [route.start_request()[0] for _ in range(MAX_CONCURRENT_QUERIES)]
    await wait_until_async(lambda: route.issue_count == MAX_CONCURRENT_QUERIES)
    monkeypatch.setattr(query_limiter, "MAX_WAIT_SECONDS", max_wait_seconds)
    monkeypatch.setattr(query_limiter, "MAX_WAITING_COUNT", max_waiting_count)
    with pytest.raises(OverloadedError):
        await route.start_request()[0]
    route.may_issue.set()
    assert {response.status_code for response in await asyncio.gather(*tasks)} == {200}


@pytest.mark.parametrize("is_read", [True, False], ids=["read", "abandoned"])
async def test_reply_above_the_budget_blocks_the_next_only_until_its_connection_is_done(monkeypatch, is_read):
    async def send_message(message):
        if not is_read:
            await asyncio.Event().wait()

    monkeypatch.setattr(query_limiter, "MAX_WAIT_SECONDS", 0)
    limiter, encode_reply = QueryLimiter("exports", 2, 0), AsyncMock(return_value=memoryview(b"reply"))
    response = await limiter.build_response(encode_reply, "text/plain")
    with pytest.raises(OverloadedError, match="5 bytes"):
        await limiter.build_response(encode_reply, "text/plain")
    receive_message = asyncio.Event().wait if is_read else AsyncMock(return_value={"type": "http.disconnect"})
    await response({"type": "http"}, receive_message, send_message)
    await limiter.build_response(encode_reply, "text/plain")


async def test_failed_query_frees_its_slot():
    limiter = QueryLimiter("exports", 1, 0)
    with pytest.raises(ExpungeError, match="failed"):
        await limiter.run_query(AsyncMock(side_effect=ExpungeError("failed")))
    assert await limiter.run_query(AsyncMock(return_value=7)) == 7


@pytest.mark.parametrize("cancel_count", [1, 2])
@pytest.mark.parametrize("is_pin_delayed", [True, False], ids=["during the pin", "during the release"])
async def test_cancelled_reader_releases_its_pin(is_pin_delayed, cancel_count):
    async def call_leader(request, timeout_seconds=None):
        if (is_pin := isinstance(request, PinShard)) == is_pin_delayed:
            is_delayed.set()
            await may_reply.wait()
        if is_pin:
            return Mock(id=request.shard_index)
        return released_ids.append(request.pin_id)

    async def read_shard(shard_index):
        async with shards.pin_shard(shard_index):
            pass

    shards, released_ids = ShardService(Mock(leader=Mock(call=call_leader))), []
    for shard_index in range(MAX_CONCURRENT_PINS + 1):
        is_delayed, may_reply = asyncio.Event(), asyncio.Event()
        reader = asyncio.create_task(read_shard(shard_index))
        await is_delayed.wait()
        for _ in range(cancel_count):
            reader.cancel()
            await asyncio.sleep(0)
        may_reply.set()
        await asyncio.wait([reader])
        assert reader.cancelled()
        await wait_until_async(lambda index=shard_index: index in released_ids)
