"""Reads the tombstones of a trainer's audits from the ledger's verified entries, and not from the node's files."""

import asyncio

from expunge.formats import LedgerHead
from expunge.services.tombstone_follower import EntryReader
from expunge.storage.ledger.client import decode_ancestors
from expunge.training.audit_tombstones import AuditTombstones, list_erased_hashes


class AuditLedger:
    """Keeps 20 bytes for each tombstone, so that an audit reads only the entries since the previous one."""

    def __init__(self, ledger: EntryReader) -> None:
        self._ledger = ledger
        self._tombstones = AuditTombstones()
        self._lock = asyncio.Lock()

    async def load_tombstones(self, head: LedgerHead) -> AuditTombstones:
        # An erasure preempts an audit, and the first read of an old ledger would otherwise never finish.
        return await asyncio.shield(self._advance_tombstones(head))

    async def _advance_tombstones(self, head: LedgerHead) -> AuditTombstones:
        async with self._lock:
            known, parent, parts = self._tombstones, head, []
            while parent.sequence > 0 and parent != known.head:
                # If `head` is older than `known`, or on another chain, the whole chain is read.
                after_sequence = known.head.sequence if parent.sequence > known.head.sequence else 0
                entries = decode_ancestors(await self._ledger.read_ancestors(after_sequence, parent), parent)
                parts.append(list_erased_hashes(entries[::-1]))
                parent = entries[-1].parent_head
            known = known if parent.sequence else AuditTombstones()
            self._tombstones = await asyncio.to_thread(known.extend_chain, parts[::-1], head) if parts else known
            return self._tombstones
