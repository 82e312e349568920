"""Keeps a clone with its original's id, location and archive from starting while the original has a leader.

The check takes ANSWER_TIMEOUT_SECONDS, so it is omitted if this disk last ran in the same boot and network namespace.
No second cluster can have the same location there. A disk without that record, such as an empty one, uses the archive's
record of its last leader. If the archive has none, that leader is of release 0.8.0, which answers no challenge.
"""

import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from expunge.errors import IdentityConflictError
from expunge.identity.claims import judge_claim
from expunge.services.controller.archive_client import ArchiveClient
from expunge.storage.archive.challenges import read_boot_id
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.search import ArchiveSearch
from expunge.storage.disk.durability import replace_file

BOOT_ID_FILE_NAME = "boot-id"


class CloneCheck:
    def __init__(self, client: ArchiveClient) -> None:
        self._client = client
        self._path = Path(client.settings.node_directory, BOOT_ID_FILE_NAME)
        self._stored_boot_id: bytes | None = None
        # After one answer, a missing one means only that the original is cut off or has no leader.
        self._is_answered = False
        with contextlib.suppress(OSError):
            self._stored_boot_id = self._path.read_bytes()

    async def check_original(self, search: ArchiveSearch, check_election: Callable[[], Awaitable[None]]) -> None:
        """Raise IdentityConflictError if another leader runs. See `send_challenge` for `check_election`."""
        local, stored = create_claim(self._client.settings, self._client.incarnation), search.get_highest_claim()
        # The claims decide about a cluster at another location.
        if stored is None or not judge_claim(local, stored).permits_writes:
            return
        for archive in search.list_last_archives():
            boot_id = await archive.read_leader_boot_id() if self._stored_boot_id is None else self._stored_boot_id
            is_required = boot_id not in (None, read_boot_id())
            if self._is_answered or (is_required and await archive.challenges.send_challenge(check_election)):
                self._is_answered = True
                raise IdentityConflictError(
                    f'the cluster "{stored.cluster_id}" already runs on this ledger archive, so these disks are its'
                    " clone. Delete them, because their erasures would reach the original. For a test, run"
                    " `expunge restore --copy`. If the original has stopped for good, restart this node"
                )
        self.record_boot_id()

    def record_boot_id(self) -> None:
        """Call this once the check has passed, on this controller or on another one of its cluster."""
        if self._stored_boot_id != (boot_id := read_boot_id()):
            self._stored_boot_id = boot_id
            with contextlib.suppress(OSError):
                replace_file(str(self._path), boot_id, should_sync=True)
