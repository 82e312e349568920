"""Single HTTP attempts, and the classification of their failures."""

import asyncio
import contextlib
import functools
import os
import socket
import ssl
import struct
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from typing import BinaryIO, NamedTuple, TypeVar

import aiohttp
import msgspec

from expunge.api import ErrorBody
from expunge.client.failover import CertificateError, RetryableError
from expunge.client.prediction_tokens import derive_prediction_token
from expunge.client.tokens import Token, watch_token
from expunge.client.unknown_fields import remove_unknown_fields
from expunge.errors import (
    ConflictError,
    DamagedIdError,
    ExpungeError,
    InvalidInputError,
    NoCleanModelError,
    OverloadedError,
    RequestTooLargeError,
    StateChangedError,
    create_error,
)
from expunge.transport.tls import create_verifying_context
from expunge.transport.watched_files import WatchedFiles

JSON_HEADERS = {"Content-Type": "application/json"}
RETRYABLE_STATUSES = frozenset({408, 409, 429, 502, 503, 504})
# Below the servers' idle timeouts, so that a request rarely meets a connection that is being closed.
KEEPALIVE_SECONDS = 4
CONNECT_TIMEOUT_SECONDS = 5
LIVENESS_INTERVAL_SECONDS = 1
LIVENESS_TIMEOUT_SECONDS = 10
# A connection that its peer has lost fails after 5 s if the peer's machine has restarted, or else after 35 s.
TCP_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 6}
UPLOAD_CHUNK_BYTES = 64 * 1024
# The kernel would otherwise accept megabytes that it has yet to send, and an upload's progress would end too early.
TCP_OPTIONS = {**TCP_KEEPALIVE_OPTIONS, "TCP_NOTSENT_LOWAT": 2 * UPLOAD_CHUNK_BYTES}

Body = TypeVar("Body")


class HttpRequest(NamedTuple):
    method: str
    path: str
    body: bytes | None = None
    headers: Mapping[str, str] = JSON_HEADERS
    # If set, a successful reply replaces the content of this file and is not returned.
    output: BinaryIO | None = None
    # Gets the count of bytes that an attempt has sent so far.
    report_upload: Callable[[int], None] | None = None


async def _iterate_chunks(body: bytes, report_upload: Callable[[int], None] | None) -> AsyncIterator[bytes]:
    for start in range(0, len(body), UPLOAD_CHUNK_BYTES):
        yield body[start : start + UPLOAD_CHUNK_BYTES]
        if report_upload:
            report_upload(start + UPLOAD_CHUNK_BYTES)


def decode_reply(body: bytes, body_type: type[Body], *, needs_all_fields: bool = False) -> Body:
    with contextlib.suppress(msgspec.DecodeError):
        return msgspec.json.decode(body, type=body_type)
    try:
        if not needs_all_fields:
            body = msgspec.json.encode(remove_unknown_fields(msgspec.json.decode(body), body_type))
        return msgspec.json.decode(body, type=body_type)
    except msgspec.DecodeError as error:
        raise ExpungeError(f"the reply is not a valid {body_type.__name__}: {error}") from error


def create_reply_error(base_url: str, response: aiohttp.ClientResponse, body: bytes) -> Exception:
    """Return the exception for a reply whose status is not 2xx."""
    try:
        error_body = msgspec.json.decode(body, type=ErrorBody)
        error = create_error(error_body.code, error_body.error)
    except msgspec.DecodeError:  # The reply comes from a load balancer or another service.
        code = OverloadedError.code if response.status == 429 else "unavailable"
        message = f"{base_url} answered HTTP {response.status} {response.reason}"
        error = create_error(code, message) if response.status in RETRYABLE_STATUSES else ExpungeError(message)
        if response.status == RequestTooLargeError.http_status:
            error = RequestTooLargeError(f"{message}; raise the proxy's body limit (nginx: client_max_body_size)")
    # Every predictor has the same voters, so failover cannot resolve NoCleanModelError. The retry of a conflict could
    # succeed only in a state that the caller has not seen.
    if response.status not in RETRYABLE_STATUSES or type(error) in (
        NoCleanModelError,
        ConflictError,
        DamagedIdError,
        StateChangedError,
    ):
        return error
    retry_after = response.headers.get("Retry-After", "")
    return RetryableError(str(error), error, int(retry_after) if retry_after.isdecimal() else 0)


@functools.lru_cache(maxsize=8)
def _create_tls_context(ca_certificate: str) -> ssl.SSLContext:
    return create_verifying_context(ca_certificate=ca_certificate)


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    # A cancelled attempt resets its connection. A server cannot tell a plain close from a half close, and would go on.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    for name, value in TCP_OPTIONS.items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return connection


class HttpSession:
    """Keep-alive connections of one event loop. Proxy variables, .netrc, cookies and redirects are ignored."""

    def __init__(self, token: Token, ca_file: str | os.PathLike[str] | None) -> None:
        """A `token` that is a path, and `ca_file`, are read again when they change."""
        watched_token = watch_token(token)
        self._get_authorization = watched_token.derive_value(lambda value: f"Bearer {value}")
        self.get_prediction_authorization = watched_token.derive_value(
            lambda value: f"Bearer {derive_prediction_token(value)}"
        )
        try:
            self._authorities = WatchedFiles[ssl.SSLContext | bool](
                [os.fspath(ca_file)] if ca_file else (),
                lambda: create_verifying_context(ca_file=ca_file) if ca_file else True,
            )
        except OSError as error:
            raise InvalidInputError(f"ca_file {ca_file}: {error}") from error
        self._worker_tls: dict[str, ssl.SSLContext] = {}

    def set_worker_authority(self, base_urls: Collection[str], ca_certificate: str | None) -> None:
        """Verify `base_urls`, and no other server, with `ca_certificate`."""
        self._worker_tls = dict.fromkeys(base_urls, _create_tls_context(ca_certificate)) if ca_certificate else {}

    def _get_tls_context(self, base_url: str) -> ssl.SSLContext | bool:
        return self._worker_tls.get(base_url) or self._authorities.get_value()

    @functools.cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            # With one connection limit, long polls would delay new erasures. `Gateways` limits each route's calls.
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_SECONDS, socket_factory=_create_socket),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(total=None, connect=CONNECT_TIMEOUT_SECONDS),
        )

    async def send(self, request: HttpRequest, base_url: str) -> bytes:
        """Return the body of a 2xx reply. Raises RetryableError, or the ExpungeError that the server reported."""
        data: bytes | AsyncIterator[bytes] | None = request.body
        headers = {"Authorization": self._get_authorization(), **request.headers}
        # aiohttp warns about a large `bytes` body.
        if request.body and (request.report_upload or len(request.body) >= 2**20):
            data = _iterate_chunks(request.body, request.report_upload)
            headers["Content-Length"] = str(len(request.body))
        try:
            async with self._session.request(
                request.method,
                base_url + request.path,
                data=data,
                headers=headers,
                allow_redirects=False,
                ssl=self._get_tls_context(base_url),
            ) as response:
                if response.status >= 300:
                    raise create_reply_error(base_url, response, await response.read())
                if request.output is None:
                    return await response.read()
                request.output.seek(0)
                request.output.truncate()
                async for chunk in response.content.iter_any():
                    request.output.write(chunk)
                return b""
        except aiohttp.ClientConnectorCertificateError as error:
            message = f"{base_url}: {error.certificate_error}; set ca_file or EXPUNGE_CA_FILE to the cluster's CA"
            raise CertificateError(message) from error
        except aiohttp.ClientConnectorError as error:  # Its own text has the address of the TLS context.
            raise RetryableError(f"{base_url}: cannot connect: {error.os_error!r}") from error
        except (aiohttp.ClientError, TimeoutError) as error:
            raise RetryableError(f"{base_url}: {str(error) or type(error).__name__}") from error

    async def send_monitored(self, request: HttpRequest, base_url: str) -> bytes:
        """Like `send`, without a time limit, but raise RetryableError once the server fails a liveness probe."""
        reply = asyncio.create_task(self.send(request, base_url))
        monitor = asyncio.create_task(self._wait_until_unresponsive(base_url))
        try:
            await asyncio.wait((reply, monitor), return_when=asyncio.FIRST_COMPLETED)
            if not reply.done():
                raise RetryableError(f"{base_url}: no reply to a liveness probe in {LIVENESS_TIMEOUT_SECONDS} s")
            return reply.result()
        finally:
            reply.cancel()
            monitor.cancel()

    async def _wait_until_unresponsive(self, base_url: str) -> None:
        with contextlib.suppress(TimeoutError):
            while True:
                await asyncio.sleep(LIVENESS_INTERVAL_SECONDS)
                # A draining server refuses probes, but it answers the request before this timeout.
                async with asyncio.timeout(LIVENESS_TIMEOUT_SECONDS):
                    while not await self.send_probe(base_url):
                        await asyncio.sleep(LIVENESS_INTERVAL_SECONDS)

    async def send_probe(self, base_url: str) -> bool:
        """Return whether the server answered a liveness probe, with any status."""
        try:
            # A worker must not get the client's own token.
            async with self._session.get(
                f"{base_url}/health/live",
                headers={"Authorization": self.get_prediction_authorization()},
                allow_redirects=False,
                ssl=self._get_tls_context(base_url),
            ) as response:
                await response.read()  # An unread body would close the connection.
                return True
        except aiohttp.ClientError:
            return False

    async def close(self) -> None:
        if "_session" in vars(self):
            await self._session.close()
