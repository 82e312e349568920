"""Reorders integers so that they compress. Accumulators are wide enough for 4,096 voters, and mostly hold sign bits."""

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output

_INTEGER_TYPES = (np.int32, np.int64)


@compile_kernel(*[(declare_input(dtype), declare_output(np.uint8, 2)) for dtype in _INTEGER_TYPES])
def split_byte_planes(values: Array, planes: Array) -> None:
    """Zigzag-encode `values`, and write byte `i` of each to row `i` of `planes`."""
    for plane_index in range(len(planes)):
        for index in range(len(values)):
            value = np.int64(values[index])
            planes[plane_index, index] = ((value << 1) ^ (value >> 63)) >> (8 * plane_index)


@compile_kernel(*[(declare_input(np.uint8, 2), declare_output(dtype)) for dtype in _INTEGER_TYPES])
def join_byte_planes(planes: Array, values: Array) -> None:
    for index in range(len(values)):
        values[index] = planes[0, index] >> 1
    for plane_index in range(1, len(planes)):
        for index in range(len(values)):
            values[index] |= np.int64(planes[plane_index, index]) << (8 * plane_index - 1)
    for index in range(len(values)):
        values[index] ^= -np.int64(planes[0, index] & 1)
