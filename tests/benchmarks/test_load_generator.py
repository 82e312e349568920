"""The load generator, against predictors that the tests script."""

import asyncio
import os
import select
import signal
import socket
import ssl
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from benchmarks.harness.checks import check_latency
from benchmarks.harness.driver_stalls import describe_slow_periods, sample_driver
from benchmarks.harness.load import LoadGenerator, LoadOptions, create_predict_bodies, summarize_requests
from expunge.transport.certificates import CertificateAuthority

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the load generator uses epoll")
MESSAGES = [str(index) for index in range(200)]
VERSION = 2**52 + 1


async def answer_prediction(request: web.BaseRequest) -> web.Response:
    """Score the message "i" as i / 997."""
    assert request.headers["Authorization"] == "Bearer secret"
    scores = [int(text) / 997 for text in (await request.json())["texts"]]
    return web.json_response({"version": VERSION, "scores": scores, "voting_shards": 15, "total_shards": 16})


async def refuse_prediction(request: web.BaseRequest) -> web.Response:
    return web.json_response({"error": "no lease", "code": "unavailable"}, status=503)


@asynccontextmanager
async def serve_handler(handler: Callable[[web.BaseRequest], Awaitable[web.Response]]) -> AsyncIterator[str]:
    async with RawTestServer(handler) as server:
        yield f"http://127.0.0.1:{server.port}"


async def run_load(urls: list[str], bodies: list[bytes] | None = None, **options: object) -> np.ndarray:
    load_options = LoadOptions(**{"rate": 500, "max_seconds": 1, "connection_count": 12, "thread_count": 2} | options)
    with LoadGenerator(urls, "secret", bodies or create_predict_bodies(MESSAGES), load_options) as load:
        return await asyncio.to_thread(load.wait)


@pytest.mark.parametrize("messages_per_request", [1, 64])
async def test_records_hold_the_exact_replies_of_zipf_traffic(messages_per_request: int) -> None:
    async with serve_handler(answer_prediction) as url:
        records = await run_load([url], create_predict_bodies(MESSAGES, messages_per_request))
    assert 400 < len(records) < 600
    assert set(records[["status", "version", "voter_count", "attempt_count"]].tolist()) == {(200, VERSION, 15, 1)}
    assert np.array_equal(records["score"], records["message_index"] / 997)
    assert np.all((records["scheduled_at"] <= records["sent_at"]) & (records["sent_at"] < records["replied_at"]))
    counts = np.bincount(records["message_index"], minlength=len(MESSAGES))
    assert counts[:10].sum() > 2 * counts[100:].sum() > 0


@pytest.mark.parametrize(("has_token", "expected_tokens"), [(True, {"0", str(VERSION)}), (False, {None})])
async def test_version_token_is_the_highest_version_seen(has_token: bool, expected_tokens: set[str | None]) -> None:
    tokens = set()

    async def record_token(request: web.BaseRequest) -> web.Response:
        tokens.add(request.headers.get("Expunge-Min-Version"))
        return await answer_prediction(request)

    async with serve_handler(record_token) as url:
        await run_load([url], has_version_token=has_token)
    assert tokens == expected_tokens


async def test_slow_server_does_not_change_the_schedule() -> None:
    async def answer_slowly(request: web.BaseRequest) -> web.Response:
        await asyncio.sleep(0.05)
        return await answer_prediction(request)

    async with serve_handler(answer_prediction) as fast_url, serve_handler(answer_slowly) as slow_url:
        fast, slow = [await run_load([url], max_seconds=0.5, connection_count=6) for url in (fast_url, slow_url)]
    assert np.array_equal(np.diff(fast["scheduled_at"]), np.diff(slow["scheduled_at"]))
    assert (slow["sent_at"] - slow["scheduled_at"]).max() > 10**9


async def test_failures_are_recorded_without_failover() -> None:
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        async with serve_handler(answer_prediction) as healthy_url, serve_handler(refuse_prediction) as refusing_url:
            records = await run_load([healthy_url, refusing_url, f"http://127.0.0.1:{closed_port.getsockname()[1]}"])
    assert set(records["status"].tolist()) == {0, 200, 503}


async def test_failover_answers_each_request_once_despite_refusing_and_timed_out_predictors() -> None:
    with socket.create_server(("127.0.0.1", 0)) as unresponsive_server:
        async with serve_handler(answer_prediction) as healthy_url, serve_handler(refuse_prediction) as refusing_url:
            urls = [refusing_url, f"http://127.0.0.1:{unresponsive_server.getsockname()[1]}", healthy_url]
            records = await run_load(urls, is_sequential=True, hedge_seconds=0.05, timeout_seconds=5)
    assert sorted(records["message_index"]) == list(range(len(MESSAGES)))
    assert np.array_equal(records["score"], records["message_index"] / 997)
    assert records["attempt_count"].max() > 1


@pytest.mark.parametrize("stall_seconds", [0, 0.4])
async def test_hedge_avoids_a_second_unresponsive_predictor(stall_seconds: float) -> None:
    """The healthy predictor has a connection for every request, so it is always available to a hedge."""
    stalls = iter([0, stall_seconds])

    async def answer_after_stall(request: web.BaseRequest) -> web.Response:
        time.sleep(next(stalls, 0))
        return await answer_prediction(request)

    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        async with serve_handler(answer_after_stall) as healthy_url:
            urls = [healthy_url, *(f"http://127.0.0.1:{server.getsockname()[1]}" for server in (first, second))]
            options = {"is_sequential": True, "hedge_seconds": 0.05, "timeout_seconds": 5, "connection_count": 3 * 128}
            records = await run_load(urls, create_predict_bodies(MESSAGES[:128]), rate=500, max_seconds=60, **options)
    assert records["status"].tolist() == [200] * 128


async def test_predictor_that_loses_to_hedges_keeps_its_share_of_requests() -> None:
    held_bodies, answered_bodies, is_finished = set(), set(), asyncio.Event()

    async def hold_request(request: web.BaseRequest) -> web.Response:
        held_bodies.add(await request.read())
        await is_finished.wait()
        return await answer_prediction(request)

    async def answer_and_count(request: web.BaseRequest) -> web.Response:
        answered_bodies.add(await request.read())
        if len(answered_bodies) == len(bodies):
            is_finished.set()
        return await answer_prediction(request)

    bodies = create_predict_bodies(MESSAGES[:40])
    async with serve_handler(hold_request) as slow_url, serve_handler(answer_and_count) as fast_url:
        options = {"is_sequential": True, "hedge_seconds": 0.05, "timeout_seconds": 60, "connection_count": 80}
        await run_load([slow_url, fast_url], bodies, rate=40, max_seconds=60, thread_count=1, **options)
    assert held_bodies >= set(bodies[::2])


async def test_retry_goes_to_the_next_predictor_in_rotation() -> None:
    """The first predictor answers the first request, so it is the one that answered last."""

    async def answer_with_other_version(request: web.BaseRequest) -> web.Response:
        return web.json_response({"version": VERSION + 1, "scores": [0], "voting_shards": 15})

    async with AsyncExitStack() as servers:
        handlers = (answer_prediction, refuse_prediction, answer_with_other_version)
        urls = [await servers.enter_async_context(serve_handler(handler)) for handler in handlers]
        options = {"is_sequential": True, "hedge_seconds": 60, "timeout_seconds": 60, "thread_count": 1}
        records = await run_load(urls, create_predict_bodies(MESSAGES[:2]), max_seconds=60, **options)
    assert records[["version", "attempt_count"]].tolist() == [(VERSION, 1), (VERSION + 1, 2)]


async def test_request_whose_two_attempts_are_held_gets_no_third() -> None:
    attempt_counts: Counter[bytes] = Counter()
    is_finished = asyncio.Event()

    async def answer_third_attempt(request: web.BaseRequest) -> web.Response:
        body = await request.read()
        attempt_counts[body] += 1
        if attempt_counts[body] < 3:
            await is_finished.wait()
        return await answer_prediction(request)

    async with AsyncExitStack() as servers:
        urls = [await servers.enter_async_context(serve_handler(answer_third_attempt)) for _ in range(4)]
        options = {"is_sequential": True, "hedge_seconds": 0.05, "timeout_seconds": 3, "connection_count": 48}
        records = await run_load(urls, create_predict_bodies(MESSAGES[:4]), **options)
        is_finished.set()
    assert records["status"].tolist() == [0] * 4
    assert list(attempt_counts.values()) == [2] * 4


async def test_hedge_after_a_refused_hedge_is_the_third_attempt() -> None:
    attempt_count, is_answered = 0, asyncio.Event()

    async def answer_third_attempt(request: web.BaseRequest) -> web.Response:
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count == 3:
            asyncio.get_running_loop().call_later(1, is_answered.set)
            return await answer_prediction(request)
        if attempt_count == 1:
            await is_answered.wait()
        return await refuse_prediction(request)

    async with serve_handler(answer_third_attempt) as first_url, serve_handler(answer_third_attempt) as second_url:
        options = {"is_sequential": True, "hedge_seconds": 0.5, "timeout_seconds": 30}
        records = await run_load([first_url, second_url], create_predict_bodies(MESSAGES[:1]), **options)
    assert records[["status", "first_status", "attempt_count"]].tolist() == [(200, 503, 3)]


async def test_first_attempt_is_timed_after_its_hedge_has_answered() -> None:
    seen_bodies = set()

    async def delay_first_attempt(request: web.BaseRequest) -> web.Response:
        if (body := await request.read()) not in seen_bodies:
            seen_bodies.add(body)
            await asyncio.sleep(3)
        return await answer_prediction(request)

    async with serve_handler(delay_first_attempt) as first_url, serve_handler(delay_first_attempt) as second_url:
        options = {"is_sequential": True, "hedge_seconds": 0.5, "timeout_seconds": 30}
        records = await run_load([first_url, second_url], create_predict_bodies(MESSAGES[:2]), **options)
    assert records[["status", "first_status", "attempt_count"]].tolist() == [(200, 200, 2)] * 2
    summary = summarize_requests(records)
    assert summary["max_ms"] < 3000 <= summary["first_attempt_p99_ms"]


async def test_backlog_older_than_the_timeout_closes_no_answering_connection() -> None:
    """With TLS, a handshake for each request would sustain the backlog."""
    client_addresses = []

    async def answer_slowly(request: web.BaseRequest) -> web.Response:
        client_addresses.append(request.transport.get_extra_info("peername"))
        await asyncio.sleep(0.1)
        return await answer_prediction(request)

    async with serve_handler(answer_slowly) as url:
        records = await run_load([url], max_seconds=2, timeout_seconds=3, connection_count=4)
    assert (records["sent_at"] - records["scheduled_at"]).max() > 2.9e9
    assert len(set(client_addresses)) == 4


async def test_slow_period_shows_a_stopped_generator() -> None:
    has_request = asyncio.Event()

    async def signal_request(request: web.BaseRequest) -> web.Response:
        has_request.set()
        return await answer_prediction(request)

    async with serve_handler(signal_request) as url:
        options = LoadOptions(rate=200, max_seconds=10**6, connection_count=4)
        load = LoadGenerator([url], "secret", create_predict_bodies(MESSAGES), options)
        with load, sample_driver(load.get_pid()) as samples:
            await has_request.wait()
            os.kill(load.get_pid(), signal.SIGSTOP)
            await asyncio.sleep(1.5)
            os.kill(load.get_pid(), signal.SIGCONT)
            records = await asyncio.to_thread(load.stop)
    period = describe_slow_periods(records, samples)[0]
    assert period["max_send_delay_seconds"] > 0.5 > period["cpu_seconds"]
    assert period["lacked_connection_count"] > 0


async def test_slow_tls_handshakes_fail_the_latency_check(tmp_path: Path) -> None:
    credentials = CertificateAuthority("secret").issue_credentials("predictor", ["127.0.0.1"])
    (tmp_path / "ca.pem").write_bytes(credentials.ca_certificate)
    (tmp_path / "server.pem").write_bytes(credentials.certificate + credentials.key)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(tmp_path / "server.pem")
    options = LoadOptions(
        rate=200, max_seconds=0.2, connection_count=4, timeout_seconds=60, ca_file=str(tmp_path / "ca.pem")
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with LoadGenerator([url], "secret", create_predict_bodies(MESSAGES), options) as load:
            await asyncio.to_thread(select.select, [listener], [], [])
            await asyncio.sleep(3)
            loop = asyncio.get_running_loop()
            async with await loop.create_server(web.Server(answer_prediction), sock=listener, ssl=tls_context):
                records = await asyncio.to_thread(load.wait)
    assert check_latency(records, 1)
    assert set(records["status"].tolist()) == {200}


async def test_requests_to_a_timed_out_predictor_time_out() -> None:
    with socket.create_server(("127.0.0.1", 0)) as unresponsive_server:
        records = await run_load([f"http://127.0.0.1:{unresponsive_server.getsockname()[1]}"], timeout_seconds=0.2)
    assert len(records) > 400
    assert not records["status"].any()


async def test_closing_standard_input_stops_the_load() -> None:
    has_request = asyncio.Event()

    async def signal_request(request: web.BaseRequest) -> web.Response:
        has_request.set()
        return await answer_prediction(request)

    async with serve_handler(signal_request) as url:
        options = LoadOptions(rate=200, max_seconds=10**6, connection_count=4)
        with LoadGenerator([url], "secret", create_predict_bodies(MESSAGES), options) as load:
            await has_request.wait()
            records = await asyncio.to_thread(load.stop)
    assert set(records["status"].tolist()) == {200}
