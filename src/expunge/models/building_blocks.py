"""Functions for the authors of plug-ins. docs/guides/serve-a-plug-in.md and check-a-plug-in.md show their use."""

import numpy as np

from expunge.errors import InvalidInputError
from expunge.models.base import Array, Texts
from expunge.models.character_table import CHARACTER_TABLE
from expunge.models.kernels import bags, network
from expunge.models.kernels.text import INDEX_BITS


def hash_words(texts: Texts, index_bits: int, *, subwords: bool = False) -> tuple[Array, Array]:
    """Return int64 `(indexes, bounds)`, where text `i` has the features `indexes[bounds[i]:bounds[i + 1]]`.

    They are the words and word pairs of `logistic`, or with `subwords` the features of `subword` version 1.
    """
    if not 1 <= index_bits <= INDEX_BITS:
        raise InvalidInputError(f"{index_bits=} must be from 1 to {INDEX_BITS}")
    featurize_texts = bags.create_subword_bags if subwords else network.featurize_texts
    indexes, *_, bounds = featurize_texts(*texts, CHARACTER_TABLE, (1 << index_bits) - 1)
    return indexes[: bounds[-1]].astype(np.int64), bounds


def round_to_fixed_point(array: Array, integer_bits: int, fraction_bits: int) -> Array:
    """Return multiples of 2^-`fraction_bits` within ±2^`integer_bits`, in the dtype of `array`.

    Sums and products of such values are exact while they fit the significand (24 bits in float32, 53 in float64). They
    are then the same in any order, and so for any batch size, BLAS and CPU.
    """
    limit, scale = 2.0**integer_bits, 2.0**fraction_bits
    return np.asarray(np.rint(np.minimum(np.maximum(array, -limit), limit) * scale) / scale, array.dtype)


def create_stacked_bags(
    embeddings: Array, voter_indexes: Array, indexes: Array, bounds: Array
) -> tuple[Array, Array, Array]:
    """Return the `(indexes, table, offsets)` of an embedding bag with one bag for each element of `voter_indexes`.

    `embeddings` is the stack's largest array, of shape (voters, rows, columns). `table` views it as one matrix.
    """
    voter_count, row_count, column_count = embeddings.shape
    rows_per_voter, remainder = divmod(embeddings.strides[0], embeddings.strides[1])
    if remainder or len(voter_indexes) != len(bounds) - 1:
        raise InvalidInputError("`embeddings` must be the largest stacked array, and `bounds` must match the inputs")
    shape = ((voter_count - 1) * rows_per_voter + row_count, column_count)
    table = np.lib.stride_tricks.as_strided(embeddings, shape, embeddings.strides[1:])
    bag_indexes, offsets = bags.repeat_bags(indexes, bounds, voter_indexes * rows_per_voter)
    return bag_indexes, table, offsets
