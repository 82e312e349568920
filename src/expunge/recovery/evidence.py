"""The input of `plan_recovery`: everything that has survived of a cluster. Any part may be empty or rolled back."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from expunge.catalog import Catalog, EnsembleDefinition, create_default_catalog
from expunge.config import Config, NodeConfig
from expunge.control.nodes.membership import MemberRecord
from expunge.control.shards import load_shards
from expunge.control.state.entities import (
    BATCH_PREFIX,
    ERASURE_PREFIX,
    HEADER_KEY,
    UNREAD_DATA_KEY,
    BatchRecord,
    ErasureRecord,
    HeaderRecord,
)
from expunge.control.state.recovery_report import RECOVERY_KEY, RecoveryRecord
from expunge.control.state.results import load_results
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.tracker import VersionTracker
from expunge.formats import EPOCH_SHIFT, Batch, ErasureDetails, LedgerEntry, LedgerHead, ShardCopy, VersionHistory
from expunge.protocol import UnreadData
from expunge.storage.archive.ledger_archive import ArchiveRecord


@dataclass
class LedgerContents:
    """What the nodes, a backup, an archive or the control state hold of the ledger."""

    entries: dict[LedgerHead, LedgerEntry] = field(default_factory=dict)
    # The commit watermark: the last commit that is known here, and the head of the ledger in that commit.
    commit_number: int = 0
    head: LedgerHead = field(default_factory=LedgerHead)
    erasures: list[ErasureDetails] = field(default_factory=list)
    # By erasure id, the epoch of the recovery that revoked its earlier statuses.
    revocation_epochs: dict[str, int] = field(default_factory=dict)
    # Whether this copy names a ledger archive. After a rollback, its cluster then leads only in a new epoch.
    has_archive: bool = False
    archive_record: ArchiveRecord | None = None
    # The watermark at which a majority last started with empty ledgers. A later one shows that the loss was dealt with.
    lost_majority_watermark: int | None = None
    # The watermark that the last restore wrote, and the commit that was the cluster's last then, if it knew that.
    restored_commit: tuple[int, int] | None = None
    # `HeaderRecord.change_number` at the watermark. None if a release before 0.4.0 wrote that.
    change_number: int | None = None
    # The watermark of the last recovery with `History.is_rollback_archived`, or 0.
    archived_rollback_watermark: int = 0


@dataclass(frozen=True)
class ArchiveContents:
    # Its `commit_number` is a lower bound, in the epoch of `version`.
    ledger: LedgerContents
    version: int
    # See `HeaderRecord.change_number`. None if release 0.2.0 wrote the archive.
    change_number: int | None
    # Above the sequence of `ledger.head` if the last entries of the archive are damaged.
    last_sequence: int = 0
    # The disk list of `control/nodes/membership.py`. Empty for the archive of this cluster's parent.
    disks: Sequence[MemberRecord] = ()
    # See `Claim.lease_seconds`. 0 for the archive of this cluster's parent.
    lease_seconds: float = 0
    # See `LedgerArchive.write_takeover`.
    takeover_number: int = 0


@dataclass(frozen=True)
class BackupContents:
    ledger: LedgerContents
    catalog: Catalog
    shards: Sequence[ShardCopy]
    started_at: float
    # Whether the nodes' ledger has the backup's marker.
    is_known: bool


class OldState:
    """The control state that a recovery replaces."""

    def __init__(self, config: Config, stored: Mapping[str, bytes], commit_number: int) -> None:
        self.stored = stored
        self.commit_number = commit_number
        self.header = next(load_values(stored, HEADER_KEY, HeaderRecord), HeaderRecord())
        self.shards: ShardTable = load_shards(stored, config, 0)
        if not self.shards.catalog.revision:  # A restore may give an empty cluster the specification of its backup.
            cluster_version = self.shards.catalog.cluster_version
            self.shards.apply_catalog(create_default_catalog(config.get_specification(), cluster_version))
        self.batches: list[Batch] = [record.batch for record in load_values(stored, BATCH_PREFIX, BatchRecord)]
        self.version_history: VersionHistory = VersionTracker(WriteBatch(), stored, self.shards).get_history()
        self.unread_data = next(load_values(stored, UNREAD_DATA_KEY, UnreadData), None)
        self.recovery = next(load_values(stored, RECOVERY_KEY, RecoveryRecord), None)

    @cached_property
    def erasure_records(self) -> dict[str, ErasureRecord]:
        """The erasures that had not yet moved to the ledger, by id."""
        return {record.status.id: record for record in load_values(self.stored, ERASURE_PREFIX, ErasureRecord)}

    @cached_property
    def ledger(self) -> LedgerContents:
        erasures = {key: ErasureDetails(record.status, []) for key, record in self.erasure_records.items()}
        for erasure_id, results in load_results(self.stored).items():
            erasures[erasure_id].results.extend(results)
        return LedgerContents({}, self.commit_number, self.header.ledger_head, list(erasures.values()))

    def precedes_unread_data(self, erasure_id: str) -> bool:
        return erasure_id in self.erasure_records and self.erasure_records[erasure_id].precedes_unread_data

    def list_root_keys(self) -> list[str]:
        """Return the keys of the manifests and batches, through which the state reaches every record."""
        keys = [shard.record.manifest.key for shard in self.shards if shard.record.manifest]
        return keys + [batch.object.reference.key for batch in self.batches]

    def is_behind(self, version: int, change_number: int | None, commit_number: int) -> bool:
        """Return whether a commit with one of these values is a later one."""
        has_later_change = (change_number or 0) > self.header.change_number
        return version > self.version_history.version or has_later_change or commit_number > self.commit_number


class StoredManifest(NamedTuple):
    erasure_sequence: int
    # Its segments and marker runs. Checkpoints and models can be recomputed, so their absence is evidence of nothing.
    record_keys: list[str]


@dataclass(frozen=True, kw_only=True)
class Inventory:
    """The objects on the disks and in the bucket. A start asks only for those of `OldState.list_root_keys`."""

    # 0 if there is no object.
    last_attempt_id: int = 0
    # The objects of which a copy exists. Once a restore has read them: those whose records it has merged.
    readable_keys: Set[str] = frozenset()
    # The members whose stores do not answer, and the disks of those that do.
    absent_names: Sequence[str] = ()
    disk_ids: frozenset[str] = frozenset()
    # At a start, by the id of each disk that has answered, its batches of `HeaderRecord.open_ingest_ids`.
    open_batches: Mapping[str, Sequence[BatchRecord]] = field(default_factory=dict)
    # By node, the disk to which a restore writes.
    written_disk_ids: Mapping[NodeConfig, str] = field(default_factory=dict)
    # By shard index and key, the readable manifests of each shard that has any object.
    manifests: Mapping[int, Mapping[str, StoredManifest]] = field(default_factory=dict)
    catalogs: Sequence[Catalog] = ()
    deleted_ensembles: Sequence[EnsembleDefinition] = ()
    # The stores' copies of `OldState.unread_data`, which survive a loss of the metadata.
    unread_data_copies: Sequence[UnreadData] = ()

    # A restore adds the following as it rewrites the shards.
    copies: Mapping[int, ShardCopy] = field(default_factory=dict)
    # The segments and batches that exist, and have no valid copy.
    damaged_keys: Set[str] = frozenset()
    # The erasures of which the disks hold a record.
    erasure_ids: Set[str] = frozenset()
    # By the id of each ensemble that it has filled with the records of others, the last attempt id of that step.
    fill_attempt_ids: Mapping[int, int] = field(default_factory=dict)


@dataclass(frozen=True, kw_only=True)
class Consent:
    """What the operator has allowed."""

    # `expunge restore` rewrites every shard and merges forks. A start keeps the objects and the chain of the old state.
    is_restore: bool = False
    # Continue although an erasure may be missing.
    accepts_lost_ledger: bool = False
    # Restore only the records of the backup.
    discards_newer_records: bool = False
    # Delete the objects that the cluster has kept as unread, and those that the restore cannot read.
    discards_unread_data: bool = False


@dataclass(frozen=True, kw_only=True)
class Evidence:
    config: Config
    unix_time: float
    nodes: LedgerContents
    metadata: OldState
    inventory: Inventory
    # In a restore, the ledger of each disk that it reads and that `nodes` does not include.
    disk_ledgers: Sequence[LedgerContents] = ()
    archives: Sequence[ArchiveContents] = ()
    # An archive that must exist could not be read, and the operator continues without it.
    has_unread_archive: bool = False
    backup: BackupContents | None = None
    consent: Consent = field(default_factory=Consent)

    def list_ledgers(self) -> list[LedgerContents]:
        backups = [self.backup.ledger] if self.backup else []
        archives = [archive.ledger for archive in self.archives]
        return [self.nodes, *self.disk_ledgers, *archives, *backups, self.metadata.ledger]

    def is_metadata_behind_nodes(self) -> bool:
        """Return whether the old state is lost, or precedes the commit watermark of the nodes."""
        return not self.metadata.stored or self.metadata.commit_number < self.nodes.commit_number

    def is_archive_ahead(self) -> bool:
        """Return whether an archive has a commit that the old state lacks."""
        return self._has_archived_commit(min_commit_number=0)

    def is_state_rolled_back(self) -> bool:
        """Return whether such a commit is one of the archives' last epoch, rather than an earlier leader's late entry.

        The last epoch has not applied a late entry, because that would have started another one.
        """
        last_epoch = max((archive.version for archive in self.archives), default=0) >> EPOCH_SHIFT
        return self._has_archived_commit(min_commit_number=last_epoch << EPOCH_SHIFT)

    def _has_archived_commit(self, min_commit_number: int) -> bool:
        """`min_commit_number` applies only to entries."""
        state, head = self.metadata, self.metadata.header.ledger_head
        entries = (entry for archive in self.archives for entry in archive.ledger.entries.values())
        return any(
            state.is_behind(item.version, item.change_number, item.takeover_number) for item in self.archives
        ) or any(entry.parent_head == head and entry.commit_number >= min_commit_number for entry in entries)

    def requires_new_epoch(self) -> bool:
        """Return whether the old state must be replaced. Behind an unread archive, the disks may be rolled back."""
        return self.consent.is_restore or self.has_unread_archive or self.is_archive_ahead()
