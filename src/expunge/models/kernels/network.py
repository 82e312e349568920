"""A network with one hidden layer of leaky ReLUs over sparse inputs, trained with AdaGrad one record at a time.

Row `i` of the inputs has the features `indexes[bounds[i]:bounds[i + 1]]`, with the values at the same positions.
`embeddings` is float32[index_count, hidden_size], with one accumulator for each row. `head` is
float64[2 * hidden_size + 1]: the hidden biases, the output weights and the output bias, each with an accumulator.
All sums run in index order.
"""

from typing import Any

import numpy as np
from numba import float64, int64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_feature_value, compute_sigmoid, estimate_inverse_root
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import prefetch_address
from expunge.models.kernels.text import BIGRAM_SCALE, TEXT_ARGUMENTS, create_workspace, featurize_block

_NEGATIVE_SLOPE = 0.125
_HEAD_LEARNING_RATE = 0.05
_ACCUMULATOR_OFFSET = 0.01
_SPARSE_ARGUMENTS = (declare_input(np.uint32), declare_input(np.float32), declare_input(np.int64))


def _declare_stack(dtype: type, dimension_count: int) -> Any:
    """Return the type of a read-only array with any strides."""
    return declare_input(dtype, dimension_count).copy(layout="A")


@compile_kernel((*TEXT_ARGUMENTS, int64), allocates=True)
def featurize_texts(data: Array, offsets: Array, character_table: Array, index_mask: int) -> tuple[Array, Array, Array]:
    """Return `(indexes, values, bounds)`. A text has at most one token, or two features, for each byte."""
    indexes = np.empty(2 * (offsets[-1] - offsets[0]), np.uint32)
    values = np.empty(len(indexes), np.float32)
    bounds = np.empty(len(offsets), np.int64)
    workspace = create_workspace(offsets)
    block_indexes, block_bounds = workspace[:2]
    bounds[0] = first_row = target = 0
    while first_row < len(offsets) - 1:
        text_count = featurize_block(data, offsets, character_table, first_row, workspace)
        for row in range(text_count):
            value = compute_feature_value(block_bounds[row + 1] - block_bounds[row])
            for position in range(block_bounds[row], block_bounds[row + 1]):
                indexes[target] = block_indexes[position] & index_mask
                values[target] = value * BIGRAM_SCALE if position & 1 else value
                target += 1
            bounds[first_row + row + 1] = target
        first_row += text_count
    return indexes, values, bounds


@inline_kernel
def _compute_logit(embeddings: Array, head: Array, indexes: Array, values: Array, hidden: Array) -> float:
    """Return the logit of one input, and leave its activations in `hidden`."""
    hidden_size = len(hidden)
    for unit in range(hidden_size):
        hidden[unit] = head[unit]
    for position in range(len(indexes)):
        index, value = indexes[position], values[position]
        for unit in range(hidden_size):
            hidden[unit] += value * embeddings[index, unit]
    logit = head[2 * hidden_size]
    for unit in range(hidden_size):
        hidden[unit] = max(hidden[unit], np.float32(_NEGATIVE_SLOPE) * hidden[unit])
        logit += head[hidden_size + unit] * hidden[unit]
    return float(logit)


@inline_kernel
def _update_head(head: Array, accumulators: Array, index: int, gradient: float) -> None:
    accumulators[index] += gradient * gradient
    head[index] -= (
        _HEAD_LEARNING_RATE * gradient * estimate_inverse_root(np.float32(accumulators[index] + _ACCUMULATOR_OFFSET))
    )


@compile_kernel(
    (
        declare_output(np.float32, 2),
        declare_output(np.float32),
        declare_output(np.float64),
        declare_output(np.float64),
        *_SPARSE_ARGUMENTS,
        declare_input(np.int8),
        float64,
    ),
    allocates=True,
)
def train_network(
    embeddings: Array,
    embedding_accumulators: Array,
    head: Array,
    head_accumulators: Array,
    indexes: Array,
    values: Array,
    bounds: Array,
    labels: Array,
    learning_rate: float,
) -> None:
    hidden_size = embeddings.shape[1]
    hidden = np.empty(hidden_size, np.float32)
    gradients = np.empty(hidden_size, np.float32)
    for row in range(len(labels)):
        start, end = bounds[row], bounds[row + 1]
        error = compute_sigmoid(_compute_logit(embeddings, head, indexes[start:end], values[start:end], hidden))
        error -= labels[row]
        squared_norm = 0.0
        for unit in range(hidden_size):
            gradient = error * head[hidden_size + unit] * (1.0 if hidden[unit] > 0 else _NEGATIVE_SLOPE)
            gradients[unit] = gradient
            squared_norm += gradient * gradient
            _update_head(head, head_accumulators, unit, gradient)
            _update_head(head, head_accumulators, hidden_size + unit, error * hidden[unit])
        _update_head(head, head_accumulators, 2 * hidden_size, error)
        for position in range(start, end):
            index, value = indexes[position], values[position]
            embedding_accumulators[index] += squared_norm * value * value
            inverse_root = estimate_inverse_root(embedding_accumulators[index] + np.float32(_ACCUMULATOR_OFFSET))
            step = np.float32(learning_rate) * value * inverse_root
            for unit in range(hidden_size):
                embeddings[index, unit] -= step * gradients[unit]


@compile_kernel(
    (_declare_stack(np.float32, 3), _declare_stack(np.float64, 2), declare_input(np.int64, 2), *_SPARSE_ARGUMENTS),
    allocates=True,
)
def evaluate_networks(
    embeddings: Array, heads: Array, voter_indexes: Array, indexes: Array, values: Array, bounds: Array
) -> Array:
    """Return the logit that voter `voter_indexes[i, j]` of the stacked `embeddings` and `heads` gives input `i`."""
    logits = np.empty(voter_indexes.shape)
    hidden = np.empty(embeddings.shape[2], np.float32)
    voter_count = voter_indexes.shape[1]
    for row in range(len(logits)):
        row_indexes, row_values = indexes[bounds[row] : bounds[row + 1]], values[bounds[row] : bounds[row + 1]]
        for column in range(-1, voter_count):
            # Nearly every embedding misses the cache, so the next voter's are requested while this one computes.
            if column + 1 < voter_count:
                address = int64(embeddings.ctypes.data) + voter_indexes[row, column + 1] * embeddings.strides[0]
                for index in row_indexes:
                    prefetch_address(address + int64(index) * embeddings.strides[1])
            if column >= 0:
                voter = voter_indexes[row, column]
                logits[row, column] = _compute_logit(embeddings[voter], heads[voter], row_indexes, row_values, hidden)
    return logits
