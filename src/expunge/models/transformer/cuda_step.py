"""One training step on a GPU, as a fixed sequence of kernels over buffers of fixed shapes. It mirrors `cpu_encoder`."""

import math
from typing import Any, NamedTuple

import numpy as np
import torch
import triton

from expunge.models.base import Array
from expunge.models.transformer import cuda_kernels as kernels
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.batches import Batch
from expunge.models.transformer.pretrained import MATRICES_PER_LAYER, PretrainedEncoder, convert_floats

Tensor = Any

# The block sizes and the number of partial sums decide the order of sums, so they are never tuned at run time.
BLOCKS: dict[str, dict[str, int]] = {
    "normalize_rows": {"ROWS": 4, "num_warps": 4},
    "differentiate_normalization": {"ROWS": 4, "num_warps": 4},
    "project_rows": {"ROWS": 8, "num_warps": 4},
    "differentiate_adapter": {"ROWS": 64, "COLUMNS": 64, "num_warps": 4, "num_stages": 3},
    "compute_attention": {"ROWS": 64, "KEYS": 32, "num_warps": 4, "num_stages": 2},
    "differentiate_queries": {"ROWS": 64, "KEYS": 32, "num_warps": 4, "num_stages": 2},
    "differentiate_keys": {"ROWS": 64, "KEYS": 32, "num_warps": 4, "num_stages": 2},
    "differentiate_loss": {"ROWS": 16, "num_warps": 8},
    "differentiate_head": {"ROWS": 128, "COLUMNS": 16},
    "sum_gradients": {"COLUMNS": 512},
    "update_adapters": {"COLUMNS": 32, "num_warps": 8, "num_stages": 2},
    "fold_matrices": {"ROWS": 32, "COLUMNS": 64},
}
MAX_PART_COUNT = 16
_ROW_MULTIPLE = 128
_LOSS_PROGRAM_COUNT = 512
# The text count and the step size, padded so that the arrays after them are aligned.
_HEADER_LENGTH = 4


class _LayerActivations(NamedTuple):
    qkv: Tensor
    attended: Tensor
    log_sums: Tensor
    gelu_inputs: Tensor
    projections: Tensor
    standardized: Tensor
    factors: Tensor


def _launch_kernel(name: str, grid: Any, *arguments: Any) -> None:
    """`grid` is a tuple, or a function of the block sizes."""
    getattr(kernels, name)[grid](*arguments, **BLOCKS[name])


class CudaStep:
    """`run_step` reads `step_inputs`, which `encode_step` fills, and updates the float arrays of a state in `state`."""

    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, token_count: int, device: Any) -> None:
        """A step has at most `token_count` tokens. A CPU `device` is for Triton's interpreter, which lacks bfloat16."""
        self._config, self._layout, config = encoder.config, layout, encoder.config
        self._row_count = row_count = triton.cdiv(token_count, _ROW_MULTIPLE) * _ROW_MULTIPLE
        size, layer_count = config.hidden_size, config.num_hidden_layers
        label_count, head_width = layout.initial_head.shape
        half_type = torch.bfloat16 if device.type == "cuda" else torch.float32

        def allocate(*shape: int, dtype: Any = half_type) -> Tensor:
            return torch.zeros(shape, dtype=dtype, device=device)

        def upload(array: Array) -> Tensor:
            return torch.tensor(convert_floats(array), device=device).contiguous()

        def allocate_layer() -> _LayerActivations:
            return _LayerActivations(
                allocate(row_count, 3 * size),
                allocate(row_count, size),
                allocate(config.num_attention_heads, row_count, dtype=torch.float32),
                allocate(row_count, config.intermediate_size),
                allocate(MATRICES_PER_LAYER, row_count, layout.rank),
                allocate(2, row_count, size),
                allocate(2, row_count, dtype=torch.float32),
            )

        self._words, self._positions = (upload(table).to(half_type) for table in (encoder.words, encoder.positions))
        self._norms, self._initial_head = upload(np.stack(encoder.norms)), upload(layout.initial_head)
        # For each kind of matrix, those of all layers.
        kinds = [
            range(kind, MATRICES_PER_LAYER * layer_count, MATRICES_PER_LAYER) for kind in range(MATRICES_PER_LAYER)
        ]
        self._pretrained = [upload(np.stack([np.vstack(encoder.read_dense(i)) for i in kind])) for kind in kinds]
        self._signs = [upload(np.stack([layout.signs[index] for index in kind])) for kind in kinds]
        self._folded = [allocate(*matrices.shape) for matrices in self._pretrained]
        self._layers, self._shared = [allocate_layer() for _ in range(layer_count)], allocate_layer()
        self._stream, self._outputs = allocate(2, row_count, size)
        self._head = allocate(label_count, head_width, dtype=torch.float32)
        self._pooled, self._errors = (allocate(row_count, n, dtype=torch.float32) for n in (head_width, label_count))
        parameters, means, self._directions = allocate(3, layout.parameter_count, dtype=torch.float32)
        self.state = {"parameters": parameters, "means": means, "head_squares": torch.zeros_like(self._head)}
        self._adapter_offsets = torch.tensor(layout.offsets, dtype=torch.int32, device=device)
        part_count = min(MAX_PART_COUNT, row_count // _ROW_MULTIPLE)
        self._partial_sums = allocate(part_count, layout.parameter_count, dtype=torch.float32)
        lengths = [_HEADER_LENGTH, *[row_count] * 4, row_count + 4, row_count * (head_width - size + 2 * label_count)]
        self.step_inputs = allocate(sum(lengths), dtype=torch.int32)
        self._header, *self._token_columns, self._offsets, self._text_rows = self.step_inputs.split(lengths)

    def encode_step(self, batch: Batch, step_size: float) -> Array:
        """Return the start of `step_inputs`. Each padding token is a text of its own, without a loss."""
        row_count, token_count, lengths = self._row_count, len(batch.token_ids), np.diff(batch.offsets)
        text_rows = np.hstack([batch.features, batch.targets, batch.loss_weights]).ravel()
        result = np.zeros(_HEADER_LENGTH + 5 * row_count + 4 + len(text_rows), np.int32)
        result[:2] = len(lengths), np.float32(step_size).view(np.int32)
        token_ids, positions, starts, ends, offsets = result[_HEADER_LENGTH:][: 5 * row_count].reshape(5, -1)
        token_ids[:token_count] = batch.token_ids
        starts[:] = positions[:] = np.arange(row_count)
        ends[:] = starts + 1
        starts[:token_count], ends[:token_count] = batch.offsets[:-1].repeat(lengths), batch.offsets[1:].repeat(lengths)
        positions -= starts
        offsets[: len(batch.offsets)] = batch.offsets
        result[len(result) - len(text_rows) :] = text_rows.view(np.int32)
        return result

    def run_step(self) -> None:
        self._fold_matrices()
        self._run_forward()
        self._differentiate_loss()
        self._run_backward()
        layout, step_size = self._layout, self._header[1:].view(torch.float32)
        tensors = *self.state.values(), self._partial_sums, self._directions, step_size
        grid = (triton.cdiv(layout.parameter_count, BLOCKS["sum_gradients"]["COLUMNS"]),)
        _launch_kernel("sum_gradients", grid, *tensors, *layout.offsets[-2:], len(self._partial_sums))
        tensors = self.state["parameters"], self._directions, self._adapter_offsets, step_size
        _launch_kernel("update_adapters", (len(layout.signs),), *tensors, layout.rank)

    def _get_row_grid(self, blocks: dict[str, int]) -> tuple[int]:
        return (self._row_count // blocks["ROWS"],)

    def _get_attention_grid(self, blocks: dict[str, int]) -> tuple[int, int]:
        return self._config.num_attention_heads, self._row_count // blocks["ROWS"]

    def _fold_matrices(self) -> None:
        *adapters, head_difference = self._layout.split_parameters(self.state["parameters"])
        layer_stride, blocks = sum(map(torch.numel, adapters[:MATRICES_PER_LAYER])), BLOCKS["fold_matrices"]
        for tensors in zip(self._pretrained, self._signs, adapters, self._folded, strict=False):
            layer_count, height, width = tensors[0].shape
            grid = width // blocks["COLUMNS"], triton.cdiv(height, blocks["ROWS"]), layer_count
            _launch_kernel("fold_matrices", grid, *tensors, layer_stride, height - 1, width, self._layout.rank)
        torch.add(self._initial_head, head_difference, out=self._head)

    def _run_forward(self) -> None:
        config, stream, outputs, rank = self._config, self._stream, self._outputs, self._layout.rank
        token_ids, positions, starts, ends = self._token_columns
        size, activated = config.hidden_size, self._shared.gelu_inputs

        def apply_matrix(kind: int, inputs: Tensor, target: Tensor) -> None:
            matrix = self._folded[kind][index]
            torch.addmm(matrix[-1], inputs, matrix[:-1], out=target)

        def apply_norm(norm_index: int, saved: _LayerActivations, saved_index: int) -> None:
            """The norm precedes the first matrix of a layer if `norm_index` is even, and the third otherwise."""
            next_index, kind = norm_index // 2, norm_index % 2 * 2
            projections = [*self._layers, self._shared][next_index].projections[kind]
            tensors = (
                outputs,
                stream,
                self._norms[norm_index],
                saved.standardized[saved_index],
                saved.factors[saved_index],
            )
            sizes = config.layer_norm_eps, size, triton.next_power_of_2(size), rank
            signs = self._signs[kind][next_index % len(self._layers)]
            _launch_kernel("normalize_rows", self._get_row_grid, *tensors, signs, projections, *sizes)

        def project_rows(kind: int, inputs: Tensor, applies_gelu: bool) -> None:
            tensors, width = (inputs, activated, self._signs[kind][index], layer.projections[kind]), inputs.shape[1]
            _launch_kernel(
                "project_rows", self._get_row_grid, *tensors, applies_gelu, width, rank, math.gcd(width, 128)
            )

        torch.index_select(self._words, 0, token_ids, out=outputs)
        torch.index_select(self._positions, 0, positions, out=stream)
        apply_norm(0, self._shared, 0)
        for index, layer in enumerate(self._layers):
            apply_matrix(0, stream, layer.qkv)
            tensors = layer.qkv, starts, ends, layer.attended, layer.log_sums
            _launch_kernel("compute_attention", self._get_attention_grid, *tensors, size, config.head_size)
            project_rows(1, layer.attended, False)
            apply_matrix(1, layer.attended, outputs)
            apply_norm(2 * index + 1, layer, 0)
            apply_matrix(2, stream, layer.gelu_inputs)
            project_rows(3, layer.gelu_inputs, True)
            apply_matrix(3, activated, outputs)
            apply_norm(2 * index + 2, layer, 1)

    def _differentiate_loss(self) -> None:
        label_count, head_width = self._head.shape
        texts = self._header, self._offsets, self._text_rows.view(torch.float32)
        results = self._pooled, self._errors
        sizes = self._config.hidden_size, head_width, triton.next_power_of_2(head_width), label_count
        self._outputs.zero_()
        grid = (_LOSS_PROGRAM_COUNT,)
        _launch_kernel("differentiate_loss", grid, self._stream, *texts, self._head, *results, self._outputs, *sizes)
        self._stream.zero_()
        # The head's other partial sums stay zero.
        gradient = self._layout.split_parameters(self._partial_sums[0])[-1]
        head_grid = head_width // BLOCKS["differentiate_head"]["COLUMNS"], label_count
        _launch_kernel("differentiate_head", head_grid, self._header, *results, gradient, head_width)

    def _run_backward(self) -> None:
        config, stream, outputs, shared = self._config, self._stream, self._outputs, self._shared
        size, bounds = config.hidden_size, self._token_columns[2:]
        adapter_gradients = self._layout.split_parameters(self._partial_sums[0])

        def reverse_matrix(kind: int, source: Tensor, target: Tensor, applies_gelu: bool = False) -> None:
            gradient, width = adapter_gradients[MATRICES_PER_LAYER * index + kind], source.shape[1]
            tensors = source, layer.gelu_inputs, layer.projections[kind], gradient
            sizes = self._row_count, self._layout.parameter_count, applies_gelu, width, self._layout.rank
            grid = width // BLOCKS["differentiate_adapter"]["COLUMNS"], len(self._partial_sums)
            _launch_kernel("differentiate_adapter", grid, *tensors, *sizes)
            if index or kind:  # Nothing trains below the first matrix.
                torch.mm(source, self._folded[kind][index, :-1].T, out=target)

        def reverse_norm(saved_index: int) -> None:
            norm, saved = self._norms[2 * index + 1 + saved_index], layer.standardized[saved_index]
            arguments = outputs, stream, norm, saved, layer.factors[saved_index], size, triton.next_power_of_2(size)
            _launch_kernel("differentiate_normalization", self._get_row_grid, *arguments)

        for index, layer in reversed(list(enumerate(self._layers))):  # noqa: B007
            reverse_norm(1)
            reverse_matrix(3, stream, shared.gelu_inputs)
            reverse_matrix(2, shared.gelu_inputs, outputs, applies_gelu=True)
            reverse_norm(0)
            reverse_matrix(1, stream, outputs)
            grid, arguments = self._get_attention_grid, (outputs, shared.log_sums, shared.qkv, size, config.head_size)
            _launch_kernel(
                "differentiate_queries", grid, layer.qkv, *bounds, layer.attended, layer.log_sums, *arguments
            )
            _launch_kernel("differentiate_keys", grid, layer.qkv, *bounds, layer.log_sums, *arguments)
            reverse_matrix(0, shared.qkv, outputs)
