"""Resolves `[model] name` to a model, and identifies what it computes and where."""

import importlib.metadata
import pkgutil
import platform
import re
import sys
from itertools import chain
from pathlib import Path

import msgspec
from blake3 import blake3

from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import Model

# The class for each value of `[model] version`, from 1 on.
BUILT_IN_MODELS = {
    "subword": ("expunge.models.subword_v1:SubwordModelV1", "expunge.models.subword:SubwordModel"),
    "logistic": ("expunge.models.logistic:LogisticModel",),
    "network": ("expunge.models.network:NetworkModel",),
}


def load_model(specification: TrainingSpecification) -> Model:
    """Construct the model that `specification` names, or raise InvalidInputError if it cannot be used as specified."""
    name = specification.model.name
    if name not in BUILT_IN_MODELS and ":" not in name:
        raise InvalidInputError(
            f"model.name {name!r} is neither one of {sorted(BUILT_IN_MODELS)} nor of the form package.module:ClassName"
        )
    class_paths, version = BUILT_IN_MODELS.get(name, (name,)), specification.model.version
    if version > len(class_paths):
        raise InvalidInputError(f"model.version is {version}, but model {name!r} accepts at most {len(class_paths)}")
    check_aggregation(specification)
    try:
        model_class = pkgutil.resolve_name(class_paths[version - 1])
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(
            f"model.name {name!r} cannot be imported: {error}. Install its package, or add its directory to PYTHONPATH"
        ) from error
    model = model_class(specification)
    if not isinstance(model, Model):
        raise InvalidInputError(
            f"model {name!r} needs version, create_state, train_slice, export_weights and compute_logits"
        )
    if specification.ensemble.label_names and not getattr(model, "supports_label_names", False):
        raise InvalidInputError(f"ensemble.label_names is set, but model {name!r} does not set `supports_label_names`")
    for library in getattr(model, "libraries", ()):
        try:
            importlib.metadata.distribution(library)
        except importlib.metadata.PackageNotFoundError:
            raise InvalidInputError(
                f"model {name!r} lists {library!r} in `libraries`, but no distribution of that name is installed"
            ) from None
    return model


def compute_specification_digest(specification: TrainingSpecification, model_version: str) -> bytes:
    """Return `key[-1]` of the checkpoint chain (I2)."""
    ensemble = msgspec.structs.replace(specification.ensemble, aggregation=specification.ensemble.get_aggregation())
    return blake3(msgspec.json.encode([ensemble, specification.model, model_version], order="sorted")).digest()


def describe_environment(model: Model) -> str:
    """Return what may change a plug-in's weights besides its inputs. Nothing changes those of a built-in model.

    The libraries are NumPy and the distributions that the plug-in lists in its optional attribute `libraries`.
    """
    if f"{type(model).__module__}:{type(model).__name__}" in chain(*BUILT_IN_MODELS.values()):
        return ""
    libraries = sorted({"numpy", *getattr(model, "libraries", ())})
    versions = [f"{library} {importlib.metadata.version(library)}" for library in libraries]
    return ", ".join([f"Python {platform.python_version()}", *versions, _describe_cpu()])


def _describe_cpu() -> str:
    description = f"{platform.system()} {platform.machine()}"
    if sys.platform == "linux":
        # Numerical libraries select their code by the vendor and the vector extensions.
        pattern = r"GenuineIntel|AuthenticAMD|\b(?:avx|avx2|avx512f|fma|amx_tile|asimd|sve)\b"
        description = " ".join([description, *sorted(set(re.findall(pattern, Path("/proc/cpuinfo").read_text())))])
    return description


def check_aggregation(specification: TrainingSpecification) -> None:
    aggregation = specification.ensemble.get_aggregation()
    if specification.ensemble.placement == "id_block" and aggregation != "confidence_weighted":
        raise InvalidInputError(
            f'placement "id_block" needs aggregation "confidence_weighted": with {aggregation!r}, the shards that '
            "never saw a campaign from adjacent accounts outvote the few that did"
        )
    if aggregation == "count_weighted" and specification.model.name != "subword":
        raise InvalidInputError(
            f'aggregation "count_weighted" needs the record count of each feature, and works only with model '
            f'"subword", not {specification.model.name!r}'
        )
    if aggregation == "confidence_weighted" and specification.model.name != "logistic":
        raise InvalidInputError(
            f'aggregation "confidence_weighted", which placement "id_block" needs, merges linear weights and works '
            f'only with model "logistic", not {specification.model.name!r}'
        )
