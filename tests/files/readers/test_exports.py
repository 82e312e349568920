"""The files and bodies that databases and Spark write load as they are, or get an error that names the cause."""

import json
import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records, encode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks, read_records
from expunge.files.readers.datasets import list_record_files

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
    (block,) = read_blocks(path, ENSEMBLE, RecordMapping(), is_ingest=True)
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


def write_parquet_file(path, metadata=None, **columns):
    row_count = len(next(iter(columns.values())))
    table = pa.table({name: [value] * row_count for name, value in RECORD.items()} | columns)
    pq.write_table(table.replace_schema_metadata(metadata), path)
    return path


@pytest.mark.parametrize("column_type", [pa.binary(16), pa.binary()])
def test_ids_of_16_bytes_are_uuids_only_in_the_standard_byte_order(tmp_path, column_type):
    generator, path = random.Random(0), tmp_path / "records.parquet"
    uuids = [UUID(int=generator.getrandbits(128), version=4) for _ in range(20)]
    ids = pa.array([value.bytes for value in uuids], column_type)
    record_ids = pa.array([None, *ids[1:].to_pylist()], column_type)
    rows = read_rows(write_parquet_file(path, user_id=ids, record_id=record_ids), ("user_id", "record_id"))
    assert rows == [(str(uuids[0]), None), *((str(value), str(value)) for value in uuids[1:])]
    body = bytes(encode_arrow_records(pq.read_table(path)))
    assert decode_arrow_records(body, ENSEMBLE)["user_id"].to_pylist() == list(map(str, uuids))
    assert read_rows(write_parquet_file(path, user_id=pa.array([b"a" * 16], column_type)))[0][0] == "a" * 16
    for values in ([value.bytes_le for value in uuids], [generator.randbytes(16) for _ in uuids]):
        with pytest.raises(InvalidInputError, match=r"user_id: .* not UUIDs in the standard byte order"):
            read_rows(write_parquet_file(path, user_id=pa.array(values, column_type)))


@pytest.mark.parametrize("value", [1706702400250.0, 1706702400.25, 1706702400250000.0, "1.70670240025E12"])
def test_unix_time_may_be_a_float(tmp_path, value):
    path = write_parquet_file(tmp_path / "records.parquet", created_at=[value, None])
    assert read_rows(path, ["created_at"]) == [(datetime(2024, 1, 31, 12, 0, 0, 250_000, UTC),), (None,)]


@pytest.mark.parametrize("null", ["\\N", "NULL", "(null)"])
def test_null_and_zero_date_of_a_database_mean_no_value(tmp_path, null):
    path = tmp_path / "records.csv"
    path.write_text(
        f"user_id,text,label,revision,created_at\n7,a,1,{null},{null}\n7,b,1,0,0000-00-00 00:00:00\n7,c,1,,0\n"
    )
    assert read_rows(path, ["created_at"]) == [(None,)] * 3
    path.write_text(f"user_id,text,label\n7,a,{null}\n")
    with pytest.raises(InvalidInputError, match="field label: is missing"):
        read_rows(path)


@pytest.mark.parametrize(("value", "cause"), [("1.7067E+12", "digits are lost"), ("-infinity", "infinite date")])
def test_error_for_a_date_names_its_cause(tmp_path, value, cause):
    with pytest.raises(InvalidInputError, match=cause):
        read_rows(write_parquet_file(tmp_path / "records.parquet", created_at=[value]))
    with pytest.raises(InvalidInputError, match="zero date"):
        decode_json_body([RECORD | {"created_at": "0000-00-00 00:00:00"}])


def test_error_names_a_pandas_index(tmp_path):
    (tmp_path / "records.csv").write_text(",text,label\n81,hello,1\n")
    with pytest.raises(InvalidInputError, match=r"pandas index.* --user-id-column 1\."):
        read_rows(tmp_path / "records.csv")
    index, path = {"kind": "range", "name": "user_id", "start": 81, "stop": 82, "step": 1}, tmp_path / "records.parquet"
    metadata = {"pandas": json.dumps({"index_columns": [index]})}
    pq.write_table(pa.table({"text": ["hello"], "label": [1]}, metadata=metadata), path)
    with pytest.raises(InvalidInputError, match="user_id is the pandas index"):
        read_rows(path)
    assert read_rows(write_parquet_file(path, metadata, user_id=["81"])) == [("81", "hello", 1)]
