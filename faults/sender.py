"""Sends the harness's HTTP requests from a process of their own, so that their timeouts are on the wall clock.

The harness's event loop stalls while it lists processes or decodes exports. That process does nothing else.
"""

import asyncio
import contextlib
import itertools
import pickle
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp

_LENGTH_BYTES = 4


class HttpRequest(NamedTuple):
    url: str
    # None for a GET.
    body: bytes | None
    headers: dict[str, str]
    timeout_seconds: float


class HttpReply(NamedTuple):
    sent_at: float
    replied_at: float
    # 0 without a reply. `content` is then the name of the exception.
    status: int
    content: bytes
    # With lowercase names.
    headers: dict[str, str]


def _write_message(writer: asyncio.StreamWriter, number: int, fields: tuple[Any, ...] | None) -> None:
    data = pickle.dumps((number, fields))
    writer.write(len(data).to_bytes(_LENGTH_BYTES) + data)


async def _read_message(reader: asyncio.StreamReader) -> tuple[int, Any]:
    number, fields = pickle.loads(await reader.readexactly(int.from_bytes(await reader.readexactly(_LENGTH_BYTES))))
    return number, fields


class Sender:
    """Owns one process, with its own connections. It trusts the content that `ca_file` has now."""

    def __init__(self, ca_file: str | None) -> None:
        own_socket, child_socket = socket.socketpair()
        with child_socket:
            authority = Path(ca_file).read_text() if ca_file else ""
            # With -P, the modules beside this one hide none of the standard library.
            self._process = subprocess.Popen([sys.executable, "-P", __file__, authority], stdin=child_socket)
        self._numbers = itertools.count()
        self._replies: dict[int, asyncio.Future[HttpReply]] = {}
        self._connection = asyncio.create_task(asyncio.open_connection(sock=own_socket))
        self._reads = asyncio.create_task(self._read_replies())

    async def close(self) -> None:
        self._reads.cancel()
        (await self._connection)[1].close()
        self._process.kill()
        await asyncio.to_thread(self._process.wait)

    async def send_request(self, request: HttpRequest) -> HttpReply:
        """A cancellation closes the request's connection."""
        _, writer = await asyncio.shield(self._connection)
        number = next(self._numbers)
        reply = self._replies[number] = asyncio.get_running_loop().create_future()
        _write_message(writer, number, tuple(request))
        try:
            await asyncio.wait([reply, self._reads], return_when=asyncio.FIRST_COMPLETED)
            if not reply.done():
                raise RuntimeError(f"the sender's process has ended: {self._reads}")
            return reply.result()
        finally:
            del self._replies[number]
            if not reply.done() and not self._reads.done():
                _write_message(writer, number, None)

    async def _read_replies(self) -> None:
        reader, _ = await asyncio.shield(self._connection)
        while True:
            number, fields = await _read_message(reader)
            if reply := self._replies.get(number):
                reply.set_result(HttpReply(*fields))


async def _call_server(session: aiohttp.ClientSession, request: HttpRequest) -> HttpReply:
    method, sent_at = "GET" if request.body is None else "POST", time.monotonic()
    try:
        async with (
            asyncio.timeout(request.timeout_seconds),
            session.request(method, request.url, data=request.body, headers=request.headers) as response,
        ):
            content = await response.read()
    except (aiohttp.ClientError, TimeoutError) as error:
        return HttpReply(sent_at, time.monotonic(), 0, type(error).__name__.encode(), {})
    headers = {name.lower(): value for name, value in response.headers.items()}
    return HttpReply(sent_at, time.monotonic(), response.status, content, headers)


async def _run_sender(authority: str) -> None:
    async def answer_request(number: int, request: HttpRequest) -> None:
        _write_message(writer, number, tuple(await _call_server(session, request)))
        del calls[number]

    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=sys.stdin.fileno()))
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cadata=authority) if authority else True)
    calls: dict[int, asyncio.Task[None]] = {}
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as tasks:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):  # The harness has ended.
            while True:
                number, fields = await _read_message(reader)
                if fields is not None:
                    calls[number] = tasks.create_task(answer_request(number, HttpRequest(*fields)))
                elif call := calls.pop(number, None):
                    call.cancel()


if __name__ == "__main__":
    asyncio.run(_run_sender(sys.argv[1]))
