"""A run: the tombstones of consecutive ledger entries, with sorted indexes, as immutable checked tables.

A tombstone's position is its number in ledger order within the run. The tables are in memory, or mapped from a file
(`storage/ledger/tombstone_files.py`). Tombstones are permanent, so a run has no Python object for each erasure.
"""

import functools
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from expunge.data.tombstones.checked_table import CheckedTable, create_checked_table
from expunge.data.tombstones.sorted_index import SortedIndex, create_sorted_index
from expunge.formats import ERASURE_ID_BYTES, TOMBSTONE_BYTES, LedgerEntry, LedgerErasure, LedgerHead, Message

# Each run costs a lookup one filter probe, and each merge rewrites its inputs. A run is merged with the next one until
# it is this many times larger, which keeps both logarithmic.
_SIZE_RATIO = 4
_MIN_RUN_TOMBSTONES = 1024
# Bounds the memory of a merge, at about 200 bytes for each tombstone.
_MAX_RUN_TOMBSTONES = 2**21
_SHARD_INDEX_BLOCK_SIZE = 2**16
_ERASURE_ID_TYPE = np.dtype((np.bytes_, 2 * ERASURE_ID_BYTES))
# The types of the tables that `TombstoneRun` describes. Each is a multiple of 8 bytes.
_ORIGIN_TYPE = np.dtype([("sequence", "<i8"), ("erasure_index", "<i4"), ("shard_index", "<i4")])
_ERASURE_TYPE = np.dtype([("id", _ERASURE_ID_TYPE), ("received_at", "<f8"), ("start", "<i4"), ("end", "<i4")])
_ENTRY_TYPE = np.dtype([("digest_prefix", "<u8"), ("tombstone_count", "<i4"), ("erasure_count", "<i4")])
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
    """`tables` may extend past `header.head`. Whatever follows that entry is ignored.

    For each tombstone: its `words`, and its `origins` in the ledger.
    For each erasure: `erasures`, with the range of its tombstones' positions.
    For each entry: `entries`, with the run's counts through it. Its digest tells whether the run belongs to a chain.
    """

    def __init__(self, header: RunHeader, tables: Mapping[str, CheckedTable]) -> None:
        self.header = header
        self.tables = tables
        # By block number, the verified shard indexes (uint16) of the blocks that `find_shard_positions` has read.
        self._shard_index_blocks: dict[int, np.ndarray] = {}

    @property
    def is_damaged(self) -> bool:
        """Whether a read has found a damaged row."""
        return any(table.is_damaged for table in self.tables.values())

    @functools.cached_property
    def targets(self) -> SortedIndex:
        """From the hash of what a tombstone erases, a user or a record, to the tombstone's position."""
        return self._get_index("targets")

    @functools.cached_property
    def record_owners(self) -> SortedIndex:
        """From a user's hash to the positions of the tombstones of that user's individual records."""
        return self._get_index("record_owners")

    @functools.cached_property
    def erasure_indexes(self) -> SortedIndex:
        """From the key of an erasure id to the index of the erasure."""
        return self._get_index("erasure_indexes")

    def read_words(self, positions: slice | np.ndarray) -> np.ndarray:
        """Return the tombstones at `positions` as uint64[n, 4]."""
        return self.tables["words"].read_rows(positions)

    def read_origins(self, positions: slice | np.ndarray) -> np.ndarray:
        """Return the `sequence`, `erasure_index` and `shard_index` of the tombstones at `positions`."""
        return self.tables["origins"].read_rows(positions).view(_ORIGIN_TYPE)[:, 0]

    def find_shard_positions(self, shard_index: int, start: int, end: int) -> np.ndarray:
        """Return the positions in [`start`, `end`) that list `shard_index`. A wave's jobs all search the same."""
        parts = [np.empty(0, np.int64)]
        for number in range(start // _SHARD_INDEX_BLOCK_SIZE, -(-end // _SHARD_INDEX_BLOCK_SIZE)):
            first = number * _SHARD_INDEX_BLOCK_SIZE
            if (block := self._shard_index_blocks.get(number)) is None:
                origins = self.read_origins(slice(first, first + _SHARD_INDEX_BLOCK_SIZE))
                block = self._shard_index_blocks[number] = origins["shard_index"].astype(np.uint16)
            offset = max(start - first, 0)
            parts.append(first + offset + np.flatnonzero(block[offset : end - first] == shard_index))
        return np.concatenate(parts)

    def read_erasures(self, indexes: slice | np.ndarray) -> np.ndarray:
        return self.tables["erasures"].read_rows(indexes).view(_ERASURE_TYPE)[:, 0]

    def read_entries(self, after_sequence: int, sequence: int) -> np.ndarray:
        rows = slice(after_sequence - self.header.parent.sequence, sequence - self.header.parent.sequence)
        return self.tables["entries"].read_rows(rows).view(_ENTRY_TYPE)[:, 0]

    def count_tombstones(self, sequence: int) -> int:
        """Return the number of this run's tombstones through `sequence`."""
        if sequence <= self.header.parent.sequence:
            return 0
        if sequence >= self.header.head.sequence:
            return self.header.tombstone_count
        return int(self.read_entries(sequence - 1, sequence)["tombstone_count"][0])

    def select_prefix(self, head: LedgerHead) -> "TombstoneRun | None":
        """Return the part of this run that ends with `head`, or None if `head` is not one of its entries."""
        if head == self.header.head:
            return self
        if not self.header.parent.sequence < head.sequence < self.header.head.sequence:
            return None
        digest_prefix, tombstone_count, erasure_count = self.read_entries(head.sequence - 1, head.sequence).item()
        if digest_prefix != _get_digest_prefix(head.digest):
            return None
        header = replace(self.header, head=head, tombstone_count=tombstone_count, erasure_count=erasure_count)
        prefix = TombstoneRun(header, self.tables)
        prefix._shard_index_blocks = self._shard_index_blocks
        return prefix

    def list_erasure_ids(self, positions: np.ndarray) -> list[str]:
        """Return the id of the erasure of the tombstone at each of `positions`."""
        erasure_ids = self.read_erasures(self.read_origins(positions)["erasure_index"])["id"]
        return [erasure_id.decode() for erasure_id in erasure_ids.tolist()]

    def find_user_positions(self, user_hash: np.ndarray) -> np.ndarray:
        """Return the positions of the tombstones of the user and of the user's records, in ascending order."""
        positions = self.targets.list_positions(user_hash)
        if self.header.has_record_tombstones:
            positions = np.union1d(positions, self.record_owners.list_positions(user_hash))
        return positions[positions < self.header.tombstone_count]

    def find_erasure(self, erasure_id: str) -> LedgerErasure | None:
        (key,) = _compute_erasure_keys(np.array([erasure_id.encode()], _ERASURE_ID_TYPE))
        indexes = self.erasure_indexes.list_positions(key)[::-1]
        erasures = self.read_erasures(indexes[indexes < self.header.erasure_count])
        for stored_id, received_at, start, end in erasures.tolist():
            # Ids can share a key: NumPy truncates a long one, and ignores trailing null bytes.
            if stored_id.decode() == erasure_id:
                words, origins = self.read_words(slice(start, end)), self.read_origins(slice(start, end))
                shard_indexes = origins["shard_index"].astype("<u2").tobytes()
                return LedgerErasure(erasure_id, received_at, words.tobytes(), shard_indexes)
        return None

    def _get_index(self, name: str) -> SortedIndex:
        return SortedIndex(*(self.tables[f"{name}/{field}"] for field in SortedIndex._fields))


def get_targets(words: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return, for tombstones as uint64[n, 4], whether each names one record, and the hash of what it erases."""
    names_record = (words[:, 2] | words[:, 3]) != 0
    targets = words[:, :2].copy()
    targets[names_record] = words[names_record, 2:]
    return names_record, targets


def create_run(entries: Sequence[LedgerEntry], head_digest: bytes) -> TombstoneRun:
    """Return the run of one or more consecutive `entries`, the last of which has `head_digest`."""
    digests = [*(entry.parent_digest for entry in entries[1:]), head_digest]
    head = LedgerHead(entries[-1].sequence, head_digest)
    return _create_run(entries[0].parent_head, head, entries, list(map(_get_digest_prefix, digests)))


def create_partial_run(parent: LedgerHead, head: LedgerHead, entries: Sequence[LedgerEntry]) -> TombstoneRun:
    """Return a run that lacks the tombstones outside `entries`. It must never be stored or merged."""
    return _create_run(parent, head, entries, 0)


def _create_run(
    parent: LedgerHead, head: LedgerHead, entries: Sequence[LedgerEntry], digest_prefixes: list[int] | int
) -> TombstoneRun:
    erasures = [erasure for entry in entries for erasure in entry.erasures]
    counts = np.array([len(erasure.tombstones) // TOMBSTONE_BYTES for erasure in erasures], np.int64)
    sequences = np.array([entry.sequence for entry in entries for _ in entry.erasures], np.int64)
    words = np.frombuffer(b"".join(erasure.tombstones for erasure in erasures), "<u8").reshape(-1, 4)
    origins = np.empty(len(words), _ORIGIN_TYPE)
    origins["sequence"] = sequences.repeat(counts)
    origins["erasure_index"] = np.arange(len(erasures)).repeat(counts)
    origins["shard_index"] = np.frombuffer(b"".join(erasure.shard_indexes for erasure in erasures), "<u2")
    erasure_rows = np.array([(erasure.id.encode(), erasure.received_at, 0, 0) for erasure in erasures], _ERASURE_TYPE)
    entry_rows = np.empty(head.sequence - parent.sequence, _ENTRY_TYPE)
    entry_rows["digest_prefix"] = digest_prefixes
    entry_rows["erasure_count"] = sequences.searchsorted(np.arange(parent.sequence, head.sequence) + 1, "right")
    return _index_rows(parent, head, words, origins, erasure_rows, entry_rows)


def merge_runs(runs: Sequence[TombstoneRun]) -> TombstoneRun:
    """Return one run with the entries of the consecutive `runs`."""
    if len(runs) == 1:
        return runs[0]
    parts, erasure_count = [], 0
    for run in runs:
        header, positions = run.header, slice(run.header.tombstone_count)
        origins, entries = run.read_origins(positions), run.read_entries(header.parent.sequence, header.head.sequence)
        origins["erasure_index"] += erasure_count
        entries["erasure_count"] += erasure_count
        parts.append((run.read_words(positions), origins, run.read_erasures(slice(header.erasure_count)), entries))
        erasure_count += header.erasure_count
    tables = list(map(np.concatenate, zip(*parts, strict=True)))
    del parts
    return _index_rows(runs[0].header.parent, runs[-1].header.head, *tables)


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


def _index_rows(
    parent: LedgerHead,
    head: LedgerHead,
    words: np.ndarray,
    origins: np.ndarray,
    erasures: np.ndarray,
    entries: np.ndarray,
) -> TombstoneRun:
    """Fill in the tombstones' positions in `erasures` and `entries`, and build the tables and indexes."""
    bounds = origins["erasure_index"].searchsorted(np.arange(len(erasures) + 1, dtype=np.int32))
    erasures["start"], erasures["end"] = bounds[:-1], bounds[1:]
    entries["tombstone_count"] = bounds[entries["erasure_count"]]
    rows = {"words": words, "origins": origins, "erasures": erasures, "entries": entries}
    tables = {name: create_checked_table(values) for name, values in rows.items()}
    names_record, targets = get_targets(words)
    indexes = {
        "targets": create_sorted_index(targets),
        "record_owners": create_sorted_index(words[names_record, :2], np.flatnonzero(names_record)),
        "erasure_indexes": create_sorted_index(_compute_erasure_keys(erasures["id"].copy())),
    }
    for name, index in indexes.items():
        tables |= {f"{name}/{field}": table for field, table in index._asdict().items()}
    return TombstoneRun(RunHeader(parent, head, len(words), len(erasures), bool(names_record.any())), tables)


def _compute_erasure_keys(erasure_ids: np.ndarray) -> np.ndarray:
    """Reduce the four words of each id's text to two. Ids are keyed hashes, so few share a key."""
    words = erasure_ids.view("<u8").reshape(-1, 4)
    keys: np.ndarray = words[:, :2] * _ODD_MULTIPLIER + words[:, 2:]
    return keys


def _get_digest_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:_DIGEST_PREFIX_BYTES])
