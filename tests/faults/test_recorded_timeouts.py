"""A recorded call times out on the wall clock if its predictor is late, and not because the harness was."""

import asyncio
import contextlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from faults.clients import PREDICT_TIMEOUT_SECONDS, RecordingClients
from faults.history import History
from tests.support.fake_serving import create_config

PREDICTION = json.dumps({"version": 1, "scores": [], "labels": [], "voting_shards": 1, "total_shards": 1}).encode()


async def record_call(reply_delay_seconds, stall_seconds):
    """The harness's event loop stalls from the request's arrival on. The server has threads of its own."""
    has_arrived = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            has_arrived.set()
            time.sleep(reply_delay_seconds)
            with contextlib.suppress(ConnectionError):
                self.send_response(200)
                self.send_header("Expunge-Version", "1")
                self.end_headers()
                self.wfile.write(PREDICTION)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        async with contextlib.AsyncExitStack() as stack:
            clients = RecordingClients(create_config(), "token", [], History())
            stack.push_async_callback(clients.close)
            task = asyncio.create_task(clients.predict_records(f"http://127.0.0.1:{server.server_port}", []))
            assert await asyncio.to_thread(has_arrived.wait, 60)
            time.sleep(stall_seconds)
            return await task


async def test_stall_of_the_harness_neither_fails_a_call_nor_lengthens_it():
    call = await record_call(reply_delay_seconds=0.1, stall_seconds=PREDICT_TIMEOUT_SECONDS + 1)
    assert (call.status, call.error) == (200, "")
    assert call.replied_at - call.sent_at < PREDICT_TIMEOUT_SECONDS


@pytest.mark.parametrize("stall_seconds", [0, 4])
async def test_predictor_that_takes_3_s_fails_the_call_although_the_harness_stalls(stall_seconds):
    call = await record_call(reply_delay_seconds=3, stall_seconds=stall_seconds)
    assert (call.status, call.error) == (0, "TimeoutError")
