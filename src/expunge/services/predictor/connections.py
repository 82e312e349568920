"""An HTTP/1.1 server on asyncio protocols and httptools, without a task, future or timer for each request.

Handlers may answer in any order, and the connection writes the responses in the order of the requests. One periodic
call of `HttpServer.enforce_timeouts` serves all connections.

A read can hold thousands of pipelined requests, and libuv repeats a full read up to 32 times in one iteration. So only
the start of a read is parsed at once. The rest waits in a round-robin queue, and its connection is not read meanwhile.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, cast

import httptools

from expunge.api import MAX_JSON_BODY_BYTES
from expunge.config import ServingConfig
from expunge.errors import ExpungeError, InvalidInputError, OverloadedError, RequestTooLargeError, UnavailableError
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.services.predictor.responses import HeadersTooLargeError, RequestTimeoutError, encode_error
from expunge.services.request_heads import encode_head_without_upgrade, parse_content_length
from expunge.services.step_queue import StepQueue

MAX_HEAD_BYTES = 16 * 1024
MAX_CACHED_HEAD_BYTES = 1024
MAX_CACHED_HEAD_COUNT = 4096
MAX_PIPELINED_REQUEST_COUNT = 256
# Connections above the limit that get a 503. Further ones are closed without a response.
MAX_REFUSED_CONNECTION_COUNT = 64
# A body up to this size is always read, even to be refused, so that its connection stays usable.
SMALL_BODY_BYTES = 64 * 1024
# One byte of a chunked body may need five bytes of framing.
MAX_FRAMING_RATIO = 8
STEP_REQUEST_COUNT = 16
HEAD_END = b"\r\n\r\n"

# A large body is not copied into `bytes`.
Body = bytes | bytearray
# Called with the connection, the index of the request on it, and the body. It raises ExpungeError, or calls
# `connection.send_response` exactly once, then or later.
Handler = Callable[["HttpConnection", int, Body], None]
# Called with the method, the request target and the headers (names in lower case). It raises ExpungeError, and must
# be a pure function, because its results are cached.
Router = Callable[[bytes, bytes, dict[bytes, bytes]], Handler]


class HttpLimits(NamedTuple):
    max_connection_count: int
    max_body_bytes: int = MAX_JSON_BODY_BYTES
    # For the incomplete bodies of all connections together.
    max_buffered_bytes: int = 2 * MAX_JSON_BODY_BYTES
    idle_timeout_seconds: float = ServingConfig().idle_timeout_seconds
    head_timeout_seconds: float = 10
    body_timeout_seconds: float = 60
    linger_timeout_seconds: float = 5


class HttpServer:
    """The state that the connections of one process share."""

    def __init__(self, route_request: Router, limits: HttpLimits, metrics: PredictorMetrics) -> None:
        self.route_request = route_request
        self.limits = limits
        self.metrics = metrics
        self.connections: set[HttpConnection] = set()
        self.buffered_bytes = 0
        self.is_draining = False
        self.steps = StepQueue()
        # The handler and the body size of heads that were parsed before (journal/decisions/predictor-http.md).
        self.head_cache: dict[bytes, tuple[Handler, int]] = {}

    def create_connection(self) -> "HttpConnection":
        return HttpConnection(self)

    def enforce_timeouts(self, elapsed_seconds: float) -> None:
        for connection in list(self.connections):
            connection.enforce_timeouts(elapsed_seconds)

    def begin_drain(self) -> None:
        """From now on, each connection closes after its next request."""
        self.is_draining = True
        self.head_cache.clear()


class HttpConnection(asyncio.Protocol):
    """One client connection. The `on_*` methods are the callbacks of httptools."""

    def __init__(self, server: HttpServer) -> None:
        self._server = server
        self.steps = server.steps
        self._head_cache = server.head_cache
        self._unparsed = memoryview(b"")
        self._is_step_queued = False
        self._parser = httptools.HttpRequestParser(self)
        self._request_count = 0
        self._written_count = 0
        # Responses that wait for an earlier one, by request index.
        self._early_responses: dict[int, bytes] = {}
        # Once set, input is discarded, and the connection closes after the response with this index.
        self._last_index: int | None = None
        self._omits_last_body = False
        self._has_read_eof = False
        self._is_write_paused = False
        self._is_read_paused = False
        self._observed_state = (0, False, False)
        self._unchanged_seconds = 0.0
        # The request that is being parsed.
        self._is_between_requests = True
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._head_size = 0
        self._received_size = 0
        self._route: Handler | ExpungeError | None = None
        self._body = bytearray()
        self._content_length = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        server = self._server
        server.connections.add(self)
        if len(server.connections) > server.limits.max_connection_count:
            self._refuse_request(
                UnavailableError(f"the limit of {server.limits.max_connection_count} connections is reached")
            )

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.connections.discard(self)
        self._release_body()
        self._early_responses.clear()
        self._last_index = -1
        del self._parser

    def data_received(self, data: bytes) -> None:
        if self._unparsed or self._is_step_queued:
            # A TLS transport delivers what it has already decrypted, even while it is paused.
            self._unparsed = memoryview(b"".join((self._unparsed, data)))
            return
        is_small = len(data) <= SMALL_BODY_BYTES
        if is_small and self._is_between_requests and self._last_index is None:
            head, separator, body = data.partition(HEAD_END)
            handler, body_size = self._head_cache.get(head, (None, -1))
            if handler is not None and len(body) == body_size and separator:
                self._dispatch_request(handler, body)
                return
        self._unparsed = memoryview(data)
        self._run_parse_step(1 if is_small else 0)

    def eof_received(self) -> bool:
        """Keep the connection open for the outstanding responses. TLS transports cannot be half closed."""
        self._has_read_eof = True
        if self._written_count == self._request_count or not self._transport.can_write_eof():
            return False
        self._last_index = self._request_count - 1
        return True

    def pause_writing(self) -> None:
        self._is_write_paused = True
        self._update_reading()

    def resume_writing(self) -> None:
        self._is_write_paused = False
        self._update_reading()

    def send_response(self, index: int, response: bytes) -> None:
        """Write the response to request `index`, after those to all earlier requests."""
        if index == self._written_count and self._last_index is None and not self._early_responses:
            self._written_count = index + 1
            if not self._transport.is_closing():
                self._transport.write(response)
        elif not self._transport.is_closing():
            self._early_responses[index] = response
            self._write_early_responses()
        if self._is_read_paused:
            self._update_reading()

    def send_error(self, index: int, error: ExpungeError) -> None:
        self._server.metrics.count_responses(error.http_status)
        self.send_response(index, encode_error(error))

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def is_idle(self) -> bool:
        is_answered = self._written_count == self._request_count and not self._transport.get_write_buffer_size()
        return is_answered and ((self._is_between_requests and not self._unparsed) or self._last_index is not None)

    def close(self) -> None:
        self._transport.abort()

    def enforce_timeouts(self, elapsed_seconds: float) -> None:
        """Time the current state: idle, reading a head, reading a body, or waiting for the client to close."""
        state = (self._written_count, self._is_between_requests, self._route is None)
        self._unchanged_seconds = self._unchanged_seconds + elapsed_seconds if state == self._observed_state else 0
        self._observed_state = state
        limits = self._server.limits
        if self._last_index is None and not self._is_between_requests and not self._is_read_paused:
            timeout_seconds = limits.head_timeout_seconds if self._route is None else limits.body_timeout_seconds
            if self._unchanged_seconds >= timeout_seconds:
                self._refuse_request(RequestTimeoutError(f"the request is incomplete after {timeout_seconds} s"))
            return
        is_lingering = self._last_index is not None and self._written_count > self._last_index
        if self._unchanged_seconds >= (limits.linger_timeout_seconds if is_lingering else limits.idle_timeout_seconds):
            self.close()

    def on_message_begin(self) -> None:
        self._is_between_requests = False
        self._target = b""
        self._headers = {}
        self._head_size = 0
        self._route = None

    def on_url(self, fragment: bytes) -> None:
        self._target += fragment
        self._head_size += len(fragment)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value.rstrip()
        self._head_size += len(name) + len(value) + 4

    def on_headers_complete(self) -> None:
        if self._last_index is not None:
            return
        if self._head_size > MAX_HEAD_BYTES:
            self._refuse_request(HeadersTooLargeError(f"the request head exceeds {MAX_HEAD_BYTES} bytes"))
            return
        if self._parser.should_upgrade():
            return
        headers, method = self._headers, self._parser.get_method()
        self._omits_last_body = method == b"HEAD"
        body_size = self._content_length = parse_content_length(headers.get(b"content-length", b""))
        expects_continue = headers.get(b"expect", b"").lower() == b"100-continue"
        try:
            self._route = self._server.route_request(b"GET" if method == b"HEAD" else method, self._target, headers)
            self._check_body_size(body_size)
        except ExpungeError as error:
            self._route = error
            if expects_continue or body_size > SMALL_BODY_BYTES or b"transfer-encoding" in headers:
                self._refuse_request(error)
            return
        # With responses outstanding, the client could take the interim response for one of them. It times out instead.
        if expects_continue and self._written_count == self._request_count:
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, fragment: bytes) -> None:
        if self._last_index is not None:
            return
        self._body += fragment
        self._server.buffered_bytes += len(fragment)
        try:
            self._check_body_size(len(self._body))
        except ExpungeError as error:
            self._refuse_request(error)

    def on_message_complete(self) -> None:
        if self._last_index is not None or self._route is None:
            return
        self._is_between_requests = True
        self._received_size = 0
        parser = self._parser
        is_persistent = parser.should_keep_alive() and parser.get_http_version() == "1.1"
        if not is_persistent or self._omits_last_body or self._server.is_draining:
            self._last_index = self._request_count
        body = self._body
        self._release_body()
        if isinstance(self._route, ExpungeError):
            self._request_count += 1
            self.send_error(self._request_count - 1, self._route)
            self._update_reading()
        else:
            self._dispatch_request(self._route, body)

    def _run_parse_step(self, request_count: int = STEP_REQUEST_COUNT) -> None:
        # A response that is sent during the step must not queue another.
        self._is_step_queued = True
        for _ in range(request_count):
            if self._unparsed:
                self._parse_request()
        self._is_step_queued = False
        self._update_reading()

    def _parse_request(self) -> None:
        """Parse one head, or else MAX_CACHED_HEAD_BYTES, and then the rest of a body of known length."""
        if self._last_index is not None:
            self._take_prefix(len(self._unparsed))
            return
        head, separator, _ = bytes(self._unparsed[:MAX_CACHED_HEAD_BYTES]).partition(HEAD_END)
        head_size, is_whole_head = len(head) + len(separator), bool(separator) and self._is_between_requests
        handler, body_size = self._head_cache.get(head, (None, -1))
        if is_whole_head and handler is not None and len(self._unparsed) >= head_size + body_size:
            self._dispatch_request(handler, bytes(self._take_prefix(head_size + body_size)[head_size:]))
            return
        request_count = self._request_count
        self._parse_prefix(head_size)
        if body_size := self._content_length:
            self._parse_prefix(body_size - len(self._body))
        if is_whole_head and self._request_count == request_count + 1 and self._last_index is None:
            self._cache_head(head, body_size)

    def _take_prefix(self, size: int) -> memoryview:
        # An empty slice would keep the whole read in memory.
        prefix, self._unparsed = self._unparsed[:size], self._unparsed[size:] or memoryview(b"")
        return prefix

    def _parse_prefix(self, size: int) -> None:
        data: bytes | memoryview = self._take_prefix(size)
        while data and self._last_index is None:
            self._received_size += len(data)
            try:
                self._parser.feed_data(data)
                data = b""
            except httptools.HttpParserUpgrade as upgrade:
                data = self._decline_upgrade() + data[upgrade.args[0] :]
            except httptools.HttpParserCallbackError:
                raise
            except httptools.HttpParserError as error:
                self._refuse_request(InvalidInputError(f"malformed HTTP request: {error}"))
        # The parser buffers an incomplete header without a callback.
        if self._received_size > MAX_HEAD_BYTES + MAX_FRAMING_RATIO * len(self._body):
            self._refuse_request(HeadersTooLargeError(f"the request head exceeds {MAX_HEAD_BYTES} bytes"))

    def _decline_upgrade(self) -> bytes:
        """Return the head without its Upgrade header, for a new parser."""
        method = self._parser.get_method()
        if b"upgrade" not in self._headers:
            self._refuse_request(InvalidInputError("the CONNECT method is not supported"))
        self._parser = httptools.HttpRequestParser(self)
        self._received_size = 0
        return encode_head_without_upgrade(method, self._target, self._headers.items())

    def _cache_head(self, head: bytes, body_size: int) -> None:
        """Remember `head` if it was the whole head of an authorized request with a body of `body_size` bytes."""
        headers = self._headers
        length = headers.get(b"content-length")
        is_plain = head.startswith(b"POST ") and length is not None and parse_content_length(length) == body_size
        if is_plain and b"expect" not in headers and callable(self._route):
            if len(self._head_cache) >= MAX_CACHED_HEAD_COUNT:
                self._head_cache.clear()
            self._head_cache[head] = (self._route, body_size)

    def _check_body_size(self, body_size: int) -> None:
        limits = self._server.limits
        if body_size > limits.max_body_bytes:
            raise RequestTooLargeError(f"the request body exceeds {limits.max_body_bytes} bytes")
        if body_size > SMALL_BODY_BYTES and self._server.buffered_bytes > limits.max_buffered_bytes:
            raise OverloadedError("too many large request bodies are being received")

    def _release_body(self) -> None:
        self._server.buffered_bytes -= len(self._body)
        self._body, self._content_length = bytearray(), 0

    def _dispatch_request(self, handler: Handler, body: Body) -> None:
        index = self._request_count
        self._request_count = index + 1
        try:
            handler(self, index, body)
        except ExpungeError as error:
            self.send_error(index, error)
        if index - self._written_count >= MAX_PIPELINED_REQUEST_COUNT:
            self._update_reading()

    def _refuse_request(self, error: ExpungeError) -> None:
        """Answer the current request without reading the rest of it, and close the connection."""
        if self._last_index is None:
            self._last_index = self._request_count
            self._request_count += 1
            self._release_body()
            self.send_error(self._last_index, error)

    def _update_reading(self) -> None:
        is_paused = self._is_write_paused or self._request_count - self._written_count > MAX_PIPELINED_REQUEST_COUNT
        if self._unparsed and not is_paused and not self._is_step_queued:
            self._is_step_queued = True
            self.steps.add_step(self._run_parse_step)
        is_paused = is_paused or bool(self._unparsed)
        if is_paused != self._is_read_paused and not self._transport.is_closing():
            self._is_read_paused = is_paused
            if is_paused:
                self._transport.pause_reading()
            else:
                self._transport.resume_reading()

    def _write_early_responses(self) -> None:
        while (response := self._early_responses.pop(self._written_count, None)) is not None:
            self._written_count += 1
            if self._written_count - 1 != self._last_index:
                self._transport.write(response)
                continue
            head, _, body = response.partition(b"\r\n\r\n")
            self._transport.write(head + b"\r\nConnection: close\r\n\r\n" + (b"" if self._omits_last_body else body))
            # Closing a socket with unread input resets the connection, and the client may lose the response.
            if self._transport.can_write_eof() and not self._has_read_eof:
                self._transport.write_eof()
            elif self._has_read_eof or self._is_between_requests:
                self._transport.close()
