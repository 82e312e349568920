"""How a starting cluster finds out whether a leader still runs on its archive.

A clone has the same disks as a rollback of its original, so only an answer of the original tells them apart. The
starting controller writes the file NONCE, and a running leader answers with NONCE_answer.

The leader commits between its listing and its answer. So an answer proves a second metadata store, unless the position
in the controller's own one has changed.
"""

import asyncio
import contextlib
import os
import secrets
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path

from expunge.errors import UnavailableError
from expunge.storage.archive.backends import ArchiveFiles

# A leader lists the challenges at this interval.
ANSWER_INTERVAL_SECONDS = 3
ANSWER_TIMEOUT_SECONDS = 7
_POLL_SECONDS = 0.25
# No poll counts for more of the timeout, because a stalled archive also keeps the leader from answering.
_MAX_COUNTED_POLL_SECONDS = 0.75
_ANSWER_SUFFIX = "_answer"
_SO_NETNS_COOKIE = 71


def read_boot_id() -> bytes:
    """Return a value that differs between any two running machines or containers. It is empty without `/proc`."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes() + os.readlink(b"/proc/self/ns/net")
    except OSError:
        return b""
    # A later namespace can get the same inode number, but never the same cookie. Linux has that from 5.14 on.
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as probe:
        boot_id += probe.getsockopt(socket.SOL_SOCKET, _SO_NETNS_COOKIE, 8).hex().encode()
    return boot_id


class ChallengeDirectory:
    """Every method raises UnavailableError if `files` is unreachable."""

    def __init__(self, files: ArchiveFiles, directory: str) -> None:
        self._files = files
        self._directory = directory

    async def send_challenge(self, check_election: Callable[[], Awaitable[None]]) -> bool:
        """Return whether a leader has answered. `check_election` raises once the caller's own cluster has one."""
        nonce, loop = secrets.token_hex(16), asyncio.get_running_loop()
        await self._files.write_file(key := f"{self._directory}/{nonce}", b"")
        waited_seconds = 0.0
        try:
            while True:
                start_time = loop.time()
                names = await self._files.list_names(self._directory)
                await check_election()
                if nonce + _ANSWER_SUFFIX in names:
                    return True
                if nonce not in names:  # An absent directory lists as empty.
                    raise UnavailableError(f"the challenge {key} has disappeared; is the directory mounted?")
                if waited_seconds >= ANSWER_TIMEOUT_SECONDS:
                    return False
                await asyncio.sleep(_POLL_SECONDS)
                waited_seconds += min(loop.time() - start_time, _MAX_COUNTED_POLL_SECONDS)
        finally:
            with contextlib.suppress(UnavailableError):  # A bucket's policy may forbid deletions.
                await self._files.delete_files([key, key + _ANSWER_SUFFIX])

    async def answer_challenges(self, confirm_leadership: Callable[[], Awaitable[None]]) -> None:
        """`confirm_leadership` returns only after a new commit, so a deposed leader never answers."""
        names = set(await self._files.list_names(self._directory))
        if answers := {name + _ANSWER_SUFFIX for name in names if not name.endswith(_ANSWER_SUFFIX)} - names:
            await confirm_leadership()
            for name in answers:
                await self._files.write_file(f"{self._directory}/{name}", b"")
