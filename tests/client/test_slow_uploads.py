"""An upload has no timeout while it makes progress."""

import asyncio
import contextlib
import socket

import pytest

from expunge import AsyncClient
from expunge.errors import UnavailableError
from tests.support.fake_cluster import TOKEN
from tests.support.waiting import WAIT_SECONDS

SERVER_COUNT = 3
READ_BYTES = 32 * 1024
RECORDS = [{"user_id": "u", "text": "x" * 10_000, "label": 1}] * 300


@contextlib.asynccontextmanager
async def run_slow_link(target_urls, delay_seconds):
    """Yield a proxy's URL for each of `target_urls`. All uploads together pass READ_BYTES in each `delay_seconds`."""
    lock = asyncio.Lock()

    async def copy_stream(reader, writer, is_upload):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(READ_BYTES):
                if is_upload:
                    async with lock:
                        await asyncio.sleep(delay_seconds)
                writer.write(data)

    async def start_proxy(port):
        async def forward_connection(client_reader, client_writer):
            tasks.append(asyncio.current_task())
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_stream(client_reader, writer, True), copy_stream(reader, client_writer, False))

        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_BYTES)
        return await asyncio.start_server(forward_connection, sock=listener, limit=READ_BYTES)

    tasks, servers = [], [await start_proxy(int(url.rstrip("/").rpartition(":")[2])) for url in target_urls]
    try:
        yield [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    finally:
        for server in servers:
            server.close()
        for task in tasks:
            task.cancel()


async def test_upload_that_takes_longer_than_the_timeout_finishes(cluster):
    # One copy alone takes 4.6 s.
    async with (
        run_slow_link(cluster.get_gateway_urls(), 0.05) as urls,
        AsyncClient(urls, TOKEN, timeout_seconds=3) as client,
    ):
        assert (await client.ingest(RECORDS)).accepted == len(RECORDS)


async def test_upload_without_progress_times_out(cluster):
    async with (
        run_slow_link(cluster.get_gateway_urls(), 3600) as urls,
        AsyncClient(urls, TOKEN, timeout_seconds=0.5) as client,
    ):
        with pytest.raises(UnavailableError, match="no gateway answered"):
            await asyncio.wait_for(client.ingest(RECORDS), WAIT_SECONDS)
