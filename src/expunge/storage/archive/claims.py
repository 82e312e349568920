"""The claims in a ledger archive, by which a replacement fences the cluster that it replaces.

Each incarnation has one file, NUMBER_TOKEN, with its Claim as JSON. Some buckets ignore conditional writes, so a
claimant writes a name of its own and then lists, and the highest name wins.

- A leader lists the claims after each write, and only then acknowledges. A replacement reads the archive after it has
  written its claim. So either the leader sees the claim, or the replacement sees the write.
- Every controller also lists them periodically. A replacement waits for that, and for the leases that were granted
  until then, so the replaced cluster answers nothing once the replacement acknowledges an erasure.
"""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

import msgspec

from expunge.control.quorum.grantor import compute_retention_seconds
from expunge.errors import ClusterReplacedError, UnavailableError
from expunge.identity.claims import Claim, Incarnation, Location
from expunge.identity.provisional_claims import is_provisional
from expunge.storage.archive.backends import ArchiveFiles, DamagedFileError
from expunge.storage.archive.json_files import add_checksum, read_json, repair_json, write_json

logger = logging.getLogger(__name__)

# A controller that reaches the archive has stopped the grants of leases this long after a claim.
CHECK_INTERVAL_SECONDS = 5
# The rest of the interval is for the listing, the end of the term, and the grantors' next poll.
CHECK_PAUSE_SECONDS = 3
# A check goes on without the ledger's record, or without a claim's content, after this time.
READ_TIMEOUT_SECONDS = 0.8


class ClaimDirectory:
    """Every method raises UnavailableError if `files` is unreachable."""

    def __init__(self, files: ArchiveFiles, directory: str) -> None:
        self._files = files
        self._directory = directory

    async def list_incarnations(self) -> list[Incarnation]:
        """Return them in ascending order. This takes one listing."""
        incarnations = []
        for name in await self._files.list_names(self._directory):
            with contextlib.suppress(ValueError):  # Another program's file.
                number, token = name.split("_")
                incarnations.append(Incarnation(int(number), token))
        return sorted(incarnations)

    async def read_claims(self) -> list[Claim]:
        """Return them in ascending order of their incarnations."""
        return [await self._read_claim(incarnation) for incarnation in await self.list_incarnations()]

    async def write_claim(self, claim: Claim) -> None:
        """`lease_seconds` never falls, because a lease of the earlier length may still run."""
        if claim.incarnation in await self.list_incarnations():
            with contextlib.suppress(DamagedFileError):
                # Release 0.8.0 keeps `lease_seconds` and drops `unchecked_seconds`, so an equal value is this claim's.
                if (stored := await self._read_claim(claim.incarnation)).lease_seconds != claim.lease_seconds:
                    wait_seconds = max(claim.lease_seconds, stored.lease_seconds)
                    unchecked_seconds = wait_seconds - max(item.get_max_lease_seconds() for item in (claim, stored))
                    claim = msgspec.structs.replace(
                        claim, lease_seconds=wait_seconds, unchecked_seconds=unchecked_seconds
                    )
        await write_json(self._files, self._get_key(claim.incarnation), add_checksum(msgspec.json.encode(claim)))

    async def repair_claim(self, claim: Claim) -> bool:
        """Write `claim` if its file is missing, or damaged without an intact copy, and return whether it was."""
        if claim.incarnation in await self.list_incarnations():
            with contextlib.suppress(DamagedFileError):
                await self._read_claim(claim.incarnation)
                return False
        await self.write_claim(claim)
        return True

    async def repair_files(self) -> int:
        """Repair each claim from its copy, and each copy from its claim. Return the number of damaged claims."""
        names = [self._get_key(incarnation).rpartition("/")[2] for incarnation in await self.list_incarnations()]
        return await repair_json(self._files, self._directory, dict.fromkeys(names))

    async def read_highest_claim(self) -> Claim | None:
        incarnations = await self.list_incarnations()
        return await self._read_claim(incarnations[-1]) if incarnations else None

    async def find_replacement(self, incarnation: Incarnation) -> Claim | None:
        """Return the highest claim, if it is above `incarnation`. The name of an unreadable file fences too."""
        if (highest := max(await self.list_incarnations(), default=incarnation)) <= incarnation:
            return None
        try:
            return await asyncio.wait_for(self._read_claim(highest), READ_TIMEOUT_SECONDS)
        except (UnavailableError, TimeoutError):
            return Claim("", highest, Location(()))

    async def _read_claim(self, incarnation: Incarnation) -> Claim:
        return await read_json(self._files, self._get_key(incarnation), Claim)

    def _get_key(self, incarnation: Incarnation) -> str:
        return f"{self._directory}/{incarnation.number:06d}_{incarnation.token}"


async def take_over(directories: Sequence[ClaimDirectory], claim: Claim) -> None:
    """Write `claim`, and return once every earlier incarnation has stopped. The caller then reads the archive.

    Raises ClusterReplacedError if another claimant has won.
    """
    for directory in directories:
        await directory.repair_claim(claim)
    await check_claims(directories, claim.incarnation)
    if claim.incarnation.number > 1:
        claims = [item for directory in directories for item in await directory.read_claims()]
        # Only an incarnation that may have led has used its allowance for pauses.
        others = (item for item in claims if item.incarnation != claim.incarnation and not is_provisional(item))
        lease_seconds = max([claim.get_max_lease_seconds(), *(item.lease_seconds for item in others)])
        wait_seconds = compute_retention_seconds(CHECK_INTERVAL_SECONDS + lease_seconds)
        logger.warning("waiting %.0f s for the leases of the replaced cluster to expire", wait_seconds)
        await asyncio.sleep(wait_seconds)
        await check_claims(directories, claim.incarnation)


async def check_claims(directories: Sequence[ClaimDirectory], incarnation: Incarnation) -> None:
    """Raise ClusterReplacedError if one of `directories` has a claim above `incarnation`."""
    for directory in directories:
        if replacement := await directory.find_replacement(incarnation):
            raise create_replaced_error(replacement)


def create_replaced_error(replacement: Claim) -> ClusterReplacedError:
    return ClusterReplacedError(
        f"this cluster was replaced by incarnation {replacement.incarnation.number} at"
        f" {replacement.location.describe_members() or 'an unknown location'}, whose erasures it lacks. Delete its"
        " disks. To return to them instead, and stop that cluster, run `expunge restore --from-disks --replace`"
    )
