"""Assembles and runs a node's reducer. It has no state that outlasts it.

It is separate from the store process, whose event loop a wave or an import saturates
(journal/decisions/sum-distribution.md).
"""

import asyncio
import contextlib
import gc
import time
from collections.abc import Iterable
from typing import Any

from expunge.catalog import MAX_ENSEMBLE_COUNT, EnsembleDefinition, create_default_catalog, get_ensemble_id, is_plug_in
from expunge.config import NodeConfig, ProcessSettings
from expunge.errors import ExpungeError, ForbiddenError, InvalidInputError, UnavailableError
from expunge.formats import ClusterIdentity, Voter, is_model_key, parse_object_key, parse_shard_group
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import Fusion
from expunge.models.weights import Buffer
from expunge.protocol import Request
from expunge.services.ensemble_models import load_ensemble_model
from expunge.services.identity import create_identity
from expunge.services.model_reads import ModelReader
from expunge.services.node_ledger import EntryCache, NodeLedger, ReadCachedAncestors
from expunge.services.plug_ins.described_fusion import create_described_fusion, describe_plug_in
from expunge.services.plug_ins.serving_messages import ModelDescription
from expunge.services.reducer.known_voters import KnownVoters
from expunge.services.reducer.model_relay import ModelRelay
from expunge.services.reducer.sum_service import SumService
from expunge.services.reducer.version_relay import VersionRelay
from expunge.services.store.concurrency import repeat_forever, run_until_stopped
from expunge.services.sums.prefetch import PREFETCH_TIMEOUT_SECONDS
from expunge.services.sums.protocol import (
    EncodedStripe,
    GetClusterLayout,
    GetModelPiece,
    GetServedVersion,
    GetSum,
    PollVersionRequests,
    PrefetchModel,
    ReduceStripe,
    SendServedVersion,
    SumModels,
    SumPart,
    VoterSet,
)
from expunge.services.sums.reducer_client import ReducerClient
from expunge.services.sums.result_cache import ResultCache
from expunge.services.worker.relay import watch_relay_tokens
from expunge.storage.objects.backends import open_object_store
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import Handler, RpcPool
from expunge.transport.secrets_file import create_internal_pool, create_internal_server

# A reducer passes new ledger entries on to this many others.
LEDGER_FAN_OUT = 4
MAINTENANCE_INTERVAL_SECONDS = 1
STORE_TIMEOUT_SECONDS = 1
# A store gets the placement from the leader at about the time of the first sum. Without a leader, that sum waits once.
PLACEMENT_TIMEOUT_SECONDS = 3
PLACEMENT_RETRY_SECONDS = 0.05
# A model that no partial sum holds stays in memory for this long, so that an abandoned sum's retry finds it.
MODEL_RETENTION_SECONDS = 8
MAX_CACHED_MODEL_BYTES = 384 * 1024**2


class Reducer:
    def __init__(self, settings: ProcessSettings, pool: RpcPool) -> None:
        cluster = settings.config.cluster
        self._settings = settings
        self._pool = pool
        self._catalog = create_default_catalog(settings.config.get_specification())
        self._descriptions: dict[int, asyncio.Task[ModelDescription]] = {}
        # A lagging predictor asks for swept models, whose reads must not keep the slots from those of other sums.
        self._objects = open_object_store(settings, pool, trusts_sweeps=True)
        # A bucket's answer may be due to this node's settings.
        self._models: ModelReader[Buffer] = ModelReader(
            self._objects.get, MAX_CACHED_MODEL_BYTES, trusts_losses=cluster.s3 is None
        )
        self._ledger = NodeLedger(pool, open_quorum_view(settings), None)
        self._entries = EntryCache(self._ledger)
        self._reducers = ReducerClient(pool, cluster.nodes)
        # Whether this node's store last answered that it has no view yet.
        self._lacks_placement = False
        self._known_voters = KnownVoters()
        self._relay = ModelRelay(settings.node.name, self._models, self._reducers)
        # By ensemble id. A plug-in takes seconds to load, so it is described only once a request needs it.
        self._services: ResultCache[int, SumService] = ResultCache(2 * MAX_ENSEMBLE_COUNT, MAX_ENSEMBLE_COUNT)
        versions = VersionRelay()
        predictor_handlers: dict[type[Request[Any]], Handler] = {
            GetSum: self._get_sum,
            GetModelPiece: self._get_model_piece,
            GetServedVersion: versions.get_version,
        }
        handlers: dict[type[Request[Any]], Handler] = {
            **predictor_handlers,
            ReduceStripe: self._reduce_stripe,
            SumModels: self._sum_models,
            PrefetchModel: self._prefetch_model,
            PollVersionRequests: versions.wait_for_request,
            SendServedVersion: versions.forward_reply,
            ReadCachedAncestors: self._entries.read_ancestors,
        }
        self._server = create_internal_server(settings, handlers)
        self._server.add_tokens(watch_relay_tokens(settings), predictor_handlers)

    async def run(self, stop: asyncio.Event) -> None:
        node = self._settings.node
        try:
            await self._server.start(self._settings.get_listen_host(), node.get_port("reducer"))
            await run_until_stopped(stop, repeat_forever(self._run_maintenance, MAINTENANCE_INTERVAL_SECONDS))
        finally:
            await self._server.close()
            for service in self._services.results.values():
                service.close()
            self._services.close()
            self._relay.close()
            self._models.close()
            await self._objects.close()

    async def _run_maintenance(self) -> None:
        await self._update_layout()
        self._ledger.cache_node = self._find_ledger_parent()
        self._entries.drop_old_entries()
        self._relay.drop_idle_pieces()
        summed_voters = set[Voter]().union(*(item.list_summed_voters() for item in self._services.results.values()))
        self._models.drop_idle_models(MODEL_RETENTION_SECONDS, summed_voters)

    async def _update_layout(self) -> None:
        """While this node's store is down, the last layout stays in use, and no purge can finish."""
        node, services = self._settings.node, self._services.results
        request = GetClusterLayout(frozenset().union(*(service.list_model_keys() for service in services.values())))
        with contextlib.suppress(ExpungeError):
            layout = await self._pool.call(node.host, node.get_port("store"), request, STORE_TIMEOUT_SECONDS)
            self._lacks_placement = not layout.nodes
            self._objects.set_nodes(layout.nodes)
            self._reducers.set_nodes(layout.nodes)
            self._catalog = layout.catalog or self._catalog
            for ensemble_id, service in list(services.items()):
                service.drop_tainted_sums(layout.swept_keys)
                if self._catalog.find_ensemble(ensemble_id) is None:
                    self._services.drop_result(ensemble_id)

    async def _wait_for_layout(self) -> None:
        """After a start, a sum by the configured nodes would read other nodes' models, and be near no later one."""
        deadline = time.monotonic() + PLACEMENT_TIMEOUT_SECONDS
        await self._update_layout()
        while self._lacks_placement and time.monotonic() < deadline:
            await asyncio.sleep(PLACEMENT_RETRY_SECONDS)
            await self._update_layout()

    def _find_ledger_parent(self) -> NodeConfig | None:
        """Return the nearest ancestor that is not avoided, in a tree of all reducers."""
        nodes = list(self._reducers.nodes.values())
        index = next((index for index, node in enumerate(nodes) if node.name == self._settings.node.name), len(nodes))
        while index > 0:
            index = (index - 1) // LEDGER_FAN_OUT
            if not self._pool.peers.is_avoided(nodes[index], "reducer"):
                return nodes[index]
        return None

    async def _get_model_piece(self, request: GetModelPiece) -> memoryview:
        _check_model_keys([request.voter])
        return await self._relay.get_piece(request)

    async def _prefetch_model(self, request: PrefetchModel) -> None:
        _check_model_keys([voter := request.voter])
        owner = self._reducers.find_owner(voter)
        if owner.name == self._settings.node.name:
            is_read = self._models.start_prefetch(voter)
            if is_read and (service := self._services.results.get(_get_ensemble_id([voter]))):
                service.early_sums.add_model(voter)
        elif not request.is_forwarded and not self._pool.peers.is_avoided(owner, "reducer"):
            request = PrefetchModel(voter, is_forwarded=True)
            await self._pool.call(owner.host, owner.get_port("reducer"), request, PREFETCH_TIMEOUT_SECONDS)

    async def _get_sum(self, request: GetSum) -> SumPart:
        _check_model_keys(request.voters.added)
        named = self._known_voters.resolve_delta(request.voters)
        service = await self._find_service(named.voters)
        return SumPart(named.digest, await service.get_sum(named, request.part_index))

    async def _reduce_stripe(self, request: ReduceStripe) -> EncodedStripe:
        named = await self._known_voters.wait_for_voters(request.voters)
        service = await self._find_service(named.voters)
        if request.row_digest:
            named = service.find_row(named, request.row_digest)
        return await service.reduce_stripe(named, request.index, request.count, request.source)

    async def _sum_models(self, request: SumModels) -> EncodedStripe:
        return await (await self._find_service(request.stripe_id.voters)).sum_models(request)

    async def _find_service(self, voters: VoterSet) -> SumService:
        ensemble_id = _get_ensemble_id(voters)
        return await self._services.get_result(ensemble_id, lambda: self._load_service(ensemble_id))

    async def _load_service(self, ensemble_id: int) -> SumService:
        if self._catalog.find_ensemble(ensemble_id) is None or self._lacks_placement:
            await self._wait_for_layout()
        if (ensemble := self._catalog.find_ensemble(ensemble_id)) is None:
            raise UnavailableError(f"{self._settings.node.name} knows no ensemble with {ensemble_id=}")
        identity = create_identity(self._settings)
        description = await self._describe_plug_in(ensemble, identity) if is_plug_in(ensemble.specification) else None
        fusion = await asyncio.to_thread(_load_fusion, ensemble, identity, description)
        return SumService(fusion, self._settings.node.name, self._models, self._reducers, self._known_voters)

    async def _describe_plug_in(self, ensemble: EnsembleDefinition, identity: ClusterIdentity) -> ModelDescription:
        """The plug-in's load may outlast the call that starts it, so a later call takes its result."""
        if ensemble.id not in self._descriptions:
            self._descriptions[ensemble.id] = asyncio.create_task(describe_plug_in(ensemble, identity))
        await asyncio.wait([self._descriptions[ensemble.id]])
        return self._descriptions.pop(ensemble.id).result()


def _get_ensemble_id(voters: Iterable[Voter]) -> int:
    """All `voters` belong to one ensemble, and the key of each names its shard."""
    groups = (parse_object_key(voter.reference.key)[0] for voter in voters)
    if (shard_index := parse_shard_group(next(groups, ""))) is None:
        raise InvalidInputError("a sum needs the model of at least one shard")
    return get_ensemble_id(shard_index)


def _check_model_keys(voters: Iterable[Voter]) -> None:
    """A worker may send a predictor's requests, and may not read records."""
    if not all(is_model_key(voter.reference.key) for voter in voters):
        raise ForbiddenError("a voter's object is not a model")


def _load_fusion(
    ensemble: EnsembleDefinition, identity: ClusterIdentity, description: ModelDescription | None
) -> Fusion:
    """`description` is that of a plug-in, which this process does not import."""
    if description:
        fusion = create_described_fusion(ensemble.specification, description)
    else:
        fusion = create_fusion(ensemble.specification, load_ensemble_model(ensemble, identity))
    if fusion is None:
        raise InvalidInputError(f"the voters of ensemble {ensemble.name} cannot be summed")
    return fusion


async def run_reducer(settings: ProcessSettings, stop: asyncio.Event) -> None:
    # A full collection would otherwise visit every object of Numba and NumPy, and stall all calls.
    gc.freeze()
    async with create_internal_pool(settings) as pool:
        await Reducer(settings, pool).run(stop)
