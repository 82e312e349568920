"""`expunge adopt-prefix`."""

from pathlib import Path

from expunge.cli.connection import DEFAULT_DATA_DIRECTORY
from expunge.cli.output import print_result
from expunge.cluster.deployment import (
    load_cluster_config,
    read_stored_cluster,
    resolve_local_deployment,
    resolve_node_deployment,
)
from expunge.errors import InvalidInputError


def run_adopt_prefix(
    name: str,
    /,
    *,
    data_directory: Path = DEFAULT_DATA_DIRECTORY,
    config: Path | None = None,
    json: bool = False,
) -> None:
    """Transfer a prefix of the S3 bucket to a cluster that has moved to other hosts or to another directory.

    At its next start, this cluster deletes every object under the prefix that it does not reference. The previous
    owner can no longer write.

    Parameters
    ----------
    name
        The prefix, as the error of `expunge up` or `expunge node` names it.
    data_directory
        The directory of `expunge up`, or of this machine's `expunge node`.
    config
        The cluster's TOML file. A multi-machine cluster needs it.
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
    deployment.create_bucket_binder().adopt_prefix(name, lambda _: True)
    print_result({"prefix": name}, f"This cluster now owns the bucket prefix {name}. Start it as usual.", json)
