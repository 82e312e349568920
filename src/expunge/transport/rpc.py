"""Multiplexed calls between processes, over TCP or TLS.

The first frame of a connection carries the framing version and the token. The second names the host that the client
meant, because an outdated DNS answer may lead to another node. A timeout or a disconnection cancels only the handler
of a BulkRead, so UnavailableError means that the request may have been applied.
"""

import asyncio
import functools
import hmac
import logging
import socket
import ssl
import sys
import time
import typing
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple, Self, TypeVar

import msgspec

from expunge.config import NodeConfig, Service, TlsConfig
from expunge.errors import (
    DiskFullError,
    ExpungeError,
    InvalidInputError,
    ObjectUnavailableError,
    UnauthorizedError,
    UnavailableError,
    create_error,
)
from expunge.format_versions import PROTOCOL_VERSION
from expunge.protocol import Request
from expunge.transport.frames import MAX_BODY_BYTES, Body, FrameProtocol, encode_body, encode_header
from expunge.transport.listener import Listener
from expunge.transport.peer_table import Address, PeerState, PeerTable, get_address
from expunge.transport.quorum import gather_replies
from expunge.transport.tls_identity import create_server_context, get_client_context

logger = logging.getLogger(__name__)

Reply = TypeVar("Reply")
Handler = Callable[[Any], Awaitable[Any]]
# A peer's host and port, and whether the connection is for bulk calls.
_Destination = tuple[str, int, bool]
# By the name of the request's class.
_Routes = dict[str, tuple[msgspec.msgpack.Decoder[Any], Handler]]
# Fixed tokens, or a function that returns the current ones.
AcceptedTokens = str | Sequence[str] | Callable[[], Sequence[str]]

_HANDSHAKE_LABEL = f"expunge/{PROTOCOL_VERSION}"
_PROTOCOL_MISMATCH_MESSAGE = (
    f"the protocol is not {_HANDSHAKE_LABEL}, so the two processes run different releases: stop every node and worker,"
    " and install the same release on all"
)
# See `Secrets.bind_to_cluster`.
_TOKEN_MISMATCH_MESSAGE = "the [cluster] id or the internal token differs"
_HANDSHAKE_CALL_ID = 0
# No client awaits a reply to the second frame, which 0.8.0 answers with an error.
_HOST_CALL_ID = 1
_HOST_LABEL = "host"
# The label of the frame with which a client abandons a BulkRead.
_CANCEL_LABEL = "cancel"
_HANDSHAKE_TIMEOUT_SECONDS = 30
# In one iteration of the event loop. More handshakes at once delay the replies to the connected clients.
_MAX_ACCEPT_COUNT = 16
_MAX_TOKEN_BYTES = 4096
_CONNECT_TIMEOUT_SECONDS = 3
# The peer's machine has accepted the connection, so its process is busy, and another handshake would only add to that.
_TLS_TIMEOUT_SECONDS = 10
# A connection is replaced once it has had no answer for this long. With a shorter time, the pings of 130 processes kept
# an overloaded store busy with TLS handshakes for ever (journal/decisions/production-wave.md).
_MAX_SILENCE_SECONDS = 3
# TCP probes an idle connection at this interval, so a firewall or a NAT keeps its state, and a dropped one is closed.
_KEEPALIVE_SECONDS = 10
_KEEPALIVE_PROBE_COUNT = 3
# A server stops reading from a connection whose unanswered requests and unsent replies exceed this size.
_MAX_PENDING_BYTES = 128 * 1024**2
_CALL_OVERHEAD_BYTES = 4096
PING_TIMEOUT_SECONDS = 0.5
# A BulkRead that is unanswered for this long starts pings once its connection has received nothing for as long again.
# After that many pings have timed out, its peer counts as silent.
_READ_CHECK_SECONDS = 0.5
_SILENT_PING_COUNT = 4
_MAX_PING_COUNT = 120


class TokenRefusedError(UnavailableError, UnauthorizedError):
    """A peer with other secrets counts as down, so that it cannot stop the processes of the nodes that call it."""


class BulkRequest(Request[Reply], frozen=True):
    """A call with a large request or reply. It uses a second connection, so that it does not delay small calls."""


class BulkRead(BulkRequest[Reply], frozen=True):
    """A call without side effects. If its caller gives up, the server cancels it, so that hedges do not pile up."""


class Ping(Request[None], frozen=True):
    """Every server answers this by itself. It does not share a connection with bulk calls."""


async def _answer_ping(request: Ping) -> None:
    pass


@functools.cache
def _create_reply_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
    (reply_type,) = typing.get_args(request_type.__orig_bases__[0])  # type: ignore[attr-defined]
    annotated_type = type("Annotated", (), {"__annotations__": {"reply": reply_type}})
    namespace = vars(sys.modules[request_type.__module__])
    return msgspec.msgpack.Decoder(typing.get_type_hints(annotated_type, namespace)["reply"])


class _Permission(NamedTuple):
    list_tokens: Callable[[], Sequence[str]]
    routes: _Routes
    accepts_host: Callable[[str], bool] | None


class RpcServer:
    """Dispatches each request to the handler of its class. A handler is a coroutine function or returns a Future."""

    def __init__(
        self,
        tokens: AcceptedTokens,
        tls: TlsConfig | None,
        handlers: Mapping[type[Request[Any]], Handler],
        accepts_host: Callable[[str], bool] | None = None,
    ) -> None:
        """A client may present any one of `tokens`. There are two while the internal token is being rotated.

        Its connection is closed unless `accepts_host` is None, or accepts the host that the client meant.
        """
        self.connections: set[_ServerConnection] = set()
        self._context = create_server_context(tls)
        self._permissions: list[_Permission] = []
        self._tasks: set[asyncio.Future[Any]] = set()
        self._server: Listener | None = None
        self.add_tokens(tokens, handlers, accepts_host)

    def add_tokens(
        self,
        tokens: AcceptedTokens,
        handlers: Mapping[type[Request[Any]], Handler],
        accepts_host: Callable[[str], bool] | None = None,
    ) -> None:
        """Let a client that presents one of `tokens` call `handlers` and Ping, and nothing else."""
        routes: _Routes = {
            request_type.__name__: (msgspec.msgpack.Decoder(request_type), handler)
            for request_type, handler in handlers.items()
        }
        routes[Ping.__name__] = (msgspec.msgpack.Decoder(Ping), _answer_ping)
        list_tokens = tokens if callable(tokens) else lambda: [tokens] if isinstance(tokens, str) else tokens
        self._permissions.append(_Permission(list_tokens, routes, accepts_host))

    def find_permission(self, token: memoryview) -> _Permission | None:
        for permission in self._permissions:
            if any(hmac.compare_digest(token, expected.encode()) for expected in permission.list_tokens()):
                return permission
        return None

    async def start(self, host: str, port: int) -> None:
        self._server = Listener(
            lambda: _ServerConnection(self), host, port, self._context, max_accept_count=_MAX_ACCEPT_COUNT
        )

    async def close(self) -> None:
        """Close every connection and cancel the running handlers."""
        if self._server is not None:
            self._server.close()
            self._server = None
        for connection in list(self.connections):
            connection.transport.abort()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def is_serving(self) -> bool:
        return self._server is not None

    def start_handler(self, routes: _Routes, label: str, body: memoryview) -> tuple[asyncio.Future[Any], bool]:
        """Return the handler's result, and whether it may be cancelled."""
        if label not in routes:
            raise InvalidInputError(f"this process does not handle the request type {label!r}")
        decoder, handler = routes[label]
        try:
            request = decoder.decode(body)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{label}: {error}") from error
        if not isinstance(future := handler(request), asyncio.Future):
            future = asyncio.ensure_future(future)
            self._tasks.add(future)
            future.add_done_callback(self._tasks.discard)
        return future, isinstance(request, BulkRead)


class _ServerConnection(FrameProtocol):
    def __init__(self, server: RpcServer) -> None:
        super().__init__(_MAX_TOKEN_BYTES)
        self._server = server
        # None until the client is authenticated.
        self._permission: _Permission | None = None
        self._token = ""
        self._is_reading = True
        self._pending_bytes = 0
        # By call id: the running BulkReads, and the frames that wait for the transport's buffer to drain.
        self._reads: dict[int, asyncio.Future[Any]] = {}
        self._replies: dict[int, tuple[str, Body]] = {}

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        timeout_seconds = _HANDSHAKE_TIMEOUT_SECONDS if self._server.is_serving() else 0
        self._handshake_timer = asyncio.get_running_loop().call_later(timeout_seconds, self.transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._handshake_timer.cancel()
        self._server.connections.discard(self)
        for call_id in [*self._reads, *self._replies]:
            self._cancel_read(call_id)

    def handle_drain(self) -> None:
        self._flush_replies()

    def handle_frame(self, call_id: int, label: str, body: memoryview) -> None:
        if self._permission is None:
            self._authenticate_client(label, body)
            return
        if self._token not in self._permission.list_tokens():  # It was retired after the handshake.
            self._refuse_client(_TOKEN_MISMATCH_MESSAGE)
            return
        if label == _CANCEL_LABEL:
            self._cancel_read(call_id)
            return
        if label == _HOST_LABEL:
            accepts_host = self._permission.accepts_host
            if accepts_host and not accepts_host(str(body, "utf-8", "replace")):
                self._refuse_client("this address leads to a node that advertises another host")
            return
        try:
            future, is_read = self._server.start_handler(self._permission.routes, label, body)
        except Exception as error:
            self._send_error(call_id, label, error)
            return
        if is_read:
            self._reads[call_id] = future
        call_bytes = len(body) + _CALL_OVERHEAD_BYTES
        self._pending_bytes += call_bytes
        if self._pending_bytes >= _MAX_PENDING_BYTES:
            self._update_flow_control()
        future.add_done_callback(functools.partial(self._send_reply, call_id, label, call_bytes))

    def _cancel_read(self, call_id: int) -> None:
        if read := self._reads.get(call_id):
            read.cancel()
        if call_id in self._replies:
            self._take_reply(call_id)
            self._update_flow_control()

    def _authenticate_client(self, label: str, token: memoryview) -> None:
        self._permission = self._server.find_permission(token) if label == _HANDSHAKE_LABEL else None
        if self._permission is not None:
            self._token = str(token, "utf-8")
            self.max_body_bytes = MAX_BODY_BYTES
            self._handshake_timer.cancel()
        else:
            self._refuse_client(_TOKEN_MISMATCH_MESSAGE if label == _HANDSHAKE_LABEL else _PROTOCOL_MISMATCH_MESSAGE)

    def _refuse_client(self, message: str) -> None:
        self._send_error(_HANDSHAKE_CALL_ID, _HANDSHAKE_LABEL, UnauthorizedError(message))
        self.transport.close()

    def _send_reply(self, call_id: int, label: str, call_bytes: int, future: asyncio.Future[Any]) -> None:
        self._pending_bytes -= call_bytes
        self._reads.pop(call_id, None)
        try:
            if future.cancelled():
                raise UnavailableError(f"the handler of {label} was cancelled")
            self._queue_reply(call_id, "", encode_body(future.result()))
        except Exception as error:
            self._send_error(call_id, label, error)

    def _send_error(self, call_id: int, label: str, error: Exception) -> None:
        if not isinstance(error, ExpungeError):
            logger.error("The handler of %s failed", label, exc_info=error)
            error = ExpungeError(f"the handler of {label} raised {type(error).__name__}; see the peer's log")
        self._queue_reply(call_id, error.code, [str(error).encode()])

    def _queue_reply(self, call_id: int, label: str, body: Body) -> None:
        if self._replies or not self.is_writable:
            self._replies[call_id] = (label, body)
            self._pending_bytes += sum(map(len, body)) + _CALL_OVERHEAD_BYTES
        else:
            self.send_frame(call_id, label, body)
            if self._is_reading:
                return
        self._flush_replies()

    def _take_reply(self, call_id: int) -> tuple[str, Body]:
        label, body = self._replies.pop(call_id)
        self._pending_bytes -= sum(map(len, body)) + _CALL_OVERHEAD_BYTES
        return label, body

    def _flush_replies(self) -> None:
        while self._replies and self.is_writable:
            call_id = next(iter(self._replies))
            self.send_frame(call_id, *self._take_reply(call_id))
        self._update_flow_control()

    def _update_flow_control(self) -> None:
        should_read = self._pending_bytes < _MAX_PENDING_BYTES
        if should_read != self._is_reading and not self.transport.is_closing():
            self._is_reading = should_read
            if should_read:
                self.transport.resume_reading()
            else:
                self.transport.pause_reading()


def _enable_keepalive(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "linux":
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _KEEPALIVE_PROBE_COUNT)


class _ClientConnection(FrameProtocol):
    """Connects in the background. Calls wait until the transport accepts writes."""

    def __init__(self, route: _Destination, token: str, context: ssl.SSLContext | None) -> None:
        super().__init__(MAX_BODY_BYTES)
        host, port, _ = self.route = route
        self.is_reusable = True
        self._address = f"{host}:{port}"
        self.token = token
        self._error: ExpungeError | None = None
        self.is_in_handshake = False
        self._may_send = asyncio.Event()
        self._replies: dict[int, asyncio.Future[tuple[str, memoryview] | None]] = {}
        self._last_call_id = _HOST_CALL_ID
        # The `read_count` at the last call, and the time of the first call since which it has not changed.
        self._call_read_count, self._silence_start_time = -1, 0.0
        self._connect_task = asyncio.create_task(self._open_transport(host, port, context))

    async def _open_transport(self, host: str, port: int, context: ssl.SSLContext | None) -> None:
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                transport, _ = await loop.create_connection(asyncio.Protocol if context else lambda: self, host, port)
            if context:
                self.is_in_handshake = True
                async with asyncio.timeout(_TLS_TIMEOUT_SECONDS):
                    tls_transport = await loop.start_tls(transport, self, context, server_hostname=host)
                if tls_transport is None or tls_transport.is_closing():
                    raise ConnectionResetError
                self.is_in_handshake, self._silence_start_time = False, time.monotonic()
                self.connection_made(tls_transport)
        except OSError as error:
            self._fail_calls(UnavailableError(f"cannot connect to {self._address}: {error!r}"))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        _enable_keepalive(transport.get_extra_info("socket"))
        token, host = self.token.encode(), self.route[0].encode()
        # One write: after a refusal of the token, a second would cause a reset, and the call's write would hide it.
        parts = [encode_header(_HANDSHAKE_CALL_ID, _HANDSHAKE_LABEL, len(token)), token]
        if not self.transport.is_closing():
            self.transport.writelines([*parts, encode_header(_HOST_CALL_ID, _HOST_LABEL, len(host)), host])
        self._may_send.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail_calls(UnavailableError(f"the connection to {self._address} was lost"))

    def pause_writing(self) -> None:
        super().pause_writing()
        self._may_send.clear()

    def handle_drain(self) -> None:
        self._may_send.set()

    def handle_frame(self, call_id: int, label: str, body: memoryview) -> None:
        if call_id == _HANDSHAKE_CALL_ID:
            self._fail_calls(TokenRefusedError(f"{self._address}: {str(body, 'utf-8', 'replace')}"))
        elif (reply := self._replies.get(call_id)) is not None and not reply.done():
            reply.set_result((label, body))

    async def call(self, label: str, body: Body, timeout_seconds: float, is_read: bool) -> memoryview:
        self._last_call_id += 1
        call_id = self._last_call_id
        if self._call_read_count != self.read_count:
            self._call_read_count, self._silence_start_time = self.read_count, time.monotonic()
        self._replies[call_id] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout_seconds):
                while self._error is None and not self._may_send.is_set():
                    await self._may_send.wait()
                if self._error is None:
                    self.send_frame(call_id, label, body)
                result = await self._replies[call_id]
        except TimeoutError:
            self.retire_if_unresponsive()
            raise UnavailableError(f"{self._address} did not answer {label}: {timeout_seconds=:.3g}") from None
        except asyncio.CancelledError:
            self.retire_if_unresponsive()  # A hedged call is cancelled long before its timeout.
            raise
        finally:
            # Only a call that has been sent awaits its reply, which a timeout then cancels too.
            if self._replies.pop(call_id).cancelled() and is_read:
                self.send_frame(call_id, _CANCEL_LABEL, [])
            if not self.is_reusable:
                self.retire()
        if result is None:
            raise type(self._error or UnavailableError())(str(self._error))
        error_code, reply_body = result
        if error_code:
            raise create_error(error_code, str(reply_body, "utf-8", "replace"))
        return reply_body

    def retire_if_unresponsive(self) -> None:
        """After a partition or a power loss, TCP can take minutes to recover or fail. Later calls then reconnect."""
        is_unresponsive = self._call_read_count == self.read_count and not self.is_in_handshake
        if is_unresponsive and time.monotonic() >= self._silence_start_time + _MAX_SILENCE_SECONDS:
            self.retire()

    def retire(self) -> None:
        """Take no further call, and close after the last one."""
        self.is_reusable = False
        if not self._replies:
            self.close()

    def is_closed(self) -> bool:
        return self._error is not None

    def close(self) -> None:
        self._fail_calls(UnavailableError(f"the connection to {self._address} was closed"))
        self._connect_task.cancel()

    def _fail_calls(self, error: ExpungeError) -> None:
        self._error = self._error or error
        self.is_reusable = False
        self._may_send.set()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)
        if hasattr(self, "transport"):
            self.transport.abort()


class RpcPool:
    """Keeps one connection to each address for small calls and one for bulk calls, each opened on first use."""

    def __init__(self, token: str | Callable[[], str], tls: TlsConfig | None) -> None:
        """If `token` is a function, a change of its result replaces the connections. Calls in progress finish."""
        self.peers = PeerTable(self.send_ping)
        self._get_token = token if callable(token) else lambda: token
        self._tls = tls
        self._connections: dict[_Destination, _ClientConnection] = {}
        self._open_connections: list[_ClientConnection] = []
        self._watches: dict[Address, asyncio.Task[None]] = {}
        # A BulkRead from one of these fails at once. A read of a lost object would otherwise wait for each in turn.
        self._unresponsive_addresses: set[Address] = set()
        # Why each peer refused the handshake of its last call.
        self._refusals: dict[Address, str] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def call(self, host: str, port: int, request: Request[Reply], timeout_seconds: float) -> Reply:
        """Return the reply, or raise the handler's ExpungeError. A timeout or a lost connection is UnavailableError."""
        try:
            return await self._send_request(host, port, request, timeout_seconds)
        except (DiskFullError, ObjectUnavailableError):
            self.peers.report_state((host, port), PeerState.DEGRADED)
            raise
        except ExpungeError as error:
            if error.http_status >= HTTPStatus.INTERNAL_SERVER_ERROR:  # Any other error concerns the request.
                self.peers.report_state((host, port), PeerState.FAILED)
            raise

    async def call_nodes(
        self, nodes: Iterable[NodeConfig], service: Service, request: Request[Reply], timeout_seconds: float
    ) -> dict[NodeConfig, Reply]:
        """Call `service` on all `nodes` at once, and return the reply of each that raises no ExpungeError."""
        return await gather_replies(
            lambda node: self.call(*get_address(node, service), request, timeout_seconds), nodes
        )

    def find_refusal(self, nodes: Iterable[NodeConfig], service: Service) -> str | None:
        """Return why `service` on one of `nodes` refused the handshake of its last call, if any did."""
        return next(filter(None, (self._refusals.get(get_address(node, service)) for node in nodes)), None)

    async def send_ping(self, address: Address, min_timeout_seconds: float = 0) -> bool:
        try:
            await self._send_request(*address, Ping(), max(PING_TIMEOUT_SECONDS, min_timeout_seconds))
        except ExpungeError:
            self.peers.report_state(address, PeerState.FAILED)
            # Its calls may all be abandoned before their timeout.
            if connection := self._connections.get((*address, True)):
                connection.retire_if_unresponsive()
            return False
        return True

    async def _send_request(self, host: str, port: int, request: Request[Reply], timeout_seconds: float) -> Reply:
        address, is_read = (host, port), isinstance(request, BulkRead)
        if is_read and address in self._unresponsive_addresses:
            raise UnavailableError(f"{host}:{port} answers no ping")
        route = (host, port, isinstance(request, BulkRequest))
        connection, token = self._connections.get(route), self._get_token()
        if connection is not None and connection.token != token:
            connection.retire()
        if connection is None or not connection.is_reusable:
            connection = _ClientConnection(route, token, get_client_context(self._tls))
            self._connections[route] = connection
            self._open_connections = [other for other in self._open_connections if not other.is_closed()]
            self._open_connections.append(connection)
        request_type: type = type(request)
        loop = asyncio.get_running_loop()
        check = loop.call_later(_READ_CHECK_SECONDS, self._start_watch, address, connection) if is_read else None
        self._refusals.pop(address, None)
        try:
            body = await connection.call(request_type.__name__, encode_body(request), timeout_seconds, is_read)
        except TokenRefusedError as error:
            self._refusals[address] = str(error)
            raise
        finally:
            if check is not None:
                check.cancel()
        reply: Reply = _create_reply_decoder(request_type).decode(body)
        return reply

    def close_connections(self, address: Address) -> None:
        """Fail the calls to `address` that are in progress."""
        for connection in self._open_connections:
            if connection.route[:2] == address:
                connection.close()

    def _start_watch(self, address: Address, connection: _ClientConnection) -> None:
        if address not in self._watches:
            self._watches[address] = asyncio.create_task(self._watch_peer(address, connection))

    async def _watch_peer(self, address: Address, connection: _ClientConnection) -> None:
        """Return when the peer answers, refuses a connection, or sends data over a link that is too full for pings."""
        loop, read_count = asyncio.get_running_loop(), -1
        # A peer that is only overloaded would miss pings too, and each miss makes it repeat two TLS handshakes.
        while connection.read_count != read_count or (connection.is_in_handshake and not connection.is_closed()):
            read_count = connection.read_count
            await asyncio.sleep(_READ_CHECK_SECONDS)
        for ping_count in range(1, _MAX_PING_COUNT):
            start_time = loop.time()
            has_answered = await self.send_ping(address) or loop.time() < start_time + PING_TIMEOUT_SECONDS / 2
            if has_answered or connection.read_count != read_count:
                break
            if ping_count == _SILENT_PING_COUNT:
                self._unresponsive_addresses.add(address)
                for other in self._open_connections:
                    if other.route == (*address, True):
                        other.close()
        self._unresponsive_addresses.discard(address)
        del self._watches[address]

    async def close(self) -> None:
        for watch in self._watches.values():
            watch.cancel()
        for connection in self._open_connections:
            connection.close()
        await asyncio.sleep(0)  # The transports release their sockets in the next iteration of the event loop.
        self.peers.close()
