"""The owner of storage outside the nodes' disks: a ledger archive or a bucket prefix.

A cluster's disks name its storage: the archive by its random marker, and the prefix by its name. A copy of the cluster
has the same files and secrets, so the storage also records where its owner runs, and ownership needs both. The leader
updates that record after each change of the quorum. A machine that has left the quorum is therefore no evidence.
"""

import hashlib
import socket
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, ProcessSettings, Quorum
from expunge.storage.quorum_view import open_quorum_view


class Owner(Struct, frozen=True, omit_defaults=True):
    # Sorted: "HOST:BASE_PORT" of each member of the quorum, or the path of the data directory of `expunge up`.
    locations: tuple[str, ...]
    # That of the quorum. With 0, `locations` came from one node's configuration, as it always did before release 0.4.0.
    generation: int = 0
    # Under `expunge up`, the machine that has the data directory.
    host_name: str = ""
    # Of an archive from before release 0.4.0: the last `locations` with generation 0.
    legacy_locations: tuple[str, ...] = ()
    # Of a bucket prefix: random, and replaced by each `expunge adopt-prefix`.
    adoption_id: str = ""

    def get_legacy_locations(self) -> tuple[str, ...]:
        return self.legacy_locations if self.generation else self.locations

    def compute_id(self) -> str:
        """Return a name for new storage, on which the nodes of a new cluster agree without communicating."""
        return hashlib.sha256("\n".join(self.locations).encode(errors="surrogateescape")).hexdigest()[:16]


class ClusterLocation(NamedTuple):
    """Where a cluster runs."""

    # The record for the storage that it owns.
    owner: Owner
    # The addresses in `[cluster] nodes`. Empty disks do not know which of them were the quorum's members.
    configured_locations: tuple[str, ...] = ()

    def compute_overlap(self, recorded: Owner) -> float:
        """Return the fraction of `recorded.locations` at which this cluster runs."""
        locations = {*self.owner.locations, *self.configured_locations}
        return len(locations.intersection(recorded.locations)) / len(recorded.locations)

    def has_majority_of(self, recorded: Owner) -> bool:
        """Return whether this cluster has so many of the addresses of `recorded` that no other can have its quorum."""
        return 2 * self.compute_overlap(recorded) > 1


def read_cluster_location(settings: ProcessSettings) -> ClusterLocation:
    """Return where the cluster runs, with the newest quorum that this node knows."""
    if settings.is_local_cluster:
        return create_directory_location(Path(settings.node_directory).parent)
    quorum = open_quorum_view(settings).get_quorum()
    quorum = replace(quorum, generation=max(quorum.generation, FIRST_QUORUM_GENERATION))
    return create_hosts_location(quorum, settings.config.cluster.nodes)


def create_directory_location(data_directory: Path) -> ClusterLocation:
    """Return the location of a cluster of `expunge up`."""
    return ClusterLocation(Owner((str(data_directory.resolve()),), FIRST_QUORUM_GENERATION, socket.gethostname()))


def create_hosts_location(quorum: Quorum, configured_nodes: Iterable[NodeConfig]) -> ClusterLocation:
    """Return the location of a cluster of `expunge node`."""
    return ClusterLocation(Owner(list_addresses(quorum.members), quorum.generation), list_addresses(configured_nodes))


def list_addresses(nodes: Iterable[NodeConfig]) -> tuple[str, ...]:
    return tuple(sorted(f"{node.host.lower()}:{node.base_port}" for node in nodes))
