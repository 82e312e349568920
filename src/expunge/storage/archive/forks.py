"""What the other archives of a location held while a cluster ran. No replacement of that cluster had written it.

A later entry may be a replacement's: a copy can take over, and a restore at a copy's location continues its archive.
CLUSTER/ID/forks/OTHER_ID is the ForkRecord of each, as JSON, beside the files that `ledger_archive.py` describes.
"""

from collections.abc import Container, Iterable

import msgspec

from expunge.formats import LedgerEntry, LedgerHead
from expunge.storage.archive.backends import ArchiveFiles
from expunge.storage.archive.ledger_archive import ArchiveLocation, LedgerArchive
from expunge.storage.archive.ownership import is_owner_directory_absent
from expunge.storage.ledger.client import decode_entry, get_entry_head


class ForkRecord(msgspec.Struct, frozen=True):
    head: LedgerHead = LedgerHead()
    # Under `expunge up`, the fork's version when its data directory was last seen to be absent from this machine.
    absent_version: int | None = None


class ForkIndex:
    """The forks of `archive`, which is in `files`. Every method raises UnavailableError if it is unreachable."""

    def __init__(self, files: ArchiveFiles, archive: LedgerArchive) -> None:
        self._files = files
        self._archive = archive
        self._directory = f"{archive.id}/forks"

    async def read_forks(self, fork_ids: Container[str] | None = None) -> dict[str, ForkRecord]:
        """Return the records of `fork_ids`, or else all, by archive id."""
        names = await self._files.list_names(self._directory)
        return {name: await self._read_fork(name) for name in names if fork_ids is None or name in fork_ids}

    async def record_forks(self, marker: str) -> int:
        """Record every other archive of the location, and return their number."""
        fork_ids = set(await self._files.list_names("owners")) - {self._archive.id}
        stored_records, location = await self.read_forks(), ArchiveLocation(self._files)
        owners = await location.read_owners() if fork_ids else {}
        for fork_id in fork_ids & owners.keys():
            fork, stored = await location.open_archive(fork_id, owners[fork_id]), stored_records.get(fork_id)
            is_absent = is_owner_directory_absent(fork.owner, self._archive.owner.host_name)
            record = ForkRecord(fork.head, fork.version if is_absent else (stored or ForkRecord()).absent_version)
            if record != stored:
                await self._archive.check_marker(marker)  # Another directory may be mounted now.
                await self._files.write_file(f"{self._directory}/{fork_id}", msgspec.json.encode(record))
        await self._archive.delete_files(f"{self._directory}/{fork_id}" for fork_id in stored_records.keys() - fork_ids)
        return len(fork_ids)

    async def _read_fork(self, fork_id: str) -> ForkRecord:
        try:
            return msgspec.json.decode(await self._files.read_file(f"{self._directory}/{fork_id}"), type=ForkRecord)
        except msgspec.DecodeError:  # The file is damaged, or empty as in release 0.5.0, and so covers no entry.
            return ForkRecord()


def collect_erasure_ids(entries: Iterable[LedgerEntry]) -> set[str]:
    return {erasure.id for entry in entries for erasure in entry.erasures}


async def read_erasure_ids(archive: LedgerArchive, after_heads: Container[LedgerHead] = ()) -> set[str]:
    """Return the ids of the erasures that follow the last entry in `after_heads`, or all if `archive` has none."""
    erasure_ids = set[str]()
    if archive.head in after_heads:
        return erasure_ids
    async for items in archive.iterate_intact_entries():
        for item in items:
            if get_entry_head(item) in after_heads:
                return erasure_ids
            erasure_ids |= collect_erasure_ids([decode_entry(item)])
    return erasure_ids
