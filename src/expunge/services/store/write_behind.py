"""Decides when a store writes its buffered checkpoints and models, and keeps enough buffers ready for a wave."""

import asyncio
import contextlib
import itertools
import logging
import time

from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.errors import ExpungeError
from expunge.services.store.concurrency import repeat_forever, run_for_each
from expunge.services.store.directory import BufferedObject, ObjectDirectory
from expunge.services.store.references import References
from expunge.storage.objects.io_classes import IoClass

logger = logging.getLogger(__name__)

_FLUSH_INTERVAL_SECONDS = 0.1
# Outside a burst, a model waits for this share of the delay. No predictor can start without the models that a crash
# has lost, and steady ingest replaces each within the whole delay (journal/bugs/serving-cold-start-takes-a-minute.md).
MODEL_DELAY_SHARE = 0.1
# Above this share of the pool, objects are written without the delay.
_MAX_USED_SHARE = 0.75
# Only a wave buffers this much in this time. It needs the disk, and replaces most of the older checkpoints.
_BURST_BYTES = 64 * 1024**2
_BURST_SECONDS = 0.5
# Two, so that one flush copies its object while the other waits for the disk.
_WORKER_COUNT = 2
# The supervisor kills a process 10 s after it was told to stop.
_STOP_TIMEOUT_SECONDS = 5
# A wave replaces all checkpoints of the node. Those that it supersedes may be buffered too, until the next sweep.
RESIDENT_BYTES_PER_CHECKPOINT_BYTE = 1.5
_PREFAULT_INTERVAL_SECONDS = 5
_PREFAULT_STEP_BYTES = 8 * 1024**2


class WriteBehind:
    def __init__(self, directory: ObjectDirectory, references: References, delay_seconds: float) -> None:
        self._directory = directory
        self._references = references
        self._delay_seconds = delay_seconds

    async def run(self) -> None:
        """Run until cancelled. The classes are flushed separately, so that no model waits for checkpoints."""
        await asyncio.gather(
            repeat_forever(lambda: self._flush_due_objects(IoClass.MODEL), _FLUSH_INTERVAL_SECONDS),
            repeat_forever(lambda: self._flush_due_objects(IoClass.BACKGROUND), _FLUSH_INTERVAL_SECONDS),
            repeat_forever(self._prefault_buffers, _PREFAULT_INTERVAL_SECONDS),
        )

    async def close(self) -> None:
        """Write as many objects as a stopping process has time for, models first."""
        self._directory.disk.scheduler.stop_pacing()
        objects = sorted(self._directory.buffered.values(), key=lambda buffered: buffered.io_class)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                await run_for_each(self._flush_object, objects, _WORKER_COUNT)

    def _is_due(self, buffered: BufferedObject) -> bool:
        if buffered.io_class is IoClass.BACKGROUND and self._is_in_burst():
            return False
        delay_share = MODEL_DELAY_SHARE if buffered.io_class is IoClass.MODEL and not self._is_in_burst() else 1
        is_old = time.monotonic() >= buffered.creation_time + delay_share * self._delay_seconds
        return is_old or self._directory.pool.get_used_share() > _MAX_USED_SHARE

    def _is_in_burst(self) -> bool:
        """A burst ends at the latest when the pool is full."""
        start_time, objects = time.monotonic() - _BURST_SECONDS, reversed(self._directory.buffered.values())
        recent_objects = itertools.takewhile(lambda buffered: buffered.creation_time > start_time, objects)
        return sum(buffered.reference.size for buffered in recent_objects) > _BURST_BYTES

    async def _flush_due_objects(self, io_class: IoClass) -> None:
        objects = [buffered for buffered in self._directory.buffered.values() if buffered.io_class is io_class]
        if objects and self._is_due(objects[0]):
            await run_for_each(self._flush_object, filter(self._is_due, objects), _WORKER_COUNT)

    async def _flush_object(self, buffered: BufferedObject) -> None:
        try:
            await self._directory.flush_buffer(buffered.reference.key)
        except ExpungeError as error:
            logger.debug("cannot write %s: %s", buffered.reference.key, error)

    async def _prefault_buffers(self) -> None:
        """Make the system allocate the pages that a wave will need, which would otherwise slow the first one."""
        pool = self._directory.pool
        target_bytes = RESIDENT_BYTES_PER_CHECKPOINT_BYTE * self._count_checkpoint_bytes()
        while pool.get_resident_bytes() + _PREFAULT_STEP_BYTES <= target_bytes:
            if (buffer := pool.allocate_new_blocks(_PREFAULT_STEP_BYTES)) is None:
                return
            await asyncio.to_thread(buffer.clear)
            pool.release(buffer)

    def _count_checkpoint_bytes(self) -> int:
        references = (item for group in self._references.groups.values() for item in group.by_key.values())
        return sum(
            reference.size
            for reference in references
            if reference.node and get_object_kind(reference.key) is ObjectKind.CHECKPOINT
            if self._directory.has_copy(reference)
        )
