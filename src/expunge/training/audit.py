"""Training from nothing, from the raw fields of records. It reads no checkpoint, stored hash or cached tombstone."""

import time
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from expunge.catalog import get_local_index
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.kernels.columns import get_contiguous_array
from expunge.data.objects.record_order import RecordKeys
from expunge.data.objects.revisions import LOCAL_KEY, collect_markers, create_superseded_mask, remove_superseded_records
from expunge.data.objects.segments import open_segment
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.extra_fields import concatenate_tables, select_columns
from expunge.data.records.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    create_expired_mask,
    group_rows,
    split_into_slices,
)
from expunge.data.records.schema import get_input_field, get_record_schema
from expunge.formats import ModelReference
from expunge.models.arrow_inputs import get_training_records
from expunge.models.base import Model, Weights
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest, decode_weights, read_environment
from expunge.protocol import AuditOutcome
from expunge.training.context import JobContext
from expunge.training.manifests import read_manifest
from expunge.training.objects import read_objects
from expunge.training.shard_records import RecordRange, ShardReader
from expunge.training.slice_training import SlicePart, group_slices, split_slices, train_table


def _get_training_columns(table: pa.Table, ensemble: EnsembleConfig) -> pa.Table:
    return select_columns(table, [get_input_field(ensemble), "label"])


def train_records(
    table: pa.Table, specification: TrainingSpecification, model: Model | None = None
) -> dict[int, Weights]:
    """Return the weights of each shard that has records in the validated `table`."""
    if "revision" in table.schema.names:
        table = remove_superseded_records(table, collect_markers([table]))
    model = load_model(specification) if model is None else model
    ensemble, table = specification.ensemble, table.combine_chunks()
    slice_indexes, record_hashes = compute_slice_indexes(table, ensemble), compute_record_hashes(table, ensemble)
    training_table = _get_training_columns(table, ensemble)
    weights = {}
    for shard_index, shard_rows in group_rows(compute_shard_indexes(table["user_id"], ensemble)):
        state = model.create_state()
        for _, rows in split_into_slices(slice_indexes[shard_rows], record_hashes.take(shard_rows, axis=0)):
            train_table(model, state, training_table.take(shard_rows[rows]), ensemble)
        weights[shard_index] = model.export_weights(state)
    return weights


def audit_shard(context: JobContext) -> AuditOutcome:
    """Retrain on the records that the served model states. Both digests are empty for a shard without a model."""
    snapshot = context.job.snapshot
    served = snapshot.model
    if served is None:
        return AuditOutcome(b"", b"", 0, snapshot.erasure_sequence)
    served_read = context.objects.start_get(served.reference)
    manifest = read_manifest(snapshot, context.objects)
    snapshot = replace(snapshot, batches=[batch for batch in snapshot.batches if batch.number <= served.batch_number])
    ensemble = context.specification.ensemble
    reader = ShardReader(snapshot, manifest, context.objects, context.tombstones, ensemble, context.batch_indexes)
    markers = collect_markers(_iterate_revised_records(context, served, manifest))

    def iterate_parts() -> Iterator[SlicePart]:
        start_time = time.monotonic()
        for record_range in reader.iterate_ranges(reader.positions):
            context.check_cancellation()
            yield from _select_training_records(context, served, record_range, markers)
            read_count = record_range.position + 1
            context.report_progress((time.monotonic() - start_time) / read_count * (len(reader.positions) - read_count))

    with context.open_state() as state:
        with context.hold_training_lock():
            record_count = sum(state.train_parts(parts) for _, parts in group_slices(iterate_parts()))
        served_data = served_read.result()
        served_digest = compute_weights_digest(decode_weights(served_data))
        if error := state.find_model_error(served_data):
            # The first release published such weights. They fail even if training reproduces them.
            return AuditOutcome(served_digest, b"", record_count, served.erasure_sequence, error)
        computed_digest = state.compute_weights_digest() if record_count else b""
        state.verify_model()
    trained_environment, environment = read_environment(served_data), state.environment
    is_same_environment = trained_environment == environment
    return AuditOutcome(
        served_digest=served_digest,
        computed_digest=computed_digest,
        record_count=record_count,
        erasure_sequence=served.erasure_sequence,
        note="" if is_same_environment else f"trained on [{trained_environment}], audited on [{environment}]",
    )


def _iterate_revised_records(
    context: JobContext, served: ModelReference, manifest: ShardManifest
) -> Iterator[pa.Table]:
    """Yield the ids and revisions that had arrived when `served` was trained. A correction may lie in any segment."""
    for data in read_objects(context.objects, manifest.list_segments() if manifest.marker_runs else []):
        context.check_cancellation()
        if (segment := open_segment(data)).has_revisions:
            table = segment.read_table(["user_id", "record_id", "revision", "batch_number"])
            yield table.filter(np.asarray(table["batch_number"]) <= served.batch_number)


def _select_training_records(
    context: JobContext, served: ModelReference, record_range: RecordRange, markers: np.ndarray
) -> list[SlicePart]:
    """Return the records of `record_range` that `served` must have been trained on, in training order.

    A record that is stored in another shard, slice or range than its own is left out, so a model that learned it there
    fails.
    """
    ensemble, key = context.specification.ensemble, context.tombstones.key
    columns = [*get_record_schema(ensemble).names, "batch_number", "revision"]
    tables = [segment.read_table(columns) for segment in record_range.segments]
    if record_range.batch_records is not None:
        tables.append(select_columns(record_range.batch_records, [*columns, "slice_index"]))
    if not tables:
        return []
    table = concatenate_tables(tables).combine_chunks()
    keys = RecordKeys(compute_slice_indexes(table, ensemble).astype(np.int64), compute_record_hashes(table, ensemble))
    is_selected = ~context.audit_tombstones.create_erased_mask(table, key, served.erasure_sequence)
    is_selected &= compute_shard_indexes(table["user_id"], ensemble) == get_local_index(
        context.job.snapshot.shard_index
    )
    is_selected &= keys.slice_indexes == np.asarray(get_contiguous_array(table["slice_index"]))
    is_selected &= keys.create_range_mask(record_range.start, record_range.end)
    is_selected &= np.asarray(get_contiguous_array(table["batch_number"])) <= served.batch_number
    is_selected &= ~create_superseded_mask(table, [markers], LOCAL_KEY)
    is_selected &= ~create_expired_mask(table, context.job.snapshot.cutoff_day)
    table = _get_training_columns(table, ensemble)
    if keys.is_strictly_ascending():
        skipped_rows = np.flatnonzero(~is_selected)
    else:
        rows = np.flatnonzero(is_selected)
        rows = rows[keys.take_rows(rows).order_distinct_rows()]
        table, keys, skipped_rows = table.take(rows), keys.take_rows(rows), rows[:0]
    return split_slices(*get_training_records(table, ensemble), *keys.list_slices(), skipped_rows)
