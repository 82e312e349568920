"""Requests that wait at a gateway for an erasure's state."""

import asyncio
from types import SimpleNamespace

import pytest

from expunge.errors import ClusterReplacedError, UnavailableError
from expunge.formats import ErasureStatus
from expunge.protocol import GetErasures
from expunge.services.gateway.erasures import ErasureService

ERASURE_ID = "0" * 32


async def test_waiting_request_outlasts_an_outage_and_is_refused_after_a_replacement():
    poll_errors = asyncio.Queue()

    async def call_leader(request):
        if isinstance(request, GetErasures):
            return [ErasureStatus(ERASURE_ID, 1, 1, 0)]
        raise await poll_errors.get()

    async def get_erasures(erasure_ids):
        return {}

    async def run_ready_tasks():
        for _ in range(100):
            await asyncio.sleep(0)

    leader, ledger = SimpleNamespace(call=call_leader), SimpleNamespace(get_erasures=get_erasures)
    service = ErasureService(SimpleNamespace(leader=leader, ledger=ledger))
    tasks = [asyncio.create_task(service.lookups.process_groups()), asyncio.create_task(service.follow_changes())]
    assert (await service.get_status(ERASURE_ID, "queued", 0)).get_state() == "queued"
    request = asyncio.create_task(service.get_status(ERASURE_ID, "acknowledged", 3600))
    for error in (UnavailableError("no leader"), ClusterReplacedError("replaced")):
        await run_ready_tasks()
        assert not request.done()
        poll_errors.put_nowait(error)
    with pytest.raises(ClusterReplacedError):
        await asyncio.wait_for(request, 10)
    for task in tasks:
        task.cancel()
