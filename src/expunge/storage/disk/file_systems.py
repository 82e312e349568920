"""What the file system of a directory does with an overwrite."""

import functools
import os
from pathlib import Path

import psutil

# btrfs, for one, writes elsewhere, and keeps the old extent allocated while any part of it is in use.
_OVERWRITING_TYPES = frozenset({"ext2", "ext3", "ext4", "xfs", "tmpfs"})


@functools.cache
def is_overwritten_in_place(directory: str) -> bool:
    """Return whether an overwrite of a file in `directory` is known to leave no old bytes in allocated blocks."""
    path = Path(os.path.realpath(directory))
    # A later mount hides the earlier ones at and below its mount point.
    types = [mount.fstype for mount in psutil.disk_partitions(all=True) if path.is_relative_to(mount.mountpoint)]
    return bool(types) and types[-1] in _OVERWRITING_TYPES
