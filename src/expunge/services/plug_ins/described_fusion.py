"""Sums a plug-in's voters in a process that does not import it."""

import contextlib
from collections.abc import Callable
from typing import NoReturn

from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition
from expunge.config import TrainingSpecification
from expunge.errors import InvariantError
from expunge.formats import ClusterIdentity
from expunge.models.base import Weights
from expunge.models.ensemble import create_fusion
from expunge.models.fused_ensemble import Fusion, ScoreFunction
from expunge.models.linear_fusion import MeanFusion
from expunge.models.registry import load_model
from expunge.services.plug_ins.serving_messages import ModelDescription
from expunge.services.plug_ins.serving_process import ServingProcess


async def describe_plug_in(ensemble: EnsembleDefinition, identity: ClusterIdentity) -> ModelDescription:
    """Load the plug-in in a process that ends at once. Raises ExpungeError."""
    with contextlib.closing(ServingProcess()) as process:
        return await process.describe_model(ensemble, identity)


def _refuse_scoring(weights: Weights) -> NoReturn:
    raise InvariantError("this fusion was created without create_score_function")


def create_described_fusion(
    specification: TrainingSpecification,
    description: ModelDescription,
    create_score_function: Callable[[Weights], ScoreFunction] = _refuse_scoring,
) -> Fusion | None:
    """Return None if the voters cannot be summed. This may load kernels, so call it on a worker thread."""
    if description.mean_layout is not None:
        return MeanFusion(description.mean_layout, create_score_function)
    if description.built_in_class_path is None:
        return None
    built_in = replace(specification, model=replace(specification.model, name=description.built_in_class_path))
    return create_fusion(specification, load_model(built_in, "serving"))
