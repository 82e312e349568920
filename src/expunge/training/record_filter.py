"""Decides which records of a shard are obsolete: expired by its cutoff, or superseded by a higher revision.

An obsolete record of a batch is never stored. One in a segment stays until the next train job, because the audit of the
voting model needs it. A shard without markers and without a new cutoff reads nothing for this.
"""

import numpy as np
import pyarrow as pa

from expunge.data.objects.revisions import (
    NO_MARKERS,
    create_superseded_mask,
    decode_markers,
    encode_markers,
    find_highest_revisions,
    merge_markers,
)
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.placement import create_expired_mask
from expunge.formats import ObjectReference
from expunge.training.durable_writes import DurableWrites
from expunge.training.objects import ObjectAccess, read_objects

FILTER_COLUMNS = ("user_hash", "record_id", "created_at", "revision")
# A run is merged with the next one until it is this many times larger, so a correction does not rewrite every marker.
_RUN_SIZE_RATIO = 4
_MIN_RUN_MARKERS = 1024


class RecordFilter:
    def __init__(
        self,
        manifest: ShardManifest,
        cutoff_day: int,
        batch_markers: list[np.ndarray],
        objects: ObjectAccess,
        key: bytes,
    ) -> None:
        self._manifest = manifest
        self._objects = objects
        self._key = key
        self.cutoff_day = max(cutoff_day, manifest.cutoff_day)
        self._new_markers = NO_MARKERS
        self._stored_runs: list[np.ndarray] | None = None
        # The first word of the hash of each user whose stored records may be superseded, in ascending order.
        self.revised_users = np.frombuffer(manifest.revised_users, np.uint64)
        if any(map(len, batch_markers)):
            markers = merge_markers(batch_markers)
            stored_revisions = find_highest_revisions(markers["key"], self._read_stored_runs())
            self._new_markers = markers[markers["revision"] > stored_revisions]
            self.revised_users = np.union1d(self.revised_users, self._new_markers["user_hash"][:, 0])

    def _read_stored_runs(self) -> list[np.ndarray]:
        if self._stored_runs is None:
            self._stored_runs = list(map(decode_markers, read_objects(self._objects, self._manifest.marker_runs)))
        return self._stored_runs

    def list_runs(self) -> list[np.ndarray]:
        return [*self._read_stored_runs(), self._new_markers]

    def create_obsolete_mask(self, table: pa.Table) -> np.ndarray:
        """`table` needs FILTER_COLUMNS."""
        is_superseded = create_superseded_mask(table, self.list_runs(), self._key)
        is_obsolete: np.ndarray = is_superseded | create_expired_mask(table, self.cutoff_day)
        return is_obsolete

    def write_markers(self, writes: DurableWrites) -> tuple[ObjectReference, ...]:
        """Return the `marker_runs` of the next manifest."""
        if len(self._new_markers) == 0:
            return self._manifest.marker_runs
        *kept_runs, run = self.list_runs()
        while kept_runs and len(kept_runs[-1]) < max(_RUN_SIZE_RATIO * len(run), _MIN_RUN_MARKERS):
            run = merge_markers([kept_runs.pop(), run])
        return (*self._manifest.marker_runs[: len(kept_runs)], writes.add_object("markers", encode_markers(run)))
