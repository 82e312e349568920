"""`expunge finalize-upgrade`."""

from expunge.api import ClusterVersion
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result


def run_finalize_upgrade(*, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Enable the formats of the release that every node and worker runs. The cluster cannot be rolled back afterwards.

    Parameters
    ----------
    json
        Print the cluster version as JSON.
    """
    with open_client(connection) as client:
        cluster_version = client.finalize_upgrade()
    print_result(ClusterVersion(cluster_version), f"The cluster version is {cluster_version}.", json)
