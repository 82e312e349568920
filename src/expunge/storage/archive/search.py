"""Finds the ledger archives that may hold a part of a cluster's history.

The configuration alone cannot say where they are, because it may have been edited, or rolled back with the disks. The
search therefore also reads the archive that the ledger has recorded, and follows the pointer that each move has left.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import msgpack
from msgspec.structs import asdict, astuple, replace

from expunge.config import S3_CREDENTIAL_SOURCES, Config, ProcessSettings, S3Config
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import InvariantError, UnavailableError
from expunge.formats import LedgerHead
from expunge.storage.archive.backends import ArchiveFiles, open_archive_files
from expunge.storage.archive.forks import ForkIndex, read_erasure_ids
from expunge.storage.archive.ledger_archive import (
    ArchiveLocation,
    ArchiveRecord,
    IdRules,
    LayoutIndex,
    LedgerArchive,
    ShardLayout,
)
from expunge.storage.archive.ownership import find_archive_by_location, find_split_archives, is_archive_owner
from expunge.storage.objects.interface import compute_digest
from expunge.storage.owner import ClusterLocation, Owner, read_cluster_location

# In the records and pointers of a cluster that disabled its archive, which releases before 0.8.0 allowed.
NO_LOCATION = "none"
ABSENT_ARCHIVE_MESSAGE = "this cluster's archive is not there; is the directory mounted?"
UNKNOWN_ID_RULES_MESSAGE = (
    "the ledger archive has erasures, and not the id rules with which they match: set [ensemble] user_id_type to the"
    ' cluster\'s. The default was "string" for a cluster that release 0.1.0 founded, and "auto" since'
)
_BUCKET_SCHEME = "s3://"
# Each client has threads or connections, and a stalled mount never releases its threads.
_open_shared_files = functools.cache(open_archive_files)


class MissingKeysError(UnavailableError):
    """The configuration has no keys for the bucket of a recorded archive."""


@dataclass
class ArchiveSearch:
    # The one with the highest version is first.
    archives: list[LedgerArchive] = field(default_factory=list)
    # Set if an archive that must exist cannot be read, so that `archives` may lack erasures.
    error: str | None = None
    # The recorded archives of this cluster, as opposed to its original, whether or not they can be read.
    own_records: list[ArchiveRecord] = field(default_factory=list)
    # For each archive that was found, a record of its location.
    records: dict[LedgerArchive, ArchiveRecord] = field(default_factory=dict)
    # Those of `archives` to which no record leads, only this cluster's addresses or path.
    located: list[LedgerArchive] = field(default_factory=list)


def create_archive_record(settings: ProcessSettings) -> ArchiveRecord:
    """Return the record of the configured archive, without a marker."""
    cluster, owner = settings.config.cluster, read_cluster_location(settings).owner
    if isinstance(bucket := cluster.ledger_archive, S3Config):
        bucket = replace(bucket, access_key_id="", secret_access_key="")
        return ArchiveRecord(f"{_BUCKET_SCHEME}{bucket.bucket}/{bucket.prefix}", owner, bucket=bucket)
    if (directory := bucket or settings.default_ledger_archive) is None:
        raise InvariantError("neither [cluster] ledger_archive nor default_ledger_archive is set")
    return ArchiveRecord(directory, owner)


def get_location_key(record: ArchiveRecord) -> tuple[str, str]:
    """A bucket of the same name at another endpoint may be the same bucket, a copy of it, or an unrelated one."""
    return record.location, record.bucket.endpoint if record.bucket else ""


def is_same_location(record: ArchiveRecord, other: ArchiveRecord) -> bool:
    return get_location_key(record) == get_location_key(other)


def describe_location(record: ArchiveRecord) -> str:
    return f"{record.location} at {record.bucket.endpoint}" if record.bucket else record.location


def get_shard_layout(config: Config) -> ShardLayout:
    ensemble = config.ensemble
    return ShardLayout(ensemble.shard_count, ensemble.seed, ensemble.placement, ensemble.id_block_size)


def open_location(
    settings: ProcessSettings, record: ArchiveRecord, layout: ShardLayout | None = None
) -> ArchiveLocation:
    """Return the archives at `record.location` for `layout`, by default the configured one."""
    name = _compute_directory_name(settings, layout or get_shard_layout(settings.config))
    return ArchiveLocation(_open_files(settings, record, name))


def open_fork_index(settings: ProcessSettings, record: ArchiveRecord, archive: LedgerArchive) -> ForkIndex:
    """`archive` is at `record.location`, and has the configured layout."""
    name = _compute_directory_name(settings, get_shard_layout(settings.config))
    return ForkIndex(_open_files(settings, record, name), archive)


async def record_shard_layout(settings: ProcessSettings, record: ArchiveRecord) -> None:
    """Let a cluster that knows only the tombstone key find the archives at `record.location`."""
    layout = get_shard_layout(settings.config)
    await _open_layout_index(settings, record).add_layout(_compute_directory_name(settings, layout), layout)


def _open_layout_index(settings: ProcessSettings, record: ArchiveRecord) -> LayoutIndex:
    return LayoutIndex(_open_files(settings, record, _compute_directory_name(settings, None)))


def _compute_directory_name(settings: ProcessSettings, layout: ShardLayout | None) -> str:
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    identity = (key_fingerprint, *(astuple(layout) if layout else ()))
    return f"ledger-{compute_digest(msgpack.encode(identity))[:8].hex()}"


def _open_files(settings: ProcessSettings, record: ArchiveRecord, directory_name: str) -> ArchiveFiles:
    location = _find_bucket(settings, record) if record.location.startswith(_BUCKET_SCHEME) else record.location
    return _open_shared_files(location, directory_name)


def _find_bucket(settings: ProcessSettings, record: ArchiveRecord) -> S3Config:
    """The ledger stores no keys, so another bucket is opened with the credentials that its endpoint has here."""
    cluster, configured = settings.config.cluster, create_archive_record(settings)
    if isinstance(cluster.ledger_archive, S3Config) and is_same_location(record, configured):
        return cluster.ledger_archive
    for section in (cluster.ledger_archive, cluster.s3):
        if record.bucket and isinstance(section, S3Config) and section.endpoint == record.bucket.endpoint:
            return replace(section, bucket=record.bucket.bucket, prefix=record.bucket.prefix)
    if record.bucket and any(getattr(record.bucket, name) for name, *_ in S3_CREDENTIAL_SOURCES):
        return record.bucket  # A role needs no keys.
    if record.bucket and isinstance(cluster.ledger_archive, S3Config) and record.location == configured.location:
        # The keys are valid if the recorded endpoint is an alias of the configured one.
        return replace(cluster.ledger_archive, endpoint=record.bucket.endpoint)
    raise MissingKeysError("the configuration has no credentials for the endpoint of this bucket")


def get_id_rules(config: Config) -> IdRules:
    return IdRules(config.ensemble.user_id_type, config.ensemble.record_id_type)


def describe_id_rule_conflict(archived_rules: IdRules, record: ArchiveRecord) -> str:
    return (
        f"the erasures in the ledger archive at {record.location} match only with [ensemble] user_id_type ="
        f' "{archived_rules.user_id_type}" and record_id_type = "{archived_rules.record_id_type}": set these, and'
        " found the cluster in empty data directories"
    )


def describe_layout_conflict(layout: ShardLayout, archive: LedgerArchive, record: ArchiveRecord) -> str:
    values = ", ".join(f"{name} = {value!r}" for name, value in asdict(layout).items())
    return (
        f"the erasures in the ledger archive {archive.id} at {record.location} apply only with [ensemble] {values}: set"
        " these, and found the cluster in empty data directories. If they belong to another cluster, delete the"
        f" directory {archive.id} and the file owners/{archive.id} there"
    )


async def find_nonempty_archives(
    settings: ProcessSettings, is_selected: Callable[[ShardLayout, Owner], bool]
) -> list[tuple[ShardLayout, LedgerArchive]]:
    archives = await find_archives_by_key(settings, is_selected)
    return [(layout, archive) for layout, archive in archives if archive.last_sequence]


async def find_archives_by_key(
    settings: ProcessSettings, is_selected: Callable[[ShardLayout, Owner], bool]
) -> list[tuple[ShardLayout, LedgerArchive]]:
    """Return the selected archives of the tombstone key in the configured location, of any layout."""
    configured, results = create_archive_record(settings), []
    layouts = await _open_layout_index(settings, configured).read_layouts()
    for layout in dict.fromkeys([get_shard_layout(settings.config), *layouts]):
        location = open_location(settings, configured, layout)
        for archive_id, owner in (await location.read_owners()).items():
            if is_selected(layout, owner):
                results.append((layout, await location.open_archive(archive_id, owner)))
    return results


async def find_archives(
    settings: ProcessSettings,
    records: Sequence[ArchiveRecord],
    superseded_records: Sequence[ArchiveRecord] = (),
    included_archives: Iterable[tuple[LedgerArchive, ArchiveRecord]] = (),
    *,
    is_ledger_continued: bool = False,
) -> ArchiveSearch:
    """Return the configured archive, those of `records`, which come from ledgers, and the successors of each.

    The archives of other copies are left out, because an erasure in a rehearsal must not reach the original.
    `included_archives`, each with a record of its location, are added although no record names them.
    The archives of `superseded_records`, which are older than one of `records`, are read if they still exist.
    In a restore, `is_ledger_continued` states that `records` come from the nodes, so that the next start has them too.
    """
    finder = _ArchiveFinder(settings)
    for record in (*records, *superseded_records):
        if record.location != NO_LOCATION:
            await finder.add_recorded_archive(record, is_required=record in records)
    for archive, record in included_archives:
        await finder.add_archive(record, archive, is_own=False, requires_successor=True)
    named_count = len(finder.search.archives)
    with finder.record_errors(finder.configured):
        # A cluster that returns to an earlier location has a ledger that is later than the pointer there.
        trusts_records = is_ledger_continued or not settings.is_restoring
        await finder.add_configured_archives(requires_successor=not records, trusts_records=trusts_records)
        await finder.check_other_layouts()
    finder.search.located = finder.search.archives[named_count:]
    finder.search.archives.sort(key=lambda archive: archive.version, reverse=True)
    return finder.search


async def list_other_archives(
    settings: ProcessSettings, search: ArchiveSearch, records: Iterable[ArchiveRecord]
) -> dict[LedgerArchive, ArchiveRecord]:
    """Return the archives at the locations of `records` that `search` lacks, each with the record of its location."""
    found_keys = {(get_location_key(record), archive.id) for archive, record in search.records.items()}
    archives = {}
    for record in {get_location_key(item): item for item in records if item.location != NO_LOCATION}.values():
        location = open_location(settings, record)
        for archive_id, owner in (await location.read_owners()).items():
            if (get_location_key(record), archive_id) not in found_keys:
                archives[await location.open_archive(archive_id, owner)] = record
    return archives


async def read_fork_heads(
    settings: ProcessSettings,
    history: Mapping[LedgerArchive, ArchiveRecord],
    others: Mapping[LedgerArchive, ArchiveRecord],
) -> dict[LedgerArchive, set[LedgerHead]]:
    """Return the heads with which the archives in `history` have recorded each of `others` as a fork."""
    heads: dict[LedgerArchive, set[LedgerHead]] = {other: set() for other in others}
    for archive, record in history.items():
        forks = (
            await open_fork_index(settings, record, archive).read_forks({other.id for other in others})
            if others
            else {}
        )
        for other, other_record in others.items():
            if other.id in forks and record.location == other_record.location:
                heads[other].add(forks[other.id].head)
    return heads


async def describe_missing_erasures(
    candidates: Mapping[LedgerArchive, ArchiveRecord],
    fork_heads: Mapping[LedgerArchive, set[LedgerHead]],
    applied_archives: Iterable[LedgerArchive],
    known_ids: Iterable[str] = (),
) -> str:
    """Name the `candidates` with erasures after their `fork_heads` that `applied_archives` and `known_ids` lack."""
    erasure_ids = {archive: await read_erasure_ids(archive, fork_heads.get(archive, ())) for archive in candidates}
    applied_ids = set(known_ids)
    for archive in applied_archives if any(erasure_ids.values()) else ():
        applied_ids |= await read_erasure_ids(archive)
    return "; ".join(
        f"{describe_archive(archive, record)} has {len(missing_ids):,}"
        for archive, record in candidates.items()
        if (missing_ids := erasure_ids[archive] - applied_ids)
    )


def describe_archive(archive: LedgerArchive, record: ArchiveRecord) -> str:
    host = f" on {archive.owner.host_name}" if archive.owner.host_name else ""
    return f"{archive.id} in {record.location} (of the cluster at {', '.join(archive.owner.locations)}{host})"


class _ArchiveFinder:
    """The state of one call of `find_archives`."""

    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        self._cluster = read_cluster_location(settings)
        self.configured = create_archive_record(settings)
        self.search = ArchiveSearch()
        # By `get_location_key` and archive id.
        self._archives: dict[tuple[tuple[str, str], str], LedgerArchive] = {}

    @contextlib.contextmanager
    def record_errors(self, record: ArchiveRecord) -> Iterator[None]:
        try:
            yield
        except UnavailableError as error:
            self._record_error(f"{describe_location(record)}: {error}")

    async def add_recorded_archive(self, record: ArchiveRecord, *, is_required: bool) -> None:
        """An archive keeps its marker when its files are moved, so it may also be at the configured location."""
        candidates, is_found = [record], False
        if not is_same_location(record, self.configured):
            candidates.append(replace(self.configured, owner=record.owner, marker=record.marker))
        for candidate in candidates:
            archive = None
            with self.record_errors(candidate) if is_required else contextlib.suppress(UnavailableError):
                archive = await open_location(self._settings, candidate).find_archive(candidate)
            is_own = self._is_owner(archive.owner if archive else record.owner)
            if is_own:
                self.search.own_records.append(candidate)
            if archive:
                is_found = True
                await self.add_archive(candidate, archive, is_own=is_own, requires_successor=is_required)
        if is_required and not is_found:
            self._record_error(f"{describe_location(record)}: {ABSENT_ARCHIVE_MESSAGE}")

    async def add_configured_archives(self, *, requires_successor: bool, trusts_records: bool) -> None:
        """Add the archives that were written at this cluster's location, unless a record has named its own."""
        configured, cluster = self.configured, self._cluster
        location = open_location(self._settings, configured)
        named_archives = (item for (key, _), item in self._archives.items() if key == get_location_key(configured))
        archive = next((item for item in named_archives if item.is_own), None)
        if archive and trusts_records:
            return
        if archive is None and (archive := await find_archive_by_location(location, cluster)):
            await self.add_archive(configured, archive, is_own=True, requires_successor=requires_successor)
        if archive and archive.owner.host_name == cluster.owner.host_name:
            return
        # These are probably this cluster's. Their writers may still run elsewhere, so they are only read.
        for archive_id, owner in (await location.read_owners()).items():
            if cluster.has_majority_of(owner):
                archive = await location.open_archive(archive_id, owner)
                await self.add_archive(configured, archive, is_own=False, requires_successor=requires_successor)

    async def check_other_layouts(self) -> None:
        """The cluster, or its original, may have been founded again with another layout, and have erased since."""
        clusters = [self._cluster, *(ClusterLocation(archive.owner) for archive in self._archives.values())]
        own_layout = get_shard_layout(self._settings.config)
        for layout, archive in await find_nonempty_archives(
            self._settings,
            lambda layout, owner: layout != own_layout and any(cluster.has_majority_of(owner) for cluster in clusters),
        ):
            self._record_error(describe_layout_conflict(layout, archive, self.configured))

    def _is_owner(self, recorded: Owner) -> bool:
        # In a restore, the record may come from a backup, which any copy can read.
        if self._settings.is_restoring:
            return self._cluster.has_majority_of(recorded)
        return is_archive_owner(self._cluster, recorded)

    async def add_archive(
        self, record: ArchiveRecord, archive: LedgerArchive, *, is_own: bool, requires_successor: bool
    ) -> None:
        """Add `archive`, which is at `record.location`, its other parts and its successors."""
        if self._archives.setdefault((get_location_key(record), archive.id), archive) is not archive:
            return
        archive.is_own = is_own
        self.search.archives.append(archive)
        self.search.records[archive] = record
        with self.record_errors(record):
            id_rules = await archive.read_id_rules()
            if archive.last_sequence and id_rules and id_rules != get_id_rules(self._settings.config):
                self.search.archives.remove(archive)  # Its erasures would be reported as purged, and match nothing.
                self._record_error(describe_id_rule_conflict(id_rules, record))
            successor = await archive.read_successor()
            if successor and successor.location != NO_LOCATION:
                await self.add_recorded_archive(successor, is_required=requires_successor)
            elif successor and requires_successor:
                self._record_error("it ends where the cluster continued without an archive, so it may lack erasures")
            for part in await find_split_archives(open_location(self._settings, record), archive):
                await self.add_archive(record, part, is_own=is_own, requires_successor=requires_successor)

    def _record_error(self, message: str) -> None:
        self.search.error = self.search.error or message
