"""The memory that gRPC calls take of a predictor."""

import asyncio
import contextlib
import platform

import grpc
import pytest

from expunge.services.predictor import grpc_limits
from expunge.services.predictor.grpc_server import SERVICE_PATH
from tests.services.test_predictor_grpc import HEADERS, call_method, encode_request, get_error, start_grpc_predictor
from tests.support.waiting import wait_until_async

NEXT_VERSION = {"min_version": {"int64_param": 2}}
LARGE_ID = "x" * 1024**2


def assert_overloaded(error):
    assert error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
    assert error.trailing_metadata()["expunge-code"] == "overloaded"


async def start_stalled_calls(stack, running, address, connection_count, calls_per_connection):
    """Return calls that have sent no message, in the order in which the predictor has opened them."""
    calls, limiter = [], running.predictor._grpc_service._limiter
    for _ in range(connection_count):
        channel = grpc.aio.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)])
        method = (await stack.enter_async_context(channel)).stream_unary(SERVICE_PATH + "ModelInfer")
        calls.extend(method(metadata=list(HEADERS.items())) for _ in range(calls_per_connection))
        await wait_until_async(lambda: limiter.open_call_count == len(calls))
    return calls


async def finish_stalled_call(call):
    await call.write(encode_request())
    await call.done_writing()
    await call


async def test_large_messages_are_refused_above_their_budget_and_small_ones_are_not(tmp_path, monkeypatch):
    data = encode_request(id=LARGE_ID, parameters=NEXT_VERSION)
    monkeypatch.setattr(grpc_limits, "MAX_LARGE_MESSAGE_BYTES", 2 * len(data))
    async with start_grpc_predictor(tmp_path) as (running, address):
        calls = asyncio.gather(call_method(address, data), call_method(address, data))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 2)
        assert_overloaded(await get_error(address, data))
        await call_method(address, encode_request())
        running.plane.commit_version({0: None})
        await calls
        await asyncio.gather(call_method(address, data), call_method(address, data))


async def test_calls_are_refused_above_their_limit_until_one_is_cancelled(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_OPEN_CALL_COUNT", 1)
    async with start_grpc_predictor(tmp_path) as (running, address):
        call = asyncio.create_task(call_method(address, encode_request(parameters=NEXT_VERSION)))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 1)
        assert_overloaded(await get_error(address, encode_request()))
        for method in ("ServerLive", "ServerReady"):
            assert await call_method(address, b"", {}, method)
        call.cancel()
        await wait_until_async(lambda: not running.predictor._grpc_service._limiter.open_call_count)
        await call_method(address, encode_request())


async def test_connection_that_sends_no_message_does_not_delay_another(tmp_path):
    async with (
        start_grpc_predictor(tmp_path) as (running, address),
        grpc.aio.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)]) as channel,
    ):
        method, limiter = channel.stream_unary(SERVICE_PATH + "ModelInfer"), running.predictor._grpc_service._limiter
        calls = [method(metadata=list(HEADERS.items())) for _ in range(2 * grpc_limits.MAX_READ_COUNT)]
        await wait_until_async(lambda: limiter.open_call_count == len(calls))
        await call_method(address, encode_request())
        assert limiter.open_call_count == len(calls)
        await asyncio.gather(*(call.done_writing() for call in calls))
        assert {await call.code() for call in calls} == {grpc.StatusCode.INVALID_ARGUMENT}


@pytest.mark.parametrize(("connection_count", "calls_per_connection"), [(2, 8), (16, 1)])
async def test_stalled_connections_delay_no_other(tmp_path, monkeypatch, connection_count, calls_per_connection):
    monkeypatch.setattr(grpc_limits, "MAX_READ_COUNT", 4)
    monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", lambda: 0)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        calls = await start_stalled_calls(stack, running, address, connection_count, calls_per_connection)
        await call_method(address, encode_request())
        await call_method(address, encode_request(id=LARGE_ID))
        await asyncio.gather(*map(finish_stalled_call, calls))


async def test_oldest_call_without_a_message_is_evicted_at_the_limit_of_open_calls(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_OPEN_CALL_COUNT", 3)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        oldest_call, *other_calls = await start_stalled_calls(stack, running, address, 3, 1)
        await call_method(address, encode_request())
        assert await oldest_call.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
        await asyncio.gather(*map(finish_stalled_call, other_calls))


async def test_excess_reads_are_refused_once_the_memory_has_grown(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_READ_COUNT", 2)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", lambda: 0)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        calls = await start_stalled_calls(stack, running, address, 5, 1)
        monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", lambda: 2 * grpc_limits.MAX_MEMORY_GROWTH_BYTES)
        assert {await call.code() for call in calls[1:4]} == {grpc.StatusCode.RESOURCE_EXHAUSTED}
        await asyncio.gather(*map(finish_stalled_call, (calls[0], calls[4])))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires malloc_trim")
async def test_freed_memory_stops_counting_as_growth(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_READ_COUNT", 2)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(grpc_limits, "MAX_MEMORY_GROWTH_BYTES", growth_bytes := 64 * 1024**2)
    monkeypatch.setattr(grpc_limits, "MEMORY_TRIM_SECONDS", 0)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        grpc_limits._release_free_memory()
        calls = await start_stalled_calls(stack, running, address, 3, 1)
        limit_bytes = grpc_limits._measure_resident_bytes() + growth_bytes
        blocks = [b"x" * size for size in [32 * 1024] * 8192]
        blocks = blocks[63::64]  # These keep the allocator from shrinking its heap.
        assert grpc_limits._measure_resident_bytes() > limit_bytes
        assert await calls[1].code() == grpc.StatusCode.RESOURCE_EXHAUSTED
        assert grpc_limits._measure_resident_bytes() < limit_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stalled-grpc-client-holds-all-reads.md")
async def test_stalled_call_does_not_cost_the_oldest_other_read_its_protection(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "MAX_READ_COUNT", 2)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", lambda: 0)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        calls = await start_stalled_calls(stack, running, address, 4, 1)  # The first one never sends its message.
        monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", lambda: 2 * grpc_limits.MAX_MEMORY_GROWTH_BYTES)
        await calls[2].code()
        with contextlib.suppress(grpc.RpcError, asyncio.InvalidStateError):
            await finish_stalled_call(calls[1])
        assert await calls[1].code() == grpc.StatusCode.OK


async def test_overhead_of_stalled_calls_is_not_counted_as_growth(tmp_path, monkeypatch):
    def measure_resident_bytes():
        measurements.append(running.predictor._grpc_service._limiter.open_call_count * grpc_limits.CALL_OVERHEAD_BYTES)
        return measurements[-1]

    measurements = []
    monkeypatch.setattr(grpc_limits, "MAX_READ_COUNT", 1)
    monkeypatch.setattr(grpc_limits, "MAX_MEMORY_GROWTH_BYTES", 0)
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(grpc_limits, "_measure_resident_bytes", measure_resident_bytes)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        calls = await start_stalled_calls(stack, running, address, 4, 1)
        await wait_until_async(lambda: measurements.count(len(calls) * grpc_limits.CALL_OVERHEAD_BYTES) > 1)
        await asyncio.gather(*map(finish_stalled_call, calls))


async def test_message_that_does_not_arrive_frees_its_read(tmp_path, monkeypatch):
    async with start_grpc_predictor(tmp_path) as (_, address), grpc.aio.insecure_channel(address) as channel:
        method = channel.stream_unary(SERVICE_PATH + "ModelInfer")
        with monkeypatch.context() as patches:
            patches.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 0.05)
            calls = [method(metadata=list(HEADERS.items())) for _ in range(2 * grpc_limits.MAX_CONNECTION_READ_COUNT)]
            assert {await call.code() for call in calls} == {grpc.StatusCode.RESOURCE_EXHAUSTED}
        await channel.unary_unary(SERVICE_PATH + "ModelInfer")(encode_request(), metadata=list(HEADERS.items()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stalled-grpc-client-holds-all-reads.md")
async def test_stalled_calls_delay_no_other_call_of_their_connection(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_limits, "READ_TIMEOUT_SECONDS", 3600)
    async with start_grpc_predictor(tmp_path) as (running, address), contextlib.AsyncExitStack() as stack:
        limiter, read_count = running.predictor._grpc_service._limiter, grpc_limits.MAX_CONNECTION_READ_COUNT
        channel = await stack.enter_async_context(grpc.aio.insecure_channel(address))
        method, metadata = channel.stream_unary(SERVICE_PATH + "ModelInfer"), list(HEADERS.items())
        calls = [method(metadata=metadata) for _ in range(read_count)]
        await wait_until_async(lambda: len(limiter._reads) == read_count)
        status_code = await method(iter([encode_request()]), metadata=metadata, timeout=2).code()
        await asyncio.gather(*map(finish_stalled_call, calls))
    assert status_code == grpc.StatusCode.OK
