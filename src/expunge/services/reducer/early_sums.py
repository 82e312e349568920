"""Adds finished models to an owner's partial sum before any version names them.

The last sum of a wave replaces most of an owner's models, and every node waits for the slowest owner. An early sum is
only a cached one that is near the next, so a wrong guess costs time and changes no result.

P8: early sums stop soon after the last requested sum, whose swept models they may contain.
"""

import asyncio
import contextlib
import time

from expunge.control.replicas import get_placement_group
from expunge.errors import ExpungeError
from expunge.formats import Voter
from expunge.services.reducer.partial_sums import PartialSums
from expunge.services.sums.protocol import StripeId

# Each early sum also costs a copy and a checksum, which take as long as one replaced model.
MIN_NEW_MODEL_COUNT = 6
# For a model that no sum has named, and for the last requested sum.
MAX_AGE_SECONDS = 6


class EarlySums:
    def __init__(self, partial_sums: PartialSums) -> None:
        self._partial_sums = partial_sums
        self._requested_id: StripeId | None = None
        self._request_time = 0.0
        # By placement group, the last finished model and the time of its report.
        self._finished: dict[str, tuple[Voter, float]] = {}
        self._new_model_count = 0
        self._early_id: StripeId | None = None
        self._task: asyncio.Task[None] | None = None

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def record_request(self, stripe_id: StripeId) -> None:
        """Call this for each stripe of a sum of this reducer's own models."""
        self._requested_id, self._request_time = stripe_id, time.monotonic()
        if self._early_id and self._early_id.voters == stripe_id.voters:
            self._early_id = None

    def add_model(self, voter: Voter) -> None:
        now = time.monotonic()
        if (requested_id := self._requested_id) is None or now > self._request_time + MAX_AGE_SECONDS:
            return
        self._finished[get_placement_group(voter.reference.key)] = voter, now
        self._new_model_count += 1
        if self._new_model_count >= MIN_NEW_MODEL_COUNT and (self._task is None or self._task.done()):
            self._new_model_count = 0
            self._finished = {group: item for group, item in self._finished.items() if now <= item[1] + MAX_AGE_SECONDS}
            voters = {get_placement_group(item.reference.key): item for item in requested_id.voters}
            voters.update((group, item) for group, (item, _) in self._finished.items())
            self._task = asyncio.create_task(
                self._build_sum(StripeId(frozenset(voters.values()), 0, requested_id.count))
            )

    async def _build_sum(self, early_id: StripeId) -> None:
        """Only the last early sum stays cached, so that they evict no requested one."""
        partial_sums = self._partial_sums
        if early_id not in partial_sums.cache.results and not partial_sums.is_sum_cold(early_id.voters):
            old_id, self._early_id = self._early_id, early_id
            with contextlib.suppress(ExpungeError):
                await partial_sums.get_stripe(early_id)
            if old_id:
                partial_sums.cache.drop_result(old_id)
