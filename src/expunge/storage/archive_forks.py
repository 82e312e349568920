"""The other archives that existed in a location while a cluster ran. None of them is that of its replacement.

CLUSTER/ID/forks/OTHER_ID is an empty file for each, beside the files that `ledger_archive.py` describes.
"""

from expunge.storage.archive_files import ArchiveFiles
from expunge.storage.ledger_archive import LedgerArchive


class ForkIndex:
    """The forks of `archive`, which is in `files`. Every method raises UnavailableError if it is unreachable."""

    def __init__(self, files: ArchiveFiles, archive: LedgerArchive) -> None:
        self._files = files
        self._archive = archive
        self._directory = f"{archive.id}/forks"

    async def read_fork_ids(self) -> set[str]:
        return set(await self._files.list_names(self._directory))

    async def record_forks(self, marker: str) -> None:
        """Record every other archive of the location. The id of a deleted one is dropped, because it may recur."""
        fork_ids = set(await self._files.list_names("owners")) - {self._archive.id}
        if fork_ids != (stored_ids := await self.read_fork_ids()):
            await self._archive.check_marker(marker)  # Another directory may be mounted now.
            for fork_id in fork_ids - stored_ids:
                await self._files.write_file(f"{self._directory}/{fork_id}", b"")
            await self._archive.delete_files(f"{self._directory}/{fork_id}" for fork_id in stored_ids - fork_ids)
