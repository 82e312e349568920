"""Request bodies with `Content-Encoding: gzip`, for the gateway and the predictor."""

import gzip
import io
import zlib
from collections.abc import Iterator

from expunge.errors import InvalidInputError, RequestTooLargeError

_CHUNK_BYTES = 4 * 1024**2


def is_gzip_encoded(content_encoding: bytes) -> bool:
    """Return whether the header value `content_encoding` names gzip, or raise InvalidInputError for another coding."""
    coding = content_encoding.strip().lower()
    if coding not in (b"", b"identity", b"gzip", b"x-gzip"):
        raise InvalidInputError("Content-Encoding must be gzip or identity")
    return coding.endswith(b"gzip")


def iterate_gzip_chunks(body: bytes | bytearray, max_bytes: int) -> Iterator[bytes]:
    """Yield the content of `body`, and raise RequestTooLargeError as soon as it exceeds `max_bytes`."""
    size_error = RequestTooLargeError(f"a gzip request body may hold at most {max_bytes} bytes when decompressed")
    if len(body) > max_bytes:
        raise size_error
    size = 0
    try:
        with gzip.GzipFile(fileobj=io.BytesIO(body)) as stream:
            while chunk := stream.read(min(_CHUNK_BYTES, max_bytes + 1)):
                size += len(chunk)
                if size > max_bytes:
                    raise size_error
                yield chunk
    except (gzip.BadGzipFile, EOFError, zlib.error):
        raise InvalidInputError("the request body is not complete gzip data, as its Content-Encoding says") from None
