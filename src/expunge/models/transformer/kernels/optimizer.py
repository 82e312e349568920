"""Adam, in one pass over flat arrays whose length is a multiple of LANE_COUNT."""

from numba import float32

from expunge.models.base import Array
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.vectors import (
    INPUT_VECTOR,
    OUTPUT_VECTOR,
    compile_encoder_kernel,
    compute_root,
    load_vector,
    multiply_add,
    store_vector,
)

MEAN_DECAY = 0.9
SQUARE_DECAY = 0.99
# Added to each squared gradient. It replaces Adam's epsilon, and keeps the squares from becoming subnormal.
MIN_SQUARE = 1e-14


@compile_encoder_kernel(OUTPUT_VECTOR, OUTPUT_VECTOR, OUTPUT_VECTOR, INPUT_VECTOR, float32)
def apply_gradients(parameters: Array, means: Array, squares: Array, gradients: Array, step_size: float) -> None:
    """`step_size` includes the bias corrections."""
    for index in range(0, len(parameters), LANE_COUNT):
        gradient = load_vector(gradients, index)
        mean = multiply_add(load_vector(means, index) - gradient, MEAN_DECAY, gradient)
        square = multiply_add(gradient, gradient, MIN_SQUARE)
        square = multiply_add(load_vector(squares, index) - square, SQUARE_DECAY, square)
        store_vector(means, index, mean)
        store_vector(squares, index, square)
        parameter = multiply_add(mean / compute_root(square), -step_size, load_vector(parameters, index))
        store_vector(parameters, index, parameter)
