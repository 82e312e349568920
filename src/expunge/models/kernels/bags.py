"""The inputs of a plug-in's embedding bag. Bag `i` has the indexes `indexes[bounds[i]:bounds[i + 1]]`."""

import numpy as np
from numba import int64

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input
from expunge.models.kernels.subword_text import create_subword_workspaces, featurize_subword_block, get_ngram_range
from expunge.models.kernels.text import TEXT_ARGUMENTS

# A byte yields at most one token with two features, and three bytes of the canonical form with a 5-gram each.
_MAX_FEATURES_PER_BYTE = 5


@compile_kernel((*TEXT_ARGUMENTS, int64), allocates=True)
def create_subword_bags(data: Array, offsets: Array, character_table: Array, index_mask: int) -> tuple[Array, Array]:
    """Return `(indexes, bounds)`. The end of `indexes` is unused."""
    indexes = np.empty(_MAX_FEATURES_PER_BYTE * (offsets[-1] - offsets[0]), np.uint32)
    bounds = np.empty(len(offsets), np.int64)
    words, ngrams = create_subword_workspaces(offsets)
    bounds[0] = first_row = target = 0
    while first_row < len(offsets) - 1:
        text_count = featurize_subword_block(data, offsets, character_table, first_row, words, ngrams)
        for row in range(text_count):
            start, end = get_ngram_range(ngrams[1], row)
            for features in (words[0][words[1][row] : words[1][row + 1]], ngrams[0][start:end]):
                for feature in features:
                    indexes[target] = feature & index_mask
                    target += 1
            bounds[first_row + row + 1] = target
        first_row += text_count
    return indexes, bounds


@compile_kernel((declare_input(np.int64), declare_input(np.int64), declare_input(np.int64, 2)), allocates=True)
def repeat_bags(indexes: Array, bounds: Array, first_rows: Array) -> tuple[Array, Array]:
    """Return `(indexes, offsets)` of one bag for each `first_rows[i, j]`: the indexes of input `i`, plus that value."""
    row_count, voter_count = first_rows.shape
    bag_indexes = np.empty((bounds[-1] - bounds[0]) * voter_count, np.int64)
    offsets = np.empty(first_rows.size, np.int64)
    target = 0
    for row in range(row_count):
        row_indexes = indexes[bounds[row] : bounds[row + 1]]
        for column in range(voter_count):
            offsets[row * voter_count + column] = target
            first_row, bag = first_rows[row, column], bag_indexes[target:]
            for position in range(len(row_indexes)):
                bag[position] = row_indexes[position] + first_row
            target += len(row_indexes)
    return bag_indexes, offsets
