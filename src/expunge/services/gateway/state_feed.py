"""`GET /v1/erasures`: every change of an erasure's state, at least once. Nothing is stored for it, or for a reader.

A reader visits each erasure once, in ledger order, and gets every state that it has by then. Later changes come from
the leader's list in memory. If that list lacks them, as after a failover, the reader visits the erasures again, from
the oldest one that it has not seen purged (journal/decisions/erasure-feed.md).
"""

import asyncio
import base64
import binascii
import hmac
from collections.abc import Awaitable, Callable, Iterator

from blake3 import blake3
from msgspec import msgpack
from msgspec.structs import replace

from expunge.api import ErasureFeedPage, create_erasure_info
from expunge.data.tombstones.history import list_next_erasure_ids
from expunge.data.tombstones.index import TombstoneIndex
from expunge.data.tombstones.keys import derive_key
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import EPOCH_SHIFT, ErasureStatus, LedgerHead, Message
from expunge.protocol import FeedPosition, ReadFeed
from expunge.services.leader_client import LeaderCaller

# A page ends with the ledger entry that reaches this many erasures.
PAGE_ERASURE_COUNT = 1000
NOW_CURSOR = "now"
_SIGNATURE_BYTES = 12


class Cursor(Message, frozen=True):
    """The reader has every state that the erasures through `visited_sequence` had at `position`."""

    position: FeedPosition
    visited_sequence: int
    # The reader has seen every erasure through this sequence purged.
    finished_sequence: int


class StateFeed:
    def __init__(
        self,
        leader: LeaderCaller,
        load_index: Callable[[LedgerHead], Awaitable[TombstoneIndex]],
        fetch_statuses: Callable[[list[str]], Awaitable[list[ErasureStatus]]],
        tombstone_key: bytes,
    ) -> None:
        """`fetch_statuses` returns statuses that are no older than its call."""
        self._leader = leader
        self._load_index = load_index
        self._fetch_statuses = fetch_statuses
        self._cursor_key = derive_key(tombstone_key, "feed cursor", 32)

    async def read_page(self, cursor_text: str | None) -> ErasureFeedPage:
        """Without a cursor, start at the first erasure. With NOW_CURSOR, start at the oldest unfinished one."""
        if cursor_text == NOW_CURSOR:
            # The page is empty, so that a reader has an absolute cursor to store before it handles any item.
            page = await self._leader.call(ReadFeed(None))
            start = Cursor(page.position, page.finished_sequence, page.finished_sequence)
            return ErasureFeedPage([], self._encode_cursor(start), has_more=True)
        cursor = self._decode_cursor(cursor_text) if cursor_text else None
        # No later change concerns a reader who has seen all its erasures purged.
        needs_changes = cursor is not None and cursor.finished_sequence < cursor.visited_sequence
        page = await self._leader.call(ReadFeed(cursor.position if cursor and needs_changes else None))
        finished_sequence = 0
        # A recovery can renumber the erasures, and take states back.
        if cursor and _get_epoch(cursor.position) == _get_epoch(page.position):
            finished_sequence = cursor.finished_sequence if cursor.finished_sequence <= page.ledger_head.sequence else 0
        visited_sequence = cursor.visited_sequence if cursor and page.statuses is not None else finished_sequence
        changes = [status for status in page.statuses or () if status.sequence <= visited_sequence]
        new_statuses: list[ErasureStatus] = []
        # A visit returns current states, which the rest of a truncated list would repeat.
        if not page.is_truncated and visited_sequence < page.ledger_head.sequence:
            index = await self._load_index(page.ledger_head)
            erasure_ids, visited_sequence = list_next_erasure_ids(index, visited_sequence, PAGE_ERASURE_COUNT)
            new_statuses = await self._fetch_all_statuses(erasure_ids)
        if not page.is_truncated:
            finished_sequence = max(finished_sequence, min(page.finished_sequence, visited_sequence))

        def create_page() -> ErasureFeedPage:
            statuses = [*changes, *(item for status in new_statuses for item in _iterate_states(status))]
            return ErasureFeedPage(
                list(map(create_erasure_info, statuses)),
                self._encode_cursor(Cursor(page.position, visited_sequence, finished_sequence)),
                has_more=page.is_truncated or visited_sequence < page.ledger_head.sequence,
            )

        return await asyncio.to_thread(create_page)

    async def _fetch_all_statuses(self, erasure_ids: list[str]) -> list[ErasureStatus]:
        statuses = {status.id: status for status in await self._fetch_statuses(erasure_ids)} if erasure_ids else {}
        if missing_ids := [key for key in erasure_ids if key not in statuses]:
            raise UnavailableError(f"neither the leader nor the ledger has the state of erasure {missing_ids[0]}")
        return [statuses[key] for key in erasure_ids]

    def _encode_cursor(self, cursor: Cursor) -> str:
        data = msgpack.encode(cursor)
        return base64.urlsafe_b64encode(self._sign_cursor(data) + data).decode().rstrip("=")

    def _decode_cursor(self, text: str) -> Cursor:
        """A damaged cursor, or that of another cluster, would skip changes."""
        try:
            data = base64.urlsafe_b64decode(text.encode() + b"==")
        except binascii.Error:
            data = b""
        if not hmac.compare_digest(data[:_SIGNATURE_BYTES], self._sign_cursor(data[_SIGNATURE_BYTES:])):
            raise InvalidInputError(f"cursor must be `{NOW_CURSOR}`, or one that this cluster has returned")
        return msgpack.decode(data[_SIGNATURE_BYTES:], type=Cursor)

    def _sign_cursor(self, data: bytes) -> bytes:
        return blake3(data, key=self._cursor_key).digest(_SIGNATURE_BYTES)


def _get_epoch(position: FeedPosition) -> int:
    return position.leader_term >> EPOCH_SHIFT


def _iterate_states(status: ErasureStatus) -> Iterator[ErasureStatus]:
    """Yield `status` as it was in each state that it has reached."""
    fields = [name for name in ("acknowledged_at", "retrained_at", "purged_at") if getattr(status, name) is not None]
    for index in range(len(fields)):
        yield replace(status, **dict.fromkeys(fields[index:]))
    yield status
