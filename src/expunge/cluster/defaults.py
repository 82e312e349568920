"""The values of the `[ensemble]` and `[model]` keys that a configuration omits.

A new cluster gets them from `create_initial_specification`. An existing cluster keeps the values that it was founded
with, so a node inherits them from its stored specification, from its peers or from a backup.
"""

import asyncio
import tomllib
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from expunge.config import Config, EnsembleConfig, ModelConfig, ProcessSettings, TrainingSpecification, load_config
from expunge.errors import ExpungeError
from expunge.formats import ClusterIdentity
from expunge.protocol import ProbeLeader
from expunge.services.identity import IDENTITY_KEY
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.secrets_file import create_internal_pool

PROBE_TIMEOUT_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.2
SPECIFICATION_KEYS = (
    *(f"ensemble.{name}" for name in EnsembleConfig.__struct_fields__ if name != "user_id_pattern"),
    *(f"model.{name}" for name in ModelConfig.__struct_fields__),
)


def create_initial_specification(config: Config, omitted_keys: Collection[str]) -> TrainingSpecification:
    """Return the defaults of a new cluster. Only `omitted_keys` are taken from the result.

    Change a default here, never in `expunge.config`, whose defaults give stored specifications their meaning.
    """
    ensemble = replace(config.ensemble, user_id_type="auto", has_checked_ids=True, aggregation=None)
    model = replace(config.model, name=_select_model_name(config, omitted_keys), base_digest="")
    if model.name == "transformer":
        ensemble = replace(ensemble, aggregation="mean_weights")
    if model.name == "subword":
        ensemble, model = replace(ensemble, aggregation="count_weighted"), replace(model, version=2)
    return TrainingSpecification(ensemble, model)


def _select_model_name(config: Config, omitted_keys: Collection[str]) -> str:
    if "model.name" not in omitted_keys:
        return config.model.name
    if "model.version" not in omitted_keys:
        return "subword"  # No other model has several versions.
    ensemble = config.ensemble
    # A file that has another aggregation or options, but no name, was written for the first release's default model.
    if "ensemble.aggregation" not in omitted_keys:
        return "subword" if ensemble.aggregation == "count_weighted" else "logistic"
    if "model.options" not in omitted_keys:
        return "logistic"
    # `subword` takes no vectors, and loses a campaign that only a few shards saw (journal/decisions/subword-model.md).
    return "logistic" if ensemble.feature_count or ensemble.placement == "id_block" else "subword"


def list_omitted_keys(config_path: Path | None) -> tuple[str, ...]:
    """Return the SPECIFICATION_KEYS that the valid configuration at `config_path` does not set."""
    tables = tomllib.loads(config_path.read_text("utf-8-sig")) if config_path else {}
    configured_keys = {f"{section}.{name}" for section, table in tables.items() for name in table}
    return tuple(key for key in SPECIFICATION_KEYS if key not in configured_keys)


def fill_omitted_keys(config: Config, omitted_keys: Collection[str], source: TrainingSpecification | None) -> Config:
    """Return `config` with `omitted_keys` from the `source` of an existing cluster; None stands for a new cluster."""
    source = source or create_initial_specification(config, omitted_keys)
    for key in omitted_keys:
        section, name = key.split(".")
        value = getattr(getattr(source, section), name)
        config = replace(config, **{section: replace(getattr(config, section), **{name: value})})
    return config


def load_initial_config(config_path: Path | None, model_name: str | None = None) -> Config:
    """Return the configuration that a new cluster would have with the file at `config_path`, or without a file.

    A `model_name` other than the file's replaces its `[model]` table.
    """
    config = load_config(config_path) if config_path else Config()
    omitted_keys = set(list_omitted_keys(config_path))
    if model_name is not None and model_name != _select_model_name(config, omitted_keys):
        config = replace(config, model=ModelConfig(model_name))
        omitted_keys = omitted_keys - {"model.name"} | {"model.version"}
    return fill_omitted_keys(config, omitted_keys, None)


async def fetch_leader_identity(settings: ProcessSettings) -> ClusterIdentity | None:
    """Return the identity of the cluster's leader, or None if no leader answers."""
    async with create_internal_pool(settings) as pool:
        for node in open_quorum_view(settings).get_quorum().members:
            with suppress(ExpungeError):
                return await pool.call(node.host, node.get_port("controller"), ProbeLeader(), PROBE_TIMEOUT_SECONDS)
        return None


async def wait_for_cluster_identity(settings: ProcessSettings) -> ClusterIdentity:
    """Return the identity that the first leader, or the last restore, recorded."""
    # No controller with another specification can lead, so a quorum node cannot rely on a leader's answer.
    store = open_metadata_store(settings) if settings.node in settings.get_initial_quorum().members else None
    try:
        while not (identity := await fetch_leader_identity(settings)):
            with suppress(ExpungeError):
                if store and (data := (await store.read([IDENTITY_KEY]))[0]):
                    return msgspec.json.decode(data, type=ClusterIdentity)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return identity
    finally:
        if store:
            await store.close()
