"""Decoding each change as it arrives gives a standby the same state as decoding all of them at the end."""

import random

import msgspec
import pytest

from expunge.config import Config, EnsembleConfig
from expunge.control.loading import StateLoader, load_state
from expunge.control.state.entities import ErasureRecord, encode_shard_indexes, get_erasure_key, get_result_key
from expunge.control.state.write_batch import Changes
from expunge.formats import ErasureStatus, ShardResult
from expunge.storage.metadata import commit_log
from expunge.storage.metadata.commit_log import CommitLog, Position, read_position
from tests.storage.metadata.test_commit_log import FaultyStore, take_over

CONFIG = Config(EnsembleConfig(shard_count=4))


def create_erasure_values(sequence, matched_records):
    status, shard_index = ErasureStatus(f"e{sequence}", sequence, 1, received_at=0), sequence % 4
    result = ShardResult(status.id, shard_index, matched_records, b"", 0)
    return {
        get_erasure_key(status.id): msgspec.msgpack.encode(ErasureRecord(status, encode_shard_indexes([shard_index]))),
        get_result_key(result): msgspec.msgpack.encode(result),
    }


def describe_state(state):
    erasures = {
        key: (item.record, item.results, item.untrained_count) for key, item in state.erasures.unfinished.items()
    }
    return erasures, [[item.sequence for item in shard.untrained] for shard in state.shards], state.other_values


@pytest.mark.parametrize("read_probability", [1, 0.3, 0.02])
async def test_incremental_decoding_matches_a_full_one_across_compactions(read_probability, monkeypatch):
    monkeypatch.setattr(commit_log, "MIN_LOG_BYTES", 0)
    monkeypatch.setattr(commit_log, "MIN_COMPACTION_STEP_BYTES", 1)
    generator, store = random.Random(0), FaultyStore()
    leader_log, standby_log = await take_over(store, b"leader"), CommitLog(store, Position(None, 0))
    loader, comparison_count = StateLoader(CONFIG, b""), 0
    for index in range(600):
        values = create_erasure_values(generator.randint(1, 20), index) | {f"other/{index % 7}": b"%d" % index}
        await leader_log.commit(Changes(values if generator.random() < 0.6 else dict.fromkeys(values), {}))
        if generator.random() < read_probability:
            standby_log.position = await read_position(store)
            for changes in await standby_log.read_state():
                loader.apply_changes(changes)
            expected = load_state(CONFIG, leader_log.state, 0, 0, b"")
            assert describe_state(loader.create_state(0, 0)) == describe_state(expected)
            comparison_count += 1
    assert comparison_count > 5
