"""The default model for text: version 2 of logistic regression on hashed words and byte 5-grams."""

import numpy as np

from expunge.config import TrainingSpecification
from expunge.models.base import Array, Inputs, State, Weights, check_inputs, get_texts
from expunge.models.character_table import SKELETON_TABLE
from expunge.models.incremental import train_all_rows
from expunge.models.kernels import feature_codes, subword
from expunge.models.kernels.text import INDEX_COUNT
from expunge.models.subword_options import parse_learning_rate

# A mean over this many shards removes the noise of a higher learning rate.
_MIN_SHARDS_FOR_HIGH_RATE = 8
_HIGH_LEARNING_RATE = 0.9
_LOW_LEARNING_RATE = 0.35


def compute_weight_scale(learning_rate: float | None, shard_count: int) -> float:
    """The unit of a weight follows the learning rate, so that every rate has the same range and resolution."""
    default_rate = _HIGH_LEARNING_RATE if shard_count >= _MIN_SHARDS_FOR_HIGH_RATE else _LOW_LEARNING_RATE
    return (learning_rate or default_rate) / subword.UNITS_PER_LEARNING_RATE


class SubwordModel:
    """Exports one byte for each feature, from which ensembles compute exact integer terms (I8).

    `codes` holds each feature's weight, in multiples of `weight_scale`, and its count (see `feature_codes`).
    `bias` keeps its full precision, so that a record too small to change a code still changes the digest.
    `record_counts` holds the number of records with each label.
    """

    version = "2"
    sparse_array_names: tuple[str, ...] = ("rows",)
    weight_count = INDEX_COUNT

    def __init__(self, specification: TrainingSpecification) -> None:
        self.weight_scale = compute_weight_scale(parse_learning_rate(specification), specification.ensemble.shard_count)

    def create_state(self) -> State:
        return {"rows": np.zeros(INDEX_COUNT, np.int32), "bias": np.zeros(2), "record_counts": np.zeros(2, np.int64)}

    def train_slice(self, state: State, inputs: Inputs, labels: Array) -> None:
        train_all_rows(self, state, inputs, labels)

    def train_ranges(self, state: State, inputs: Inputs, labels: Array, ranges: Array, changed_rows: Array) -> None:
        check_inputs(inputs, 0, labels)
        arrays = state["rows"], state["bias"], state["record_counts"]
        subword.train_texts(
            *arrays, *get_texts(inputs), SKELETON_TABLE, labels, self.weight_scale, ranges, changed_rows
        )

    def export_weights(self, state: State) -> Weights:
        codes = np.empty(INDEX_COUNT, np.uint8)
        feature_codes.encode_rows(state["rows"], codes)
        return {"codes": codes, "bias": state["bias"][:1].copy(), "record_counts": state["record_counts"].copy()}

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        return self.evaluate_inputs(weights["codes"], self.weight_scale, weights["bias"][0], False, inputs)

    def evaluate_inputs(self, weights: Array, scale: float, bias: float, as_probability: bool, inputs: Inputs) -> Array:
        """Return the logit or the probability of each input. `weights` holds codes or integers, in units of `scale`."""
        check_inputs(inputs, 0)
        return subword.evaluate_texts(weights, scale, bias, as_probability, *get_texts(inputs), SKELETON_TABLE)
