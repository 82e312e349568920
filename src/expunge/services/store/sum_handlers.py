"""Connects a store to a SumService for each ensemble that needs one."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from expunge.catalog import Catalog, EnsembleDefinition, get_ensemble_id, resolve_catalog
from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import Voter, parse_object_key, parse_shard_group
from expunge.protocol import Request
from expunge.services.readiness import Readiness
from expunge.services.store.references import References
from expunge.services.sums.protocol import EncodedSum, GetSum, ReduceModels
from expunge.storage.object_files import get_objects_directory
from expunge.storage.objects import ObjectStore
from expunge.transport.rpc import Handler, RpcPool

if TYPE_CHECKING:
    from expunge.services.sums.service import SumService

PRELOAD_INTERVAL_SECONDS = 0.5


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
        self._founding_catalog = resolve_catalog(None, settings.config)
        # By ensemble id.
        self._services: dict[int, SumService] = {}
        self._load_lock = asyncio.Lock()

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {GetSum: self._get_sum, ReduceModels: self._reduce_models}

    def close(self) -> None:
        for service in self._services.values():
            service.close()

    async def preload_services(self) -> None:
        """Run until cancelled, and load each ensemble's service before its first request, if the model is built in.

        A plug-in may import large libraries, so it is loaded only once a request shows that it is fused.
        """
        attempted_ids = set()
        while True:
            for ensemble in self._get_catalog().ensembles:
                if ensemble.id not in attempted_ids and ":" not in ensemble.specification.model.name:
                    attempted_ids.add(ensemble.id)
                    with contextlib.suppress(InvalidInputError):
                        await self._load_service(ensemble)
            await asyncio.sleep(PRELOAD_INTERVAL_SECONDS)

    async def apply_view(self) -> None:
        for ensemble_id, service in list(self._services.items()):
            if self._get_catalog().find_ensemble(ensemble_id) is None:
                self._services.pop(ensemble_id, service).close()
            else:
                await service.apply_view(self._references.view)

    def _get_catalog(self) -> Catalog:
        return self._references.view.catalog or self._founding_catalog

    async def _get_sum(self, request: GetSum) -> EncodedSum:
        return await (await self._find_service(request.voters)).get_sum(request)

    async def _reduce_models(self, request: ReduceModels) -> EncodedSum:
        service = await self._find_service(itertools.chain.from_iterable(request.assignments.values()))
        return await service.reduce_models(request)

    async def _find_service(self, voters: Iterable[Voter]) -> "SumService":
        """All `voters` belong to one ensemble, and the key of each names its shard."""
        await self._is_swept.wait()
        catalog, groups = self._get_catalog(), (parse_object_key(voter.reference.key)[0] for voter in voters)
        shard_index = parse_shard_group(next(groups, ""))
        ensemble = catalog.find_ensemble(catalog.promoted_id if shard_index is None else get_ensemble_id(shard_index))
        if ensemble is None:
            raise UnavailableError(f"the sweep view of {self._settings.node.name} has no ensemble with {shard_index=}")
        return self._services.get(ensemble.id) or await self._load_service(ensemble)

    async def _load_service(self, ensemble: EnsembleDefinition) -> "SumService":
        async with self._load_lock:
            if (service := self._services.get(ensemble.id)) is None:
                service = self._services[ensemble.id] = await asyncio.to_thread(self._create_service, ensemble)
                await service.apply_view(self._references.view)
            return service

    def _create_service(self, ensemble: EnsembleDefinition) -> "SumService":
        # The import loads the compiled kernels, which must not delay the start of the store.
        from expunge.services.sums.service import SumService

        settings = self._settings
        return SumService(
            ensemble.specification,
            settings.node.name,
            get_objects_directory(settings.node_directory),
            self._objects,
            self._pool,
            self._references.is_known_live,
        )
