"""The leader, the grantors, the ledger and the stores as a worker reaches them: through the relay of any node."""

import asyncio
import contextlib
import secrets
import time
from collections import deque
from collections.abc import Callable, Collection, Sequence

from expunge.config import NodeConfig
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.control.replicas import get_layout, get_placement_group
from expunge.data.objects.checksums import matches_digest
from expunge.errors import DiskFullError, ExpungeError, ObjectUnavailableError, UnauthorizedError, UnavailableError
from expunge.formats import ByteRange, LedgerHead, ObjectReference
from expunge.protocol import Reply, Request
from expunge.services.grantor.client import ROUND_TIMEOUT_SECONDS
from expunge.services.leader_client import RETRY_DELAY_SECONDS
from expunge.services.node_ledger import ReadCachedAncestors
from expunge.services.worker.protocol import GetObjectRange, PutObject, ReadServingKeys, RelayRound
from expunge.storage.ledger.protocol import LedgerItem, SelectedEntries, SelectTombstones
from expunge.storage.objects.interface import Buffer, compute_digest
from expunge.transport.peer_table import PeerState
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import RpcPool

MAX_RELAY_COUNT = 3
# Above the duration of a long poll, and far enough below the leader's timeouts that a frozen relay costs no job.
LEADER_HEDGE_SECONDS = 1
SERVING_HEDGE_SECONDS = 0.2
OBJECT_HEDGE_SECONDS = 2
CALL_TIMEOUT_SECONDS = 60
# A transfer extends its hedge delay and its timeout at this rate. Many slots share a worker's network interface.
MIN_BYTES_PER_SECOND = 2e6


class RelayClient:
    def __init__(self, pool: RpcPool, nodes: Sequence[NodeConfig]) -> None:
        self.pool = pool
        self._nodes = {node.name: node for node in nodes}
        # Spreads the processes over the nodes.
        self._default_group = secrets.token_hex(8)
        self._last_answering_node: NodeConfig | None = None
        self._call_count = 0

    def list_nodes(self) -> list[NodeConfig]:
        return list(self._nodes.values())

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        self._nodes = {node.name: node for node in nodes} or self._nodes

    async def call(
        self,
        request: Request[Reply],
        hedge_seconds: float = OBJECT_HEDGE_SECONDS,
        timeout_seconds: float = CALL_TIMEOUT_SECONDS,
        group: str = "",
    ) -> Reply:
        """Return the first relay's answer. The owners of the objects of `group` are asked first.

        Raises UnauthorizedError once a majority of the asked relays has refused the token. Any other may be down.
        """
        nodes = self._select_relays(group or self._default_group)
        refusing_nodes = []

        async def call_relay(node: NodeConfig) -> Reply | ExpungeError:
            try:
                reply = await self.pool.call(node.host, node.get_port("store"), request, timeout_seconds)
            except (ObjectUnavailableError, DiskFullError) as error:
                return error  # The relay has already tried the other nodes.
            except UnauthorizedError:
                refusing_nodes.append(node)
                if 2 * len(refusing_nodes) > len(nodes):
                    return UnauthorizedError("worker_token was retired, or the cluster was replaced")
                raise
            except UnavailableError:
                raise
            except ExpungeError as error:
                return error
            self._last_answering_node = node
            for earlier_node in nodes[: nodes.index(node)]:  # It was called first, and has not answered.
                self.pool.peers.report_degraded(earlier_node, "store")
            return reply

        result, *_ = await gather_quorum(
            call_relay, nodes, required_count=1, initial_count=1, hedge_seconds=hedge_seconds
        )
        if isinstance(result, ExpungeError):
            raise result
        return result

    def _select_relays(self, group: str) -> list[NodeConfig]:
        """A relay that forwards an error, such as the lack of a leader, counts as failed although it works.

        So the failed relays are rotated, and the one that last answered is the first of them.
        """
        peers, names = self.pool.peers, get_layout(self._nodes.values()).rank_nodes(group)
        nodes = peers.sort_nodes([self._nodes[name] for name in names], "store")
        failed_nodes = deque(node for node in nodes if peers.get_state(node, "store") is PeerState.FAILED)
        self._call_count += 1
        failed_nodes.rotate(self._call_count)
        nodes = [node for node in nodes if node not in failed_nodes]
        return [*nodes, *sorted(failed_nodes, key=lambda node: node != self._last_answering_node)][:MAX_RELAY_COUNT]


class RelayedLeader:
    """Implements `LeaderCaller`."""

    def __init__(self, relay: RelayClient) -> None:
        self._relay = relay

    async def call(self, request: Request[Reply], timeout_seconds: float = 10) -> Reply:
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                return await self._relay.call(request, LEADER_HEDGE_SECONDS, timeout_seconds)
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_SECONDS)
                if time.monotonic() >= deadline:
                    raise


class RelayedLedger:
    """Implements `EntryReader`."""

    def __init__(self, relay: RelayClient) -> None:
        self._relay = relay

    async def read_ancestors(self, after_sequence: int, head: LedgerHead) -> list[LedgerItem]:
        return await self._relay.call(ReadCachedAncestors(after_sequence, head))

    async def select_tombstones(self, request: SelectTombstones) -> SelectedEntries:
        return await self._relay.call(request)


class RelayedGrantors:
    """Implements `GrantorCaller`. The relay calls every grantor, whatever `node_names` says."""

    def __init__(self, relay: RelayClient, stop_predictor: Callable[[], None]) -> None:
        """`stop_predictor` is called if another cluster answers, whose version numbers name other models."""
        self._relay = relay
        self._stop_predictor = stop_predictor
        self._cluster_id = b""

    def start_calls(
        self, request: RenewLease, handle_reply: Callable[[LeaseReply], None], node_names: Collection[str] | None
    ) -> list[asyncio.Task[None]]:
        async def call_relay() -> None:
            with contextlib.suppress(ExpungeError):
                for reply in await self._relay.call(RelayRound(request), SERVING_HEDGE_SECONDS, ROUND_TIMEOUT_SECONDS):
                    self._cluster_id = self._cluster_id or reply.cluster_id
                    if reply.cluster_id == self._cluster_id:
                        handle_reply(reply)
                    else:
                        self._stop_predictor()

        return [asyncio.create_task(call_relay())]


class RelayedMetadata:
    """Implements `MetadataReader`."""

    def __init__(self, relay: RelayClient) -> None:
        self._relay = relay

    async def read(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._relay.call(ReadServingKeys(list(keys)), SERVING_HEDGE_SECONDS)


class RelayedObjectStore:
    """Implements `ObjectStore` without a file. An object that is not durable lies on the node of its relay."""

    def __init__(self, relay: RelayClient) -> None:
        self._relay = relay

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        self._relay.set_nodes(nodes)

    async def put(self, key: str, data: Buffer, *, is_durable: bool = True) -> ObjectReference:
        view = memoryview(data).cast("B")
        reference = ObjectReference(key, len(view), await asyncio.to_thread(compute_digest, view))
        return await self._transfer_object(PutObject(reference, is_durable, view), key, len(view))

    async def put_on_node(self, node_name: str, key: str, data: Buffer) -> None:
        raise UnavailableError(f"a worker cannot choose the node of an object: {key=}")

    async def get(self, reference: ObjectReference) -> memoryview:
        return await self._read_available_object(GetObjectRange(reference, None))

    async def get_range(self, reference: ObjectReference, offset: int, size: int, digest: bytes) -> memoryview:
        return await self._read_available_object(GetObjectRange(reference, ByteRange(offset, size, digest)))

    async def map(self, reference: ObjectReference) -> memoryview:
        """A failure of this worker's link raises no ObjectUnavailableError, which would report the model as lost."""
        return (await self._read_object(GetObjectRange(reference, None))).toreadonly()

    async def close(self) -> None:
        pass

    async def _read_available_object(self, request: GetObjectRange) -> memoryview:
        try:
            return await self._read_object(request)
        except QuorumError as error:
            raise ObjectUnavailableError(f"{request.reference.key}: {error}") from None

    async def _read_object(self, request: GetObjectRange) -> memoryview:
        """Raises QuorumError if no relay answers."""
        key, expected = request.reference.key, request.byte_range or request.reference
        data = await self._transfer_object(request, key, expected.size)
        if not await asyncio.to_thread(matches_digest, data, expected.digest):
            raise ObjectUnavailableError(f"the bytes of {key} changed in transit")
        return data

    async def _transfer_object(self, request: Request[Reply], key: str, size: int) -> Reply:
        seconds = size / MIN_BYTES_PER_SECOND
        return await self._relay.call(
            request, OBJECT_HEDGE_SECONDS + seconds, CALL_TIMEOUT_SECONDS + seconds, get_placement_group(key)
        )
