"""A leader whose ledger commands time out resigns unless the other controllers' writes fail too."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.config import NodeConfig, Quorum
from expunge.services.controller import ledger_probe
from expunge.storage.quorum_view import QuorumView
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(
    ("member_names", "results", "is_shared"),
    [
        ("abc", [False, False], True),
        ("abc", [False], True),
        ("abc", [False, True], False),
        ("abc", [], False),
        ("a", [], True),
    ],
)
async def test_outage_is_shared_if_every_controller_that_answers_fails(monkeypatch, member_names, results, is_shared):
    monkeypatch.setattr(ledger_probe, "PROBE_INTERVAL_SECONDS", 0.001)
    pool = Mock(call_nodes=AsyncMock(return_value=dict(enumerate(results))))
    view = QuorumView(Quorum(1, tuple(NodeConfig(name, name) for name in member_names)))
    monitor = ledger_probe.LedgerOutageMonitor(pool, view, "a")
    probes = asyncio.create_task(monitor.run_probes(lambda now: 1))
    await wait_until_async(lambda: pool.call_nodes.await_count > 1)
    probes.cancel()
    assert monitor.is_outage_shared() == is_shared
