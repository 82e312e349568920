"""I9: merges the entries of several copies of the ledger into one chain that holds every erasure of every copy.

Copies can fork, because a cluster that lost the end of its ledger issues the same sequences again. One branch keeps
its sequences, and the erasures of all other entries are appended to it in new entries. So is a later cutoff.

`entries` maps the head of each known entry to that entry. The caller computes each head from the stored bytes.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from blake3 import blake3
from msgspec.structs import replace

from expunge.errors import InvariantError
from expunge.formats import LedgerEntry, LedgerHead, find_cutoff_day
from expunge.storage.ledger.entry_encoding import encode_entry_value


@dataclass(frozen=True)
class MergedLedger:
    # The entries with sequences 1, 2, and so on, in that order.
    chain: dict[LedgerHead, LedgerEntry]
    # The end of `chain` that the merge created. No copy of the ledger holds these yet.
    new_entries: list[LedgerEntry]

    @property
    def head(self) -> LedgerHead:
        return next(reversed(self.chain), LedgerHead())

    def has_head(self, head: LedgerHead) -> bool:
        """Return whether the sequences through `head.sequence` mean the same in this chain as they did at `head`."""
        return head == LedgerHead() or head in self.chain


def merge_entries(
    entries: Mapping[LedgerHead, LedgerEntry], commit_number: int, base_head: LedgerHead | None = None
) -> MergedLedger:
    """Return one chain with every erasure of `entries`. It passes through `base_head`, if that is given.

    `commit_number` is for the new entries. It must be above that of every entry, so that later merges keep this chain.
    An entry of a deposed leader cannot be distinguished from a fork of one entry, so it is merged too: its erasures
    were requested, and the caller was told that they may have been applied.
    """
    base_head = base_head or LedgerHead()
    if not is_chain_complete(entries, base_head):
        raise InvariantError(f"the entries do not form a chain through {base_head.sequence=}")

    def get_write_order(head: LedgerHead) -> tuple[int, int, bytes]:
        return entries[head].commit_number, head.sequence, head.digest

    head = max(_find_descendants(entries, base_head), key=get_write_order, default=base_head)
    chain = {ancestor: entries[ancestor] for ancestor in _list_ancestors(entries, head)}
    erasure_ids = _collect_erasure_ids(chain.values())
    new_entries, cutoff_day = [], find_cutoff_day(chain.values())
    for other_head in sorted(entries.keys() - chain.keys(), key=get_write_order):
        erasures = [erasure for erasure in entries[other_head].erasures if erasure.id not in erasure_ids]
        if erasures or entries[other_head].cutoff_day > cutoff_day:
            cutoff_day = max(cutoff_day, entries[other_head].cutoff_day)
            entry = replace(
                entries[other_head],
                sequence=head.sequence + 1,
                parent_digest=head.digest,
                commit_number=commit_number,
                erasures=erasures,
            )
            head = compute_head(entry)
            chain[head] = entry
            new_entries.append(entry)
            erasure_ids.update(erasure.id for erasure in erasures)
    return MergedLedger(chain, new_entries)


def find_missing_sequence(
    entries: Mapping[LedgerHead, LedgerEntry], required_heads: Iterable[LedgerHead]
) -> int | None:
    """Return the lowest sequence of an absent entry that `required_heads` or another entry names, or None.

    An entry that follows a gap stays in the ledger for ever. Once a merge has copied its erasures into the chain, the
    loss was accepted, and the entry no longer counts as evidence of it.
    """
    connected_heads = _find_descendants(entries, LedgerHead())
    connected_ids = _collect_erasure_ids(entries[head] for head in connected_heads)
    cutoff_day = find_cutoff_day(entries[head] for head in connected_heads)
    named_heads: set[LedgerHead] = set()
    for head in entries.keys() - connected_heads:
        if not _collect_erasure_ids([entries[head]]) <= connected_ids or entries[head].cutoff_day > cutoff_day:
            while head in entries and head not in named_heads:
                named_heads.add(head)
                head = entries[head].parent_head
            named_heads.add(head)
    named_heads.update(required_heads)
    return min((head.sequence for head in named_heads - entries.keys() - {LedgerHead()}), default=None)


def is_chain_complete(entries: Mapping[LedgerHead, LedgerEntry], head: LedgerHead) -> bool:
    """Return whether `entries` has every entry from sequence 1 through `head`."""
    return head == LedgerHead() or head in _find_descendants(entries, LedgerHead())


def compute_head(entry: LedgerEntry) -> LedgerHead:
    """Return the head of an entry that this build writes."""
    return LedgerHead(entry.sequence, blake3(encode_entry_value(entry)).digest())


def _find_descendants(entries: Mapping[LedgerHead, LedgerEntry], root: LedgerHead) -> set[LedgerHead]:
    heads = {root}
    for head in sorted(entries, key=lambda head: head.sequence):
        if entries[head].parent_head in heads:
            heads.add(head)
    return heads - {root}


def _list_ancestors(entries: Mapping[LedgerHead, LedgerEntry], head: LedgerHead) -> list[LedgerHead]:
    """Return the heads from sequence 1 through `head`."""
    heads = []
    while head.sequence > 0:
        heads.append(head)
        head = entries[head].parent_head
    return heads[::-1]


def _collect_erasure_ids(entries: Iterable[LedgerEntry]) -> set[str]:
    return {erasure.id for entry in entries for erasure in entry.erasures}
