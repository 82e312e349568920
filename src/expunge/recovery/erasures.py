"""The status of each erasure after a recovery. It is the latest one that any source has, less what is no longer true.

| Evidence                                                     | Consequence                                    |
|--------------------------------------------------------------|------------------------------------------------|
| A version after the acknowledgment may have lacked the entry | Revoked: `queued` again                        |
| The disks may hold data of a purged erasure                  | Reopened: `retrained` until the next sweep     |
| Records were removed that no surviving result counts         | `has_partial_counts`                           |
| A copied acknowledgment was not reported by its deadline     | `late_acknowledged_at`                         |

A recovery acknowledges nothing. Its commit enforces every erasure, and the next leader acknowledges the queued ones.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from expunge.control.state.entities import create_erasure_record
from expunge.formats import EPOCH_SHIFT, ErasureDetails, ErasureStatus, LedgerEntry, ShardResult
from expunge.recovery.evidence import Evidence, LedgerContents, OldState
from expunge.recovery.history import History
from expunge.recovery.shards import ShardPlan
from expunge.storage.ledger.client import get_record_order


@dataclass(frozen=True)
class ErasurePlan:
    # By id, every erasure of the chain.
    erasures: dict[str, ErasureDetails]
    # The stored statuses that must not return from an old copy.
    revoked_statuses: list[ErasureStatus]
    # Erasures that were accepted, and whose entries no copy of the ledger holds. Nothing enforces them.
    lost_ids: set[str]

    def list_finished(self) -> list[ErasureDetails]:
        return [details for details in self.erasures.values() if details.status.purged_at is not None]

    def list_unfinished(self) -> list[ErasureDetails]:
        return [details for details in self.erasures.values() if details.status.purged_at is None]


def plan_erasures(evidence: Evidence, history: History, shards: ShardPlan) -> ErasurePlan:
    copies, old_state = evidence.list_ledgers(), evidence.metadata
    chain_entries = {erasure.id: entry for entry in history.ledger.chain.values() for erasure in entry.erasures}
    known = _select_latest_erasures(copies)
    statuses = [details.status for details in known.values()]
    revoked_ids = _find_invalid_status_ids(statuses, chain_entries, history)
    reopened_ids = _find_rolled_back_ids(evidence, statuses) | evidence.inventory.erasure_ids
    new_results = _group_results(evidence, shards)

    def plan_details(details: ErasureDetails) -> ErasureDetails:
        status, results = details.status, new_results.get(details.status.id, [])
        if status.id in revoked_ids or status.acknowledged_at is None:
            status = _reset_status(status)
        elif evidence.consent.is_restore and shards.is_metadata_current and _is_newly_late(evidence, status):
            status = replace(status, late_acknowledged_at=evidence.unix_time)
        if status.retrained_at is None:
            is_uncounted = shards.has_lost_results or status.id not in old_state.erasure_records
            # A result that has survived is the original one, and replaces the restore's.
            results = list({result.shard_index: result for result in (*results, *details.results)}.values())
        else:
            is_uncounted = _has_uncounted_records(details, results, shards, old_state)
            results = details.results
        is_newly_partial = is_uncounted and not status.has_partial_counts
        if is_newly_partial:
            status = replace(status, has_partial_counts=True)
        # Only a second purge replaces the final record in the ledger and in its archive.
        if status.purged_at is not None and (status.id in reopened_ids or is_newly_partial):
            status = replace(status, purged_at=None, reopened_epoch=history.epoch)
        return ErasureDetails(status, results)

    erasures = {}
    for entry in history.ledger.chain.values():
        for erasure in entry.erasures:
            details = known.get(erasure.id) or ErasureDetails(create_erasure_record(erasure, entry.sequence).status, [])
            erasures[erasure.id] = plan_details(
                replace(details, status=replace(details.status, sequence=entry.sequence))
            )
    # An interrupted restore has revoked these, and its report was never committed.
    old_epoch = old_state.commit_number >> EPOCH_SHIFT
    unreported_ids = {key for key, epoch in evidence.nodes.revocation_epochs.items() if epoch > old_epoch}
    return ErasurePlan(
        erasures,
        [details.status for copy in copies for details in copy.erasures if details.status.id in revoked_ids],
        (known.keys() | unreported_ids) - erasures.keys(),
    )


def _get_epoch(status: ErasureStatus) -> int:
    return (status.first_clean_version or 0) >> EPOCH_SHIFT


def _reset_status(status: ErasureStatus) -> ErasureStatus:
    return replace(
        status,
        first_clean_version=None,
        acknowledged_at=None,
        late_acknowledged_at=None,
        retrained_at=None,
        purged_at=None,
    )


def _is_newly_late(evidence: Evidence, status: ErasureStatus) -> bool:
    """Return whether the last commit had yet to report the timely acknowledgment in `status`, which is now overdue."""
    record = evidence.metadata.erasure_records.get(status.id)
    if record is None or not record.pending_times or status.late_acknowledged_at or status.purged_at:
        return False
    deadline_at = status.received_at + (status.deadline_seconds or evidence.config.erasure.deadline_seconds)
    return record.pending_times.get("acknowledged_at", math.inf) <= deadline_at < evidence.unix_time


def _select_latest_erasures(copies: list[LedgerContents]) -> dict[str, ErasureDetails]:
    """Within an epoch an erasure's state only advances, so a status from an old copy is a valid lower bound."""
    revocation_epochs = dict(sorted(item for copy in copies for item in copy.revocation_epochs.items()))

    def get_progress(details: ErasureDetails) -> tuple[int, float, float, int]:
        return *get_record_order(details.status), len(details.results)

    erasures: dict[str, ErasureDetails] = {}
    for details in sorted((details for copy in copies for details in copy.erasures), key=get_progress):
        # The archive gets `acknowledged` before the metadata, which may meanwhile have got more results.
        if details.status.retrained_at is None and (earlier := erasures.get(details.status.id)):
            results = {result.shard_index: result for result in (*earlier.results, *details.results)}
            details = replace(details, results=list(results.values()))
        # The counts of removed records stay, because those records may be in no source of the recovery.
        is_revoked = _get_epoch(details.status) < revocation_epochs.get(details.status.id, 0)
        erasures[details.status.id] = replace(details, status=_reset_status(details.status)) if is_revoked else details
    return erasures


def _find_invalid_status_ids(
    statuses: Iterable[ErasureStatus], chain_entries: Mapping[str, LedgerEntry], history: History
) -> set[str]:
    """Return the ids of the acknowledged `statuses` after which a version may have been served without the erasure."""
    nodes, statuses = history.served_ledger, [status for status in statuses if status.acknowledged_at is not None]
    # A leader keeps committing while an append is in flight. A snapshot of that time has the entry and a later
    # watermark without it, and is still a prefix of the same history.
    pending_entries = [
        entry
        for head, entry in nodes.entries.items()
        if nodes.has_archive
        and head.sequence == nodes.head.sequence + 1
        and entry.commit_number >> EPOCH_SHIFT == nodes.commit_number >> EPOCH_SHIFT
    ]

    def is_missing_from_chain(status: ErasureStatus) -> bool:
        entry = chain_entries.get(status.id)
        if entry is None or entry.commit_number == history.epoch_start or entry.sequence != status.sequence:
            return True
        if entry in pending_entries:
            return False
        # The nodes lost the entry, and committed on without it.
        return nodes.head.sequence < entry.sequence and nodes.commit_number > entry.commit_number

    # Two branches of one epoch reuse the same versions, so the erasures of each are missing from those of the other.
    fork_sequences: dict[int, int] = {}
    for status in sorted(filter(is_missing_from_chain, statuses), key=lambda status: status.sequence):
        fork_sequences.setdefault(_get_epoch(status), status.sequence)
    return {
        status.id
        for status in statuses
        if _get_epoch(status) in fork_sequences and status.sequence >= fork_sequences[_get_epoch(status)]
    }


def _find_rolled_back_ids(evidence: Evidence, statuses: Iterable[ErasureStatus]) -> set[str]:
    """Return the ids of the purged `statuses` whose purge is later than the disks."""
    nodes, old_state = evidence.nodes, evidence.metadata
    purged_statuses = [status for status in statuses if status.purged_at is not None]
    # Without a ledger or metadata, only `Inventory.erasure_ids` can show that the objects predate a purge. The restore
    # deletes the objects that it has not checked in that way.
    if not nodes.commit_number and not old_state.commit_number:
        return set()
    # An ingest that was not yet committed has its batch on the disks too.
    if not old_state.list_root_keys() and not evidence.inventory.last_attempt_id:
        return set()
    unpurged_ids = {key for key, record in old_state.erasure_records.items() if record.status.purged_at is None}
    later_ids = {
        status.id
        for status in purged_statuses
        if status.id in unpurged_ids or status.sequence > old_state.header.ledger_head.sequence
    }
    if nodes.commit_number <= old_state.commit_number:
        return later_ids
    # The ledger is newer than the metadata, and so shows the age of the disks. Its watermark covers every acknowledged
    # erasure, unless it was rolled back too.
    if all(status.sequence <= nodes.head.sequence for status in purged_statuses):
        return set()
    stored_statuses = (details.status for details in nodes.erasures)
    return later_ids - {item.id for item in stored_statuses if item.purged_at is not None or item.reopened_epoch}


def _group_results(evidence: Evidence, shards: ShardPlan) -> dict[str, list[ShardResult]]:
    """Return, by erasure id, what the restore and the backup have removed from the ensembles that answer."""
    # For an erasure that both have applied, the backup has the count, so it comes last.
    copies = [*evidence.inventory.copies.values(), *(evidence.backup.shards if evidence.backup else ())]
    built_ids = {ensemble.id for ensemble in shards.catalog.ensembles if ensemble.is_ready}
    results: dict[str, dict[int, ShardResult]] = {}
    for result in (result for copy in copies for result in copy.results if result.ensemble_id in built_ids):
        results.setdefault(result.erasure_id, {})[result.shard_index] = result
    return {erasure_id: list(by_shard.values()) for erasure_id, by_shard in results.items()}


def _has_uncounted_records(
    details: ErasureDetails, results: list[ShardResult], shards: ShardPlan, old_state: OldState
) -> bool:
    """Return whether the restore's `results` may count records that the cluster lacked when it retrained `details`."""
    if shards.is_backup_covered and not shards.has_unread_objects:
        return False
    may_have_lacked_disk = shards.has_unread_objects and not old_state.precedes_unread_data(details.status.id)
    if may_have_lacked_disk and details.status.purged_at is None:
        # Its purge has waited for the unread records. Those that it counted may already be gone from the disks.
        return _count_records(results) > 0
    counts = {(result.ensemble_id, result.shard_index): result.matched_records for result in details.results}
    ensemble_ids = {result.ensemble_id for result in details.results}
    return _count_records(results) > details.status.matched_records or any(
        result.matched_records > counts.get((result.ensemble_id, result.shard_index), 0)
        for result in results
        if result.ensemble_id in ensemble_ids
    )


def _count_records(results: Iterable[ShardResult]) -> int:
    """Each ensemble counts the same records, so the highest count holds."""
    counts: Counter[int] = Counter()
    for result in results:
        counts[result.ensemble_id] += result.matched_records
    return max(counts.values(), default=0)
