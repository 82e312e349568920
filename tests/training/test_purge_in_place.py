"""A rewrite job clears erased records in place, and writes a segment again only where it must."""

import random

import pytest
from msgspec.structs import replace

from expunge.data.objects.checksums import compute_checksum
from expunge.data.objects.segments import MAGIC, RowSegmentReader, decode_segment, get_segment_schema
from expunge.training import segment_writer
from expunge.training.jobs import run_job
from expunge.training.manifests import encode_manifest
from expunge.training.shard_records import read_shard_records
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, compute_expected_digest, create_record
from tests.support.segment_v1 import encode_segment_v1


@pytest.fixture(autouse=True)
def clear_small_segments(monkeypatch):
    monkeypatch.setattr(segment_writer, "MIN_CLEARED_SEGMENT_BYTES", 0)


def create_canary(number, slice_offset):
    record = create_record(f"<user{number // 2}>", slice_offset, f"<id{number}>")
    return record | {"text": f"{record['text']} <text{number}>"}


def create_shard(records):
    shard = InMemoryShard()
    shard.ingest(records)
    shard.train()
    return shard


def purge_records(shard, targets):
    """Return whether each segment is now a patch."""
    shard.erase(**{f"erasure{shard.tombstones.sequence}": targets})
    shard.train()
    shard.rewrite()
    shard.sweep()
    return [reference.key in shard.objects.patches for reference in shard.read_manifest().list_segments()]


@pytest.mark.parametrize("seed", range(4))
def test_series_of_purges_under_ingest_keeps_exactly_the_remaining_records(seed, monkeypatch):
    monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 12_000)
    monkeypatch.setattr(segment_writer, "MAX_SEGMENT_BYTES", 20_000)
    generator = random.Random(seed)
    all_records = [create_canary(number, generator.choice([0, 1, 2, 2, 2, 2, None])) for number in range(900)]
    records, erased_records = all_records[:600], []
    shard = create_shard(records)
    for step in range(25):
        users = {record["user_id"] for record in [*generator.sample(records, 3), records[-1 - step % 7]]}
        single = generator.choice(records)
        shard.erase(**{f"e{step}": [*users, (single["user_id"], single["record_id"])]})
        erased_records += [record for record in records if record["user_id"] in users or record is single]
        records = [record for record in records if record not in erased_records]
        new_records = all_records[600 + 12 * step :][:12]
        shard.ingest(new_records[:6])
        shard.train()
        if step % 3:
            shard.ingest(new_records[6:])
        records += new_records[: 12 if step % 3 else 6]
        assert not shard.rewrite().has_erased_records
        shard.sweep()
        data = b"".join(shard.objects.data.values())
        for record in erased_records:
            assert record["record_id"].encode() not in data and record["text"].split()[-1].encode() not in data
        assert not any(user.encode() in data for user in users)
        tables = read_shard_records(shard.create_snapshot(), shard.objects, shard.tombstones, ONE_SHARD.ensemble)
        stored_ids = [record_id for table in tables for record_id in table["record_id"].to_pylist()]
        assert sorted(stored_ids) == sorted(record["record_id"] for record in records)
        assert shard.train().model.weights_digest == compute_expected_digest(records)
    assert len(shard.objects.patches) > 25 and shard.audit().computed_digest == shard.model.weights_digest


def test_segment_is_written_again_once_a_quarter_is_cleared():
    shard = create_shard([create_canary(number, 0) for number in range(400)])
    results = [
        purge_records(shard, [f"<user{user}>" for user in range(first, first + 20)]) for first in (0, 20, 40, 60)
    ]
    assert results == [[True], [True], [False], [True]]


def test_segment_is_written_again_if_a_slice_loses_its_last_record():
    shard = create_shard([create_canary(number, min(number // 2, 1)) for number in range(100)])
    assert purge_records(shard, ["<user0>"]) == [False]
    assert len(shard.read_manifest().partitions[0].base.slice_indexes) == 1


def list_readers(shard):
    return [RowSegmentReader(shard.objects.get(reference)) for reference in shard.read_manifest().list_segments()]


def run_migration(shard):
    job = shard.create_job("rewrite", shard.trained_sequence)
    job = replace(job, snapshot=replace(job.snapshot, is_migration=True))
    shard.manifest = run_job(shard.create_context(job)).manifest


def create_split_shard(monkeypatch):
    """Return a shard whose one slice has several partitions, and the first record of the second."""
    monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 6_000)
    monkeypatch.setattr(segment_writer, "MAX_SEGMENT_BYTES", 10_000)
    shard = create_shard([create_canary(2 * number, 0) for number in range(300)])
    reader = list_readers(shard)[1]
    return shard, reader.read_table(["user_id"])["user_id"][0].as_py(), int(reader.get_record_hashes()[0, 0])


def list_start_hash_words(shard):
    return [partition.start_hash_word for partition in shard.read_manifest().partitions]


def test_purge_removes_the_hash_of_the_record_at_which_a_slice_was_split(monkeypatch):
    shard, user_id, hash_word = create_split_shard(monkeypatch)
    assert hash_word in list_start_hash_words(shard)
    purge_records(shard, [user_id])
    first_words = [int(reader.get_record_hashes()[0, 0]) for reader in list_readers(shard)]
    assert list_start_hash_words(shard) == [0, *first_words[1:]] and hash_word not in first_words
    assert shard.audit().computed_digest == shard.model.weights_digest


def test_segment_is_written_again_if_its_header_describes_an_erased_record():
    records = [create_canary(number, 0) | {"label": int(number == 0)} for number in range(100)]
    shard = create_shard(records)
    assert purge_records(shard, ["<user1>"]) == [True]
    assert purge_records(shard, ["<user0>"]) == [False]


def test_migration_replaces_only_the_partitions_that_a_purge_has_changed(monkeypatch):
    shard, _, hash_word = create_split_shard(monkeypatch)
    purge_records(shard, [list_readers(shard)[2].read_table(["user_id"])["user_id"][9].as_py()])
    assert list_readers(shard)[2].has_cleared_rows
    # Release 0.8.0 kept the hash of an erased first record.
    manifest = shard.read_manifest()
    manifest.partitions[1] = replace(manifest.partitions[1], start_hash_word=hash_word - 1)
    shard.manifest = shard.objects.put("shard-0/99-manifest", encode_manifest(manifest))

    run_migration(shard)
    assert shard.read_manifest().partitions[0] == manifest.partitions[0]
    assert shard.read_manifest().slices == manifest.slices
    assert not any(reader.has_cleared_rows for reader in list_readers(shard))
    assert list_start_hash_words(shard)[1] == hash_word
    assert shard.audit().computed_digest == shard.model.weights_digest


def test_first_purge_converts_a_segment_of_format_1():
    records = [create_canary(number, 0) for number in range(100)]
    shard = create_shard(records)
    manifest = shard.read_manifest()
    base = manifest.partitions[0].base
    table = decode_segment(shard.objects.get(base.reference), get_segment_schema(ONE_SHARD.ensemble).names)
    data, user_filter = encode_segment_v1(table)
    reference = shard.objects.put("shard-0/99-segment", data)
    base = replace(base, reference=reference, user_filter=user_filter, checksum=compute_checksum([data]))
    manifest = replace(manifest, partitions=[replace(manifest.partitions[0], base=base)])
    shard.manifest = shard.objects.put("shard-0/99-manifest", encode_manifest(manifest))

    assert purge_records(shard, ["<user0>"]) == [False]
    assert shard.objects.get(shard.read_manifest().list_segments()[0]).startswith(MAGIC)
    assert shard.model.weights_digest == compute_expected_digest(records[2:])
    assert purge_records(shard, ["<user1>"]) == [True]
