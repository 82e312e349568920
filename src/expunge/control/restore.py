"""I9: the control state that a restore replaces, and the first commit of the restored cluster."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from expunge.catalog import FOUNDING_ENSEMBLE_ID, Catalog, get_ensemble_id
from expunge.config import Config, NodeConfig
from expunge.control.acknowledgment import PredictorRegistry
from expunge.control.membership import MemberRecord, load_members, load_previous_directories, save_restored_members
from expunge.control.retention import RETENTION_KEY, AcceptedRetention
from expunge.control.rollback import load_header
from expunge.control.shard_table import CATALOG_KEY, ShardTable
from expunge.control.shards import load_shards
from expunge.control.state import (
    BATCH_PREFIX,
    ERASURE_PREFIX,
    HEADER_KEY,
    RESULT_PREFIX,
    UNREAD_DATA_KEY,
    BatchRecord,
    ErasureRecord,
    HeaderRecord,
    Shard,
    ShardRecord,
    create_erasure_record,
    get_erasure_key,
    get_result_key,
    get_shard_key,
)
from expunge.control.versions import VersionTracker
from expunge.control.write_batch import Changes, WriteBatch, load_values
from expunge.errors import InvalidInputError
from expunge.formats import (
    EPOCH_SHIFT,
    ErasureDetails,
    LedgerEntry,
    LedgerHead,
    ShardCopy,
    ShardResult,
    VersionHistory,
)
from expunge.protocol import UnreadData, is_worker_name

# Versions stay below 2^53.
MAX_EPOCH = 2 ** (53 - EPOCH_SHIFT) - 1


def compute_epoch_start(commit_numbers: Iterable[int]) -> int:
    """Return the first number of an epoch that is later than those of all `commit_numbers`."""
    epoch = (max(commit_numbers) >> EPOCH_SHIFT) + 1
    if epoch > MAX_EPOCH:
        raise InvalidInputError(f"the cluster has been restored too often: {epoch=}, {MAX_EPOCH=}")
    return epoch << EPOCH_SHIFT


@dataclass(frozen=True)
class OldState:
    """What a restore uses of the control state that it replaces. That state may be empty or rolled back."""

    commit_number: int
    ledger_head: LedgerHead = field(default_factory=LedgerHead)
    # Those that had not yet moved to the ledger.
    erasures: list[ErasureDetails] = field(default_factory=list)
    members: list[MemberRecord] = field(default_factory=list)
    previous_directories: list[MemberRecord] = field(default_factory=list)
    # None if the state is empty.
    version_history: VersionHistory | None = None
    manifest_keys: list[str] = field(default_factory=list)
    batch_keys: list[str] = field(default_factory=list)
    unread_data: UnreadData | None = None
    catalog: Catalog | None = None
    retention: AcceptedRetention | None = None
    # Whether the predictor of a worker is registered.
    has_workers: bool = False


def load_erasures(stored: Mapping[str, bytes]) -> list[ErasureDetails]:
    """Return the unfinished erasures of a control state."""
    records = load_values(stored, ERASURE_PREFIX, ErasureRecord)
    erasures = {record.status.id: ErasureDetails(record.status, []) for record in records}
    for result in load_values(stored, RESULT_PREFIX, ShardResult):
        erasures[result.erasure_id].results.append(result)
    return list(erasures.values())


def load_version_history(stored: Mapping[str, bytes], config: Config) -> VersionHistory:
    return VersionTracker(WriteBatch(), stored, load_shards(stored, config, 0)).get_history()


def load_old_state(stored: Mapping[str, bytes], commit_number: int, config: Config) -> OldState:
    if not stored:
        return OldState(commit_number)
    shards, header = load_shards(stored, config, 0), load_header(stored)
    # A cluster without records accepts any retention setting, which must not count as confirmed for a backup's records.
    retention = next(load_values(stored, RETENTION_KEY, AcceptedRetention), None) if header.last_batch_number else None
    predictors = PredictorRegistry(WriteBatch(), stored, config.serving.lease_seconds, 0)
    return OldState(
        commit_number,
        ledger_head=header.ledger_head,
        erasures=load_erasures(stored),
        members=load_members(stored),
        previous_directories=load_previous_directories(stored),
        version_history=load_version_history(stored, config),
        manifest_keys=[shard.record.manifest.key for shard in shards if shard.record.manifest],
        batch_keys=[record.batch.object.reference.key for record in load_values(stored, BATCH_PREFIX, BatchRecord)],
        unread_data=next(load_values(stored, UNREAD_DATA_KEY, UnreadData), None),
        catalog=shards.catalog,
        has_workers=any(is_worker_name(item.record.node_name) for item in predictors.registrations.values()),
        retention=retention,
    )


class RestoredState:
    """Builds the commit. Its number, its version and the attempt id of the restored objects are `first_number`."""

    def __init__(self, first_number: int, ledger_head: LedgerHead, unix_time: float, cutoff_day: int = 0) -> None:
        self._cutoff_day = cutoff_day
        self._first_number = first_number
        self._unix_time = unix_time
        self._write_batch = WriteBatch()
        self._write_batch.save(
            HEADER_KEY,
            HeaderRecord(
                ledger_head=ledger_head,
                reserved_attempt_id=first_number,
                last_batch_number=first_number,
                saved_at=unix_time,
                cutoff_day=cutoff_day,
            ),
        )

    def add_shards(self, catalog: Catalog, copies: Sequence[ShardCopy], threshold: float) -> None:
        """Add every shard of `catalog`. A copy without a model is fenced.

        The ensembles may have different records now, since their shards were copied at different times, or lost
        different objects. Each therefore copies its records to all others, which gives every one the union.
        """
        records = [self._create_shard_record(copy, catalog) for copy in copies]
        for record in records:
            self._write_batch.save(get_shard_key(record.index), record)
        shards = ShardTable(catalog, map(Shard, records))
        if shards.stored_catalog:
            self._write_batch.save(CATALOG_KEY, catalog)
        versions = VersionTracker(self._write_batch, {}, shards, threshold)
        versions.start_version(self._first_number, set(range(len(versions.header.page_versions))))

    def add_erasures(
        self,
        entries: Iterable[LedgerEntry],
        finished_ids: set[str],
        known_erasures: Mapping[str, ErasureDetails],
        results: Iterable[ShardResult],
        counted_ids: Collection[str],
    ) -> None:
        """Add the erasures of `entries` that are not finished. This commit enforces all of them.

        `known_erasures` is what survived of their state, and `results` is what the backup and the restore removed.
        For `counted_ids`, the two together cover every removed record. A lost job may have removed more of the others.
        """
        unfinished_ids = set()
        for entry in entries:
            for erasure in entry.erasures:
                if erasure.id in finished_ids:
                    continue
                unfinished_ids.add(erasure.id)
                record = create_erasure_record(erasure, entry.sequence)
                if known := known_erasures.get(erasure.id):
                    record.status = replace(known.status, sequence=entry.sequence)
                if record.status.retrained_at is None and erasure.id not in counted_ids:
                    record.status = replace(record.status, has_partial_counts=True)
                if record.status.acknowledged_at is None:
                    acknowledged_at = max(self._unix_time, record.status.received_at)
                    record.status = replace(
                        record.status, first_clean_version=self._first_number, acknowledged_at=acknowledged_at
                    )
                self._write_batch.save(get_erasure_key(erasure.id), record)
        # The results of a retrained erasure are final, although a build may still have held its records.
        retrained_ids = {key for key, details in known_erasures.items() if details.status.retrained_at is not None}
        results = (result for result in results if result.erasure_id not in retrained_ids)
        # A later result replaces an earlier one.
        for result in (*results, *(result for details in known_erasures.values() for result in details.results)):
            if result.erasure_id in unfinished_ids:
                self._write_batch.save(get_result_key(result), result)

    def add_members(self, nodes: Collection[NodeConfig], old_state: OldState) -> None:
        save_restored_members(self._write_batch, nodes, old_state.members, old_state.previous_directories)

    def add_unread_data(self, unread_data: UnreadData | None) -> None:
        if unread_data:
            self._write_batch.save(UNREAD_DATA_KEY, unread_data)

    def add_retention(self, retention: AcceptedRetention | None) -> None:
        if retention:
            self._write_batch.save(RETENTION_KEY, retention)

    def take_changes(self) -> Changes:
        return self._write_batch.take_changes()

    def _create_shard_record(self, copy: ShardCopy, catalog: Catalog) -> ShardRecord:
        other_ids = tuple(item.id for item in catalog.ensembles if copy.shard_index not in item.shard_indexes)
        model = copy.model
        if model and get_ensemble_id(copy.shard_index) != FOUNDING_ENSEMBLE_ID:
            # The restored erasures have no routes, and so cover this shard. The copy has kept its model only because
            # no tombstone names one of its users, so the model already enforces all of them.
            model = replace(model, erasure_sequence=copy.ledger_head.sequence)
        has_untrained_records = model is not None and model.record_count != copy.record_count
        return ShardRecord(
            copy.shard_index,
            manifest=copy.manifest,
            model=model,
            required_sequence=model.erasure_sequence if model else copy.ledger_head.sequence,
            trained_sequence=copy.trained_sequence,
            clean_sequence=copy.trained_sequence,
            compacted_batch_number=self._first_number,
            untrained_batch_number=model.batch_number + 1 if model and has_untrained_records else None,
            record_count=copy.record_count,
            slice_count=copy.slice_count,
            audited_at=self._unix_time,
            copy_target_ids=other_ids if copy.record_count or copy.has_markers else (),
            cutoff_day=self._cutoff_day,
            trained_cutoff_day=self._cutoff_day,
            undated_count=copy.undated_count,
        )
