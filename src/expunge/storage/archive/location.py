"""The local claim of a process: its cluster id, and where its cluster runs."""

import socket
from collections.abc import Iterable
from pathlib import Path

from expunge.config import NodeConfig, ProcessSettings, Quorum
from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS, Claim, Incarnation, Location
from expunge.storage.quorum_view import open_quorum_view


def create_claim(settings: ProcessSettings, incarnation: Incarnation) -> Claim:
    wait_seconds = settings.config.serving.get_max_lease_seconds() + ALLOWED_UNCHECKED_SECONDS
    return Claim(settings.cluster_id, incarnation, read_location(settings), wait_seconds, ALLOWED_UNCHECKED_SECONDS)


def read_location(settings: ProcessSettings) -> Location:
    """Return the location of the cluster of `settings`, with the newest quorum that this node knows."""
    if settings.is_local_cluster:
        return create_directory_location(Path(settings.node_directory).parent)
    return create_quorum_location(open_quorum_view(settings).get_quorum(), settings.config.cluster.nodes)


def create_quorum_location(quorum: Quorum, configured_nodes: Iterable[NodeConfig]) -> Location:
    """Return the location of a cluster of `expunge node`."""
    other_nodes = set(configured_nodes) - set(quorum.members)
    joining_nodes = [quorum.change.node] if quorum.change and quorum.change.action == "add" else []
    joining_nodes += [quorum.successor] if quorum.successor else []
    return Location(
        _list_addresses(quorum.members),
        quorum.generation,
        _list_addresses(other_nodes),
        _list_addresses(set(joining_nodes) - set(quorum.members)),
    )


def create_directory_location(data_directory: Path) -> Location:
    """Return the location of a cluster of `expunge up`."""
    return Location((f"{socket.gethostname()}:{data_directory.resolve()}",))


def describe_other_location(cluster_id: str, location: Location) -> str:
    """Return the message for the verdict ELSEWHERE."""
    return (
        f'the cluster "{cluster_id}" last ran at {location.describe_members()}. If it has stopped there and continues'
        " here, start once with --moved. For a copy, run `expunge restore --copy`. For another cluster with the same"
        " secrets, set another [cluster] id"
    )


def _list_addresses(nodes: Iterable[NodeConfig]) -> tuple[str, ...]:
    return tuple(sorted(f"{node.host.lower()}:{node.base_port}" for node in nodes))
