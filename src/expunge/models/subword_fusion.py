"""The fusions of `subword` version 2. journal/decisions/subword-version-2.md has the measurements behind the constants.

With 4,096 = 2^12 voters, sums of weights and of counts (16 bits each) fit int32.
"""

import math
from functools import partial

import numpy as np

from expunge.models.base import Array, Weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels.count_weights import (
    compute_log_odds,
    compute_normalizing_scale,
    narrow_weights,
    scale_rare_weights,
)
from expunge.models.kernels.feature_codes import CODE_WEIGHTS, add_decoded_rows
from expunge.models.kernels.fixed_point import compute_dot_product
from expunge.models.kernels.subword_rows import NEGATIVE_COUNT_UNITS
from expunge.models.logistic_fusions import MeanLogitFusion, add_bias_term, check_weight_count
from expunge.models.subword import SubwordModel

# The mean over the voters dilutes what few of them saw, so a feature's mean weight is multiplied by
# `(count + offset) / (count + DIVISOR_OFFSET / shard_count)`. `count` is its mean, and the sign selects `offset`.
POSITIVE_OFFSET = 10 * NEGATIVE_COUNT_UNITS
NEGATIVE_OFFSET = 16 * NEGATIVE_COUNT_UNITS
DIVISOR_OFFSET = 8 * NEGATIVE_COUNT_UNITS
# A voter with a weight has a count, so that product is at most 513 * 2^15, and these units of it fit int32.
_MERGED_UNITS = 64
# The root mean square of the served weights, weighted by the counts.
WEIGHT_RMS = 0.5
# The unit of a served weight limits it to ±12, which bounds the effect of one hash collision.
SERVED_WEIGHT_SCALE = 12 / 2**15
# The bias is this share of the labels' log-odds. If both labels occur, a text must also stand out from typical ones:
# `(MARGIN + MEAN_WEIGHT_SHARE * mean_weight) * sqrt(mean_feature_count)` is subtracted.
LOG_ODDS_SHARE = 0.3
MARGIN = 0.13
MEAN_WEIGHT_SHARE = 0.7
# This limit keeps the subtracted term positive, so that a text of unknown features does not stand out.
MIN_MEAN_WEIGHT = -0.15


class SubwordMeanLogitFusion(MeanLogitFusion):
    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        check_weight_count(weights["codes"], SubwordModel.weight_count)
        add_bias_term(accumulators, weights, sign)
        accumulators["weights"] += (sign * CODE_WEIGHTS).take(weights["codes"])


class CountWeightedFusion:
    """Each weight is the voters' mean, times a factor for the feature's rarity in their summed counts.

    The weights are then normalized, and the bias follows from the record counts, so a threshold holds at any record and
    voter count. The factor uses no class ratio, which many copies of a few texts would shift for every feature.
    """

    def __init__(self, model: SubwordModel, shard_count: int) -> None:
        self._model = model
        self._shard_count = shard_count

    def create_accumulators(self) -> Accumulators:
        accumulators: Accumulators = {"record_counts": np.zeros(2, np.int64)}
        return accumulators | {name: np.zeros(self._model.weight_count, np.int32) for name in ("weights", "counts")}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        check_weight_count(weights["codes"], self._model.weight_count)
        accumulators["record_counts"] += sign * weights["record_counts"]
        add_decoded_rows(accumulators["weights"], accumulators["counts"], weights["codes"], sign)

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        record_counts = accumulators["record_counts"].tolist()
        count_units = NEGATIVE_COUNT_UNITS * record_counts[0] + record_counts[1]
        weights, bias = merge_count_weighted_sums(
            accumulators["weights"], accumulators["counts"], record_counts, count_units, voter_count, self._shard_count
        )
        return partial(self._model.evaluate_inputs, weights, SERVED_WEIGHT_SCALE, bias, True)


def merge_count_weighted_sums(
    weight_sums: Array, counts: Array, record_counts: list[int], count_units: int, voter_count: int, shard_count: int
) -> tuple[Array, float]:
    """Return the served weights and bias. A feature of all records would have the count `count_units`."""
    count_total = int(counts.sum())
    weights = np.empty(len(counts), np.int32)
    offsets = np.array([POSITIVE_OFFSET, NEGATIVE_OFFSET, DIVISOR_OFFSET / shard_count]) * voter_count
    gain = np.float32(_MERGED_UNITS / voter_count)
    scale_rare_weights(weight_sums, counts, offsets.astype(np.float32), gain, weights)
    scale = compute_normalizing_scale(weights, counts, count_total, WEIGHT_RMS)
    served_weights = np.empty(len(weights), np.int16)
    narrow_weights(weights, np.float32(scale / SERVED_WEIGHT_SCALE), served_weights)
    bias = LOG_ODDS_SHARE * compute_log_odds(*record_counts)
    if all(record_counts):
        mean_weight = scale * compute_dot_product(weights, counts) / max(count_total, 1)
        bias -= (MARGIN + MEAN_WEIGHT_SHARE * max(mean_weight, MIN_MEAN_WEIGHT)) * math.sqrt(count_total / count_units)
    return served_weights, bias
