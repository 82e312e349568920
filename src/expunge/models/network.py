"""The built-in model that is not linear: a tiny neural network over the same features as the logistic model."""

from typing import Annotated

import numpy as np
from blake3 import blake3
from msgspec import Meta

from expunge.config import Section, TrainingSpecification
from expunge.models.base import (
    Array,
    Inputs,
    State,
    Texts,
    Weights,
    check_inputs,
    clamp_features,
    count_inputs,
    parse_options,
    select_inputs,
)
from expunge.models.character_table import CHARACTER_TABLE
from expunge.models.kernels.network import evaluate_networks, featurize_texts, train_network
from expunge.models.kernels.text import INDEX_BITS

# Bounds the memory of a slice's features.
_TRAINING_CHUNK_ROWS = 1024


class NetworkOptions(Section, frozen=True):
    hidden_size: Annotated[int, Meta(ge=2, le=256)] = 8
    index_bits: Annotated[int, Meta(ge=4, le=INDEX_BITS)] = 16
    # The default depends on the type of the inputs.
    learning_rate: Annotated[float, Meta(gt=0, le=1000)] | None = None


class NetworkModel:
    version = "1"

    def __init__(self, specification: TrainingSpecification) -> None:
        options = parse_options(specification, NetworkOptions)
        self._feature_count = specification.ensemble.feature_count
        self._seed = specification.ensemble.seed
        self._hidden_size = options.hidden_size
        self._index_count = self._feature_count or 1 << options.index_bits
        self._learning_rate = options.learning_rate or (0.5 if self._feature_count else 4.0)

    def create_state(self) -> State:
        """Start the embeddings at zero, so that unseen features have no effect. The head breaks the symmetry."""
        random_bytes = blake3(self._seed.to_bytes(8, "little")).digest(2 * self._hidden_size)
        uniforms = np.frombuffer(random_bytes, np.uint8).reshape(2, -1) / 256
        signs = 1 - 2 * (np.arange(self._hidden_size) % 2)
        output_weights = signs * (1 + 2 * uniforms[1]) / np.sqrt(self._hidden_size)
        head = np.concatenate([uniforms[0] - 0.5, output_weights, [0.0]])
        return {
            "embeddings": np.zeros((self._index_count, self._hidden_size), np.float32),
            "embedding_accumulators": np.zeros(self._index_count, np.float32),
            "head": head,
            "head_accumulators": np.zeros_like(head),
        }

    def train_slice(self, state: State, inputs: Inputs, labels: Array) -> None:
        check_inputs(inputs, self._feature_count, labels)
        arrays = state["embeddings"], state["embedding_accumulators"], state["head"], state["head_accumulators"]
        for start in range(0, len(labels), _TRAINING_CHUNK_ROWS):
            end = start + _TRAINING_CHUNK_ROWS
            features = self._featurize_inputs(select_inputs(inputs, start, end))
            train_network(*arrays, *features, labels[start:end], self._learning_rate)

    def export_weights(self, state: State) -> Weights:
        return {"embeddings": state["embeddings"].copy(), "head": state["head"].copy()}

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        stack = {name: array[np.newaxis] for name, array in weights.items()}
        return self.compute_stacked_logits(stack, np.zeros((count_inputs(inputs), 1), np.int64), inputs).ravel()

    def compute_stacked_logits(self, stack: Weights, voter_indexes: Array, inputs: Inputs) -> Array:
        check_inputs(inputs, self._feature_count)
        return evaluate_networks(stack["embeddings"], stack["head"], voter_indexes, *self._featurize_inputs(inputs))

    def _featurize_inputs(self, inputs: Inputs) -> tuple[Array, Array, Array]:
        if isinstance(inputs, Texts):
            return featurize_texts(*inputs, CHARACTER_TABLE, self._index_count - 1)
        indexes = np.tile(np.arange(self._feature_count, dtype=np.uint32), len(inputs))
        return indexes, clamp_features(np.asarray(inputs)).ravel(), np.arange(len(inputs) + 1) * self._feature_count
