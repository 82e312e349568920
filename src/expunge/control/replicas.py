"""Replica placement: rendezvous hashing, with the owners of each object in different zones.

Without zones, each node is its own, and a change of membership moves only the copies of the node that changed. Once
every node has a zone, the shards are also balanced exactly, which moves more copies (journal/decisions/zones.md).
"""

import functools
import hashlib
import itertools
import threading
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence

from expunge.catalog import get_local_index
from expunge.config import NodeConfig
from expunge.formats import BATCH_GROUP, get_shard_group, parse_shard_group

REPLICA_COUNT = 3
_CACHED_GROUP_COUNT = 16384


def rank_nodes(group: str, node_names: Iterable[str]) -> list[str]:
    """Return `node_names` in a pseudo-random order for `group`. Removing a name keeps the order of the others."""
    return sorted(node_names, key=lambda name: hashlib.blake2b(f"{group}\0{name}".encode(), digest_size=8).digest())


class ReplicaLayout:
    """Where the copies of each placement group belong. It is a function of the nodes' names and zones alone."""

    def __init__(self, zones: Mapping[str, str], is_balanced: bool) -> None:
        # By node name.
        self.zones = zones
        self._is_balanced = is_balanced
        self._zone_count = len(set(zones.values()))
        self._get_ranking = functools.lru_cache(_CACHED_GROUP_COUNT)(self._compute_ranking)
        # By an ensemble's first shard index: the rankings of its first shards, and how many of them each node owns.
        self._shard_rankings: dict[int, list[tuple[str, ...]]] = defaultdict(list)
        self._shard_counts: dict[int, Counter[str]] = defaultdict(Counter)
        # The same for the first owner, which sums the shard's model. The largest zone would otherwise have them all.
        self._first_owner_counts: dict[int, Counter[str]] = defaultdict(Counter)
        self._shard_lock = threading.Lock()

    def rank_nodes(self, group: str, live_names: Container[str] | None = None) -> tuple[str, ...]:
        """Return the nodes, or those of `live_names`, in the order of preference for `group`. Its owners are first.

        An owner that is not live is replaced from an unused zone if there is one, and the other owners stay.
        """
        ranking = self._get_ranking(group)
        return ranking if live_names is None else self._spread_owners([name for name in ranking if name in live_names])

    def select_owners(self, group: str, live_names: Container[str] | None = None) -> tuple[str, ...]:
        return self.rank_nodes(group, live_names)[:REPLICA_COUNT]

    def get_write_domain(self, name: str) -> str:
        """A write counts one copy in each domain. With too few zones to survive the loss of one, each node is one."""
        return self.zones[name] if self._zone_count >= REPLICA_COUNT else name

    def _compute_ranking(self, group: str) -> tuple[str, ...]:
        shard_index = parse_shard_group(group)
        if shard_index is None or not self._is_balanced:
            return self._spread_owners(rank_nodes(group, self.zones))
        # Each shard goes to the nodes that own the fewest earlier ones, so every shard count is balanced.
        first_index = shard_index - get_local_index(shard_index)
        with self._shard_lock:
            rankings, counts = self._shard_rankings[first_index], self._shard_counts[first_index]
            first_counts = self._first_owner_counts[first_index]
            for index in range(first_index + len(rankings), shard_index + 1):
                names = sorted(rank_nodes(get_shard_group(index), self.zones), key=counts.__getitem__)
                ranking = self._spread_owners(names)
                owners = sorted(ranking[:REPLICA_COUNT], key=first_counts.__getitem__)
                rankings.append((*owners, *ranking[REPLICA_COUNT:]))
                counts.update(owners)
                first_counts[owners[0]] += 1
            return rankings[shard_index - first_index]

    def _spread_owners(self, names: Sequence[str]) -> tuple[str, ...]:
        """Move the first node of each of the first REPLICA_COUNT zones in `names` to the front."""
        owners_by_zone: dict[str, str] = {}
        for name in itertools.takewhile(lambda _: len(owners_by_zone) < REPLICA_COUNT, names):
            owners_by_zone.setdefault(self.zones[name], name)
        return tuple(dict.fromkeys([*owners_by_zone.values(), *names]))


def get_layout(nodes: Iterable[NodeConfig]) -> ReplicaLayout:
    """Equal names and zones give the same instance, which has cached its rankings."""
    return _create_layout(frozenset((node.name, node.get_zone(), node.zone is not None) for node in nodes))


@functools.lru_cache(maxsize=8)
def _create_layout(nodes: frozenset[tuple[str, str, bool]]) -> ReplicaLayout:
    # While a rolling restart gives the nodes their zones, each step would otherwise balance all shards anew.
    return ReplicaLayout({name: zone for name, zone, _ in nodes}, all(has_zone for _, _, has_zone in nodes))


def get_placement_group(key: str) -> str:
    """Return the placement group of an object. A shard's objects stay together; batches spread."""
    group = key.partition("/")[0]
    return key if group == BATCH_GROUP else group


def compute_quorum_size(node_count: int) -> int:
    """Return the number of copies that confirm a write among `node_count` nodes."""
    return min(node_count, REPLICA_COUNT) // 2 + 1
