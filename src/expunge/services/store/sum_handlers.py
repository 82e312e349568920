"""Connects a store to its SumService, which it loads only for an ensemble that needs one."""

import asyncio
import contextlib
from typing import TYPE_CHECKING, Any

from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError
from expunge.protocol import Request
from expunge.services.readiness import Readiness
from expunge.services.store.references import References
from expunge.services.sums.protocol import EncodedSum, GetSum, ReduceModels
from expunge.storage.object_files import get_objects_directory
from expunge.storage.objects import ObjectStore
from expunge.transport.rpc import Handler, RpcPool

if TYPE_CHECKING:
    from expunge.services.sums.service import SumService


class SumHandlers:
    def __init__(
        self,
        settings: ProcessSettings,
        pool: RpcPool,
        objects: ObjectStore,
        references: References,
        is_swept: Readiness,
    ) -> None:
        self._settings = settings
        self._pool = pool
        self._objects = objects
        self._references = references
        self._is_swept = is_swept
        self._service: SumService | None = None
        self._load_lock = asyncio.Lock()

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {GetSum: self._get_sum, ReduceModels: self._reduce_models}

    def close(self) -> None:
        if self._service is not None:
            self._service.close()

    async def preload_service(self) -> None:
        """Load the service before its first request, if the model is built in.

        A plug-in may import large libraries, so it is loaded only once a request shows that it is fused.
        """
        if ":" not in self._settings.config.model.name:
            with contextlib.suppress(InvalidInputError):
                await self._load_service()

    async def apply_view(self) -> None:
        if self._service is not None:
            await self._service.apply_view(self._references.view)

    async def _get_sum(self, request: GetSum) -> EncodedSum:
        await self._is_swept.wait()
        return await (self._service or await self._load_service()).get_sum(request)

    async def _reduce_models(self, request: ReduceModels) -> EncodedSum:
        await self._is_swept.wait()
        return await (self._service or await self._load_service()).reduce_models(request)

    async def _load_service(self) -> "SumService":
        async with self._load_lock:
            if self._service is None:
                self._service = await asyncio.to_thread(self._create_service)
                await self.apply_view()
            return self._service

    def _create_service(self) -> "SumService":
        # The import loads the compiled kernels, which must not delay the start of the store.
        from expunge.services.sums.service import SumService

        settings = self._settings
        return SumService(
            settings.config.get_specification(),
            settings.node.name,
            get_objects_directory(settings.node_directory),
            self._objects,
            self._pool,
            self._references.is_known_live,
        )
