"""Loads the model of an ensemble that was created after this process's configuration was written."""

from expunge.catalog import EnsembleDefinition
from expunge.errors import InvalidInputError
from expunge.models.base import Model
from expunge.models.registry import load_model


def load_ensemble_model(ensemble: EnsembleDefinition) -> Model:
    """Raise InvalidInputError unless this machine has the model in the version with which `ensemble` was created."""
    model = load_model(ensemble.specification)
    if ensemble.model_version not in ("", model.version):
        raise InvalidInputError(
            f"ensemble {ensemble.name} has model version {ensemble.model_version!r}, and this build has"
            f" {model.version!r}"
        )
    return model
