"""Tombstones: keyed hashes of erased users and records, and the index that matches stored records against them."""

import itertools
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_validity
from expunge.data.kernels.siphash import hash_column
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.tombstones.keys import compute_key_fingerprint, derive_key
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.data.tombstones.runs import TombstoneRun, create_run, get_targets, group_runs_for_merging, merge_runs
from expunge.data.tombstones.sealing import ResultCipher
from expunge.data.tombstones.sorted_index import NOT_FOUND
from expunge.errors import InvariantError
from expunge.formats import LedgerEntry, LedgerErasure, LedgerHead, ShardResult


def compute_user_hashes(user_ids: pa.Array | pa.ChunkedArray, key: bytes) -> np.ndarray:
    """Return the keyed hash (uint64[n, 2]) of each canonical user id."""
    return hash_column(derive_key(key, "user id"), user_ids)


def compute_record_id_hashes(user_hashes: np.ndarray, record_ids: pa.Array | pa.ChunkedArray, key: bytes) -> np.ndarray:
    """Return the keyed hash of each pair of user and record id, or zeros where the record id is null."""
    hashes = hash_column(derive_key(key, "record id"), record_ids, user_hashes)
    hashes[~get_validity(record_ids)] = 0
    return hashes


def compute_tombstones(
    user_ids: Sequence[str], record_ids: Sequence[str | None], key: bytes, ensemble: EnsembleConfig
) -> tuple[np.ndarray, np.ndarray]:
    """Return the tombstones (uint8[n, 32]) and shard indexes (uint16[n]) of canonical ids, in input order.

    A record id of None stands for the whole user.
    """
    if len(user_ids) != len(record_ids):
        raise ValueError(f"the lengths differ: {len(user_ids)=}, {len(record_ids)=}")
    user_column = pa.array(user_ids, pa.large_string())
    user_hashes, hashes = compute_user_hashes(user_column, key), np.zeros((len(user_ids), 2), "V16")
    hashes[:, :1] = user_hashes.view("V16")
    if record_ids.count(None) < len(record_ids):
        hashes[:, 1:] = compute_record_id_hashes(user_hashes, pa.array(record_ids, pa.large_string()), key).view("V16")
    return hashes.view(np.uint8), compute_shard_indexes(user_column, ensemble)


def compute_tombstone_fingerprints(words: np.ndarray) -> np.ndarray:
    """Return a uint64 that identifies each tombstone (uint64[n, 4]) within its erasure."""
    fingerprints: np.ndarray = words[:, 0] ^ words[:, 2]
    return fingerprints


class Matches(NamedTuple):
    """The erased rows of a table, and the positions in the index of the first tombstones that match them."""

    rows: np.ndarray
    # int32[len(rows), 2]: the tombstone of the user, and that of the record. Either may be NOT_FOUND.
    positions: np.ndarray

    def create_remaining_mask(self, row_count: int) -> np.ndarray:
        is_remaining = np.ones(row_count, np.bool_)
        is_remaining[self.rows] = False
        return is_remaining

    def expand_rows(self, row_count: int, source_rows: np.ndarray) -> "Matches":
        """Return the matches of a table whose row `i` repeats row `source_rows[i]` of this one's `row_count` rows."""
        is_erased = np.zeros(row_count, np.bool_)
        is_erased[self.rows] = True
        (rows,) = is_erased.take(source_rows).nonzero()
        return Matches(rows, self.positions[self.rows.searchsorted(source_rows[rows])])


class _RunRange(NamedTuple):
    """The positions [`start`, `end`) of `run`. Adding `offset` turns them into positions in the index."""

    run: TombstoneRun
    offset: int
    start: int
    end: int


def check_entries(entries: Sequence[LedgerEntry], parent_sequence: int, key: bytes) -> None:
    """Raise InvariantError unless `entries` follow `parent_sequence` without a gap, and were hashed with `key`."""
    key_fingerprint = compute_key_fingerprint(key)
    for expected_sequence, entry in enumerate(entries, parent_sequence + 1):
        if entry.sequence != expected_sequence:
            raise InvariantError(f"the ledger has a gap: {entry.sequence=}, {expected_sequence=}")
        if entry.key_fingerprint != key_fingerprint:
            raise InvariantError(f"the ledger was written with another tombstone key: {entry.sequence=}")


class TombstoneIndex:
    """The tombstones of all ledger entries. A tombstone's position is its number in ledger order.

    Whether a record is erased depends on its hashes alone. The shard indexes in a ledger entry describe only one
    layout (`listed_shards.py`), so they say which shard reports on a tombstone, and no lookup depends on them.

    A sequence that is passed to a method names an entry of the chain that ends with `head`. A method that reads a
    damaged row raises UnavailableError. Threads may query at the same time.
    """

    def __init__(self, key: bytes, runs: Sequence[TombstoneRun] = ()) -> None:
        """`runs` are consecutive and start with the first entry."""
        self.key = key
        # Replaced in one assignment, and never changed in place.
        self._runs = list(runs)
        # The last result of `_list_ranges`, which a job needs for each segment, after its runs and its arguments.
        self._last_ranges: tuple[tuple[list[TombstoneRun], int, int], list[_RunRange]] | None = None

    @property
    def runs(self) -> Sequence[TombstoneRun]:
        return self._runs

    @property
    def head(self) -> LedgerHead:
        return self._runs[-1].header.head if self._runs else LedgerHead()

    @property
    def sequence(self) -> int:
        """The sequence of the last entry."""
        return self.head.sequence

    @property
    def has_record_tombstones(self) -> bool:
        """Whether matching records requires their record ids."""
        return any(run.header.has_record_tombstones for run in self._runs)

    def add_entries(self, entries: Sequence[LedgerEntry], head_digest: bytes = b"") -> None:
        """Append `entries`, or raise InvariantError and add none if they leave a gap or use another key.

        Without `head_digest`, the digest of the last entry, the leader accepts no result from this index.
        """
        check_entries(entries, self.sequence, self.key)
        if entries:
            self._runs = list(map(merge_runs, group_runs_for_merging([*self._runs, create_run(entries, head_digest)])))

    def find_erasure(self, erasure_id: str) -> LedgerErasure | None:
        return next((erasure for run in reversed(self._runs) if (erasure := run.find_erasure(erasure_id))), None)

    def find_erasure_ids(self, user_hash: bytes) -> list[str]:
        """Return the ids of the erasures that name the user or one of the user's records, oldest first."""
        key, erasure_ids = np.frombuffer(user_hash, "<u8"), []
        for run in self._runs:
            if len(positions := run.find_user_positions(key)):
                erasure_ids += run.list_erasure_ids(positions)
        return list(dict.fromkeys(erasure_ids))

    def find_matching_erasure_ids(self, user_hashes: np.ndarray, record_ids: pa.Array | pa.ChunkedArray) -> set[str]:
        """Return the id of every erasure that names one of the records, by itself or through its user."""
        rows = self.match_records(user_hashes, record_ids, self.sequence).rows
        if not len(rows):
            return set()
        first_words = user_hashes[rows, 0]
        record_words = compute_record_id_hashes(user_hashes[rows], record_ids.take(rows), self.key)[:, 0]
        fingerprints = {*first_words.tolist(), *(first_words ^ record_words).tolist()}
        erasure_ids: set[str] = set()
        for user_hash, run in itertools.product(np.unique(user_hashes[rows], axis=0), self._runs):
            if len(positions := run.find_user_positions(user_hash)):
                candidates = compute_tombstone_fingerprints(run.read_words(positions)).tolist()
                erasure_ids.update(run.list_erasure_ids(positions[[item in fingerprints for item in candidates]]))
        return erasure_ids

    def match_records(
        self,
        user_hashes: np.ndarray,
        record_ids: pa.Array | pa.ChunkedArray | None,
        sequence: int,
        clean_sequence: int = 0,
    ) -> Matches:
        """Match records against the tombstones through `sequence`.

        `record_ids` may be None if `has_record_tombstones` is false. The caller knows that no tombstone through
        `clean_sequence` matches, so the runs that end by then are skipped.
        """
        ranges = self._list_ranges(clean_sequence, sequence)
        user_positions = _find_first_positions(user_hashes, ranges)
        if record_ids is None or not len(candidates := _find_record_owners(user_hashes, ranges)):
            (rows,) = (user_positions != NOT_FOUND).nonzero()
            positions = np.empty((len(rows), 2), np.int32)
            positions[:, 0], positions[:, 1] = user_positions[rows], NOT_FOUND
            return Matches(rows, positions)
        hashes = compute_record_id_hashes(user_hashes[candidates], record_ids.take(candidates), self.key)
        record_positions = np.full_like(user_positions, NOT_FOUND)
        record_positions[candidates] = _find_first_positions(hashes, ranges)
        rows = np.flatnonzero(np.minimum(user_positions, record_positions) != NOT_FOUND)
        return Matches(rows, np.column_stack([user_positions[rows], record_positions[rows]]))

    def needs_record_ids(self, user_hashes: np.ndarray, sequence: int, clean_sequence: int = 0) -> bool:
        """Return whether `match_records` with these arguments would read `record_ids`."""
        if not self.has_record_tombstones:
            return False
        return len(_find_record_owners(user_hashes, self._list_ranges(clean_sequence, sequence))) > 0

    def may_name_users(self, first_words: np.ndarray, after_sequence: int, sequence: int) -> bool:
        """Return whether a tombstone in (`after_sequence`, `sequence`] may name one of the users or a record of theirs.

        `first_words` (uint64[n]) holds the first word of each user's hash. There are no false negatives.
        """
        return any(
            run.targets.has_any_first_word(first_words, start, end)
            or (run.header.has_record_tombstones and run.record_owners.has_any_first_word(first_words, start, end))
            for run, _, start, end in self._list_ranges(after_sequence, sequence)
        )

    def is_shard_named(self, shard_index: int, after_sequence: int, sequence: int) -> bool:
        """Return whether an entry in (`after_sequence`, `sequence`] lists `shard_index`."""
        ranges = self._list_ranges(after_sequence, sequence)
        return any(len(run.find_shard_positions(shard_index, start, end)) for run, _, start, end in ranges)

    def create_results(
        self, shard_index: int, after_sequence: int, sequence: int, matches: Sequence[Matches], weights_digest: bytes
    ) -> tuple[ShardResult, ...]:
        """Return a result for each erasure in (`after_sequence`, `sequence`] that lists `shard_index`.

        A shard that the ledger does not list returns sealed results, for the tombstones that name a user of `matches`.

        `matches` lists each erased record once. A record counts for the first erasure in the ledger that names it.
        """
        word_arrays, erasure_ids = [], []
        is_listed = is_shard_listed(shard_index)
        matched_users = None if is_listed else self._find_matched_users(matches, sequence)
        if matched_users is not None and not len(matched_users):
            return ()
        for run, _, start, end in self._list_ranges(after_sequence, sequence):
            if matched_users is None:
                rows = run.find_shard_positions(shard_index, start, end)
            else:
                first_words = run.read_words(slice(start, end))[:, 0]
                candidates = matched_users.take(np.searchsorted(matched_users, first_words), mode="clip")
                rows = start + np.flatnonzero(candidates == first_words)
            if len(rows):
                word_arrays.append(run.read_words(rows))
                erasure_ids += run.list_erasure_ids(rows)
        if not erasure_ids:
            return ()
        words, match_counts = np.concatenate(word_arrays), self._count_matches(matches, after_sequence, sequence)
        names_record, targets = get_targets(words)
        ranges = self._list_ranges(0, sequence)
        positions = _find_first_positions(targets, ranges).tolist()
        user_positions = _find_first_positions(words[:, :2], ranges).tolist()
        is_record = names_record.tolist()
        indexes_by_erasure: dict[str, list[int]] = {}
        for index, erasure_id in enumerate(erasure_ids):
            indexes_by_erasure.setdefault(erasure_id, []).append(index)

        results = []
        for erasure_id, indexes in indexes_by_erasure.items():
            counts = [match_counts[positions[index], erasure_id] for index in indexes]
            # A record that the erasure names both by itself and through its user is one matched record.
            whole_users = {positions[index] for index in indexes if not is_record[index]}
            matched_records = sum(
                count
                for index, count in zip(indexes, counts, strict=True)
                if not (is_record[index] and user_positions[index] in whole_users)
            )
            encoded_counts = np.array(counts, "<u4").tobytes()
            results.append(
                ShardResult(erasure_id, shard_index, matched_records, encoded_counts, counts.count(0), weights_digest)
            )
        if is_listed:
            return tuple(results)
        cipher, fingerprints = ResultCipher(self.key), compute_tombstone_fingerprints(words)
        return tuple(
            cipher.seal_result(result, fingerprints[indexes_by_erasure[result.erasure_id]].tobytes())
            for result in results
        )

    def _find_matched_users(self, matches: Sequence[Matches], sequence: int) -> np.ndarray:
        """Return the first word of the hash of each user with a record in `matches`, sorted and distinct."""
        positions = np.unique(np.concatenate([np.empty((0, 2), np.int32), *(match.positions for match in matches)]))
        first_words = [
            run.read_words(positions[(positions >= offset) & (positions < offset + end)] - offset)[:, 0]
            for run, offset, _, end in self._list_ranges(0, sequence)
        ]
        return np.unique(np.concatenate([np.empty(0, np.uint64), *first_words]))

    def map_erasure_ids(self, positions: np.ndarray, after_sequence: int, sequence: int) -> dict[int, str]:
        """Return the erasure id of each of `positions` whose tombstone is in (`after_sequence`, `sequence`]."""
        erasure_ids: dict[int, str] = {}
        for run, offset, start, end in self._list_ranges(after_sequence, sequence):
            if len(selected := positions[(positions >= offset + start) & (positions < offset + end)]):
                erasure_ids.update(zip(selected.tolist(), run.list_erasure_ids(selected - offset), strict=True))
        return erasure_ids

    def _count_matches(
        self, matches: Sequence[Matches], after_sequence: int, sequence: int
    ) -> Counter[tuple[int, str]]:
        """Count the records for each pair of a tombstone's first position and the id of a record's first erasure.

        The erasures of one entry share a sequence, so their positions order them. A record that was already erased
        through `after_sequence` is not counted.
        """
        positions = np.concatenate([np.empty((0, 2), np.int32), *(match.positions for match in matches)])
        earliest_positions = np.minimum(positions[:, 0], positions[:, 1]).astype(np.int64)
        # A position has 31 bits, so one integer holds the pair, and a one-dimensional sort finds the distinct ones.
        pairs, counts = np.unique(earliest_positions[:, None] << 32 | positions, return_counts=True)
        erasure_ids = self.map_erasure_ids(pairs >> 32, after_sequence, sequence)
        match_counts: Counter[tuple[int, str]] = Counter()
        for pair, count in zip(pairs.tolist(), counts.tolist(), strict=True):
            if (erasure_id := erasure_ids.get(pair >> 32)) is not None:
                match_counts[pair % 2**32, erasure_id] += count
        return match_counts

    def _list_ranges(self, after_sequence: int, sequence: int) -> list[_RunRange]:
        """Return the non-empty ranges of the tombstones in (`after_sequence`, `sequence`]."""
        if sequence > self.sequence:
            raise InvariantError(f"tombstones are missing: {sequence=}, but the index ends at {self.sequence}")
        ranges, offset, runs = [], 0, self._runs
        if (last_ranges := self._last_ranges) and last_ranges[0] == (runs, after_sequence, sequence):
            return last_ranges[1]
        for run in runs:
            start, end = run.count_tombstones(after_sequence), run.count_tombstones(sequence)
            if start < end:
                ranges.append(_RunRange(run, offset, start, end))
            offset += run.header.tombstone_count
        self._last_ranges = (runs, after_sequence, sequence), ranges
        return ranges


def _find_first_positions(hashes: np.ndarray, ranges: list[_RunRange]) -> np.ndarray:
    """Return the position of the first tombstone that erases each of `hashes`, or NOT_FOUND."""
    positions = np.full(len(hashes), NOT_FOUND, np.int32)
    for run, offset, _, end in ranges:
        run.targets.lower_positions(hashes, end, offset, positions)
    return positions


def _find_record_owners(user_hashes: np.ndarray, ranges: list[_RunRange]) -> np.ndarray:
    """Return the rows of the users with an erased record. Only their record ids need to be hashed."""
    positions = np.full(len(user_hashes), NOT_FOUND, np.int32)
    for run, offset, _, end in ranges:
        if run.header.has_record_tombstones:
            run.record_owners.lower_positions(user_hashes, end, offset, positions)
    return np.flatnonzero(positions != NOT_FOUND)
