"""Which shards have yet to compact which batches.

A batch of live records has records of hundreds of shards, and a shard's job compacts hundreds of batches. So the pairs
are the elements of boolean matrices, and no bytecode runs for each.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from expunge.catalog import get_ensemble_id, get_local_index
from expunge.control.state.entities import Shard, UncompactedBatch
from expunge.control.state.shard_table import ShardTable
from expunge.formats import Batch

MIN_FREE_COLUMN_COUNT = 64
_NO_COLUMNS = np.zeros(0, np.intp)


class BatchMatrix:
    """It keeps `Shard.first_batch` and `Shard.has_many_batches` current."""

    def __init__(self, shards: ShardTable, many_batch_count: int) -> None:
        self._shards = shards
        self._many_batch_count = many_batch_count
        # By ensemble id: a row for each shard and a column for each batch, and the number of true values in each row.
        self._matrices: dict[int, NDArray[np.bool_]] = {}
        self._row_counts: dict[int, NDArray[np.int32]] = {}
        # By column, in the order of the batches' numbers. The column of a released batch stays until all are in use.
        self._batches = np.empty(0, object)
        self._stored_batches = np.empty(0, object)
        self._numbers = np.zeros(0, np.int64)
        self._column_counts = np.zeros(0, np.int32)
        self._used_count = 0

    def add_batch(self, batch: UncompactedBatch, local_indexes: Mapping[int, NDArray[np.intp]]) -> list[Shard]:
        """Return the shards for which `batch` is the first, or which now have many.

        `local_indexes` has the distinct indexes of its shards, by ensemble id.
        """
        if self._used_count == len(self._numbers):
            self._replace_columns()
        column, self._used_count = self._used_count, self._used_count + 1
        self._batches[column], self._stored_batches[column] = batch, batch.record.batch
        self._numbers[column] = batch.record.batch.number
        changed_shards = []
        for ensemble_id, indexes in local_indexes.items():
            shards = self._shards.by_ensemble[ensemble_id]
            if ensemble_id not in self._matrices:
                self._matrices[ensemble_id] = np.zeros((len(shards), len(self._numbers)), np.bool_)
                self._row_counts[ensemble_id] = np.zeros(len(shards), np.int32)
            self._matrices[ensemble_id][indexes, column] = True
            self._column_counts[column] += len(indexes)
            counts = self._row_counts[ensemble_id][indexes] = self._row_counts[ensemble_id][indexes] + 1
            for index in indexes[(counts == 1) | (counts == self._many_batch_count)].tolist():
                self._set_first_batch(shards[index], shards[index].first_batch or batch)
                shards[index].has_many_batches = self._row_counts[ensemble_id][index] >= self._many_batch_count
                changed_shards.append(shards[index])
        return changed_shards

    def list_batches(self, shard: Shard) -> list[UncompactedBatch]:
        return list(self._batches[self._find_columns(shard)].tolist())

    def list_stored_batches(self, shard: Shard) -> list[Batch]:
        return list(self._stored_batches[self._find_columns(shard)].tolist())

    def remove_batches(self, shard: Shard, last_number: int) -> list[UncompactedBatch]:
        """Remove the batches through `last_number` from `shard`, and return those that no shard has any more."""
        if shard.first_batch is None or shard.first_batch.record.batch.number > last_number:
            return []
        ensemble_id, index = get_ensemble_id(shard.record.index), get_local_index(shard.record.index)
        columns = self._find_columns(shard)
        removed_count = int(self._numbers[columns].searchsorted(last_number, "right"))
        removed, kept_count = columns[:removed_count], len(columns) - removed_count
        self._matrices[ensemble_id][index, : removed[-1] + 1] = False
        self._row_counts[ensemble_id][index] = kept_count
        self._set_first_batch(shard, self._batches[columns[removed_count]] if kept_count else None)
        shard.has_many_batches = kept_count >= self._many_batch_count
        counts = self._column_counts[removed] = self._column_counts[removed] - 1
        return [] if counts.all() else list(self._batches[removed[counts == 0]].tolist())

    def _find_columns(self, shard: Shard) -> NDArray[np.intp]:
        if shard.first_batch is None:
            return _NO_COLUMNS
        index = shard.record.index
        row: NDArray[np.bool_] = self._matrices[get_ensemble_id(index)][get_local_index(index)]
        return row.nonzero()[0]

    def _set_first_batch(self, shard: Shard, batch: UncompactedBatch | None) -> None:
        if shard.first_batch is not None:
            del shard.first_batch.first_shards[shard]
        shard.first_batch = batch
        if batch is not None:
            batch.first_shards[shard] = None

    def _replace_columns(self) -> None:
        """Drop the columns of the released batches and the matrices of the deleted ensembles, and add free columns."""
        kept = self._column_counts.nonzero()[0]
        self._used_count, column_count = len(kept), len(kept) + len(kept) // 2 + MIN_FREE_COLUMN_COUNT

        def copy_columns(old: NDArray[Any]) -> NDArray[Any]:
            new = np.zeros((*old.shape[:-1], column_count), old.dtype)
            new[..., : len(kept)] = old.take(kept, axis=-1)
            return new

        ensemble_ids = self._matrices.keys() & self._shards.by_ensemble.keys()
        self._matrices = {key: copy_columns(self._matrices[key]) for key in ensemble_ids}
        self._row_counts = {key: self._row_counts[key] for key in ensemble_ids}
        self._batches, self._stored_batches = copy_columns(self._batches), copy_columns(self._stored_batches)
        self._numbers, self._column_counts = copy_columns(self._numbers), copy_columns(self._column_counts)
