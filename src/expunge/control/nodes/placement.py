"""The stored placement: a table of each shard's owners, which a change of the members alters as little as it can.

A copy moves only if its node was removed, if a new zone assignment puts two owners into one zone, or if its node owns
at least two shards more than a node that may take it. Until every node has a zone, only a new node takes copies for the
last reason, because such a cluster starts unbalanced. See journal/decisions/stored-placement.md.

The table is an optimization for readers and writers alike: a reader asks every node before it reports an object lost,
and the repair moves a copy that was written by an outdated table.
"""

import random
from collections.abc import Callable, Iterable, Mapping, Sequence, Set

import msgspec
import numpy as np
from msgspec import Struct

from expunge.catalog import Catalog
from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, ReplicaLayout, rank_nodes
from expunge.control.state.write_batch import WriteBatch
from expunge.formats import get_shard_group
from expunge.protocol import PlacedNode

OWNER_TABLE_PREFIX = "owner-table/"
# Both exceed any count of shards, and the second exceeds any sum of the first.
_SAME_ZONE_PENALTY = 1 << 16
_SAME_NODE_PENALTY = 1 << 24


class OwnerTable(Struct, frozen=True, array_like=True):
    # By node name, in the order to which `owners` refers.
    zones: dict[str, str]
    # The node indexes of each shard's owners, by local index, as little-endian uint16.
    owners: bytes

    def get_rows(self) -> np.ndarray:
        return np.frombuffer(self.owners, "<u2").reshape(-1, min(REPLICA_COUNT, len(self.zones)))


class Placement:
    def __init__(self, write_batch: WriteBatch, stored: Mapping[str, bytes]) -> None:
        self._write_batch = write_batch
        # By ensemble id.
        self._tables = {
            int(key.removeprefix(OWNER_TABLE_PREFIX)): msgspec.msgpack.decode(data, type=OwnerTable)
            for key, data in stored.items()
            if key.startswith(OWNER_TABLE_PREFIX)
        }
        self._has_placed_nodes = False

    def place_nodes(self, nodes: Sequence[NodeConfig], catalog: Catalog) -> list[PlacedNode]:
        """Adapt and save the table of each ensemble of `catalog`, and return `nodes` with their shards."""
        zones = {node.name: node.get_zone() for node in sorted(nodes, key=lambda node: node.name)}
        has_all_zones = all(node.zone is not None for node in nodes)
        old_tables, self._tables = self._tables, {}
        for ensemble in catalog.ensembles if nodes else ():
            table = old_table = old_tables.pop(ensemble.id, None)
            if table is None or len(table.get_rows()) != len(ensemble.shard_indexes):
                editor = _TableEditor(zones, ensemble.shard_indexes)
                # At the first call, the shards may have copies from a release that stored no table.
                table = editor.create_table() if self._has_placed_nodes else editor.derive_table(has_all_zones)
            elif table.zones != zones:
                receiver_names = zones.keys() if has_all_zones else zones.keys() - table.zones.keys()
                table = _TableEditor(zones, ensemble.shard_indexes).adapt_table(table, receiver_names)
            if table is not old_table:
                self._write_batch.save(f"{OWNER_TABLE_PREFIX}{ensemble.id}", table)
            self._tables[ensemble.id] = table
        for ensemble_id in old_tables:
            self._write_batch.save(f"{OWNER_TABLE_PREFIX}{ensemble_id}", None)
        self._has_placed_nodes = True
        owned_shards = {ensemble_id: _split_by_node(table) for ensemble_id, table in self._tables.items()}
        return [
            PlacedNode(
                node.name,
                node.host,
                node.base_port,
                node.zone,
                tuple((ensemble_id, by_name[node.name]) for ensemble_id, by_name in owned_shards.items()),
            )
            for node in nodes
        ]


def place_restored_nodes(
    stored: Mapping[str, bytes], nodes: Iterable[NodeConfig], catalog: Catalog
) -> list[PlacedNode]:
    """Return the placement that a leader of `nodes` makes of the state `stored`, so that it moves no restored copy."""
    return Placement(WriteBatch(), stored).place_nodes(list(nodes), catalog)


def _split_by_node(table: OwnerTable) -> dict[str, bytes]:
    """Return one ensemble's entry of `PlacedNode.owned_shards`, by node name."""
    rows = table.get_rows()
    codes = (np.arange(len(rows))[:, None] * REPLICA_COUNT + np.arange(rows.shape[1])).astype("<u2")
    return {name: codes[rows == index].tobytes() for index, name in enumerate(table.zones)}


class _TableEditor:
    """Makes one table. A node is its index in `zones`, and a row lists the owners of one shard."""

    def __init__(self, zones: dict[str, str], shard_indexes: range) -> None:
        self._zones = zones
        self._shard_indexes = shard_indexes
        self._names, self._node_zones = list(zones), list(zones.values())
        self._indexes = {name: index for index, name in enumerate(zones)}
        self._owner_count = min(REPLICA_COUNT, len(zones))
        self._required_zone_count = min(REPLICA_COUNT, len(set(self._node_zones)))
        self._rows: list[list[int]] = [[] for _ in shard_indexes]
        self._shard_counts = np.zeros(len(zones), np.int64)
        self._random = random.Random(repr((zones, shard_indexes)))

    def create_table(self) -> OwnerTable:
        self._fill_rows(lambda _, nodes: self._random.choice(nodes))
        return self._finish_table()

    def derive_table(self, is_balanced: bool) -> OwnerTable:
        """Return the owners that releases through 0.7.0 computed from the names and zones alone."""
        if is_balanced:
            self._fill_rows(self._select_first_ranked)
        else:
            owner_names = map(ReplicaLayout(self._zones).select_owners, map(get_shard_group, self._shard_indexes))
            self._rows = [[self._indexes[name] for name in names] for names in owner_names]
        return self._finish_table()

    def adapt_table(self, table: OwnerTable, receiver_names: Set[str]) -> OwnerTable:
        """Only `receiver_names` take copies in order to improve the balance."""
        indexes = [self._indexes.get(name) for name in table.zones]
        rows = table.get_rows().tolist()
        self._rows = [[node for old_node in row if (node := indexes[old_node]) is not None] for row in rows]
        self._shard_counts += np.bincount([node for row in self._rows for node in row], minlength=len(self._names))
        if any(self._zones.get(name, zone) != zone for name, zone in table.zones.items()) or (
            len(set(table.zones.values())) < self._required_zone_count
        ):
            self._drop_zone_conflicts()
        # The first node in rank already has the copy if it was the substitute for an owner that had timed out.
        self._fill_rows(self._select_first_ranked)
        self._balance_rows(sorted(map(self._indexes.__getitem__, receiver_names)))
        return self._finish_table()

    def _count_zones(self, nodes: Iterable[int]) -> int:
        return len({self._node_zones[node] for node in nodes})

    def _drop_zone_conflicts(self) -> None:
        for row in self._rows:
            while len(row) - self._count_zones(row) > self._owner_count - self._required_zone_count:
                zones = [self._node_zones[node] for node in row]
                conflicting = [node for node, zone in zip(row, zones, strict=True) if zones.count(zone) > 1]
                row.remove(node := max(conflicting, key=self._shard_counts.__getitem__))
                self._shard_counts[node] -= 1

    def _select_first_ranked(self, shard_index: int, nodes: list[int]) -> int:
        return self._indexes[rank_nodes(get_shard_group(shard_index), map(self._names.__getitem__, nodes))[0]]

    def _fill_rows(self, break_tie: Callable[[int, list[int]], int]) -> None:
        """Give each vacancy to a node with the fewest shards, in an unused zone if there is one."""
        zones = np.array(self._node_zones)
        penalties = (zones[:, None] == zones) * _SAME_ZONE_PENALTY + np.eye(len(zones), dtype=int) * _SAME_NODE_PENALTY
        for shard_index, row in zip(self._shard_indexes, self._rows, strict=True):
            while len(row) < self._owner_count:
                costs = sum(map(penalties.__getitem__, row), self._shard_counts)
                row.append(node := break_tie(shard_index, (costs == costs.min()).nonzero()[0].tolist()))
                self._shard_counts[node] += 1

    def _balance_rows(self, receivers: list[int]) -> None:
        # In random order, so that a new node shares its shards with many others.
        owned_rows: list[list[list[int]]] = [[] for _ in self._names]
        for row in self._random.sample(self._rows, len(self._rows)):
            for node in row:
                owned_rows[node].append(row)
        exhausted_pairs: set[tuple[int, str]] = set()
        while self._move_copy(receivers, owned_rows, exhausted_pairs):
            pass

    def _move_copy(
        self, receivers: list[int], owned_rows: list[list[list[int]]], exhausted_pairs: set[tuple[int, str]]
    ) -> bool:
        """Move one copy from the fullest possible donor to the emptiest possible receiver, or return False.

        `exhausted_pairs` has each donor and zone for which a search has found no shard.
        """
        counts = [len(rows) for rows in owned_rows]
        donors = sorted(range(len(counts)), key=counts.__getitem__, reverse=True)
        for receiver in sorted(receivers, key=counts.__getitem__):
            zone = self._node_zones[receiver]
            for donor in donors:
                if counts[donor] < counts[receiver] + 2:
                    break
                if (donor, zone) in exhausted_pairs:
                    continue
                for index, row in enumerate(owned_rows[donor]):
                    new_row = [receiver if node == donor else node for node in row]
                    if receiver not in row and self._count_zones(new_row) == self._required_zone_count:
                        row[:] = new_row
                        owned_rows[receiver].append(owned_rows[donor].pop(index))
                        return True
                exhausted_pairs.add((donor, zone))
        return False

    def _finish_table(self) -> OwnerTable:
        """Balance the first owners, which sum the models. The order within a row moves no copy."""
        counts = np.bincount([row[0] for row in self._rows], minlength=len(self._names)).tolist()
        has_changed = True
        while has_changed:
            has_changed = False
            for row in self._rows:
                if counts[node := min(row, key=counts.__getitem__)] + 2 <= counts[row[0]]:
                    counts[row[0]] -= 1
                    counts[node] += 1
                    row.remove(node)
                    row.insert(0, node)
                    has_changed = True
        return OwnerTable(self._zones, np.array(self._rows, "<u2").tobytes())
