"""The export of `subword` version 2: one byte for the weight and the count of each feature.

Both are rounded to the nearest of a few levels. The errors cancel in the sums over shards, and over a text's features
(journal/decisions/subword-version-2.md).
"""

import numpy as np
from numba import int64

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output

_MAGNITUDES = (32, 90, 180, 320, 550, 900, 1400, 2200, 3500, 5500, 8700, 14000, 22000)
_WEIGHT_LEVELS = np.array([0, *_MAGNITUDES, *(-magnitude for magnitude in _MAGNITUDES)], np.int32)
_COUNT_LEVELS = np.array([1, 6, 32, 64, 160, 512, 2000, 8000, 45000], np.int32)
# The weight and the count of each of the 256 codes. Code 0 stands for a feature that no record had.
CODE_WEIGHTS = np.resize(np.array([0, *np.tile(_WEIGHT_LEVELS, len(_COUNT_LEVELS))], np.int32), 256)
CODE_COUNTS = np.resize(np.array([0, *_COUNT_LEVELS.repeat(len(_WEIGHT_LEVELS))], np.int32), 256)
_CODE_ROWS = CODE_WEIGHTS << 16 | CODE_COUNTS
# It divides the number of features.
_CHUNK_SIZE = 1024


def _find_nearest_levels(levels: Array, dtype: type) -> Array:
    """Return the index in `levels` for each bit pattern of the 16-bit `dtype`."""
    values = np.arange(2**16, dtype=np.uint16).view(dtype).astype(np.int32)
    order = levels.argsort()
    return np.asarray(order[(levels[order[:-1]] + levels[order[1:]]).searchsorted(2 * values)], np.uint8)


_WEIGHT_CODES = _find_nearest_levels(_WEIGHT_LEVELS, np.int16)
_COUNT_CODES = _find_nearest_levels(_COUNT_LEVELS, np.uint16) * np.uint8(len(_WEIGHT_LEVELS)) + np.uint8(1)
_COUNT_CODES[0] = 0


@compile_kernel((declare_input(np.int32), declare_output(np.uint8)))
def encode_rows(rows: Array, codes: Array) -> None:
    for index in range(len(codes)):
        codes[index] = _WEIGHT_CODES[np.uint16(rows[index] >> 16)] + _COUNT_CODES[np.uint16(rows[index])]


@compile_kernel((declare_output(np.int32), declare_output(np.int32), declare_input(np.uint8), int64), allocates=True)
def add_decoded_rows(weight_sums: Array, count_sums: Array, codes: Array, sign: int) -> None:
    """The lookups and the additions are separate loops over each chunk, so that the additions are vectorized."""
    rows = np.empty(_CHUNK_SIZE, np.int32)
    for start in range(0, len(codes), _CHUNK_SIZE):
        for offset in range(_CHUNK_SIZE):
            rows[offset] = _CODE_ROWS[codes[np.uint64(start + offset)]]
        for offset in range(_CHUNK_SIZE):
            weight_sums[np.uint64(start + offset)] += sign * (rows[offset] >> 16)
            count_sums[np.uint64(start + offset)] += sign * (rows[offset] & 0xFFFF)
