"""Lets the predictors of one machine hold a single copy of each voter.

The first to load a model listens on an abstract Unix socket that is named after its digest, and passes the descriptor
of its sealed memory file to the others. The kernel frees the name and the memory with the last user, so a crash leaves
nothing to sweep. A predictor that gets no answer makes its own copy, and so never depends on another.
"""

import asyncio
import os
import socket
import struct
import sys
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from typing import IO

RECEIVE_TIMEOUT_SECONDS = 1
# The memory file, and the socket on which it is offered.
DESCRIPTORS_PER_SHARED_MODEL = 2
_PEER_CREDENTIALS = struct.Struct("iII")


async def open_shared_file(
    digest: bytes, create_file: Callable[[], Awaitable[IO[bytes]]], resources: ExitStack
) -> IO[bytes]:
    """Return the memory file of the model `digest`. It is open and on offer until `resources` closes."""
    if sys.platform != "linux":
        return resources.enter_context(await create_file())
    address = f"\0expunge-weights/{os.geteuid()}/{digest.hex()}"
    # All predictors load a new model at the same time. Binding first leaves the read and the copy to one of them.
    listener = _bind_listener(address)
    if listener is None and (received_file := await _receive_file(address)):
        return resources.enter_context(received_file)
    with ExitStack() as offer:
        if listener:
            offer.enter_context(listener)
        file = offer.enter_context(await create_file())
        # The first owner has failed, is frozen, or was only slow and can answer now.
        if listener := listener or _bind_listener(address):
            _offer_file(offer.enter_context(listener), file, offer)
        elif received_file := await _receive_file(address):
            return resources.enter_context(received_file)
        resources.enter_context(offer.pop_all())
    return file


def _bind_listener(address: str) -> socket.socket | None:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        listener.bind(address)
    except OSError:
        listener.close()
        return None
    listener.listen(socket.SOMAXCONN)
    return listener


def _offer_file(listener: socket.socket, file: IO[bytes], resources: ExitStack) -> None:
    def send_file() -> None:
        with suppress(OSError), listener.accept()[0] as connection:
            if _is_same_user(connection):
                socket.send_fds(connection, [b"\0"], [file.fileno()])

    loop = asyncio.get_running_loop()
    loop.add_reader(listener, send_file)
    resources.callback(loop.remove_reader, listener)


async def _receive_file(address: str) -> IO[bytes] | None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
        connection.connect(address)
        if _is_same_user(connection):
            loop.add_reader(connection, is_readable.set)
            try:
                await asyncio.wait_for(is_readable.wait(), RECEIVE_TIMEOUT_SECONDS)
            finally:
                loop.remove_reader(connection)
            if descriptors := socket.recv_fds(connection, 1, 1)[1]:
                return os.fdopen(descriptors[0], "rb")
    return None


def _is_same_user(connection: socket.socket) -> bool:
    """An abstract socket has no file permissions, so each side checks the other."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    _, user_id, _ = _PEER_CREDENTIALS.unpack(credentials)
    return bool(user_id == os.geteuid())
