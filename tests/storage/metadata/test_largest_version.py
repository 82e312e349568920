"""A version that changes every voter of the largest catalog fits into one transaction."""

import random
import sys

import pytest
from msgspec import msgpack

from expunge import formats
from expunge.catalog import MAX_ENSEMBLE_COUNT, MAX_SHARD_COUNT, Catalog, EnsembleDefinition
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.control.ensembles import IDS_PER_EPOCH
from expunge.control.state.entities import Shard, ShardRecord
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import Changes, WriteBatch
from expunge.control.versions.tracker import VersionTracker
from expunge.storage.metadata.commit_log import LOG_START_KEY, MAX_PART_BYTES, TRANSACTION_OVERHEAD_BYTES
from expunge.storage.metadata.interface import MAX_TRANSACTION_BYTES, check_write_limits
from tests.storage.metadata.test_commit_log import FaultyStore, take_over


class LimitedStore(FaultyStore):
    async def compare_and_write(self, expected, writes, deleted_ranges=()):
        check_write_limits(expected, writes, deleted_ranges)
        return await super().compare_and_write(expected, writes, deleted_ranges)


def create_voting_shard(index, generator):
    attempt_id = (1000 << formats.EPOCH_SHIFT) + generator.getrandbits(32)
    key = formats.create_object_key(formats.get_shard_group(index), attempt_id, "model")
    reference = formats.ObjectReference(key, generator.getrandbits(24), generator.randbytes(32))
    model = formats.ModelReference(reference, b"", 0, 0, 1, generator.getrandbits(64))
    return Shard(ShardRecord(index, model=model))


# A restore can add a deleted ensemble to a full catalog.
@pytest.mark.parametrize("ensemble_count", range(1, MAX_ENSEMBLE_COUNT + 2))
@pytest.mark.parametrize("epoch", [0, 1000])
async def test_all_voter_pages_are_committed_beside_a_large_entry(ensemble_count, epoch):
    specification, generator = TrainingSpecification(EnsembleConfig(shard_count=MAX_SHARD_COUNT)), random.Random(0)
    # An id counts the seconds until the ensemble's creation.
    ids = [epoch * IDS_PER_EPOCH + 10**8 + generator.getrandbits(24) for _ in range(ensemble_count)]
    ensembles = tuple(EnsembleDefinition(item, f"e{item}", specification) for item in sorted(ids))
    shards = [create_voting_shard(index, generator) for ensemble in ensembles for index in ensemble.shard_indexes]
    write_batch, store = WriteBatch(), LimitedStore()
    versions = VersionTracker(write_batch, {}, ShardTable(Catalog(1, max(ids), min(ids), ensembles), shards))
    write_batch.save("large", generator.randbytes(MAX_PART_BYTES - 8192))
    changes = write_batch.take_changes()
    await (await take_over(store, b"first")).commit(changes)
    assert (await take_over(store, b"second")).state == changes.state
    for index, page in versions.create_snapshot().pages.items():
        assert formats.decode_voter_page(store.values[formats.get_voter_page_key(index)]) == page


async def test_entry_beside_a_nearly_full_transaction_has_few_parts():
    store, generator = LimitedStore(), random.Random(0)
    serving = {"serving/large": bytes(MAX_TRANSACTION_BYTES - TRANSACTION_OVERHEAD_BYTES - 100)}
    changes = Changes({"large": generator.randbytes(MAX_PART_BYTES)}, serving)
    await (await take_over(store, b"first")).commit(changes)
    assert (await take_over(store, b"second")).state == changes.state
    assert sum(key.startswith(LOG_START_KEY) for key in store.values) < 8


async def test_three_largest_ensembles_are_committed_by_a_python_without_lzma(monkeypatch):
    monkeypatch.setitem(sys.modules, "lzma", None)
    await test_all_voter_pages_are_committed_beside_a_large_entry(3, 0)


def test_compressed_page_is_compatible_with_the_lzma_module():
    """Releases through 0.8.0 write and read a page with that module."""
    lzma, generator = pytest.importorskip("lzma"), random.Random(0)
    models = [create_voting_shard(index, generator).record.model for index in range(320)]
    page = formats.VoterPage({index: model.reference for index, model in enumerate(models)})
    data = msgpack.encode(page)
    assert formats.decode_voter_page(msgpack.encode(lzma.compress(data, preset=0))) == page
    assert lzma.decompress(msgpack.decode(formats.encode_voter_page(page), type=bytes)) == data
