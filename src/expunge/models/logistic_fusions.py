"""The fusions of `logistic`. `subword` shares the one for `mean_logit`.

With 4,096 = 2^12 voters, sums of weights (at most 20 bits each) and of confidences (16 bits) fit int32, and sums of
their products need 48 bits.
"""

from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from expunge.errors import InvalidInputError
from expunge.models.base import Array, Weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels import fixed_point

if TYPE_CHECKING:  # Importing a model loads its kernels.
    from expunge.models.logistic import LogisticModel
    from expunge.models.subword import SubwordModel
    from expunge.models.subword_v1 import SubwordModelV1

# The total confidence at which a merged weight is half of the voters' weighted mean.
CONFIDENCE_PRIOR = 0.1
_BIAS_SCALE = 2.0**-32
# 4,096 such terms fit int64. The corresponding logit, 262,144, is far beyond any that changes a score.
_MAX_BIAS_UNITS = 2**50
# A merged weight has this many units for each unit of a voter's weight.
_MERGED_UNITS = 2.0**12


def add_bias_term(accumulators: Accumulators, weights: Weights, sign: int) -> None:
    """Add the float `weights["bias"][0]` to `accumulators["bias"]`, which is one int64."""
    units = round(float(weights["bias"][0]) / _BIAS_SCALE)
    accumulators["bias"][0] += sign * max(-_MAX_BIAS_UNITS, min(units, _MAX_BIAS_UNITS))


def compute_mean_bias(accumulators: Accumulators, voter_count: int) -> float:
    return int(accumulators["bias"][0]) * _BIAS_SCALE / voter_count


def check_weight_count(weights: Array, expected_count: int) -> None:
    if weights.shape != (expected_count,):
        raise InvalidInputError(f"weights have the shape {weights.shape}, not {(expected_count,)}")


class MeanLogitFusion:
    def __init__(self, model: "LogisticModel | SubwordModel | SubwordModelV1") -> None:
        self._model = model

    def create_accumulators(self) -> Accumulators:
        return {"weights": np.zeros(self._model.weight_count, np.int32), "bias": np.zeros(1, np.int64)}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        check_weight_count(weights["weights"], self._model.weight_count)
        add_bias_term(accumulators, weights, sign)
        (np.add if sign > 0 else np.subtract)(accumulators["weights"], weights["weights"], out=accumulators["weights"])

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        scale, bias = self._model.weight_scale / voter_count, compute_mean_bias(accumulators, voter_count)
        return partial(self._model.evaluate_inputs, accumulators["weights"], scale, bias, True)


class ConfidenceWeightedFusion:
    """Each weight is `sum(confidence * weight) / (prior + sum(confidence))`.

    A voter that never saw a feature has no confidence in it, and so does not dilute the voters that did. A large weight
    has a high confidence, and so outweighs the small weights that hash collisions give the feature in other voters.
    """

    def __init__(self, model: "LogisticModel") -> None:
        self._model = model

    def create_accumulators(self) -> Accumulators:
        return {
            "products": np.zeros(self._model.weight_count, np.int64),
            "confidences": np.zeros(self._model.weight_count, np.int32),
            "bias": np.zeros(1, np.int64),
        }

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        check_weight_count(weights["weights"], self._model.weight_count)
        add_bias_term(accumulators, weights, sign)
        fixed_point.add_weighted(
            accumulators["products"], accumulators["confidences"], weights["weights"], weights["confidences"], sign
        )

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        from expunge.models.logistic import CONFIDENCE_SCALE

        weights, prior = np.empty(self._model.weight_count, np.int32), CONFIDENCE_PRIOR / CONFIDENCE_SCALE
        fixed_point.divide_sums(accumulators["products"], accumulators["confidences"], prior, _MERGED_UNITS, weights)
        scale, bias = self._model.weight_scale / _MERGED_UNITS, compute_mean_bias(accumulators, voter_count)
        return partial(self._model.evaluate_inputs, weights, scale, bias, True)
