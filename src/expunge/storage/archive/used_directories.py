"""This machine's record of the archive directories that a cluster has used. It lies outside the data directory.

An empty mount point looks like the archive of a new cluster, so after the loss of the disks only this tells them apart.
A new machine has no record, but its `/etc/fstab` or its systemd units may show the missing mount.
"""

import asyncio
import contextlib
import os
import re
from pathlib import Path

from msgspec import msgpack

from expunge.config import ProcessSettings
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.storage.objects.interface import compute_digest

FSTAB_PATH = Path("/etc/fstab")
SYSTEMD_DIRECTORY = Path("/etc/systemd/system")
MOUNTS_PATH = Path("/proc/self/mounts")
_STAT_TIMEOUT_SECONDS = 10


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


def find_missing_mount(settings: ProcessSettings) -> Path | None:
    """Return the deepest mount point at or above the archive's directory, if it is configured and not mounted."""
    location = settings.config.cluster.ledger_archive
    return _find_missing_mount_point(location) if isinstance(location, str) else None


async def is_directory_removed(location: str) -> bool:
    """Return False if `location` exists, cannot be examined in time, or is below a missing mount."""
    try:
        async with asyncio.timeout(_STAT_TIMEOUT_SECONDS):
            with contextlib.suppress(FileNotFoundError):
                await asyncio.to_thread(os.stat, location)
                return False
            return await asyncio.to_thread(_find_missing_mount_point, location) is None
    except OSError:  # This includes TimeoutError.
        return False


def _find_missing_mount_point(location: str) -> Path | None:
    try:
        mounted_paths = _read_mount_points(MOUNTS_PATH)
        # The kernel lists resolved paths. Those need no access, which would block on a stalled mount.
        other_paths = (_read_mount_points(FSTAB_PATH) | _read_enabled_mount_units()) - mounted_paths
        mount_points = mounted_paths | {Path(os.path.realpath(path)) for path in other_paths if path.is_absolute()}
    except OSError:
        return None
    directory = Path(os.path.realpath(location))
    deepest_path = next((path for path in (directory, *directory.parents[:-1]) if path in mount_points), None)
    return None if deepest_path in mounted_paths else deepest_path


def _read_mount_points(table_path: Path) -> set[Path]:
    """The table has octal escapes for white space."""
    rows = (line.split() for line in table_path.read_text(errors="surrogateescape").splitlines())
    fields = (row[1] for row in rows if len(row) > 1 and not row[0].startswith("#"))
    return {Path(re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), field)) for field in fields}


def _read_enabled_mount_units() -> set[Path]:
    """`systemctl enable` links a unit into TARGET.wants or TARGET.requires. Its name is its escaped mount point."""
    names = (os.fsencode(path.stem).replace(b"-", b"/") for path in SYSTEMD_DIRECTORY.glob("*/*.mount"))
    paths = (re.sub(rb"\\x([0-9a-f]{2})", lambda match: bytes([int(match[1], 16)]), name) for name in names)
    return {Path("/", os.fsdecode(path)) for path in paths}


def _find_record_path(settings: ProcessSettings) -> Path | None:
    """Return None for a bucket, and for the default of `expunge up`, which are not mounted."""
    if not isinstance(location := settings.config.cluster.ledger_archive, str):
        return None
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    digest = compute_digest(msgpack.encode((key_fingerprint, settings.cluster_id, os.fsencode(location))))
    return get_state_directory() / "used-archives" / digest[:16].hex()
