"""The server's side of HTTP/2 for unary gRPC calls, without a task, future or timer for each call.

gRPC's own server costs 500 microseconds a call in Python (journal/decisions/grpc.md). These connections share the
limits, the timeouts and the step queue of the HTTP/1.1 server.

The receive windows never hold a client back. Memory is bounded by refusals: a call is authorized before its message is
kept, and a message states its size in its first bytes.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, cast

from expunge.errors import ExpungeError, InvalidInputError, OverloadedError, RequestTooLargeError
from expunge.services.content_encoding import iterate_gzip_chunks
from expunge.services.predictor import http2_frames as frames
from expunge.services.predictor.connections import MAX_HEAD_BYTES, SMALL_BODY_BYTES, HttpServer
from expunge.services.predictor.http2_frames import (
    END_HEADERS,
    END_STREAM,
    FRAME_HEADER,
    MAX_PAYLOAD_BYTES,
    MAX_WINDOW_BYTES,
    MESSAGE_PREFIX,
    SUCCESS_HEADERS,
    SUCCESS_TRAILERS,
    ErrorCode,
    Http2Error,
    encode_frame,
)
from expunge.services.predictor.responses import RequestTimeoutError
from expunge.services.predictor.routes import MAX_DECOMPRESSED_BYTES

# A message is parsed on the event loop, where other predictions wait for it.
MAX_MESSAGE_BYTES = 16 * 1024**2
MAX_STREAM_COUNT = 1024
# These apply until a call on the connection has had a valid token.
MAX_ANONYMOUS_MESSAGE_BYTES = 1024
MAX_ANONYMOUS_STREAM_COUNT = 16
# One step parses this many frames. Decoding this many bytes of headers counts as one more.
STEP_FRAME_COUNT = 64
HEADER_BYTES_PER_FRAME = 16
_RECEIVE_WINDOW_BYTES = 2**30
_SUCCESS_HEADERS_WORD = len(SUCCESS_HEADERS) << 8 | frames.HEADERS
_SUCCESS_TRAILERS_WORD = len(SUCCESS_TRAILERS) << 8 | frames.HEADERS

# A CallHead has the value of each, in order.
HEADER_NAMES = (b":method", b":path", b"content-type", b"grpc-encoding", b"authorization", b"expunge-min-version")
CallHead = tuple[bytes | None, ...]
# Gets the call and its message. It raises ExpungeError, or lets the call be answered exactly once, then or later.
CallHandler = Callable[["GrpcCall", bytes], None]


class Route(NamedTuple):
    handler: CallHandler
    # False for a method that needs no token.
    is_authorized: bool


# Raises ExpungeError.
CallRouter = Callable[[CallHead], Route]


class GrpcCall:
    """One stream, and its `Responder`. The call has ended once its connection no longer lists it."""

    __slots__ = ("body", "connection", "handler", "receive_seconds", "send_window", "stream_id", "unsent")

    def __init__(self, connection: "GrpcConnection", stream_id: int, handler: CallHandler, send_window: int) -> None:
        self.connection = connection
        self.stream_id = stream_id
        # None once the request is complete.
        self.handler: CallHandler | None = handler
        self.body: bytearray | None = None
        self.receive_seconds = 0.0
        self.send_window = send_window
        # The rest of a response that waits for a window.
        self.unsent: memoryview | None = None

    def send_response(self, index: int, response: bytes) -> None:
        self.connection.send_message(self, response)

    def send_error(self, index: int, error: ExpungeError) -> None:
        if not self.is_closing():
            self.connection.refuse_stream(self.stream_id, error, has_ended=self.handler is None)

    def is_closing(self) -> bool:
        return self.stream_id not in self.connection.calls


class GrpcConnection(asyncio.Protocol):
    def __init__(self, server: HttpServer, route_call: CallRouter) -> None:
        self._server = server
        self._route_call = route_call
        self._decoder = frames.HeaderDecoder(HEADER_NAMES, MAX_HEAD_BYTES)
        self.calls: dict[int, GrpcCall] = {}
        # The calls with an `unsent` response, oldest first.
        self._blocked_calls: dict[int, GrpcCall] = {}
        self._last_stream_id = 0
        self._input, self._input_offset = b"", 0
        self._has_preface = self._has_settings = self._is_authorized = False
        # The stream id, the flags and the start of a header block that awaits a CONTINUATION frame.
        self._open_block: tuple[int, int, bytes] | None = None
        self._remaining_frame_count = 0
        self._received_bytes = 0
        self._send_window = self._initial_send_window = frames.DEFAULT_WINDOW_BYTES
        self._output: list[bytes] = []
        self._is_step_queued = self._is_write_paused = self._is_read_paused = self._is_draining = False
        # Whether a call has started or a response has been sent since the last `enforce_timeouts`.
        self._has_progress = False
        self._unchanged_seconds = 0.0

    # The transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        settings = {
            frames.MAX_CONCURRENT_STREAMS: MAX_STREAM_COUNT,
            frames.INITIAL_WINDOW_SIZE: _RECEIVE_WINDOW_BYTES,
            frames.MAX_HEADER_LIST_SIZE: MAX_HEAD_BYTES,
        }
        self._send_frame(frames.SETTINGS, 0, 0, b"".join(frames.SETTING.pack(*item) for item in settings.items()))
        self._send_frame(frames.WINDOW_UPDATE, 0, 0, _RECEIVE_WINDOW_BYTES.to_bytes(4))
        self._server.connections.add(self)
        if len(self._server.connections) > self._server.limits.max_connection_count:
            self._end_connection(ErrorCode.REFUSED_STREAM, "the limit of connections is reached")

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.connections.discard(self)
        self._end_calls()

    def data_received(self, data: bytes) -> None:
        self._input = self._input[self._input_offset :] + data
        self._input_offset = 0
        if not self._is_step_queued:
            self._run_parse_step()

    def pause_writing(self) -> None:
        self._is_write_paused = True
        self._update_reading()

    def resume_writing(self) -> None:
        self._is_write_paused = False
        self._update_reading()

    def _update_reading(self) -> None:
        is_paused = self._is_write_paused or self._is_step_queued
        if is_paused != self._is_read_paused and not self._transport.is_closing():
            self._is_read_paused = is_paused
            self._transport.pause_reading() if is_paused else self._transport.resume_reading()

    def _send_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> None:
        self._schedule_write()
        self._output.append(encode_frame(frame_type, flags, stream_id, payload))

    def _schedule_write(self) -> None:
        """The frames of one iteration of the event loop share one system call."""
        if not self._output:
            asyncio.get_running_loop().call_soon(self._write_output)

    def _write_output(self) -> None:
        output, self._output = self._output, []
        if output and not self._transport.is_closing():
            self._transport.write(b"".join(output))

    # The life of the connection

    def begin_drain(self) -> None:
        """The client repeats at another connection each call that this one has not yet seen."""
        if not self._is_draining:
            self._send_goaway(ErrorCode.NO_ERROR, "the predictor is shutting down")

    def is_idle(self) -> bool:
        return not (self.calls or self._output or self._transport.get_write_buffer_size())

    def close(self) -> None:
        self._transport.abort()

    def enforce_timeouts(self, elapsed_seconds: float) -> None:
        limits = self._server.limits
        self._unchanged_seconds = 0 if self._has_progress else self._unchanged_seconds + elapsed_seconds
        self._has_progress = False
        for call in [call for call in self.calls.values() if call.handler is not None]:
            call.receive_seconds += elapsed_seconds
            if call.receive_seconds >= limits.body_timeout_seconds:
                call.send_error(
                    0, RequestTimeoutError(f"the request is incomplete after {limits.body_timeout_seconds} s")
                )
        if self._transport.is_closing():
            if self._unchanged_seconds >= limits.linger_timeout_seconds:
                self.close()
        elif self._unchanged_seconds >= (
            limits.idle_timeout_seconds if self._has_settings else limits.head_timeout_seconds
        ):
            self._end_connection(ErrorCode.NO_ERROR, "the connection is idle")

    def _send_goaway(self, code: ErrorCode, message: str) -> None:
        self._is_draining = True
        self._send_frame(frames.GOAWAY, 0, 0, self._last_stream_id.to_bytes(4) + code.to_bytes(4) + message.encode())

    def _end_connection(self, code: ErrorCode, message: str) -> None:
        self._send_goaway(code, message)
        self._write_output()
        self._transport.close()
        self._unchanged_seconds = 0
        self._end_calls()

    def _end_calls(self) -> None:
        for stream_id in list(self.calls):
            self._end_call(stream_id)

    def _end_call(self, stream_id: int) -> None:
        self._blocked_calls.pop(stream_id, None)
        if (call := self.calls.pop(stream_id, None)) and call.body is not None:
            self._server.buffered_bytes -= len(call.body)
            call.body = None

    # Requests

    def _run_parse_step(self) -> None:
        self._is_step_queued, self._remaining_frame_count = False, STEP_FRAME_COUNT
        if self._transport.is_closing():
            return
        try:
            self._parse_frames()
        except Http2Error as error:
            self._end_connection(error.code, str(error))
            return
        if self._remaining_frame_count <= 0:
            self._is_step_queued = True
            self._server.steps.add_step(self._run_parse_step)
        elif self._input_offset == len(self._input):
            self._input, self._input_offset = b"", 0
        self._update_reading()

    def _parse_frames(self) -> None:
        data, offset = self._input, self._input_offset
        if not self._has_preface:
            if not frames.CLIENT_PREFACE.startswith(data[: len(frames.CLIENT_PREFACE)]):
                raise Http2Error(ErrorCode.PROTOCOL_ERROR, "this port serves only gRPC over HTTP/2")
            if len(data) < len(frames.CLIENT_PREFACE):
                return
            offset, self._has_preface = len(frames.CLIENT_PREFACE), True
        while self._remaining_frame_count > 0 and (start := offset + FRAME_HEADER.size) <= len(data):
            word, flags, stream_id = FRAME_HEADER.unpack_from(data, offset)
            frame_type, size = word & 0xFF, word >> 8
            if size > MAX_PAYLOAD_BYTES:
                raise Http2Error(ErrorCode.FRAME_SIZE_ERROR, f"a frame exceeds {MAX_PAYLOAD_BYTES} bytes")
            if start + size > len(data):
                break
            offset, stream_id = start + size, stream_id & MAX_WINDOW_BYTES
            self._remaining_frame_count -= 1
            if self._open_block is not None or not self._has_settings:
                self._receive_expected_frame(frame_type, flags, stream_id, data[start:offset])
            elif frame_type == frames.HEADERS:
                self._receive_headers(flags, stream_id, data[start:offset])
            elif frame_type == frames.DATA:
                self._receive_data(flags, stream_id, data[start:offset])
            else:
                self._receive_control_frame(frame_type, flags, stream_id, data[start:offset])
        self._input_offset = offset

    def _receive_expected_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        """A connection starts with SETTINGS, and nothing may interrupt a header block."""
        if self._open_block is None:
            if frame_type != frames.SETTINGS:
                raise Http2Error(ErrorCode.PROTOCOL_ERROR, "the first frame must be SETTINGS")
            self._has_settings = True
            self._receive_control_frame(frame_type, flags, stream_id, payload)
            return
        (block_stream_id, block_flags, block), self._open_block = self._open_block, None
        if (frame_type, stream_id) != (frames.CONTINUATION, block_stream_id):
            raise Http2Error(ErrorCode.PROTOCOL_ERROR, "a frame interrupts a header block")
        if len(block) + len(payload) > MAX_HEAD_BYTES:
            raise Http2Error(ErrorCode.ENHANCE_YOUR_CALM, f"a header block exceeds {MAX_HEAD_BYTES} bytes")
        self._receive_headers(block_flags | flags & END_HEADERS, stream_id, block + payload)

    def _receive_headers(self, flags: int, stream_id: int, block: bytes) -> None:
        if flags & frames.PADDED:
            block = frames.remove_padding(block)
        if flags & frames.HAS_PRIORITY:
            block = block[5:]
        if not flags & END_HEADERS:
            self._open_block = stream_id, flags & END_STREAM, block
            return
        if not stream_id & 1:
            raise Http2Error(ErrorCode.PROTOCOL_ERROR, "a client's stream id must be odd")
        # Even the block of an ignored stream may change the dynamic table.
        if (head := self._decoder.cache.get(block)) is None:
            head = self._decoder.decode_block(block)
            self._remaining_frame_count -= len(block) // HEADER_BYTES_PER_FRAME
        if stream_id > self._last_stream_id and not self._is_draining:
            self._last_stream_id = stream_id
            try:
                handler, is_authorized = self._route_call(head)
            except ExpungeError as error:
                self.refuse_stream(stream_id, error, has_ended=bool(flags & END_STREAM))
                return
            self._is_authorized |= is_authorized
            if len(self.calls) >= (MAX_STREAM_COUNT if self._is_authorized else MAX_ANONYMOUS_STREAM_COUNT):
                self._send_frame(frames.RST_STREAM, 0, stream_id, ErrorCode.REFUSED_STREAM.to_bytes(4))
                return
            self.calls[stream_id] = GrpcCall(self, stream_id, handler, self._initial_send_window)
            self._has_progress = True
        if flags & END_STREAM:
            self._receive_data(END_STREAM, stream_id, b"")

    def _receive_data(self, flags: int, stream_id: int, payload: bytes) -> None:
        self._received_bytes += len(payload)
        if self._received_bytes >= _RECEIVE_WINDOW_BYTES // 2:
            self._send_frame(frames.WINDOW_UPDATE, 0, 0, self._received_bytes.to_bytes(4))
            self._received_bytes = 0
        if flags & frames.PADDED:
            payload = frames.remove_padding(payload)
        call = self.calls.get(stream_id)
        if call is None or (handler := call.handler) is None:  # The call was refused, cancelled or is complete.
            if stream_id == 0 or (stream_id > self._last_stream_id and not self._is_draining):
                raise Http2Error(ErrorCode.PROTOCOL_ERROR, "DATA precedes the HEADERS of its stream")
            return
        try:
            if not flags & END_STREAM:
                self._buffer_data(call, payload)
                return
            call.handler = None
            if call.body is not None:
                self._server.buffered_bytes -= len(call.body)
                payload, call.body = b"".join((call.body, payload)), None
            handler(call, _unwrap_message(payload))
        except ExpungeError as error:
            call.send_error(0, error)

    def _buffer_data(self, call: GrpcCall, payload: bytes) -> None:
        server = self._server
        body = call.body = call.body or bytearray()
        body += payload
        server.buffered_bytes += len(payload)
        if len(body) >= MESSAGE_PREFIX.size:
            max_size = MAX_MESSAGE_BYTES if self._is_authorized else MAX_ANONYMOUS_MESSAGE_BYTES
            if (size := MESSAGE_PREFIX.unpack_from(body)[1]) > max_size:
                raise RequestTooLargeError(f"the message exceeds {max_size} bytes")
            if len(body) > MESSAGE_PREFIX.size + size:
                raise _create_message_count_error()
        # Unlike an HTTP/1.1 connection, this one can hold many small bodies.
        is_small = len(body) * len(self.calls) <= SMALL_BODY_BYTES
        if not is_small and server.buffered_bytes > server.limits.max_buffered_bytes:
            raise OverloadedError("too many large request bodies are being received")

    def _receive_control_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        """PRIORITY, GOAWAY and unknown frames need no action."""
        expected_size = {frames.RST_STREAM: 4, frames.PING: 8, frames.WINDOW_UPDATE: 4}.get(frame_type, len(payload))
        if len(payload) != expected_size or (frame_type == frames.SETTINGS and len(payload) % frames.SETTING.size):
            raise Http2Error(ErrorCode.FRAME_SIZE_ERROR, f"a frame has a wrong size: {frame_type=}")
        is_misdirected = stream_id != 0 and frame_type in (frames.SETTINGS, frames.PING)
        if is_misdirected or frame_type in (frames.PUSH_PROMISE, frames.CONTINUATION):
            raise Http2Error(ErrorCode.PROTOCOL_ERROR, f"a frame is unexpected: {frame_type=}, {stream_id=}")
        if frame_type == frames.RST_STREAM:
            self._end_call(stream_id)
        elif frame_type == frames.PING and not flags & frames.ACK:
            self._send_frame(frames.PING, frames.ACK, 0, payload)
        elif frame_type == frames.SETTINGS and not flags & frames.ACK:
            self._send_frame(frames.SETTINGS, frames.ACK, 0)
            self._apply_settings(dict(frames.SETTING.iter_unpack(payload)))
        elif frame_type == frames.WINDOW_UPDATE:
            self._widen_window(stream_id, int.from_bytes(payload) & MAX_WINDOW_BYTES)

    # Responses

    def _apply_settings(self, settings: dict[int, int]) -> None:
        """No other setting concerns responses with small frames, and without a dynamic table."""
        window = settings.get(frames.INITIAL_WINDOW_SIZE, self._initial_send_window)
        if window > MAX_WINDOW_BYTES:
            raise Http2Error(ErrorCode.FLOW_CONTROL_ERROR, "the initial window is too large")
        for call in self.calls.values():
            call.send_window += window - self._initial_send_window
        self._initial_send_window = window
        self._send_blocked_responses()

    def _widen_window(self, stream_id: int, byte_count: int) -> None:
        if stream_id == 0:
            self._send_window += byte_count
            self._send_blocked_responses()
        elif call := self.calls.get(stream_id):
            call.send_window += byte_count
            self._send_unsent_data(call)

    def send_message(self, call: GrpcCall, message: bytes) -> None:
        if (stream_id := call.stream_id) not in self.calls:
            return
        self._schedule_write()
        self._has_progress = True
        size, pack = MESSAGE_PREFIX.size + len(message), FRAME_HEADER.pack
        self._output += pack(_SUCCESS_HEADERS_WORD, END_HEADERS, stream_id), SUCCESS_HEADERS
        if size <= self._send_window and size <= call.send_window and size <= MAX_PAYLOAD_BYTES:
            self._send_window -= size
            self._output += pack(size << 8 | frames.DATA, 0, stream_id), MESSAGE_PREFIX.pack(0, len(message)), message
            self._output += pack(_SUCCESS_TRAILERS_WORD, END_HEADERS | END_STREAM, stream_id), SUCCESS_TRAILERS
            del self.calls[stream_id]
        else:
            call.unsent = memoryview(MESSAGE_PREFIX.pack(0, len(message)) + message)
            self._blocked_calls[stream_id] = call
            self._send_unsent_data(call)

    def _send_blocked_responses(self) -> None:
        for call in list(self._blocked_calls.values()):
            if self._send_window <= 0:
                return
            self._send_unsent_data(call)

    def _send_unsent_data(self, call: GrpcCall) -> None:
        while (
            call.unsent and (size := min(len(call.unsent), self._send_window, call.send_window, MAX_PAYLOAD_BYTES)) > 0
        ):
            self._send_frame(frames.DATA, 0, call.stream_id, bytes(call.unsent[:size]))
            call.unsent, self._has_progress = call.unsent[size:], True
            call.send_window -= size
            self._send_window -= size
            if not call.unsent:
                self._send_frame(frames.HEADERS, END_HEADERS | END_STREAM, call.stream_id, SUCCESS_TRAILERS)
                self._end_call(call.stream_id)

    def refuse_stream(self, stream_id: int, error: ExpungeError, *, has_ended: bool) -> None:
        """Unless the request `has_ended`, this also tells the client to stop sending it."""
        self._server.metrics.count_responses(error.http_status)
        block = frames.encode_error_block(error.http_status, error.code, str(error))
        self._send_frame(frames.HEADERS, END_HEADERS | END_STREAM, stream_id, block)
        if not has_ended:
            self._send_frame(frames.RST_STREAM, 0, stream_id, ErrorCode.NO_ERROR.to_bytes(4))
        self._end_call(stream_id)


def _unwrap_message(data: bytes) -> bytes:
    """The router accepts no compression but gzip."""
    if len(data) < MESSAGE_PREFIX.size:
        raise _create_message_count_error()
    is_compressed, size = MESSAGE_PREFIX.unpack_from(data)
    if len(message := data[MESSAGE_PREFIX.size :]) != size:
        raise _create_message_count_error()
    return b"".join(iterate_gzip_chunks(message, MAX_DECOMPRESSED_BYTES)) if is_compressed else message


def _create_message_count_error() -> InvalidInputError:
    return InvalidInputError("a call must have exactly one whole message")
