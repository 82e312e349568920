"""Finds the members of the quorums that do not answer: the controllers, the ledger, the grantors and etcd.

A quorum hides the loss of one member, so without this probe the first symptom would be the outage at the second loss.
Standbys probe too, so that a new leader has current results.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import TYPE_CHECKING, Any

from expunge.config import NodeConfig, ProcessSettings, Quorum, Service
from expunge.control.quorum.grantor import RenewLease
from expunge.control.quorum.lease import NO_VERSION
from expunge.errors import ExpungeError, NotLeaderError
from expunge.protocol import ProbeLeader, Request
from expunge.storage.ledger.protocol import WriteItems
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.quorum import gather_replies
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool

if TYPE_CHECKING:
    from expunge.storage.metadata.etcd_connection import EtcdConnection

logger = logging.getLogger(__name__)

PROBE_INTERVAL_SECONDS = 1
PROBE_TIMEOUT_SECONDS = 2
# If the prober's event loop was blocked for this long, a timeout is no evidence about the peer.
MAX_BLOCKED_SECONDS = PROBE_TIMEOUT_SECONDS / 2
_BLOCK_CHECK_SECONDS = 0.1
_PROBE_REQUESTS: dict[Service, Request[Any]] = {
    "controller": ProbeLeader(),
    # A ledger node answers only after it has caught up with its peers, and fails an empty write while it cannot write.
    "ledger": WriteItems([]),
    # A grantor answers only after it has reached a leader. It grants nothing for a request without a version.
    "grantor": RenewLease("probe", NO_VERSION, NO_VERSION),
}


async def _probe_service(pool: RpcPool, service: Service, node: NodeConfig) -> None:
    # A standby answers with NotLeaderError.
    with contextlib.suppress(NotLeaderError):
        await pool.call(node.host, node.get_port(service), _PROBE_REQUESTS[service], PROBE_TIMEOUT_SECONDS)


async def find_unreachable_names(
    pool: RpcPool, quorum: Quorum, managed_etcd: "EtcdConnection | None"
) -> dict[Service, set[str]]:
    """Probe the nodes of `quorum` once, and return by service those on which it does not answer."""

    async def probe_nodes(
        probe: Callable[[NodeConfig], Coroutine[Any, Any, None]], nodes: tuple[NodeConfig, ...]
    ) -> set[str]:
        replies = await gather_replies(probe, nodes)
        return {node.name for node in nodes if node not in replies}

    probes = {item: probe_nodes(partial(_probe_service, pool, item), quorum.list_nodes()) for item in _PROBE_REQUESTS}
    if managed_etcd is not None:
        from expunge.storage.metadata.etcd_connection import get_managed_url

        # A joining node's etcd is a learner, which refuses the probe.
        probes["etcd"] = probe_nodes(
            lambda node: managed_etcd.probe_member(get_managed_url(node), PROBE_TIMEOUT_SECONDS), quorum.members
        )
    return dict(zip(probes, await asyncio.gather(*probes.values()), strict=True))


async def measure_blocked_seconds(probes: asyncio.Future[Any]) -> float:
    """Wait for `probes`, and return how long this process's event loop was blocked meanwhile."""
    blocked_seconds = 0.0
    try:
        while not probes.done():
            start_time = time.monotonic()
            await asyncio.wait([probes], timeout=_BLOCK_CHECK_SECONDS)
            blocked_seconds += max(0, time.monotonic() - start_time - _BLOCK_CHECK_SECONDS)
    finally:
        probes.cancel()
    return blocked_seconds


class QuorumProbe:
    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        # A pool of its own, so that a probe's timeout cannot affect a connection that carries a commit.
        self._pool = create_internal_pool(settings)
        self._is_reachable: dict[str, bool] = {}

    def list_unreachable_services(self) -> list[str]:
        return sorted(name for name, is_reachable in self._is_reachable.items() if not is_reachable)

    def has_controller(self, node_name: str) -> bool:
        """Return whether the controller on `node_name` answered its last probe."""
        return self._is_reachable.get(f"controller on {node_name}", False)

    async def run_probes(self) -> None:
        view, connection = open_quorum_view(self._settings), None
        if self._settings.config.cluster.metadata == "etcd":
            from expunge.storage.metadata.etcd_connection import connect_to_etcd  # gRPC takes about 0.3 s to import.

            connection = connect_to_etcd(self._settings)
        while True:
            members = view.get_quorum().members
            urls = connection.list_urls() if connection else ()
            probes = self._create_probes(members, connection)
            self._is_reachable = {name: self._is_reachable.get(name, False) for name in probes}
            async with asyncio.TaskGroup() as task_group:
                tasks = [task_group.create_task(self._repeat_probe(name, probe)) for name, probe in probes.items()]
                while view.get_quorum().members == members and (not connection or connection.list_urls() == urls):
                    await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                for task in tasks:
                    task.cancel()

    def _create_probes(
        self, members: tuple[NodeConfig, ...], connection: "EtcdConnection | None"
    ) -> dict[str, Callable[[], Awaitable[object]]]:
        probes: dict[str, Callable[[], Awaitable[object]]] = {}
        for node in members:
            for service in _PROBE_REQUESTS:
                probes[f"{service} on {node.name}"] = partial(_probe_service, self._pool, service, node)
        if connection is not None:
            for url in connection.list_urls():
                probes[f"etcd at {url}"] = partial(connection.probe_member, url, PROBE_TIMEOUT_SECONDS)
        return probes

    async def _repeat_probe(self, name: str, probe: Callable[[], Awaitable[object]]) -> None:
        while True:
            try:
                await probe()
            except ExpungeError as error:
                if self._is_reachable[name]:
                    logger.warning("a quorum member does not answer", extra={"service": name, "reason": str(error)})
                self._is_reachable[name] = False
            else:
                self._is_reachable[name] = True
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
