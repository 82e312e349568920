"""The encoder's forward and backward passes on a CPU, over a chunk of texts whose activations fit its cache."""

from typing import NamedTuple

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.lanes import LANE_COUNT
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.arena import Arena, allocate_floats
from expunge.models.transformer.batches import Batch
from expunge.models.transformer.kernels import (
    SLACK_ROW_COUNT,
    adapter_gradients,
    attention,
    folding,
    head,
    normalization,
    products,
)
from expunge.models.transformer.pretrained import MATRICES_PER_LAYER, PretrainedEncoder, convert_floats

# Part of the model's version: a step's gradient is the sum of its chunks' gradients, in order.
CHUNK_TOKEN_COUNT = 256
_NO_ROWS = np.zeros((0, 0), np.float32)


class PackedMatrix(NamedTuple):
    packed: Array
    column_terms: Array


class FoldedEncoder:
    """The pretrained matrices plus the adapters, in int8. Training folds for each step, serving for each version."""

    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, trains: bool) -> None:
        self._strips, self._layout, self.head = encoder.strips, layout, layout.initial_head
        shapes, arena = encoder.config.list_matrix_shapes(), Arena()

        def allocate_matrix(depth: int, width: int) -> PackedMatrix:
            return PackedMatrix(arena.allocate_array(depth * width, dtype=np.int8), arena.allocate_array(3, width))

        self.matrices = [allocate_matrix(depth, width) for depth, width in shapes]
        self.transposed_matrices = [allocate_matrix(width, depth) for depth, width in shapes if trains]

    def fold_parameters(self, index: int, adapter: Array) -> None:
        """Call this before use with each result of `split_parameters`, of which the last is the head's."""
        if index == len(self.matrices):
            self.head = self._layout.initial_head + adapter
            return
        signs, matrix = self._layout.signs[index], self.matrices[index]
        scratch = allocate_floats((len(signs) + len(adapter)) * LANE_COUNT)
        folding.fold_matrix(*self._strips[index], signs, adapter, scratch, *matrix)
        if self.transposed_matrices:
            folding.transpose_matrix(matrix.packed, *self.transposed_matrices[index])


class _LayerActivations(NamedTuple):
    """What the backward pass reads."""

    qkv: Array
    gelu_inputs: Array
    projections: Array
    # One entry for each of the two norms.
    standardized: Array
    factors: Array


class _GradientFactors(NamedTuple):
    """The quantized projections and gradients of one matrix."""

    quantized: Array
    row_terms: Array
    packed: Array
    column_terms: Array


def _get_row_capacity(max_token_count: int) -> int:
    return max(CHUNK_TOKEN_COUNT, max_token_count) + SLACK_ROW_COUNT


class ChunkGradients:
    """A chunk's gradient, in factors. They are multiplied one matrix at a time, whose sum then stays in the cache."""

    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, max_token_count: int) -> None:
        allocate_array, capacity = Arena().allocate_array, _get_row_capacity(max_token_count)
        self.row_count = 0
        self.head = allocate_array(*layout.initial_head.shape)
        self.factors = [
            _GradientFactors(
                allocate_array(capacity * layout.rank, dtype=np.uint8),
                allocate_array(layout.rank + SLACK_ROW_COUNT, 2),
                allocate_array(capacity * width, dtype=np.int8),
                allocate_array(2, width),
            )
            for _, width in encoder.config.list_matrix_shapes()
        ]


class ChunkProcessor:
    """Owns the buffers for one chunk, so one thread may use it at a time."""

    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, max_token_count: int, trains: bool) -> None:
        self._encoder, self._layout, config = encoder, layout, encoder.config
        allocate_array = Arena().allocate_array
        capacity = _get_row_capacity(max_token_count)
        size, max_width = config.hidden_size, max(3 * config.hidden_size, config.intermediate_size)

        def allocate_layer() -> _LayerActivations:
            return _LayerActivations(
                allocate_array(capacity, 3 * size),
                allocate_array(capacity, config.intermediate_size),
                allocate_array(MATRICES_PER_LAYER, capacity, layout.rank if trains else 0),
                allocate_array(2, capacity, size),
                allocate_array(2, capacity),
            )

        # Without a backward pass, all layers share their buffers.
        self._shared = allocate_layer()
        self._layers = [allocate_layer() if trains else self._shared for _ in range(config.num_hidden_layers)]
        self._stream, self._outputs = allocate_array(2, capacity, size)
        self._transposed = allocate_array(config.head_size, attention.BLOCK_WIDTH)
        self._scores, self._score_gradients = allocate_array(2, capacity, attention.BLOCK_WIDTH)
        self._quantized = allocate_array(capacity * max_width, dtype=np.uint8), allocate_array(capacity, 2)
        self._scratch = allocate_array(max_width), *self._quantized
        self._pooled = allocate_array(capacity, layout.initial_head.shape[1])

    def compute_logits(self, folded: FoldedEncoder, chunk: Batch) -> Array:
        """Return float32 of shape (text_count, label_count)."""
        row_count = len(chunk.token_ids)
        stream, outputs, norms = self._stream, self._outputs, self._encoder.norms
        epsilon = self._encoder.config.layer_norm_eps

        def apply_matrix(index: int, inputs: Array, target: Array, applies_gelu: bool = False) -> None:
            signs, projections = self._layout.signs[index], layer.projections[index % MATRICES_PER_LAYER]
            products.quantize_inputs(inputs, row_count, applies_gelu, signs, projections, *self._scratch)
            products.multiply_integers(*self._quantized, row_count, *folded.matrices[index], target)

        def apply_norm(norm: Array, index: int) -> None:
            saved = layer.standardized[index], layer.factors[index]
            normalization.normalize_rows(outputs, stream, row_count, norm, epsilon, *saved)

        outputs[:row_count] = convert_floats(self._encoder.words[chunk.token_ids])
        stream[:row_count] = self._encoder.positions[chunk.list_positions()]
        layer = self._shared
        apply_norm(norms[0], 0)
        for layer_index, layer in enumerate(self._layers):
            index = MATRICES_PER_LAYER * layer_index
            apply_matrix(index, stream, layer.qkv)
            attention.compute_attention(layer.qkv, chunk.offsets, self._transposed, self._scores, outputs)
            apply_matrix(index + 1, outputs, outputs)
            apply_norm(norms[2 * layer_index + 1], 0)
            apply_matrix(index + 2, stream, layer.gelu_inputs)
            apply_matrix(index + 3, layer.gelu_inputs, outputs, applies_gelu=True)
            apply_norm(norms[2 * layer_index + 2], 1)
        self._pooled[: len(chunk.features), stream.shape[1] :] = chunk.features
        logits = np.empty((len(chunk.features), len(folded.head)), np.float32)
        head.evaluate_head(stream, chunk.offsets, folded.head, self._pooled, logits)
        return logits

    def compute_gradients(self, folded: FoldedEncoder, chunk: Batch, result: ChunkGradients) -> None:
        """Differentiate the chunk's loss, as if quantization were the identity."""
        logits = self.compute_logits(folded, chunk)
        row_count, stream, outputs, norms = len(chunk.token_ids), self._stream, self._outputs, self._encoder.norms
        qkv_gradients, gelu_gradients = self._shared.qkv, self._shared.gelu_inputs

        def reverse_matrix(index: int, source: Array, target: Array, gelu_inputs: Array = _NO_ROWS) -> None:
            factors, scales = result.factors[index], folded.matrices[index].column_terms[1]
            projections, (values, quantized, token_terms) = layer.projections[index % MATRICES_PER_LAYER], self._scratch
            products.quantize_gradients(source, row_count, gelu_inputs, scales, *self._scratch)
            adapter_gradients.pack_gradients(quantized, row_count, scales, *factors[2:])
            adapter_gradients.quantize_projections(projections, token_terms, row_count, values, *factors[:2])
            if index:  # Nothing trains below the first matrix.
                products.multiply_integers(*self._quantized, row_count, *folded.transposed_matrices[index], target)

        def reverse_norm(norm: Array, index: int) -> None:
            saved = layer.standardized[index], layer.factors[index]
            normalization.differentiate_normalization(outputs, stream, row_count, norm, *saved)

        result.row_count = row_count
        result.head[:] = stream[:row_count] = outputs[:row_count] = 0
        losses = logits, chunk.targets, chunk.loss_weights
        head.differentiate_head(chunk.offsets, folded.head, self._pooled, *losses, result.head, outputs)
        for layer_index, layer in reversed(list(enumerate(self._layers))):
            index = MATRICES_PER_LAYER * layer_index
            reverse_norm(norms[2 * layer_index + 2], 1)
            reverse_matrix(index + 3, stream, gelu_gradients)
            reverse_matrix(index + 2, gelu_gradients, outputs, layer.gelu_inputs)
            reverse_norm(norms[2 * layer_index + 1], 0)
            reverse_matrix(index + 1, stream, outputs)
            scratch = self._transposed, self._scores, self._score_gradients
            attention.differentiate_attention(layer.qkv, chunk.offsets, outputs, *scratch, qkv_gradients)
            reverse_matrix(index, qkv_gradients, outputs)
