"""An immutable map from 128-bit keys to their positions, in two checked tables that can be mapped from a file.

The keys are sorted by their first word. Almost every lookup misses, so a blocked Bloom filter answers first, at the
cost of one cache miss where a binary search has about twenty (journal/decisions/tombstone-runs.md).

A lookup verifies every row that its result depends on, so a damaged table raises an error and never hides a key.

The lookups take microseconds, and keep the GIL: a thread that releases it can wait 5 ms to get it back.
"""

from pathlib import Path
from typing import NamedTuple

import numba
import numpy as np
from numba import types, uint64

from expunge.data.kernels.kernel_sources import track_sources
from expunge.data.kernels.siphash import READONLY_WORD_ROWS
from expunge.data.tombstones import checked_table
from expunge.data.tombstones.checked_table import CheckedTable, create_checked_table, extend_checksum

# Greater than every position, so that the minimum of two results is the earlier match.
NOT_FOUND = 2**31 - 1
# With five bits for each key, about 0.2% of the lookups that miss pass the filter.
_KEYS_PER_FILTER_WORD = 3
_FILTER_BITS_PER_KEY = 5
_WORDS = types.Array(types.uint64, 1, "C", readonly=True)
# The rows and the salt of the filter, and those of the keys.
_track_checked_table = track_sources(Path(checked_table.__file__))
_TABLES = (READONLY_WORD_ROWS, uint64, READONLY_WORD_ROWS, uint64)


@numba.njit(cache=True, inline="always")  # type: ignore[untyped-decorator]
def _get_word_index(first_word: int, word_count: int) -> int:
    """Return the index of the key's filter word, from its high 32 bits."""
    word_index: int = ((first_word >> uint64(32)) * uint64(word_count)) >> uint64(32)
    return word_index


@numba.njit(cache=True, inline="always")  # type: ignore[untyped-decorator]
def _compute_mask(first_word: int) -> int:
    """Return the key's bits in its filter word, from its low 30 bits."""
    mask: int = uint64(0)
    for bit_number in range(_FILTER_BITS_PER_KEY):
        mask |= uint64(1) << ((first_word >> uint64(6 * bit_number)) & uint64(63))
    return mask


@numba.njit(types.uint64[::1](_WORDS), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _create_filter(first_words: np.ndarray) -> np.ndarray:
    bloom_filter = np.zeros(len(first_words) // _KEYS_PER_FILTER_WORD + 1, np.uint64)
    for first_word in first_words:
        bloom_filter[_get_word_index(first_word, len(bloom_filter))] |= _compute_mask(first_word)
    return bloom_filter


@numba.njit(cache=True)  # type: ignore[untyped-decorator]
def _list_true_rows(values: np.ndarray) -> np.ndarray:
    """Like `np.flatnonzero`, but faster if few `values` are true. Their length is a multiple of 8."""
    rows, count, words = np.empty(len(values), np.int32), 0, values.view(np.uint64)
    for word in range(len(words)):
        if words[word]:
            for row in range(8 * word, 8 * word + 8):
                rows[count] = row
                count += values[row]
    return rows[:count]


@numba.njit(cache=True)  # type: ignore[untyped-decorator]
@_track_checked_table
def _probe_filter(bloom_filter: np.ndarray, salt: int, first_words: np.ndarray) -> tuple[np.ndarray, bool]:
    """Return the rows of `first_words` that pass the filter, and whether the words that were read are intact."""
    # A loop this short keeps the most cache misses in flight, so the words are tested in a second one.
    filter_words, checksums = np.empty(len(first_words), np.uint64), np.empty(len(first_words), np.uint64)
    for row in range(uint64(len(first_words))):
        index = _get_word_index(first_words[row], len(bloom_filter))
        filter_words[row], checksums[row] = bloom_filter[index, 0], bloom_filter[index, 1]
    # This loop is vectorized, because no iteration depends on another.
    is_candidate, differences = np.zeros(len(first_words) + -len(first_words) % 8, np.bool_), uint64(0)
    for row in range(uint64(len(first_words))):
        index, mask = _get_word_index(first_words[row], len(bloom_filter)), _compute_mask(first_words[row])
        differences |= extend_checksum(salt + index, filter_words[row]) ^ checksums[row]
        is_candidate[row] = filter_words[row] & mask == mask
    return _list_true_rows(is_candidate), differences == 0


@numba.njit(  # type: ignore[untyped-decorator]
    types.Tuple((types.int64, types.int64, types.boolean))(READONLY_WORD_ROWS, uint64, uint64), cache=True
)
@_track_checked_table
def _find_key_rows(keys: np.ndarray, salt: int, first_word: int) -> tuple[int, int, bool]:
    """Return the range of the `keys` with `first_word`, and whether it and its two neighbors are intact.

    The table was sorted when it was written, so intact neighbors prove the range, whatever else the search has read.
    """
    start = end = int(np.searchsorted(keys[:, 0], first_word))
    while end < len(keys) and keys[end, 0] == first_word:
        end += 1
    is_intact = True
    for index in range(max(start - 1, 0), min(end + 1, len(keys))):
        checksum = salt + uint64(index)
        for column in range(3):
            checksum = extend_checksum(checksum, keys[index, column])
        is_intact &= checksum == keys[index, 3]
    return start, end, is_intact


@numba.njit(  # type: ignore[untyped-decorator]
    types.boolean(*_TABLES, READONLY_WORD_ROWS, types.int64, types.int64, types.int32[::1]), cache=True
)
@_track_checked_table
def _lower_positions(
    bloom_filter: np.ndarray,
    filter_salt: int,
    keys: np.ndarray,
    key_salt: int,
    queries: np.ndarray,
    end_position: int,
    offset: int,
    results: np.ndarray,
) -> bool:
    """Return whether the rows that were read are intact."""
    candidate_rows, is_intact = _probe_filter(bloom_filter, filter_salt, queries[:, 0].copy())
    previous, position = -1, np.int64(NOT_FOUND)
    # A key may occur many times in both `queries` and `keys`. Sorting lets equal queries share one scan of its rows.
    for candidate in candidate_rows[np.argsort(queries[:, 0][candidate_rows])]:
        first_word, second_word = queries[candidate, 0], queries[candidate, 1]
        if previous < 0 or first_word != queries[previous, 0] or second_word != queries[previous, 1]:
            start, end, is_range_intact = _find_key_rows(keys, key_salt, first_word)
            is_intact &= is_range_intact
            previous, position = candidate, np.int64(NOT_FOUND)
            for index in range(start, end):
                if keys[index, 1] == second_word and np.int64(keys[index, 2]) < end_position:
                    position = min(position, offset + np.int64(keys[index, 2]))
        results[candidate] = min(results[candidate], position)
    return bool(is_intact)


@numba.njit(  # type: ignore[untyped-decorator]
    types.UniTuple(types.boolean, 2)(*_TABLES, _WORDS, types.int64, types.int64), cache=True
)
@_track_checked_table
def _has_any_first_word(
    bloom_filter: np.ndarray,
    filter_salt: int,
    keys: np.ndarray,
    key_salt: int,
    queries: np.ndarray,
    start_position: int,
    end_position: int,
) -> tuple[bool, bool]:
    """Return the answer, and whether the rows that were read are intact."""
    candidate_rows, is_intact = _probe_filter(bloom_filter, filter_salt, queries)
    for candidate in candidate_rows:
        start, end, is_range_intact = _find_key_rows(keys, key_salt, queries[candidate])
        is_intact &= is_range_intact
        for index in range(start, end):
            if start_position <= np.int64(keys[index, 2]) < end_position:
                return True, is_intact
    return False, is_intact


class SortedIndex(NamedTuple):
    """A key may occur at several positions. The methods raise UnavailableError if they read a damaged row."""

    bloom_filter: CheckedTable
    # The two words of each key, and its position, in the order of the first word.
    keys: CheckedTable

    def find_positions(self, queries: np.ndarray) -> np.ndarray:
        """Return the first position (int32) of each of `queries` (uint64[n, 2]), or NOT_FOUND."""
        results = np.full(len(queries), NOT_FOUND, np.int32)
        self.lower_positions(queries, NOT_FOUND, 0, results)
        return results

    def lower_positions(self, queries: np.ndarray, end_position: int, offset: int, results: np.ndarray) -> None:
        """Lower `results[i]` (int32) to `offset` plus each position of `queries[i]` that is below `end_position`."""
        if not _lower_positions(*self._get_tables(), np.ascontiguousarray(queries), end_position, offset, results):
            self.keys.raise_damage_error()

    def has_any_first_word(self, first_words: np.ndarray, start_position: int, end_position: int) -> bool:
        """Return whether a key in [`start_position`, `end_position`) starts with one of `first_words` (uint64[n])."""
        has_key, is_intact = _has_any_first_word(*self._get_tables(), first_words, start_position, end_position)
        if not is_intact:
            self.keys.raise_damage_error()
        return bool(has_key)

    def list_positions(self, key: np.ndarray) -> np.ndarray:
        """Return every position of `key` (uint64[2]), in ascending order."""
        start, end, is_intact = _find_key_rows(self.keys.rows, self.keys.salt, key[0])
        if not is_intact:
            self.keys.raise_damage_error()
        rows = self.keys.read_rows(slice(start, end))
        return np.sort(rows[rows[:, 1] == key[1], 2]).astype(np.int32)

    def _get_tables(self) -> tuple[np.ndarray, int, np.ndarray, int]:
        return self.bloom_filter.rows, self.bloom_filter.salt, self.keys.rows, self.keys.salt


def create_sorted_index(keys: np.ndarray, positions: np.ndarray | None = None) -> SortedIndex:
    """Index the uniformly distributed `keys` (uint64[n, 2]) at `positions`, which default to their row numbers."""
    first_words = np.ascontiguousarray(keys[:, 0])
    order = np.argsort(first_words)
    sorted_positions = (order if positions is None else positions.take(order)).astype(np.uint64)
    rows = np.column_stack([keys.take(order, axis=0), sorted_positions])
    return SortedIndex(create_checked_table(_create_filter(first_words)), create_checked_table(rows))
