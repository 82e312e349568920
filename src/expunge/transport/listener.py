"""Accepts connections in batches.

libuv accepts one connection for each iteration of the event loop. A busy server's iteration takes milliseconds, so
the clients that fail over to it would queue for hundreds of milliseconds (journal/decisions/predictor-http.md).
Once the wait exceeds the clients' timeout, the queue holds only closed connections, and the overload never ends
(journal/decisions/wide-runs.md).
"""

import asyncio
import contextlib
import logging
import math
import select
import socket
import ssl
from collections.abc import Callable, Collection

from expunge.transport.listen_reports import report_listening

logger = logging.getLogger(__name__)

BACKLOG = 4096
MAX_ACCEPTS_PER_ITERATION = 128
HANDSHAKE_TIMEOUT_SECONDS = 10
ACCEPT_RETRY_SECONDS = 0.1


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _has_hung_up(connection: socket.socket) -> bool:
    """A client that has closed its side can finish no TLS handshake. Only Linux reports that ahead of unread data."""
    poller = select.poll()
    poller.register(connection, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))


class Listener:
    """Listens from its construction until `close`.

    If `is_shared`, other processes may listen on the same port. The server keeps its open connections' protocols in
    `connections`. Beyond `max_connection_count`, a connection is closed without a response.
    """

    def __init__(
        self,
        create_connection: Callable[[], asyncio.BaseProtocol],
        host: str,
        port: int,
        tls_context: ssl.SSLContext | None,
        is_shared: bool = False,
        connections: Collection[object] = (),
        max_connection_count: float = math.inf,
        max_accept_count: int = MAX_ACCEPTS_PER_ITERATION,
    ) -> None:
        self._create_connection = create_connection
        self._connections = connections
        self._max_connection_count = max_connection_count
        self._max_accept_count = max_accept_count
        self._tls_context = tls_context
        self._loop = asyncio.get_running_loop()
        self._opening_protocols: dict[asyncio.Task[None], asyncio.BaseProtocol] = {}
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=BACKLOG, reuse_port=is_shared)
        self._socket.setblocking(False)
        self._is_closed = False
        self._resume_accepting()
        report_listening(port)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        # A protocol enters `connections` a few iterations before its task ends.
        opening_count = sum(protocol not in self._connections for protocol in self._opening_protocols.values())
        free_count = self._max_connection_count - len(self._connections) - opening_count
        for _ in range(self._max_accept_count):
            try:
                connection, _ = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(ACCEPT_RETRY_SECONDS, self._resume_accepting)
                return
            if free_count <= 0 or (self._tls_context and _has_hung_up(connection)):
                connection.close()
                continue
            free_count -= 1
            protocol = self._create_connection()
            task = self._loop.create_task(self._open_connection(connection, protocol))
            self._opening_protocols[task] = protocol
            task.add_done_callback(self._opening_protocols.pop)

    async def _open_connection(self, connection: socket.socket, protocol: asyncio.BaseProtocol) -> None:
        timeout_seconds = HANDSHAKE_TIMEOUT_SECONDS if self._tls_context else None
        # The client may disconnect or fail the TLS handshake.
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(
                lambda: protocol, connection, ssl=self._tls_context, ssl_handshake_timeout=timeout_seconds
            )
