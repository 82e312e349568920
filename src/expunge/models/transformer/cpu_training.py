"""Trains a slice on CPUs. Threads take whole chunks and whole matrices, so their number does not change a bit."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np

from expunge.models.base import State
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.batches import Batch
from expunge.models.transformer.cpu_encoder import CHUNK_TOKEN_COUNT, ChunkProcessor, FoldedEncoder, allocate_array
from expunge.models.transformer.kernels.optimizer import apply_gradients
from expunge.models.transformer.pretrained import PretrainedEncoder


class CpuTrainer:
    def __init__(self, encoder: PretrainedEncoder, layout: AdapterLayout, max_token_count: int, thread_count: int):
        self._encoder, self._layout = encoder, layout
        self._max_token_count, self._thread_count = max_token_count, thread_count

    def train_steps(self, state: State, steps: Iterable[tuple[Batch, float]]) -> None:
        """Each step has its texts and its step size."""
        encoder, layout, thread_count = self._encoder, self._layout, self._thread_count
        folded = FoldedEncoder(encoder, layout, state["parameters"], trains=True)
        processors = [ChunkProcessor(encoder, layout, self._max_token_count, trains=True) for _ in range(thread_count)]
        total, *gradients = allocate_array(thread_count + 1, layout.parameter_count)
        with ThreadPoolExecutor(thread_count) as executor:
            map_calls = executor.map if thread_count > 1 else map
            for batch, step_size in steps:
                list(map_calls(folded.fold_matrix, range(len(folded.matrices))))
                total[:] = 0
                chunks = batch.split_texts(CHUNK_TOKEN_COUNT)
                while group := list(islice(chunks, thread_count)):
                    calls = map_calls(
                        ChunkProcessor.compute_gradients, processors, [folded] * len(group), group, gradients
                    )
                    for _, gradient in zip(calls, gradients, strict=False):
                        np.add(total, gradient, total)
                apply_gradients(state["parameters"], state["means"], state["squares"], total, step_size)
