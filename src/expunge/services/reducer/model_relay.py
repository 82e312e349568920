"""Passes the pieces of a changed model from its owner to every node, through trees of reducers.

A request for a piece goes to the parent, then to the grandparent, and then to the model's owners. A hedge costs only
the piece's bytes, so it comes far sooner than the replacement of a stripe. It marks no peer as slow, because that would
move the peer's partial sum (journal/decisions/changed-models-through-trees.md).

P8: a piece is never written to a disk, and leaves the memory within seconds of its last request.
"""

import sys

from msgspec.structs import replace

from expunge.control.replicas import REPLICA_COUNT, get_placement_group
from expunge.errors import ObjectUnavailableError, UnreadableModelsError
from expunge.formats import Voter
from expunge.models.weights import Buffer
from expunge.services.model_reads import ModelReader
from expunge.services.sums.model_pieces import get_piece_range, list_ancestors
from expunge.services.sums.protocol import GetModelPiece
from expunge.services.sums.reducer_client import ReducerClient
from expunge.services.sums.result_cache import ByteLimit, ResultCache
from expunge.transport.quorum import gather_quorum

MAX_CACHED_BYTES = 64 * 1024**2
MAX_FETCH_COUNT = 256
RETENTION_SECONDS = 3.0
# For each level above the caller, so that the child of a slow node hedges before its descendants do.
HEDGE_SECONDS = 0.02
MIN_LINK_BYTES_PER_SECOND = 25e6
MAX_ANCESTOR_COUNT = 2


class ModelRelay:
    def __init__(self, node_name: str, models: ModelReader[Buffer], reducers: ReducerClient) -> None:
        self._node_name = node_name
        self._models = models
        self._reducers = reducers
        self._pieces: ResultCache[tuple[Voter, int], memoryview] = ResultCache(
            sys.maxsize, MAX_FETCH_COUNT, ByteLimit(MAX_CACHED_BYTES, len)
        )

    def close(self) -> None:
        self._pieces.close()

    def drop_idle_pieces(self) -> None:
        for key in self._pieces.list_idle_keys(RETENTION_SECONDS):
            self._pieces.drop_result(key)

    async def get_piece(self, request: GetModelPiece) -> memoryview:
        """Raise UnreadableModelsError if the first owner that answers cannot read the model."""
        reference = request.voter.reference
        owner_names = self._reducers.rank_reducers(get_placement_group(reference.key), reference.node)[:REPLICA_COUNT]
        if request.is_source or owner_names[0] == self._node_name:
            return await self._read_piece(request)
        key = request.voter, request.index
        return await self._pieces.get_result(key, lambda: self._fetch_piece(request, list(owner_names)))

    async def _read_piece(self, request: GetModelPiece) -> memoryview:
        try:
            model = await self._models.get_model(request.voter)
        except ObjectUnavailableError:
            raise UnreadableModelsError.from_keys([request.voter.reference.key]) from None
        return memoryview(model)[get_piece_range(request.voter.reference, request.index)]

    async def _fetch_piece(self, request: GetModelPiece, owner_names: list[str]) -> memoryview:
        nodes, peers = self._reducers.nodes, self._reducers.pool.peers
        names = list(nodes)
        ancestors = []
        if self._node_name in nodes:
            ancestors = list_ancestors(request.voter.reference, request.index, names.index(self._node_name), len(names))
        relays = [node for index in ancestors if not peers.is_avoided(node := nodes[names[index]], "reducer")]
        owners = peers.sort_nodes((nodes[name] for name in owner_names), "reducer")
        calls = [(node, request) for node in relays[:MAX_ANCESTOR_COUNT]]
        calls += [(node, replace(request, is_source=True)) for node in owners]

        async def call_reducer(index: int) -> memoryview | UnreadableModelsError:
            node, peer_request = calls[index]
            try:
                if node.name == self._node_name:
                    return await self._read_piece(peer_request)
                return await self._reducers.call_reducer(node, peer_request)
            except UnreadableModelsError as error:
                return error  # If every node now asked the owners, each would repeat the read that has failed.

        hedge_seconds = (len(relays) + 1) * (HEDGE_SECONDS + request.transfer_bytes / MIN_LINK_BYTES_PER_SECOND)
        results = await gather_quorum(
            call_reducer, range(len(calls)), required_count=1, initial_count=1, hedge_seconds=hedge_seconds
        )
        if isinstance(results[0], UnreadableModelsError):
            raise results[0]
        return results[0]
