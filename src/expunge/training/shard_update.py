"""Brings a manifest's records up to a snapshot: compacts the batches into segments and applies the new tombstones."""

from collections.abc import Iterator
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from expunge.data.kernels.row_removal import remove_hash_rows, remove_rows
from expunge.data.objects.record_order import RecordKey, get_record_keys
from expunge.data.objects.segments import get_segment_schema
from expunge.data.objects.shard_manifest import Partition, ShardManifest, SliceEntry
from expunge.data.records.schema import get_input_field
from expunge.data.tombstones.index import Matches
from expunge.errors import InvariantError
from expunge.models.arrow_inputs import get_training_records
from expunge.models.base import Array, Texts
from expunge.protocol import ShardSnapshot
from expunge.training.context import JobContext
from expunge.training.durable_writes import DurableWrites
from expunge.training.segment_writer import (
    CanonicalSegmentWriter,
    SegmentWriter,
    find_mergeable_partitions,
    may_retain_values,
    plan_purge,
)
from expunge.training.shard_records import MergedRecords, RecordRange, ShardReader
from expunge.training.slice_training import SlicePart, split_slices

# A train job keeps the records that it has read up to this size. Beyond it, training reads the segments again.
MAX_CACHED_BYTES = 128 * 1024**2
# A delta segment is merged into its base segment at the latest when it exceeds this share of the base's rows.
_MAX_DELTA_SHARE = 0.25


class _TrainingRecords(NamedTuple):
    """The records of one range. `record_hashes` includes those of the erased rows, which `matches` lists."""

    parts: list[SlicePart]
    record_hashes: Array
    matches: Matches


class ShardUpdate:
    """Computes the new manifest on construction, and reads only the partitions that may change.

    A partition that gains a few records gets a delta segment. Its base segment is replaced if it gains many. A rewrite
    job clears the erased records. Obsolete records leave the segments at once, unless `keeps_obsolete_records`.
    With `rewrites_all_segments`, it reads and replaces every segment, in a layout that shows nothing of earlier jobs.
    The new segments are durable once `writes` is flushed.
    """

    def __init__(
        self,
        context: JobContext,
        manifest: ShardManifest,
        writes: DurableWrites,
        *,
        keeps_obsolete_records: bool = False,
        rewrites_all_segments: bool = False,
    ) -> None:
        snapshot = context.job.snapshot
        if snapshot.erasure_sequence < manifest.erasure_sequence:
            raise InvariantError(f"{snapshot.erasure_sequence=} is below {manifest.erasure_sequence=}")
        self._context = context
        self._ensemble = context.specification.ensemble
        self._training_columns = [get_input_field(self._ensemble), "label", "record_hash"]
        self._old_manifest = manifest
        self._writes = writes
        self._keeps_obsolete_records = keeps_obsolete_records
        self._reader = self._create_reader(snapshot, manifest)
        self._writer = SegmentWriter(writes)
        self._canonical_writer = CanonicalSegmentWriter(self._writer) if rewrites_all_segments else None
        self._slices = {entry.index: entry for entry in manifest.slices}
        # The digest so far and the record count of each slice that was read.
        self._hashers: dict[int, tuple[blake3, int]] = {}
        # The remaining records of the partitions that were read, by their old position. None if they are not kept.
        self._cached_parts: dict[int, list[SlicePart]] | None = {} if context.job.kind == "train" else None
        self._cached_bytes = 0
        # The partitions from which this job removes erased records, and those that it writes again in any case.
        self._purged_positions: set[int] = set()
        self._replaced_positions: set[int] = set()
        # Whether a segment may hold a record that was erased after the old manifest was written.
        self.has_new_tombstones = False
        self.has_removed_obsolete_records = False
        self.matches: list[Matches] = []
        self.manifest = self._update_manifest()

    def iterate_parts(self, first_slice_index: int) -> Iterator[SlicePart]:
        """Yield the remaining records from the slice `first_slice_index` on, in training order."""
        manifest, cached_parts = self._old_manifest, self._cached_parts
        if cached_parts is None:
            self._writes.flush()
            manifest, cached_parts = self.manifest, {}
        reader = self._create_reader(replace(self._context.job.snapshot, batches=[]), manifest)
        start = RecordKey(first_slice_index, 0)
        positions = [position for position in reader.positions if reader.bounds[position + 1] > start]
        ranges = reader.iterate_ranges([position for position in positions if position not in cached_parts])
        for position in positions:
            self._context.check_cancellation()
            parts = cached_parts.pop(position, None)
            for part in self._read_training_records(next(ranges)).parts if parts is None else parts:
                if part.slice_index >= first_slice_index:
                    yield part

    def _create_reader(self, snapshot: ShardSnapshot, manifest: ShardManifest) -> ShardReader:
        context = self._context
        return ShardReader(
            snapshot,
            manifest,
            context.objects,
            context.tombstones,
            self._ensemble,
            context.batch_indexes,
            is_train_job=context.job.kind == "train",
            keeps_obsolete_records=self._keeps_obsolete_records,
        )

    def _update_manifest(self) -> ShardManifest:
        old_partitions, next_position = self._old_manifest.partitions, 0
        for record_range in self._reader.iterate_ranges(self._select_partitions()):
            self._context.check_cancellation()
            for partition in old_partitions[next_position : record_range.position]:
                self._writer.add_partition(partition)
            next_position = record_range.position + 1
            self._record_range(record_range, self._update_range(record_range))
        if self._canonical_writer:
            self._canonical_writer.flush_records()
        for partition in old_partitions[next_position:]:
            self._writer.add_partition(partition)
        for index, (hasher, record_count) in self._hashers.items():
            self._slices[index] = SliceEntry(index, hasher.digest(), record_count)
        record_filter, is_deferred = self._reader.record_filter, self._keeps_obsolete_records
        return replace(
            self._old_manifest,
            erasure_sequence=self._context.job.snapshot.erasure_sequence,
            slices=[self._slices[index] for index in sorted(self._slices)],
            partitions=self._writer.finish(),
            cutoff_day=self._old_manifest.cutoff_day if is_deferred else record_filter.cutoff_day,
            marker_runs=record_filter.write_markers(self._writes),
            revised_users=record_filter.revised_users.tobytes() if is_deferred else b"",
        )

    def _select_partitions(self) -> set[int]:
        """Return the positions of the partitions to read."""
        reader, manifest = self._reader, self._old_manifest
        positions = reader.obsolete_positions.union(reader.find_batch_partitions())
        erased_positions = reader.find_erased_partitions(manifest.erasure_sequence)
        if self._context.job.kind == "rewrite":
            self._purged_positions = set(erased_positions)
            self.has_new_tombstones = bool(self._purged_positions)
            self._purged_positions.update(
                position for position, partition in enumerate(manifest.partitions) if partition.has_erased_records
            )
            self._replaced_positions = find_mergeable_partitions(manifest.partitions)
            positions |= self._purged_positions | self._replaced_positions
        elif (first_position := next(erased_positions, None)) is not None:
            # The later partitions are read for training anyway, so their user filters would save nothing.
            self.has_new_tombstones = True
            positions.update(reader.positions[first_position:])
        # The digest of a slice covers all of its partitions.
        continuing_positions = [position for position in reader.positions if reader.bounds[position].hash_word]
        for position in [*continuing_positions, *reversed(continuing_positions)]:
            if position in positions or position - 1 in positions:
                positions.update((position - 1, position))
        return set(reader.positions) if self._canonical_writer or self._context.job.snapshot.is_migration else positions

    def _update_range(self, record_range: RecordRange) -> _TrainingRecords:
        """Add the range to the new partitions, and return its records."""
        position, partition = record_range.position, record_range.partition
        readers = [segment.reader for segment in record_range.segments]
        if self._context.job.snapshot.is_migration and partition is not None and may_retain_values(partition, readers):
            self._replaced_positions.add(position)
        is_kept = not self._canonical_writer and partition is not None and not self._may_replace_base(record_range)
        if partition is not None and is_kept and (records := self._keep_base(record_range, partition)):
            return records
        merged = self._reader.merge_records(record_range, get_segment_schema(self._ensemble).names)
        self.has_removed_obsolete_records |= merged.has_obsolete_records
        if self._canonical_writer:
            self._canonical_writer.add_records(merged.remove_erased_records())
        elif (
            partition is None
            or merged.has_obsolete_records
            or merged.has_new_records
            or not record_range.is_whole_partition
            or position in self._replaced_positions
            or (position in self._purged_positions and merged.has_erased_records)
        ):
            self._writer.add_records(merged.remove_erased_records(), record_range.start)
        else:
            self._writer.add_partition(replace(partition, has_erased_records=merged.has_erased_records))
        return self._get_training_records(merged)

    def _keep_base(self, record_range: RecordRange, partition: Partition) -> _TrainingRecords | None:
        """Like `_update_range`, for a whole partition. Return None if its erased records cannot be cleared."""
        if record_range.batch_records is None:
            records, new_delta = self._read_training_records(record_range), None
            has_erased_records = len(records.matches.rows) > 0
        else:
            merged = self._reader.merge_records(record_range, self._training_columns)
            records, new_delta = self._get_training_records(merged), merged.delta
            has_erased_records = merged.has_erased_records
        segments = partition.list_segments()
        if has_erased_records and record_range.position in self._purged_positions:
            is_only_source = len(segments) == 1 and record_range.batch_records is None
            purges, has_erased_records = {}, False
            for index, segment in enumerate(record_range.segments[: None if new_delta is None else 1]):
                matches = records.matches if is_only_source else self._reader.match_segment(record_range, index)
                if not len(matches.rows):
                    continue
                if index == 0 and partition.start_hash_word and matches.rows[0] == 0:
                    return None  # P8: the partition starts at this record's hash.
                if purge := plan_purge(*segment, matches.rows):
                    purges[index] = purge
                elif index == 0 or len(matches.rows) == segment.reader.row_count:
                    return None
                else:
                    new_delta = remove_rows(segment.read_table(get_segment_schema(self._ensemble).names), matches.rows)
            for index, purge in purges.items():
                segments[index] = self._writer.write_purged_segment(purge)
        if new_delta is not None:
            segments[1:] = [self._writer.write_segment(new_delta)]
        base, delta = segments[0], segments[1] if len(segments) > 1 else None
        self._writer.add_partition(replace(partition, base=base, delta=delta, has_erased_records=has_erased_records))
        return records

    def _may_replace_base(self, record_range: RecordRange) -> bool:
        """Return whether a change to the range replaces its base segment, which takes every column."""
        position, new_records = record_range.position, record_range.batch_records
        if position in self._replaced_positions or position in self._reader.obsolete_positions:
            return True
        if new_records is None or not record_range.is_whole_partition:
            return not record_range.is_whole_partition
        base, *deltas = record_range.segments
        delta_row_count = new_records.num_rows + sum(delta.reader.row_count for delta in deltas)
        # Each job writes the whole delta again. At this size, those writes have cost as much as one of the base.
        has_cost_of_base = delta_row_count**2 > 2 * base.reader.row_count * new_records.num_rows
        # No erasure waits for that saving: the shard's next job makes it.
        is_awaited = self._context.job.kind == "train" and self.has_new_tombstones
        return bool((has_cost_of_base and not is_awaited) or delta_row_count > _MAX_DELTA_SHARE * base.reader.row_count)

    def _get_training_records(self, merged: MergedRecords) -> _TrainingRecords:
        keys, records = get_record_keys(merged.table), get_training_records(merged.table, self._ensemble)
        parts = split_slices(*records, *keys.list_slices(), merged.matches.rows)
        return _TrainingRecords(parts, keys.hashes, merged.matches)

    def _read_training_records(self, record_range: RecordRange) -> _TrainingRecords:
        """Read a whole partition that gains no records."""
        (entry, segment), *deltas = record_range.segments
        if deltas:
            return self._get_training_records(self._reader.merge_records(record_range, self._training_columns))
        matches = self._reader.match_segment(record_range)
        if segment.has_extra_values or self._ensemble.label_names:
            table = segment.read_table(self._training_columns[:2], keeps_label_dictionary=True)
            inputs, labels = get_training_records(table, self._ensemble)
        else:
            inputs = segment.read_features() if self._ensemble.feature_count else Texts(*segment.read_texts())
            labels = segment.read_labels()
        parts = split_slices(inputs, labels, entry.slice_indexes, entry.first_rows, matches.rows)
        return _TrainingRecords(parts, segment.get_record_hashes(), matches)

    def _record_range(self, record_range: RecordRange, records: _TrainingRecords) -> None:
        self.matches.append(records.matches)
        for segment in record_range.segments:
            for index in segment.entry.slice_indexes:
                self._slices.pop(index, None)
        remaining_hashes, first_row = remove_hash_rows(records.record_hashes, records.matches.rows), 0
        for part in records.parts:
            hasher, record_count = self._hashers.get(part.slice_index) or (blake3(), 0)
            hasher.update(remaining_hashes[first_row : first_row + part.record_count].ravel().data)
            self._hashers[part.slice_index] = hasher, record_count + part.record_count
            first_row += part.record_count
        if self._cached_parts is not None:
            self._cached_parts.setdefault(record_range.position, []).extend(records.parts)
            self._cached_bytes += sum(segment.entry.reference.size for segment in record_range.segments)
            self._cached_bytes += 0 if record_range.batch_records is None else record_range.batch_records.nbytes
            if self._cached_bytes > MAX_CACHED_BYTES:
                self._cached_parts = None
