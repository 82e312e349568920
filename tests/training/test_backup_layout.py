"""The copy of a shard in a backup has a layout that depends only on its records."""

import random

import pytest

from expunge.models.registry import load_model
from expunge.training import segment_writer
from expunge.training.shard_copy import ShardCopier
from tests.support.in_memory_shard import (
    ONE_SHARD,
    InMemoryObjects,
    InMemoryShard,
    compute_expected_digest,
    create_record,
)


def copy_for_backup(shard):
    """Replace the objects of `shard` with their copy, and return its layout."""
    destination = InMemoryObjects()
    copier = ShardCopier(
        ONE_SHARD, load_model(ONE_SHARD), shard.tombstones, shard.objects, destination, 10_000, hides_last_job=True
    )
    copy = copier.copy_shard(shard.create_snapshot())
    shard.objects, shard.manifest, shard.model, shard.batches = destination, copy.manifest, copy.model, []
    manifest = shard.read_manifest()
    partitions = [
        (item.base.reference.key, item.base.slice_indexes, item.base.row_count, item.delta, item.start_hash_word)
        for item in manifest.partitions
    ]
    return partitions, manifest.slices, [(entry.chain_key, entry.is_full) for entry in manifest.checkpoints]


@pytest.mark.parametrize("seed", range(6))
def test_layout_does_not_show_whether_the_shard_was_purged(monkeypatch, seed):
    monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 3000)
    monkeypatch.setattr(segment_writer, "MAX_SEGMENT_BYTES", 9000)
    generator = random.Random(seed)
    records = [create_record(f"u{index}", generator.choice([0, 1, 2, 3, 4, *[5] * 12, 7])) for index in range(700)]
    purged, untouched = InMemoryShard(), InMemoryShard()
    for start, end in ((0, 300), (300, 680), (680, 700)):
        purged.ingest(records[start:end])
        purged.train()
    purged.erase(first=["u0", "u1"])
    purged.train()
    purged.rewrite()
    for start, end in ((2, 690), (690, 700)):
        untouched.ingest(records[start:end])
        untouched.train()
    layout = copy_for_backup(purged)
    assert len(layout[0]) > 5 and layout == copy_for_backup(untouched)

    records.append(create_record("later", 5))
    purged.ingest(records[-1:])
    purged.erase(second=["u2", "u3"])
    assert purged.train().model.weights_digest == compute_expected_digest(records[4:])
