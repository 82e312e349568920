"""Aggregation of the voters' outputs into one score."""

from collections.abc import Mapping
from typing import Protocol

from expunge.config import TrainingSpecification
from expunge.models.base import Array, Inputs, Model, Weights, has_mean_weights
from expunge.models.fused_ensemble import FusedEnsemble, Fusion
from expunge.models.linear_fusion import LinearFusion
from expunge.models.registry import load_model
from expunge.models.validation import create_probe_input
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.models.weights import decode_weights, encode_weights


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


def create_fusion(specification: TrainingSpecification, model: Model) -> Fusion | None:
    """Return None if the voters of `model` cannot be summed under the aggregation of `specification`.

    A sum of all voters costs less than any selection of them, so it ignores `voters_per_prediction`.
    """
    aggregation = specification.ensemble.get_aggregation()
    if has_mean_weights(model, specification.ensemble):
        return LinearFusion(model)
    if specification.model.name == "subword" and specification.ensemble.label_names:
        # Only a process with such an ensemble loads these kernels.
        from expunge.models.named_subword import NamedSubwordFusion

        return NamedSubwordFusion(specification)
    return _create_built_in_fusion(model, aggregation, specification.ensemble.shard_count)


def _create_built_in_fusion(model: Model, aggregation: str, shard_count: int) -> Fusion | None:
    """Importing a model loads its kernels, so this imports only the modules that belong to `model`."""
    match type(model).__module__:
        case "expunge.models.logistic":
            from expunge.models.logistic import LogisticModel
            from expunge.models.logistic_fusions import ConfidenceWeightedFusion, MeanLogitFusion

            if type(model) is LogisticModel and aggregation == "mean_logit":
                return MeanLogitFusion(model)
            if type(model) is LogisticModel and aggregation == "confidence_weighted":
                return ConfidenceWeightedFusion(model)
        case "expunge.models.subword":
            from expunge.models.subword import SubwordModel
            from expunge.models.subword_fusion import CountWeightedFusion, SubwordMeanLogitFusion

            if type(model) is SubwordModel and aggregation == "mean_logit":
                return SubwordMeanLogitFusion(model)
            if type(model) is SubwordModel and aggregation == "count_weighted":
                return CountWeightedFusion(model, shard_count)
        case "expunge.models.subword_v1":
            from expunge.models.logistic_fusions import MeanLogitFusion
            from expunge.models.subword_v1 import SubwordModelV1
            from expunge.models.subword_v1_fusion import CountWeightedFusionV1

            if type(model) is SubwordModelV1 and aggregation == "mean_logit":
                return MeanLogitFusion(model)
            if type(model) is SubwordModelV1 and aggregation == "count_weighted":
                return CountWeightedFusionV1(model, shard_count)
    return None


def create_ensemble(specification: TrainingSpecification, model: Model | None = None) -> Ensemble:
    """Return an ensemble without voters. By default it has a new instance of the model."""
    model = load_model(specification) if model is None else model
    if fusion := create_fusion(specification, model):
        return FusedEnsemble(fusion)
    return VoterEnsemble.create_empty(model, specification.ensemble)


def compile_scoring_kernels(specification: TrainingSpecification, model: Model) -> None:
    """Add, score and drop an untrained model, so that no compilation stalls a request or a confirmation."""
    weights = decode_weights(encode_weights(model.export_weights(model.create_state())))
    probe_input = create_probe_input(specification.ensemble)
    if (fusion := create_fusion(specification, model)) is None:
        create_ensemble(specification, model).replace_voters({0: weights}).compute_scores(probe_input)
        return
    # One set of accumulators serves every step, because those of a large model take much memory.
    fusion.add_terms(accumulators := fusion.create_accumulators(), weights, 1)
    fusion.merge_accumulators(accumulators, 1)(probe_input)
    fusion.add_terms(accumulators, weights, -1)
