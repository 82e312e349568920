"""Loads an ensemble's model, in the version with which the ensemble was created.

A plug-in may be upgraded or uninstalled while its node runs, so each process compares the version that it imports.
"""

from expunge.catalog import EnsembleDefinition, create_built_in_specification, is_plug_in
from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.formats import ClusterIdentity
from expunge.models.base import Model
from expunge.models.registry import load_model


def load_ensemble_model(ensemble: EnsembleDefinition, identity: ClusterIdentity) -> Model:
    """Raise InvalidInputError unless this machine has the model in the version with which `ensemble` was created."""
    model = load_model(ensemble.specification, "serving")
    check_model_version(ensemble, identity, model.version)
    return model


def check_model_version(ensemble: EnsembleDefinition, identity: ClusterIdentity, installed_version: str) -> None:
    # A rebuilt default ensemble has a new id, and still no `model_version`.
    is_initial_model = ensemble.specification.model == identity.specification.model
    expected_version = ensemble.model_version or (identity.model_version if is_initial_model else "")
    if expected_version not in ("", installed_version):
        raise InvalidInputError(
            f"ensemble {ensemble.name} has model version {expected_version!r}, and this build has"
            f" {installed_version!r}. Install version {expected_version!r} and restart"
        )


def select_built_in_specification(specification: TrainingSpecification) -> TrainingSpecification:
    """Return the specification whose kernels a process loads at its start, which imports no plug-in."""
    return create_built_in_specification(specification) if is_plug_in(specification) else specification
