"""Hashed word unigrams and bigrams of packed UTF-8.

A token is a run of lowercase ASCII letters, digits and bytes beyond ASCII, after `character_table` has been applied.
Each token gives two feature indexes: its own, then that of its pair with the previous token or the start of the text.

Texts are processed in blocks that fit the L1 cache. Each pass is one flat loop over the block, so the lengths of
words and texts cause almost no branch mispredictions.
"""

import numpy as np
from numba import int64, types

from expunge.models.base import Array
from expunge.models.character_table import DIRECT_CODE_COUNT, FIRST_TAG_CODE
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import (
    COPY_SIZE,
    FOLD_SIZE,
    SPACE,
    copy_chunk,
    count_leading_zeros,
    count_set_bits,
    fold_chunk,
    get_item_size,
    load_uint64,
    prefetch_address,
    store_bit_positions,
    store_uint64,
)

INDEX_BITS = 18
INDEX_COUNT = 1 << INDEX_BITS
# The value of a bigram relative to that of a unigram. See journal/decisions/model-defaults.md.
BIGRAM_SCALE = 0.5

_BLOCK_SIZE = 4096
MAX_BLOCK_TEXTS = 128
# Folding and the spaces around a standalone character make a text at most this many times longer.
_MAX_GROWTH = 3
LOW_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
HIGH_MULTIPLIER = np.uint64(0xBF58476D1CE4E5B9)
_PAIR_MULTIPLIER = np.uint64(0x94D049BB133111EB)
INDEX_SHIFT = np.uint64(64 - INDEX_BITS)
START_MASK = np.uint32(0x2B5A7)
# Row `size` selects the first `size` bytes of a 16-byte chunk.
_CHUNK_MASKS = np.frombuffer(b"".join((b"\xff" * size).ljust(16, b"\0") for size in range(17)), "<u8").reshape(17, 2)

# The arguments `data`, `offsets` and `character_table`.
TEXT_ARGUMENTS = (declare_input(np.uint8), declare_input(np.int64), declare_input(np.uint64))

# `indexes` and `bounds`, which are the results, and then the buffers of the passes.
Workspace = tuple[Array, Array, Array, Array, Array, Array]
WORKSPACE_TYPE = types.Tuple(
    tuple(map(declare_output, (np.uint32, np.int64, np.uint8, np.uint32, np.uint64, np.int64)))
)


@inline_kernel
def get_address(array: Array, index: int) -> int:
    return int(int64(array.ctypes.data) + get_item_size(array) * index)


@inline_kernel
def copy_texts(
    data: Array, offsets: Array, first_row: int, character_table: Array, buffer: Array, bounds: Array
) -> int:
    """Copy a block of texts to `buffer`, each followed by a space, and write their positions to `bounds`."""
    text_count = 0
    position = int64(0)
    bounds[0] = 0
    while text_count < min(MAX_BLOCK_TEXTS, len(offsets) - 1 - first_row) and position < _BLOCK_SIZE:
        start, end = offsets[first_row + text_count], offsets[first_row + text_count + 1]
        source = start
        while source + COPY_SIZE <= len(data):
            target_address = int64(buffer.ctypes.data) + position + source - start
            ascii_size = copy_chunk(int64(data.ctypes.data) + source, target_address)
            source += ascii_size
            if source >= end or ascii_size < COPY_SIZE:
                break
        position += min(source, end) - start
        if source < end:
            position = _normalize_text(data, source, end, character_table, buffer, position)
        buffer[position] = SPACE
        position += 1
        text_count += 1
        bounds[text_count] = position
    for index in range(FOLD_SIZE):
        buffer[np.uint64(position + index)] = SPACE
    return text_count


@inline_kernel
def _normalize_text(data: Array, source: int, end: int, character_table: Array, buffer: Array, position: int) -> int:
    """Write `data[source:end]`, mapped by `character_table`, at `position`, and return the position after it."""
    while source < end:
        code = int64(data[np.uint64(source)])
        if code < 0x80:
            buffer[np.uint64(position)] = code
            source += 1
            position += 1
            continue
        size = 2 if code < 0xE0 else 3 if code < 0xF0 else 4
        if source + size > end:
            break
        encoded = code
        code &= 0x7F >> size
        for offset in range(1, size):
            code = code << 6 | int64(data[np.uint64(source + offset)]) & 0x3F
            encoded |= int64(data[np.uint64(source + offset)]) << 8 * offset
        source += size
        if code < DIRECT_CODE_COUNT:
            entry = character_table[np.uint64(code)]
        elif 0 <= code - FIRST_TAG_CODE < len(character_table) - DIRECT_CODE_COUNT:
            entry = character_table[np.uint64(code - FIRST_TAG_CODE + DIRECT_CODE_COUNT)]
        else:
            entry = np.uint64(SPACE | encoded << 8 | SPACE << 40)
        store_uint64(int64(buffer.ctypes.data) + position, entry)
        position += 8 - (count_leading_zeros(entry) >> 3)
    return position


@inline_kernel
def find_edges(buffer: Array, size: int, edges: Array, edge_masks: Array, edge_counts: Array) -> int:
    """Lowercase `buffer`, write the start and the end of each token to `edges`, and return their number."""
    edge_count: int = int64(0)
    carry = np.uint64(0)
    for chunk in range(size // FOLD_SIZE + 1):
        position = chunk * FOLD_SIZE
        token_mask = fold_chunk(int64(buffer.ctypes.data) + position)
        mask = token_mask ^ (token_mask << np.uint64(1) | carry)
        carry = token_mask >> np.uint64(FOLD_SIZE - 1)
        edge_masks[chunk] = mask
        edge_counts[chunk] = edge_count
        store_bit_positions(get_address(edges, edge_count), mask, np.uint32(position))
        edge_count += count_set_bits(mask)
    return edge_count


@inline_kernel
def count_edges_before(position: int, edge_masks: Array, edge_counts: Array) -> int:
    chunk, bit = np.uint64(position) // np.uint64(FOLD_SIZE), np.uint64(position) % np.uint64(FOLD_SIZE)
    return int(edge_counts[chunk] + count_set_bits(edge_masks[chunk] & ((np.uint64(1) << bit) - np.uint64(1))))


@inline_kernel
def hash_token(buffer: Array, start: int, end: int) -> np.uint64:
    address = int64(buffer.ctypes.data)
    token_hash = np.uint64(0)
    while end - start > 16:
        token_hash = _hash_chunk(token_hash, address + start, int64(16))
        start += 16
    return _hash_chunk(token_hash, address + start, end - start)


@inline_kernel
def hash_tokens(buffer: Array, edges: Array, edge_count: int, indexes: Array, next_block_address: int) -> None:
    previous_hash = np.uint64(0)
    for token in range(edge_count // 2):
        start, end = int64(edges[np.uint64(2 * token)]), int64(edges[np.uint64(2 * token + 1)])
        # The hardware prefetcher stops between blocks, so this step, which only computes, fetches the next one.
        prefetch_address(next_block_address + start)
        token_hash = hash_token(buffer, start, end)
        indexes[np.uint64(2 * token)] = token_hash >> INDEX_SHIFT
        indexes[np.uint64(2 * token + 1)] = (previous_hash * _PAIR_MULTIPLIER + token_hash) >> INDEX_SHIFT
        previous_hash = token_hash


@inline_kernel
def _hash_chunk(state: np.uint64, address: int, size: int) -> np.uint64:
    state = (state ^ load_uint64(address) & _CHUNK_MASKS[np.uint64(size), 0]) * LOW_MULTIPLIER
    state ^= state >> np.uint64(32)
    return np.uint64((state ^ load_uint64(address + 8) & _CHUNK_MASKS[np.uint64(size), 1]) * HIGH_MULTIPLIER)


@compile_kernel((declare_input(np.int64),), allocates=True)
def create_workspace(offsets: Array) -> Workspace:
    """Allocate the buffers that `featurize_block` needs for any block of the texts that `offsets` delimits."""
    longest_size = 0
    for row in range(len(offsets) - 1):
        longest_size = max(longest_size, offsets[row + 1] - offsets[row])
    capacity = min(_BLOCK_SIZE, _MAX_GROWTH * (offsets[-1] - offsets[0]) + len(offsets))
    capacity += _MAX_GROWTH * longest_size + 2 * COPY_SIZE
    return (
        np.empty(capacity, np.uint32),
        np.empty(MAX_BLOCK_TEXTS + 1, np.int64),
        np.empty(capacity, np.uint8),
        np.empty(capacity, np.uint32),
        np.empty(capacity // FOLD_SIZE, np.uint64),
        np.empty(capacity // FOLD_SIZE, np.int64),
    )


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE))
def featurize_block(data: Array, offsets: Array, character_table: Array, first_row: int, workspace: Workspace) -> int:
    """Featurize one or more texts from `first_row` on, and return their number.

    The features of text `first_row + i` are `indexes[bounds[i]:bounds[i + 1]]`, until the next call.
    """
    indexes, bounds, buffer, edges, edge_masks, edge_counts = workspace
    text_count = copy_texts(data, offsets, first_row, character_table, buffer, bounds)
    edge_count = find_edges(buffer, bounds[text_count], edges, edge_masks, edge_counts)
    hash_tokens(buffer, edges, edge_count, indexes, int64(data.ctypes.data) + offsets[first_row + text_count])
    # A token has two edges and two features, so the edges before a text count the features before it.
    for row in range(text_count + 1):
        bound = count_edges_before(bounds[row], edge_masks, edge_counts)
        bounds[row] = bound
        indexes[bound + 1] = indexes[bound] ^ START_MASK
    return text_count
