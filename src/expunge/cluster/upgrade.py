"""An upgrade stops every node. This keeps that stop short, and refuses a node that starts before it is complete."""

import asyncio
import logging

from expunge.catalog import is_plug_in
from expunge.cluster.defaults import PROBE_TIMEOUT_SECONDS, load_initial_config
from expunge.cluster.deployment import Deployment
from expunge.cluster.preparation import prepare_model
from expunge.config import NodeConfig
from expunge.errors import ExpungeError, InvalidInputError
from expunge.transport.rpc import Ping

logger = logging.getLogger(__name__)

# The handshake of every release has these words in its refusal of another protocol.
PROTOCOL_REFUSAL_TEXT = "the protocol is not"


def compile_deployment_kernels(deployment: Deployment) -> None:
    """Fill the kernel cache for the default ensemble, and for the default one, which may have been promoted since."""
    for config in (deployment.config, load_initial_config(None)):
        try:
            prepare_model(config.get_specification())
        except InvalidInputError as error:
            if not is_plug_in(config.get_specification()):
                raise
            logger.warning("the node needs the configuration's plug-in unless its ensemble is deleted: %s", error)


async def check_peer_protocols(deployment: Deployment) -> None:
    """Raise InvalidInputError if another node runs another release.

    The two could exchange no request, but they share etcd, where the newer one would take over the control state.
    """
    cluster = deployment.config.cluster
    pool, refusing_names = deployment.create_internal_pool(), []

    async def probe_node(node: NodeConfig) -> None:
        try:
            await pool.call(node.host, node.get_port("store"), Ping(), PROBE_TIMEOUT_SECONDS)
        except ExpungeError as error:
            if PROTOCOL_REFUSAL_TEXT in str(error):
                refusing_names.append(node.name)

    await asyncio.gather(*(probe_node(node) for node in cluster.nodes if node.name != deployment.node_name))
    await pool.close()
    if refusing_names:
        raise InvalidInputError(
            f"the nodes {sorted(refusing_names)} run a release with another protocol: stop every node and worker, and"
            " then start the same release on all (see CHANGELOG.md)"
        )
