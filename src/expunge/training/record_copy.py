"""The copy job: it writes a shard's remaining records as batches for the shards of other ensembles."""

from collections.abc import Iterable, Iterator

import pyarrow as pa

from expunge.catalog import get_layouts
from expunge.data.batches import encode_batch
from expunge.formats import BATCH_GROUP, BatchObject, create_object_key
from expunge.protocol import CopiedBatch, FinishCopy
from expunge.training.context import JobContext
from expunge.training.shard_records import read_shard_records

# This bounds the job's memory, whatever the size of the shard.
MAX_BATCH_RECORD_BYTES = 64 * 1024**2


def copy_records(context: JobContext) -> FinishCopy:
    job, tombstones = context.job, context.tombstones
    tables = read_shard_records(job.snapshot, context.objects, tombstones, context.specification.ensemble)
    batches = []
    for number, table in enumerate(_group_tables(tables)):
        context.check_cancellation()
        # The reader has removed the erased records, so sequence 0 saves matching them again.
        batch = encode_batch(table, get_layouts(job.copy_targets), tombstones.key, tombstones, erasure_sequence=0)
        key = create_object_key(BATCH_GROUP, job.attempt_id, f"copy-{number}")
        reference = context.objects.start_put(key, batch.data).result()
        batch_object = BatchObject(reference, batch.index_size, batch.index_digest)
        batches.append(CopiedBatch(batch_object, batch.shard_indexes, batch.routes))
    return FinishCopy(job.attempt_id, batches)


def _group_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    group, byte_count = [], 0
    for table in tables:
        group.append(table)
        byte_count += table.nbytes
        if byte_count >= MAX_BATCH_RECORD_BYTES:
            yield pa.concat_tables(group)
            group, byte_count = [], 0
    if group:
        yield pa.concat_tables(group)
