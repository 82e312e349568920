"""The frames of HTTP/2 (RFC 9113), and the header blocks of gRPC's responses."""

import functools
import logging
import struct
from enum import IntEnum
from urllib.parse import quote

import hpack

from expunge.errors import ExpungeError

# At the level DEBUG, the library logs every header, and so every token.
logging.getLogger("hpack").setLevel(logging.WARNING)

CLIENT_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
# The payload's size and the type in one word, the flags, and the stream id.
FRAME_HEADER = struct.Struct(">IBI")
SETTING = struct.Struct(">HI")
# Precedes a gRPC message: whether it is compressed, and its size.
MESSAGE_PREFIX = struct.Struct(">BI")
# The protocol's default, which the server neither raises nor exceeds.
MAX_PAYLOAD_BYTES = 16384
DEFAULT_WINDOW_BYTES = 65535
# Also the mask of a stream id and of a window's increment.
MAX_WINDOW_BYTES = 2**31 - 1
MAX_CACHED_BLOCK_BYTES = 1024
MAX_CACHED_BLOCK_COUNT = 16

DATA, HEADERS, PRIORITY, RST_STREAM, SETTINGS, PUSH_PROMISE, PING, GOAWAY, WINDOW_UPDATE, CONTINUATION = range(10)
END_STREAM = ACK = 0x1
END_HEADERS, PADDED, HAS_PRIORITY = 0x4, 0x8, 0x20
MAX_CONCURRENT_STREAMS, INITIAL_WINDOW_SIZE, MAX_HEADER_LIST_SIZE = 3, 4, 6

# gRPC's status code by HTTP status. Any other is INTERNAL.
_GRPC_CODES = {400: 3, 408: 4, 404: 5, 403: 7, 413: 8, 429: 8, 409: 9, 503: 14, 401: 16}
_UNIMPLEMENTED_CODE, _INTERNAL_CODE = 12, 13
# Clients limit the size of headers, and a message may list the outputs of 64 labels.
_MAX_MESSAGE_LENGTH = 500
_UNESCAPED_CHARACTERS = "".join(map(chr, range(0x20, 0x7F))).replace("%", "")
_CONTENT_TYPE = ("content-type", "application/grpc")


class ErrorCode(IntEnum):
    NO_ERROR = 0
    PROTOCOL_ERROR = 1
    FLOW_CONTROL_ERROR = 3
    FRAME_SIZE_ERROR = 6
    REFUSED_STREAM = 7
    COMPRESSION_ERROR = 9
    ENHANCE_YOUR_CALM = 11


class Http2Error(Exception):
    """The client has violated the protocol, so the connection ends."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class UnimplementedError(ExpungeError):
    """The server lacks this method or this compression."""

    code = "unimplemented"
    http_status = 404


class UnsupportedMediaTypeError(ExpungeError):
    """The request is no gRPC call. Its reply has the HTTP status 415, so that no client takes it for a success."""

    code = "unsupported_media_type"
    http_status = 400


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


def remove_padding(payload: bytes) -> bytes:
    if not payload or payload[0] >= len(payload):
        raise Http2Error(ErrorCode.PROTOCOL_ERROR, "the padding exceeds the frame")
    return payload[1 : len(payload) - payload[0]]


def _encode_block(*headers: tuple[str, str], is_first: bool = True) -> bytes:
    """The first block of a response sets the size of the dynamic table to 0, so no block depends on a connection."""
    encoder = hpack.Encoder()
    if is_first:
        encoder.header_table_size = 0
    return encoder.encode([hpack.NeverIndexedHeaderTuple(*header) for header in headers], huffman=False)


SUCCESS_HEADERS = _encode_block((":status", "200"), _CONTENT_TYPE)
SUCCESS_TRAILERS = _encode_block(("grpc-status", "0"), is_first=False)


# An overloaded predictor sends one refusal many times.
@functools.lru_cache(maxsize=16)
def encode_error_block(http_status: int, code: str, message: str) -> bytes:
    """Return the only header block of a failed call."""
    grpc_code = _UNIMPLEMENTED_CODE if code == UnimplementedError.code else _GRPC_CODES.get(http_status, _INTERNAL_CODE)
    return _encode_block(
        (":status", "415" if code == UnsupportedMediaTypeError.code else "200"),
        _CONTENT_TYPE,
        ("grpc-status", str(grpc_code)),
        ("grpc-message", quote(message[:_MAX_MESSAGE_LENGTH].strip(), _UNESCAPED_CHARACTERS, errors="replace")),
        ("grpc-accept-encoding", "identity,gzip"),
        ("expunge-code", code),
    )


class HeaderDecoder:
    """Decodes the header blocks of one connection, and remembers those that leave the dynamic table as it is."""

    def __init__(self, names: tuple[bytes, ...], max_list_bytes: int) -> None:
        self._names = names
        self._decoder = hpack.Decoder(max_list_bytes)
        # The result of each block, for the current table.
        self.cache: dict[bytes, tuple[bytes | None, ...]] = {}

    def decode_block(self, block: bytes) -> tuple[bytes | None, ...]:
        """Return the value of each of `names`, or None where the block lacks it."""
        table = self._decoder.header_table
        entries = table.dynamic_entries
        newest_entry, sizes = entries[0] if entries else None, (len(entries), table.maxsize)
        try:
            headers: dict[bytes, bytes] = dict(self._decoder.decode(block, raw=True))
        except hpack.HPACKError:  # Its message may quote a header.
            raise Http2Error(ErrorCode.COMPRESSION_ERROR, "a header block is invalid or too large") from None
        values = tuple(map(headers.get, self._names))
        is_unchanged = (entries[0] if entries else None) is newest_entry and (len(entries), table.maxsize) == sizes
        if not is_unchanged or len(self.cache) >= MAX_CACHED_BLOCK_COUNT:
            self.cache.clear()
        if is_unchanged and len(block) <= MAX_CACHED_BLOCK_BYTES:
            self.cache[block] = values
        return values
