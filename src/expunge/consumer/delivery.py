"""Makes the values of messages durable in the cluster. This module imports no Kafka client.

A message's result does not depend on the others of its request. Nothing is added to a record, so a redelivered one is
identical to the stored one, and collapses with it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import islice
from typing import TypeVar

import msgspec
from msgspec import Raw

from expunge.api import ACCEPTED_ITEM, ItemResult
from expunge.client.bodies import select_accepted_items
from expunge.consumer.archive_watcher import ArchiveWatcher
from expunge.consumer.client import ConsumerClient
from expunge.consumer.messages import Erasure, Payload, decode_erasure, decode_record
from expunge.consumer.retries import Results, Send, send_until_answered
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_PREFIX
from expunge.errors import DamagedIdError, ExpungeError, InvalidInputError, UnavailableError

Item = TypeVar("Item")

MAX_SEARCH_DELAY_SECONDS = 60


class Sender:
    """What the deliveries of one kind share."""

    def __init__(self, client: ConsumerClient) -> None:
        self.client = client
        self.archive = ArchiveWatcher(client)
        # Whether the last attempt of a submission found the cluster unavailable. That submission is being repeated.
        self.is_cluster_unavailable = False

    async def submit_messages(self, send: Send, indexes: list[int]) -> Results:
        async def send_attempt(indexes: list[int]) -> list[ItemResult]:
            try:
                results = await send(indexes)
            except ExpungeError as error:
                self.is_cluster_unavailable = isinstance(error, UnavailableError)
                raise
            self.is_cluster_unavailable = False
            return results

        async def send_alone(index: int) -> None:
            results.update(await send_until_answered(send_attempt, [index]))

        results = await send_until_answered(send_attempt, indexes)
        if len(indexes) > 1:
            # The check for rounding compares the ids of a request, which here come from unrelated messages.
            async with asyncio.TaskGroup() as tasks:
                for index, result in results.items():
                    if (result.reason or "").startswith(ROUNDED_COLUMN_PREFIX):
                        tasks.create_task(send_alone(index))
        return results


class Delivery:
    """Messages that share a request. This base class stands for those that have their `results` without one."""

    def __init__(self, results: Results) -> None:
        self.results = results

    async def submit_messages(self) -> None:
        """Give each message a result. The valid ones are then durable on the cluster's disks."""

    async def confirm_messages(self) -> None:
        """Return once the messages' offsets may be committed. A result may become invalid meanwhile."""


class RecordDelivery(Delivery):
    def __init__(self, sender: Sender, records: dict[int, Raw]) -> None:
        super().__init__(dict.fromkeys(records, ACCEPTED_ITEM))
        self._sender, self._records = sender, records

    async def submit_messages(self) -> None:
        self.results = await self._sender.submit_messages(self._send_records, list(self._records))

    async def _send_records(self, indexes: list[int]) -> list[ItemResult]:
        return (await self._sender.client.ingest_items([self._records[index] for index in indexes])).items or []


class ErasureDelivery(Delivery):
    """A message with an invalid item is invalid, although its valid items are erased."""

    def __init__(self, sender: Sender, erasures: dict[int, Erasure]) -> None:
        super().__init__(dict.fromkeys(erasures, ACCEPTED_ITEM))
        self._sender, self._erasures = sender, erasures
        self._queued_erasure_ids: list[str] = []
        # For each message that needs a search for damaged ids: the id of its erasure, and its accepted items.
        self._searches: dict[int, tuple[str, list[Raw], list[Raw]]] = {}

    async def submit_messages(self) -> None:
        self._queued_erasure_ids, self._searches = [], {}
        self.results = await self._sender.submit_messages(self._send_erasures, list(self._erasures))

    async def confirm_messages(self) -> None:
        """A restore or a rollback loses an erasure that the ledger archive lacks, which is then submitted again."""
        while not all(await asyncio.gather(*map(self._sender.archive.wait_for_erasure, self._queued_erasure_ids))):
            await self.submit_messages()
        results = await send_until_answered(self._search_damaged_ids, list(self._searches), MAX_SEARCH_DELAY_SECONDS)
        self.results = self.results | {index: item for index, item in results.items() if item.status == "invalid"}

    async def _send_erasures(self, indexes: list[int]) -> list[ItemResult]:
        group = [self._erasures[index] for index in indexes]
        reply, needs_search = await self._sender.client.submit_items(
            [user_id for erasure in group for user_id in erasure.user_ids],
            [record for erasure in group for record in erasure.records],
            requested_at=min(filter(None, (erasure.requested_at for erasure in group)), default=None),
            verbatim_ids=group[0].verbatim_ids,
            reference=group[0].reference,
        )
        # An acknowledged erasure is in the archive.
        if reply.erasure and reply.erasure.state == "queued":
            self._queued_erasure_ids.append(reply.erasure.id)
        all_user_results, all_record_results, results = iter(reply.user_ids), iter(reply.records), []
        for index, erasure in zip(indexes, group, strict=True):
            user_results = list(islice(all_user_results, len(erasure.user_ids)))
            record_results = list(islice(all_record_results, len(erasure.records)))
            results.append(_merge_results([*user_results, *record_results]))
            if reply.erasure and needs_search:
                user_ids = select_accepted_items(erasure.user_ids, user_results)
                records = select_accepted_items(erasure.records, record_results)
                if user_ids or records:
                    self._searches[index] = reply.erasure.id, user_ids, records
        return results

    async def _search_damaged_ids(self, indexes: list[int]) -> list[ItemResult]:
        user_ids = [msgspec.json.decode(user_id) for index in indexes for user_id in self._searches[index][1]]
        records = [msgspec.json.decode(record) for index in indexes for record in self._searches[index][2]]
        if damaged_ids := await self._sender.client.find_damaged_ids(user_ids, records):
            record_count = sum(item.record_count for item in damaged_ids)
            raise DamagedIdError.from_record_count(self._searches[indexes[0]][0], record_count)
        return [ACCEPTED_ITEM] * len(indexes)


def create_record_deliveries(sender: Sender, payloads: Sequence[Payload]) -> list[Delivery]:
    """Each index of `payloads` is a key of exactly one delivery's `results`."""
    results, records = _decode_payloads(payloads, decode_record)
    return [Delivery(results), RecordDelivery(sender, records)]


def create_erasure_deliveries(sender: Sender, payloads: Sequence[Payload]) -> list[Delivery]:
    """Like `create_record_deliveries`."""
    results, erasures = _decode_payloads(payloads, decode_erasure)
    groups: defaultdict[object, dict[int, Erasure]] = defaultdict(dict)
    for index, erasure in erasures.items():
        groups[erasure.get_group_key()][index] = erasure
    return [Delivery(results), *(ErasureDelivery(sender, group) for group in groups.values())]


def _decode_payloads(payloads: Sequence[Payload], decode: Callable[[Payload], Item]) -> tuple[Results, dict[int, Item]]:
    """Return the results of the invalid payloads and the items of the others, both by index."""
    results, items = {}, {}
    for index, payload in enumerate(payloads):
        try:
            items[index] = decode(payload)
        except (msgspec.DecodeError, InvalidInputError, UnicodeDecodeError, RecursionError) as error:
            results[index] = ItemResult("invalid", str(error))
    return results, items


def _merge_results(results: list[ItemResult]) -> ItemResult:
    if not (invalid_results := [result for result in results if result.status == "invalid"]):
        return ACCEPTED_ITEM
    first = invalid_results[0]
    if len(results) == 1:
        return first
    summary = f"{len(invalid_results)} of {len(results)} items are invalid, and the others are erased"
    return ItemResult("invalid", f"{summary}; the first has index {results.index(first)}: {first.reason}", first.field)
