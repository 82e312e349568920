"""Scores with the mean of the voters' weights: for `mean_weights`, and for `mean_logit` if the model `is_linear`."""

import functools
import math
from collections.abc import Callable

import numpy as np

from expunge.models.base import MAX_LINEAR_WEIGHT, Array, Inputs, Model, Weights, fold_weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels.aggregation import RULES, aggregate_logits

# A term has at most 50 bits, so the sum of 4,096 voters fits int64.
_UNITS_PER_WEIGHT = 2.0**50 / MAX_LINEAR_WEIGHT
# Terms are computed for this many weights at a time, so that their temporary arrays stay small.
_CHUNK_SIZE = 2**17


# By name, the shape and the dtype of each array of the mean.
WeightLayout = dict[str, tuple[tuple[int, ...], str]]


class MeanFusion:
    """It needs no model, so a process can sum a plug-in's voters without its code."""

    keeps_accumulators = False

    def __init__(self, layout: WeightLayout, create_score_function: Callable[[Weights], ScoreFunction]) -> None:
        self.layout = layout
        self._create_score_function = create_score_function

    def create_accumulators(self) -> Accumulators:
        return {name: np.zeros(math.prod(shape), np.int64) for name, (shape, _) in self.layout.items()}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        for name, accumulator in accumulators.items():
            values = weights[name].reshape(accumulator.shape)
            for start in range(0, len(values), _CHUNK_SIZE):
                terms = np.multiply(values[start : start + _CHUNK_SIZE], sign * _UNITS_PER_WEIGHT, dtype=np.float64)
                accumulator[start : start + _CHUNK_SIZE] += np.rint(terms, out=terms).astype(np.int64)

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        weights = {}
        for name, (shape, dtype) in self.layout.items():
            weights[name] = np.empty(shape, dtype)
            # NumPy divides in float64 and rounds to `out` in small buffers.
            np.divide(
                accumulators[name].reshape(shape), voter_count * _UNITS_PER_WEIGHT, out=weights[name], dtype=np.float64
            )
            weights[name].flags.writeable = False
        return self._create_score_function(weights)


class LinearFusion(MeanFusion):
    def __init__(self, model: Model) -> None:
        layout = {
            name: (array.shape, array.dtype.name if array.dtype.kind == "f" else "float64")
            for name, array in model.export_weights(model.create_state()).items()
        }
        super().__init__(layout, functools.partial(create_mean_score_function, model))


def create_mean_score_function(model: Model, mean_weights: Weights) -> ScoreFunction:
    compute_logits = fold_weights(model, mean_weights)

    def compute_scores(inputs: Inputs) -> Array:
        logits = np.asarray(compute_logits(inputs))
        return aggregate_logits(logits[np.newaxis], RULES.index("mean_logit"))

    return compute_scores
