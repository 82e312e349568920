"""Finds the runs of bytes that a new file shares with an old one, as rsync does, and rebuilds the new file from them.

Removing one user renumbers the users of a segment, which changes a byte or two in most rows. So a run is as short as a
row, and the search first continues at the distance of the previous run (journal/decisions/bucket-backups.md).
"""

import numba
import numpy as np
from numba import int64, uint64

from expunge.data.kernels.siphash import READONLY_BYTES, load_word, track_siphash

# The old file is indexed at this interval, so a run is found within this many of its positions.
_ANCHOR_INTERVAL = 32
_ANCHOR_BYTES = 16
# After this many positions without a run, as in new records or a model, as many are skipped.
_SKIPPED_BYTES = 512
_COPIES = numba.types.Array(int64, 2, "C", readonly=True)


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
@track_siphash
def _hash_anchor(data: np.ndarray, position: int, slot_count: int) -> int:
    first_word, second_word = load_word(data, uint64(position)), load_word(data, uint64(position + 8))
    mixed = first_word * uint64(0x9E3779B97F4A7C15) + second_word * uint64(0xBF58476D1CE4E5B9)
    return (mixed >> uint64(32)) * uint64(slot_count) >> uint64(32)  # type: ignore[no-any-return]


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
@track_siphash
def _has_run(old: np.ndarray, old_position: int, new: np.ndarray, position: int) -> bool:
    return (
        old_position + _ANCHOR_BYTES <= len(old)
        and load_word(old, uint64(old_position)) == load_word(new, uint64(position))
        and load_word(old, uint64(old_position + 8)) == load_word(new, uint64(position + 8))
    )


@numba.njit((READONLY_BYTES, READONLY_BYTES), cache=True, nogil=True)  # type: ignore[untyped-decorator]
@track_siphash
def find_copies(old: np.ndarray, new: np.ndarray) -> np.ndarray:
    """Return int64[n, 3]: the offset in `new`, the offset in `old` and the size of each run, ascending in `new`.

    `old` has less than 4 GiB.
    """
    anchors = np.zeros(4 * len(old) // _ANCHOR_INTERVAL + 1, np.uint32)
    for position in range(0, len(old) - _ANCHOR_BYTES, _ANCHOR_INTERVAL):
        anchors[_hash_anchor(old, position, len(anchors))] = position
    copies = np.empty((len(new) // _ANCHOR_BYTES, 3), np.int64)
    count = position = previous_end = miss_count = shift = 0
    while position + _ANCHOR_BYTES <= len(new):
        if not _has_run(old, position + shift, new, position):
            # The fields at the start of a row are no anchor, so a lookup there would only cost a cache miss.
            anchor = int64(anchors[_hash_anchor(new, position, len(anchors))]) if miss_count >= _ANCHOR_BYTES else 0
            if not _has_run(old, anchor, new, position):
                miss_count += 1
                position += 1 if miss_count % _SKIPPED_BYTES else _SKIPPED_BYTES
                continue
            shift = anchor - position
        start, end, last_end = position, position, min(len(new), len(old) - shift)
        while end + 8 <= last_end and load_word(new, uint64(end)) == load_word(old, uint64(end + shift)):
            end += 8
        while end < last_end and new[end] == old[end + shift]:
            end += 1
        while start > max(previous_end, -shift) and new[start - 1] == old[start - 1 + shift]:
            start -= 1
        copies[count, 0], copies[count, 1], copies[count, 2] = start, start + shift, end - start
        count, position, previous_end, miss_count = count + 1, end, end, 0
    return copies[:count]


@numba.njit((READONLY_BYTES, _COPIES), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def extract_literals(new: np.ndarray, copies: np.ndarray) -> np.ndarray:
    """Return the bytes of `new` outside `copies`, which are from `find_copies`."""
    literals = np.empty(len(new) - copies[:, 2].sum(), np.uint8)
    count = end = 0
    for index in range(len(copies)):
        offset = copies[index, 0]
        literals[count : count + offset - end] = new[end:offset]
        count, end = count + offset - end, offset + copies[index, 2]
    literals[count:] = new[end:]
    return literals


@numba.njit((READONLY_BYTES, _COPIES, READONLY_BYTES), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def apply_copies(old: np.ndarray, copies: np.ndarray, literals: np.ndarray) -> np.ndarray:
    """Return the new file, or raise ValueError if `copies` do not fit. Their sizes are not negative."""
    new = np.empty(len(literals) + copies[:, 2].sum(), np.uint8)
    count = end = 0
    for index in range(len(copies)):
        offset, old_offset, size = copies[index, 0], copies[index, 1], copies[index, 2]
        if not (0 <= offset - end <= len(literals) - count and 0 <= old_offset <= len(old) - size):
            raise ValueError("a copied range lies outside its file")
        new[end:offset] = literals[count : count + offset - end]
        new[offset : offset + size] = old[old_offset : old_offset + size]
        count, end = count + offset - end, offset + size
    new[end:] = literals[count:]
    return new
