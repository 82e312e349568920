"""`expunge node`."""

import asyncio
import dataclasses
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from expunge.cli.foreground import run_in_foreground
from expunge.cli.output import print_result
from expunge.client.description import DEFAULT_DATA_DIRECTORY
from expunge.cluster.deployment import ALL_ROLES, resolve_node_deployment
from expunge.cluster.files import lock_data_directory
from expunge.cluster.kernel_cache import select_kernel_cache
from expunge.cluster.upgrade import check_peer_protocols, compile_deployment_kernels
from expunge.config import Role


def run_node(
    *,
    config: Path,
    name: str,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    roles: Annotated[tuple[Role, ...], Parameter(consume_multiple=True)] = ALL_ROLES,
    restore: bool = False,
    trust_disk: bool = False,
    skip_archive_check: bool = False,
    moved: bool = False,
    compile_only: bool = False,
    json: bool = False,
) -> None:
    """Run one machine's processes of a multi-machine cluster, in the foreground.

    Parameters
    ----------
    config
        The cluster's TOML file, whose cluster section lists the nodes and names the secrets and the certificates.
    name
        This machine's name among the nodes.
    data_directory
        Holds this node's data and logs.
    roles
        The roles to run, separated by spaces; store is required. Only the quorum's members run controller and etcd.
    restore
        Run only the store and etcd, for `expunge restore --config`. Restart without this flag afterwards.
    trust_disk
        Start although too few members of the quorum answer. Use it once, and only if this disk was not rolled back.
    skip_archive_check
        Start although the ledger archive is unreachable or lost. Use it once, and only if no disk was rolled back.
    moved
        The cluster last ran at other addresses, and continues at those in the file. Use it once, never on a copy.
    compile_only
        Compile this build's kernels and exit. Before an upgrade, run it beside the old node to shorten the stop.
    json
        Print the URLs as JSON.
    """
    if compile_only:
        select_kernel_cache(data_directory)
        compile_deployment_kernels(resolve_node_deployment(data_directory, config, name, roles, moved))
        print_result({"is_compiled": True}, "The kernels are compiled.", json)
        return
    with lock_data_directory(data_directory):
        deployment = resolve_node_deployment(data_directory, config, name, roles, moved)
        asyncio.run(check_peer_protocols(deployment))
        deployment = dataclasses.replace(deployment, trusts_disk=trust_disk, skips_archive_check=skip_archive_check)
        if restore:
            deployment = dataclasses.replace(deployment, roles=("store", "etcd"), is_restoring=True)
        run_in_foreground(deployment, json)
