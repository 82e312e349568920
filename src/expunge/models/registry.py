"""Resolves `[model] name` to a model, and identifies what it computes and where."""

import importlib.metadata
import importlib.util
import pkgutil
import platform
import re
import sys
from collections.abc import Iterable
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from expunge.catalog import PinRole
from expunge.config import ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import Model
from expunge.models.bases import get_base_source
from expunge.models.context import create_context, takes_context

# The class for each value of `[model] version`, from 1 on.
BUILT_IN_MODELS = {
    "subword": ("expunge.models.subword_v1:SubwordModelV1", "expunge.models.subword:SubwordModel"),
    "logistic": ("expunge.models.logistic:LogisticModel",),
    "network": ("expunge.models.network:NetworkModel",),
}
# The class that replaces a built-in one in an ensemble with `label_names`.
_NAMED_LABEL_PATHS = {"expunge.models.subword:SubwordModel": "expunge.models.named_subword:NamedSubwordModel"}
# It is built in too, but runs like a plug-in.
TRANSFORMER_NAME = "transformer"
_TRANSFORMER_CLASS_PATH = "expunge.models.transformer.model:TransformerModel"
_EXTRA_MODULE_NAMES = ("peft", "tokenizers", "torch", "transformers")


def load_model(specification: TrainingSpecification, role: PinRole = "training") -> Model:
    """Construct the model that `specification` names, or raise InvalidInputError if it cannot be used as specified."""
    name, model_class = specification.model.name, _import_model_class(specification)
    if takes_context(model_class):
        model = model_class(specification, create_context(specification, role))
    else:
        model = model_class(specification)
    if not isinstance(model, Model):
        raise InvalidInputError(
            f"model {name!r} needs version, create_state, train_slice, export_weights and compute_logits"
        )
    if specification.ensemble.label_names and not getattr(model, "supports_label_names", False):
        raise InvalidInputError(
            f"ensemble.label_names is set, but model {name!r} (version {specification.model.version}) has one label."
            ' Set [model] name = "subword" without a version, or use a plug-in that sets `supports_label_names`'
        )
    for library in getattr(model, "libraries", ()):
        try:
            importlib.metadata.distribution(library)
        except importlib.metadata.PackageNotFoundError:
            raise InvalidInputError(
                f"model {name!r} lists {library!r} in `libraries`, but no distribution of that name is installed"
            ) from None
    return model


def find_model_version(specification: TrainingSpecification) -> str:
    """A class that takes a context has its `version` as a class attribute, so this needs no base and no GPU."""
    model_class = _import_model_class(specification)
    return str(model_class.version) if takes_context(model_class) else load_model(specification).version


def needs_base(specification: TrainingSpecification) -> bool:
    """Any other plug-in may have an option `base` too, and reads it by itself."""
    return takes_context(_import_model_class(specification)) and get_base_source(specification.model) is not None


def _import_model_class(specification: TrainingSpecification) -> Any:
    name, version = specification.model.name, specification.model.version
    built_in_models = {**BUILT_IN_MODELS, TRANSFORMER_NAME: (_TRANSFORMER_CLASS_PATH,)}
    if name not in built_in_models and ":" not in name:
        raise InvalidInputError(
            f"model.name {name!r} is neither one of {sorted(built_in_models)} nor of the form package.module:ClassName"
        )
    class_paths = built_in_models.get(name, (name,))
    if version > len(class_paths):
        raise InvalidInputError(f"model.version is {version}, but model {name!r} accepts at most {len(class_paths)}")
    check_aggregation(specification)
    try:
        path = class_paths[version - 1]
        model_class = pkgutil.resolve_name(
            _NAMED_LABEL_PATHS.get(path, path) if specification.ensemble.label_names else path
        )
    except (ImportError, AttributeError, ValueError) as error:
        advice = "Install its package, or add its directory to PYTHONPATH"
        if isinstance(error, ImportError) and error.name in _EXTRA_MODULE_NAMES:
            advice = "Install the extra expunge[torch]"
        raise InvalidInputError(f"model.name {name!r} cannot be imported: {error}. {advice}") from error
    _check_context_keys(specification.model, model_class)
    return model_class


def _check_context_keys(model: ModelConfig, model_class: Any) -> None:
    has_base = takes_context(model_class) and get_base_source(model) is not None
    if model.name == TRANSFORMER_NAME and not has_base:
        raise InvalidInputError(
            'model "transformer" needs model.options.base: a directory, or a hub name such as'
            ' "sentence-transformers/all-MiniLM-L6-v2"'
        )
    if model.name == TRANSFORMER_NAME and importlib.util.find_spec("tokenizers") is None:
        raise InvalidInputError('model "transformer" needs the extra expunge[torch], or only its package tokenizers')
    if model.name == TRANSFORMER_NAME and model.device != "cpu":
        raise InvalidInputError('model "transformer" trains on CPUs: omit model.device, or use a PyTorch plug-in')
    if model.base_digest and not has_base:
        raise InvalidInputError(f"model.base_digest is set, but Expunge loads no base for model {model.name!r}")
    if takes_context(model_class) and not isinstance(getattr(model_class, "version", None), str):
        raise InvalidInputError(f"model {model.name!r} needs a string as the class attribute `version`")
    if model.name in BUILT_IN_MODELS and (model.device, model.thread_count) != ("cpu", 1):
        raise InvalidInputError(
            f"model {model.name!r} trains on one thread of a CPU: omit model.device and model.thread_count"
        )


def compute_specification_digest(specification: TrainingSpecification, model_version: str) -> bytes:
    """Return `key[-1]` of the checkpoint chain (I2)."""
    ensemble = msgspec.structs.replace(specification.ensemble, aggregation=specification.ensemble.get_aggregation())
    return blake3(msgspec.json.encode([ensemble, specification.model, model_version], order="sorted")).digest()


def describe_environment(model: Model) -> str:
    """Return what may change a plug-in's weights besides its inputs. Nothing changes those of a built-in model.

    The libraries are NumPy and the distributions that the plug-in lists in its optional attribute `libraries`. Its
    optional method `describe_environment` replaces the whole result.
    """
    if f"{type(model).__module__}:{type(model).__name__}" in chain(
        *BUILT_IN_MODELS.values(), _NAMED_LABEL_PATHS.values()
    ):
        return ""
    if hasattr(model, "describe_environment"):
        return str(model.describe_environment())
    return describe_libraries(getattr(model, "libraries", ()))


def describe_libraries(libraries: Iterable[str]) -> str:
    versions = [f"{library} {importlib.metadata.version(library)}" for library in sorted({"numpy", *libraries})]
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
    if aggregation == "mean_weights" and specification.model.name in BUILT_IN_MODELS:
        raise InvalidInputError(
            f'aggregation "mean_weights" works only with model "transformer" and with plug-ins, not'
            f" {specification.model.name!r}"
        )
