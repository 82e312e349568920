"""Tells the reducers of each finished model, so that its owner reads it before a sum needs it.

A whole sum waits for every node, and the reads of a starved one took up to 0.8 s (journal/decisions/wave-tail.md).
Nothing depends on a prefetch, so a failed one is not repeated.
"""

import asyncio

from expunge.config import NodeConfig
from expunge.formats import ModelReference, Voter
from expunge.services.sums.protocol import PrefetchModel
from expunge.transport.peer_table import get_address
from expunge.transport.quorum import discard_peer_error
from expunge.transport.rpc import RpcPool

PREFETCH_TIMEOUT_SECONDS = 2
# The transfers of a larger model take much longer than its read.
MAX_PREFETCHED_BYTES = 4 * 1024**2


class ModelPrefetcher:
    def __init__(self, pool: RpcPool, node: NodeConfig) -> None:
        """It calls only the reducer of `node`, whose connections to the others are open."""
        self._pool = pool
        self._node = node
        self._calls: set[asyncio.Task[None]] = set()

    def start_prefetch(self, model: ModelReference) -> None:
        """Only the model of a fused ensemble has a checksum."""
        if model.checksum is not None and model.reference.size <= MAX_PREFETCHED_BYTES:
            request = PrefetchModel(Voter(model.reference, model.checksum))
            call = asyncio.create_task(
                self._pool.call(*get_address(self._node, "reducer"), request, PREFETCH_TIMEOUT_SECONDS)
            )
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)
            call.add_done_callback(discard_peer_error)
