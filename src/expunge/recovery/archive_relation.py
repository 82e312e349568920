"""How a ledger archive relates to the cluster's chain. Unless it is behind, a start collects the whole evidence."""

import enum
from collections.abc import Iterable, Sequence

from expunge.formats import LedgerEntry, find_cutoff_day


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
