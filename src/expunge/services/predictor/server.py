"""Assembles and runs one predictor process."""

import asyncio
import contextlib
import gc
import math
import resource
import secrets
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from expunge.catalog import MAX_ENSEMBLE_COUNT, MAX_SHARD_COUNT, Catalog, is_plug_in
from expunge.config import NodeConfig, ProcessSettings, TrainingSpecification
from expunge.control.quorum.lease import Lease
from expunge.errors import InvalidInputError
from expunge.models.ensemble import compile_scoring_kernels, create_fusion
from expunge.models.registry import load_model
from expunge.protocol import WORKER_NAME_PREFIX
from expunge.services.agent.client import AgentGrantorClient, AgentLeaderClient, AgentLink
from expunge.services.authorization import Authorizer, TokenDigests, compute_predictor_digests
from expunge.services.clock import follow_hardware_clock, read_clock, read_lease_clock
from expunge.services.ensemble_models import select_built_in_specification
from expunge.services.grantor.client import GrantorCaller, GrantorClient
from expunge.services.identity import create_identity
from expunge.services.leader_client import LeaderCaller
from expunge.services.predictor.batcher import PredictionBatcher, WaitLimits
from expunge.services.predictor.connections import MAX_REFUSED_CONNECTION_COUNT, HttpLimits, HttpServer
from expunge.services.predictor.ensemble_loader import LoaderResources
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.services.predictor.page_reader import PageReader
from expunge.services.predictor.peer_versions import PeerVersions
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.routes import Routes
from expunge.services.predictor.version_poller import VersionPoller
from expunge.services.predictor.versions import VersionLoader
from expunge.services.predictor.weight_sharing import DESCRIPTORS_PER_SHARED_MODEL
from expunge.services.sums.reducer_client import ReducerClient
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.interface import MetadataReader
from expunge.storage.objects.backends import open_object_store
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.listener import Listener
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool, watch_secrets
from expunge.transport.tls_identity import create_server_context

MAX_CONNECTION_COUNT = 16384
MIN_CONNECTION_COUNT = 128
# The share of the connections that gRPC gets, if it is on. Each of its connections carries many requests at once.
GRPC_CONNECTION_SHARE = 1 / 8
RESERVED_FILE_COUNT = 256
MAINTENANCE_INTERVAL_SECONDS = 0.25
DRAIN_TIMEOUT_SECONDS = 2.0


class StopRequestedError(Exception):
    """Ends the predictor's task group."""


def reserve_file_descriptors(specification: TrainingSpecification) -> int:
    """Raise the limit on open files, and return the number of connections that it allows.

    A swap may hold two models for each shard.
    """
    shard_count = specification.ensemble.shard_count
    # A plug-in is not loaded yet. Its models are shared only as far as `count_sharing_slots` allows.
    is_shared = not is_plug_in(specification) and create_fusion(specification, load_model(specification)) is None
    descriptors_per_model = DESCRIPTORS_PER_SHARED_MODEL if is_shared else 1
    reserved_count = 2 * descriptors_per_model * shard_count + RESERVED_FILE_COUNT
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    file_limit = reserved_count + MAX_CONNECTION_COUNT
    if hard_limit != resource.RLIM_INFINITY:
        file_limit = min(file_limit, hard_limit)
    if file_limit < reserved_count + MIN_CONNECTION_COUNT:
        raise InvalidInputError(
            f"{shard_count} shards need {reserved_count + MIN_CONNECTION_COUNT} open files, "
            f"but the hard limit (ulimit -Hn) is {hard_limit}"
        )
    # Where the hard limit allows it, the models of later ensembles do not take descriptors from the connections.
    raised_limit = file_limit + 2 * DESCRIPTORS_PER_SHARED_MODEL * MAX_SHARD_COUNT * MAX_ENSEMBLE_COUNT
    if hard_limit != resource.RLIM_INFINITY:
        raised_limit = min(raised_limit, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < raised_limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (raised_limit, hard_limit))
    return file_limit - reserved_count


def count_sharing_slots(max_connection_count: int) -> int:
    """Return how many models can be shared with the descriptors that the connections leave."""
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return max(0, soft_limit - max_connection_count - RESERVED_FILE_COUNT) // DESCRIPTORS_PER_SHARED_MODEL


def serves_grpc(settings: ProcessSettings) -> bool:
    """A worker has only one port."""
    return settings.config.serving.grpc and not settings.node.name.startswith(WORKER_NAME_PREFIX)


class Predictor:
    """The parts of one predictor process. Its background work runs in `tasks`, so that any failure stops it."""

    def __init__(
        self,
        settings: ProcessSettings,
        leader: LeaderCaller,
        grantors: GrantorCaller,
        metadata_store: MetadataReader,
        object_store: ObjectStore,
        pool: RpcPool,
        http_limits: HttpLimits,
        wait_limits: WaitLimits,
        get_token_digests: Callable[[], TokenDigests] | None = None,
        agent: AgentGrantorClient | None = None,
    ) -> None:
        config, node = settings.config, settings.node
        self._settings = settings
        self._object_store = object_store
        self._reducers = ReducerClient(pool, config.cluster.nodes)
        self._tasks = asyncio.TaskGroup()
        # A worker's configuration keeps `long_lease_seconds` only with --long-lease.
        is_long = node.name.startswith(WORKER_NAME_PREFIX) and config.serving.long_lease_seconds > 0
        self._lease = lease = Lease(secrets.token_hex(16), config.serving.lease_seconds, is_long)
        sharing_slots = threading.Semaphore(count_sharing_slots(http_limits.max_connection_count))
        identity = create_identity(settings)
        resources = LoaderResources(
            node.name, object_store, self._reducers, self._tasks, identity, sharing_slots, leader
        )
        self._loader = loader = VersionLoader(config, lease, resources)
        self._rounds = rounds = RoundRunner(lease, loader, grantors, agent)
        self._page_reader = PageReader(lease, loader, rounds, metadata_store)
        self._peer_versions = PeerVersions(lease, loader, rounds, self._reducers, node.name)
        url = config.cluster.get_url(node, "predictor")
        self._poller = VersionPoller(lease, loader, rounds, leader, node.name, url, self._set_nodes, self._tasks)
        self._metrics = PredictorMetrics(
            Path(settings.node_directory), settings.process_index, config.serving.processes_per_node
        )
        self._batcher = PredictionBatcher(lease, loader, rounds, self._metrics, wait_limits, self._tasks)
        self._get_new_digests = get_token_digests or watch_secrets(settings).derive_value(compute_predictor_digests)
        self._token_digests = self._get_new_digests()
        self._authorizer = Authorizer(lambda: self._token_digests)
        routes = Routes(self._authorizer, self._batcher, self, config.ensemble.feature_count)
        connection_count = http_limits.max_connection_count
        self._grpc_connection_count = (
            math.ceil(GRPC_CONNECTION_SHARE * connection_count) if serves_grpc(settings) else 0
        )
        http_limits = http_limits._replace(max_connection_count=connection_count - self._grpc_connection_count)
        self._http = HttpServer(routes.route_request, http_limits, self._metrics)
        self._grpc_server: Any = None
        self._grpc_service: Any = None

    async def serve(self, stop: asyncio.Event) -> None:
        """Serve until `stop` is set. Then fail readiness, drain the connections, and release the lease."""
        config, node = self._settings.config, self._settings.node
        tls_context = create_server_context(config.cluster.tls)
        # A worker shares the port with its own reservation.
        is_shared = config.serving.processes_per_node > 1 or node.name.startswith(WORKER_NAME_PREFIX)
        http, port = self._http, node.get_port("predictor")
        host = self._settings.get_listen_host()
        if serves_grpc(self._settings):  # The supervisor takes the report of the HTTP port for both.
            await self._start_grpc_server()
        max_count = http.limits.max_connection_count + MAX_REFUSED_CONNECTION_COUNT
        listener = Listener(http.create_connection, host, port, tls_context, is_shared, http.connections, max_count)
        try:
            async with self._tasks:
                self._rounds.start_renewals()
                self._poller.start_polling()
                self._tasks.create_task(self._page_reader.read_required_versions())
                self._tasks.create_task(self._peer_versions.fetch_missing_versions())
                self._tasks.create_task(self._peer_versions.answer_requests())
                self._tasks.create_task(self._run_maintenance())
                self._tasks.create_task(follow_hardware_clock())
                await stop.wait()
                await self._drain_connections(listener)
                self._stop_calls()
                raise StopRequestedError
        except* StopRequestedError:
            pass
        finally:
            self._stop_calls()
            self._loader.close()
            listener.close()
            for connection in list(self._http.connections):
                connection.close()
            await self._stop_grpc_server(0)
            await asyncio.gather(self._rounds.release_lease(), self._poller.release_predictor())
            self._publish_metrics()
            self._metrics.close()

    async def _start_grpc_server(self) -> None:
        from expunge.services.predictor.grpc_server import InferenceService, start_grpc_server

        feature_count = self._settings.config.ensemble.feature_count
        self._grpc_service = InferenceService(self._authorizer, self._batcher, self, self._metrics, feature_count)
        self._grpc_server = await start_grpc_server(self._settings, self._grpc_service, self._grpc_connection_count)

    async def _stop_grpc_server(self, timeout_seconds: float) -> None:
        """Wait up to `timeout_seconds` for the calls in progress, and close the connections."""
        if self._grpc_server is not None:
            from expunge.services.predictor.grpc_server import stop_grpc_server

            await self._grpc_service.drain_calls(timeout_seconds)
            await stop_grpc_server(self._grpc_server, self._settings.node.get_port("grpc"))
            self._grpc_server = None

    def _stop_calls(self) -> None:
        self._rounds.stop_rounds()
        self._poller.stop_polling()

    def _update_token_digests(self) -> None:
        """A cached head is not authorized again, so the cache is cleared in the same step."""
        if (token_digests := self._get_new_digests()) is not self._token_digests:
            self._token_digests = token_digests
            self._http.head_cache.clear()

    def is_serving(self) -> bool:
        has_lease = self._lease.is_held(read_lease_clock())
        return has_lease and not self._http.is_draining and not self._loader.has_promoted_model_error()

    def count_voters(self, ensemble_name: str | None) -> int:
        loaded = self._loader.find_ensemble(ensemble_name)
        return loaded.served.voting_shards if loaded else 0

    def get_catalog(self) -> Catalog:
        return self._loader.catalog

    def get_version(self) -> int:
        return self._lease.applied_version

    def encode_metrics(self) -> bytes:
        self._publish_metrics()
        return self._metrics.encode_text()

    def _set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        self._object_store.set_nodes(nodes)
        self._reducers.set_nodes(nodes)
        self._rounds.set_cluster_size(len(nodes), self._settings.config.serving.processes_per_node)

    def _publish_metrics(self) -> None:
        self._metrics.set_values(
            syncs=self._lease.started_round_number,
            sync_errors=self._rounds.late_count,
            version=self._lease.applied_version,
            voting_shards=self.count_voters(None),
            connections=len(self._http.connections),
            waiting_requests=self._batcher.waiting_request_count,
            # Other processes read this, and each has its own lease clock.
            expires_at=self._lease.expires_at - read_lease_clock() + read_clock(),
        )

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            # The nominal interval, so that a pause of this process does not count against its clients.
            self._http.enforce_timeouts(MAINTENANCE_INTERVAL_SECONDS)
            self._update_token_digests()
            self._batcher.check_waiting_requests()
            self._rounds.update_stop_reason()
            self._poller.predictions_per_second = self._metrics.sample_prediction_rate()
            self._publish_metrics()
            self._loader.release_unused_models()

    async def _drain_connections(self, listener: Listener) -> None:
        self._http.begin_drain()
        await asyncio.sleep(self._settings.config.serving.drain_seconds)
        listener.close()
        await asyncio.gather(self._wait_for_http_responses(), self._stop_grpc_server(DRAIN_TIMEOUT_SECONDS))

    async def _wait_for_http_responses(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                while not all(connection.is_idle() for connection in self._http.connections):
                    await asyncio.sleep(0.01)


def prepare_predictor_process(settings: ProcessSettings) -> HttpLimits:
    connection_count = reserve_file_descriptors(settings.config.get_specification())
    http_limits = HttpLimits(connection_count, idle_timeout_seconds=settings.config.serving.idle_timeout_seconds)
    specification = select_built_in_specification(settings.config.get_specification())
    compile_scoring_kernels(specification, load_model(specification))
    return http_limits


async def run_predictor(settings: ProcessSettings, stop: asyncio.Event) -> None:
    http_limits = prepare_predictor_process(settings)
    async with contextlib.AsyncExitStack() as stack:
        pool = create_internal_pool(settings)
        metadata_store = open_metadata_store(settings)
        object_store = open_object_store(settings, pool)
        for resource_owner in (pool, metadata_store, object_store):
            stack.push_async_callback(resource_owner.close)
        link = AgentLink(pool, settings)
        leader, agent = AgentLeaderClient(pool, settings, link), AgentGrantorClient(link, settings.node.name)
        grantors = GrantorClient(pool, open_quorum_view(settings))
        predictor = Predictor(
            settings, leader, grantors, metadata_store, object_store, pool, http_limits, WaitLimits(), agent=agent
        )
        # A full collection would otherwise visit every object of Numba and NumPy, and stall all requests.
        gc.collect()
        gc.freeze()
        await predictor.serve(stop)
