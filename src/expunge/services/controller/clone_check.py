"""Keeps a clone with its original's id, location and archive from starting while the original has a leader.

The check takes ANSWER_TIMEOUT_SECONDS, so it is omitted if this disk last ran in the same boot and network namespace.
No second cluster can have the same location there.
"""

import contextlib
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

from expunge.errors import IdentityConflictError
from expunge.identity.claims import judge_claim
from expunge.services.controller.archive_client import ArchiveClient
from expunge.storage.archive.location import create_claim
from expunge.storage.archive.search import ArchiveSearch
from expunge.storage.disk.durability import replace_file

BOOT_ID_FILE_NAME = "boot-id"


def read_boot_id() -> bytes:
    """Return a value that differs between any two running machines or containers. It is empty without `/proc`."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_bytes() + os.readlink(b"/proc/self/ns/net")
    except OSError:
        return b""


class CloneCheck:
    def __init__(self, client: ArchiveClient) -> None:
        self._client = client
        self._path = Path(client.settings.node_directory, BOOT_ID_FILE_NAME)
        self._is_required = False
        # After one answer, a missing one means only that the original is cut off or has no leader.
        self._is_answered = False
        try:
            self._is_required = self._path.read_bytes() != read_boot_id()
        except OSError:
            self._record_boot_id()

    async def check_original(self, search: ArchiveSearch, check_election: Callable[[], Awaitable[None]]) -> None:
        """Raise IdentityConflictError if another leader runs. See `send_challenge` for `check_election`."""
        local, stored = create_claim(self._client.settings, self._client.incarnation), search.get_highest_claim()
        # The claims decide about a cluster at another location.
        if not self._is_required or stored is None or not judge_claim(local, stored).permits_writes:
            return
        for archive in search.list_last_archives():
            if self._is_answered or await archive.challenges.send_challenge(check_election):
                self._is_answered = True
                raise IdentityConflictError(
                    f'the cluster "{stored.cluster_id}" already runs on this ledger archive, so these disks are its'
                    " clone. Delete them, because their erasures would reach the original. For a test, run"
                    " `expunge restore --copy`. If the original has stopped for good, restart this node"
                )
        self._is_required = False
        self._record_boot_id()

    def _record_boot_id(self) -> None:
        with contextlib.suppress(OSError):
            replace_file(str(self._path), read_boot_id(), should_sync=True)
