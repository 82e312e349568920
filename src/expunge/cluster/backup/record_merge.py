"""Writes every shard of a restore to the object store, and finds what the result lacks."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from expunge.catalog import Catalog, get_ensemble_id
from expunge.cluster.backup.destinations import open_destinations
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.replicas import rank_nodes
from expunge.control.restore_plan import RestorePlan
from expunge.data.parallel import DEFAULT_THREAD_COUNT, map_in_threads
from expunge.data.tombstones import TombstoneIndex
from expunge.formats import ShardCopy, find_cutoff_day, get_shard_group
from expunge.services.ensemble_models import load_ensemble_model
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.shard_restore import BackupShard, DiskShard, RestoredShard, ShardRestorer

# Gets the numbers of finished and of all shards.
ReportProgress = Callable[[int, int], None]

# Each thread holds one shard's records from the disks in memory, so large shards get fewer threads.
_MAX_CONCURRENT_SEGMENT_BYTES = 512 * 1024**2


@dataclass
class MergedRecords:
    copies: list[ShardCopy] = field(default_factory=list)
    # The segments and batches on the disks whose remaining records are in `copies`, and those without a valid copy.
    merged_keys: set[str] = field(default_factory=set)
    damaged_keys: set[str] = field(default_factory=set)
    # The erasures of which the disks hold a record.
    erasure_ids: set[str] = field(default_factory=set)

    def find_missing_keys(self, disks: SurvivingDisks, manifest_keys: list[str], batch_keys: list[str]) -> set[str]:
        """Return the unreadable `manifest_keys`, and the `batch_keys` and listed segments that were not merged."""
        segments = disks.list_segments(manifest_keys)
        segment_keys = {segment.key for references in segments.values() for segment in references}
        return {*manifest_keys, *batch_keys, *segment_keys} - segments.keys() - self.merged_keys


@dataclass(frozen=True)
class RecordMerge:
    settings: ProcessSettings
    plan: RestorePlan
    catalog: Catalog
    backup: Backup | None
    # None if the records on the disks are discarded.
    disks: SurvivingDisks | None

    async def write_shards(self, nodes: Sequence[NodeConfig], report_progress: ReportProgress) -> MergedRecords:
        async with open_destinations(self.settings, nodes) as destinations:
            return await asyncio.to_thread(self._write_all_shards, destinations, report_progress)

    def _write_all_shards(
        self, destinations: dict[str, BlockingObjectAccess], report_progress: ReportProgress
    ) -> MergedRecords:
        catalog, disks, plan = self.catalog, self.disks, self.plan
        tombstones = TombstoneIndex(bytes.fromhex(self.settings.secrets.tombstone_key))
        tombstones.add_entries(list(plan.ledger.chain.values()))
        restorers = {
            ensemble.id: ShardRestorer(
                ensemble.specification,
                load_ensemble_model(ensemble),
                tombstones,
                plan.ledger.head,
                finished_sequence=plan.find_finished_sequence(),
                first_number=plan.epoch_start + 1,
                cutoff_day=find_cutoff_day(plan.ledger.chain.values()),
            )
            for ensemble in catalog.ensembles
        }
        backup_copies = {copy.shard_index: copy for copy in self.backup.shards} if self.backup else {}
        stored_batches = disks.verify_batches(catalog) if disks else {}
        batches = [batch for batch in stored_batches.values() if batch]
        result = MergedRecords(merged_keys={batch.reference.key for batch in batches})
        result.damaged_keys = stored_batches.keys() - result.merged_keys
        result.damaged_keys.update(disks.list_unknown_segments(catalog) if disks else ())
        partial_tables = disks.read_partial_copies(catalog, result.merged_keys) if disks else {}

        def restore_shard(shard_index: int) -> RestoredShard:
            destination = destinations[rank_nodes(get_shard_group(shard_index), destinations)[0]]
            tables = partial_tables.get(shard_index, ())
            disk_shard = DiskShard(disks, disks.manifests.get(shard_index, {}), batches, tables) if disks else None
            with self._open_backup_shard(backup_copies.get(shard_index)) as backup_shard:
                return restorers[get_ensemble_id(shard_index)].restore_shard(
                    shard_index, backup_shard, disk_shard, destination
                )

        shard_indexes = [index for ensemble in catalog.ensembles for index in ensemble.shard_indexes]
        for shard in map_in_threads(restore_shard, shard_indexes, self._compute_thread_count()):
            result.copies.append(shard.copy)
            result.merged_keys |= shard.merged_keys
            result.damaged_keys |= shard.damaged_keys
            result.erasure_ids |= shard.erasure_ids
            report_progress(len(result.copies), len(shard_indexes))
        return result

    @contextlib.contextmanager
    def _open_backup_shard(self, copy: ShardCopy | None) -> Iterator[BackupShard | None]:
        if self.backup is None or copy is None:
            yield None
            return
        if not self.plan.ledger.has_head(copy.ledger_head):
            # The copy's sequences are those of another branch, so it counts as having applied no erasure.
            copy = replace(copy, model=None, trained_sequence=0)
        with self.backup.open_shard(copy.shard_index) as archive:
            yield BackupShard(archive, copy)

    def _compute_thread_count(self) -> int:
        if self.disks is None:
            return DEFAULT_THREAD_COUNT
        segments = self.disks.list_segments(self.disks.list_latest_manifest_keys(self.catalog))
        shard_bytes = max([1, *(sum(segment.size for segment in references) for references in segments.values())])
        return max(1, min(DEFAULT_THREAD_COUNT, _MAX_CONCURRENT_SEGMENT_BYTES // shard_bytes))
