"""Files that have one user and exactly the record fields, as the export of a user has."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers.files import read_records

RECORD = {"user_id": "7", "record_id": "r1", "text": "hi", "label": 0, "created_at": "2024-12-01", "revision": 0}
DAMAGED_COLUMNS = [
    (["700001", "700002", "None"], "missing value"),
    (["1710549243647410000", "8234567890123450000", "5550549243647410000"], "only zeros after digit 15"),
]


def write_user_files(directory, field, ids, *, is_partitioned):
    table = pa.Table.from_pylist([RECORD | {field: item} for item in ids])
    if is_partitioned:
        pq.write_to_dataset(table, directory, partition_cols=["user_id"])
    else:
        for index in range(len(table)):
            pq.write_table(table.slice(index, 1), directory / f"part-{index}.parquet")


@pytest.mark.parametrize(("ids", "reason"), DAMAGED_COLUMNS)
@pytest.mark.parametrize(("field", "is_partitioned"), [("user_id", True), ("user_id", False), ("record_id", True)])
def test_damaged_ids_are_refused(tmp_path, field, is_partitioned, ids, reason):
    write_user_files(tmp_path, field, ids, is_partitioned=is_partitioned)
    with pytest.raises(InvalidInputError, match=f"field {field}: .*{reason}"):
        list(read_records(tmp_path, EnsembleConfig()))


@pytest.mark.parametrize("is_partitioned", [True, False])
@pytest.mark.parametrize("ids", [["None"], ["7", "nil", "zoe"], ["1710549243647410000", "8234567890123456789"]])
def test_plausible_user_ids_are_accepted(tmp_path, is_partitioned, ids):
    write_user_files(tmp_path, "user_id", ids, is_partitioned=is_partitioned)
    assert pa.concat_tables(read_records(tmp_path, EnsembleConfig()))["user_id"].to_pylist() == ids
