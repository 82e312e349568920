"""Lets a worker thread use an object store that runs on the event loop."""

import asyncio
import contextlib
import math
import sys
import threading
from collections.abc import Callable, Coroutine, Iterator, Mapping
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from typing import Any, TypeVar, cast

from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.errors import ExpungeError, ObjectUnavailableError, OverloadedError
from expunge.formats import ByteRange, ObjectReference
from expunge.services.trainer.compute_lock import ComputeLock
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.local_objects import LocalObjects, SharedBuffer
from expunge.storage.objects.protocol import ObjectRange, get_whole_range
from expunge.storage.objects.replicated import ReplicatedObjectStore
from expunge.training.objects import Data, ObjectAccess, PackWriter, create_completed_future, split_write_stages

Result = TypeVar("Result")
_MAX_CONCURRENT_RANGES = 64
# A smaller pack costs less to send than to share.
_MIN_SHARED_BYTES = 256 * 1024


def _wait_without_lock(operation: Future[Result], lock: ComputeLock, attempt_id: int) -> Result:
    if operation.done():
        return operation.result()
    lock.release()
    try:
        return operation.result()
    finally:
        lock.acquire(attempt_id)


class BlockingObjectAccess(ObjectAccess):
    """Never wait for one of its futures on the thread that runs `loop`."""

    def __init__(
        self, object_store: ObjectStore, loop: asyncio.AbstractEventLoop, io_class: IoClass = IoClass.INGEST
    ) -> None:
        self._object_store = object_store
        self._io_class = io_class
        self._loop = loop
        self._lock = threading.Lock()
        self._operations: set[Future[Any]] = set()
        self._is_cancelled = False
        # The lock that the job holds, and its attempt id.
        self._compute_lock: tuple[ComputeLock, int] | None = None

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        return self.start_operation(self._object_store.get(reference))

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        return self.start_operation(self._get_ranges(ranges))

    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]:
        return self.start_operation(self._object_store.put(key, data, is_durable=is_durable))

    def start_put_group(
        self, objects: list[tuple[ObjectReference, Data]], patches: Mapping[str, ObjectPatch] | None = None
    ) -> Future[None]:
        async def put_in_stages() -> None:
            for stage in split_write_stages(objects):
                await asyncio.gather(*(self._object_store.put(reference.key, data) for reference, data in stage))

        if isinstance(self._object_store, ReplicatedObjectStore):
            return self.start_operation(self._object_store.put_group(objects, self._io_class, patches))
        return self.start_operation(put_in_stages())

    def start_put_model(self, reference: ObjectReference, data: Data) -> Future[None]:
        if not isinstance(self._object_store, ReplicatedObjectStore):
            return super().start_put_model(reference, data)
        return self.start_operation(self._object_store.put_group([(reference, data)], IoClass.MODEL))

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
            return _DeferredCall(lambda: _wait_without_lock(operation, *compute_lock))
        return operation

    @contextlib.contextmanager
    def hold_compute_lock(self, compute_lock: ComputeLock, attempt_id: int) -> Iterator[None]:
        """Hold `compute_lock`, except while waiting for an operation. Only the calling thread may wait for one.

        Threads that compute at once pass the GIL on at every short native call, which can cost more than their work.

        A job that waits while it holds another shared lock deadlocks with the next job. Before Python 3.12, that
        includes the lock of a `functools.cached_property`, which all instances share.
        """
        self._compute_lock = compute_lock, attempt_id
        compute_lock.acquire(attempt_id)
        try:
            yield
        finally:
            compute_lock.release()

    def yield_to_earlier_jobs(self) -> None:
        if self._compute_lock is not None:
            compute_lock, attempt_id = self._compute_lock
            compute_lock.yield_to_earlier_jobs(attempt_id)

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


class _SharedPackWriter:
    def __init__(self, buffer: SharedBuffer, start_put: Callable[[], Future[ObjectReference]]) -> None:
        self._buffer = buffer
        self._start_put = start_put

    def append(self, data: Data) -> None:
        self._buffer.append(data)

    def finish(self) -> Future[ObjectReference]:
        return self._start_put()


class LocalObjectAccess(BlockingObjectAccess):
    """Reads this node's copies on `executor`, and shares packs with the store. The object store serves the rest.

    With `is_inline`, the calling thread reads. That takes less CPU time, and so less time when no core is idle.

    While this node has had every whole object of the job, the job can recompute a checkpoint without any other machine.
    A read of another node's unreplicated one then fails after `checkpoint_timeout_seconds`, and later ones at once.
    """

    def __init__(
        self,
        object_store: ObjectStore,
        loop: asyncio.AbstractEventLoop,
        local_objects: LocalObjects,
        executor: ThreadPoolExecutor,
        is_inline: bool,
        io_class: IoClass = IoClass.INGEST,
        checkpoint_timeout_seconds: float = math.inf,
    ) -> None:
        super().__init__(object_store, loop, io_class)
        self._checkpoint_timeout_seconds = checkpoint_timeout_seconds
        # The nodes for whose checkpoints the job no longer waits.
        self._late_node_names: set[str] = set()
        self._local_objects = local_objects
        self._executor = executor
        self._is_inline = is_inline
        # The buffers for which the store has not answered.
        self._buffers: set[SharedBuffer] = set()

    def cancel_operations(self) -> None:
        """Call this on the event loop. P8: it closes the buffers, which a traceback or a running thread would keep."""
        super().cancel_operations()
        while self._buffers:
            self._buffers.pop().close()

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        if not self._local_objects.prefetch_file(reference.key):
            self._checkpoint_timeout_seconds = math.inf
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
            is_recomputable = all(item.node not in ("", self._local_objects.node_name) for item, _ in missing)
            fetched = iter(await (self._get_remote_checkpoints if is_recomputable else self._get_ranges)(missing))
            return [next(fetched) if copy is None else copy for copy in copies]

        if None in copies:
            return self.start_operation(read_missing_ranges())
        return create_completed_future(cast(list[Data], copies))

    async def _get_remote_checkpoints(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> list[Data]:
        timeout_seconds, node_names = self._checkpoint_timeout_seconds, {reference.node for reference, _ in ranges}
        if self._late_node_names.isdisjoint(node_names):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if timeout_seconds == math.inf else timeout_seconds):
                    return await self._get_ranges(ranges)
        self._late_node_names |= node_names
        raise ObjectUnavailableError(f"{ranges[0][0].node} has not sent the checkpoints within {timeout_seconds=:.2f}")

    def open_pack(self, key: str, is_droppable: bool = False) -> PackWriter:
        if sys.platform != "linux":
            return super().open_pack(key)

        with self._lock:
            if self._is_cancelled:
                raise CancelledError
            self._buffers.add(buffer := self._local_objects.take_buffer())
        return _SharedPackWriter(buffer, lambda: self.start_operation(self._put_pack(key, buffer, is_droppable)))

    async def _put_pack(self, key: str, buffer: SharedBuffer, is_droppable: bool) -> ObjectReference:
        reference, is_reusable = None, False
        try:
            if buffer.mapping.tell() >= _MIN_SHARED_BYTES:
                with contextlib.nullcontext() if is_droppable else contextlib.suppress(OverloadedError):
                    reference = await self._local_objects.put_buffer(key, buffer)
            # Without free memory, this waits for the disk.
            reference = reference or await self._object_store.put(key, buffer.get_bytes(), is_durable=False)
            is_reusable = True
            return reference
        except OverloadedError:
            is_reusable = True
            raise
        finally:
            # `cancel_operations` may have closed it. The removal comes first, because `open_pack` may reuse it at once.
            is_open = buffer in self._buffers
            self._buffers.discard(buffer)
            if is_reusable and is_open:
                self._local_objects.release_buffer(buffer)
            else:
                buffer.close()

    def _read_object(self, reference: ObjectReference) -> Data:
        data: Data | None = self._local_objects.read_range(get_whole_range(reference))
        return super().start_get(reference).result() if data is None else data
