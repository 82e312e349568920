"""Verified mappings of object files, which spare a job the copy and the page faults of reading its segments.

Unlike a copy, a mapping shows any later change of its file. Objects are immutable, so a change is damage. A job must
therefore call `check_files` before it reports anything that it computed from a mapping (P5).
"""

import mmap
import os
import sys
import time

from expunge.errors import ObjectUnavailableError
from expunge.formats import ObjectReference
from expunge.storage.objects import compute_digest

# A smaller file is read faster than it is mapped.
MIN_MAPPED_BYTES = 256 * 1024
# A write sets the modification time before it changes the bytes, so one that began this recently may be unfinished.
_MIN_AGE_SECONDS = 1
# From linux/mman.h, since Linux 5.14. It reports an unreadable page as an error, where an access would raise SIGBUS.
_MADV_POPULATE_READ = 22


def _get_version(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


class MappedFiles:
    def __init__(self) -> None:
        self._versions: list[tuple[str, tuple[int, int, int]]] = []

    def map_file(self, path: str, reference: ObjectReference) -> memoryview | None:
        """Return the verified bytes of the file at `path`, or None if the caller must read it instead."""
        if sys.platform != "linux" or reference.size < MIN_MAPPED_BYTES:
            return None
        try:
            descriptor = os.open(path, os.O_RDONLY)
            try:
                status = os.fstat(descriptor)
                if status.st_size != reference.size or abs(time.time() - status.st_mtime) < _MIN_AGE_SECONDS:
                    return None
                # MAP_POPULATE waits for the disk without the GIL, which `madvise` holds.
                mapping = mmap.mmap(descriptor, reference.size, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
            finally:
                os.close(descriptor)
            mapping.madvise(_MADV_POPULATE_READ)
        except OSError:
            return None
        if compute_digest(mapping) != reference.digest:
            return None
        self._versions.append((path, _get_version(status)))
        return memoryview(mapping)

    def check_files(self) -> None:
        """Raise ObjectUnavailableError unless every file is unchanged since it was verified."""
        for path, version in self._versions:
            try:
                is_unchanged = _get_version(os.stat(path)) == version
            except OSError:
                is_unchanged = False
            if not is_unchanged:
                raise ObjectUnavailableError(f"{path} changed while a job was reading it")
