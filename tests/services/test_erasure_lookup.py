"""A ledger that has lost its items does not make a finished erasure unknown."""

import asyncio
from types import MethodType, SimpleNamespace

import pytest

from expunge.errors import NotFoundError, UnavailableError
from expunge.protocol import GetLedgerHead
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasures import ErasureService
from expunge.storage.ledger.client import get_entry_head
from tests.storage.archive.test_ledger_archive import create_chain
from tests.support.store_cluster import run_store_cluster


async def test_unknown_erasure_is_not_found_only_if_the_ledger_has_the_whole_chain(tmp_path):
    items = create_chain(2)

    async def call_leader(request):
        return get_entry_head(items[-1]) if isinstance(request, GetLedgerHead) else []

    async with run_store_cluster(tmp_path, 3) as cluster:
        context = SimpleNamespace(leader=SimpleNamespace(call=call_leader), ledger=cluster.open_ledger())
        context._uncached_ledger = context.ledger
        context.check_ledger = MethodType(GatewayContext.check_ledger, context)
        service = ErasureService(context)
        lookups = asyncio.create_task(service.lookups.process_groups())
        for item, expected_error in [(items[1], UnavailableError), (items[0], NotFoundError)]:
            await context.ledger.merge_items([item])
            with pytest.raises(expected_error):
                await service.get_status("0" * 32, "queued", 0)
        lookups.cancel()
