"""Repairs a sector of a SQLite file that is damaged on the device while the page cache still has its bytes.

A page that is not cached is read from the device by SQLite too, so the scrub of the rows finds its damage.
"""

import errno
import logging
import os
import time

from expunge.storage.disk.device_reads import read_direct
from expunge.storage.disk.durability import sync_data

logger = logging.getLogger(__name__)

_PART_BYTES = 256 * 1024
_PASS_PAUSE_SECONDS = 3


class FileScrubber:
    """Only the thread that writes the file may call this."""

    def __init__(self) -> None:
        self._offset = 0
        self._next_pass_time = 0.0

    def scrub_part(self, descriptor: int, direct_descriptor: int) -> None:
        """Both descriptors are of one file. The first is writable, and the second is from `open_direct`."""
        if time.monotonic() < self._next_pass_time:
            return
        offset, self._offset = self._offset, self._offset + _PART_BYTES
        try:
            if self._offset >= os.fstat(descriptor).st_size:
                self._offset, self._next_pass_time = 0, time.monotonic() + _PASS_PAUSE_SECONDS
            cached_data = os.pread(descriptor, _PART_BYTES, offset)
            if not _is_on_device(direct_descriptor, offset, cached_data):
                logger.warning("repairing a damaged sector in a file of the ledger, after %d bytes", offset)
                os.pwrite(descriptor, cached_data, offset)
                sync_data(descriptor)
        except OSError as error:
            logger.warning("cannot scrub a file of the ledger: %s", error)


def _is_on_device(direct_descriptor: int, offset: int, data: bytes) -> bool:
    try:
        return bytes(read_direct(direct_descriptor, offset, len(data))) == data
    except OSError as error:
        return error.errno == errno.EINVAL  # The file system has no direct reads, so no damage is known.
