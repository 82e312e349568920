"""Aggregation of the voters' outputs into one score."""

from collections.abc import Mapping
from typing import Protocol, Self

import numpy as np

from expunge.config import Aggregation, TrainingSpecification
from expunge.errors import NoCleanModelError
from expunge.models.base import Array, Inputs, Model, MultiVoterModel, Weights
from expunge.models.fused_ensemble import FusedEnsemble, Fusion
from expunge.models.kernels.aggregation import RULES, aggregate_logits
from expunge.models.logistic import LogisticModel
from expunge.models.logistic_fusions import ConfidenceWeightedFusion, MeanLogitFusion
from expunge.models.registry import load_model
from expunge.models.subword import SubwordModel
from expunge.models.subword_fusion import CountWeightedFusion


class ServedEnsemble(Protocol):
    """An immutable set of voters."""

    voter_count: int

    def compute_scores(self, inputs: Inputs) -> Array:
        """Return float64 scores from 0 to 1, or raise NoCleanModelError if there is no voter.

        A score depends only on its own input and the current voters, not on the batch or on earlier voters.
        """


class Ensemble(ServedEnsemble, Protocol):
    def replace_voters(self, changes: Mapping[int, Weights | None]) -> "Ensemble":
        """Return a new ensemble in which each shard in `changes` has these weights, or does not vote if None."""


class VoterEnsemble:
    """Evaluates every voter, in shard order. It copies their weights, because a mapped file can change under it."""

    def __init__(self, model: Model, aggregation: Aggregation, voters: Mapping[int, Weights]) -> None:
        self.voter_count = len(voters)
        self._model = model
        self._aggregation = aggregation
        self._voters = voters
        self._ordered_voters = [voters[shard_index] for shard_index in sorted(voters)]
        self._multi_voter_model = model if isinstance(model, MultiVoterModel) else None

    def replace_voters(self, changes: Mapping[int, Weights | None]) -> Self:
        voters = {index: weights for index, weights in self._voters.items() if index not in changes}
        for index, weights in changes.items():
            if weights is not None:
                voters[index] = {name: array.copy() for name, array in weights.items()}
        return type(self)(self._model, self._aggregation, voters)

    def compute_scores(self, inputs: Inputs) -> Array:
        if not self.voter_count:
            raise NoCleanModelError("no shard votes")
        if self._multi_voter_model is not None:
            logits = self._multi_voter_model.compute_voter_logits(self._ordered_voters, inputs)
        else:
            logits = np.stack([self._model.compute_logits(weights, inputs) for weights in self._ordered_voters])
        return aggregate_logits(np.ascontiguousarray(logits, np.float64), RULES.index(self._aggregation))


def create_fusion(specification: TrainingSpecification, model: Model) -> Fusion | None:
    """Return None if the voters of `model` cannot be summed under the aggregation of `specification`."""
    aggregation = specification.ensemble.get_aggregation()
    if type(model) is LogisticModel and aggregation == "mean_logit":
        return MeanLogitFusion(model)
    if type(model) is LogisticModel and aggregation == "confidence_weighted":
        return ConfidenceWeightedFusion(model)
    if type(model) is SubwordModel and aggregation == "mean_logit":
        return MeanLogitFusion(model)
    if type(model) is SubwordModel and aggregation == "count_weighted":
        return CountWeightedFusion(model, specification.ensemble.shard_count)
    return None


def create_ensemble(specification: TrainingSpecification) -> Ensemble:
    """Return an ensemble without voters."""
    model = load_model(specification)
    if fusion := create_fusion(specification, model):
        return FusedEnsemble(fusion)
    return VoterEnsemble(model, specification.ensemble.get_aggregation(), {})
