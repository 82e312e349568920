"""Integers less their minimum, each in the same number of bits, from the low bits of little-endian bytes on.

A value is read as one unaligned word, so 8 readable bytes must follow the packed ones.
"""

import numba
import numpy as np
from numba import int64, types, uint64

from expunge.data.kernels.siphash import READONLY_BYTES, READONLY_OFFSETS, load_word, track_siphash

# A wider value would not fit one word after a shift of up to 7 bits. It takes 64 bits, and so needs no shift.
_MAX_SHIFTED_WIDTH = 56


@numba.njit(types.uint8[::1](READONLY_OFFSETS, int64, uint64), cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _pack_bits(values: np.ndarray, minimum: int, width: int) -> np.ndarray:
    words = np.zeros(len(values) * int64(width) // 64 + 2, np.uint64)
    for row in range(uint64(len(values))):
        value, index, shift = uint64(values[row] - minimum), row * width >> uint64(6), row * width & uint64(63)
        words[index] |= value << shift
        words[index + uint64(1)] = value >> uint64(1) >> (uint64(63) - shift)
    return words.view(np.uint8)[: (len(values) * int64(width) + 7) // 8]


def pack_integers(values: np.ndarray) -> tuple[np.ndarray, int, int]:
    """Return the bytes for the non-empty `values` (int64), their minimum, and their width in bits."""
    minimum = int(values.min())
    width = (int(values.max()) - minimum).bit_length()
    width = width if width <= _MAX_SHIFTED_WIDTH else 64
    return _pack_bits(values, minimum, width), minimum, width


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
@track_siphash
def _read_bits(data: np.ndarray, row: int, width: int) -> int:
    word = load_word(data, row * width >> uint64(3))
    mask = ~uint64(0) if width == 64 else (uint64(1) << width) - uint64(1)
    return int64(word >> (row * width & uint64(7)) & mask)  # type: ignore[no-any-return]


# Unpacking a segment takes microseconds, so it keeps the GIL, which a thread can wait 5 ms to get back.
_UNPACK_SIGNATURE = types.int64[::1](READONLY_BYTES, int64, int64, uint64)


@numba.njit(_UNPACK_SIGNATURE, cache=True)  # type: ignore[untyped-decorator]
@track_siphash
def unpack_integers(data: np.ndarray, count: int, minimum: int, width: int) -> np.ndarray:
    values = np.empty(count, np.int64)
    for row in range(uint64(count)):
        values[row] = minimum + _read_bits(data, row, width)
    return values


@numba.njit(_UNPACK_SIGNATURE, cache=True)  # type: ignore[untyped-decorator]
@track_siphash
def unpack_offsets(data: np.ndarray, count: int, minimum: int, width: int) -> np.ndarray:
    """Return 0, followed by the cumulative sums of the `count` packed values."""
    offsets = np.empty(count + 1, np.int64)
    offsets[0] = total = 0
    for row in range(uint64(count)):
        total += minimum + _read_bits(data, row, width)
        offsets[row + uint64(1)] = total
    return offsets


@numba.njit((READONLY_BYTES, int64, int64, uint64, READONLY_BYTES, READONLY_BYTES), cache=True)  # type: ignore[untyped-decorator]
@track_siphash
def unpack_word_pairs(
    data: np.ndarray, count: int, minimum: int, width: int, first_words: np.ndarray, second_words: np.ndarray
) -> np.ndarray:
    """Return uint64[count, 2]: for each packed index, that word of the bytes `first_words` and `second_words`."""
    pairs, word_count = np.empty((count, 2), np.uint64), uint64(min(len(first_words), len(second_words)) // 8)
    for row in range(uint64(count)):
        index = uint64(minimum + _read_bits(data, row, width))
        if index >= word_count:
            raise IndexError("a packed index is out of range")
        pairs[row, 0] = load_word(first_words, uint64(8) * index)
        pairs[row, 1] = load_word(second_words, uint64(8) * index)
    return pairs
