"""Logistic regression with AdaGrad, one record at a time.

`parameters` is float32[weight_count, 2]. A row holds a weight and its accumulator, the sum of its squared gradients,
so that one cache line serves both. `bias` is float64[2] with the same layout.
"""

import numpy as np
from numba import boolean, float64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_feature_value, compute_sigmoid, estimate_inverse_root
from expunge.models.kernels.changed_rows import RANGE_ARGUMENTS, mark_row
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import prefetch_address
from expunge.models.kernels.text import BIGRAM_SCALE, TEXT_ARGUMENTS, create_workspace, featurize_block

# Added to an accumulator under the root, so that a feature's first step shrinks with its gradient.
ACCUMULATOR_OFFSET = 0.01
BIAS_LEARNING_RATE = 0.25
_PREFETCH_DISTANCE = 64
_STATE = (declare_output(np.float32, 2), declare_output(np.float64))


@inline_kernel
def _update_weight(parameters: Array, index: int, gradient: np.float32, learning_rate: np.float32) -> None:
    accumulator = parameters[index, 1] + gradient * gradient
    parameters[index, 1] = accumulator
    parameters[index, 0] -= (
        learning_rate * gradient * estimate_inverse_root(accumulator + np.float32(ACCUMULATOR_OFFSET))
    )


@inline_kernel
def _update_bias(bias: Array, error: float) -> None:
    bias[1] += error * error
    bias[0] -= BIAS_LEARNING_RATE * error * estimate_inverse_root(np.float32(bias[1] + ACCUMULATOR_OFFSET))


@inline_kernel
def _train_text(
    parameters: Array,
    bias: Array,
    indexes: Array,
    start: int,
    end: int,
    label: int,
    learning_rate: np.float32,
    changed_rows: Array,
) -> None:
    """Train on the features `indexes[start:end]`. Unigrams and bigrams are summed separately, in float32, in order."""
    address = np.int64(parameters.ctypes.data)
    value = compute_feature_value(end - start)
    unigram_sum = bigram_sum = np.float32(0)
    position = start
    while position < end:
        unigram_sum += parameters[indexes[np.uint64(position)], 0]
        bigram_sum += parameters[indexes[np.uint64(position + 1)], 0]
        prefetch_address(address + 8 * np.int64(indexes[np.uint64(position + _PREFETCH_DISTANCE)]))
        prefetch_address(address + 8 * np.int64(indexes[np.uint64(position + _PREFETCH_DISTANCE + 1)]))
        position += 2
    error = compute_sigmoid(bias[0] + value * (unigram_sum + np.float32(BIGRAM_SCALE) * bigram_sum)) - label
    _update_bias(bias, error)
    gradient = np.float32(error * value)
    bigram_gradient = np.float32(BIGRAM_SCALE) * gradient
    position = start
    while position < end:
        unigram, bigram = indexes[np.uint64(position)], indexes[np.uint64(position + 1)]
        mark_row(changed_rows, unigram)
        mark_row(changed_rows, bigram)
        _update_weight(parameters, unigram, gradient, learning_rate)
        _update_weight(parameters, bigram, bigram_gradient, learning_rate)
        position += 2


@compile_kernel((*_STATE, *TEXT_ARGUMENTS, declare_input(np.int8), float64, *RANGE_ARGUMENTS), allocates=True)
def train_texts(
    parameters: Array,
    bias: Array,
    data: Array,
    offsets: Array,
    character_table: Array,
    labels: Array,
    learning_rate: float,
    ranges: Array,
    changed_rows: Array,
) -> None:
    """Featurize the texts in `ranges` and train on them in one pass."""
    workspace = create_workspace(offsets[ranges[0, 0] : ranges[-1, 1] + 1])
    indexes, bounds = workspace[:2]
    for range_index in range(len(ranges)):
        first_row, end_row = ranges[range_index, 0], ranges[range_index, 1]
        range_offsets = offsets[: end_row + 1]
        while first_row < end_row:
            text_count = featurize_block(data, range_offsets, character_table, first_row, workspace)
            for row in range(text_count):
                start, end, label = bounds[row], bounds[row + 1], labels[first_row + row]
                _train_text(parameters, bias, indexes, start, end, label, np.float32(learning_rate), changed_rows)
            first_row += text_count


@compile_kernel((*_STATE, declare_input(np.float32, 2), declare_input(np.int8), float64, declare_output(np.uint64)))
def train_vectors(
    parameters: Array, bias: Array, vectors: Array, labels: Array, learning_rate: float, changed_rows: Array
) -> None:
    """Train on float32[row_count, weight_count]. Products are summed in float64 and in column order."""
    for column in range(len(parameters)):
        mark_row(changed_rows, column)
    for row in range(len(labels)):
        logit = bias[0]
        for column in range(len(parameters)):
            logit += np.float64(parameters[column, 0]) * vectors[row, column]
        error = compute_sigmoid(logit) - labels[row]
        _update_bias(bias, error)
        for column in range(len(parameters)):
            gradient = np.float32(error * vectors[row, column])
            _update_weight(parameters, column, gradient, np.float32(learning_rate))


@compile_kernel(
    *[(declare_input(dtype), float64, float64, boolean, *TEXT_ARGUMENTS) for dtype in (np.int16, np.int32)],
    allocates=True,
)
def evaluate_texts(
    weights: Array, scale: float, bias: float, as_probability: bool, data: Array, offsets: Array, character_table: Array
) -> Array:
    """Return the logit or the probability of each text. A weight is `scale` times the integer in `weights`."""
    results = np.empty(len(offsets) - 1)
    workspace = create_workspace(offsets)
    indexes, bounds = workspace[:2]
    first_row = 0
    while first_row < len(results):
        text_count = featurize_block(data, offsets, character_table, first_row, workspace)
        for row in range(text_count):
            unigram_sum = bigram_sum = 0
            position = bounds[row]
            while position < bounds[row + 1]:
                unigram_sum += weights[indexes[np.uint64(position)]]
                bigram_sum += weights[indexes[np.uint64(position + 1)]]
                position += 2
            total = unigram_sum + BIGRAM_SCALE * bigram_sum
            logit = bias + total * scale * compute_feature_value(bounds[row + 1] - bounds[row])
            results[first_row + row] = compute_sigmoid(logit) if as_probability else logit
        first_row += text_count
    return results


@compile_kernel((declare_input(np.int32), float64, float64, boolean, declare_input(np.float32, 2)), allocates=True)
def evaluate_vectors(weights: Array, scale: float, bias: float, as_probability: bool, vectors: Array) -> Array:
    """Return the logit or the probability of each vector. A weight is `scale` times the integer in `weights`."""
    results = np.empty(len(vectors))
    for row in range(len(vectors)):
        total = 0.0
        for column in range(len(weights)):
            total += np.float64(weights[column]) * vectors[row, column]
        logit = bias + total * scale
        results[row] = compute_sigmoid(logit) if as_probability else logit
    return results
