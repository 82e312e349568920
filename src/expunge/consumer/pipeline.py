"""Reads the messages of one kind while earlier ones are being delivered.

An item is *submitted* once the cluster has answered for it, and *finished* once its offset may be committed: it is
confirmed or dead-lettered. So a message that cannot finish holds back its partition's offset, and no later message.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from expunge.api import MAX_INGEST_RECORDS, ItemResult
from expunge.client.bodies import INGEST_CHUNK_BYTES
from expunge.consumer.client import ConsumerClient
from expunge.consumer.dead_letters import DeadLetterWriter
from expunge.consumer.delivery import Delivery, Sender, create_erasure_deliveries, create_record_deliveries
from expunge.consumer.messages import Payload
from expunge.consumer.metrics import MessageMetrics
from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.consumer.topics import (
    BATCH_SECONDS,
    ReadItem,
    TopicReader,
    UnreadableRange,
    describe_position,
    get_message_time,
)

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

_DELIVERY_FACTORIES = {"records": create_record_deliveries, "erasures": create_erasure_deliveries}
# A batch of records grows while the previous one is submitted, so one at a time is the most efficient.
_MAX_UNSUBMITTED_COUNTS = {"records": 1, "erasures": MAX_INGEST_RECORDS}
# They bound the memory in an outage of the ledger archive.
MAX_UNFINISHED_COUNT, MAX_UNFINISHED_BYTES = 100_000, 256 * 1024**2
# A member that waits for its submissions reads one message this often in `max.poll.interval.ms`, to stay in its group.
POLLS_PER_INTERVAL = 10


@dataclass(slots=True)
class _Backlog:
    max_item_count: int
    max_byte_count: int
    item_count: int = 0
    byte_count: int = 0

    @property
    def is_full(self) -> bool:
        return self.item_count >= self.max_item_count or self.byte_count >= self.max_byte_count

    def add_items(self, item_count: int, byte_count: int) -> None:
        self.item_count += item_count
        self.byte_count += byte_count


class Pipeline:
    def __init__(
        self, settings: ConsumerSettings, kind: MessageKind, client: ConsumerClient, metrics: MessageMetrics
    ) -> None:
        self._kind, self._metrics, self._sender = kind, metrics, Sender(client)
        self._dead_letters, self._reader = DeadLetterWriter(settings), TopicReader(settings, kind)
        self._reader_thread, self._writer_thread = ThreadPoolExecutor(1, kind), ThreadPoolExecutor(1, f"dead-{kind}")
        self._poll_interval_seconds = settings.get_max_poll_interval_seconds() / POLLS_PER_INTERVAL
        self._unsubmitted = _Backlog(_MAX_UNSUBMITTED_COUNTS[kind], INGEST_CHUNK_BYTES)
        self._unfinished = _Backlog(MAX_UNFINISHED_COUNT, MAX_UNFINISHED_BYTES)
        self._has_new_submission = asyncio.Event()
        # The reader has yet to learn of these.
        self._finished_items: list[ReadItem] = []
        self._deliveries: dict[asyncio.Task[None], dict[int, ReadItem]] = {}

    async def consume_messages(self, has_joined: asyncio.Barrier) -> None:
        """Run until cancelled."""
        with self._reader_thread, self._writer_thread:
            try:
                await self._run_in_reader(self._reader.join_group)
                await has_joined.wait()
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._sender.archive.check_until_cancelled())
                    await self._read_batches(tasks)
            finally:
                await self._store_offsets()
                await self._run_in_reader(self._reader.close)

    async def _run_in_reader(self, function: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._reader_thread, function)

    async def _store_offsets(self) -> None:
        items, self._finished_items = self._finished_items, []
        await self._run_in_reader(partial(self._reader.store_offsets, items))

    async def _read_batches(self, tasks: asyncio.TaskGroup) -> None:
        poll_time = time.monotonic()
        while True:
            await self._store_offsets()
            is_waiting = self._unsubmitted.is_full and time.monotonic() < poll_time + self._poll_interval_seconds
            # A member that the cluster does not answer stops polling, so that the others get its partitions.
            if is_waiting or self._unfinished.is_full or self._sender.is_cluster_unavailable:
                self._has_new_submission.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(BATCH_SECONDS):
                        await self._has_new_submission.wait()
                continue
            max_item_count = 1 if self._unsubmitted.is_full else MAX_INGEST_RECORDS
            items = await self._run_in_reader(partial(self._reader.read_batch, max_item_count))
            poll_time = time.monotonic()
            self._start_deliveries(items, tasks)
            if self._reader.has_lost_partitions:
                await self._cancel_revoked_deliveries()
            if self._unfinished.is_full:
                logger.warning("not reading %s until %d are confirmed", self._kind, self._unfinished.item_count)

    async def _cancel_revoked_deliveries(self) -> None:
        """This member may get their partitions again, and each copy of the messages would count toward its limits."""
        self._reader.has_lost_partitions = False
        await asyncio.sleep(0)  # A task that is cancelled before its start releases no backlog.
        deliveries = self._deliveries.items()
        if tasks := [task for task, items in deliveries if all(item.progress.is_revoked for item in items.values())]:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            self._sender.is_cluster_unavailable = False

    def _start_deliveries(self, items: list[ReadItem], tasks: asyncio.TaskGroup) -> None:
        readable_items, payloads = [], []
        deliveries: list[tuple[Delivery, Sequence[ReadItem]]] = []
        for item in items:
            if isinstance(source := item.source, UnreadableRange):
                deliveries.append((Delivery({0: ItemResult("invalid", source.reason)}), [item]))
            else:
                readable_items.append(item)
                payloads.append(Payload(source.value(), get_message_time(source)))
        deliveries += [(item, readable_items) for item in _DELIVERY_FACTORIES[self._kind](self._sender, payloads)]
        for delivery, batch in deliveries:
            # A delivery that cannot finish keeps only its own items in memory.
            if own_items := {index: batch[index] for index in delivery.results}:
                byte_count = sum(item.byte_count for item in own_items.values())
                for backlog in (self._unsubmitted, self._unfinished):
                    backlog.add_items(len(own_items), byte_count)
                task = tasks.create_task(self._run_delivery(delivery, own_items, byte_count))
                self._deliveries[task] = own_items
                task.add_done_callback(self._deliveries.pop)

    async def _run_delivery(self, delivery: Delivery, items: dict[int, ReadItem], byte_count: int) -> None:
        try:
            try:
                await delivery.submit_messages()
                dead_indexes = await self._write_dead_letters(delivery, items, set())
            finally:
                self._unsubmitted.add_items(-len(items), -byte_count)
            self._has_new_submission.set()
            await delivery.confirm_messages()
            dead_indexes |= await self._write_dead_letters(delivery, items, dead_indexes)
        finally:
            self._unfinished.add_items(-len(items), -byte_count)
        statuses = (result.status for index, result in delivery.results.items() if index not in dead_indexes)
        self._metrics.count_results(self._kind, statuses)
        self._finished_items += items.values()

    async def _write_dead_letters(
        self, delivery: Delivery, items: dict[int, ReadItem], written_indexes: set[int]
    ) -> set[int]:
        """Return the indexes of the new letters."""
        letters = {
            index: (items[index].source, result)
            for index, result in delivery.results.items()
            if result.status == "invalid" and index not in written_indexes
        }
        if letters:
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(self._writer_thread, self._dead_letters.write_letters, list(letters.values()))
            source, _ = letters[min(letters)]
            if isinstance(source, UnreadableRange):
                logger.error("cannot read the %s at %s: %s", self._kind, describe_position(source), source.reason)
                self._metrics.count_dead_letters(self._kind, "unreadable", source.message_count)
            else:
                logger.warning("dead-lettered %d %s from %s", len(letters), self._kind, describe_position(source))
                self._metrics.count_dead_letters(self._kind, "invalid", len(letters))
        return set(letters)
