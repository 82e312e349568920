"""Scores with the mean of the voters' weights: for `mean_weights`, and for `mean_logit` if the model `is_linear`."""

import numpy as np

from expunge.models.base import MAX_LINEAR_WEIGHT, Array, Inputs, Model, Weights, fold_weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels.aggregation import RULES, aggregate_logits

# A term has at most 50 bits, so the sum of 4,096 voters fits int64.
_UNITS_PER_WEIGHT = 2.0**50 / MAX_LINEAR_WEIGHT


class LinearFusion:
    def __init__(self, model: Model) -> None:
        self._model = model
        self._template = model.export_weights(model.create_state())

    def create_accumulators(self) -> Accumulators:
        return {name: np.zeros(array.size, np.int64) for name, array in self._template.items()}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        for name, accumulator in accumulators.items():
            terms = np.multiply(weights[name].ravel(), sign * _UNITS_PER_WEIGHT, dtype=np.float64)
            accumulator += np.rint(terms, out=terms).astype(np.int64)

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        weights = {}
        for name, array in self._template.items():
            mean = accumulators[name] / (voter_count * _UNITS_PER_WEIGHT)
            weights[name] = mean.astype(array.dtype if array.dtype.kind == "f" else np.float64).reshape(array.shape)
            weights[name].flags.writeable = False
        compute_logits = fold_weights(self._model, weights)

        def compute_scores(inputs: Inputs) -> Array:
            logits = np.asarray(compute_logits(inputs))
            return aggregate_logits(logits[np.newaxis], RULES.index("mean_logit"))

        return compute_scores
