"""Finds the records that a cluster of the first release stored under a damaged spelling of a user's id.

An erasure does not cover them by itself: `2201.0` is almost always user `2201`, but an erasure cannot be undone.
"""

import asyncio
from collections.abc import Sequence

from expunge.data.ids import list_damaged_spellings
from expunge.privacy.bodies import DamagedId
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.user_matches import HashedUsers, PreviewService, hash_users


async def find_damaged_ids(
    user_ids: Sequence[str], context: GatewayContext, previews: PreviewService
) -> list[DamagedId]:
    """Return the common damaged spellings of the canonical `user_ids` that still have records."""
    # Only `string` has ever stored such a spelling without the operator's `verbatim_ids`.
    if context.ensemble.user_id_type != "string":
        return []
    ensemble = await context.fetch_ensemble()

    def hash_spellings() -> tuple[list[str], HashedUsers]:
        spellings = sorted({spelling for user_id in user_ids for spelling in list_damaged_spellings(user_id)})
        return spellings, hash_users(spellings, context, ensemble)

    spellings, users = await asyncio.to_thread(hash_spellings)
    counts = (await previews.preview_erasure(users, part_index=0, part_count=1)).matched_records
    return [DamagedId(spelling, count) for spelling, count in zip(spellings, counts, strict=True) if count]
