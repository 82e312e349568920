"""Verified models in a reducer's memory.

A sum subtracts a replaced model after the sweeper may have deleted its file, and a predictor that lags by a version
still needs the sum that contains it. These are copies and not mappings, so they keep no deleted file on the disk (P8).
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Iterable

from expunge.errors import UnavailableError
from expunge.formats import ObjectReference
from expunge.services.sums.peers import SharedTasks
from expunge.storage.object_files import CorruptCopyError, get_object_path, read_file_range
from expunge.storage.object_protocol import get_whole_range
from expunge.storage.objects import ObjectStore

# A reducer keeps a model or a sum for this long after its last use.
RETENTION_SECONDS = 3.0


class ModelCache:
    def __init__(
        self, objects_directory: str, objects: ObjectStore, cache_object: Callable[[ObjectReference], Awaitable[None]]
    ) -> None:
        """`cache_object` sends CacheObject to this node's store."""
        self._cache_object = cache_object
        self._objects_directory = objects_directory
        self._objects = objects
        self._models: dict[ObjectReference, bytes] = {}
        self._use_times: dict[ObjectReference, float] = {}
        self._loads: SharedTasks[bytes] = SharedTasks()

    def close(self) -> None:
        self._loads.cancel_tasks()

    async def read_model(self, reference: ObjectReference) -> bytes:
        data = self._models.get(reference) or await self._loads.run_task(reference, lambda: self._load_model(reference))
        self._models[reference], self._use_times[reference] = data, time.monotonic()
        return data

    def is_on_disk(self, reference: ObjectReference) -> bool:
        return os.path.exists(get_object_path(self._objects_directory, reference.key))

    def retain_models(self, references: Iterable[ObjectReference]) -> None:
        self._use_times.update(dict.fromkeys(references, time.monotonic()))

    def drop_unused_models(self) -> None:
        oldest_time = time.monotonic() - RETENTION_SECONDS
        for reference in [reference for reference, use_time in self._use_times.items() if use_time < oldest_time]:
            del self._use_times[reference]
            self._models.pop(reference, None)

    async def _load_model(self, reference: ObjectReference) -> bytes:
        with contextlib.suppress(CorruptCopyError):
            arguments = (self._objects_directory, get_whole_range(reference))
            if data := await asyncio.to_thread(read_file_range, *arguments):
                return data
        # This raises AttemptClosedError at once for a swept model, and leaves any other on this node's disk.
        with contextlib.suppress(UnavailableError):
            await self._cache_object(reference)
        return bytes(await self._objects.get(reference))
