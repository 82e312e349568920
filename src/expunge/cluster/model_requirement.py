"""The model that a node needs to start.

A node's configuration names the founding ensemble's model. A new cluster needs it. An existing one may have replaced
that ensemble, which only its leader knows, so the node starts without the plug-in and then asks.
"""

import dataclasses
import logging

from expunge.catalog import FOUNDING_ENSEMBLE_ID, create_built_in_specification
from expunge.cluster.deployment import Deployment, check_stored_model_version, read_model_version, store_deployment
from expunge.cluster.preparation import prepare_model
from expunge.errors import ExpungeError, InvalidInputError
from expunge.protocol import GetCatalog
from expunge.services.leader_client import LeaderClient
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

LEADER_TIMEOUT_SECONDS = 30


def prepare_deployment(deployment: Deployment, is_new_cluster: bool) -> Deployment:
    """Check the model, fill the kernel cache and store `deployment`. Return it with the results of the checks."""
    specification = deployment.config.get_specification()
    try:
        model = prepare_model(specification)
        check_stored_model_version(deployment, model.version)
    except InvalidInputError as error:
        if ":" not in specification.model.name or (is_new_cluster and not deployment.is_restoring):
            raise
        logger.warning("starting without the configuration's plug-in, whose ensemble may be deleted: %s", error)
        prepare_model(create_built_in_specification(specification))
        store_deployment(deployment, read_model_version(deployment))
        return dataclasses.replace(deployment, model_error="", missing_model_error=str(error))
    if model.error and is_new_cluster and not deployment.config.serving.allow_nonconforming_model:
        raise InvalidInputError(f"{model.error}. To try it anyway, set [serving] allow_nonconforming_model = true")
    if model.error:
        # An existing cluster must still start, since it has erasures to honor. Its health shows the error.
        logger.error(model.error)
    store_deployment(deployment, model.version)
    return dataclasses.replace(deployment, model_error=model.error, missing_model_error="")


async def check_promoted_model(deployment: Deployment) -> None:
    """Raise InvalidInputError if the model that this machine lacks is the promoted ensemble's.

    Without a leader's answer the node keeps running. No process uses a model in another version than its ensemble's,
    and the status names each predictor that lacks one.
    """
    if not deployment.missing_model_error or deployment.is_restoring:
        return
    settings = deployment.list_processes()[0]
    async with RpcPool(settings.secrets.internal_token, settings.config.cluster.tls) as pool:
        try:
            catalog = await LeaderClient(pool, settings).call(GetCatalog(), LEADER_TIMEOUT_SECONDS)
        except ExpungeError:
            return
    if catalog.promoted_id == FOUNDING_ENSEMBLE_ID:
        raise InvalidInputError(deployment.missing_model_error)
