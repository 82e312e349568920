"""Every byte and column of an Arrow body is stored or refused."""

import json

import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records import arrow_records
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.errors import InvalidInputError, RequestTooLargeError
from tests.support.arrow_streams import encode_stream

ENSEMBLE = EnsembleConfig()
TABLE = pa.table({"user_id": ["ann", "bob"], "text": ["first", "second"], "label": [0, 1]})
STREAM = encode_stream(TABLE)
END_MARKER = b"\xff\xff\xff\xff\0\0\0\0"


@pytest.mark.parametrize("suffix", [STREAM, 2 * STREAM, bytes(64) + STREAM, b"x"], ids=len)
def test_data_after_the_end_of_the_stream_is_refused(suffix):
    with pytest.raises(InvalidInputError, match="one stream"):
        decode_arrow_records(STREAM + suffix, ENSEMBLE)


def test_second_stream_after_one_without_an_end_marker_is_refused():
    with pytest.raises(InvalidInputError, match="one stream"):
        decode_arrow_records(STREAM.removesuffix(END_MARKER) + STREAM, ENSEMBLE)


@pytest.mark.parametrize("body", [STREAM.removesuffix(END_MARKER), STREAM + END_MARKER, STREAM + bytes(61)], ids=len)
def test_end_marker_and_padding_are_optional(body):
    assert decode_arrow_records(body, ENSEMBLE)["text"].to_pylist() == ["first", "second"]


@pytest.mark.parametrize("name", ["recordId", "createdAt", "Revision", "timestamp", "deleted_at", ""])
def test_unknown_column_is_refused_by_name(name):
    with pytest.raises(InvalidInputError, match=f"unknown column `{name}`"):
        decode_arrow_records(encode_stream(TABLE.append_column(name, [[1, 2]])), ENSEMBLE)


def test_pandas_index_is_accepted_unless_it_is_a_field_without_a_column():
    def encode_with_range_index(name):
        index = {"kind": "range", "name": name, "start": 1, "stop": 3, "step": 1}
        return encode_stream(TABLE.replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})}))

    expected = decode_arrow_records(STREAM, ENSEMBLE)
    assert decode_arrow_records(encode_stream(TABLE.append_column("__index_level_0__", [[4, 9]])), ENSEMBLE) == expected
    assert decode_arrow_records(encode_with_range_index(None), ENSEMBLE) == expected
    assert decode_arrow_records(encode_with_range_index("user_id"), ENSEMBLE) == expected
    for name in ("record_id", "recordId", "revision"):
        with pytest.raises(InvalidInputError, match=f"pandas index `{name}`"):
            decode_arrow_records(encode_with_range_index(name), ENSEMBLE)


def encode_dictionary_deltas(texts):
    """Return a stream with one batch for each of `texts`, which it adds to the dictionary."""
    sink, dictionary = pa.BufferOutputStream(), pa.array(texts)
    schema = pa.schema({"user_id": pa.string(), "text": pa.dictionary(pa.int32(), pa.string()), "label": pa.int8()})
    with pa.ipc.new_stream(sink, schema, options=pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)) as writer:
        for index in range(len(texts)):
            column = pa.DictionaryArray.from_arrays(pa.array([index], pa.int32()), dictionary[: index + 1])
            writer.write_batch(pa.record_batch([["ann"], column, [0]], schema=schema))
    return sink.getvalue().to_pybytes()


def test_dictionary_deltas_are_not_kept_once_for_each_batch():
    texts = [f"{index:1000}" for index in range(200)]
    body = encode_dictionary_deltas(texts)
    allocated_bytes = pa.total_allocated_bytes()
    stream = arrow_records.ArrowBody(body, ENSEMBLE)
    assert pa.total_allocated_bytes() - allocated_bytes < 2 * len(body)
    assert stream.decode_records()["text"].to_pylist() == texts


def test_work_for_dictionary_deltas_is_limited(monkeypatch):
    monkeypatch.setattr(arrow_records, "MAX_DICTIONARY_COPY_BYTES", 10**6, raising=False)
    with pytest.raises(RequestTooLargeError, match="dictionary deltas"):
        decode_arrow_records(encode_dictionary_deltas([f"{index:1000}" for index in range(200)]), ENSEMBLE)
