"""Decodes the values of messages. The gateway validates the items, so they obey exactly the rules of a request."""

import re
import time
from datetime import UTC, datetime
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec import UNSET, Meta, Raw, Struct, UnsetType

from expunge.api import normalize_reference
from expunge.data.records.json_strings import decode_replacing_surrogates, has_repeated_key
from expunge.data.records.rounded_ids import SPREADSHEET_DIGIT_COUNT
from expunge.errors import InvalidInputError

Item = TypeVar("Item")

_ABSENT, _NULL = Raw(), Raw(b"null")
# A superset of the JSON of the ids that may have been rounded. The second alternative is an escaped digit.
_LONG_NUMBER_PATTERN = re.compile(rb"\d{%d}\d|\\u003\d" % SPREADSHEET_DIGIT_COUNT)


class Payload(NamedTuple):
    value: bytes | None
    # The message's Unix time. None if it has none.
    created_at: float | None


class ErasureMessage(Struct, forbid_unknown_fields=True):
    """The body of `POST /v1/erasures`, or one `user_id` with an optional `record_id`."""

    user_id: Raw = _ABSENT
    record_id: Raw = _ABSENT
    user_ids: list[Raw] | None = None
    records: list[Raw] | UnsetType | None = UNSET
    verbatim_ids: bool | None = None
    requested_at: Annotated[datetime, Meta(tz=True)] | None = None
    reference: str | None = None


class Erasure(NamedTuple):
    user_ids: list[Raw]
    records: list[Raw]
    verbatim_ids: bool
    requested_at: datetime | None
    reference: str | None

    def get_group_key(self) -> object:
        """The messages of one key form one erasure, so a wave costs the leader few. It gets their earliest time.

        The check for rounding compares the ids of a request, so a list that it may refuse has a key of its own.
        """
        items = self.user_ids + self.records
        if len(items) > 1 and not self.verbatim_ids and _LONG_NUMBER_PATTERN.search(b" ".join(items)):
            return object()
        return self.verbatim_ids, self.reference, self.requested_at and int(self.requested_at.timestamp())


_RAW_DECODER = msgspec.json.Decoder(Raw)
_FIELDS_DECODER = msgspec.json.Decoder(dict[str, Raw])
_ERASURE_DECODER = msgspec.json.Decoder(ErasureMessage)


def decode_record(payload: Payload) -> Raw:
    return _decode_value(payload, _RAW_DECODER)


def _decode_value(payload: Payload, decoder: "msgspec.json.Decoder[Item]") -> Item:
    if payload.value is None:
        raise InvalidInputError("the message has no value; a deletion must be a JSON object on the erasures topic")
    return decode_replacing_surrogates(decoder.decode, payload.value)


def decode_erasure(payload: Payload) -> Erasure:
    message = _decode_value(payload, _ERASURE_DECODER)
    if has_repeated_key((payload.value or b"").decode("utf-8-sig", "replace")):
        raise InvalidInputError("an object repeats a key; give all values of a list under one key")
    _check_single_reading(message)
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
    return Erasure(user_ids, records, bool(message.verbatim_ids), requested_at, normalize_reference(message.reference))


def _check_single_reading(message: ErasureMessage) -> None:
    """Refuse a message that may mean a user's records, and would erase the whole user."""
    has_user_id, has_record_id = (value not in (_ABSENT, _NULL) for value in (message.user_id, message.record_id))
    # Like a null record_id, an empty or null list of records may be a lost value.
    has_lost_records = has_user_id and not has_record_id and message.records is not UNSET
    if has_lost_records or ((has_user_id or has_record_id) and (message.user_ids or message.records)):
        raise InvalidInputError("give either user_id with an optional record_id, or user_ids and records, but not both")
    if message.user_ids and not all(map(_has_user_id, message.records or ())):
        raise InvalidInputError("an item of records has no user_id, and user_ids would erase whole users")


def _has_user_id(record: Raw) -> bool:
    try:
        return _FIELDS_DECODER.decode(record).get("user_id", _NULL) != _NULL
    except msgspec.DecodeError:
        return False
