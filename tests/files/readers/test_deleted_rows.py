"""A row that its source has deleted, or that has no user, is never stored as a record."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records

SUFFIXES = [".csv", ".jsonl", ".parquet"]


def write_file(path, user_ids=("u1", "u2", "u3"), metadata=None, **columns):
    table = pa.table({"user_id": user_ids, "text": ["hi"] * len(user_ids), "label": [0] * len(user_ids), **columns})
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".csv":
        pyarrow.csv.write_csv(table, path)
    elif path.suffix == ".jsonl":
        path.write_text("".join(json.dumps(row, default=str) + "\n" for row in table.to_pylist()))
    else:
        pq.write_table(table.replace_schema_metadata(metadata), path)
    return path


def count_records(path, **options):
    return sum(map(len, read_records(path, EnsembleConfig(), RecordMapping(**options))))


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("Op", ["I", "U", "D"]),
        ("__op", ["r", "c", "d"]),
        ("op", ["c", "t", "d"]),
        ("_change_type", ["insert", "update_postimage", "delete"]),
        ("METADATA$ACTION", ["INSERT", "INSERT", "DELETE"]),
        ("__$operation", [2, 4, 1]),
        ("SYS_CHANGE_OPERATION", ["I", "U", "D"]),
        ("header__change_oper", ["B", "U", "D"]),
        ("rowKind", ["+I", "-U", "-D"]),
        ("OPERATION$", ["I", "UN", "D "]),
        ("eventName", ["INSERT", "MODIFY", "REMOVE"]),
        ("event_type", ["message.created", "message.edited", "message.deleted"]),
        ("status", ["active", None, "deleted"]),
        ("__deleted", ["false", "false", "true"]),
        ("_fivetran_deleted", [False, None, True]),
        ("_fivetran_active", [True, None, False]),
        ("_airbyte_active_row", [1, None, 0]),
        ("IS_CURRENT", ["Y", "Y", "N"]),
        ("dbt_valid_to", [None, "9999-12-31", "2025-01-01"]),
        ("IsDeleted", [0, 0, 1]),
        ("Deleted", [0, 0, -1]),
        ("removed_at", [None, None, "2025-01-01"]),
        ("isErased", [0, 0, 1]),
        ("discarded_at", [None, None, "2025-01-01"]),
        ("DEL_FLG", ["N", "N", "Y"]),
        ("_ab_cdc_deleted_at", [None, None, datetime(2025, 1, 1, tzinfo=UTC)]),
        ("deletedAt", ["0001-01-01T00:00:00Z", "NULL", "2025-01-01"]),
    ],
)
def test_file_with_a_deleted_row_is_refused(tmp_path, suffix, name, values):
    path = write_file(tmp_path / f"log{suffix}", **{name: values})
    with pytest.raises(InvalidInputError, match=rf"{4 if suffix == '.csv' else 3}: column .* may mark a deleted row"):
        count_records(path)
    assert count_records(path, keep_deleted_rows=True) == 3
    assert count_records(write_file(path, ("u1", "u2"), **{name: values[:2]})) == 2


@pytest.mark.parametrize(("name", "values"), [("Mod Status", [None, "active", "removed"]), ("removed", [0, 0, 1])])
def test_verdict_of_a_moderator_is_declared_without_disabling_the_other_markers(tmp_path, name, values):
    path = write_file(tmp_path / "records.csv", label=[0, 0, 1], **{name: values})
    with pytest.raises(InvalidInputError, match=f"moderator's verdict, give --ignore-columns '?{name}"):
        count_records(path)
    assert count_records(path, ignore_columns=name) == 3
    with pytest.raises(InvalidInputError, match="line 2: column is_deleted may mark"):
        count_records(write_file(path, is_deleted=[1, 0, 0], **{name: values}), ignore_columns=name)


def test_deleted_row_is_found_without_a_header_and_in_a_partition(tmp_path):
    (tmp_path / "log.csv").write_text("I,u1,hi,0\nD,u1,,\n")
    with pytest.raises(InvalidInputError, match=r"line 2: column .* may mark a deleted row"):
        count_records(tmp_path / "log.csv", no_header=True, user_id_column="2", text_column="3", label_column="4")
    with pytest.raises(InvalidInputError, match="column op may mark a deleted row"):
        count_records(write_file(tmp_path / "op=D" / "part-0.parquet"))


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("grade", ["A", "C", "D"]),
        ("action", ["keep", "warn", "delete"]),
        ("type", ["A", "B", "D"]),
        ("op", ["ann", "bo", "d"]),
        ("is_op", [True, False, True]),
        ("deleted_count", [0, 3, 1]),
        ("removed_count", [0, 3, 1]),
        ("num_deleted", [0, 3, 1]),
        ("can_delete", [True] * 3),
        ("isNotDeleted", [1] * 3),
        ("days_until_deletion", [30] * 3),
        ("deleted_at", ["infinity", "2999-12-31", "-infinity"]),
        ("model", ["a", "b", "c"]),
        ("delivered_at", ["2025-01-01"] * 3),
    ],
)
def test_column_with_another_meaning_is_ignored(tmp_path, suffix, name, values):
    assert count_records(write_file(tmp_path / f"records{suffix}", **{name: values})) == 3


@pytest.mark.parametrize(
    "flags", [pa.array([0, 0, 1], pa.decimal128(38, 10)), pa.array([b"\0", b"\0", b"\1"])], ids=["NUMBER", "BIT"]
)
def test_flag_may_have_a_type_of_oracle_or_mysql(tmp_path, flags):
    with pytest.raises(InvalidInputError, match="row 3: column is_deleted may mark a deleted row"):
        count_records(write_file(tmp_path / "records.parquet", is_deleted=flags))


def test_deletion_date_may_be_a_struct(tmp_path):
    dates = [None, {"Time": "0001-01-01", "Valid": False}, {"Time": "2025-01-01", "Valid": True}]
    with pytest.raises(InvalidInputError, match="row 3: column deleted_at may mark a deleted row"):
        count_records(write_file(tmp_path / "records.parquet", deleted_at=dates))


def test_deletion_flag_may_be_the_label_or_nested(tmp_path):
    path = write_file(tmp_path / "records.parquet", deleted=[0, 1, 1], change=[{"a": 1}] * 3)
    assert count_records(path, label_column="deleted") == 3


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize("marker", ["NULL", "NaN", "(null)", "[NULL]", "<nil>", "null", "None", "nan", "undefined"])
def test_missing_user_id_is_refused(tmp_path, suffix, marker):
    path = write_file(tmp_path / f"records{suffix}", ("u1", marker, "ann2"))
    with pytest.raises(InvalidInputError, match=r"field user_id: .* missing value"):
        count_records(path)
    assert count_records(path, verbatim_ids=True) == 3


@pytest.mark.parametrize("user_ids", [("ann", "null", "None", "nan"), ("1", "NA", "2"), ("None",)])
def test_user_name_may_be_a_word_for_a_missing_value(tmp_path, user_ids):
    assert count_records(write_file(tmp_path / "records.csv", user_ids)) == len(user_ids)


@pytest.mark.parametrize(
    "log_name",
    [
        "_delta_log/00000000000000000000.json",
        ".hoodie/hoodie.properties",
        "metadata/v2.metadata.json",
        "metadata/00001-9c12d441-03fe-4693-9a96-a0705ddf69c1.gz.metadata.json",
        "manifest/manifest-list-9c12d441-0",
    ],
)
def test_every_path_into_a_table_with_a_log_is_refused(tmp_path, monkeypatch, log_name):
    root = tmp_path / "lake" / "messages"
    path = write_file(root / "data" / "region=eu" / "part-0.parquet")
    (root / log_name).parent.mkdir()
    (root / log_name).write_text("{}")
    (tmp_path / "link").symlink_to(path.parent)
    monkeypatch.chdir(path.parent)
    for argument in (root.parent, root, root / "data", path.parent, path, tmp_path / "link", type(path)(path.name)):
        with pytest.raises(InvalidInputError, match="deleted rows"):
            count_records(argument)
    assert count_records(write_file(root.parent / "plain" / "part-0.parquet").parent) == 3
    assert count_records(write_file(root / "query.csv")) == 3


def test_data_file_of_a_table_or_an_unfinished_job_is_refused_without_its_directory(tmp_path):
    with pytest.raises(InvalidInputError, match="deleted rows"):
        count_records(write_file(tmp_path / "00000-0-a.parquet", metadata={"iceberg.schema": "{}"}))
    with pytest.raises(InvalidInputError, match="has not finished"):
        count_records(write_file(tmp_path / "job" / "_temporary" / "0" / "part-0.parquet"))
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata" / "dataset.metadata.json").write_text("{}")
    assert count_records(write_file(tmp_path / "data" / "part-0.parquet").parent) == 3
