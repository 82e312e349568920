"""Finds the long runs of bytes that a new file shares with an old one, as rsync does."""

import numba
import numpy as np
from numba import int64, uint64

from expunge.data.kernels.siphash import READONLY_BYTES, load_word, track_siphash

# The old file is indexed at this interval, so a run is found within this many of its positions.
_ANCHOR_INTERVAL = 128
# After twice that many positions without a run, as in a compressed column, this many are skipped.
_SKIPPED_BYTES = 1024
_ANCHOR_BYTES = 16
_MIN_COPY_BYTES = 96


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
@track_siphash
def _hash_anchor(data: np.ndarray, position: int, slot_count: int) -> int:
    first_word, second_word = load_word(data, uint64(position)), load_word(data, uint64(position + 8))
    mixed = first_word * uint64(0x9E3779B97F4A7C15) + second_word * uint64(0xBF58476D1CE4E5B9)
    return (mixed >> uint64(32)) * uint64(slot_count) >> uint64(32)  # type: ignore[no-any-return]


@numba.njit((READONLY_BYTES, READONLY_BYTES), cache=True, nogil=True)  # type: ignore[untyped-decorator]
@track_siphash
def find_copies(old: np.ndarray, new: np.ndarray) -> np.ndarray:
    """Return int64[n, 3]: the offset in `new`, the offset in `old` and the size of each run, ascending in `new`."""
    anchors = np.zeros(8 * len(old) // _ANCHOR_INTERVAL + 1, np.uint32)
    for position in range(_ANCHOR_INTERVAL, len(old) - _ANCHOR_BYTES, _ANCHOR_INTERVAL):
        anchors[_hash_anchor(old, position, len(anchors))] = position
    copies = np.empty((len(new) // _MIN_COPY_BYTES, 3), np.int64)
    count = position = previous_end = miss_count = 0
    while position + _ANCHOR_BYTES <= len(new):
        anchor = int64(anchors[_hash_anchor(new, position, len(anchors))])
        if anchor:
            start, end, shift = position, position, anchor - position
            last_end = min(len(new), len(old) - shift) - 8
            while end <= last_end and load_word(new, uint64(end)) == load_word(old, uint64(end + shift)):
                end += 8
            while start > max(previous_end, -shift) and new[start - 1] == old[start - 1 + shift]:
                start -= 1
            if end > position and end - start >= _MIN_COPY_BYTES:
                copies[count, 0], copies[count, 1], copies[count, 2] = start, start + shift, end - start
                count, position, previous_end, miss_count = count + 1, end - 1, end, 0
        miss_count += 1
        position += 1 if miss_count % (2 * _ANCHOR_INTERVAL) else _SKIPPED_BYTES
    return copies[:count]
