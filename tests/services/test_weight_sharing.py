"""Predictors of one machine share one sealed copy of a voter, and never depend on each other."""

import asyncio
import os
import socket
from contextlib import ExitStack
from unittest.mock import AsyncMock

import numpy as np
import pytest

from expunge.errors import UnavailableError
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


async def test_only_one_of_concurrent_loads_reads_the_model(monkeypatch):
    monkeypatch.setattr(weight_sharing, "RECEIVE_TIMEOUT_SECONDS", 60)
    digest, counted_create_file = os.urandom(32), AsyncMock(side_effect=create_file)
    with ExitStack() as resources:
        await asyncio.gather(*(open_shared_file(digest, counted_create_file, resources) for _ in range(3)))
    assert counted_create_file.await_count == 1


async def test_loads_share_one_file_after_the_first_has_failed(monkeypatch):
    async def fail_to_create_file():
        await asyncio.sleep(0.01)
        raise UnavailableError("no store has the model")

    monkeypatch.setattr(weight_sharing, "RECEIVE_TIMEOUT_SECONDS", 60)
    digest = os.urandom(32)
    with ExitStack() as resources:
        loads = [open_shared_file(digest, item, resources) for item in (fail_to_create_file, create_file, create_file)]
        error, *files = await asyncio.gather(*loads, return_exceptions=True)
        assert isinstance(error, UnavailableError)
        assert len({os.fstat(file.fileno()).st_ino for file in files}) == 1


async def test_mapped_voter_holds_no_more_descriptors_than_are_reserved():
    with ExitStack() as resources:
        initial_count = len(os.listdir("/proc/self/fd"))
        weights = map_memory_file(await open_shared_file(os.urandom(32), create_file, resources))
        assert len(os.listdir("/proc/self/fd")) - initial_count <= weight_sharing.DESCRIPTORS_PER_SHARED_MODEL
    assert weights["weights"].tolist() == [0, 1, 2]


async def test_frozen_owner_costs_only_a_private_copy():
    digest = os.urandom(32)
    with socket.socket(socket.AF_UNIX) as frozen_owner, ExitStack() as resources:
        frozen_owner.bind(f"\0expunge-weights/{os.geteuid()}/{digest.hex()}")
        frozen_owner.listen()
        file = await open_shared_file(digest, create_file, resources)
        assert map_memory_file(file)["weights"].tolist() == [0, 1, 2]
        frozen_owner.settimeout(0)
        frozen_owner.accept()[0].close()
