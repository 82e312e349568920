"""The features of `subword`: the words, word pairs and byte 5-grams of a text's canonical form.

The canonical form is the text's tokens (see `text`) with one space around each, except that consecutive tokens of one
letter are joined, up to a gap that is wider than the one before it. Lookalikes are replaced by their letters.
Both `FR33 m.o.n.e.y!` and `f r e e  m o n e y` become ` free money `.

With `keeps_numbers`, as in version 2, a word of only digits and dollar signs is not changed.
"""

import numpy as np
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
    find_number_bytes,
    replace_all_lookalikes,
    replace_letter_lookalikes,
)
from expunge.models.kernels.text import (
    INDEX_BITS,
    SPACE,
    START_MASK,
    TEXT_ARGUMENTS,
    WORKSPACE_TYPE,
    Workspace,
    copy_texts,
    count_edges_before,
    create_workspace,
    find_edges,
    hash_tokens,
)

_NGRAM_SIZE = 5
_FIRST_MULTIPLIER = np.uint32(0x9E3779B1)
_SECOND_MULTIPLIER = np.uint32(0x85EBCA6B)
_INDEX_SHIFT = np.uint32(32 - INDEX_BITS)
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


@inline_kernel
def _hash_ngrams(canonical: Array, size: int, ngram_indexes: Array) -> None:
    """Hash the 5-gram at each position, also where it spans two texts, so that the loop is vectorized."""
    for position in range(size):
        value = np.uint32(0)
        for offset in range(_NGRAM_SIZE - 1):
            value = np.uint32(value | np.uint32(canonical[np.uint64(position + offset)]) << np.uint32(8 * offset))
        value = np.uint32(value * _FIRST_MULTIPLIER)
        value = np.uint32(value ^ value >> np.uint32(15) ^ canonical[np.uint64(position + _NGRAM_SIZE - 1)])
        ngram_indexes[np.uint64(position)] = np.uint32(value * _SECOND_MULTIPLIER) >> _INDEX_SHIFT


@inline_kernel
def get_ngram_range(ngram_bounds: Array, row: int) -> tuple[int, int]:
    """Return the positions of the 5-grams from a text's first space to its last, which also starts the next text."""
    return ngram_bounds[row], max(ngram_bounds[row], ngram_bounds[row + 1] + 2 - _NGRAM_SIZE)


@compile_kernel((declare_input(np.int64),), allocates=True)
def create_subword_workspaces(offsets: Array) -> tuple[Workspace, NgramWorkspace]:
    workspace = create_workspace(offsets)
    return workspace, (np.empty_like(workspace[0]), np.empty_like(workspace[1]), np.empty_like(workspace[2]))


@compile_kernel((*TEXT_ARGUMENTS, boolean, int64, WORKSPACE_TYPE, _NGRAM_WORKSPACE_TYPE))
def featurize_subword_block(
    data: Array,
    offsets: Array,
    character_table: Array,
    keeps_numbers: bool,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Like `featurize_block`, and also write the 5-grams, which `get_ngram_range` finds in `ngram_indexes`."""
    indexes, bounds, buffer, edges, edge_masks, edge_counts = workspace
    ngram_indexes, ngram_bounds, canonical = ngram_workspace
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
    hash_tokens(canonical, edges, edge_count, indexes, int64(data.ctypes.data) + offsets[first_row + text_count])
    for row in range(text_count):
        indexes[bounds[row] + 1] = indexes[bounds[row]] ^ START_MASK
    _hash_ngrams(canonical, position, ngram_indexes)
    return text_count
