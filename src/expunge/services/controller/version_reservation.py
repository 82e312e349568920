"""Gives each start from rest its own range of version numbers, so that a rollback repeats none (P3).

The ledger archive learns a version only after it may have been served, so a state that is as new as the archive may
still be rolled back. The archive therefore also holds the first version of the last start, written before its commit.
The next start skips RESERVED_VERSION_COUNT numbers beyond both. A running leader needs no further write.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from expunge.errors import RolledBackError
from expunge.formats import EPOCH_SHIFT
from expunge.storage.archive.ledger_archive import LedgerArchive

# The archive may be this many versions behind. An epoch has room for about 110,000 starts.
RESERVED_VERSION_COUNT = 10_000_000


@dataclass
class VersionReservation:
    """A leader that takes over at `stored_version` continues with `first_version`."""

    stored_version: int
    first_version: int

    @property
    def skips_versions(self) -> bool:
        return self.first_version > self.stored_version


async def plan_reservation(stored_version: int, archives: Iterable[LedgerArchive]) -> VersionReservation:
    epoch = stored_version >> EPOCH_SHIFT
    reserved_versions = [await archive.read_reservation() for archive in archives]
    reserved_versions = [version for version in reserved_versions if version and version >> EPOCH_SHIFT == epoch]
    if not reserved_versions and stored_version == (epoch << EPOCH_SHIFT) + 1:
        return VersionReservation(stored_version, stored_version)  # No leader has run in this epoch.
    first_version = max([stored_version, *reserved_versions]) + RESERVED_VERSION_COUNT
    if (first_version + RESERVED_VERSION_COUNT) >> EPOCH_SHIFT > epoch:
        raise RolledBackError(
            f"the versions of {epoch=} are used up. Stop the cluster and run `expunge restore --from-disks`."
        )
    return VersionReservation(stored_version, first_version)
