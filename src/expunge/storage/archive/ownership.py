"""Decides which of the ledger archives in one location belong to a cluster's history, and which one it may write.

| The cluster's ledger    | Its own archive                                                                           |
|-------------------------|-------------------------------------------------------------------------------------------|
| Names an archive        | That one, if `is_archive_owner`. Otherwise the cluster is a copy, which only reads it.    |
| Names none that it owns | The one whose recorded quorum ran mostly at this cluster's addresses, or else a new one.  |

A new archive has a new marker, which only its creator's ledger names. An original therefore never reads a copy's.
An archive that moves to a directory of `expunge up` supersedes the earlier archives of that path.
"""

import os

from expunge.errors import UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.storage.archive.ledger_archive import ArchiveLocation, ArchiveRecord, LedgerArchive, get_block_index
from expunge.storage.owner import ClusterLocation, Owner
from expunge.storage.quorum_view import QUORUM_FILE_NAME

# A restore onto empty disks skips twice as many epochs, and an automatic recovery skips none.
_MAX_SPLIT_EPOCH_DISTANCE = 16


def is_archive_owner(cluster: ClusterLocation, recorded: Owner) -> bool:
    """Return whether `cluster`, whose ledger names the archive of `recorded`, is its owner rather than a copy."""
    if cluster.compute_overlap(recorded):
        return True
    if cluster.owner.host_name:
        if cluster.owner.host_name != recorded.host_name:
            return False
        is_linked = os.path.realpath(recorded.locations[0]) in cluster.owner.locations
        return is_linked or is_owner_directory_absent(recorded, cluster.owner.host_name)
    # The data directories of `expunge node` refuse to start at other addresses, so only the record is out of date.
    return not recorded.host_name and cluster.owner.generation > recorded.generation


def is_owner_directory_absent(owner: Owner, host_name: str) -> bool:
    """Return whether `owner` is a directory of `expunge up` that is gone from this machine, which has `host_name`."""
    if not owner.host_name or owner.host_name != host_name:
        return False
    try:
        os.stat(os.path.join(owner.locations[0], QUORUM_FILE_NAME))
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return False


async def find_archive_by_location(location: ArchiveLocation, cluster: ClusterLocation) -> LedgerArchive | None:
    """Return the own archive of a cluster whose ledger names none, or raise UnavailableError if several match."""
    owners = await location.read_owners()
    ranks = {
        archive_id: (cluster.compute_overlap(owner), owner.locations == cluster.owner.locations, owner.generation > 0)
        for archive_id, owner in owners.items()
        if _has_same_location(cluster, owner)
    }
    if not (archive_ids := [archive_id for archive_id, rank in ranks.items() if rank == max(ranks.values())]):
        return None
    if len(archive_ids) > 1 and cluster.owner.host_name:
        archives = [await location.open_archive(archive_id, owners[archive_id]) for archive_id in archive_ids]
        archive_ids = [archive.id for archive in archives if not await is_archive_superseded(archive)] or archive_ids
    if len(archive_ids) > 1:
        raise UnavailableError(
            f"the archives {archive_ids} all name this cluster's location: delete the directory ID and the file"
            " owners/ID of each that belongs to a rehearsal or to another cluster"
        )
    archive = await location.open_archive(archive_ids[0], owners[archive_ids[0]])
    # The abandoned part of a split archive names machines that have left its cluster, which still reads it.
    parts = [] if archive.owner.generation else await find_split_archives(location, archive)
    return None if any(part.owner.generation or part.version > archive.version for part in parts) else archive


async def is_archive_superseded(archive: LedgerArchive) -> bool:
    """Return whether the successor of `archive` is another archive."""
    successor = await archive.read_successor()
    return successor is not None and not await archive.has_marker(successor.marker)


async def supersede_archives(location: ArchiveLocation, archive_id: str, record: ArchiveRecord) -> None:
    """Make `record`, which names `archive_id`, the successor of the other archives of its `expunge up` directory."""
    for other_id, owner in (await location.read_owners()).items():
        is_same_directory = (owner.host_name, owner.locations) == (record.owner.host_name, record.owner.locations)
        if other_id != archive_id and is_same_directory:
            other = await location.open_archive(other_id, owner)
            successor = await other.read_successor()
            # A pointer to another archive or location may be the only reference to later erasures.
            if successor is None or (successor.location == record.location and not await is_archive_superseded(other)):
                await other.write_successor(record)


def _has_same_location(cluster: ClusterLocation, recorded: Owner) -> bool:
    if recorded.generation:
        return cluster.has_majority_of(recorded) and cluster.owner.host_name == recorded.host_name
    # The owner may have removed most of these machines, and still run.
    return cluster.compute_overlap(recorded) == 1


async def find_split_archives(location: ArchiveLocation, archive: LedgerArchive) -> list[LedgerArchive]:
    """Return the other parts of `archive`.

    Before release 0.4.0, a leader whose `nodes` had too few of the recorded addresses created a second archive.
    """
    if not (addresses := _get_legacy_addresses(archive.owner)):
        return []
    parts = []
    for archive_id, owner in (await location.read_owners()).items():
        if archive_id != archive.id and (other_addresses := _get_legacy_addresses(owner)):
            other = await location.open_archive(archive_id, owner)
            if await _have_same_history(archive, other, has_shared_address=bool(addresses & other_addresses)):
                parts.append(other)
    return parts


def _get_legacy_addresses(owner: Owner) -> set[str]:
    return {location for location in owner.get_legacy_locations() if not os.path.isabs(location)}


async def _have_same_history(*archives: LedgerArchive, has_shared_address: bool) -> bool:
    shorter, longer = sorted(archives, key=lambda archive: archive.head.sequence)
    first_epochs = [await archive.read_first_version() >> EPOCH_SHIFT for archive in archives]
    if max(first_epochs) < _MAX_SPLIT_EPOCH_DISTANCE:  # Neither is the archive of a restored copy.
        return has_shared_address or bool(
            (await shorter.read_block(0)).entries.keys() & (await longer.read_block(0)).entries.keys()
        )
    # Two copies of one backup have the same first entries and the same first epoch.
    if not has_shared_address or max(first_epochs) - min(first_epochs) >= _MAX_SPLIT_EPOCH_DISTANCE:
        return False
    head = shorter.head
    return not head.sequence or head in (await longer.read_block(get_block_index(head.sequence))).entries
