"""The objects that the restoring stores, and with s3 the bucket, still hold."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Coroutine, Iterator, Mapping, Sequence, Set
from concurrent.futures import Future
from typing import Any, TypeVar

import pyarrow as pa

from expunge.catalog import DEFAULT_ENSEMBLE_ID, Catalog, get_ensemble_id
from expunge.config import NodeConfig
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.objects.batches import decode_listed_ranges, list_ranges
from expunge.data.objects.checksums import matches_digest
from expunge.data.objects.object_kinds import PARTIAL_COPY_GROUP, ObjectKind, get_object_kind
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.placement import compute_shard_indexes, group_rows
from expunge.errors import InvariantError, NotFoundError, ObjectUnavailableError
from expunge.formats import (
    BATCH_GROUP,
    BatchObject,
    ByteRange,
    ObjectReference,
    get_shard_group,
    parse_object_key,
    parse_shard_group,
)
from expunge.protocol import Request, UnreadData
from expunge.recovery.evidence import Inventory, OldState, StoredManifest
from expunge.recovery.history import get_attempt_id
from expunge.services.store.catalog_copy import read_bucket_catalogs
from expunge.storage.bucket.objects import Bucket
from expunge.storage.objects.files import KEY_PATTERN
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.partial_copies import get_partial_copy_key, split_partial_copy
from expunge.storage.objects.protocol import (
    DeleteObjects,
    DiskDescription,
    ListObjects,
    ObjectRange,
    ReadUnverifiedObject,
    SaveRestoreAttempt,
)
from expunge.storage.objects.restore_files import RestoreAttempt
from expunge.training.disk_records import read_stored_batch, read_stored_manifests
from expunge.training.objects import Data
from expunge.transport.frames import MAX_BODY_BYTES
from expunge.transport.rpc import RpcPool

Result = TypeVar("Result")
# By group and key, the holders of a copy.
_Listing = dict[str, dict[str, list[NodeConfig | Bucket]]]

# The size of an object is unknown before it is read. A store that stops answering fails the restore after this long.
_TIMEOUT_SECONDS = 300


class SurvivingDisks:
    """Implements StoredObjects. Never call a method that is not a coroutine on the thread of the event loop.

    A store that fails raises UnavailableError. Only a file that is absent or invalid counts as unreadable.
    """

    def __init__(
        self, pool: RpcPool, descriptions: Mapping[NodeConfig, DiskDescription], bucket: Bucket | None
    ) -> None:
        self._pool = pool
        self._bucket = bucket
        self._loop = asyncio.get_running_loop()
        self._holders: _Listing = defaultdict(dict)
        # The copies that `omit_unread_objects` keeps out of `_holders`.
        self._omitted_holders: _Listing = defaultdict(dict)
        # By holder, the values that must all cover a key for its copy to be omitted.
        self._omitted_data: dict[NodeConfig | Bucket, list[UnreadData]] = {}
        self.descriptions = descriptions
        # By shard index and key, for every shard that has an object.
        self.manifests: dict[int, dict[str, ShardManifest]] = {}
        self.catalogs = [description.catalog for description in descriptions.values() if description.catalog]

    def omit_unread_objects(self, old_state: OldState | None) -> None:
        """From the next `scan_objects` on, ignore the copies that `old_state`, or else each store, has kept as unread.

        A store's value may be that of another history, so it alone decides nothing about another holder.
        """
        values = {
            node: old_state.unread_data if old_state else description.unread_data
            for node, description in self.descriptions.items()
        }
        self._omitted_data = {node: [value] for node, value in values.items() if value}
        if self._bucket:
            self._omitted_data[self._bucket] = list(filter(None, values.values()))

    async def scan_objects(self) -> None:
        """List the objects, and read the manifests."""

        async def list_node(node: NodeConfig) -> None:
            for group in self.descriptions[node].groups:
                self._add_keys(node, await self._call_store(node, ListObjects(group)))

        self._holders.clear()
        self._omitted_holders.clear()
        await asyncio.gather(*map(list_node, self.descriptions))
        if self._bucket:
            keys = await self._bucket.list_keys()
            self._add_keys(self._bucket, list(filter(KEY_PATTERN.fullmatch, keys)))
            self.catalogs += await read_bucket_catalogs(self._bucket, keys)
        shard_indexes = sorted(index for index in map(parse_shard_group, self._holders) if index is not None)
        manifests = map_in_threads(lambda shard_index: read_stored_manifests(self, shard_index), shard_indexes)
        self.manifests = await asyncio.to_thread(dict, zip(shard_indexes, manifests, strict=True))

    async def delete_objects(self, keys: Set[str]) -> None:
        """Delete every listed copy of `keys`. The listing keeps them until the next `scan_objects`."""
        await self._delete_copies(self._holders, keys)

    async def delete_omitted_objects(self) -> None:
        await self._delete_copies(self._omitted_holders, self._collect_omitted_keys())

    async def _delete_copies(self, listing: _Listing, keys: Set[str]) -> None:
        async def delete_copies(holder: NodeConfig | Bucket) -> None:
            for group, holders in listing.items():
                if not (group_keys := [key for key in holders if key in keys and holder in holders[key]]):
                    continue
                if isinstance(holder, Bucket):
                    await holder.delete(group_keys)
                else:
                    await self._call_store(holder, DeleteObjects(group, group_keys))

        # One holder's failure must not interrupt the deletions of the others.
        deletions = map(delete_copies, [*self.descriptions, *([self._bucket] if self._bucket else ())])
        for error in filter(None, await asyncio.gather(*deletions, return_exceptions=True)):
            raise error

    async def save_attempt(self, attempt: RestoreAttempt) -> None:
        await asyncio.gather(*(self._call_store(node, SaveRestoreAttempt(attempt)) for node in self.descriptions))

    def list_uncommitted_attempts(self) -> list[RestoreAttempt]:
        attempts = (description.restore_attempt for description in self.descriptions.values())
        return [attempt for attempt in attempts if attempt and not attempt.is_committed]

    def compute_source_digest(self, first_attempt_id: int) -> str:
        """See `RestoreAttempt.source_digest`."""
        stored_keys = self._collect_omitted_keys().union(*self._holders.values())
        keys = (key for key in stored_keys if get_attempt_id(key) < first_attempt_id)
        recomputable_kinds = (ObjectKind.MANIFEST, ObjectKind.CHECKPOINT, ObjectKind.MODEL)
        record_keys = sorted(key for key in keys if get_object_kind(key) not in recomputable_kinds)
        return compute_digest("\n".join(record_keys).encode()).hex()

    def find_redundant_keys(self, backup_marker_key: str | None, commit_number: int) -> set[str]:
        """Return the objects of an interrupted restore, if this one has every source from which they were written.

        Otherwise they may hold the only copy of a record. `commit_number` is that of the metadata store.
        """
        attempts = self.list_uncommitted_attempts()
        if len(attempts) < len(self.descriptions) or any(attempt != attempts[0] for attempt in attempts):
            return set()
        first_id = attempts[0].first_attempt_id
        if (
            commit_number >= first_id
            or attempts[0].backup_marker_key not in (None, backup_marker_key)
            or attempts[0].source_digest != self.compute_source_digest(first_id)
        ):
            return set()
        return {key for holders in self._holders.values() for key in holders if get_attempt_id(key) >= first_id}

    def list_unknown_segments(self, catalog: Catalog, has_complete_ensemble: bool) -> list[str]:
        """Return the keys of the segments outside `catalog`. Only a complete ensemble supersedes a deleted one."""
        first_id = catalog.last_id + 1 if has_complete_ensemble else 0
        groups = [
            get_shard_group(index)
            for index in self.manifests
            if get_ensemble_id(index) >= first_id and not catalog.find_ensemble(get_ensemble_id(index))
        ]
        return [key for group in groups for key in self.list_keys(group) if get_object_kind(key).holds_records]

    def create_inventory(self) -> Inventory:
        keys = [key for holders in self._holders.values() for key in holders]
        manifests = {
            shard_index: {
                key: StoredManifest(item.erasure_sequence, [part.key for part in item.list_irreplaceable_objects()])
                for key, item in stored.items()
            }
            for shard_index, stored in self.manifests.items()
        }
        readable_keys = {key for key in keys if get_object_kind(key) is not ObjectKind.MANIFEST}
        return Inventory(
            last_attempt_id=max(map(get_attempt_id, (*keys, *self._collect_omitted_keys())), default=0),
            readable_keys=readable_keys.union(*manifests.values()),
            disk_ids=frozenset(description.disk_id for description in self.descriptions.values()),
            written_disk_ids={node: description.disk_id for node, description in self.descriptions.items()},
            manifests=manifests,
            catalogs=self._select_catalogs(),
            deleted_ensembles=[item for disk in self.descriptions.values() for item in disk.deleted_ensembles],
            unread_data_copies=[disk.unread_data for disk in self.descriptions.values() if disk.unread_data],
        )

    def verify_batches(self, catalog: Catalog) -> dict[str, BatchObject | None]:
        """Return every batch by key, or None for one without a valid copy."""
        keys = self.list_keys(BATCH_GROUP)
        return dict(zip(keys, map_in_threads(lambda key: read_stored_batch(self, key, catalog), keys), strict=True))

    def read_unrouted_records(self, catalog: Catalog, batches: Sequence[BatchObject]) -> dict[int, list[pa.Table]]:
        """Return, by shard index, the records that no range of the verified `batches` gives to a shard of `catalog`.

        They are in the partial copies of lost batches, and in the batches that were written only for ensembles which
        have since been deleted. Whichever ensemble a range was written for, its records go to all.
        """
        layout, ranges = catalog.get_ensemble(None).specification.ensemble, []
        keys = set(self.list_keys(PARTIAL_COPY_GROUP)) - {get_partial_copy_key(item.reference.key) for item in batches}
        for data in itertools.chain.from_iterable(map(self.iterate_copies, sorted(keys))):
            with contextlib.suppress(InvariantError, ValueError):  # A partial copy has no fsync, so it may be torn.
                index, *parts = split_partial_copy(data)
                ranges += decode_listed_ranges(index, parts, layout)
        index_ranges = [(batch.reference, ByteRange(0, batch.index_size, batch.index_digest)) for batch in batches]
        for batch, batch_index in zip(batches, self.start_get_ranges(index_ranges).result(), strict=True):
            byte_ranges = list_ranges(batch_index)
            if not any(catalog.find_ensemble(get_ensemble_id(shard_index)) for shard_index in byte_ranges):
                reads = self.start_get_ranges([(batch.reference, part) for part in byte_ranges.values()])
                ranges += decode_listed_ranges(batch_index, reads.result(), layout)
        tables = defaultdict(list)
        for records, ensemble in itertools.product(map(pa.table, ranges), catalog.ensembles):
            local_indexes = compute_shard_indexes(records["user_id"], ensemble.specification.ensemble)
            for local_index, rows in group_rows(local_indexes):
                tables[ensemble.shard_indexes[local_index]].append(records.take(rows))
        return tables

    def list_keys(self, group: str) -> list[str]:
        return sorted(self._holders.get(group, ()))

    def iterate_copies(self, key: str) -> Iterator[Data]:
        for holder in self._list_holders(key):
            if isinstance(holder, Bucket):
                read = holder.read(key, 0, MAX_BODY_BYTES)
            else:
                read = self._call_store(holder, ReadUnverifiedObject(key))
            with contextlib.suppress(NotFoundError):
                yield self._start_operation(read).result()

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        return self._start_operation(self._read_range(reference.key, ByteRange(0, reference.size, reference.digest)))

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        async def read_ranges() -> list[Data]:
            return [await self._read_range(reference.key, part) for reference, part in ranges]

        return self._start_operation(read_ranges())

    async def _read_range(self, key: str, part: ByteRange) -> Data:
        for holder in self._list_holders(key):
            with contextlib.suppress(NotFoundError):
                if isinstance(holder, Bucket):
                    data = await holder.read(key, part.offset, part.size)
                else:
                    data = await self._call_store(holder, ObjectRange(key, part.offset, part.size, part.digest))
                if matches_digest(data, part.digest):
                    return data
        raise ObjectUnavailableError(f"no surviving disk has a valid copy of {key}")

    def _add_keys(self, holder: NodeConfig | Bucket, keys: list[str]) -> None:
        disk_id = None if isinstance(holder, Bucket) else self.descriptions[holder].disk_id
        omitted_data = self._omitted_data.get(holder)
        for key in keys:
            group, _ = parse_object_key(key)
            is_omitted = omitted_data and all(unread.covers_key(key, disk_id) for unread in omitted_data)
            (self._omitted_holders if is_omitted else self._holders)[group].setdefault(key, []).append(holder)

    def _select_catalogs(self) -> list[Catalog]:
        """Omit the catalogs that describe only omitted objects, and the earlier ones that describe none.

        A store replaces the catalog of a lost history only once the cluster changes its ensembles.
        """
        stored_ids = set(map(get_ensemble_id, self.manifests))
        omitted_indexes = filter(None, map(parse_shard_group, self._omitted_holders))
        # Ensemble ids follow the clock, so the cluster's later ensembles have higher ones.
        last_omitted_id = max(set(map(get_ensemble_id, omitted_indexes)) - stored_ids, default=DEFAULT_ENSEMBLE_ID)

        def is_omitted(catalog: Catalog) -> bool:
            created_ids = {ensemble.id for ensemble in catalog.ensembles} - {DEFAULT_ENSEMBLE_ID}
            return bool(created_ids) and min(created_ids) <= last_omitted_id and created_ids.isdisjoint(stored_ids)

        return list(itertools.filterfalse(is_omitted, self.catalogs))

    def _collect_omitted_keys(self) -> set[str]:
        return {key for holders in self._omitted_holders.values() for key in holders}

    def _list_holders(self, key: str) -> list[NodeConfig | Bucket]:
        """`key` may come from a damaged manifest, and so need not parse."""
        return self._holders.get(key.partition("/")[0], {}).get(key, [])

    def _start_operation(self, coroutine: Coroutine[Any, Any, Result]) -> Future[Result]:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    async def _call_store(self, node: NodeConfig, request: Request[Result]) -> Result:
        return await self._pool.call(node.host, node.get_port("store"), request, _TIMEOUT_SECONDS)
