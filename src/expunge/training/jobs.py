"""The train and rewrite jobs. Each runs in one worker thread and returns its report for the leader."""

import logging
import time
from collections.abc import Sequence

from msgspec.structs import replace

from expunge.data.objects.shard_manifest import CheckpointEntry, ShardManifest
from expunge.errors import ExpungeError, InvalidInputError, InvariantError, ObjectUnavailableError
from expunge.formats import ModelReference
from expunge.migrations.model_v1 import is_model_v1, migrate_model_v1
from expunge.protocol import FinishAudit, FinishCopy, FinishShardJob
from expunge.training.audit import audit_shard
from expunge.training.checkpoint_packs import CheckpointWriter, find_stale_entries
from expunge.training.checkpoints import CheckpointChain
from expunge.training.context import JobContext
from expunge.training.durable_writes import DurableWrites
from expunge.training.manifests import count_undated_records, read_manifest
from expunge.training.record_copy import copy_records
from expunge.training.shard_update import ShardUpdate
from expunge.training.slice_training import group_slices
from expunge.training.training_state import ExportedModel, TrainingState

logger = logging.getLogger(__name__)

# From this duration of a slice on, replicating its checkpoint costs much less than recomputing it.
_DURABLE_SLICE_SECONDS = 0.25
# A state of several times this size needs a slice of as many times that duration.
_DURABLE_STATE_BYTES = 1_500_000
# Below this share of a shard's records, the fixed cost of a call dominates the measured cost of a record.
_MIN_SAMPLE_SHARE = 0.01


def compute_durable_slice_seconds(state_bytes: int) -> float:
    """Return the duration of a slice from which its checkpoint is replicated."""
    return _DURABLE_SLICE_SECONDS * max(1, state_bytes // _DURABLE_STATE_BYTES)


def run_job(context: JobContext) -> FinishShardJob | FinishAudit | FinishCopy:
    """Run `context.job`. Raises concurrent.futures.CancelledError if it is cancelled."""
    context.check_cancellation()
    if context.job.kind == "audit":
        return FinishAudit(context.job.attempt_id, context.audit_tombstones.head, audit_shard(context))
    if context.job.kind == "copy":
        return copy_records(context)
    manifest = read_manifest(context.job.snapshot, context.objects)
    if context.job.snapshot.ignores_checkpoints:
        manifest = replace(manifest, checkpoints=[])
    return _rewrite_shard(context, manifest) if context.job.kind == "rewrite" else _train_shard(context, manifest)


def _rewrite_shard(context: JobContext, manifest: ShardManifest) -> FinishShardJob:
    writes = DurableWrites(context, is_background=True)
    checkpoint_writer = CheckpointWriter(context)
    update = ShardUpdate(context, manifest, writes, keeps_obsolete_records=not context.job.snapshot.is_reset)
    # Checkpoints outside the current chain stay: an interrupted train job may have committed them.
    kept_entries = checkpoint_writer.copy_stale_entries(manifest.checkpoints)
    checkpoint_writer.migrate_entries(kept_entries)
    entries = {entry.chain_key: entry for entry in (*kept_entries, *checkpoint_writer.wait_for_entries())}
    model = _migrate_model(context, writes)
    report = _write_manifest(context, writes, replace(update.manifest, checkpoints=list(entries.values())))
    return replace(report, model=model)


def _migrate_model(context: JobContext, writes: DurableWrites) -> ModelReference | None:
    """Return None if the model is current or lost. A train job replaces a lost one, which must not stop a purge."""
    if (model := context.job.snapshot.model) is None or not is_model_v1(context, model):
        return None
    try:
        return migrate_model_v1(context, writes, model, context.objects.start_get(model.reference).result())
    except ObjectUnavailableError:
        return None


def _train_shard(context: JobContext, manifest: ShardManifest) -> FinishShardJob:
    snapshot = context.job.snapshot
    writes = DurableWrites(context)
    update = ShardUpdate(context, manifest, writes)
    # The leader restores dropped checkpoints by a retrain from nothing, so only that job waits for the disk.
    checkpoint_writer = CheckpointWriter(context, is_droppable=not snapshot.ignores_checkpoints)
    record_counts = [entry.record_count for entry in update.manifest.slices]
    with context.open_state() as state:
        chain = CheckpointChain(context, update.manifest, checkpoint_writer, state.model_version)
        chain.load_state(state)
        first_position, training_seconds = chain.position, 0.0
        if first_position < len(record_counts):
            state_bytes = state.start_checkpoints()
            with context.hold_training_lock():
                training_seconds = _train_slices(context, manifest, update, chain, state, state_bytes)
        context.announce_end()
        exported = state.export_model() if record_counts else None
        state.verify_model()
    model = None
    if exported is not None:
        model = _write_model(context, manifest, writes, exported, sum(record_counts), chain.is_durable)
    weights_digest = model.weights_digest if model else b""
    results = context.tombstones.create_results(
        snapshot.shard_index, manifest.erasure_sequence, snapshot.erasure_sequence, update.matches, weights_digest
    )
    checkpoints = chain.wait_for_entries()
    return replace(
        _write_manifest(context, writes, replace(update.manifest, checkpoints=checkpoints)),
        checkpoint_node_name=checkpoints[-2].reference.node if len(checkpoints) > 1 else "",
        has_dropped_checkpoints=checkpoint_writer.has_dropped_pack,
        model=model,
        results=results,
        trained_slice_count=len(record_counts) - first_position,
        full_training_seconds=_estimate_full_seconds(context, record_counts, first_position, training_seconds),
    )


def _train_slices(
    context: JobContext,
    manifest: ShardManifest,
    update: ShardUpdate,
    chain: CheckpointChain,
    state: TrainingState,
    state_bytes: int,
) -> float:
    """Train `state` on the slices after `chain.position`. Return the time spent on that, without the checkpoints."""
    entries = update.manifest.slices[chain.position :]
    slices = group_slices(update.iterate_parts(entries[0].index))
    training_seconds = 0.0
    durable_slice_seconds = compute_durable_slice_seconds(state_bytes)
    last_commit_time = first_start_time = time.monotonic()
    trained_record_count, total_record_count = 0, sum(entry.record_count for entry in entries)
    for trained_count, entry in enumerate(entries, 1):
        index, parts = next(slices, (entry.index, ()))
        start_time = time.monotonic()
        record_count = state.train_parts(parts)
        slice_seconds = time.monotonic() - start_time
        if (index, record_count) != (entry.index, entry.record_count):
            raise InvariantError(
                f"slice {index} has {record_count} records, expected {entry.record_count} in {entry.index}"
            )
        training_seconds += slice_seconds
        context.check_cancellation(wait_seconds=context.min_slice_seconds - slice_seconds)
        later_count = len(entries) - trained_count
        trained_record_count += record_count
        # Slices differ in size, so the estimate is by records. The elapsed time includes the checkpoints.
        seconds_per_record = (time.monotonic() - first_start_time) / trained_record_count
        remaining_seconds = seconds_per_record * (total_record_count - trained_record_count)
        context.report_progress(max(remaining_seconds, context.min_slice_seconds * later_count))
        should_commit = later_count > 0 and time.monotonic() - last_commit_time >= context.progress_interval_seconds
        is_slow = max(slice_seconds, context.min_slice_seconds) >= durable_slice_seconds
        chain.append_checkpoint(state, is_durable=should_commit or is_slow)
        if should_commit:
            state.verify_model()
            _commit_checkpoints(context, manifest, f"manifest-{chain.position}", chain.wait_for_entries())
            last_commit_time = time.monotonic()
    return training_seconds


def _write_model(
    context: JobContext,
    manifest: ShardManifest,
    writes: DurableWrites,
    exported: ExportedModel,
    record_count: int,
    is_slow: bool,
) -> ModelReference:
    """`is_slow` means that the last checkpoint was worth replicating, and so the model is worth a durable write."""
    snapshot = context.job.snapshot
    parts, weights_digest, checksum, error = exported
    if error:
        # A committed checkpoint may hold the invalid state, so the next attempt must not resume from one.
        _commit_checkpoints(context, manifest, "manifest-reset", [])
        raise InvalidInputError(f"the model was not published: {error}")
    data = memoryview(parts[0]) if len(parts) == 1 else b"".join(parts)
    return ModelReference(
        writes.add_object("model", data) if is_slow or checksum is None else writes.add_fast_model(data),
        weights_digest,
        snapshot.erasure_sequence,
        snapshot.batch_number,
        record_count,
        checksum,
    )


def _commit_checkpoints(
    context: JobContext, manifest: ShardManifest, name: str, checkpoints: list[CheckpointEntry]
) -> None:
    """Commit `checkpoints` with the old records, so that a later attempt repeats the update but not the training."""
    try:
        context.commit_checkpoints(
            DurableWrites(context).write_manifest(name, replace(manifest, checkpoints=checkpoints))
        )
    except ExpungeError as error:
        logger.warning("attempt %d continues without committing its checkpoints: %s", context.job.attempt_id, error)


def _estimate_full_seconds(
    context: JobContext, record_counts: Sequence[int], first_position: int, training_seconds: float
) -> float:
    trained_count = sum(record_counts[first_position:])
    if trained_count == 0:
        return 0
    seconds_per_record = training_seconds / trained_count
    if trained_count < _MIN_SAMPLE_SHARE * sum(record_counts):
        seconds_per_record = 0
    return sum(max(context.min_slice_seconds, seconds_per_record * count) for count in record_counts)


def _write_manifest(context: JobContext, writes: DurableWrites, manifest: ShardManifest) -> FinishShardJob:
    has_erased_records = any(partition.has_erased_records for partition in manifest.partitions)
    return FinishShardJob(
        attempt_id=context.job.attempt_id,
        ledger_head=context.tombstones.head,
        manifest=writes.write_manifest("manifest", manifest),
        record_count=sum(entry.record_count for entry in manifest.slices),
        # P8: the superseded checkpoints in a pack may have been trained on any record that is erased now.
        has_erased_records=has_erased_records or bool(find_stale_entries(manifest.checkpoints)),
        slice_count=len(manifest.slices),
        undated_count=count_undated_records(manifest),
    )
