"""The shards of all ensembles, by cluster-wide shard index, and the catalog that defines them."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from expunge.catalog import Catalog, Routes, is_plug_in
from expunge.control.state.entities import Shard, ShardRecord, decode_shard_indexes
from expunge.data.tombstones.listed_shards import LISTED_ENSEMBLE_ID

CATALOG_KEY = "catalog"


class ShardTable(Collection[Shard]):
    def __init__(self, catalog: Catalog, stored_shards: Iterable[Shard]) -> None:
        self._shards = {shard.record.index: shard for shard in stored_shards}
        # By ensemble id, the number of shards whose records have yet to be copied into that ensemble.
        self.pending_copy_counts = Counter(key for shard in self for key in shard.record.copy_target_ids)
        self.apply_catalog(catalog)

    def compute_uncounted_sequence(self) -> float:
        """Return the last erasure that the promoted ensemble may not count, because of its build or a reset."""
        return max(self.promoted[0].ready_sequence, *(shard.record.reset_sequence for shard in self.promoted))

    def __len__(self) -> int:
        return len(self._shards)

    def __iter__(self) -> Iterator[Shard]:
        return iter(self._shards.values())

    def __contains__(self, shard: object) -> bool:
        return isinstance(shard, Shard) and shard.record.index in self._shards

    def __getitem__(self, shard_index: int) -> Shard:
        return self._shards[shard_index]

    def find_shard(self, shard_index: int) -> Shard | None:
        return self._shards.get(shard_index)

    def apply_catalog(self, catalog: Catalog) -> None:
        """Add the empty shards of new ensembles, and remove the shards of deleted ones."""
        self.catalog = catalog
        self.ensembles = {ensemble.id: ensemble for ensemble in catalog.ensembles}
        self.plug_in_ensembles = [ensemble for ensemble in catalog.ensembles if is_plug_in(ensemble.specification)]
        self.by_ensemble: dict[int, list[Shard]] = {}
        for ensemble in catalog.ensembles:
            shards = [self._shards.get(index) or Shard(ShardRecord(index)) for index in ensemble.shard_indexes]
            self.by_ensemble[ensemble.id] = shards
            for shard in shards:
                shard.is_promoted = ensemble.id == catalog.promoted_id
                shard.ready_sequence = math.inf if ensemble.ready_sequence is None else ensemble.ready_sequence
        self._shards = {shard.record.index: shard for shards in self.by_ensemble.values() for shard in shards}
        self.promoted = self.by_ensemble[catalog.promoted_id]

    def select_shards(self, listed_indexes: bytes, routes: Routes, erasure_sequence: int) -> list[Shard]:
        """Return the shards that an erasure names, in the ensembles that still exist.

        If it has no route for an ensemble that may hold its records, it covers all shards of that ensemble.
        """
        selected: list[Shard] = []
        for ensemble in self.catalog.ensembles:
            shards = self.by_ensemble[ensemble.id]
            indexes = listed_indexes if ensemble.id == LISTED_ENSEMBLE_ID else routes.get(ensemble.id)
            if indexes is not None:
                selected += [shards[index] for index in decode_shard_indexes(indexes)]
            elif erasure_sequence > ensemble.created_sequence:
                selected += shards
        return selected
