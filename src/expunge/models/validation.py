"""The check that a model's weights must pass before they may vote."""

import functools
from collections.abc import Callable

import numpy as np

from expunge.config import EnsembleConfig
from expunge.models.base import (
    MAX_LINEAR_WEIGHT,
    Inputs,
    Model,
    State,
    TextsWithFeatures,
    Weights,
    get_logit_shape,
    has_mean_weights,
    is_linear,
    pack_texts,
)

# Sums of the voters' products of such values stay finite in float64.
MAX_WEIGHT = float(np.finfo(np.float32).max)
# One voter with a larger logit would saturate the mean of 4,096 voters, whatever the others return.
MAX_PROBE_LOGIT = 1e6


def create_probe_input(ensemble: EnsembleConfig) -> Inputs:
    """Return one input that every model must accept. Its logit is close to the model's bias."""
    if feature_count := ensemble.extra_feature_count:
        return TextsWithFeatures(pack_texts(["text"]), np.zeros((1, feature_count), np.float32), np.zeros(1, np.bool_))
    return np.zeros((1, ensemble.feature_count), np.float32) if ensemble.feature_count else pack_texts(["text"])


def _describe_layout(weights: Weights) -> str:
    return ", ".join(f"{name}: {array.dtype}{list(array.shape)}" for name, array in sorted(weights.items()))


@functools.lru_cache(maxsize=16)
def _describe_initial_layout(create_state: Callable[[], State], export_weights: Callable[[State], Weights]) -> str:
    """The arguments are a model's bound methods, which are hashable even if the model is not."""
    return _describe_layout(export_weights(create_state()))


def find_weights_error(model: Model, weights: Weights, ensemble: EnsembleConfig) -> str | None:
    """Return why `weights` must not vote, or None if they are valid."""
    is_summed = is_linear(model) or has_mean_weights(model, ensemble)
    if is_summed or hasattr(model, "compute_stacked_logits"):
        layout, expected = _describe_layout(weights), _describe_initial_layout(model.create_state, model.export_weights)
        if layout != expected:
            return f"summed or stacked weights must keep their initial layout ({expected}), not ({layout})"
    limit = MAX_LINEAR_WEIGHT if is_summed else MAX_WEIGHT
    for name, array in weights.items():
        # NaN propagates through `min` and `max`, and fails the comparison.
        if (array.dtype.kind == "f" or is_summed) and not -limit <= float(array.min(initial=0)) <= float(
            array.max(initial=0)
        ) <= limit:
            return f"the exported array {name!r} has a value that is not finite or exceeds {limit:.1e}"
    logits, shape = (
        np.asarray(model.compute_logits(weights, create_probe_input(ensemble))),
        get_logit_shape(ensemble, 1),
    )
    if ensemble.label_names and logits.shape != shape:
        return f"compute_logits must return the shape {shape} for one input, not {logits.shape}"
    logit = float(logits.flat[np.abs(logits).argmax()])
    if not abs(logit) <= MAX_PROBE_LOGIT:
        return f"the exported weights give a probe input the logit {logit:g}; the limit is {MAX_PROBE_LOGIT:g}"
    return None
