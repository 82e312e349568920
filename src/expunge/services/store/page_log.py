"""A durable copy of the pages that a purge is about to overwrite in one directory.

The replicas of a segment overwrite the same pages at the same time. A power loss that damages the sectors in flight
would therefore destroy the neighbors of the erased records in every copy. The log restores them.

P8: it holds the pages as they are after the clearing, and is deleted before the sweep ends.
"""

import contextlib
import os
from collections.abc import Mapping, Sequence

import msgspec

from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum
from expunge.storage.disk.durability import SYNC_COST_BYTES, Pacing, sync_data, write_all, write_durably
from expunge.storage.objects.overlays import open_descriptor, read_object_range

# The name is that of a base without an overlay, which release 0.8.0 deletes at its start.
PAGE_LOG_NAME = "0-log~pages"
# By the name of a base: the offset and the content of each write.
Pages = Mapping[str, Sequence[tuple[int, bytes]]]
_DECODER = msgspec.msgpack.Decoder(dict[str, list[tuple[int, memoryview]]])


def write_page_log(directory: str, pages: Pages, pacing: Pacing) -> None:
    """The caller syncs `directory`. The checksum reveals a partial log, before which no page was overwritten."""
    data = msgspec.msgpack.encode(pages)
    descriptor = os.open(f"{directory}/{PAGE_LOG_NAME}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        write_all(descriptor, compute_checksum([data]))
        write_durably(descriptor, data, pacing)
    finally:
        os.close(descriptor)


def replay_page_log(directory: str, pacing: Pacing) -> None:
    """Durably repeat the logged writes. A base that this cannot restore fails its verification, and is repaired."""
    try:
        data = read_object_range(f"{directory}/{PAGE_LOG_NAME}")
    except OSError:
        return
    if compute_checksum([data[CHECKSUM_BYTES:]]) != data[:CHECKSUM_BYTES]:
        return
    for name, writes in _DECODER.decode(data[CHECKSUM_BYTES:]).items():
        with contextlib.suppress(OSError), open_descriptor(f"{directory}/{name}", os.O_RDWR) as descriptor:
            if os.fstat(descriptor).st_nlink == 1:  # Another link may be that of a snapshot.
                with pacing.pace_step(SYNC_COST_BYTES + sum(len(content) for _, content in writes)):
                    for offset, content in writes:
                        os.lseek(descriptor, offset, os.SEEK_SET)
                        write_all(descriptor, content)
                    sync_data(descriptor)
