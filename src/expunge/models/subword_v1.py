"""Version 1 of `subword`, which the ensembles that were created with it keep."""

import numpy as np

from expunge.config import TrainingSpecification
from expunge.models.base import Array, Inputs, State, Weights, check_inputs, get_texts
from expunge.models.character_table import CHARACTER_TABLE
from expunge.models.incremental import train_all_rows
from expunge.models.kernels import fixed_point, subword_v1
from expunge.models.kernels.text import INDEX_COUNT
from expunge.models.subword_options import parse_learning_rate

_MAX_WEIGHT_UNITS = 2**15 - 1


class SubwordModelV1:
    """Exports integers, which ensembles can add and subtract exactly (I8).

    `weights` holds multiples of `weight_scale`, clamped to ±32.
    `negative_counts` and `positive_counts` hold each feature's occurrences with label 0 and 1, and are below 2^15.
    `record_counts` holds the number of records with each label.
    """

    version = "1"
    sparse_array_names: tuple[str, ...] = ("parameters",)
    weight_count = INDEX_COUNT
    weight_scale = 2.0**-10

    def __init__(self, specification: TrainingSpecification) -> None:
        self.learning_rate = parse_learning_rate(specification) or 0.5

    def create_state(self) -> State:
        return {
            "parameters": np.zeros((INDEX_COUNT, 2), np.uint32),
            "bias": np.zeros(2),
            "label_totals": np.zeros((2, 2)),
        }

    def train_slice(self, state: State, inputs: Inputs, labels: Array) -> None:
        train_all_rows(self, state, inputs, labels)

    def train_ranges(self, state: State, inputs: Inputs, labels: Array, ranges: Array, changed_rows: Array) -> None:
        check_inputs(inputs, 0, labels)
        arrays = state["parameters"].reshape(-1), state["bias"], state["label_totals"]
        subword_v1.train_texts(
            *arrays, *get_texts(inputs), CHARACTER_TABLE, labels, self.learning_rate, ranges, changed_rows
        )

    def export_weights(self, state: State) -> Weights:
        weights = np.empty(INDEX_COUNT, np.int16)
        fixed_point.quantize_weights(
            state["parameters"].view(np.float32), self.weight_scale, _MAX_WEIGHT_UNITS, weights
        )
        counts = state["parameters"].view("<u2")[:, 2:]
        return {
            "weights": weights,
            "bias": state["bias"][:1].copy(),
            "negative_counts": counts[:, 0].copy(),
            "positive_counts": counts[:, 1].copy(),
            "record_counts": state["label_totals"][:, 0].astype(np.int64),
        }

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        return self.evaluate_inputs(weights["weights"], self.weight_scale, weights["bias"][0], False, inputs)

    def evaluate_inputs(self, weights: Array, scale: float, bias: float, as_probability: bool, inputs: Inputs) -> Array:
        """Return the logit or the probability of each input under the weights `scale * weights`."""
        check_inputs(inputs, 0)
        return subword_v1.evaluate_texts(weights, scale, bias, as_probability, *get_texts(inputs), CHARACTER_TABLE)
