"""The train and rewrite jobs. Each runs in one worker thread and returns its report for the leader."""

import logging
import time
from collections.abc import Sequence

import msgspec

from expunge.errors import ExpungeError, InvalidInputError
from expunge.formats import CheckpointEntry, ModelReference, ShardManifest
from expunge.models.base import State
from expunge.models.checksums import compute_voter_checksum
from expunge.models.registry import describe_environment
from expunge.models.validation import find_weights_error
from expunge.models.weights import compute_weights_digest, encode_weights
from expunge.protocol import FinishAudit, FinishShardJob
from expunge.training.audit import audit_shard
from expunge.training.checkpoints import CheckpointChain
from expunge.training.context import JobContext
from expunge.training.manifests import encode_manifest, read_manifest
from expunge.training.slice_training import train_table
from expunge.training.slice_update import SliceUpdate

logger = logging.getLogger(__name__)

# From this duration of a slice on, replicating its checkpoint costs much less than recomputing it.
_DURABLE_SLICE_SECONDS = 0.25
# Below this share of a shard's records, the fixed cost of a call dominates the measured cost of a record.
_MIN_SAMPLE_SHARE = 0.01


def run_job(context: JobContext) -> FinishShardJob | FinishAudit:
    """Run `context.job`. Raises concurrent.futures.CancelledError if it is cancelled."""
    context.check_cancellation()
    if context.job.kind == "audit":
        return FinishAudit(context.job.attempt_id, audit_shard(context))
    manifest = read_manifest(context.job.snapshot, context.objects)
    if context.job.snapshot.ignores_checkpoints:
        manifest = msgspec.structs.replace(manifest, checkpoints=[])
    update = SliceUpdate(context, manifest)
    if context.job.kind == "rewrite":
        return _write_manifest(context, manifest, update, manifest.checkpoints)
    return _train_shard(context, manifest, update)


def _train_shard(context: JobContext, manifest: ShardManifest, update: SliceUpdate) -> FinishShardJob:
    snapshot, model = context.job.snapshot, context.model
    chain = CheckpointChain(context, manifest.checkpoints)
    chained_indexes = _find_stored_prefix(update, chain)
    state = chain.load_state()
    first_position = chain.position
    training_seconds = 0.0
    if first_position < len(chained_indexes):
        indexes = [index for index in update.slice_indexes if index >= chained_indexes[first_position]]
        chain.reserve_checkpoints(len(indexes))
        update.prefetch_segments(indexes)
        with context.hold_training_lock():
            training_seconds = _train_slices(context, manifest, update, chain, state, indexes, chained_indexes[-1])
        chain.start_write()
    context.announce_end()
    record_counts = update.list_record_counts()

    model_write, weights_digest, checksum = None, b"", None
    if record_counts:
        weights = model.export_weights(state)
        if error := find_weights_error(model, weights, context.specification.ensemble.feature_count):
            # A committed checkpoint may hold the invalid state, so the next attempt must not resume from one.
            _commit_checkpoints(context, manifest, "manifest-reset", [])
            raise InvalidInputError(f"the model was not published: {error}")
        model_write = context.start_put("model", encode_weights(weights, describe_environment(model)))
        weights_digest = compute_weights_digest(weights)
        checksum = compute_voter_checksum(context.specification, model, weights)
    results = context.tombstones.create_results(
        snapshot.shard_index, manifest.erasure_sequence, snapshot.erasure_sequence, update.matches, weights_digest
    )
    report = _write_manifest(context, manifest, update, chain.wait_for_entries())
    model_reference = None
    if model_write is not None:
        model_reference = ModelReference(
            model_write.result(),
            weights_digest,
            snapshot.erasure_sequence,
            snapshot.batch_number,
            report.record_count,
            checksum,
        )
    return msgspec.structs.replace(
        report,
        model=model_reference,
        results=results,
        trained_slice_count=len(record_counts) - first_position,
        full_training_seconds=_estimate_full_seconds(context, record_counts, first_position, training_seconds),
    )


def _find_stored_prefix(update: SliceUpdate, chain: CheckpointChain) -> list[int]:
    """Extend `chain` through the first slice whose key has no checkpoint. Return the indexes of the added slices."""
    chained_indexes = []
    for index in update.slice_indexes:
        if digest := update.compute_digest(index):
            chained_indexes.append(index)
            if not chain.append_key(digest):
                break
    return chained_indexes


def _train_slices(
    context: JobContext,
    manifest: ShardManifest,
    update: SliceUpdate,
    chain: CheckpointChain,
    state: State,
    indexes: list[int],
    last_chained_index: int,
) -> float:
    """Train `state` on the slices `indexes`, which follow `chain.position`. Return the time spent in the model."""
    training_seconds = 0.0
    last_commit_time = time.monotonic()
    for position, index in enumerate(indexes):
        digest = update.compute_digest(index)
        if digest is None:
            continue
        if index > last_chained_index:
            chain.append_key(digest)
        table = update.read_training_table(index)
        # Other threads perform these while the model trains without the GIL, so they do not contend with this one.
        update.prefetch_segments(indexes[position + 1 :])
        chain.start_write()
        start_time = time.monotonic()
        train_table(context.model, state, table)
        slice_seconds = time.monotonic() - start_time
        training_seconds += slice_seconds
        context.check_cancellation(wait_seconds=context.min_slice_seconds - slice_seconds)
        later_count = len(indexes) - position - 1
        context.report_progress(max(training_seconds / (position + 1), context.min_slice_seconds), later_count)
        should_commit = later_count > 0 and time.monotonic() - last_commit_time >= context.progress_interval_seconds
        is_slow = max(slice_seconds, context.min_slice_seconds) >= _DURABLE_SLICE_SECONDS
        chain.append_checkpoint(state, is_durable=should_commit or is_slow, precedes_last_slice=later_count == 1)
        if should_commit:
            _commit_checkpoints(context, manifest, f"manifest-{chain.position}", chain.wait_for_entries())
            last_commit_time = time.monotonic()
    return training_seconds


def _commit_checkpoints(
    context: JobContext, manifest: ShardManifest, name: str, checkpoints: list[CheckpointEntry]
) -> None:
    """Commit `checkpoints` with the old slices, so that a later attempt repeats the fold but not the training."""
    data = encode_manifest(msgspec.structs.replace(manifest, checkpoints=checkpoints))
    try:
        context.commit_checkpoints(context.start_put(name, data).result())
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


def _write_manifest(
    context: JobContext, manifest: ShardManifest, update: SliceUpdate, checkpoints: list[CheckpointEntry]
) -> FinishShardJob:
    slices = update.wait_for_entries()
    new_manifest = msgspec.structs.replace(
        manifest, erasure_sequence=context.job.snapshot.erasure_sequence, slices=slices, checkpoints=checkpoints
    )
    return FinishShardJob(
        attempt_id=context.job.attempt_id,
        manifest=context.start_put("manifest", encode_manifest(new_manifest)).result(),
        record_count=sum(entry.record_count for entry in slices),
        has_erased_records=any(entry.has_erased_records for entry in slices),
        slice_count=sum(entry.record_count > 0 for entry in slices),
    )
