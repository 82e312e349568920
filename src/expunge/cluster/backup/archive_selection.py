"""Decides which ledger archives a restore applies besides those that the nodes and the backup name.

A cluster that has replaced theirs writes another archive, and so does a rehearsal.

| Another archive of the key                                            | Decision                                   |
|-----------------------------------------------------------------------|--------------------------------------------|
| Has no erasure that the restore lacks                                 | None is needed.                            |
| Has none after the head of its fork record, and was written elsewhere | Ignored.                                   |
| Any other, also a fork at the location of this restore                | `--include-archive` or `--ignore-archive`. |
"""

from collections.abc import Collection
from dataclasses import dataclass

from expunge.config import FIRST_QUORUM_GENERATION, ProcessSettings
from expunge.errors import InvalidInputError
from expunge.recovery.history import get_first_version_limit
from expunge.storage.archive.ledger_archive import ArchiveRecord, LedgerArchive
from expunge.storage.archive.search import (
    ArchiveSearch,
    create_archive_record,
    describe_missing_erasures,
    find_archives,
    list_other_archives,
    read_fork_heads,
)
from expunge.storage.owner import Owner, read_cluster_location


@dataclass(frozen=True)
class RestoreSource:
    """The ledger from which a restore starts: the nodes' if it continues the backup's, and otherwise the backup's."""

    record: ArchiveRecord | None
    # None without a backup.
    commit_number: int | None
    # Of the backup and of the nodes.
    erasure_ids: set[str]


@dataclass(frozen=True)
class ArchiveSelection:
    # The additions to the search, with the records of their locations.
    included: dict[LedgerArchive, ArchiveRecord]
    # Ignored archives that the next start would find by their location. The restore passes each to `detach_archive`.
    displaced: list[LedgerArchive]


async def select_archives(
    settings: ProcessSettings,
    search: ArchiveSearch,
    source: RestoreSource,
    included_ids: Collection[str],
    ignored_ids: Collection[str],
) -> ArchiveSelection:
    """Raise InvalidInputError if an archive needs the operator's decision, and its id is in neither collection."""
    history, located = await _split_search(settings, search, source)
    # The archive of a cluster that was founded only to be restored has recorded the original as a fork.
    has_history = bool(source.record) or any(archive.last_sequence for archive in history)
    history_records = {archive: search.records[archive] for archive in history if has_history}
    others = await list_other_archives(settings, search, [create_archive_record(settings), *history_records.values()])
    if unknown_ids := set(included_ids) - {archive.id for archive in (*search.archives, *others)}:
        raise InvalidInputError(
            f"--include-archive {sorted(unknown_ids)} is not among {sorted(archive.id for archive in others)}"
        )
    included = {archive: record for archive, record in others.items() if archive.id in included_ids}
    fork_heads = await read_fork_heads(settings, history_records | included, others)
    candidates = {archive: search.records[archive] for archive in located} | others
    candidates = {item: record for item, record in candidates.items() if item.id not in {*included_ids, *ignored_ids}}
    displaced = [archive for archive in located if archive.id in ignored_ids]
    host_name = read_cluster_location(settings).owner.host_name
    if remote_ids := [archive.id for archive in displaced if archive.owner.host_name != host_name]:
        raise InvalidInputError(f"the archives {remote_ids} have this path on another machine: restore at another path")
    applied = [item for item in (*search.archives, *included) if item not in candidates and item not in displaced]
    if description := await describe_missing_erasures(candidates, fork_heads, applied, source.erasure_ids):
        raise InvalidInputError(
            f"other ledger archives have erasures that this restore lacks: {description}. Pass --include-archive ID for"
            " each that this cluster or its replacement has written, and --ignore-archive ID for each of a rehearsal or"
            " another cluster"
        )
    if not has_history and source.commit_number is not None:
        # These add no erasure, but the original's has the receipts and the last version.
        limit = get_first_version_limit(source.commit_number)
        for archive in candidates.keys() & others.keys():
            if not fork_heads[archive] and await archive.read_first_version() < limit:
                included[archive] = others[archive]
    return ArchiveSelection(included, displaced)


async def detach_archive(archive: LedgerArchive) -> None:
    """Keep `archive` for the backups that name it, and let no cluster find it by its location."""
    owner = archive.owner
    locations = tuple(f"formerly {location}" for location in owner.locations)
    generation = max(owner.generation, FIRST_QUORUM_GENERATION)
    await archive.write_owner(Owner(locations, generation, owner.host_name, owner.get_legacy_locations()))


async def _split_search(
    settings: ProcessSettings, search: ArchiveSearch, source: RestoreSource
) -> tuple[list[LedgerArchive], list[LedgerArchive]]:
    """Return the archives that continue `source`, and those that may only have the same location."""
    if source.record:
        named = await find_archives(settings, [source.record])
        keys = {(named.records[item].location, item.id) for item in named.archives if item not in named.located}
        history = [item for item in search.archives if (search.records[item].location, item.id) in keys]
        # A cluster whose named archive is lost has continued in a new one at its location.
        return history, search.located if history else []
    located = [
        archive
        for archive in search.located
        if source.commit_number is not None
        and await archive.read_first_version() >= get_first_version_limit(source.commit_number)
    ]
    return [archive for archive in search.archives if archive not in located], located
