"""Separates the valid items of an erasure's body from the invalid ones, for `per_item=true`."""

from collections.abc import Callable
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from expunge.api import ErasureBody, ErasureInfo, ErasureItemResults, ItemResult, RecordKey
from expunge.config import EnsembleConfig
from expunge.data.records.json_items import DecodedItems, ItemBody, create_item_results
from expunge.data.records.schema import InvalidRecordError
from expunge.services.gateway.erasure_requests import check_id_count, iterate_id_errors
from expunge.services.gateway.http import MAX_BODY_VALUE_COUNT

_ID_DECODER: msgspec.json.Decoder[str | int] = msgspec.json.Decoder(str | int)
_KEY_DECODER = msgspec.json.Decoder(RecordKey)


class ErasureItems(NamedTuple):
    # The request with only its valid items, or None if it has none.
    valid_body: ErasureBody | None
    user_results: list[ItemResult]
    record_results: list[ItemResult]

    def create_reply(self, erasure: ErasureInfo | None) -> ErasureItemResults:
        return ErasureItemResults(erasure, self.user_results, self.record_results)


def separate_erasure_items(data: bytes, ensemble: EnsembleConfig) -> ErasureItems:
    body = ItemBody(data, ErasureBody, ("user_ids", "records"), MAX_BODY_VALUE_COUNT)
    check_id_count(sum(map(len, body.lists.values())))
    users, keys = body.decode_items("user_ids", _ID_DECODER), body.decode_items("records", _KEY_DECODER)
    is_verbatim = bool(body.options.verbatim_ids)
    user_rules = ensemble.user_id_type, is_verbatim, None if is_verbatim else ensemble.user_id_pattern
    rules_by_field = {"user_id": user_rules, "record_id": (ensemble.record_id_type, is_verbatim, None)}

    def reject_invalid_ids(items: DecodedItems[Any], field: str, get_id: Callable[[Any], str | int]) -> bool:
        indexes = list(items.values)
        errors = list(iterate_id_errors(list(map(get_id, items.values.values())), *rules_by_field[field]))
        for row, reason in errors:
            items.reject_item(indexes[row], InvalidRecordError(indexes[row], field, reason))
        return bool(errors)

    # The check for a spreadsheet's rounding compares the ids of a list, so removing one can make others invalid.
    while reject_invalid_ids(users, "user_id", lambda user_id: user_id):
        pass
    while any(reject_invalid_ids(keys, field, attrgetter(field)) for field in rules_by_field):
        pass
    valid_body = replace(body.options, user_ids=tuple(users.values.values()), records=tuple(keys.values.values()))
    return ErasureItems(
        valid_body if users.values or keys.values else None,
        create_item_results(len(body.lists["user_ids"]), users.errors),
        create_item_results(len(body.lists["records"]), keys.errors),
    )
