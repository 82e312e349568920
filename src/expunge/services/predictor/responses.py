"""Encodes HTTP responses."""

import functools
from http import HTTPStatus

import msgspec

from expunge.api import ErrorBody
from expunge.errors import ExpungeError, NoCleanModelError

JSON_CONTENT_TYPE = b"application/json"
STATUS_HEADERS = {401: b"WWW-Authenticate: Bearer\r\n", 429: b"Retry-After: 1\r\n", 503: b"Retry-After: 1\r\n"}


class MethodNotAllowedError(ExpungeError):
    """The path exists, but not with this method."""

    code = "method_not_allowed"
    http_status = 405

    def __init__(self, allowed_method: str) -> None:
        super().__init__(f"this route takes only {allowed_method}")
        self.allowed_method = allowed_method


class UnpromotedEnsembleError(NoCleanModelError):
    """An ensemble that is not promoted cannot answer. On a 503, a proxy would stop using this predictor."""

    http_status = 409


class RequestTimeoutError(ExpungeError):
    """The client sent its request too slowly."""

    code = "request_timeout"
    http_status = 408


class HeadersTooLargeError(ExpungeError):
    """The request line and the headers exceed their limit."""

    code = "headers_too_large"
    http_status = 431


def encode_response(status: int, body: bytes, content_type: bytes = JSON_CONTENT_TYPE, headers: bytes = b"") -> bytes:
    """`headers` holds further header lines, each with its CRLF."""
    return b"HTTP/1.1 %d %b\r\nContent-Type: %b\r\nContent-Length: %d\r\n%b\r\n%b" % (
        status,
        HTTPStatus(status).phrase.encode(),
        content_type,
        len(body),
        headers + STATUS_HEADERS.get(status, b""),
        body,
    )


def encode_json_response(status: int, value: object) -> bytes:
    return encode_response(status, msgspec.json.encode(value))


def encode_error(error: ExpungeError) -> bytes:
    headers = b"Allow: %b\r\n" % error.allowed_method.encode() if isinstance(error, MethodNotAllowedError) else b""
    return _encode_error_fields(error.http_status, str(error), error.code, headers)


# An overloaded predictor sends one refusal many times, and each takes time from the model.
@functools.lru_cache(maxsize=1)
def _encode_error_fields(status: int, message: str, code: str, headers: bytes) -> bytes:
    return encode_response(status, msgspec.json.encode(ErrorBody(message, code)), headers=headers)
