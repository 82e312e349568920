"""Finds the records that an earlier release stored under a damaged spelling of a user's id.

An erasure does not cover them by itself: `2201.0` is almost always user `2201`, but an erasure cannot be undone.
"""

import asyncio
from collections.abc import Sequence

from expunge.config import IdType
from expunge.data.ids import list_damaged_spellings
from expunge.data.spreadsheet_cells import escape_cell
from expunge.privacy.bodies import DamagedId
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.user_matches import UserReader, hash_users


def _list_spellings(user_ids: Sequence[str], id_type: IdType) -> list[str]:
    """Return the spellings that a cluster of `id_type` may have stored without the operator's `verbatim_ids`."""
    if id_type == "string":
        return sorted({spelling for user_id in user_ids for spelling in list_damaged_spellings(user_id)})
    # Release 0.2.0 imported the apostrophe of its own CSV export, except in front of an integer.
    escaped_ids = {escape_cell(user_id) for user_id in user_ids if not user_id.lstrip("+-").isdecimal()}
    return sorted(escaped_ids.difference(user_ids)) if id_type == "auto" else []


async def find_damaged_ids(user_ids: Sequence[str], context: GatewayContext, previews: UserReader) -> list[DamagedId]:
    """Return the common damaged spellings of the canonical `user_ids` that still have records."""
    if not (spellings := await asyncio.to_thread(_list_spellings, user_ids, context.ensemble.user_id_type)):
        return []
    users = await asyncio.to_thread(hash_users, spellings, context, await context.fetch_ensemble())
    counts = (await previews.preview_erasure(users, part_index=0, part_count=1)).matched_records
    return [DamagedId(spelling, count) for spelling, count in zip(spellings, counts, strict=True) if count]
