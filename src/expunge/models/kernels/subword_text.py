"""The features of `subword`: the words, word pairs and byte 5-grams of a text's canonical form (`canonical_form`).

Version 2 has no word pairs, and keeps numbers.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

import numpy as np
from llvmlite import ir
from numba import int64, types, uint64

from expunge.models.base import Array
from expunge.models.kernels.canonical_form import NGRAM_WORKSPACE_TYPE, NgramWorkspace, canonicalize_block
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import (
    count_trailing_zeros,
    define_intrinsic,
    load_value,
    prefetch_address,
    shuffle_vectors,
    store_value,
)
from expunge.models.kernels.lanes import INT32, INTEGER_LANES, LANE_COUNT, Lanes, copy_lanes, fill_lanes
from expunge.models.kernels.text import (
    HIGH_MULTIPLIER,
    INDEX_BITS,
    INDEX_SHIFT,
    LOW_MULTIPLIER,
    MAX_BLOCK_TEXTS,
    START_MASK,
    TEXT_ARGUMENTS,
    WORKSPACE_TYPE,
    Workspace,
    create_workspace,
    get_address,
    hash_token,
    hash_tokens,
)

_NGRAM_SIZE = 5
_FIRST_MULTIPLIER = 0x9E3779B1
_SECOND_MULTIPLIER = 0x85EBCA6B
# Loops over a text write this many indexes at a time, so that their iteration counts are predictable.
_STEP_SIZE = 4 * LANE_COUNT
_WORD_LANE_COUNT = 8
_INT64 = ir.IntType(64)
_WORD_LANES = ir.VectorType(_INT64, _WORD_LANE_COUNT)


@define_intrinsic(uint64(int64, int64, int64))
def _hash_word_lanes(builder, canonical_address, spaces_address, target_address):
    """Write the indexes of the _WORD_LANE_COUNT words that follow the spaces, as `hash_token` computes them.

    Return a bit mask of the words of more than 16 bytes, whose indexes are wrong.
    """
    positions_type = ir.VectorType(INT32, _WORD_LANE_COUNT)
    spaces, ends = (load_value(builder, spaces_address, positions_type, offset) for offset in (0, 4))
    sizes = builder.sub(builder.zext(builder.sub(ends, spaces), _WORD_LANES), _WORD_LANES(1))
    vectors = []
    for lane in range(_WORD_LANE_COUNT):
        space = builder.zext(load_value(builder, spaces_address, INT32, 4 * lane), _INT64)
        vectors.append(load_value(builder, builder.add(canonical_address, space), ir.VectorType(_INT64, 2), 1))
    while len(vectors) > 2:
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [shuffle_vectors(builder, first, second, range(2 * first.type.count)) for first, second in pairs]

    def load_half(half):
        bit_counts = builder.shl(builder.sub(sizes, _WORD_LANES(8 * half)), _WORD_LANES(3))
        is_empty = builder.icmp_signed("<", bit_counts, _WORD_LANES(0))
        bit_counts = builder.select(is_empty, _WORD_LANES(0), bit_counts)
        is_partial = builder.icmp_unsigned("<", bit_counts, _WORD_LANES(64))
        cleared_bits = builder.select(is_partial, builder.shl(_WORD_LANES(-1), bit_counts), _WORD_LANES(0))
        words = shuffle_vectors(builder, vectors[0], vectors[1], range(half, 2 * _WORD_LANE_COUNT, 2))
        return builder.and_(words, builder.xor(cleared_bits, _WORD_LANES(-1)))

    hashes = builder.mul(load_half(0), _WORD_LANES(int(LOW_MULTIPLIER)))
    hashes = builder.xor(builder.xor(hashes, builder.lshr(hashes, _WORD_LANES(32))), load_half(1))
    hashes = builder.lshr(builder.mul(hashes, _WORD_LANES(int(HIGH_MULTIPLIER))), _WORD_LANES(int(INDEX_SHIFT)))
    store_value(builder, target_address, builder.trunc(hashes, positions_type))
    is_long = builder.icmp_signed(">", sizes, _WORD_LANES(16))
    return builder.zext(builder.bitcast(is_long, ir.IntType(_WORD_LANE_COUNT)), _INT64)


@inline_kernel
def _hash_words(canonical: Array, spaces: Array, word_count: int, indexes: Array, next_block_address: int) -> None:
    fill_lanes(get_address(spaces, word_count), spaces[word_count])
    for first_word in range(0, word_count, _WORD_LANE_COUNT):
        # The hardware prefetcher stops between blocks, so this step, which only computes, fetches the next one.
        prefetch_address(next_block_address + spaces[np.uint64(first_word)])
        addresses = get_address(spaces, first_word), get_address(indexes, first_word)
        long_words = _hash_word_lanes(get_address(canonical, 0), *addresses)
        while long_words:
            word = first_word + count_trailing_zeros(long_words)
            indexes[word] = hash_token(canonical, int64(spaces[word]) + 1, int64(spaces[word + 1])) >> INDEX_SHIFT
            long_words &= long_words - np.uint64(1)


@define_intrinsic(types.none(int64, int64))
def _hash_ngram_lanes(builder, source_address, target_address):
    """Write the indexes of the 5-grams that start at LANE_COUNT consecutive bytes."""
    chunk = load_value(builder, source_address, ir.VectorType(ir.IntType(8), 2 * LANE_COUNT))
    positions = [lane + offset for lane in range(LANE_COUNT) for offset in range(_NGRAM_SIZE - 1)]
    prefixes = shuffle_vectors(builder, chunk, chunk, positions)
    last_bytes = load_value(builder, source_address, ir.VectorType(ir.IntType(8), LANE_COUNT), _NGRAM_SIZE - 1)
    hashes = Lanes(builder, builder.bitcast(prefixes, INTEGER_LANES)) * _FIRST_MULTIPLIER
    hashes ^= hashes.shift_right_unsigned(15) ^ builder.zext(last_bytes, INTEGER_LANES)
    (hashes * _SECOND_MULTIPLIER).shift_right_unsigned(32 - INDEX_BITS).store(target_address)


@inline_kernel
def _hash_ngrams(canonical: Array, start: int, end: int, indexes: Array, target: int) -> None:
    """Write the indexes of the 5-grams at the positions from `start` up to `end`, and a surplus, from `target` on."""
    for offset in range(0, end - start, _STEP_SIZE):
        for lane in range(0, _STEP_SIZE, LANE_COUNT):
            _hash_ngram_lanes(
                get_address(canonical, start + offset + lane), get_address(indexes, target + offset + lane)
            )


@inline_kernel
def get_ngram_range(ngram_bounds: Array, row: int) -> tuple[int, int]:
    """Return the positions of the 5-grams from a text's first space to its last, which also starts the next text."""
    return ngram_bounds[row], max(ngram_bounds[row], ngram_bounds[row + 1] + 2 - _NGRAM_SIZE)


@compile_kernel((declare_input(np.int64),), allocates=True)
def create_subword_workspaces(offsets: Array) -> tuple[Workspace, NgramWorkspace]:
    workspace = create_workspace(offsets)
    # `list_block_features` also writes the words there, and pads each text.
    index_capacity = 2 * len(workspace[0]) + LANE_COUNT * min(len(offsets), MAX_BLOCK_TEXTS)
    return workspace, (np.empty(index_capacity, np.uint32), np.empty_like(workspace[1]), np.empty_like(workspace[2]))


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE, NGRAM_WORKSPACE_TYPE))
def featurize_subword_block(
    data: Array,
    offsets: Array,
    character_table: Array,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Version 1: like `featurize_block`, and write the 5-grams, which `get_ngram_range` finds in `ngram_indexes`."""
    text_count = canonicalize_block(data, offsets, character_table, False, first_row, workspace, ngram_workspace)
    indexes, bounds, _, edges = workspace[:4]
    ngram_indexes, ngram_bounds, canonical = ngram_workspace
    # `hash_tokens` takes two edges for each word.
    for word in range(bounds[text_count] - 1, -1, -1):
        edges[2 * word], edges[2 * word + 1] = edges[word] + 1, edges[word + 1]
    for row in range(text_count + 1):
        bounds[row] *= 2
    hash_tokens(canonical, edges, bounds[text_count], indexes, get_address(data, offsets[first_row + text_count]))
    for row in range(text_count):
        indexes[bounds[row] + 1] = indexes[bounds[row]] ^ START_MASK
    _hash_ngrams(canonical, 0, ngram_bounds[text_count], ngram_indexes, 0)
    return text_count


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE, NGRAM_WORKSPACE_TYPE))
def hash_block_features(
    data: Array,
    offsets: Array,
    character_table: Array,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Version 2: hash a block of texts, and return their number.

    Text `first_row + i` has the words `indexes[bounds[i]:bounds[i + 1]]`. `get_ngram_range` finds its 5-grams.
    """
    text_count = canonicalize_block(data, offsets, character_table, True, first_row, workspace, ngram_workspace)
    indexes, bounds, _, edges = workspace[:4]
    ngram_indexes, ngram_bounds, canonical = ngram_workspace
    _hash_words(canonical, edges, bounds[text_count], indexes, get_address(data, offsets[first_row + text_count]))
    _hash_ngrams(canonical, 0, ngram_bounds[text_count], ngram_indexes, 0)
    return text_count


@inline_kernel
def _copy_indexes(source: Array, start: int, end: int, target: Array, position: int, step_size: int) -> int:
    """Copy `source[start:end]` and a surplus to `position`, and return the position after them."""
    offset = 0
    while offset < end - start:
        for lane in range(0, step_size, LANE_COUNT):
            copy_lanes(get_address(source, start + offset + lane), get_address(target, position + offset + lane))
        offset += step_size
    return position + end - start


@inline_kernel
def list_text_features(
    workspace: Workspace, ngram_workspace: NgramWorkspace, row: int, features: Array
) -> tuple[int, int]:
    """Copy one text of `hash_block_features`, as `list_block_features` lists it. Return `words_end` and `end`."""
    indexes, bounds = workspace[:2]
    ngram_start, ngram_end = get_ngram_range(ngram_workspace[1], row)
    words_end = _copy_indexes(indexes, bounds[row], bounds[row + 1], features, 0, 2 * LANE_COUNT)
    end = _copy_indexes(ngram_workspace[0], ngram_start, ngram_end, features, words_end, 2 * _STEP_SIZE)
    fill_lanes(get_address(features, end), indexes[np.uint64(bounds[row])])
    return words_end, end


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE, NGRAM_WORKSPACE_TYPE, declare_output(np.int64, 2)))
def list_block_features(
    data: Array,
    offsets: Array,
    character_table: Array,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
    spans: Array,
) -> int:
    """Version 2: write all features of a block of texts to `ngram_indexes`, and return the number of texts.

    Row `i` of `spans` is `(start, words_end, end)`: text `first_row + i` has its words from `start` on, and its 5-grams
    from `words_end` on. Copies of its first feature pad it to a multiple of LANE_COUNT.
    """
    text_count = canonicalize_block(data, offsets, character_table, True, first_row, workspace, ngram_workspace)
    indexes, bounds, _, edges = workspace[:4]
    features, ngram_bounds, canonical = ngram_workspace
    _hash_words(canonical, edges, bounds[text_count], indexes, get_address(data, offsets[first_row + text_count]))
    start = 0
    for row in range(text_count):
        words_end = _copy_indexes(indexes, bounds[row], bounds[row + 1], features, start, 2 * LANE_COUNT)
        ngram_start, ngram_end = get_ngram_range(ngram_bounds, row)
        _hash_ngrams(canonical, ngram_start, ngram_end, features, words_end)
        end = words_end + ngram_end - ngram_start
        fill_lanes(get_address(features, end), indexes[np.uint64(bounds[row])])
        spans[row, 0], spans[row, 1], spans[row, 2] = start, words_end, end
        start = end + LANE_COUNT - 1 & -LANE_COUNT
    return text_count
