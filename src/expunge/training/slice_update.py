"""Brings a manifest's slices up to a snapshot: folds the batches and applies the new tombstones."""

from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass

import pyarrow as pa
from msgspec.structs import replace

from expunge.data.columns import get_hashes
from expunge.data.records import get_input_field
from expunge.data.segments import (
    compute_slice_digest,
    decode_segment,
    encode_segment,
    get_segment_schema,
)
from expunge.data.tombstones import Matches
from expunge.errors import InvariantError
from expunge.formats import ByteRange, ObjectReference, ShardManifest, SliceEntry, Supplement
from expunge.training.context import JobContext
from expunge.training.objects import READ_AHEAD_COUNT
from expunge.training.shard_records import ShardReader

# A supplement is merged into the first segment once it exceeds this share of the slice's records.
_MAX_SUPPLEMENT_SHARE = 0.25
# Training a slice evicts the interpreter from the CPU cache, so several slices are updated in a row.
_MAX_GROUP_SLICES = 9
_MAX_GROUP_BYTES = 8 * 1024**2


@dataclass(frozen=True)
class _NewSlice:
    """A slice for which a segment of `row_count` rows is being written. It supplements `old_entry`, if that is set."""

    index: int
    digest: bytes
    record_count: int
    segment: Future[ObjectReference]
    user_filter: ByteRange
    row_count: int
    old_entry: SliceEntry | None

    def wait_for_entry(self) -> SliceEntry:
        segment = self.segment.result()
        if self.old_entry is None:
            return SliceEntry(self.index, segment, self.digest, self.record_count, False, self.user_filter)
        return replace(self.old_entry, supplement=Supplement(segment, self.user_filter, self.row_count))


class SliceUpdate:
    """The slices of a job's snapshot. It reads only the segments that may change or that are trained.

    A train job writes a segment only if the slice gains records, and only a supplement if they are few. A rewrite job
    writes one whole segment for each slice that gains records or has erased ones.
    Slices are updated on demand, so the memory of a job does not grow with their number.
    """

    def __init__(self, context: JobContext, manifest: ShardManifest) -> None:
        snapshot, ensemble = context.job.snapshot, context.specification.ensemble
        if snapshot.erasure_sequence < manifest.erasure_sequence:
            raise InvariantError(f"{snapshot.erasure_sequence=} is below {manifest.erasure_sequence=}")
        self._context = context
        self._manifest = manifest
        self._is_rewrite = context.job.kind == "rewrite"
        self._reader = ShardReader(
            snapshot,
            manifest,
            context.objects,
            context.tombstones,
            ensemble,
            context.batch_indexes,
            skips_applied_tombstones=not self._is_rewrite,
        )
        self._training_columns = [get_input_field(ensemble), "label"]
        self._slices: dict[int, SliceEntry | _NewSlice] = {entry.index: entry for entry in manifest.slices}
        erased_indexes = self._reader.find_slices_with_tombstones(manifest.erasure_sequence)
        # Whether a segment may hold a record that was erased after the manifest was written.
        self.has_new_tombstones = bool(erased_indexes)
        outdated_indexes = {*erased_indexes, *self._reader.batch_slice_indexes}
        if self._is_rewrite:
            outdated_indexes.update(entry.index for entry in manifest.slices if entry.has_erased_records)
        self._outdated_indexes = sorted(outdated_indexes)
        # The remaining records of the slices that were updated last, by index.
        self._updated_tables: dict[int, pa.Table] = {}
        # The slices in training order. Some may turn out to have no remaining records.
        self.slice_indexes = [
            index
            for index in self._reader.slice_indexes
            if index in outdated_indexes or self._slices[index].record_count
        ]
        self.matches: list[Matches] = []
        self._last_write: Future[ObjectReference] | None = None

    def compute_digest(self, index: int) -> bytes | None:
        """Update the slices through `index`, and return the digest of that slice, or None if it has no records."""
        while self._outdated_indexes and self._outdated_indexes[0] <= index:
            self._update_next_group()
        item = self._slices.get(index)
        return item.digest if item is not None and item.record_count else None

    def prefetch_segments(self, indexes: Sequence[int]) -> None:
        self._reader.prefetch_segments(
            [index for index in indexes[:READ_AHEAD_COUNT] if index not in self._updated_tables]
        )

    def read_training_table(self, index: int) -> pa.Table:
        """Return the inputs and labels of a slice for which `compute_digest` returned a digest."""
        item = self._slices[index]
        if index in self._updated_tables:
            table = self._updated_tables[index]
        elif isinstance(item, _NewSlice) or item.has_erased_records or item.supplement:
            table = self._reader.read_slice(index, self._training_columns).remaining
        else:
            table = decode_segment(self._reader.read_segments(index)[0], self._training_columns)
        if table.num_rows != item.record_count:
            raise InvariantError(f"slice {index} has {table.num_rows} records, expected {item.record_count}")
        return table

    def list_record_counts(self) -> list[int]:
        """Return the count of each slice that has remaining records, in training order."""
        return [item.record_count for _, item in sorted(self._slices.items()) if item.record_count]

    def wait_for_entries(self) -> list[SliceEntry]:
        """Update all slices, and return them for the new manifest once their segments are durable."""
        while self._outdated_indexes:
            self._update_next_group()
        slices = [item for _, item in sorted(self._slices.items())]
        return [item.wait_for_entry() if isinstance(item, _NewSlice) else item for item in slices]

    def _should_read_whole(self, index: int) -> bool:
        """Return whether a change to the slice replaces its first segment, which takes every column."""
        entry, new_count = self._slices.get(index), self._reader.count_batch_records(index)
        if self._is_rewrite or not isinstance(entry, SliceEntry):
            return True
        supplement_count = new_count + (entry.supplement.row_count if entry.supplement else 0)
        return new_count > 0 and supplement_count > _MAX_SUPPLEMENT_SHARE * entry.record_count

    def _update_next_group(self) -> None:
        self._updated_tables, byte_count = {}, 0
        for index in self._outdated_indexes[:_MAX_GROUP_SLICES]:
            self._update_next_slice()
            byte_count += self._updated_tables[index].get_total_buffer_size()
            if byte_count >= _MAX_GROUP_BYTES:
                break

    def _update_next_slice(self) -> None:
        self._context.check_cancellation()
        self._reader.prefetch_segments(self._outdated_indexes)
        index = self._outdated_indexes.pop(0)
        segment_columns = get_segment_schema(self._context.specification.ensemble).names
        columns = segment_columns if self._should_read_whole(index) else [*self._training_columns, "record_hash"]
        records = self._reader.read_slice(index, columns)
        table, entry = records.remaining, None
        digest = compute_slice_digest(get_hashes(table["record_hash"]))
        self.matches.append(records.matches)
        self._updated_tables[index] = table
        if isinstance(old_entry := self._slices.get(index), SliceEntry):
            entry = self._slices[index] = replace(
                old_entry, digest=digest, record_count=table.num_rows, has_erased_records=records.has_erased_records
            )
        if records.has_new_records or (self._is_rewrite and records.has_erased_records):
            self._slices.pop(index, None)
            written_table, kept_entry = (table, None) if records.supplement is None else (records.supplement, entry)
            if written_table.num_rows:
                segment, user_filter = self._start_segment_write(index, written_table)
                self._slices[index] = _NewSlice(
                    index, digest, table.num_rows, segment, user_filter, written_table.num_rows, kept_entry
                )

    def _start_segment_write(self, index: int, table: pa.Table) -> tuple[Future[ObjectReference], ByteRange]:
        data, user_filter = encode_segment(table)
        if self._is_rewrite and self._last_write is not None:
            # The rewrites after a wave saturate the disks, and each queued segment delays every model.
            self._last_write.result()
        self._last_write = self._context.start_put(f"segment-{index}", data)
        return self._last_write, user_filter
