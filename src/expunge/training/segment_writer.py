"""Builds the partitions of a new manifest in training order, from kept partitions and from records.

Consecutive small slices share a segment and a large slice has several, so neither the number of a shard's files nor the
memory of a job depends on the size of its slices.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.objects.checksums import compute_checksum
from expunge.data.objects.cleared_ranges import ObjectPatch, clear_ranges
from expunge.data.objects.record_order import MIN_KEY, RecordKey, RecordKeys, get_record_keys
from expunge.data.objects.segments import RowSegmentReader, SegmentReader, describe_user_filter, encode_segment
from expunge.data.objects.shard_manifest import Partition, Segment
from expunge.data.records.extra_fields import concatenate_tables
from expunge.training.durable_writes import DurableWrites

# A purge reads and verifies a whole segment for one erased record, and every job has a fixed cost for each segment.
MAX_SHARED_BYTES = 1024**2
MAX_SEGMENT_BYTES = 4 * 1024**2
# What a row adds to its input. Its hash alone takes half of this, so an estimate is at most twice the segment's size.
_ROW_OVERHEAD_BYTES = 32
# A smaller segment costs less to write again than to clear.
MIN_CLEARED_SEGMENT_BYTES = 64 * 1024
# Every job reads the cleared rows too, so a segment is written again once they exceed this share of its rows' bytes.
MAX_CLEARED_SHARE = 0.25


class SegmentPurge(NamedTuple):
    """Removes rows from `entry` by clearing `ranges` of `data`."""

    entry: Segment
    data: np.ndarray
    ranges: bytes
    # These describe the remaining rows.
    row_count: int
    first_rows: list[int]


def plan_purge(entry: Segment, reader: SegmentReader, rows: np.ndarray) -> SegmentPurge | None:
    """Return None if the segment must be written again in order to remove the ascending `rows`."""
    if not isinstance(reader, RowSegmentReader) or entry.reference.size < MIN_CLEARED_SEGMENT_BYTES:
        return None
    ranges, remaining_bytes = reader.list_cleared_ranges(rows)
    bounds = np.array([*entry.first_rows, reader.row_count])
    bounds -= rows.searchsorted(bounds)
    # A partition's range depends on its slices, so each must keep a row.
    if remaining_bytes < (1 - MAX_CLEARED_SHARE) * reader.count_row_bytes() or not np.diff(bounds).all():
        return None
    if reader.retains_values(rows):
        return None
    return SegmentPurge(entry, reader.data, ranges, int(bounds[-1]), bounds[:-1].tolist())


def may_retain_values(partition: Partition, readers: Sequence[SegmentReader]) -> bool:
    """Return whether a purge of release 0.8.0 may have left a value of an erased record in `partition`.

    `readers` read its segments. That release also cleared rows on file systems that keep the old blocks allocated.
    """
    return partition.start_hash_word not in (0, int(readers[0].get_record_hashes()[0, 0])) or any(
        isinstance(reader, RowSegmentReader) and reader.has_cleared_rows for reader in readers
    )


def find_mergeable_partitions(partitions: Sequence[Partition]) -> set[int]:
    """Return the positions of the partitions that would share a segment with a neighbor if they were written again."""
    positions: set[int] = set()
    for position, (first, second) in enumerate(itertools.pairwise(partitions)):
        if first.base.reference.size + second.base.reference.size <= MAX_SHARED_BYTES // 2:
            positions.update((position, position + 1))
    return positions


def _estimate_row_offsets(table: pa.Table) -> np.ndarray:
    """Return the approximate stored size of the first `i` rows, for each `i` through the row count."""
    if "text" not in table.column_names:
        return np.arange(table.num_rows + 1) * int(4 * table["features"].type.list_size + _ROW_OVERHEAD_BYTES)
    sizes = pc.binary_length(table["text"]).to_numpy() + _ROW_OVERHEAD_BYTES
    if "features" in table.column_names:
        sizes += 4 * pc.list_value_length(table["features"]).fill_null(0).to_numpy()
    return np.concatenate([[0], np.cumsum(sizes)])


class SegmentWriter:
    def __init__(self, writes: DurableWrites) -> None:
        self._writes = writes
        self._partitions: list[Partition] = []
        self._segment_numbers = itertools.count()
        # The records that later ones may join in a segment, and the key at which their range starts.
        self._unwritten: pa.Table | None = None
        self._unwritten_start = MIN_KEY

    def add_partition(self, partition: Partition) -> None:
        self.finish().append(partition)

    def add_records(self, table: pa.Table, start: RecordKey) -> None:
        """Add all records of a range from `start` on. `table` has the segment schema and `slice_index`."""
        if table.num_rows == 0:
            return
        if self._unwritten is not None:
            table, start = concatenate_tables([self._unwritten, table]), self._unwritten_start
        keys, offsets, first_row = get_record_keys(table), _estimate_row_offsets(table), 0
        for key in self._list_split_keys(keys, offsets):
            if (end_row := keys.find_row(key)) > first_row:
                self._write_partition(table.slice(first_row, end_row - first_row), start)
                first_row, start = end_row, key
        self._unwritten, self._unwritten_start = table.slice(first_row), start
        if offsets[-1] - offsets[first_row] > MAX_SHARED_BYTES // 2:
            self.finish()  # Later records would seldom fit, and trying them costs a copy.

    def write_segment(self, table: pa.Table) -> Segment:
        table = table.combine_chunks()
        data, user_filter = encode_segment(table.drop_columns("slice_index"))
        reference = self._writes.add_object(f"segment-{next(self._segment_numbers)}", data)
        return Segment(
            reference, user_filter, table.num_rows, *get_record_keys(table).list_slices(), compute_checksum([data])
        )

    def write_purged_segment(self, purge: SegmentPurge) -> Segment:
        entry, data = purge.entry, purge.data.copy().data
        clear_ranges(data, purge.ranges)
        patch = ObjectPatch(entry.reference.key, purge.ranges)
        reference = self._writes.add_object(f"segment-{next(self._segment_numbers)}", data, patch=patch)
        user_filter = describe_user_filter(data, entry.user_filter.offset, entry.user_filter.size)
        return Segment(
            reference, user_filter, purge.row_count, entry.slice_indexes, purge.first_rows, compute_checksum([data])
        )

    def finish(self) -> list[Partition]:
        if self._unwritten is not None:
            self._write_partition(self._unwritten, self._unwritten_start)
            self._unwritten = None
        return self._partitions

    def _write_partition(self, table: pa.Table, start: RecordKey) -> None:
        base = self.write_segment(table)
        # P8: `start` may be the key of an erased record.
        first_key = get_record_keys(table.slice(0, 1)).get_key(0)
        continues_slice = start.hash_word != 0 and start.slice_index == first_key.slice_index
        self._partitions.append(Partition(base, start_hash_word=first_key.hash_word if continues_slice else 0))

    def _list_split_keys(self, keys: RecordKeys, offsets: np.ndarray) -> list[RecordKey]:
        """Return the keys at which segments start, in ascending order."""
        slice_indexes, first_rows = keys.list_slices()
        slice_offsets = itertools.pairwise(offsets[[*first_rows, -1]].tolist())
        split_keys, segment_offset = [], 0
        for index, (offset, end_offset) in zip(slice_indexes, slice_offsets, strict=True):
            if end_offset - segment_offset > MAX_SHARED_BYTES:
                split_keys.append(RecordKey(index, 0))
                segment_offset = offset
            segment_count = -(-(end_offset - offset) // MAX_SEGMENT_BYTES)
            for number in range(1, segment_count):
                split_offset = offset + (end_offset - offset) * number // segment_count
                split_keys.append(keys.get_key(int(offsets.searchsorted(split_offset, "right")) - 1))
        return split_keys


class CanonicalSegmentWriter:
    """Writes segments that depend only on the records, and not on the ranges in which `add_records` gets them."""

    def __init__(self, writer: SegmentWriter) -> None:
        self._writer = writer
        # The last records, which later ones may join, and the key at which their range starts.
        self._unwritten: tuple[pa.Table, RecordKey] | None = None

    def add_records(self, table: pa.Table) -> None:
        """Pass each slice on by itself, in parts of at most MAX_SEGMENT_BYTES. `table` follows the earlier tables."""
        if table.num_rows == 0:
            return
        earlier, start = self._unwritten or (table.slice(0, 0), MIN_KEY)
        table = concatenate_tables([earlier, table])
        keys, offsets, first_row = get_record_keys(table), _estimate_row_offsets(table), 0
        while True:
            end = RecordKey(keys.get_key(first_row).slice_index + 1, 0)
            size_limit_row = int(offsets.searchsorted(offsets[first_row] + MAX_SEGMENT_BYTES, "right")) - 1
            if size_limit_row < table.num_rows and keys.get_key(size_limit_row) > keys.get_key(first_row):
                end = min(end, keys.get_key(size_limit_row))
            if (end_row := keys.find_row(end)) == table.num_rows:
                break
            self._writer.add_records(table.slice(first_row, end_row - first_row), start)
            first_row, start = end_row, end
        self._unwritten = table.slice(first_row), start

    def flush_records(self) -> None:
        if self._unwritten:
            self._writer.add_records(*self._unwritten)
            self._unwritten = None
