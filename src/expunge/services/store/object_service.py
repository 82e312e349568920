"""Answers the object calls of one store. Every call for content waits for the first sweep."""

import asyncio
import itertools
import os
import weakref
from collections import Counter
from collections.abc import Callable
from typing import Any

from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.errors import (
    AttemptClosedError,
    InvalidInputError,
    NotFoundError,
    ObjectUnavailableError,
    OverloadedError,
    UnavailableError,
)
from expunge.formats import ObjectReference, is_model_key
from expunge.protocol import Request
from expunge.services.readiness import Readiness
from expunge.services.store.buffer_pool import Buffer
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.options import StoreOptions
from expunge.services.store.references import get_group
from expunge.storage.objects.client import ObjectLostError
from expunge.storage.objects.interface import ObjectStore, check_digest
from expunge.storage.objects.inventory import InspectObjects, ObjectInventory, create_inventory
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import (
    CacheObject,
    ConfirmCopies,
    CopySharedBuffer,
    ModelSweptError,
    ObjectGroup,
    ObjectRange,
    ReportCorruptCopy,
    WriteObjects,
    get_whole_range,
)
from expunge.transport.rpc import Handler


class ObjectService:
    def __init__(
        self,
        node_name: str,
        disk_id: str,
        directory: ObjectDirectory,
        objects: ObjectStore,
        record_lost_key: Callable[[str], None],
        options: StoreOptions,
    ) -> None:
        self.is_swept = Readiness(f"the store of {node_name} has not finished its first sweep")
        self._node_name = node_name
        self._disk_id = disk_id
        self._directory = directory
        self._objects = objects
        self._record_lost_key = record_lost_key
        self._max_queued_bytes = max(options.queued_write_bytes, options.buffer_bytes // 2)
        self._queued_bytes: Counter[IoClass] = Counter()
        self._cache_locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {
            WriteObjects: self._admit_write,
            CopySharedBuffer: self._copy_shared_buffer,
            ObjectRange: self._read_range,
            CacheObject: self._cache_object,
            ReportCorruptCopy: self._invalidate_copy,
            ConfirmCopies: self._confirm_copies,
            InspectObjects: self._inspect_objects,
        }

    async def _inspect_objects(self, request: InspectObjects) -> ObjectInventory:
        await self._directory.is_indexed.wait()
        groups = self._directory.sizes if request.needs_attempt_id else set(map(get_group, request.keys))
        stored_keys = {key for group in groups for key in self._directory.sizes.get(group, ())}
        return create_inventory(request, stored_keys, self._disk_id)

    async def _admit_write(self, request: WriteObjects) -> str:
        if (queued_bytes := self._queued_bytes[request.io_class]) >= self._max_queued_bytes:
            raise OverloadedError(f"the disk of {self._node_name} is behind: {queued_bytes=}")
        size = len(request.data)
        self._queued_bytes[request.io_class] += size
        try:
            await self._write_objects(request)
        finally:
            self._queued_bytes[request.io_class] -= size
        return self._node_name

    async def _write_objects(self, request: WriteObjects) -> None:
        await self.is_swept.wait()
        references = [reference for reference in request.references if reference.key not in request.patches]
        bounds = itertools.accumulate((reference.size for reference in references), initial=0)
        parts = [request.data[start:end] for start, end in itertools.pairwise(bounds)]
        objects: ObjectGroup = list(zip(references, parts, strict=True))
        if patches := {item: request.patches[item.key] for item in request.references if item.key in request.patches}:
            await self._directory.disk.verify_patches(patches)
            return await self._directory.write_group(objects, request.io_class, patches)
        if len(objects) == 1:
            ((reference, data),) = objects
            if reference.node and get_object_kind(reference.key) is ObjectKind.PARTIAL_COPY:
                # Trainers read it as a file, and it is usually deleted before the system writes it.
                return await self._directory.write_group(objects, io_class=None)
            is_recomputable = reference.node or request.io_class is IoClass.MODEL
            if is_recomputable and await self._buffer_bytes(reference, data, request.io_class):
                return None
        return await self._directory.write_group(objects, request.io_class)

    async def _buffer_bytes(self, reference: ObjectReference, data: bytes | memoryview, io_class: IoClass) -> bool:
        def fill_buffer(buffer: Buffer) -> None:
            if not reference.node:
                check_digest(reference, data)
            buffer.copy_bytes(data)

        return await self._directory.buffer_object(reference, io_class, fill_buffer)

    async def _copy_shared_buffer(self, request: CopySharedBuffer) -> bool:
        def fill_buffer(buffer: Buffer) -> None:
            with open(f"/proc/{request.pid}/fd/{request.descriptor}", "rb", buffering=0) as file:
                if os.readlink(f"/proc/self/fd/{file.fileno()}") != f"/memfd:{request.name} (deleted)":
                    raise InvalidInputError(f"descriptor={request.descriptor} is not the memory file {request.name}")
                buffer.copy_file(file.fileno())

        await self.is_swept.wait()
        return await self._directory.buffer_object(request.reference, IoClass.BACKGROUND, fill_buffer)

    async def _read_range(self, request: ObjectRange) -> memoryview:
        await self.is_swept.wait()
        data = await self._directory.read(request, IoClass.INGEST)
        if data is None:
            is_swept = is_model_key(request.key) and not self._directory.is_key_live(request.key)
            raise (ModelSweptError if is_swept else NotFoundError)(f"{self._node_name} has no valid copy")
        return memoryview(data)

    async def _cache_object(self, request: CacheObject) -> None:
        await self.is_swept.wait()
        reference = request.reference
        # Otherwise the request for a swept model would fail only after every other node had been asked.
        self._directory.check_key_is_live(reference.key)
        # The node's predictors ask for a new model together. The first fetches it, and the others find the file.
        async with self._cache_locks.setdefault(reference.key, asyncio.Lock()):
            try:
                await self._directory.flush_buffer(reference.key)
                if await self._directory.read(get_whole_range(reference), IoClass.MODEL) is None:
                    await self._directory.write_group([(reference, await self._objects.get(reference))], IoClass.MODEL)
            except ObjectLostError:
                self._record_lost_key(reference.key)
                raise
            except AttemptClosedError as error:
                raise ObjectUnavailableError(str(error)) from error

    async def _invalidate_copy(self, request: ReportCorruptCopy) -> None:
        self._directory.invalidate_copy(request.key)

    async def _confirm_copies(self, request: ConfirmCopies) -> list[str]:
        if request.node_name != self._node_name:
            raise UnavailableError(f"{self._node_name} runs at the address of {request.node_name}")
        await self.is_swept.wait()
        return [
            reference.key
            for reference in request.references
            if reference.key not in self._directory.dropping_keys and await self._directory.confirm_copy(reference)
        ]
