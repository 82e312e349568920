"""Decides which ledger archives a restore applies if the nodes' ledger does not continue its source.

A cluster that has replaced the backup's writes another archive, and so does a rehearsal. The backup names neither.

| Another archive of the key                                | Decision                                   |
|-----------------------------------------------------------|--------------------------------------------|
| Has no erasure that the restore lacks                     | None is needed.                            |
| Is recorded as a fork, and was written elsewhere          | Ignored.                                   |
| Any other, also a fork at the location of this restore    | `--include-archive` or `--ignore-archive`. |
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from expunge.config import FIRST_QUORUM_GENERATION, ProcessSettings
from expunge.errors import InvalidInputError
from expunge.formats import LedgerEntry
from expunge.recovery.history import get_first_version_limit
from expunge.storage.archive_search import (
    ArchiveSearch,
    create_archive_record,
    describe_archive,
    find_archives,
    list_other_archives,
    open_fork_index,
)
from expunge.storage.ledger import decode_entry
from expunge.storage.ledger_archive import ArchiveRecord, LedgerArchive
from expunge.storage.owner import Owner, read_cluster_location


@dataclass(frozen=True)
class RestoreSource:
    """The ledger from which a restore starts: the backup's if there is one, and otherwise that of the nodes."""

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


def collect_erasure_ids(entries: Iterable[LedgerEntry]) -> set[str]:
    return {erasure.id for entry in entries for erasure in entry.erasures}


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
    records = [search.records[archive] for archive in history] if has_history else [create_archive_record(settings)]
    others = await list_other_archives(settings, search, records)
    if unknown_ids := set(included_ids) - {archive.id for archive in (*search.archives, *others)}:
        raise InvalidInputError(
            f"--include-archive {sorted(unknown_ids)} is not among {sorted(archive.id for archive in others)}"
        )
    included = {archive: record for archive, record in others.items() if archive.id in included_ids}
    forks = {
        (record.location, fork_id)
        for archive, record in ({item: search.records[item] for item in history if has_history} | included).items()
        for fork_id in await open_fork_index(settings, record, archive).read_fork_ids()
    }
    candidates = {archive: search.records[archive] for archive in located}
    candidates |= {archive: record for archive, record in others.items() if (record.location, archive.id) not in forks}
    candidates = {item: record for item, record in candidates.items() if item.id not in {*included_ids, *ignored_ids}}
    displaced = [archive for archive in located if archive.id in ignored_ids]
    host_name = read_cluster_location(settings).owner.host_name
    if remote_ids := [archive.id for archive in displaced if archive.owner.host_name != host_name]:
        raise InvalidInputError(f"the archives {remote_ids} have this path on another machine: restore at another path")
    if candidates:
        known_ids = set(source.erasure_ids)
        for archive in (*search.archives, *included):
            if archive not in candidates and archive not in displaced:
                known_ids |= await _read_erasure_ids(archive)
        await _check_candidates(candidates, known_ids)
    if not has_history and source.commit_number is not None:
        # These add no erasure, but the original's has the receipts and the last version.
        for archive in candidates.keys() & others.keys():
            if await archive.read_first_version() < get_first_version_limit(source.commit_number):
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


async def _check_candidates(candidates: dict[LedgerArchive, ArchiveRecord], known_ids: set[str]) -> None:
    descriptions = [
        f"{describe_archive(archive, record)} has {len(missing_ids):,}"
        for archive, record in candidates.items()
        if (missing_ids := await _read_erasure_ids(archive) - known_ids)
    ]
    if descriptions:
        raise InvalidInputError(
            f"other ledger archives have erasures that this restore lacks: {'; '.join(descriptions)}. Pass"
            " --include-archive ID for each that this cluster or its replacement has written, and --ignore-archive ID"
            " for each of a rehearsal or another cluster"
        )


async def _read_erasure_ids(archive: LedgerArchive) -> set[str]:
    erasure_ids = set[str]()
    async for items in archive.iterate_intact_entries():
        erasure_ids |= collect_erasure_ids(map(decode_entry, items))
    return erasure_ids
