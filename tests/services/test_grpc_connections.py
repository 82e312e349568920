"""HTTP/2 on a predictor's gRPC port, against the strict client of the library h2, and against raw frames."""

import asyncio
import contextlib
import logging
import random
from collections import defaultdict

import h2.connection
import h2.events
import h2.settings
import hpack
import pytest
from hyperframe import frame as raw_frames
from tritonclient.grpc import service_pb2

from expunge.services.predictor import grpc_connections
from expunge.services.predictor.connections import HttpLimits
from expunge.services.predictor.grpc_routes import SERVICE_PATH
from expunge.services.predictor.http2_frames import CLIENT_PREFACE, MESSAGE_PREFIX, ErrorCode, encode_frame
from tests.support.grpc_serving import TEXT_TENSOR, encode_request, start_grpc_predictor
from tests.support.waiting import wait_until_async

CONNECTION_START = CLIENT_PREFACE + raw_frames.SettingsFrame().serialize()


def create_headers(method="ModelInfer", token="predict", **others):
    fields = {":method": "POST", ":scheme": "http", ":path": SERVICE_PATH + method, ":authority": "localhost"}
    fields |= {"content-type": "application/grpc", "te": "trailers", "authorization": f"Bearer {token}"}
    return list((fields | {name.replace("_", "-"): value for name, value in others.items()}).items())


def create_body(texts=("free money",), **fields):
    tensor = TEXT_TENSOR | {"shape": [len(texts)], "contents": {"bytes_contents": [text.encode() for text in texts]}}
    message = encode_request(inputs=[tensor], **fields)
    return MESSAGE_PREFIX.pack(0, len(message)) + message


class Reply:
    def __init__(self):
        self.headers, self.data, self.has_ended, self.reset_code = {}, b"", False, None

    def get_scores(self):
        assert self.headers[b"grpc-status"] == b"0"
        response = service_pb2.ModelInferResponse.FromString(self.data[MESSAGE_PREFIX.size :])
        return list(response.outputs[0].contents.fp64_contents)


class StrictClient:
    """h2 raises an exception for any frame that violates the protocol or a window."""

    def __init__(self, reader, writer):
        self.reader, self.writer, self.protocol = reader, writer, h2.connection.H2Connection()
        self.replies, self.events = defaultdict(Reply), []
        self.protocol.initiate_connection()

    def start_call(self, body=None, headers=None, *, ends=True, frame_size=16384, padding=None, **options):
        stream_id, body = self.protocol.get_next_available_stream_id(), create_body() if body is None else body
        self.protocol.send_headers(stream_id, headers or create_headers(), **options)
        for start in range(0, len(body), frame_size):
            self.protocol.send_data(stream_id, body[start : start + frame_size], pad_length=padding)
        if ends:
            self.protocol.end_stream(stream_id)
        return stream_id

    async def receive_until(self, condition):
        while not condition():
            self.writer.write(self.protocol.data_to_send())
            data = await asyncio.wait_for(self.reader.read(65536), 60)
            assert data, "the predictor has closed the connection"
            for event in self.protocol.receive_data(data):
                self._handle_event(event)

    def _handle_event(self, event):
        self.events.append(type(event))
        match event:
            case h2.events.ResponseReceived() | h2.events.TrailersReceived():
                self.replies[event.stream_id].headers.update(event.headers)
            case h2.events.DataReceived():
                self.replies[event.stream_id].data += event.data
                self.protocol.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            case h2.events.StreamEnded():
                self.replies[event.stream_id].has_ended = True
            case h2.events.StreamReset():
                self.replies[event.stream_id].has_ended = True
                self.replies[event.stream_id].reset_code = event.error_code

    async def get_reply(self, stream_id):
        await self.receive_until(lambda: self.replies[stream_id].has_ended)
        return self.replies[stream_id]

    async def wait_until_parsed(self):
        """The predictor answers a ping after it has handled all earlier frames."""
        self.events.clear()
        self.protocol.ping(bytes(8))
        await self.receive_until(lambda: h2.events.PingAckReceived in self.events)


@contextlib.asynccontextmanager
async def open_stream(address):
    reader, writer = await asyncio.open_connection(*address.split(":"))
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


@contextlib.asynccontextmanager
async def start_client(tmp_path, **options):
    async with start_grpc_predictor(tmp_path, **options) as (running, address), open_stream(address) as stream:
        client = StrictClient(*stream)
        await client.wait_until_parsed()
        yield running, client


async def read_frames(reader):
    """Return the frames until the end of the connection."""
    data, frames = memoryview(await asyncio.wait_for(reader.read(), 60)), []
    while data:
        frame, size = raw_frames.Frame.parse_frame_header(data[:9])
        frame.parse_body(data[9 : 9 + size])
        frames, data = [*frames, frame], data[9 + size :]
    return frames


@pytest.mark.parametrize("window_bytes", [100, 65535, 2**30])
async def test_interleaved_responses_keep_within_the_windows(tmp_path, window_bytes):
    text_lists = [[f"free {index} {row}" for row in range(1024 if index % 2 else 3)] for index in range(24)]
    async with start_client(tmp_path) as (running, client):
        codes = h2.settings.SettingCodes
        client.protocol.update_settings({codes.INITIAL_WINDOW_SIZE: window_bytes, codes.HEADER_TABLE_SIZE: 0})
        stream_ids = [client.start_call(create_body(texts)) for texts in text_lists]
        for stream_id, texts in zip(stream_ids, text_lists, strict=True):
            assert (await client.get_reply(stream_id)).get_scores() == running.plane.compute_scores(texts)


async def test_response_waits_for_a_window_that_a_setting_opens(tmp_path):
    async with start_client(tmp_path) as (_, client):
        client.protocol.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 0})
        stream_id = client.start_call(create_body(id="x" * 40_000))
        await client.receive_until(lambda: client.replies[stream_id].headers)
        client.protocol.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 65535})
        assert (await client.get_reply(stream_id)).get_scores()


async def test_request_may_be_padded_prioritized_continued_and_split_anywhere(tmp_path):
    async with start_client(tmp_path) as (running, client):
        stream_ids = [client.start_call(priority_weight=3)]
        client.protocol.max_outbound_frame_size = 20
        stream_ids.append(client.start_call(frame_size=3, padding=5))
        for byte in client.protocol.data_to_send():
            client.writer.write(bytes([byte]))
            await asyncio.sleep(0)
        for stream_id in stream_ids:
            assert (await client.get_reply(stream_id)).get_scores() == running.plane.compute_scores(["free money"])


async def test_equal_header_block_is_authorized_anew_after_the_table_has_changed(tmp_path):
    """Both tokens take index 62 in turn, so the blocks that refer to them have the same bytes."""
    encoder, fixed_headers = hpack.Encoder(), [hpack.NeverIndexedHeaderTuple(*item) for item in create_headers()[:-1]]
    tokens = ["predict"] * 3 + ["wrong"] * 3
    blocks = [encoder.encode([*fixed_headers, ("authorization", f"Bearer {token}")]) for token in tokens]
    assert blocks[2] == blocks[5]
    async with start_client(tmp_path) as (_, client):
        client.protocol.encoder.encode = lambda headers: blocks.pop(0)
        statuses = [(await client.get_reply(client.start_call())).headers[b"grpc-status"] for _ in tokens]
    assert statuses == [b"0"] * 3 + [b"16"] * 3


async def test_revoked_token_is_refused_on_an_open_connection_and_never_logged(tmp_path, caplog):
    caplog.set_level(logging.DEBUG)
    async with start_client(tmp_path) as (running, client):
        assert (await client.get_reply(client.start_call())).get_scores()
        digests = {}
        running.predictor._authorizer.get_digests = lambda: digests
        running.predictor._drop_outdated_heads()
        assert (await client.get_reply(client.start_call())).headers[b"grpc-status"] == b"16"
    assert "Bearer predict" not in caplog.text


@pytest.mark.parametrize(
    ("body", "headers", "ends", "expected_status"),
    [
        (create_body()[:9], create_headers(token="wrong"), False, (b"200", b"16")),
        (MESSAGE_PREFIX.pack(0, 2**31), None, False, (b"200", b"8")),
        (MESSAGE_PREFIX.pack(0, 2000), create_headers("ServerLive", token=""), False, (b"200", b"8")),
        (create_body() * 2, None, False, (b"200", b"3")),
        (create_body()[:-1], None, True, (b"200", b"3")),
        (b"", None, True, (b"200", b"3")),
        (b"\x01" + create_body()[1:], create_headers(grpc_encoding="gzip"), True, (b"200", b"3")),
        (create_body(), create_headers(grpc_encoding="deflate"), True, (b"200", b"12")),
        (b"{}", create_headers(content_type="application/json"), True, (b"415", b"3")),
    ],
    ids=["token", "size", "anonymous size", "two", "truncated", "none", "gzip", "deflate", "json"],
)
async def test_refused_call_leaves_its_connection_usable(tmp_path, body, headers, ends, expected_status):
    async with start_client(tmp_path) as (running, client):
        reply = await client.get_reply(client.start_call(body, headers, ends=ends))
        assert (reply.headers[b":status"], reply.headers[b"grpc-status"]) == expected_status
        assert (await client.get_reply(client.start_call())).get_scores()
        assert running.predictor._http.buffered_bytes == 0


async def test_incomplete_messages_are_bounded_and_released(tmp_path):
    limits, partial_body = HttpLimits(10, max_buffered_bytes=100_000), create_body(["x" * 60_000])[:-1]
    async with start_client(tmp_path, http_limits=limits) as (running, client):
        http = running.predictor._http
        first_id, second_id = (client.start_call(partial_body, ends=False) for _ in range(2))
        assert (await client.get_reply(second_id)).headers[b"expunge-code"] == b"overloaded"
        assert http.buffered_bytes == len(partial_body)
        client.protocol.reset_stream(first_id)
        slow_id = client.start_call(partial_body[:10], ends=False)
        await client.wait_until_parsed()
        assert http.buffered_bytes == 10
        http.enforce_timeouts(limits.body_timeout_seconds)
        assert (await client.get_reply(slow_id)).headers[b"expunge-code"] == b"request_timeout"
        client.start_call(partial_body, ends=False)
        await client.wait_until_parsed()
        client.writer.transport.abort()
        await wait_until_async(lambda: not http.connections)
        assert http.buffered_bytes == 0


async def test_connection_without_a_token_has_few_streams(tmp_path):
    async with start_client(tmp_path) as (_, client):
        headers, count = create_headers("ServerLive", token=""), grpc_connections.MAX_ANONYMOUS_STREAM_COUNT
        stream_ids = [client.start_call(b"", headers, ends=False) for _ in range(count + 1)]
        assert (await client.get_reply(stream_ids[-1])).reset_code == ErrorCode.REFUSED_STREAM
        assert not client.replies[stream_ids[-2]].has_ended
        assert (await client.get_reply(client.start_call())).get_scores()


async def test_receive_window_is_replenished(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_connections, "_RECEIVE_WINDOW_BYTES", 200_000)
    async with start_client(tmp_path) as (_, client):
        for _ in range(20):
            assert (await client.get_reply(client.start_call(create_body(["x" * 60_000])))).get_scores()


async def test_idle_connection_is_told_to_go_away(tmp_path):
    async with start_client(tmp_path) as (running, client):
        running.predictor._http.enforce_timeouts(HttpLimits(0).idle_timeout_seconds)
        assert [(frame.type, frame.error_code) for frame in await read_frames(client.reader)] == [(7, 0)]


@pytest.mark.parametrize(
    ("data", "expected_code"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", ErrorCode.PROTOCOL_ERROR),
        (CLIENT_PREFACE + encode_frame(6, 0, 0, bytes(8)), ErrorCode.PROTOCOL_ERROR),
        (CONNECTION_START + encode_frame(0, 0, 1, b"x"), ErrorCode.PROTOCOL_ERROR),
        (CONNECTION_START + encode_frame(1, 4, 2, b"\x82"), ErrorCode.PROTOCOL_ERROR),
        (CONNECTION_START + encode_frame(1, 0, 1, b"\x82") + encode_frame(6, 0, 0, bytes(8)), ErrorCode.PROTOCOL_ERROR),
        (CONNECTION_START + encode_frame(1, 12, 1, b"\x09\x82"), ErrorCode.PROTOCOL_ERROR),
        (CONNECTION_START + encode_frame(1, 4, 1, b"\xff\x7f"), ErrorCode.COMPRESSION_ERROR),
        (CONNECTION_START + encode_frame(1, 4, 1, b"\x82" * 1000), ErrorCode.COMPRESSION_ERROR),
        (
            CONNECTION_START + encode_frame(1, 0, 1, bytes(9000)) + encode_frame(9, 0, 1, bytes(9000)),
            ErrorCode.ENHANCE_YOUR_CALM,
        ),
        (CONNECTION_START + encode_frame(0, 0, 1, bytes(16385))[:9], ErrorCode.FRAME_SIZE_ERROR),
        (CONNECTION_START + encode_frame(4, 0, 0, bytes(5)), ErrorCode.FRAME_SIZE_ERROR),
        (CONNECTION_START + encode_frame(4, 0, 0, b"\0\4\xff\xff\xff\xff"), ErrorCode.FLOW_CONTROL_ERROR),
    ],
    ids=lambda value: getattr(value, "name", ""),
)
async def test_violation_of_the_protocol_ends_the_connection(tmp_path, data, expected_code):
    async with start_grpc_predictor(tmp_path) as (_, address), open_stream(address) as (reader, writer):
        writer.write(data)
        assert (await read_frames(reader))[-1].error_code == expected_code


async def test_damaged_conversations_raise_no_exception_and_leak_no_buffer(tmp_path, caplog):
    client, generator = StrictClient(None, None), random.Random(0)
    for index in range(4):
        client.start_call(frame_size=30, padding=index or None)
        client.protocol.ping(bytes(8))
        client.protocol.increment_flow_control_window(100)
    conversation = client.protocol.data_to_send()
    async with start_grpc_predictor(tmp_path) as (running, address):
        for _ in range(400):
            data = bytearray(conversation)
            for _ in range(generator.choice([1, 2, 6])):
                data[generator.randrange(len(CLIENT_PREFACE), len(data))] = generator.choice(
                    [0, 1, 9, 255, generator.randrange(256)]
                )
            async with open_stream(address) as (reader, writer):
                writer.write(data)
                writer.write_eof()
                await read_frames(reader)
        await wait_until_async(lambda: not running.predictor._http.connections)
        assert ((await running.predict_texts()).status, running.predictor._http.buffered_bytes) == (200, 0)
    assert [record.getMessage() for record in caplog.records if record.levelno >= logging.ERROR] == []
