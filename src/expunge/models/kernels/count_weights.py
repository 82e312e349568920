"""The merge step of `count_weighted`. It runs for every version on every predictor, so its loops are vectorized."""

import math
from decimal import Context

import numpy as np
from numba import boolean, float32

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output, inline_kernel

# In version 1, a feature's class ratio is smoothed with this many occurrences at the ratio of all features.
RATIO_PRIOR = 16
# A mean weight is below 2^15, and its factor is below 2^15 for up to 2^40 records, so the output fits int32.
_OUTPUT_UNITS = np.float32(16)
_ROOT_HALF_BITS = np.int32(0x3F3504F3)
_LN_2 = np.float32(0.6931472)
_MAX_INT16 = np.float32(2**15 - 1)
_ONE = np.float32(1)
# The number of independent partial sums. It is part of the summation order, so it must not depend on the CPU.
_LANE_COUNT = 256


def compute_log_odds(negative_count: int, positive_count: int) -> float:
    """Unlike libm's logarithm, that of `decimal` is correctly rounded on every platform."""
    context = Context(prec=17)
    return float(context.ln(context.divide(positive_count + 1, negative_count + 1)))


@inline_kernel
def _compute_logarithm(value: np.float32) -> np.float32:
    """Return the natural logarithm of a positive normal `value`, with an error below 1e-5."""
    bits = np.float32(value).view(np.int32)
    exponent = np.int32(np.int32(bits - _ROOT_HALF_BITS) >> 23)
    mantissa = np.int32(bits - (exponent << 23)).view(np.float32)
    # log(mantissa) is 2 * atanh(ratio), and abs(ratio) < 0.172, so three terms of its series are enough.
    ratio = (mantissa - _ONE) / (mantissa + _ONE)
    square = ratio * ratio
    series = np.float32(2) + square * (np.float32(2 / 3) + square * np.float32(2 / 5))
    return np.float32(np.float32(exponent) * _LN_2 + ratio * series)


@compile_kernel((*[declare_input(np.int32)] * 2, declare_input(np.float32), float32, declare_output(np.int32)))
def scale_rare_weights(weight_sums: Array, counts: Array, offsets: Array, gain: np.float32, output: Array) -> None:
    """Version 2: write `gain * weight_sum * (count + offsets[weight_sum < 0]) / (count + offsets[2])` as integers."""
    positive_offset, negative_offset, divisor_offset = offsets[0], offsets[1], offsets[2]
    for index in range(len(output)):
        count, offset = np.float32(counts[index]), negative_offset if weight_sums[index] < 0 else positive_offset
        factor = gain * (count + offset) / (count + divisor_offset)
        output[index] = np.int32(np.rint(np.float32(weight_sums[index]) * factor))


@compile_kernel((declare_input(np.int32), float32, declare_output(np.int16)))
def narrow_weights(weights: Array, gain: np.float32, output: Array) -> None:
    """Write `gain * weights`, clamped to int16, of which twice as many fit the CPU cache."""
    for index in range(len(output)):
        output[index] = np.int32(np.rint(min(max(gain * np.float32(weights[index]), -_MAX_INT16), _MAX_INT16)))


@compile_kernel((*[declare_input(np.int32)] * 3, float32, float32, float32, boolean, float32, declare_output(np.int32)))
def scale_weights(
    weight_sums: Array,
    negative_counts: Array,
    positive_counts: Array,
    positive_odds: np.float32,
    record_count: np.float32,
    ratio_offset: np.float32,
    squares_idf: bool,
    inverse_voter_count: np.float32,
    output: Array,
) -> None:
    """Version 1: write `mean_weight^(3/4) * (ratio_offset + abs(log_ratio)) * idf`, or with `idf^2`, as integers."""
    negative_prior = np.float32(RATIO_PRIOR) / (_ONE + positive_odds)
    positive_prior = negative_prior * positive_odds
    for index in range(len(output)):
        negative_count, positive_count = np.float32(negative_counts[index]), np.float32(positive_counts[index])
        ratio = (positive_count + positive_prior) / ((negative_count + negative_prior) * positive_odds)
        idf = _compute_logarithm(_ONE + record_count / (_ONE + negative_count + positive_count))
        factor = (ratio_offset + abs(_compute_logarithm(ratio))) * idf * (idf if squares_idf else _ONE)
        mean_weight = np.float32(weight_sums[index]) * inverse_voter_count
        root = np.sqrt(abs(mean_weight))
        output[index] = np.int32(np.rint(np.copysign(_OUTPUT_UNITS * root * np.sqrt(root) * factor, mean_weight)))


@compile_kernel((declare_input(np.int32), declare_input(np.int32)), allocates=True)
def _sum_weighted_squares(values: Array, counts: Array) -> float:
    """Return the sum of `counts * values^2`. Their length is a multiple of _LANE_COUNT."""
    partial_sums = np.zeros(_LANE_COUNT)
    for start in range(0, len(values), _LANE_COUNT):
        for lane in range(_LANE_COUNT):
            value = np.float64(values[np.uint64(start + lane)])
            partial_sums[lane] += value * value * counts[np.uint64(start + lane)]
    total = 0.0
    for lane in range(_LANE_COUNT):
        total += partial_sums[lane]
    return total


def compute_normalizing_scale(weights: Array, counts: Array, count_total: int, rms: float) -> float:
    """Return the factor that gives `weights` the root mean square `rms`, weighted by `counts`.

    Without a counted weight there is nothing to compare a text with, so the factor is 0, and the bias is the logit.
    """
    square_sum = _sum_weighted_squares(weights, counts)
    return rms * math.sqrt(count_total / square_sum) if square_sum else 0.0
