"""Copies a shard to another object store without any erased data (P8). Backup and restore both use it.

Erased records are removed in memory. A checkpoint is copied only if its key is in the chain of the remaining records
(I2), and the model only if no later tombstone names the shard or one of its users (I3), and none of its records
has expired or been superseded. A shard that has failed its audit gets neither, and a backup gets no checkpoint.
"""

import logging
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, get_ensemble_id
from expunge.config import TrainingSpecification
from expunge.data.objects.shard_manifest import CheckpointEntry, Segment, ShardManifest
from expunge.data.tombstones.index import TombstoneIndex
from expunge.errors import ObjectUnavailableError
from expunge.formats import ByteRange, ModelReference, ObjectReference, ShardCopy, parse_object_key
from expunge.migrations.model_v1 import is_model_v1, migrate_model_v1
from expunge.protocol import Job, ShardSnapshot
from expunge.training.checkpoint_packs import CheckpointWriter
from expunge.training.checkpoints import CheckpointChain
from expunge.training.context import JobContext
from expunge.training.durable_writes import DurableWrites
from expunge.training.manifests import count_undated_records, read_manifest
from expunge.training.objects import Data, ObjectAccess, PackWriter, read_objects
from expunge.training.shard_update import ShardUpdate

logger = logging.getLogger(__name__)


class ObjectSource(Protocol):
    def start_get(self, reference: ObjectReference) -> Future[Data]: ...

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]: ...


class ObjectDestination(Protocol):
    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]: ...

    def open_pack(self, key: str) -> PackWriter: ...


@dataclass(frozen=True)
class ShardCopier(ObjectAccess):
    """Reads from `source` and writes to `destination`. No source object has `attempt_id`."""

    specification: TrainingSpecification
    # The version in the keys of the checkpoints. It is unused with `hides_last_job`.
    model_version: str
    tombstones: TombstoneIndex
    source: ObjectSource
    destination: ObjectDestination
    attempt_id: int
    # A backup is read without the secrets. If it showed which shards, of several layouts, had their last job at the
    # same sequence or batch, their indexes would identify the user whose erasure caused those jobs. So would the
    # layout of the segments, which a purge changes. So would the checkpoints that exist, so none is copied.
    hides_last_job: bool = False

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        return self.source.start_get(reference)

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        return self.source.start_get_ranges(ranges)

    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]:
        return self.destination.start_put(key, data, is_durable=is_durable)

    def open_pack(self, key: str, is_droppable: bool = False) -> PackWriter:
        return self.destination.open_pack(key)

    def copy_shard(self, snapshot: ShardSnapshot) -> ShardCopy:
        """Compact the batches of `snapshot`, apply its tombstones, and copy the result.

        The new manifest keeps the `erasure_sequence` of the old one, so the next train job reports the later erasures.
        With `hides_last_job` it gets that of `snapshot` if there is nothing to report.
        """
        ensemble = EnsembleDefinition(get_ensemble_id(snapshot.shard_index), "", self.specification)
        context = JobContext(
            job=Job(self.attempt_id, "rewrite", snapshot, ensemble),
            specification=self.specification,
            objects=self,
            tombstones=self.tombstones,
            commit_checkpoints=lambda manifest: None,
        )
        manifest = read_manifest(snapshot, self)
        model = snapshot.model
        if snapshot.has_failed_audit:
            manifest, model = replace(manifest, checkpoints=[]), None
        # The model is read before the first write, because a slow destination can outlast the source's pin.
        model_data = self._read_model(model)
        writes = DurableWrites(context)
        update = ShardUpdate(context, manifest, writes, rewrites_all_segments=self.hides_last_job)
        # An erasure that lists the shard waits for a retrain of it, even if it matches no record.
        if (
            model is None
            or model_data is None
            or update.has_new_tombstones
            or update.has_removed_obsolete_records
            or self.tombstones.is_shard_named(snapshot.shard_index, model.erasure_sequence, snapshot.erasure_sequence)
        ):
            model = None
        elif is_model_v1(context, model):
            model = migrate_model_v1(context, writes, model, model_data)
        else:
            model = replace(model, reference=writes.add_object("model", model_data))

        slices, new_manifest = update.manifest.slices, self._copy_records(writes, update.manifest)
        checkpoints = [] if self.hides_last_job else self._copy_checkpoints(context, update.manifest)
        results = self.tombstones.create_results(
            snapshot.shard_index, manifest.erasure_sequence, snapshot.erasure_sequence, update.matches, b""
        )
        trained_sequence, record_count = manifest.erasure_sequence, sum(entry.record_count for entry in slices)
        if self.hides_last_job and not results and not update.has_new_tombstones:
            # A train job on `snapshot` would have the same effect.
            trained_sequence = snapshot.erasure_sequence
            if model:
                batch_number = snapshot.batch_number if model.record_count == record_count else model.batch_number
                model = replace(model, erasure_sequence=trained_sequence, batch_number=batch_number)
        new_manifest = replace(new_manifest, erasure_sequence=trained_sequence, checkpoints=checkpoints)
        return ShardCopy(
            snapshot.shard_index,
            manifest=writes.write_manifest("manifest", new_manifest),
            model=model,
            trained_sequence=trained_sequence,
            ledger_head=snapshot.ledger_head,
            record_count=record_count,
            slice_count=len(slices),
            results=list(results),
            undated_count=count_undated_records(new_manifest),
            has_markers=bool(new_manifest.marker_runs),
            has_failed_audit=snapshot.has_failed_audit,
        )

    def _copy_checkpoints(self, context: JobContext, manifest: ShardManifest) -> list[CheckpointEntry]:
        chain = CheckpointChain(context, manifest, CheckpointWriter(context), self.model_version)
        chain.copy_checkpoints()
        return chain.wait_for_entries()

    def _read_model(self, model: ModelReference | None) -> Data | None:
        try:
            return self.source.start_get(model.reference).result() if model else None
        except ObjectUnavailableError as error:
            logger.warning("leaving out a model, which is recomputable: %s", error)
            return None

    def _copy_records(self, writes: DurableWrites, manifest: ShardManifest) -> ShardManifest:
        """Return `manifest` with a copy of each segment and marker run that this attempt did not write."""
        references = [
            item for item in manifest.list_irreplaceable_objects() if parse_object_key(item.key)[1] != self.attempt_id
        ]
        copies = {
            reference: writes.add_object(
                f"old-markers-{number}" if reference in manifest.marker_runs else f"old-segment-{number}",
                data,
                reference.digest,
            )
            for number, (reference, data) in enumerate(zip(references, read_objects(self, references), strict=True))
        }

        def get_copy(segment: Segment) -> Segment:
            return replace(segment, reference=copies.get(segment.reference, segment.reference))

        partitions = [
            replace(partition, base=get_copy(partition.base), delta=partition.delta and get_copy(partition.delta))
            for partition in manifest.partitions
        ]
        marker_runs = tuple(copies.get(reference, reference) for reference in manifest.marker_runs)
        return replace(manifest, partitions=partitions, marker_runs=marker_runs)
