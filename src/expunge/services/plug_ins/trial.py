"""Predictors and reducers import plug-ins. An unpromoted one must first load in a child, which may fail safely."""

import contextlib

from expunge.catalog import Catalog, EnsembleDefinition, is_plug_in
from expunge.services.plug_ins.process import PlugInProcess

TRIAL_TIMEOUT_SECONDS = 600


async def try_unpromoted_plug_in(ensemble: EnsembleDefinition, catalog: Catalog) -> None:
    """Raise ExpungeError if the plug-in fails, ends its process or hangs before it has scored the probe inputs."""
    if is_plug_in(ensemble.specification) and ensemble.id != catalog.promoted_id:
        with contextlib.closing(PlugInProcess()) as process:
            await process.load_model(ensemble.specification, "serving", TRIAL_TIMEOUT_SECONDS)
