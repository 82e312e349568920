import numpy as np
import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.migrations.delta_v1 import apply_delta_v1
from expunge.models.base import pack_texts
from expunge.models.incremental import create_row_bitmap, is_incremental
from expunge.models.registry import BUILT_IN_MODELS, load_model
from expunge.models.weights import compute_weights_digest
from expunge.training import checkpoint_packs
from expunge.training.state_delta import DeltaEncoder, apply_delta, copy_state
from tests.support.delta_v1 import DeltaEncoderV1
from tests.support.in_memory_shard import InMemoryShard, compute_expected_digest, create_record

SPECIFICATIONS = [TrainingSpecification(EnsembleConfig(), ModelConfig(name=name)) for name in BUILT_IN_MODELS]
SPECIFICATIONS.append(TrainingSpecification(EnsembleConfig(), ModelConfig("subword", version=2)))


@pytest.mark.parametrize(("encoder_class", "apply"), [(DeltaEncoder, apply_delta), (DeltaEncoderV1, apply_delta_v1)])
@pytest.mark.parametrize("dtype", [np.bool_, np.int8, np.float16, np.float32, np.float64])
@pytest.mark.parametrize("shape", [(), (0,), (63,), (64,), (1001,), (333, 2), (7, 5, 3)])
def test_delta_restores_the_bits_of_any_array(encoder_class, apply, dtype, shape: tuple[int, ...]) -> None:
    generator = np.random.default_rng(0)
    state = {"array": np.zeros(shape, dtype, order="F")}
    encoder, restored = encoder_class(state), copy_state(state)
    for changed_share in (0, 0.01, 0.5, 1):
        values = generator.integers(0, 100, shape).astype(dtype)
        np.copyto(state["array"], values, where=generator.random(shape) < changed_share)
        apply(restored, encoder.encode_delta(state))
        assert compute_weights_digest(restored) == compute_weights_digest(state)


def test_delta_compares_bits_and_not_values() -> None:
    state, changed_state = ({"array": np.array([zero, np.nan, 1.0], np.float32)} for zero in (0.0, -0.0))
    apply_delta(state, DeltaEncoder(state).encode_delta(changed_state))
    assert state["array"].tobytes() == changed_state["array"].tobytes()


@pytest.mark.parametrize("changed_count", [0, 5, 900])
def test_delta_holds_the_marked_rows_of_sparse_arrays_of_any_width(changed_count: int) -> None:
    state = {f"array{width}": np.zeros((1000, width), np.uint8) for width in (1, 3, 4, 12, 8, 24)}
    restored, changed_rows = copy_state(state), np.zeros(16, np.uint64)
    encoder, generator = DeltaEncoder(state, tuple(state), changed_rows), np.random.default_rng(0)
    for row in generator.choice(1000, changed_count, replace=False).tolist():
        changed_rows[row // 64] |= np.uint64(1 << row % 64)
        for array in state.values():
            array[row] = generator.integers(0, 256, array.shape[1])
    apply_delta(restored, encoder.encode_delta(state))
    assert compute_weights_digest(restored) == compute_weights_digest(state)


@pytest.mark.parametrize(
    "model", list(filter(is_incremental, map(load_model, SPECIFICATIONS))), ids=lambda model: type(model).__name__
)
def test_incremental_model_skips_the_gaps_and_marks_every_row_that_it_writes(model) -> None:
    texts, labels = (
        [create_record(f"u{row}", 0)["text"] for row in range(300)],
        (np.arange(300) % 3 == 0).astype(np.int8),
    )
    state, restored, expected_state = (model.create_state() for _ in range(3))
    encoder = DeltaEncoder(state, model.sparse_array_names, create_row_bitmap(model, state))
    for ranges in ([[1, 2], [3, 200]], [[200, 250], [260, 299]]):
        model.train_ranges(state, pack_texts(texts), labels, np.array(ranges), encoder.changed_rows)
        apply_delta(restored, encoder.encode_delta(state))
    rows = [1, *range(3, 250), *range(260, 299)]
    model.train_slice(expected_state, pack_texts([texts[row] for row in rows]), labels[rows])
    assert compute_weights_digest(restored) == compute_weights_digest(state) == compute_weights_digest(expected_state)


def test_rows_that_are_all_marked_are_compared_with_the_previous_checkpoint() -> None:
    state = {"dense": np.zeros(3), "rows": np.zeros(4096, np.int32), "narrow": np.zeros(4096, np.uint8)}
    restored, changed_rows, generator = copy_state(state), np.zeros(64, np.uint64), np.random.default_rng(0)
    encoder, sizes = DeltaEncoder(state, ("rows", "narrow"), changed_rows), []
    # None stands for a slice that marks only the row that it writes.
    for changed_count in [1000, 1001, 0, 4096, None, 1, 1, *[500] * 9]:
        rows = generator.choice(4096, changed_count, replace=False) if changed_count is not None else [0]
        for array in (state["rows"], state["narrow"]):
            array[rows] += 1
        state["dense"] += 1
        changed_rows[: 1 if changed_count is None else 64] = 1 if changed_count is None else 2**64 - 1
        if (delta := encoder.encode_smaller_delta(state)) is None:
            restored = copy_state(state)
        else:
            apply_delta(restored, delta)
        sizes.append(delta and len(delta))
        assert compute_weights_digest(restored) == compute_weights_digest(state)
    assert [position for position, size in enumerate(sizes) if size is None] == [0, 5, 14]
    assert sizes[1] < state["rows"].nbytes / 2


def test_full_checkpoint_bounds_a_load_and_its_loss_falls_back_to_earlier_deltas(monkeypatch) -> None:
    monkeypatch.setattr(checkpoint_packs, "MIN_BLOCK_BYTES", 0)
    records = [create_record(f"u{slice_offset}", slice_offset) for slice_offset in range(60)]
    shard = InMemoryShard()
    shard.ingest(records)
    shard.train()
    checkpoints = shard.read_manifest().checkpoints
    (full_position,) = [position for position, entry in enumerate(checkpoints) if entry.is_full]
    shard.train()
    assert shard.objects.read_ranges == [
        (entry.reference, entry.pack_range.block) for entry in checkpoints[full_position:]
    ]
    reference, block = shard.objects.read_ranges[0]
    shard.objects.data[reference.key] = shard.objects.data[reference.key][: block.offset]
    report = shard.train()
    assert report.trained_slice_count == 60 - full_position
    assert report.model.weights_digest == compute_expected_digest(records)
