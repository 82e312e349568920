"""Finds the records that an earlier release stored under a damaged spelling of a user's id.

An erasure does not cover them by itself: `2201.0` is almost always user `2201`, but an erasure cannot be undone.
"""

import asyncio
import logging
from collections.abc import Sequence

from expunge.config import IdType
from expunge.data.ids import list_damaged_spellings
from expunge.data.spreadsheet_cells import escape_cell
from expunge.errors import DamagedIdError, ExpungeError
from expunge.privacy.bodies import DamagedId
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasure_requests import ErasureTargets
from expunge.services.gateway.grouping import GroupQueue
from expunge.services.gateway.user_matches import UserReader, hash_users

logger = logging.getLogger(__name__)

# An acknowledgment must not depend on readable records, so its reply waits at most this long for the search.
SEARCH_TIMEOUT_SECONDS = 5
# A gateway searches for about 3,000 integers a second, so it could not finish more within the timeout.
MAX_QUEUED_IDS = 10_000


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


class DamagedIdCheck:
    """Searches for the damaged spellings of erased users. Concurrent requests share one read of each shard."""

    def __init__(self, context: GatewayContext, previews: UserReader) -> None:
        self._context = context
        self._previews = previews
        self.queue = GroupQueue(self._search_group, MAX_QUEUED_IDS, MAX_QUEUED_IDS)

    async def check_erasure(self, erasure_id: str, targets: ErasureTargets) -> None:
        """Raise DamagedIdError if the search finds records that the durable erasure of `targets` leaves."""
        id_type, keys = self._context.ensemble.user_id_type, zip(targets.user_ids, targets.record_ids, strict=True)
        if targets.is_verbatim or id_type not in ("auto", "string"):
            return
        user_ids = [user_id for user_id, record_id in keys if record_id is None]
        if not any(id_type == "string" or _list_spellings([user_id], id_type) for user_id in user_ids[:MAX_QUEUED_IDS]):
            return
        try:
            search = self.queue.submit_item(user_ids, len(user_ids))
            record_count = await asyncio.wait_for(search, SEARCH_TIMEOUT_SECONDS)
        except (ExpungeError, TimeoutError) as error:
            fields = {"erasure_id": erasure_id, "error": type(error).__name__}
            logger.warning("answered an erasure without the search for damaged spellings", extra=fields)
            return
        if record_count:
            raise DamagedIdError(
                f"erasure {erasure_id} is durable and proceeds, but {record_count:,} records remain under a damaged"
                " spelling of its ids, which POST /v1/damaged-id-searches lists. Erase those spellings with"
                " verbatim_ids, or repeat this request with verbatim_ids if they are other users"
            )

    async def _search_group(self, group: list[list[str]]) -> list[int]:
        """Return the number of remaining records for each list of user ids in `group`."""
        user_ids = [user_id for ids in group for user_id in ids]
        counts = {
            item.user_id: item.record_count for item in await find_damaged_ids(user_ids, self._context, self._previews)
        }
        if not counts:
            return [0] * len(group)
        id_type = self._context.ensemble.user_id_type
        return await asyncio.to_thread(
            lambda: [sum(counts.get(spelling, 0) for spelling in _list_spellings(ids, id_type)) for ids in group]
        )
