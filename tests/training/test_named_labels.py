"""Records with extra fields in the jobs of one shard."""

import itertools
import random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.objects.batches import decode_listed_ranges, encode_batch, verify_batch
from expunge.data.records.placement import compute_record_hashes
from expunge.data.records.schema import concatenate_records, select_record_columns, validate_records
from expunge.data.tombstones.index import TombstoneIndex
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from expunge.training.disk_records import read_stored_segment
from expunge.training.shard_records import read_shard_records
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, create_record

ENSEMBLE = EnsembleConfig(shard_count=1, label_names=("spam", "scam"), default_label_name="spam", extra_feature_count=2)
# What a cluster accepts if another of its ensembles has a third name.
DECLARED = replace(ENSEMBLE, label_names=("spam", "scam", "abuse"))
PLUG_IN = TrainingSpecification(ENSEMBLE, ModelConfig("tests.support.label_plug_ins:LabelCounts"))


def create_records(first_index, count, has_extra_fields):
    generator, records = random.Random(first_index), []
    for index in range(first_index, first_index + count):
        record = create_record(f"u{index % 23}", index % 4, f"r{index}")
        if has_extra_fields:
            record["label"] = generator.choice([0, 1, None])
            record["labels"] = {name: generator.choice([0, 1, None]) for name in DECLARED.label_names}
            record["weight"] = generator.choice([None, 1, 0.5, 3])
            record["features"] = generator.choice([None, [index % 3, -1]])
        records.append(record)
    return records


def create_table(records):
    return validate_records(pa.Table.from_struct_array(pa.array(list(records))), DECLARED)


def compute_digest(records, specification):
    return compute_weights_digest(train_records(create_table(records), specification)[0])


@pytest.mark.parametrize("specification", [ONE_SHARD, PLUG_IN], ids=["single_label", "plug_in"])
def test_jobs_keep_every_field_and_match_a_fresh_run(specification):
    shard, records, erased_ids = InMemoryShard(specification), [], set()
    # These give a base segment without extra fields, a delta with them, mixed batches, and a new base.
    for batches in ([(200, False)], [(5, True)], [(3, False), (3, True)], [(100, True)], [(4, False)]):
        for count, has_extra_fields in batches:
            new_records = create_records(1000 * shard.batch_number, count, has_extra_fields)
            records += [record for record in new_records if record["user_id"] not in erased_ids]
            shard.ingest(create_table(new_records))
        assert shard.train().model.weights_digest == compute_digest(records, specification)
        erased_ids.add(records[-1]["user_id"])
        shard.erase(erasure=[records[-1]["user_id"]])
        records = [record for record in records if record["user_id"] not in erased_ids]
        model, outcome = shard.train().model, shard.audit()
        assert model.weights_digest == outcome.computed_digest == compute_digest(records, specification)
        assert model.record_count == outcome.record_count == len(records)
    shard.rewrite()
    tables = read_shard_records(shard.create_snapshot(), shard.objects, shard.tombstones, specification.ensemble)
    assert list_rows(concatenate_records(tables)) == list_rows(create_table(records))

    shard.objects.iterate_copies = lambda key: [shard.objects.data[key]]
    segments = [
        read_stored_segment(shard.objects, reference.key, 0, specification.ensemble)
        for reference in shard.read_manifest().list_segments()
    ]
    assert list_rows(concatenate_records(segments)) == list_rows(create_table(records))


def list_rows(table):
    return sorted(table.to_pylist(), key=lambda row: row["record_id"])


def test_batch_is_verified_and_read_without_its_reference():
    """A restore from the disks does this, and may send the records to an ensemble that reads other fields."""
    table, layouts, key = create_table(create_records(0, 50, True)), {0: ONE_SHARD.ensemble, 1: ENSEMBLE}, bytes(32)
    batch = encode_batch(table, layouts, key, TombstoneIndex(key), 0)
    assert verify_batch(batch.data, "batch", layouts, 1).index_size == batch.index_size
    for part in batch.shard_ranges.values():
        ranges = [batch.data[part.offset : part.offset + part.size]]
        (records,) = decode_listed_ranges(batch.data[: batch.index_size], ranges, ONE_SHARD.ensemble)
        assert list_rows(select_record_columns(pa.table(records), ONE_SHARD.ensemble)) == list_rows(table)


@pytest.mark.parametrize("ensemble", [ONE_SHARD.ensemble, ENSEMBLE])
def test_records_that_differ_in_any_extra_field_stay_distinct(ensemble):
    fields = itertools.product(
        [None, 0, 1], [{}, {"spam": 0}, {"spam": 1}, {"abuse": 0}, {"abuse": 1}], [None, 2], [None, [0, 0], [0, 1]]
    )
    names = ("label", "labels", "weight", "features")
    table = create_table({"user_id": "u", "text": "a"} | dict(zip(names, item, strict=True)) for item in fields)
    hashes = compute_record_hashes(table, ensemble)
    assert len(np.unique(hashes, axis=0)) == len(table)
    # A hash depends neither on the other rows, nor on whether the table has a column of nulls.
    for row in range(len(table)):
        assert np.array_equal(
            compute_record_hashes(select_record_columns(table[row : row + 1], ensemble), ensemble), hashes[[row]]
        )


def test_fields_that_an_ensemble_does_not_read_change_no_weight():
    records = create_records(0, 150, True)
    fields = ("user_id", "record_id", "text", "label", "created_at")
    single_labels = [{name: record[name] for name in fields} for record in records if record["label"] is not None]
    assert compute_digest(records, ONE_SHARD) == compute_digest(single_labels, ONE_SHARD)


def test_model_gets_named_labels_before_the_default_and_no_unlabeled_record(monkeypatch):
    rows = {
        "old": {"label": 1},
        "both": {"label": 1, "labels": {"spam": 0, "scam": None}, "weight": 2.5},
        "named": {"labels": {"scam": 1, "abuse": 0}, "features": [3, 4]},
        "other": {"labels": {"abuse": 1}},
    }
    table = create_table({"user_id": "u", "text": text} | fields for text, fields in rows.items())
    calls = []
    monkeypatch.setattr(type(load_model(PLUG_IN)), "train_slice", lambda self, state, *records: calls.append(records))
    train_records(table, PLUG_IN)
    ((inputs, targets),) = calls
    columns = (
        np.diff(inputs.texts.offsets),
        targets.labels,
        targets.record_weights,
        inputs.features,
        inputs.has_features,
    )
    assert sorted(zip(*(column.tolist() for column in columns), strict=True)) == [
        (len("old"), [1, -1], 1, [0, 0], False),
        (len("both"), [0, -1], 2.5, [0, 0], False),
        (len("named"), [-1, 1], 1, [3, 4], True),
    ]
