"""`plan_recovery`: every decision of a recovery, as a pure function of its evidence.

After the plan's commit:
- The chain has every erasure and the latest retention cutoff of every copy of the ledger.
- No version, commit number or object key of the old history is used again.
- Every stored status of an erasure is true (`erasures.py`).
- No model votes that may have seen an erased or expired record, and no unread record is deleted.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from expunge.control.state.recovery_report import RecoveryRecord
from expunge.control.state.skipped_attempts import add_skipped_attempts
from expunge.errors import ArchiveForkedError, LedgerRolledBackError, RolledBackError
from expunge.formats import BATCH_GROUP, EPOCH_SHIFT, LedgerEntry, create_object_key, find_cutoff_day
from expunge.protocol import UnreadData
from expunge.recovery.erasures import ErasurePlan, plan_erasures
from expunge.recovery.evidence import Evidence, Inventory
from expunge.recovery.history import History, get_attempt_id, plan_history
from expunge.recovery.report import plan_report
from expunge.recovery.shards import ShardPlan, plan_shards

LOST_LEDGER_ADVICE = (
    "erased users could return. Recover the `ledger` directories, or run `expunge restore` with --allow-lost-ledger,"
    " which keeps every erasure that a node, the backup or the ledger archive still has"
)
_RESTORE_ADVICE = "Stop the cluster and run `expunge restore --from-disks`."


@dataclass(frozen=True)
class RecoveryPlan:
    # Why the plan needs a consent that the evidence lacks. Nothing of such a plan may be executed.
    refusal: RolledBackError | None
    # False if the control state is current, and only the ledger lacks items.
    replaces_state: bool
    history: History
    shards: ShardPlan
    erasures: ErasurePlan
    # What the stores must keep.
    unread_data: UnreadData | None
    record: RecoveryRecord

    @property
    def first_number(self) -> int:
        """The number and the version of the plan's commit, and the attempt id of the objects that a restore writes."""
        return self.history.epoch_start + 1

    @property
    def cutoff_day(self) -> int:
        return find_cutoff_day(self.history.ledger.chain.values())

    def get_last_attempt_id(self, inventory: Inventory) -> int:
        """Return the highest attempt id of the objects that the restore has written."""
        return max(inventory.fill_attempt_ids.values(), default=self.first_number)

    def find_finished_sequence(self) -> int:
        """Return the sequence through which every erasure is purged."""
        sequences = (details.status.sequence - 1 for details in self.erasures.list_unfinished())
        return min(sequences, default=self.history.ledger.head.sequence)


def plan_recovery(evidence: Evidence) -> RecoveryPlan:
    """A restore calls this again once it has rewritten the shards. The history and the refusal stay the same."""
    history = plan_history(evidence)
    shards = plan_shards(evidence, history)
    erasures = plan_erasures(evidence, history, shards)
    refusal: RolledBackError | None = None
    if (loss := _describe_ledger_loss(evidence, history)) and not evidence.consent.accepts_lost_ledger:
        refusal = LedgerRolledBackError(f"{loss}, so {LOST_LEDGER_ADVICE}")
    elif not evidence.consent.is_restore:
        refusal = _find_fork(evidence, history) or _find_later_objects(evidence, shards)
    return RecoveryPlan(
        refusal,
        evidence.requires_new_epoch(),
        history,
        shards,
        erasures,
        _select_unread_data(evidence, history, shards),
        plan_report(evidence, history, shards, erasures, has_lost_ledger=loss is not None),
    )


def _describe_ledger_loss(evidence: Evidence, history: History) -> str | None:
    nodes, backup = evidence.nodes, evidence.backup
    # At a start, the old state shows which entries the ledger needs.
    if nodes.lost_majority_watermark == nodes.commit_number and evidence.consent.is_restore:
        return "a majority of the members has lost its ledger"
    # A recovery since the backup has dealt with the rollback that removed its marker, if an archive showed it.
    epoch_start = nodes.archived_rollback_watermark if backup and backup.ledger.has_archive else 0
    if backup and not backup.is_known and backup.ledger.commit_number >= epoch_start:
        return "the ledger has no record of this backup, and was lost or rolled back"
    if history.lost_sequence is not None:
        return (
            f"the ledger was lost or rolled back, and has a gap: the entry with sequence {history.lost_sequence} is in"
            " no copy"
        )
    if history.has_objects_without_ledger:
        return "the ledger was lost or rolled back, and the stores hold objects of a history that it does not have"
    return None


def _list_archived_entries(evidence: Evidence, history: History) -> list[LedgerEntry]:
    """Omit an earlier leader's late entry if the plan merges it, and a later epoch has archived that sequence."""
    entries = {head: entry for archive in evidence.archives for head, entry in archive.ledger.entries.items()}
    shared_heads = entries.keys() & history.ledger.chain.keys() if evidence.requires_new_epoch() else ()
    epochs = {head.sequence: entries[head].commit_number >> EPOCH_SHIFT for head in shared_heads}
    return [entry for entry in entries.values() if entry.commit_number >> EPOCH_SHIFT >= epochs.get(entry.sequence, 0)]


def _find_fork(evidence: Evidence, history: History) -> RolledBackError | None:
    moved_ids = {erasure.id for entry in history.ledger.new_entries for erasure in entry.erasures}
    old_entries = (entry for entry in history.ledger.chain.values() if entry.commit_number < history.epoch_start)
    archived_entries = _list_archived_entries(evidence, history)
    archived_ids = {erasure.id for entry in archived_entries for erasure in entry.erasures}
    if moved_ids.isdisjoint(archived_ids) and find_cutoff_day(archived_entries) <= find_cutoff_day(old_entries):
        return None
    return ArchiveForkedError(
        "the cluster and its ledger archive each have entries that the other lacks. A restore confirms that both belong"
        f" to this cluster, and merges them. {_RESTORE_ADVICE}"
    )


def _find_later_objects(evidence: Evidence, shards: ShardPlan) -> RolledBackError | None:
    """A leader with a rolled-back state would sweep later objects, and with them the only copies of their records."""
    inventory = evidence.inventory
    if not evidence.is_archive_ahead():
        return None
    if inventory.absent_names and (evidence.is_state_rolled_back() or shards.missing_keys):
        reason = f"the stores of {inventory.absent_names} may hold later objects, and do not answer; start them"
    elif inventory.last_attempt_id > evidence.metadata.header.reserved_attempt_id:
        reason = "a node or the bucket has kept later objects"
    elif shards.missing_keys:
        reason = f"{len(shards.missing_keys)} objects of that time are gone, such as {min(shards.missing_keys)}"
    else:
        return None
    return RolledBackError(f"the ledger archive shows that the disks were rolled back, but {reason}. {_RESTORE_ADVICE}")


def _select_unread_data(evidence: Evidence, history: History, shards: ShardPlan) -> UnreadData | None:
    previous, inventory, consent = evidence.metadata.unread_data, evidence.inventory, evidence.consent
    if not consent.is_restore:
        # A start reads only the batches of open ingests. A disk that it has not asked may complete a partial one.
        header = evidence.metadata.header
        batch_keys = {item.batch.object.reference.key for items in inventory.open_batches.values() for item in items}
        for attempt_id in header.open_ingest_ids:
            keys = frozenset(key for key in batch_keys if get_attempt_id(key) == attempt_id)
            if create_object_key(BATCH_GROUP, attempt_id, "batch") not in keys:
                disk_ids = frozenset(inventory.open_batches)
                previous = add_skipped_attempts(previous, attempt_id, attempt_id, disk_ids, keys)
        return add_skipped_attempts(
            previous,
            header.reserved_attempt_id + 1,
            history.epoch_start,
            has_unread_archive=evidence.has_unread_archive,
        )
    if consent.discards_newer_records or consent.discards_unread_data:
        return None
    if not shards.is_metadata_current or shards.missing_keys:
        return UnreadData(history.epoch_start, inventory.disk_ids, frozenset(inventory.damaged_keys))
    # The restore has merged every record of the last commit, so the other objects of that epoch are duplicates or were
    # never acknowledged. Only what was unread before is still missing.
    if previous is None:
        return None
    ranges = [range(item.first_attempt_id, item.last_attempt_id + 1) for item in previous.skipped]
    ranges.append(range(previous.epoch_start))
    damaged_keys = {key for key in inventory.damaged_keys if any(get_attempt_id(key) in item for item in ranges)}
    damaged_keys |= previous.damaged_keys & inventory.damaged_keys
    if not previous.read_disk_ids <= inventory.disk_ids:
        # Those that this restore has not merged may be on a disk that is absent now.
        damaged_keys |= previous.damaged_keys - inventory.readable_keys
    return UnreadData(
        previous.epoch_start,
        previous.read_disk_ids | inventory.disk_ids,
        frozenset(damaged_keys),
        tuple(replace(item, read_disk_ids=item.read_disk_ids | inventory.disk_ids) for item in previous.skipped),
    )
