"""A check's result does not depend on how the input is split into blocks or arguments."""

import contextlib
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.data.readers.datasets import list_record_files
from expunge.data.readers.files import read_records
from expunge.errors import InvalidInputError


def read_row_groups(directory, columns):
    """Return the records of a Parquet file with one row in each row group, or none if it is refused."""
    row_count, path = len(columns["user_id"]), directory / "records.parquet"
    pq.write_table(pa.table(columns | {"text": ["hi"] * row_count, "label": [0] * row_count}), path, row_group_size=1)
    try:
        return pa.concat_tables(read_records(path, EnsembleConfig())).to_pylist()
    except InvalidInputError:
        return []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-import-sorted-compact-dates.md")
def test_compact_dates_in_several_blocks_are_not_misread(tmp_path):
    dates = [f"1501{day}1842" for day in range(10, 20)]
    records = read_row_groups(tmp_path, {"user_id": ["u1"] * len(dates), "created_at": dates})
    assert all(record["created_at"].year == 2015 for record in records)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-import-uuid-block-is-refused.md")
def test_uuid_order_is_decided_for_the_whole_file(tmp_path):
    user_ids = ["f81d4fae-7dec-41d0-a765-00a0c91e6bf6", "f81d4fae-7dec-4140-a765-00a0c91e6bf6"]
    column = pa.array([UUID(user_id).bytes for user_id in user_ids], pa.binary(16))
    assert [record["user_id"] for record in read_row_groups(tmp_path, {"user_id": column})] == user_ids


def test_entries_of_an_unfinished_job_are_refused(tmp_path):
    (tmp_path / "_temporary").mkdir()
    for name in ("part-00000.csv", "_temporary/part-00001.csv"):
        (tmp_path / name).write_text("user_id,text,label\nu1,hi,0\n")
    with contextlib.suppress(InvalidInputError):
        assert not [file for path in tmp_path.iterdir() for file in list_record_files(path)]
