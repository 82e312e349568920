"""Decodes the lists of a JSON body one item at a time, so that an invalid item does not refuse the others."""

import difflib
import re
from collections.abc import Mapping
from typing import Generic, NamedTuple, TypeVar

import msgspec

from expunge.api import ACCEPTED_ITEM, ItemResult
from expunge.data.records.json_limits import check_value_count
from expunge.data.records.json_strings import (
    REPEATED_KEY_REASON,
    decode_replacing_surrogates,
    find_repeated_key,
    list_repeated_keys,
)
from expunge.data.records.named_labels import LABELS_REASON
from expunge.data.records.schema import InvalidRecordError
from expunge.errors import InvalidInputError

Item = TypeVar("Item")
Options = TypeVar("Options")

_FIELDS_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_LIST_DECODER = msgspec.json.Decoder(list[msgspec.Raw] | None)
_ITEM_ERROR = re.compile(r"(?P<reason>.*?)(?: - at `\$\.?(?P<field>\w*).*`)?", re.DOTALL)
_FIELD_IN_REASON = re.compile(r"field `(\w+)`")
_REASONS = {"label": "must be 0 or 1", "labels": LABELS_REASON}
_UNKNOWN_FIELD_PREFIX = "Object contains unknown field"
_UNKNOWN_WORD = re.compile(rf"{_UNKNOWN_FIELD_PREFIX} `([A-Za-z_]{{1,20}})`( - at `\$`)?")
_ITEM_FIELDS = ("user_id", "record_id", "text", "label", "labels", "weight", "features", "created_at", "revision")


def _is_misspelled_field(message: str) -> bool:
    """Any other unknown key may be an id, if a client keys its records by user."""
    match = _UNKNOWN_WORD.fullmatch(message)
    return match is not None and bool(difflib.get_close_matches(match[1].lower(), _ITEM_FIELDS, 1, cutoff=0.75))


def create_item_error(index: int, message: str) -> InvalidRecordError:
    """`message` is msgspec's, with a path that starts at the item."""
    if message.startswith(_UNKNOWN_FIELD_PREFIX) and not _is_misspelled_field(message):
        return InvalidRecordError(
            index, "(record)", "has an unknown field, whose name is omitted because it may be an id"
        )
    match = _ITEM_ERROR.fullmatch(message)
    assert match is not None
    named_field = _FIELD_IN_REASON.search(match["reason"])
    field = match["field"] or (named_field[1] if named_field else "(record)")
    return InvalidRecordError(index, field, _REASONS.get(field, match["reason"]))


def create_item_results(item_count: int, errors: Mapping[int, InvalidRecordError]) -> list[ItemResult]:
    """Return `accepted` for each index that is not in `errors`."""
    results = [ACCEPTED_ITEM] * item_count
    for index, error in errors.items():
        results[index] = ItemResult("invalid", error.reason, None if error.field == "(record)" else error.field)
    return results


class DecodedItems(NamedTuple, Generic[Item]):
    """Each index of the list is a key of exactly one of the two."""

    values: dict[int, Item]
    errors: dict[int, InvalidRecordError]

    def reject_item(self, index: int, error: InvalidRecordError) -> None:
        """An item keeps its first error."""
        self.values.pop(index, None)
        self.errors.setdefault(index, error)


class ItemBody(Generic[Options]):
    """`options` is the body with empty lists under `list_names`, and `lists` has their undecoded items."""

    def __init__(
        self, body: bytes, body_type: type[Options], list_names: tuple[str, ...], max_value_count: int
    ) -> None:
        check_value_count(body, max_value_count)
        try:
            fields = decode_replacing_surrogates(_FIELDS_DECODER.decode, body)
            self.lists = {name: _LIST_DECODER.decode(fields.get(name, b"null")) or [] for name in list_names}
            empty_lists = {name: msgspec.Raw(b"[]") for name in list_names if name in fields}
            self.options = msgspec.json.decode(msgspec.json.encode(fields | empty_lists), type=body_type)
            *item_keys, body_key = list_repeated_keys(body.decode("utf-8-sig", "replace"))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InvalidInputError(f"invalid request body: {error}") from None
        if body_key is not None:
            raise InvalidInputError(f"invalid request body: the key {body_key} occurs more than once")
        self._has_repeated_key = any(key is not None for key in item_keys)

    def decode_items(self, name: str, decoder: "msgspec.json.Decoder[Item]") -> DecodedItems[Item]:
        items = DecodedItems[Item]({}, {})
        for index, data in enumerate(self.lists[name]):
            try:
                items.values[index] = decoder.decode(data)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                items.errors[index] = create_item_error(index, str(error))
                continue
            if self._has_repeated_key and (repetition := find_repeated_key(bytes(data))):
                items.reject_item(index, InvalidRecordError(index, f"{repetition[1]:.100}", REPEATED_KEY_REASON))
        return items
