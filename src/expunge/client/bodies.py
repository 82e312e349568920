"""Encoding of request bodies, with the checks that JSON would make impossible for the server."""

import math
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from numbers import Integral
from typing import Any, NamedTuple, SupportsIndex, TypeVar
from uuid import UUID

import msgspec

from expunge.api import MAX_ERASURE_IDS, MAX_INGEST_RECORDS, ItemResult, normalize_reference
from expunge.errors import InvalidInputError

Item = TypeVar("Item")

INGEST_CHUNK_BYTES = 8 * 1024**2

Id = str | int | UUID
Record = Mapping[str, Any]


class RecordChunk(NamedTuple):
    first_index: int
    body: bytes


def _is_missing_value(value: object) -> bool:
    """Recognize None, NaN, `pandas.NaT` and `pandas.NA`."""
    return math.isnan(value) if isinstance(value, float) else type(value).__name__ in ("NoneType", "NaTType", "NAType")


def convert_value(value: object) -> object:
    """Convert a NumPy or pandas value to a type that JSON supports."""
    if _is_missing_value(value):
        return None
    if isinstance(value, datetime):
        return value.isoformat()
    if hasattr(value, "astype") and type(value).__name__ == "datetime64":
        # `tolist` returns an integer for nanoseconds, and a date without a time for days.
        return value.astype("datetime64[us]").tolist()
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"type {type(value).__name__} is not supported")


_encoder = msgspec.json.Encoder(enc_hook=convert_value)


def encode_json(value: object, location: str) -> bytes:
    try:
        return _encoder.encode(value)
    except UnicodeEncodeError:
        raise InvalidInputError(f"{location}: a string is not valid Unicode") from None
    except TypeError as error:
        raise InvalidInputError(f"{location}: {error}") from error


def encode_id_body(fields: dict[str, object], location: str, verbatim_ids: bool) -> bytes:
    return encode_json(fields | {"verbatim_ids": verbatim_ids}, location)


def check_collection(values: object, parameter_name: str, max_dimension_count: int = 1) -> None:
    """Refuse a single value or a table, whose iteration would yield characters, keys or column labels."""
    # The `columns` of a SQLAlchemy result is a method, and the result iterates over rows.
    has_columns = hasattr(values, "columns") and not callable(values.columns)
    if has_columns or len(getattr(values, "shape", ())) > max_dimension_count:
        raise InvalidInputError(
            f"{parameter_name} must be a list, not a table ({type(values).__name__}); select one column for ids or"
            " texts, and convert the rows to a list for records or features"
        )
    if isinstance(values, str | bytes | bytearray | memoryview | Mapping) or not isinstance(values, Iterable):
        raise InvalidInputError(f"{parameter_name} must be a list or another iterable, not {type(values).__name__}")


def convert_id(value: object, location: str) -> str:
    if isinstance(value, str | UUID):
        return str.__str__(value) if isinstance(value, str) else str(value)
    scalar = value
    # `__index__` proves no integer: a boolean or a float of PyTorch has it, and so has a null of Arrow.
    if isinstance(value, SupportsIndex):
        scalar = value.as_py() if hasattr(value, "as_py") else value.tolist() if hasattr(value, "tolist") else value
    if isinstance(scalar, SupportsIndex) and not isinstance(scalar, bool):
        return str(operator.index(scalar))
    raise InvalidInputError(f"{location} must be a string or an integer, not {type(scalar).__name__}")


def check_record(record: object, index: int) -> None:
    if not isinstance(record, Mapping):
        raise InvalidInputError(f"records[{index}] must be a dict, not {type(record).__name__}")


def encode_prediction_body(
    texts: Iterable[str] | None, features: Iterable[Sequence[float]] | None, ensemble: str | None = None
) -> bytes:
    fields: dict[str, object] = {}
    if texts is not None:
        check_collection(texts, "texts")
        fields["texts"] = texts = list(texts)
        for index, text in enumerate(texts):
            if not isinstance(text, str):
                raise InvalidInputError(f"texts[{index}] must be a string, not {type(text).__name__}")
    if features is not None:
        check_collection(features, "features", max_dimension_count=2)
        fields["features"] = list(features)
    if not fields:
        raise InvalidInputError("pass texts, features or both")
    return encode_json(fields | {"ensemble": ensemble}, " or ".join(fields))


class ItemEncoder:
    """Encodes the items of one list of a request with `per_item=true`. A `msgspec.Raw` is sent as it is."""

    def __init__(self, encode_valid_item: Callable[[Any, int], bytes]) -> None:
        self._encode_valid_item = encode_valid_item
        self._errors: dict[int, ItemResult] = {}

    def encode_item(self, item: object, index: int) -> bytes | msgspec.Raw:
        """An item that has no JSON form is sent as null, which keeps the indexes, and which the gateway refuses."""
        try:
            return item if isinstance(item, msgspec.Raw) else self._encode_valid_item(item, index)
        except InvalidInputError as error:
            self._errors[index] = ItemResult("invalid", str(error))
            return b"null"

    def encode_items(self, items: Iterable[object], parameter_name: str) -> list[msgspec.Raw]:
        check_collection(items, parameter_name)
        return [msgspec.Raw(self.encode_item(item, index)) for index, item in enumerate(items)]

    def merge_results(self, results: list[ItemResult]) -> list[ItemResult]:
        """Return the gateway's `results`, with the reasons of the items that were sent as null."""
        return [self._errors.get(index, result) for index, result in enumerate(results)] if self._errors else results


def convert_user_ids(user_ids: Iterable[Id]) -> list[str]:
    check_collection(user_ids, "user_ids")
    values: list[Any] = list(user_ids)
    # Checking each type once is far faster than `convert_id` for each value.
    types = set(map(type, values))
    if types <= {str}:
        return values
    if all(issubclass(item, Integral) and not issubclass(item, bool) for item in types):
        return list(map(str, map(operator.index, values)))
    return [convert_id(user_id, f"user_ids[{index}]") for index, user_id in enumerate(values)]


def encode_user_ids(user_ids: Iterable[Id], verbatim_ids: bool = False) -> bytes:
    return encode_id_body({"user_ids": convert_user_ids(user_ids)}, "user_ids", verbatim_ids)


def encode_user_request(user_id: Id, verbatim_ids: bool) -> bytes:
    return encode_id_body({"user_id": convert_id(user_id, "user_id")}, "user_id", verbatim_ids)


def encode_receipt_request(
    erasure_id: str | None, user_id: Id | None, check_version: int | None, verbatim_ids: bool = False
) -> bytes:
    user_id = None if user_id is None else convert_id(user_id, "user_id")
    return encode_id_body(
        {"erasure_id": erasure_id, "user_id": user_id, "check_version": check_version}, "user_id", verbatim_ids
    )


def convert_record_key(record: Record, index: int) -> dict[str, str]:
    check_record(record, index)
    return {name: convert_id(record.get(name), f"records[{index}].{name}") for name in ("user_id", "record_id")}


def convert_record_keys(records: Iterable[Record]) -> list[dict[str, str]]:
    check_collection(records, "records")
    return [convert_record_key(record, index) for index, record in enumerate(records)]


def encode_erasure_body(
    user_ids: Iterable[Id],
    records: Iterable[Record],
    verbatim_ids: bool = False,
    requested_at: datetime | None = None,
    reference: str | None = None,
) -> bytes:
    ids = convert_user_ids(user_ids)
    return _encode_erasure_lists(ids, convert_record_keys(records), verbatim_ids, requested_at, reference)


class ErasureItemBody:
    """The body of an erasure with `per_item=true`, and the encoders of its two lists."""

    def __init__(
        self,
        user_ids: Iterable[object],
        records: Iterable[object],
        verbatim_ids: bool,
        requested_at: datetime | None,
        reference: str | None,
    ) -> None:
        self.users = ItemEncoder(lambda item, index: encode_json(convert_id(item, f"user_ids[{index}]"), "user_ids"))
        self.records = ItemEncoder(lambda item, index: encode_json(convert_record_key(item, index), "records"))
        ids, keys = self.users.encode_items(user_ids, "user_ids"), self.records.encode_items(records, "records")
        self.data = _encode_erasure_lists(ids, keys, verbatim_ids, requested_at, reference)


def encode_search_body(user_ids: Sequence[object], keys: Sequence[object]) -> bytes:
    """The items are converted or encoded. A gateway of 0.8.0 refuses `records`, even an empty list."""
    return encode_id_body({"user_ids": user_ids} | ({"records": keys} if keys else {}), "user_ids or records", False)


def select_accepted_items(items: Sequence[Item], results: Sequence[ItemResult]) -> list[Item]:
    return [item for item, result in zip(items, results, strict=True) if result.status == "accepted"]


def _encode_erasure_lists(
    ids: Sequence[object],
    keys: Sequence[object],
    verbatim_ids: bool,
    requested_at: datetime | None,
    reference: str | None,
) -> bytes:
    id_count = len(ids) + len(keys)
    if not 1 <= id_count <= MAX_ERASURE_IDS:
        raise InvalidInputError(f"an erasure takes 1 to {MAX_ERASURE_IDS:,} user_ids and records, not {id_count:,}")
    fields: dict[str, object] = {"user_ids": ids, "records": keys}
    if requested_at is not None:
        fields["requested_at"] = requested_at
    if reference := normalize_reference(reference):
        fields["reference"] = reference
    return encode_id_body(fields, "user_ids or records", verbatim_ids)


def encode_record(record: Record, index: int) -> bytes:
    check_record(record, index)
    location = f"records[{index}]"
    fields = {**record, "user_id": convert_id(record.get("user_id"), f"{location}.user_id")}
    if (record_id := fields.get("record_id")) is not None:
        fields["record_id"] = None if _is_missing_value(record_id) else convert_id(record_id, f"{location}.record_id")
    # JSON encoding would turn bytes into Base64 text.
    if not isinstance(fields.get("text", ""), str):
        raise InvalidInputError(f"{location}.text must be a string, not {type(fields['text']).__name__}")
    data = encode_json(fields, location)
    if b"null" in data:
        _check_finite_numbers(fields, location)
    return data


def _check_finite_numbers(fields: Record, location: str) -> None:
    """JSON encoding turns infinity and NaN into null, which means absent. Only NaN stands for a missing value.

    An absent `weight` is 1, and NaN is also the result of a failed calculation, so that field refuses both.
    """
    for name, value in fields.items():
        if type(value) is str or value is None:
            continue
        if name == "labels" and isinstance(value, Mapping):
            _check_finite_numbers({f"labels.{key}": item for key, item in value.items()}, location)
        number = value.tolist() if getattr(value, "ndim", None) == 0 else value
        if isinstance(number, float) and (math.isinf(number) or (name == "weight" and math.isnan(number))):
            raise InvalidInputError(f"{location}.{name} must be finite, not {number}; use None for an absent value")


def split_record_chunk(chunk: RecordChunk) -> list[RecordChunk]:
    """Return the two halves of `chunk`, or nothing if it has only one record."""
    fields = msgspec.json.decode(chunk.body, type=dict[str, msgspec.Raw])
    records = msgspec.json.decode(fields["records"], type=list[msgspec.Raw])
    if (middle_index := len(records) // 2) == 0:
        return []
    return [
        RecordChunk(chunk.first_index + start, _encoder.encode(fields | {"records": records[start:end]}))
        for start, end in ((0, middle_index), (middle_index, len(records)))
    ]


def encode_record_chunks(
    records: Iterable[object],
    verbatim_ids: bool = False,
    encode: Callable[[Any, int], bytes | msgspec.Raw] = encode_record,
) -> Iterator[RecordChunk]:
    """Yield bodies for POST /v1/records, reading `records` one chunk at a time."""
    check_collection(records, "records")
    first_index = 0
    size = 0
    encoded_records: list[msgspec.Raw] = []
    for index, record in enumerate(records):
        if len(encoded_records) == MAX_INGEST_RECORDS or size >= INGEST_CHUNK_BYTES:
            yield RecordChunk(first_index, encode_id_body({"records": encoded_records}, "records", verbatim_ids))
            first_index, size, encoded_records = index, 0, []
        encoded_records.append(msgspec.Raw(encode(record, index)))
        size += len(encoded_records[-1])
    if encoded_records:
        yield RecordChunk(first_index, encode_id_body({"records": encoded_records}, "records", verbatim_ids))
