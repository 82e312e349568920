"""Reads a shard's records in training order: its partitions merged with its batches, less the erased records.
It also leaves out the obsolete ones (`record_filter.py`).

A partition is named by its position in the manifest. A shard without partitions has one empty one, at position 0.
"""

import bisect
import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_contiguous_array, get_hashes
from expunge.data.kernels.row_removal import remove_rows
from expunge.data.objects.record_order import MAX_KEY, MIN_KEY, RecordKey, append_slice_indexes, get_record_keys
from expunge.data.objects.revisions import create_markers
from expunge.data.objects.segments import (
    SegmentReader,
    get_filter_keys,
    get_segment_schema,
    may_contain_users,
    open_segment,
)
from expunge.data.objects.shard_manifest import Partition, Segment, ShardManifest, is_dated_slice
from expunge.data.records.extra_fields import concatenate_tables, select_columns
from expunge.data.records.placement import create_expired_mask
from expunge.data.records.schema import get_record_schema, select_record_columns
from expunge.data.tombstones.index import Matches, TombstoneIndex
from expunge.formats import ObjectReference
from expunge.protocol import ShardSnapshot
from expunge.training import batch_windows
from expunge.training.batch_reader import BatchIndexCache, iterate_batch_records, read_batch_markers
from expunge.training.batch_windows import BatchWindow, collect_window
from expunge.training.manifests import read_manifest
from expunge.training.objects import Data, ObjectAccess, read_objects, read_ranges
from expunge.training.record_filter import FILTER_COLUMNS, RecordFilter

_MAX_FILTERS_PER_READ = 256


class OpenSegment(NamedTuple):
    entry: Segment
    reader: SegmentReader

    def read_table(self, columns: Sequence[str]) -> pa.Table:
        """Return `columns`, followed by `slice_index`."""
        row_counts = np.diff([*self.entry.first_rows, self.reader.row_count])
        return append_slice_indexes(self.reader.read_table(columns), np.repeat(self.entry.slice_indexes, row_counts))


class RecordRange(NamedTuple):
    """The sources of the records with keys in [`start`, `end`): one partition, or its part in one batch window."""

    position: int
    partition: Partition | None
    start: RecordKey
    end: RecordKey
    is_whole_partition: bool
    segments: list[OpenSegment]
    batch_records: pa.Table | None


class MergedRecords(NamedTuple):
    """The distinct records of a range in training order, erased ones included."""

    table: pa.Table
    matches: Matches
    # Whether a remaining record is absent from the segments, and whether an erased record is present in them.
    has_new_records: bool
    has_erased_records: bool
    # If the base segment was read with fewer than all columns: the remaining records that it lacks, with all columns.
    delta: pa.Table | None = None
    # Whether the segments hold obsolete records, which `table` lacks.
    has_obsolete_records: bool = False

    def remove_erased_records(self) -> pa.Table:
        return remove_rows(self.table, self.matches.rows)


class ShardReader:
    """Reads the records of `snapshot`, and applies exactly the tombstones through its `erasure_sequence`."""

    def __init__(
        self,
        snapshot: ShardSnapshot,
        manifest: ShardManifest,
        objects: ObjectAccess,
        tombstones: TombstoneIndex,
        ensemble: EnsembleConfig,
        batch_indexes: BatchIndexCache,
        *,
        is_train_job: bool = False,
        keeps_obsolete_records: bool = False,
    ) -> None:
        """For speed, a train job skips the tombstones that `manifest` has applied, and verifies segments by checksum.

        Whatever copies, exports or audits records matches all tombstones, and verifies digests.
        """
        self._snapshot = snapshot
        self._applied_sequence = manifest.erasure_sequence if is_train_job else 0
        self._uses_checksums = is_train_job
        self._objects = objects
        self._tombstones = tombstones
        self._ensemble = ensemble
        self._batch_indexes = batch_indexes
        self._partitions = manifest.partitions
        starts = [RecordKey(item.base.slice_indexes[0], item.start_hash_word) for item in self._partitions[1:]]
        # Partition `i` covers the keys from `bounds[i]` up to `bounds[i + 1]`. An audit relies on their order.
        self.bounds = [MIN_KEY, *itertools.accumulate(starts, max), MAX_KEY]
        self.positions = range(len(self.bounds) - 1)
        self._stored_cutoff_day = manifest.cutoff_day
        self._keeps_obsolete_records = keeps_obsolete_records
        markers: list[np.ndarray] = []
        window = self._read_first_window(markers) if snapshot.batches else BatchWindow()
        self.record_filter = RecordFilter(manifest, snapshot.cutoff_day, markers, objects, tombstones.key)
        self._window = self._filter_window(window)
        self._obsolete_positions: set[int] | None = None

    @property
    def obsolete_positions(self) -> set[int]:
        """The positions of the partitions whose segments may hold obsolete records that this reader leaves out."""
        if self._obsolete_positions is None:
            self._obsolete_positions = self._find_obsolete_positions()
        return self._obsolete_positions

    def _find_obsolete_positions(self) -> set[int]:
        positions: set[int] = set()
        if self._keeps_obsolete_records:
            return positions
        if len(users := self.record_filter.revised_users):
            positions.update(position for position, data in self._read_user_filters() if may_contain_users(data, users))
        if (cutoff_day := self.record_filter.cutoff_day) > self._stored_cutoff_day:
            for position, partition in enumerate(self._partitions):
                indexes = (index for segment in partition.list_segments() for index in segment.slice_indexes)
                if any(is_dated_slice(index) and index * self._ensemble.slice_days < cutoff_day for index in indexes):
                    positions.add(position)
        return positions

    def find_batch_partitions(self) -> Collection[int]:
        """Return the positions of the partitions for which the batches may hold records."""
        if self._window.table is None:
            return []
        if self._window.end != MAX_KEY:
            return self.positions
        keys, positions, row = self._window.keys, [], 0
        while row < len(keys.hashes):
            positions.append(bisect.bisect_right(self.bounds, keys.get_key(row)) - 1)
            row = keys.find_row(self.bounds[positions[-1] + 1])
        return positions

    def find_user_partitions(self, user_hashes: np.ndarray) -> set[int]:
        """Return the positions of the partitions that may have a record of one of `user_hashes`, or may gain one."""
        filter_keys = get_filter_keys(user_hashes)
        positions = {position for position, data in self._read_user_filters() if may_contain_users(data, filter_keys)}
        return positions.union(self.find_batch_partitions())

    def find_erased_partitions(self, after_sequence: int) -> Iterator[int]:
        """Yield, in ascending order, the partitions that may hold a record that was erased after `after_sequence`.

        Each segment's users are looked up in all those tombstones, whichever shards their ledger entries list.
        """
        sequence = self._snapshot.erasure_sequence
        if after_sequence < sequence:
            for position, data in self._read_user_filters():
                if self._tombstones.may_name_users(np.frombuffer(data, np.uint64), after_sequence, sequence):
                    yield position

    def iterate_ranges(self, positions: Collection[int]) -> Iterator[RecordRange]:
        """Yield the ranges that cover the partitions at `positions`, in training order. Call this only once."""
        partitions = {position: self._partitions[position] if self._partitions else None for position in positions}
        entries = {position: item.list_segments() if item else [] for position, item in sorted(partitions.items())}
        reads = read_objects(
            self._objects, [self._get_reference(entry) for items in entries.values() for entry in items]
        )
        for position, items in entries.items():
            segments = [OpenSegment(entry, open_segment(next(reads))) for entry in items]
            start, partition_end = partition_bounds = self.bounds[position], self.bounds[position + 1]
            while start < partition_end:
                if self._window.end <= start:
                    self._window = BatchWindow()  # This frees the previous window before the next is collected.
                    self._window = self._read_window(start)
                end = min(partition_end, self._window.end)
                is_whole, records = (start, end) == partition_bounds, self._window.select_records(start, end)
                yield RecordRange(position, partitions[position], start, end, is_whole, segments, records)
                start = end

    def iterate_remaining_records(self, positions: Collection[int], columns: Sequence[str]) -> Iterator[pa.Table]:
        """Yield `columns` of the remaining records at `positions`, as non-empty tables in training order."""
        for record_range in self.iterate_ranges(positions):
            merged = self.merge_records(record_range, columns)
            if merged.table.num_rows > len(merged.matches.rows):
                yield remove_rows(select_columns(merged.table, columns), merged.matches.rows)

    def iterate_validated_records(self) -> Iterator[pa.Table]:
        """Yield all remaining records in training order, as non-empty validated tables."""
        columns = [*get_record_schema(self._ensemble).names, "revision"]
        for table in self.iterate_remaining_records(self.positions, columns):
            yield select_record_columns(table, self._ensemble)

    def match_segment(self, record_range: RecordRange, segment_index: int = 0) -> Matches:
        segment = record_range.segments[segment_index].reader
        sequences = self._snapshot.erasure_sequence, self._find_clean_sequence(record_range)
        users = segment.read_distinct_users()
        # Record ids are read only if an erasure names a record of one of these users.
        if self._tombstones.needs_record_ids(users, *sequences):
            return self._match_table(segment.read_table(["user_hash", "record_id"]), *sequences)
        matches = self._tombstones.match_records(users, None, *sequences)
        return matches.expand_rows(len(users), segment.read_user_indexes()) if len(matches.rows) else matches

    def merge_records(self, record_range: RecordRange, columns: Sequence[str]) -> MergedRecords:
        """Return the records of `record_range` with at least `columns` and `slice_index`."""
        segments, batch_records = record_range.segments, record_range.batch_records
        if not segments:
            if batch_records is None:
                batch_records = append_slice_indexes(get_segment_schema(self._ensemble).empty_table(), np.empty(0))
            matches = self._match_table(batch_records, self._snapshot.erasure_sequence)
            return MergedRecords(batch_records, matches, batch_records.num_rows > len(matches.rows), False)
        is_one_segment = len(segments) == 1 and batch_records is None and record_range.is_whole_partition
        if is_one_segment and record_range.position not in self.obsolete_positions:
            matches = self.match_segment(record_range)
            return MergedRecords(segments[0].read_table(columns), matches, False, len(matches.rows) > 0)
        return self._merge_sources(record_range, columns)

    def _merge_sources(self, record_range: RecordRange, columns: Sequence[str]) -> MergedRecords:
        (base, *deltas), all_columns = record_range.segments, get_segment_schema(self._ensemble).names
        needed_columns = {*columns, "user_hash", "record_hash"}
        if self._tombstones.has_record_tombstones:
            needed_columns.add("record_id")
        if may_be_obsolete := record_range.position in self.obsolete_positions:
            needed_columns.update(FILTER_COLUMNS)
        names = [name for name in all_columns if name in needed_columns]
        base_table = base.read_table(names)
        later_tables = [delta.read_table(all_columns) for delta in deltas]
        stored_count = sum(table.num_rows for table in (base_table, *later_tables))
        if record_range.batch_records is not None:
            later_tables.append(record_range.batch_records)
        # The stored rows come first, so that a duplicate keeps its lower batch number.
        table = concatenate_tables(
            [base_table, *(select_columns(item, [*names, "slice_index"]) for item in later_tables)]
        )
        table = table.combine_chunks()
        keys = get_record_keys(table)
        order = keys.order_distinct_rows(has_sorted_runs=True)
        if not record_range.is_whole_partition:
            order = order[keys.create_range_mask(record_range.start, record_range.end)[order]]
        distinct_count = len(order)
        if may_be_obsolete:
            order = order[~self.record_filter.create_obsolete_mask(table)[order]]
        table = table.take(order)
        matches = self._match_table(table, self._snapshot.erasure_sequence, self._find_clean_sequence(record_range))
        remaining_order = order[matches.create_remaining_mask(len(order))]
        has_new_records, delta = bool((remaining_order >= stored_count).any()), None
        if has_new_records and len(columns) < len(all_columns):
            later_rows = remaining_order[remaining_order >= base_table.num_rows] - base_table.num_rows
            delta = concatenate_tables(later_tables).take(later_rows)
        has_erased_records = bool((order[matches.rows] < stored_count).any())
        return MergedRecords(table, matches, has_new_records, has_erased_records, delta, len(order) < distinct_count)

    def _get_reference(self, segment: Segment) -> ObjectReference:
        uses_checksum = self._uses_checksums and segment.checksum
        return replace(segment.reference, digest=segment.checksum) if uses_checksum else segment.reference

    def _find_clean_sequence(self, record_range: RecordRange) -> int:
        """Return a sequence through which no tombstone matches a stored or a new record of `record_range`.

        It spares a wave's jobs the old tombstones, whose lookup grows with the cluster's age.
        """
        partition, new_records, sequence = record_range.partition, record_range.batch_records, self._applied_sequence
        if sequence == 0 or partition is None or partition.has_erased_records:
            return 0
        return 0 if new_records is not None and len(self._match_table(new_records, sequence).rows) else sequence

    def _match_table(self, table: pa.Table, sequence: int, clean_sequence: int = 0) -> Matches:
        record_ids = table["record_id"] if "record_id" in table.column_names else None
        return self._tombstones.match_records(get_hashes(table["user_hash"]), record_ids, sequence, clean_sequence)

    def _read_first_window(self, markers: list[np.ndarray]) -> BatchWindow:
        """Return the unfiltered window, and append the markers of all batches to `markers` in the same pass."""

        def iterate_tables() -> Iterator[pa.Table]:
            for table in self._iterate_batch_records():
                markers.append(create_markers(table, self._tombstones.key))
                yield self._remove_expired_corrections(table)

        markers.extend(read_batch_markers(self._snapshot.batches, self._objects, self._batch_indexes))
        return collect_window(iterate_tables(), MIN_KEY, self._ensemble)

    def _read_window(self, start: RecordKey) -> BatchWindow:
        tables = map(self._remove_expired_corrections, self._iterate_batch_records())
        return self._filter_window(collect_window(tables, start, self._ensemble))

    def _remove_expired_corrections(self, table: pa.Table) -> pa.Table:
        """Apply the `cutoff_day` of each batch to its rows of `table`. The shard's own cutoff may be earlier."""
        batches = self._snapshot.batches
        for cutoff_day in {batch.cutoff_day for batch in batches if batch.cutoff_day > self._snapshot.cutoff_day}:
            if table.num_rows and (is_expired := create_expired_mask(table, cutoff_day)).any():
                batch_numbers = [batch.number for batch in batches if batch.cutoff_day == cutoff_day]
                has_cutoff = np.isin(np.asarray(get_contiguous_array(table["batch_number"])), batch_numbers)
                table = table.take(np.flatnonzero(~(is_expired & has_cutoff)))
        return table

    def _filter_window(self, window: BatchWindow) -> BatchWindow:
        if window.table is None or not (is_obsolete := self.record_filter.create_obsolete_mask(window.table)).any():
            return window
        rows = np.flatnonzero(~is_obsolete)
        return BatchWindow(window.table.take(rows), window.keys.take_rows(rows), window.end)

    def _iterate_batch_records(self) -> Iterator[pa.Table]:
        snapshot, max_bytes = self._snapshot, batch_windows.MAX_WINDOW_BYTES // 4
        return iterate_batch_records(
            snapshot.batches, snapshot.shard_index, self._objects, self._batch_indexes, self._ensemble, max_bytes
        )

    def _read_user_filters(self) -> Iterator[tuple[int, Data]]:
        """Yield the position and the user filter of each segment."""
        unread = [(position, entry) for position, item in enumerate(self._partitions) for entry in item.list_segments()]
        # A train job stops at the first match, which in a wave is the first segment.
        count = 1
        while unread:
            selected, unread, count = unread[:count], unread[count:], _MAX_FILTERS_PER_READ
            user_filters = read_ranges(self._objects, [(entry.reference, entry.user_filter) for _, entry in selected])
            yield from zip([position for position, _ in selected], user_filters, strict=True)


def read_shard_records(
    snapshot: ShardSnapshot, objects: ObjectAccess, tombstones: TombstoneIndex, ensemble: EnsembleConfig
) -> Iterator[pa.Table]:
    """Yield the remaining records in training order, as non-empty validated tables."""
    reader = ShardReader(snapshot, read_manifest(snapshot, objects), objects, tombstones, ensemble, BatchIndexCache())
    yield from reader.iterate_validated_records()
