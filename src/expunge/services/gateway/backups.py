"""The routes from which `expunge backup` streams its archives."""

import asyncio
import functools
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
from starlette.requests import Request
from starlette.responses import PlainTextResponse, Response, StreamingResponse

from expunge.catalog import EnsembleDefinition, get_local_index
from expunge.control.erasure.purge import PIN_TIMEOUT_SECONDS
from expunge.errors import ExpungeError, NotFoundError, ObjectUnavailableError
from expunge.formats import ShardCopy
from expunge.models.bases import get_base_store, list_base_digests
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.ensemble_routes import EnsembleQuery, fetch_requested_shard
from expunge.services.gateway.http import Endpoint, describe_exception
from expunge.services.gateway.receipt_issuer import read_unfinished_erasures
from expunge.services.gateway.shards import MAX_CONCURRENT_PINS, ShardService
from expunge.services.identity import create_identity
from expunge.services.object_access import BlockingObjectAccess
from expunge.services.openapi import Contract
from expunge.storage.backup_files import ARCHIVE_CONTENT_TYPE, ArchiveWriter, LedgerCopy
from expunge.storage.base_files import BaseReader
from expunge.storage.ledger.client import Ledger
from expunge.storage.ledger.protocol import create_item
from expunge.training.shard_copy import ShardCopier

logger = logging.getLogger(__name__)

MAX_QUEUED_PARTS = 4
# The value of this ledger item is the Unix time at which the last backup ended. Without a value, its rank is that time.
LAST_BACKUP_KEY = "last-backup"

# Writes the parts of an archive from a worker thread, and returns its contents.
Producer = Callable[[ArchiveWriter, BlockingObjectAccess], Awaitable[object]]


async def read_backup_time(ledger: Ledger) -> int:
    """Return the Unix time at which the last backup ended, or 0."""
    items = await ledger.read_items([LAST_BACKUP_KEY])
    return int(items[0].value or items[0].rank) if items else 0


async def write_backup_time(ledger: Ledger, unix_time: int) -> None:
    """`unix_time` also replaces a later time, which came from a wrong clock."""
    rank = max([unix_time, *(item.rank + 1 for item in await ledger.read_items([LAST_BACKUP_KEY]))])
    await ledger.merge_items([create_item(LAST_BACKUP_KEY, rank, b"%d" % unix_time)])


class BackupRoutes:
    def __init__(self, context: GatewayContext, shards: ShardService) -> None:
        self._context = context
        self._shards = shards
        # A writer blocks while its client does not read, so it must not take a thread from ingests and erasures.
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_PINS + 1, "backup")

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                "POST",
                "/v1/backup/shards/{index:int}",
                "admin",
                self.back_up_shard,
                Contract(ARCHIVE_CONTENT_TYPE, query=EnsembleQuery),
            ),
            Endpoint("POST", "/v1/backup/bases/{digest}", "admin", self.back_up_base, Contract(ARCHIVE_CONTENT_TYPE)),
            Endpoint("POST", "/v1/backup/ledger", "admin", self.back_up_ledger, Contract(ARCHIVE_CONTENT_TYPE)),
            Endpoint("POST", "/v1/backup/completion", "admin", self.complete_backup, Contract("text/plain")),
        ]

    async def back_up_shard(self, request: Request) -> Response:
        """Return an archive of a shard's remaining records and clean model."""
        ensemble, shard_index = await fetch_requested_shard(self._context, request)
        producer = functools.partial(self._copy_shard, ensemble, shard_index)
        return StreamingResponse(self._stream_archive(producer), media_type=ARCHIVE_CONTENT_TYPE)

    async def back_up_base(self, request: Request) -> Response:
        """Return an archive of the pretrained base with this SHA-256."""
        digest = request.path_params["digest"]
        # The backup's catalog may have an ensemble that was deleted since. The nodes still have its base.
        stored_names = [path.name for path in get_base_store(self._context.settings.node_directory).glob("?" * 64)]
        if digest not in (*stored_names, *list_base_digests((await self._context.fetch_catalog()).ensembles)):
            raise NotFoundError("no ensemble has a base with this digest")
        producer = functools.partial(self._copy_base, digest)
        return StreamingResponse(self._stream_archive(producer), media_type=ARCHIVE_CONTENT_TYPE)

    async def back_up_ledger(self, request: Request) -> Response:
        """Record a backup in the ledger, and return an archive of the ledger and of the unfinished erasures."""
        return StreamingResponse(self._stream_archive(self._copy_ledger), media_type=ARCHIVE_CONTENT_TYPE)

    async def complete_backup(self, request: Request) -> Response:
        """Record the time of a backup that its client has written and verified, for the metrics."""
        await write_backup_time(self._context.ledger, int(time.time()))
        return PlainTextResponse("recorded")

    async def _stream_archive(self, producer: Producer) -> AsyncIterator[bytes | memoryview]:
        queue: asyncio.Queue[bytes | memoryview | None] = asyncio.Queue(MAX_QUEUED_PARTS)
        objects = BlockingObjectAccess(self._context.objects, asyncio.get_running_loop())
        writer = ArchiveWriter(lambda data: objects.start_operation(queue.put(data)).result())

        async def produce_archive() -> bytes:
            try:
                contents = await producer(writer, objects)
            except ExpungeError as error:
                contents = error
            except Exception as error:
                logger.error("a backup failed", extra=describe_exception(error))
                contents = ExpungeError("the backup failed; see the gateway's log")
            await queue.put(None)
            return writer.encode_ending(contents)

        task = asyncio.create_task(produce_archive())
        try:
            while (data := await queue.get()) is not None:
                yield data
            yield await task
        finally:
            task.cancel()
            objects.cancel_operations()

    async def _copy_shard(
        self, ensemble: EnsembleDefinition, shard_index: int, writer: ArchiveWriter, objects: BlockingObjectAccess
    ) -> ShardCopy:
        async with self._shards.pin_shard(shard_index, needs_all_records=True) as pin:
            tombstones = await self._context.tombstones.load_index(pin.snapshot.ledger_head)
            copier = ShardCopier(
                ensemble.specification, "", tombstones, objects, writer, attempt_id=pin.id, hides_last_job=True
            )
            loop = asyncio.get_running_loop()
            try:
                return await loop.run_in_executor(self._executor, copier.copy_shard, pin.snapshot)
            except ObjectUnavailableError as error:
                raise ObjectUnavailableError(
                    f"cannot copy shard {get_local_index(shard_index)} of {ensemble.name}: {error}. Either its stores"
                    f" are down, or the shard changed after its pin ended; a pin lasts"
                    f" {PIN_TIMEOUT_SECONDS} s, or until the leader changes"
                ) from error

    async def _copy_base(self, digest: str, writer: ArchiveWriter, objects: BlockingObjectAccess) -> str:
        def write_parts() -> None:
            reader = BaseReader(get_base_store(self._context.settings.node_directory) / digest)
            for number, data in enumerate(reader.iterate_parts()):
                writer.start_put(str(number), data)

        await self._context.store_base(digest)
        await asyncio.get_running_loop().run_in_executor(self._executor, write_parts)
        return digest

    async def _copy_ledger(self, writer: ArchiveWriter, objects: BlockingObjectAccess) -> LedgerCopy:
        ledger = self._context.ledger
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        erasures = await read_unfinished_erasures(self._context.leader, None)
        marker_key = f"backup/{secrets.token_hex(16)}"
        await ledger.merge_items([create_item(marker_key, 0, b"")])
        # The pages are from different times. `cluster/backup/ledger_copy.py` selects their consistent part.
        async for items in ledger.iterate_items(""):
            data = msgspec.msgpack.encode(items)
            await asyncio.get_running_loop().run_in_executor(self._executor, writer.start_put, items[0].key, data)
        return LedgerCopy(
            create_identity(self._context.settings), marker_key, erasures, await self._context.fetch_catalog()
        )
