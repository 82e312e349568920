"""No predictor gets a version that differs from the committed one, whatever one replica of its keys holds."""

import contextlib
import random

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch
from expunge.control.versions.tracker import VersionTracker
from expunge.errors import UnavailableError
from expunge.services.predictor.page_reader import read_version_pages
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.storage.metadata.test_corrupt_commit_log import iterate_corrupt_copies
from tests.storage.metadata.test_largest_version import create_voting_shard


async def test_each_flipped_bit_and_missing_key_is_refused_or_harmless():
    ensemble = EnsembleDefinition(1, "default", TrainingSpecification(EnsembleConfig(shard_count=2)))
    shards = [create_voting_shard(index, random.Random(index)) for index in ensemble.shard_indexes]
    table, write_batch, store = ShardTable(Catalog(1, 1, 1, (ensemble,)), shards), WriteBatch(), FaultyStore()
    VersionTracker(write_batch, {}, table, threshold=0.5)
    changes = write_batch.take_changes()
    # The next leader's version changes no page.
    versions = VersionTracker(write_batch, changes.state, table, threshold=0.25)
    versions.finish_iteration()
    store.values = changes.serving | write_batch.take_changes().serving
    expected = (versions.header, versions.create_snapshot().pages)
    assert await read_version_pages(store, [0]) == expected
    for values in iterate_corrupt_copies(dict(store.values)):
        store.values = values
        with contextlib.suppress(UnavailableError):
            assert await read_version_pages(store, [0]) == expected
