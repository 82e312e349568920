"""The features of `subword`: the words, word pairs and byte 5-grams of a text's canonical form.

The canonical form is the text's tokens (see `text`) with one space around each, except that consecutive tokens of one
letter are joined, up to a gap that is wider than the one before it. Lookalikes are replaced by their letters.
Both `FR33 m.o.n.e.y!` and `f r e e  m o n e y` become ` free money `.

Version 2 has no word pairs, and does not change a word of only digits and dollar signs (`keeps_numbers`).
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

import numpy as np
from llvmlite import ir
from numba import boolean, int64, types

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import (
    DOLLAR_BYTE,
    FOLD_SIZE,
    NUMBER_LOOKALIKES,
    TOKEN_COPY_SIZE,
    copy_token_chunk,
    count_trailing_zeros,
    define_intrinsic,
    find_number_bytes,
    load_value,
    replace_all_lookalikes,
    replace_letter_lookalikes,
)
from expunge.models.kernels.lanes import INT32, INTEGER_LANES, LANE_COUNT, Lanes, copy_lanes, fill_lanes
from expunge.models.kernels.text import (
    INDEX_BITS,
    INDEX_SHIFT,
    MAX_BLOCK_TEXTS,
    SPACE,
    START_MASK,
    TEXT_ARGUMENTS,
    WORKSPACE_TYPE,
    Workspace,
    copy_texts,
    count_edges_before,
    create_workspace,
    find_edges,
    get_address,
    hash_token,
    hash_tokens,
)

_NGRAM_SIZE = 5
_FIRST_MULTIPLIER = 0x9E3779B1
_SECOND_MULTIPLIER = 0x85EBCA6B
# Loops over a text write this many indexes at a time, so that their iteration counts are predictable.
_STEP_SIZE = 4 * LANE_COUNT
_FIRST_LEAD_BYTE = 0xC2
# The replacement of each byte of a number in a word, and 0 for every other byte.
_NUMBER_LETTERS = np.zeros(256, np.uint8)
_NUMBER_LETTERS[[*b"0123456789", DOLLAR_BYTE]] = [ord(NUMBER_LOOKALIKES.get(key, key)) for key in "0123456789$"]

# The results `ngram_indexes` and `ngram_bounds`, and the buffer of the canonical form.
NgramWorkspace = tuple[Array, Array, Array]
_NGRAM_WORKSPACE_TYPE = types.Tuple(tuple(map(declare_output, (np.uint32, np.int64, np.uint8))))


@inline_kernel
def _append_canonical_text(
    buffer: Array, edges: Array, first_edge: int, end_edge: int, canonical: Array, position: int, edge_count: int
) -> tuple[int, int]:
    """Write the tokens `edges[first_edge:end_edge]` of `buffer` to `canonical`, after the space at `position`.

    Their new edges overwrite `edges` from `edge_count` <= `first_edge` on. Return the new `position` and `edge_count`.
    """
    word_start = position
    # A letter joins the previous word if it starts at most `max_gap` bytes after `previous_end`.
    previous_end, max_gap = int64(0), int64(-1)
    for edge in range(first_edge, end_edge, 2):
        start = int64(edges[np.uint64(edge)])
        size = int64(edges[np.uint64(edge + 1)]) - start
        # Greek and Cyrillic letters take two bytes. Longer characters, such as Chinese ones, stay separate tokens.
        is_letter = size == 1 + int64(buffer[np.uint64(start)] >= _FIRST_LEAD_BYTE)
        gap, previous_end = start - previous_end, start + size
        is_joined = is_letter & (gap <= max_gap)
        max_gap = gap if is_joined else len(buffer) if is_letter else -1
        position += 1 - int64(is_joined)
        edge_count -= 2 * int64(is_joined)
        word_start = word_start if is_joined else position
        source_address, target_address = int64(buffer.ctypes.data) + start, int64(canonical.ctypes.data) + position
        copy_token_chunk(source_address, target_address)
        copied_size = TOKEN_COPY_SIZE
        while copied_size < size:
            copy_token_chunk(source_address + copied_size, target_address + copied_size)
            copied_size += TOKEN_COPY_SIZE
        position += size
        canonical[np.uint64(position)] = SPACE
        edges[np.uint64(edge_count)] = word_start
        edges[np.uint64(edge_count + 1)] = position
        edge_count += 2
    return position, edge_count


@inline_kernel
def _replace_numbers_in_words(canonical: Array, size: int) -> None:
    """Replace the lookalikes in each run of digits and dollar signs that is not a whole word."""
    position = 0
    while position < size:
        mask = find_number_bytes(int64(canonical.ctypes.data) + position)
        start = position = position + count_trailing_zeros(mask)
        if mask and start < size:
            while _NUMBER_LETTERS[canonical[np.uint64(position)]]:
                position += 1
            if canonical[np.uint64(start - 1)] != SPACE or canonical[np.uint64(position)] != SPACE:
                for index in range(start, position):
                    canonical[np.uint64(index)] = _NUMBER_LETTERS[canonical[np.uint64(index)]]


@define_intrinsic(types.none(int64, int64))
def _hash_ngram_lanes(builder, source_address, target_address):
    """Write the indexes of the 5-grams that start at LANE_COUNT consecutive bytes."""
    chunk = load_value(builder, source_address, ir.VectorType(ir.IntType(8), 2 * LANE_COUNT))
    positions = [lane + offset for lane in range(LANE_COUNT) for offset in range(_NGRAM_SIZE - 1)]
    prefixes = builder.shuffle_vector(chunk, chunk, ir.VectorType(INT32, len(positions))(positions))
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


@compile_kernel((*TEXT_ARGUMENTS, boolean, int64, WORKSPACE_TYPE, _NGRAM_WORKSPACE_TYPE))
def _canonicalize_block(
    data: Array,
    offsets: Array,
    character_table: Array,
    keeps_numbers: bool,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Write a block's canonical forms, their words' edges, and the bounds of both. Return the number of texts."""
    _, bounds, buffer, edges, edge_masks, edge_counts = workspace
    _, ngram_bounds, canonical = ngram_workspace
    text_count = copy_texts(data, offsets, first_row, character_table, buffer, bounds)
    for start in range(0, bounds[text_count], FOLD_SIZE):
        if keeps_numbers:
            replace_letter_lookalikes(int64(buffer.ctypes.data) + start)
        else:
            replace_all_lookalikes(int64(buffer.ctypes.data) + start)
    find_edges(buffer, bounds[text_count], edges, edge_masks, edge_counts)
    canonical[0] = SPACE
    ngram_bounds[0] = first_edge = position = edge_count = int64(0)
    for row in range(text_count):
        end_edge = count_edges_before(bounds[row + 1], edge_masks, edge_counts)
        position, edge_count = _append_canonical_text(
            buffer, edges, first_edge, end_edge, canonical, position, edge_count
        )
        bounds[row + 1], ngram_bounds[row + 1], first_edge = edge_count, position, end_edge
    if keeps_numbers:
        _replace_numbers_in_words(canonical, position)
    return text_count


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE, _NGRAM_WORKSPACE_TYPE))
def featurize_subword_block(
    data: Array,
    offsets: Array,
    character_table: Array,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Version 1: like `featurize_block`, and write the 5-grams, which `get_ngram_range` finds in `ngram_indexes`."""
    text_count = _canonicalize_block(data, offsets, character_table, False, first_row, workspace, ngram_workspace)
    indexes, bounds, _, edges = workspace[:4]
    ngram_indexes, ngram_bounds, canonical = ngram_workspace
    hash_tokens(canonical, edges, bounds[text_count], indexes, get_address(data, offsets[first_row + text_count]))
    for row in range(text_count):
        indexes[bounds[row] + 1] = indexes[bounds[row]] ^ START_MASK
    _hash_ngrams(canonical, 0, ngram_bounds[text_count], ngram_indexes, 0)
    return text_count


@compile_kernel((*TEXT_ARGUMENTS, int64, WORKSPACE_TYPE, _NGRAM_WORKSPACE_TYPE, declare_output(np.int64, 2)))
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
    text_count = _canonicalize_block(data, offsets, character_table, True, first_row, workspace, ngram_workspace)
    indexes, bounds, _, edges = workspace[:4]
    features, ngram_bounds, canonical = ngram_workspace
    next_block_address = get_address(data, offsets[first_row + text_count])
    for token in range(bounds[text_count] // 2):
        indexes[np.uint64(token)] = hash_token(canonical, edges, token, next_block_address) >> INDEX_SHIFT
    start = 0
    for row in range(text_count):
        source, words_end = bounds[row] >> 1, start + (bounds[row + 1] - bounds[row] >> 1)
        for offset in range(0, words_end - start, 2 * LANE_COUNT):
            for lane in (0, LANE_COUNT):
                copy_lanes(get_address(indexes, source + offset + lane), get_address(features, start + offset + lane))
        ngram_start, ngram_end = get_ngram_range(ngram_bounds, row)
        _hash_ngrams(canonical, ngram_start, ngram_end, features, words_end)
        end = words_end + ngram_end - ngram_start
        fill_lanes(get_address(features, end), indexes[np.uint64(source)])
        spans[row, 0], spans[row, 1], spans[row, 2] = start, words_end, end
        start = end + LANE_COUNT - 1 & -LANE_COUNT
    return text_count
