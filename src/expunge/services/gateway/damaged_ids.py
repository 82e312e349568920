"""Finds the records that an erasure leaves under another spelling of a user's id.

An erasure does not cover them by itself: `2201.0` is almost always user `2201`, but an erasure cannot be undone. So it
proceeds, and its reply is an error unless no such record exists. `id_scan.py` shows that for most ids without a read.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import pyarrow as pa

from expunge.api import MAX_ERASURE_IDS
from expunge.data.records.id_repairs import list_intended_ids, list_sigma_spellings, toggle_sign
from expunge.errors import DamagedIdError, ExpungeError, create_unfinished_search_error
from expunge.privacy.bodies import DamagedId
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erased_spellings import ErasedSpellingCheck
from expunge.services.gateway.id_scan import IdScan
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import UserReader, hash_users
from expunge.training.shard_records import ShardReader

Result = TypeVar("Result")

SEARCH_TIMEOUT_SECONDS = 5
# Added in proportion to a list's length.
LONGEST_LIST_TIMEOUT_SECONDS = 20
# A search gets this long even if its request has no time left.
MIN_SEARCH_SECONDS = 3
# A longer list is processed in a thread.
MAX_INLINE_IDS = 1000


class DamagedIdSearch:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        # The search has pins of its own, so that it does not queue behind exports and previews.
        self._reader = UserReader(context, ShardService(context))
        self.scan = IdScan(context, self._reader)
        self.erased_spellings = ErasedSpellingCheck(context, self.scan)

    async def needs_search(self, user_ids: Sequence[str]) -> bool:
        """Return False if `find_damaged_ids` would find nothing. This reads no record, and waits for no scan."""
        if not user_ids:
            return False
        with contextlib.suppress(ExpungeError, TimeoutError):
            async with asyncio.timeout(MIN_SEARCH_SECONDS):
                if self.scan.has_unchecked_ids:
                    result = self.scan.get_result((await self.scan.read_signs()).epoch)
                    if result is None or await self.scan.list_shards(result, user_ids):
                        return True
                return bool(await self._list_valid_spellings(user_ids))
        return True

    async def find_uncovered_ids(
        self, user_ids: Sequence[str], record_ids: Sequence[str | None] = ()
    ) -> list[DamagedId]:
        """Like `find_damaged_ids`, but count only the records that an erasure of these ids would leave.

        `record_ids` is empty, or has an item for each of `user_ids`. None stands for the whole user.
        """
        if not (damaged_ids := await self.find_damaged_ids(user_ids)):
            return []
        scopes: defaultdict[str, set[str | None]] = defaultdict(set)
        for user_id, record_id in zip(user_ids, record_ids or [None] * len(user_ids), strict=True):
            scopes[user_id].add(record_id)
        counts, keys = Counter[str](), list[tuple[str, str]]()
        for item in (item for item in damaged_ids if None not in scopes[item.user_id]):
            text, id_type = item.user_id, self._context.ensemble.user_id_type
            intended_ids = {*list_intended_ids(text, id_type), *list_sigma_spellings(text), toggle_sign(text) or text}
            if None in (scope := set().union(*map(scopes.__getitem__, intended_ids)) - scopes[text]):
                counts[text] = item.record_count
            else:
                keys += [(text, record_id) for record_id in filter(None, scope)]
        if keys:
            matches = await self._reader.preview_records(*zip(*keys, strict=True))
            for (text, _), count in zip(keys, matches.matched_records, strict=True):
                counts[text] += count
        return [DamagedId(*item) for item in sorted((+counts).items())]

    async def find_damaged_ids(self, user_ids: Sequence[str]) -> list[DamagedId]:
        """Return the damaged spellings of the canonical `user_ids` that still have records."""
        counts = await self._count_unchecked_records(user_ids) if self.scan.has_unchecked_ids else Counter()
        if spellings := await self._list_valid_spellings(user_ids):
            context = self._context
            users = await asyncio.to_thread(hash_users, spellings, context, await context.fetch_ensemble())
            matches = await self._reader.preview_erasure(users, part_index=0, part_count=1)
            counts.update(dict(zip(spellings, matches.matched_records, strict=True)))
        return [DamagedId(*item) for item in sorted((+counts).items())]

    async def check_erasure(
        self, erasure_id: str, user_ids: Sequence[str], max_seconds: float, record_ids: Sequence[str | None] = ()
    ) -> None:
        """Raise an error unless the durable erasure of `user_ids` leaves no record under a damaged spelling."""
        timeout_seconds = SEARCH_TIMEOUT_SECONDS + LONGEST_LIST_TIMEOUT_SECONDS * len(user_ids) / MAX_ERASURE_IDS
        try:
            async with asyncio.timeout(min(timeout_seconds, max(max_seconds, MIN_SEARCH_SECONDS))):
                damaged_ids = await self.find_uncovered_ids(user_ids, record_ids)
        except (ExpungeError, TimeoutError) as error:
            raise create_unfinished_search_error(erasure_id, str(error) or "it timed out") from None
        if damaged_ids:
            raise DamagedIdError.from_record_count(erasure_id, sum(item.record_count for item in damaged_ids))

    async def _list_valid_spellings(self, user_ids: Sequence[str]) -> list[str]:
        """Return `user_ids` with other sigmas, and with the other sign if the cluster may have that sign."""
        if self._context.ensemble.user_id_type not in ("auto", "email"):
            return []

        async def process_ids(function: Callable[[], Result]) -> Result:
            return function() if len(user_ids) <= MAX_INLINE_IDS else await asyncio.to_thread(function)

        spellings = await process_ids(partial(_collect_sigma_spellings, user_ids))
        if self.scan.tracks_signs and await process_ids(lambda: any(map(toggle_sign, user_ids))):
            spellings.update(await process_ids(partial(_toggle_signs, user_ids, (await self.scan.read_signs()).signs)))
        return list(spellings)

    async def _count_unchecked_records(self, user_ids: Sequence[str]) -> Counter[str]:
        """Count by spelling the records of `user_ids` that an earlier release stored under a damaged id."""
        result = await self.scan.wait_for_result((await self.scan.read_signs()).epoch)
        if not (shard_indexes := await self.scan.list_shards(result, user_ids)):
            return Counter()
        ensemble, requested_ids = await self._context.fetch_ensemble(), set(user_ids)
        if ensemble.id != result.ensemble_id:
            shard_indexes = list(range(len(ensemble.shard_indexes)))
        items: list[tuple[str, int]] = []

        def search_shard(reader: ShardReader, shard_index: int) -> None:
            chunks = [table["user_id"] for table in reader.iterate_remaining_records(reader.positions, ["user_id"])]
            stored_ids = pa.chunked_array([chunk for column in chunks for chunk in column.chunks], pa.large_string())
            for text, count, intended_ids in self.scan.iterate_damaged_ids(stored_ids):
                if not requested_ids.isdisjoint(intended_ids):
                    items.append((text, count))

        await self._reader.read_shards(ensemble, shard_indexes, search_shard)
        return Counter(dict(items))


def _collect_sigma_spellings(user_ids: Sequence[str]) -> set[str]:
    return set() if "".join(user_ids).isascii() else {text for item in user_ids for text in list_sigma_spellings(item)}


def _toggle_signs(user_ids: Sequence[str], stored_signs: frozenset[str]) -> list[str]:
    """Return the other spellings with one of `stored_signs`."""
    if "+" not in stored_signs and "+" not in "".join(user_ids):
        return []
    toggled_ids = set(filter(None, map(toggle_sign, user_ids)))
    return [text for text in toggled_ids if ("+" if text[0] == "+" else "") in stored_signs]
