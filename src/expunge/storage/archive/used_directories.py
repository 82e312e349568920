"""This machine's record of the archive directories that a cluster has used. It lies outside the data directory.

An empty mount point looks like the archive of a new cluster, so after the loss of the disks only this tells them apart.
"""

import contextlib
import os
from pathlib import Path

from msgspec import msgpack

from expunge.config import ProcessSettings
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.storage.objects.interface import compute_digest


def get_state_directory() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "expunge").absolute()


def record_archive_directory(settings: ProcessSettings) -> None:
    """A service may have no writable home directory. Then only its peers can show that the archive is not mounted."""
    if path := _find_record_path(settings):
        with contextlib.suppress(OSError):
            get_state_directory().mkdir(0o700, parents=True, exist_ok=True)
            path.parent.mkdir(0o700, exist_ok=True)
            path.touch(0o600)


def has_used_archive_directory(settings: ProcessSettings) -> bool:
    path = _find_record_path(settings)
    return path is not None and os.path.exists(path)


def _find_record_path(settings: ProcessSettings) -> Path | None:
    """Return None for a bucket, and for the default of `expunge up`, which are not mounted."""
    if not isinstance(location := settings.config.cluster.ledger_archive, str):
        return None
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    digest = compute_digest(msgpack.encode((key_fingerprint, settings.cluster_id, os.fsencode(location))))
    return get_state_directory() / "used-archives" / digest[:16].hex()
