"""What the clients of all object stores share: this node's copies, recomputable objects, and calls to the stores."""

import asyncio
import contextlib
import os
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, get_layout, get_placement_group
from expunge.data.objects.checksums import matches_digest
from expunge.errors import AttemptClosedError, NotFoundError, ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference, is_model_key
from expunge.protocol import Request
from expunge.storage.objects.files import (
    INLINE_READ_BYTES,
    CorruptCopyError,
    get_object_path,
    get_objects_directory,
    map_file,
    read_cached_range,
    read_file_range,
)
from expunge.storage.objects.interface import Buffer, compute_digest
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import (
    CacheObject,
    ModelSweptError,
    ObjectRange,
    ReportCorruptCopy,
    create_write_request,
    get_whole_range,
)
from expunge.transport.peer_table import PeerState
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import RpcPool

Result = TypeVar("Result")

_THREAD_COUNT = 8
# Hashing less than this takes less time than a transfer to a thread.
_INLINE_HASH_BYTES = 1536 * 1024
_TIMEOUT_SECONDS = 15
# An object with one copy is recomputable, so its reader does not wait long.
_SINGLE_COPY_TIMEOUT_SECONDS = 1
_READ_HEDGE_SECONDS = 0.05
# A read is not hedged before this multiple of the recent reads' duration. A hedge cannot help if all are slow.
_HEDGE_TO_READ_TIME_RATIO = 4
_READ_TIME_SMOOTHING = 0.1
# A store takes as long for the call itself as for sending this much.
_READ_OVERHEAD_BYTES = 128 * 1024
# How long `map` waits for this node's store. While that is avoided, it waits _READ_HEDGE_SECONDS.
_CACHE_HEDGE_SECONDS = 1
# Hedge delays and timeouts grow with the size of the transfer at these rates.
EXPECTED_BYTES_PER_SECOND = 50e6
_MIN_BYTES_PER_SECOND = 4e6


class ObjectLostError(ObjectUnavailableError):
    """Every member answered that it has no valid copy."""


class ObjectClient(ABC):
    """Implements ObjectStore for the processes of `node`. A subclass decides where durable objects are."""

    def __init__(self, pool: RpcPool, node: NodeConfig, node_directory: str, nodes: Sequence[NodeConfig]) -> None:
        # If true, the search for a model ends at the first store that has swept it, and so waits for no slow one.
        self.trusts_sweeps = False
        self._pool = pool
        self._node = node
        self._directory = get_objects_directory(node_directory)
        self._nodes, self._layout = {node.name: node}, get_layout([node])
        self._reading_bytes = 0
        self._mean_read_seconds = 0.0
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, thread_name_prefix="object-client")
        self.set_nodes(nodes)

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        if nodes:
            self._nodes, self._layout = {node.name: node for node in nodes}, get_layout(nodes)

    async def put(self, key: str, data: Buffer, *, is_durable: bool = True) -> ObjectReference:
        get_object_path(self._directory, key)  # Validates the key.
        view = memoryview(data).cast("B")
        reference = ObjectReference(
            key, len(view), await self._hash_bytes(compute_digest, view), "" if is_durable else self._node.name
        )
        if is_durable:
            await self._write_durable(reference, view)
        else:
            await self._call(self._node, create_write_request([(reference, view)], IoClass.BACKGROUND), reference.size)
        return reference

    async def put_on_node(self, node_name: str, key: str, data: Buffer) -> None:
        node, view = self._nodes.get(node_name), memoryview(data).cast("B")
        if node is None or self._has_failed(node):
            raise UnavailableError(f"{key}: {node_name=} is no member, or has just failed")
        reference = ObjectReference(key, len(view), await self._hash_bytes(compute_digest, view), node_name)
        await self._call(node, create_write_request([(reference, view)], IoClass.INGEST), reference.size)

    async def get(self, reference: ObjectReference) -> memoryview | bytes:
        return await self._read(get_whole_range(reference), reference.node)

    async def get_range(self, reference: ObjectReference, offset: int, size: int, digest: bytes) -> memoryview | bytes:
        return await self._read(ObjectRange(reference.key, offset, size, digest), reference.node)

    async def map(self, reference: ObjectReference) -> memoryview:
        """Unlike `get`, this touches no file on the event loop, so a stalled disk cannot stall a predictor."""
        # A cached file is shared by the node's predictors. A private copy does not need its store or its disk.
        readers = [self._cache_and_map, self._read_private_copy]
        is_store_down = self._pool.peers.is_avoided(self._node, "store")
        hedge_seconds = _READ_HEDGE_SECONDS if is_store_down else _CACHE_HEDGE_SECONDS
        try:
            copies = await gather_quorum(
                lambda read_object: read_object(reference),
                readers,
                required_count=1,
                initial_count=1,
                hedge_seconds=hedge_seconds + reference.size / EXPECTED_BYTES_PER_SECOND,
            )
        except QuorumError as quorum_error:
            raise quorum_error.errors[-1] from None
        return copies[0]

    async def _read_private_copy(self, reference: ObjectReference) -> memoryview:
        data = await self._read_remote_copy(get_whole_range(reference), reference.node)
        self._pool.peers.report_degraded(self._node, "store")
        return memoryview(data).toreadonly()

    async def _map_local_file(self, reference: ObjectReference) -> memoryview | None:
        try:
            return await self._run_in_thread(map_file, self._directory, reference)
        except OSError as error:
            raise ObjectUnavailableError(f"{reference.key}: cannot map the local copy: {error.strerror}") from error

    async def _cache_and_map(self, reference: ObjectReference) -> memoryview:
        if (data := await self._map_local_file(reference)) is not None:
            return data
        try:
            await self._call(self._node, CacheObject(reference), reference.size)
        except AttemptClosedError as error:
            raise ObjectUnavailableError(str(error)) from error
        data = await self._map_local_file(reference)
        if data is None:
            raise ObjectUnavailableError(f"{reference.key}: the cached copy was removed before it was mapped")
        return data

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    @abstractmethod
    async def _write_durable(self, reference: ObjectReference, data: memoryview) -> None:
        """Return once the object survives the loss of one machine."""

    @abstractmethod
    async def _read_durable(self, object_range: ObjectRange) -> memoryview:
        """Return verified bytes of a durable object of which this node has no valid copy."""

    async def _read(self, object_range: ObjectRange, only_node_name: str) -> memoryview | bytes:
        is_small = object_range.size <= INLINE_READ_BYTES
        if is_small and (cached_data := read_cached_range(self._directory, object_range)) is not None:
            return cached_data
        try:
            if self._has_file(object_range.key):
                data = await self._run_in_thread(read_file_range, self._directory, object_range)
                if data is not None:
                    return data
        except CorruptCopyError:
            await self._report_corrupt_copy(object_range.key)
        return await self._read_remote_copy(object_range, only_node_name)

    async def _report_corrupt_copy(self, key: str, timeout_seconds: float = _READ_HEDGE_SECONDS) -> None:
        """If this report is lost, the scrub, a listing or another read finds the copy later."""
        with contextlib.suppress(UnavailableError):
            await self._call(self._node, ReportCorruptCopy(key), 0, timeout_seconds)

    async def _read_remote_copy(self, object_range: ObjectRange, only_node_name: str) -> memoryview:
        if only_node_name:
            return await self._read_from_peers(object_range, only_node_name)
        return await self._read_durable(object_range)

    async def _read_from_peers(self, object_range: ObjectRange, only_node_name: str) -> memoryview:
        key, size = object_range.key, object_range.size
        nodes, timeout_seconds = self._order_sources(key), _TIMEOUT_SECONDS
        if only_node_name:
            nodes = [node for node in nodes if node.name == only_node_name and not self._has_failed(node)]
            timeout_seconds = _SINGLE_COPY_TIMEOUT_SECONDS
        elif not is_model_key(key):  # This node's store may have a model in memory.
            nodes = [node for node in nodes if node.name != self._node.name]
        # Concurrent reads share a link and a store. Hedging each as if it were alone would multiply an overload.
        self._reading_bytes += size + _READ_OVERHEAD_BYTES
        hedge_seconds = _READ_HEDGE_SECONDS + self._reading_bytes / EXPECTED_BYTES_PER_SECOND
        hedge_seconds = max(hedge_seconds, _HEDGE_TO_READ_TIME_RATIO * self._mean_read_seconds)

        async def read_node(node: NodeConfig) -> memoryview | None:
            call_time = time.monotonic()
            try:
                data = await self._call(node, object_range, size, timeout_seconds)
            except ModelSweptError:
                if self.trusts_sweeps:
                    return None
                raise
            finally:
                if time.monotonic() - call_time >= hedge_seconds:
                    self._pool.peers.report_degraded(node, "store")
            self._mean_read_seconds += _READ_TIME_SMOOTHING * (time.monotonic() - call_time - self._mean_read_seconds)
            if not await self._hash_bytes(matches_digest, data, object_range.digest):
                raise UnavailableError(f"the bytes from {node.name} changed in transit")
            return data

        try:
            copies = await gather_quorum(
                read_node, nodes, required_count=1, initial_count=1, hedge_seconds=hedge_seconds
            )
        except QuorumError as quorum_error:
            if not only_node_name and all(isinstance(error, NotFoundError) for error in quorum_error.errors):
                raise ObjectLostError(f"{key}: no node has a valid copy") from None
            raise ObjectUnavailableError(f"{key}: no reachable node has a valid copy; {quorum_error}") from None
        finally:
            self._reading_bytes -= size + _READ_OVERHEAD_BYTES
        if copies[0] is None:
            raise ObjectUnavailableError(f"{key}: the model has been swept")
        return copies[0]

    async def _call(
        self, node: NodeConfig, request: Request[Result], size: int, timeout_seconds: float = _TIMEOUT_SECONDS
    ) -> Result:
        timeout_seconds += size / _MIN_BYTES_PER_SECOND
        return await self._pool.call(node.host, node.get_port("store"), request, timeout_seconds)

    def _has_file(self, key: str) -> bool:
        """This runs on the event loop, because a transfer to a thread costs far more than the lookup."""
        return os.path.exists(get_object_path(self._directory, key))

    def _has_failed(self, node: NodeConfig) -> bool:
        return self._pool.peers.get_state(node, "store") is PeerState.FAILED

    def _rank_nodes(self, key: str) -> list[NodeConfig]:
        return [self._nodes[name] for name in self._layout.rank_nodes(get_placement_group(key))]

    def _order_sources(self, key: str) -> list[NodeConfig]:
        """Return the owners, healthy ones first, and then the other nodes. Failed nodes come last."""
        nodes = self._prefer_own_node(self._rank_nodes(key))
        owners = self._pool.peers.sort_nodes(nodes[:REPLICA_COUNT], "store")
        return sorted(owners + nodes[REPLICA_COUNT:], key=self._has_failed)

    def _prefer_own_node(self, ranked_nodes: list[NodeConfig]) -> list[NodeConfig]:
        """Return `ranked_nodes` with this node first, if it is one of the owners."""
        owners = sorted(ranked_nodes[:REPLICA_COUNT], key=lambda node: node.name != self._node.name)
        return owners + ranked_nodes[REPLICA_COUNT:]

    async def _hash_bytes(self, function: Callable[..., Result], data: memoryview, *arguments: object) -> Result:
        if len(data) < _INLINE_HASH_BYTES:
            return function(data, *arguments)
        # The threads of `_executor` may all be waiting for a stalled disk.
        return await asyncio.to_thread(function, data, *arguments)

    async def _run_in_thread(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
