"""`generate` and `import`, with a client that records what the command sends."""

import csv
import json
import os
from contextlib import nullcontext
from datetime import UTC, datetime
from pathlib import Path
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.api import IngestResult, IngestRules
from expunge.cli.bulk_ingest import send_tables
from expunge.cli.commands import import_records
from expunge.cli.commands.export import write_user_records
from expunge.cli.main import run_command
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.arrow_records import decode_arrow_records, encode_arrow_records
from expunge.data.records.schema import RecordChecks, validate_records
from expunge.errors import UnavailableError
from expunge.files.synthetic import SyntheticData

HEADER = "user_id,text,label\n"


class RecordingClient:
    def __init__(self) -> None:
        self.tables: list[pa.Table] = []
        self.awaited_batch_numbers: list[int] = []
        self.is_available = True
        self.rules = IngestRules(user_id_pattern=None, has_retention=False)

    def get_ingest_rules(self) -> IngestRules:
        return self.rules

    def search_conflicts(self, user_id: str, verbatim_ids: bool) -> list[str]:
        return []

    def get_specification(self) -> TrainingSpecification:
        return TrainingSpecification()

    def ingest_arrow(self, data: bytes) -> IngestResult:
        if not self.is_available:
            raise UnavailableError("no gateway answered")
        table = pa.ipc.open_stream(data).read_all()
        self.tables.append(table)
        return IngestResult(accepted=len(table), suppressed=0, undated=0, batch_number=len(self.tables))

    def get_status(self) -> None:
        pass

    def wait_until_trained(self, batch_number: int) -> None:
        self.awaited_batch_numbers.append(batch_number)


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> RecordingClient:
    recording_client = RecordingClient()
    monkeypatch.setattr(import_records, "open_client", lambda _: nullcontext(recording_client))
    monkeypatch.chdir(tmp_path)
    Path("valid.csv").write_text(HEADER + "a,hello,0\nb,free money,1\n")
    Path("invalid.csv").write_text(HEADER + "c,hello,0\nd,secret,maybe\n=SUM(A1),secret\n")
    return recording_client


@pytest.mark.parametrize("name", ["data.parquet", "data.csv", "data.tsv.gz", "data.jsonl"])
def test_generated_file_imports_unchanged(client: RecordingClient, name: str) -> None:
    assert run_command(["generate", "--output", name, "--scale", "0.0004", "--seed", "5"]) == 0
    assert Path(name).stat().st_mode & 0o777 == 0o600
    assert run_command(["import", name, "--wait"]) == 0
    assert pa.concat_tables(client.tables).equals(pa.concat_tables(SyntheticData(0.0004, 5).iterate_chunks()))
    assert client.awaited_batch_numbers == [len(client.tables)]


def test_invalid_row_in_the_last_file_sends_nothing(client: RecordingClient, capsys: pytest.CaptureFixture) -> None:
    assert run_command(["import", "valid.csv", "invalid.csv"]) == 1
    error = capsys.readouterr().err
    assert "invalid.csv: row at line 3, field label" in error
    assert "secret" not in error
    assert client.tables == []


def test_checks_of_a_column_cover_all_files(client, capsys):
    names = [f"day-{day}.csv" for day in range(10, 15)]
    for day, name in enumerate(names, 10):
        Path(name).write_text(f"user_id,text,label,created_at\nu1,hi,0,1501{day}1842\n")
    assert run_command(["import", *names]) == 1
    assert "--date-format" in capsys.readouterr().err
    # The second is also valid in the byte order of .NET.
    user_ids = ["f81d4fae-7dec-41d0-a765-00a0c91e6bf6", "f81d4fae-7dec-4140-a765-00a0c91e6bf6"]
    for name, user_id in zip(["part-0", "part-1", "other"], [*user_ids, user_ids[1]], strict=True):
        pq.write_table(pa.table({"user_id": [UUID(user_id).bytes], "text": ["hi"], "label": [0]}), f"{name}.parquet")
    assert run_command(["import", "part-0.parquet", "other.parquet"]) == 1
    assert client.tables == []
    assert run_command(["import", "part-0.parquet", "part-1.parquet"]) == 0
    assert pa.concat_tables(client.tables)["user_id"].to_pylist() == user_ids


def test_each_file_of_a_directory_is_imported_or_reported(client, capsys):
    record_names = ["_ann_.csv", "_source=app/kim.csv", "bob.csv"]
    skipped_names = ["._bob.csv", ".staging/part-0.csv", "_spark_metadata/0"]
    for name in [*record_names, *skipped_names, "_SUCCESS", ".bob.csv.crc"]:
        Path(".users", name).parent.mkdir(exist_ok=True)
        Path(".users", name).write_text(f"{HEADER}{name},hello,0\n")
    assert run_command(["import", ".users", "--json"]) == 0
    assert pa.concat_tables(client.tables)["user_id"].to_pylist() == record_names
    assert json.loads(capsys.readouterr().out)["skipped_files"] == [f".users/{name}" for name in skipped_names]
    assert run_command(["import", ".users", "--dry-run"]) == 0
    assert "Skipped 3 hidden or marker files: '.users/._bob.csv'" in capsys.readouterr().out


def write_record_files(*names):
    for name in names:
        Path("dataset", name).parent.mkdir(parents=True, exist_ok=True)
        Path("dataset", name).write_text(f"{HEADER}{name},hello,0\n")


def test_marker_directory_of_a_job_is_also_skipped_as_an_argument(client, capsys):
    write_record_files("part-0.csv", "_trash/part-0.csv")
    assert run_command(["import", "dataset/_trash", "dataset/part-0.csv", "--json"]) == 0
    assert pa.concat_tables(client.tables)["user_id"].to_pylist() == ["part-0.csv"]
    assert json.loads(capsys.readouterr().out)["skipped_files"] == ["dataset/_trash/part-0.csv"]


@pytest.mark.parametrize(
    ("record_name", "skipped_names"),
    [
        ("part-0.csv", ["_trash/part-0.csv"]),
        ("part-0.csv", ["_manifest.json", "_schema.csv"]),
        ("bob.csv", ["_checkpoints/state/0.json", "_metadata.json"]),
    ],
)
def test_metadata_of_a_dataset_is_skipped_and_reported(client, capsys, record_name, skipped_names):
    write_record_files(record_name, *skipped_names)
    assert run_command(["import", "dataset", "--json"]) == 0
    assert pa.concat_tables(client.tables)["user_id"].to_pylist() == [record_name]
    assert json.loads(capsys.readouterr().out)["skipped_files"] == [f"dataset/{name}" for name in skipped_names]


def test_ambiguous_underscore_directory_is_refused(client, capsys):
    write_record_files("bob/2024.csv", "_kim/2024.csv")
    assert run_command(["import", "dataset"]) == 1
    assert "the directory _kim has record files" in capsys.readouterr().err
    assert client.tables == []
    Path("dataset/_kim").rename("dataset/kim")
    assert run_command(["import", "dataset"]) == 0
    assert len(pa.concat_tables(client.tables)) == 2


@pytest.mark.parametrize("has_retention", [False, True])
def test_correction_without_a_date_sends_nothing_even_beside_its_original(client, capsys, has_retention):
    client.rules = IngestRules(None, has_retention)
    header = "user_id,record_id,text,label,revision,created_at\n"
    Path("messages.csv").write_text(f"{header}u1,old,hi,0,0,2020-01-01\n")
    Path("corrections.csv").write_text(f"{header}u1,orphan,edited,1,1,undated\nu1,old,edited,1,1,\n")
    assert run_command(["import", "messages.csv", "corrections.csv"]) == 1
    assert "line 3, field created_at: must be a date" in capsys.readouterr().err and client.tables == []


def test_id_outside_the_pattern_of_the_cluster_sends_nothing(client, capsys):
    client.rules = IngestRules("a", False)
    assert run_command(["import", "valid.csv", "--verbatim-ids"]) == 1
    assert "line 3, field user_id: the id does not match" in capsys.readouterr().err and client.tables == []


def export_corrections(path, record_id):
    """Write a record with a date, its neighbor without one, and an undated correction with `record_id`."""
    record = {"user_id": "u1", "record_id": "dated", "text": "hi", "label": 0, "created_at": None, "revision": 0}
    records = [
        record | {"created_at": datetime(2020, 1, 1, tzinfo=UTC)},
        record | {"record_id": None},
        record | {"record_id": record_id, "revision": 1},
    ]
    table = validate_records(pa.Table.from_pylist(records), EnsembleConfig())
    write_user_records(table, path, path.suffix)
    return table


@pytest.mark.parametrize("record_id", ["m1", "007", "@m1"])
@pytest.mark.parametrize("name", ["u1.csv", "u1.json", "u1.jsonl", "u1.parquet"])
def test_export_with_an_undated_correction_needs_no_flag(client, capsys, name, record_id):
    table = export_corrections(Path(name), record_id)
    assert run_command(["import", name, "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["ignored_columns"] == []
    assert pa.concat_tables(client.tables, promote_options="default").to_pylist() == table.to_pylist()
    assert all(b"keep_undated" in item.schema.metadata for item in client.tables)


def test_export_that_is_edited_into_a_correction_without_a_date_is_refused(client, capsys):
    export_corrections(path := Path("u1.json"), "m1")
    marked_row = json.loads(path.read_text())[-1]
    path.write_text(json.dumps([marked_row, marked_row | {"record_id": "dated", "created_at": None}]))
    assert run_command(["import", "u1.json"]) == 1
    assert "row 2, field created_at" in capsys.readouterr().err and client.tables == []


def test_first_record_is_not_taken_for_the_header_of_column_positions(client, capsys):
    arguments = ["import", "records.csv", "--user-id-column", "1", "--text-column", "2", "--label-column", "3"]
    Path("records.csv").write_text("ann,hello,0\nbob,free money,1\n")
    assert run_command(arguments) == 1
    assert "--no-header" in capsys.readouterr().err
    assert run_command([*arguments, "--no-header"]) == 0
    Path("records.csv").write_text("user,message,y\nkim,hello,0\n")
    assert run_command(arguments) == 0
    assert pa.concat_tables(client.tables)["user_id"].to_pylist() == ["ann", "bob", "kim"]


def test_import_fails_unless_the_gateways_count_every_record(client, capsys):
    client.ingest_arrow = lambda data: IngestResult(accepted=1, suppressed=0, undated=0, batch_number=1)
    assert run_command(["import", "valid.csv"]) == 1
    assert "1 of 2 records" in capsys.readouterr().err


def test_dry_run_counts_and_sends_nothing(client: RecordingClient, capsys: pytest.CaptureFixture) -> None:
    assert run_command(["import", "valid.csv", "--dry-run", "--wait", "--json"]) == 0
    result = json.loads(capsys.readouterr().out)
    assert (result["record_count"], result["positive_count"], result["undated"], result["accepted"]) == (2, 1, 2, 0)
    assert client.tables == client.awaited_batch_numbers == []


def test_mapping_flags_apply_and_undated_and_empty_records_are_noted(
    client: RecordingClient, capsys: pytest.CaptureFixture
) -> None:
    Path("tweets.csv").write_text(",class,tweet\n0,2,\n1,0,go away\n")
    flags = "--user-id-column 1 --text-column tweet --label-column class --positive-labels 0,1 --negative-labels 2"
    assert run_command(["import", "tweets.csv", *flags.split()]) == 0
    assert client.tables[0].select(["user_id", "label"]).to_pydict() == {"user_id": ["0", "1"], "label": [0, 1]}
    output = capsys.readouterr().out
    assert "2 records have no created_at" in output
    assert "1 records have an empty text" in output


def test_rejects_file_is_private_and_holds_no_formula(client: RecordingClient) -> None:
    assert run_command(["import", "invalid.csv", "--rejects-file", "rejects.csv"]) == 0
    assert client.tables[0]["user_id"].to_pylist() == ["c"]
    assert Path("rejects.csv").stat().st_mode & 0o777 == 0o600
    rows = list(csv.DictReader(Path("rejects.csv").read_text("utf-8-sig").splitlines()))
    assert [(row["file"], row["row"], row["field"]) for row in rows] == [
        ("invalid.csv", "3", "label"),
        ("invalid.csv", "4", ""),
    ]
    assert json.loads(rows[0]["content"]) == {"user_id": "d", "text": "secret", "label": "maybe"}
    assert rows[1]["content"] == "'=SUM(A1),secret"


def test_rejects_file_never_replaces_an_input(client: RecordingClient) -> None:
    content = Path("invalid.csv").read_text()
    assert run_command(["import", "invalid.csv", "--rejects-file", "./invalid.csv"]) == 1
    assert Path("invalid.csv").read_text() == content


def test_inputs_without_records_are_refused(client: RecordingClient) -> None:
    os.mkfifo("pipe.csv")
    Path("header.csv").write_text(HEADER)
    for name in ("pipe.csv", "header.csv", "missing.csv", "."):
        assert run_command(["import", name]) == 1
    assert client.tables == []


def test_failed_request_says_that_a_repeat_is_safe(client: RecordingClient, capsys: pytest.CaptureFixture) -> None:
    client.is_available = False
    assert run_command(["import", "valid.csv", "--json"]) == 1
    error = json.loads(capsys.readouterr().out)
    assert error["code"] == "unavailable"
    assert "Repeating the import is safe" in error["error"]


def test_requests_merge_small_tables_and_split_large_ones(client: RecordingClient) -> None:
    records = SyntheticData(1e-5, 0).generate_chunk(0)
    tables = [*(records[index : index + 1] for index in range(1000)), records[1000:]]
    results = list(send_tables(client, tables, request_bytes=50_000))
    assert 8 <= len(results) <= 16
    assert max(table.nbytes for table in client.tables) <= 50_000
    assert pa.concat_tables(client.tables).sort_by("record_id").equals(records.sort_by("record_id"))


@pytest.mark.parametrize("has_retention", [False, True])
def test_undated_records_under_retention_get_a_warning(client, capsys, has_retention):
    client.rules = IngestRules(None, has_retention)
    assert run_command(["import", "valid.csv"]) == 0
    assert ("never expire" in capsys.readouterr().out) == has_retention


def test_placeholder_of_a_deleted_author_is_refused(client, capsys):
    Path("dump.csv").write_text(f"{HEADER}ann,hello,0\n[deleted],hello,0\n")
    assert run_command(["import", "dump.csv"]) == 1
    assert "line 3, field user_id: the id is a tool's marker" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["export.parquet", "export.csv", "export.jsonl"])
def test_export_with_two_vector_lengths_imports_whole(client, name):
    fields = EnsembleConfig(label_names=("spam",), extra_feature_count=3)
    client.rules = IngestRules(None, False, fields.label_names, None, fields.extra_feature_count)
    vectors = [[1.0, 2.0], None, [1.0, 2.0, 3.0]]
    table = pa.table({"user_id": ["u1"] * 3, "text": list("abc"), "labels": ['{"spam":1}'] * 3, "features": vectors})
    records = validate_records(table, fields, checks=RecordChecks(is_export=True))
    write_user_records(records, Path(name), Path(name).suffix)
    assert run_command(["import", name]) == 0
    (sent_table,) = client.tables
    assert decode_arrow_records(bytes(encode_arrow_records(sent_table)), fields)["features"].to_pylist() == vectors
    # One other length shows a cluster with the wrong setting.
    write_user_records(records[:2], Path(name), Path(name).suffix)
    assert run_command(["import", name]) == 1
