"""An immutable map from 128-bit keys to their positions, in flat arrays that can be mapped from a file.

The keys are sorted by their first word. Almost every lookup misses, so a blocked Bloom filter answers first, at the
cost of one cache miss where a binary search has about twenty (journal/tombstone-runs.md).

The lookups take microseconds, and keep the GIL: a thread that releases it can wait 5 ms to get it back.
"""

from typing import NamedTuple

import numba
import numpy as np
from numba import types, uint64

from expunge.data.siphash import READONLY_WORD_ROWS

# Greater than every position, so that the minimum of two results is the earlier match.
NOT_FOUND = 2**31 - 1
# With five bits for each key, about 0.2% of the lookups that miss pass the filter.
_KEYS_PER_FILTER_WORD = 3
_FILTER_BITS_PER_KEY = 5
_WORDS = types.Array(types.uint64, 1, "C", readonly=True)
_POSITIONS = types.Array(types.int32, 1, "C", readonly=True)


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


@numba.njit(  # type: ignore[untyped-decorator]
    types.void(_WORDS, _WORDS, _WORDS, _POSITIONS, READONLY_WORD_ROWS, types.int64, types.int64, types.int32[::1]),
    cache=True,
)
def _lower_positions(
    bloom_filter: np.ndarray,
    first_words: np.ndarray,
    second_words: np.ndarray,
    positions: np.ndarray,
    queries: np.ndarray,
    end_position: int,
    offset: int,
    results: np.ndarray,
) -> None:
    # A loop this short keeps the most cache misses in flight, so the words are tested in a second one.
    filter_words = np.empty(len(queries), np.uint64)
    for row in range(uint64(len(queries))):
        filter_words[row] = bloom_filter[_get_word_index(queries[row, 0], len(bloom_filter))]
    candidate_rows, candidate_count = np.empty(len(queries) + 1, np.int32), uint64(0)
    for row in range(uint64(len(queries))):
        candidate_rows[candidate_count] = row
        mask = _compute_mask(queries[row, 0])
        candidate_count += uint64(filter_words[row] & mask == mask)
    for candidate in candidate_rows[:candidate_count]:
        index = np.searchsorted(first_words, queries[candidate, 0])
        while index < len(first_words) and first_words[index] == queries[candidate, 0]:
            if second_words[index] == queries[candidate, 1] and positions[index] < end_position:
                results[candidate] = min(results[candidate], offset + positions[index])
            index += 1


@numba.njit(  # type: ignore[untyped-decorator]
    types.boolean(_WORDS, _WORDS, _POSITIONS, _WORDS, types.int64, types.int64), cache=True
)
def _has_any_first_word(
    bloom_filter: np.ndarray,
    first_words: np.ndarray,
    positions: np.ndarray,
    queries: np.ndarray,
    start_position: int,
    end_position: int,
) -> bool:
    for query in queries:
        mask = _compute_mask(query)
        if bloom_filter[_get_word_index(query, len(bloom_filter))] & mask == mask:
            index = np.searchsorted(first_words, query)
            while index < len(first_words) and first_words[index] == query:
                if start_position <= positions[index] < end_position:
                    return True
                index += 1
    return False


class SortedIndex(NamedTuple):
    """A key may occur at several positions."""

    bloom_filter: np.ndarray
    # These three have one item for each key, in the order of `first_words`.
    first_words: np.ndarray
    second_words: np.ndarray
    positions: np.ndarray

    def find_positions(self, queries: np.ndarray) -> np.ndarray:
        """Return the first position (int32) of each of `queries` (uint64[n, 2]), or NOT_FOUND."""
        results = np.full(len(queries), NOT_FOUND, np.int32)
        self.lower_positions(queries, NOT_FOUND, 0, results)
        return results

    def lower_positions(self, queries: np.ndarray, end_position: int, offset: int, results: np.ndarray) -> None:
        """Lower `results[i]` (int32) to `offset` plus each position of `queries[i]` that is below `end_position`."""
        _lower_positions(*self, np.ascontiguousarray(queries), end_position, offset, results)

    def has_any_first_word(self, first_words: np.ndarray, start_position: int, end_position: int) -> bool:
        """Return whether a key in [`start_position`, `end_position`) starts with one of `first_words` (uint64[n])."""
        arrays = (self.bloom_filter, self.first_words, self.positions)
        return bool(_has_any_first_word(*arrays, first_words, start_position, end_position))

    def list_positions(self, key: np.ndarray) -> np.ndarray:
        """Return every position of `key` (uint64[2]), in ascending order."""
        rows = slice(self.first_words.searchsorted(key[0], "left"), self.first_words.searchsorted(key[0], "right"))
        return np.sort(self.positions[rows][self.second_words[rows] == key[1]])


def create_sorted_index(keys: np.ndarray, positions: np.ndarray | None = None) -> SortedIndex:
    """Index the uniformly distributed `keys` (uint64[n, 2]) at `positions`, which default to their row numbers."""
    order = np.argsort(np.ascontiguousarray(keys[:, 0]))
    first_words = keys[:, 0].take(order)
    sorted_positions = (order if positions is None else positions.take(order)).astype(np.int32)
    return SortedIndex(_create_filter(first_words), first_words, keys[:, 1].take(order), sorted_positions)
