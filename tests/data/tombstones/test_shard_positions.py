import numpy as np

from expunge.config import EnsembleConfig
from expunge.data.tombstones import runs
from tests.support.in_memory_shard import create_ledger_entry


def test_positions_of_a_shard_are_found_across_blocks(monkeypatch):
    monkeypatch.setattr(runs, "_SHARD_INDEX_BLOCK_SIZE", 16)
    entry = create_ledger_entry(
        1, {"e": [f"u{index}" for index in range(100)]}, bytes(32), EnsembleConfig(shard_count=3)
    )
    run = runs.create_run([entry], bytes(32))
    shard_indexes = np.frombuffer(entry.erasures[0].shard_indexes, np.uint16)
    for start, end in [(5, 9), (0, 100), (16, 32), (15, 33), (90, 100)]:
        for shard_index in range(4):
            expected = start + np.flatnonzero(shard_indexes[start:end] == shard_index)
            assert run.find_shard_positions(shard_index, start, end).tolist() == expected.tolist()
