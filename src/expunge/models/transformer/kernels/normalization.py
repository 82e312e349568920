"""Layer normalization of the sum of a layer's outputs and the residual stream. `norm` holds its gains and biases."""

import numpy as np
from numba import float32, int64

from expunge.models.base import Array
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.vectors import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    OUTPUT_MATRIX,
    OUTPUT_VECTOR,
    compile_encoder_kernel,
    load_vector,
    multiply_add,
    reduce_sum,
    repeat_scalar,
    store_vector,
)


@compile_encoder_kernel(INPUT_MATRIX, OUTPUT_MATRIX, int64, INPUT_MATRIX, float32, OUTPUT_MATRIX, OUTPUT_VECTOR)
def normalize_rows(
    inputs: Array, stream: Array, row_count: int, norm: Array, epsilon: float, standardized: Array, factors: Array
) -> None:
    """Update `stream`. The gradient needs `standardized` and `factors`, the rows' inverse standard deviations."""
    width = stream.shape[1]
    inverse_width = np.float32(1 / width)
    for row in range(row_count):
        start, total, squares = row * width, repeat_scalar(0), repeat_scalar(0)
        for index in range(start, start + width, LANE_COUNT):
            vector = load_vector(inputs, index) + load_vector(stream, index)
            store_vector(stream, index, vector)
            total += vector
        mean = reduce_sum(total) * inverse_width
        for index in range(start, start + width, LANE_COUNT):
            vector = load_vector(stream, index) - mean
            squares = multiply_add(vector, vector, squares)
        factor = factors[row] = np.float32(1) / np.sqrt(reduce_sum(squares) * inverse_width + epsilon)
        for column in range(0, width, LANE_COUNT):
            vector = (load_vector(stream, start + column) - mean) * factor
            store_vector(standardized, start + column, vector)
            vector = multiply_add(vector, load_vector(norm, column), load_vector(norm, width + column))
            store_vector(stream, start + column, vector)


@compile_encoder_kernel(INPUT_MATRIX, OUTPUT_MATRIX, int64, INPUT_MATRIX, INPUT_MATRIX, INPUT_VECTOR)
def differentiate_normalization(
    gradients: Array, stream: Array, row_count: int, norm: Array, standardized: Array, factors: Array
) -> None:
    """The gradient of the outputs is `gradients + stream`. That of the inputs replaces `stream`."""
    width = stream.shape[1]
    inverse_width = np.float32(1 / width)
    for row in range(row_count):
        start, total, products = row * width, repeat_scalar(0), repeat_scalar(0)
        for column in range(0, width, LANE_COUNT):
            index = start + column
            vector = (load_vector(gradients, index) + load_vector(stream, index)) * load_vector(norm, column)
            store_vector(stream, index, vector)
            total += vector
            products = multiply_add(vector, load_vector(standardized, index), products)
        mean, slope = reduce_sum(total) * inverse_width, reduce_sum(products) * inverse_width
        factor = factors[row]
        for index in range(start, start + width, LANE_COUNT):
            vector = multiply_add(load_vector(standardized, index), -slope, load_vector(stream, index) - mean)
            store_vector(stream, index, vector * factor)
