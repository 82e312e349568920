"""An adapter's gradient, `projections.T @ gradients`, as a product of integers whose depth is a chunk's tokens."""

import numpy as np
from numba import int64

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_output
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.products import INPUT_BYTES, INPUT_PACKED, MIN_SCALE, multiply_panels
from expunge.models.transformer.kernels.tiles import PANEL_WIDTH, pack_byte_rows, store_packed_rows, sum_packed_columns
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
    repeat_scalar,
    select_maximum,
    store_vector,
)

_BYTES = declare_output(np.uint8)


@compile_encoder_kernel(_BYTES, int64, INPUT_VECTOR, declare_output(np.int8), OUTPUT_MATRIX)
def pack_gradients(quantized: Array, row_count: int, column_scales: Array, packed: Array, column_terms: Array) -> None:
    """Pack the result of `quantize_gradients`, and pad it with zeros to whole groups of four rows."""
    width, depth = len(column_scales), row_count + -row_count % 4
    for index in range(row_count * width, depth * width, LANE_COUNT):
        store_vector(quantized, index, repeat_scalar(ROUNDING_OFFSET + 128))
    for start in range(0, width, PANEL_WIDTH):
        panel = get_address(packed, start * depth)
        for row in range(0, depth, 4):
            pack_byte_rows(get_address(quantized, row * width + start), width, panel + row * PANEL_WIDTH)
        for column in range(start, start + PANEL_WIDTH, LANE_COUNT):
            store_vector(column_terms, column, sum_packed_columns(panel + 4 * (column - start), depth))
            store_vector(column_terms, width + column, 1 / load_vector(column_scales, column))


@compile_encoder_kernel(OUTPUT_MATRIX, INPUT_MATRIX, int64, OUTPUT_VECTOR, _BYTES, OUTPUT_MATRIX)
def quantize_projections(
    projections: Array, token_terms: Array, row_count: int, values: Array, quantized: Array, row_terms: Array
) -> None:
    """Multiply each token's projections in place by its gradients' scale, and quantize each column around 128.

    `quantized` has the layout `[token_count / 4][rank][4]`.
    """
    rank, depth, offset = projections.shape[1], row_count + -row_count % 4, ROUNDING_OFFSET + 128
    for column in range(0, rank, LANE_COUNT):
        magnitudes = repeat_scalar(MIN_SCALE)
        for row in range(row_count):
            vector = load_vector(projections, row * rank + column) * token_terms[row, 0]
            store_vector(projections, row * rank + column, vector)
            magnitudes = select_maximum(magnitudes, compute_magnitude(vector))
        # The gradients are zero in the rows of the padding, so any bytes will do there.
        factors = 127 / magnitudes
        for row in range(0, depth, 4):
            store_packed_rows(
                get_address(quantized, row * rank + 4 * column),
                multiply_add(load_vector(projections, row * rank + column), factors, offset),
                multiply_add(load_vector(projections, (row + 1) * rank + column), factors, offset),
                multiply_add(load_vector(projections, (row + 2) * rank + column), factors, offset),
                multiply_add(load_vector(projections, (row + 3) * rank + column), factors, offset),
            )
        store_vector(values, column, magnitudes / 127)
    for column in range(rank):
        row_terms[column, 0], row_terms[column, 1] = values[column], -128


@compile_encoder_kernel(INPUT_BYTES, INPUT_MATRIX, INPUT_PACKED, INPUT_MATRIX, int64, int64, OUTPUT_MATRIX)
def add_gradient(
    quantized: Array, row_terms: Array, packed: Array, column_terms: Array, row_count: int, rank: int, gradient: Array
) -> None:
    rows = packed[: (row_count + -row_count % 4) * gradient.shape[1]]
    multiply_panels((get_address(quantized, 0), 4, 4 * rank), row_terms, rank, rows, column_terms, gradient, True)
