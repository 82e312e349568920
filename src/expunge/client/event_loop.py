"""The event loop of the blocking client."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any

import uvloop


class ForkSafeLoop(uvloop.Loop):
    """Never starts libuv's thread pool, whose exit handler crashes a forked child by joining the parent's threads."""

    async def getaddrinfo(self, *arguments: Any, **options: Any) -> Any:
        addresses: Future[Any] = Future()

        def resolve_host() -> None:
            if addresses.set_running_or_notify_cancel():
                try:
                    addresses.set_result(socket.getaddrinfo(*arguments, **options))
                except Exception as error:
                    addresses.set_exception(error)

        numeric_options: dict[str, Any] = options | {"flags": socket.AI_NUMERICHOST}
        try:
            return socket.getaddrinfo(*arguments, **numeric_options)
        except socket.gaierror:
            # A ThreadPoolExecutor refuses work once the main thread has ended, although other threads may continue.
            threading.Thread(target=resolve_host, name="expunge-resolver", daemon=True).start()
        return await asyncio.wrap_future(addresses)
