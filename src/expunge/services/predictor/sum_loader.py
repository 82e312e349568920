"""Loads a fused ensemble as one sum from a reducer, so that the predictor reads no model and no file."""

from collections.abc import Mapping

from expunge.config import NodeConfig
from expunge.errors import UnreadableModelsError
from expunge.formats import Voter
from expunge.models.fused_ensemble import Fusion, SummedEnsemble
from expunge.services.sums.protocol import EncodedStripe, GetSum
from expunge.services.sums.reducer_client import CallLevel, ReducerClient
from expunge.services.sums.stripes import StripeLayout, run_arithmetic


class SumLoader:
    def __init__(self, fusion: Fusion, node_name: str, reducers: ReducerClient) -> None:
        self._fusion = fusion
        self._node_name = node_name
        self._reducers = reducers
        self._layout = StripeLayout(fusion)

    def close(self) -> None:
        pass

    async def load_ensemble(self, shard_voters: Mapping[int, Voter]) -> SummedEnsemble:
        if not (voters := frozenset(shard_voters.values())):
            return SummedEnsemble(self._fusion, self._layout.zeros, 0)

        def create_ensemble(stripes: list[EncodedStripe]) -> SummedEnsemble:
            return SummedEnsemble(self._fusion, self._layout.decode_sum(stripes, voters), len(voters))

        async def ask_reducer(node: NodeConfig, _: object) -> SummedEnsemble | UnreadableModelsError:
            try:
                stripes = await self._reducers.call_reducer(node, GetSum(voters))
            except UnreadableModelsError as error:
                return error  # Several reducers have already agreed on this.
            return await run_arithmetic(self._layout.sum_bytes, create_ensemble, stripes)

        # After its own node, each predictor ranks the reducers differently, which spreads the load of a failed one.
        rankings = {voters: self._reducers.rank_reducers(self._node_name, self._node_name)}
        (result,) = await self._reducers.distribute_items(rankings, ask_reducer, CallLevel.GET_SUM, voters)
        if isinstance(result, UnreadableModelsError):
            raise result
        return result
