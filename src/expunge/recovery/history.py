"""The ledger after a recovery: the new epoch, the merged chain, and the evidence that an entry is lost."""

from dataclasses import dataclass

from expunge.control.state.skipped_attempts import is_skipped_by_recovery
from expunge.errors import InvalidInputError
from expunge.formats import EPOCH_SHIFT, LedgerEntry, LedgerHead, parse_object_key
from expunge.recovery.evidence import Evidence, LedgerContents
from expunge.recovery.ledger_merge import MergedLedger, find_missing_sequence, is_chain_complete, merge_entries

# Versions stay below 2^53.
MAX_EPOCH = 2 ** (53 - EPOCH_SHIFT) - 1
# A lost ledger may have seen recoveries that no surviving copy has. Their versions and object keys must not be reused.
SKIPPED_EPOCH_COUNT = 32


@dataclass(frozen=True)
class History:
    epoch: int
    ledger: MergedLedger
    # The nodes' copy if they may have served predictions, and otherwise an empty one.
    served_ledger: LedgerContents
    # The lowest sequence of an entry that is known to have existed, and that no copy holds.
    lost_sequence: int | None
    # Some object belongs to a history of which neither the nodes nor an archive have the ledger.
    has_objects_without_ledger: bool
    # An archive shows what the disks lack, so this recovery applies or reports it.
    is_rollback_archived: bool

    @property
    def epoch_start(self) -> int:
        return self.epoch << EPOCH_SHIFT


def plan_history(evidence: Evidence) -> History:
    nodes, copies = evidence.nodes, evidence.list_ledgers()
    entries = {head: entry for copy in copies for head, entry in copy.entries.items()}
    numbers = [evidence.inventory.last_attempt_id, *(copy.commit_number for copy in copies)]
    numbers.append(evidence.metadata.header.reserved_attempt_id)
    # A store keeps its copy until the next start, and it must not cover the objects of this recovery.
    numbers += (item.last_attempt_id for unread in evidence.inventory.unread_data_copies for item in unread.skipped)
    numbers += (entry.commit_number for entry in entries.values())
    epoch = (max(numbers) >> EPOCH_SHIFT) + 1 + SKIPPED_EPOCH_COUNT * evidence.consent.accepts_lost_ledger
    if epoch > MAX_EPOCH:
        raise InvalidInputError(f"the cluster has been restored too often: {epoch=}, {MAX_EPOCH=}")
    # A cluster that was founded only to be restored has served nothing, so its own history does not count.
    has_served = evidence.inventory.last_attempt_id > 0 or nodes.commit_number >> EPOCH_SHIFT > 0
    # The sequences that the cluster has last committed keep their meaning.
    base_head = max(evidence.metadata.ledger, nodes, key=lambda copy: copy.commit_number).head
    keeps_base = (has_served or not evidence.consent.is_restore) and is_chain_complete(entries, base_head)
    ledger = merge_entries(entries, epoch << EPOCH_SHIFT, base_head if keeps_base else None)
    served_ledger = nodes if has_served else LedgerContents()
    lost_sequence = _find_lost_sequence(evidence, entries, ledger)
    is_archived = _is_rollback_archived(evidence)
    return History(epoch, ledger, served_ledger, lost_sequence, _has_objects_without_ledger(evidence), is_archived)


def _has_objects_without_ledger(evidence: Evidence) -> bool:
    """Return whether the restore merges objects from a history whose ledger and archive it lacks.

    They precede the founding of this cluster, belong to a lost epoch, or were skipped together with the archive. Empty
    disks that find no archive found a new cluster, whose ledger and archive look complete. That archive may be ahead
    of the disks by now, so only a cluster that has never run can take an archive for that of the objects.
    """
    state, inventory, consent = evidence.metadata, evidence.inventory, evidence.consent
    if not consent.is_restore or consent.discards_newer_records:
        return False
    if state.header.reserved_attempt_id == 0 and not evidence.is_metadata_behind_nodes():
        return bool(inventory.readable_keys) and not evidence.is_archive_ahead()
    sources = [state.unread_data, *(inventory.unread_data_copies if evidence.is_metadata_behind_nodes() else ())]
    commit_number = state.commit_number if state.stored else evidence.nodes.commit_number
    next_epoch_start = ((commit_number >> EPOCH_SHIFT) + 1) << EPOCH_SHIFT
    ranges = set()
    for item in (item for unread in sources if unread for item in unread.skipped):
        if item.has_unread_archive:
            ranges.add(range(item.first_attempt_id, item.last_attempt_id + 1))
        # With the archive, an automatic recovery has applied or reported the erasures of the history that it lost.
        elif not is_skipped_by_recovery(item):
            first_id = 1 if item.first_attempt_id == 1 else max(item.first_attempt_id, next_epoch_start + 1)
            ranges.add(range(first_id, item.last_attempt_id + 1))
    attempt_ids = set(map(get_attempt_id, inventory.readable_keys))
    return any(attempt_id in item for item in ranges for attempt_id in attempt_ids)


def _is_rollback_archived(evidence: Evidence) -> bool:
    """Every archive is ahead of metadata that is lost or rolled back, so it must then be ahead of the nodes."""
    if evidence.has_unread_archive:
        return False  # Another archive may be that of a later history.
    if not evidence.is_metadata_behind_nodes():
        return evidence.is_state_rolled_back()
    nodes = evidence.nodes
    # An interrupted restore leaves intact metadata behind the nodes, whose watermark may lack its last change.
    change_number = max(nodes.change_number or 0, evidence.metadata.header.change_number)
    return any(
        (archive.change_number or 0) > change_number or archive.ledger.entries.keys() - nodes.entries.keys()
        for archive in evidence.archives
    )


def _find_lost_sequence(evidence: Evidence, entries: dict[LedgerHead, LedgerEntry], ledger: MergedLedger) -> int | None:
    # The recovery that started the nodes' epoch has dealt with the losses of the earlier epochs.
    first_number = evidence.nodes.commit_number >> EPOCH_SHIFT << EPOCH_SHIFT
    required_heads = [copy.head for copy in evidence.list_ledgers() if copy.commit_number >= first_number]
    if (sequence := find_missing_sequence(entries, required_heads)) is not None:
        return sequence
    # These sources name a sequence without its digest.
    sequences = [archive.last_sequence for archive in evidence.archives if archive.version >= first_number]
    for manifests in evidence.inventory.manifests.values():
        sequences += (item.erasure_sequence for key, item in manifests.items() if get_attempt_id(key) >= first_number)
    return ledger.head.sequence + 1 if max(sequences, default=0) > ledger.head.sequence else None


def get_first_version_limit(commit_number: int) -> int:
    """Return a version above the first of any archive that the cluster at `commit_number` creates later.

    A copy that is restored onto empty disks starts SKIPPED_EPOCH_COUNT epochs later, so its archive starts above it.
    """
    return commit_number + (SKIPPED_EPOCH_COUNT << EPOCH_SHIFT) // 2


def get_attempt_id(key: str) -> int:
    _, attempt_id = parse_object_key(key)
    return attempt_id
