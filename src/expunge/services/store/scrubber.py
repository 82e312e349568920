"""Verifies every referenced durable copy on the device in turn, and keeps the segments in the page cache."""

import asyncio
import random
import resource
import time

import psutil

from expunge.formats import ObjectReference
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.options import StoreOptions
from expunge.services.store.references import References
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import get_whole_range

# A smaller file counts as this size, which bounds the rate of operations.
_MIN_SCRUB_BYTES = 64 * 1024
# After a read from the disk, this many more copies are read without a pause.
_UNPAUSED_COPY_COUNT = 200
# A disk that is slower than `scrub_bytes_per_second` stays idle for most of the time.
_PAUSE_PER_READ_TIME = 3
_MAX_SLOW_PAUSE_SECONDS = 3
_MIN_FREE_MEMORY_SHARE = 1 / 16


class Scrubber:
    def __init__(self, directory: ObjectDirectory, references: References, options: StoreOptions) -> None:
        self._directory = directory
        self._references = references
        self._options = options

    async def scrub_copies(self) -> None:
        """Make one pass. The directory invalidates the copies that fail.

        Each copy is read twice: through the page cache, and at a slow pace from the device. After a restart or an
        import some are not cached, and a wave would wait for them. The first reads then run at the pace of the I/O
        scheduler, and the second ones follow at the end of the pass.
        """
        directory, unpaused_count, deferred_references = self._directory, 0, list[ObjectReference]()
        for group in random.sample(list(directory.sizes), len(directory.sizes)):
            for key in list(directory.sizes[group]):
                reference = self._references.get_reference(key)
                if reference is None or reference.node or not directory.has_copy(reference):
                    continue
                block_count = _count_read_blocks()
                await directory.read(get_whole_range(reference), IoClass.BACKGROUND)
                if _count_read_blocks() > block_count and self._can_cache_copies():
                    unpaused_count = _UNPAUSED_COPY_COUNT
                if (unpaused_count := unpaused_count - 1) < 0:
                    await self._verify_on_device(reference)
                else:
                    deferred_references.append(reference)
        for reference in filter(directory.has_copy, deferred_references):
            await self._verify_on_device(reference)

    async def _verify_on_device(self, reference: ObjectReference) -> None:
        start_time = time.monotonic()
        await self._directory.verify_on_device(reference, IoClass.BACKGROUND)
        pause_seconds = max(reference.size, _MIN_SCRUB_BYTES) / self._options.scrub_bytes_per_second
        slow_pause_seconds = min(_PAUSE_PER_READ_TIME * (time.monotonic() - start_time), _MAX_SLOW_PAUSE_SECONDS)
        await asyncio.sleep(max(pause_seconds, slow_pause_seconds))

    def _can_cache_copies(self) -> bool:
        """Without room for all, a faster pass would only evict other pages, again and again."""
        memory = psutil.virtual_memory()
        stored_bytes = self._directory.count_stored_bytes()
        return bool(stored_bytes < self._options.cache_bytes and memory.free > _MIN_FREE_MEMORY_SHARE * memory.total)


def _count_read_blocks() -> int:
    """Return the blocks that this process has read from any disk."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_inblock
