"""A checkpoint is replicated only if that costs less than training its slice again."""

from unittest.mock import Mock

import pytest

from expunge.config import ModelConfig, TrainingSpecification
from expunge.training import jobs
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, create_record


@pytest.mark.parametrize(("index_bits", "is_durable"), [(16, True), (17, False)])
def test_larger_state_needs_a_slower_slice_to_be_replicated(monkeypatch, index_bits, is_durable):
    monkeypatch.setattr(jobs, "time", Mock(monotonic=lambda: 0))
    shard = InMemoryShard(TrainingSpecification(ONE_SHARD.ensemble, ModelConfig("network", {"index_bits": index_bits})))
    shard.ingest([create_record("user", 0)])
    shard.train(min_slice_seconds=0.3)
    assert [entry.is_durable for entry in shard.read_manifest().checkpoints] == [is_durable]
