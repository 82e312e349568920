"""The third copy of a new object is written after the write has been confirmed."""

import asyncio

import pytest

from expunge.storage.objects.client import ObjectClient
from expunge.storage.objects.protocol import WriteObjects
from tests.services.store.test_replication import commit_segment
from tests.support.waiting import wait_until_async


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/status-copy-in-flight-degrades.md")
async def test_copy_in_flight_is_not_reported_missing(cluster, monkeypatch):
    call, is_delivered, pulled_keys = ObjectClient._call, asyncio.Event(), []

    async def delay_third_copy(self, node, request, *arguments):
        if isinstance(request, WriteObjects) and node == cluster.nodes[2]:
            await is_delivered.wait()
        return await call(self, node, request, *arguments)

    async def delay_pull(self, reference):
        pulled_keys.append(reference.key)
        await is_delivered.wait()

    monkeypatch.setattr(ObjectClient, "_call", delay_third_copy)
    monkeypatch.setattr("expunge.services.store.repairer.Repairer._pull_copy", delay_pull)
    try:
        await commit_segment(cluster)
        await wait_until_async(lambda: pulled_keys)
        await cluster.sweep()
        assert cluster.last_polls["node-2"].missing_copy_count == 0
    finally:
        is_delivered.set()
