"""The aggregation rules that work on the outputs of any model."""

import numpy as np
from numba import int64

from expunge.models.base import Array
from expunge.models.kernels.arithmetic import compute_sigmoid
from expunge.models.kernels.compiler import compile_kernel, declare_input

RULES = ("mean_logit", "mean_probability", "majority_vote")
_MEAN_LOGIT, _MEAN_PROBABILITY, _MAJORITY_VOTE = range(len(RULES))
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@compile_kernel((declare_input(np.float64, 2), int64), allocates=True)
def _aggregate_columns(logits: Array, rule: int) -> Array:
    """Reduce float64[voter_count, row_count] to scores by `RULES[rule]`, summing in voter order.

    The score of a majority vote is the share of the voters whose logit is at least 0. Under every rule, a NaN logit
    gives a NaN score.
    """
    voter_count, row_count = logits.shape
    scores = np.empty(row_count)
    for row in range(row_count):
        total = 0.0
        for voter in range(voter_count):
            if rule == _MEAN_LOGIT:
                total += logits[voter, row]
            elif rule == _MEAN_PROBABILITY:
                total += compute_sigmoid(logits[voter, row])
            elif logits[voter, row] >= 0:
                total += 1
            elif np.isnan(logits[voter, row]):
                total = np.nan
        scores[row] = compute_sigmoid(total / voter_count) if rule == _MEAN_LOGIT else total / voter_count
    return scores


def aggregate_logits(logits: Array, rule: int) -> Array:
    """Reduce the first axis of `logits`, which is that of the voters, to scores by `RULES[rule]`."""
    columns = np.ascontiguousarray(logits, np.float64).reshape(len(logits), -1)
    return np.reshape(_aggregate_columns(columns, rule), logits.shape[1:])


@compile_kernel((declare_input(np.uint8), declare_input(np.int64), declare_input(np.int64), int64), allocates=True)
def select_voters(data: Array, offsets: Array, positions: Array, selected_count: int) -> Array:
    """Return int64[row_count, selected_count] of distinct values of `positions`, chosen by a hash of each row's bytes.

    `positions` is indexed by shard, has a power of two as its length, and is -1 where the shard does not vote. At least
    `selected_count` must vote. A row's order of shards does not depend on the voters, so dropping a shard changes the
    scores of only those inputs that had selected it.
    """
    selected = np.empty((len(offsets) - 1, selected_count), np.int64)
    mask = np.uint64(len(positions) - 1)
    for row in range(len(selected)):
        state = _HASH_MULTIPLIER
        for index in range(offsets[row], offsets[row + 1]):
            state = (state ^ np.uint64(data[index])) * _HASH_MULTIPLIER
        state = (state ^ state >> np.uint64(32)) * _HASH_MULTIPLIER
        # An odd step visits every index once.
        shard_index, step = state >> np.uint64(48), state >> np.uint64(32) | np.uint64(1)
        count = 0
        while count < selected_count:
            if positions[shard_index & mask] >= 0:
                selected[row, count] = positions[shard_index & mask]
                count += 1
            shard_index += step
    return selected
