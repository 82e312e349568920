"""A small body that expands is refused before it is expanded."""

import tracemalloc

import numpy as np
import pyarrow as pa
import pytest

from expunge.api import MAX_INGEST_RECORDS, MAX_TEXT_BYTES
from expunge.config import EnsembleConfig
from expunge.data.records import arrow_records
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.data.records.schema import InvalidRecordError, validate_records
from expunge.errors import InvalidInputError, RequestTooLargeError
from tests.support.arrow_streams import encode_stream

ENSEMBLE = EnsembleConfig()
ROW_COUNT = 10_000
LONG_TEXT = pa.array(["x" * MAX_TEXT_BYTES])
REPEATED_TEXT = pa.DictionaryArray.from_arrays(np.zeros(ROW_COUNT, np.int8), LONG_TEXT)


def create_table(texts: pa.Array) -> pa.Table:
    return pa.table({"user_id": np.arange(len(texts)), "text": texts, "label": np.ones(len(texts), np.int8)})


def create_repeated_views() -> pa.Array:
    _, view, data = LONG_TEXT.cast(pa.string_view()).buffers()
    views = pa.py_buffer(view.to_pybytes()[:16] * ROW_COUNT)
    return pa.Array.from_buffers(pa.string_view(), ROW_COUNT, [None, views, data])


@pytest.mark.parametrize(
    "table",
    [create_table(REPEATED_TEXT), create_table(create_repeated_views()), pa.table({"user_id": pa.nulls(2**25)})],
    ids=["dictionary", "views", "nulls"],
)
def test_arrow_records_that_expand_are_refused(table: pa.Table) -> None:
    body = encode_stream(table)
    assert len(body) < 2**20
    with pytest.raises(RequestTooLargeError):
        decode_arrow_records(body, ENSEMBLE)


@pytest.mark.parametrize("compression", ["zstd", "lz4"])
@pytest.mark.parametrize("texts", [LONG_TEXT, REPEATED_TEXT])
def test_compressed_arrow_stream_is_refused(texts: pa.Array, compression: str) -> None:
    with pytest.raises(InvalidInputError, match="is compressed"):
        decode_arrow_records(encode_stream(create_table(texts), compression=compression), ENSEMBLE)


@pytest.mark.parametrize("values", [pa.array([[1.0]]), pa.array([b"x"], pa.binary(1))])
def test_dictionary_of_other_values_than_strings_is_refused_undecoded(values: pa.Array) -> None:
    body = encode_stream(create_table(pa.DictionaryArray.from_arrays([0], values)))
    with pytest.raises(InvalidInputError, match="unsupported type"):
        decode_arrow_records(body, ENSEMBLE)


@pytest.mark.parametrize("text_type", [pa.string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())])
def test_arrow_records_are_the_same_in_any_encoding(text_type: pa.DataType, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(arrow_records, "_VALIDATION_ROW_COUNT", 2)
    texts = ["a", "é" * 20, "a", "", "b"]
    table = create_table(pa.array(texts, text_type))
    table = pa.Table.from_batches(table.to_batches(3))
    expected = validate_records(create_table(pa.array(texts)), ENSEMBLE)
    assert decode_arrow_records(encode_stream(table), ENSEMBLE) == expected
    assert decode_arrow_records(encode_stream(table.schema.empty_table()), ENSEMBLE).num_rows == 0
    with pytest.raises(InvalidRecordError, match="record 5, field text"):
        decode_arrow_records(encode_stream(create_table(pa.array([*texts, None], text_type))), ENSEMBLE)


def test_json_body_with_too_many_records_is_refused_in_little_memory() -> None:
    body = b'{"records":[%b]}' % b",".join([b'{"user_id":1,"label":1}'] * 20 * MAX_INGEST_RECORDS)
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError):
            decode_json_records(body, ENSEMBLE)
        assert tracemalloc.get_traced_memory()[1] < len(body)
    finally:
        tracemalloc.stop()
