"""The check that a model's weights must pass before they may vote."""

import numpy as np

from expunge.models.base import Inputs, Model, Weights, pack_texts

# Sums of the voters' products of such values stay finite in float64.
MAX_WEIGHT = float(np.finfo(np.float32).max)
# One voter with a larger logit would saturate the mean of 4,096 voters, whatever the others return.
MAX_PROBE_LOGIT = 1e6


def create_probe_input(feature_count: int) -> Inputs:
    """Return one input that every model must accept. Its logit is close to the model's bias."""
    return np.zeros((1, feature_count), np.float32) if feature_count else pack_texts(["text"])


def find_weights_error(model: Model, weights: Weights, feature_count: int) -> str | None:
    """Return why `weights` must not vote, or None if they are valid."""
    for name, array in weights.items():
        # NaN propagates through `min` and `max`, and fails the comparison.
        if (
            array.dtype.kind == "f"
            and not -MAX_WEIGHT <= float(array.min(initial=0)) <= float(array.max(initial=0)) <= MAX_WEIGHT
        ):
            return f"the exported array {name!r} has a value that is not finite or exceeds {MAX_WEIGHT:.1e}"
    logit = float(model.compute_logits(weights, create_probe_input(feature_count))[0])
    if not abs(logit) <= MAX_PROBE_LOGIT:
        return f"the exported weights give a probe input the logit {logit:g}; the limit is {MAX_PROBE_LOGIT:g}"
    return None
