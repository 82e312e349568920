"""The aggregation `count_weighted` for `subword` version 1. journal/decisions/subword-model.md explains its constants.

With 4,096 = 2^12 voters, sums of weights and of counts (16 bits each) fit int32.
"""

from functools import partial

import numpy as np

from expunge.models.base import Weights
from expunge.models.fused_ensemble import Accumulators, ScoreFunction
from expunge.models.kernels.count_weights import compute_log_odds, compute_normalizing_scale, scale_weights
from expunge.models.logistic_fusions import check_weight_count
from expunge.models.subword_v1 import SubwordModelV1

# The root mean square of the served weights, over the feature occurrences of the records with label 0.
NEGATIVE_WEIGHT_RMS = 0.7
# From this shard count on, most voters have never seen a rare feature, and a second factor of IDF offsets their zeros.
MIN_SHARDS_FOR_SQUARED_IDF = 8
# The offset is added to a feature's absolute log ratio. That ratio suppresses noisy weights but distorts exact ones, so
# the offset grows with the ensemble's record count until the ratio no longer matters.
MIN_RATIO_OFFSET = 0.25
MAX_RATIO_OFFSET = 32
RECORDS_PER_RATIO_OFFSET = 1e6
_FEATURE_ARRAY_NAMES = ("weights", "negative_counts", "positive_counts")


class CountWeightedFusionV1:
    """Each weight is the voters' mean to the power 3/4, times a factor for the feature's class ratio and rarity.

    The factor comes from the voters' summed counts, which do not depend on how the records are sharded. The weights are
    then normalized, and the bias is the log-odds of the labels, so a threshold holds at any record and voter count.
    """

    def __init__(self, model: SubwordModelV1, shard_count: int) -> None:
        self._model = model
        self._shard_count = shard_count

    def create_accumulators(self) -> Accumulators:
        accumulators: Accumulators = {"record_counts": np.zeros(2, np.int64)}
        return accumulators | {name: np.zeros(self._model.weight_count, np.int32) for name in _FEATURE_ARRAY_NAMES}

    def add_terms(self, accumulators: Accumulators, weights: Weights, sign: int) -> None:
        check_weight_count(weights["weights"], self._model.weight_count)
        for name, accumulator in accumulators.items():
            (np.add if sign > 0 else np.subtract)(accumulator, weights[name], out=accumulator)

    def merge_accumulators(self, accumulators: Accumulators, voter_count: int) -> ScoreFunction:
        weight_sums, negative_counts, positive_counts = (accumulators[name] for name in _FEATURE_ARRAY_NAMES)
        negative_record_count, positive_record_count = accumulators["record_counts"].tolist()
        negative_total, positive_total = int(negative_counts.sum()), int(positive_counts.sum())
        record_count = negative_record_count + positive_record_count
        # This is extrapolated from the voters, so that it stays about the same while shards are dropped.
        settled_record_count = record_count * self._shard_count / voter_count
        weights = np.empty(self._model.weight_count, np.int32)
        scale_weights(
            weight_sums,
            negative_counts,
            positive_counts,
            np.float32((positive_total + 1) / (negative_total + 1)),
            np.float32(record_count),
            np.float32(min(MIN_RATIO_OFFSET + settled_record_count / RECORDS_PER_RATIO_OFFSET, MAX_RATIO_OFFSET)),
            self._shard_count >= MIN_SHARDS_FOR_SQUARED_IDF,
            np.float32(1 / voter_count),
            weights,
        )
        scale = compute_normalizing_scale(weights, negative_counts, negative_total, NEGATIVE_WEIGHT_RMS)
        bias = compute_log_odds(negative_record_count, positive_record_count)
        return partial(self._model.evaluate_inputs, weights, scale, bias, True)
