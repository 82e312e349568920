"""The classifier above the encoder. A row of `pooled` holds a text's mean token, followed by its other features."""

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_sigmoid
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.kernels.attention import OFFSETS
from expunge.models.transformer.kernels.vectors import (
    INPUT_MATRIX,
    OUTPUT_MATRIX,
    compile_encoder_kernel,
    load_vector,
    multiply_add,
    reduce_sum,
    repeat_scalar,
    store_vector,
)


@compile_encoder_kernel(INPUT_MATRIX, OFFSETS, INPUT_MATRIX, OUTPUT_MATRIX, OUTPUT_MATRIX)
def evaluate_head(stream: Array, offsets: Array, head: Array, pooled: Array, logits: Array) -> None:
    """Write the mean tokens to `pooled`, and `pooled @ head.T` to `logits`."""
    width, head_width = stream.shape[1], head.shape[1]
    for text in range(len(logits)):
        for column in range(0, width, LANE_COUNT):
            total = repeat_scalar(0)
            for row in range(offsets[text], offsets[text + 1]):
                total += load_vector(stream, row * width + column)
            store_vector(pooled, text * head_width + column, total / (offsets[text + 1] - offsets[text]))
        for label in range(len(head)):
            total = repeat_scalar(0)
            for column in range(0, head_width, LANE_COUNT):
                weights = load_vector(head, label * head_width + column)
                total = multiply_add(load_vector(pooled, text * head_width + column), weights, total)
            logits[text, label] = reduce_sum(total)


@compile_encoder_kernel(OFFSETS, *[INPUT_MATRIX] * 5, OUTPUT_MATRIX, OUTPUT_MATRIX)
def differentiate_head(
    offsets: Array,
    head: Array,
    pooled: Array,
    logits: Array,
    targets: Array,
    loss_weights: Array,
    head_gradients: Array,
    token_gradients: Array,
) -> None:
    """Add the gradients of the weighted sum of the logistic losses."""
    width, head_width = token_gradients.shape[1], head.shape[1]
    for text in range(len(logits)):
        start, end = offsets[text], offsets[text + 1]
        for label in range(len(head)):
            error = np.float32(
                (compute_sigmoid(logits[text, label]) - targets[text, label]) * loss_weights[text, label]
            )
            for column in range(head_width):
                head_gradients[label, column] += error * pooled[text, column]
            share = error / np.float32(end - start)
            for column in range(width):
                token_gradients[start, column] += share * head[label, column]
        for index in range((start + 1) * width, end * width, LANE_COUNT):
            store_vector(token_gradients, index, load_vector(token_gradients, index - width))
