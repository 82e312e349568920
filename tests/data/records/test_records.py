import json
from datetime import UTC, date, datetime

import pyarrow as pa
import pytest

from expunge.api import MAX_ID_BYTES, MAX_INGEST_RECORDS, MAX_TEXT_BYTES
from expunge.config import EnsembleConfig
from expunge.data.records.ids import normalize_id
from expunge.data.records.json_records import decode_json_records
from expunge.data.records.schema import InvalidRecordError, find_invalid_rows, get_record_schema, validate_records
from expunge.errors import InvalidInputError

ENSEMBLE = EnsembleConfig()
RECORD = {"user_id": "secret-user", "text": "secret text", "label": 1}
UUID = "123e4567-e89b-12d3-a456-426614174000"


def decode_records(records: list, ensemble: EnsembleConfig = ENSEMBLE) -> pa.Table:
    return decode_json_records(json.dumps({"records": records}).encode(), ensemble)


@pytest.mark.parametrize(
    ("id_type", "value", "expected"),
    [
        ("string", "007", "007"),
        ("string", 2**53 + 1, "9007199254740993"),
        ("integer", "+007", "7"),
        ("integer", "7\n", "7"),
        ("integer", "-0", "0"),
        ("uuid", UUID, UUID),
        ("uuid", "{" + UUID.upper() + "}", UUID),
        ("uuid", UUID.replace("-", ""), UUID),
    ],
)
def test_ingest_and_erasure_agree_on_the_spelling_of_an_id(id_type, value, expected: str) -> None:
    ensemble = EnsembleConfig(user_id_type=id_type, record_id_type=id_type)
    table = decode_records([RECORD | {"user_id": value, "record_id": value}, RECORD | {"user_id": value}], ensemble)
    assert normalize_id(value, id_type) == expected
    assert table["user_id"].to_pylist() == [expected, expected]
    assert table["record_id"].to_pylist() == [expected, None]


@pytest.mark.parametrize(
    ("id_type", "value"),
    [("string", ""), ("string", 1.0), ("string", True), ("string", "\ud800"), ("integer", "1e3"), ("uuid", "1234")],
)
def test_invalid_id_is_refused(id_type, value) -> None:
    with pytest.raises(InvalidInputError, match="an id"):
        normalize_id(value, id_type)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("user_id", 1.5),
        ("user_id", None),
        ("user_id", ""),
        pytest.param("user_id", "secret" * MAX_ID_BYTES, id="long-user-id"),
        ("record_id", 2.0),
        ("text", None),
        pytest.param("text", "é" * (MAX_TEXT_BYTES // 2 + 1), id="long-text"),
        ("label", 2),
        ("label", "secret"),
        ("created_at", "secret"),
        ("created_at", "0001-01-01T00:00:00+01:00"),
        ("createdAt", "2024-01-01T00:00:00Z"),
    ],
)
def test_invalid_json_record_is_named_by_index_and_field_without_its_values(field: str, value) -> None:
    with pytest.raises(InvalidRecordError) as error:
        decode_records([RECORD, RECORD | {field: value}])
    assert (error.value.row_index, error.value.field) == (1, field)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize("body", [b"", b"[]", b'{"records": [1]}', b'{"records": [{"user_id": "\xff", "label": 1}]}'])
def test_malformed_body_is_refused(body: bytes) -> None:
    with pytest.raises(InvalidInputError):
        decode_json_records(body, ENSEMBLE)


def test_record_count_is_limited() -> None:
    assert decode_records([]).schema == get_record_schema(ENSEMBLE)
    assert decode_records([RECORD] * MAX_INGEST_RECORDS).num_rows == MAX_INGEST_RECORDS
    with pytest.raises(InvalidInputError, match="at most 10000"):
        decode_records([RECORD] * (MAX_INGEST_RECORDS + 1))


def test_json_and_arrow_spellings_give_the_same_record() -> None:
    columns = {
        "user_id": pa.array([7], pa.uint8()),
        "text": pa.array(["a"]).dictionary_encode(),
        "label": [True],
        "created_at": pa.array([1_700_000_000_123_456_789], pa.timestamp("ns")),
        "other": [1.5],
    }
    expected = validate_records(pa.table(columns), ENSEMBLE)
    assert expected["created_at"][0].as_py() == datetime(2023, 11, 14, 22, 13, 20, 123456, UTC)
    for created_at in (
        "2023-11-14T22:13:20.123456789",
        "2023-11-14t22:13:20.123456z",
        "2023-11-14T23:13:20.123456+01:00",
    ):
        assert decode_records([{"user_id": "7", "text": "a", "label": 1, "created_at": created_at}]) == expected
    dated = validate_records(pa.table(columns | {"created_at": [date(2020, 2, 3)]}), ENSEMBLE)
    assert dated["created_at"][0].as_py() == datetime(2020, 2, 3, tzinfo=UTC)


def test_every_invalid_row_is_found_and_the_first_is_raised() -> None:
    table = pa.table({"user_id": ["a", "b", None, "d"], "text": ["", "x", None, None], "label": [0, 0.5, 1, 1]})
    invalid_fields = {row: field for row, (field, _) in find_invalid_rows(table, ENSEMBLE).items()}
    assert invalid_fields == {1: "label", 2: "user_id", 3: "text"}
    with pytest.raises(InvalidRecordError, match="record 101, field label"):
        validate_records(table, ENSEMBLE, first_row=100)


def test_float_id_column_and_invalid_utf8_are_refused() -> None:
    with pytest.raises(InvalidRecordError, match="user_id: must be a string or an integer"):
        validate_records(pa.Table.from_pylist([RECORD | {"user_id": 7.0}]), ENSEMBLE)
    with pytest.raises(InvalidInputError, match="column text holds invalid UTF-8"):
        validate_records(
            pa.table({"user_id": [1], "text": pa.array([b"\xff"]).view(pa.string()), "label": [1]}), ENSEMBLE
        )


@pytest.mark.parametrize("features", [None, [1.0], [1.0, 1e300]])
def test_feature_vector_must_have_the_declared_length_and_be_finite(features) -> None:
    ensemble, record = EnsembleConfig(feature_count=2), {"user_id": 1, "label": 0, "features": [1, 0.5]}
    assert decode_records([record], ensemble)["features"].to_pylist() == [[1.0, 0.5]]
    with pytest.raises(InvalidRecordError, match="record 1, field features"):
        decode_records([record, record | {"features": features}], ensemble)
