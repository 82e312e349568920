"""Scores with the mean of the voters' weights: for `mean_weights`, and for `mean_logit` if the model `is_linear`."""

import math

import numpy as np

from expunge.models.base import MAX_LINEAR_WEIGHT, Array, Inputs, Model, Weights, fold_weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels.aggregation import RULES, aggregate_logits

# A term has at most 50 bits, so the sum of 4,096 voters fits int64.
_UNITS_PER_WEIGHT = 2.0**50 / MAX_LINEAR_WEIGHT
# Terms are computed for this many weights at a time, so that their temporary arrays stay small.
_CHUNK_SIZE = 2**17


class LinearFusion:
    keeps_accumulators = False

    def __init__(self, model: Model) -> None:
        self._model = model
        initial_weights = model.export_weights(model.create_state())
        self._shapes = {name: array.shape for name, array in initial_weights.items()}
        self._mean_dtypes = {
            name: array.dtype if array.dtype.kind == "f" else np.float64 for name, array in initial_weights.items()
        }

    def create_accumulators(self) -> Accumulators:
        return {name: np.zeros(math.prod(shape), np.int64) for name, shape in self._shapes.items()}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        for name, accumulator in accumulators.items():
            values = weights[name].reshape(accumulator.shape)
            for start in range(0, len(values), _CHUNK_SIZE):
                terms = np.multiply(values[start : start + _CHUNK_SIZE], sign * _UNITS_PER_WEIGHT, dtype=np.float64)
                accumulator[start : start + _CHUNK_SIZE] += np.rint(terms, out=terms).astype(np.int64)

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        weights = {}
        for name, shape in self._shapes.items():
            weights[name] = np.empty(shape, self._mean_dtypes[name])
            # NumPy divides in float64 and rounds to `out` in small buffers.
            np.divide(
                accumulators[name].reshape(shape), voter_count * _UNITS_PER_WEIGHT, out=weights[name], dtype=np.float64
            )
            weights[name].flags.writeable = False
        compute_logits = fold_weights(self._model, weights)

        def compute_scores(inputs: Inputs) -> Array:
            logits = np.asarray(compute_logits(inputs))
            return aggregate_logits(logits[np.newaxis], RULES.index("mean_logit"))

        return compute_scores
