"""Finds the records that an earlier release stored under a damaged spelling of a user's id.

An erasure does not cover them by itself: `2201.0` is almost always user `2201`, but an erasure cannot be undone.
"""

import asyncio
import logging
import math
from collections.abc import Sequence

from expunge.api import MAX_ERASURE_IDS
from expunge.config import IdType
from expunge.data.records.ids import find_id_error, list_converted_spellings
from expunge.data.records.spreadsheet_cells import escape_cell
from expunge.errors import DamagedIdError, ExpungeError
from expunge.privacy.bodies import DamagedId
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasure_requests import ErasureTargets
from expunge.services.gateway.grouping import GroupQueue
from expunge.services.gateway.user_matches import UserReader, hash_users

logger = logging.getLogger(__name__)

# An acknowledgment must not depend on readable records, so its reply waits at most this long for the search.
SEARCH_TIMEOUT_SECONDS = 5
MAX_QUEUED_IDS = 10_000
# A longer list has a queue of its own, so that it does not use up the timeout of short ones.
MAX_SHORT_LIST_IDS = 1000
# Added in proportion to a list's length. The sum must stay below the SDK's timeout of 30 s.
LONGEST_LIST_TIMEOUT_SECONDS = 20


def _list_spellings(user_ids: Sequence[str], id_type: IdType) -> list[str]:
    """Return the spellings that a cluster of `id_type` may have stored without the operator's `verbatim_ids`."""
    if id_type == "string":
        return [spelling for user_id in user_ids for spelling in list_converted_spellings(user_id)]
    # Release 0.2.0 imported the apostrophe of its own CSV export, except in front of an integer.
    escaped_ids = {escape_cell(user_id) for user_id in user_ids if not user_id.lstrip("+-").isdecimal()}
    return sorted(escaped_ids.difference(user_ids)) if id_type == "auto" else []


async def find_damaged_ids(user_ids: Sequence[str], context: GatewayContext, previews: UserReader) -> list[DamagedId]:
    """Return the common damaged spellings of the canonical `user_ids` that still have records."""
    if not (spellings := await asyncio.to_thread(_list_spellings, user_ids, context.ensemble.user_id_type)):
        return []
    users = await asyncio.to_thread(hash_users, spellings, context, await context.fetch_ensemble())
    counts = (await previews.preview_erasure(users, part_index=0, part_count=1)).matched_records
    stored_counts = {spelling: count for spelling, count in zip(spellings, counts, strict=True) if count}
    # `find_id_error` takes longer than the rest of the search, so it gets only the stored spellings.
    is_exact = context.ensemble.user_id_type != "string"
    return [DamagedId(*item) for item in sorted(stored_counts.items()) if is_exact or find_id_error(item[0])]


class DamagedIdCheck:
    """Searches for the damaged spellings of erased users. Concurrent requests share one read of each shard."""

    def __init__(self, context: GatewayContext, previews: UserReader) -> None:
        self._context = context
        self._previews = previews
        self._short_list_queue = GroupQueue(self._search_group, MAX_QUEUED_IDS, MAX_QUEUED_IDS)
        self._long_list_queue = GroupQueue(self._search_group, MAX_QUEUED_IDS, 2 * MAX_ERASURE_IDS)

    async def process_searches(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._short_list_queue.process_groups())
            tasks.create_task(self._long_list_queue.process_groups())

    def list_searched_ids(self, targets: ErasureTargets) -> list[str]:
        """Return the whole users of `targets`, or none if no damaged spelling of them can be stored."""
        id_type, keys = self._context.ensemble.user_id_type, zip(targets.user_ids, targets.record_ids, strict=True)
        if targets.is_verbatim or id_type not in ("auto", "string"):
            return []
        user_ids = [user_id for user_id, record_id in keys if record_id is None]
        # The spellings of a long list are not listed in the event loop.
        has_spellings = id_type == "string" or len(user_ids) > MAX_SHORT_LIST_IDS or _list_spellings(user_ids, id_type)
        return user_ids if has_spellings else []

    async def check_erasure(self, erasure_id: str, targets: ErasureTargets, max_seconds: float = math.inf) -> bool:
        """Raise DamagedIdError if the search finds records that the durable erasure of `targets` leaves.

        Return False if the search did not finish.
        """
        if not (user_ids := self.list_searched_ids(targets)):
            return True
        queue = self._long_list_queue if len(user_ids) > MAX_SHORT_LIST_IDS else self._short_list_queue
        timeout_seconds = SEARCH_TIMEOUT_SECONDS + LONGEST_LIST_TIMEOUT_SECONDS * len(user_ids) / MAX_ERASURE_IDS
        timeout_seconds = min(timeout_seconds, max_seconds)
        try:
            record_count = await asyncio.wait_for(queue.submit_item(user_ids, len(user_ids)), timeout_seconds)
        except (ExpungeError, TimeoutError) as error:
            fields = {"erasure_id": erasure_id, "error": type(error).__name__}
            logger.warning("answered an erasure without the search for damaged spellings", extra=fields)
            return False
        if record_count:
            raise DamagedIdError.from_record_count(erasure_id, record_count)
        return True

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
            lambda: [sum(counts[key] for key in counts.keys() & _list_spellings(ids, id_type)) for ids in group]
        )
