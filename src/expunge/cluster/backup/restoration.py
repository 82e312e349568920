"""I9: a restore, against running stores and a running metadata store, with no controller.

1. Every check. Nothing has changed yet.
2. The merged ledger starts a new epoch. From here on the old metadata counts as rolled back, so no controller leads.
3. The shards are written to the object store under the new epoch, without the data that the ledger erases.
4. One commit replaces the control state. The stores then sweep the older objects that the restore has read.
After a crash at any point, the same command starts again with a later epoch.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.catalog import Catalog, get_ensemble_id, resolve_catalog
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.ledger_history import (
    LedgerSource,
    read_archived_ledgers,
    read_backup_ledger,
    read_node_ledger,
    write_merged_ledger,
)
from expunge.cluster.backup.record_merge import MergedRecords, RecordMerge, ReportProgress
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.config import NodeConfig, ProcessSettings, Service, TrainingSpecification
from expunge.control import restore
from expunge.control.acknowledgment import MAX_CLOCK_DRIFT
from expunge.control.quorum import compute_majority_size
from expunge.control.replicas import compute_quorum_size
from expunge.control.restore_catalog import rebuild_incomplete_ensembles, select_restored_catalog
from expunge.control.restore_plan import (
    LOST_LEDGER_ADVICE,
    LedgerContents,
    RestorePlan,
    plan_restore,
    select_unread_data,
)
from expunge.control.start_rule import count_tolerated_absences
from expunge.errors import DiskFullError, InvalidInputError, InvariantError, UnavailableError
from expunge.formats import EPOCH_SHIFT, ClusterIdentity, find_cutoff_day
from expunge.protocol import Request, UnreadData
from expunge.services.ensemble_models import load_ensemble_model
from expunge.services.identity import IDENTITY_KEY
from expunge.storage.commit_log import CommitLog, read_position
from expunge.storage.ledger import WATERMARK_KEY, Ledger
from expunge.storage.ledger_protocol import ReadItems
from expunge.storage.metadata import MetadataStore
from expunge.storage.object_backends import open_bucket
from expunge.storage.object_protocol import DescribeDisk
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

Reply = TypeVar("Reply")
# How much of the nodes' ledger the operator accepts to have lost.
LedgerLoss = Literal["none", "one_node", "all_nodes"]

NODE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1
# A leader commits four times a second.
LEADER_SILENCE_SECONDS = 0.6


@dataclass(frozen=True, kw_only=True)
class RestoreOptions:
    """The losses that the operator accepts. By default there are none."""

    accepted_loss: LedgerLoss = "none"
    # Restore only the records of the backup.
    discards_newer_records: bool = False
    # Let the stores delete the objects that this restore cannot read.
    discards_unread_data: bool = False
    # Replace a metadata store that does not answer, although it may be intact.
    replaces_metadata: bool = False


@dataclass(frozen=True)
class RestoreResult:
    epoch: int
    version: int
    record_count: int
    # Records of the backup and the disks that the restore left out, for erasures that they had not applied.
    removed_record_count: int
    erasure_sequence: int
    voting_shards: int
    dropped_shards: int
    # Erasures from a fork of the ledger or from after a gap in it, which got new sequences.
    renumbered_erasure_count: int
    lost_erasure_ids: list[str]
    # Segments, batches and manifests that the cluster referred to, and of which no surviving disk has a valid copy.
    missing_keys: list[str]
    # The nodes that did not answer, and the invalid objects. The stores keep these, and so no purge completes.
    unread_nodes: list[str]
    unread_keys: list[str]


class Restoration:
    """Call `read_sources`, and then `restore_cluster`. `settings` is that of any process of the cluster."""

    def __init__(
        self,
        settings: ProcessSettings,
        identity: ClusterIdentity,
        pool: RpcPool,
        backup: Backup | None,
        options: RestoreOptions,
    ) -> None:
        self._settings = settings
        self._cluster = settings.config.cluster
        self._identity = identity
        self._pool = pool
        self._backup = backup
        self._options = options
        self._quorum_nodes = settings.get_initial_quorum().members
        self._ledger = Ledger(pool, self._quorum_nodes)

    async def read_sources(self, stored_specification: TrainingSpecification | None = None) -> None:
        """Read the ledgers and list the disks. Raise InvalidInputError for any fault that shows without the metadata.

        `stored_specification` is the one with which the disks were written, if their stores now run with another.
        """
        self._node_ledger, self._disks = await asyncio.gather(self._read_node_ledger(), self._scan_disks())
        self._other_ledgers = [read_backup_ledger(self._backup)] if self._backup else []
        self._evidence = self._disks.collect_evidence()
        self._check_specifications(stored_specification)
        has_lost_majority = self._node_ledger.lost_majority_watermark == self._node_ledger.contents.commit_number
        if has_lost_majority and self._options.accepted_loss != "all_nodes":
            raise InvalidInputError(f"a majority of the members has lost its ledger, so {LOST_LEDGER_ADVICE}")
        is_backup_unknown = self._backup and self._backup.ledger.marker_key not in self._node_ledger.plain_items
        self._other_ledgers += await read_archived_ledgers(
            self._settings,
            [self._node_ledger, *self._other_ledgers],
            self._other_ledgers[0] if is_backup_unknown else None,
            accepts_loss=self._options.accepted_loss == "all_nodes",
        )
        if (
            self._backup is None
            and self._evidence.last_attempt_id == 0
            and not self._node_ledger.contents.commit_number
        ):
            raise InvalidInputError("the disks hold nothing to restore from: pass --backup")
        if is_backup_unknown and self._options.accepted_loss != "all_nodes":
            raise InvalidInputError(
                f"the ledger has no record of this backup, so it was lost or rolled back, and {LOST_LEDGER_ADVICE}"
            )
        self._create_plan(LedgerContents())

    async def restore_cluster(
        self, store: MetadataStore, report_progress: ReportProgress, *, holds_directory_lock: bool
    ) -> RestoreResult:
        """With `holds_directory_lock`, no node's predictor can be running. That of a worker still can."""
        log = CommitLog(store, await read_position(store))
        # The ledger is read again, because only now is it known that no leader appends to it.
        self._node_ledger, _ = await asyncio.gather(self._read_node_ledger(), asyncio.sleep(LEADER_SILENCE_SECONDS))
        if await read_position(store) != log.position:
            raise InvalidInputError("the cluster is running: a leader commits to its metadata store. Stop it first")
        old_state = await self._read_old_state(log)
        self._check_metadata_owner(old_state)
        plan = self._create_plan(LedgerContents({}, old_state.commit_number, old_state.ledger_head, old_state.erasures))
        catalog = self._select_catalog(old_state, plan)

        plan.reopen_erasures(plan.find_rolled_back_ids(self._node_ledger.contents, old_state))
        await write_merged_ledger(self._ledger, plan, self._node_ledger, self._other_ledgers)
        await log.stop_serving()
        has_no_predictor = holds_directory_lock and self._is_metadata_current(old_state) and not old_state.has_workers
        lease_seconds = 0 if has_no_predictor else self._settings.config.serving.lease_seconds
        lease_end_time = time.monotonic() + lease_seconds * (1 + MAX_CLOCK_DRIFT)
        if old_state.version_history:
            await self._ledger.put_versions(old_state.version_history)
        records = await self._merge_records(plan, catalog, report_progress)
        catalog = self._rebuild_incomplete_ensembles(catalog, records)
        # I6: the commit acknowledges erasures, so a predictor that was overlooked must have lost its lease.
        await asyncio.sleep(lease_end_time - time.monotonic())

        missing_keys, unread_data = self._find_unread_data(plan, catalog, old_state, records)
        members = {node.name: node for node in (*(record.node for record in old_state.members), *self._cluster.nodes)}
        cutoff_day = find_cutoff_day(plan.ledger.chain.values())
        state = restore.RestoredState(plan.epoch_start + 1, plan.ledger.head, time.time(), cutoff_day)
        state.add_retention(old_state.retention)
        state.add_shards(catalog, records.copies, self._settings.config.serving.threshold)
        # For an erasure that both have applied, the backup has the count.
        copies = [*records.copies, *(self._backup.shards if self._backup else ())]
        built_ids = {ensemble.id for ensemble in catalog.ensembles if ensemble.is_ready}
        results = [result for copy in copies for result in copy.results if result.ensemble_id in built_ids]
        # An object of the old state that is gone was rewritten by a job whose results that state lacks.
        has_lost_results = records.find_missing_keys(self._disks, old_state.manifest_keys, old_state.batch_keys)
        counted_ids = set() if has_lost_results else {details.status.id for details in old_state.erasures}
        plan.reopen_erasures(records.erasure_ids)
        state.add_erasures(plan.ledger.chain.values(), plan.find_finished_ids(), plan.erasures, results, counted_ids)
        state.add_members(members.values(), old_state)
        state.add_unread_data(unread_data)
        # An empty cluster that was founded only to be restored may have recorded other defaults than the backup's.
        await store.compare_and_write({}, {IDENTITY_KEY: msgspec.json.encode(self._identity)})
        await log.replace_state(plan.epoch_start + 1, state.take_changes())
        read_names = {node.name for node in self._disks.descriptions}
        promoted_copies = [copy for copy in records.copies if get_ensemble_id(copy.shard_index) == catalog.promoted_id]
        return RestoreResult(
            epoch=plan.epoch_start >> EPOCH_SHIFT,
            version=plan.epoch_start + 1,
            record_count=sum(copy.record_count for copy in promoted_copies),
            removed_record_count=sum(result.matched_records for copy in promoted_copies for result in copy.results),
            erasure_sequence=plan.ledger.head.sequence,
            voting_shards=sum(copy.model is not None for copy in promoted_copies),
            dropped_shards=sum(copy.model is None and copy.record_count > 0 for copy in promoted_copies),
            renumbered_erasure_count=sum(len(entry.erasures) for entry in plan.ledger.new_entries),
            lost_erasure_ids=plan.lost_erasure_ids,
            missing_keys=sorted(missing_keys),
            # With s3, the nodes hold no records.
            unread_nodes=sorted(members.keys() - read_names) if unread_data and not self._cluster.s3 else [],
            unread_keys=sorted(unread_data.damaged_keys) if unread_data else [],
        )

    def _select_catalog(self, old_state: restore.OldState, plan: RestorePlan) -> Catalog:
        # A disk without a catalog has the founding one.
        catalogs = [
            resolve_catalog(None, self._settings.config),
            *self._disks.catalogs,
            *filter(None, [old_state.catalog]),
        ]
        shard_indexes = list(self._disks.manifests)
        if self._backup:
            catalogs.append(self._backup.catalog)
            shard_indexes += (copy.shard_index for copy in self._backup.shards)
        sources = [self._backup.catalog] if self._backup and self._options.discards_newer_records else catalogs
        catalog = select_restored_catalog(sources, set(map(get_ensemble_id, shard_indexes)))
        for ensemble in catalog.ensembles:
            load_ensemble_model(ensemble)  # A missing plug-in must fail before anything has changed.
        # The new revision supersedes every copy of an earlier catalog.
        return replace(catalog, revision=plan.epoch_start + 1) if any(item.revision for item in catalogs) else catalog

    def _rebuild_incomplete_ensembles(self, catalog: Catalog, records: MergedRecords) -> Catalog:
        record_counts: Counter[int] = Counter()
        for copy in records.copies:
            record_counts[get_ensemble_id(copy.shard_index)] += copy.record_count
        if self._backup:
            # Records that are newer than the backup can outweigh a lost shard, so an ensemble with one counts as empty.
            backup_ids = {item.id for item in self._backup.catalog.ensembles if item.is_ready}
            for ensemble in catalog.ensembles:
                if ensemble.id not in backup_ids and not all(map(self._disks.manifests.get, ensemble.shard_indexes)):
                    record_counts[ensemble.id] = 0
        new_catalog = rebuild_incomplete_ensembles(catalog, record_counts)
        if new_catalog.promoted_id != catalog.promoted_id:
            names = catalog.get_ensemble(None).name, new_catalog.get_ensemble(None).name
            logger.warning("ensemble %s has lost records and is built again, so %s is now promoted", *names)
        return new_catalog

    def _create_plan(self, metadata: LedgerContents) -> RestorePlan:
        return plan_restore(
            self._node_ledger.contents,
            [*(source.contents for source in self._other_ledgers), metadata],
            self._evidence,
            accepts_lost_ledger=self._options.accepted_loss == "all_nodes",
        )

    async def _read_node_ledger(self) -> LedgerSource:
        quorum_nodes = self._quorum_nodes
        nodes = list(await self._call_nodes(quorum_nodes, "ledger", ReadItems([WATERMARK_KEY])))
        absent_names = [node.name for node in quorum_nodes if node not in nodes]
        if len(absent_names) > count_tolerated_absences(len(quorum_nodes)):
            has_majority = len(nodes) >= compute_majority_size(len(quorum_nodes))
            if not has_majority or self._options.accepted_loss == "none":
                raise InvalidInputError(
                    f"the ledger does not answer on {absent_names}: start `expunge node --restore` there"
                    + (", or pass --allow-two-ledgers if the machine is lost" if has_majority else "")
                )
        return await read_node_ledger(Ledger(self._pool, nodes), self._identity.key_fingerprint)

    async def _scan_disks(self) -> SurvivingDisks:
        try:
            descriptions = await self._call_nodes(self._cluster.nodes, "store", DescribeDisk())
        except InvalidInputError as error:
            raise InvalidInputError(f"start every node from this release, with --restore: {error}") from error
        if len(descriptions) < compute_quorum_size(len(self._cluster.nodes)):
            raise InvalidInputError(
                f"only {len(descriptions)} stores accept writes: start `expunge node --restore` on each"
            )
        disks = SurvivingDisks(self._pool, descriptions, open_bucket(self._settings))
        await disks.scan_objects()
        return disks

    async def _call_nodes(
        self, nodes: Sequence[NodeConfig], service: Service, request: Request[Reply]
    ) -> dict[NodeConfig, Reply]:
        """Return the replies of the nodes that answer within NODE_TIMEOUT_SECONDS."""
        replies = {}

        async def call_node(node: NodeConfig) -> None:
            deadline = time.monotonic() + NODE_TIMEOUT_SECONDS
            while (timeout_seconds := deadline - time.monotonic()) > 0:
                with contextlib.suppress(UnavailableError):
                    replies[node] = await self._pool.call(node.host, node.get_port(service), request, timeout_seconds)
                    return
                await asyncio.sleep(RETRY_DELAY_SECONDS)

        await asyncio.gather(*map(call_node, nodes))
        return replies

    def _check_specifications(self, stored_specification: TrainingSpecification | None) -> None:
        """Ids are normalized, hashed and placed by the specification, so data from another one cannot be merged."""
        specification = self._identity.specification
        backup_heads = {head for source in self._other_ledgers for head in source.entry_items}
        has_own_entries = not backup_heads.issuperset(self._node_ledger.entry_items)
        for node, disk in self._disks.descriptions.items():
            disk_specification = stored_specification or disk.specification
            has_own_objects = bool(disk.groups) and not self._options.discards_newer_records
            # A node with an empty disk has the defaults of a new cluster, and has copied its entries from its peers.
            has_own_data = has_own_objects or (has_own_entries and bool(disk.groups or stored_specification))
            if disk_specification != specification and has_own_data:
                raise InvalidInputError(
                    f"{node.name} holds records or erasures of another specification: {disk_specification}, not"
                    f" {specification}. Restore a backup into an empty cluster, and run --from-disks on {node.name}"
                )

    async def _read_old_state(self, log: CommitLog) -> restore.OldState:
        try:
            await log.read_state()
            return restore.load_old_state(log.state, log.position.commit_number, self._settings.config)
        except (InvariantError, msgspec.DecodeError) as error:
            logger.warning("ignoring the old control state: %s", error)
            return restore.OldState(log.position.commit_number)

    def _check_metadata_owner(self, old_state: restore.OldState) -> None:
        """A rehearsal that copies `etcd_endpoints` and `etcd_prefix` would replace the state of the original."""
        old_addresses = {(record.node.host, record.node.base_port) for record in old_state.members}
        addresses = {(node.host, node.base_port) for node in self._cluster.nodes}
        if self._cluster.etcd_endpoints and old_addresses and old_addresses.isdisjoint(addresses):
            raise InvalidInputError(
                f"[cluster] etcd_prefix {self._cluster.etcd_prefix!r} holds the cluster at {sorted(old_addresses)}:"
                " give this one another etcd_prefix"
            )

    async def _merge_records(
        self, plan: RestorePlan, catalog: Catalog, report_progress: ReportProgress
    ) -> MergedRecords:
        disks = None if self._options.discards_newer_records else self._disks
        merge = RecordMerge(self._settings, plan, catalog, self._backup, disks)
        try:
            return await merge.write_shards(list(self._disks.descriptions), report_progress)
        except DiskFullError as error:
            raise DiskFullError(
                f"{error}. A restore needs room for the old and the new objects: free space or add nodes, and run it"
                " again"
            ) from error

    def _is_metadata_current(self, old_state: restore.OldState) -> bool:
        ledgers = [source.contents for source in (self._node_ledger, *self._other_ledgers)]
        return (
            old_state.version_history is not None
            and self._options.accepted_loss != "all_nodes"
            and old_state.commit_number >= max(ledger.commit_number for ledger in ledgers)
            and old_state.ledger_head.sequence >= max(ledger.head.sequence for ledger in ledgers)
        )

    def _find_unread_data(
        self, plan: RestorePlan, catalog: Catalog, old_state: restore.OldState, records: MergedRecords
    ) -> tuple[set[str], UnreadData | None]:
        """Return the keys that are known to be missing from `records`, and what the stores must keep."""
        if self._options.discards_newer_records:
            return set(), None
        is_metadata_current = self._is_metadata_current(old_state)
        if is_metadata_current:
            missing_keys = records.find_missing_keys(self._disks, old_state.manifest_keys, old_state.batch_keys)
        else:
            missing_keys = records.find_missing_keys(self._disks, self._disks.list_latest_manifest_keys(catalog), [])
        if self._options.discards_unread_data:
            return missing_keys, None
        read_disk_ids = frozenset(disk.disk_id for disk in self._disks.descriptions.values())
        return missing_keys, select_unread_data(
            old_state.unread_data,
            UnreadData(plan.epoch_start, read_disk_ids, frozenset(records.damaged_keys)),
            has_all_committed_records=is_metadata_current and not missing_keys,
        )
