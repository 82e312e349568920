"""Attention within each text of a packed batch, in float32, for blocks of BLOCK_WIDTH queries.

Text `i` has the rows from `offsets[i]` up to `offsets[i + 1]`. A row of `qkv` holds a token's queries, keys and values.
Scratch matrices have one query in each column, so a softmax needs no sum across lanes. A text's kernel overwrites the
first rows of the next text, so texts are computed in ascending order.
"""

import math

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_input, inline_kernel
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.functions import compute_power_of_two
from expunge.models.transformer.kernels.products import Strided, multiply_floats, transpose_view, view_block
from expunge.models.transformer.kernels.tiles import transpose_float_block
from expunge.models.transformer.kernels.vectors import (
    INPUT_MATRIX,
    OUTPUT_MATRIX,
    compile_encoder_kernel,
    load_vector,
    multiply_add,
    repeat_scalar,
    select_maximum,
    store_vector,
)

BLOCK_WIDTH = 2 * LANE_COUNT
LOG2_E = 1.4426950408889634
OFFSETS = declare_input(np.int64)


@inline_kernel
def _multiply_rows(keys: Strided, queries: Strided, length: int, count: int, transposed: Array, output: Array) -> None:
    """Write the dot products of `length` rows of `keys` with `count` rows of `queries`."""
    for row in range(0, count, LANE_COUNT):
        for column in range(0, len(transposed), LANE_COUNT):
            target = view_block(transposed, column, row)
            transpose_float_block(queries[0] + row * queries[1] + 4 * column, queries[1], target[0], target[1])
    multiply_floats(keys, view_block(transposed, 0, 0), view_block(output, 0, 0), length, len(transposed), count, False)


@inline_kernel
def _apply_softmax(scores: Array, length: int, count: int, head_size: int) -> None:
    factor = np.float32(LOG2_E / math.sqrt(head_size))
    for column in range(0, count, LANE_COUNT):
        maximum = load_vector(scores, column)
        for key in range(length):
            maximum = select_maximum(maximum, load_vector(scores, key * BLOCK_WIDTH + column))
        total = repeat_scalar(0)
        for key in range(length):
            power = compute_power_of_two((load_vector(scores, key * BLOCK_WIDTH + column) - maximum) * factor)
            store_vector(scores, key * BLOCK_WIDTH + column, power)
            total += power
        inverse = 1 / total
        for key in range(length):
            store_vector(scores, key * BLOCK_WIDTH + column, load_vector(scores, key * BLOCK_WIDTH + column) * inverse)


@inline_kernel
def _differentiate_softmax(probabilities: Array, gradients: Array, length: int, count: int, head_size: int) -> None:
    factor = np.float32(1 / math.sqrt(head_size))
    for column in range(0, count, LANE_COUNT):
        mean = repeat_scalar(0)
        for index in range(column, length * BLOCK_WIDTH, BLOCK_WIDTH):
            mean = multiply_add(load_vector(probabilities, index), load_vector(gradients, index), mean)
        for index in range(column, length * BLOCK_WIDTH, BLOCK_WIDTH):
            difference = (load_vector(gradients, index) - mean) * factor
            store_vector(gradients, index, load_vector(probabilities, index) * difference)


@compile_encoder_kernel(INPUT_MATRIX, OFFSETS, OUTPUT_MATRIX, OUTPUT_MATRIX, OUTPUT_MATRIX)
def compute_attention(qkv: Array, offsets: Array, transposed: Array, scores: Array, outputs: Array) -> None:
    """`transposed` has one row for each dimension of a head, and `scores` one for each token of the longest text."""
    width, head_size = outputs.shape[1], len(transposed)
    for text in range(len(offsets) - 1):
        start, length = offsets[text], offsets[text + 1] - offsets[text]
        for column in range(0, width, head_size):
            keys, values = view_block(qkv, start, width + column), view_block(qkv, start, 2 * width + column)
            for row in range(start, start + length, BLOCK_WIDTH):
                count = min(BLOCK_WIDTH, start + length - row)
                _multiply_rows(keys, view_block(qkv, row, column), length, count, transposed, scores)
                _apply_softmax(scores, length, count, head_size)
                weights = transpose_view(view_block(scores, 0, 0))
                multiply_floats(weights, values, view_block(outputs, row, column), count, length, head_size, False)


@compile_encoder_kernel(INPUT_MATRIX, OFFSETS, INPUT_MATRIX, *[OUTPUT_MATRIX] * 4)
def differentiate_attention(
    qkv: Array,
    offsets: Array,
    output_gradients: Array,
    transposed: Array,
    scores: Array,
    score_gradients: Array,
    qkv_gradients: Array,
) -> None:
    width, head_size = output_gradients.shape[1], len(transposed)
    probabilities, slopes = view_block(scores, 0, 0), view_block(score_gradients, 0, 0)
    for text in range(len(offsets) - 1):
        start, length = offsets[text], offsets[text + 1] - offsets[text]
        for column in range(0, width, head_size):
            keys, values = view_block(qkv, start, width + column), view_block(qkv, start, 2 * width + column)
            key_gradients = view_block(qkv_gradients, start, width + column)
            value_gradients = view_block(qkv_gradients, start, 2 * width + column)
            for row in range(start, start + length, BLOCK_WIDTH):
                count = min(BLOCK_WIDTH, start + length - row)
                queries, gradients = view_block(qkv, row, column), view_block(output_gradients, row, column)
                _multiply_rows(keys, queries, length, count, transposed, scores)
                _apply_softmax(scores, length, count, head_size)
                _multiply_rows(values, gradients, length, count, transposed, score_gradients)
                _differentiate_softmax(scores, score_gradients, length, count, head_size)
                multiply_floats(probabilities, gradients, value_gradients, length, count, head_size, row > start)
                multiply_floats(slopes, queries, key_gradients, length, count, head_size, row > start)
                query_gradients = view_block(qkv_gradients, row, column)
                multiply_floats(transpose_view(slopes), keys, query_gradients, count, length, head_size, False)
