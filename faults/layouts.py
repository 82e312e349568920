"""The two shard layouts of a run. The name of an ensemble says which one it has, so the checker needs no catalog."""

import msgspec
from msgspec.structs import replace

from expunge.catalog import CLUSTER_WIDE_KEYS, DEFAULT_ENSEMBLE_NAME
from expunge.config import Config, TrainingSpecification

SECOND_LAYOUT_PREFIX = "second"
LAYOUT_PREFIXES = (DEFAULT_ENSEMBLE_NAME, SECOND_LAYOUT_PREFIX)


def get_specification(config: Config, ensemble_name: str) -> TrainingSpecification:
    """The model is the same in both layouts, so that a canary has the same weights."""
    specification = config.get_specification()
    if not ensemble_name.startswith(SECOND_LAYOUT_PREFIX):
        return specification
    layout = specification.ensemble
    layout = replace(layout, shard_count=layout.shard_count + 3, seed=layout.seed + 1, slice_days=2 * layout.slice_days)
    return replace(specification, ensemble=layout)


def create_ensemble_config(config: Config, ensemble_name: str) -> dict[str, object]:
    tables = msgspec.to_builtins(get_specification(config, ensemble_name))
    tables["ensemble"] = {key: value for key, value in tables["ensemble"].items() if key not in CLUSTER_WIDE_KEYS}
    return tables
