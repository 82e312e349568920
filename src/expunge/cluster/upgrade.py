"""Keeps the restart of an upgrade short, and refuses to start a release that its cluster does not support."""

import asyncio
import logging

from expunge.catalog import is_plug_in
from expunge.cluster.defaults import PROBE_TIMEOUT_SECONDS, load_initial_config
from expunge.cluster.deployment import Deployment
from expunge.cluster.preparation import prepare_model
from expunge.config import NodeConfig
from expunge.errors import ExpungeError, InvalidInputError, OutdatedReleaseError
from expunge.protocol import GetCatalog
from expunge.services.store.catalog_copy import read_disk_catalog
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


def check_disk_catalogs(deployment: Deployment) -> None:
    """Raise OutdatedReleaseError if the data directory has seen a finalization that this release does not support."""
    for node in deployment.config.cluster.nodes:
        read_disk_catalog(str(deployment.data_directory / node.name))


async def check_peer_protocols(deployment: Deployment) -> None:
    """Raise InvalidInputError if another node runs a release before 0.8.0, or OutdatedReleaseError by their catalog.

    The former could exchange no request with this one, but they share etcd, where this one would take over the state.
    """
    cluster = deployment.config.cluster
    pool, refusing_names = deployment.create_internal_pool(), []

    async def probe_node(node: NodeConfig) -> None:
        try:
            await pool.call(node.host, node.get_port("store"), Ping(), PROBE_TIMEOUT_SECONDS)
            await pool.call(node.host, node.get_port("controller"), GetCatalog(), PROBE_TIMEOUT_SECONDS)
        except OutdatedReleaseError:
            raise
        except ExpungeError as error:
            if PROTOCOL_REFUSAL_TEXT in str(error):
                refusing_names.append(node.name)

    async with pool:
        await asyncio.gather(*(probe_node(node) for node in cluster.nodes if node.name != deployment.node_name))
    if refusing_names:
        raise InvalidInputError(
            f"the nodes {sorted(refusing_names)} run a release with another protocol: stop every node and worker, and"
            " then start the same release on all (see CHANGELOG.md)"
        )
