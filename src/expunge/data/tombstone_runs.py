"""A run: the tombstones of consecutive ledger entries, with sorted indexes, as immutable named arrays.

A tombstone's position is its number in ledger order within the run. The arrays are in memory, or mapped from a file
(`storage/tombstone_files.py`). Tombstones are permanent, so a run has no Python object for each erasure.
"""

import functools
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from expunge.data.sorted_index import SortedIndex, create_sorted_index
from expunge.formats import ERASURE_ID_BYTES, TOMBSTONE_BYTES, LedgerEntry, LedgerErasure, LedgerHead, Message

# Each run costs a lookup one filter probe, and each merge rewrites its inputs. A run is merged with the next one until
# it is this many times larger, which keeps both logarithmic.
_SIZE_RATIO = 4
_MIN_RUN_TOMBSTONES = 1024
# Bounds the memory of a merge, at about 130 bytes for each tombstone.
_MAX_RUN_TOMBSTONES = 2**21
_ERASURE_ID_TYPE = np.dtype((np.bytes_, 2 * ERASURE_ID_BYTES))
_DIGEST_PREFIX_BYTES = 8
_ODD_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class RunHeader(Message, frozen=True):
    # The run holds the entries after `parent`, through `head`.
    parent: LedgerHead
    head: LedgerHead
    tombstone_count: int
    erasure_count: int
    has_record_tombstones: bool


class TombstoneRun:
    """`arrays` may extend past `header.head`. Whatever follows that entry is ignored.

    For each tombstone: `words` (uint64[4]), `sequences`, `shard_indexes`, and `erasure_indexes` into the next two.
    For each erasure: `erasure_ids` and `received_times`.
    For each entry: `digest_prefixes`, which tell whether the run belongs to a given chain.
    """

    def __init__(self, header: RunHeader, arrays: Mapping[str, np.ndarray]) -> None:
        self.header = header
        self.arrays = arrays

    @functools.cached_property
    def targets(self) -> SortedIndex:
        """From the hash of what a tombstone erases, a user or a record, to the tombstone's position."""
        return self._get_index("targets")

    @functools.cached_property
    def record_owners(self) -> SortedIndex:
        """From a user's hash to the positions of the tombstones of that user's individual records."""
        return self._get_index("record_owners")

    @functools.cached_property
    def erasures(self) -> SortedIndex:
        """From the key of an erasure id to the index of the erasure."""
        return self._get_index("erasures")

    def count_tombstones(self, sequence: int) -> int:
        """Return the number of this run's tombstones through `sequence`."""
        if sequence <= self.header.parent.sequence:
            return 0
        if sequence >= self.header.head.sequence:
            return self.header.tombstone_count
        return int(self.arrays["sequences"].searchsorted(sequence, "right"))

    def select_prefix(self, head: LedgerHead) -> "TombstoneRun | None":
        """Return the part of this run that ends with `head`, or None if `head` is not one of its entries."""
        if head == self.header.head:
            return self
        if not self.header.parent.sequence < head.sequence < self.header.head.sequence:
            return None
        entry_index = head.sequence - self.header.parent.sequence - 1
        if self.arrays["digest_prefixes"][entry_index] != _get_digest_prefix(head.digest):
            return None
        tombstone_count = self.count_tombstones(head.sequence)
        erasure_count = int(self.arrays["erasure_indexes"][tombstone_count - 1]) + 1 if tombstone_count else 0
        header = replace(self.header, head=head, tombstone_count=tombstone_count, erasure_count=erasure_count)
        return TombstoneRun(header, self.arrays)

    def list_erasure_ids(self, positions: np.ndarray) -> list[str]:
        """Return the id of the erasure of the tombstone at each of `positions`."""
        erasure_ids = self.arrays["erasure_ids"][self.arrays["erasure_indexes"][positions]]
        return [erasure_id.decode() for erasure_id in erasure_ids.tolist()]

    def find_user_positions(self, user_hash: np.ndarray) -> np.ndarray:
        """Return the positions of the tombstones of the user and of the user's records, in ascending order."""
        positions = self.targets.list_positions(user_hash)
        if self.header.has_record_tombstones:
            positions = np.union1d(positions, self.record_owners.list_positions(user_hash))
        return positions[positions < self.header.tombstone_count]

    def find_erasure(self, erasure_id: str) -> LedgerErasure | None:
        arrays, (key,) = self.arrays, _compute_erasure_keys(np.array([erasure_id.encode()], _ERASURE_ID_TYPE))
        for index in self.erasures.list_positions(key)[::-1]:
            # Ids can share a key: NumPy truncates a long one, and ignores trailing null bytes.
            if index < self.header.erasure_count and arrays["erasure_ids"][index].decode() == erasure_id:
                indexes = arrays["erasure_indexes"]
                rows = slice(indexes.searchsorted(index, "left"), indexes.searchsorted(index, "right"))
                tombstones, shard_indexes = arrays["words"][rows].tobytes(), arrays["shard_indexes"][rows].tobytes()
                return LedgerErasure(erasure_id, float(arrays["received_times"][index]), tombstones, shard_indexes)
        return None

    def _get_index(self, name: str) -> SortedIndex:
        return SortedIndex(*(self.arrays[f"{name}/{field}"] for field in SortedIndex._fields))


def get_targets(words: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return, for tombstones as uint64[n, 4], whether each names one record, and the hash of what it erases."""
    names_record = (words[:, 2] | words[:, 3]) != 0
    targets = words[:, :2].copy()
    targets[names_record] = words[names_record, 2:]
    return names_record, targets


def create_run(entries: Sequence[LedgerEntry], head_digest: bytes) -> TombstoneRun:
    """Return the run of one or more consecutive `entries`, the last of which has `head_digest`."""
    erasures = [erasure for entry in entries for erasure in entry.erasures]
    counts = np.array([len(erasure.tombstones) // TOMBSTONE_BYTES for erasure in erasures], np.int64)
    digests = [*(entry.parent_digest for entry in entries[1:]), head_digest]
    arrays = {
        "words": np.frombuffer(b"".join(erasure.tombstones for erasure in erasures), "<u8").reshape(-1, 4),
        "sequences": np.array([entry.sequence for entry in entries for _ in entry.erasures], np.int64).repeat(counts),
        "shard_indexes": np.frombuffer(b"".join(erasure.shard_indexes for erasure in erasures), "<u2"),
        "erasure_indexes": np.arange(len(erasures), dtype=np.int32).repeat(counts),
        "erasure_ids": np.array([erasure.id.encode() for erasure in erasures], _ERASURE_ID_TYPE),
        "received_times": np.array([erasure.received_at for erasure in erasures], np.float64),
        "digest_prefixes": np.array(list(map(_get_digest_prefix, digests)), np.uint64),
    }
    parent = LedgerHead(entries[0].sequence - 1, entries[0].parent_digest)
    return _index_arrays(parent, LedgerHead(entries[-1].sequence, head_digest), arrays)


def merge_runs(runs: Sequence[TombstoneRun]) -> TombstoneRun:
    """Return one run with the entries of the consecutive `runs`."""
    if len(runs) == 1:
        return runs[0]
    tombstone_counts = [run.header.tombstone_count for run in runs]
    erasure_counts = [run.header.erasure_count for run in runs]
    row_counts = {
        **dict.fromkeys(["words", "sequences", "shard_indexes", "erasure_indexes"], tombstone_counts),
        **dict.fromkeys(["erasure_ids", "received_times"], erasure_counts),
        "digest_prefixes": [run.header.head.sequence - run.header.parent.sequence for run in runs],
    }
    arrays = {
        name: np.concatenate([run.arrays[name][:count] for run, count in zip(runs, counts, strict=True)])
        for name, counts in row_counts.items()
    }
    arrays["erasure_indexes"] += np.cumsum([0, *erasure_counts[:-1]], dtype=np.int32).repeat(tombstone_counts)
    return _index_arrays(runs[0].header.parent, runs[-1].header.head, arrays)


def group_runs_for_merging(runs: Sequence[TombstoneRun]) -> list[list[TombstoneRun]]:
    """Partition the consecutive `runs` into the groups that should each become one run."""
    groups: list[list[TombstoneRun]] = []
    sizes: list[int] = []
    for run in runs:
        group, size = [run], run.header.tombstone_count
        while groups and _should_merge(sizes[-1], size):
            group, size = groups.pop() + group, sizes.pop() + size
        groups.append(group)
        sizes.append(size)
    return groups


def _should_merge(older_size: int, newer_size: int) -> bool:
    is_small = older_size < max(_SIZE_RATIO * newer_size, _MIN_RUN_TOMBSTONES)
    return is_small and older_size + newer_size <= _MAX_RUN_TOMBSTONES


def _index_arrays(parent: LedgerHead, head: LedgerHead, arrays: dict[str, np.ndarray]) -> TombstoneRun:
    words, erasure_ids = arrays["words"], arrays["erasure_ids"]
    names_record, targets = get_targets(words)
    indexes = {
        "targets": create_sorted_index(targets),
        "record_owners": create_sorted_index(words[names_record, :2], np.flatnonzero(names_record)),
        "erasures": create_sorted_index(_compute_erasure_keys(erasure_ids)),
    }
    for name, index in indexes.items():
        arrays |= {f"{name}/{field}": array for field, array in index._asdict().items()}
    return TombstoneRun(RunHeader(parent, head, len(words), len(erasure_ids), bool(names_record.any())), arrays)


def _compute_erasure_keys(erasure_ids: np.ndarray) -> np.ndarray:
    """Reduce the four words of each id's text to two. Ids are keyed hashes, so few share a key."""
    words = erasure_ids.view("<u8").reshape(-1, 4)
    keys: np.ndarray = words[:, :2] * _ODD_MULTIPLIER + words[:, 2:]
    return keys


def _get_digest_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:_DIGEST_PREFIX_BYTES])
