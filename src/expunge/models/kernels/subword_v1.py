"""Version 1 of `subword`: logistic regression on the features of `subword_text`, one record at a time.

`parameters` is uint32[INDEX_COUNT, 2]. A row holds the bits of a float32 weight, and then two counts: the feature's
occurrences with label 0 in the low 16 bits, and with label 1 in the high 16 bits. AdaGrad's sum of squared gradients
is estimated from those counts and each label's mean squared error. That is as accurate as storing it, and halves the
state and the checkpoints (journal/decisions/subword-model.md).

`bias` is float64[2]: the bias and its sum of squared gradients. `label_totals` is float64[2, 2]: for each label, the
number of records and the sum of their squared errors.
"""

import numpy as np
from numba import boolean, float64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_feature_value, compute_sigmoid, estimate_inverse_root
from expunge.models.kernels.changed_rows import RANGE_ARGUMENTS, mark_row
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.intrinsics import prefetch_address
from expunge.models.kernels.subword_text import create_subword_workspaces, featurize_subword_block, get_ngram_range
from expunge.models.kernels.text import TEXT_ARGUMENTS

# The value of a word relative to that of a word pair or a 5-gram.
_WORD_SCALE = 2
# Added to a text's feature count before normalization, so that the features of a very short text do not dominate.
_FEATURE_COUNT_OFFSET = 32
# The squared value of a typical feature, which converts a squared error to a squared gradient.
_SQUARED_VALUE = 0.005
_ACCUMULATOR_OFFSET = 0.005
# The estimated accumulator is an integer, with this many units for 1.0.
_ACCUMULATOR_UNITS = 2.0**24
_OFFSET_UNITS = np.uint64(_ACCUMULATOR_OFFSET * _ACCUMULATOR_UNITS)
_COUNT_BITS = np.uint64(16)
_COUNT_MASK = np.uint64(0xFFFF)
# When either count reaches 2^15, both are halved, which keeps their ratio.
_OVERFLOW_MASK = np.uint64(0x80008000)
_HALVED_MASK = np.uint64(0x7FFF7FFF)
_PREFETCH_DISTANCE = 96


@inline_kernel
def _load_weight(parameters: Array, indexes: Array, position: int) -> np.float32:
    next_index = np.int64(indexes[np.uint64(position + _PREFETCH_DISTANCE)])
    prefetch_address(np.int64(parameters.ctypes.data) + 8 * next_index)
    return np.uint32(parameters[np.uint64(2) * indexes[np.uint64(position)]]).view(np.float32)


@inline_kernel
def _sum_weights(parameters: Array, indexes: Array, start: int, end: int) -> tuple[np.float32, np.float32]:
    """Return the float32 sums, in order, of the weights at the even and at the odd offsets from `start`."""
    even_sum = odd_sum = np.float32(0)
    while start + 1 < end:
        even_sum += _load_weight(parameters, indexes, start)
        odd_sum += _load_weight(parameters, indexes, start + 1)
        start += 2
    if start < end:
        even_sum += _load_weight(parameters, indexes, start)
    return even_sum, odd_sum


@inline_kernel
def _update_feature(
    parameters: Array,
    changed_rows: Array,
    index: int,
    step: np.float32,
    count_increment: np.uint64,
    squared_gradients: tuple[np.uint64, np.uint64],
) -> None:
    mark_row(changed_rows, index)
    offset = np.uint64(2) * np.uint64(index)
    counts = parameters[offset + np.uint64(1)] + count_increment
    if counts & _OVERFLOW_MASK:
        counts = counts >> np.uint64(1) & _HALVED_MASK
    parameters[offset + np.uint64(1)] = counts
    accumulator = (counts & _COUNT_MASK) * squared_gradients[0] + (counts >> _COUNT_BITS) * squared_gradients[1]
    change = step * estimate_inverse_root(np.float32(np.int64(accumulator + _OFFSET_UNITS)))
    parameters[offset] = np.float32(np.uint32(parameters[offset]).view(np.float32) - change).view(np.uint32)


@inline_kernel
def _estimate_squared_gradient(label_totals: Array, label: int) -> np.uint64:
    """The mean includes one assumed record with the error 0.5, so that it exists before the first real one."""
    mean_squared_error = (label_totals[label, 1] + 0.25) / (label_totals[label, 0] + 1)
    return np.uint64(np.int64(mean_squared_error * (_SQUARED_VALUE * _ACCUMULATOR_UNITS)))


@compile_kernel(
    (
        declare_output(np.uint32),
        declare_output(np.float64),
        declare_output(np.float64, 2),
        *TEXT_ARGUMENTS,
        declare_input(np.int8),
        float64,
        *RANGE_ARGUMENTS,
    ),
    allocates=True,
)
def train_texts(
    parameters: Array,
    bias: Array,
    label_totals: Array,
    data: Array,
    offsets: Array,
    character_table: Array,
    labels: Array,
    learning_rate: float,
    ranges: Array,
    changed_rows: Array,
) -> None:
    """Train on the texts in `ranges` in one pass. `parameters` is flattened, which makes its row size a constant."""
    workspace, ngram_workspace = create_subword_workspaces(offsets[ranges[0, 0] : ranges[-1, 1] + 1])
    indexes, bounds = workspace[:2]
    ngram_indexes, ngram_bounds = ngram_workspace[:2]
    for range_index in range(len(ranges)):
        first_row, end_row = ranges[range_index, 0], ranges[range_index, 1]
        range_offsets = offsets[: end_row + 1]
        while first_row < end_row:
            text_count = featurize_subword_block(
                data, range_offsets, character_table, first_row, workspace, ngram_workspace
            )
            for row in range(text_count):
                start, end, label = bounds[row], bounds[row + 1], np.uint64(labels[first_row + row] != 0)
                ngram_start, ngram_end = get_ngram_range(ngram_bounds, row)
                value = compute_feature_value(end - start + ngram_end - ngram_start + _FEATURE_COUNT_OFFSET)
                squares = _estimate_squared_gradient(label_totals, 0), _estimate_squared_gradient(label_totals, 1)
                word_sum, pair_sum = _sum_weights(parameters, indexes, start, end)
                even_sum, odd_sum = _sum_weights(parameters, ngram_indexes, ngram_start, ngram_end)
                total = _WORD_SCALE * np.float64(word_sum) + pair_sum + even_sum + odd_sum
                error = compute_sigmoid(bias[0] + value * float(total)) - float(label)

                bias[1] += error * error
                bias[0] -= error * estimate_inverse_root(np.float32(bias[1] + _ACCUMULATOR_OFFSET))
                label_totals[label, 0] += 1
                label_totals[label, 1] += error * error

                step = np.float32(learning_rate * _ACCUMULATOR_UNITS**0.5 * value * error)
                word_step = np.float32(_WORD_SCALE) * step
                increment = np.uint64(1) << _COUNT_BITS * label
                while start < end:
                    _update_feature(parameters, changed_rows, indexes[np.uint64(start)], word_step, increment, squares)
                    _update_feature(parameters, changed_rows, indexes[np.uint64(start + 1)], step, increment, squares)
                    start += 2
                for position in range(ngram_start, ngram_end):
                    index = ngram_indexes[np.uint64(position)]
                    _update_feature(parameters, changed_rows, index, step, increment, squares)
            first_row += text_count


@compile_kernel(
    *[(declare_input(dtype), float64, float64, boolean, *TEXT_ARGUMENTS) for dtype in (np.int16, np.int32)],
    allocates=True,
)
def evaluate_texts(
    weights: Array, scale: float, bias: float, as_probability: bool, data: Array, offsets: Array, character_table: Array
) -> Array:
    """Return the logit or the probability of each text. A weight is `scale` times the integer in `weights`."""
    results = np.empty(len(offsets) - 1)
    workspace, ngram_workspace = create_subword_workspaces(offsets)
    indexes, bounds = workspace[:2]
    ngram_indexes, ngram_bounds = ngram_workspace[:2]
    first_row = 0
    while first_row < len(results):
        text_count = featurize_subword_block(data, offsets, character_table, first_row, workspace, ngram_workspace)
        for row in range(text_count):
            start, end = bounds[row], bounds[row + 1]
            ngram_start, ngram_end = get_ngram_range(ngram_bounds, row)
            value = compute_feature_value(end - start + ngram_end - ngram_start + _FEATURE_COUNT_OFFSET)
            total = 0
            while start < end:
                total += _WORD_SCALE * weights[indexes[np.uint64(start)]] + weights[indexes[np.uint64(start + 1)]]
                start += 2
            for position in range(ngram_start, ngram_end):
                total += weights[ngram_indexes[np.uint64(position)]]
            logit = bias + total * scale * value
            results[first_row + row] = compute_sigmoid(logit) if as_probability else logit
        first_row += text_count
    return results
