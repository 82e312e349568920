"""Every file of `export --user-id` imports as the records that it was written from."""

import csv
import json
import random
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from expunge.cli.commands.export import write_user_records
from expunge.cli.user_results import write_csv
from expunge.config import EnsembleConfig
from expunge.data.records.schema import add_revision_column, get_record_schema, validate_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records

ENSEMBLE = EnsembleConfig()
USER_IDS = ["@ann:chat.example", "+15550100", "007", "-5", "=a", "'tis", "1234567890123456000", "1.5", "u1"]
TEXTS = ["@bo hi", "=1+1", "'=1+1", "''", "'", "'tis", " a", "\ta", "\r", "-", "12:30", "", 'a,"b"\r\nc', "＝1", "\0"]
DATES = [None, datetime(2025, 3, 1, 4, 5, 6, 7, UTC), datetime(2025, 3, 1, tzinfo=UTC), datetime(1, 1, 1, tzinfo=UTC)]


def create_user_records(user_id):
    generator = random.Random(user_id)
    texts = TEXTS + ["".join(generator.choices("'=@-+ 01.\n\"a,\\é", k=generator.randrange(5))) for _ in range(200)]
    record_ids = [None, "m1", *USER_IDS]
    rows = [
        {
            "user_id": user_id,
            "record_id": generator.choice(record_ids),
            "text": text,
            "label": generator.randrange(2),
            "created_at": generator.choice(DATES),
        }
        for text in texts
    ]
    return pa.Table.from_pylist(rows, get_record_schema(ENSEMBLE))


def read_file(path, ensemble=ENSEMBLE, **options):
    return [row for table in read_records(path, ensemble, RecordMapping(**options)) for row in table.to_pylist()]


def read_csv_rows(path):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def save_again(path):
    """Write `path` as a spreadsheet or a script does: without the byte order mark, and with minimal quoting."""
    rows = read_csv_rows(path)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def write_released_export(table, path):
    write_csv(path, table.column_names, (row.values() for row in table.to_pylist()))


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl", ".parquet"])
@pytest.mark.parametrize("user_id", USER_IDS)
def test_export_imports_as_its_records(tmp_path, user_id, suffix):
    table, path = create_user_records(user_id), tmp_path / f"user{suffix}"
    write_user_records(table, path, suffix)
    assert read_file(path) == table.to_pylist()
    if suffix == ".csv":
        save_again(path)
        assert read_file(path) == table.to_pylist()


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl", ".parquet"])
def test_export_of_vectors_and_revisions_imports_as_its_records(tmp_path, suffix):
    ensemble, path = EnsembleConfig(feature_count=3), tmp_path / f"user{suffix}"
    record = {"user_id": "@a", "record_id": "01", "features": [-0.1, 1e-30, 3e30], "label": 1, "revision": 2**62 - 1}
    table = validate_records(pa.Table.from_pylist([record]), ensemble)
    write_user_records(table, path, suffix)
    assert read_file(path, ensemble) == table.to_pylist()


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl", ".parquet"])
@pytest.mark.parametrize(
    ("user_id", "record_ids"),
    [("Suma", [None]), ("u1", ["m1", "None"]), ("u1", [f"202601050930{second}000" for second in range(10, 30)])],
)
def test_export_of_separately_ingested_records_imports(tmp_path, user_id, record_ids, suffix):
    records = [{"user_id": user_id, "record_id": record_id, "text": "", "label": 1} for record_id in record_ids]
    table = pa.concat_tables(validate_records(pa.Table.from_pylist([record]), ENSEMBLE) for record in records)
    write_user_records(table, tmp_path / f"user{suffix}", suffix)
    assert read_file(tmp_path / f"user{suffix}") == table.to_pylist()


@pytest.mark.parametrize("suffix", [".csv", ".json", ".jsonl", ".parquet"])
@pytest.mark.parametrize("user_id", ["undefined", "None"])
def test_export_of_a_user_who_is_named_like_a_missing_value_imports(tmp_path, user_id, suffix):
    user_ids = [user_id, "u1"] if suffix == ".parquet" else [user_id]
    table = pa.concat_tables(validate_records(create_user_records(item)[:3], ENSEMBLE) for item in user_ids)
    write_user_records(table, tmp_path / f"user{suffix}", suffix)
    assert read_file(tmp_path / f"user{suffix}") == table.to_pylist()


def test_export_has_a_revision_to_raise_and_no_cell_that_a_spreadsheet_evaluates(tmp_path):
    table = create_user_records("@ann:chat.example")
    write_user_records(table, tmp_path / "user.json", ".json")
    assert {row["revision"] for row in json.loads((tmp_path / "user.json").read_text())} == {0}
    write_user_records(table, tmp_path / "user.csv", ".csv")
    cells = [cell for row in read_csv_rows(tmp_path / "user.csv") for cell in row.values()]
    assert not [cell for cell in cells if cell.startswith(tuple("=+-@\t\r＝"))]


@pytest.mark.parametrize(
    ("name", "value"), [("Cell Escape", "apostrophe"), ("cell_escape", " APOSTROPHE"), ("cell_escape", "")]
)
def test_respelled_escape_column_still_applies(tmp_path, name, value):
    (tmp_path / "user.csv").write_text(f"User ID,Text,Label,{name}\nu1,'@bo hi,0,{value}\n")
    assert read_file(tmp_path / "user.csv")[0]["text"] == "@bo hi"


@pytest.mark.parametrize("has_revisions", [False, True])
@pytest.mark.parametrize("user_id", USER_IDS)
def test_csv_of_an_export_without_its_escape_column_needs_a_flag(tmp_path, user_id, has_revisions):
    table, path = create_user_records(user_id), tmp_path / "user.csv"
    write_released_export(add_revision_column(table) if has_revisions else table, path)
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="give --escapes apostrophe"):
            read_file(path)
        assert read_file(path, escapes="apostrophe") == table.to_pylist()
        save_again(path)


@pytest.mark.parametrize(
    "content",
    [
        '\ufeff"user_id","record_id","text","label","created_at"\n"ann","m1","\'@bob\' spams","1","2026-01-01"\n',
        "user_id,record_id,text,label,created_at\nu1,m1,'@bob' spams,0,\nu1,m2,@bo hi,0,\n",
    ],
)
def test_file_of_one_user_keeps_its_apostrophe_with_the_flag(tmp_path, content):
    (path := tmp_path / "records.csv").write_text(content)
    with pytest.raises(InvalidInputError, match=r"line 2, field text: .* --escapes none"):
        read_file(path)
    assert read_file(path, escapes="none")[0]["text"] == "'@bob' spams"


@pytest.mark.parametrize(
    "content",
    [
        "user_id,text,label\nu1,'=1,0\n",
        "user_id,record_id,text,label,created_at\nu1,m1,'=1,0,\nu2,m1,hi,0,\n",
        "user_id,record_id,text,label,created_at,cell_escape\nu1,m1,'=1,0,,none\n",
        '\ufeff"user_id","record_id","text","label","created_at"\r\n"u1","","\'=1","0",""\r\n"u2","","@bo","0",""\r\n',
    ],
)
def test_apostrophe_in_another_file_is_text(tmp_path, content):
    (tmp_path / "records.csv").write_text(content)
    assert read_file(tmp_path / "records.csv")[0]["text"] == "'=1"


@pytest.mark.parametrize("row", ["'@ann:chat.example,m1", "'+1 555 0100,m1", "u1,'1712.0042", "u1,'-a"])
def test_escaped_id_in_another_file_is_refused(tmp_path, row):
    (tmp_path / "records.csv").write_text(f"user_id,record_id,text,label\n{row},hi,0\n")
    with pytest.raises(InvalidInputError, match="starts with the apostrophe"):
        read_file(tmp_path / "records.csv")


def test_error_in_a_json_array_names_the_row(tmp_path):
    path, record = tmp_path / "records.json", {"user_id": "u1", "text": "a\ud83d", "label": 0}
    path.write_text(json.dumps([record, record, record | {"label": 2}], indent=2))
    with pytest.raises(InvalidInputError, match="row 3, field label"):
        read_file(path)
    path.write_text(json.dumps([record])[:-1])
    with pytest.raises(InvalidInputError, match="not one JSON array"):
        read_file(path)
