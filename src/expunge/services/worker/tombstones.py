"""A worker's tombstones. They are loaded once before the slots are forked, so the slots share those pages."""

import asyncio

from msgspec import msgpack

from expunge.data.tombstone_runs import TombstoneRun, create_run, group_runs_for_merging, merge_runs
from expunge.data.tombstones import TombstoneIndex, check_entries
from expunge.errors import InvariantError, UnavailableError
from expunge.formats import LedgerEntry, LedgerHead
from expunge.services.worker.clients import RelayClient
from expunge.services.worker.protocol import ReadLedgerPage
from expunge.storage.objects import compute_digest


class MemoryTombstones:
    """Implements `TombstoneSource` without a file."""

    def __init__(self, relay: RelayClient, key: bytes, runs: list[TombstoneRun]) -> None:
        self.runs = runs
        self._relay = relay
        self._key = key
        self._lock = asyncio.Lock()

    async def load_index(self, head: LedgerHead) -> TombstoneIndex:
        """Raises InvariantError if `head` is on another chain: unlike a node, a worker can outlive a restore."""
        async with self._lock:
            known_head = self.runs[-1].header.head if self.runs else LedgerHead()
            if head.sequence > known_head.sequence:
                groups = group_runs_for_merging(self.runs + await self._read_runs(known_head, head))
                self.runs = await asyncio.to_thread(lambda: list(map(merge_runs, groups)))
            else:
                await self._read_runs(head, known_head)
            return TombstoneIndex(self._key, self.runs)

    async def _read_runs(self, ancestor: LedgerHead, head: LedgerHead) -> list[TombstoneRun]:
        """Return the chain from `ancestor` to `head`, oldest first, after verifying that it connects them."""
        runs: list[TombstoneRun] = []
        while head.sequence > ancestor.sequence:
            values = await self._relay.call(ReadLedgerPage(ancestor.sequence, head))
            runs.append(await asyncio.to_thread(self._decode_run, values, head))
            head = runs[-1].header.parent
        if head != ancestor:
            raise InvariantError(f"the ledger has diverged from this worker's copy at sequence={ancestor.sequence}")
        return runs[::-1]

    def _decode_run(self, values: list[bytes], head: LedgerHead) -> TombstoneRun:
        entries: list[LedgerEntry] = []
        for value in values:
            if compute_digest(value) != (entries[-1].parent_digest if entries else head.digest):
                raise UnavailableError(f"a ledger entry through sequence={head.sequence} changed in transit")
            entries.append(msgpack.decode(value, type=LedgerEntry))
        entries.reverse()
        check_entries(entries, head.sequence - len(entries), self._key)
        return create_run(entries, head.digest)
