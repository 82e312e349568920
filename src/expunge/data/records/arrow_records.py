"""Encodes records as an Arrow IPC stream, and decodes the Arrow body of `POST /v1/records` in bounded memory.

The size of a stream does not bound the size of its records: buffers can be compressed, a dictionary or a string view
can repeat one value, and a column of nulls has no buffer. So the decoded size is computed before anything is expanded.
"""

import re
import struct
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pyarrow as pa

from expunge.api import MAX_ARROW_BODY_BYTES
from expunge.config import EnsembleConfig
from expunge.data.records.column_types import BINARY_TYPES, UUID_BYTES_TYPE, decode_dictionary
from expunge.data.records.dates import KEEP_UNDATED_METADATA
from expunge.data.records.named_labels import MAX_RECORD_LABEL_COUNT
from expunge.data.records.pandas_indexes import UNNAMED_INDEX_COLUMN, list_range_index_names
from expunge.data.records.request_groups import split_requests
from expunge.data.records.schema import (
    ID_FIELDS,
    PartitionedRecords,
    RecordChecks,
    check_record_count,
    concatenate_records,
    create_undeclared_field_error,
    decode_field,
    get_record_schema,
    list_declared_extra_fields,
    list_undeclared_fields,
    partition_records,
    validate_records,
)
from expunge.errors import InvalidInputError, OverloadedError, RequestTooLargeError

MAX_DECODED_BYTES = 2 * MAX_ARROW_BODY_BYTES
MAX_MESSAGE_COUNT = 64 * 1024
# Arrow copies a whole dictionary for each batch that follows a delta, which takes quadratic time.
MAX_DICTIONARY_COPY_BYTES = 8 * 1024**3
# Three string offsets, the timestamp and the label.
_FIXED_ROW_BYTES = 33
# Two more offsets and the weight.
_FIXED_EXTRA_BYTES = 20
# Validation lists every invalid row of its input, so it gets this many rows at a time.
_VALIDATION_ROW_COUNT = 256 * 1024
# Field indexes in Arrow's Message.fbs, from the root table to `RecordBatch.compression`.
_COMPRESSION_PATHS = {"record batch": (2, 3), "dictionary": (2, 1, 3)}
_LEGACY_COMPRESSION_KEY = b"ARROW:experimental_compression"
# A writer may repeat the end-of-stream marker, or pad its buffer with zeros.
_STREAM_PADDING = re.compile(rb"[\0\xff]*+")
# The schema metadata that stands for `verbatim_ids` of a JSON body.
VERBATIM_METADATA = {b"verbatim_ids": b"true"}
# `import` sets it, because it has checked the lengths of `features` against the whole file.
VECTOR_LENGTHS_METADATA = {b"keep_vector_lengths": b"true"}
_STRING_TYPES = (pa.string(), pa.large_string(), pa.string_view(), *BINARY_TYPES)
# The text of a decimal or a UUID takes at most this many times its stored size.
_MAX_TEXT_EXPANSION = 3


def encode_arrow_records(table: pa.Table) -> memoryview:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return memoryview(sink.getvalue()).cast("B")


def decode_arrow_records(body: bytes, ensemble: EnsembleConfig) -> pa.Table:
    """Return the validated records of an uncompressed Arrow IPC stream, or raise InvalidInputError."""
    return ArrowBody(body, ensemble).decode_records()


class ArrowBody:
    """A parsed stream. Nothing is expanded before `decode_records`, so the caller can reserve `decoded_bytes` first."""

    def __init__(self, body: bytes, ensemble: EnsembleConfig) -> None:
        self._body, self._ensemble = body, ensemble
        with _translate_arrow_errors():
            _check_messages(body)
            self._schema, self.decoded_bytes = _check_record_columns(body, ensemble)
            metadata = pa.ipc.open_stream(body).schema.metadata or {}
        self._checks = RecordChecks(
            verbatim_ids=VERBATIM_METADATA.items() <= metadata.items(),
            is_ingest=True,
            keeps_undated=KEEP_UNDATED_METADATA.items() <= metadata.items(),
            keeps_vector_lengths=VECTOR_LENGTHS_METADATA.items() <= metadata.items(),
        )

    def decode_records(self) -> pa.Table:
        return self._validate_records(self._read_table())

    def partition_records(self) -> PartitionedRecords:
        """Each record gets a result, so the stream has the limit of a JSON body."""
        table = self._read_table()
        check_record_count(table.num_rows)
        with _translate_arrow_errors():
            return partition_records(table, self._ensemble, self._checks)

    @staticmethod
    def decode_bodies(bodies: "list[ArrowBody]") -> list[pa.Table]:
        """Like `decode_records` for each body, with one validation. An error does not say which body is invalid."""
        indexes_by_kind = defaultdict(list)
        for index, body in enumerate(bodies):
            indexes_by_kind[body._schema, body._checks, body._ensemble].append(index)
        results: dict[int, pa.Table] = {}
        for (_, checks, _), indexes in indexes_by_kind.items():
            tables = [bodies[index]._read_table() for index in indexes]
            records = bodies[indexes[0]]._validate_records(pa.concat_tables(tables).combine_chunks())
            results.update(zip(indexes, split_requests(records, map(len, tables), checks.verbatim_ids), strict=True))
        return [results[index] for index in range(len(bodies))]

    def _read_table(self) -> pa.Table:
        with _translate_arrow_errors():
            batches = [
                pa.record_batch([decode_dictionary(batch[name]) for name in self._schema.names], schema=self._schema)
                for batch in pa.ipc.open_stream(self._body)
            ]
            table = pa.Table.from_batches(batches, self._schema)
            # The byte order of UUIDs is decided for a whole column.
            for index, name in enumerate(self._schema.names):
                if name in ID_FIELDS:
                    table = table.set_column(index, name, decode_field(table[name], name))
            return table

    def _validate_records(self, table: pa.Table) -> pa.Table:
        with _translate_arrow_errors():
            return concatenate_records(
                validate_records(table.slice(row, _VALIDATION_ROW_COUNT), self._ensemble, row, self._checks)
                for row in range(0, max(table.num_rows, 1), _VALIDATION_ROW_COUNT)
            )


@contextmanager
def _translate_arrow_errors() -> Iterator[None]:
    try:
        yield
    except MemoryError as error:
        raise OverloadedError("the gateway has too little memory to decode the Arrow stream") from error
    except (pa.ArrowException, OSError, UnicodeDecodeError, struct.error) as error:
        raise InvalidInputError("the body is not a valid Arrow IPC stream") from error


def _check_messages(body: bytes) -> None:
    source, has_second_schema = pa.BufferReader(body), False
    for index, message in enumerate(pa.ipc.MessageReader.open_stream(source)):
        has_second_schema |= index > 0 and message.type == "schema"
        if index == MAX_MESSAGE_COUNT:
            raise RequestTooLargeError(f"the Arrow stream has more than {MAX_MESSAGE_COUNT} messages")
        if path := _COMPRESSION_PATHS.get(message.type):
            metadata = message.metadata.to_pybytes()
            if _has_table(metadata, path) or _LEGACY_COMPRESSION_KEY in metadata:
                raise InvalidInputError("the Arrow stream is compressed; write it with compression=None")
    if has_second_schema or not _STREAM_PADDING.fullmatch(body, source.tell()):
        raise InvalidInputError("the body has data after its first Arrow stream; write all batches to one stream")


def _has_table(flatbuffer: bytes, field_indexes: tuple[int, ...]) -> bool:
    """Return whether `field_indexes` lead from the root of `flatbuffer` to a table. pyarrow does not expose them."""
    (table,) = struct.unpack_from("<I", flatbuffer)
    for field_index in field_indexes:
        vtable = table - struct.unpack_from("<i", flatbuffer, table)[0]
        entry_offset = 4 + 2 * field_index
        if entry_offset >= struct.unpack_from("<H", flatbuffer, vtable)[0]:
            return False
        (field_offset,) = struct.unpack_from("<H", flatbuffer, vtable + entry_offset)
        if field_offset == 0:
            return False
        table += field_offset + struct.unpack_from("<I", flatbuffer, table + field_offset)[0]
    return True


def _check_record_columns(body: bytes, ensemble: EnsembleConfig) -> tuple[pa.Schema, int]:
    """Return the decoded schema and size of the columns that records have. No batch is kept, nor its dictionaries."""
    reader, names = pa.ipc.open_stream(body), [*get_record_schema(ensemble).names, "revision"]
    names += list_declared_extra_fields(ensemble)
    indexes = [index for index, name in enumerate(reader.schema.names) if name in names]
    schema = pa.schema([_get_decoded_field(reader.schema.field(index)) for index in indexes])
    if len(set(schema.names)) < len(schema) or "user_id" not in schema.names:
        raise InvalidInputError("the Arrow stream must have a user_id column, and each record column once at most")
    _check_column_names(reader.schema, names, ensemble)
    row_count = decoded_bytes = copied_bytes = 0
    undeclared_names = list_undeclared_fields(ensemble)
    undeclared_indexes = [index for index, name in enumerate(reader.schema.names) if name in undeclared_names]
    row_bytes = _FIXED_ROW_BYTES + 4 * (ensemble.feature_count + ensemble.extra_feature_count)
    if "labels" in schema.names:
        row_bytes += _FIXED_EXTRA_BYTES + sum(len(f'"{name}":0,') for name in ensemble.label_names)
    for batch in reader:
        if reader.stats.num_dictionary_deltas:
            copied_bytes += batch.get_total_buffer_size()
        if copied_bytes > MAX_DICTIONARY_COPY_BYTES:
            raise RequestTooLargeError("the Arrow stream has too many dictionary deltas; write it without them")
        batch.select(undeclared_indexes).validate()
        for index in undeclared_indexes:
            if batch.column(index).null_count < batch.num_rows:
                raise create_undeclared_field_error(row_count, reader.schema.names[index], ensemble)
        batch = batch.select(indexes)
        batch.validate(full=True)
        decoded_bytes += batch.num_rows * row_bytes
        if decoded_bytes <= MAX_DECODED_BYTES:
            decoded_bytes += sum(map(_count_string_bytes, batch.columns))
        if decoded_bytes > MAX_DECODED_BYTES:
            raise RequestTooLargeError(f"the records of the Arrow stream exceed {MAX_DECODED_BYTES} bytes when decoded")
        row_count += batch.num_rows
    return schema, decoded_bytes


def _check_column_names(schema: pa.Schema, field_names: list[str], ensemble: EnsembleConfig) -> None:
    """Refuse a column or an index of `schema` that would be dropped. It may hold record ids, dates or deletions."""
    for name in schema.names:
        if name not in (*field_names, *list_undeclared_fields(ensemble), UNNAMED_INDEX_COLUMN):
            raise InvalidInputError(
                f"the Arrow stream has the unknown column `{name:.100}`; rename it to one of {', '.join(field_names)},"
                " or remove it"
            )
    for name in list_range_index_names(schema):
        if name not in schema.names:
            raise InvalidInputError(
                f"the pandas index `{name:.100}` is not a column of the Arrow stream; call reset_index() first, with"
                " drop=True if it is no record field"
            )


def _get_decoded_field(field: pa.Field) -> pa.Field:
    """Refuse the types whose size `_count_string_bytes` cannot bound."""
    if field.name == "labels" and _is_label_collection(field.type):
        return field
    is_list = isinstance(field.type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
    is_dictionary = pa.types.is_dictionary(field.type)
    value_type = field.type.value_type if is_list or is_dictionary else field.type
    is_string = value_type in _STRING_TYPES or _is_converted_to_text(value_type)
    if not ((is_string and not is_list) or pa.types.is_primitive(value_type) or value_type == pa.null()):
        raise InvalidInputError(f"column {field.name} has the unsupported type {field.type}")
    return pa.field(field.name, value_type if is_dictionary else field.type)


def _is_label_collection(data_type: pa.DataType) -> bool:
    """Every name and value of these types takes space in the stream, except a field of nulls."""
    if pa.types.is_map(data_type):
        return data_type.key_type in (pa.string(), pa.large_string()) and pa.types.is_primitive(data_type.item_type)
    return (
        pa.types.is_struct(data_type)
        and data_type.num_fields <= MAX_RECORD_LABEL_COUNT
        and all(pa.types.is_primitive(field.type) or field.type == pa.null() for field in data_type)
    )


def _is_converted_to_text(value_type: pa.DataType) -> bool:
    return bool(pa.types.is_decimal(value_type) or value_type in (pa.uuid(), UUID_BYTES_TYPE))


def _count_string_bytes(array: pa.Array) -> int:
    if pa.types.is_dictionary(array.type):
        return int(_get_string_sizes(array.dictionary)[np.asarray(array.indices.drop_null())].sum(dtype=np.int64))
    return int(_get_string_sizes(array).sum(dtype=np.int64))


def _get_string_sizes(array: pa.Array) -> np.ndarray:
    """Return the size of each value of a validated and unsliced `array`; 0 if it holds no strings."""
    if len(array) and array.type in (pa.string_view(), pa.binary_view()):
        return np.frombuffer(array.buffers()[1], np.uint32, 4 * len(array))[::4]
    if len(array) and array.type in _STRING_TYPES:
        offset_type = np.int32 if array.type in (pa.string(), pa.binary()) else np.int64
        return np.diff(np.frombuffer(array.buffers()[1], offset_type, len(array) + 1))
    size = _MAX_TEXT_EXPANSION * array.type.byte_width if _is_converted_to_text(array.type) else 0
    return np.broadcast_to(size, len(array))
