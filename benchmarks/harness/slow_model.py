"""A plug-in whose predictions cost interpreter time, so that they hold the GIL as a Python tokenizer does."""

import zlib

import numpy as np

from expunge.config import TrainingSpecification
from expunge.models.base import State, Texts, Weights, unpack_texts

WEIGHT_COUNT = 4096


def hash_trigrams(text: str) -> list[int]:
    data = text.encode()
    return [zlib.crc32(data[index : index + 3]) % WEIGHT_COUNT for index in range(len(data))]


class TrigramModel:
    version = "1"

    def __init__(self, specification: TrainingSpecification) -> None:
        pass

    def create_state(self) -> State:
        return {"weights": np.zeros(WEIGHT_COUNT)}

    def train_slice(self, state: State, inputs: Texts, labels: np.ndarray) -> None:
        for text, label in zip(unpack_texts(inputs), labels, strict=True):
            state["weights"][hash_trigrams(text)] += (label - 0.5) / 1000

    def export_weights(self, state: State) -> Weights:
        return {"weights": state["weights"].copy()}

    def compute_logits(self, weights: Weights, inputs: Texts) -> np.ndarray:
        return np.array([weights["weights"][hash_trigrams(text)].sum() for text in unpack_texts(inputs)])
