"""Reads of a node's object files."""

import os
import random

import numpy as np
import pytest

from expunge.storage.objects import files as object_files
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.protocol import ObjectRange


@pytest.mark.skipif(not hasattr(os, "RWF_NOWAIT"), reason="reads from the page cache need Linux")
def test_truncated_file_is_not_completed_by_the_memory_of_an_earlier_read(tmp_path, monkeypatch):
    key, data = "shard-0/1-segment-0", random.Random(0).randbytes(4096)
    (tmp_path / "shard-0").mkdir()
    (tmp_path / key).write_bytes(data[:100])
    # The allocator returns the block that a read of the intact file has just freed.
    monkeypatch.setattr(np, "empty", lambda size, dtype: np.frombuffer(data, dtype).copy())
    assert object_files.read_cached_range(str(tmp_path), ObjectRange(key, 0, len(data), compute_digest(data))) is None
