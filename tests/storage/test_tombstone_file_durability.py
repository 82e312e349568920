"""A large tombstone file takes long to rebuild, so it survives a power loss. A small one costs no fsync."""

import os

import pytest

from expunge.config import EnsembleConfig
from expunge.data.tombstones.runs import create_run
from expunge.storage.disk import durability
from expunge.storage.ledger import tombstone_files
from tests.support.in_memory_shard import create_ledger_entry


@pytest.mark.parametrize("is_large", [False, True])
def test_large_file_is_flushed_with_its_footer(tmp_path, monkeypatch, is_large):
    flushed_sizes = []
    monkeypatch.setattr(durability, "sync_descriptor", lambda item: flushed_sizes.append(os.fstat(item).st_size))
    monkeypatch.setattr(tombstone_files, "MAX_STEP_BYTES", 100 if is_large else 2**20)
    entry = create_ledger_entry(1, {"e": [f"u{index}" for index in range(100)]}, bytes(32), EnsembleConfig())
    tombstone_files._write_run(path := tmp_path / "run", create_run([entry], bytes(32)))
    assert flushed_sizes[-1:] == [path.stat().st_size] * is_large
