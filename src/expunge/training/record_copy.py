"""The copy job: it writes a shard's remaining records as batches for the shards of other ensembles.

A copied record recreates its marker. The marker of an expired record has no user id that another layout could place it
by, so it goes to every shard of the other ensembles, as an inherited marker. A job without targets only reads.
"""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
from blake3 import blake3

from expunge.catalog import get_layouts, get_local_index
from expunge.data.objects.batches import EncodedBatch, encode_batch, encode_marker_batch
from expunge.data.objects.object_kinds import COPIED_BATCH_PREFIX
from expunge.data.objects.revisions import create_markers, find_highest_revisions, merge_markers
from expunge.data.records.schema import concatenate_records
from expunge.formats import BATCH_GROUP, BatchObject, ObjectReference, create_object_key
from expunge.protocol import CopiedBatch, FinishCopy
from expunge.training.context import JobContext
from expunge.training.manifests import read_manifest
from expunge.training.shard_records import ShardReader

# This bounds the job's memory, whatever the size of the shard.
MAX_BATCH_RECORD_BYTES = 64 * 1024**2


def copy_records(context: JobContext) -> FinishCopy:
    job, tombstones = context.job, context.tombstones
    manifest, ensemble = read_manifest(job.snapshot, context.objects), context.specification.ensemble
    reader = ShardReader(job.snapshot, manifest, context.objects, tombstones, ensemble, context.batch_indexes)
    layouts, batches, copied_markers = get_layouts(job.copy_targets), [], []
    for number, table in enumerate(_group_tables(reader.iterate_validated_records())):
        context.check_cancellation()
        if not layouts:
            continue
        # The reader has removed the erased records, so sequence 0 saves matching them again.
        batch = encode_batch(table, layouts, tombstones.key, tombstones, erasure_sequence=0)
        batches.append(_write_batch(context, number, batch))
        copied_markers.append(create_markers(table, tombstones.key))
    markers = merge_markers(reader.record_filter.list_runs())
    if not layouts:
        return FinishCopy(job.attempt_id, tombstones.head, [])
    markers = markers[markers["revision"] > find_highest_revisions(markers["key"], [merge_markers(copied_markers)])]
    if len(markers) and len(markers := _select_markers_to_send(context, markers)):
        markers["is_inherited"] = True
        batches.append(_write_batch(context, len(batches), encode_marker_batch(markers, layouts)))
    return FinishCopy(job.attempt_id, tombstones.head, batches)


def _select_markers_to_send(context: JobContext, markers: np.ndarray) -> np.ndarray:
    """All shards have the same inherited markers, so each sends a share of those. An erased user needs no marker."""
    snapshot, user_hashes = context.job.snapshot, markers["user_hash"].copy()
    sender_indexes = user_hashes[:, 0] % np.uint64(context.specification.ensemble.shard_count)
    is_selected = ~markers["is_inherited"] | (sender_indexes == get_local_index(snapshot.shard_index))
    matches = context.tombstones.match_records(user_hashes, None, snapshot.erasure_sequence)
    return markers.compress(is_selected & matches.create_remaining_mask(len(markers)))


def _write_batch(context: JobContext, number: int, batch: EncodedBatch) -> CopiedBatch:
    key = create_object_key(BATCH_GROUP, context.job.attempt_id, f"{COPIED_BATCH_PREFIX}{number}")
    reference = ObjectReference(key, len(batch.data), blake3(batch.data).digest())
    context.objects.start_put_group([(reference, batch.data)]).result()
    return CopiedBatch(BatchObject(reference, batch.index_size, batch.index_digest), batch.routes)


def _group_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    group, byte_count = [], 0
    for table in tables:
        group.append(table)
        byte_count += table.nbytes
        if byte_count >= MAX_BATCH_RECORD_BYTES:
            yield concatenate_records(group)
            group, byte_count = [], 0
    if group:
        yield concatenate_records(group)
