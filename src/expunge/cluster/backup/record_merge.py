"""Writes the shards of a restore to the object store."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable, Iterator, Set

from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.cluster.backup.destinations import open_destinations
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.config import ProcessSettings
from expunge.control.replicas import get_layout
from expunge.data.kernels.parallel import DEFAULT_THREAD_COUNT, map_in_threads
from expunge.data.tombstones.index import TombstoneIndex
from expunge.formats import BatchObject, ShardCopy, get_shard_group
from expunge.models.registry import find_model_version
from expunge.protocol import PlacedNode
from expunge.recovery.evidence import Inventory
from expunge.recovery.plan import RecoveryPlan
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.shard_restore import BackupShard, DiskShard, RestoredShard, ShardRestorer

# Gets the numbers of finished and of all shards.
ReportProgress = Callable[[int, int], None]
# Returns the client through which a shard, given by its index, is written.
SelectStore = Callable[[int], BlockingObjectAccess]

# Each thread holds one shard's records from the disks in memory, so large shards get fewer threads.
_MAX_CONCURRENT_SEGMENT_BYTES = 512 * 1024**2


@dataclasses.dataclass(frozen=True)
class RecordMerge:
    """Implements RestoreObjects."""

    settings: ProcessSettings
    backup: Backup | None
    disks: SurvivingDisks
    # The nodes of `disks`.
    nodes: list[PlacedNode]
    discards_disk_records: bool
    report_progress: ReportProgress

    async def write_shards(self, plan: RecoveryPlan, inventory: Inventory) -> Inventory:
        async with self._open_stores() as select_store:
            return await asyncio.to_thread(self._write_all_shards, plan, inventory, select_store)

    async def fill_ensemble(self, plan: RecoveryPlan, inventory: Inventory) -> Inventory:
        async with self._open_stores() as select_store:
            return await asyncio.to_thread(self._fill_promoted_shards, plan, inventory, select_store)

    async def delete_objects(self, keys: Set[str]) -> None:
        await self.disks.delete_objects(keys)

    @contextlib.asynccontextmanager
    async def _open_stores(self) -> AsyncIterator[SelectStore]:
        layout = get_layout(self.nodes)
        async with open_destinations(self.settings, self.nodes) as destinations:
            yield lambda shard_index: destinations[layout.select_owners(get_shard_group(shard_index))[0]]

    def _create_restorers(self, plan: RecoveryPlan) -> dict[int, ShardRestorer]:
        tombstones = TombstoneIndex(bytes.fromhex(self.settings.secrets.tombstone_key))
        tombstones.add_entries(list(plan.history.ledger.chain.values()))
        return {
            ensemble.id: ShardRestorer(
                ensemble.specification,
                find_model_version(ensemble.specification),  # `Restoration` has compared it.
                tombstones,
                plan.history.ledger.head,
                finished_sequence=plan.find_finished_sequence(),
                first_number=plan.first_number,
                cutoff_day=plan.cutoff_day,
                failed_audit_indexes=plan.shards.failed_audit_indexes,
            )
            for ensemble in plan.shards.catalog.ensembles
        }

    def _write_all_shards(self, plan: RecoveryPlan, inventory: Inventory, select_store: SelectStore) -> Inventory:
        catalog, restorers = plan.shards.catalog, self._create_restorers(plan)
        disks = None if self.discards_disk_records else self.disks
        backup_copies = {copy.shard_index: copy for copy in self.backup.shards} if self.backup else {}
        stored_batches = disks.verify_batches(catalog) if disks else {}
        batches = [batch for batch in stored_batches.values() if batch]
        merged_keys = {batch.reference.key for batch in batches}
        damaged_keys = {*inventory.damaged_keys, *(stored_batches.keys() - merged_keys)}
        has_complete_ensemble = len(plan.shards.find_incomplete_ids()) < len(catalog.ensembles)
        damaged_keys.update(disks.list_unknown_segments(catalog, has_complete_ensemble) if disks else ())
        unrouted_tables = disks.read_unrouted_records(catalog, batches) if disks else {}

        def restore_shard(shard_index: int) -> RestoredShard:
            tables = unrouted_tables.get(shard_index, ())
            disk_shard = DiskShard(disks, disks.manifests.get(shard_index, {}), batches, tables) if disks else None
            with self._open_backup_shard(plan, backup_copies.get(shard_index)) as backup_shard:
                return restorers[get_ensemble_id(shard_index)].restore_shard(
                    shard_index, backup_shard, disk_shard, select_store(shard_index)
                )

        copies, erasure_ids = dict(inventory.copies), set(inventory.erasure_ids)
        shard_indexes = [index for index in plan.shards.conditions if index not in copies]
        total_count = len(copies) + len(shard_indexes)
        # Before the first shard is written, `readable_keys` is only a listing.
        merged_keys.update(
            inventory.readable_keys if copies else (key for item in inventory.manifests.values() for key in item)
        )
        for shard in map_in_threads(restore_shard, shard_indexes, self._compute_thread_count()):
            copies[shard.copy.shard_index] = shard.copy
            merged_keys |= shard.merged_keys
            damaged_keys |= shard.damaged_keys
            erasure_ids |= shard.erasure_ids
            self.report_progress(len(copies), total_count)
        return dataclasses.replace(
            inventory, readable_keys=merged_keys, copies=copies, damaged_keys=damaged_keys, erasure_ids=erasure_ids
        )

    def _fill_promoted_shards(self, plan: RecoveryPlan, inventory: Inventory, select_store: SelectStore) -> Inventory:
        """The batches and the first copies of the shards become garbage, which the stores sweep after the start."""
        restorers, target = self._create_restorers(plan), plan.shards.catalog.get_ensemble(None)
        # Each copy job has its own attempt id, because the keys of all batches are in one group.
        sources = dict(
            enumerate(plan.shards.list_fill_sources(inventory.copies), plan.get_last_attempt_id(inventory) + 1)
        )
        merge_attempt_id, copies = max(sources) + 1, dict(inventory.copies)

        def copy_source(attempt_id: int) -> list[BatchObject]:
            index = sources[attempt_id].shard_index
            return restorers[get_ensemble_id(index)].copy_to_batches(
                copies[index], target, attempt_id, select_store(index)
            )

        def merge_batches(index: int) -> ShardCopy:
            return restorers[target.id].merge_batches(copies[index], batches, merge_attempt_id, select_store(index))

        thread_count = self._compute_thread_count()
        batches = [batch for items in map_in_threads(copy_source, sources, thread_count) for batch in items]
        for count, copy in enumerate(map_in_threads(merge_batches, target.shard_indexes, thread_count), 1):
            copies[copy.shard_index] = copy
            self.report_progress(count, len(target.shard_indexes))
        attempt_ids = {**inventory.fill_attempt_ids, target.id: merge_attempt_id}
        return dataclasses.replace(inventory, copies=copies, fill_attempt_ids=attempt_ids)

    @contextlib.contextmanager
    def _open_backup_shard(self, plan: RecoveryPlan, copy: ShardCopy | None) -> Iterator[BackupShard | None]:
        if self.backup is None or copy is None:
            yield None
            return
        if not plan.history.ledger.has_head(copy.ledger_head):
            # The copy's sequences are those of another branch, so it counts as having applied no erasure.
            copy = replace(copy, model=None, trained_sequence=0)
        with self.backup.open_shard(copy.shard_index) as archive:
            yield BackupShard(archive, copy)

    def _compute_thread_count(self) -> int:
        if self.discards_disk_records:
            return DEFAULT_THREAD_COUNT
        manifests = (manifest for stored in self.disks.manifests.values() for manifest in stored.values())
        shard_bytes = max([1, *(sum(segment.size for segment in item.list_segments()) for item in manifests)])
        return max(1, min(DEFAULT_THREAD_COUNT, _MAX_CONCURRENT_SEGMENT_BYTES // shard_bytes))
