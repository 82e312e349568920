"""Training from nothing, from the raw fields of records. It reads no checkpoint and uses no stored hash."""

import time
from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.columns import get_contiguous_array
from expunge.data.placement import (
    compute_record_hashes,
    compute_shard_indexes,
    compute_slice_indexes,
    group_rows,
    order_distinct_records,
    split_into_slices,
)
from expunge.data.records import get_input_field, get_record_schema
from expunge.data.row_removal import remove_rows
from expunge.data.segments import decode_segment
from expunge.data.tombstones import compute_user_hashes
from expunge.formats import ModelReference, ShardManifest
from expunge.models.base import Weights
from expunge.models.registry import describe_environment, load_model
from expunge.models.validation import find_weights_error
from expunge.models.weights import compute_weights_digest, decode_weights, read_environment
from expunge.protocol import AuditOutcome
from expunge.training.batch_reader import read_batch_records
from expunge.training.context import JobContext
from expunge.training.manifests import read_manifest
from expunge.training.objects import read_objects
from expunge.training.slice_training import train_table


def _get_training_columns(table: pa.Table, ensemble: EnsembleConfig) -> pa.Table:
    return table.select([get_input_field(ensemble), "label"])


def train_records(table: pa.Table, specification: TrainingSpecification) -> dict[int, Weights]:
    """Return the weights of each shard that has records in the validated `table`."""
    model, ensemble, table = load_model(specification), specification.ensemble, table.combine_chunks()
    slice_indexes, record_hashes = compute_slice_indexes(table, ensemble), compute_record_hashes(table, ensemble)
    training_table = _get_training_columns(table, ensemble)
    weights = {}
    for shard_index, shard_rows in group_rows(compute_shard_indexes(table["user_id"], ensemble)):
        state = model.create_state()
        for _, rows in split_into_slices(slice_indexes[shard_rows], record_hashes.take(shard_rows, axis=0)):
            train_table(model, state, training_table.take(shard_rows[rows]))
        weights[shard_index] = model.export_weights(state)
    return weights


def audit_shard(context: JobContext) -> AuditOutcome:
    """Retrain on the records that the served model states. Both digests are empty for a shard without a model."""
    snapshot, model = context.job.snapshot, context.model
    served = snapshot.model
    if served is None:
        return AuditOutcome(b"", b"", 0, snapshot.erasure_sequence)
    served_read = context.objects.start_get(served.reference)
    manifest = read_manifest(snapshot, context.objects)
    state, record_count = model.create_state(), 0
    with context.hold_training_lock():
        start_time = time.monotonic()
        for position, (index, table) in enumerate(_iterate_stored_slices(context, manifest, served), 1):
            context.check_cancellation()
            table = _select_training_records(context, served, index, table)
            if table.num_rows:
                train_table(model, state, table)
                record_count += table.num_rows
            context.report_progress((time.monotonic() - start_time) / position, len(manifest.slices) - position)

    served_data = served_read.result()
    served_weights = decode_weights(served_data)
    served_digest = compute_weights_digest(served_weights)
    if error := find_weights_error(model, served_weights, context.specification.ensemble.feature_count):
        # The first release published such weights. They fail even if training reproduces them.
        return AuditOutcome(served_digest, b"", record_count, served.erasure_sequence, error)
    trained_environment, environment = read_environment(served_data), describe_environment(model)
    is_same_environment = trained_environment == environment
    return AuditOutcome(
        served_digest=served_digest,
        computed_digest=compute_weights_digest(model.export_weights(state)) if record_count else b"",
        record_count=record_count,
        erasure_sequence=served.erasure_sequence,
        note="" if is_same_environment else f"trained on [{trained_environment}], audited on [{environment}]",
    )


def _iterate_stored_slices(
    context: JobContext, manifest: ShardManifest, served: ModelReference
) -> Iterator[tuple[int, pa.Table]]:
    """Yield the index of each slice in ascending order, with the raw fields of its records in segments and batches."""
    snapshot, ensemble = context.job.snapshot, context.specification.ensemble
    columns = [*get_record_schema(ensemble).names, "batch_number"]
    batches = [batch for batch in snapshot.batches if batch.number <= served.batch_number]
    batch_table = read_batch_records(batches, snapshot.shard_index, context.objects, context.batch_indexes, ensemble)
    batch_rows = dict(group_rows(compute_slice_indexes(batch_table, ensemble)))
    references = {entry.index: entry.list_segments() for entry in manifest.slices}
    segments = read_objects(context.objects, [item for index in sorted(references) for item in references[index]])
    for index in sorted({*references, *batch_rows}):
        tables = [decode_segment(next(segments), columns) for _ in references.get(index, ())]
        if index in batch_rows:
            tables.append(batch_table.select(columns).take(batch_rows[index]))
        yield index, pa.concat_tables(tables).combine_chunks()


def _select_training_records(context: JobContext, served: ModelReference, index: int, table: pa.Table) -> pa.Table:
    """Return the inputs and labels that `served` must have been trained on in slice `index`, in training order.

    A record that is stored in another shard or slice than its own is left out, so a model that learned it there fails.
    """
    ensemble, tombstones = context.specification.ensemble, context.tombstones
    user_hashes = compute_user_hashes(table["user_id"], tombstones.key)
    matches = tombstones.match_records(user_hashes, table["record_id"], served.erasure_sequence)
    is_selected = matches.create_remaining_mask(table.num_rows)
    is_selected &= compute_shard_indexes(table["user_id"], ensemble) == context.job.snapshot.shard_index
    is_selected &= compute_slice_indexes(table, ensemble) == index
    is_selected &= np.asarray(get_contiguous_array(table["batch_number"])) <= served.batch_number
    record_hashes, table = compute_record_hashes(table, ensemble), _get_training_columns(table, ensemble)
    if (record_hashes[1:, 0] > record_hashes[:-1, 0]).all():
        return remove_rows(table, np.flatnonzero(~is_selected))
    rows = np.flatnonzero(is_selected)
    return table.take(rows[order_distinct_records(record_hashes.take(rows, axis=0))])
