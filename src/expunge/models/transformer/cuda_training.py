"""Trains a slice on a GPU. A step is one upload and one replay of a CUDA graph, and the host never waits for it."""

import importlib.metadata
import threading
from collections.abc import Iterable

import torch

from expunge.errors import InvalidInputError
from expunge.models.base import State
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.batches import Batch
from expunge.models.transformer.pretrained import PretrainedEncoder

# The first GPUs with bfloat16.
_MIN_CAPABILITY = (8, 0)
# PyTorch captures one graph at a time.
_CAPTURE_LOCK = threading.Lock()


def _require_gpu() -> None:
    if not torch.cuda.is_available() or torch.cuda.get_device_capability() < _MIN_CAPABILITY:
        raise InvalidInputError(
            f'model.device is "cuda", but PyTorch {torch.__version__} finds no GPU of compute capability 8.0 or later'
        )


def describe_gpu() -> str:
    """cuBLAS selects its algorithms by its version, the GPU's architecture and the number of multiprocessors."""
    _require_gpu()
    gpu = torch.cuda.get_device_properties(0)
    libraries = f"torch {torch.__version__}, CUDA {torch.version.cuda}, triton {importlib.metadata.version('triton')}"
    return f"{libraries}, {gpu.name} with {gpu.multi_processor_count} multiprocessors"


class CudaTrainer:
    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, token_count: int) -> None:
        _require_gpu()
        # Only PyTorch's CUDA build comes with Triton.
        from expunge.models.transformer.cuda_step import CudaStep

        self._lock, self._stream, self._graph = threading.Lock(), torch.cuda.Stream(), torch.cuda.CUDAGraph()
        with _CAPTURE_LOCK, torch.cuda.stream(self._stream):
            self._step = CudaStep(encoder, layout, token_count, torch.device("cuda"))
            self._step.run_step()  # This compiles the kernels, which a capture may not do.
            with torch.cuda.graph(self._graph, stream=self._stream, capture_error_mode="thread_local"):
                self._step.run_step()

    def train_steps(self, state: State, steps: Iterable[tuple[Batch, float]]) -> None:
        """Each step has its texts and its step size."""
        with self._lock, torch.cuda.stream(self._stream):
            for name, values in self._step.state.items():
                values.copy_(torch.from_numpy(state[name]))
            for batch, step_size in steps:
                inputs = torch.from_numpy(self._step.encode_step(batch, step_size)).pin_memory()
                self._step.step_inputs[: len(inputs)].copy_(inputs, non_blocking=True)
                self._graph.replay()
            for name, values in self._step.state.items():
                torch.from_numpy(state[name]).copy_(values)
