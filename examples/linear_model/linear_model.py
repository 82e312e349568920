"""A linear support vector machine in NumPy as an Expunge plug-in, served as one model: docs/guides/serve-a-plug-in.md.

PYTHONPATH=examples/linear_model expunge up --config examples/linear_model/expunge.toml
"""

import numpy as np

from expunge.config import TrainingSpecification
from expunge.models.base import State, Texts, Weights, count_inputs, select_inputs
from expunge.models.building_blocks import hash_words

INDEX_BITS = 17
BATCH_SIZE = 32
LEARNING_RATE = 0.5


class LinearModel:
    version = "1"
    # The logit is linear in every exported array, so predictors score with the mean of the voters' weights.
    is_linear = True

    def __init__(self, specification: TrainingSpecification) -> None:
        """The model has no options."""

    def create_state(self) -> State:
        return {"weights": np.zeros(2**INDEX_BITS, np.float32), "bias": np.zeros(1, np.float32)}

    def train_slice(self, state: State, inputs: Texts, labels: np.ndarray) -> None:
        for start in range(0, len(labels), BATCH_SIZE):
            batch, signs = select_inputs(inputs, start, start + BATCH_SIZE), 2 * labels[start : start + BATCH_SIZE] - 1
            steps = LEARNING_RATE * signs * (signs * self.compute_logits(state, batch) < 1)
            rows, indexes, values = compute_features(batch)
            np.add.at(state["weights"], indexes, (steps[rows] * values).astype(np.float32))
            state["bias"] += steps.sum() / BATCH_SIZE

    def export_weights(self, state: State) -> Weights:
        return {name: array.copy() for name, array in state.items()}

    def compute_logits(self, weights: Weights, inputs: Texts) -> np.ndarray:
        rows, indexes, values = compute_features(inputs)
        # `bincount` adds each text's terms in their order, whatever else the batch holds.
        return np.bincount(rows, weights["weights"][indexes] * values, count_inputs(inputs)) + weights["bias"]


def compute_features(texts: Texts) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the row, the index and the value of each feature. The features of a text have a norm of 1."""
    indexes, bounds = hash_words(texts, INDEX_BITS)
    counts = bounds[1:] - bounds[:-1]
    rows = np.arange(len(counts)).repeat(counts)
    return rows, indexes, 1 / np.sqrt(counts[rows])
