"""`subword` with `label_names`: one classifier of `subword.py` for each label, over one pass of hashing.

With weights of 1, no extra features and all index bits, a label gets the bits that `subword.py` gives the records in
which it is known. `rows` is int32[row_count, label_count], and `bias` is float64[label_count, 2]. `totals` is
int64[label_count, TOTAL_COUNT]. `features` is float32[record_count, feature_count], or has no rows.
"""

import numpy as np
from numba import boolean, float64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_feature_value, compute_logarithm_bound, compute_sigmoid
from expunge.models.kernels.canonical_form import NgramWorkspace
from expunge.models.kernels.changed_rows import RANGE_ARGUMENTS, mark_row
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel
from expunge.models.kernels.feature_codes import CODE_WEIGHTS
from expunge.models.kernels.intrinsics import count_trailing_zeros, get_item_size
from expunge.models.kernels.label_lanes import (
    GROUP_SIZE,
    MAX_SUMMED_COUNT,
    sum_row_group,
    sum_weight_group,
    update_row_group,
)
from expunge.models.kernels.lanes import fill_lanes
from expunge.models.kernels.subword import (
    FEATURE_COUNT_OFFSET,
    MAX_SAMPLED_ERROR,
    MIN_RECORDS_TO_MARK_ALL_ROWS,
    UNSAMPLED_RECORD_COUNT,
    compute_draw,
    compute_importance,
    compute_min_probability,
    compute_seed,
    update_bias,
)
from expunge.models.kernels.subword_rows import NEGATIVE_COUNT_UNITS
from expunge.models.kernels.subword_text import create_subword_workspaces, get_ngram_range, hash_block_features
from expunge.models.kernels.text import INDEX_BITS, INDEX_COUNT, TEXT_ARGUMENTS, Workspace, get_address

# The columns of `totals`: the summed weights of the records of label 0 and of label 1, in WEIGHT_UNITS; what all
# records would add to a feature's count without sampling; and the number of records of label 0.
NEGATIVE_WEIGHT, POSITIVE_WEIGHT, COUNT_UNITS, NEGATIVE_COUNT, TOTAL_COUNT = range(5)
WEIGHT_UNITS = 256
_MAX_INCREMENT = 2**16 - 2
# A value's sign, exponent and first fraction bit select its feature, so each covers half of a power of two.
_IGNORED_FRACTION_BITS = 22
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15
# It divides the number of rows, and that many rows stay in the L1 cache.
_TRANSPOSED_ROW_COUNT = 256
_FEATURE_ARGUMENTS = (declare_input(np.float32, 2), declare_input(np.bool_))


@inline_kernel
def _mask_indexes(workspaces: tuple[Workspace, NgramWorkspace], text_count: int, mask: int) -> None:
    """Keep only the index bits of `mask` in the results of `hash_block_features`."""
    (words, bounds), (ngrams, ngram_bounds) = workspaces[0][:2], workspaces[1][:2]
    if mask != INDEX_COUNT - 1:
        for index in range(np.uint64(bounds[text_count])):
            words[index] &= mask
        for index in range(np.uint64(ngram_bounds[text_count])):
            ngrams[index] &= mask


@inline_kernel
def _list_text(
    workspaces: tuple[Workspace, NgramWorkspace],
    row: int,
    features: Array,
    has_features: Array,
    record: int,
    extra: Array,
    mask: int,
) -> tuple[Array, Array, Array]:
    """Return the indexes of a record's words, of its extra features, which count as words, and of its 5-grams.

    The views hold no reference, so a kernel that allocates must not receive them.
    """
    (words, bounds), (ngrams, ngram_bounds) = workspaces[0][:2], workspaces[1][:2]
    extra_count = len(extra) if len(extra) and has_features[record] else 0
    for index in range(extra_count):
        # Adding 0 turns -0.0 into 0.0.
        bits = np.float32(features[record, index] + np.float32(0)).view(np.uint32) >> _IGNORED_FRACTION_BITS
        key = np.uint64(index + 1 << 32 - _IGNORED_FRACTION_BITS | np.int64(bits)) * np.uint64(_HASH_MULTIPLIER)
        extra[index] = key >> np.uint64(64 - INDEX_BITS) & np.uint64(mask)
    ngram_start, ngram_end = get_ngram_range(ngram_bounds, row)
    return words[bounds[row] : bounds[row + 1]], extra[:extra_count], ngrams[ngram_start:ngram_end]


@inline_kernel
def _append_distinct(indexes: Array, is_listed: Array, distinct: Array, count: int) -> int:
    for index in indexes:
        word, bit = is_listed[index >> np.uint64(6)], np.uint64(index) & np.uint64(63)
        is_listed[index >> np.uint64(6)] = word | np.uint64(1) << bit
        distinct[np.uint64(count)] = index
        count += 1 - int(np.int64(word >> bit) & 1)
    return count


@inline_kernel
def _list_distinct(text: tuple[Array, Array, Array], is_listed: Array, distinct: Array) -> tuple[Array, Array]:
    """Return the distinct words and 5-grams of `text` as views of `distinct`. The bitmap `is_listed` stays zero."""
    words_end = _append_distinct(text[1], is_listed, distinct, _append_distinct(text[0], is_listed, distinct, 0))
    end = _append_distinct(text[2], is_listed, distinct, words_end)
    for index in distinct[:end]:
        is_listed[index >> np.uint64(6)] = 0
    return distinct[:words_end], distinct[words_end:end]


@inline_kernel
def _add_weights(table: Array, indexes: Array, shift: int, sums: Array) -> None:
    """Add each label's weights of `indexes`, times `1 << shift`, to `sums`, which is padded to whole groups."""
    label_count, item_size = table.shape[1], get_item_size(table)
    for first_label in range(0, label_count, GROUP_SIZE):
        group = get_address(table, first_label), item_size * label_count, label_count - first_label
        for start in range(0, len(indexes), MAX_SUMMED_COUNT):
            features = get_address(indexes, start), min(len(indexes) - start, MAX_SUMMED_COUNT)
            if item_size == 2:
                sum_weight_group(*group, *features, shift, get_address(sums, first_label))
            else:
                sum_row_group(*group, *features, shift, get_address(sums, first_label))


@inline_kernel
def _sum_weights(table: Array, words: Array, ngrams: Array, sums: Array) -> float:
    """Write the sums of weights times values, and return the factor that normalizes them."""
    for first_label in range(0, len(sums), GROUP_SIZE):
        fill_lanes(get_address(sums, first_label), np.uint32(0))
    _add_weights(table, words, 1, sums)
    _add_weights(table, ngrams, 0, sums)
    return compute_feature_value(len(words) + len(ngrams) + FEATURE_COUNT_OFFSET)


@inline_kernel
def _update_weights(
    rows: Array, first_label: int, indexes: Array, shift: int, steps: Array, increments: Array, seed: int
) -> None:
    update_row_group(
        rows.ctypes.data + 4 * first_label,
        4 * rows.shape[1],
        rows.shape[1] - first_label,
        get_address(indexes, 0),
        len(indexes),
        shift,
        get_address(steps, first_label),
        get_address(increments, first_label),
        seed,
    )


@inline_kernel
def _compute_increment(label: int, weight: float) -> int:
    return min(max(int(weight * (1 if label else NEGATIVE_COUNT_UNITS) + 0.5), 1), _MAX_INCREMENT)


@inline_kernel
def _count_record(totals: Array, labels: Array, weight: float, importances: Array) -> bool:
    """Set each label's importance to 1, or to 0 if it is unknown. Return whether a label of 0 may be sampled."""
    may_sample, weight_units = False, max(int(weight * WEIGHT_UNITS + 0.5), 1)
    negative_increment, positive_increment = _compute_increment(0, weight), _compute_increment(1, weight)
    for index in range(np.uint64(len(labels))):
        is_negative, is_positive = labels[index] == 0, labels[index] == 1
        totals[index, NEGATIVE_WEIGHT] += is_negative * weight_units
        totals[index, POSITIVE_WEIGHT] += is_positive * weight_units
        totals[index, COUNT_UNITS] += is_negative * negative_increment + is_positive * positive_increment
        totals[index, NEGATIVE_COUNT] += is_negative
        importances[index] = is_negative | is_positive
        may_sample |= is_negative & (totals[index, NEGATIVE_COUNT] > UNSAMPLED_RECORD_COUNT)
    return may_sample


@inline_kernel
def _sample_labels(
    bias: Array, totals: Array, labels: Array, sums: Array, scale: float, value: float, seed: int, importances: Array
) -> None:
    """As `_sample_record` of `subword.py`. All labels share one draw, so that they mostly omit the same records.

    Which labels are known is unpredictable, so the first loop has no branch. It lists those that need the sigmoid.
    """
    draw = compute_draw(seed)
    logit_limit = compute_logarithm_bound(draw * MAX_SAMPLED_ERROR)
    for first_label in range(0, len(labels), 64):
        undecided = np.uint64(0)
        for bit in range(np.uint64(min(len(labels) - first_label, 64))):
            index = np.uint64(first_label) + bit
            negative_count = totals[index, NEGATIVE_COUNT]
            is_sampled = (labels[index] == 0) & (negative_count > UNSAMPLED_RECORD_COUNT)
            is_low = bias[index, 0] + sums[index] * scale * value < logit_limit
            is_omitted = is_low & (draw >= compute_min_probability(negative_count))
            importances[index] *= not is_sampled
            undecided |= np.uint64(is_sampled & (not is_omitted)) << bit
        while undecided:
            index = np.uint64(first_label + count_trailing_zeros(undecided))
            undecided &= undecided - np.uint64(1)
            logit = bias[index, 0] + sums[index] * scale * value
            importances[index] = compute_importance(logit, draw, compute_min_probability(totals[index, NEGATIVE_COUNT]))


@inline_kernel
def _train_block(
    state: tuple[Array, Array, Array],
    records: tuple[Array, Array, Array, Array],
    workspaces: tuple[Workspace, NgramWorkspace],
    buffers: tuple[Array, ...],
    first_row: int,
    text_count: int,
    weight_scale: float,
    changed_rows: Array,
) -> None:
    """`changed_rows` is empty if no row needs a mark."""
    (rows, bias, totals), (features, has_features, all_labels, record_weights) = state, records
    extra, is_listed, distinct, sums, importances, steps, increments = buffers
    label_count = rows.shape[1]
    for row in range(text_count):
        labels, weight = all_labels[first_row + row], np.float64(record_weights[first_row + row])
        text = _list_text(workspaces, row, features, has_features, first_row + row, extra, len(rows) - 1)
        seed = compute_seed(workspaces[0], workspaces[1], row) if len(text[0]) else 0
        if _count_record(totals, labels, weight, importances) and len(text[0]):
            _sum_weights(rows, text[0], text[2], sums)
            _add_weights(rows, text[1], 1, sums)
            value = compute_feature_value(len(text[0]) + len(text[1]) + len(text[2]) + FEATURE_COUNT_OFFSET)
            _sample_labels(bias, totals, labels, sums, weight_scale, value, seed, importances)
        if not importances.any():
            continue
        words, ngrams = _list_distinct(text, is_listed, distinct)
        value = _sum_weights(rows, words, ngrams, sums)
        for index in range(label_count):
            steps[index] = increments[index] = 0
            importance = importances[index] * weight
            if importance > 0:
                logit = bias[index, 0] + sums[index] * weight_scale * value
                steps[index] = update_bias(bias[index], labels[index], logit, importance, value)
                increments[index] = _compute_increment(labels[index], importance)
        for first in range(0, label_count, GROUP_SIZE):
            _update_weights(rows, first, words, 1, steps, increments, seed)
            _update_weights(rows, first, ngrams, 0, steps, increments, seed)
        for index in distinct[: len(words) + len(ngrams) if len(changed_rows) else 0]:
            mark_row(changed_rows, index)


@compile_kernel(
    (
        declare_output(np.int32, 2),
        declare_output(np.float64, 2),
        declare_output(np.int64, 2),
        *TEXT_ARGUMENTS,
        *_FEATURE_ARGUMENTS,
        declare_input(np.int8, 2),
        declare_input(np.float32),
        float64,
        *RANGE_ARGUMENTS,
    ),
    allocates=True,
)
def train_texts(
    rows: Array,
    bias: Array,
    totals: Array,
    data: Array,
    offsets: Array,
    character_table: Array,
    features: Array,
    has_features: Array,
    labels: Array,
    record_weights: Array,
    weight_scale: float,
    ranges: Array,
    changed_rows: Array,
) -> None:
    """Train on the records in `ranges` in one pass."""
    workspaces = create_subword_workspaces(offsets[ranges[0, 0] : ranges[-1, 1] + 1])
    mask, label_count, lane_count = len(rows) - 1, rows.shape[1], -(-rows.shape[1] // GROUP_SIZE) * GROUP_SIZE
    extra, is_listed = np.empty(features.shape[1], np.uint32), np.zeros(len(rows) // 64, np.uint64)
    distinct = np.empty(len(workspaces[1][0]) + len(extra), np.uint32)
    sums, importances = np.empty(lane_count, np.int64), np.empty(label_count)
    steps, increments = np.zeros(lane_count, np.float32), np.zeros(lane_count, np.int32)
    marks_all_rows = ranges[-1, 1] - ranges[0, 0] >= MIN_RECORDS_TO_MARK_ALL_ROWS
    if marks_all_rows:
        changed_rows.fill(~np.uint64(0))
    for range_index in range(len(ranges)):
        first_row, end_row = ranges[range_index, 0], ranges[range_index, 1]
        range_offsets = offsets[: end_row + 1]
        while first_row < end_row:
            text_count = hash_block_features(
                data, range_offsets, character_table, first_row, workspaces[0], workspaces[1]
            )
            _mask_indexes(workspaces, text_count, mask)
            _train_block(
                (rows, bias, totals),
                (features, has_features, labels, record_weights),
                workspaces,
                (extra, is_listed, distinct, sums, importances, steps, increments),
                first_row,
                text_count,
                weight_scale,
                changed_rows[: 0 if marks_all_rows else len(changed_rows)],
            )
            first_row += text_count


@inline_kernel
def _compute_logits(
    weights: Array,
    scale: float,
    bias: Array,
    features: tuple[Array, Array],
    workspaces: tuple[Workspace, NgramWorkspace],
    buffers: tuple[Array, ...],
    first_row: int,
    text_count: int,
    logits: Array,
) -> None:
    extra, is_listed, distinct, sums = buffers
    for row in range(text_count):
        text = _list_text(workspaces, row, features[0], features[1], first_row + row, extra, len(weights) - 1)
        words, ngrams = _list_distinct(text, is_listed, distinct)
        value = _sum_weights(weights, words, ngrams, sums)
        for index in range(len(bias)):
            logits[first_row + row, index] = bias[index] + sums[index] * scale * value


@compile_kernel(
    (declare_input(np.int16, 2), float64, declare_input(np.float64), boolean, *TEXT_ARGUMENTS, *_FEATURE_ARGUMENTS),
    allocates=True,
)
def evaluate_texts(
    weights: Array,
    scale: float,
    bias: Array,
    as_probability: bool,
    data: Array,
    offsets: Array,
    character_table: Array,
    features: Array,
    has_features: Array,
) -> Array:
    """Return the logit or the probability of each text and label. A weight is `scale` times the one in `weights`."""
    results, workspaces, mask = (
        np.empty((len(offsets) - 1, len(bias))),
        create_subword_workspaces(offsets),
        len(weights) - 1,
    )
    extra, is_listed = np.empty(features.shape[1], np.uint32), np.zeros(len(weights) // 64, np.uint64)
    distinct = np.empty(len(workspaces[1][0]) + len(extra), np.uint32)
    sums = np.empty(-(-len(bias) // GROUP_SIZE) * GROUP_SIZE, np.int64)
    first_row = 0
    while first_row < len(results):
        text_count = hash_block_features(data, offsets, character_table, first_row, workspaces[0], workspaces[1])
        _mask_indexes(workspaces, text_count, mask)
        buffers = extra, is_listed, distinct, sums
        _compute_logits(
            weights, scale, bias, (features, has_features), workspaces, buffers, first_row, text_count, results
        )
        first_row += text_count
    values = results.reshape(-1)
    for index in range(len(values) if as_probability else 0):
        values[np.uint64(index)] = compute_sigmoid(values[np.uint64(index)])
    return results


@compile_kernel(*[(declare_input(dtype, 2), declare_output(np.int16, 2)) for dtype in (np.uint8, np.int16)])
def interleave_weights(weights_by_label: Array, weights: Array) -> None:
    """Write the transpose of `weights_by_label`, which holds codes or integers, as `evaluate_texts` takes it."""
    for start in range(0, len(weights), _TRANSPOSED_ROW_COUNT):
        for label_index in range(np.uint64(weights.shape[1])):
            for offset in range(_TRANSPOSED_ROW_COUNT):
                value = weights_by_label[label_index, np.uint64(start + offset)]
                is_code = get_item_size(weights_by_label) == 1
                weights[np.uint64(start + offset), label_index] = CODE_WEIGHTS[np.uint8(value)] if is_code else value
