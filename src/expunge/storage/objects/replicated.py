"""The client of the `replicated` object store, whose copies lie on the nodes' own disks.

A durable object has REPLICA_COUNT owners and is confirmed by a majority of that number, in different zones. If an owner
fails, the next node in rank takes its copy; the stores later move copies to their owners.

A write of the class MODEL goes to only that majority, which confirms it from memory. If the model is still in use
after the stores' write delay, they write it, and repair adds the third copy.
"""

import asyncio
import contextlib
import functools
import time
from collections.abc import Mapping, Sequence
from typing import Any

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, compute_quorum_size, get_placement_group
from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.errors import AttemptClosedError, DiskFullError, NotFoundError, UnavailableError
from expunge.formats import ObjectReference
from expunge.storage.objects.client import EXPECTED_BYTES_PER_SECOND, ObjectClient
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import ObjectGroup, ObjectRange, WriteObjects, create_write_request
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import RpcPool

# The I/O scheduler makes the last three classes wait, and a further copy would only add to the load on the disks.
_HEDGE_SECONDS = {IoClass.INGEST: 0.5, IoClass.MODEL: 0.25, IoClass.REPAIR: 5, IoClass.PURGE: 5, IoClass.BACKGROUND: 5}
# Larger writes of records are those of an import, which saturates every disk. Hedging them early would add copies.
_MAX_URGENT_BYTES = 1024**2
# Third copies continue after `put` returns. Beyond this total they are left to repair.
_MAX_BACKGROUND_BYTES = 256 * 1024**2


class ReplicatedObjectStore(ObjectClient):
    def __init__(self, pool: RpcPool, node: NodeConfig, node_directory: str, nodes: Sequence[NodeConfig]) -> None:
        super().__init__(pool, node, node_directory, nodes)
        self._background_bytes: dict[asyncio.Task[Any], int] = {}

    async def close(self) -> None:
        tasks = list(self._background_bytes)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await super().close()

    async def put_group(
        self, objects: ObjectGroup, io_class: IoClass = IoClass.INGEST, patches: Mapping[str, ObjectPatch] | None = None
    ) -> None:
        """Store durable objects of one group in order, with one call to each owner.

        An owner that cannot apply `patches`, which are by key, gets the objects themselves.
        """
        references = [reference for reference, _ in objects]
        size = sum(reference.size for reference in references)
        get_request = functools.cache(lambda: create_write_request(objects, io_class))

        async def send_request(node: NodeConfig, request: WriteObjects) -> None:
            if (node_name := await self._call(node, request, size)) != node.name:
                raise UnavailableError(f"{node_name} runs at the address of {node.name}")

        async def write_copy(node: NodeConfig) -> None:
            if patches:
                with contextlib.suppress(NotFoundError):
                    await send_request(node, create_write_request(objects, io_class, patches))
                    return
            start_time = time.monotonic()
            await send_request(node, get_request())
            if io_class is IoClass.MODEL and time.monotonic() - start_time > hedge_seconds:
                self._pool.peers.report_degraded(node, "store")  # No disk was involved, so its link is slow.

        key = references[0].key
        layout, failed_nodes = self._layout, list(filter(self._has_failed, self._rank_nodes(key)))
        live_names = self._nodes.keys() - {node.name for node in failed_nodes} if failed_nodes else None
        nodes = [self._nodes[name] for name in layout.rank_nodes(get_placement_group(key), live_names)]
        healthy_count = len({layout.get_write_domain(node.name) for node in nodes})
        required_count, written_domains = compute_quorum_size(len(self._nodes)), set[str]()
        initial_count = max(required_count, min(healthy_count, REPLICA_COUNT))
        is_bulk = io_class is IoClass.INGEST and size > _MAX_URGENT_BYTES
        hedge_seconds = _HEDGE_SECONDS[IoClass.BACKGROUND if is_bulk else io_class] + size / EXPECTED_BYTES_PER_SECOND
        if io_class is IoClass.MODEL:
            owners = self._prefer_own_node(nodes)[:REPLICA_COUNT]
            nodes, initial_count = self._pool.peers.sort_nodes(owners, "store") + nodes[REPLICA_COUNT:], required_count

        async def write_counted_copy(node: NodeConfig) -> None:
            """Two copies in one zone would be lost together, so only the first counts towards the quorum."""
            if (domain := layout.get_write_domain(node.name)) not in written_domains:
                await write_copy(node)
            if domain in written_domains:
                raise UnavailableError(f"the zone of {node.name} already has a copy")
            written_domains.add(domain)

        def detach_write(task: asyncio.Task[Any]) -> None:
            if sum(self._background_bytes.values()) + size > _MAX_BACKGROUND_BYTES:
                task.cancel()
            self._background_bytes[task] = size
            task.add_done_callback(self._background_bytes.pop)

        try:
            await gather_quorum(
                write_counted_copy,
                nodes + failed_nodes,
                required_count=required_count,
                initial_count=initial_count,
                hedge_seconds=hedge_seconds,
                detach_task=detach_write,
            )
        except QuorumError as quorum_error:
            for error_type in (AttemptClosedError, DiskFullError):
                if any(isinstance(error, error_type) for error in quorum_error.errors):
                    raise error_type(f"{key}: {quorum_error}") from None
            raise UnavailableError(f"{key}: {quorum_error}") from None

    async def _write_durable(self, reference: ObjectReference, data: memoryview) -> None:
        await self.put_group([(reference, data)])

    async def _read_durable(self, object_range: ObjectRange) -> memoryview:
        return await self._read_from_peers(object_range, only_node_name="")
