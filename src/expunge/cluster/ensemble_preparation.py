"""Completes and checks the specification of a new ensemble.

A gateway runs this module. Standard input has the JSON of the arguments of `complete_specification`, of
`allow_nonconforming_model`, and of the node's directory. The last line of standard output has the specification and
the model's version.
"""

import os
import sys
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from expunge.cluster.defaults import fill_omitted_keys
from expunge.cluster.preparation import BaseAccess, prepare_model_in_process
from expunge.config import Config, ModelConfig, TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError

Tables = Mapping[str, Mapping[str, Any]]

MODEL_KEYS = frozenset({*(f"model.{name}" for name in ModelConfig.__struct_fields__), "ensemble.aggregation"})
# In a node's configuration file without `model.name`, each of these selects a model.
MODEL_SELECTING_KEYS = ("model.options", "model.version", "ensemble.aggregation", "ensemble.placement")


def complete_specification(tables: Tables, source: TrainingSpecification) -> TrainingSpecification:
    """Return `tables` with the omitted keys of `source`, or raise InvalidInputError if the model is ambiguous.

    If `tables` name a model or have no key, the omitted MODEL_KEYS get the defaults of a new cluster instead.
    """
    given_keys = {f"{section}.{name}" for section, table in tables.items() for name in table}
    layout = asdict(source.ensemble) | dict(tables.get("ensemble", {}))
    if isinstance(names := layout["label_names"], list):
        # TOML has no null with which to remove these.
        if "ensemble.default_label_name" not in given_keys and layout["default_label_name"] not in names:
            layout["default_label_name"] = None
        if "ensemble.extra_feature_count" not in given_keys and not names:
            layout["extra_feature_count"] = 0
    try:
        config = msgspec.convert({**tables, "ensemble": layout}, Config)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid ensemble: {error}") from None
    omitted_keys = MODEL_KEYS - given_keys
    new_cluster_config = fill_omitted_keys(config, omitted_keys, None)
    if "model.name" in given_keys or not given_keys:
        return new_cluster_config.get_specification()

    config = fill_omitted_keys(config, omitted_keys, source)
    # The options of one version of a model have other optima than those of the next.
    inherited_options = source.model.options if config.model.version == source.model.version else {}
    given_options = tables.get("model", {}).get("options", {})
    config = replace(config, model=replace(config.model, options=inherited_options | given_options))
    if "base" in given_options and "model.base_digest" in omitted_keys:
        config = fill_omitted_keys(config, ["model.base_digest"], None)  # The source may have other files by now.
    changed_keys = [key for key in MODEL_SELECTING_KEYS if key in given_keys and _is_changed(key, config, source)]
    if changed_keys and new_cluster_config.model.name != source.model.name:
        raise InvalidInputError(
            f"with {changed_keys[0]} but without model.name, the model is ambiguous: the promoted ensemble has"
            f" {source.model.name!r}, and a new cluster would get {new_cluster_config.model.name!r}. Set `name` under"
            " [model]"
        )
    if "ensemble.placement" in changed_keys and "ensemble.aggregation" in omitted_keys:
        config = fill_omitted_keys(config, ["ensemble.aggregation"], None)  # Its default depends on the placement.
    return config.get_specification()


def _is_changed(key: str, config: Config, source: TrainingSpecification) -> bool:
    section, name = key.split(".")
    return bool(getattr(getattr(config, section), name) != getattr(getattr(source, section), name))


def _run_preparation() -> None:
    tables, source, allows_nonconforming_model, node_directory = msgspec.json.decode(
        sys.stdin.buffer.read(), type=tuple[Tables, TrainingSpecification, bool, str]
    )
    try:
        specification = complete_specification(tables, source)
        model = prepare_model_in_process(specification, BaseAccess(node_directory, may_fetch=True))
    except ExpungeError as error:
        sys.exit(str(error))
    specification = replace(specification, model=replace(specification.model, base_digest=model.base_digest))
    if model.error and not allows_nonconforming_model:
        sys.exit(f"{model.error}. To try it anyway, set [serving] allow_nonconforming_model = true on the nodes")
    # A plug-in may have printed without a newline, or started a thread that would delay a normal exit.
    print(f"\n{msgspec.json.encode([specification, model.version]).decode()}", flush=True)
    os._exit(0)


if __name__ == "__main__":
    _run_preparation()
