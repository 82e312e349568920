"""`expunge adopt-prefix`."""

import asyncio
import functools
from pathlib import Path

from expunge.cli.connection import DEFAULT_DATA_DIRECTORY
from expunge.cli.output import print_result
from expunge.cluster.archive_location import adopt_archive, get_default_archive_directory
from expunge.cluster.deployment import (
    Deployment,
    load_cluster_config,
    read_stored_cluster,
    resolve_local_deployment,
    resolve_node_deployment,
)
from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.owner import Owner


def run_adopt_prefix(
    name: str,
    /,
    *,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    config: Path | None = None,
    skip_archive_check: bool = False,
    json: bool = False,
) -> None:
    """Transfer a prefix of the S3 bucket to a cluster that has moved to other hosts or to another directory.

    At its next start, this cluster deletes every object under the prefix that it does not reference. The previous
    owner can no longer write. Its ledger archive is transferred too.

    Parameters
    ----------
    name
        The prefix, as the error of `expunge up` or `expunge node` names it.
    data_directory
        The directory of `expunge up`, or of this machine's `expunge node`.
    config
        The cluster's TOML file. A multi-machine cluster needs it.
    skip_archive_check
        Continue although the previous owner's ledger archive is lost. Users whose erasure only it has return.
    json
        Print the result as JSON.
    """
    stored = read_stored_cluster(data_directory)
    if config and (nodes := load_cluster_config(config).cluster.nodes):
        node_name = stored.node_name if stored and stored.node_name else nodes[0].name
        deployment = resolve_node_deployment(data_directory, config, node_name, is_moved=True)
    elif stored:
        deployment = resolve_local_deployment(data_directory, config)
    else:
        raise InvalidInputError(f"{data_directory} holds no cluster: pass --data-directory or --config")
    deployment.create_bucket_binder().adopt_prefix(
        name, functools.partial(_adopt_archive, deployment, skip_archive_check)
    )
    print_result({"prefix": name}, f"This cluster now owns the bucket prefix {name}. Start it as usual.", json)


def _adopt_archive(deployment: Deployment, skips_archive_check: bool, prefix_owner: Owner) -> bool:
    # `Deployment.list_processes` would bind a prefix.
    node = deployment.config.cluster.nodes[0]
    is_local_cluster = deployment.node_name is None
    default_archive = str(get_default_archive_directory(deployment.data_directory)) if is_local_cluster else None
    settings = ProcessSettings(
        role="store",
        node=node,
        node_directory=str(deployment.data_directory / node.name),
        config=deployment.config,
        secrets=deployment.secrets,
        quorum=deployment.read_quorum(),
        is_local_cluster=is_local_cluster,
        default_ledger_archive=default_archive,
    )
    try:
        return asyncio.run(adopt_archive(settings, prefix_owner)) or skips_archive_check
    except UnavailableError:
        return skips_archive_check
