"""The canonical form of a block of texts, from which `subword` takes its features.

It is a text's tokens (see `text`) with one space around each, except that consecutive tokens of one letter are joined,
up to a gap that is wider than the one before it. Lookalikes are replaced by their letters.
Both `FR33 m.o.n.e.y!` and `f r e e  m o n e y` become ` free money `. With `keeps_numbers`, a word of only digits and
dollar signs is not changed.

Each pass computes on bit masks of FOLD_SIZE bytes, so that only a pair of single letters costs a branch.
"""

import numpy as np
from numba import boolean, int64, types

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import (
    DOLLAR_BYTE,
    FOLD_SIZE,
    NUMBER_LOOKALIKES,
    SPACE,
    compress_chunk,
    count_set_bits,
    count_trailing_zeros,
    find_number_bytes,
    find_spaces,
    fold_canonical_chunk,
    store_bit_positions,
    store_uint64,
)
from expunge.models.kernels.text import (
    TEXT_ARGUMENTS,
    WORKSPACE_TYPE,
    Workspace,
    copy_texts,
    count_edges_before,
    get_address,
)

# The replacement of each byte of a number in a word, and 0 for every other byte.
_NUMBER_LETTERS = np.zeros(256, np.uint8)
_NUMBER_LETTERS[[*b"0123456789", DOLLAR_BYTE]] = [ord(NUMBER_LOOKALIKES.get(key, key)) for key in "0123456789$"]

# The results `ngram_indexes` and `ngram_bounds`, and the buffer of the canonical form.
NgramWorkspace = tuple[Array, Array, Array]
NGRAM_WORKSPACE_TYPE = types.Tuple(tuple(map(declare_output, (np.uint32, np.int64, np.uint8))))


@inline_kernel
def _shift_mask(mask: np.uint64, previous_mask: np.uint64) -> np.uint64:
    """Return the bits of the bytes that follow those of `mask`. `previous_mask` is that of the previous chunk."""
    return mask << np.uint64(1) | previous_mask >> np.uint64(FOLD_SIZE - 1)


@inline_kernel
def _find_gap_start(buffer: Array, token_start: int) -> int:
    """Return the end of the token before the one at `token_start`, which must exist."""
    position = token_start - 1
    while buffer[np.uint64(position - 1)] == SPACE:
        position -= 1
    return position


@inline_kernel
def _select_canonical_bytes(
    buffer: Array, bounds: Array, text_count: int, keeps_numbers: bool, kept_masks: Array
) -> None:
    """Fold `buffer`, and set the bits of its tokens and of the space after each word in `kept_masks`."""
    # The masks of the previous chunk, and the carry of the addition below.
    last_tokens = last_lead_starts = last_letters = last_lead_followers = last_candidates = carry = np.uint64(0)
    # The text of the last pair of letters. The end of the last joined letter, and the gap before it.
    row, joined_end, joined_gap = 0, int64(-1), int64(0)
    for chunk in range(bounds[text_count] // FOLD_SIZE + 1):
        tokens, leads = fold_canonical_chunk(get_address(buffer, chunk * FOLD_SIZE), keeps_numbers)
        after_tokens = _shift_mask(tokens, last_tokens)
        kept_masks[chunk] = tokens | after_tokens
        starts, ends = tokens & ~after_tokens, after_tokens & ~tokens
        # Greek and Cyrillic letters take two bytes. Longer characters, such as Chinese ones, stay separate tokens.
        letters = starts & ~leads | _shift_mask(starts & leads, last_lead_starts) & tokens
        letter_ends = _shift_mask(letters, last_letters) & ends
        # The carries of this sum run through each gap after a letter, up to the first byte of the next token.
        total = ~tokens + letter_ends + carry
        carry = np.uint64((total < ~tokens) | (total == ~tokens) & (carry != 0))
        followers = total & tokens
        candidates = followers & ~leads | _shift_mask(followers & leads, last_lead_followers) & tokens
        pair_ends = _shift_mask(candidates, last_candidates) & ends
        last_tokens, last_lead_starts, last_letters = tokens, starts & leads, letters
        last_lead_followers, last_candidates = followers & leads, candidates
        while pair_ends:
            end = chunk * FOLD_SIZE + count_trailing_zeros(pair_ends)
            pair_ends &= pair_ends - np.uint64(1)
            start = end - 1 - int64(buffer[np.uint64(end - 2)] != SPACE)
            gap_start = _find_gap_start(buffer, start)
            while bounds[row + 1] <= start:
                row += 1
            if gap_start > bounds[row] and (gap_start != joined_end or start - gap_start <= joined_gap):
                kept_masks[gap_start // FOLD_SIZE] &= ~(np.uint64(1) << np.uint64(gap_start % FOLD_SIZE))
                joined_end, joined_gap = end, start - gap_start


@inline_kernel
def _replace_numbers_in_words(canonical: Array, size: int) -> None:
    """Replace the lookalikes in each run of digits and dollar signs that is not a whole word."""
    position = 0
    while position < size:
        mask = find_number_bytes(get_address(canonical, position))
        if not mask:
            position += FOLD_SIZE
            continue
        start = position = position + count_trailing_zeros(mask)
        while _NUMBER_LETTERS[canonical[np.uint64(position)]]:
            position += 1
        if canonical[np.uint64(start - 1)] != SPACE or canonical[np.uint64(position)] != SPACE:
            for index in range(start, position):
                canonical[np.uint64(index)] = _NUMBER_LETTERS[canonical[np.uint64(index)]]


@compile_kernel((*TEXT_ARGUMENTS, boolean, int64, WORKSPACE_TYPE, NGRAM_WORKSPACE_TYPE))
def canonicalize_block(
    data: Array,
    offsets: Array,
    character_table: Array,
    keeps_numbers: bool,
    first_row: int,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
) -> int:
    """Write the canonical forms of a block of texts to `canonical`, and return the number of texts.

    `edges` receives the position of each space. Text `first_row + i` starts with space number `bounds[i]`, at the
    position `ngram_bounds[i]`, and ends with the first space of the next text.
    """
    _, bounds, buffer, edges, masks, counts = workspace
    _, ngram_bounds, canonical = ngram_workspace
    text_count = copy_texts(data, offsets, first_row, character_table, buffer, bounds)
    _select_canonical_bytes(buffer, bounds, text_count, keeps_numbers, masks)
    canonical[0], size = SPACE, int64(0)
    for chunk in range(bounds[text_count] // FOLD_SIZE + 1):
        counts[chunk] = size
        compress_chunk(get_address(buffer, chunk * FOLD_SIZE), masks[chunk], get_address(canonical, 1 + size))
        size += count_set_bits(masks[chunk])
    for offset in range(0, FOLD_SIZE, 8):
        store_uint64(get_address(canonical, 1 + size + offset), np.uint64(0))
    for row in range(text_count + 1):
        ngram_bounds[row] = count_edges_before(bounds[row], masks, counts)
    space_count = int64(0)
    for chunk in range(size // FOLD_SIZE + 1):
        masks[chunk], counts[chunk] = find_spaces(get_address(canonical, chunk * FOLD_SIZE)), space_count
        store_bit_positions(get_address(edges, space_count), masks[chunk], np.uint32(chunk * FOLD_SIZE))
        space_count += count_set_bits(masks[chunk])
    for row in range(text_count + 1):
        bounds[row] = count_edges_before(ngram_bounds[row], masks, counts)
    if keeps_numbers:
        _replace_numbers_in_words(canonical, size)
    return text_count
