"""The copy of a shard in a backup has a layout that depends only on its records."""

import random

import pytest

from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.registry import BUILT_IN_MODELS
from expunge.training import segment_writer
from expunge.training.checkpoints import CheckpointChain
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
        shard.specification,
        "",
        shard.tombstones,
        shard.objects,
        destination,
        10_000,
        hides_last_job=True,
    )
    copy = copier.copy_shard(shard.create_snapshot())
    shard.objects, shard.manifest, shard.model, shard.batches = destination, copy.manifest, copy.model, []
    manifest = shard.read_manifest()
    partitions = [
        (item.base.reference.key, item.base.slice_indexes, item.base.row_count, item.delta, item.start_hash_word)
        for item in manifest.partitions
    ]
    return partitions, manifest.slices, manifest.checkpoints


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


RECORDS = [create_record(f"u{offset}-{index}", offset) for offset in range(12) for index in range(5)]


def train_with_durable_positions(monkeypatch, specification, durable_positions):
    append_checkpoint = CheckpointChain.append_checkpoint
    with monkeypatch.context() as patch:
        patch.setattr(
            CheckpointChain,
            "append_checkpoint",
            lambda chain, state, is_durable: append_checkpoint(
                chain, state, is_durable=chain.position in durable_positions
            ),
        )
        shard = InMemoryShard(specification)
        shard.ingest(RECORDS)
        shard.train()
    return shard


@pytest.mark.parametrize("model_name", BUILT_IN_MODELS)
def test_copy_shows_neither_the_progress_commits_of_a_retrain_nor_lost_checkpoints(monkeypatch, model_name):
    specification = TrainingSpecification(ONE_SHARD.ensemble, ModelConfig(model_name))
    retrained, untouched, crashed = (
        train_with_durable_positions(monkeypatch, specification, positions) for positions in ((0, 4, 9), (), ())
    )
    for entry in crashed.read_manifest().checkpoints:
        crashed.objects.data.pop(entry.reference.key, None)
    assert copy_for_backup(retrained) == copy_for_backup(untouched) == copy_for_backup(crashed)
    assert retrained.objects.data == untouched.objects.data == crashed.objects.data
    assert retrained.model.weights_digest == compute_expected_digest(RECORDS, specification)
    # Only the first job after a restore trains every slice.
    for erased_count, expected_slice_count in ((1, 12), (2, 1)):
        retrained.erase(**{f"e{erased_count}": [RECORDS[-erased_count]["user_id"]]})
        report = retrained.train()
        assert report.trained_slice_count == expected_slice_count
        assert report.model.weights_digest == compute_expected_digest(RECORDS[:-erased_count], specification)
