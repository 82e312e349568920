"""The gateway process."""

import asyncio
import contextlib
import gc
import math
import socket
from collections.abc import Generator

import uvicorn

from expunge.config import ProcessSettings
from expunge.services.authorization import Authorizer, compute_gateway_digests
from expunge.services.gateway.connection_limits import get_connection_limits
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasure_requests import ErasureTargets, create_requests
from expunge.services.gateway.http import GatewayApplication
from expunge.services.gateway.http_protocol import BoundedHttpProtocol
from expunge.services.gateway.monitoring import MonitoringRoutes
from expunge.services.gateway.routes import CoreRoutes
from expunge.transport.listener import Listener
from expunge.transport.secrets_file import watch_secrets
from expunge.transport.tls_identity import create_server_context

DRAIN_TIMEOUT_SECONDS = 2
ABORT_TIMEOUT_SECONDS = 0.5


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Leave signals to the process's entry point."""
        yield

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        """Replace uvicorn's listening socket with one that accepts connections in batches."""
        await super().startup(sockets=[])
        config, connections, limits = self.config, self.server_state.connections, get_connection_limits()

        def can_keep_alive() -> bool:
            return len(connections) <= limits.max_keep_alive_count

        self._listener = Listener(
            lambda: BoundedHttpProtocol(config, self.server_state, {}, can_keep_alive=can_keep_alive),
            config.host,
            config.port,
            config.ssl,
            connections=connections,
            max_connection_count=limits.max_connection_count,
        )

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        self._listener.close()
        await super().shutdown()


async def run_gateway(settings: ProcessSettings, stop: asyncio.Event) -> None:
    context = GatewayContext(settings)
    routes = CoreRoutes(context)
    monitoring = MonitoringRoutes(context, routes.list_endpoints(), routes.erasures.has_leader, stop)
    authorizer = Authorizer(watch_secrets(settings).derive_value(compute_gateway_digests))
    application = GatewayApplication(monitoring.endpoints, authorizer, monitoring.metrics.count_response)
    server = _Server(_create_server_config(settings, application))
    # Loads the hashing kernels, so that the first erasure does not wait for them.
    create_requests([ErasureTargets(["0"], [None], 0)], context.tombstone_key, context.ensemble)
    gc.freeze()
    async with asyncio.TaskGroup() as tasks:
        background_tasks = [
            tasks.create_task(monitoring.activity.record_samples()),
            tasks.create_task(monitoring.node_readiness.follow_node()),
            tasks.create_task(routes.erasures.follow_changes()),
            tasks.create_task(routes.erasures.submissions.process_groups()),
            tasks.create_task(routes.erasures.list_submissions.process_groups()),
            tasks.create_task(routes.erasures.lookups.process_groups()),
            tasks.create_task(routes.damaged_ids.scan.run_scans()),
            tasks.create_task(routes.ingestor.process_queues()),
            tasks.create_task(context.tombstones.follow_ledger(context.leader)),
        ]
        serving = tasks.create_task(server.serve())
        await stop.wait()
        application.is_draining = True
        await asyncio.sleep(settings.config.serving.drain_seconds)
        server.should_exit = True
        await asyncio.wait([serving], timeout=DRAIN_TIMEOUT_SECONDS)
        application.abort_requests()
        await asyncio.wait([serving], timeout=ABORT_TIMEOUT_SECONDS)
        for task in [serving, *background_tasks]:
            task.cancel()
    await context.close()


def _create_server_config(settings: ProcessSettings, application: GatewayApplication) -> uvicorn.Config:
    config = uvicorn.Config(
        application,
        host=settings.get_listen_host(),
        port=settings.node.get_port("gateway"),
        http=BoundedHttpProtocol,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=math.ceil(settings.config.serving.idle_timeout_seconds),
    )
    config.load()
    config.ssl = create_server_context(settings.config.cluster.tls)
    return config
