"""Records and inputs as tensors."""

from typing import NamedTuple

import numpy as np
import torch

from expunge.models.base import UNKNOWN_LABEL, Inputs, Labels, Targets, TextsWithFeatures, unpack_texts


class Batch(NamedTuple):
    """Consecutive records of one shard, or one input of a prediction. The tensors are on the module's device."""

    # Empty if the ensemble has `feature_count`.
    texts: list[str]
    # float32[row_count, feature_count or extra_feature_count]. A row is zero if its record has no `features`.
    features: torch.Tensor | None
    has_features: torch.Tensor | None
    # float32[row_count, output_count] of 0 and 1. None in a prediction.
    labels: torch.Tensor | None = None
    # For each of `labels`, the record's `weight`, or 0 if the label is unknown.
    label_weights: torch.Tensor | None = None


def create_batch(inputs: Inputs, labels: Labels | None, device: torch.device) -> Batch:
    """The tensors are copies, because BLAS rounds by the alignment of its arguments."""
    if isinstance(inputs, np.ndarray):
        batch = Batch([], torch.tensor(inputs, device=device), torch.ones(len(inputs), dtype=torch.bool, device=device))
    elif isinstance(inputs, TextsWithFeatures):
        features, has_features = (torch.tensor(array, device=device) for array in inputs[1:])
        batch = Batch(unpack_texts(inputs.texts), features, has_features)
    else:
        batch = Batch(unpack_texts(inputs), None, None)
    if labels is None:
        return batch
    targets = labels if isinstance(labels, Targets) else Targets(labels[:, None], np.ones(len(labels), np.float32))
    label_weights = (targets.labels != UNKNOWN_LABEL) * targets.record_weights[:, None]
    return batch._replace(
        labels=torch.tensor(targets.labels == 1, dtype=torch.float32, device=device),
        label_weights=torch.tensor(label_weights, dtype=torch.float32, device=device),
    )
