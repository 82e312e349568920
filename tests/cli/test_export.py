from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.cli.commands.export import export_shards, run_export, write_user_records
from expunge.config import EnsembleConfig
from expunge.data.records.schema import RecordChecks, validate_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks


@pytest.mark.parametrize(("file_name", "user_id"), [("all.csv", None), ("all.JSONL", None), ("user.xlsx", "u1")])
def test_parquet_is_not_written_under_the_extension_of_another_format(tmp_path, monkeypatch, file_name, user_id):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match=r"--output must end in \.parquet"):
        run_export(output=tmp_path / file_name, user_id=user_id)


def export_records(path, rows, is_user_export):
    """Write `rows` as `export` does. In a whole export, each row is in its own shard."""
    records = validate_records(pa.Table.from_pylist(rows), EnsembleConfig(), checks=RecordChecks(verbatim_ids=True))
    if is_user_export:
        write_user_records(records, path, ".parquet")
        return

    def export_shard(shard_index, file):
        with pa.ipc.new_stream(file, records.schema) as writer:
            writer.write_table(records.slice(shard_index, 1))

    specification = SimpleNamespace(ensemble=EnsembleConfig(shard_count=len(rows)))
    client = SimpleNamespace(get_specification=lambda: specification, export_shard=export_shard)
    assert export_shards(client, path, path.parent) == len(rows)


def list_refused_fields(path):
    blocks = read_blocks(path, EnsembleConfig(), RecordMapping(), is_ingest=True)
    return [row.field for block in blocks for row in block.rejected_rows]


@pytest.mark.parametrize("is_user_export", [False, True])
@pytest.mark.parametrize("stored_revision", [0, 70])
@pytest.mark.parametrize(("field", "value"), [("record_id", "unknown"), ("created_at", "1970-01-21")])
def test_new_revision_in_a_parquet_export_is_checked(tmp_path, is_user_export, stored_revision, field, value):
    row = {"user_id": "u1", "record_id": "m1", "text": "a", "label": 1, "created_at": "2026-01-01", "revision": 1}
    path = tmp_path / "export.parquet"
    export_records(path, [row, row | {"record_id": "m2", "revision": stored_revision, field: value}], is_user_export)
    assert list_refused_fields(path) == []
    table = pq.read_table(path)
    assert len(table) == 2
    pq.write_table(table.set_column(table.column_names.index("revision"), "revision", pa.array([1, 71])), path)
    assert list_refused_fields(path) == [field]
