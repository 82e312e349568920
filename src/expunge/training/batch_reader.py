"""Reads one shard's records from the batches that are not yet compacted into its segments."""

import math
import threading
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.objects.batches import (
    MARKER_RANGE_INDEX,
    PLAIN_VERSION,
    REVISION_VERSION,
    decode_shard_range,
    find_shard_range,
    get_batch_schema,
    read_batch_version,
)
from expunge.data.objects.revisions import decode_markers
from expunge.data.objects.segments import get_segment_schema
from expunge.data.records.extra_fields import append_extra_columns
from expunge.data.records.schema import concatenate_records, get_revisions
from expunge.formats import Batch, ByteRange
from expunge.training.objects import ObjectAccess, read_ranges

_MAX_CACHED_BYTES = 64 * 1024**2
_MAX_CACHED_INDEXES = 8192


class BatchIndexCache:
    """Recently fetched batch indexes by digest. Many shards' jobs read the same batches. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._indexes: OrderedDict[bytes, bytes] = OrderedDict()
        self._byte_count = 0

    def read_indexes(self, batches: Sequence[Batch], objects: ObjectAccess) -> list[bytes]:
        """Return the index of each batch, fetching those that are not cached."""
        digests = [batch.object.index_digest for batch in batches]
        with self._lock:
            indexes = {digest: self._indexes[digest] for digest in digests if digest in self._indexes}
        missing = [batch.object for batch in batches if batch.object.index_digest not in indexes]
        ranges = [(item.reference, ByteRange(0, item.index_size, item.index_digest)) for item in missing]
        for item, data in zip(missing, read_ranges(objects, ranges), strict=True):
            indexes[item.index_digest] = bytes(data)
        self._keep_indexes(indexes)
        return [indexes[digest] for digest in digests]

    def _keep_indexes(self, indexes: dict[bytes, bytes]) -> None:
        """`indexes` stay even beyond the limits, because the next shard's job would fetch all of them again."""
        with self._lock:
            for digest, index in indexes.items():
                self._byte_count += len(index) - len(self._indexes.pop(digest, b""))
                self._indexes[digest] = index
            while len(self._indexes) > len(indexes) > 0 and (
                self._byte_count > _MAX_CACHED_BYTES or len(self._indexes) > _MAX_CACHED_INDEXES
            ):
                self._byte_count -= len(self._indexes.popitem(last=False)[1])


class _BatchPart(NamedTuple):
    batch: Batch
    shard_range: ByteRange
    format_version: int


def read_batch_markers(batches: Sequence[Batch], objects: ObjectAccess, cache: BatchIndexCache) -> list[np.ndarray]:
    """Return the contents of the marker batches among `batches`."""
    ranges = [
        (batch.object.reference, marker_range)
        for batch, index in zip(batches, cache.read_indexes(batches, objects), strict=True)
        if read_batch_version(index) == REVISION_VERSION
        and (marker_range := find_shard_range(index, MARKER_RANGE_INDEX))
    ]
    return [decode_markers(data) for data in read_ranges(objects, ranges)]


def read_batch_records(
    batches: Sequence[Batch], shard_index: int, objects: ObjectAccess, cache: BatchIndexCache, ensemble: EnsembleConfig
) -> pa.Table:
    """Return the shard's records of `batches` by ascending batch number, with the segment schema and extra columns."""
    (table,) = iterate_batch_records(batches, shard_index, objects, cache, ensemble, math.inf)
    return table


def iterate_batch_records(
    batches: Sequence[Batch],
    shard_index: int,
    objects: ObjectAccess,
    cache: BatchIndexCache,
    ensemble: EnsembleConfig,
    max_bytes: float,
) -> Iterator[pa.Table]:
    """Yield the same records as one or more tables. A table exceeds `max_bytes` by less than one batch."""
    batches = sorted(batches, key=lambda batch: batch.number)
    parts: list[_BatchPart] = []
    byte_count = 0
    for batch, index in zip(batches, cache.read_indexes(batches, objects), strict=True):
        if shard_range := find_shard_range(index, shard_index):
            if byte_count >= max_bytes:
                yield _read_table(parts, objects, ensemble)
                parts, byte_count = [], 0
            parts.append(_BatchPart(batch, shard_range, read_batch_version(index)))
            byte_count += shard_range.size
    yield _read_table(parts, objects, ensemble)


def _read_table(parts: list[_BatchPart], objects: ObjectAccess, ensemble: EnsembleConfig) -> pa.Table:
    reads = read_ranges(objects, [(part.batch.object.reference, part.shard_range) for part in parts])
    records = [decode_shard_range(data, ensemble, part.format_version) for part, data in zip(parts, reads, strict=True)]
    versions = {part.format_version for part in parts}
    if len(versions) > 1:
        table = concatenate_records(pa.table(item) for item in records).combine_chunks()
    else:
        schema = get_batch_schema(ensemble, max(versions, default=PLAIN_VERSION))
        table = pa.Table.from_batches(records, schema).combine_chunks()
    batch_numbers = np.repeat(np.array([part.batch.number for part in parts], np.int64), list(map(len, records)))
    columns = [
        *table.columns[: len(get_batch_schema(ensemble))],
        pa.array(batch_numbers),
        pa.array(get_revisions(table)),
    ]
    return append_extra_columns(pa.Table.from_arrays(columns, schema=get_segment_schema(ensemble)), table)
