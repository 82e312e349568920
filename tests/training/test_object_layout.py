"""The number and the size of a shard's objects do not depend on the size of its slices."""

import numpy as np
import pytest
from msgspec.structs import replace

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.objects.object_kinds import get_object_kind
from expunge.models.base import Texts
from expunge.models.logistic import LogisticModel
from expunge.training import batch_windows, segment_writer, shard_update, slice_training
from tests.support.in_memory_shard import InMemoryShard, compute_expected_digest, create_record


def list_object_kinds(shard: InMemoryShard) -> list[str]:
    shard.sweep()
    return sorted(get_object_kind(key).name for key in shard.objects.data)


def test_small_shard_has_four_small_objects_and_a_checkpoint_for_each_slice(shard) -> None:
    shard.erase(erasure=["s3-u1"])
    shard.train()
    assert list_object_kinds(shard) == ["CHECKPOINT", "MANIFEST", "MODEL", "SEGMENT"]
    assert len(shard.read_manifest().checkpoints) == 6
    assert sum(map(len, shard.objects.data.values())) < 64 * 1024


def test_rewrite_gives_a_model_of_the_first_release_its_checksum(shard) -> None:
    model = shard.model
    shard.model = replace(model, checksum=None)
    migrated_model = shard.rewrite().model
    assert migrated_model is not None and model.checksum is not None
    assert migrated_model.reference != model.reference
    assert replace(migrated_model, reference=model.reference) == model


@pytest.mark.parametrize("feature_count", [0, 16])
def test_slice_beyond_every_size_limit_is_stored_and_trained_in_parts(monkeypatch, feature_count: int) -> None:
    class RecordingModel(LogisticModel):
        def train_slice(self, state, inputs, labels) -> None:
            call_sizes.append(len(inputs.data) if isinstance(inputs, Texts) else inputs.nbytes)
            super().train_slice(state, inputs, labels)

    specification = TrainingSpecification(EnsembleConfig(shard_count=1, feature_count=feature_count))
    vectors = np.random.default_rng(0).normal(size=(1000, feature_count)).tolist()
    records = [create_record(f"u{index}", 0) | {"features": vector} for index, vector in enumerate(vectors)]
    model, call_sizes = RecordingModel(specification), []
    monkeypatch.setattr(slice_training, "MAX_CALL_BYTES", 15_000)
    unsplit_shard = InMemoryShard(specification)
    unsplit_shard.ingest(records[1:])
    unsplit_shard.train(model=model)
    expected_sizes = call_sizes.copy()

    monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 2000)
    monkeypatch.setattr(segment_writer, "MAX_SEGMENT_BYTES", 8000)
    monkeypatch.setattr(batch_windows, "MAX_WINDOW_BYTES", 50_000)
    monkeypatch.setattr(shard_update, "MAX_CACHED_BYTES", 20_000)
    shard = InMemoryShard(specification)
    for start in range(0, 1000, 100):
        shard.ingest(records[start : start + 100])
    shard.train()
    shard.erase(erasure=["u0"])
    call_sizes.clear()
    assert shard.train(model=model).model.weights_digest == compute_expected_digest(records[1:], specification)
    assert call_sizes == expected_sizes and len(call_sizes) > 2 and max(call_sizes) <= 15_000
    assert shard.audit().computed_digest == shard.model.weights_digest
    segments = shard.read_manifest().list_segments()
    assert max(segment.size for segment in segments) < 16_000
    shard.rewrite()
    assert len(set(segments) - set(shard.read_manifest().list_segments())) == 1


def test_job_of_an_erasure_leaves_the_merge_of_a_delta_to_the_next_job() -> None:
    shard, records = InMemoryShard(), [create_record(f"u{index}", 0) for index in range(411)]
    for batch in (records[:400], records[400:409]):
        shard.ingest(batch)
        shard.train()
    records += [create_record(f"new{index}", 0) for index in range(30)]
    shard.ingest(records[411:])
    shard.train()
    shard.ingest(records[409:410])
    shard.erase(erasure=["u0"])
    assert shard.train().model.weights_digest == compute_expected_digest(records[1:410] + records[411:])
    assert [segment.row_count for segment in shard.read_manifest().partitions[0].list_segments()] == [400, 40]
    shard.ingest(records[410:411])
    assert shard.train().model.weights_digest == compute_expected_digest(records[1:])
    assert [segment.row_count for segment in shard.read_manifest().partitions[0].list_segments()] == [440]
