"""Metrics of a binary classifier. Records with equal scores are always classified together."""

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from expunge.errors import InvalidInputError


class Metrics(Struct, frozen=True):
    auc: float
    average_precision: float
    recall_at_1_percent_fpr: float
    # The lowest threshold for which `score >= threshold` selects at most 1% of the records with label 0.
    threshold_at_1_percent_fpr: float


def compute_metrics(labels: ArrayLike, scores: ArrayLike) -> Metrics:
    is_positive = np.asarray(labels) == 1
    if is_positive.all() or not is_positive.any():
        raise InvalidInputError("metrics need at least one record with label 0 and one with label 1")
    # Group 0 has the highest score. Entry `i` of a cumulative count covers the groups before `i`.
    negated_scores, groups = np.unique(-np.asarray(scores, np.float64), return_inverse=True)
    true_positives = np.cumsum(np.bincount(groups[is_positive] + 1, minlength=len(negated_scores) + 1))
    false_positives = np.cumsum(np.bincount(groups[~is_positive] + 1, minlength=len(negated_scores) + 1))
    recall = true_positives / true_positives[-1]
    precision = true_positives[1:] / (true_positives + false_positives)[1:]
    first_rejected_group = np.searchsorted(100 * false_positives, false_positives[-1], "right") - 1
    return Metrics(
        auc=float(np.trapezoid(recall, false_positives / false_positives[-1])),
        average_precision=float(np.sum(np.diff(recall) * precision)),
        recall_at_1_percent_fpr=float(recall[first_rejected_group]),
        threshold_at_1_percent_fpr=float(np.nextafter(-negated_scores[first_rejected_group], np.inf)),
    )


class DecisionMetrics(Struct, frozen=True):
    """A ratio whose denominator is 0 is reported as 0."""

    precision: float
    recall: float
    f1: float


def compute_decision_metrics(labels: ArrayLike, predicted_labels: ArrayLike) -> DecisionMetrics:
    is_positive, is_flagged = np.asarray(labels) == 1, np.asarray(predicted_labels) == 1
    true_positive_count = int((is_positive & is_flagged).sum())
    positive_count, flagged_count = int(is_positive.sum()), int(is_flagged.sum())
    return DecisionMetrics(
        precision=true_positive_count / max(flagged_count, 1),
        recall=true_positive_count / max(positive_count, 1),
        f1=2 * true_positive_count / max(positive_count + flagged_count, 1),
    )
