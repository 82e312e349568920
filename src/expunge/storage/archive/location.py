"""Where a cluster runs, as its claims record it."""

import socket
from collections.abc import Iterable
from pathlib import Path

from expunge.config import NodeConfig, ProcessSettings
from expunge.identity.claims import Location
from expunge.storage.quorum_view import open_quorum_view


def read_location(settings: ProcessSettings) -> Location:
    """Return the location of the cluster of `settings`, with the newest quorum that this node knows."""
    if settings.is_local_cluster:
        return create_directory_location(Path(settings.node_directory).parent)
    quorum = open_quorum_view(settings).get_quorum()
    other_nodes = set(settings.config.cluster.nodes) - set(quorum.members)
    return Location(_list_addresses(quorum.members), quorum.generation, _list_addresses(other_nodes))


def create_directory_location(data_directory: Path) -> Location:
    """Return the location of a cluster of `expunge up`."""
    return Location((f"{socket.gethostname()}:{data_directory.resolve()}",))


def _list_addresses(nodes: Iterable[NodeConfig]) -> tuple[str, ...]:
    return tuple(sorted(f"{node.host.lower()}:{node.base_port}" for node in nodes))
