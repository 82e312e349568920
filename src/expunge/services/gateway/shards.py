"""Operations on one shard: reading its records, and auditing it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pyarrow as pa

from expunge.api import AuditResult
from expunge.catalog import EnsembleDefinition, get_local_index
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import encode_arrow_records
from expunge.data.records.schema import concatenate_records, get_record_schema
from expunge.errors import ExpungeError, UnavailableError
from expunge.protocol import Pin, PinShard, PollAudit, ReleasePin, RequestAudit, ShardSnapshot
from expunge.services.gateway.context import GatewayContext
from expunge.services.object_access import BlockingObjectAccess
from expunge.training.shard_records import read_shard_records

MAX_CONCURRENT_PINS = 8
AUDIT_TIMEOUT_SECONDS = 1800


class ShardService:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._pin_semaphore = asyncio.Semaphore(MAX_CONCURRENT_PINS)

    @contextlib.asynccontextmanager
    async def pin_shard(self, shard_index: int, *, needs_all_records: bool = False) -> AsyncIterator[Pin]:
        async with self._pin_semaphore:
            pin = await self._context.leader.call(PinShard(shard_index, needs_all_records))
            self._context.objects.set_nodes(pin.nodes)
            try:
                yield pin
            finally:
                with contextlib.suppress(ExpungeError):  # The pin expires by itself.
                    await self._context.leader.call(ReleasePin(pin.id), timeout_seconds=1)

    async def read_records(self, layout: EnsembleConfig, snapshot: ShardSnapshot) -> pa.Table:
        """Return the remaining records of a pinned shard."""
        context = self._context
        tombstones = await context.tombstones.load_index(snapshot.ledger_head)
        objects = BlockingObjectAccess(context.objects, asyncio.get_running_loop())
        tables = await asyncio.to_thread(list, read_shard_records(snapshot, objects, tombstones, layout))
        return concatenate_records([get_record_schema(layout).empty_table(), *tables])

    async def export_records(self, ensemble: EnsembleDefinition, shard_index: int) -> memoryview:
        """Return the shard's remaining records as an Arrow IPC stream."""
        async with self.pin_shard(shard_index, needs_all_records=True) as pin:
            table = await self.read_records(ensemble.specification.ensemble, pin.snapshot)
            return await asyncio.to_thread(encode_arrow_records, table)

    async def audit_shard(self, shard_index: int) -> AuditResult:
        leader, outcome = self._context.leader, None
        try:
            async with asyncio.timeout(AUDIT_TIMEOUT_SECONDS):
                ticket = await leader.call(RequestAudit(shard_index))
                while outcome is None:
                    outcome = await leader.call(PollAudit(shard_index, ticket))
        except TimeoutError:
            raise UnavailableError(f"no trainer audited the shard in {AUDIT_TIMEOUT_SECONDS} s") from None
        return AuditResult(
            get_local_index(shard_index),
            is_match=outcome.served_digest == outcome.computed_digest,
            served_digest=outcome.served_digest.hex() or None,
            computed_digest=outcome.computed_digest.hex() or None,
            record_count=outcome.record_count,
            erasure_sequence=outcome.erasure_sequence,
            note=outcome.note,
        )
