"""Values that data frames and common tools write are accepted at every entry point."""

import bz2
from datetime import datetime

import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.errors import InvalidInputError
from expunge.files.readers import read_records
from expunge.files.readers.formats import get_compression
from tests.support.arrow_streams import encode_stream
from tests.support.record_inputs import ENTRY_POINTS, decode_records

ENSEMBLE = EnsembleConfig()
RECORD = {"user_id": "7", "text": "hello", "label": 0}
CSV_PARTS = [b"user_id,text,label\n1,first,0\n", b"", b"2,second,1\n"]


class NaTType(datetime):
    """The type of `pandas.NaT`. pandas is no dependency."""

    def isoformat(self):
        return "NaT"


class NAType:
    """The type of `pandas.NA`."""


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_empty_record_id_means_none(entry_point, tmp_path):
    records = [RECORD | {"record_id": value} for value in ("", "m1")]
    assert decode_records(entry_point, records, tmp_path)["record_id"].to_pylist() == [None, "m1"]
    with pytest.raises(InvalidInputError, match="needs a record_id"):
        decode_records(entry_point, [records[0] | {"revision": 1}], tmp_path)


@pytest.mark.parametrize("value", [NaTType(1, 1, 1), NAType(), float("nan")], ids=["NaT", "NA", "NaN"])
def test_sdk_omits_the_missing_values_of_pandas_from_optional_fields(value, tmp_path):
    record = RECORD | dict.fromkeys(["record_id", "created_at", "revision"], value)
    assert decode_records("sdk", [record], tmp_path) == decode_records("sdk", [RECORD], tmp_path)
    for field in RECORD:
        with pytest.raises(InvalidInputError, match=field):
            decode_records("sdk", [RECORD | {field: value}], tmp_path)


@pytest.mark.parametrize("value_type", [pa.string_view(), pa.binary_view()], ids=str)
def test_dictionary_of_views_is_decoded(value_type):
    def create_column(indexes):
        values = pa.array(["ann", "longer than one view", None], value_type)
        return pa.DictionaryArray.from_arrays(pa.array(indexes, pa.uint32()), values)

    ids = {"user_id": create_column([1, 0, 1]), "record_id": create_column([None, 1, 2])}
    body = encode_stream(pa.table(ids | {"text": create_column([0, 0, 0]), "label": [0, 1, 0]}))
    table = decode_arrow_records(body, ENSEMBLE)
    assert table["user_id"].to_pylist() == ["longer than one view", "ann", "longer than one view"]
    assert table["record_id"].to_pylist() == [None, "longer than one view", None]


@pytest.mark.parametrize("entry_point", ["json", "jsonl"])
def test_lone_surrogate_after_many_valid_escapes_is_replaced(entry_point, tmp_path):
    text = '\U0001f600 \\ é\n"' * 1000
    records = [RECORD | {"text": text}] * 150 + [RECORD | {"text": "\\ud83d\ude00 \ud83d"}]
    assert decode_records(entry_point, records, tmp_path)["text"].to_pylist() == [text] * 150 + ["\\ud83d\ufffd \ufffd"]


@pytest.mark.parametrize("suffix", ["bz2", "gz", "zst", "lz4"])
def test_concatenated_file_may_have_empty_streams(suffix, tmp_path):
    path = tmp_path / f"records.csv.{suffix}"

    def compress_part(data):
        return bz2.compress(data) if suffix == "bz2" else pa.compress(data, get_compression(path), asbytes=True)

    path.write_bytes(b"".join(map(compress_part, [b"", *CSV_PARTS, b""])))
    assert pa.concat_tables(read_records(path, ENSEMBLE))["text"].to_pylist() == ["first", "second"]


@pytest.mark.parametrize("selection", [slice(1, None), slice(-1), slice(2)], ids=["no header", "no end", "only magic"])
def test_damaged_last_bzip2_stream_is_refused(selection, tmp_path):
    path = tmp_path / "records.csv.bz2"
    path.write_bytes(bz2.compress(CSV_PARTS[0]) + bz2.compress(CSV_PARTS[2])[selection])
    with pytest.raises(InvalidInputError, match=r"records\.csv\.bz2: "):
        list(read_records(path, ENSEMBLE))
