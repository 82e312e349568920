"""The listener takes exactly as many connections as its limit allows, however their arrivals are batched."""

import asyncio
import contextlib
import socket

import pytest

from expunge.transport.listener import Listener
from tests.support.fake_serving import find_free_port

MAX_CONNECTION_COUNT = 12


class RegisteredProtocol(asyncio.Protocol):
    def __init__(self, connections, transports):
        self._connections, self._transports = connections, transports

    def connection_made(self, transport):
        self._connections.add(self)
        self._transports.enter_context(contextlib.closing(transport))
        transport.write(b"+")


@pytest.mark.parametrize("iteration_count", range(8))
async def test_second_batch_fills_the_slots_that_the_first_left(iteration_count):
    loop, connections, address = asyncio.get_running_loop(), set(), ("127.0.0.1", find_free_port())
    with contextlib.ExitStack() as cleanup:
        listener = Listener(
            lambda: RegisteredProtocol(connections, cleanup), *address, None, False, connections, MAX_CONNECTION_COUNT
        )
        cleanup.callback(listener.close)
        clients = [cleanup.enter_context(socket.create_connection(address)) for _ in range(7)]
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        clients += [cleanup.enter_context(socket.create_connection(address)) for _ in range(7)]
        for client in clients:
            client.setblocking(False)
        replies = [await loop.sock_recv(client, 1) for client in clients]
    assert replies == [b"+"] * MAX_CONNECTION_COUNT + [b""] * 2
