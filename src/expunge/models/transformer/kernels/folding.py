"""Adds an adapter to a pretrained matrix, and quantizes the sum to int8 with one scale for each column."""

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_input, declare_output, inline_kernel
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.tiles import (
    PANEL_WIDTH,
    store_packed_rows,
    sum_packed_columns,
    transpose_packed_block,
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
    repeat_scalar,
    select_maximum,
    store_vector,
)

# Keeps the reciprocal of a column's scale finite.
_MIN_MAGNITUDE = 1e-12
_STRIPS, _PACKED = declare_input(np.float32, 3), declare_output(np.int8)


def arrange_strips(matrix: Array) -> Array:
    """Return a copy with the layout `[width / LANE_COUNT][depth][LANE_COUNT]`, which `fold_matrix` reads in order."""
    return np.ascontiguousarray(matrix.reshape(len(matrix), -1, LANE_COUNT).transpose(1, 0, 2))


@inline_kernel
def _get_packed_address(packed: Array, depth: int, row: int, column: int) -> int:
    panel_column = column % PANEL_WIDTH
    return int(get_address(packed, (column - panel_column) * depth + row * PANEL_WIDTH + 4 * panel_column))


@compile_encoder_kernel(_STRIPS, INPUT_VECTOR, INPUT_VECTOR, INPUT_MATRIX, OUTPUT_VECTOR, _PACKED, OUTPUT_MATRIX)
def fold_matrix(
    strips: Array, biases: Array, signs: Array, adapter: Array, scratch: Array, packed: Array, column_terms: Array
) -> None:
    """Row `i` of the sum is that of `strips` plus `signs[i] * adapter[i % rank]`.

    `scratch` holds `depth + rank` vectors.
    """
    depth, width, rank = len(signs), len(biases), len(adapter)
    for column in range(0, width, LANE_COUNT):
        for row in range(rank):
            store_vector(scratch, (depth + row) * LANE_COUNT, load_vector(adapter, row * width + column))
        magnitudes = repeat_scalar(_MIN_MAGNITUDE)
        for start in range(0, depth, rank):
            for row in range(start, start + rank):
                pretrained = load_vector(strips, column * depth + row * LANE_COUNT)
                vector = multiply_add(load_vector(scratch, (depth + row - start) * LANE_COUNT), signs[row], pretrained)
                store_vector(scratch, row * LANE_COUNT, vector)
                magnitudes = select_maximum(magnitudes, compute_magnitude(vector))
        factors = 127 / magnitudes
        for row in range(0, depth, 4):
            store_packed_rows(
                _get_packed_address(packed, depth, row, column),
                multiply_add(load_vector(scratch, row * LANE_COUNT), factors, ROUNDING_OFFSET),
                multiply_add(load_vector(scratch, (row + 1) * LANE_COUNT), factors, ROUNDING_OFFSET),
                multiply_add(load_vector(scratch, (row + 2) * LANE_COUNT), factors, ROUNDING_OFFSET),
                multiply_add(load_vector(scratch, (row + 3) * LANE_COUNT), factors, ROUNDING_OFFSET),
            )
        store_vector(column_terms, column, sum_packed_columns(_get_packed_address(packed, depth, 0, column), depth))
        store_vector(column_terms, width + column, magnitudes / 127)
        store_vector(column_terms, 2 * width + column, load_vector(biases, column))


@compile_encoder_kernel(_PACKED, _PACKED, OUTPUT_MATRIX)
def transpose_matrix(packed: Array, transposed: Array, column_terms: Array) -> None:
    """Write the transposed integers and their column terms, with scales of 1 and no bias."""
    depth = column_terms.shape[1]
    width = len(packed) // depth
    for start in range(0, width, PANEL_WIDTH):
        for row in range(0, depth, LANE_COUNT):
            for column in range(start, start + PANEL_WIDTH, LANE_COUNT):
                source = _get_packed_address(packed, depth, row, column)
                transpose_packed_block(source, _get_packed_address(transposed, width, column, row))
    for row in range(0, depth, LANE_COUNT):
        store_vector(column_terms, row, sum_packed_columns(_get_packed_address(transposed, width, 0, row), width))
        store_vector(column_terms, depth + row, repeat_scalar(1))
        store_vector(column_terms, 2 * depth + row, repeat_scalar(0))
