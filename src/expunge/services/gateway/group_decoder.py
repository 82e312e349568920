"""Decodes the small bodies that arrive together with one validation, on the event loop."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

import pyarrow as pa

from expunge.services.gateway.grouping import GroupQueue

Body = TypeVar("Body")


class GroupDecoder(Generic[Body]):
    def __init__(
        self, decode_bodies: Callable[[list[Body]], list[pa.Table]], group_bytes: int, max_queued_bytes: int
    ) -> None:
        self._decode_bodies = decode_bodies
        self._lock = asyncio.Lock()
        self.queue = GroupQueue(self._decode_group, group_bytes, max_queued_bytes)

    async def decode_body(self, body: Body, byte_count: int) -> pa.Table:
        if (table := await self.queue.submit_item(body, byte_count)) is not None:
            return table
        # One body in each iteration, so that thousands of small ingests cannot delay an erasure.
        async with self._lock:
            await asyncio.sleep(0)
            return self._decode_bodies([body])[0]

    async def _decode_group(self, bodies: list[Body]) -> list[pa.Table | None]:
        """Return None for every body if any is invalid, so that each gets its own result or error."""
        try:
            return list(self._decode_bodies(bodies))
        except Exception:  # A foreign exception must fail only its own request, not the queue's task.
            return [None] * len(bodies)
