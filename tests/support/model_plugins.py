"""A correct plug-in, and one for each mistake that the conformance suite must find."""

import numpy as np

from expunge.models.base import unpack_texts


class ByteModel:
    version = "1"
    libraries = ("msgspec",)

    def __init__(self, specification):
        self.step_count = 0

    def create_state(self):
        return {"weights": np.zeros(256), "step_count": np.zeros((), np.int64)}

    def train_slice(self, state, inputs, labels):
        for text, label in zip(unpack_texts(inputs), labels, strict=True):
            state["weights"][self.compute_indexes(text)] += (label - 0.5) / self.count_step(state)

    def count_step(self, state):
        state["step_count"] += 1
        return state["step_count"]

    def compute_indexes(self, text):
        return list(text.encode())

    def export_weights(self, state):
        return {"weights": state["weights"].copy()}

    def compute_logits(self, weights, inputs):
        return np.array([weights["weights"][self.compute_indexes(text)].sum() for text in unpack_texts(inputs)])


class OverflowingModel(ByteModel):
    def compute_logits(self, weights, inputs):
        return np.array([np.nan if text == "overflow" else 0.0 for text in unpack_texts(inputs)])


class UnsavedOptimizerModel(ByteModel):
    def count_step(self, state):
        self.step_count += 1
        return self.step_count


class UnseededModel(ByteModel):
    def create_state(self):
        return super().create_state() | {"weights": np.random.default_rng().random(256)}


class SharedStateModel(ByteModel):
    def __init__(self, specification):
        self.state = super().create_state()

    def create_state(self):
        return self.state


class SaltedHashModel(ByteModel):
    def compute_indexes(self, text):
        return [hash(word) % 256 for word in text.split()]


class BatchNormalizedModel(ByteModel):
    def compute_logits(self, weights, inputs):
        logits = super().compute_logits(weights, inputs)
        return logits - logits.mean()


class WeightCachingModel(ByteModel):
    def compute_logits(self, weights, inputs):
        return super().compute_logits(vars(self).setdefault("first_weights", weights), inputs)


class CopiedStateModel(ByteModel):
    def train_slice(self, state, inputs, labels):
        super().train_slice({name: array.copy() for name, array in state.items()}, inputs, labels)


class IncompleteModel:
    def __init__(self, specification):
        pass
