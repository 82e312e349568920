"""Muon for the adapters, and Adam without bias correction for the head. `means` are the gradients' moving averages."""

import math

import numpy as np
from numba import float32

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_output, inline_kernel
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.products import multiply_floats, view_block
from expunge.models.transformer.kernels.tiles import transpose_float_block
from expunge.models.transformer.kernels.vectors import (
    INPUT_MATRIX,
    OUTPUT_MATRIX,
    compile_encoder_kernel,
    compute_root,
    get_address,
    load_vector,
    multiply_add,
    store_vector,
)

MEAN_DECAY = 0.9
SQUARE_DECAY = 0.99
# Added to squared gradients. It replaces Adam's epsilon, and keeps the squares from becoming subnormal.
MIN_SQUARE = 1e-14
# The root mean square of an adapter's update, over the step size.
ADAPTER_STEP_FACTOR = 0.3
# Each Newton-Schulz iteration maps a singular value s to s * (a + b s^2 + c s^4). Those above 0.005 end near 1.
ITERATION_COUNT = 4
ITERATION_COEFFICIENTS = (3.4445, -4.775, 2.0315)
SCRATCH_MATRIX_COUNT = 5


@inline_kernel
def _multiply_matrices(left: Array, right: Array, output: Array, accumulates: bool = False) -> None:
    views = view_block(left, 0, 0), view_block(right, 0, 0), view_block(output, 0, 0)
    multiply_floats(*views, len(output), left.shape[1], output.shape[1], accumulates)


@inline_kernel
def _scale_matrix(source: Array, factor: float, target: Array) -> None:
    for index in range(0, source.size, LANE_COUNT):
        store_vector(target, index, load_vector(source, index) * factor)


@compile_encoder_kernel(*[OUTPUT_MATRIX] * 4, declare_output(np.float32, 3), float32)
def update_adapter(
    adapter: Array, means: Array, gradient: Array, transposed: Array, scratch: Array, step_size: float
) -> None:
    """Step along the Nesterov momentum, with its singular values made equal.

    The iterations run on the Gram matrix, of shape (rank, rank) like those of `scratch`. `gradient` is overwritten.
    """
    rank, width = adapter.shape
    for index in range(0, adapter.size, LANE_COUNT):
        vector = load_vector(gradient, index)
        mean = multiply_add(load_vector(means, index) - vector, MEAN_DECAY, vector)
        store_vector(means, index, mean)
        store_vector(gradient, index, multiply_add(mean - vector, MEAN_DECAY, vector))
    for row in range(0, rank, LANE_COUNT):
        for column in range(0, width, LANE_COUNT):
            source, target = get_address(gradient, row * width + column), get_address(transposed, column * rank + row)
            transpose_float_block(source, 4 * width, target, 4 * rank)
    gram, factor, product, transform, spare = scratch[0], scratch[1], scratch[2], scratch[3], scratch[4]
    _multiply_matrices(gradient, transposed, gram)
    trace = MIN_SQUARE
    for row in range(rank):
        trace += gram[row, row]
    _scale_matrix(gram, 1 / trace, gram)
    linear, cubic, quintic = ITERATION_COEFFICIENTS
    for iteration in range(ITERATION_COUNT):
        _multiply_matrices(gram, gram, product)
        for index in range(0, gram.size, LANE_COUNT):
            vector = multiply_add(load_vector(product, index), quintic, load_vector(gram, index) * cubic)
            store_vector(factor, index, vector)
        for row in range(rank):
            factor[row, row] += np.float32(linear)
        if iteration:
            _multiply_matrices(factor, transform, spare)
            transform, spare = spare, transform
        else:
            _scale_matrix(factor, -step_size * ADAPTER_STEP_FACTOR * math.sqrt(width / trace), transform)
        if iteration < ITERATION_COUNT - 1:
            _multiply_matrices(factor, gram, product)
            _multiply_matrices(product, factor, gram)
    _multiply_matrices(transform, gradient, adapter, True)


@compile_encoder_kernel(OUTPUT_MATRIX, OUTPUT_MATRIX, OUTPUT_MATRIX, INPUT_MATRIX, float32)
def update_head(head: Array, means: Array, squares: Array, gradients: Array, step_size: float) -> None:
    for index in range(0, head.size, LANE_COUNT):
        gradient = load_vector(gradients, index)
        mean = multiply_add(load_vector(means, index) - gradient, MEAN_DECAY, gradient)
        square = multiply_add(gradient, gradient, MIN_SQUARE)
        square = multiply_add(load_vector(squares, index) - square, SQUARE_DECAY, square)
        store_vector(means, index, mean)
        store_vector(squares, index, square)
        store_vector(head, index, multiply_add(mean / compute_root(square), -step_size, load_vector(head, index)))
