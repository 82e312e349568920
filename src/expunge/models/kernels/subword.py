"""Version 2 of `subword`: logistic regression on the distinct features of `subword_text`, one record at a time.

`rows` is int32[INDEX_COUNT], with a weight and a count in each (see `subword_rows`). The count sets the step size, in
place of AdaGrad's sum of squared gradients, and the fusion needs it too. So the state is 1 MiB, and the model is a
function of it (journal/decisions/subword-version-2.md).

`bias` is float64[2]: the bias and its sum of squared gradients. `record_counts` is int64[2], by label.
"""

import numpy as np
from numba import boolean, float64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import (
    compute_feature_value,
    compute_logarithm_bound,
    compute_sigmoid,
    estimate_inverse_root,
)
from expunge.models.kernels.canonical_form import NgramWorkspace
from expunge.models.kernels.changed_rows import RANGE_ARGUMENTS, mark_row
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.feature_codes import CODE_WEIGHTS
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.kernels.subword_rows import (
    DITHER_BITS,
    NEGATIVE_COUNT_UNITS,
    put_rows,
    sum_rows,
    take_rows,
    update_rows,
)
from expunge.models.kernels.subword_text import (
    create_subword_workspaces,
    get_ngram_range,
    hash_block_features,
    list_block_features,
    list_text_features,
)
from expunge.models.kernels.text import INDEX_COUNT, MAX_BLOCK_TEXTS, TEXT_ARGUMENTS, Workspace, get_address

UNITS_PER_LEARNING_RATE = 512
# Added to a text's feature count before normalization, so that the features of a very short text do not dominate.
FEATURE_COUNT_OFFSET = 12
# Before `update_rows` divides it by the root of a count, a step is the gradient times the learning rate times 280.
_STEP_UNITS = 280 * UNITS_PER_LEARNING_RATE << DITHER_BITS
_BIAS_ACCUMULATOR_OFFSET = 0.005
# A call with this many records changes most rows, so it marks all of them.
MIN_RECORDS_TO_MARK_ALL_ROWS = 2000
# A record of label 0 with a smaller error than this is sampled, with a probability in proportion to its error.
MAX_SAMPLED_ERROR = 0.25
# That probability is at least this many records over the number that came before, and at least _MIN_PROBABILITY.
UNSAMPLED_RECORD_COUNT = 4096
_MIN_PROBABILITY = 1 / 16
_SEED_MULTIPLIER = 0x9E3779B1


@inline_kernel
def compute_seed(workspace: Workspace, ngram_workspace: NgramWorkspace, row: int) -> int:
    """Mix the first, the middle and the last feature of a text.

    It depends on the text alone, so that a new record does not change how later ones are sampled and rounded.
    """
    (words, bounds), ngrams = workspace[:2], ngram_workspace[0]
    ngram_start, ngram_end = get_ngram_range(ngram_workspace[1], row)
    word_count = bounds[row + 1] - bounds[row]
    middle_position = word_count + ngram_end - ngram_start >> 1
    if middle_position < word_count:
        middle = words[np.uint64(bounds[row] + middle_position)]
    else:
        middle = ngrams[np.uint64(ngram_start + middle_position - word_count)]
    last = (
        ngrams[np.uint64(ngram_end - 1)] if ngram_start < ngram_end else words[np.uint64(max(bounds[row + 1] - 1, 0))]
    )
    return int(np.int64(words[np.uint64(bounds[row])]) + np.int64(last) + (np.int64(middle) << 13))


@inline_kernel
def compute_draw(seed: int) -> float:
    return (seed * _SEED_MULTIPLIER & 0xFFFFFFFF) * 2.0**-32


@inline_kernel
def compute_min_probability(record_count: int) -> float:
    return max(UNSAMPLED_RECORD_COUNT / record_count, _MIN_PROBABILITY)


@inline_kernel
def compute_importance(logit: float, draw: float, min_probability: float) -> float:
    probability = min(max(compute_sigmoid(logit) * (1 / MAX_SAMPLED_ERROR), min_probability), 1.0)
    return 1 / probability if draw < probability else 0.0


@inline_kernel
def update_bias(bias: Array, label: int, logit: float, importance: float, value: float) -> np.float32:
    """Return the `step` of `update_rows`."""
    error = label - compute_sigmoid(logit)
    bias[1] += importance * error * error
    # Repeated features can make the estimated error much smaller than the real one. The limit also bounds a weight.
    error = min(max(importance * error, -1.0), 1.0)
    bias[0] += error * estimate_inverse_root(np.float32(bias[1] + _BIAS_ACCUMULATOR_OFFSET))
    return np.float32(error * (value * _STEP_UNITS))


@inline_kernel
def _sample_record(
    rows: Array,
    bias: Array,
    workspace: Workspace,
    ngram_workspace: NgramWorkspace,
    row: int,
    seed: int,
    record_count: int,
    weight_scale: float,
) -> float:
    """Return 0 if the update for a record of label 0 is omitted, and otherwise the inverse of its probability.

    An update costs three times as much as this estimate of the error. Its expected value stays the same.
    """
    words, bounds = workspace[:2]
    word_count = bounds[row + 1] - bounds[row]
    if record_count <= UNSAMPLED_RECORD_COUNT or word_count == 0:
        return 1.0
    ngram_start, ngram_end = get_ngram_range(ngram_workspace[1], row)
    ngram_count, ngrams_address = ngram_end - ngram_start, get_address(ngram_workspace[0], ngram_start)
    value = compute_feature_value(word_count + ngram_count + FEATURE_COUNT_OFFSET)
    draw, min_probability = compute_draw(seed), compute_min_probability(record_count)
    # The error is below exp(logit). So most records are omitted by a comparison, without waiting for the sigmoid.
    logit_limit = compute_logarithm_bound(draw * MAX_SAMPLED_ERROR) if draw >= min_probability else -np.inf
    total = sum_rows(get_address(rows, 0), get_address(words, bounds[row]), word_count, ngrams_address, ngram_count)
    logit = bias[0] + total * weight_scale * value
    return 0.0 if logit < logit_limit else compute_importance(logit, draw, min_probability)


@inline_kernel
def _train_record(
    rows: Array,
    bias: Array,
    features: Array,
    values: Array,
    words_end: int,
    end: int,
    seed: int,
    label: int,
    importance: float,
    weight_scale: float,
) -> None:
    """`values` is a buffer of the size of `features`."""
    rows_address = get_address(rows, 0)
    total, distinct_count = take_rows(rows_address, get_address(features, 0), get_address(values, 0), words_end, end)
    value = compute_feature_value(distinct_count + FEATURE_COUNT_OFFSET)
    step = update_bias(bias, label, bias[0] + total * weight_scale * value, importance, value)
    increment = 1 if label else int(importance * NEGATIVE_COUNT_UNITS + 0.5)
    position = 0
    while position < end:
        addresses = get_address(features, position), get_address(values, position)
        update_rows(*addresses, words_end - position, step, increment, seed)
        position += LANE_COUNT
    while position > 0:
        position -= LANE_COUNT
        put_rows(rows_address, get_address(features, position), get_address(values, position))


@compile_kernel(
    (
        declare_output(np.int32),
        declare_output(np.float64),
        declare_output(np.int64),
        *TEXT_ARGUMENTS,
        declare_input(np.int8),
        float64,
        *RANGE_ARGUMENTS,
    ),
    allocates=True,
)
def train_texts(
    rows: Array,
    bias: Array,
    record_counts: Array,
    data: Array,
    offsets: Array,
    character_table: Array,
    labels: Array,
    weight_scale: float,
    ranges: Array,
    changed_rows: Array,
) -> None:
    """Train on the texts in `ranges` in one pass."""
    workspace, ngram_workspace = create_subword_workspaces(offsets[ranges[0, 0] : ranges[-1, 1] + 1])
    # The loads of `sum_rows` use up to LANE_COUNT indexes after a text's own.
    workspace[0].fill(0)
    ngram_workspace[0].fill(0)
    features, values = np.empty(len(ngram_workspace[0]), np.uint32), np.empty(len(ngram_workspace[0]), np.int32)
    marks_all_rows = ranges[-1, 1] - ranges[0, 0] >= MIN_RECORDS_TO_MARK_ALL_ROWS
    if marks_all_rows:
        changed_rows.fill(~np.uint64(0))
    for range_index in range(len(ranges)):
        first_row, end_row = ranges[range_index, 0], ranges[range_index, 1]
        range_offsets = offsets[: end_row + 1]
        while first_row < end_row:
            text_count = hash_block_features(
                data, range_offsets, character_table, first_row, workspace, ngram_workspace
            )
            for row in range(text_count):
                label = int(labels[np.uint64(first_row + row)] != 0)
                record_counts[label] += 1
                seed, importance = compute_seed(workspace, ngram_workspace, row), 1.0
                if not label:
                    importance = _sample_record(
                        rows, bias, workspace, ngram_workspace, row, seed, record_counts[0], weight_scale
                    )
                if not importance:
                    continue
                words_end, end = list_text_features(workspace, ngram_workspace, row, features)
                _train_record(rows, bias, features, values, words_end, end, seed, label, importance, weight_scale)
                for position in range(0 if marks_all_rows else end):
                    mark_row(changed_rows, features[position])
            first_row += text_count


@inline_kernel
def _take_weight(weights: Array, bitmap: Array, index: np.uint64) -> tuple[int, int]:
    """Clear the bit of feature `index`. Return its weight and 1 if the bit was set, and otherwise zeros."""
    word, bit = bitmap[index >> np.uint64(6)], index & np.uint64(63)
    bitmap[index >> np.uint64(6)] = word & ~(np.uint64(1) << bit)
    was_set = int(np.int64(word >> bit) & 1)
    weight = CODE_WEIGHTS[np.uint8(weights[index])] if weights.itemsize == 1 else np.int32(weights[index])
    return was_set * int(weight), was_set


@inline_kernel
def _sum_weights(weights: Array, features: Array, span: tuple[int, int, int], bitmap: Array) -> tuple[int, int]:
    """Return the distinct features' sum of weights times values, and their number. `bitmap` may hold anything."""
    start, words_end, end = span
    total = distinct_count = 0
    for position in range(start, end, LANE_COUNT):
        for lane in range(LANE_COUNT):
            bitmap[features[np.uint64(position + lane)] >> np.uint64(6)] = ~np.uint64(0)
    for position in range(start, words_end):
        weight, count = _take_weight(weights, bitmap, np.uint64(features[np.uint64(position)]))
        total, distinct_count = total + 2 * weight, distinct_count + count
    for position in range(words_end, end):
        weight, count = _take_weight(weights, bitmap, np.uint64(features[np.uint64(position)]))
        total, distinct_count = total + weight, distinct_count + count
    return total, distinct_count


@compile_kernel(
    *[(declare_input(dtype), float64, float64, boolean, *TEXT_ARGUMENTS) for dtype in (np.uint8, np.int16, np.int32)],
    allocates=True,
)
def evaluate_texts(
    weights: Array, scale: float, bias: float, as_probability: bool, data: Array, offsets: Array, character_table: Array
) -> Array:
    """Return the logit or the probability of each text. A weight is `scale` times the integer or code in `weights`."""
    results = np.empty(len(offsets) - 1)
    workspace, ngram_workspace = create_subword_workspaces(offsets)
    features, spans = ngram_workspace[0], np.empty((min(len(offsets), MAX_BLOCK_TEXTS), 3), np.int64)
    bitmap = np.empty(INDEX_COUNT // 64, np.uint64)
    first_row = 0
    while first_row < len(results):
        text_count = list_block_features(data, offsets, character_table, first_row, workspace, ngram_workspace, spans)
        for row in range(text_count):
            total, distinct_count = _sum_weights(
                weights, features, (spans[row, 0], spans[row, 1], spans[row, 2]), bitmap
            )
            logit = bias + total * scale * compute_feature_value(distinct_count + FEATURE_COUNT_OFFSET)
            results[first_row + row] = compute_sigmoid(logit) if as_probability else logit
        first_row += text_count
    return results
