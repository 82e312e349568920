"""A single erasure overtakes the lists at its gateway."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from expunge.catalog import create_default_catalog
from expunge.formats import TOMBSTONE_BYTES, ErasureStatus
from expunge.services.gateway.erasure_requests import ErasureTargets
from expunge.services.gateway.erasures import ErasureService
from expunge.services.gateway.grouping import GroupQueue
from tests.support.system import SPECIFICATION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/single-erasure-waits-for-short-lists.md")
async def test_single_erasure_does_not_reach_the_leader_as_part_of_a_list():
    async def call_leader(create_request, timeout_seconds):
        erasures = create_request().erasures
        id_counts.append([len(erasure.tombstones) // TOMBSTONE_BYTES for erasure in erasures])
        return [ErasureStatus(erasure.id, 1, 1, 0) for erasure in erasures]

    def erase_users(user_count):
        targets = ErasureTargets([f"u{index}" for index in range(user_count)], [None] * user_count, time.monotonic())
        return service.erase_targets(targets, timeout_seconds=0)

    leader, catalog = SimpleNamespace(call_with_factory=call_leader), create_default_catalog(SPECIFICATION)
    ensemble, id_counts = SPECIFICATION.ensemble, []
    service = ErasureService(
        SimpleNamespace(leader=leader, tombstone_key=bytes(32), ensemble=ensemble, catalog=catalog, nodes=[])
    )
    async with asyncio.TaskGroup() as group:
        queues = [value for value in vars(service).values() if isinstance(value, GroupQueue)]
        tasks = [group.create_task(queue.process_groups()) for queue in queues]
        await asyncio.gather(erase_users(100), erase_users(1))
        for task in tasks:
            task.cancel()
    assert [1] in id_counts
