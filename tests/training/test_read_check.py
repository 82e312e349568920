"""A copy job without targets verifies every object that holds the shard's records, and writes nothing."""

import pytest

from expunge.errors import ObjectUnavailableError
from expunge.training.jobs import run_job
from tests.support.in_memory_shard import InMemoryShard, create_record


def create_shard():
    shard = InMemoryShard()
    shard.ingest([create_record(f"user-{index}", index % 3) for index in range(30)])
    shard.train()
    shard.sweep()
    shard.ingest([create_record("late", 3)])
    return shard


def run_read_check(shard):
    return run_job(shard.create_context(shard.create_job("copy")))


def test_read_check_writes_nothing():
    shard = create_shard()
    stored_objects = dict(shard.objects.data)
    assert run_read_check(shard).batches == []
    assert shard.objects.data == stored_objects


@pytest.mark.parametrize("kind", ["segment", "batch", "manifest"])
def test_read_check_fails_on_each_damaged_object(kind):
    shard = create_shard()
    objects = {key: data for key, data in shard.objects.data.items() if kind in key}
    assert objects
    for key, data in objects.items():
        shard.objects.data[key] = bytes(len(data))
        with pytest.raises(ObjectUnavailableError, match=key):
            run_read_check(shard)
        shard.objects.data[key] = data
