"""A checkpoint is replicated only if that costs less than training its slice again."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.registry import load_model
from expunge.training import jobs
from expunge.training.checkpoint_packs import read_checkpoints
from expunge.training.manifests import decode_manifest, encode_manifest
from expunge.training.shard_copy import ShardCopier
from tests.support.in_memory_shard import ONE_SHARD, InMemoryObjects, InMemoryShard, create_record


@pytest.mark.parametrize(("index_bits", "is_durable"), [(16, True), (17, False)])
def test_larger_state_needs_a_slower_slice_to_be_replicated(monkeypatch, index_bits, is_durable):
    monkeypatch.setattr(jobs, "time", Mock(monotonic=lambda: 0))
    shard = InMemoryShard(TrainingSpecification(ONE_SHARD.ensemble, ModelConfig("network", {"index_bits": index_bits})))
    shard.ingest([create_record("user", 0)])
    shard.train(min_slice_seconds=0.3)
    assert [entry.is_durable for entry in shard.read_manifest().checkpoints] == [is_durable]


def test_restore_copies_packed_checkpoints_on_both_sides_of_a_durable_one():
    shard, destination = InMemoryShard(), InMemoryObjects()
    shard.ingest([create_record(f"u{index}", index % 3) for index in range(9)])
    shard.train()
    manifest = shard.read_manifest()
    expected = [bytes(data) for _, data in read_checkpoints(shard.objects, manifest.checkpoints)]
    reference = shard.objects.put("shard-0/99-checkpoint-0", expected[1])
    manifest.checkpoints[1] = replace(manifest.checkpoints[1], reference=reference, pack_range=None)
    shard.manifest = shard.objects.put("shard-0/99-manifest", encode_manifest(manifest))

    copier = ShardCopier(ONE_SHARD, load_model(ONE_SHARD).version, shard.tombstones, shard.objects, destination, 1000)
    reference = copier.copy_shard(shard.create_snapshot()).manifest
    entries = decode_manifest(destination.start_get(reference).result(), reference.key).checkpoints
    assert [entry.is_durable for entry in entries] == [False, True, False]
    assert [bytes(data) for _, data in read_checkpoints(destination, entries)] == expected
