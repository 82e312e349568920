"""What a supervisor tells a node that looks for its cluster (`discovery.py`)."""

from collections.abc import Iterable

from expunge.cluster.addresses import format_address, list_seed_nodes
from expunge.cluster.deployment import Deployment, read_stored_cluster
from expunge.config import NodeConfig, Quorum
from expunge.control.nodes.membership import decode_disk_list
from expunge.formats import Message
from expunge.protocol import Request
from expunge.services.store.node_directory import DISK_LIST_FILE_NAME, ViewFile


class PeerReport(Message, frozen=True):
    node: NodeConfig
    # The addresses in its `[cluster] seeds`, or else in its `nodes`.
    seeds: tuple[str, ...]
    quorum: Quorum
    # The cluster's nodes, as far as it knows them.
    nodes: tuple[NodeConfig, ...]
    # False while it looks for the cluster itself.
    is_running: bool


class ExchangePeerReport(Request[PeerReport], frozen=True):
    # None from a command that is no node.
    sender: PeerReport | None


def create_peer_report(deployment: Deployment, quorum: Quorum, is_running: bool) -> PeerReport:
    cluster, node = deployment.config.cluster, deployment.get_own_node()
    seeds = tuple(map(format_address, list_seed_nodes(cluster) or cluster.nodes))
    # The leader keeps this list current on every store. A node that has not joined yet has those of its last start.
    disk_list = ViewFile(str(deployment.data_directory / node.name), DISK_LIST_FILE_NAME).data
    nodes = [record.node for record in decode_disk_list(disk_list)]
    if not nodes and (stored := read_stored_cluster(deployment.data_directory)):
        nodes = list(stored.config.cluster.nodes)
    members = quorum.list_nodes() if quorum.is_bootstrapped() else ()
    return PeerReport(node, seeds, quorum, merge_nodes(node, [*nodes, *members]), is_running)


def merge_nodes(own_node: NodeConfig, nodes: Iterable[NodeConfig]) -> tuple[NodeConfig, ...]:
    """Return `own_node`, and each of `nodes` whose name and address no earlier one has, by name."""
    nodes_by_name: dict[str, NodeConfig] = {}
    addresses = set[str]()
    for node in (own_node, *nodes):
        if node.name not in nodes_by_name and format_address(node) not in addresses:
            nodes_by_name[node.name] = node
            addresses.add(format_address(node))
    return tuple(node for _, node in sorted(nodes_by_name.items()))
