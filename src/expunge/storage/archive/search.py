"""Finds the ledger archives of one cluster id: at most one in each location.

The configuration alone cannot say where they are, because it may have been edited, or rolled back with the disks. The
search therefore also reads the location that the ledger has recorded, and follows the pointer that each move has left.
"""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import asdict, replace

from expunge.config import DEFAULT_CLUSTER_ID, Config, ProcessSettings
from expunge.errors import IdentityConflictError, UnavailableError
from expunge.identity.claims import Claim, Incarnation, judge_claim
from expunge.migrations.old_archives import LINKS_DIRECTORY, OldArchive, find_named_archive, find_old_archive
from expunge.storage.archive.ledger_archive import ArchiveRecord, LedgerArchive
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.records import (
    NO_LOCATION,
    create_archive_record,
    describe_location,
    get_id_rules,
    get_location_key,
    get_shard_layout,
    is_same_location,
    open_files,
)

# Beside the archives of a tombstone key. It has an empty file for each, because a bucket lists no directories.
_IDS_DIRECTORY = "_ids"
ABSENT_ARCHIVE_MESSAGE = "this cluster's archive is not there; is the directory mounted?"
UNKNOWN_ID_RULES_MESSAGE = (
    "the ledger archive has erasures, and not the id rules with which they match: set [ensemble] user_id_type to the"
    ' cluster\'s. The default was "string" for a cluster that release 0.1.0 founded, and "auto" since'
)


@dataclass
class ArchiveSearch:
    # Each with a record of its location. The one with the highest version is first.
    archives: dict[LedgerArchive, ArchiveRecord] = field(default_factory=dict)
    # For each that has a pointer, the `get_location_key` of that.
    successor_keys: dict[LedgerArchive, tuple[str, str]] = field(default_factory=dict)
    # The highest claim of each that has one.
    claims: list[Claim] = field(default_factory=list)
    # Set if an archive that must exist cannot be read, so that `archives` may lack erasures.
    error: str | None = None
    # Set, together with `error`, if an intact archive has erasures under other id rules or another shard layout.
    conflict: str | None = None
    # The recorded locations, whether or not they can be read.
    records: list[ArchiveRecord] = field(default_factory=list)
    # Archives of an earlier release that a record names, and that the operator has not chosen. Only read them.
    unchosen_archives: list[LedgerArchive] = field(default_factory=list)

    def list_last_archives(self) -> list[LedgerArchive]:
        """Return those that no move has superseded. An earlier location may be read-only, and leads to these."""
        keys = {get_location_key(record) for record in self.archives.values()}
        last_archives = [
            archive
            for archive, record in self.archives.items()
            if self.successor_keys.get(archive) not in keys - {get_location_key(record)}
        ]
        return last_archives or [*self.archives]

    def get_highest_claim(self) -> Claim | None:
        return max(self.claims, key=lambda claim: claim.incarnation, default=None)


async def find_archive(
    settings: ProcessSettings, record: ArchiveRecord, *, has_lost_disks: bool = False
) -> LedgerArchive | None:
    """Return the archive of `settings.cluster_id` at `record.location`, with any marker."""
    archive = LedgerArchive(open_files(settings, record), settings.cluster_id)
    await archive.load_position()
    if archive.exists:
        return archive
    return await find_old_archive(settings, record, verifies_link=has_lost_disks or settings.is_restoring)


async def find_marked_archive(settings: ProcessSettings, record: ArchiveRecord) -> LedgerArchive | None:
    """Return the archive at `record.location`, unless it lacks `record.marker`."""
    archive = await find_archive(settings, record)
    return archive if archive and (not record.marker or await archive.has_marker(record.marker)) else None


async def create_archive(settings: ProcessSettings) -> LedgerArchive:
    """Return the archive at the configured location, which is created if it is absent."""
    record = create_archive_record(settings)
    if (archive := await find_archive(settings, record)) is None:
        files = open_files(settings, record)
        await files.create_directory(_IDS_DIRECTORY)
        await files.write_file(f"{_IDS_DIRECTORY}/{settings.cluster_id}", b"")
        archive = LedgerArchive(files, settings.cluster_id)
        await archive.create_directory()
    return archive


async def check_default_id(settings: ProcessSettings) -> None:
    """Call this before founding a cluster. Raise IdentityConflictError if it may be another id's, with empty disks."""
    if settings.config.cluster.id or settings.cluster_id != DEFAULT_CLUSTER_ID:
        return
    record = create_archive_record(settings)
    files = open_files(settings, record)
    cluster_ids = {*await files.list_names(_IDS_DIRECTORY), *await files.list_names(LINKS_DIRECTORY)}
    for cluster_id in sorted(cluster_ids - {DEFAULT_CLUSTER_ID}):
        other_settings = replace(settings, cluster_id=cluster_id)
        archive = await find_archive(other_settings, record)
        claim = await archive.read_claim() if archive else None
        if claim and judge_claim(create_claim(other_settings, Incarnation()), claim).permits_writes:
            raise IdentityConflictError(
                f'the cluster "{cluster_id}" last ran at this location. To continue it with its erasures, set [cluster]'
                f' id = "{cluster_id}". For a new cluster, set id = "{DEFAULT_CLUSTER_ID}"'
            )


def relocate_record(record: ArchiveRecord, target: ArchiveRecord) -> ArchiveRecord:
    """Return `record` at the location of `target`. An archive keeps its marker when its files are moved."""
    return replace(record, location=target.location, bucket=target.bucket)


async def describe_conflict(archive: LedgerArchive, config: Config) -> str | None:
    """Return why the erasures in `archive` would match no user under `config`, or None if they would."""
    sections = [await archive.read_layout(), await archive.read_id_rules()] if archive.last_sequence else []
    values = [
        f'{name} = "{value}"' if isinstance(value, str) else f"{name} = {value}"
        for section in sections
        if section and section not in (get_shard_layout(config), get_id_rules(config))
        for name, value in asdict(section).items()
    ]
    if not values:
        return None
    return (
        f"the erasures in the ledger archive apply only with [ensemble] {', '.join(values)}: set these, and"
        " found the cluster in empty data directories. For another cluster, set another [cluster] id"
    )


async def find_archives(
    settings: ProcessSettings, records: Sequence[ArchiveRecord], superseded_records: Sequence[ArchiveRecord] = ()
) -> ArchiveSearch:
    """Return the configured archive, those of `records`, which come from ledgers, and the successors of each.

    The archives of `superseded_records`, which are older than one of `records`, are read if they still exist.
    Raises IdentityConflictError if the operator must choose among the archives of an earlier release.
    """
    finder = _ArchiveFinder(settings)
    for record in (*records, *superseded_records):
        if record.location != NO_LOCATION:
            await finder.add_recorded_archive(record, is_required=record in records)
    if not any(is_same_location(record, finder.configured) for record in finder.search.archives.values()):
        with finder.record_errors(finder.configured):
            if archive := await find_archive(settings, finder.configured):
                # A cluster that returns to an earlier location has a ledger that is later than the pointer there.
                await finder.add_archive(finder.configured, archive, requires_successor=not records)
    search = finder.search
    search.archives = dict(sorted(search.archives.items(), key=lambda item: item[0].version, reverse=True))
    return search


class _ArchiveFinder:
    """The state of one call of `find_archives`."""

    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        self.configured = create_archive_record(settings)
        self.search = ArchiveSearch()
        self._visited_locations: set[tuple[str, str]] = set()

    @contextlib.contextmanager
    def record_errors(self, record: ArchiveRecord, is_required: bool = True) -> Iterator[None]:
        try:
            yield
        except IdentityConflictError:
            raise
        except UnavailableError as error:
            if is_required:
                self._record_error(f"{describe_location(record)}: {error}")

    async def add_recorded_archive(self, record: ArchiveRecord, *, is_required: bool) -> None:
        is_found = not record.is_written()
        for candidate in dict.fromkeys([record, relocate_record(record, self.configured)]):
            self.search.records.append(candidate)
            with self.record_errors(candidate, is_required):
                archive = await find_archive(self._settings, candidate)
                is_marked = archive is not None and (not record.marker or await archive.has_marker(record.marker))
                # The link may have led to another old archive when `record` was written.
                may_name_other = record.old_owner or (isinstance(archive, OldArchive) and not is_marked)
                named = await find_named_archive(self._settings, candidate) if may_name_other else None
                is_unchosen = named is not None and (archive is None or archive.id != named.id)
                if named and is_unchosen:
                    is_found = True
                    self.search.unchosen_archives.append(named)
                if archive and not is_unchosen and is_marked:
                    is_found = True
                    await self.add_archive(candidate, archive, requires_successor=is_required)
                elif archive:
                    unmarked_record = replace(candidate, marker="", old_owner=None)
                    await self.add_archive(unmarked_record, archive, requires_successor=False)
        if is_required and not is_found:
            self._record_error(f"{describe_location(record)}: {ABSENT_ARCHIVE_MESSAGE}")

    async def add_archive(self, record: ArchiveRecord, archive: LedgerArchive, *, requires_successor: bool) -> None:
        """Add `archive`, which is at `record.location`, and its successors."""
        if get_location_key(record) in self._visited_locations:
            return
        self._visited_locations.add(get_location_key(record))
        self.search.archives[archive] = record
        with self.record_errors(record):
            if claim := await archive.read_claim():
                self.search.claims.append(claim)
        with self.record_errors(record):
            if conflict := await describe_conflict(archive, self._settings.config):
                del self.search.archives[archive]  # Its erasures would be reported as purged, and match nothing.
                self.search.conflict = f"{describe_location(record)}: {conflict}"
                raise UnavailableError(conflict)
            successor = await archive.read_successor()
            if successor and successor.location != NO_LOCATION:
                self.search.successor_keys[archive] = get_location_key(successor)
                await self.add_recorded_archive(successor, is_required=requires_successor)
            elif successor and requires_successor:
                self._record_error("it ends where the cluster continued without an archive, so it may lack erasures")

    def _record_error(self, message: str) -> None:
        self.search.error = self.search.error or message
