"""The export of a shard of over 2 GiB. A real one takes minutes, so the records are unallocated zeros."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from expunge.services.gateway import routes
from expunge.services.gateway.query_limiter import QueryLimiter

# uvloop closes the connection after a larger write.
MAX_WRITE_BYTES = 2**31 - 1


async def test_export_passes_no_write_of_2_gib_to_the_event_loop(monkeypatch):
    monkeypatch.setattr(routes, "fetch_requested_shard", AsyncMock(return_value=(None, 0)))
    shards = SimpleNamespace(export_records=AsyncMock(return_value=memoryview(bytes(MAX_WRITE_BYTES + 1))))
    core_routes = SimpleNamespace(_context=None, shards=shards, export_limiter=QueryLimiter("exports", 1, 0))
    response = await routes.CoreRoutes.export_shard(core_routes, None)
    write_sizes = []

    async def send_message(message):
        write_sizes.append(len(message.get("body", b"")))

    await response({"type": "http"}, asyncio.Event().wait, send_message)
    assert max(write_sizes) <= MAX_WRITE_BYTES < sum(write_sizes)
