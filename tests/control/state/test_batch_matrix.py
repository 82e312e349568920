"""The matrix agrees with one list of batches for each shard."""

import random

import numpy as np
import pytest

from expunge.catalog import create_default_catalog
from expunge.config import Config, EnsembleConfig
from expunge.control.state.batch_matrix import MIN_FREE_COLUMN_COUNT, BatchMatrix
from expunge.control.state.entities import BatchRecord, UncompactedBatch
from expunge.control.state.shard_table import ShardTable
from expunge.formats import Batch

SHARD_COUNT = 6
MANY_BATCH_COUNT = 5


@pytest.mark.parametrize("seed", range(3))
def test_random_batches_and_compactions(seed):
    generator = random.Random(seed)
    shards = ShardTable(create_default_catalog(Config(EnsembleConfig(shard_count=SHARD_COUNT)).get_specification()), [])
    matrix, expected = BatchMatrix(shards, MANY_BATCH_COUNT), {shard: [] for shard in shards}
    for number in range(1, 6 * MIN_FREE_COLUMN_COUNT):
        batch = UncompactedBatch(BatchRecord(Batch(number, None), 0, b"", False), 0)
        indexes = sorted(generator.sample(range(SHARD_COUNT), generator.randint(1, SHARD_COUNT)))
        for index in indexes:
            expected[shards[index]].append(batch)
        changed_shards = [shards[index] for index in indexes if len(expected[shards[index]]) in (1, MANY_BATCH_COUNT)]
        assert matrix.add_batch(batch, {0: np.array(indexes)}) == changed_shards

        # Shard 0 lags, so the columns in use are not consecutive.
        shard, last_number = (
            shards[generator.randrange(number % 100 != 0, SHARD_COUNT)],
            number - generator.randrange(4),
        )
        removed = [item for item in expected[shard] if item.record.batch.number <= last_number]
        del expected[shard][: len(removed)]
        released = [item for item in removed if not any(item in batches for batches in expected.values())]
        assert matrix.remove_batches(shard, last_number) == released
        for shard, batches in expected.items():
            assert matrix.list_batches(shard) == batches
            assert matrix.list_stored_batches(shard) == [item.record.batch for item in batches]
            assert shard.first_batch is next(iter(batches), None)
            assert shard.has_many_batches == (len(batches) >= MANY_BATCH_COUNT)
            assert [
                item for item in removed + batches if shard in item.first_shards and item is not shard.first_batch
            ] == []
