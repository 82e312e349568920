"""The owner of storage outside the nodes' disks, such as a bucket prefix.

A copy of a cluster has the same secrets and the same files as the original, so neither can identify the owner. The
copy differs only in where it runs: on other addresses or, under `expunge up`, in another directory.
"""

import hashlib
import math
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from expunge.config import NodeConfig

# One shared address is no evidence in a larger cluster, since a machine that has left it may run a copy next.
_MIN_SHARED_LOCATION_COUNT = 2


class Owner(Struct, frozen=True):
    # Sorted: "HOST:BASE_PORT" of each node, or the absolute path of the data directory of `expunge up`.
    locations: tuple[str, ...]

    def is_successor_of(self, recorded: "Owner") -> bool:
        """Return whether this is the cluster of `recorded`, perhaps with nodes added, removed or one replaced.

        The caller then records this owner, so that all machines can be replaced one at a time.
        """
        shared_count = len(set(self.locations) & set(recorded.locations))
        return shared_count >= min(_MIN_SHARED_LOCATION_COUNT, max(1, math.ceil(len(recorded.locations) / 2)))

    def compute_id(self) -> str:
        """Return a name for new storage, on which the nodes of a new cluster agree without communicating.

        It changes with the nodes, so existing storage is found by `is_successor_of` on its recorded owner.
        """
        return hashlib.sha256("\n".join(self.locations).encode(errors="surrogateescape")).hexdigest()[:16]


def create_directory_owner(data_directory: Path) -> Owner:
    """Return the owner of a cluster of `expunge up`."""
    return Owner((str(data_directory.resolve()),))


def create_hosts_owner(nodes: Iterable[NodeConfig]) -> Owner:
    """Return the owner of a cluster of `expunge node`."""
    return Owner(tuple(sorted(f"{node.host.lower()}:{node.base_port}" for node in nodes)))
