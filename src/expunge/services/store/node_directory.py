"""Identifies a node's directory, and inspects those that the node used before."""

import os
import secrets
from pathlib import Path

from expunge.storage.durability import create_directory, replace_file
from expunge.storage.object_files import get_objects_directory


def load_disk_id(node_directory: Path) -> str:
    """Return the random id of this disk. An empty `node_directory` gets a new one."""
    path = node_directory / "disk_id"
    if not path.exists():
        create_directory(node_directory)
        replace_file(str(path), secrets.token_hex(16).encode(), should_sync=True)
    return path.read_text(errors="replace").strip()


def may_hold_other_objects(previous_directory: str, node_directory: str) -> bool:
    """Return false only if `previous_directory` has no objects directory, or has that of `node_directory`."""
    try:
        return not os.path.samefile(get_objects_directory(previous_directory), get_objects_directory(node_directory))
    except FileNotFoundError:
        return os.path.exists(get_objects_directory(previous_directory))
    except OSError:
        return True
