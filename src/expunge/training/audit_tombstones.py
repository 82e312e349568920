"""The tombstones of an audit, which shares no file, cache, index or lookup kernel with the jobs that it audits."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.data.tombstones.index import compute_record_id_hashes, compute_user_hashes
from expunge.formats import LedgerEntry, LedgerHead

_HASH_TYPE = np.dtype("S16")
_BUCKET_COUNT = 1 << 21


def _compute_buckets(hashes: np.ndarray) -> np.ndarray:
    return hashes.view(np.uint32)[::4] % _BUCKET_COUNT


class ErasedHashes(NamedTuple):
    """The hash of each erased user or record, and the sequence of the entry that erased it."""

    hashes: np.ndarray
    sequences: np.ndarray


def list_erased_hashes(entries: Sequence[LedgerEntry]) -> ErasedHashes:
    data = [b"".join(erasure.tombstones for erasure in entry.erasures) for entry in entries]
    pairs = np.frombuffer(b"".join(data), _HASH_TYPE).reshape(-1, 2)
    sequences = np.array([entry.sequence for entry in entries], np.uint32)
    counts = [len(tombstones) // (2 * _HASH_TYPE.itemsize) for tombstones in data]
    # The hash of a record follows that of its user, and is zero for a whole user.
    hashes = np.where(pairs[:, 1] == b"", pairs[:, 0], pairs[:, 1])
    return ErasedHashes(hashes, sequences.repeat(counts))


class AuditTombstones(NamedTuple):
    """The tombstones of the chain through `head`."""

    head: LedgerHead = LedgerHead()
    # Sorted by hash, and then by sequence.
    erased: ErasedHashes = ErasedHashes(np.empty(0, _HASH_TYPE), np.empty(0, np.uint32))
    # Only the hashes in these buckets are searched: a binary search of byte strings would double an audit's time.
    is_bucket_used: np.ndarray = np.zeros(_BUCKET_COUNT, np.bool_)

    def extend_chain(self, parts: Sequence[ErasedHashes], head: LedgerHead) -> "AuditTombstones":
        """`parts` are those of the entries after `self.head` through `head`, oldest first."""
        hashes, sequences = map(np.concatenate, zip(self.erased, *parts, strict=True))
        order = hashes.argsort(kind="stable")
        is_bucket_used = np.zeros(_BUCKET_COUNT, np.bool_)
        is_bucket_used[_compute_buckets(hashes)] = True
        return AuditTombstones(head, ErasedHashes(hashes[order], sequences[order]), is_bucket_used)

    def create_erased_mask(self, table: pa.Table, key: bytes, sequence: int) -> np.ndarray:
        """Return whether an entry through `sequence` names each record of `table`, or its user."""
        is_erased = np.zeros(table.num_rows, np.bool_)
        if len(self.erased.hashes):
            user_hashes = compute_user_hashes(table["user_id"], key)
            for words in (user_hashes, compute_record_id_hashes(user_hashes, table["record_id"], key)):
                hashes = words.view(_HASH_TYPE)[:, 0]
                candidates = np.flatnonzero(self.is_bucket_used[_compute_buckets(hashes)])
                hashes = hashes[candidates]
                rows = np.minimum(self.erased.hashes.searchsorted(hashes), len(self.erased.hashes) - 1)
                is_erased[candidates] |= (self.erased.hashes[rows] == hashes) & (
                    self.erased.sequences[rows] <= sequence
                )
        return is_erased
