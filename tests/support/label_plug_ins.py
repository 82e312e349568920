"""Plug-ins for ensembles with `label_names`."""

import numpy as np

from expunge.models.base import UNKNOWN_LABEL, TextsWithFeatures, count_inputs, get_texts
from expunge.models.building_blocks import hash_words

INDEX_BITS = 10


class LabelCounts:
    """Adds each record's signed weight to its words and features. All values are small multiples of 1/64."""

    version = "1"
    supports_label_names = True

    def __init__(self, specification):
        self.label_count = len(specification.ensemble.label_names)
        self.feature_count = specification.ensemble.extra_feature_count

    def create_state(self):
        return {"weights": np.zeros((2**INDEX_BITS + self.feature_count, self.label_count))}

    def train_slice(self, state, inputs, targets):
        assert (targets.labels != UNKNOWN_LABEL).any(axis=1).all()
        signs = np.where(targets.labels == UNKNOWN_LABEL, 0, 2 * targets.labels - 1)
        state["weights"] += self._create_matrix(inputs).T @ (signs * targets.record_weights[:, None]) / 64

    def export_weights(self, state):
        return {"weights": state["weights"].copy()}

    def compute_logits(self, weights, inputs):
        return self._create_matrix(inputs) @ weights["weights"]

    def _create_matrix(self, inputs):
        indexes, bounds = hash_words(get_texts(inputs), INDEX_BITS)
        matrix = np.zeros((count_inputs(inputs), 2**INDEX_BITS + self.feature_count))
        matrix[np.repeat(np.arange(len(matrix)), np.diff(bounds)), indexes] = 1
        if isinstance(inputs, TextsWithFeatures):
            matrix[:, 2**INDEX_BITS :] = np.rint(inputs.features)
        return matrix


class LinearLabelCounts(LabelCounts):
    is_linear = True


class StackedLabelCounts(LabelCounts):
    def compute_stacked_logits(self, stack, voter_indexes, inputs):
        return np.einsum("if,ivfl->ivl", self._create_matrix(inputs), stack["weights"][voter_indexes])


class OneLogit(LabelCounts):
    def compute_logits(self, weights, inputs):
        return super().compute_logits(weights, inputs)[:, 0]
