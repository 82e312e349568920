"""Damage that no single id shows is refused at every entry point."""

import json
import random
from types import SimpleNamespace
from uuid import UUID

import pyarrow as pa
import pytest

from expunge.cli.commands.check_ids import find_irregular_ids, read_user_ids
from expunge.config import EnsembleConfig
from expunge.data.records.json_records import decode_json_bodies
from expunge.errors import InvalidInputError
from expunge.files.readers import delimited
from expunge.services.gateway.erasure_requests import normalize_json_ids
from tests.support.arrow_streams import encode_stream
from tests.support.record_inputs import ENTRY_POINTS, FILE_FORMATS, decode_records

ENSEMBLE = EnsembleConfig()
RECORD = {"user_id": "7", "record_id": "m1", "text": "hello", "label": 0}
EXACT_IDS = [str(1293847561029384711 + index * 7_654_321_987) for index in range(3)]
ROUNDED_IDS = [value[:15] + "0000" for value in EXACT_IDS]


def create_records(field, ids):
    return [RECORD | {field: value} for value in ids]


def read_csv_ids(directory, field, ids):
    return decode_records("csv", create_records(field, ids), directory)[field].to_pylist()


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
@pytest.mark.parametrize("word", ["null", "None", "nan", "NA", "NaT", "undefined"])
def test_correction_with_a_null_word_as_record_id_is_refused(entry_point, word, tmp_path):
    records = [RECORD | {"record_id": word, "revision": 1, "created_at": "2024-02-01"}]
    with pytest.raises(InvalidInputError, match="field record_id: the id is a word for a missing value"):
        decode_records(entry_point, records, tmp_path)
    assert decode_records(entry_point, records, tmp_path, verbatim_ids=True)["record_id"].to_pylist() == [word]


@pytest.mark.parametrize("file_format", FILE_FORMATS)
def test_null_word_among_numeric_record_ids_is_refused_in_a_file(file_format, tmp_path):
    with pytest.raises(InvalidInputError, match="field record_id: the id is a word for a missing value"):
        decode_records(file_format, create_records("record_id", ["1", "null", "2"]), tmp_path)
    for ids in (["1", "NA"], ["all", "none"]):
        assert decode_records(file_format, create_records("record_id", ids), tmp_path)["record_id"].to_pylist() == ids


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
@pytest.mark.parametrize("field", ["user_id", "record_id"])
def test_rounded_column_is_refused(entry_point, field, tmp_path):
    ids = ["12", *ROUNDED_IDS]
    with pytest.raises(InvalidInputError, match=f"field {field}: every long id has only zeros"):
        decode_records(entry_point, create_records(field, ids), tmp_path)
    with pytest.raises(InvalidInputError, match=f"field {field}: .* round"):
        decode_records(entry_point, create_records(field, map(int, ids)), tmp_path)
    table = decode_records(entry_point, create_records(field, ids), tmp_path, verbatim_ids=True)
    assert table[field].to_pylist() == ids
    ids.append(EXACT_IDS[0])
    assert decode_records(entry_point, create_records(field, ids), tmp_path)[field].to_pylist() == ids


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_many_records_of_one_id_that_ends_in_zeros_by_chance_are_accepted(entry_point, tmp_path):
    user_id = ROUNDED_IDS[0][:16] if entry_point == "csv" else ROUNDED_IDS[0]
    assert len(decode_records(entry_point, create_records("user_id", [user_id] * 50), tmp_path)) == 50


@pytest.mark.parametrize("field", ["user_id", "record_id"])
def test_rounded_ids_are_found_in_any_block_of_a_csv_file(field, tmp_path, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_BYTES", 500)
    monkeypatch.setattr(delimited, "_HEADER_SEARCH_BYTES", 100)
    short_ids = list(map(str, range(100)))
    for ids in ([*short_ids, ROUNDED_IDS[0]], [*EXACT_IDS, *short_ids, *ROUNDED_IDS * 2]):
        with pytest.raises(InvalidInputError, match=f"line 10[2-9], field {field}: every long id has only zeros"):
            read_csv_ids(tmp_path, field, ids)
    ids = [ROUNDED_IDS[0], *short_ids, *EXACT_IDS, *short_ids, ROUNDED_IDS[1]]
    assert read_csv_ids(tmp_path, field, ids) == ids


@pytest.mark.parametrize("field", ["user_id", "record_id"])
@pytest.mark.parametrize("rounded_ids", [[1293847561029384700], ROUNDED_IDS], ids=["double", "spreadsheet"])
def test_exact_ids_of_one_request_do_not_validate_another_request(field, rounded_ids):
    exact_body, rounded_body = (
        json.dumps({"records": create_records(field, ids)}).encode() for ids in (map(int, EXACT_IDS), rounded_ids)
    )
    assert list(map(len, decode_json_bodies([exact_body, exact_body], ENSEMBLE))) == [3, 3]
    with pytest.raises(InvalidInputError, match=f"field {field}: .* round"):
        decode_json_bodies([exact_body, rounded_body, exact_body], ENSEMBLE)


@pytest.mark.parametrize(("stored_ids", "expected"), [(ROUNDED_IDS, ROUNDED_IDS), (EXACT_IDS, [])])
def test_check_ids_lists_stored_rounded_ids(stored_ids, expected):
    body = encode_stream(pa.table({"user_id": ["12", *stored_ids]}))
    client = SimpleNamespace(export_shard=lambda shard_index, output: output.write(body))
    assert [item.user_id for item in find_irregular_ids(read_user_ids(client, 0), "auto", None)] == expected


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_two_rounded_id_strings_are_refused(entry_point, tmp_path):
    with pytest.raises(InvalidInputError, match="every long id has only zeros"):
        decode_records(entry_point, create_records("user_id", ROUNDED_IDS[:2]), tmp_path)


def test_erasure_request_with_rounded_id_strings_is_refused():
    with pytest.raises(InvalidInputError, match=r"user_ids\[1\]: every long id has only zeros"):
        normalize_json_ids(["7", *ROUNDED_IDS[:2]], "auto", "user_ids[{}]", is_verbatim=False)
    for ids, is_verbatim in ((ROUNDED_IDS, True), ([*ROUNDED_IDS, EXACT_IDS[0]], False), (ROUNDED_IDS[:1], False)):
        assert normalize_json_ids(ids, "auto", "user_ids[{}]", is_verbatim) == ids


@pytest.mark.parametrize("entry_point", ["parquet", "arrow"])
def test_single_uuid_in_another_byte_order_is_refused(entry_point, tmp_path):
    generator = random.Random(0)
    uuids = [UUID(int=generator.getrandbits(128), version=4) for _ in range(100)]
    values = [value.bytes_le for value in (*uuids, UUID("0192a3b4-c5d6-7e42-8899-aabbccddeeff"))]
    mysql_bytes = bytes.fromhex("11ef58ccf47a410ba5670e02b2c3d479")
    for value in (*values, mysql_bytes):
        with pytest.raises(InvalidInputError, match="byte order"):
            decode_records(entry_point, create_records("user_id", [value]), tmp_path)


@pytest.mark.parametrize("entry_point", ["parquet", "arrow"])
def test_uuid_that_is_valid_in_two_byte_orders_needs_the_uuid_type(entry_point, tmp_path):
    user_id = UUID("f47ac10b-58cc-4342-a567-0e02b2c3d479")
    with pytest.raises(InvalidInputError, match="UUID type"):
        decode_records(entry_point, create_records("user_id", [user_id.bytes]), tmp_path)
    records = create_records("user_id", [pa.scalar(user_id.bytes, pa.uuid())])
    assert decode_records(entry_point, records, tmp_path)["user_id"].to_pylist() == [str(user_id)]
