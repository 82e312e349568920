"""A check's result does not depend on how the input is split into blocks or arguments."""

import contextlib
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records import arrow_records
from expunge.errors import InvalidInputError
from expunge.files.readers.datasets import list_record_files
from expunge.files.readers.files import read_records

# The second is also valid in the byte order of .NET.
UUIDS = ["f81d4fae-7dec-41d0-a765-00a0c91e6bf6", "f81d4fae-7dec-4140-a765-00a0c91e6bf6"]
UUID_BYTES = pa.array([UUID(user_id).bytes for user_id in UUIDS], pa.binary(16))


def read_row_groups(directory, columns):
    """Return the records of a Parquet file with one row in each row group, or none if it is refused."""
    row_count, path = len(columns["user_id"]), directory / "records.parquet"
    pq.write_table(pa.table(columns | {"text": ["hi"] * row_count, "label": [0] * row_count}), path, row_group_size=1)
    try:
        return pa.concat_tables(read_records(path, EnsembleConfig())).to_pylist()
    except InvalidInputError:
        return []


def test_compact_dates_in_several_blocks_are_not_misread(tmp_path):
    dates = [f"1501{day}1842" for day in range(10, 20)]
    records = read_row_groups(tmp_path, {"user_id": ["u1"] * len(dates), "created_at": dates})
    assert all(record["created_at"].year == 2015 for record in records)


def test_uuid_order_is_decided_for_the_whole_file(tmp_path):
    assert [record["user_id"] for record in read_row_groups(tmp_path, {"user_id": UUID_BYTES})] == UUIDS


def create_table(**columns):
    row_count = len(next(iter(columns.values())))
    return pa.table({"user_id": ["u1"] * row_count, "text": ["hi"] * row_count, "label": [0] * row_count} | columns)


def write_parts(directory, table):
    """Write each row of `table` to a file of its own."""
    for index in range(len(table)):
        pq.write_table(table.slice(index, 1), directory / f"part-{index}.parquet")


def read_column(path, field):
    return pa.concat_tables(read_records(path, EnsembleConfig()))[field].to_pylist()


def test_uuid_order_is_decided_for_the_whole_directory(tmp_path):
    write_parts(tmp_path, create_table(user_id=UUID_BYTES))
    assert read_column(tmp_path, "user_id") == UUIDS
    with pytest.raises(InvalidInputError, match="UUID type"):
        read_column(tmp_path / "part-1.parquet", "user_id")


def test_uuid_order_is_decided_for_the_whole_arrow_stream(monkeypatch):
    monkeypatch.setattr(arrow_records, "_VALIDATION_ROW_COUNT", 1)
    body = arrow_records.encode_arrow_records(pa.Table.from_batches(create_table(user_id=UUID_BYTES).to_batches(1)))
    assert arrow_records.decode_arrow_records(bytes(body), EnsembleConfig())["user_id"].to_pylist() == UUIDS


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"created_at": [f"1501{day}1842" for day in range(10, 20)]}, "--date-format"),
        ({"user_id": ["1234567890123450000", "1234567890987650000"]}, "only zeros after digit 15"),
    ],
)
def test_fault_that_only_all_rows_show_is_refused(tmp_path, columns, expected_message):
    write_parts(tmp_path, table := create_table(**columns))
    with pytest.raises(InvalidInputError, match=expected_message):
        read_column(tmp_path, "user_id")
    pq.write_table(table, tmp_path / "all.parquet", row_group_size=1)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_column(tmp_path / "all.parquet", "user_id")


def test_exact_id_in_another_file_shows_that_no_id_is_rounded(tmp_path):
    user_ids = ["1234567890123450000", "1234567890987650000", "1234567890987654321"]
    write_parts(tmp_path, create_table(user_id=user_ids))
    assert read_column(tmp_path, "user_id") == user_ids


@pytest.mark.parametrize("row_group_size", [1, 2, 3])
def test_null_word_is_compared_with_the_ids_of_the_whole_file(tmp_path, row_group_size):
    path = tmp_path / "records.parquet"
    pq.write_table(create_table(user_id=["u1", "nil", "ann"]), path, row_group_size=row_group_size)
    assert read_column(path, "user_id") == ["u1", "nil", "ann"]
    pq.write_table(create_table(user_id=["u1", "u2", "nil"]), path, row_group_size=row_group_size)
    with pytest.raises(InvalidInputError, match="row 3, field user_id: the id is a word for a missing value"):
        read_column(path, "user_id")


@pytest.mark.parametrize("other_key", ["", ',"score":0.5'], ids=["arrow_parser", "msgspec_parser"])
def test_exact_json_number_in_another_file_shows_that_no_id_is_rounded(tmp_path, other_key):
    # The first is a multiple of 256, and so a double.
    user_ids = ["1515402039390240768", "1514982605316030471"]
    for index, user_id in enumerate(user_ids):
        (tmp_path / f"part-{index}.json").write_text(f'{{"user_id":{user_id},"text":"hi","label":0{other_key}}}')
    assert read_column(tmp_path, "user_id") == user_ids
    with pytest.raises(InvalidInputError, match=r"line 1, field user_id: .* may be rounded"):
        read_column(tmp_path / "part-0.json", "user_id")


def test_entries_of_an_unfinished_job_are_refused(tmp_path):
    (tmp_path / "_temporary").mkdir()
    for name in ("part-00000.csv", "_temporary/part-00001.csv"):
        (tmp_path / name).write_text("user_id,text,label\nu1,hi,0\n")
    with contextlib.suppress(InvalidInputError):
        assert not [file for path in tmp_path.iterdir() for file in list_record_files(path)]
