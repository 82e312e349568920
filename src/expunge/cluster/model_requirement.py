"""The model that a node needs to start.

A node's configuration names the default ensemble's model. A new cluster needs it. An existing one may have replaced
that ensemble, which only its leader knows, so the node starts without the plug-in and then asks. A node that joins
a running cluster asks first, because every purge waits for a store that has once started.
"""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from expunge.catalog import DEFAULT_ENSEMBLE_ID, create_built_in_specification, is_plug_in
from expunge.cluster.deployment import Deployment, check_stored_model_version, read_model_version, store_deployment
from expunge.cluster.launcher import Launcher
from expunge.cluster.preparation import BaseAccess, prepare_model
from expunge.cluster.quorum_synchronizer import fetch_quorum_records
from expunge.errors import ExpungeError, InvalidInputError
from expunge.protocol import GetCatalog
from expunge.services.leader_client import LeaderClient
from expunge.transport.secrets_file import create_internal_pool

logger = logging.getLogger(__name__)

LEADER_TIMEOUT_SECONDS = 30


def prepare_deployment(
    deployment: Deployment, launcher: Launcher, is_new_cluster: bool, is_joining: bool
) -> Deployment:
    """Check the model, fill the kernel cache and store `deployment`. Return it with the results of the checks."""
    specification = deployment.config.get_specification()
    is_founding = is_new_cluster and not deployment.is_restoring
    base_access = BaseAccess(deployment.list_processes()[0].node_directory, may_fetch=is_founding)
    try:
        model = prepare_model(specification, launcher, base_access)
        check_stored_model_version(deployment, model.version)
    except InvalidInputError as error:
        # Only the model's class tells whether the option is the plug-in's own, which may have any type.
        may_need_base = "base" in specification.model.options
        if is_founding and may_need_base and asyncio.run(_has_founded_peer(deployment)):
            # No leader has answered, but the cluster exists, so its stores have the base.
            return prepare_deployment(deployment, launcher, is_new_cluster=False, is_joining=False)
        if not is_plug_in(specification) or is_founding:
            raise
        # A node that has stored the model's version has run the model, so any digest is in its configuration.
        lacks_digest = may_need_base and not (specification.model.base_digest or read_model_version(deployment))
        deployment = dataclasses.replace(
            deployment, model_error="", missing_model_error=str(error), lacks_base_digest=lacks_digest
        )
        if is_joining:
            asyncio.run(check_promoted_model(deployment))
        logger.warning("starting without the configuration's plug-in, whose ensemble may be deleted: %s", error)
        prepare_model(create_built_in_specification(specification), launcher)
        store_deployment(deployment, read_model_version(deployment))
        return deployment
    if model.error and is_new_cluster and not deployment.config.serving.allow_nonconforming_model:
        raise InvalidInputError(f"{model.error}. To try it anyway, set [serving] allow_nonconforming_model = true")
    if model.error:
        # An existing cluster must still start, since it has erasures to honor. Its health shows the error.
        logger.error(model.error)
    config = replace(deployment.config, model=replace(deployment.config.model, base_digest=model.base_digest))
    deployment = dataclasses.replace(deployment, config=config, lacks_base_digest=model.lacks_base_digest)
    store_deployment(deployment, model.version)
    return dataclasses.replace(deployment, model_error=model.error, missing_model_error="")


async def _has_founded_peer(deployment: Deployment) -> bool:
    peers = [node for node in deployment.config.cluster.nodes if deployment.node_name not in (None, node.name)]
    async with deployment.create_internal_pool() as pool:
        records = await fetch_quorum_records(pool, deployment.read_quorum(), peers)
    return any(record.is_bootstrapped() for record in records.values())


async def check_promoted_model(deployment: Deployment) -> bool:
    """Raise InvalidInputError if the model that this machine lacks is promoted, or a rollback can promote it.

    Return False if no leader answers. The node then keeps running until one does. No process uses a model in another
    version than its ensemble's, and the status names each predictor that lacks one.
    """
    if not deployment.missing_model_error or deployment.is_restoring:
        return True
    # A joining node has not stored the cluster's `model_version` yet.
    settings = replace(deployment.list_processes()[0], model_version=read_model_version(deployment))
    async with create_internal_pool(settings) as pool:
        try:
            catalog = await LeaderClient(pool, settings).call(GetCatalog(), LEADER_TIMEOUT_SECONDS)
        except ExpungeError:
            return False
    ensemble = catalog.find_ensemble(DEFAULT_ENSEMBLE_ID)
    if catalog.promoted_id == DEFAULT_ENSEMBLE_ID or (ensemble and not ensemble.was_deleted):
        raise InvalidInputError(deployment.missing_model_error)
    return True
