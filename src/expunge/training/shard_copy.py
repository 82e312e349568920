"""Copies a shard to another object store without any erased data (P8). Backup and restore both use it.

Erased records are removed in memory. A checkpoint is copied only if its key is in the chain of the remaining records
(I2), and the model only if no later tombstone names the shard or one of its users (I3).
"""

import logging
from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from expunge.config import TrainingSpecification
from expunge.data.tombstones import TombstoneIndex
from expunge.errors import ObjectUnavailableError
from expunge.formats import (
    ByteRange,
    CheckpointEntry,
    ObjectReference,
    ShardCopy,
    ShardManifest,
    SliceEntry,
    parse_object_key,
)
from expunge.models.base import Model
from expunge.protocol import Job, ShardSnapshot
from expunge.training.checkpoints import CheckpointChain
from expunge.training.context import JobContext
from expunge.training.manifests import encode_manifest, read_manifest
from expunge.training.objects import READ_AHEAD_COUNT, Data
from expunge.training.slice_update import SliceUpdate

logger = logging.getLogger(__name__)


class ObjectSource(Protocol):
    def start_get(self, reference: ObjectReference) -> Future[Data]: ...

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]: ...


class ObjectDestination(Protocol):
    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]: ...


@dataclass(frozen=True)
class ShardCopier:
    """An ObjectAccess that reads from `source` and writes to `destination`. No source object has `attempt_id`."""

    specification: TrainingSpecification
    model: Model
    tombstones: TombstoneIndex
    source: ObjectSource
    destination: ObjectDestination
    attempt_id: int

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        return self.source.start_get(reference)

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        return self.source.start_get_ranges(ranges)

    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]:
        return self.destination.start_put(key, data, is_durable=is_durable)

    def reserve_keys(self, keys: list[str]) -> None:
        pass

    def copy_shard(self, snapshot: ShardSnapshot) -> ShardCopy:
        """Fold the batches of `snapshot`, apply its tombstones, and copy the result.

        The new manifest keeps the `erasure_sequence` of the old one, so the next train job reports the later erasures.
        """
        context = JobContext(
            job=Job(self.attempt_id, "rewrite", snapshot),
            specification=self.specification,
            model=self.model,
            objects=self,
            tombstones=self.tombstones,
            commit_checkpoints=lambda manifest: None,
        )
        manifest = read_manifest(snapshot, self)
        update, model = SliceUpdate(context, manifest), snapshot.model
        # An erasure that lists the shard waits for a retrain of it, even if it matches no record.
        if model and (
            update.has_new_tombstones
            or self.tombstones.is_shard_named(snapshot.shard_index, model.erasure_sequence, snapshot.erasure_sequence)
        ):
            model = None
        # The model is read before the first write, because a slow destination can outlast the source's pin.
        copies = self._copy_objects(context, "model", [model.reference] if model else [])

        slices = update.wait_for_entries()
        checkpoints = _select_clean_checkpoints(context, manifest, slices)
        old_segments = [segment for entry in slices for segment in entry.list_segments()]
        segments = self._copy_objects(context, "old-segment", old_segments, is_required=True)
        slices = [_replace_segments(entry, segments) for entry in slices]
        copies |= self._copy_objects(context, "checkpoint", [entry.reference for entry in checkpoints])
        checkpoints = [
            replace(entry, reference=copies[entry.reference]) for entry in checkpoints if entry.reference in copies
        ]
        data = encode_manifest(replace(manifest, slices=slices, checkpoints=checkpoints))
        results = self.tombstones.create_results(
            snapshot.shard_index, manifest.erasure_sequence, snapshot.erasure_sequence, update.matches, b""
        )
        return ShardCopy(
            snapshot.shard_index,
            manifest=context.start_put("manifest", data).result(),
            model=replace(model, reference=copies[model.reference]) if model and model.reference in copies else None,
            trained_sequence=manifest.erasure_sequence,
            ledger_head=snapshot.ledger_head,
            record_count=sum(entry.record_count for entry in slices),
            slice_count=len(slices),
            results=list(results),
        )

    def _copy_objects(
        self, context: JobContext, name: str, references: list[ObjectReference], *, is_required: bool = False
    ) -> dict[ObjectReference, ObjectReference]:
        """Return the copy of each reference. Unless `is_required`, an unavailable object is left out."""
        copies = {item: item for item in references if parse_object_key(item.key)[1] == self.attempt_id}
        unread = deque(item for item in references if item not in copies)
        reads: deque[tuple[ObjectReference, Future[Data]]] = deque()
        writes: dict[ObjectReference, Future[ObjectReference]] = {}
        while unread or reads:
            while unread and len(reads) < READ_AHEAD_COUNT:
                reads.append((unread[0], self.source.start_get(unread.popleft())))
            if len(writes) >= READ_AHEAD_COUNT:
                oldest = next(iter(writes))
                copies[oldest] = writes.pop(oldest).result()
            reference, read = reads.popleft()
            try:
                data = read.result()
            except ObjectUnavailableError as error:
                if is_required:
                    raise
                logger.warning("leaving out a recomputable object: %s", error)
                continue
            number = len(copies) + len(writes)
            writes[reference] = context.start_put(f"{name}-{number}", data, is_durable=not reference.node)
        return copies | {reference: write.result() for reference, write in writes.items()}


def _replace_segments(entry: SliceEntry, copies: dict[ObjectReference, ObjectReference]) -> SliceEntry:
    supplement = entry.supplement and replace(entry.supplement, segment=copies[entry.supplement.segment])
    return replace(entry, segment=copies[entry.segment], supplement=supplement)


def _select_clean_checkpoints(
    context: JobContext, manifest: ShardManifest, slices: list[SliceEntry]
) -> list[CheckpointEntry]:
    chain = CheckpointChain(context, manifest.checkpoints)
    for entry in slices:
        chain.append_key(entry.digest)
    chain.position = len(slices)
    return chain.wait_for_entries()
