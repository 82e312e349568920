"""The gateway's HTTP layer: the route table's entries, tokens, size limits, timeouts and error bodies."""

import asyncio
import codecs
import functools
import io
import logging
import time
import traceback
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from typing import Annotated, Any, TypeVar

import msgspec
from starlette import types
from starlette.applications import Starlette
from starlette.convertors import IntegerConvertor, register_url_convertor
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import Route

from expunge.api import MAX_ERASURE_IDS, ErrorBody
from expunge.config import Scope
from expunge.data.records.json_limits import check_value_count
from expunge.data.records.json_strings import has_repeated_key
from expunge.errors import (
    ExpungeError,
    ForeignNodeError,
    InvalidInputError,
    OverloadedError,
    RequestTooLargeError,
    UnavailableError,
)
from expunge.services.authorization import Authorizer, Caller
from expunge.services.content_encoding import is_gzip_encoded, iterate_gzip_chunks
from expunge.services.openapi import Contract, Operation
from expunge.services.request_heads import parse_content_length

logger = logging.getLogger(__name__)

# The longest wait for the head of a request, and for each MIN_READ_BYTES of its body.
READ_TIMEOUT_SECONDS = 30
MIN_READ_BYTES = 32 * 1024
MAX_BUFFERED_BYTES = 512 * 1024**2
# Uploads of large ingests leave this much of MAX_BUFFERED_BYTES to erasures and other requests.
HEADROOM_BYTES = 128 * 1024**2
LARGE_BODY_BYTES = 1024**2
_RESPONSE_CHUNK_BYTES = 4 * 1024**2
# The largest body of `decode_body` is an erasure of records, each of which has two ids.
MAX_BODY_VALUE_COUNT = 2 * MAX_ERASURE_IDS

Body = TypeVar("Body")
Handler = Callable[[Request], Awaitable[Response]]
# Internal calls carry integers of 64 bits.
QueryInteger = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class _BoundedIntegerConvertor(IntegerConvertor):
    """`int` raises ValueError above 4,300 digits, which would make the router answer with 500."""

    regex = "[0-9]{1,100}"


register_url_convertor("int", _BoundedIntegerConvertor())


@dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    # None: the route needs no token.
    scope: Scope | None
    # Its docstring describes the route in the OpenAPI document.
    handler: Handler
    contract: Contract = field(default_factory=Contract)

    def describe_operation(self) -> Operation:
        name, description = self.handler.__name__, self.handler.__doc__ or ""
        return Operation(self.method, self.path, self.scope, name, description, self.contract)


def get_caller(request: Request) -> Caller:
    """Return whose token authorized `request`."""
    caller: Caller = request.scope["caller"]
    return caller


class ChunkedResponse(StreamingResponse):
    """Sends `data` in chunks, because uvloop closes the connection after a write of 2 GiB.

    It calls `release_data` once it has sent `data`, or has failed to.
    """

    def __init__(self, data: memoryview, media_type: str, release_data: Callable[[], None]) -> None:
        async def iterate_chunks() -> AsyncGenerator[memoryview, None]:
            for offset in range(0, len(data), _RESPONSE_CHUNK_BYTES):
                yield data[offset : offset + _RESPONSE_CHUNK_BYTES]

        self._chunks = iterate_chunks()
        super().__init__(self._chunks, headers={"Content-Length": str(len(data))}, media_type=media_type)
        self._release_data = release_data

    async def __call__(self, scope: types.Scope, receive: types.Receive, send: types.Send) -> None:
        try:
            await super().__call__(scope, receive, send)
        finally:
            self._release_data()
            await self._chunks.aclose()  # A traceback may refer to it until the next garbage collection.


def create_json_response(content: object, status_code: int = 200) -> Response:
    return Response(msgspec.json.encode(content), status_code, media_type="application/json")


def create_error_response(error: ExpungeError) -> Response:
    response = create_json_response(ErrorBody(str(error), error.code), error.http_status)
    if error.http_status in (429, 503):
        response.headers["Retry-After"] = "1"
    elif error.http_status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def describe_exception(error: Exception) -> dict[str, str]:
    """Return the log fields of a foreign exception. They omit its message, which may quote a record or an id."""
    return {"exception": type(error).__name__, "stack": "".join(traceback.format_tb(error.__traceback__))}


def decode_body(body: bytes, body_type: type[Body]) -> Body:
    check_value_count(body, MAX_BODY_VALUE_COUNT)
    body = body.removeprefix(codecs.BOM_UTF8)
    try:
        content = msgspec.json.decode(body, type=body_type)
        if has_repeated_key(body):
            raise msgspec.DecodeError("an object repeats a key; give all values of a list under one key")
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {error}") from None
    return content


def decode_query(request: Request, query_type: type[Body]) -> Body:
    try:
        return msgspec.convert(dict(request.query_params), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid query: {error}") from None


def _check_query_names(request: Request, endpoint: Endpoint) -> None:
    """Refuse a parameter that `endpoint` would ignore, such as `dry_run`, unless the method is GET."""
    if endpoint.method == "GET" or not request.scope.get("query_string"):
        return
    names = getattr(endpoint.contract.query, "__struct_fields__", ())
    if set(request.query_params).difference(names):
        raise InvalidInputError(
            f"unknown query parameter: {endpoint.method} {endpoint.path} takes {', '.join(names) or 'none'}"
        )


async def read_body(
    request: Request, max_bytes: int, reserve_bytes: Callable[[int], Awaitable[object]] | None = None
) -> bytes:
    """Return the decompressed body. It counts against MAX_BUFFERED_BYTES until the request is answered.

    Reading pauses at LARGE_BODY_BYTES for `reserve_bytes`, which gets the body's size if known, or `max_bytes`.
    """
    is_compressed = is_gzip_encoded(request.headers.get("content-encoding", "").encode())
    content_length = parse_content_length(request.headers.get("content-length", "").encode())
    if content_length > max_bytes:
        raise _create_size_error(max_bytes)

    async def join_chunks(chunks: AsyncIterator[bytes], headroom_bytes: int = 0) -> bytes:
        nonlocal reserve_bytes
        # Unlike a join of the chunks, this holds the body only once.
        buffer = io.BytesIO()
        async for chunk in chunks:
            byte_count = buffer.write(chunk)
            _count_buffered_bytes(request, byte_count, headroom_bytes if buffer.tell() > LARGE_BODY_BYTES else 0)
            if buffer.tell() > max_bytes:
                raise _create_size_error(max_bytes)
            if reserve_bytes and buffer.tell() > LARGE_BODY_BYTES:
                await reserve_bytes(max_bytes if is_compressed else content_length or max_bytes)
                reserve_bytes = None
        return buffer.getvalue()

    body = await join_chunks(_receive_chunks(request), HEADROOM_BYTES if reserve_bytes else 0)
    return await join_chunks(_decompress_chunks(body, max_bytes)) if is_compressed else body


async def wait_for_disconnect(request: Request) -> None:
    """Return once the client has closed the connection. Any unread body is discarded."""
    while (await request.receive())["type"] != "http.disconnect":
        pass


class IncompleteBodyError(UnavailableError):
    """The upload has stalled, and a repeat may succeed. Unlike a 503, this status does not blame the gateway."""

    http_status = 408


def cancel_on_disconnect(handler: Handler) -> Handler:
    """Return `handler`, which must change nothing, such that it is cancelled once its client has left."""

    @functools.wraps(handler)
    async def handle_request(request: Request) -> Response:
        is_body_read, timeout = asyncio.Event(), asyncio.timeout(None)

        async def receive_message() -> types.Message:
            if not (message := await request.receive()).get("more_body"):
                is_body_read.set()
            return message

        async def watch_connection() -> None:
            if request.method != "GET":
                await is_body_read.wait()
            await wait_for_disconnect(request)
            timeout.reschedule(0)

        watcher = asyncio.create_task(watch_connection())
        try:
            async with timeout:
                return await handler(Request(request.scope, receive_message))
        except TimeoutError:
            if not timeout.expired():
                raise
            raise IncompleteBodyError("the client has closed the connection") from None
        finally:
            watcher.cancel()

    return handle_request


async def _receive_chunks(request: Request) -> AsyncIterator[bytes]:
    has_more_chunks, byte_count, waited_seconds = True, 0, 0.0
    while has_more_chunks:
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS - waited_seconds):
                message = await request.receive()
        except TimeoutError:
            message = {}
        if message.get("type") != "http.request":
            raise IncompleteBodyError(
                f"the request body is incomplete: fewer than {MIN_READ_BYTES} bytes arrived in {READ_TIMEOUT_SECONDS} s"
            )
        has_more_chunks, chunk = message.get("more_body", False), message.get("body", b"")
        byte_count, waited_seconds = byte_count + len(chunk), waited_seconds + time.monotonic() - start_time
        if byte_count >= MIN_READ_BYTES:
            byte_count, waited_seconds = 0, 0.0
        yield chunk


async def _decompress_chunks(body: bytes, max_bytes: int) -> AsyncIterator[bytes]:
    chunks = iterate_gzip_chunks(body, max_bytes)
    while chunk := await asyncio.to_thread(next, chunks, b""):
        yield chunk


def _create_size_error(max_bytes: int) -> RequestTooLargeError:
    return RequestTooLargeError(f"the request body exceeds {max_bytes} bytes")


def _count_buffered_bytes(request: Request, byte_count: int, headroom_bytes: int) -> None:
    application: GatewayApplication = request.app
    request.scope["body_size"] += byte_count
    application.buffered_bytes += byte_count
    if application.buffered_bytes > (max_bytes := MAX_BUFFERED_BYTES - headroom_bytes):
        raise OverloadedError(f"the gateway holds over {max_bytes} bytes of request bodies")


class GatewayApplication(Starlette):
    def __init__(
        self, endpoints: Iterable[Endpoint], authorizer: Authorizer, count_response: Callable[[str, int], None]
    ) -> None:
        handlers = {(item.method, item.path): self._wrap_handler(item) for item in endpoints}
        routes = [Route(path, handler, methods=[method]) for (method, path), handler in handlers.items()]
        super().__init__(routes=routes, exception_handlers={HTTPException: _handle_routing_error})
        self.router.redirect_slashes = False
        self._static_handlers = {key: handler for key, handler in handlers.items() if "{" not in key[1]}
        self.buffered_bytes = 0
        self.is_draining = False
        self._open_requests: set[asyncio.Timeout] = set()
        self._authorizer = authorizer
        self._count_response = count_response

    async def __call__(self, scope: types.Scope, receive: types.Receive, send: types.Send) -> None:
        """A path without parameters skips the router and its middleware, which cost more than a single erasure."""
        if handler := self._static_handlers.get((scope["method"], scope["path"])):
            scope["app"] = self
            response = await handler(Request(scope, receive))
            await response(scope, receive, send)
        else:
            await super().__call__(scope, receive, send)

    def abort_requests(self) -> None:
        """Answer each unfinished request with 503, so that its client repeats it at another gateway."""
        for timeout in self._open_requests:
            timeout.reschedule(0)

    async def _call_handler(self, endpoint: Endpoint, request: Request) -> Response:
        timeout = asyncio.timeout(None)
        self._open_requests.add(timeout)
        try:
            async with timeout:
                return await endpoint.handler(request)
        except TimeoutError:
            if not timeout.expired():
                raise
            raise UnavailableError("the gateway is shutting down; repeat the request at another one") from None
        finally:
            self._open_requests.remove(timeout)

    def _wrap_handler(self, endpoint: Endpoint) -> Handler:
        async def handle_request(request: Request) -> Response:
            request.scope["body_size"] = 0
            try:
                if endpoint.scope is not None:
                    header = request.headers.get("authorization", "").encode()
                    request.scope["caller"] = self._authorizer.check_scope(header, endpoint.scope)
                _check_query_names(request, endpoint)
                response = await self._call_handler(endpoint, request)
            except ForeignNodeError as error:
                # An empty node that started without a leader is about to restart with the cluster's specification.
                response = create_error_response(UnavailableError(str(error)))
            except ExpungeError as error:
                response = create_error_response(error)
            except Exception as error:
                logger.error("a request failed", extra={"route": endpoint.path, **describe_exception(error)})
                response = create_error_response(ExpungeError("the request failed; see the gateway's log"))
            finally:
                self.buffered_bytes -= request.scope["body_size"]
            # A client that was refused before `100 Continue` may omit the body, so its next request would be misread.
            if self.is_draining or ("expect" in request.headers and request.scope["body_size"] == 0):
                response.headers["Connection"] = "close"
            self._count_response(f"{endpoint.method} {endpoint.path}", response.status_code)
            return response

        return handle_request


async def _handle_routing_error(request: Request, error: Any) -> Response:
    code = error.detail.lower().replace(" ", "_")
    response = create_json_response(ErrorBody(f"no such route: {error.detail}", code), error.status_code)
    response.headers.update(error.headers or {})
    return response
