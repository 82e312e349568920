"""Every parser of the project accepts a mutated input or refuses it with its documented error.

The default run is quick and seeded. For a search with new seeds and with bounds checks in the Numba kernels:

    EXPUNGE_FUZZ_EXAMPLES=5000 NUMBA_BOUNDSCHECK=1 NUMBA_CACHE_DIR=$(mktemp -d) pytest tests/fuzzing
"""

import asyncio
import gzip
import io
import json
import os
import re
import struct
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from expunge.catalog import create_default_catalog
from expunge.config import Config, EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.objects.batches import decode_shard_range, encode_batch, find_shard_range
from expunge.data.objects.segments import decode_segment, encode_segment
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.errors import ExpungeError, InvalidInputError, InvariantError
from expunge.files.lists.user_id_mapping import UserIdMapping
from expunge.files.lists.user_ids import read_user_ids
from expunge.files.readers import RecordMapping, read_blocks
from expunge.formats import ByteRange
from expunge.migrations.delta_v1 import apply_delta_v1
from expunge.models.base import pack_texts
from expunge.models.building_blocks import hash_words
from expunge.models.registry import load_model
from expunge.privacy.receipt_page import verify_receipt
from expunge.privacy.signing import InvalidReceiptError, ReceiptSigner
from expunge.services.authorization import Authorizer, compute_predictor_digests
from expunge.services.content_encoding import iterate_gzip_chunks
from expunge.services.predictor.connections import HttpLimits, HttpServer
from expunge.services.predictor.request_groups import ServedVersion
from expunge.services.predictor.routes import Routes
from expunge.storage.objects.files import get_object_path
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.partial_copies import encode_partial_copy, get_partial_copy_key, read_partial_copy
from expunge.storage.objects.protocol import ObjectRange
from expunge.training.state_delta import DeltaEncoder, apply_delta
from expunge.transport.frames import FrameProtocol
from tests.support.arrow_streams import encode_stream
from tests.support.delta_v1 import DeltaEncoderV1
from tests.support.fake_serving import SECRETS, encode_request
from tests.support.segment_v1 import encode_segment_v1

EXAMPLE_COUNT = os.environ.get("EXPUNGE_FUZZ_EXAMPLES")
fuzz = settings(
    max_examples=int(EXAMPLE_COUNT or 100),
    derandomize=EXAMPLE_COUNT is None,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)

TOKENS = [
    *(b"", b"\0", b"\x01", b"\x7f", b"\x80", b"\xff", b"\xff" * 4, b"\xff\xff\xff\x7f", b"\xed\xa0\x80", b"\xf0\x9f"),
    *(b'"', b"\\", b",", b";", b"\t", b" ", b"\r", b"\n", b"\r\n", b"-", b".", b":", b"/", b"[", b"]", b"{", b"}"),
    *(b"0", b"9", b"-1", b"1e999", b"9" * 20, b"0" * 5000, b"9" * 5000, b"[" * 5000, b"null", b"\\ud800"),
    *(text.encode() for text in ("٣", "²", "İ", "\ufeff", "\u2028")),
]
ENSEMBLES = [EnsembleConfig(shard_count=1), EnsembleConfig(shard_count=1, feature_count=2, user_id_type="integer")]
RECORDS = [
    {"user_id": "7", "record_id": "r", "text": "é 中 😀", "features": [1.5, 2], "label": 1},
    {"user_id": "+08", "record_id": None, "text": "free money", "features": [0, -1], "label": 0},
]


@st.composite
def mutate_bytes(draw: st.DrawFn, *originals: bytes, keeps_size: bool = False) -> bytes:
    data = bytearray(draw(st.sampled_from(originals)))
    generator = draw(st.randoms(use_true_random=True))
    for _ in range(generator.choice([1, 1, 2, 4])):
        start = generator.randrange(len(data) + 1)
        token = generator.choice(TOKENS) if generator.random() < 0.7 else generator.randbytes(1)
        if keeps_size:
            token = token[: min(8, len(data) - start)]
        data[start : start + (len(token) if keeps_size else generator.choice([0, 1, 1, 4]))] = token
    return bytes(data)


def store_records(table: pa.Table, ensemble: EnsembleConfig) -> pa.RecordBatch:
    """Run the kernels of ingest, which trust validated records."""
    table.validate(full=True)
    batch = encode_batch(table, {0: ensemble}, bytes(32), TombstoneIndex(bytes(32)), 0)
    assert batch.accepted_count == table.num_rows
    part = find_shard_range(bytes(batch.data[: batch.index_size]), 0)
    return part and decode_shard_range(batch.data[part.offset : part.offset + part.size], ensemble)


def create_arrow_streams() -> list[bytes]:
    table = pa.Table.from_pylist(RECORDS).append_column("created_at", pa.array([datetime(2026, 1, 1), None]))
    texts = table["text"].combine_chunks()
    variants = [texts, texts.dictionary_encode(), texts.cast(pa.string_view()), texts.cast(pa.large_string())]
    return [encode_stream(table.set_column(2, "text", column)) for column in variants]


@fuzz
@given(mutate_bytes(*create_arrow_streams(), keeps_size=True), st.sampled_from(ENSEMBLES))
def test_arrow_ingest(body: bytes, ensemble: EnsembleConfig) -> None:
    try:
        table = decode_arrow_records(body, ensemble)
    except InvalidInputError:
        return
    store_records(table, ensemble)


def encode_json_records(unused_field: str) -> bytes:
    fields = {"created_at": "2026-01-05T10:00:00.5+01:00", unused_field: None}
    return json.dumps({"records": [record | fields for record in RECORDS]}).encode()


@fuzz
@given(
    mutate_bytes(encode_json_records("features")) | mutate_bytes(encode_json_records("text")),
    st.sampled_from(ENSEMBLES),
)
def test_json_ingest(body: bytes, ensemble: EnsembleConfig) -> None:
    try:
        table = decode_json_records(body, ensemble)
    except InvalidInputError:
        return
    store_records(table, ensemble)


def create_prediction_requests() -> list[bytes]:
    def encode_inference(tensor: dict, data: bytes) -> bytes:
        header = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": len(data)}}]}).encode()
        return encode_request(header + data, "/v2/models/expunge/infer", Inference_Header_Content_Length=len(header))

    tensor = {"name": "features", "shape": [1, 2], "datatype": "FP32"}
    chunks = b'e\r\n{"texts":["a"]\r\n1;x=y\r\n}\r\n0\r\nTrailer: 1\r\n\r\n'
    return [
        encode_request({"texts": ["a", "é"]}, Expunge_Min_Version=1) * 2,
        encode_request({"features": [[1, 2.5]]}, Connection="Upgrade", Upgrade="h2c", Expect="100-continue"),
        encode_request(chunks, Content_Length=None, Transfer_Encoding="chunked"),
        encode_request({"inputs": [tensor | {"data": [[1, 2]]}]}, "/v2/models/expunge/versions/1/infer"),
        encode_inference(tensor, struct.pack("<2f", 1, 2)),
        encode_inference({"name": "text", "shape": [2], "datatype": "BYTES"}, b"\1\0\0\0a\2\0\0\0\xc3\xa9"),
    ]


class ImmediateBatcher:
    def get_extra_feature_count(self) -> int:
        return 2

    def submit_request(self, connection, index, inputs, body_size, min_version, encode_response, ensemble_name) -> None:
        if isinstance(inputs[0], str):
            pack_texts(inputs)
        connection.send_response(
            index, encode_response(ServedVersion(1, 1, 1, np.array([0.5])), [0.5] * len(inputs), [1] * len(inputs))
        )


@fuzz
@given(
    mutate_bytes(*create_prediction_requests()) | mutate_bytes(*create_prediction_requests(), keeps_size=True),
    st.sampled_from([0, 2]),
    st.sampled_from([7, 64, 2**20]),
)
def test_predictor_http(data: bytes, feature_count: int, segment_size: int) -> None:
    status = Mock(**{"get_version.return_value": 1, "is_serving.return_value": True, "count_voters.return_value": 1})
    status.get_catalog.return_value = create_default_catalog(Config().get_specification())
    routes = Routes(Authorizer(lambda: compute_predictor_digests(SECRETS)), ImmediateBatcher(), status, feature_count)
    server, output = HttpServer(routes.route_request, HttpLimits(10), Mock()), io.BytesIO()
    connection = server.create_connection()
    connection.connection_made(Mock(write=output.write, is_closing=lambda: False))

    async def send_segments() -> None:
        for start in range(0, len(data), segment_size):
            connection.data_received(data[start : start + segment_size])
        while server.steps:
            await asyncio.sleep(0)

    with asyncio.Runner() as runner:
        runner.get_loop().set_exception_handler(handle_exception := Mock())
        runner.run(send_segments())
    handle_exception.assert_not_called()
    connection.connection_lost(None)
    assert server.buffered_bytes == 0
    assert not re.search(rb"HTTP/1.1 5\d\d ", output.getvalue())


@fuzz
@given(mutate_bytes(b"".join(struct.pack("<IQB", size, 1, 2) + b"ab" + bytes(size) for size in (0, 3, 20, 1))))
def test_rpc_frames(data: bytes) -> None:
    def read_frames(segment_size: int) -> list[tuple[int, str, bytes]]:
        protocol, frames, transport, position = FrameProtocol(4096), [], Mock(), 0
        transport.is_closing = lambda: transport.abort.called
        protocol.handle_frame = lambda call_id, label, body: frames.append((call_id, label, bytes(body)))
        protocol.connection_made(transport)
        while position < len(data) and not transport.is_closing():
            buffer = protocol.get_buffer(-1)
            segment = data[position : position + min(segment_size, len(buffer))]
            buffer[: len(segment)] = segment
            position += len(segment)
            protocol.buffer_updated(len(segment))
        return frames

    assert read_frames(5) == read_frames(2**20)


DATES = ["2024-02-01T13:05:00Z", "1706792700.5", "2024/2/1 8:05 PM", '"Thu, 01 Feb 2024 13:05:00 GMT"', "01.02.2024"]
CSV_FILES = [f'user_id,label,created_at,features,text\r\n7,1.0,{date},1 2,"a ""b""\nc"\n8,no,,3;4,é' for date in DATES]
JSON_LINES = "\n".join(json.dumps(record | {"created_at": "1 Feb 2024"}) for record in RECORDS)


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("fuzzing")


@fuzz
@given(
    st.tuples(st.just("records.csv"), mutate_bytes(*map(str.encode, CSV_FILES)))
    | st.tuples(st.just("records.jsonl"), mutate_bytes(JSON_LINES.encode())),
    st.sampled_from(ENSEMBLES),
)
def test_record_files(directory: Path, file: tuple[str, bytes], ensemble: EnsembleConfig) -> None:
    path = directory / file[0]
    path.write_bytes(file[1])
    with suppress(InvalidInputError):
        list(read_blocks(path, ensemble, RecordMapping()))


@fuzz
@given(mutate_bytes(b'Title\nuser_id;note\n007;"a\nb"\n12;c\n', b"user_id\n1\n2\n"), st.sampled_from(["csv", "txt"]))
def test_user_id_files(directory: Path, data: bytes, suffix: str) -> None:
    path = directory / f"ids.{suffix}"
    path.write_bytes(data)
    with suppress(InvalidInputError):
        read_user_ids(path, UserIdMapping())


@fuzz
@given(st.lists(st.tuples(st.text(max_size=4), st.sampled_from([1, 31, 64, 1365, 4097])), min_size=1, max_size=6))
@pytest.mark.parametrize("name", ["logistic", "subword"])
def test_text_kernel_scores_each_text_independently_of_its_neighbors(name: str, repeats: list[tuple[str, int]]) -> None:
    texts = [text * count for text, count in repeats]
    model = load_model(TrainingSpecification(model=ModelConfig(name)))
    bags = [hash_words(pack_texts([text]), 18, subwords=name == "subword")[0] for text in texts]
    assert np.array_equal(hash_words(pack_texts(texts), 18, subwords=name == "subword")[0], np.concatenate(bags))
    state = model.create_state()
    model.train_slice(state, pack_texts(texts), np.ones(len(texts), np.int8))
    weights = model.export_weights(state)
    expected = [model.compute_logits(weights, pack_texts([text]))[0] for text in texts]
    assert model.compute_logits(weights, pack_texts(texts)).tolist() == expected


@pytest.fixture(scope="module")
def segment_table() -> pa.Table:
    records = store_records(decode_json_records(encode_json_records("features"), ENSEMBLES[0]), ENSEMBLES[0])
    return pa.table(records).append_column("batch_number", [[1, 2]]).append_column("revision", [[0, 0]])


@pytest.fixture(scope="module")
def segment(segment_table: pa.Table) -> bytes:
    return bytes(encode_segment_v1(segment_table)[0])


@fuzz
@given(st.data())
def test_segment_row_never_points_outside_the_file(segment_table: pa.Table, data: st.DataObject) -> None:
    segment = data.draw(mutate_bytes(bytes(encode_segment(segment_table)[0])))
    try:
        table = decode_segment(segment, segment_table.column_names)
    except (InvariantError, ValueError, LookupError):
        return
    for name in ("text", "user_id", "record_id"):
        table[name].chunk(0).view(pa.large_binary()).validate(full=True)


@fuzz
@given(st.data())
def test_segment_index_never_points_outside_the_file(segment: bytes, data: st.DataObject) -> None:
    """Digests keep damage from this reader. It must still not crash the process if a writer has a defect."""
    end = len(segment) - 8 - int.from_bytes(segment[-8:-4], "little")
    index = data.draw(mutate_bytes(segment[end - 300 : end], keeps_size=True))
    try:
        table = decode_segment(segment[: end - 300] + index + segment[end:], ["text", "label", "user_hash"])
    except (InvariantError, ValueError, LookupError):
        return
    texts = table["text"].chunk(0)
    texts.view(pa.large_binary()).validate(full=True)


@pytest.mark.parametrize("field_index", range(4), ids=["offset", "size", "minimum", "width"])
def test_segment_index_with_a_value_out_of_range_is_refused(segment: bytes, field_index: int) -> None:
    end = len(segment) - 12 - int.from_bytes(segment[-8:-4], "little")
    start = end - int.from_bytes(segment[end : end + 4], "little")
    header = msgspec.msgpack.decode(segment[start:end])
    header[2]["text/lengths"][field_index] = 2**40
    index = msgspec.msgpack.encode(header)
    with pytest.raises(InvariantError):
        decode_segment(segment[:start] + index + len(index).to_bytes(4, "little") + segment[end + 4 :], ["text"])


STATE = {"weights": np.arange(200, dtype=np.float32).reshape(100, 2), "step": np.zeros(3, np.uint8)}


@fuzz
@pytest.mark.parametrize("stride", [7, 70])
@pytest.mark.parametrize(("encoder_class", "apply"), [(DeltaEncoder, apply_delta), (DeltaEncoderV1, apply_delta_v1)])
@given(st.data())
def test_checkpoint_delta_never_writes_outside_the_state(
    encoder_class, apply, stride: int, data: st.DataObject
) -> None:
    delta = encoder_class(STATE).encode_delta({name: array + (array % stride == 0) for name, array in STATE.items()})
    damaged_delta = data.draw(mutate_bytes(bytes(delta), keeps_size=True))
    memory = np.zeros((300, 2), np.float32)
    # Digests keep damage from this reader, so any Python exception is acceptable.
    with suppress(ExpungeError, ValueError, LookupError, TypeError, AttributeError):
        apply({"weights": memory[100:200], "step": np.zeros(3, np.uint8)}, damaged_delta)
    assert not memory[:100].view(np.uint32).any() and not memory[200:].view(np.uint32).any()


RECEIPT_PAGE = (Path(__file__).parents[1] / "privacy/receipt_format_1.html").read_bytes()
RECEIPT_JSON = RECEIPT_PAGE[RECEIPT_PAGE.index(b'{"receipt"') : RECEIPT_PAGE.rindex(b"</script>")]
RECEIPT_KEY = ReceiptSigner(bytes(range(32))).key.public_key_pem.encode()


@fuzz
@given(mutate_bytes(RECEIPT_PAGE, RECEIPT_JSON))
def test_receipt_is_refused_or_unchanged(document: bytes) -> None:
    expected = verify_receipt(RECEIPT_JSON, RECEIPT_KEY)
    with suppress(InvalidReceiptError):
        assert verify_receipt(document, RECEIPT_KEY) == expected


@fuzz
@given(mutate_bytes(gzip.compress(b"free money " * 90, mtime=0), gzip.compress(bytes(1001), mtime=0)))
def test_gzip_body_is_refused_or_within_its_limit(body: bytes) -> None:
    with suppress(InvalidInputError):
        content = b"".join(iterate_gzip_chunks(body, 1000))
        assert content == gzip.decompress(body)
        assert len(content) <= 1000


BATCH_DATA = bytes(range(64))


@fuzz
@given(mutate_bytes(encode_partial_copy(memoryview(BATCH_DATA), [ByteRange(0, 8, b""), ByteRange(32, 16, b"")])))
def test_partial_copy_yields_its_range_or_nothing(directory: Path, data: bytes) -> None:
    key, expected = "batches/1-batch", BATCH_DATA[32:48]
    path = Path(get_object_path(str(directory), get_partial_copy_key(key)))
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(data)
    object_range = ObjectRange(key=key, offset=32, size=16, digest=compute_digest(expected))
    assert read_partial_copy(str(directory), object_range) in (None, expected)
