"""Identifies a node's directory, and inspects those that the node used before."""

import asyncio
import contextlib
import hashlib
import logging
import os
import secrets
from pathlib import Path

import msgspec

from expunge.errors import ExpungeError
from expunge.protocol import UnreadData
from expunge.storage.disk.birth_time import read_birth_time_ns
from expunge.storage.disk.durability import create_directory, replace_file
from expunge.storage.objects.files import get_objects_directory

logger = logging.getLogger(__name__)

# See `control/nodes/membership.py`.
DISK_LIST_FILE_NAME = "disks.json"


def load_disk_id(node_directory: Path) -> str:
    """Return the random id of this disk. An empty `node_directory` gets a new one.

    The objects directory may be a mount of its own, so any other than the node's first counts as another disk.
    """
    _create_missing_ids(node_directory)
    return _read_disk_id(node_directory)


def find_node_disk_id(node_directory: Path) -> str:
    """Return the id of `node_directory` without its objects directory, or "" until the store creates it."""
    with contextlib.suppress(OSError):
        return _read_id(_list_id_paths(node_directory)[0])
    return ""


def read_copy_id(node_directory: Path) -> str:
    """Return a value that `chown` and a mount on another machine preserve, and that a copy of the files does not."""
    path = _list_id_paths(node_directory)[0]
    return f"{path.stat().st_ino}:{read_birth_time_ns(path) or path.stat().st_ctime_ns}"


def _create_missing_ids(node_directory: Path) -> None:
    disk_path, objects_path, first_objects_path = _list_id_paths(node_directory)
    try:
        for path in (disk_path, objects_path, first_objects_path):
            if not path.exists():
                create_directory(path.parent)
                data = objects_path.read_bytes() if path == first_objects_path else secrets.token_hex(16).encode()
                replace_file(str(path), data, should_sync=True)
    except OSError:
        # Releases before 0.6.0 wrote only `disk_path`. Such a node must start on a full disk, which its sweep frees.
        if first_objects_path.exists() or not disk_path.exists():
            raise


def _list_id_paths(node_directory: Path) -> tuple[Path, Path, Path]:
    """Return the files with the ids of `node_directory`, of its current objects directory, and of its first one."""
    objects_directory = Path(get_objects_directory(str(node_directory)))
    return node_directory / "disk_id", objects_directory / ".directory_id", node_directory / "first_objects_id"


def _read_id(path: Path) -> str:
    return path.read_text(errors="replace").strip()


def _read_disk_id(node_directory: Path) -> str:
    disk_path, objects_path, first_objects_path = _list_id_paths(node_directory)
    if not first_objects_path.exists():
        return _read_id(disk_path)
    disk_id, objects_id, first_id = map(_read_id, (disk_path, objects_path, first_objects_path))
    return disk_id if objects_id == first_id else hashlib.sha256(f"{disk_id}:{objects_id}".encode()).hexdigest()[:32]


class DirectoryReplacedError(ExpungeError):
    """The store's index describes another directory than the one at its path, so the process must restart."""


class DirectoryWatcher:
    """Detects a mount, an unmount or a deletion of `node_directory` while its store runs."""

    def __init__(self, node_directory: str, disk_id: str) -> None:
        self._disk_id = disk_id
        self._node_directory = Path(node_directory)
        self._objects_directory = get_objects_directory(node_directory)
        create_directory(Path(self._objects_directory))
        # The disk may have been full at the start.
        self._lacks_ids = not all(map(Path.exists, _list_id_paths(self._node_directory)))
        # The number of an open inode is not reused.
        self._descriptor = os.open(self._objects_directory, os.O_RDONLY)

    def close(self) -> None:
        os.close(self._descriptor)

    def check_directory(self) -> None:
        """Raise DirectoryReplacedError unless the path leads to the same disk and directory as at the start."""
        with contextlib.suppress(FileNotFoundError):
            is_same_directory = os.path.samestat(os.fstat(self._descriptor), os.stat(self._objects_directory))
            if is_same_directory and _read_disk_id(self._node_directory) == self._disk_id:
                # Otherwise a mount directly after this check would hide the ids for a moment, and get new ones.
                if self._lacks_ids:
                    _create_missing_ids(self._node_directory)
                    self._lacks_ids = not all(map(Path.exists, _list_id_paths(self._node_directory)))
                return
        raise DirectoryReplacedError(f"{self._node_directory} is no longer that of disk_id={self._disk_id}")


class ViewFile:
    """A part of the sweep view that must survive a loss of the metadata."""

    def __init__(self, node_directory: str, file_name: str) -> None:
        self._path = Path(node_directory, file_name)
        self.data = self._path.read_bytes() if self._path.exists() else b""

    async def save_data(self, data: bytes) -> None:
        """A failure is retried with the next view. It does not stop the sweep, which is what frees a full disk."""
        try:
            await asyncio.to_thread(replace_file, str(self._path), data, should_sync=True)
            self.data = data
        except OSError as error:
            logger.error("cannot save %s: %s", self._path, error)


class UnreadDataFile:
    """This node's copy of `SweepView.unread_data`."""

    def __init__(self, node_directory: str) -> None:
        self._file = ViewFile(node_directory, "unread-data.json")

    def read_value(self) -> UnreadData | None:
        """Return None if the file is absent, is damaged or holds `null`."""
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.json.decode(self._file.data, type=UnreadData)
        return None

    async def save_value(self, unread_data: UnreadData | None) -> None:
        if unread_data != self.read_value():
            await self._file.save_data(msgspec.json.encode(unread_data))


def may_hold_other_objects(previous_directory: str, node_directory: str) -> bool:
    """Return false only if `previous_directory` has no objects directory, or has that of `node_directory`."""
    try:
        return not os.path.samefile(get_objects_directory(previous_directory), get_objects_directory(node_directory))
    except FileNotFoundError:
        return os.path.exists(get_objects_directory(previous_directory))
    except OSError:
        return True
