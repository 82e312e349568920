"""Matrix products. Activations and gradients are quantized one row at a time, so a token's result is its own."""

import numpy as np
from numba import boolean, int64

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_input, declare_output, inline_kernel
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.functions import compute_gelu, compute_gelu_slope
from expunge.models.transformer.kernels.tiles import (
    FLOAT_TILE_HEIGHT,
    INTEGER_TILE_HEIGHT,
    PANEL_WIDTH,
    multiply_integer_tile,
    multiply_narrow_tile,
    multiply_wide_tile,
)
from expunge.models.transformer.kernels.vectors import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    OUTPUT_MATRIX,
    OUTPUT_VECTOR,
    ROUNDING_OFFSET,
    Vector,
    compile_encoder_kernel,
    get_address,
    load_vector,
    multiply_add,
    reduce_maximum,
    reduce_minimum,
    repeat_scalar,
    select_maximum,
    select_minimum,
    store_vector,
)

# The address of a float32 matrix, and the strides of its rows and its columns, in bytes.
Strided = tuple[int, int, int]
# Keeps the reciprocal of a row's scale finite.
_MIN_SCALE = np.float32(1e-20)
# The row of float32 that is being quantized; the quantized rows; their scales and negated zero points.
_SCRATCH_TYPES = (OUTPUT_VECTOR, declare_output(np.uint8), OUTPUT_MATRIX)


@inline_kernel
def _quantize_row(
    values: Array, width: int, low: Vector, high: Vector, row: int, quantized: Array, row_terms: Array
) -> None:
    """The range from `low` to `high` includes 0, which stays exact."""
    minimum = reduce_minimum(low)
    scale = max((reduce_maximum(high) - minimum) * np.float32(1 / 254), _MIN_SCALE)
    inverse_scale = np.float32(1) / scale
    zero_point = np.ceil(-minimum * inverse_scale)
    row_terms[row, 0], row_terms[row, 1] = scale, -zero_point
    offset = zero_point + ROUNDING_OFFSET
    for column in range(0, width, LANE_COUNT):
        store_vector(quantized, row * width + column, multiply_add(load_vector(values, column), inverse_scale, offset))


@compile_encoder_kernel(INPUT_MATRIX, int64, boolean, INPUT_VECTOR, OUTPUT_MATRIX, *_SCRATCH_TYPES)
def quantize_inputs(
    inputs: Array,
    row_count: int,
    applies_gelu: bool,
    signs: Array,
    projections: Array,
    values: Array,
    quantized: Array,
    row_terms: Array,
) -> None:
    """Also write `projections[row, i]`: the sum of each `signs[j] * inputs[row, j]` with `j % rank == i`."""
    width, rank = inputs.shape[1], projections.shape[1]
    for row in range(row_count):
        low = high = repeat_scalar(0)
        for column in range(0, width, 2 * LANE_COUNT):
            first = load_vector(inputs, row * width + column)
            second = load_vector(inputs, row * width + column + LANE_COUNT)
            if applies_gelu:
                first, second = compute_gelu(first), compute_gelu(second)
            store_vector(values, column, first)
            store_vector(values, column + LANE_COUNT, second)
            low = select_minimum(low, select_minimum(first, second))
            high = select_maximum(high, select_maximum(first, second))
        for start in range(0, rank, LANE_COUNT):
            total, column = repeat_scalar(0), start
            while column < width:
                total = multiply_add(load_vector(values, column), load_vector(signs, column), total)
                column += rank
            store_vector(projections, row * rank + start, total)
        _quantize_row(values, width, low, high, row, quantized, row_terms)


@compile_encoder_kernel(OUTPUT_MATRIX, int64, INPUT_MATRIX, INPUT_VECTOR, OUTPUT_VECTOR, *_SCRATCH_TYPES)
def quantize_gradients(
    gradients: Array,
    row_count: int,
    gelu_inputs: Array,
    column_scales: Array,
    column_sums: Array,
    values: Array,
    quantized: Array,
    row_terms: Array,
) -> None:
    """Quantize `gradients * column_scales`, and write the sums of the gradients.

    Unless `gelu_inputs` is empty, the gradients are first multiplied in place by the slope of GELU there.
    """
    width = gradients.shape[1]
    for column in range(width):
        column_sums[column] = 0
    for row in range(row_count):
        low = high = repeat_scalar(0)
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(gradients, row * width + column)
            if len(gelu_inputs):
                vector *= compute_gelu_slope(load_vector(gelu_inputs, row * width + column))
                store_vector(gradients, row * width + column, vector)
            store_vector(column_sums, column, load_vector(column_sums, column) + vector)
            vector *= load_vector(column_scales, column)
            store_vector(values, column, vector)
            low, high = select_minimum(low, vector), select_maximum(high, vector)
        _quantize_row(values, width, low, high, row, quantized, row_terms)


@compile_encoder_kernel(
    declare_input(np.uint8), INPUT_MATRIX, int64, declare_input(np.int8), INPUT_MATRIX, OUTPUT_MATRIX
)
def multiply_integers(
    quantized: Array, row_terms: Array, row_count: int, packed: Array, column_terms: Array, outputs: Array
) -> None:
    width = outputs.shape[1]
    depth = len(packed) // width
    for column in range(0, width, PANEL_WIDTH):
        panel, terms = get_address(packed, column * depth), get_address(column_terms, column)
        for row in range(0, row_count, INTEGER_TILE_HEIGHT):
            next_panel = panel + depth * (PANEL_WIDTH + min(row // INTEGER_TILE_HEIGHT, 3) * PANEL_WIDTH // 4)
            values, output = get_address(quantized, row * depth), get_address(outputs, row * width + column)
            multiply_integer_tile(
                values, get_address(row_terms, 2 * row), panel, terms, depth, output, width, next_panel
            )


@inline_kernel
def multiply_floats(
    left: Strided, right: Strided, output: Strided, row_count: int, depth: int, width: int, accumulates: bool
) -> None:
    """Write or add `left @ right`, in whole vectors. Only `left` may have a column stride above 4."""
    for column in range(0, width, 2 * LANE_COUNT):
        for row in range(0, row_count, FLOAT_TILE_HEIGHT):
            source, target = left[0] + row * left[1], output[0] + row * output[1] + 4 * column
            arguments = (
                source,
                left[1],
                left[2],
                right[0] + 4 * column,
                right[1],
                target,
                output[1],
                depth,
                accumulates,
            )
            if width - column > LANE_COUNT:
                multiply_wide_tile(*arguments)
            else:
                multiply_narrow_tile(*arguments)


@inline_kernel
def view_block(matrix: Array, row: int, column: int) -> Strided:
    return get_address(matrix, row * matrix.shape[1] + column), 4 * matrix.shape[1], 4


@inline_kernel
def transpose_view(view: Strided) -> Strided:
    return view[0], view[2], view[1]


@compile_encoder_kernel(INPUT_MATRIX, INPUT_MATRIX, int64, OUTPUT_MATRIX)
def multiply_transposed(left: Array, right: Array, row_count: int, output: Array) -> None:
    """Write `left[:row_count].T @ right[:row_count]`. The width of `left` is a multiple of FLOAT_TILE_HEIGHT."""
    views = transpose_view(view_block(left, 0, 0)), view_block(right, 0, 0), view_block(output, 0, 0)
    multiply_floats(*views, left.shape[1], row_count, right.shape[1], False)
