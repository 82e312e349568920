"""Lets a worker thread use an object store that runs on the event loop."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar, cast

from expunge.errors import ExpungeError
from expunge.formats import ByteRange, ObjectReference
from expunge.services.trainer.segment_patches import SegmentPatcher
from expunge.storage.durability import DISK_STEP_BYTES
from expunge.storage.local_objects import LocalObjects
from expunge.storage.object_protocol import ObjectRange, get_whole_range
from expunge.storage.objects import ObjectStore
from expunge.storage.replicated import ReplicatedObjectStore
from expunge.training.objects import Data, ObjectAccess, PackWriter, create_completed_future, split_write_stages

Result = TypeVar("Result")
_MAX_CONCURRENT_RANGES = 64
# Linux gives an aligned write a few large folios of the page cache, and any other write many small ones.
_PACK_ALIGNMENT_BYTES = 512 * 1024


def _wait_without_lock(operation: Future[Result], lock: threading.Lock) -> Result:
    if operation.done():
        return operation.result()
    lock.release()
    try:
        return operation.result()
    finally:
        lock.acquire()


class BlockingObjectAccess(ObjectAccess):
    """Never wait for one of its futures on the thread that runs `loop`."""

    def __init__(self, object_store: ObjectStore, loop: asyncio.AbstractEventLoop) -> None:
        self._object_store = object_store
        self._loop = loop
        self._lock = threading.Lock()
        self._operations: set[Future[Any]] = set()
        self._is_cancelled = False
        self._compute_lock: threading.Lock | None = None

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        return self.start_operation(self._object_store.get(reference))

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        return self.start_operation(self._get_ranges(ranges))

    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]:
        return self.start_operation(self._object_store.put(key, data, is_durable=is_durable))

    def start_put_group(self, objects: list[tuple[ObjectReference, Data]]) -> Future[None]:
        async def put_in_stages() -> None:
            for stage in split_write_stages(objects):
                await asyncio.gather(*(self._object_store.put(reference.key, data) for reference, data in stage))

        store = self._object_store
        return self.start_operation(
            store.put_group(objects) if isinstance(store, ReplicatedObjectStore) else put_in_stages()
        )

    def start_operation(self, coroutine: Coroutine[Any, Any, Result]) -> Future[Result]:
        """Run `coroutine` on the loop until it ends or `cancel_operations` is called."""
        with self._lock:
            if self._is_cancelled:
                coroutine.close()
                operation: Future[Result] = Future()
                operation.cancel()
            else:
                operation = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
            self._operations.add(operation)
        operation.add_done_callback(self._remove_operation)
        if (compute_lock := self._compute_lock) is not None:
            return _DeferredCall(lambda: _wait_without_lock(operation, compute_lock))
        return operation

    @contextlib.contextmanager
    def hold_compute_lock(self, compute_lock: threading.Lock) -> Iterator[None]:
        """Hold `compute_lock`, except while waiting for an operation. Only the calling thread may wait for one.

        Threads that compute at once pass the GIL on at every short native call, which can cost more than their work.
        """
        self._compute_lock = compute_lock
        with compute_lock:
            yield

    def cancel_operations(self) -> None:
        """Cancel the running operations and all later ones. Their futures raise CancelledError."""
        with self._lock:
            self._is_cancelled = True
            operations = list(self._operations)
        for operation in operations:
            operation.cancel()

    def _remove_operation(self, operation: Future[Any]) -> None:
        with self._lock:
            self._operations.discard(operation)

    async def _get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> list[Data]:
        results: list[Data] = []
        for start in range(0, len(ranges), _MAX_CONCURRENT_RANGES):
            reads = [
                self._object_store.get_range(reference, part.offset, part.size, part.digest)
                for reference, part in ranges[start : start + _MAX_CONCURRENT_RANGES]
            ]
            results += await asyncio.gather(*reads)
        return results


class _DeferredCall(Future[Result]):
    """Runs `function` on the thread that first asks for the result."""

    def __init__(self, function: Callable[[], Result]) -> None:
        super().__init__()
        self._function = function

    def result(self, timeout: float | None = None) -> Result:
        if not self.done():
            try:
                self.set_result(self._function())
            except ExpungeError as error:
                self.set_exception(error)
        return super().result(timeout)


class _ReservedPackWriter:
    """Appends to the file that `reservation` creates. Until then it buffers, so that training does not wait."""

    def __init__(self, local_objects: LocalObjects, key: str, reservation: Future[None], should_sync: bool) -> None:
        self._local_objects = local_objects
        self._key = key
        self._reservation = reservation
        self._buffer = bytearray()
        self._should_sync = should_sync
        self._size = self._synced_size = 0
        self._result: Future[ObjectReference] = Future()

    def append(self, data: Data) -> None:
        self._size += len(data)
        aligned_size = len(data) - self._size % _PACK_ALIGNMENT_BYTES
        if aligned_size > 0 and self._reservation.done():
            self._write_after_buffer(memoryview(data)[:aligned_size], self._size - self._synced_size >= DISK_STEP_BYTES)
            data = memoryview(data)[aligned_size:]
        self._buffer += data

    def finish(self) -> Future[ObjectReference]:
        self._write_after_buffer(b"", is_step_complete=True)
        if not self._result.done():
            self._result.set_result(ObjectReference(self._key, self._size, b"", self._local_objects.node_name))
        return self._result

    def _write_after_buffer(self, data: Data, is_step_complete: bool) -> None:
        if should_sync := self._should_sync and is_step_complete:
            self._synced_size = self._size
        buffer, self._buffer = self._buffer, bytearray()
        if self._result.done():
            return
        try:
            self._reservation.result()
            self._local_objects.append_reserved(self._key, memoryview(buffer), data, should_sync=should_sync)
        except ExpungeError as error:
            self._result.set_exception(error)


class LocalObjectAccess(BlockingObjectAccess):
    """Reads this node's copies on `executor`, and appends packs to reserved files. The object store serves the rest.

    With `is_inline`, the calling thread does so. That takes less CPU time, and so less time when no core is idle.
    With `patcher`, a new segment is replicated as a patch of those that were read.
    With `should_sync_packs`, packs leave no dirty pages. Those of a whole build would exceed the kernel's background
    threshold, and their writeback would delay every fsync for seconds (journal/build-priority.md).
    """

    def __init__(
        self,
        object_store: ObjectStore,
        loop: asyncio.AbstractEventLoop,
        local_objects: LocalObjects,
        executor: ThreadPoolExecutor,
        is_inline: bool,
        patcher: SegmentPatcher | None = None,
        should_sync_packs: bool = False,
    ) -> None:
        super().__init__(object_store, loop)
        self._local_objects = local_objects
        self._executor = executor
        self._is_inline = is_inline
        self._patcher = patcher
        self._should_sync_packs = should_sync_packs

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        if not self._local_objects.prefetch_file(reference.key):
            return super().start_get(reference)
        if self._is_inline:
            return _DeferredCall(lambda: self._read_object(reference))
        return self._executor.submit(self._read_object, reference)

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        # Ranges are small and their reader waits for them, so the calling thread reads them.
        read_range = self._local_objects.read_range
        copies = [read_range(ObjectRange(item.key, part.offset, part.size, part.digest)) for item, part in ranges]

        async def read_missing_ranges() -> list[Data]:
            missing = [item for item, copy in zip(ranges, copies, strict=True) if copy is None]
            fetched = iter(await self._get_ranges(missing))
            return [next(fetched) if copy is None else copy for copy in copies]

        if None in copies:
            return self.start_operation(read_missing_ranges())
        return create_completed_future(cast(list[Data], copies))

    def start_put_group(self, objects: list[tuple[ObjectReference, Data]]) -> Future[None]:
        if self._patcher is None or not isinstance(self._object_store, ReplicatedObjectStore):
            return super().start_put_group(objects)
        patches = [self._patcher.create_patch(reference, data) for reference, data in objects]
        return self.start_operation(self._object_store.put_group(objects, patches))

    def open_pack(self, key: str) -> PackWriter:
        reservation = self.start_operation(self._local_objects.reserve_keys([key]))
        return _ReservedPackWriter(self._local_objects, key, reservation, self._should_sync_packs)

    def _read_object(self, reference: ObjectReference) -> Data:
        data: Data | None = self._local_objects.read_range(get_whole_range(reference))
        data = super().start_get(reference).result() if data is None else data
        if self._patcher:
            self._patcher.add_base(reference, data)
        return data
