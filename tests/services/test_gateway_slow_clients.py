"""A slow or stalled client holds the gateway's resources only for a limited time."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
import uvicorn
from starlette.requests import Request
from starlette.responses import StreamingResponse

from expunge.api import ARROW_CONTENT_TYPE, IngestResult
from expunge.client.session import RETRYABLE_STATUSES
from expunge.errors import OverloadedError, UnavailableError
from expunge.services.gateway import http, http_protocol, ingest_budget, server
from tests.services.test_gateway_ingest_budget import create_routes
from tests.support.waiting import wait_until_async

LARGE_CHUNK = bytes(2 * http.LARGE_BODY_BYTES)


def create_request(receive, buffered_bytes=0):
    headers, application = (
        [(b"content-type", ARROW_CONTENT_TYPE.encode())],
        SimpleNamespace(buffered_bytes=buffered_bytes),
    )
    return Request({"type": "http", "headers": headers, "body_size": 0, "app": application}, receive)


async def receive_large_body():
    return {"type": "http.request", "body": LARGE_CHUNK}


async def test_slow_upload_releases_the_budget_and_reserves_it_again_when_complete(monkeypatch):
    monkeypatch.setattr(ingest_budget, "UPLOAD_RESERVATION_SECONDS", 0.05, raising=False)
    routes, messages = (
        create_routes(memory_bytes=1),
        asyncio.Queue(),
    )
    reserved_sizes = []

    async def ingest_arrow(body, reserve_bytes):
        reserved_sizes.append(routes._ingest_budget._reserved_bytes)
        return IngestResult(1, 0, 0, 1)

    monkeypatch.setattr(routes.ingestor, "ingest_arrow", ingest_arrow)
    messages.put_nowait({"type": "http.request", "body": LARGE_CHUNK, "more_body": True})
    slow_upload = asyncio.create_task(routes.ingest_records(create_request(messages.get)))
    await wait_until_async(messages.empty)
    assert (await routes.ingest_records(create_request(receive_large_body))).status_code == 200
    messages.put_nowait({"type": "http.request"})
    assert (await slow_upload).status_code == 200
    assert (reserved_sizes[1], routes._ingest_budget._reserved_bytes) == (len(LARGE_CHUNK), 0)


async def test_large_uploads_leave_buffer_space_for_erasures():
    buffered_bytes = http.MAX_BUFFERED_BYTES - 2 * len(LARGE_CHUNK)
    with pytest.raises(OverloadedError):
        await http.read_body(create_request(receive_large_body, buffered_bytes), len(LARGE_CHUNK), AsyncMock())
    assert await http.read_body(create_request(receive_large_body, buffered_bytes), len(LARGE_CHUNK)) == LARGE_CHUNK


async def test_body_below_the_minimum_rate_is_refused(monkeypatch):
    monkeypatch.setattr(http, "READ_TIMEOUT_SECONDS", 0.5)
    chunks = [b"0"] * 200

    async def receive_byte():
        await asyncio.sleep(0.01)
        return {"type": "http.request", "body": chunks.pop(), "more_body": bool(chunks)}

    with pytest.raises(UnavailableError, match="incomplete") as raised:
        await http.read_body(create_request(receive_byte), 1000)
    assert raised.value.http_status in RETRYABLE_STATUSES


async def test_download_ends_when_its_client_stops_reading(monkeypatch):
    monkeypatch.setattr(http_protocol, "WRITE_TIMEOUT_SECONDS", 1, raising=False)
    has_ended = asyncio.get_running_loop().create_future()

    async def generate_parts():
        while True:
            await asyncio.sleep(0)
            yield LARGE_CHUNK

    async def stream_parts(scope, receive, send):
        await StreamingResponse(generate_parts())(scope, receive, send)
        has_ended.set_result(None)

    gateway = server._Server(uvicorn.Config(stream_parts, port=0, lifespan="off", ws="none", log_config=None))
    serving = asyncio.create_task(gateway.serve())
    await wait_until_async(lambda: hasattr(gateway, "_listener"))
    with socket.create_connection(gateway._listener._socket.getsockname()) as connection:
        connection.sendall(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        ended_downloads, _ = await asyncio.wait([has_ended], timeout=30)
    gateway.should_exit = True
    await serving
    assert ended_downloads


async def test_complete_body_waits_until_the_reservation_of_a_later_upload_expires(monkeypatch):
    monkeypatch.setattr(ingest_budget, "MAX_WAIT_SECONDS", 2)
    monkeypatch.setattr(ingest_budget, "UPLOAD_RESERVATION_SECONDS", 0)
    budget = ingest_budget.IngestBudget(1)
    first_upload, second_upload = ingest_budget.Reservation(budget), ingest_budget.Reservation(budget)
    await first_upload.start_upload(100)
    await wait_until_async(lambda: budget._reserved_bytes == 0)
    monkeypatch.setattr(ingest_budget, "UPLOAD_RESERVATION_SECONDS", 3)
    await second_upload.start_upload(200)
    results = await asyncio.gather(first_upload.finish_upload(100), return_exceptions=True)
    assert (results, budget._reserved_bytes) == ([None], 100)
    await first_upload.aclose()
