"""Whether this gateway's node has caught up, so that an orchestrator may stop or empty the next one."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, ProcessSettings, Quorum
from expunge.control.quorum.replacement import find_awaited_seat
from expunge.errors import UnavailableError
from expunge.services.controller.quorum_probe import find_unreachable_names
from expunge.storage.objects.protocol import GetCatchUpWaitReason
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool

POLL_INTERVAL_SECONDS = 0.25
STORE_TIMEOUT_SECONDS = 2


class NodeReadiness:
    def __init__(self, settings: ProcessSettings, list_nodes: Callable[[], Sequence[NodeConfig]]) -> None:
        """`list_nodes` returns the nodes that hold copies, as the leader last reported them."""
        self._settings = settings
        self._list_nodes = list_nodes
        self._store_wait_reason: str | None = "its store has not answered"
        self._quorum_wait_reason: str | None = "its processes of the quorum have not answered"

    def get_wait_reason(self) -> str | None:
        return self._store_wait_reason or self._quorum_wait_reason

    async def follow_node(self) -> None:
        """Run until cancelled."""
        async with create_internal_pool(self._settings) as pool:
            await asyncio.gather(self._follow_store(pool), self._wait_for_quorum_processes(pool))

    async def _follow_store(self, pool: RpcPool) -> None:
        """The last answer holds while the store is down, because the gateway then uses the other stores."""
        host, port = self._settings.node.host, self._settings.node.get_port("store")
        while True:
            with contextlib.suppress(UnavailableError):
                reason = await pool.call(host, port, GetCatchUpWaitReason(), STORE_TIMEOUT_SECONDS)
                self._store_wait_reason = reason and f"its store {reason}"
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _wait_for_quorum_processes(self, pool: RpcPool) -> None:
        """On a member of the quorum, the ledger and etcd hold copies too. Each answers only once it has caught up."""
        settings, view = self._settings, open_quorum_view(self._settings)
        services = {"ledger", "grantor", *settings.node_roles}
        # An empty node knows the members only once its peers have answered, and its store joins later than that.
        while self._store_wait_reason:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        has_replacement = bool(settings.config.cluster.replacement_timeout_seconds)
        while not settings.is_local_cluster and find_awaited_seat(
            view.get_quorum(), settings.node, self._list_nodes(), has_replacement
        ):
            self._quorum_wait_reason = "a vacated seat of the quorum has not moved to it"
            if not has_replacement:
                self._quorum_wait_reason += ": run `expunge quorum add` with its name"
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        async with contextlib.AsyncExitStack() as resources:
            etcd = None
            if settings.node in view.get_quorum().members and settings.config.cluster.has_managed_etcd():
                from expunge.storage.metadata.etcd_connection import connect_to_etcd  # Only members need gRPC.

                etcd = connect_to_etcd(settings)
                resources.push_async_callback(etcd.close)
            while settings.node in view.get_quorum().members:
                names = await find_unreachable_names(pool, Quorum(FIRST_QUORUM_GENERATION, (settings.node,)), etcd)
                if not (pending_services := [service for service in names if names[service] and service in services]):
                    break
                self._quorum_wait_reason = f"no answer from its {', '.join(pending_services)}"
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._quorum_wait_reason = None
