"""I9: the decisions of a restore, without I/O: the merged ledger, the new epoch, and which erasures stay finished.

After a restore, every stored status of an erasure is true: its entry is in the chain, and no version from its
`first_clean_version` on was served without that entry. A status that fails this is revoked.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from expunge.control.ledger_merge import MergedLedger, find_missing_sequence, is_chain_complete, merge_entries
from expunge.control.restore import OldState, compute_epoch_start
from expunge.errors import InvalidInputError
from expunge.formats import (
    EPOCH_SHIFT,
    ErasureDetails,
    ErasureStatus,
    LedgerEntry,
    LedgerHead,
    parse_object_key,
)
from expunge.protocol import UnreadData

# A lost ledger may have seen restores that no surviving copy has. Their versions and object keys must not be reused.
SKIPPED_EPOCH_COUNT = 32
LOST_LEDGER_ADVICE = (
    "erased users could return. Recover the ledger directories, or pass --allow-lost-ledger, which keeps every erasure"
    " that a node, the backup or the ledger archive still has"
)


@dataclass
class LedgerContents:
    """What the nodes, a backup or an archive hold of the ledger."""

    entries: dict[LedgerHead, LedgerEntry] = field(default_factory=dict)
    # The commit watermark: the last commit that is known here, and the head of the ledger in that commit.
    commit_number: int = 0
    head: LedgerHead = field(default_factory=LedgerHead)
    erasures: list[ErasureDetails] = field(default_factory=list)
    # By erasure id, the epoch of the restore that revoked its earlier statuses.
    revocation_epochs: dict[str, int] = field(default_factory=dict)
    # Whether this copy names a ledger archive. After a rollback, its cluster then leads only in a new epoch.
    has_archive: bool = False


@dataclass(frozen=True)
class DiskEvidence:
    """What the objects on the surviving disks show of the cluster's history."""

    # 0 if the disks hold no object.
    last_attempt_id: int = 0
    # By epoch, the highest erasure sequence of a manifest.
    erasure_sequences: Mapping[int, int] = field(default_factory=dict)


@dataclass(frozen=True)
class RestorePlan:
    epoch_start: int
    ledger: MergedLedger
    # By id, the latest true state of the erasures of `ledger` of which one is known. A revoked one is `queued`.
    erasures: dict[str, ErasureDetails]
    revoked_statuses: list[ErasureStatus]
    # Erasures that were accepted, and whose entries no copy of the ledger holds. Nothing enforces them.
    lost_erasure_ids: list[str]

    def find_finished_ids(self) -> set[str]:
        return {erasure_id for erasure_id, details in self.erasures.items() if details.status.purged_at is not None}

    def find_finished_sequence(self) -> int:
        """Return the sequence through which every erasure is purged."""
        finished_ids = self.find_finished_ids()
        for entry in self.ledger.chain.values():
            if any(erasure.id not in finished_ids for erasure in entry.erasures):
                return entry.sequence - 1
        return self.ledger.head.sequence

    def find_rolled_back_ids(self, nodes: LedgerContents, old_state: OldState) -> set[str]:
        """If the ledger and the metadata were both rolled back, return the erasures that were purged since."""
        # The nodes' watermark covers every acknowledged erasure, unless they were rolled back.
        last_sequence = max((self.erasures[key].status.sequence for key in self.find_finished_ids()), default=0)
        if last_sequence <= nodes.head.sequence or not (old_state.manifest_keys or old_state.batch_keys):
            return set()
        unpurged_ids = {details.status.id for details in old_state.erasures if details.status.purged_at is None}
        return {
            erasure_id
            for erasure_id in self.find_finished_ids() - {details.status.id for details in nodes.erasures}
            if erasure_id in unpurged_ids or self.erasures[erasure_id].status.sequence > old_state.ledger_head.sequence
        }

    def reopen_erasures(self, erasure_ids: Iterable[str]) -> None:
        """Take `purged` back from `erasure_ids`, whose data is on the disks again until the stores have swept."""
        for erasure_id in self.find_finished_ids().intersection(erasure_ids):
            details = self.erasures[erasure_id]
            status = replace(details.status, purged_at=None, reopened_epoch=self.epoch_start >> EPOCH_SHIFT)
            self.erasures[erasure_id] = replace(details, status=status)


def plan_restore(
    nodes: LedgerContents, others: Sequence[LedgerContents], disks: DiskEvidence, *, accepts_lost_ledger: bool
) -> RestorePlan:
    """Merge the ledger of `nodes` with `others`: backups, archives, and the old control state, which has no entries.

    Unless `accepts_lost_ledger`, raise InvalidInputError if anything shows that an entry is lost.
    """
    copies = [nodes, *others]
    entries = {head: entry for copy in copies for head, entry in copy.entries.items()}
    commit_numbers = [disks.last_attempt_id, *(copy.commit_number for copy in copies)]
    commit_numbers += (entry.commit_number for entry in entries.values())
    skipped_numbers = SKIPPED_EPOCH_COUNT << EPOCH_SHIFT if accepts_lost_ledger else 0
    epoch_start = compute_epoch_start([max(commit_numbers) + skipped_numbers])
    # A cluster that was founded only to be restored has served nothing, so its own history does not count.
    has_served = disks.last_attempt_id > 0 or nodes.commit_number >> EPOCH_SHIFT > 0
    base_head = nodes.head if has_served and is_chain_complete(entries, nodes.head) else None
    ledger = merge_entries(entries, epoch_start, base_head)
    if not accepts_lost_ledger:
        _check_no_entry_is_lost(entries, copies, disks, ledger)

    chain_entries = {erasure.id: entry for entry in ledger.chain.values() for erasure in entry.erasures}
    erasures = _select_latest_erasures(copies)
    statuses = [details.status for details in erasures.values() if details.status.acknowledged_at is not None]
    revoked_ids = _find_untrue_ids(statuses, chain_entries, epoch_start, nodes if has_served else LedgerContents())
    known_ids = set(erasures)
    if accepts_lost_ledger:
        known_ids.update(nodes.revocation_epochs)  # An interrupted restore has revoked them, and reported nothing.
    return RestorePlan(
        epoch_start,
        ledger,
        {
            erasure_id: _reset_erasure(details) if erasure_id in revoked_ids else details
            for erasure_id, details in erasures.items()
            if erasure_id in chain_entries
        },
        [details.status for copy in copies for details in copy.erasures if details.status.id in revoked_ids],
        sorted(known_ids - chain_entries.keys()),
    )


def select_unread_data(
    previous: UnreadData | None, current: UnreadData, *, has_all_committed_records: bool
) -> UnreadData | None:
    """Return what the stores must keep after a restore that could not read `current`.

    If the restore has merged every record of the last commit, the other objects of that epoch are duplicates or were
    never acknowledged. Only what the `previous` restore could not read is then still missing.
    """
    if not has_all_committed_records:
        return current
    if previous is None:
        return None
    damaged_keys = {key for key in current.damaged_keys if parse_object_key(key)[1] < previous.epoch_start}
    if not previous.read_disk_ids <= current.read_disk_ids:
        damaged_keys |= previous.damaged_keys  # They may be on a disk that is absent now.
    return UnreadData(previous.epoch_start, previous.read_disk_ids | current.read_disk_ids, frozenset(damaged_keys))


def _check_no_entry_is_lost(
    entries: Mapping[LedgerHead, LedgerEntry], copies: list[LedgerContents], disks: DiskEvidence, ledger: MergedLedger
) -> None:
    # The restore that started the nodes' epoch has accepted the losses of the earlier epochs.
    epoch = copies[0].commit_number >> EPOCH_SHIFT
    required_heads = [copy.head for copy in copies if copy.commit_number >> EPOCH_SHIFT >= epoch]
    sequence = find_missing_sequence(entries, required_heads)
    applied_sequences = (
        applied for applied_epoch, applied in disks.erasure_sequences.items() if applied_epoch >= epoch
    )
    if sequence is None and max(applied_sequences, default=0) > ledger.head.sequence:
        sequence = ledger.head.sequence + 1
    if sequence is not None:
        raise InvalidInputError(
            f"the ledger was lost or rolled back, and has a gap: the entry with sequence {sequence} is in no copy, so"
            f" {LOST_LEDGER_ADVICE}"
        )


def _get_epoch(status: ErasureStatus) -> int:
    return (status.first_clean_version or 0) >> EPOCH_SHIFT


def _reset_erasure(details: ErasureDetails) -> ErasureDetails:
    """The counts of removed records stay, because those records may be in no source of the restore."""
    status = replace(details.status, first_clean_version=None, acknowledged_at=None, retrained_at=None, purged_at=None)
    return replace(details, status=status)


def _select_latest_erasures(copies: Iterable[LedgerContents]) -> dict[str, ErasureDetails]:
    """Within an epoch an erasure's state only advances, so a status from an old copy is a valid lower bound."""
    revocations = sorted(item for copy in copies for item in copy.revocation_epochs.items())
    revocation_epochs = dict(revocations)

    def get_progress(details: ErasureDetails) -> tuple[int, int, float, int]:
        status = details.status
        return *status.get_precedence(), status.purged_at or 0, len(details.results)

    erasures = {}
    for details in sorted((details for copy in copies for details in copy.erasures), key=get_progress):
        is_revoked = _get_epoch(details.status) < revocation_epochs.get(details.status.id, 0)
        erasures[details.status.id] = _reset_erasure(details) if is_revoked else details
    return erasures


def _find_untrue_ids(
    statuses: list[ErasureStatus], chain_entries: Mapping[str, LedgerEntry], epoch_start: int, nodes: LedgerContents
) -> set[str]:
    """Return the ids of the acknowledged `statuses` after which a version may have been served without the erasure."""
    # A leader keeps committing while an append is in flight. A snapshot of that time has the entry and a later
    # watermark without it, and is still a prefix of the same history.
    pending_entries = [
        entry
        for head, entry in nodes.entries.items()
        if nodes.has_archive
        and head.sequence == nodes.head.sequence + 1
        and entry.commit_number >> EPOCH_SHIFT == nodes.commit_number >> EPOCH_SHIFT
    ]

    def was_forgotten(status: ErasureStatus) -> bool:
        entry = chain_entries.get(status.id)
        if entry is None or entry.commit_number == epoch_start or entry.sequence != status.sequence:
            return True
        if entry in pending_entries:
            return False
        # The nodes lost the entry, and committed on without it.
        return nodes.head.sequence < entry.sequence and nodes.commit_number > entry.commit_number

    forgotten = [status for status in statuses if was_forgotten(status)]
    # Two branches of one epoch reuse the same versions, so the erasures of each are missing from those of the other.
    fork_sequences: dict[int, int] = {}
    for status in sorted(forgotten, key=lambda status: status.sequence):
        fork_sequences.setdefault(_get_epoch(status), status.sequence)
    return {
        status.id
        for status in statuses
        if _get_epoch(status) in fork_sequences and status.sequence >= fork_sequences[_get_epoch(status)]
    }
