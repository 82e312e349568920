"""The operator's override of the start rule, for all running members at once."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from expunge.cluster.credentials import read_secrets
from expunge.cluster.deployment import SECRETS_FILE_NAME, Deployment, read_stored_cluster
from expunge.cluster.quorum_synchronizer import fetch_current_quorum
from expunge.config import DEFAULT_CLUSTER_ID, NodeConfig
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.quorum_view import DeclareDiskCurrent, ExchangeQuorum
from expunge.transport.rpc import RpcPool

CALL_TIMEOUT_SECONDS = 3
POLL_INTERVAL_SECONDS = 1


async def declare_running_disks_current(data_directory: Path, report_wait: Callable[[float], None]) -> list[str]:
    """Return the names of the members that run. Nothing is declared unless they are a majority.

    `report_wait` gets the remaining seconds if a member defers the declaration (`clean_stops.py`).
    """
    if (stored := read_stored_cluster(data_directory)) is None:
        raise InvalidInputError(f"{data_directory} holds no cluster: pass the --data-directory of `expunge node`")
    secrets = read_secrets(Path(stored.config.cluster.secrets_file or data_directory / SECRETS_FILE_NAME))
    cluster_id = stored.cluster_id or DEFAULT_CLUSTER_ID
    deployment = Deployment(data_directory, stored.config, secrets, stored.node_name, cluster_id=cluster_id)
    quorum = await fetch_current_quorum(deployment)
    async with deployment.create_internal_pool() as pool:
        nodes = await pool.call_nodes(quorum.members, "supervisor", ExchangeQuorum(quorum), CALL_TIMEOUT_SECONDS)
        if len(nodes) < compute_majority_size(len(quorum.members)):
            absent_names = [node.name for node in quorum.members if node not in nodes]
            raise UnavailableError(f"a majority of the members must run, and {absent_names} do not answer")
        await declare_disks_current(pool, list(nodes), report_wait)
        return [node.name for node in nodes]


async def declare_disks_current(pool: RpcPool, nodes: list[NodeConfig], report_wait: Callable[[float], None]) -> None:
    """Return once the declaration is in effect on all of `nodes`."""
    has_reported = False
    while True:
        delays = {}
        for node in nodes:
            delay = await pool.call(node.host, node.get_port("supervisor"), DeclareDiskCurrent(), CALL_TIMEOUT_SECONDS)
            if delay is not None:
                delays[node] = delay
        if not (nodes := list(delays)):
            return
        if not has_reported:
            report_wait(max(delays.values()))
            has_reported = True
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
