"""Detects a ledger that is behind the metadata store, and repairs it from the ledger archive.

The presence of the last entry proves nothing, because a leader appends to a ledger that was emptied beneath it. The
ledger therefore holds the sequence through which its chain was last verified. That item is lost or rolled back together
with the entries, so a check needs to read only the entries after it.
"""

import contextlib
import logging
from collections.abc import Collection, Iterable

from msgspec import msgpack

from expunge.errors import LedgerRolledBackError, UnavailableError
from expunge.formats import LedgerHead
from expunge.storage.ledger import Ledger, get_parent_head
from expunge.storage.ledger_archive import SEQUENCES_PER_BLOCK, LedgerArchive, MissingEntryError
from expunge.storage.ledger_protocol import create_item, paginate_items

logger = logging.getLogger(__name__)

VERIFIED_SEQUENCE_KEY = "chain-verified"


async def find_missing_entry(ledger: Ledger, head: LedgerHead, commit_number: int) -> LedgerHead | None:
    """Return the last entry that the ledger lacks of the chain that ends with `head`, the head at `commit_number`."""
    verified_sequence = await _read_verified_sequence(ledger, head)
    if verified_sequence == head.sequence:
        return None
    expected_head = head
    while expected_head.sequence > verified_sequence:
        try:
            expected_head = get_parent_head((await ledger.read_ancestors(verified_sequence, expected_head))[-1])
        except UnavailableError:
            if await ledger.has_entry(expected_head):
                raise
            return expected_head
    await ledger.merge_items([create_item(VERIFIED_SEQUENCE_KEY, commit_number, msgpack.encode(head.sequence))])
    return None


async def repair_ledger(
    ledger: Ledger,
    head: LedgerHead,
    commit_number: int,
    archives: Iterable[LedgerArchive],
    unfinished_ids: Collection[str],
) -> None:
    """Return once the ledger has the whole chain through `head`, or raise LedgerRolledBackError."""
    missing_head = await find_missing_entry(ledger, head, commit_number)
    for archive in archives:
        if missing_head is not None:
            with contextlib.suppress(MissingEntryError):
                after_sequence = await _read_verified_sequence(ledger, head)
                await _copy_from_archive(ledger, archive, after_sequence, missing_head, unfinished_ids)
                logger.warning(
                    "the ledger had lost entries through sequence %d, and was repaired from the ledger archive",
                    missing_head.sequence,
                )
                missing_head = await find_missing_entry(ledger, head, commit_number)
    if missing_head is not None:
        raise LedgerRolledBackError(
            f"the ledger was lost or rolled back: the metadata store has committed its entry {missing_head.sequence},"
            " which neither the ledger nor a ledger archive holds. Stop the cluster, and put the `ledger` directories"
            " back or run `expunge restore --from-disks --allow-lost-ledger`."
        )


async def _copy_from_archive(
    ledger: Ledger, archive: LedgerArchive, after_sequence: int, head: LedgerHead, unfinished_ids: Collection[str]
) -> None:
    # This raises MissingEntryError for an archive of another history, before any of its records is copied.
    (head_item,) = await anext(archive.iterate_entries(head.sequence - 1, head))
    # An erasure finishes some time after its entry, so the ledger may lack the record of an entry that it has.
    async for erasures in archive.iterate_erasures(after_sequence - SEQUENCES_PER_BLOCK, head.sequence):
        await ledger.put_erasures([details for details in erasures if details.status.id not in unfinished_ids])
    async for items in archive.iterate_entries(after_sequence, get_parent_head(head_item)):
        for page in paginate_items(items):
            await ledger.merge_items(page)
    # `head` comes last, so that an interrupted repair is repeated.
    await ledger.merge_items([head_item])


async def _read_verified_sequence(ledger: Ledger, head: LedgerHead) -> int:
    items = await ledger.read_items([VERIFIED_SEQUENCE_KEY])
    sequence = msgpack.decode(items[0].value, type=int) if items else 0
    # A higher sequence belongs to a chain that a restore has replaced.
    return sequence if sequence <= head.sequence else 0
