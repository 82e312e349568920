"""`expunge up`."""

import dataclasses
from pathlib import Path
from typing import Literal

from expunge.cli.foreground import run_in_foreground
from expunge.client.description import DEFAULT_DATA_DIRECTORY
from expunge.cluster.deployment import read_stored_cluster, resolve_local_deployment
from expunge.cluster.files import lock_data_directory
from expunge.errors import InvalidInputError
from expunge.storage.objects.restore_files import describe_pending_restore


def run_up(
    *,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    config: Path | None = None,
    nodes: int | None = None,
    zones: int | None = None,
    metadata: Literal["sqlite", "etcd"] | None = None,
    base_port: int | None = None,
    skip_archive_check: bool = False,
    moved: bool = False,
    json: bool = False,
) -> None:
    """Run a cluster on this machine, in the foreground.

    The same command resumes it. A flag that is left out then keeps its value from the last start.

    Parameters
    ----------
    data_directory
        Holds the cluster's data, logs and secrets.
    config
        A TOML file. Its ensemble and model sections cannot change after the first start.
    nodes
        The number of nodes, 3 at first. A larger number adds nodes to a cluster that has at least 3.
    zones
        The number of zones. Node i is in zone i mod this number. At first, each node is its own zone.
    metadata
        The metadata store, sqlite at first. etcd starts the quorum's members from the `etcd` on PATH.
    base_port
        The first port, 8700 at first. Each node has a block of 50.
    skip_archive_check
        Start although the ledger archive is unreachable or lost. Use it once, and only if no disk was rolled back.
    moved
        The cluster last ran at another path or host name, and continues here. If it still runs there, it is stopped.
    json
        Print the URLs as JSON.
    """
    with lock_data_directory(data_directory):
        if read_stored_cluster(data_directory) is None and (reason := describe_pending_restore(data_directory)):
            raise InvalidInputError(reason)
        deployment = resolve_local_deployment(data_directory, config, nodes, metadata, base_port, zones)
        run_in_foreground(dataclasses.replace(deployment, skips_archive_check=skip_archive_check, is_moved=moved), json)
