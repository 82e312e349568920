"""SipHash-2-4 with 128-bit output, over whole columns. A hash is two little-endian uint64 words.

The rows of a block are hashed side by side, one word of each at a time, so that the rounds are vectorized. They are
ordered by descending length, so the rows that have a further word are always a prefix of the lanes.
"""

import hashlib
from pathlib import Path

import numba
import numpy as np
import pyarrow as pa
from numba import types, uint64

from expunge.data.kernels.columns import get_packed_values
from expunge.data.kernels.kernel_sources import track_sources
from expunge.errors import InvariantError

# For the kernels of other files that call `load_word`.
track_siphash = track_sources(Path(__file__))

_State = tuple[int, int, int, int]
READONLY_WORD_ROWS = types.Array(types.uint64, 2, "C", readonly=True)
READONLY_BYTES = types.Array(types.uint8, 1, "C", readonly=True)
READONLY_OFFSETS = types.Array(types.int64, 1, "C", readonly=True)
_LANE_COUNT = 256
# The words of a value beyond this number are hashed one row at a time.
_MAX_LANE_WORDS = 64
# Of the hashes that `check_known_answer` computes.
_KNOWN_DIGEST = "99db22839f288146e16aea6d363b50d9"


@numba.njit(cache=True, nogil=True, forceinline=True)  # type: ignore[untyped-decorator]
def _rotate_left(word: int, bit_count: int) -> int:
    return (word << uint64(bit_count)) | (word >> uint64(64 - bit_count))  # type: ignore[no-any-return]


@numba.njit(cache=True, nogil=True, forceinline=True)  # type: ignore[untyped-decorator]
def _run_rounds(v0: int, v1: int, v2: int, v3: int) -> _State:
    """Run two rounds."""
    for _ in range(2):
        v0 += v1
        v2 += v3
        v1 = _rotate_left(v1, 13) ^ v0
        v3 = _rotate_left(v3, 16) ^ v2
        v0 = _rotate_left(v0, 32) + v3
        v2 += v1
        v1 = _rotate_left(v1, 17) ^ v2
        v3 = _rotate_left(v3, 21) ^ v0
        v2 = _rotate_left(v2, 32)
    return v0, v1, v2, v3


@numba.njit(cache=True, nogil=True, forceinline=True)  # type: ignore[untyped-decorator]
def _absorb_word(v0: int, v1: int, v2: int, v3: int, word: int) -> _State:
    v0, v1, v2, v3 = _run_rounds(v0, v1, v2, v3 ^ word)
    return v0 ^ word, v1, v2, v3


@numba.njit(cache=True, nogil=True, forceinline=True)  # type: ignore[untyped-decorator]
def _get_lane_indexes(lane: int) -> _State:
    """Constant distances let the compiler prove that the lanes do not overlap."""
    distance = uint64(_LANE_COUNT)
    return lane + distance, lane + uint64(2) * distance, lane + uint64(3) * distance, lane + uint64(4) * distance


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
def load_word(data: np.ndarray, position: int) -> int:
    """Return the little-endian word of `data` at the unsigned `position`."""
    word = uint64(0)
    # Unsigned indexes avoid the negative-index check, so that the eight byte loads compile to one load.
    for index in range(8):
        word |= uint64(data[position + uint64(index)]) << uint64(8 * index)
    return word  # type: ignore[no-any-return]


@numba.njit(cache=True, nogil=True, inline="always")  # type: ignore[untyped-decorator]
def _load_last_bytes(data: np.ndarray, position: int, byte_count: int) -> int:
    if position + uint64(8) <= uint64(len(data)):
        mask = (uint64(1) << uint64(8) * byte_count) - uint64(1)
        return load_word(data, position) & mask  # type: ignore[no-any-return]
    word = uint64(0)
    for index in range(byte_count):
        word |= uint64(data[position + index]) << uint64(8) * index
    return word  # type: ignore[no-any-return]


@numba.njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _absorb_lanes(lanes: np.ndarray, count: int) -> None:
    """`lanes` holds the four state words of each lane, and then its next message word, `_LANE_COUNT` items apart."""
    for i0 in range(uint64(count)):
        i1, i2, i3, i4 = _get_lane_indexes(i0)
        lanes[i0], lanes[i1], lanes[i2], lanes[i3] = _absorb_word(lanes[i0], lanes[i1], lanes[i2], lanes[i3], lanes[i4])


@numba.njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _finish_lanes(lanes: np.ndarray, count: int) -> None:
    """Replace the first two state words of each lane with its hash."""
    for i0 in range(uint64(count)):
        i1, i2, i3, _ = _get_lane_indexes(i0)
        v0, v1, v2, v3 = _run_rounds(*_run_rounds(lanes[i0], lanes[i1], lanes[i2] ^ uint64(0xEE), lanes[i3]))
        lanes[i0] = v0 ^ v1 ^ v2 ^ v3
        v0, v1, v2, v3 = _run_rounds(*_run_rounds(v0, v1 ^ uint64(0xDD), v2, v3))
        lanes[i1] = v0 ^ v1 ^ v2 ^ v3


@numba.njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _order_lanes(offsets: np.ndarray, first_row: int, rows: np.ndarray, lane_counts: np.ndarray) -> None:
    """Fill `rows` by descending word count, and set `lane_counts[n]` to the number of rows with at least n words."""
    lane_counts[:] = 0
    for row in range(uint64(first_row), uint64(first_row + len(rows))):
        lane_counts[min(uint64(offsets[row + uint64(1)] - offsets[row]) >> uint64(3), uint64(_MAX_LANE_WORDS))] += 1
    longer_count = 0
    for word_count in range(_MAX_LANE_WORDS, -1, -1):
        lane_counts[word_count], longer_count = longer_count, longer_count + lane_counts[word_count]
    for row in range(uint64(first_row), uint64(first_row + len(rows))):
        bucket = min(uint64(offsets[row + uint64(1)] - offsets[row]) >> uint64(3), uint64(_MAX_LANE_WORDS))
        rows[uint64(lane_counts[bucket])] = row
        lane_counts[bucket] += 1


@numba.njit(  # type: ignore[untyped-decorator]
    types.uint64[:, ::1](uint64, uint64, READONLY_WORD_ROWS, READONLY_BYTES, READONLY_OFFSETS), cache=True, nogil=True
)
def _hash_rows(key0: int, key1: int, prefixes: np.ndarray, data: np.ndarray, offsets: np.ndarray) -> np.ndarray:
    hashes = np.empty((len(prefixes), 2), np.uint64)
    lanes = np.empty(5 * _LANE_COUNT, np.uint64)
    lane_rows = lanes.reshape(5, _LANE_COUNT)
    v0, v1, v2, v3, words = lane_rows[0], lane_rows[1], lane_rows[2], lane_rows[3], lane_rows[4]
    rows = np.empty(_LANE_COUNT, np.uint64)
    starts, sizes, last_words = np.empty_like(rows), np.empty_like(rows), np.empty_like(rows)
    lane_counts = np.empty(_MAX_LANE_WORDS + 1, np.int64)
    for first_row in range(0, len(prefixes), _LANE_COUNT):
        count = uint64(min(_LANE_COUNT, len(prefixes) - first_row))
        # This pass reads `data` in its own order, so the hardware prefetches the block for the later ones.
        for index in range(count):
            start = uint64(offsets[uint64(first_row) + index])
            size = uint64(offsets[uint64(first_row) + index + uint64(1)]) - start
            last_bytes = _load_last_bytes(data, start + (size & ~uint64(7)), size & uint64(7))
            last_words[index] = last_bytes | (size + uint64(8 * prefixes.shape[1])) << uint64(56)
        _order_lanes(offsets, first_row, rows[:count], lane_counts)
        for lane in range(count):
            starts[lane] = offsets[rows[lane]]
            sizes[lane] = offsets[rows[lane] + uint64(1)] - offsets[rows[lane]]
        v0[:] = key0 ^ uint64(0x736F6D6570736575)
        v1[:] = key1 ^ uint64(0x646F72616E646F6D ^ 0xEE)
        v2[:] = key0 ^ uint64(0x6C7967656E657261)
        v3[:] = key1 ^ uint64(0x7465646279746573)
        for column in range(uint64(prefixes.shape[1])):
            for lane in range(count):
                words[lane] = prefixes[rows[lane], column]
            _absorb_lanes(lanes, count)
        for index in range(min(sizes[0] >> uint64(3), uint64(_MAX_LANE_WORDS))):
            for lane in range(uint64(lane_counts[index + uint64(1)])):
                words[lane] = load_word(data, starts[lane] + uint64(8) * index)
            _absorb_lanes(lanes, uint64(lane_counts[index + uint64(1)]))
        for lane in range(uint64(lane_counts[_MAX_LANE_WORDS])):
            state = v0[lane], v1[lane], v2[lane], v3[lane]
            for index in range(uint64(_MAX_LANE_WORDS), sizes[lane] >> uint64(3)):
                state = _absorb_word(*state, load_word(data, starts[lane] + uint64(8) * index))
            v0[lane], v1[lane], v2[lane], v3[lane] = state
        for lane in range(count):
            words[lane] = last_words[rows[lane] - uint64(first_row)]
        _absorb_lanes(lanes, count)
        _finish_lanes(lanes, count)
        for lane in range(count):
            hashes[rows[lane], 0], hashes[rows[lane], 1] = v0[lane], v1[lane]
    return hashes


def _run_kernel(key: bytes, prefixes: np.ndarray, data: np.ndarray, offsets: np.ndarray) -> np.ndarray:
    key0, key1 = np.frombuffer(key, np.uint64)
    hashes: np.ndarray = _hash_rows(key0, key1, np.ascontiguousarray(prefixes), data, offsets)
    return hashes


def hash_column(key: bytes, column: pa.Array | pa.ChunkedArray, prefixes: np.ndarray | None = None) -> np.ndarray:
    """Return uint64[n, 2]: for each row, the hash of its `prefixes` words (uint64[n, k]) followed by its value.

    `key` has 16 bytes. The hash of a null value is unspecified.
    """
    if prefixes is None:
        prefixes = np.empty((len(column), 0), np.uint64)
    return _run_kernel(key, prefixes, *get_packed_values(column))


def hash_words(key: bytes, words: np.ndarray) -> np.ndarray:
    """Return uint64[n, 2]: the hash of each row of `words` (uint64[n, k])."""
    return _run_kernel(key, words, np.empty(0, np.uint8), np.zeros(len(words) + 1, np.int64))


def check_known_answer() -> None:
    """Raise InvariantError if the kernel computes another function, with which an erasure would match nobody."""
    offsets = np.append(0, np.cumsum(np.arange(0, 600, 7)))
    prefixes = np.arange(len(offsets) - 1, dtype=np.uint64).reshape(-1, 1)
    hashes = _run_kernel(bytes(range(16)), prefixes, np.arange(offsets[-1]).astype(np.uint8), offsets)
    if (digest := hashlib.sha256(hashes.tobytes()).hexdigest()[:32]) != _KNOWN_DIGEST:
        raise InvariantError(f"SipHash gives {digest=}, expected {_KNOWN_DIGEST}: install Expunge and Numba again")


if not numba.config.DISABLE_JIT:
    check_known_answer()
