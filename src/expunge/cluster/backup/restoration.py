"""I9: collects the evidence of a restore from running stores and a metadata store without a controller, and runs it.

Nothing changes before the plan has passed every check. The shards are then written under the new epoch, without the
data that the ledger erases. After the next start, the stores sweep the older objects that the restore has read.
"""

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from expunge.api import RecoveryReport
from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.free_space import check_free_space
from expunge.cluster.backup.original_stop import OriginalProbe
from expunge.cluster.backup.record_merge import RecordMerge, ReportProgress
from expunge.cluster.backup.restore_archives import RestoreArchives
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.cluster.backup.surviving_ledgers import find_ledger_nodes, read_disk_ledgers, read_merged_disk_ledger
from expunge.config import NodeConfig, ProcessSettings, Quorum, TrainingSpecification
from expunge.control.nodes.membership import load_members
from expunge.control.nodes.placement import place_restored_nodes
from expunge.control.replicas import compute_quorum_size, get_layout
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.errors import (
    ConflictError,
    DiskFullError,
    InvalidInputError,
    InvariantError,
    RolledBackError,
    UnavailableError,
)
from expunge.formats import BATCH_GROUP, ClusterIdentity
from expunge.identity.claims import RestoreMode
from expunge.models.registry import find_model_version
from expunge.protocol import GetLedgerHead
from expunge.recovery.evidence import (
    BackupContents,
    Consent,
    Evidence,
    Inventory,
    LedgerContents,
    OldState,
)
from expunge.recovery.execution import PlanExecutor
from expunge.recovery.history import get_attempt_id
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.nodes import call_available_nodes
from expunge.recovery.plan import RecoveryPlan, plan_recovery
from expunge.recovery.shards import ShardPlan
from expunge.services.bases.client import restore_base
from expunge.services.ensemble_models import check_model_version
from expunge.services.identity import IDENTITY_KEY
from expunge.storage.archive.location import read_location
from expunge.storage.ledger.client import Ledger
from expunge.storage.metadata.commit_log import CommitLog, Position, read_position
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.objects.backends import open_bucket
from expunge.storage.objects.protocol import DescribeDisk, DiskDescription
from expunge.storage.objects.restore_files import RestoreAttempt
from expunge.storage.quorum_view import QUORUM_KEY
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

# A leader that any standby does not hear from commits four times a second.
LEADER_TIMEOUT_SECONDS = 0.6
# A store starts after its supervisor, which may have answered a moment ago.
DESCRIBE_ATTEMPT_COUNT = 3


@dataclass(frozen=True, kw_only=True)
class RestoreOptions:
    """The losses that the operator accepts. By default there are none."""

    # See `Consent`.
    accepts_lost_ledger: bool = False
    discards_newer_records: bool = False
    discards_unread_data: bool = False
    # Replace a metadata store that does not answer, although it may be intact.
    replaces_metadata: bool = False
    # With --replace, the original is known to be stopped, although it cannot confirm that.
    is_original_stopped: bool = False


@dataclass(frozen=True)
class RestoreResult:
    cluster_id: str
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
    # These two repeat fields of `report`.
    lost_erasure_ids: list[str]
    missing_keys: list[str]
    # The nodes that did not answer, and the invalid objects. The stores keep these, and so no purge completes.
    unread_nodes: list[str]
    unread_keys: list[str]
    report: RecoveryReport


class RestoreObserver(NamedTuple):
    report_progress: ReportProgress
    # Once this has returned, the report counts as seen, and is no health problem.
    report_result: Callable[[RestoreResult], None]


class Restoration:
    """Call `read_sources`, and then `restore_cluster`. `settings` is that of any process of the cluster."""

    def __init__(
        self,
        settings: ProcessSettings,
        identity: ClusterIdentity,
        pool: RpcPool,
        backup: Backup | None,
        options: RestoreOptions,
        mode: RestoreMode | None,
    ) -> None:
        self._mode = mode
        self._settings = settings
        self._cluster = settings.config.cluster
        self._identity = identity
        self._pool = pool
        self._backup = backup
        self._options = options
        self._quorum_nodes = settings.get_initial_quorum().members
        self._copies = LedgerCopies(identity.key_fingerprint)
        # The members whose ledgers have answered.
        self._ledger_nodes: list[NodeConfig] = []
        self._deletion_error: UnavailableError | None = None
        needs_confirmation = mode == "replace" and not options.is_original_stopped
        self._original_probe = OriginalProbe(pool, read_location(settings)) if needs_confirmation else None

    async def check_identity(self) -> None:
        """Make the checks of `read_sources` on ids, claims and the original, before the members run ledger nodes."""
        for _ in range(DESCRIBE_ATTEMPT_COUNT):
            disks = await describe_disks(self._pool, self._cluster.nodes)
            if len(disks) == len(self._cluster.nodes):
                break
        self._check_disk_count(len(disks))
        members = [node for node in disks if node in self._quorum_nodes]
        nodes = await read_merged_disk_ledger(self._pool, members, self._copies, are_members=True)
        disk_ledgers = await read_disk_ledgers(self._pool, list(disks.keys() - members), self._copies)
        archives = RestoreArchives(self._settings, self._mode, nodes, self._read_backup(), disk_ledgers)
        archives.check_cluster_ids(has_objects=any(disk.groups for disk in disks.values()))
        await archives.read_archives(self._copies)
        if self._original_probe:
            await archives.list_running_originals(self._original_probe)

    async def read_sources(self, stored_specification: TrainingSpecification | None = None) -> None:
        """Read the ledgers and list the disks. Raise InvalidInputError for any fault that shows without the metadata.

        `stored_specification` is the one with which the disks were written, if their stores now run with another.
        """
        nodes, self._disks = await asyncio.gather(self._read_node_ledger(), self._scan_disks())
        backup, inventory, options = self._read_backup(), self._disks.create_inventory(), self._options
        self._check_interrupted_attempts()
        self._check_specifications(stored_specification, nodes, backup, inventory)
        if backup is None and inventory.last_attempt_id == 0 and not nodes.commit_number:
            raise InvalidInputError("the disks hold nothing to restore from: pass --backup")
        other_nodes = [node for node in self._disks.descriptions if node not in self._ledger_nodes]
        disk_ledgers = await read_disk_ledgers(self._pool, other_nodes, self._copies)
        self.archives = RestoreArchives(self._settings, self._mode, nodes, backup, disk_ledgers)
        self.archives.check_cluster_ids(has_objects=any(disk.groups for disk in self._disks.descriptions.values()))
        archives, has_unread_archive = await self.archives.read_archives(self._copies)
        self._evidence = Evidence(
            config=self._settings.config,
            unix_time=time.time(),
            nodes=nodes,
            disk_ledgers=disk_ledgers,
            metadata=OldState(self._settings.config, {}, 0),
            inventory=inventory,
            archives=archives,
            has_unread_archive=has_unread_archive,
            backup=backup,
            consent=Consent(
                is_restore=True,
                accepts_lost_ledger=options.accepts_lost_ledger,
                discards_newer_records=options.discards_newer_records,
                discards_unread_data=options.discards_unread_data,
            ),
        )
        _create_plan(self._evidence)
        if self._original_probe:
            await self.archives.list_running_originals(self._original_probe)

    async def restore_cluster(self, store: MetadataStore, position: Position, observer: RestoreObserver) -> None:
        """If another restore can run, `position` must precede `read_sources`, whose listing would lack its objects."""
        log = CommitLog(store, position)
        old_state = await self._read_old_state(log)
        # The ledger is read again, because only now is it known that no leader appends to it.
        nodes, _ = await asyncio.gather(self._read_node_ledger(), self._wait_for_commit(old_state))
        if await read_position(store) != log.position:
            raise InvalidInputError(
                "the cluster is running, or another restore is: the metadata store has changed. Stop the cluster first"
            )
        evidence = dataclasses.replace(self._evidence, nodes=nodes, metadata=old_state)
        self._check_metadata_owner(evidence.metadata)
        if self._options.discards_unread_data and old_state.stored:
            self._disks.omit_unread_objects(old_state)
            await self._disks.scan_objects()
            evidence = dataclasses.replace(evidence, inventory=self._disks.create_inventory())
        plan = _create_plan(evidence)
        if self._backup is None and old_state.list_root_keys():
            await self._inherit_model_version(store)
        self._check_models(plan.shards)

        # A restore that has been overtaken fails here, before its epoch would invalidate the other one's commit.
        await log.depose_leader()
        ledger = Ledger(self._pool, self._quorum_nodes)
        if self._mode == "replace":
            # A restore that cannot succeed must not stop the original. An interrupted one's objects are deleted later.
            if not self._disks.list_uncommitted_attempts():
                await self._check_free_space(evidence, plan)
            evidence = await self._replace_cluster(ledger, evidence)
            plan = _create_plan(evidence)
        elif self._mode is None:
            await self.archives.record_predecessors(ledger)
        await self.archives.claim_bucket_prefix()
        try:
            await self._restore_bases()
            await self._execute_plan(store, log, evidence, plan, observer)
        except DiskFullError as error:
            raise DiskFullError(
                f"{error}. A restore needs room for the old and the new objects: free space or add nodes, and run it"
                " again"
            ) from error
        if self._mode == "copy":
            await self.archives.record_copy(ledger)

    def check_deletions(self) -> None:
        """Raise UnavailableError if `restore_cluster` has left old objects (P8). This is a restore's last step."""
        if self._deletion_error:
            raise UnavailableError(
                "the restore is committed, and the cluster can start. But old objects remain, which may hold the data"
                " of purged erasures. Make them deletable, and the running cluster deletes them. Until then no erasure"
                " is `purged`, and another restore brings back their discarded records unless it has"
                f" --discard-newer-records. The deletion failed with: {self._deletion_error}"
            )

    async def _replace_cluster(self, ledger: Ledger, evidence: Evidence) -> Evidence:
        """Fence the original, and return `evidence` with what that has written since it was collected."""
        await self.archives.replace_cluster(ledger, self._original_probe)
        archives, has_unread_archive = await self.archives.read_archives(self._copies)
        evidence = dataclasses.replace(evidence, archives=archives, has_unread_archive=has_unread_archive)
        if not self._cluster.s3:
            return evidence
        await self._disks.scan_objects()
        return dataclasses.replace(evidence, inventory=self._disks.create_inventory())

    async def _restore_bases(self) -> None:
        if self._backup is not None:
            for base_digest in self._backup.base_digests:
                with self._backup.open_base(base_digest) as archive:
                    await restore_base(self._pool, list(self._disks.descriptions), archive)

    async def _check_free_space(self, evidence: Evidence, plan: RecoveryPlan) -> None:
        if not self._cluster.s3:
            # `SurvivingDisks.descriptions` predates the deletion of an interrupted restore's objects.
            known = self._disks.descriptions
            descriptions = {**known, **await describe_disks(self._pool, list(known))}
            layout = get_layout(place_restored_nodes(evidence.metadata.stored, descriptions, plan.shards.catalog))
            check_free_space(descriptions, layout, *self._estimate_write_sizes(plan.shards, evidence.metadata))

    async def _execute_plan(
        self, store: MetadataStore, log: CommitLog, evidence: Evidence, plan: RecoveryPlan, observer: RestoreObserver
    ) -> None:
        disks, marker_key = self._disks, self._backup.ledger.marker_key if self._backup else None
        if redundant_keys := disks.find_redundant_keys(marker_key, evidence.metadata.commit_number):
            await disks.delete_objects(redundant_keys)
            await disks.scan_objects()
            last_attempt_id = evidence.inventory.last_attempt_id  # The deleted keys must not be used again.
            inventory = dataclasses.replace(disks.create_inventory(), last_attempt_id=last_attempt_id)
            evidence = dataclasses.replace(evidence, inventory=inventory)
            plan = _create_plan(evidence)
        await self._check_free_space(evidence, plan)
        source_digest = disks.compute_source_digest(plan.first_number)
        attempt = RestoreAttempt(self._identity.specification, plan.first_number, source_digest, marker_key)
        await disks.save_attempt(attempt)
        # An empty cluster that was founded only to be restored may have recorded other defaults than the backup's.
        await store.compare_and_write({}, {IDENTITY_KEY: msgspec.json.encode(self._identity)})
        if self._cluster.etcd_endpoints and not self._settings.is_local_cluster:
            await _replace_stored_quorum(store, self._settings.get_initial_quorum())
        executor = PlanExecutor(Ledger(self._pool, self._quorum_nodes), log, self._copies)
        self._deletion_error = await executor.execute_restore(
            evidence,
            plan,
            RecordMerge(
                self._settings,
                self._backup,
                disks,
                place_restored_nodes(evidence.metadata.stored, disks.descriptions, plan.shards.catalog),
                self._options.discards_newer_records,
                observer.report_progress,
            ),
            lambda evidence, plan: observer.report_result(self._create_result(evidence, plan)),
        )
        try:
            await disks.save_attempt(replace(attempt, is_committed=True))
            await disks.delete_omitted_objects()
        except UnavailableError as error:
            logger.warning("the restore is committed, but a store has failed since: %s", error)

    def _check_models(self, shards: ShardPlan) -> None:
        """A missing plug-in must fail before anything has changed."""
        for ensemble in shards.catalog.ensembles:
            try:
                check_model_version(ensemble, self._identity, find_model_version(ensemble.specification))
            except InvalidInputError as error:
                if shards.newest_catalog.find_ensemble(ensemble.id):
                    raise
                raise InvalidInputError(
                    f"the deleted ensemble {ensemble.name} may have records that the others lack, but {error}. If"
                    " another ensemble is complete, --discard-unread deletes its objects instead"
                ) from error

    async def _inherit_model_version(self, store: MetadataStore) -> None:
        """With a bucket and an external etcd, the metadata can outlive every disk that knew the version."""
        if any(disk.model_version for disk in self._disks.descriptions.values()):
            return
        (data,) = await store.read([IDENTITY_KEY])
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            identity = msgspec.json.decode(data or b"", type=ClusterIdentity)
            if identity.specification == self._identity.specification:
                self._identity = replace(self._identity, model_version=identity.model_version)

    def _estimate_write_sizes(self, shards: ShardPlan, old_state: OldState) -> tuple[dict[int, int], int]:
        """Return the `replica_sizes` and the `batch_bytes` of `check_free_space`."""
        pending_sizes = self._estimate_pending_sizes(shards, old_state)
        sizes = {index: self._estimate_replica_size(index, pending_sizes[index]) for index in shards.conditions}
        source_sizes = [
            sum(
                self._estimate_replica_size(index, pending_sizes[index], includes_checkpoints=False)
                for index in ensemble.shard_indexes
            )
            for ensemble in shards.list_fill_ensembles()
        ]
        if any(source_sizes):
            # `RecordMerge.fill_ensemble` writes each source as batches, and then the promoted shards a second time.
            target_indexes = shards.catalog.get_ensemble(None).shard_indexes
            for index in target_indexes:
                sizes[index] += max(sizes[index], max(source_sizes) // len(target_indexes))
        for copy in self._backup.shards if self._backup else ():
            if copy.model and copy.shard_index in sizes:
                sizes[copy.shard_index] += copy.model.reference.size
        return sizes, sum(source_sizes)

    def _estimate_pending_sizes(self, shards: ShardPlan, old_state: OldState) -> dict[int, int]:
        """Return, by shard index, an even share of the bytes of each batch that the shard has not compacted."""
        batch_sizes = {
            key: size for disk in self._disks.descriptions.values() for key, size in disk.batch_sizes.items()
        }
        batch_numbers = {batch.object.reference.key: batch.number for batch in old_state.batches}
        batches = [
            (batch_numbers.get(key), get_attempt_id(key), batch_sizes.get(key, 0))
            for key in self._disks.list_keys(BATCH_GROUP)
        ]
        ensembles, pending_sizes = shards.catalog.ensembles, {}
        for ensemble in ensembles:
            for index in ensemble.shard_indexes:
                shard = old_state.shards.find_shard(index)
                # Of a batch that the state does not know, only a later manifest suggests that it is compacted.
                manifest_id = max(map(get_attempt_id, self._disks.manifests.get(index, ())), default=0)
                total_bytes = sum(
                    size
                    for number, attempt_id, size in batches
                    if (number > shard.record.compacted_batch_number if shard and number else attempt_id > manifest_id)
                )
                # A batch holds its records once for each ensemble.
                pending_sizes[index] = total_bytes // (len(ensembles) * len(ensemble.shard_indexes))
        return pending_sizes

    def _estimate_replica_size(self, shard_index: int, pending_bytes: int, includes_checkpoints: bool = True) -> int:
        """Return the bytes of the records and the durable checkpoints of the shard's largest source."""

        def compute_size(manifest: ShardManifest | None) -> int:
            if manifest is None:
                return 0
            sizes = [entry.size for entry in manifest.checkpoints if entry.is_durable and includes_checkpoints]
            return sum(sizes) + sum(item.size for item in manifest.list_irreplaceable_objects())

        backup_bytes = compute_size(self._backup.manifests.get(shard_index)) if self._backup else 0
        if self._options.discards_newer_records:
            return backup_bytes
        stored = self._disks.manifests.get(shard_index)
        manifest = stored[max(stored, key=get_attempt_id)] if stored else None
        return max(backup_bytes, compute_size(manifest) + pending_bytes)

    def _check_interrupted_attempts(self) -> None:
        needs_backup = any(attempt.backup_marker_key for attempt in self._disks.list_uncommitted_attempts())
        if needs_backup and self._backup is None and not self._options.discards_unread_data:
            raise InvalidInputError(
                "another restore, of a backup, is running or was interrupted, so the disks may lack records of that"
                " backup. Let it finish, or run it again. If the backup is lost, pass --discard-unread"
            )

    def _create_result(self, evidence: Evidence, plan: RecoveryPlan) -> RestoreResult:
        catalog, all_copies = plan.shards.catalog, evidence.inventory.copies
        promoted_copies = [all_copies[index] for index in catalog.get_ensemble(None).shard_indexes]
        # Each ensemble counts the same erased records, so the highest count holds.
        removed_record_count = max(
            sum(result.matched_records for index in ensemble.shard_indexes for result in all_copies[index].results)
            for ensemble in catalog.ensembles
        )
        members = (*(record.node for record in load_members(evidence.metadata.stored)), *self._cluster.nodes)
        unread_names = {node.name for node in members} - {node.name for node in self._disks.descriptions}
        ledger, report = plan.history.ledger, plan.record.report
        return RestoreResult(
            cluster_id=self._settings.cluster_id,
            epoch=plan.history.epoch,
            version=plan.first_number,
            record_count=sum(copy.record_count for copy in promoted_copies),
            removed_record_count=removed_record_count,
            erasure_sequence=ledger.head.sequence,
            voting_shards=sum(copy.model is not None for copy in promoted_copies),
            dropped_shards=sum(copy.model is None and copy.record_count > 0 for copy in promoted_copies),
            renumbered_erasure_count=sum(len(entry.erasures) for entry in ledger.new_entries),
            lost_erasure_ids=report.lost_erasure_ids,
            missing_keys=report.missing_keys,
            # With s3, the nodes hold no records.
            unread_nodes=sorted(unread_names) if plan.unread_data and not self._cluster.s3 else [],
            unread_keys=sorted(plan.unread_data.damaged_keys) if plan.unread_data else [],
            report=report,
        )

    async def _read_node_ledger(self) -> LedgerContents:
        self._ledger_nodes = await find_ledger_nodes(self._pool, self._quorum_nodes)
        return await self._copies.read_nodes(Ledger(self._pool, self._ledger_nodes), reads_all_nodes=True)

    def _read_backup(self) -> BackupContents | None:
        if (backup := self._backup) is None:
            return None
        ledger = LedgerContents(erasures=list(backup.ledger.unfinished_erasures))
        for items in backup.iterate_ledger_pages():
            self._copies.add_items(ledger, items)
        is_known = backup.ledger.marker_key in self._copies.node_keys
        return BackupContents(ledger, backup.catalog, backup.shards, backup.summary.started_at.timestamp(), is_known)

    def _check_disk_count(self, disk_count: int) -> None:
        if disk_count < compute_quorum_size(len(self._cluster.nodes)):
            raise InvalidInputError(f"only {disk_count} stores accept writes: start `expunge node --restore` on each")

    async def _scan_disks(self) -> SurvivingDisks:
        descriptions = await describe_disks(self._pool, self._cluster.nodes)
        self._check_disk_count(len(descriptions))
        disks = SurvivingDisks(self._pool, descriptions, open_bucket(self._settings))
        if self._options.discards_unread_data:
            disks.omit_unread_objects(None)
        await disks.scan_objects()
        return disks

    def _check_specifications(
        self,
        stored_specification: TrainingSpecification | None,
        nodes: LedgerContents,
        backup: BackupContents | None,
        inventory: Inventory,
    ) -> None:
        """Ids are normalized, hashed and placed by the specification, so data from another one cannot be merged."""
        specification = self._identity.specification
        has_own_entries = bool(nodes.entries.keys() - (backup.ledger.entries if backup else ()))
        # An erasure in a cluster without records leaves an empty manifest.
        has_data = any(get_object_kind(key) is not ObjectKind.MANIFEST for key in inventory.readable_keys)
        for node, disk in self._disks.descriptions.items():
            disk_specification = stored_specification or disk.specification
            if not specification.ensemble.has_checked_ids:  # Empty disks check their ids, which changes no stored one.
                ensemble = replace(disk_specification.ensemble, has_checked_ids=False)
                disk_specification = replace(disk_specification, ensemble=ensemble)
            has_own_objects = bool(disk.groups) and has_data and not self._options.discards_newer_records
            # A node with an empty disk has the defaults of a new cluster, and has copied its entries from its peers.
            has_own_erasures = has_own_entries and bool(disk.groups or stored_specification)
            # Erasures do not depend on the model or the aggregation, whose defaults differ between releases.
            aggregation = specification.ensemble.aggregation
            has_same_ids = replace(disk_specification.ensemble, aggregation=aggregation) == specification.ensemble
            if (has_own_objects and disk_specification != specification) or (has_own_erasures and not has_same_ids):
                raise InvalidInputError(
                    f"{node.name} holds records or erasures of another specification: {disk_specification}, not"
                    f" {specification}. Restore a backup into an empty cluster, and run --from-disks on {node.name}"
                )

    async def _wait_for_commit(self, old_state: OldState) -> None:
        """Give a leader of `old_state` time to commit. An idle one does so only for a linearizable request."""
        nodes = {record.node for record in load_members(old_state.stored)}
        calls = self._pool.call_nodes(nodes, "controller", GetLedgerHead(), LEADER_TIMEOUT_SECONDS)
        await asyncio.gather(calls, asyncio.sleep(LEADER_TIMEOUT_SECONDS))

    async def _read_old_state(self, log: CommitLog) -> OldState:
        config, commit_number = self._settings.config, log.position.commit_number
        try:
            await log.read_state()
            old_state = OldState(config, log.state, commit_number)
            _ = old_state.ledger
        except (InvariantError, RolledBackError, msgspec.DecodeError) as error:
            logger.warning("ignoring the old control state: %s", error)
            return OldState(config, {}, commit_number)
        return old_state

    def _check_metadata_owner(self, old_state: OldState) -> None:
        """A copy that keeps `etcd_endpoints` and `etcd_prefix` would replace the state of the original."""
        old_addresses = {(record.node.host, record.node.base_port) for record in load_members(old_state.stored)}
        addresses = {(node.host, node.base_port) for node in self._cluster.nodes}
        if self._cluster.etcd_endpoints and old_addresses and old_addresses.isdisjoint(addresses):
            raise InvalidInputError(
                f"[cluster] etcd_prefix {self._cluster.etcd_prefix!r} holds the cluster at {sorted(old_addresses)}:"
                " give this one another etcd_prefix"
            )


async def describe_disks(pool: RpcPool, nodes: Sequence[NodeConfig]) -> dict[NodeConfig, DiskDescription]:
    try:
        return await call_available_nodes(pool, nodes, "store", DescribeDisk())
    except InvalidInputError as error:
        raise InvalidInputError(f"start every node with --restore: {error}") from error


async def _replace_stored_quorum(store: MetadataStore, quorum: Quorum) -> None:
    """Store the `quorum` of a restore. An existing etcd outlives the disks, and its record may name lost members."""
    (data,) = await store.read([QUORUM_KEY])
    stored_quorum = msgspec.json.decode(data, type=Quorum) if data else quorum
    if (stored_quorum.members, stored_quorum.change) == (quorum.members, quorum.change):
        return
    if not await store.compare_and_write({QUORUM_KEY: data}, {QUORUM_KEY: msgspec.json.encode(quorum)}):
        raise ConflictError("the quorum was changed during the restore: stop the cluster, and restore again")


def _create_plan(evidence: Evidence) -> RecoveryPlan:
    plan = plan_recovery(evidence)
    if plan.refusal:
        raise InvalidInputError(str(plan.refusal))
    return plan
