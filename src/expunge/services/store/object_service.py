"""Answers the object calls of one store. Every call for content waits for the first sweep."""

import asyncio
import itertools
import weakref
from collections.abc import Callable
from typing import Any

from expunge.errors import AttemptClosedError, NotFoundError, ObjectUnavailableError
from expunge.protocol import Request
from expunge.services.readiness import Readiness
from expunge.services.store.directory import ObjectDirectory
from expunge.storage.object_client import ObjectLostError
from expunge.storage.object_inventory import InspectObjects, ObjectInventory, create_inventory
from expunge.storage.object_protocol import (
    CacheObject,
    ConfirmCopies,
    ObjectRange,
    ReportCorruptCopy,
    ReserveObjects,
    WriteObject,
    WriteObjects,
    WritePatchedObjects,
    get_whole_range,
)
from expunge.storage.objects import ObjectStore
from expunge.transport.rpc import Handler


class ObjectService:
    def __init__(
        self, node_name: str, directory: ObjectDirectory, objects: ObjectStore, record_lost_key: Callable[[str], None]
    ) -> None:
        self.is_swept = Readiness(f"the store of {node_name} has not finished its first sweep")
        self._node_name = node_name
        self._directory = directory
        self._objects = objects
        self._record_lost_key = record_lost_key
        self._cache_locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {
            WriteObject: self._write_object,
            WriteObjects: self._write_objects,
            WritePatchedObjects: self._write_patched_objects,
            ReserveObjects: self._reserve_objects,
            ObjectRange: self._read_range,
            CacheObject: self._cache_object,
            ReportCorruptCopy: self._invalidate_copy,
            ConfirmCopies: self._confirm_copies,
            InspectObjects: self._inspect_objects,
        }

    async def _inspect_objects(self, request: InspectObjects) -> ObjectInventory:
        await self._directory.is_indexed.wait()
        return create_inventory(request, {key for sizes in self._directory.sizes.values() for key in sizes})

    async def _write_object(self, request: WriteObject) -> None:
        await self.is_swept.wait()
        await self._directory.write(request.reference, request.data, should_sync=not request.reference.node)

    async def _write_objects(self, request: WriteObjects) -> None:
        await self.is_swept.wait()
        bounds = itertools.accumulate((reference.size for reference in request.references), initial=0)
        parts = [request.data[start:end] for start, end in itertools.pairwise(bounds)]
        await self._directory.write_group(list(zip(request.references, parts, strict=True)), should_sync=True)

    async def _write_patched_objects(self, request: WritePatchedObjects) -> None:
        await self.is_swept.wait()
        objects = await self._directory.apply_patches(request.references, request.patches)
        await self._directory.write_group(objects, should_sync=True)

    async def _reserve_objects(self, request: ReserveObjects) -> None:
        await self.is_swept.wait()
        await self._directory.reserve(request.keys)

    async def _read_range(self, request: ObjectRange) -> memoryview:
        await self.is_swept.wait()
        data = await self._directory.read(request)
        if data is None:
            raise NotFoundError(f"{self._node_name} has no valid copy")
        return memoryview(data)

    async def _cache_object(self, request: CacheObject) -> None:
        await self.is_swept.wait()
        reference = request.reference
        # Otherwise the request for a swept model would fail only after every other node had been asked.
        self._directory.check_key_is_live(reference.key)
        # The node's predictors ask for a new model together. The first fetches it, and the others find the file.
        async with self._cache_locks.setdefault(reference.key, asyncio.Lock()):
            await self._directory.wait_for_operations(lambda key: key == reference.key)
            if not self._directory.has_copy(reference) or not await self._directory.read(get_whole_range(reference)):
                try:
                    await self._directory.write(reference, await self._objects.get(reference), should_sync=False)
                except ObjectLostError:
                    self._record_lost_key(reference.key)
                    raise
                except AttemptClosedError as error:
                    raise ObjectUnavailableError(str(error)) from error

    async def _invalidate_copy(self, request: ReportCorruptCopy) -> None:
        self._directory.invalidate_copy(request.key)

    async def _confirm_copies(self, request: ConfirmCopies) -> list[str]:
        await self.is_swept.wait()
        return [reference.key for reference in request.references if await self._directory.confirm_copy(reference)]
