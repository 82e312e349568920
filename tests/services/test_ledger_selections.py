"""A ledger node answers other calls while ingests select their users' tombstones from a wave."""

import asyncio
import itertools

import numpy as np

from expunge.formats import LedgerHead
from expunge.services.ledger.entry_reads import EntryReads
from expunge.storage.ledger.protocol import SelectTombstones

ENTRY_COUNT, INGEST_COUNT = 3, 4


class LargeEntry:
    tombstone_count = 500_000

    def __init__(self, parent, scans):
        self.parent, self.select_users = parent, lambda _: scans.append(parent)


async def test_event_loop_runs_between_two_scans_of_large_entries():
    reads, scans, scan_counts = EntryReads(None), [], [0]
    heads = [LedgerHead(sequence, bytes(32)) for sequence in range(ENTRY_COUNT + 1)]
    reads._entries = {head: LargeEntry(parent, scans) for parent, head in itertools.pairwise(heads)}
    request = SelectTombstones(0, heads[-1], bytes(4))
    selections = asyncio.gather(*(reads.select_tombstones(request) for _ in range(INGEST_COUNT)))
    while not selections.done():
        await asyncio.sleep(0)
        scan_counts.append(len(scans))
    await selections
    assert (len(scans), max(np.diff(scan_counts))) == (ENTRY_COUNT * INGEST_COUNT, 1)
