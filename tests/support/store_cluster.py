"""Real stores in the test's event loop, on real sockets and files, with a scripted leader."""

import asyncio
import contextlib
import shutil
import socket
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from expunge.cluster.credentials import generate_secrets
from expunge.cluster.ports import reserve_ports
from expunge.config import PORTS_PER_NODE, ClusterConfig, Config, NodeConfig, ProcessSettings, S3Config
from expunge.control.replicas import get_placement_group, rank_nodes
from expunge.data.objects.shard_manifest import CheckpointEntry, Partition, Segment, ShardManifest
from expunge.errors import ForbiddenError, UnavailableError
from expunge.format_versions import MANIFEST_FORMAT
from expunge.formats import ByteRange, LedgerEntry, LedgerHead, ObjectReference
from expunge.protocol import PlacedNode, PollSweep, ShardReferences, SweepView
from expunge.services.ledger.server import run_ledger
from expunge.services.store.options import StoreOptions
from expunge.services.store.server import Store
from expunge.storage.ledger.client import Ledger, decode_ancestors
from expunge.storage.objects.backends import open_object_store
from expunge.storage.objects.interface import ObjectStore
from expunge.transport.rpc import RpcPool
from tests.support.waiting import wait_until_async

FAST_OPTIONS = StoreOptions(
    reserve_bytes=0,
    repair_interval_seconds=0.02,
    scrub_pause_seconds=3600,
    late_upload_seconds=0,
    write_delay_seconds=0,
)


class StoreCluster:
    def __init__(
        self, directory: Path, base_port: int, node_count: int, options: StoreOptions, s3: S3Config | None
    ) -> None:
        self.s3 = s3
        self.nodes = [NodeConfig(f"node-{i}", base_port=base_port + i * PORTS_PER_NODE) for i in range(node_count)]
        self.options = options
        self.view = SweepView(1, 1, 0, [], [], [], self.nodes)
        self.is_leader_up = True
        self.removed_disk_ids: set[str] = set()
        self.draining_names: set[str] = set()
        # By name, the nodes that a store gets in place of those of `view`.
        self.node_views: dict[str, list[NodeConfig]] = {}
        self.last_polls: dict[str, PollSweep] = {}
        self.tasks: dict[int, asyncio.Task[None]] = {}
        self._directory = directory
        self._secrets = generate_secrets()
        self._stop_events: dict[int, asyncio.Event] = {}
        self._frozen_sockets: dict[int, list[socket.socket]] = {}
        self._clients: list[ObjectStore] = []
        self.pool = RpcPool(self._secrets.internal_token, None)
        # A store that starts with an unchanged `start_id` is a restarted process, not a restarted machine.
        self.start_id = "first"
        self.trusts_disk = False

    def get_directory(self, index: int) -> Path:
        return self._directory / self.nodes[index].name

    def get_path(self, index: int, key: str) -> Path:
        return self.get_directory(index) / "objects" / key

    def list_holders(self, key: str) -> set[int]:
        return {index for index in range(len(self.nodes)) if self.get_path(index, key).exists()}

    def rank_indexes(self, key: str) -> list[int]:
        names = [node.name for node in self.nodes]
        return [names.index(name) for name in rank_nodes(get_placement_group(key), names)]

    def open_objects(self, index: int = 0) -> ObjectStore:
        self._clients.append(open_object_store(self.create_settings(index), self.pool))
        return self._clients[-1]

    def open_ledger(self, *indexes: int) -> Ledger:
        """Return a client of the nodes `indexes`, or of all ledger nodes."""
        return Ledger(self.pool, [self.nodes[index] for index in indexes] or self.nodes[:3])

    async def start_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self._close_frozen_sockets(index)
            self.last_polls.pop(self.nodes[index].name, None)
            self._stop_events[index] = asyncio.Event()
            self.tasks[index] = asyncio.create_task(self._run_store(index))
        await wait_until_async(lambda: all(self.tasks[index].done() or self._is_listening(index) for index in indexes))

    async def stop_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self._stop_events.pop(index).set()
        await asyncio.gather(*[self.tasks.pop(index) for index in indexes])

    async def freeze_node(self, index: int) -> None:
        """Replace the store with sockets that complete connections and never answer."""
        await self.stop_nodes(index)
        node = self.nodes[index]
        self._frozen_sockets[index] = [
            socket.create_server((node.host, node.get_port(service))) for service in ("store", "ledger")
        ]

    async def wipe_nodes(self, *indexes: int) -> None:
        await self.stop_nodes(*indexes)
        for index in indexes:
            shutil.rmtree(self.get_directory(index))

    def publish_view(self, **changes: object) -> None:
        self.view = msgspec.structs.replace(self.view, **{"round": self.view.round + 1} | changes)

    def has_confirmed(self, index: int) -> bool:
        poll = self.last_polls[self.nodes[index].name]
        return (poll.swept_term, poll.swept_round) == (self.view.leader_term, self.view.round)

    async def sweep(self, **changes: object) -> None:
        """Publish a view, and wait until every running store has confirmed it."""
        self.publish_view(**changes)
        await wait_until_async(lambda: all(self.has_confirmed(index) for index in self.tasks))

    async def close(self) -> None:
        for client in self._clients:
            await client.close()
        await self.pool.close()
        for index in list(self._frozen_sockets):
            self._close_frozen_sockets(index)
        await self.stop_nodes(*self.tasks)

    def _close_frozen_sockets(self, index: int) -> None:
        for frozen_socket in self._frozen_sockets.pop(index, []):
            frozen_socket.close()

    def _is_listening(self, index: int) -> bool:
        """Return whether the store has polled the leader and, on a ledger node, the ledger accepts connections."""
        node = self.nodes[index]
        with socket.socket() as probe:
            has_ledger = index >= 3 or probe.connect_ex((node.host, node.get_port("ledger"))) == 0
        return has_ledger and node.name in self.last_polls

    def create_settings(self, index: int) -> ProcessSettings:
        return ProcessSettings(
            role="store",
            node=self.nodes[index],
            node_directory=str(self.get_directory(index)),
            config=Config(cluster=ClusterConfig(nodes=tuple(self.nodes), s3=self.s3, quorum_size=3)),
            secrets=self._secrets,
            start_id=self.start_id,
            trusts_disk=self.trusts_disk,
            bucket_prefix="cluster",
            is_local_cluster=self.s3 is not None,  # No supervisor runs, so none could confirm the bucket.
        )

    async def _run_store(self, index: int) -> None:
        stop, pool = self._stop_events[index], RpcPool(self._secrets.internal_token, None)
        settings = self.create_settings(index)
        ledger = asyncio.create_task(run_ledger(settings, stop) if index < 3 else stop.wait())
        ledger.add_done_callback(lambda _: stop.set())
        try:
            await Store(settings, pool, self._poll_leader, self.options).run(stop)
        finally:
            stop.set()
            await pool.close()
            try:
                await ledger
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None

    async def _poll_leader(self, request: PollSweep) -> SweepView:
        self.last_polls[request.node.name] = request
        await asyncio.sleep(0.01)
        if not self.is_leader_up:
            raise UnavailableError("no leader")
        if request.disk_id in self.removed_disk_ids:
            raise ForbiddenError("removed")
        nodes = [PlacedNode(*astuple(node)) for node in self.node_views.get(request.node.name, self.view.nodes)]
        return msgspec.structs.replace(self.view, nodes=nodes, is_draining=request.node.name in self.draining_names)


@contextlib.asynccontextmanager
async def run_store_cluster(
    directory: Path, node_count: int = 3, options: StoreOptions = FAST_OPTIONS, s3: S3Config | None = None
) -> AsyncIterator[StoreCluster]:
    with contextlib.ExitStack() as reservations:
        cluster = StoreCluster(directory, reserve_ports(node_count, reservations), node_count, options, s3)
        try:
            await cluster.start_nodes(*range(node_count))
            await cluster.sweep()
            for index in range(min(node_count, 3)):
                await cluster.open_ledger(index).read_watermark()  # Waits until the node has caught up.
            yield cluster
        finally:
            await cluster.close()


async def put_shard(
    objects: ObjectStore,
    attempt_id: int,
    segments: Sequence[ObjectReference],
    checkpoints: Sequence[ObjectReference] = (),
    model: ObjectReference | None = None,
) -> ShardReferences:
    """Write a manifest of shard 0 that lists `segments` and `checkpoints`."""
    manifest = ShardManifest(
        MANIFEST_FORMAT.version,
        0,
        0,
        [],
        [CheckpointEntry(b"", checkpoint, True) for checkpoint in checkpoints],
        [Partition(Segment(segment, ByteRange(0, 0, b""), 1, [index], [0])) for index, segment in enumerate(segments)],
    )
    return ShardReferences(
        0, await objects.put(f"shard-0/{attempt_id}-manifest", msgspec.msgpack.encode(manifest)), model
    )


async def read_entries(ledger: Ledger, after_sequence: int, head: LedgerHead) -> list[LedgerEntry]:
    """Return the entries that follow `after_sequence`, through `head`, in ascending order."""
    entries: list[LedgerEntry] = []
    while head.sequence > after_sequence:
        entries += decode_ancestors(await ledger.read_ancestors(after_sequence, head), head)
        head = entries[-1].parent_head
    return entries[::-1]
