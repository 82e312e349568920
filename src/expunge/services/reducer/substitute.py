"""Keeps a reducer from reading all the models of an owner that can still sum them.

A cold sum reads hundreds of models. If every late call or lost model started one on two substitutes, a busy cluster
would do three times the work, and become later still. So a substitute first asks the owner, for about as long as the
cold sum would take. Of models that the owner cannot read, it tries only those.
"""

import asyncio

from expunge.config import NodeConfig
from expunge.errors import ExpungeError, UnreadableModelsError
from expunge.models.weights import Buffer
from expunge.services.model_reads import ModelReader
from expunge.services.reducer.partial_sums import PartialSums
from expunge.services.sums.protocol import StripeId, SumModels
from expunge.services.sums.reducer_client import MIN_SUMMED_BYTES_PER_SECOND, ReducerClient
from expunge.services.sums.stripes import CODEC_COST_RATIO, Stripe, StripeLayout, add_voter_checksums, run_arithmetic
from expunge.transport.quorum import discard_peer_error

# After a start, the other owners get this multiple of the time that this reducer's first cold sum took, from its
# start. They get it even if they miss pings.
OWNER_TO_OWN_TIME_RATIO = 3
# They get this long while that sum has not started.
MIN_START_SECONDS = 1
RETRY_SECONDS = 0.2


class Substitute:
    def __init__(
        self,
        partial_sums: PartialSums,
        layout: StripeLayout,
        models: ModelReader[Buffer],
        reducers: ReducerClient,
    ) -> None:
        self._partial_sums = partial_sums
        self._layout = layout
        self._models = models
        self._reducers = reducers
        self._creation_time = asyncio.get_running_loop().time()

    async def get_stripe(self, request: SumModels, owner: NodeConfig) -> Stripe:
        stripe_id, loop = request.stripe_id, asyncio.get_running_loop()
        if not self._partial_sums.is_sum_cold(stripe_id.voters):
            return await self._partial_sums.get_stripe(stripe_id)
        byte_count = 0 if request.has_owner_failed else sum(voter.reference.size for voter in stripe_id.voters)
        deadline = loop.time() + byte_count / MIN_SUMMED_BYTES_PER_SECOND
        call = asyncio.create_task(self._fetch_stripe(owner, stripe_id))
        call.add_done_callback(discard_peer_error)
        try:
            while not call.done() and (seconds := max(deadline, self._get_start_deadline()) - loop.time()) > 0:
                await asyncio.wait([call], timeout=seconds)
            if call.done() and (stripe := call.result()):
                return stripe
        finally:
            call.cancel()
        return await self._partial_sums.get_stripe(stripe_id)

    def _get_start_deadline(self) -> float:
        if (start_time := self._partial_sums.first_start_time) is None:
            return self._creation_time + MIN_START_SECONDS
        end_time = self._partial_sums.first_end_time or asyncio.get_running_loop().time()
        return start_time + OWNER_TO_OWN_TIME_RATIO * (end_time - start_time)

    async def _fetch_stripe(self, owner: NodeConfig, stripe_id: StripeId) -> Stripe | None:
        """Return None if this reducer must compute the sum. Raises UnreadableModelsError."""
        voters, index, count = stripe_id.voters, stripe_id.index, stripe_id.count
        byte_count, checksum = CODEC_COST_RATIO * self._layout.sum_bytes // count, add_voter_checksums(voters)
        while True:
            try:
                encoded = await self._reducers.call_reducer(owner, SumModels(stripe_id, is_forwarded=True))
                return await run_arithmetic(byte_count, self._layout.decode_stripe, encoded, index, count, checksum)
            except UnreadableModelsError as error:
                keys = error.list_keys()
                if len(set(keys)) < len(keys):  # Every store lacks some of them.
                    raise
                await self._models.read_missing_models([voter for voter in voters if voter.reference.key in keys], {})
                return None
            except ExpungeError:
                if asyncio.get_running_loop().time() >= self._get_start_deadline():
                    return None
            await asyncio.sleep(RETRY_SECONDS)
