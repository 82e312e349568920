"""Decodes the JSON body of `POST /v1/records`."""

import re
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, chain
from operator import attrgetter
from typing import Annotated, Literal

import msgspec
import pyarrow as pa

from expunge.api import MAX_INGEST_RECORDS, MAX_REVISION
from expunge.config import EnsembleConfig
from expunge.data.records.extra_fields import reads_single_label
from expunge.data.records.json_items import ItemBody, create_item_error
from expunge.data.records.json_limits import check_value_count
from expunge.data.records.json_strings import REPEATED_KEY_REASON, decode_replacing_surrogates, find_repeated_key
from expunge.data.records.request_groups import split_requests
from expunge.data.records.rounded_ids import ROUNDED_INTEGER_REASON, find_rounded_integers, find_unproven_integers
from expunge.data.records.schema import (
    ID_FIELDS,
    UNREAD_LABEL_REASON,
    InvalidRecordError,
    PartitionedRecords,
    RecordChecks,
    UndeclaredFieldError,
    check_record_count,
    create_undeclared_field_error,
    get_input_field,
    list_declared_extra_fields,
    list_undeclared_fields,
    partition_records,
    validate_records,
)
from expunge.errors import InvalidInputError


class JsonRecord(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    user_id: str | int
    label: Literal[0, 1] | None = None
    labels: dict[str, Literal[0, 1] | bool | None] | None = None
    weight: float | None = None
    record_id: str | int | None = None
    text: str | None = None
    features: list[float] | None = None
    created_at: str | None = None
    revision: Annotated[int, msgspec.Meta(ge=0, le=MAX_REVISION)] | None = None


class RecordsBody(msgspec.Struct, forbid_unknown_fields=True):
    records: list[JsonRecord]
    verbatim_ids: bool | None = None


_JSON_DECODER = msgspec.json.Decoder(RecordsBody)
_RECORD_DECODER = msgspec.json.Decoder(JsonRecord)
_RECORD_ERROR = re.compile(r"(?P<reason>.* - at `\$)\.records\[(?P<row>\d+)\](?P<path>.*`)", re.DOTALL)
_EXTRA_TYPES = {"labels": pa.large_string(), "weight": pa.float64(), "features": pa.large_list(pa.float64())}


def _translate_decode_error(error: Exception) -> InvalidInputError:
    match = _RECORD_ERROR.fullmatch(str(error))
    if match is None:
        return InvalidInputError(f"invalid request body: {error}")
    return create_item_error(int(match["row"]), match["reason"] + match["path"])


def decode_json_records(body: bytes, ensemble: EnsembleConfig) -> pa.Table:
    """Return the validated records of a `POST /v1/records` body."""
    return decode_json_bodies([body], ensemble)[0]


def decode_json_bodies(bodies: list[bytes], ensemble: EnsembleConfig) -> list[pa.Table]:
    """Like `decode_json_records` for each body, with one validation. An error does not say which body is invalid."""
    requests = [_decode_request(body, ensemble) for body in bodies]
    if len({bool(request.verbatim_ids) for request in requests}) > 1:
        raise InvalidInputError("the bodies differ in verbatim_ids")
    records = [record for request in requests for record in request.records]
    check_record_count(len(records))
    has_verbatim_ids = bool(requests[0].verbatim_ids)
    checks = RecordChecks(has_verbatim_ids, is_ingest=True)
    table = validate_records(_create_table(records, ensemble), ensemble, checks=checks)
    for request in () if has_verbatim_ids else requests:
        for error in _iterate_rounded_integers(request.records, find_rounded_integers):
            raise error
    return split_requests(table, (len(request.records) for request in requests), has_verbatim_ids)


def partition_json_records(data: bytes, ensemble: EnsembleConfig) -> PartitionedRecords:
    """Like `decode_json_records`, but raise InvalidInputError only for a fault that belongs to no record."""
    body = ItemBody(data, RecordsBody, ("records",), _get_max_value_count(ensemble))
    check_record_count(len(body.lists["records"]))
    items = body.decode_items("records", _RECORD_DECODER)
    checks = RecordChecks(bool(body.options.verbatim_ids), is_ingest=True)
    indexes, records = list(items.values), list(items.values.values())
    rounded_integers = () if checks.verbatim_ids else _iterate_rounded_integers(records, find_unproven_integers)
    for error in chain(_iterate_undeclared_fields(records, ensemble), rounded_integers):
        items.reject_item(indexes[error.row_index], error)
    table, errors = partition_records(_create_table(list(items.values.values()), ensemble), ensemble, checks)
    indexes = list(items.values)
    return PartitionedRecords(table, items.errors | {indexes[row]: error for row, error in errors.items()})


def _get_max_value_count(ensemble: EnsembleConfig) -> int:
    list_size = ensemble.feature_count + ensemble.extra_feature_count + len(ensemble.label_names)
    return MAX_INGEST_RECORDS * (len(JsonRecord.__struct_fields__) + list_size)


def _decode_request(body: bytes, ensemble: EnsembleConfig) -> RecordsBody:
    check_value_count(body, _get_max_value_count(ensemble))
    try:
        request = decode_replacing_surrogates(_JSON_DECODER.decode, body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _translate_decode_error(error) from None
    if repetition := find_repeated_key(body):
        object_index, key = repetition
        if key in RecordsBody.__struct_fields__:
            raise InvalidInputError(f"invalid request body: the key {key} occurs more than once")
        # The `labels` of a record close before it does.
        object_counts = accumulate(1 + (record.labels is not None) for record in request.records)
        row_index = next((index for index, count in enumerate(object_counts) if count > object_index), 0)
        raise InvalidRecordError(row_index, f"{key:.100}", REPEATED_KEY_REASON)
    for undeclared_error in _iterate_undeclared_fields(request.records, ensemble):
        raise undeclared_error
    return request


def _iterate_undeclared_fields(records: list[JsonRecord], ensemble: EnsembleConfig) -> Iterator[InvalidRecordError]:
    for field in list_undeclared_fields(ensemble):
        for row_index, value in enumerate(map(attrgetter(field), records)):
            if value is not None:
                yield create_undeclared_field_error(row_index, field, ensemble)
    for row_index, record in enumerate(records if ensemble.label_names else ()):
        if record.labels is None and record.label is None:
            yield InvalidRecordError(row_index, "labels", "is required, and is {} if no label is known")
        if record.labels is None and not reads_single_label(ensemble):
            yield UndeclaredFieldError(row_index, "label", UNREAD_LABEL_REASON)


def _create_table(records: list[JsonRecord], ensemble: EnsembleConfig) -> pa.Table:
    field = get_input_field(ensemble)
    input_type = pa.large_list(pa.float64()) if ensemble.feature_count else pa.large_string()
    record_ids = [None if record.record_id is None else str(record.record_id) for record in records]
    columns = {
        "user_id": pa.array([str(record.user_id) for record in records], pa.large_string()),
        "record_id": pa.array(record_ids, pa.large_string()),
        field: pa.array([getattr(record, field) for record in records], input_type),
        "label": pa.array([record.label for record in records], pa.int8()),
        "created_at": pa.array([record.created_at for record in records], pa.large_string()),
    }
    if any(revisions := [record.revision for record in records]):
        columns["revision"] = pa.array(revisions, pa.int64())
    for field in list_declared_extra_fields(ensemble):
        values = list(map(attrgetter(field), records))
        if field == "labels":
            values = [None if value is None else msgspec.json.encode(value) for value in values]
        if any(value is not None for value in values):
            columns[field] = pa.array(values, _EXTRA_TYPES[field])
    return pa.table(columns)


def _iterate_rounded_integers(
    records: list[JsonRecord], find_indexes: Callable[[Iterable[object]], list[int] | None]
) -> Iterator[InvalidRecordError]:
    """Find what the conversion of integers to text hides."""
    for field in ID_FIELDS:
        for row_index in find_indexes(map(attrgetter(field), records)) or ():
            yield InvalidRecordError(row_index, field, ROUNDED_INTEGER_REASON)
