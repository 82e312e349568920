"""Replacements for libm, whose results depend on the CPU and the platform."""

import math

import numpy as np

from expunge.models.kernels.compiler import inline_kernel

MAX_LOGIT = 36.0
INVERSE_ROOT_BITS = 0x5F37642F
_LOG2_E = 1.4426950408889634
_LN_2 = 0.6931471805599453
# Adding this rounds a float64 to an integer, which is then in the low bits of the sum.
_ROUNDING_OFFSET = 1.5 * 2.0**52


@inline_kernel
def compute_sigmoid(logit: float) -> float:
    """Return `1 / (1 + exp(-logit))` with a relative error below 1e-8. `logit` is clamped to MAX_LOGIT."""
    exponent = -min(max(logit, -MAX_LOGIT), MAX_LOGIT)
    rounded = np.float64(exponent * _LOG2_E + _ROUNDING_OFFSET)
    power = np.int64((np.float64(rounded).view(np.int64) + 1023) << 52).view(np.float64)
    remainder = exponent - (rounded - _ROUNDING_OFFSET) * _LN_2
    # exp(remainder) is (even + odd) / (even - odd), its Padé approximant of order 3. That shares the one division.
    square = remainder * remainder
    even = 120.0 + 12.0 * square
    odd = remainder * (60.0 + square)
    return float((even - odd) / ((even - odd) + power * (even + odd)))


@inline_kernel
def estimate_inverse_root(value: np.float32) -> np.float32:
    """Return `1 / sqrt(value)` within 3.5%, which is enough for a step size, from one shift and one subtraction."""
    return np.int32(INVERSE_ROOT_BITS - (np.float32(value).view(np.int32) >> 1)).view(np.float32)


@inline_kernel
def compute_logarithm_bound(value: float) -> float:
    """Return 0.001 to 0.061 less than `log(value)`. The bits of a float interpolate its logarithm linearly."""
    return float((np.float64(value).view(np.int64) - (1023 << 52)) * (_LN_2 / 2**52) - 0.001)


@inline_kernel
def compute_feature_value(feature_count: int) -> float:
    """Return the value of each of a text's `feature_count` features, which gives the text a norm of about 1."""
    return 1.0 / math.sqrt(max(feature_count, 1))
