"""The objects of one node, in files or in memory, and their index. Nothing else creates or deletes them.

Every key that may have a file, a temporary file or a buffer is in the index, from before its write starts until its
deletion is durable. Operations on one key run one at a time. The index changes only on the event loop.

A recomputable object can be *buffered*: its write is confirmed from memory, and `write_behind.py` flushes it later.
P8: a deletion cancels that flush and clears the buffer.
"""

import asyncio
import contextlib
import logging
import math
import os
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from expunge.data.objects.checksums import matches_digest
from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind, is_copied_batch_key
from expunge.errors import AttemptClosedError, DiskFullError, InvalidInputError, UnavailableError
from expunge.formats import BATCH_GROUP, ObjectReference
from expunge.services.store.buffer_pool import Buffer, BufferPool
from expunge.services.store.io_scheduler import THREAD_COUNT
from expunge.services.store.object_disk import INVALID_SIZE, ObjectDisk
from expunge.services.store.options import StoreOptions
from expunge.services.store.overlay_files import UnclearedBasesError
from expunge.services.store.references import References, get_group
from expunge.storage.disk.durability import Pacing, create_disk_error
from expunge.storage.objects.files import CorruptCopyError, get_object_path
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import ObjectGroup, ObjectRange, get_whole_range

logger = logging.getLogger(__name__)

# A confirmation reads a copy from the device only once in this time, so that a request that timed out can be repeated.
_CONFIRMATION_SECONDS = 60
# A failed write is reported for this long, unless a later one succeeds. In an idle cluster, none follows.
_WRITE_FAILURE_SECONDS = 60
# Batches alone never take the free space below the reserve, so a disk counts as full slightly above it.
_SMALL_BATCH_BYTES = 1024**2
# An import pauses up to this much earlier, for its requests in progress and for live records.
_IMPORT_MARGIN_BYTES = 512 * 1024**2
# The writes of an erasure or a restore may use all of the reserve except the reserve divided by this.
_MIN_RESERVE_DIVISOR = 16
# Repair and drains also supply the third copies of those writes. They leave the reserve divided by this.
_REPAIR_RESERVE_DIVISOR = 2
# Filling, verifying or clearing this much of a buffer takes less time than a transfer to a thread and back.
_MAX_INLINE_BUFFER_BYTES = 384 * 1024
Result = TypeVar("Result")


@dataclass(slots=True)
class BufferedObject:
    reference: ObjectReference
    buffer: Buffer
    # The class of its flush.
    io_class: IoClass
    creation_time: float
    # If false, its deletion needs no disk operation.
    may_have_file: bool
    is_flush_cancelled: bool = False


class ObjectDirectory:
    def __init__(self, path: str, references: References, options: StoreOptions) -> None:
        # Object sizes by group and key, and the number of changes to each group.
        self.sizes: dict[str, dict[str, int]] = defaultdict(dict)
        self.change_counts: Counter[str] = Counter()
        # The sum of each group's valid sizes, without the batches of copy jobs.
        self._group_bytes: Counter[str] = Counter()
        # The surplus copies for which the repairer is asking their owners, or which it is deleting.
        self.dropping_keys: set[str] = set()
        self.is_indexed = asyncio.Event()
        self.disk = ObjectDisk(path)
        self.pool = BufferPool(options.buffer_bytes)
        # By key, oldest first.
        self.buffered: dict[str, BufferedObject] = {}
        self._references = references
        self._reserve_bytes = options.reserve_bytes
        self._is_restoring = options.is_restoring
        self._pending_write_bytes = 0
        self._write_failure_time = -math.inf
        self._operations: dict[str, asyncio.Future[None]] = {}
        # By key, until when its last confirmation from the device counts.
        self._confirmation_deadlines: dict[str, float] = {}
        # These threads never wait for the disk.
        self._buffer_executor = ThreadPoolExecutor(THREAD_COUNT, "buffers")

    async def open(self) -> None:
        """Build the index, and delete the temporary files of earlier processes."""
        self.sizes.update(await asyncio.to_thread(self.disk.scan_files))
        for group, sizes in self.sizes.items():
            self._group_bytes[group] = sum(max(0, size) for key, size in sizes.items() if not is_copied_batch_key(key))
        self.is_indexed.set()

    async def close(self) -> None:
        self.disk.scheduler.stop_pacing()
        await self._wait_for_keys(list(self._operations))
        self.disk.close()
        self._buffer_executor.shutdown(wait=False, cancel_futures=True)

    async def verify_index(self) -> None:
        """Invalidate the copies that another program has deleted, and index the files that it has added."""
        try:
            listed_keys = await asyncio.to_thread(self.disk.list_changed_groups)
        except OSError as error:
            logger.error("cannot list the objects: %s", error)
            return
        for group, keys in listed_keys.items():
            sizes = self.sizes.get(group, {})
            # The listing may precede a write or a deletion, so each difference is checked again without an await.
            for key in keys.symmetric_difference(sizes).difference(self.buffered):
                if not os.path.exists(get_object_path(self.disk.path, key)):
                    self.invalidate_copy(key)
                elif key not in sizes:
                    self._set_size(key, INVALID_SIZE)

    def count_stored_bytes(self) -> int:
        """The batches of copy jobs do not count."""
        return self._group_bytes.total()

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.disk.path).free

    def get_min_reserve_bytes(self) -> int:
        return self._compute_reserve_bytes(shutil.disk_usage(self.disk.path).total) // _MIN_RESERVE_DIVISOR

    def _compute_reserve_bytes(self, total_bytes: int) -> int:
        return min(self._reserve_bytes, total_bytes // 10)

    def get_oldest_buffered_seconds(self) -> float:
        oldest = next(iter(self.buffered.values()), None)
        return 0 if oldest is None else round(time.monotonic() - oldest.creation_time, 1)

    def is_full(self) -> bool:
        """Return whether `check_free_space` refuses even a small batch."""
        return not self._has_room_for_batch(_SMALL_BATCH_BYTES)

    def is_failing(self) -> bool:
        """Return whether the last write is recent, and has failed for another reason than a lack of space."""
        return time.monotonic() < self._write_failure_time + _WRITE_FAILURE_SECONDS

    def needs_compaction(self) -> bool:
        """Return whether more batches would leave too little room for their own compaction.

        That writes about as much as they take before any is deleted, and live batches must still be accepted then.
        A new batch counts twice, once for its compaction, so half of their size is that room.
        """
        batch_bytes = self._group_bytes[BATCH_GROUP]
        margin_bytes = batch_bytes // 2 + min(batch_bytes // 4, _IMPORT_MARGIN_BYTES)
        return batch_bytes > 0 and not self._has_room_for_batch(margin_bytes)

    def _has_room_for_batch(self, size: int) -> bool:
        try:
            self.check_free_space(ObjectReference(f"{BATCH_GROUP}/0-batch", size, b""), IoClass.INGEST)
        except DiskFullError:
            return False
        return True

    def is_key_live(self, key: str) -> bool:
        return self._references.is_known_live(key)

    def check_key_is_live(self, key: str) -> None:
        self._references.check_key_is_live(key)

    def has_copy(self, reference: ObjectReference) -> bool:
        return self.sizes.get(get_group(reference.key), {}).get(reference.key) == reference.size

    def invalidate_copy(self, key: str) -> None:
        """Make repair verify the copy of `key` against its reference, and replace it if necessary."""
        if self.sizes.get(get_group(key), {}).get(key, INVALID_SIZE) != INVALID_SIZE and key not in self._operations:
            logger.warning("the copy of %s is missing or does not match its digest", key)
            self._set_size(key, INVALID_SIZE)

    def check_free_space(self, reference: ObjectReference, io_class: IoClass | None) -> None:
        """Raise DiskFullError if the write would take space that the jobs of an erasure need.

        Batches, checkpoints, cached copies and the objects of a build leave the whole reserve.
        """
        usage = shutil.disk_usage(self.disk.path)
        reserve_bytes = self._compute_reserve_bytes(usage.total)
        # No job compacts the batches of a restore, which has checked the free space for merging them itself.
        needs_compaction = get_group(reference.key) == BATCH_GROUP and not self._is_restoring
        is_optional = io_class is IoClass.BACKGROUND or get_object_kind(reference.key) is ObjectKind.CHECKPOINT
        if not needs_compaction and not reference.node and (self._is_restoring or not is_optional):
            is_new_copy = io_class is IoClass.REPAIR and not os.path.exists(f"{self.disk.path}/{reference.key}")
            reserve_bytes //= _REPAIR_RESERVE_DIVISOR if is_new_copy else _MIN_RESERVE_DIVISOR
        else:
            # A rewrite keeps all old segments of its shard until it commits.
            shard_bytes = max((size for group, size in self._group_bytes.items() if group != BATCH_GROUP), default=0)
            reserve_bytes = max(reserve_bytes, shard_bytes + reserve_bytes // 8)
        if needs_compaction:
            # An erasure's job must first compact its shard's batches, and a batch stays until all its shards have.
            reserve_bytes += self._group_bytes[BATCH_GROUP]
            # A build compacts its batches only after the last copy, so refusing one of them would free no space.
            if not is_copied_batch_key(reference.key):
                reserve_bytes += self._pending_write_bytes + reference.size
        free_bytes = usage.free - self._pending_write_bytes
        if free_bytes - reference.size < reserve_bytes:
            raise DiskFullError(f"no room for size={reference.size} with {free_bytes=} and {reserve_bytes=}")

    async def read(self, object_range: ObjectRange, io_class: IoClass) -> bytes | memoryview | None:
        """Return the verified bytes, or None if this node has no valid copy."""
        key = object_range.key
        change_count = self.change_counts[get_group(key)]
        if (buffered := self.buffered.get(key)) is not None:
            # The buffer may be flushed and cleared meanwhile, and the file then has the object.
            data = await self._access_buffer(object_range.size, lambda: _read_buffer(buffered.buffer, object_range))
            if data is not None:
                return data
        if buffered is not None or key in self.sizes.get(get_group(key), ()):
            with contextlib.suppress(CorruptCopyError):
                if (file_data := await self.disk.read_range(object_range, io_class)) is not None:
                    return file_data
        if change_count == self.change_counts[get_group(key)]:  # Otherwise a write may have followed.
            self.invalidate_copy(key)
        return None

    async def verify_on_device(self, reference: ObjectReference, io_class: IoClass) -> bool:
        """Return whether the device holds a valid copy. Repair replaces one that is damaged there."""
        key = reference.key
        while self.has_copy(reference) and key not in self.buffered:
            change_count = self.change_counts[get_group(key)]
            if await self.disk.verify_on_device(reference, io_class):
                return True
            if change_count == self.change_counts[get_group(key)]:  # Otherwise a write may have followed.
                self.invalidate_copy(key)
                break
        return False

    async def confirm_copy(self, reference: ObjectReference) -> bool:
        """Return whether this node's device has a valid copy, after making it durable."""
        if not self.has_copy(reference) or await self.read(get_whole_range(reference), IoClass.REPAIR) is None:
            return False
        try:
            await self.flush_buffer(reference.key)
            await self.disk.sync_file(reference.key)
        except (OSError, UnavailableError, AttemptClosedError):
            return False
        if time.monotonic() >= self._confirmation_deadlines.get(reference.key, 0):
            if not await self.verify_on_device(reference, IoClass.REPAIR):
                return False
            self._confirmation_deadlines[reference.key] = time.monotonic() + _CONFIRMATION_SECONDS
        return True

    async def write_group(
        self,
        objects: ObjectGroup,
        io_class: IoClass | None,
        patches: Mapping[ObjectReference, ObjectPatch] | None = None,
    ) -> None:
        """Store copies in order, unless the current view makes one garbage. Without `io_class`, they are not synced.

        The objects of the verified `patches` precede `objects`. Cancellation does not stop the write.
        """
        references = [*(patches or ()), *(reference for reference, _ in objects)]
        sizes = {reference.key: reference.size for reference in references}
        if len(sizes) != len(references) or len(set(map(get_group, sizes))) != 1:
            raise InvalidInputError("the written keys must be distinct, and belong to one group")
        await self._wait_for_keys(sizes)
        # A third copy may arrive after its job's commit. Only its manifest then shows that its segments are live.
        group = self._references.get_group(get_group(references[0].key))
        for reference, data in objects:
            if reference in group.unread_manifests and matches_digest(data, reference.digest):
                group.add_manifest(reference, data)
        # No await lies between this check and the registration of the operation, for which a later sweep waits.
        for reference in references:
            self._check_write(reference)
        total_size = sum(sizes.values())
        self.check_free_space(replace(reference, size=total_size), io_class)
        replaced = self._invalidate_keys(sizes)
        self._pending_write_bytes += total_size

        async def write_objects() -> None:
            try:
                await self._release_buffers(replaced)
                await self.disk.write_group(get_group(reference.key), objects, io_class, patches)
                self._write_failure_time = -math.inf
            except OSError as error:
                # The base of a patch may have been swept, and the writer then sends the whole object.
                if not patches and not isinstance(create_disk_error(error), DiskFullError):
                    if not self.is_failing():
                        logger.error("cannot write %s: %s", reference.key, error)
                    self._write_failure_time = time.monotonic()
                raise
            finally:
                self._pending_write_bytes -= total_size
            for key, size in sizes.items():
                self._set_size(key, size)

        await self._run_operation(sizes, write_objects())

    async def buffer_object(
        self, reference: ObjectReference, io_class: IoClass, fill: Callable[[Buffer], None]
    ) -> bool:
        """Store a copy in a buffer that `fill` writes, in any thread. Return False if the pool has no room."""
        key = reference.key
        await self._wait_for_keys([key])
        # As in `write_group`, no await lies between this check and the registration of the operation.
        self._check_write(reference)
        if (buffer := self.pool.allocate(reference.size)) is None:
            return False
        may_have_file = key in self.sizes[get_group(key)]
        buffered = BufferedObject(reference, buffer, io_class, time.monotonic(), may_have_file)
        replaced = self._invalidate_keys([key])

        async def fill_buffer() -> None:
            await self._release_buffers(replaced)
            try:
                await self._access_buffer(buffer.size, lambda: fill(buffer))
            except Exception:
                await self._release_buffers([buffered])
                raise
            self.buffered[key] = buffered
            self._set_size(key, reference.size)

        await self._run_operation([key], fill_buffer())
        return True

    async def flush_buffer(self, key: str) -> None:
        """If `key` is buffered, write its file and free its buffer. A deletion causes AttemptClosedError."""
        await self._wait_for_keys([key])
        if (buffered := self.buffered.get(key)) is None:
            return
        self.check_free_space(buffered.reference, buffered.io_class)
        buffered.may_have_file = True

        def write_file(pacing: Pacing) -> None:
            @contextlib.contextmanager
            def pace_step(cost_bytes: int) -> Iterator[None]:
                if buffered.is_flush_cancelled:
                    raise AttemptClosedError(f"{key} is being deleted")
                with pacing.pace_step(cost_bytes):
                    yield

            data = buffered.buffer.read_range(0, buffered.reference.size)
            self.disk.write_files(get_group(key), {key: data}, pacing._replace(pace_step=pace_step))

        async def flush_and_release() -> None:
            await self.disk.scheduler.run(buffered.io_class, write_file)
            await self._release_buffers([self.buffered.pop(key)])

        await self._run_operation([key], flush_and_release())

    async def delete(self, group: str, keys: Iterable[str]) -> None:
        """Delete the buffers and the files of `keys`, which belong to `group`, and fsync its directory."""
        keys = set(keys)
        for key in keys & self.buffered.keys():
            self.buffered[key].is_flush_cancelled = True
        await self._wait_for_keys(keys)
        sizes = self.sizes[group]
        file_sizes = {key: sizes.get(key, 0) for key in keys}
        buffered_objects = self._invalidate_keys(keys)
        for buffered in buffered_objects:
            if buffered.may_have_file:
                file_sizes[buffered.reference.key] = INVALID_SIZE
            else:
                del file_sizes[buffered.reference.key]

        async def delete_objects() -> None:
            await self._release_buffers(buffered_objects)
            try:
                if file_sizes:
                    await self.disk.delete_files(group, file_sizes)
            except UnclearedBasesError as error:
                for name in error.object_names:
                    self.invalidate_copy(f"{group}/{name}")
                raise
            for key in keys:
                del sizes[key]
            self.change_counts[group] += 1

        await self._run_operation(keys, delete_objects())

    async def wait_for_operations(self, is_selected: Callable[[str], bool]) -> None:
        """Wait for the writes and deletions now in progress whose key is selected. A flush changes no index entry."""
        keys = (key for key in self._operations if key not in self.buffered and is_selected(key))
        if operations := {self._operations[key] for key in keys}:
            await asyncio.wait(operations)

    async def _wait_for_keys(self, keys: Collection[str]) -> None:
        while operations := [self._operations[key] for key in keys if key in self._operations]:
            await asyncio.wait(operations)

    async def _run_operation(self, keys: Collection[str], operation: Awaitable[None]) -> None:
        def finish_operation(_: object) -> None:
            for key in keys:
                del self._operations[key]
            if not task.cancelled():
                task.exception()  # The caller, which would read it, may have been cancelled.

        task = asyncio.ensure_future(operation)
        self._operations.update(dict.fromkeys(keys, task))
        task.add_done_callback(finish_operation)
        try:
            await asyncio.shield(task)
        except OSError as error:
            raise create_disk_error(error) from error

    def _check_write(self, reference: ObjectReference) -> None:
        get_object_path(self.disk.path, reference.key)  # Validates the key.
        self._references.check_write(reference)

    def _invalidate_keys(self, keys: Collection[str]) -> list[BufferedObject]:
        """Return the buffered objects of `keys`, which the caller must release."""
        for key in keys:
            self._set_size(key, INVALID_SIZE)
        return [self.buffered.pop(key) for key in keys if key in self.buffered]

    async def _release_buffers(self, buffered_objects: list[BufferedObject]) -> None:
        for buffered in buffered_objects:
            await self._access_buffer(buffered.buffer.size, buffered.buffer.clear)
            self.pool.release(buffered.buffer)

    async def _access_buffer(self, size: int, function: Callable[[], Result]) -> Result:
        if size <= _MAX_INLINE_BUFFER_BYTES:
            return function()
        return await asyncio.get_running_loop().run_in_executor(self._buffer_executor, function)

    def _set_size(self, key: str, size: int) -> None:
        group = get_group(key)
        if not is_copied_batch_key(key):
            self._group_bytes[group] += max(0, size) - max(0, self.sizes[group].get(key, 0))
        self.sizes[group][key] = size
        self._confirmation_deadlines.pop(key, None)
        self.change_counts[group] += 1


def _read_buffer(buffer: Buffer, object_range: ObjectRange) -> memoryview | None:
    data = buffer.read_range(object_range.offset, object_range.size)
    return data if matches_digest(data, object_range.digest) else None
