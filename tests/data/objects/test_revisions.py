"""`revision` means the same in every format, and revision 0 changes nothing."""

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from expunge.api import MAX_REVISION
from expunge.cli.local_training import train_shards, train_unsharded_models
from expunge.data.records.arrow_records import decode_arrow_records, encode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.data.records.placement import compute_record_hashes
from expunge.data.records.schema import InvalidRecordError, add_revision_column, get_revisions, validate_records
from expunge.files.readers import read_records
from expunge.files.record_mapping import RecordMapping
from expunge.models.base import pack_texts
from expunge.models.weights import compute_weights_digest
from tests.support.in_memory_shard import ONE_SHARD, compute_expected_digest, create_table
from tests.support.record_history import RecordHistory

ENSEMBLE = ONE_SHARD.ensemble
RECORD = {"user_id": "u1", "record_id": "r1", "text": "word", "label": 1}
REVISIONS = [None, 0, 7, MAX_REVISION]
EXPECTED_REVISIONS = [0, 0, 7, MAX_REVISION]


@pytest.mark.parametrize("file_format", ["parquet", "csv", "tsv", "jsonl"])
@pytest.mark.parametrize("column", [None, "edit_count"])
def test_files_have_revisions(file_format, column, tmp_path):
    path, records = tmp_path / f"records.{file_format}", [RECORD | {column or "revision": item} for item in REVISIONS]
    if file_format == "jsonl":
        path.write_bytes(msgspec.json.Encoder().encode_lines(records))
    elif file_format == "parquet":
        pq.write_table(pa.Table.from_pylist(records), path)
    else:
        options = pyarrow.csv.WriteOptions(delimiter="," if file_format == "csv" else "\t")
        pyarrow.csv.write_csv(pa.Table.from_pylist(records), path, options)
    (table,) = read_records(path, ENSEMBLE, RecordMapping(revision_column=column))
    assert get_revisions(table).tolist() == EXPECTED_REVISIONS
    (table,) = read_records(path, ENSEMBLE, RecordMapping(revision_column=""))
    assert not get_revisions(table).any()


def test_json_and_arrow_bodies_agree():
    records = [RECORD | {"revision": revision, "created_at": "undated"} for revision in REVISIONS]
    table = decode_json_records(msgspec.json.encode({"records": records}), ENSEMBLE)
    assert get_revisions(table).tolist() == EXPECTED_REVISIONS
    assert decode_arrow_records(bytes(encode_arrow_records(pa.Table.from_pylist(records))), ENSEMBLE) == table


@pytest.mark.parametrize("revision", [-1, MAX_REVISION + 1, 1.5, 2.0**53, float("nan"), True, "v2", "-1", "9" * 30])
def test_invalid_revision_is_refused(revision):
    with pytest.raises(InvalidRecordError, match="field revision"):
        validate_records(pa.Table.from_pylist([RECORD | {"revision": revision}]), ENSEMBLE)


def test_revision_needs_a_record_id():
    with pytest.raises(InvalidRecordError, match="needs a record_id"):
        validate_records(pa.Table.from_pylist([RECORD | {"record_id": None, "revision": 1}]), ENSEMBLE)


def test_only_a_revision_above_zero_changes_the_record_hash():
    table = create_table([RECORD], ENSEMBLE)
    tables = (table, add_revision_column(table), create_table([RECORD | {"revision": 1}], ENSEMBLE))
    absent_hash, zero_hash, revised_hash = (compute_record_hashes(item, ENSEMBLE).tolist() for item in tables)
    assert absent_hash == zero_hash != revised_hash


def test_local_training_leaves_out_superseded_records():
    history, texts = RecordHistory(0, range(20_000, 20_100), user_count=10), pack_texts(["word1 word2"])
    tables = [create_table(part, ENSEMBLE) for part in (history.create_records(50), history.create_corrections(50))]
    records = history.list_remaining_records()
    (shard,) = train_shards(tables, ONE_SHARD, [0])
    assert compute_weights_digest(shard.weights) == compute_expected_digest(records)
    (model,) = train_unsharded_models(tables, ONE_SHARD, [None])
    (expected_model,) = train_unsharded_models([create_table(records, ENSEMBLE)], ONE_SHARD, [None])
    assert model.compute_scores(texts).tolist() == expected_model.compute_scores(texts).tolist()
