"""The probe of the stores passes exactly if a write could be confirmed."""

import asyncio
from types import SimpleNamespace

import pytest

from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.services.gateway import store_probe


async def probe_stores(zones, running_indexes, frozen_indexes=()):
    async def call_store(host, port, request, timeout_seconds):
        if int(host) in frozen_indexes:
            await asyncio.sleep(timeout_seconds)
        if int(host) not in running_indexes:
            raise UnavailableError("no answer")

    nodes = [NodeConfig(f"node-{index}", host=str(index), zone=zone) for index, zone in enumerate(zones)]
    pool = SimpleNamespace(call=call_store, peers=SimpleNamespace(sort_nodes=lambda nodes, _: nodes))
    await store_probe.probe_stores(pool, nodes)


@pytest.mark.parametrize(
    ("zones", "running_indexes"), [("a", [0]), ("abc", [1, 2]), ("aaa", [0, 2]), ("aabbcc", [3, 5])]
)
async def test_probe_passes_without_waiting_for_frozen_stores(monkeypatch, zones, running_indexes):
    monkeypatch.setattr(store_probe, "PROBE_STORES_TIMEOUT_SECONDS", 3600)
    await probe_stores(zones, running_indexes, set(range(len(zones))).difference(running_indexes))


@pytest.mark.parametrize(("zones", "running_indexes"), [("a", []), ("abc", [1]), ("aabbcc", [0, 1])])
async def test_probe_fails_without_a_quorum_in_different_zones(zones, running_indexes):
    with pytest.raises(UnavailableError, match="too few stores"):
        await probe_stores(zones, running_indexes)
