"""Makes the values of messages durable in the cluster. This module imports no Kafka client.

The gateway validates the items, so a message obeys exactly the rules of a request. Nothing is added to a record, so a
redelivered one is identical to the stored one, and collapses with it.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from datetime import UTC, datetime
from itertools import islice
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Raw, Struct

from expunge.api import ACCEPTED_ITEM, ItemResult, normalize_reference
from expunge.client.async_client import AsyncClient
from expunge.client.failover import CertificateError
from expunge.data.records.json_strings import decode_replacing_surrogates, has_repeated_key
from expunge.errors import DamagedIdError, ExpungeError, ForbiddenError, InvalidInputError, UnauthorizedError

logger = logging.getLogger(__name__)

Item = TypeVar("Item")

RETRY_DELAY_SECONDS = 1
_ABSENT, _NULL = Raw(), Raw(b"null")


class Payload(NamedTuple):
    value: bytes | None
    # The message's Unix time. None if it has none.
    created_at: float | None


class ErasureMessage(Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/erasures`, or one `user_id` with an optional `record_id`."""

    user_id: Raw = _ABSENT
    record_id: Raw = _ABSENT
    user_ids: list[Raw] | None = None
    records: list[Raw] | None = None
    verbatim_ids: bool | None = None
    requested_at: Annotated[datetime, Meta(tz=True)] | None = None
    reference: str | None = None


class _Erasure(NamedTuple):
    user_ids: list[Raw]
    records: list[Raw]
    verbatim_ids: bool
    requested_at: datetime | None
    reference: str | None

    def get_group_key(self) -> object:
        """The messages of one key form one erasure, so a wave costs the leader few. It gets their earliest time."""
        return self.verbatim_ids, self.reference, self.requested_at and int(self.requested_at.timestamp())


_RAW_DECODER = msgspec.json.Decoder(Raw)
_ERASURE_DECODER = msgspec.json.Decoder(ErasureMessage)


async def deliver_records(client: AsyncClient, payloads: Sequence[Payload]) -> list[ItemResult]:
    """Return a result for each of `payloads`, once each valid one is durable."""

    async def send_records(records: list[Raw]) -> list[ItemResult]:
        return (await client.ingest_items(records)).items or []

    results, records = _decode_payloads(payloads, lambda payload: _decode_value(payload, _RAW_DECODER))
    results.update(zip(records, await _send_items(send_records, list(records.values())), strict=True))
    return [results[index] for index in range(len(payloads))]


async def deliver_erasures(client: AsyncClient, payloads: Sequence[Payload]) -> list[ItemResult]:
    """Like `deliver_records`. A message with an invalid item is invalid, although its valid items are erased."""

    async def send_erasures(group: list[_Erasure]) -> list[ItemResult]:
        items = await client.erase_items(
            [user_id for erasure in group for user_id in erasure.user_ids],
            [record for erasure in group for record in erasure.records],
            wait="queued",
            requested_at=min(filter(None, (erasure.requested_at for erasure in group)), default=None),
            verbatim_ids=group[0].verbatim_ids,
            reference=group[0].reference,
        )
        user_results, record_results = iter(items.user_ids), iter(items.records)
        return [
            _merge_results([*islice(user_results, len(item.user_ids)), *islice(record_results, len(item.records))])
            for item in group
        ]

    async def deliver_group(indexes: list[int]) -> None:
        group_results = await _send_items(send_erasures, [erasures[index] for index in indexes])
        results.update(zip(indexes, group_results, strict=True))

    results, erasures = _decode_payloads(payloads, _decode_erasure)
    groups = defaultdict(list)
    for index, erasure in erasures.items():
        groups[erasure.get_group_key()].append(index)
    async with asyncio.TaskGroup() as tasks:
        for indexes in groups.values():
            tasks.create_task(deliver_group(indexes))
    return [results[index] for index in range(len(payloads))]


def _decode_payloads(
    payloads: Sequence[Payload], decode: Callable[[Payload], Item]
) -> tuple[dict[int, ItemResult], dict[int, Item]]:
    """Return the results of the invalid payloads and the items of the others, both by index."""
    results, items = {}, {}
    for index, payload in enumerate(payloads):
        try:
            items[index] = decode(payload)
        except (msgspec.DecodeError, InvalidInputError, UnicodeDecodeError, RecursionError) as error:
            results[index] = ItemResult("invalid", str(error))
    return results, items


def _decode_value(payload: Payload, decoder: "msgspec.json.Decoder[Item]") -> Item:
    if payload.value is None:
        raise InvalidInputError("the message has no value; a deletion must be a JSON object on the erasures topic")
    return decode_replacing_surrogates(decoder.decode, payload.value)


def _decode_erasure(payload: Payload) -> _Erasure:
    message = _decode_value(payload, _ERASURE_DECODER)
    if has_repeated_key((payload.value or b"").decode("utf-8-sig", "replace")):
        raise InvalidInputError("an object repeats a key; give all values of a list under one key")
    user_ids, records = message.user_ids or [], message.records or []
    # A null record_id beside a user_id is invalid. It may be a lost value, and a user's erasure cannot be undone.
    if message.record_id != _ABSENT and not (message.record_id == _NULL and message.user_id in (_ABSENT, _NULL)):
        records.append(Raw(msgspec.json.encode({"user_id": message.user_id or _NULL, "record_id": message.record_id})))
    elif message.user_id not in (_ABSENT, _NULL):
        user_ids.append(message.user_id)
    if not user_ids and not records:
        raise InvalidInputError("the message has no user_id, user_ids or records")
    requested_at = message.requested_at
    if requested_at is None and payload.created_at is not None:
        # A producer's wrong clock must not make its erasure invalid.
        requested_at = datetime.fromtimestamp(min(max(payload.created_at, 0), time.time()), UTC)
    return _Erasure(user_ids, records, bool(message.verbatim_ids), requested_at, normalize_reference(message.reference))


def _merge_results(results: list[ItemResult]) -> ItemResult:
    if not (invalid_results := [result for result in results if result.status == "invalid"]):
        return ACCEPTED_ITEM
    first = invalid_results[0]
    if len(results) == 1:
        return first
    summary = f"{len(invalid_results)} of {len(results)} items are invalid, and the others are erased"
    return ItemResult("invalid", f"{summary}; the first has index {results.index(first)}: {first.reason}", first.field)


async def _send_items(send: Callable[[list[Item]], Awaitable[list[ItemResult]]], items: list[Item]) -> list[ItemResult]:
    """Retry until the cluster answers. A request that is refused as a whole is halved until the cause is alone."""
    while items:
        try:
            return await send(items)
        except (UnauthorizedError, ForbiddenError):
            raise
        except (InvalidInputError, DamagedIdError) as error:
            if isinstance(error.__cause__, CertificateError):  # The request was not sent.
                raise
            if len(items) == 1:
                return [ItemResult("invalid", str(error))]
            middle_index = len(items) // 2
            return await _send_items(send, items[:middle_index]) + await _send_items(send, items[middle_index:])
        except ExpungeError as error:
            logger.warning("retrying %d messages: %s", len(items), error)
            await asyncio.sleep(RETRY_DELAY_SECONDS)
    return []
