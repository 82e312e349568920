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
    compile_encoder_kernel,
    compute_magnitude,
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

# The address of a matrix, and the strides of its rows and its columns, in bytes.
Strided = tuple[int, int, int]
# Keeps the reciprocal of a row's scale finite.
MIN_SCALE = np.float32(1e-20)
INPUT_BYTES, INPUT_PACKED = declare_input(np.uint8), declare_input(np.int8)
# The row of float32 that is being quantized; the quantized rows; their scales and negated zero points.
_SCRATCH_TYPES = (OUTPUT_VECTOR, declare_output(np.uint8), OUTPUT_MATRIX)


@inline_kernel
def _quantize_row(
    values: Array, width: int, scale: np.float32, zero_point: np.float32, row: int, quantized: Array, row_terms: Array
) -> None:
    inverse_scale = np.float32(1) / scale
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
        # The range includes 0, which stays exact.
        minimum = reduce_minimum(low)
        scale = max((reduce_maximum(high) - minimum) * np.float32(1 / 254), MIN_SCALE)
        _quantize_row(values, width, scale, np.ceil(-minimum / scale), row, quantized, row_terms)


@compile_encoder_kernel(INPUT_MATRIX, int64, INPUT_MATRIX, INPUT_VECTOR, *_SCRATCH_TYPES)
def quantize_gradients(
    gradients: Array,
    row_count: int,
    gelu_inputs: Array,
    column_scales: Array,
    values: Array,
    quantized: Array,
    row_terms: Array,
) -> None:
    """Quantize `gradients * column_scales` around 128, times the slope of GELU at `gelu_inputs`, if it has rows."""
    width = gradients.shape[1]
    for row in range(row_count):
        magnitudes = repeat_scalar(0)
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(gradients, row * width + column) * load_vector(column_scales, column)
            if len(gelu_inputs):
                vector *= compute_gelu_slope(load_vector(gelu_inputs, row * width + column))
            store_vector(values, column, vector)
            magnitudes = select_maximum(magnitudes, compute_magnitude(vector))
        scale = max(reduce_maximum(magnitudes) * np.float32(1 / 127), MIN_SCALE)
        _quantize_row(values, width, scale, np.float32(128), row, quantized, row_terms)


@inline_kernel
def multiply_panels(
    values: Strided, row_terms: Array, row_count: int, packed: Array, column_terms: Array, outputs: Array, adds: bool
) -> None:
    """The last stride of `values` is that of its groups of four columns."""
    width = outputs.shape[1]
    depth = len(packed) // width
    for column in range(0, width, PANEL_WIDTH):
        panel, terms = get_address(packed, column * depth), get_address(column_terms, column)
        for row in range(0, row_count, INTEGER_TILE_HEIGHT):
            next_panel = panel + depth * (PANEL_WIDTH + min(row // INTEGER_TILE_HEIGHT, 3) * PANEL_WIDTH // 4)
            rows = values[0] + row * values[1], values[1], values[2], get_address(row_terms, 2 * row)
            output = get_address(outputs, row * width + column)
            multiply_integer_tile(*rows, panel, terms, depth, output, width, next_panel, adds)


@compile_encoder_kernel(INPUT_BYTES, INPUT_MATRIX, int64, INPUT_PACKED, INPUT_MATRIX, OUTPUT_MATRIX)
def multiply_integers(
    quantized: Array, row_terms: Array, row_count: int, packed: Array, column_terms: Array, outputs: Array
) -> None:
    values = get_address(quantized, 0), len(packed) // outputs.shape[1], 4
    multiply_panels(values, row_terms, row_count, packed, column_terms, outputs, False)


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
