"""Detects a ledger that is behind the metadata store.

The presence of the last entry proves nothing, because a leader appends to a ledger that was emptied beneath it. The
ledger therefore holds the sequence through which its chain was last verified. That item is lost or rolled back together
with the entries, so a check needs to read only the entries after it.
"""

from msgspec import msgpack

from expunge.errors import UnavailableError
from expunge.formats import LedgerHead
from expunge.storage.ledger.client import Ledger
from expunge.storage.ledger.protocol import create_item

VERIFIED_SEQUENCE_KEY = "chain-verified"


async def find_missing_entry(ledger: Ledger, head: LedgerHead, commit_number: int | None = None) -> LedgerHead | None:
    """Return the last entry that the ledger lacks of the chain that ends with the committed `head`.

    A controller passes the `commit_number` of `head`, and so records the result for later checks.
    """
    verified_sequence = await _read_verified_sequence(ledger, head)
    if verified_sequence == head.sequence:
        return None
    expected_head = head
    while expected_head.sequence > verified_sequence:
        try:
            expected_head = await ledger.verify_ancestors(verified_sequence, expected_head)
        except UnavailableError:
            if await ledger.has_entry(expected_head):
                raise
            return expected_head
    if commit_number is not None:
        await ledger.merge_items([create_item(VERIFIED_SEQUENCE_KEY, commit_number, msgpack.encode(head.sequence))])
    return None


async def _read_verified_sequence(ledger: Ledger, head: LedgerHead) -> int:
    items = await ledger.read_items([VERIFIED_SEQUENCE_KEY])
    sequence = msgpack.decode(items[0].value, type=int) if items else 0
    # A higher sequence belongs to a chain that a restore has replaced.
    return sequence if sequence <= head.sequence else 0
