"""A hedged request cancels the connection attempts that have lost."""

import asyncio
import contextlib
import socket

from expunge.client.event_loop import ForkSafeLoop


def test_cancelled_connection_leaves_no_descriptor_to_close_again():
    async def cancel_connection(client_socket):
        task = asyncio.create_task(asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=client_socket))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.closing(ForkSafeLoop()) as loop:
        client_socket = socket.create_connection(listener.getsockname())
        loop.run_until_complete(cancel_connection(client_socket))
        assert client_socket.detach() == -1
