"""Writes the shards of a restore to the object store."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.cluster.backup.destinations import open_destinations
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.replicas import ReplicaLayout, get_layout
from expunge.data.parallel import DEFAULT_THREAD_COUNT, map_in_threads
from expunge.data.tombstones import TombstoneIndex
from expunge.formats import ShardCopy, get_shard_group
from expunge.models.registry import load_model
from expunge.recovery.evidence import Inventory
from expunge.recovery.plan import RecoveryPlan
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.shard_restore import BackupShard, DiskShard, RestoredShard, ShardRestorer

# Gets the numbers of finished and of all shards.
ReportProgress = Callable[[int, int], None]

# Each thread holds one shard's records from the disks in memory, so large shards get fewer threads.
_MAX_CONCURRENT_SEGMENT_BYTES = 512 * 1024**2


@dataclasses.dataclass(frozen=True)
class RecordMerge:
    settings: ProcessSettings
    plan: RecoveryPlan
    inventory: Inventory
    backup: Backup | None
    # None if the records on the disks are discarded.
    disks: SurvivingDisks | None

    async def write_shards(self, nodes: Sequence[NodeConfig], report_progress: ReportProgress) -> Inventory:
        """Write the shards of the plan that `inventory` has no copy of, and return it with what they have shown."""
        async with open_destinations(self.settings, nodes) as destinations:
            return await asyncio.to_thread(self._write_all_shards, destinations, get_layout(nodes), report_progress)

    def _write_all_shards(
        self, destinations: dict[str, BlockingObjectAccess], layout: ReplicaLayout, report_progress: ReportProgress
    ) -> Inventory:
        catalog, disks, plan, inventory = self.plan.shards.catalog, self.disks, self.plan, self.inventory
        tombstones = TombstoneIndex(bytes.fromhex(self.settings.secrets.tombstone_key))
        tombstones.add_entries(list(plan.history.ledger.chain.values()))
        restorers = {
            ensemble.id: ShardRestorer(
                ensemble.specification,
                load_model(ensemble.specification),  # `Restoration` has compared its version.
                tombstones,
                plan.history.ledger.head,
                finished_sequence=plan.find_finished_sequence(),
                first_number=plan.first_number,
                cutoff_day=plan.cutoff_day,
            )
            for ensemble in catalog.ensembles
        }
        backup_copies = {copy.shard_index: copy for copy in self.backup.shards} if self.backup else {}
        stored_batches = disks.verify_batches(catalog) if disks else {}
        batches = [batch for batch in stored_batches.values() if batch]
        merged_keys = {batch.reference.key for batch in batches}
        damaged_keys = {*inventory.damaged_keys, *(stored_batches.keys() - merged_keys)}
        has_complete_ensemble = len(plan.shards.find_incomplete_ids()) < len(catalog.ensembles)
        damaged_keys.update(disks.list_unknown_segments(catalog, has_complete_ensemble) if disks else ())
        unrouted_tables = disks.read_unrouted_records(catalog, batches) if disks else {}

        def restore_shard(shard_index: int) -> RestoredShard:
            destination = destinations[layout.select_owners(get_shard_group(shard_index))[0]]
            tables = unrouted_tables.get(shard_index, ())
            disk_shard = DiskShard(disks, disks.manifests.get(shard_index, {}), batches, tables) if disks else None
            with self._open_backup_shard(backup_copies.get(shard_index)) as backup_shard:
                return restorers[get_ensemble_id(shard_index)].restore_shard(
                    shard_index, backup_shard, disk_shard, destination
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
            report_progress(len(copies), total_count)
        return dataclasses.replace(
            inventory, readable_keys=merged_keys, copies=copies, damaged_keys=damaged_keys, erasure_ids=erasure_ids
        )

    @contextlib.contextmanager
    def _open_backup_shard(self, copy: ShardCopy | None) -> Iterator[BackupShard | None]:
        if self.backup is None or copy is None:
            yield None
            return
        if not self.plan.history.ledger.has_head(copy.ledger_head):
            # The copy's sequences are those of another branch, so it counts as having applied no erasure.
            copy = replace(copy, model=None, trained_sequence=0)
        with self.backup.open_shard(copy.shard_index) as archive:
            yield BackupShard(archive, copy)

    def _compute_thread_count(self) -> int:
        if self.disks is None:
            return DEFAULT_THREAD_COUNT
        manifests = (manifest for stored in self.disks.manifests.values() for manifest in stored.values())
        shard_bytes = max([1, *(sum(segment.size for segment in item.list_segments()) for item in manifests)])
        return max(1, min(DEFAULT_THREAD_COUNT, _MAX_CONCURRENT_SEGMENT_BYTES // shard_bytes))
