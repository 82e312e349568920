"""Decides from the ledger archive whether every disk was rolled back, and builds the commit that recovers from it.

Disks that went back together are consistent with each other, so no object needs copying. It is enough to admit the
missing entries again, to fence their shards, and to continue in a new epoch.
"""

import enum
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from expunge.catalog import Routes
from expunge.config import Config
from expunge.control.shards import fence_stored_shard, load_shards
from expunge.control.state import (
    BATCH_PREFIX,
    ERASURE_PREFIX,
    HEADER_KEY,
    SHARD_PREFIX,
    BatchRecord,
    ErasureRecord,
    HeaderRecord,
    ShardRecord,
    create_erasure_record,
    get_erasure_key,
    get_result_key,
    get_shard_key,
)
from expunge.control.versions import VersionTracker
from expunge.control.write_batch import Changes, WriteBatch, load_values
from expunge.formats import EPOCH_SHIFT, ErasureDetails, LedgerEntry, LedgerHead, find_cutoff_day


class ArchiveRelation(enum.Enum):
    # The archive holds nothing that the cluster lacks.
    BEHIND_OR_EQUAL = enum.auto()
    # The archive extends the cluster's chain, or has a later version of the same chain: the disks were rolled back.
    AHEAD = enum.auto()
    # Each has erasures that the other lacks. Only a restore merges them, so that an operator confirms it.
    FORKED = enum.auto()
    # The chains differ, and a restore has already given the archive's erasures new sequences in the cluster's chain.
    MERGED = enum.auto()


def classify_archive(
    archive_entries: Sequence[LedgerEntry], local_entries: Sequence[LedgerEntry], archive_version: int, version: int
) -> ArchiveRelation:
    """The entries are those of each chain after the last common one. The archive was read before `version`."""
    if not archive_entries:
        return ArchiveRelation.AHEAD if archive_version > version else ArchiveRelation.BEHIND_OR_EQUAL
    if not local_entries:
        return ArchiveRelation.AHEAD
    is_merged = _list_erasure_ids(archive_entries) <= _list_erasure_ids(local_entries)
    is_merged &= find_cutoff_day(archive_entries) <= find_cutoff_day(local_entries)
    return ArchiveRelation.MERGED if is_merged else ArchiveRelation.FORKED


def _list_erasure_ids(entries: Iterable[LedgerEntry]) -> set[str]:
    return {erasure.id for entry in entries for erasure in entry.erasures}


def load_header(stored: Mapping[str, bytes]) -> HeaderRecord:
    return next(load_values(stored, HEADER_KEY, HeaderRecord), HeaderRecord())


def list_root_keys(stored: Mapping[str, bytes]) -> list[str]:
    """Return the keys of the manifests and batches, through which the control state reaches every record."""
    keys = [record.manifest.key for record in load_values(stored, SHARD_PREFIX, ShardRecord) if record.manifest]
    return keys + [record.batch.object.reference.key for record in load_values(stored, BATCH_PREFIX, BatchRecord)]


@dataclass(frozen=True)
class LostHistory:
    """What the archive knows of the time after the snapshot."""

    entries: Sequence[LedgerEntry]
    head: LedgerHead
    # By id, the final records of the erasures that were purged in that time.
    finished_erasures: Mapping[str, ErasureDetails]
    # Those of them that are still purged, because the snapshot holds no records.
    purged_ids: Collection[str] = ()


def create_recovery_commit(
    stored: Mapping[str, bytes], config: Config, lost: LostHistory, first_number: int
) -> Changes:
    """Return the whole control state that succeeds `stored`. Its commit number and version are `first_number`."""
    write_batch, shards = WriteBatch(), load_shards(stored, config, 0)
    header = load_header(stored)
    snapshot_sequence = header.ledger_head.sequence
    # The lost history used the attempt ids that follow the snapshot's, and object keys are never reused.
    header.ledger_head, header.reserved_attempt_id = lost.head, first_number
    header.cutoff_day = max(header.cutoff_day, find_cutoff_day(lost.entries))
    write_batch.save(HEADER_KEY, header)

    # An erasure that is queued in the snapshot may have been acknowledged since, so it is fenced like the lost ones.
    records = list(load_values(stored, ERASURE_PREFIX, ErasureRecord))
    for entry in lost.entries:
        erasures = (erasure for erasure in entry.erasures if erasure.id not in lost.purged_ids)
        records += (create_erasure_record(erasure, entry.sequence) for erasure in erasures)
    unenforced_records = [record for record in records if record.status.acknowledged_at is None]
    for record in records:
        status = record.status
        if finished := lost.finished_erasures.get(status.id):
            # The snapshot may lack records that the erasure removed, and its receipts must keep their counts.
            for result in finished.results:
                write_batch.save(get_result_key(result), result)
            if status.acknowledged_at is None:
                # The acknowledgment still holds, since no version in between is served. The records, however, are back.
                record.status = replace(finished.status, sequence=status.sequence, retrained_at=None, purged_at=None)
            record.status = replace(record.status, reopened_epoch=first_number >> EPOCH_SHIFT)
        elif status.sequence > snapshot_sequence:
            record.status = replace(status, has_partial_counts=True)
        write_batch.save(get_erasure_key(record.status.id), record)
    # In descending order, each shard is fenced once. The routes of the lost entries are unknown, so the first erasure
    # fences every shard outside the founding ensemble, and the others need not visit those again.
    routes: Routes = {}
    for record in sorted(unenforced_records, key=lambda record: record.status.sequence, reverse=True):
        for shard in shards.select_shards(record.shard_indexes, routes, record.status.sequence):
            if shard.record.required_sequence < record.status.sequence:
                fence_stored_shard(shard.record, record.status.sequence)
                write_batch.save(get_shard_key(shard.record.index), shard.record)
        routes = dict.fromkeys(shards.by_ensemble, b"")

    versions = VersionTracker(write_batch, stored, shards)
    versions.forget_history(versions.header.version)  # The caller has moved it to the ledger.
    versions.start_version(first_number, set(range(len(versions.header.page_versions))))
    changes = write_batch.take_changes()
    state: dict[str, bytes | None] = {**stored, **changes.state}
    return Changes({key: value for key, value in state.items() if value is not None}, changes.serving)
