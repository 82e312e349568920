"""Assembles and runs a node's reducer. It has no state that outlasts it, and reads the store's files.

It is separate from the store process, whose event loop a wave or an import saturates (journal/sum-distribution.md).
"""

import asyncio
import contextlib
import gc
import itertools
from collections.abc import Iterable
from typing import Any

from expunge.catalog import EnsembleDefinition, get_ensemble_id, resolve_catalog
from expunge.config import ProcessSettings
from expunge.errors import ExpungeError, ForbiddenError, InvalidInputError, UnavailableError
from expunge.formats import ObjectReference, Voter, is_model_key, parse_object_key, parse_shard_group
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import Fusion
from expunge.models.registry import load_model
from expunge.protocol import Request
from expunge.services.node_ledger import EntryCache, NodeLedger, ReadCachedAncestors
from expunge.services.reducer.model_cache import ModelCache
from expunge.services.reducer.sum_service import SumService
from expunge.services.store.concurrency import repeat_forever
from expunge.services.sums.peers import SharedTasks, SumPeers
from expunge.services.sums.protocol import EncodedSum, GetClusterLayout, GetSum, ProbeReducer, ReadModel, ReduceModels
from expunge.services.worker.relay import list_relay_tokens
from expunge.storage.object_backends import open_object_store
from expunge.storage.object_files import get_objects_directory
from expunge.storage.object_protocol import CacheObject
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool, RpcServer

MAINTENANCE_INTERVAL_SECONDS = 1
STORE_TIMEOUT_SECONDS = 1


class Reducer:
    def __init__(self, settings: ProcessSettings, pool: RpcPool) -> None:
        cluster = settings.config.cluster
        self._settings = settings
        self._pool = pool
        self._catalog = resolve_catalog(None, settings.config)
        self._objects = open_object_store(settings, pool)
        self._models = ModelCache(get_objects_directory(settings.node_directory), self._objects, self._cache_object)
        self._ledger = NodeLedger(pool, open_quorum_view(settings), None)
        self._entries = EntryCache(self._ledger)
        self._peers = SumPeers(pool, cluster.nodes)
        # By ensemble id. A plug-in may import large libraries, so it is loaded only once a request needs it.
        self._services: dict[int, SumService] = {}
        self._service_loads: SharedTasks[SumService] = SharedTasks()
        predictor_handlers: dict[type[Request[Any]], Handler] = {
            GetSum: self._get_sum,
            ReadModel: self._read_model,
            ProbeReducer: self._answer_probe,
        }
        handlers: dict[type[Request[Any]], Handler] = predictor_handlers | {
            ReduceModels: self._reduce_models,
            ReadCachedAncestors: self._entries.read_ancestors,
        }
        self._server = RpcServer(settings.secrets.list_accepted_values("internal_token"), cluster.tls, handlers)
        self._server.add_tokens(list_relay_tokens(settings), predictor_handlers)

    async def run(self, stop: asyncio.Event) -> None:
        node = self._settings.node
        try:
            await self._server.start(node.host, node.get_port("reducer"))
            async with asyncio.TaskGroup() as tasks:
                maintenance = tasks.create_task(repeat_forever(self._run_maintenance, MAINTENANCE_INTERVAL_SECONDS))
                await stop.wait()
                maintenance.cancel()
        finally:
            await self._server.close()
            self._service_loads.cancel_tasks()
            for service in self._services.values():
                service.close()
            self._models.close()
            self._peers.close()
            await self._objects.close()

    async def _run_maintenance(self) -> None:
        await self._update_layout()
        self._ledger.cache_node = self._peers.find_parent(self._settings.node.name)
        for ensemble_id, service in list(self._services.items()):
            if self._catalog.find_ensemble(ensemble_id) is None:
                self._services.pop(ensemble_id).close()
            else:
                await service.drop_garbage()
        self._models.drop_unused_models()
        self._entries.drop_old_entries()

    async def _update_layout(self) -> None:
        """While this node's store is down, the last layout stays in use."""
        node = self._settings.node
        with contextlib.suppress(ExpungeError):
            layout = await self._pool.call(node.host, node.get_port("store"), GetClusterLayout(), STORE_TIMEOUT_SECONDS)
            self._objects.set_nodes(layout.nodes)
            self._peers.set_nodes(layout.nodes)
            self._catalog = layout.catalog or self._catalog

    async def _cache_object(self, reference: ObjectReference) -> None:
        node = self._settings.node
        await self._pool.call(node.host, node.get_port("store"), CacheObject(reference), STORE_TIMEOUT_SECONDS)

    async def _answer_probe(self, request: ProbeReducer) -> None:
        pass

    async def _read_model(self, request: ReadModel) -> memoryview:
        if not is_model_key(request.reference.key):
            raise ForbiddenError(f"{request.reference.key} is not a model")
        return memoryview(await self._models.read_model(request.reference))

    async def _get_sum(self, request: GetSum) -> EncodedSum:
        return await (await self._find_service(request.voters)).get_sum(request)

    async def _reduce_models(self, request: ReduceModels) -> EncodedSum:
        service = await self._find_service(itertools.chain.from_iterable(request.assignments.values()))
        return await service.reduce_models(request)

    async def _find_service(self, voters: Iterable[Voter]) -> SumService:
        """All `voters` belong to one ensemble, and the key of each names its shard."""
        groups = (parse_object_key(voter.reference.key)[0] for voter in voters)
        if (shard_index := parse_shard_group(next(groups, ""))) is None:
            raise InvalidInputError("a sum needs the model of at least one shard")
        ensemble_id = get_ensemble_id(shard_index)
        if service := self._services.get(ensemble_id):
            return service
        if self._catalog.find_ensemble(ensemble_id) is None:
            await self._update_layout()
        if (ensemble := self._catalog.find_ensemble(ensemble_id)) is None:
            raise UnavailableError(f"{self._settings.node.name} knows no ensemble with {shard_index=}")
        return await self._service_loads.run_task(ensemble_id, lambda: self._load_service(ensemble))

    async def _load_service(self, ensemble: EnsembleDefinition) -> SumService:
        fusion = await asyncio.to_thread(_load_fusion, ensemble)
        self._services[ensemble.id] = SumService(fusion, self._settings.node.name, self._models, self._peers)
        return self._services[ensemble.id]


def _load_fusion(ensemble: EnsembleDefinition) -> Fusion:
    if (fusion := create_fusion(ensemble.specification, load_model(ensemble.specification))) is None:
        raise InvalidInputError(f"the voters of ensemble {ensemble.name} cannot be summed")
    return fusion


async def run_reducer(settings: ProcessSettings, stop: asyncio.Event) -> None:
    pool = RpcPool(settings.secrets.internal_token, settings.config.cluster.tls)
    # A full collection would otherwise visit every object of Numba and NumPy, and stall all calls.
    gc.freeze()
    try:
        await Reducer(settings, pool).run(stop)
    finally:
        await pool.close()
