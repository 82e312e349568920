"""The third copy of a new object is written after the write has been confirmed."""

import asyncio
import dataclasses
from unittest.mock import Mock

import pytest

from expunge.config import NodeConfig
from expunge.formats import ObjectReference
from expunge.services.store.copies_in_flight import MAX_FLIGHT_SECONDS, CopiesInFlight
from expunge.services.store.references import GroupReferences, GroupRoots
from expunge.services.store.repairer import Repairer
from expunge.storage.objects.client import ObjectClient
from expunge.storage.objects.protocol import WriteObjects
from tests.services.store.test_replication import commit_segment
from tests.support.store_cluster import FAST_OPTIONS, run_store_cluster
from tests.support.waiting import wait_until_async


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """No stall changes the owners or counts as a lost contact, and the last store has made a repair pass."""
    monkeypatch.setattr("expunge.services.store.references.CONTACT_TIMEOUT_SECONDS", 3600)
    async with run_store_cluster(
        tmp_path, options=dataclasses.replace(FAST_OPTIONS, owner_timeout_seconds=3600)
    ) as cluster:
        await wait_until_async(lambda: len(cluster.last_polls["node-2"].counted_node_names) == 3)
        yield cluster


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
        poll = cluster.last_polls["node-2"]
        assert poll.missing_copy_count == poll.in_flight_copy_count > 0
    finally:
        is_delivered.set()


def test_only_a_new_copy_of_an_unchanged_owner_is_in_flight_and_only_for_a_time():
    old, new, later = batches = [ObjectReference(f"batches/{index}-batch", 1, b"") for index in range(3)]
    copies = CopiesInFlight()

    def run_pass(placement, batch_count, missing, now):
        copies.record_pass(
            placement, {"batches": GroupReferences(GroupRoots(batches=batches[:batch_count]))}, missing, now
        )
        return [item for item in missing if copies.count_copies([item.key], now)]

    assert run_pass("first", 1, [old], 0) == []
    assert run_pass("first", 2, [old, new], 1) == [new]
    assert run_pass("first", 2, [old, new], MAX_FLIGHT_SECONDS) == [new]
    assert run_pass("first", 3, batches, 1 + MAX_FLIGHT_SECONDS) == [later]
    assert run_pass("second", 3, batches, 2 + MAX_FLIGHT_SECONDS) == []


def test_lost_models_do_not_displace_a_lost_segment():
    references = Mock(view_count=0)
    directory = Mock(has_copy=lambda reference: False)
    repairer = Repairer(NodeConfig("node-0", "host-0"), directory, references, Mock(), Mock(), FAST_OPTIONS)
    for key in ("shard-9/1-segment", *(f"shard-{index}/1-model" for index in range(200))):
        repairer.record_lost_key(key)
    references.view_count = 2
    assert "shard-9/1-segment" in repairer.list_lost_keys()
