"""A supervisor's copy of the quorum record, which it exchanges with the other supervisors.

The metadata store orders the changes, but it cannot tell a node where to find it, or answer before enough members have
started. So every node keeps the record on its disk, and `select_newest_quorum` picks the one that wins.

After a rollback, a node that was absent may have a later generation of the abandoned history. The members have raised
`Quorum.history_number` by then, so that node adopts their record, and discards what it has derived from its own.
So does a node of a replaced incarnation. A copy of the cluster has another id, so no connection to it succeeds.
"""

import asyncio
import logging
import random
import time
from collections.abc import Collection, Iterable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from expunge.cluster.addresses import list_seed_nodes
from expunge.cluster.deployment import Deployment, write_quorum_file
from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, Quorum
from expunge.errors import ExpungeError, ForbiddenError, UnavailableError
from expunge.storage.disk.durability import create_disk_error, sync_path
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.quorum_view import QUORUM_KEY, DeclareDiskCurrent, ExchangeQuorum
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

PEER_TIMEOUT_SECONDS = 1.0
EXCHANGE_INTERVAL_SECONDS = 1.0
BOOTSTRAP_INTERVAL_SECONDS = 0.2
WARNING_ROUND_COUNT = 75
RETRY_DELAY_SECONDS = 0.1
# For at most this long after the start of its etcd member, a node asks the metadata store before it trusts a peer.
START_COMMIT_TIMEOUT_SECONDS = 5.0
START_COUNTERS_FILE_NAME = "start-counters.json"


class QuorumSynchronizer:
    def __init__(self, deployment: Deployment) -> None:
        self.quorum = deployment.read_quorum()
        # Set after `quorum` has changed.
        self.has_changed = asyncio.Event()
        # How often `quorum` has proved to be from an abandoned history. A process cannot follow such a change.
        self.abandoned_record_count = 0
        self.is_disk_declared_current = False
        self.pool = deployment.create_internal_pool()
        self._deployment = deployment
        self._file_lock = asyncio.Lock()
        self._start_commit_deadline = 0.0

    async def adopt_quorum(self, quorum: Quorum) -> None:
        """Store `quorum` if it is newer. It is durable before any process acts on it."""
        deployment = self._deployment
        if deployment.node_name is None and not set(quorum.members) <= set(deployment.config.cluster.nodes):
            # A copy of this data directory has the same secrets, and has stored this cluster's addresses.
            raise ForbiddenError(f"the members {quorum.members} are not nodes of this cluster of `expunge up`")
        async with self._file_lock:
            if quorum.get_rank() <= self.quorum.get_rank() or not quorum.is_bootstrapped():
                return
            is_changed = self._has_other_content(quorum)
            is_replaced = 0 < self.quorum.incarnation.number < quorum.incarnation.number
            is_abandoned = is_changed and (is_replaced or quorum.generation <= self.quorum.generation)
            try:
                await self._write_file(quorum, self.is_disk_declared_current, resets_etcd_member=is_abandoned)
            except UnavailableError as error:
                if is_changed:
                    raise
                # A starting peer needs this node's answer, also while its disk is full.
                logger.warning("cannot store history_number=%d: %s", quorum.history_number, error)
            if is_abandoned:
                logger.warning("this disk's quorum is from a history that the cluster has abandoned")
                self.abandoned_record_count += 1
            if quorum.members != self.quorum.members:
                logger.info("the quorum's members are %s", ", ".join(node.name for node in quorum.members))
            self.quorum = quorum
            self.has_changed.set()

    async def commit_start(self, store: MetadataStore) -> None:
        """Raise the history number to the current time, once `store` answers. The record must be current."""
        history_number = time.time_ns() // 1_000_000
        self._start_commit_deadline = time.monotonic() + START_COMMIT_TIMEOUT_SECONDS
        try:
            while True:
                with suppress(UnavailableError):
                    if quorum := await self._commit_history_number(store, history_number):
                        return await self.adopt_quorum(quorum)
                await asyncio.sleep(RETRY_DELAY_SECONDS)
        finally:
            self._start_commit_deadline = 0.0

    async def _commit_history_number(self, store: MetadataStore, history_number: int) -> Quorum | None:
        """Return the newest record, with at least `history_number`, or None after a concurrent commit."""
        (data,) = await store.read([QUORUM_KEY])
        stored_records = [msgspec.json.decode(data, type=Quorum)] if data else []
        quorum = max([*stored_records, self.quorum], key=Quorum.get_rank)
        if quorum.history_number >= history_number:
            return quorum
        quorum = replace(quorum, history_number=history_number)
        is_committed = await store.compare_and_write({QUORUM_KEY: data}, {QUORUM_KEY: msgspec.json.encode(quorum)})
        return quorum if is_committed else None

    def _has_other_content(self, quorum: Quorum) -> bool:
        own = self.quorum
        return (quorum.generation, quorum.members, quorum.change) != (own.generation, own.members, own.change)

    async def _adopt_peer_quorum(self, quorum: Quorum) -> None:
        """The etcd member may have started a new history, which `commit_start` is about to rank above `quorum`."""
        while (
            time.monotonic() < self._start_commit_deadline
            and quorum.get_rank() > self.quorum.get_rank()
            and self._has_other_content(quorum)
        ):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        await self.adopt_quorum(quorum)

    async def receive_quorum(self, quorum: Quorum) -> None:
        """Adopt a caller's record. A raw copy of this cluster's disks has its id, and may call its addresses."""
        known_nodes = {*self.quorum.list_nodes(), *self._deployment.config.cluster.nodes}
        if quorum.get_rank() > self.quorum.get_rank() and known_nodes.isdisjoint(quorum.members):
            raise ForbiddenError(f"none of the members {quorum.members} is in this node's quorum or configuration")
        await self._adopt_peer_quorum(select_newest_quorum(self.quorum, [quorum]))

    async def trust_disk(self) -> None:
        async with self._file_lock:
            await self._write_file(self.quorum, is_trusted=True)
            self.is_disk_declared_current = True

    async def declare_disk_current(self, request: DeclareDiskCurrent) -> None:
        await self.trust_disk()
        logger.warning("`expunge quorum resume` has declared this disk current")

    async def exchange_quorum(self, nodes: Iterable[NodeConfig]) -> dict[NodeConfig, Quorum]:
        """Return the record of each of `nodes` that answers, after adopting the newest."""
        records = await fetch_quorum_records(self.pool, self.quorum, nodes)
        await self._adopt_peer_quorum(select_newest_quorum(self.quorum, records.values()))
        return records

    async def exchange_with_non_members(self) -> None:
        """Every member may have a record of the same abandoned history."""
        await self.exchange_quorum(self._list_non_members())

    def _list_non_members(self) -> list[NodeConfig]:
        return [node for node in self._deployment.config.cluster.nodes if node not in self.quorum.list_nodes()]

    async def follow_peers(self) -> None:
        """Run until cancelled. The leader sends each change to every node, so this serves a node that missed one."""
        round_count = 0
        while True:
            round_count += 1
            try:
                if self.quorum.is_bootstrapped():
                    await self._exchange_with_one_member()
                elif (names := await self._try_bootstrap()) and round_count % WARNING_ROUND_COUNT == 0:
                    refusal = self.pool.find_refusal(self.quorum.members, "supervisor")
                    reason = f": {refusal}" if refusal else " to start with the same secrets, nodes and quorum_size"
                    logger.warning("waiting for %s%s", names, reason)
            except ExpungeError as error:
                logger.error("cannot store the quorum: %s", error)
            await asyncio.sleep(
                EXCHANGE_INTERVAL_SECONDS if self.quorum.is_bootstrapped() else BOOTSTRAP_INTERVAL_SECONDS
            )

    async def _exchange_with_one_member(self) -> None:
        peers = [node for node in self.quorum.members if node.name != self._deployment.node_name]
        # The members of a replaced incarnation would otherwise hear only each other.
        non_members = self._list_non_members()
        for peer in random.sample(peers, len(peers)):
            if peer in await self.exchange_quorum([peer, *random.sample(non_members, min(len(non_members), 1))]):
                return
        # Every member that this node knows may have been replaced while it was down.
        cluster = self._deployment.config.cluster
        await self.exchange_quorum([*cluster.nodes, *list_seed_nodes(cluster)])

    async def _try_bootstrap(self) -> list[str]:
        """Found the quorum if no node knows one and all its members propose the same. Return those that do not."""
        proposal = self.quorum
        records = await self.exchange_quorum(self._deployment.config.cluster.nodes)
        missing_names = [node.name for node in proposal.members if records.get(node) != proposal]
        if self._deployment.is_restoring:
            # The only disk that survived, and that knows the real members, may be that of any node.
            absent_nodes = set(self._deployment.config.cluster.nodes) - {*records, *proposal.members}
            missing_names += sorted(node.name for node in absent_nodes)
        if not missing_names and not self.quorum.is_bootstrapped():
            await self.adopt_quorum(Quorum(FIRST_QUORUM_GENERATION, proposal.members))
        return missing_names

    async def _write_file(self, quorum: Quorum, is_trusted: bool, resets_etcd_member: bool = False) -> None:
        try:
            if resets_etcd_member:
                await asyncio.to_thread(self._delete_start_counters)
            await asyncio.to_thread(write_quorum_file, self._deployment, quorum, is_trusted)
        except OSError as error:
            raise create_disk_error(error) from error

    def _delete_start_counters(self) -> None:
        """Without them, the etcd member counts as empty, and rejoins instead of using its Raft log."""
        directory = self._deployment.data_directory / str(self._deployment.node_name) / "etcd"
        with suppress(FileNotFoundError):
            (directory / START_COUNTERS_FILE_NAME).unlink()
            sync_path(str(directory))


def select_newest_quorum(quorum: Quorum, records: Collection[Quorum]) -> Quorum:
    """Return the newest of `quorum` and `records`. A record that shares no node with it must succeed it."""
    nodes = set(quorum.list_nodes())
    newest = max([quorum, *(record for record in records if nodes & set(record.list_nodes()))], key=Quorum.get_rank)
    return max([newest, *(record for record in records if _is_successor(record, newest))], key=Quorum.get_rank)


def _is_successor(record: Quorum, quorum: Quorum) -> bool:
    """Any start creates a first incarnation, so two clusters whose operator gave them one id stay apart."""
    if record.incarnation.number > max(quorum.incarnation.number, 1):
        return True
    is_same_incarnation = record.incarnation == quorum.incarnation or not quorum.is_bootstrapped()
    return is_same_incarnation and record.generation > quorum.generation


async def fetch_quorum_records(pool: RpcPool, quorum: Quorum, nodes: Iterable[NodeConfig]) -> dict[NodeConfig, Quorum]:
    """Send `quorum` to the supervisors of `nodes`, and return the record of each that answers."""
    reports = await pool.call_nodes(nodes, "supervisor", ExchangeQuorum(quorum), PEER_TIMEOUT_SECONDS)
    return {node: report.quorum for node, report in reports.items()}


async def fetch_current_quorum(deployment: Deployment) -> Quorum:
    """Return the newest record of any running node, for a command that runs beside them."""
    quorum = deployment.read_quorum()
    async with deployment.create_internal_pool() as pool:
        nodes = {*deployment.config.cluster.nodes, *quorum.members}
        records = await fetch_quorum_records(pool, quorum, nodes)
    return select_newest_quorum(quorum, records.values())
