"""Trains a slice on CPUs. Threads take whole chunks and whole matrices, so their number does not change a bit."""

import threading
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial, reduce
from queue import SimpleQueue

import numpy as np

from expunge.models.base import Array, State
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.arena import allocate_floats
from expunge.models.transformer.batches import Batch
from expunge.models.transformer.cpu_encoder import CHUNK_TOKEN_COUNT, ChunkGradients, ChunkProcessor, FoldedEncoder
from expunge.models.transformer.kernels.adapter_gradients import add_gradient
from expunge.models.transformer.kernels.optimizer import SCRATCH_MATRIX_COUNT, update_adapter, update_head
from expunge.models.transformer.kernels.tiles import INTEGER_TILE_HEIGHT
from expunge.models.transformer.pretrained import PretrainedEncoder


def _update_adapter(index: int, adapter: Array, means: Array, chunks: list[ChunkGradients], step_size: float) -> None:
    rank, width = adapter.shape
    gradient = allocate_floats(rank + INTEGER_TILE_HEIGHT, width)
    gradient[:] = 0
    for chunk in chunks:
        add_gradient(*chunk.factors[index], chunk.row_count, rank, gradient)
    scratch = allocate_floats(width, rank), allocate_floats(SCRATCH_MATRIX_COUNT, rank, rank)
    update_adapter(adapter, means, gradient, *scratch, step_size)


class CpuTrainer:
    """Keeps its buffers between slices, and trains one slice at a time."""

    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, max_token_count: int, thread_count: int):
        self._layout, self._thread_count, self._lock = layout, thread_count, threading.Lock()
        self._folded = FoldedEncoder(encoder, layout, trains=True)
        self._processors: SimpleQueue[ChunkProcessor] = SimpleQueue()
        for _ in range(thread_count):
            self._processors.put(ChunkProcessor(encoder, layout, max_token_count, trains=True))
        self._create_result = partial(ChunkGradients, encoder, layout, max_token_count)
        self._results: list[ChunkGradients] = []

    def train_steps(self, state: State, steps: Iterable[tuple[Batch, float]]) -> None:
        """Each step has its texts and its step size."""
        parts, means = (self._layout.split_parameters(state[name]) for name in ("parameters", "means"))
        with self._lock, ThreadPoolExecutor(self._thread_count) as executor:
            map_calls = executor.map if self._thread_count > 1 else map
            for batch, step_size in steps:
                chunks = list(batch.split_texts(CHUNK_TOKEN_COUNT))
                self._results += [self._create_result() for _ in chunks[len(self._results) :]]
                results = self._results[: len(chunks)]
                list(map_calls(self._folded.fold_parameters, range(len(parts)), parts))
                list(map_calls(self._compute_gradients, chunks, results))
                update = partial(_update_adapter, chunks=results, step_size=step_size)
                list(map_calls(update, range(len(parts) - 1), parts, means))
                gradient = reduce(np.add, [result.head for result in results])
                update_head(parts[-1], means[-1], state["head_squares"], gradient, step_size)

    def _compute_gradients(self, chunk: Batch, result: ChunkGradients) -> None:
        processor = self._processors.get()
        try:
            processor.compute_gradients(self._folded, chunk, result)
        finally:
            self._processors.put(processor)
