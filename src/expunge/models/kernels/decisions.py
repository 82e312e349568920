"""Applies thresholds to scores, and counts both for the metrics in the same pass."""

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output

SCORE_BOUNDS = (0.01, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.99)
# An output's counters are its histogram's buckets, and then these two.
SUM_COLUMN, FLAG_COLUMN, COUNTER_COUNT = range(len(SCORE_BOUNDS) + 1, len(SCORE_BOUNDS) + 4)
_BOUNDS = np.array(SCORE_BOUNDS)


@compile_kernel((*[declare_input(np.float64)] * 2, declare_output(np.float64, 2), declare_output(np.int8)))
def decide_labels(scores: Array, thresholds: Array, counters: Array, labels: Array) -> bool:
    """Write whether each score reaches its output's threshold, and return whether a score is NaN, which is not counted.

    `scores` and `labels` have `len(thresholds)` values for each input, and `counters` has a row for each output.
    """
    has_nan, output = False, 0
    for index in range(len(scores)):
        score = scores[index]
        labels[index] = is_flagged = score >= thresholds[output]
        if np.isnan(score):
            has_nan = True
        else:
            bucket = 0
            for bound in _BOUNDS:
                bucket += score > bound
            counters[output, bucket] += 1
            counters[output, SUM_COLUMN] += score
            counters[output, FLAG_COLUMN] += is_flagged
        output = output + 1 if output + 1 < len(thresholds) else 0
    return has_nan
