"""The files and bodies that databases and Spark write load as they are, or get an error that names the cause."""

import json
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.arrow_records import decode_arrow_records, encode_arrow_records
from expunge.data.json_records import decode_json_records
from expunge.data.readers import RecordMapping, read_blocks, read_records
from expunge.data.readers.datasets import list_record_files
from expunge.errors import InvalidInputError

ENSEMBLE = EnsembleConfig()
RECORD = {"user_id": "81", "text": "hello", "label": 1}
USER_UUID = UUID("7c9e6679-7425-40de-944b-e07fc1f90ae7")


def read_rows(path, fields=("user_id", "text", "label"), **options):
    table = pa.concat_tables(read_records(path, ENSEMBLE, RecordMapping(**options)))
    return [tuple(row.values()) for row in table.select(fields).to_pylist()]


def decode_arrow_body(records):
    return decode_arrow_records(bytes(encode_arrow_records(pa.Table.from_pylist(records))), ENSEMBLE)


def decode_json_body(records):
    return decode_json_records(json.dumps({"records": records}).encode(), ENSEMBLE)


def test_partitioned_directory_gives_its_columns_as_strings_and_skips_markers(tmp_path):
    for name in ("label=1/user_id=007/day=3", "label=0/user_id=a%2Fb/day=__HIVE_DEFAULT_PARTITION__"):
        (tmp_path / name).mkdir(parents=True)
        pq.write_table(pa.table({"text": ["hello"]}), tmp_path / name / "part-0.snappy.parquet")
        (tmp_path / name / "part-1.csv").write_text("text,note\nbye,\n")
        (tmp_path / name / "part-2.csv").touch()
        (tmp_path / name / ".part-0.snappy.parquet.crc").write_text("crc")
    (tmp_path / "_SUCCESS").touch()
    assert read_rows(tmp_path) == [("a/b", "hello", 0), ("a/b", "bye", 0), ("007", "hello", 1), ("007", "bye", 1)]
    assert list_record_files(tmp_path / "_SUCCESS") == []
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(InvalidInputError, match="deleted rows"):
        read_rows(tmp_path)


@pytest.mark.parametrize(
    ("ids", "expected"),
    [
        (pa.array([Decimal(10**30)], pa.decimal128(38, 0)), str(10**30)),
        (pa.array([Decimal(8100)], pa.decimal128(38, 10)), "8100"),
        (pa.array([USER_UUID.bytes], pa.uuid()), str(USER_UUID)),
        (pa.array(["zoë".encode()]), "zoë"),
    ],
)
def test_decimal_uuid_and_unannotated_columns_are_text(tmp_path, ids, expected):
    table = pa.table({"user_id": ids, "record_id": ids, "text": [b"hello"], "label": [1]})
    pq.write_table(table, tmp_path / "a.parquet", store_schema=False)
    assert read_rows(tmp_path / "a.parquet", ("user_id", "record_id", "text")) == [(expected, expected, "hello")]
    assert decode_arrow_records(bytes(encode_arrow_records(table)), ENSEMBLE)["user_id"].to_pylist() == [expected]


@pytest.mark.parametrize("user_id", [Decimal("81.5"), b"\xff"])
def test_fraction_or_invalid_utf8_is_no_id(tmp_path, user_id):
    pq.write_table(pa.Table.from_pylist([RECORD | {"user_id": user_id}]), tmp_path / "a.parquet")
    with pytest.raises(InvalidInputError, match="field user_id"):
        read_rows(tmp_path / "a.parquet")


def test_decimal_with_a_scale_beyond_its_precision_is_refused():
    ids = pa.array([Decimal(81)], pa.decimal128(38, 0)).view(pa.decimal128(38, 10**6))
    table = pa.table({"user_id": ids, "text": ["hello"], "label": [1]})
    with pytest.raises(InvalidInputError, match="field user_id"):
        decode_arrow_records(bytes(encode_arrow_records(table)), ENSEMBLE)


def test_int96_dates_do_not_overflow_and_only_an_import_refuses_future_ones(tmp_path):
    dates, path = [datetime(year, 1, 2, tzinfo=UTC) for year in (1, 2024, 9999)], tmp_path / "a.parquet"
    table = pa.Table.from_pylist([RECORD | {"created_at": date} for date in dates])
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    assert read_rows(path, ["created_at"]) == [(date,) for date in dates]
    (block,) = read_blocks(path, ENSEMBLE, RecordMapping(), refuses_future_dates=True)
    assert [(row.position, row.field) for row in block.rejected_rows] == [(3, "created_at")]


@pytest.mark.parametrize("decode_body", [decode_json_body, decode_arrow_body])
def test_body_with_a_future_date_or_an_input_that_would_be_lost_is_refused(decode_body):
    now = datetime.now(UTC)
    assert len(decode_body([RECORD | {"created_at": (now + timedelta(1)).isoformat(), "features": None}])) == 1
    with pytest.raises(InvalidInputError, match="field created_at: is more than 31 days in the future"):
        decode_body([RECORD | {"created_at": (now + timedelta(32)).isoformat()}])
    with pytest.raises(InvalidInputError, match="field features: would be lost"):
        decode_body([RECORD | {"features": [0.5]}])


def test_lone_surrogate_is_replaced_in_a_text_and_refused_in_an_id():
    assert decode_json_body([RECORD | {"text": "\\ud83d 😀\ud83d"}])["text"].to_pylist() == ["\\ud83d 😀\ufffd"]
    with pytest.raises(InvalidInputError, match="field user_id"):
        decode_json_body([RECORD | {"user_id": "sam\ud83d"}])


def test_ignored_columns_are_listed_in_every_format(tmp_path):
    record = RECORD | {"message_id": 5, "weight": 2}
    pq.write_table(pa.Table.from_pylist([record]), tmp_path / "a.parquet")
    (tmp_path / "a.jsonl").write_text(json.dumps(record))
    (tmp_path / "a.csv").write_text(f"{','.join(record)}\n81,hello,1,5,2\n")
    blocks = [block for path in tmp_path.iterdir() for block in read_blocks(path, ENSEMBLE, RecordMapping())]
    assert [block.ignored_columns for block in blocks] == [["message_id", "weight"]] * 3


def test_backslash_escapes_are_named_and_apply_only_inside_quotes(tmp_path):
    path = tmp_path / "a.csv"
    path.write_text('user_id,text,label\nDOMAIN\\sam,"a \\"b\\", c\\\\",1\n82,5" disk,0\n')
    with pytest.raises(InvalidInputError, match="--backslash-escapes"):
        read_rows(path)
    assert read_rows(path, backslash_escapes=True) == [("DOMAIN\\sam", 'a "b", c\\', 1), ("82", '5" disk', 0)]


def test_total_row_whose_labels_sum_to_one_is_no_record(tmp_path):
    path = tmp_path / "a.csv"
    path.write_text("user_id,text,label\n81,,1\nTotal,hello,0\nSumme,,1\n")
    with pytest.raises(InvalidInputError, match=r"line 4, field user_id: .* total"):
        read_rows(path)
    assert len(read_rows(path, verbatim_ids=True)) == 3


def test_stray_quotes_cannot_merge_the_rows_of_a_tsv_file(tmp_path):
    path, text = tmp_path / "a.tsv", 'user_id\ttext\tlabel\n81\t"open\t1\n82\tprivate\t0\n83\t5"\t0\n'
    path.write_text(text)
    with pytest.raises(InvalidInputError, match=r"line 2: .* --no-quoting"):
        read_rows(path)
    assert (len(read_rows(path, no_quoting=True)), len(read_rows(path, multiline_quotes=True))) == (3, 1)
    path.write_text('user_id\ttext\tlabel\n81\t"two\nlines"\t1\n')
    assert read_rows(path) == [("81", "two\nlines", 1)]
    (tmp_path / "a.csv").write_text(text.replace("\t", ","))
    assert len(read_rows(tmp_path / "a.csv")) == 1


@pytest.mark.parametrize(("field", "wrapper"), [("user_id", "$oid"), ("created_at", "$date")])
def test_mongodb_wrapper_is_named(tmp_path, field, wrapper):
    (tmp_path / "a.json").write_text(json.dumps(RECORD | {field: {wrapper: "1"}}))
    with pytest.raises(InvalidInputError, match=rf"field {field}: is wrapped in \{wrapper}"):
        read_rows(tmp_path / "a.json")
