"""A linear plug-in with `megabytes` of float32 weights. Training is trivial, so that only the system's costs remain.

A text is a number below COUNTER_COUNT, and its logit is the number of records with that text. Every slice also changes
all other weights by pseudorandom amounts, as an optimizer does, so that they do not compress.
"""

import numpy as np

from expunge.config import TrainingSpecification
from expunge.models.base import State, Texts, Weights, unpack_texts

COUNTER_COUNT = 4096
_NOISE_SIZE = 2**20


def parse_indexes(inputs: Texts) -> list[int]:
    return [int(text) % COUNTER_COUNT if text.isascii() and text.isdigit() else 0 for text in unpack_texts(inputs)]


class LargeLinearModel:
    version = "1"
    is_linear = True

    def __init__(self, specification: TrainingSpecification) -> None:
        self._weight_count = int(specification.model.options["megabytes"] * 1e6 / 4)

    def create_state(self) -> State:
        return {"weights": np.zeros(self._weight_count, np.float32)}

    def train_slice(self, state: State, inputs: Texts, labels: np.ndarray) -> None:
        weights, indexes = state["weights"], parse_indexes(inputs)
        np.add.at(weights, indexes, 1)
        noise = np.random.default_rng(sum(indexes)).random(_NOISE_SIZE, np.float32)
        for start in range(COUNTER_COUNT, len(weights), _NOISE_SIZE):
            weights[start : start + _NOISE_SIZE] += noise[: len(weights) - start]

    def export_weights(self, state: State) -> Weights:
        return {"weights": state["weights"].copy()}

    def compute_logits(self, weights: Weights, inputs: Texts) -> np.ndarray:
        return weights["weights"][parse_indexes(inputs)].astype(np.float64)
