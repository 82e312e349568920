"""Version 2 of `subword`: logistic regression on the distinct features of `subword_text`, one record at a time.

`rows` is int32[INDEX_COUNT]. The high 16 bits of a row are the feature's weight, and the low 16 bits its count:
NEGATIVE_COUNT_UNITS for each record of label 0 that had the feature, and 1 for each record of label 1. The count sets
the step size, in place of AdaGrad's sum of squared gradients, and the fusion needs it too. So the state is 1 MiB, and
the model is a function of it (journal/subword-version-2.md).

`bias` is float64[2]: the bias and its sum of squared gradients. `record_counts` is int64[2], by label.
"""

import numpy as np
from numba import boolean, float64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_feature_value, compute_sigmoid, estimate_inverse_root
from expunge.models.kernels.changed_rows import RANGE_ARGUMENTS, mark_row
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.feature_codes import CODE_WEIGHTS
from expunge.models.kernels.subword_text import (
    NgramWorkspace,
    create_subword_workspaces,
    featurize_subword_block,
    get_ngram_range,
)
from expunge.models.kernels.text import INDEX_COUNT, TEXT_ARGUMENTS, Workspace

UNITS_PER_LEARNING_RATE = 512
# A feature that only records of label 1 have, as those of a spam campaign, stays rare and keeps a large step.
NEGATIVE_COUNT_UNITS = 32
# Added to a text's feature count before normalization, so that the features of a very short text do not dominate.
_FEATURE_COUNT_OFFSET = 12
# A step is the gradient times `learning_rate * _STEP_GAIN / sqrt(count + _COUNT_OFFSET)`.
_STEP_GAIN = 280
_COUNT_OFFSET = 12 * NEGATIVE_COUNT_UNITS
_BIAS_ACCUMULATOR_OFFSET = 0.005
# A step is computed with this many fractional bits, which dithering then rounds.
_DITHER_BITS = 8
_MAX_WEIGHT = 2**15 - 1
_MAX_COUNT = 2**16 - 2
# Replaces a row while a record is trained on, so that a repetition of the feature is recognized and has the weight 0.
_VISITED_ROW = _MAX_COUNT + 1
# A call with this many records changes most rows, so it marks all of them.
_MIN_RECORDS_TO_MARK_ALL_ROWS = 2000


@inline_kernel
def _list_features(workspace: Workspace, ngram_workspace: NgramWorkspace, row: int, features: Array) -> tuple[int, int]:
    """Write the words and word pairs of text `row` in alternation, and then its 5-grams. Return both parts' ends."""
    start, pairs_end = workspace[1][row], workspace[1][row + 1] - workspace[1][row]
    for position in range(pairs_end):
        features[np.uint64(position)] = workspace[0][np.uint64(start + position)]
    start, end = get_ngram_range(ngram_workspace[1], row)
    for position in range(end - start):
        features[np.uint64(pairs_end + position)] = ngram_workspace[0][np.uint64(start + position)]
    return pairs_end, pairs_end + end - start


@inline_kernel
def _get_value_shift(position: int, pairs_end: int) -> int:
    """A word has twice the value of a word pair or a 5-gram."""
    return int(position < pairs_end) & ~position


@inline_kernel
def _train_record(
    rows: Array, bias: Array, features: Array, values: Array, pairs_end: int, end: int, label: int, weight_scale: float
) -> None:
    total = distinct_count = 0
    for position in range(end):
        values[position] = row = rows[features[position]]
        rows[features[position]] = _VISITED_ROW
        total += row >> 16 << _get_value_shift(position, pairs_end)
        distinct_count += row != _VISITED_ROW
    value = compute_feature_value(distinct_count + _FEATURE_COUNT_OFFSET)
    error = label - compute_sigmoid(bias[0] + total * weight_scale * value)
    bias[1] += error * error
    bias[0] += error * estimate_inverse_root(np.float32(bias[1] + _BIAS_ACCUMULATOR_OFFSET))

    step = np.float32(error * (value * (UNITS_PER_LEARNING_RATE * _STEP_GAIN << _DITHER_BITS)))
    # The dither depends on the text alone, so that a new record does not change how the later ones are rounded.
    seed = np.int64(features[0] + features[max(end - 1, 0)])
    for position in range(end):
        count = min((values[position] & 0xFFFF) + (1 if label else NEGATIVE_COUNT_UNITS), _MAX_COUNT)
        change = np.int32(step * estimate_inverse_root(np.float32(count + _COUNT_OFFSET)))
        dither = features[position] + seed & (1 << _DITHER_BITS) - 1
        weight = (values[position] >> 16) + ((change << _get_value_shift(position, pairs_end)) + dither >> _DITHER_BITS)
        values[position] = min(max(weight, -_MAX_WEIGHT), _MAX_WEIGHT) << 16 | count
    # The first occurrence of a feature has its real row, so it is written last.
    for position in range(end - 1, -1, -1):
        rows[features[np.uint64(position)]] = values[np.uint64(position)]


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
    features, values = np.empty(2 * len(workspace[0]), np.uint32), np.empty(2 * len(workspace[0]), np.int32)
    marks_all_rows = ranges[-1, 1] - ranges[0, 0] >= _MIN_RECORDS_TO_MARK_ALL_ROWS
    if marks_all_rows:
        changed_rows.fill(~np.uint64(0))
    for range_index in range(len(ranges)):
        first_row, end_row = ranges[range_index, 0], ranges[range_index, 1]
        range_offsets = offsets[: end_row + 1]
        while first_row < end_row:
            text_count = featurize_subword_block(
                data, range_offsets, character_table, True, first_row, workspace, ngram_workspace
            )
            for row in range(text_count):
                label = int(labels[first_row + row] != 0)
                record_counts[label] += 1
                pairs_end, end = _list_features(workspace, ngram_workspace, row, features)
                _train_record(rows, bias, features, values, pairs_end, end, label, weight_scale)
                for position in range(0 if marks_all_rows else end):
                    mark_row(changed_rows, features[position])
            first_row += text_count


@compile_kernel(
    *[(declare_input(dtype), float64, float64, boolean, *TEXT_ARGUMENTS) for dtype in (np.uint8, np.int32)],
    allocates=True,
)
def evaluate_texts(
    weights: Array, scale: float, bias: float, as_probability: bool, data: Array, offsets: Array, character_table: Array
) -> Array:
    """Return the logit or the probability of each text. A weight is `scale` times the integer or code in `weights`."""
    results = np.empty(len(offsets) - 1)
    workspace, ngram_workspace = create_subword_workspaces(offsets)
    features, visited_bitmap = np.empty(2 * len(workspace[0]), np.uint32), np.zeros(INDEX_COUNT // 64, np.uint64)
    first_row = 0
    while first_row < len(results):
        text_count = featurize_subword_block(
            data, offsets, character_table, True, first_row, workspace, ngram_workspace
        )
        for row in range(text_count):
            pairs_end, end = _list_features(workspace, ngram_workspace, row, features)
            total = distinct_count = 0
            for position in range(end):
                index = features[position]
                is_first = int(~visited_bitmap[index >> 6] >> np.uint64(index & 63) & 1)
                mark_row(visited_bitmap, index)
                weight = int(
                    CODE_WEIGHTS[np.uint8(weights[index])] if weights.itemsize == 1 else np.int32(weights[index])
                )
                total += is_first * weight << _get_value_shift(position, pairs_end)
                distinct_count += is_first
            for position in range(end):
                visited_bitmap[features[position] >> 6] = 0
            logit = bias + total * scale * compute_feature_value(distinct_count + _FEATURE_COUNT_OFFSET)
            results[first_row + row] = compute_sigmoid(logit) if as_probability else logit
        first_row += text_count
    return results
