"""`expunge node`."""

import asyncio
import contextlib
import dataclasses
import signal
import sys
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from expunge.cli.foreground import configure_logging, run_in_foreground
from expunge.cli.output import print_result
from expunge.client.description import DEFAULT_DATA_DIRECTORY
from expunge.cluster.dependencies import retry_until_available
from expunge.cluster.deployment import ALL_ROLES, NodeOptions, resolve_node_deployment
from expunge.cluster.discovery import discover_nodes
from expunge.cluster.files import lock_data_directory
from expunge.cluster.identity import check_directory_identity
from expunge.cluster.kernel_cache import select_kernel_cache
from expunge.cluster.log_forwarding import forward_logs
from expunge.cluster.upgrade import check_peer_protocols, compile_deployment_kernels
from expunge.cluster.validation import check_own_address
from expunge.config import Role


def run_node(
    *,
    config: Path,
    name: Annotated[str, Parameter(env_var="EXPUNGE_NODE_NAME")],
    advertise_address: Annotated[str | None, Parameter(env_var="EXPUNGE_ADVERTISE_ADDRESS")] = None,
    listen_address: Annotated[str | None, Parameter(env_var="EXPUNGE_LISTEN_ADDRESS")] = None,
    zone: Annotated[str | None, Parameter(env_var="EXPUNGE_ZONE")] = None,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    roles: Annotated[tuple[Role, ...], Parameter(consume_multiple=True)] = ALL_ROLES,
    restore: bool = False,
    trust_disk: bool = False,
    skip_archive_check: bool = False,
    moved: bool = False,
    compile_only: bool = False,
    log_to_stdout: bool = False,
    json: bool = False,
) -> None:
    """Run one machine's processes of a multi-machine cluster, in the foreground.

    Parameters
    ----------
    config
        The cluster's TOML file, whose cluster section has the seeds or nodes, the secrets and the certificates.
    name
        This machine's name among the nodes. Or set EXPUNGE_NODE_NAME.
    advertise_address
        With seeds: HOST or HOST:BASE_PORT, at which nodes and clients reach it. Or set EXPUNGE_ADVERTISE_ADDRESS.
    listen_address
        The IP address to listen on, such as 0.0.0.0. The default is the node's host. Or set EXPUNGE_LISTEN_ADDRESS.
    zone
        With seeds: its failure domain. Or set EXPUNGE_ZONE.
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
    log_to_stdout
        Also write every process's log to standard output, as lines of JSON. The URLs are then JSON too.
    json
        Print the URLs as JSON.
    """
    options = NodeOptions(advertise_address, zone, listen_address)
    if compile_only:
        select_kernel_cache(data_directory)
        compile_deployment_kernels(resolve_node_deployment(data_directory, config, name, roles, moved, options))
        print_result({"is_compiled": True}, "The kernels are compiled.", json)
        return
    # The first process of a container ignores a signal without a handler. The supervisor installs its own later.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with lock_data_directory(data_directory), contextlib.ExitStack() as resources:
        deployment = resolve_node_deployment(data_directory, config, name, roles, moved, options)
        deployment = dataclasses.replace(deployment, trusts_disk=trust_disk, skips_archive_check=skip_archive_check)
        if restore:
            deployment = dataclasses.replace(deployment, roles=("store", "etcd"), is_restoring=True)
        if log_to_stdout:
            resources.enter_context(forward_logs(data_directory / name / "logs", name))
        configure_logging()
        check_directory_identity(deployment)
        retry_until_available(lambda: check_own_address(deployment.get_own_node().host, deployment.get_listen_host()))
        deployment = asyncio.run(discover_nodes(deployment))
        asyncio.run(check_peer_protocols(deployment))
        run_in_foreground(deployment, json or log_to_stdout)
