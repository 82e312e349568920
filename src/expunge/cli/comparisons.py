"""Measures locally trained models: one unsharded model, and the ensemble with only some of its voters."""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa
from msgspec import Struct

from expunge.cli.local_training import train_unsharded_models
from expunge.cli.scoring import get_known_labels
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.models.arrow_inputs import get_inputs
from expunge.models.base import UNKNOWN_LABEL, Weights
from expunge.models.ensemble import Ensemble, create_ensemble
from expunge.models.metrics import Metrics, compute_metrics
from expunge.models.registry import BUILT_IN_MODELS

TEXT_LEARNING_RATES = (0.25, 0.5, 1.0, 2.0, 4.0)
VECTOR_LEARNING_RATES = (0.03125, 0.125, 0.5, 2.0)
VOTING_SHARES = (0.75, 0.5, 0.2)
# The number of random sets of voters for each share.
DRAW_COUNT = 5
# Bounds the matrix of all voters' logits.
_SCORING_BATCH_ROWS = 4096


class UnshardedResult(Struct, frozen=True):
    # None means the rate of the training specification.
    learning_rate: float | None
    metrics: Metrics


class DropoutResult(Struct, frozen=True):
    """Each value is the worst of the draws."""

    voter_count: int
    recall_at_1_percent_fpr: float
    recall_at_threshold: float
    false_positive_rate_at_threshold: float


class DropoutReport(Struct, frozen=True):
    threshold: float
    # The first result has all voters.
    results: list[DropoutResult]


def score_ensembles(
    ensembles: Sequence[Ensemble],
    tables: Iterable[pa.Table],
    config: EnsembleConfig | None = None,
    label_index: int = 0,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the known labels of `tables` for one output of `config`, and one row of their scores for each ensemble."""
    labels, scores, config = [], [], config or EnsembleConfig()
    for table in tables:
        table_labels = list(get_known_labels(table, config).values())[label_index]
        labels.append(table_labels[table_labels != UNKNOWN_LABEL])
        table = table.filter(table_labels != UNKNOWN_LABEL)
        for start in range(0, len(table), _SCORING_BATCH_ROWS):
            inputs = get_inputs(table.slice(start, _SCORING_BATCH_ROWS), config.extra_feature_count)
            batch_scores = np.stack([ensemble.compute_scores(inputs) for ensemble in ensembles])
            scores.append(batch_scores[:, :, label_index] if config.label_names else batch_scores)
    return np.concatenate(labels), np.concatenate(scores, axis=1)


def get_default_learning_rates(specification: TrainingSpecification) -> Sequence[float | None]:
    if specification.model.name not in BUILT_IN_MODELS:
        return [None]
    return VECTOR_LEARNING_RATES if specification.ensemble.feature_count else TEXT_LEARNING_RATES


def tune_unsharded_model(
    tables: Iterable[pa.Table],
    held_out: Iterable[pa.Table],
    specification: TrainingSpecification,
    learning_rates: Sequence[float | None] = (),
    label_index: int = 0,
) -> UnshardedResult:
    """Return the result with the best recall on `held_out`. That choice slightly favors the unsharded model."""
    learning_rates = learning_rates or get_default_learning_rates(specification)
    labels, scores = score_ensembles(
        train_unsharded_models(tables, specification, learning_rates), held_out, specification.ensemble, label_index
    )
    results = map(UnshardedResult, learning_rates, (compute_metrics(labels, row) for row in scores))
    return max(results, key=lambda result: result.metrics.recall_at_1_percent_fpr)


def measure_dropout(
    voters: Mapping[int, Weights],
    held_out: Iterable[pa.Table],
    specification: TrainingSpecification,
    threshold: float | None = None,
    voting_shares: Sequence[float] = VOTING_SHARES,
    label_index: int = 0,
) -> DropoutReport:
    """The default `threshold` is the one that gives 1% false positives with all `voters`."""
    settled = create_ensemble(specification).replace_voters(voters)
    voter_counts = {max(round(share * len(voters)), 1) for share in voting_shares} - {len(voters)}
    generator = np.random.default_rng(specification.ensemble.seed)
    orders = [generator.permutation(sorted(voters)).tolist() for _ in range(DRAW_COUNT)]
    ensembles = [settled] + [
        settled.replace_voters(dict.fromkeys(order[voter_count:]))
        for voter_count in sorted(voter_counts, reverse=True)
        for order in orders
    ]
    labels, scores = score_ensembles(ensembles, held_out, specification.ensemble, label_index)
    if threshold is None:
        threshold = compute_metrics(labels, scores[0]).threshold_at_1_percent_fpr
    actual_counts = np.array([ensemble.voter_count for ensemble in ensembles])
    results = []
    for voter_count in dict.fromkeys(actual_counts.tolist()):
        draws = scores[actual_counts == voter_count]
        results.append(
            DropoutResult(
                voter_count,
                min(compute_metrics(labels, draw).recall_at_1_percent_fpr for draw in draws),
                float((draws[:, labels == 1] >= threshold).mean(axis=1).min()),
                float((draws[:, labels == 0] >= threshold).mean(axis=1).max()),
            )
        )
    return DropoutReport(threshold, results)
