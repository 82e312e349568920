"""Notices two machines that run one data directory of `expunge up`, after a clone of its disk.

Both have the path that owns the ledger archive. So has the same volume in a new container, but it has every commit.
"""

from expunge.config import ProcessSettings
from expunge.errors import ArchiveForkedError
from expunge.recovery.evidence import OldState
from expunge.storage.archive.search import ArchiveSearch
from expunge.storage.owner import read_cluster_location


async def record_archive_host(settings: ProcessSettings, search: ArchiveSearch, state: OldState) -> None:
    """Record a start on a new host, or raise ArchiveForkedError if the previous one has commits that `state` lacks."""
    host_name = read_cluster_location(settings).owner.host_name
    for archive in search.archives:
        # Before release 0.4.0, an archive had no host name.
        if not (host_name and archive.is_own) or (last_host_name := await archive.read_host_name()) in ("", host_name):
            continue
        # The state of an original that ran beside its clone may have the higher version.
        has_later_entries = archive.head.sequence > state.header.ledger_head.sequence
        if (has_later_entries or state.is_behind(archive.version, archive.change_number)) and not settings.is_moved:
            raise ArchiveForkedError(
                f"a directory at this path on {last_host_name} has written commits to the ledger archive {archive.id}"
                f" in {search.records[archive].location} that this one lacks. If this is a snapshot of that cluster,"
                " start once with --moved, which applies its erasures. If this is a copy, start it at another path. If"
                f" that was a copy, stop it, delete the directory {archive.id} and the file owners/{archive.id} there,"
                " start once with --skip-archive-check, and take a new backup."
            )
        await archive.write_host_name(host_name)
