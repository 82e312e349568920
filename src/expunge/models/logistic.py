"""The default model: logistic regression on hashed word unigrams and bigrams, or on `features` vectors."""

from typing import Annotated

import numpy as np
from msgspec import Meta

from expunge.config import EnsembleConfig, Section, TrainingSpecification
from expunge.models.base import Array, Inputs, State, Texts, Weights, check_inputs, clamp_features, parse_options
from expunge.models.character_table import CHARACTER_TABLE
from expunge.models.incremental import train_all_rows
from expunge.models.kernels import fixed_point, linear
from expunge.models.kernels.text import INDEX_COUNT

CONFIDENCE_SCALE = 2.0**-6
# The weight, in multiples of the learning rate, at which a confidence doubles. One record moves a weight by less.
_REFERENCE_WEIGHT_STEPS = 1.5


class LogisticOptions(Section, frozen=True):
    # The default depends on the placement, the aggregation and the type of the inputs.
    learning_rate: Annotated[float, Meta(gt=0, le=1000)] | None = None


def _get_default_learning_rate(ensemble: EnsembleConfig) -> float:
    """A mean over shards shrinks rare features' weights, which a high rate offsets. A low rate keeps campaigns."""
    if ensemble.feature_count:
        return 0.5
    if ensemble.get_aggregation() != "confidence_weighted":
        return 8.0
    return 1.0 if ensemble.placement == "id_block" else 2.0


class LogisticModel:
    """Exports fixed-point weights, which ensembles can add and subtract exactly (I8).

    `weights` holds multiples of `weight_scale`, clamped to ±128.
    `confidences`, exported only for `confidence_weighted`, holds multiples of CONFIDENCE_SCALE.
    `bias` keeps its full precision, so that a record too small to move a rounded weight still changes the digest.
    """

    version = "2"
    sparse_array_names: tuple[str, ...] = ("parameters",)

    def __init__(self, specification: TrainingSpecification) -> None:
        self.feature_count = specification.ensemble.feature_count
        self.weight_count = self.feature_count or INDEX_COUNT
        self.has_confidences = specification.ensemble.get_aggregation() == "confidence_weighted"
        # A text has a norm of at most 1, so 16 bits are enough. A vector may sum thousands of larger values.
        self.weight_type: type = np.int32 if self.feature_count else np.int16
        self.weight_scale = 2.0**-12 if self.feature_count else 2.0**-8
        self.max_weight_units = 2**19 - 1 if self.feature_count else 2**15 - 1
        options = parse_options(specification, LogisticOptions)
        self.learning_rate = options.learning_rate or _get_default_learning_rate(specification.ensemble)

    def create_state(self) -> State:
        return {"parameters": np.zeros((self.weight_count, 2), np.float32), "bias": np.zeros(2)}

    def train_slice(self, state: State, inputs: Inputs, labels: Array) -> None:
        train_all_rows(self, state, inputs, labels)

    def train_ranges(self, state: State, inputs: Inputs, labels: Array, ranges: Array, changed_rows: Array) -> None:
        check_inputs(inputs, self.feature_count, labels)
        parameters, bias = state["parameters"], state["bias"]
        if isinstance(inputs, Texts):
            linear.train_texts(
                parameters, bias, *inputs, CHARACTER_TABLE, labels, self.learning_rate, ranges, changed_rows
            )
        else:
            for start, end in ranges.tolist():
                vectors = clamp_features(np.asarray(inputs)[start:end])
                linear.train_vectors(parameters, bias, vectors, labels[start:end], self.learning_rate, changed_rows)

    def export_weights(self, state: State) -> Weights:
        weights = {"weights": np.empty(self.weight_count, self.weight_type), "bias": state["bias"][:1].copy()}
        fixed_point.quantize_weights(state["parameters"], self.weight_scale, self.max_weight_units, weights["weights"])
        if self.has_confidences:
            weights["confidences"] = np.empty(self.weight_count, np.uint16)
            fixed_point.quantize_confidences(
                state["parameters"],
                _REFERENCE_WEIGHT_STEPS * self.learning_rate,
                CONFIDENCE_SCALE,
                weights["confidences"],
            )
        return weights

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        return self.evaluate_inputs(weights["weights"], self.weight_scale, weights["bias"][0], False, inputs)

    def evaluate_inputs(self, weights: Array, scale: float, bias: float, as_probability: bool, inputs: Inputs) -> Array:
        """Return the logit or the probability of each input under the weights `scale * weights`."""
        if isinstance(inputs, Texts) and not self.feature_count:
            return linear.evaluate_texts(weights, scale, bias, as_probability, inputs[0], inputs[1], CHARACTER_TABLE)
        check_inputs(inputs, self.feature_count)
        return linear.evaluate_vectors(weights, scale, bias, as_probability, clamp_features(np.asarray(inputs)))
