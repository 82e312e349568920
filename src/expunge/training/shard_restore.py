"""I9: rebuilds one shard from the union of its copy in a backup and its objects on the surviving disks.

A manifest on a disk proves no commit, so it never selects records. Every segment and batch counts: a record is in one
only if a client sent it, duplicates collapse (I1), and the whole ledger is applied to the result. A checkpoint is valid
for any chain that contains its key (I2), so those of all manifests are offered. No model from a disk is used.

Every marker counts too, so the union brings back no superseded record, and the ledger's cutoff removes expired ones.
"""

from collections.abc import Mapping, Sequence, Set
from concurrent.futures import Future
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
from blake3 import blake3
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, get_ensemble_id
from expunge.config import TrainingSpecification
from expunge.data.objects.batches import encode_batch, encode_marker_batch
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.data.objects.revisions import merge_markers
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.schema import concatenate_records, select_record_columns
from expunge.data.tombstones.index import TombstoneIndex, compute_user_hashes
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.formats import Batch, BatchObject, ByteRange, LedgerHead, ObjectReference, ShardCopy, get_shard_group
from expunge.protocol import Job, ShardSnapshot
from expunge.training.batch_reader import BatchIndexCache, read_batch_markers, read_batch_records
from expunge.training.context import JobContext
from expunge.training.disk_records import StoredObjects, read_stored_markers, read_stored_segment
from expunge.training.manifests import encode_manifest, read_manifest
from expunge.training.objects import Data, ObjectAccess, create_completed_future
from expunge.training.record_copy import copy_records
from expunge.training.shard_copy import ObjectDestination, ObjectSource, ShardCopier


@dataclass(frozen=True)
class BackupShard:
    objects: ObjectSource
    copy: ShardCopy


@dataclass(frozen=True)
class DiskShard:
    objects: StoredObjects
    manifests: Mapping[str, ShardManifest]
    # The verified batches of all shards.
    batches: Sequence[BatchObject]
    # This shard's records in the partial copies of lost batches.
    partial_tables: Sequence[pa.Table] = ()


@dataclass(frozen=True)
class RestoredShard:
    copy: ShardCopy
    # The keys of the disks' segments whose remaining records are all in `copy`.
    merged_keys: set[str]
    # The keys of the disks' segments that have no valid copy.
    damaged_keys: set[str]
    # The erasures of which the disks hold a record of this shard.
    erasure_ids: set[str]


class _CombinedSource:
    """An ObjectSource. It selects by reference, because a backup and a disk can hold two objects with one key."""

    def __init__(self) -> None:
        self.sources: dict[ObjectReference, ObjectSource] = {}
        self._buffers: dict[ObjectReference, Data] = {}

    def add_buffer(self, key: str, data: Data) -> ObjectReference:
        reference = ObjectReference(key, len(data), blake3(data).digest())
        self._buffers[reference] = data
        return reference

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        if reference in self._buffers:
            return create_completed_future(self._buffers[reference])
        return self.sources[reference].start_get(reference)

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        reads = [
            create_completed_future([self._buffers[reference][part.offset : part.offset + part.size]])
            if reference in self._buffers
            else self.sources[reference].start_get_ranges([(reference, part)])
            for reference, part in ranges
        ]
        # The error belongs in the future, where the reader of a recomputable object handles it.
        failed_read = next((read for read in reads if read.exception()), None)
        return failed_read or create_completed_future([data for read in reads for data in read.result()])


@dataclass(frozen=True)
class ShardRestorer:
    """Any thread may call `restore_shard`. It holds the shard's records from the disks in memory."""

    specification: TrainingSpecification
    model_version: str
    # Holds the entries through `ledger_head`.
    tombstones: TombstoneIndex
    ledger_head: LedgerHead
    # Every erasure through this sequence is finished, so none of them needs a count of its records.
    finished_sequence: int
    # The attempt id of the new objects, and the batch number of the records from the disks. It is above the batch
    # number of any model in a backup, so an audit knows that the model was not trained on them.
    first_number: int
    cutoff_day: int = 0
    # See `ShardPlan`.
    failed_audit_indexes: Set[int] = frozenset()
    batch_indexes: BatchIndexCache = field(default_factory=BatchIndexCache)

    def restore_shard(
        self, shard_index: int, backup: BackupShard | None, disks: DiskShard | None, destination: ObjectDestination
    ) -> RestoredShard:
        source = _CombinedSource()
        copier = ShardCopier(
            self.specification, self.model_version, self.tombstones, source, destination, self.first_number
        )
        snapshot = self._create_snapshot(shard_index, backup.copy if backup else None)
        if backup:
            source.sources[backup.copy.manifest] = backup.objects
        trained_sequence = backup.copy.trained_sequence if backup else self.finished_sequence
        manifest = replace(read_manifest(snapshot, copier), erasure_sequence=trained_sequence)
        backup_references = manifest.list_references() + ([snapshot.model.reference] if snapshot.model else [])

        merged_keys: set[str] = set()
        damaged_keys: set[str] = set()
        erasure_ids: set[str] = set()
        if disks:
            keys = set(disks.objects.list_keys(get_shard_group(shard_index)))
            checkpoints = [entry for stored in disks.manifests.values() for entry in stored.checkpoints]
            checkpoints = [entry for entry in checkpoints if entry.reference.key in keys]
            source.sources |= dict.fromkeys((entry.reference for entry in checkpoints), disks.objects)
            source.sources |= dict.fromkeys((batch.reference for batch in disks.batches), disks.objects)
            merged_keys = _find_copied_segments(disks, manifest)
            copied_tables = self._read_copied_segments(disks, merged_keys, backup.copy) if backup else []
            ensemble, batches = self.specification.ensemble, [Batch(self.first_number, item) for item in disks.batches]
            batch_records = read_batch_records(batches, shard_index, copier, self.batch_indexes, ensemble)
            tables = [select_record_columns(item, ensemble) for item in (batch_records, *disks.partial_tables)]
            markers = read_batch_markers(batches, copier, self.batch_indexes)
            for key in sorted(keys - merged_keys):
                if (kind := get_object_kind(key)) is ObjectKind.SEGMENT:
                    if (table := read_stored_segment(disks.objects, key, shard_index, ensemble)) is not None:
                        merged_keys.add(key)
                        tables.append(table)
                elif kind is ObjectKind.MARKERS and (run := read_stored_markers(disks.objects, key)) is not None:
                    merged_keys.add(key)
                    markers.append(run)
            damaged_keys = {key for key in keys - merged_keys if get_object_kind(key).holds_records}
            erasure_ids = self._find_erasure_ids(concatenate_records([*tables, *copied_tables]))
            batches = self._create_batches(shard_index, tables, markers, trained_sequence, source)
            snapshot = replace(snapshot, batches=batches)
            # Of two checkpoints with one chain key, the later entry is used, and that of the backup is verified.
            manifest = replace(manifest, checkpoints=[*checkpoints, *manifest.checkpoints])
        if backup:
            source.sources |= dict.fromkeys(backup_references, backup.objects)
        snapshot = replace(snapshot, manifest=source.add_buffer("manifest", encode_manifest(manifest)))
        return RestoredShard(copier.copy_shard(snapshot), merged_keys, damaged_keys, erasure_ids)

    def copy_to_batches(
        self, copy: ShardCopy, target: EnsembleDefinition, attempt_id: int, objects: ObjectAccess
    ) -> list[BatchObject]:
        """Run a copy job on the restored `copy`, and return its batches for the shards of `target`."""
        source = EnsembleDefinition(get_ensemble_id(copy.shard_index), "", self.specification)
        context = JobContext(
            job=Job(attempt_id, "copy", self._create_snapshot(copy.shard_index, copy), source, (target,)),
            specification=self.specification,
            objects=objects,
            tombstones=self.tombstones,
            commit_checkpoints=lambda manifest: None,
        )
        return [batch.object for batch in copy_records(context).batches]

    def merge_batches(
        self, copy: ShardCopy, batches: Sequence[BatchObject], attempt_id: int, objects: ObjectAccess
    ) -> ShardCopy:
        """Write the restored `copy` again, with its records of `batches`."""
        snapshot = self._create_snapshot(copy.shard_index, copy)
        snapshot = replace(snapshot, batches=[Batch(self.first_number, batch) for batch in batches])
        copier = ShardCopier(self.specification, self.model_version, self.tombstones, objects, objects, attempt_id)
        # The first write has removed and counted the erased records, and `batches` have none.
        return replace(copier.copy_shard(snapshot), results=copy.results)

    def _create_snapshot(self, shard_index: int, copy: ShardCopy | None) -> ShardSnapshot:
        manifest, model = (copy.manifest, copy.model) if copy else (None, None)
        head = self.ledger_head
        has_failed_audit = shard_index in self.failed_audit_indexes or bool(copy and copy.has_failed_audit)
        return ShardSnapshot(
            shard_index,
            manifest,
            [],
            self.first_number,
            head.sequence,
            head,
            model,
            cutoff_day=self.cutoff_day,
            has_failed_audit=has_failed_audit,
        )

    def _read_copied_segments(self, disks: DiskShard, keys: set[str], copy: ShardCopy) -> list[pa.Table]:
        """Read the disks' segments `keys`, which the backup also holds, if an erasure since then may match them."""
        index, ensemble = copy.shard_index, self.specification.ensemble
        is_named = self.tombstones.is_shard_named(index, copy.trained_sequence, self.ledger_head.sequence)
        if not is_named and is_shard_listed(index):
            return []
        tables = (read_stored_segment(disks.objects, key, index, ensemble) for key in keys)
        return [table for table in tables if table is not None]

    def _find_erasure_ids(self, table: pa.Table) -> set[str]:
        user_hashes = compute_user_hashes(table["user_id"], self.tombstones.key)
        return self.tombstones.find_matching_erasure_ids(user_hashes, table["record_id"])

    def _create_batches(
        self,
        shard_index: int,
        tables: list[pa.Table],
        markers: list[np.ndarray],
        trained_sequence: int,
        source: _CombinedSource,
    ) -> list[Batch]:
        """Return one batch in memory for `tables` and one for `markers`, unless they are empty.

        The records of erasures after `trained_sequence` stay in it, so that the copy counts them as it removes them.
        """
        table, encoded_batches = concatenate_records(tables), []
        layouts = {get_ensemble_id(shard_index): self.specification.ensemble}
        if table.num_rows:
            encoded_batches.append(encode_batch(table, layouts, self.tombstones.key, self.tombstones, trained_sequence))
        if markers:
            encoded_batches.append(encode_marker_batch(merge_markers(markers), layouts))
        return [
            Batch(
                self.first_number,
                BatchObject(source.add_buffer("batch", batch.data), batch.index_size, batch.index_digest),
            )
            for batch in encoded_batches
        ]


def _find_copied_segments(disks: DiskShard, backup_manifest: ShardManifest) -> set[str]:
    """Return the keys of the disks' segments that the backup holds byte for byte. They need not be read."""
    digests = {segment.digest for segment in backup_manifest.list_segments()}
    segments = (segment for manifest in disks.manifests.values() for segment in manifest.list_segments())
    return {segment.key for segment in segments if segment.digest in digests}
