"""The default of `[cluster] ledger_archive`, and the checks of that setting before any process starts."""

import asyncio
import os
from pathlib import Path

from expunge.cluster.files import create_private_directory
from expunge.cluster.ports import is_listening
from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError

# A temporary cluster creates this in its data directory, so that it leaves nothing behind elsewhere.
TEMPORARY_ARCHIVE_NAME = "temporary-ledger-archive"


def get_default_archive_directory(data_directory: Path) -> Path:
    """Return the location for a cluster of `expunge up` that does not set `ledger_archive`."""
    if (data_directory / TEMPORARY_ARCHIVE_NAME).is_dir():
        return data_directory / TEMPORARY_ARCHIVE_NAME
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "expunge", "ledger-archive").absolute()


def check_archive_location(settings: ProcessSettings, is_new_directory: bool) -> None:
    """Raise InvalidInputError if the deployment of `settings` has no usable location for its archive."""
    location = settings.config.cluster.ledger_archive
    if location is None and settings.default_ledger_archive is not None:
        try:
            create_private_directory(Path(settings.default_ledger_archive))
        except OSError as error:
            raise InvalidInputError(
                f"cannot create the ledger archive ({error}): set XDG_STATE_HOME, or [cluster] ledger_archive"
            ) from error
    elif location is None and is_new_directory:
        joins_existing_cluster = settings.is_restoring or asyncio.run(_has_running_peer(settings))
        if not joins_existing_cluster:
            raise InvalidInputError(
                "a new cluster must set [cluster] ledger_archive: a shared directory or a bucket outside the nodes'"
                ' disks, by which it notices that they were restored from snapshots, or "none" (see docs/backup.md)'
            )


async def _has_running_peer(settings: ProcessSettings) -> bool:
    peers = [node for node in settings.config.cluster.nodes if node != settings.node]
    return any(await asyncio.gather(*(is_listening(node, "store") for node in peers)))
