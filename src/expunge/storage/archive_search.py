"""Finds the ledger archives that may hold a part of a cluster's history.

The configuration alone cannot say where they are, because it may have been edited, or rolled back with the disks. The
search therefore also reads the archive that the ledger has recorded, and follows the pointer that each move has left.
"""

import functools
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from expunge.config import S3_CREDENTIAL_SOURCES, Config, ProcessSettings, S3Config
from expunge.data.keys import compute_key_fingerprint
from expunge.errors import UnavailableError
from expunge.storage.archive_files import open_archive_files
from expunge.storage.ledger_archive import ArchiveLocation, ArchiveRecord, IdRules, LedgerArchive
from expunge.storage.objects import compute_digest
from expunge.storage.owner import create_directory_owner, create_hosts_owner

NO_LOCATION = "none"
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


def create_archive_record(settings: ProcessSettings) -> ArchiveRecord:
    """Return the record of the configured archive, without a marker."""
    cluster = settings.config.cluster
    if settings.is_local_cluster:
        owner = create_directory_owner(Path(settings.node_directory).parent)
    else:
        owner = create_hosts_owner(cluster.nodes)
    if isinstance(bucket := cluster.ledger_archive, S3Config):
        bucket = replace(bucket, access_key_id="", secret_access_key="")
        return ArchiveRecord(f"{_BUCKET_SCHEME}{bucket.bucket}/{bucket.prefix}", owner, bucket=bucket)
    location = bucket or settings.default_ledger_archive or NO_LOCATION
    return ArchiveRecord(location, owner, is_default=bucket is None and location != NO_LOCATION)


def is_same_location(record: ArchiveRecord, other: ArchiveRecord) -> bool:
    """A bucket at another endpoint counts as the same, since endpoints have aliases. The marker tells them apart."""
    return record.location == other.location


def is_archive_required(settings: ProcessSettings, record: ArchiveRecord) -> bool:
    """Return whether the absence of the archive of the ledger's `record` means that erasures may be lost."""
    configured = create_archive_record(settings)
    # A restore on other hosts or in another directory may be the replacement of a lost cluster.
    is_relevant = settings.is_restoring or configured.owner.is_successor_of(record.owner)
    if not is_relevant or record.location == NO_LOCATION:
        return False
    if record.marker:
        return not record.is_default
    # Release 0.2.0 wrote no marker, and left its record in place when the archive was disabled.
    return is_same_location(record, configured) and not configured.is_default


def open_location(settings: ProcessSettings, record: ArchiveRecord) -> ArchiveLocation:
    # Entries hold keyed hashes and shard indexes, so they apply only to a cluster with the same key and placement.
    ensemble = settings.config.ensemble
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    identity = (key_fingerprint, ensemble.shard_count, ensemble.seed, ensemble.placement, ensemble.id_block_size)
    location = _find_bucket(settings, record) if record.location.startswith(_BUCKET_SCHEME) else record.location
    return ArchiveLocation(_open_shared_files(location, f"ledger-{compute_digest(msgpack.encode(identity))[:8].hex()}"))


def _find_bucket(settings: ProcessSettings, record: ArchiveRecord) -> S3Config:
    """The ledger stores no keys, so another bucket is opened with the credentials that its endpoint has here."""
    cluster = settings.config.cluster
    if isinstance(cluster.ledger_archive, S3Config) and is_same_location(record, create_archive_record(settings)):
        return cluster.ledger_archive
    for section in (cluster.ledger_archive, cluster.s3):
        if record.bucket and isinstance(section, S3Config) and section.endpoint == record.bucket.endpoint:
            return replace(section, bucket=record.bucket.bucket, prefix=record.bucket.prefix)
    if record.bucket and any(getattr(record.bucket, name) for name, *_ in S3_CREDENTIAL_SOURCES):
        return record.bucket  # A role needs no keys.
    raise MissingKeysError("the configuration has no credentials for the endpoint of this bucket")


def get_id_rules(config: Config) -> IdRules:
    return IdRules(config.ensemble.user_id_type, config.ensemble.record_id_type)


def describe_id_rule_conflict(archived_rules: IdRules, record: ArchiveRecord) -> str:
    return (
        f"the erasures in the ledger archive at {record.location} match only with [ensemble] user_id_type ="
        f' "{archived_rules.user_id_type}" and record_id_type = "{archived_rules.record_id_type}": set these, and'
        " found the cluster in empty data directories"
    )


async def find_archives(
    settings: ProcessSettings,
    records: Sequence[ArchiveRecord],
    first_version_limit: int | None = None,
    superseded_records: Sequence[ArchiveRecord] = (),
) -> ArchiveSearch:
    """Return the configured archive, those of `records`, which come from ledgers, and the successors of each.

    The archives of other copies are left out, because an erasure in a rehearsal must not reach the original.
    If the archives have no entry, `first_version_limit` selects the original's, which no record names.
    The archives of `superseded_records`, which are older than one of `records`, are read if they still exist.
    """
    configured, search = create_archive_record(settings), ArchiveSearch()
    # Each element is an archive to read, whether it is this cluster's own, and whether its successor must exist.
    pending, required_records = [], [record for record in records if is_archive_required(settings, record)]
    for record in (*records, *superseded_records):
        if configured.owner.is_successor_of(record.owner):
            pending.append((replace(record, owner=configured.owner), True, record in records))
        else:  # The original's archive is where it recorded it, or has been given the configured path.
            pending += ((item, False, record in records) for item in (record, replace(configured, owner=record.owner)))
    # A cluster that returns to an earlier location has a ledger that is later than the pointer there.
    pending.append((configured, True, not records))
    archives: dict[tuple[str, str], LedgerArchive] = {}
    while pending:
        record, is_own, requires_successor = pending.pop(0)
        if record.location == NO_LOCATION:
            continue
        if is_own:
            search.own_records.append(record)
        archive = None
        try:
            archive = await open_location(settings, record).find_archive(record.owner)
            if archive is None or (record.location, archive.id) in archives:
                continue
            archive.is_own, archives[record.location, archive.id] = is_own, archive
            if successor := await archive.read_successor():
                # It is read next, so that a pointer from the recorded archive reaches it before any other does.
                pending.insert(0, (successor, is_own, requires_successor))
                if requires_successor:
                    required_records.append(successor)
        except UnavailableError as error:
            if archive or record.location in {required.location for required in (configured, *required_records)}:
                search.error = search.error or f"{record.location}: {error}"
    search.archives = list(archives.values())
    try:
        for record in required_records:
            await _check_presence(record, archives)
        has_entry = any(archive.last_sequence for archive in search.archives)
        if first_version_limit is not None and not has_entry and configured.location != NO_LOCATION:
            others = await open_location(settings, configured).list_archives(first_version_limit)
            search.archives += (archive for archive in others if (configured.location, archive.id) not in archives)
    except UnavailableError as error:
        search.error = search.error or str(error)
    search.archives.sort(key=lambda archive: archive.version, reverse=True)
    return search


async def _check_presence(record: ArchiveRecord, archives: dict[tuple[str, str], LedgerArchive]) -> None:
    """An archive keeps its marker when its files are moved, so it may be at any of the locations of `archives`."""
    if record.location == NO_LOCATION:
        raise UnavailableError("it ends where the cluster continued without an archive, so it may lack erasures")
    for (location, _), archive in archives.items():
        if await archive.has_marker(record.marker) if record.marker else location == record.location:
            return
    raise UnavailableError(f"{record.location}: this cluster's archive is not there; is the directory mounted?")
