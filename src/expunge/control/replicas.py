"""Replica placement: where the copies of an object belong, in different zones.

A shard's owners are those of the stored placement (`control/nodes/placement.py`), which arrives with the leader's list
of nodes. Rendezvous hashing orders all other nodes, and places every other group.
"""

import functools
import hashlib
import itertools
import struct
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence

from expunge.catalog import MAX_SHARD_COUNT
from expunge.config import NodeConfig
from expunge.formats import BATCH_GROUP, get_shard_group
from expunge.protocol import PlacedNode

REPLICA_COUNT = 3
_CACHED_GROUP_COUNT = 16384

# See `PlacedNode.owned_shards`.
OwnedShards = tuple[tuple[int, bytes], ...]


def rank_nodes(group: str, node_names: Iterable[str]) -> list[str]:
    """Return `node_names` in a pseudo-random order for `group`. Removing a name keeps the order of the others."""
    return sorted(node_names, key=lambda name: hashlib.blake2b(f"{group}\0{name}".encode(), digest_size=8).digest())


class ReplicaLayout:
    """Where the copies of each placement group belong. `zones` is by node name."""

    def __init__(self, zones: Mapping[str, str], owned_shards: Iterable[tuple[str, OwnedShards]] = ()) -> None:
        self.zones = zones
        self._zone_count = len(set(zones.values()))
        self._stored_owners = _decode_owners(owned_shards)
        self._get_ranking = functools.lru_cache(_CACHED_GROUP_COUNT)(self._compute_ranking)

    def rank_nodes(self, group: str, live_names: Container[str] | None = None) -> tuple[str, ...]:
        """Return the nodes, or those of `live_names`, in the order of preference for `group`. Its owners are first.

        An owner that is not live is replaced from an unused zone if there is one, and the other owners stay.
        """
        ranking = self._get_ranking(group)
        return ranking if live_names is None else self._spread_owners([name for name in ranking if name in live_names])

    def select_owners(self, group: str, live_names: Container[str] | None = None) -> tuple[str, ...]:
        owners = self._stored_owners.get(group, ())
        is_complete = len(owners) == min(REPLICA_COUNT, len(self.zones))
        if is_complete and (live_names is None or all(name in live_names for name in owners)):
            return owners  # A ranking costs one hash for each node.
        return self.rank_nodes(group, live_names)[:REPLICA_COUNT]

    def get_write_domain(self, name: str) -> str:
        """A write counts one copy in each domain. With too few zones to survive the loss of one, each node is one."""
        return self.zones[name] if self._zone_count >= REPLICA_COUNT else name

    def _compute_ranking(self, group: str) -> tuple[str, ...]:
        owners = self._stored_owners.get(group, ())
        names = [*owners, *rank_nodes(group, self.zones.keys() - owners)]
        return tuple(names) if len(owners) == REPLICA_COUNT else self._spread_owners(names)

    def _spread_owners(self, names: Sequence[str]) -> tuple[str, ...]:
        """Move the first node of each of the first REPLICA_COUNT zones in `names` to the front."""
        owners_by_zone: dict[str, str] = {}
        for name in itertools.takewhile(lambda _: len(owners_by_zone) < REPLICA_COUNT, names):
            owners_by_zone.setdefault(self.zones[name], name)
        return tuple(dict.fromkeys([*owners_by_zone.values(), *names]))


def _decode_owners(owned_shards: Iterable[tuple[str, OwnedShards]]) -> dict[str, tuple[str, ...]]:
    """Return the owners' names in their order, by the group of each shard."""
    rows: dict[int, list[str]] = defaultdict(lambda: [""] * REPLICA_COUNT)
    for name, ensembles in owned_shards:
        for ensemble_id, data in ensembles:
            for (code,) in struct.iter_unpack("<H", data):
                rows[ensemble_id * MAX_SHARD_COUNT + code // REPLICA_COUNT][code % REPLICA_COUNT] = name
    return {get_shard_group(shard_index): tuple(filter(None, row)) for shard_index, row in rows.items()}


def get_layout(nodes: Iterable[NodeConfig]) -> ReplicaLayout:
    """Equal names, zones and owned shards give the same instance, which has cached its rankings."""
    return _create_layout(
        frozenset(
            (node.name, node.get_zone(), node.owned_shards if isinstance(node, PlacedNode) else ()) for node in nodes
        )
    )


@functools.lru_cache(maxsize=8)
def _create_layout(nodes: frozenset[tuple[str, str, OwnedShards]]) -> ReplicaLayout:
    return ReplicaLayout({name: zone for name, zone, _ in nodes}, ((name, shards) for name, _, shards in nodes))


def get_placement_group(key: str) -> str:
    """Return the placement group of an object. A shard's objects stay together; batches spread."""
    group = key.partition("/")[0]
    return key if group == BATCH_GROUP else group


def compute_quorum_size(node_count: int) -> int:
    """Return the number of copies that confirm a write among `node_count` nodes."""
    return min(node_count, REPLICA_COUNT) // 2 + 1
