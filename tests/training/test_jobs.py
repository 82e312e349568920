import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.objects.checksums import compute_checksum
from expunge.data.objects.segments import decode_segment, encode_segment, get_segment_schema
from expunge.data.objects.shard_manifest import Partition, ShardManifest
from expunge.errors import DiskFullError, ObjectUnavailableError, UnavailableError
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights
from expunge.training.compilation import compile_kernels
from expunge.training.jobs import run_job
from expunge.training.manifests import encode_manifest
from expunge.training.shard_copy import ShardCopier
from tests.support.in_memory_shard import (
    ONE_SHARD,
    InMemoryObjects,
    InMemoryShard,
    Record,
    compute_expected_digest,
    create_record,
)


def list_segment_keys(shard: InMemoryShard) -> list[str]:
    return [partition.base.reference.key for partition in shard.read_manifest().partitions]


def replace_first_segment(
    shard: InMemoryShard, manifest: ShardManifest, change: Callable[[pa.Table], pa.Table]
) -> None:
    base = manifest.partitions[0].base
    table = decode_segment(shard.objects.get(base.reference), get_segment_schema(ONE_SHARD.ensemble).names)
    data, user_filter = encode_segment(change(table))
    reference = shard.objects.put("shard-0/99-segment", data)
    base = msgspec.structs.replace(
        base, reference=reference, user_filter=user_filter, checksum=compute_checksum([data])
    )
    manifest.partitions[0] = Partition(base)


def list_read_segment_keys(shard: InMemoryShard) -> list[str]:
    return [key for key in shard.objects.read_keys if "segment" in key]


@pytest.mark.usefixtures("unshared_segments")
def test_erasure_reads_each_replayed_segment_once_and_writes_none(shard) -> None:
    segment_keys = list_segment_keys(shard)
    shard.erase(erasure=["s3-u1"])
    report = shard.train()
    assert list_read_segment_keys(shard) == segment_keys[3:]
    assert list_segment_keys(shard) == segment_keys
    assert (report.record_count, report.has_erased_records) == (118, True)


def test_erasure_that_matches_nothing_reads_no_segment_and_still_writes_a_model(shard) -> None:
    old_model = shard.model
    shard.erase(erasure=["unknown"])
    report = shard.train()
    assert list_read_segment_keys(shard) == []
    assert (report.model.weights_digest, report.model.erasure_sequence) == (old_model.weights_digest, 1)
    assert report.model.reference.key != old_model.reference.key
    assert [(result.matched_records, result.unmatched_count) for result in report.results] == [(0, 1)]


def read_batch_numbers(shard: InMemoryShard) -> list[list[int]]:
    """Return the sorted batch numbers of each segment of the last slice."""
    segments = shard.read_manifest().partitions[-1].list_segments()
    tables = [decode_segment(shard.objects.get(segment.reference), ["batch_number"]) for segment in segments]
    return [sorted(table["batch_number"].to_pylist()) for table in tables]


@pytest.mark.usefixtures("unshared_segments")
def test_compaction_rewrites_only_slices_that_gain_records_and_keeps_the_lowest_batch_number(shard, records) -> None:
    old_keys = list_segment_keys(shard)
    shard.ingest([*records, create_record("new", 5)])
    shard.ingest([create_record("new", 5)])
    assert shard.train().trained_slice_count == 1
    assert [old == new for old, new in zip(old_keys, list_segment_keys(shard), strict=True)] == [True] * 5 + [False]
    assert read_batch_numbers(shard) == [[1] * 20 + [2]]


@pytest.mark.usefixtures("unshared_segments")
def test_few_new_records_go_to_a_delta_segment_until_it_is_large(shard, records) -> None:
    old_keys, new_records = list_segment_keys(shard), [create_record(f"new{index}", 5) for index in range(8)]
    for batch in (new_records[:2], [records[-1], *new_records[1:3]]):
        shard.ingest(batch)
        shard.train()
        shard.sweep()
    assert (list_segment_keys(shard), read_batch_numbers(shard)) == (old_keys, [[1] * 20, [2, 2, 3]])
    assert shard.audit().computed_digest == shard.model.weights_digest
    assert shard.model.weights_digest == compute_expected_digest(records + new_records[:3])
    shard.ingest(new_records[3:])
    assert shard.train().model.weights_digest == compute_expected_digest(records + new_records)
    assert read_batch_numbers(shard) == [[1] * 20 + [2, 2, 3] + [4] * 5]


def test_record_in_a_delta_segment_is_erased_and_purged(shard, records) -> None:
    kept_record = create_record("kept", 5)
    shard.ingest([create_record("erased", 5) | {"text": "erased canary"}, kept_record])
    shard.train()
    shard.erase(erasure=["erased"])
    report = shard.train()
    assert (report.has_erased_records, report.results[0].matched_records) == (True, 1)
    assert report.model.weights_digest == compute_expected_digest([*records, kept_record])
    assert not shard.rewrite().has_erased_records
    shard.sweep()
    assert b"erased canary" not in b"".join(shard.objects.data.values())


def test_copy_of_a_shard_includes_its_delta_segment(shard, records) -> None:
    shard.ingest([create_record("new", 5)])
    shard.train()
    destination = InMemoryObjects()
    copier = ShardCopier(ONE_SHARD, load_model(ONE_SHARD).version, shard.tombstones, shard.objects, destination, 99)
    shard.manifest, shard.objects = copier.copy_shard(shard.create_snapshot()).manifest, destination
    shard.erase(erasure=["s5-u9"])
    assert shard.train().model.weights_digest == compute_expected_digest([*records[:-2], create_record("new", 5)])


def test_record_counts_once_and_for_the_earliest_sequence(shard, records: list[Record]) -> None:
    shard.ingest([*records[:2], create_record("s0-u0", 4, "c")])
    shard.erase(first=[("s0-u0", "a")])
    shard.erase(second=["s0-u0", ("s0-u0", "b")], other=["s1-u1"])
    shard.erase(third=["s0-u0"])
    results = {
        result.erasure_id: (result.matched_records, sorted(np.frombuffer(result.match_counts, "<u4")))
        for result in shard.train().results
    }
    assert results == {"first": (1, [1]), "second": (2, [1, 2]), "other": (2, [2]), "third": (0, [0])}


@pytest.mark.usefixtures("unshared_segments")
def test_rewrite_removes_erased_bytes_and_empty_slices_and_keeps_the_checkpoints(shard) -> None:
    shard.ingest([create_record("a", 1) | {"text": "erased canary"}, create_record("b", 1) | {"text": "kept canary"}])
    shard.train()
    shard.erase(erasure=["a", *(f"s4-u{user}" for user in range(10))])
    assert shard.train().slice_count == 5
    old_manifest = shard.read_manifest()
    assert len(old_manifest.partitions) == 6
    assert not shard.rewrite().has_erased_records
    shard.sweep()
    stored_bytes = b"".join(shard.objects.data.values())
    assert (b"erased canary" in stored_bytes, b"kept canary" in stored_bytes) == (False, True)
    assert (len(shard.read_manifest().partitions), shard.read_manifest().checkpoints) == (5, old_manifest.checkpoints)
    assert shard.train().trained_slice_count == 0


def test_shard_without_remaining_records_has_no_model(shard, records: list[Record]) -> None:
    shard.erase(erasure=[record["user_id"] for record in records])
    report = shard.train()
    assert (report.model, report.record_count, shard.read_manifest().checkpoints) == (None, 0, [])
    assert [(result.matched_records, result.weights_digest) for result in report.results] == [(120, b"")]


def test_failed_checkpoint_write_or_commit_does_not_fail_the_job(records: list[Record]) -> None:
    def fail_commit(manifest) -> None:
        raise UnavailableError("no leader")

    shard = InMemoryShard()
    shard.ingest(records)
    shard.objects.should_fail_write = lambda key: key.endswith(("checkpoint-2", "manifest-1"))
    report = shard.train(commit_checkpoints=fail_commit, progress_interval_seconds=0)
    assert report.model.weights_digest == compute_expected_digest(records)
    shard.erase(erasure=["s5-u0"])
    assert shard.train().model.weights_digest == compute_expected_digest(records[:100] + records[102:])


@pytest.mark.parametrize("name", ["segment", "model", "manifest"])
def test_failed_write_of_any_other_object_fails_the_job(shard, name: str) -> None:
    shard.ingest([create_record("new", 5)])
    shard.objects.should_fail_write = lambda key: name in key
    with pytest.raises(DiskFullError):
        shard.train()


def test_another_trainer_resumes_from_committed_checkpoints_after_the_loss_of_the_node(shard, records) -> None:
    def commit_and_crash(manifest) -> None:
        shard.commit_checkpoints(manifest)
        if len(shard.read_manifest().checkpoints) == 4:
            raise CancelledError

    shard.erase(erasure=["s1-u0"])
    with pytest.raises(CancelledError):
        shard.train(commit_checkpoints=commit_and_crash, progress_interval_seconds=0)
    shard.sweep()
    for entry in shard.read_manifest().checkpoints:
        if entry.reference.node:
            del shard.objects.data[entry.reference.key]
    report = shard.train()
    assert (report.trained_slice_count, report.results[0].matched_records) == (2, 2)
    assert report.model.weights_digest == compute_expected_digest(records[:20] + records[22:])


def test_pacing_sets_the_estimate_and_not_the_weights(shard, records: list[Record]) -> None:
    shard.erase(erasure=["s5-u9"])
    report = shard.train(min_slice_seconds=0.3)
    assert report.full_training_seconds >= 6 * 0.3 - 1e-9
    assert report.model.weights_digest == compute_expected_digest(records[:-2])
    assert shard.read_manifest().checkpoints[-1].reference.node == ""


def test_cancellation_interrupts_pacing_and_audits_are_not_paced(shard) -> None:
    assert shard.audit(min_slice_seconds=3600).record_count == 120
    shard.erase(erasure=["s0-u0"])
    context = shard.create_context(shard.create_job("train"), min_slice_seconds=3600)
    threading.Timer(0.1, context.cancellation.set).start()
    with ThreadPoolExecutor(1) as executor:
        assert isinstance(executor.submit(run_job, context).exception(60), CancelledError)


@pytest.mark.parametrize("feature_count", [3, 300])
def test_feature_vectors_are_compacted_erased_and_audited(feature_count: int) -> None:
    specification = TrainingSpecification(EnsembleConfig(shard_count=1, feature_count=feature_count))
    compile_kernels(specification)
    vectors = np.random.default_rng(0).normal(size=(40, feature_count)).tolist()
    records = [create_record(f"u{i}", i % 4) | {"features": vector} for i, vector in enumerate(vectors)]
    shard = InMemoryShard(specification)
    for part in (records[:30], records[20:]):
        shard.ingest(part)
        shard.train()
    shard.erase(erasure=["u39"])
    expected_digest = compute_expected_digest(records[:39], specification)
    assert shard.train().model.weights_digest == shard.audit().computed_digest == expected_digest


def test_audit_uses_what_the_model_states_and_reads_no_checkpoint(shard) -> None:
    shard.ingest([create_record("compacted", 1)])
    shard.rewrite()
    shard.ingest([create_record("uncompacted", 1)])
    shard.erase(erasure=["s0-u0"])
    shard.objects.read_keys.clear()
    outcome = shard.audit()
    assert outcome.computed_digest == outcome.served_digest == shard.model.weights_digest
    assert (outcome.record_count, outcome.erasure_sequence, outcome.note) == (120, 0, "")
    assert not any("checkpoint" in key for key in shard.objects.read_keys)


def test_audit_fails_for_a_model_that_did_not_apply_its_erasure(shard) -> None:
    shard.erase(erasure=["s0-u0"])
    shard.model = msgspec.structs.replace(shard.model, erasure_sequence=1)
    outcome = shard.audit()
    assert outcome.computed_digest != outcome.served_digest


def test_audit_hashes_the_served_object_and_notes_another_environment(shard) -> None:
    weights = {name: -array for name, array in decode_weights(shard.objects.get(shard.model.reference)).items()}
    reference = shard.objects.put("shard-0/99-model", encode_weights(weights, "library 1.0"))
    shard.model = msgspec.structs.replace(shard.model, reference=reference)
    outcome = shard.audit()
    assert outcome.served_digest != outcome.computed_digest == shard.model.weights_digest
    assert "library 1.0" in outcome.note


def test_audit_finds_an_erasure_that_a_wrong_stored_hash_hid(shard) -> None:
    def replace_user_hashes(table: pa.Table) -> pa.Table:
        wrong_hashes = pa.array([b"x" * 16] * table.num_rows, pa.binary(16))
        return table.set_column(table.schema.get_field_index("user_hash"), "user_hash", wrong_hashes)

    manifest = shard.read_manifest()
    replace_first_segment(shard, manifest, replace_user_hashes)
    shard.manifest = shard.objects.put("shard-0/99-manifest", encode_manifest(manifest))
    shard.erase(erasure=["s0-u0"])
    shard.train()
    outcome = shard.audit()
    assert outcome.computed_digest != outcome.served_digest


@pytest.mark.parametrize("defect", ["row_order", "slice_order"])
@pytest.mark.usefixtures("unshared_segments")
def test_audit_finds_records_that_were_stored_and_trained_in_a_wrong_order(shard, defect: str) -> None:
    manifest = shard.read_manifest()
    if defect == "row_order":
        replace_first_segment(shard, manifest, lambda table: table.take(np.arange(table.num_rows)[::-1]))
    else:
        bases = [partition.base for partition in manifest.partitions[:2]]
        for position in range(2):
            base = msgspec.structs.replace(bases[1 - position], slice_indexes=bases[position].slice_indexes)
            manifest.partitions[position] = Partition(base)
    manifest.checkpoints.clear()
    shard.manifest = shard.objects.put("shard-0/99-manifest", encode_manifest(manifest))
    shard.train()
    outcome = shard.audit()
    assert outcome.computed_digest != outcome.served_digest


def test_train_job_rejects_a_segment_that_does_not_match_its_checksum(shard) -> None:
    segment = shard.read_manifest().partitions[0].base
    assert len(segment.checksum) == 16
    data = bytearray(shard.objects.data[segment.reference.key])
    data[100] ^= 1
    shard.objects.data[segment.reference.key] = bytes(data)
    shard.manifest = shard.objects.put(
        "shard-0/99-manifest", encode_manifest(msgspec.structs.replace(shard.read_manifest(), checkpoints=[]))
    )
    with pytest.raises(ObjectUnavailableError):
        shard.train()
