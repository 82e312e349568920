"""The measurements of journal/decisions/sdk-failover.md, against three minimal servers that send a fixed reply."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import socket
import time

import numpy as np
import uvloop

from expunge import AsyncClient, Client
from expunge.client import endpoints, predictors
from expunge.errors import ExpungeError

BODY = b'{"version":1,"scores":[0.5],"labels":[1],"voting_shards":1,"total_shards":1}'
CALL_COUNT = 3000
REQUESTS_PER_SECOND = 1000
FAULT_SECONDS = 4


class FixedReply(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if data.endswith(b"}"):
            self.transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY))


def run_server(listener):
    loop = uvloop.new_event_loop()
    loop.run_until_complete(loop.create_server(FixedReply, sock=listener))
    loop.run_forever()


@contextlib.contextmanager
def start_servers():
    urls, processes = [], []
    for _ in range(3):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
            processes.append(multiprocessing.get_context("fork").Process(target=run_server, args=(listener,)))
            processes[-1].start()
    time.sleep(0.2)
    try:
        yield urls, processes
    finally:
        for process in processes:
            process.kill()


@contextlib.contextmanager
def time_calls(name):
    start_time, start_cpu = time.perf_counter(), time.process_time()
    yield
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu
    print(f"{name}: {seconds / CALL_COUNT * 1e6:.0f} us a call, {cpu_seconds / CALL_COUNT * 1e6:.0f} us of CPU")


async def measure_overhead(urls):
    with socket.create_connection(("127.0.0.1", int(urls[0].rpartition(":")[2]))) as connection, time_calls("socket"):
        for _ in range(CALL_COUNT):
            connection.send(b"{}")
            connection.recv(4096)
    async with AsyncClient(urls, "token", predictor_urls=urls) as client:
        with time_calls("aiohttp alone"):
            for _ in range(CALL_COUNT):
                async with client._session._session.post(urls[0], data=b"{}") as response:
                    await response.read()
        with time_calls("AsyncClient"):
            for _ in range(CALL_COUNT):
                await client.predict(["free money"])
    with Client(urls, "token", predictor_urls=urls) as client, time_calls("Client"):
        for _ in range(CALL_COUNT):
            client.predict(["free money"])


async def measure_fault(urls, process_id, signal_number):
    async def predict(scheduled_time):
        with contextlib.suppress(ExpungeError):
            await client.predict(["free money"])
            latencies.append(1000 * (time.monotonic() - scheduled_time))

    latencies = []
    request_count = REQUESTS_PER_SECOND * FAULT_SECONDS
    async with AsyncClient(urls, "token", predictor_urls=urls, timeout_seconds=1) as client:
        await asyncio.gather(*(client.predict(["free money"]) for _ in range(9)))
        os.kill(process_id, signal_number)
        start_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for index in range(request_count):
                scheduled_time = start_time + index / REQUESTS_PER_SECOND
                await asyncio.sleep(scheduled_time - time.monotonic())
                tasks.create_task(predict(scheduled_time))
    percentiles = np.percentile(latencies, [50, 99, 99.9]).round(1)
    delayed_count = sum(latency > 40 for latency in latencies)
    return f"{request_count - len(latencies)} failed, {delayed_count} over 40 ms, p50/p99/p99.9 {percentiles} ms"


def main():
    with start_servers() as (urls, _):
        for _ in range(3):
            uvloop.run(measure_overhead(urls))
    for name, signal_number, attempt_count, suspicion_seconds in [
        ("frozen, no hedging", signal.SIGSTOP, 1, 1),
        ("frozen, hedging only", signal.SIGSTOP, 3, 0),
        ("frozen, hedging and suspicion", signal.SIGSTOP, 3, 1),
        ("killed, hedging and suspicion", signal.SIGKILL, 3, 1),
    ] * 3:
        predictors.MAX_CONCURRENT_ATTEMPTS, endpoints.SUSPICION_SECONDS = attempt_count, suspicion_seconds
        with start_servers() as (urls, processes):
            print(f"{name}: {uvloop.run(measure_fault(urls, processes[0].pid, signal_number))}")


if __name__ == "__main__":
    main()
