"""Predictors of one machine share one sealed copy of a voter, and never depend on each other."""

import asyncio
import os
import socket
from contextlib import ExitStack

import numpy as np
import pytest

from expunge.models.weight_memory import create_memory_file, map_memory_file
from expunge.services.predictor import weight_sharing
from expunge.services.predictor.weight_sharing import open_shared_file


async def create_file():
    await asyncio.sleep(0.01)
    return create_memory_file({"weights": np.arange(3.0)})


async def test_concurrent_loads_share_one_sealed_file_that_outlives_its_creator(monkeypatch):
    monkeypatch.setattr(weight_sharing, "RECEIVE_TIMEOUT_SECONDS", 60)
    digest, resources = os.urandom(32), [ExitStack() for _ in range(3)]
    files = await asyncio.gather(*(open_shared_file(digest, create_file, item) for item in resources))
    assert len({os.fstat(file.fileno()).st_ino for file in files}) == 1
    with pytest.raises(PermissionError):
        os.pwrite(files[1].fileno(), b"x", 0)
    weights = map_memory_file(files[2])
    for item in resources:
        item.close()
    assert weights["weights"].tolist() == [0, 1, 2]
    assert all(file.closed for file in files)


async def test_frozen_owner_costs_only_a_private_copy():
    digest = os.urandom(32)
    with socket.socket(socket.AF_UNIX) as frozen_owner, ExitStack() as resources:
        frozen_owner.bind(f"\0expunge-weights/{os.geteuid()}/{digest.hex()}")
        frozen_owner.listen()
        file = await open_shared_file(digest, create_file, resources)
        assert map_memory_file(file)["weights"].tolist() == [0, 1, 2]
        frozen_owner.settimeout(0)
        frozen_owner.accept()[0].close()
