"""Ingest: filter records through the tombstones, write them as one batch, and commit the batch."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import accumulate
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from expunge.api import ClusterStatus, IngestResult, ItemResult
from expunge.catalog import Catalog, get_layouts
from expunge.config import EnsembleConfig
from expunge.control.ingest import MAX_BATCH_USER_COUNT
from expunge.data.objects.batches import EncodedBatch, encode_batch
from expunge.data.records.arrow_records import ArrowBody
from expunge.data.records.dates import UNSET_DATE_REASON, match_unset_dates
from expunge.data.records.extra_fields import merge_record_fields
from expunge.data.records.json_items import create_item_results
from expunge.data.records.json_records import decode_json_bodies, decode_json_records, partition_json_records
from expunge.data.records.schema import (
    InvalidRecordError,
    PartitionedRecords,
    UndeclaredFieldError,
    concatenate_records,
)
from expunge.data.records.spellings import ERASED_SPELLING_REASON
from expunge.errors import AttemptClosedError, DiskFullError, ExpungeError, OverloadedError, UnavailableError
from expunge.formats import BATCH_GROUP, EPOCH_SHIFT, BatchObject, create_object_key
from expunge.protocol import CommitBatch, GetClusterStatus, IngestAttempt, OpenIngest
from expunge.services.gateway.batch_placement import BatchPlacement
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.group_decoder import GroupDecoder
from expunge.services.gateway.grouping import GroupQueue

Records = TypeVar("Records")

GROUP_BYTES = 16 * 1024**2
MAX_QUEUED_BYTES = 512 * 1024**2
REQUEST_OVERHEAD_BYTES = 8192
# A smaller body is decoded on the event loop.
MIN_THREAD_BYTES = 64 * 1024
# Arrow bodies of this size take about as long to validate as MIN_THREAD_BYTES of JSON.
ARROW_DECODING_BYTES = 512 * 1024
MAX_ATTEMPTS = 3
# An Arrow body from this decoded size on is part of an import, for which the training of all new records pauses.
MIN_BULK_BYTES = 1024**2
# While the leader refuses such a body, it waits this many times before its 429, after which it is uploaded again.
MAX_BULK_WAIT_COUNT = 15
# The same for each later batch of one request, which can no longer be refused. deploy/nginx.conf waits 2 minutes.
MAX_LATER_WAIT_COUNT = 60
BULK_WAIT_SECONDS = 1
# A batch holds each record, with two hashes, once for each ensemble. Its encoding takes three times its size.
MAX_BATCH_BYTES = 256 * 1024**2
HASH_BYTES_PER_ROW = 32
STORE_REPORT_SECONDS = 2
# Up to this ratio of decoded size to body size, the reservation of an Arrow body also covers its records.
MAX_UNRESERVED_EXPANSION = 2


class _ExpandingBodyError(Exception):
    """The records of a small Arrow body are too large to be decoded on the event loop."""


class StoredTable(NamedTuple):
    result: IngestResult
    # The indexes of the table's rows that the result does not count as accepted.
    suppressed_rows: np.ndarray
    expired_rows: np.ndarray


class _StoredPart(NamedTuple):
    """The consecutive rows of one batch. The fields with row indexes are those of EncodedBatch."""

    row_count: int
    batch_number: int
    suppressed_rows: np.ndarray
    expired_rows: np.ndarray


class Ingestor:
    def __init__(
        self,
        context: GatewayContext,
        record_signs: Callable[[pa.ChunkedArray, int], Awaitable[None]],
        find_refused_rows: Callable[[pa.Table, bytes, bool], Awaitable[np.ndarray]],
    ) -> None:
        """`record_signs` is the method of IdScan, and `find_refused_rows` that of ErasedSpellingCheck."""
        self._find_refused_rows = find_refused_rows
        self._context = context
        self._record_signs = record_signs
        self.queue = GroupQueue(self._ingest_tables, GROUP_BYTES, MAX_QUEUED_BYTES)
        self.json_decoder: GroupDecoder[bytes] = GroupDecoder(
            lambda bodies: decode_json_bodies(bodies, self._declared_fields), MIN_THREAD_BYTES, MAX_QUEUED_BYTES
        )
        self.arrow_decoder = GroupDecoder(self._decode_small_arrow_bodies, ARROW_DECODING_BYTES, MAX_QUEUED_BYTES)
        self._placement = BatchPlacement()
        self._has_retention: bool | None = None
        # What the ensembles of the last known catalog read.
        self._declared_fields = context.ensemble

    async def process_queues(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for queue in (self.queue, self.json_decoder.queue, self.arrow_decoder.queue):
                tasks.create_task(queue.process_groups())

    async def fetch_declared_fields(self) -> EnsembleConfig:
        self._declare_fields(await self._context.fetch_catalog())
        return self._declared_fields

    def _declare_fields(self, catalog: Catalog) -> None:
        self._declared_fields = merge_record_fields(self._context.ensemble, get_layouts(catalog.ensembles).values())

    async def _decode_records(self, decode: Callable[[], Awaitable[Records]]) -> Records:
        """A field is refused only by a catalog with every ensemble that was created before the request."""
        known_fields = self._declared_fields
        try:
            return await decode()
        except UndeclaredFieldError:
            if await self.fetch_declared_fields() == known_fields:
                raise
        return await decode()

    async def fetch_has_retention(self) -> bool:
        """The cutoff of a setting that was removed still applies. Another setting needs a restart."""
        if self._context.settings.config.retention.max_age_days is not None:
            return True
        if self._has_retention is None:
            status = msgspec.json.decode(await self._context.leader.call(GetClusterStatus(None)), type=ClusterStatus)
            self._has_retention = status.retention is not None
        return self._has_retention

    async def _find_unset_dates(self, table: pa.Table) -> np.ndarray:
        """Return the indexes of the rows whose date is refused because the cluster has retention."""
        rows = np.flatnonzero(match_unset_dates(table["created_at"]))
        return rows if len(rows) and await self.fetch_has_retention() else rows[:0]

    async def _find_refusals(self, table: pa.Table, body: bytes, is_arrow: bool) -> dict[int, tuple[str, str]]:
        """Return the field and the reason for each row of the validated `table` that the cluster's state forbids."""
        date_rows, id_rows = await self._find_unset_dates(table), await self._find_refused_rows(table, body, is_arrow)
        refusals = dict.fromkeys(date_rows.tolist(), ("created_at", UNSET_DATE_REASON))
        return refusals | dict.fromkeys(id_rows.tolist(), ("user_id", ERASED_SPELLING_REASON))

    async def _check_records(self, table: pa.Table, body: bytes, is_arrow: bool) -> None:
        if refusals := await self._find_refusals(table, body, is_arrow):
            raise InvalidRecordError(min(refusals), *refusals[min(refusals)])

    async def ingest_json(self, body: bytes) -> IngestResult:
        if len(body) < MIN_THREAD_BYTES:
            table = await self._decode_records(partial(self.json_decoder.decode_body, body, len(body)))
        else:
            table = await self._decode_records(
                lambda: asyncio.to_thread(decode_json_records, body, self._declared_fields)
            )
        await self._check_records(table, body, is_arrow=False)
        return (await self.queue.submit_item(table, len(body) + REQUEST_OVERHEAD_BYTES)).result

    async def ingest_arrow(self, body: bytes, reserve_bytes: Callable[[int], Awaitable[object]]) -> IngestResult:
        """`reserve_bytes` gets the decoded size of a `body` that expands, before it is decoded."""
        decoded_bytes = 0

        async def decode_body() -> pa.Table:
            nonlocal decoded_bytes
            if len(body) < MIN_THREAD_BYTES:
                with contextlib.suppress(_ExpandingBodyError):
                    return await self.arrow_decoder.decode_body(body, len(body) + REQUEST_OVERHEAD_BYTES)
            stream = await asyncio.to_thread(ArrowBody, body, self._declared_fields)
            if _is_expanding(stream, body) and stream.decoded_bytes > decoded_bytes:
                await reserve_bytes(stream.decoded_bytes)
            decoded_bytes = stream.decoded_bytes
            return await asyncio.to_thread(stream.decode_records)

        table = await self._decode_records(decode_body)
        await self._check_records(table, body, is_arrow=True)
        if decoded_bytes < MIN_BULK_BYTES:
            return (await self.queue.submit_item(table, table.nbytes + REQUEST_OVERHEAD_BYTES)).result
        return (await self._ingest_tables([table], is_bulk=True))[0].result

    async def ingest_items(
        self, body: bytes, is_arrow: bool, reserve_bytes: Callable[[int], Awaitable[object]]
    ) -> IngestResult:
        """Store the valid records of `body`, and return a result for each record."""

        async def partition_body() -> PartitionedRecords:
            if not is_arrow:
                return await asyncio.to_thread(partition_json_records, body, self._declared_fields)
            stream = await asyncio.to_thread(ArrowBody, body, self._declared_fields)
            if _is_expanding(stream, body):
                await reserve_bytes(stream.decoded_bytes)
            return await asyncio.to_thread(stream.partition_records)

        known_fields = self._declared_fields
        table, errors = await self._decode_records(partition_body)
        has_undeclared_field = any(isinstance(error, UndeclaredFieldError) for error in errors.values())
        if has_undeclared_field and await self.fetch_declared_fields() != known_fields:
            table, errors = await partition_body()
        item_count = table.num_rows + len(errors)
        # The index in the request of each row of `table`.
        indexes = np.delete(np.arange(item_count), list(errors))
        if refusals := await self._find_refusals(table, body, is_arrow):
            errors |= {int(indexes[row]): InvalidRecordError(0, *refusal) for row, refusal in refusals.items()}
            rows = np.array(list(refusals))
            table, indexes = table.take(np.delete(np.arange(table.num_rows), rows)), np.delete(indexes, rows)
        stored = await self.queue.submit_item(table, table.nbytes + REQUEST_OVERHEAD_BYTES)
        items = create_item_results(item_count, errors)
        for item, rows in (
            (ItemResult("suppressed"), stored.suppressed_rows),
            (ItemResult("expired"), stored.expired_rows),
        ):
            for index in indexes[rows].tolist():
                items[index] = item
        return replace(stored.result, items=items)

    def _decode_small_arrow_bodies(self, bodies: list[bytes]) -> list[pa.Table]:
        streams = [ArrowBody(body, self._declared_fields) for body in bodies]
        if any(stream.decoded_bytes > MIN_THREAD_BYTES for stream in streams):
            raise _ExpandingBodyError
        return ArrowBody.decode_bodies(streams)

    async def _ingest_tables(self, tables: list[pa.Table], is_bulk: bool = False) -> list[StoredTable]:
        """Store `tables` as one batch, or as several of about MAX_BATCH_BYTES."""
        table = concatenate_records(tables)
        parts = [await self._store_batch(table, is_bulk, MAX_BULK_WAIT_COUNT * is_bulk)]
        while (table := table.slice(parts[-1].row_count)).num_rows:
            try:
                parts.append(await self._store_batch(table, is_bulk, MAX_LATER_WAIT_COUNT))
            except (OverloadedError, DiskFullError) as error:  # The caller would take either for a refusal.
                raise UnavailableError(f"only some records are stored; repeat the request: {error}") from error
        return _split_results(tables, parts)

    async def _store_batch(self, table: pa.Table, is_bulk: bool, max_wait_count: int) -> _StoredPart:
        if is_bulk:
            with contextlib.suppress(DiskFullError):
                return await self._repeat_closed_attempts(table, is_bulk, max_wait_count)
            # The leader may not have known yet that the stores need a compaction.
            await asyncio.sleep(STORE_REPORT_SECONDS)
        return await self._repeat_closed_attempts(table, is_bulk, max_wait_count)

    async def _repeat_closed_attempts(self, table: pa.Table, is_bulk: bool, max_wait_count: int) -> _StoredPart:
        # The data is a set, so a batch whose commit was not confirmed can be written again.
        for attempt_index in range(MAX_ATTEMPTS):
            try:
                return await self._commit_batch(table, is_bulk, max_wait_count)
            except AttemptClosedError:
                continue
            except (OverloadedError, DiskFullError) as error:
                if attempt_index:  # The caller would take either for a refusal, and the closed attempt may have landed.
                    raise UnavailableError(
                        f"the records may be stored, and their repetition failed: {error}"
                    ) from error
                raise
        raise UnavailableError(f"the leader closed {MAX_ATTEMPTS} ingest attempts in a row")

    async def _open_attempt(self, is_bulk: bool, max_wait_count: int) -> IngestAttempt:
        for _ in range(max_wait_count):
            with contextlib.suppress(OverloadedError):
                return await self._context.leader.call(OpenIngest(is_bulk))
            await asyncio.sleep(BULK_WAIT_SECONDS)
        return await self._context.leader.call(OpenIngest(is_bulk))

    async def _commit_batch(self, table: pa.Table, is_bulk: bool, max_wait_count: int) -> _StoredPart:
        """Store the first rows of `table`, as many as fit a batch."""
        leader = self._context.leader
        attempt = await self._open_attempt(is_bulk, max_wait_count)
        table = _select_batch_rows(table, len(attempt.catalog.ensembles))
        self._declare_fields(attempt.catalog)
        self.queue.delay_next_group(attempt.pause_seconds)
        try:
            await self._record_signs(table["user_id"], attempt.attempt_id >> EPOCH_SHIFT)
            batch, batch_object = await self._write_batch(table, attempt)
        except ExpungeError:
            # An open attempt delays purges until it expires.
            with contextlib.suppress(ExpungeError):
                await leader.call(CommitBatch(attempt.attempt_id, None, {}, is_bulk), timeout_seconds=1)
            raise
        user_prefixes = batch.user_prefixes if batch.accepted_count <= MAX_BATCH_USER_COUNT else None
        request = CommitBatch(attempt.attempt_id, batch_object, batch.routes, is_bulk, user_prefixes)
        return _StoredPart(table.num_rows, await leader.call(request), batch.suppressed_rows, batch.expired_rows)

    async def _write_batch(self, table: pa.Table, attempt: IngestAttempt) -> tuple[EncodedBatch, BatchObject | None]:
        context = self._context
        tombstones = await context.tombstones.load_user_index(attempt, table["user_id"])
        layouts = get_layouts(attempt.catalog.ensembles)
        batch = await asyncio.to_thread(
            encode_batch,
            table,
            layouts,
            context.tombstone_key,
            tombstones,
            attempt.ledger_head.sequence,
            attempt.cutoff_day,
        )
        if batch.accepted_count == 0:
            return batch, None
        context.objects.set_nodes(attempt.nodes)
        key = create_object_key(BATCH_GROUP, attempt.attempt_id, "batch")
        # With a bucket, no node's disk holds records.
        if context.settings.config.cluster.s3 is None:
            self._placement.start_writes(context.objects, batch, key, attempt)
        reference = await context.objects.put(key, batch.data)
        return batch, BatchObject(reference, batch.index_size, batch.index_digest)


def _is_expanding(stream: ArrowBody, body: bytes) -> bool:
    return stream.decoded_bytes > max(MIN_THREAD_BYTES, MAX_UNRESERVED_EXPANSION * len(body))


def _select_batch_rows(table: pa.Table, ensemble_count: int) -> pa.Table:
    """Return a prefix of `table` whose batch has at most about MAX_BATCH_BYTES. Only a single row may exceed that."""
    while table.num_rows > 1:
        batch_count = math.ceil(ensemble_count * (table.nbytes + HASH_BYTES_PER_ROW * table.num_rows) / MAX_BATCH_BYTES)
        if batch_count <= 1:
            break
        table = table.slice(0, math.ceil(table.num_rows / batch_count))
    return table


def _split_results(tables: list[pa.Table], parts: list[_StoredPart]) -> list[StoredTable]:
    offsets = list(accumulate((part.row_count for part in parts[:-1]), initial=0))
    all_suppressed = np.concatenate(
        [part.suppressed_rows + offset for part, offset in zip(parts, offsets, strict=True)]
    )
    all_expired = np.concatenate([part.expired_rows + offset for part, offset in zip(parts, offsets, strict=True)])
    results, start, batch_number = [], 0, max(part.batch_number for part in parts)
    for table in tables:
        end = start + table.num_rows
        rows = all_suppressed[(all_suppressed >= start) & (all_suppressed < end)] - start
        expired_rows = all_expired[slice(*all_expired.searchsorted((start, end)))] - start
        accepted_count = table.num_rows - len(rows) - len(expired_rows)
        dates = table["created_at"]
        undated_count = dates.null_count and dates.null_count - dates.take(rows).null_count
        result = IngestResult(accepted_count, len(rows), undated_count, batch_number, len(expired_rows))
        results.append(StoredTable(result, rows, expired_rows))
        start = end
    return results
