"""Each test excludes one defect that was measured in the SISA authors' code."""

from concurrent.futures import CancelledError

import numpy as np
import pytest

from expunge.data.objects.segments import decode_segment
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest
from expunge.training import checkpoint_packs, checkpoints
from expunge.training.checkpoint_packs import read_checkpoints
from expunge.training.jobs import run_job
from expunge.training.slice_training import train_table
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, Record, compute_expected_digest, create_record


def test_runs_with_other_secrets_and_arrival_orders_give_the_same_weights(shard, records: list[Record]) -> None:
    other_shard = InMemoryShard(key=bytes(32))
    for part in (records[::-2], records[::2], records[:7]):
        other_shard.ingest(part)
    assert other_shard.train().model.weights_digest == shard.model.weights_digest


@pytest.mark.parametrize("slice_offset", range(6))
def test_checkpoint_restores_the_optimizer_state(shard, records: list[Record], slice_offset: int) -> None:
    user_id = f"s{slice_offset}-u3"
    shard.erase(erasure=[user_id])
    report = shard.train()
    assert report.trained_slice_count == 6 - slice_offset
    assert report.model.weights_digest == compute_expected_digest([r for r in records if r["user_id"] != user_id])


@pytest.mark.parametrize(
    ("damage", "expected_count"), [("truncated", 3), ("flipped", 3), ("missing", 6), ("swapped", 3)]
)
def test_damaged_checkpoint_is_recomputed_and_never_published(
    records, monkeypatch, damage: str, expected_count: int
) -> None:
    monkeypatch.setattr(checkpoint_packs, "MIN_BLOCK_BYTES", 0)
    shard = InMemoryShard()
    shard.ingest(records)
    expected_digest, data = shard.train().model.weights_digest, shard.objects.data
    entry = shard.read_manifest().checkpoints[3]
    original, offset = data.pop(entry.reference.key), entry.pack_range.block.offset
    replacements = {
        "truncated": original[: offset + entry.size - 9],
        "flipped": original[: offset + 99] + bytes([original[offset + 99] ^ 1]) + original[offset + 100 :],
        "swapped": original[:offset] + original,
    }
    if damage in replacements:
        data[entry.reference.key] = replacements[damage]
    report = shard.train()
    assert (report.trained_slice_count, report.model.weights_digest) == (expected_count, expected_digest)
    assert shard.train().trained_slice_count == 0


def test_erasure_of_the_last_records_in_training_order_changes_the_weights(shard, records: list[Record]) -> None:
    last_segment = shard.objects.get(shard.read_manifest().list_segments()[-1])
    for row in decode_segment(last_segment, ["user_id", "record_id"]).to_pylist()[:-4:-1]:
        previous_digest = shard.model.weights_digest
        shard.erase(erasure=[(row["user_id"], row["record_id"])])
        records = [record for record in records if not row.items() <= record.items()]
        assert previous_digest != shard.train().model.weights_digest == compute_expected_digest(records)


@pytest.mark.parametrize("is_pack_small", [True, False])
@pytest.mark.parametrize("is_superseded_earlier", [False, True])
def test_no_checkpoint_that_was_trained_on_an_erased_record_stays_stored(
    shard, records, monkeypatch, is_pack_small: bool, is_superseded_earlier: bool
) -> None:
    old_checkpoints = [bytes(data) for _, data in read_checkpoints(shard.objects, shard.read_manifest().checkpoints)]
    if not is_pack_small:
        monkeypatch.setattr(checkpoints, "SMALL_PACK_BYTES", 0)
    if is_superseded_earlier:
        shard.ingest([create_record("late", 2)])
        shard.train()
    shard.erase(erasure=["s2-u3"])
    # These records replace the segment, so only the pack can make the shard ask for a rewrite.
    shard.ingest([create_record(f"new{index}", 5) for index in range(len(records))])
    assert shard.train().has_erased_records != is_pack_small
    assert is_pack_small or not shard.rewrite().has_erased_records
    shard.sweep()
    stored_bytes = b"".join(shard.objects.data.values())
    assert [data in stored_bytes for data in old_checkpoints] == [True] * 2 + [False] * 4
    assert (len(shard.read_manifest().checkpoints), shard.train().trained_slice_count) == (6, 0)


def test_tainted_checkpoint_of_an_abandoned_attempt_is_not_resumed(shard, records: list[Record]) -> None:
    def commit_and_crash(manifest) -> None:
        shard.commit_checkpoints(manifest)
        raise CancelledError

    shard.ingest([create_record("late", 0)])
    options = {"commit_checkpoints": commit_and_crash, "progress_interval_seconds": 0}
    with pytest.raises(CancelledError):
        run_job(shard.create_context(shard.create_job("train"), **options))
    shard.erase(erasure=["late"])
    assert shard.train().model.weights_digest == compute_expected_digest(records)


@pytest.mark.usefixtures("unshared_segments")
def test_erased_records_are_removed_before_the_model_cuts_mini_batches(shard) -> None:
    model = load_model(ONE_SHARD)
    segments = map(shard.objects.get, shard.read_manifest().list_segments())
    state = model.create_state()
    for table in (decode_segment(data, ["user_id", "text", "label"]) for data in segments):
        train_table(model, state, table.filter(np.asarray(table["user_id"]) != "s0-u3"), ONE_SHARD.ensemble)

    class RecordingModel(type(model)):
        def train_slice(self, state, inputs, labels) -> None:
            row_counts.append(len(labels))
            super().train_slice(state, inputs, labels)

    row_counts: list[int] = []
    shard.erase(erasure=["s0-u3"])
    report = shard.train(model=RecordingModel(ONE_SHARD))
    assert row_counts == [18] + [20] * 5
    assert report.model.weights_digest == compute_weights_digest(model.export_weights(state))
