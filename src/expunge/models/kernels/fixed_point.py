"""Conversion of linear weights to integers, and exact sums of them (I8)."""

import math

import numpy as np
from numba import float64, int64

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output

_PARAMETERS = declare_input(np.float32, 2)
_WEIGHT_TYPES = (np.int16, np.int32)
_MAX_CONFIDENCE = 2.0**16 - 1


@compile_kernel(*[(_PARAMETERS, float64, float64, declare_output(dtype)) for dtype in _WEIGHT_TYPES])
def quantize_weights(parameters: Array, scale: float, limit: float, output: Array) -> None:
    """Write the weights as multiples of `scale`, clamped to `limit` units."""
    for index in range(len(output)):
        output[index] = np.rint(min(max(parameters[index, 0] * (1 / scale), -limit), limit))


@compile_kernel((_PARAMETERS, float64, float64, declare_output(np.uint16)))
def quantize_confidences(parameters: Array, reference_weight: float, scale: float, output: Array) -> None:
    """Write `accumulator^(1/4) * (1 + (weight / reference_weight)^4)` as multiples of `scale`, clamped to uint16."""
    for index in range(len(output)):
        ratio = parameters[index, 0] * (1 / reference_weight)
        square = ratio * ratio
        confidence = math.sqrt(math.sqrt(parameters[index, 1])) * (1 + square * square)
        output[index] = np.rint(min(confidence * (1 / scale), _MAX_CONFIDENCE))


@compile_kernel(
    *[
        (declare_output(np.int64), declare_output(np.int32), declare_input(dtype), declare_input(np.uint16), int64)
        for dtype in _WEIGHT_TYPES
    ]
)
def add_weighted(numerators: Array, denominators: Array, weights: Array, confidences: Array, sign: int) -> None:
    for index in range(len(numerators)):
        confidence = sign * confidences[index]
        numerators[index] += confidence * weights[index]
        denominators[index] += confidence


@compile_kernel((declare_input(np.int64), declare_input(np.int32), float64, float64, declare_output(np.int32)))
def divide_sums(numerators: Array, denominators: Array, prior: float, multiplier: float, output: Array) -> None:
    for index in range(len(output)):
        output[index] = np.rint(multiplier * numerators[index] / (prior + denominators[index]))


@compile_kernel(*[(declare_input(dtype), declare_input(np.int32)) for dtype in (np.int32, np.int64)])
def _compute_dot_product_limbs(values: Array, multipliers: Array) -> tuple[int, int, int]:
    """The exact dot product is `low + middle * 2^32 + high * 2^64`, for up to 2^30 non-negative `multipliers`."""
    low = middle = high = 0
    for index in range(len(values)):
        multiplier = multipliers[index] & 0x7FFFFFFF
        low_product = (values[index] & 0xFFFFFFFF) * multiplier
        high_product = (values[index] >> 32) * multiplier
        low += low_product & 0xFFFFFFFF
        middle += (low_product >> 32) + (high_product & 0xFFFFFFFF)
        high += high_product >> 32
    return low, middle, high


def compute_dot_product(values: Array, multipliers: Array) -> int:
    """Return the exact result. `values` is int32 or int64, and `multipliers` is non-negative int32."""
    low, middle, high = _compute_dot_product_limbs(values, multipliers)
    return low + (middle << 32) + (high << 64)
