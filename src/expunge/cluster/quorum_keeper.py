"""A supervisor's copy of the quorum record, which it exchanges with the other supervisors.

The metadata store orders the changes, but it cannot tell a node where to find it, or answer before enough members have
started. So every node keeps the record on its disk, and the highest generation wins.
"""

import asyncio
import logging
import random
from collections.abc import Iterable

from expunge.cluster.deployment import Deployment, write_quorum_file
from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, Quorum
from expunge.errors import ExpungeError, ForbiddenError
from expunge.storage.durability import create_disk_error
from expunge.storage.quorum_view import DeclareDiskCurrent, ExchangeQuorum
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

PEER_TIMEOUT_SECONDS = 1.0
EXCHANGE_INTERVAL_SECONDS = 1.0
FOUNDING_INTERVAL_SECONDS = 0.2
WARNING_ROUND_COUNT = 75


class QuorumKeeper:
    def __init__(self, deployment: Deployment) -> None:
        self.quorum = deployment.read_quorum()
        # Set after `quorum` has changed.
        self.has_changed = asyncio.Event()
        self.is_disk_declared_current = False
        self.pool = RpcPool(deployment.secrets.internal_token, deployment.config.cluster.tls)
        self._deployment = deployment
        self._file_lock = asyncio.Lock()

    async def adopt_quorum(self, quorum: Quorum) -> None:
        """Store `quorum` if it is newer. It is durable before any process acts on it."""
        deployment = self._deployment
        if deployment.node_name is None and not set(quorum.members) <= set(deployment.config.cluster.nodes):
            # A copy of this data directory has the same secrets, and has stored this cluster's addresses.
            raise ForbiddenError(f"the members {quorum.members} are not nodes of this cluster of `expunge up`")
        async with self._file_lock:
            if quorum.generation > self.quorum.generation:
                await self._write_file(quorum, self.is_disk_declared_current)
                if quorum.members != self.quorum.members:
                    logger.info("the quorum's members are %s", ", ".join(node.name for node in quorum.members))
                self.quorum = quorum
                self.has_changed.set()

    async def receive_quorum(self, quorum: Quorum) -> None:
        """Adopt a caller's record. The caller may be a copy of this cluster at other addresses, with its secrets."""
        known_nodes = {*self.quorum.list_nodes(), *self._deployment.config.cluster.nodes}
        if quorum.generation > self.quorum.generation and known_nodes.isdisjoint(quorum.members):
            raise ForbiddenError(f"none of the members {quorum.members} is in this node's quorum or configuration")
        await self.adopt_quorum(quorum)

    async def declare_disk_current(self, request: DeclareDiskCurrent) -> None:
        async with self._file_lock:
            await self._write_file(self.quorum, is_trusted=True)
            self.is_disk_declared_current = True
        logger.warning("`expunge quorum resume` has declared this disk current")

    async def exchange_quorum(self, nodes: Iterable[NodeConfig]) -> dict[NodeConfig, Quorum]:
        """Return the record of each of `nodes` that answers, after adopting the newest."""
        records = await fetch_quorum_records(self.pool, self.quorum, nodes)
        for quorum in records.values():
            await self.adopt_quorum(quorum)
        return records

    async def follow_peers(self) -> None:
        """Run until cancelled. The leader sends each change to every node, so this serves a node that missed one."""
        round_count = 0
        while True:
            round_count += 1
            try:
                if self.quorum.is_founded():
                    await self._exchange_with_one_member()
                elif (names := await self._try_founding()) and round_count % WARNING_ROUND_COUNT == 0:
                    refusal = self.pool.find_refusal(self.quorum.members, "supervisor")
                    reason = f": {refusal}" if refusal else " to start with the same secrets, nodes and quorum_size"
                    logger.warning("waiting for %s%s", names, reason)
            except ExpungeError as error:
                logger.error("cannot store the quorum: %s", error)
            await asyncio.sleep(EXCHANGE_INTERVAL_SECONDS if self.quorum.is_founded() else FOUNDING_INTERVAL_SECONDS)

    async def _exchange_with_one_member(self) -> None:
        peers = [node for node in self.quorum.members if node.name != self._deployment.node_name]
        for peer in random.sample(peers, len(peers)):
            if await self.exchange_quorum([peer]):
                return
        # Every member that this node knows may have been replaced while it was down.
        await self.exchange_quorum(self._deployment.config.cluster.nodes)

    async def _try_founding(self) -> list[str]:
        """Found the quorum if no node knows one and all its members propose the same. Return those that do not."""
        proposal = self.quorum
        records = await self.exchange_quorum(self._deployment.config.cluster.nodes)
        missing_names = [node.name for node in proposal.members if records.get(node) != proposal]
        if self._deployment.is_restoring:
            # The only disk that survived, and that knows the real members, may be that of any node.
            absent_nodes = set(self._deployment.config.cluster.nodes) - {*records, *proposal.members}
            missing_names += sorted(node.name for node in absent_nodes)
        if not missing_names:
            await self.adopt_quorum(Quorum(FIRST_QUORUM_GENERATION, proposal.members))
        return missing_names

    async def _write_file(self, quorum: Quorum, is_trusted: bool) -> None:
        try:
            await asyncio.to_thread(write_quorum_file, self._deployment, quorum, is_trusted)
        except OSError as error:
            raise create_disk_error(error) from error


async def fetch_quorum_records(pool: RpcPool, quorum: Quorum, nodes: Iterable[NodeConfig]) -> dict[NodeConfig, Quorum]:
    """Send `quorum` to the supervisors of `nodes`, and return the record of each that answers."""
    reports = await pool.call_nodes(nodes, "supervisor", ExchangeQuorum(quorum), PEER_TIMEOUT_SECONDS)
    return {node: report.quorum for node, report in reports.items()}


async def fetch_current_quorum(deployment: Deployment) -> Quorum:
    """Return the newest record of any running node, for a command that runs beside them."""
    quorum = deployment.read_quorum()
    async with RpcPool(deployment.secrets.internal_token, deployment.config.cluster.tls) as pool:
        nodes = {*deployment.config.cluster.nodes, *quorum.members}
        records = await fetch_quorum_records(pool, quorum, nodes)
    return max([quorum, *records.values()], key=lambda record: record.generation)
