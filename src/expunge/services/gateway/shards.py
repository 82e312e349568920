"""Operations on one shard: reading its records, and auditing it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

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

Result = TypeVar("Result")

MAX_CONCURRENT_PINS = 8
AUDIT_TIMEOUT_SECONDS = 1800


class ShardService:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._pin_semaphore = asyncio.Semaphore(MAX_CONCURRENT_PINS)
        self._release_tasks: set[asyncio.Task[None]] = set()
        # A reader blocks on the object store, which verifies digests in the default executor.
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_PINS, "shard-reader")

    @contextlib.asynccontextmanager
    async def pin_shard(self, shard_index: int, *, needs_all_records: bool = False) -> AsyncIterator[Pin]:
        """A pin delays purges, so no cancellation of the caller interrupts the call for it or its release."""
        await self._pin_semaphore.acquire()
        pin_call = asyncio.create_task(self._context.leader.call(PinShard(shard_index, needs_all_records)))
        try:
            pin = await asyncio.shield(pin_call)
            self._context.objects.set_nodes(pin.nodes)
            yield pin
        finally:
            self._release_tasks.add(release_task := asyncio.create_task(self._release_pin(pin_call)))
            release_task.add_done_callback(self._release_tasks.discard)
            await asyncio.shield(release_task)

    async def _release_pin(self, pin_call: Awaitable[Pin]) -> None:
        try:
            with contextlib.suppress(ExpungeError):  # The pin expires by itself.
                await self._context.leader.call(ReleasePin((await pin_call).id), timeout_seconds=1)
        finally:
            self._pin_semaphore.release()

    async def run_reader(self, read: Callable[[BlockingObjectAccess], Result]) -> Result:
        """Call `read` in a thread that may block. A cancellation ends it at its next operation on the object store."""
        loop = asyncio.get_running_loop()
        objects = BlockingObjectAccess(self._context.objects, loop)
        try:
            return await loop.run_in_executor(self._executor, read, objects)
        finally:
            objects.cancel_operations()

    async def read_records(self, layout: EnsembleConfig, snapshot: ShardSnapshot) -> pa.Table:
        """Return the remaining records of a pinned shard."""
        tombstones = await self._context.tombstones.load_index(snapshot.ledger_head)
        tables = await self.run_reader(lambda objects: list(read_shard_records(snapshot, objects, tombstones, layout)))
        return concatenate_records([get_record_schema(layout).empty_table(), *tables])

    async def export_records(self, ensemble: EnsembleDefinition, shard_index: int) -> memoryview:
        """Return the shard's remaining records as an Arrow IPC stream."""
        async with self.pin_shard(shard_index, needs_all_records=True) as pin:
            table = await self.read_records(ensemble.specification.ensemble, pin.snapshot)
            return await self.run_reader(lambda _: encode_arrow_records(table))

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
