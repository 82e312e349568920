"""The consistent part of the ledger's copy in a backup.

The gateway reads the ledger page by page while erasures continue, so later pages (finished erasures, the commit
watermark) can refer to entries that were appended after the entries' pages were read. The ledger only grows, so the
copy still holds every entry from before the backup started. Omitting what refers to a later entry gives a state that
the ledger really had. This is done on reading, so that it also covers the backups of release 0.1.0.
"""

from collections.abc import Iterable, Iterator

from msgspec import msgpack

from expunge.errors import InvalidInputError
from expunge.formats import LedgerEntry, LedgerHead
from expunge.recovery.ledger_merge import find_missing_sequence
from expunge.storage.ledger.client import ENTRY_PREFIX, LATE_ERASURE_PREFIX, WATERMARK_KEY, get_entry_head
from expunge.storage.ledger.entry_encoding import decode_entry_value
from expunge.storage.ledger.protocol import LedgerItem, create_item
from expunge.storage.objects.interface import compute_digest

# The keys with these prefixes end in the id of an erasure.
_ERASURE_PREFIXES = ("erasure/", "status/", LATE_ERASURE_PREFIX)


class LedgerCut:
    """The entries from sequence 1 up to the first missing one, and the items that depend on no others."""

    def __init__(self, items: Iterable[LedgerItem], shard_heads: Iterable[LedgerHead], key_fingerprint: bytes) -> None:
        """Raise InvalidInputError unless `items` hold the chain through each of `shard_heads`."""
        entries: dict[LedgerHead, LedgerEntry] = {}
        last_sequence = 0
        for item in items:
            if not item.is_intact():
                raise InvalidInputError(f"the backup is damaged: the ledger item {item.key} fails its checksum")
            if not item.key.startswith(ENTRY_PREFIX):
                continue
            entry = decode_entry_value(item.value)
            if entry.key_fingerprint != key_fingerprint:
                raise InvalidInputError(f"the ledger was written with another tombstone_key: {entry.sequence=}")
            # The items are in key order, which is the order of the sequences.
            if entry.sequence <= last_sequence + 1:
                entries[LedgerHead(entry.sequence, compute_digest(item.value))] = entry
                last_sequence = entry.sequence
        if (sequence := find_missing_sequence(entries, shard_heads)) is not None:
            raise InvalidInputError(f"the backup's ledger has a gap: the entry with sequence {sequence} is missing")
        self._heads = {LedgerHead(), *entries}
        self._last_head = max(
            entries, key=lambda head: (entries[head].commit_number, head.sequence), default=LedgerHead()
        )
        self.erasure_ids = {erasure.id for entry in entries.values() for erasure in entry.erasures}

    def select_items(self, items: Iterable[LedgerItem]) -> Iterator[LedgerItem]:
        for item in items:
            if item.key == WATERMARK_KEY and msgpack.decode(item.value, type=LedgerHead) not in self._heads:
                # The rank is a commit number. It stays, because a restore must not reuse that number.
                yield create_item(WATERMARK_KEY, item.rank, msgpack.encode(self._last_head))
            elif self._includes_item(item):
                yield item

    def _includes_item(self, item: LedgerItem) -> bool:
        if item.key.startswith(ENTRY_PREFIX):
            return get_entry_head(item) in self._heads
        # An empty value revokes the state of an erasure, and needs no entry.
        if item.key.startswith(_ERASURE_PREFIXES) and item.value:
            *_, erasure_id = item.key.split("/")
            return erasure_id in self.erasure_ids
        return True
