"""The layout of what trains: one flat float32 array of differences from the initial model, which starts at zero.

A matrix's adapter is LoRA's B, of shape (rank, width). LoRA's A is frozen, seeded and sparse: input `i` adds to
projection `i % rank`, times `signs[i]`. All shards share A, so their mean adapter gives their mean matrix.
"""

import math
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
from blake3 import blake3

from expunge.models.base import Array
from expunge.models.transformer.pretrained import EncoderConfig

# With these, one learning rate suits every rank and width.
_SIGN_SCALE = 32.0
_HEAD_SCALE = 6.0
# Most labels are rare, and one that no record states yet should not flag every text.
_INITIAL_BIAS = -2.5
# Multiplies the head's inputs after the mean token, the first of which is 1, so that their weights learn faster.
FEATURE_SCALE = 4.0


def derive_random_bytes(seed: int, purpose: str, count: int) -> bytes:
    return blake3(f"{seed} {purpose}".encode()).digest(count)


def _derive_signs(seed: int, purpose: str, count: int, magnitude: float) -> Array:
    bits = np.frombuffer(derive_random_bytes(seed, purpose, count), np.uint8) & 1
    return np.where(bits, magnitude, -magnitude).astype(np.float32)


class AdapterLayout:
    def __init__(self, config: EncoderConfig, rank: int, label_count: int, feature_width: int, seed: int) -> None:
        self.rank = rank
        matrix_shapes = config.list_matrix_shapes()
        self.signs = [
            _derive_signs(seed, f"matrix {index}", depth, _SIGN_SCALE / math.sqrt(rank * depth))
            for index, (depth, _) in enumerate(matrix_shapes)
        ]
        # A head of zeros would give the encoder no gradient, and each shard would find another direction.
        size = config.hidden_size
        head = _derive_signs(seed, "head", label_count * size, _HEAD_SCALE / math.sqrt(size)).reshape(-1, size)
        self.initial_head = np.pad(head, ((0, 0), (0, feature_width)))
        self.initial_head[:, size] = _INITIAL_BIAS / FEATURE_SCALE
        self._shapes = [*((rank, width) for _, width in matrix_shapes), self.initial_head.shape]
        self.offsets = list(accumulate(map(math.prod, self._shapes), initial=0))
        self.parameter_count = self.offsets[-1]

    def split_parameters(self, parameters: Any) -> list[Any]:
        """Return views of an array or a tensor: each matrix's adapter, and then the head."""
        bounds = zip(pairwise(self.offsets), self._shapes, strict=True)
        return [parameters[start:end].reshape(shape) for (start, end), shape in bounds]
