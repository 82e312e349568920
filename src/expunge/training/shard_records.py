"""A shard's records, slice by slice: its segments merged with its unfolded batches, less the erased records."""

from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.columns import get_hashes
from expunge.data.placement import compute_slice_indexes, order_distinct_records, split_into_slices
from expunge.data.records import get_record_schema
from expunge.data.row_removal import remove_rows
from expunge.data.segments import decode_segment, get_filter_keys, get_segment_schema, may_contain_users
from expunge.data.tombstones import Matches, TombstoneIndex
from expunge.formats import ShardManifest
from expunge.protocol import ShardSnapshot
from expunge.training.batch_reader import BatchIndexCache, read_batch_records
from expunge.training.manifests import read_manifest
from expunge.training.objects import READ_AHEAD_COUNT, Data, ObjectAccess, read_ranges


@dataclass(frozen=True)
class SliceRecords:
    """The distinct records of one slice."""

    # The records that no tombstone matches, in training order.
    remaining: pa.Table
    matches: Matches
    # Whether a remaining record is absent from the segments, and whether an erased record is present in them.
    has_new_records: bool
    has_erased_records: bool
    # If the first segment was not read whole: the remaining records that it lacks, with every segment column.
    supplement: pa.Table | None = None


class ShardReader:
    """Reads the slices of `snapshot`, and applies exactly the tombstones through its `erasure_sequence`."""

    def __init__(
        self,
        snapshot: ShardSnapshot,
        manifest: ShardManifest,
        objects: ObjectAccess,
        tombstones: TombstoneIndex,
        ensemble: EnsembleConfig,
        batch_indexes: BatchIndexCache,
        *,
        skips_applied_tombstones: bool = False,
    ) -> None:
        """A train job sets `skips_applied_tombstones` for speed. Whatever copies or exports records matches all."""
        self._snapshot = snapshot
        self._applied_sequence = manifest.erasure_sequence if skips_applied_tombstones else 0
        self._objects = objects
        self._tombstones = tombstones
        self._ensemble = ensemble
        self._entries = {entry.index: entry for entry in manifest.slices}
        self._segment_reads: dict[int, list[Future[Data]]] = {}
        self._batch_table, self._batch_rows = self._read_batches(batch_indexes)
        # The slices with records in the batches, and all slices in training order.
        self.batch_slice_indexes = self._batch_rows.keys()
        self.slice_indexes = sorted({*self._entries, *self._batch_rows})

    def prefetch_segments(self, indexes: Sequence[int]) -> None:
        """Start to read the segments of the first few slices of `indexes`."""
        for index in indexes[:READ_AHEAD_COUNT]:
            if index in self._entries and index not in self._segment_reads:
                self._segment_reads[index] = list(map(self._objects.start_get, self._entries[index].list_segments()))

    def find_user_slices(self, user_hashes: np.ndarray) -> set[int]:
        """Return the indexes of the slices whose segments may hold a remaining record of one of `user_hashes`."""
        if len(user_hashes) == 0:
            return set()
        filter_keys = get_filter_keys(user_hashes)
        return {index for index, data in self._read_user_filters() if may_contain_users(data, filter_keys)}

    def find_slices_with_tombstones(self, after_sequence: int) -> set[int]:
        """Return the indexes of the slices whose segments may hold a record that was erased after `after_sequence`.

        Each segment's users are looked up in all those tombstones, whichever shards their ledger entries list.
        """
        sequence = self._snapshot.erasure_sequence
        if after_sequence == sequence:
            return set()
        return {
            index
            for index, data in self._read_user_filters()
            if self._tombstones.may_name_users(np.frombuffer(data, np.uint64), after_sequence, sequence)
        }

    def _read_user_filters(self) -> Iterator[tuple[int, Data]]:
        """Return the slice index and the user filter of each segment, for the slices with remaining records."""
        entries = [entry for entry in self._entries.values() if entry.record_count]
        ranges = [(entry.index, item) for entry in entries for item in entry.list_user_filters()]
        user_filters = read_ranges(self._objects, [item for _, item in ranges])
        return zip([index for index, _ in ranges], user_filters, strict=True)

    def count_batch_records(self, index: int) -> int:
        return len(self._batch_rows.get(index, ()))

    def read_slice(self, index: int, columns: Sequence[str]) -> SliceRecords:
        """Return a slice with `columns`."""
        matching_columns = ["user_hash", "record_id"] if self._tombstones.has_record_tombstones else ["user_hash"]
        segments = self.read_segments(index)
        if index in self._batch_rows or len(segments) > 1:
            return self._merge_records(index, segments, columns, matching_columns)
        table = decode_segment(segments[0], list(dict.fromkeys([*columns, *matching_columns])))
        matches = self._match_records(table, self._snapshot.erasure_sequence, self._find_clean_sequence(index))
        return SliceRecords(remove_rows(table.select(columns), matches.rows), matches, False, len(matches.rows) > 0)

    def read_segments(self, index: int) -> list[Data]:
        self.prefetch_segments([index])
        return [read.result() for read in self._segment_reads.pop(index, [])]

    def _read_batches(self, batch_indexes: BatchIndexCache) -> tuple[pa.Table, dict[int, np.ndarray]]:
        """Return the records of the batches, and for each slice the rows of its distinct records in training order."""
        snapshot = self._snapshot
        if not snapshot.batches:
            return pa.table({}), {}
        table = read_batch_records(snapshot.batches, snapshot.shard_index, self._objects, batch_indexes, self._ensemble)
        slice_indexes = compute_slice_indexes(table, self._ensemble)
        return table, dict(split_into_slices(slice_indexes, get_hashes(table["record_hash"])))

    def _merge_records(
        self, index: int, segments: list[Data], columns: Sequence[str], matching_columns: list[str]
    ) -> SliceRecords:
        all_columns = get_segment_schema(self._ensemble).names
        read_columns = list(dict.fromkeys([*columns, *matching_columns, "record_hash"]))
        # The stored rows come first, so that a duplicate keeps its lower batch number.
        first_tables = [decode_segment(data, read_columns) for data in segments[:1]]
        later_tables = [decode_segment(data, all_columns) for data in segments[1:]]
        stored_count = sum(table.num_rows for table in (*first_tables, *later_tables))
        if index in self._batch_rows:
            later_tables.append(self._batch_table.take(self._batch_rows[index]))
        later_table = pa.concat_tables(later_tables)
        table = pa.concat_tables([*first_tables, later_table.select(read_columns)]).combine_chunks()
        if segments:
            order = order_distinct_records(get_hashes(table["record_hash"]))
            table = table.take(order)
        else:
            order = np.arange(table.num_rows)
        matches = self._match_records(table, self._snapshot.erasure_sequence, self._find_clean_sequence(index))
        remaining_order = order[matches.create_remaining_mask(len(order))]
        supplement = None
        if segments and len(columns) < len(all_columns):
            first_count = first_tables[0].num_rows
            supplement = later_table.take(remaining_order[remaining_order >= first_count] - first_count)
        return SliceRecords(
            remove_rows(table.select(columns), matches.rows),
            matches,
            has_new_records=bool((remaining_order >= stored_count).any()),
            has_erased_records=bool((order[matches.rows] < stored_count).any()),
            supplement=supplement,
        )

    def _find_clean_sequence(self, index: int) -> int:
        """Return a sequence through which no tombstone matches a stored or a new record of the slice.

        It spares a wave's jobs the old tombstones, whose lookup grows with the cluster's age.
        """
        entry, sequence = self._entries.get(index), self._applied_sequence
        if sequence == 0 or entry is None or entry.has_erased_records:
            return 0
        if index in self._batch_rows:
            new_records = self._batch_table.select(["user_hash", "record_id"]).take(self._batch_rows[index])
            if len(self._match_records(new_records, sequence, clean_sequence=0).rows):
                return 0
        return sequence

    def _match_records(self, table: pa.Table, sequence: int, clean_sequence: int) -> Matches:
        record_ids = table["record_id"] if "record_id" in table.column_names else None
        user_hashes = get_hashes(table["user_hash"])
        return self._tombstones.match_records(user_hashes, record_ids, sequence, clean_sequence)


def read_shard_records(
    snapshot: ShardSnapshot, objects: ObjectAccess, tombstones: TombstoneIndex, ensemble: EnsembleConfig
) -> Iterator[pa.Table]:
    """Yield the remaining records of each non-empty slice, in the record schema."""
    schema = get_record_schema(ensemble)
    reader = ShardReader(snapshot, read_manifest(snapshot, objects), objects, tombstones, ensemble, BatchIndexCache())
    for position, index in enumerate(reader.slice_indexes):
        reader.prefetch_segments(reader.slice_indexes[position:])
        table = reader.read_slice(index, schema.names).remaining
        if table.num_rows:
            yield table.select(schema.names).cast(schema)
