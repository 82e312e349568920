"""The segment object: consecutive records of one shard, in training order.

Each record is one range of bytes, so a purge *clears* it, by overwriting it with zeros, and moves no other byte
(journal/decisions/purge-in-place.md). A segment consists of:

    MAGIC, the size of the header (uint32), the header (MessagePack)
    the number of remaining rows, as that many bytes of 1, and zeros up to a multiple of 8 bytes
    the user filter: the first word of each distinct user hash, in ascending order
    each distinct value of the column `labels`, in ascending order and with a newline between them
    the rows (`packed_rows.py`), and PADDING_BYTES of zeros

With the user filter, an erasure finds the affected segments without reading their records. A purge also clears each
of its words to which no remaining row refers. It lowers the number of rows by clearing too. A restore without a
digest needs that number to tell a cleared row from one that a disk has lost.

P8: the header's fields and the values of `labels` outlast a row. So rows are cleared only if the remaining ones would
be encoded in the same way without them (`RowSegmentReader.retains_values`).
"""

import functools
from collections.abc import Iterable, Sequence
from typing import Annotated, Protocol

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3

from expunge.config import EnsembleConfig
from expunge.data.kernels import packed_rows
from expunge.data.kernels.columns import (
    create_hash_column,
    get_contiguous_array,
    get_hashes,
    get_microseconds,
    get_packed_values,
    get_validity,
)
from expunge.data.kernels.packed_rows import HASH_BYTES, PADDING_BYTES, STRING_COUNT
from expunge.data.objects.batches import get_batch_schema
from expunge.data.objects.cleared_ranges import encode_ranges
from expunge.data.records.extra_fields import get_packed_extra_features, list_extra_columns
from expunge.data.records.schema import REVISION_FIELD, TIMESTAMP_TYPE, get_revisions
from expunge.errors import InvariantError
from expunge.format_versions import SEGMENT_FORMAT
from expunge.formats import ByteRange, Message
from expunge.migrations.segment_v1 import PARQUET_MAGIC, SegmentReaderV1

MAGIC = b"EXPSEGMT"
_HEADER_OFFSET = len(MAGIC) + 4
# In the field `label`.
_NULL_LABEL = 2
# Ends the name of the field that is 1 if a column is not null.
_VALIDITY_SUFFIX = "/is_valid"
_EXTRA_FEATURES = "extra_features"
_NULLABLE_FIELD_NAMES = ("created_at", "weight")
_INDIRECT_FIELD_NAMES = ("labels", *_NULLABLE_FIELD_NAMES)
_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
# The bit offset, the width and the minimum. The limits keep a read within PADDING_BYTES of the row's start.
_Field = tuple[
    Annotated[int, msgspec.Meta(ge=1, le=8 * (PADDING_BYTES - 8))],
    Annotated[int, msgspec.Meta(ge=0, lt=64)],
    Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)],
]


class _Header(Message, frozen=True):
    format_version: int
    # The counts include what has been cleared.
    row_count: _Count
    user_count: _Count
    labels_size: _Count
    # The columns that are strings in each row, the input first. The field of the same name has their size.
    string_names: list[str]
    # `label`, `user_hash` (the index in the user filter), those sizes, and then the other integers.
    fields: dict[str, _Field]
    extra_columns: list[str]


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)


@functools.cache
def get_segment_schema(ensemble: EnsembleConfig) -> pa.Schema:
    """Return the batch schema, the lowest number of a batch that delivered the record, and the revision."""
    return pa.schema([*get_batch_schema(ensemble), pa.field("batch_number", pa.int64()), REVISION_FIELD])


def get_filter_keys(user_hashes: np.ndarray) -> np.ndarray:
    # A binary search for ascending keys mispredicts fewer branches.
    return np.sort(user_hashes[:, 0])


def may_contain_users(user_filter: bytes | memoryview, filter_keys: np.ndarray) -> bool:
    """Return whether the segment may hold a user of `filter_keys`. There are no false negatives."""
    stored_keys = np.maximum.accumulate(np.frombuffer(user_filter, np.uint64))  # A cleared word repeats the last one.
    return bool((stored_keys.take(stored_keys.searchsorted(filter_keys), mode="clip") == filter_keys).any())


def describe_user_filter(data: memoryview, offset: int, size: int) -> ByteRange:
    return ByteRange(offset, size, blake3(data[offset : offset + size]).digest())


def _deduplicate_hashes(hashes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return `hashes` sorted by their first word without adjacent duplicates, and the index there of each row."""
    order = np.argsort(hashes[:, 0])
    hashes = hashes.take(order, axis=0)
    is_first = np.ones(len(hashes), np.bool_)
    is_first[1:] = (hashes[1:, 0] != hashes[:-1, 0]) | (hashes[1:, 1] != hashes[:-1, 1])
    indexes = np.empty(len(hashes), np.int64)
    indexes[order] = np.cumsum(is_first) - 1
    return hashes.compress(is_first, axis=0), indexes


def _count_field_bytes(fields: Iterable[Sequence[int]]) -> int:
    return (max([offset + width for offset, width, _ in fields]) + 7) // 8


def _encode_columns(columns: dict[str, np.ndarray]) -> tuple[np.ndarray, list[np.ndarray]]:
    """Return the fields for the valid values of `columns`, and each column with its field's minimum for a null."""
    masks = {name: columns[name + _VALIDITY_SUFFIX] != 0 for name in _NULLABLE_FIELD_NAMES if name in columns}
    masks = {name: mask for name, mask in masks.items() if not mask.all()}
    valid_values = {name: columns[name][mask] if mask.any() else np.zeros(1, np.int64) for name, mask in masks.items()}
    fields = packed_rows.create_fields(list((columns | valid_values).values()))
    return fields, [
        np.where(masks[name], values, minimum) if name in masks else values
        for (name, values), minimum in zip(columns.items(), fields[:, 2], strict=True)
    ]


def encode_segment(table: pa.Table) -> tuple[memoryview, ByteRange]:
    """Return the segment for a non-empty `table` in the segment schema, and the range of its user filter."""
    extra_columns = [name for name in list_extra_columns(table) if table[name].null_count < table.num_rows]
    input_name = "text" if "text" in table.column_names else "features"
    strings = {name: get_packed_values(table[name]) for name in (input_name, "user_id", "record_id")}
    strings[_EXTRA_FEATURES] = np.empty(0, np.uint8), np.zeros(table.num_rows + 1, np.int64)
    if "features" in extra_columns:
        strings[_EXTRA_FEATURES] = get_packed_values(get_packed_extra_features(table))
    user_hashes, labels = get_hashes(table["user_hash"]), table["label"]
    distinct_users, user_indexes = _deduplicate_hashes(user_hashes)
    columns = {
        "label": np.asarray(labels.fill_null(_NULL_LABEL) if labels.null_count else labels),
        "user_hash": user_indexes,
        **{name: np.diff(offsets) for name, (_, offsets) in strings.items()},
        "batch_number": np.asarray(table["batch_number"]),
        "revision": get_revisions(table),
        "created_at": get_microseconds(table["created_at"]),
    }
    label_values = b""
    if "labels" in extra_columns:
        encoded = get_contiguous_array(table["labels"]).fill_null("").dictionary_encode()
        # P8: the order of first occurrence would show the value of a cleared row.
        order = np.asarray(pc.sort_indices(encoded.dictionary))
        columns["labels"] = np.argsort(order)[np.asarray(encoded.indices)]
        label_values = "\n".join(encoded.dictionary.take(order).to_pylist()).encode()
    if "weight" in extra_columns:
        columns["weight"] = np.asarray(table["weight"].fill_null(0)).view(np.uint32)
    for name in ("record_id", "created_at", *(name for name in extra_columns if name != "labels")):
        columns[name + _VALIDITY_SUFFIX] = get_validity(table[name])
    fields, field_values = _encode_columns(columns)

    named_fields = dict(zip(columns, fields.tolist(), strict=True))
    counts = table.num_rows, len(distinct_users), len(label_values)
    header = msgspec.msgpack.encode(
        _Header(SEGMENT_FORMAT.version, *counts, list(strings), named_fields, extra_columns)
    )
    header = MAGIC + len(header).to_bytes(4, "little") + header + b"\1" * table.num_rows
    header += bytes(-len(header) % 8)
    prefix = b"".join([header, distinct_users[:, 0].tobytes(), label_values])

    field_bytes = _count_field_bytes(named_fields.values())
    row_sizes = sum((columns[name] for name in strings), np.int64(field_bytes + HASH_BYTES))
    row_ends = len(prefix) + np.cumsum(row_sizes)
    data, starts = np.zeros(row_ends[-1] + PADDING_BYTES, np.uint8), row_ends - row_sizes
    data[: len(prefix)] = np.frombuffer(prefix, np.uint8)
    packed_rows.write_fields(data, starts, fields, np.array(field_values, np.int64))
    starts += field_bytes
    hashes = np.column_stack([get_hashes(table["record_hash"]), user_hashes[:, 1]]).ravel().view(np.uint8)
    for values, offsets in [(hashes, np.arange(0, len(hashes) + 1, HASH_BYTES)), *strings.values()]:
        packed_rows.write_strings(data, starts, values, offsets)
        starts += np.diff(offsets)
    return data.data, describe_user_filter(data.data, len(header), 8 * len(distinct_users))


class SegmentReader(Protocol):
    """Reads the remaining records of a segment that was verified against its digest."""

    row_count: int
    # If false, every revision is 0.
    has_revisions: bool
    # If false, every record has `label` and no extra field.
    has_extra_values: bool

    def read_texts(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the bytes and the offsets of the column `text`."""

    def read_features(self) -> np.ndarray:
        """Return the input `features`, as float32[row_count, feature_count]."""

    def read_labels(self) -> np.ndarray:
        """Return the column `label`, unless `has_extra_values`."""

    def read_distinct_users(self) -> np.ndarray:
        """Return the user hashes, of which `read_user_indexes` selects one for each row. Some may have no row."""

    def read_user_indexes(self) -> np.ndarray: ...

    def get_record_hashes(self) -> np.ndarray: ...

    def read_table(self, columns: Sequence[str], *, keeps_label_dictionary: bool = False) -> pa.Table:
        """With `label`, the extra columns follow. `keeps_label_dictionary` returns `labels` as a dictionary array."""


class RowSegmentReader:
    """The SegmentReader of the current format. Its results do not refer to `data`."""

    def __init__(self, data: bytes | memoryview) -> None:
        header_end = _HEADER_OFFSET + int.from_bytes(data[len(MAGIC) : _HEADER_OFFSET], "little")
        try:
            header = _HEADER_DECODER.decode(data[_HEADER_OFFSET:header_end] if data[: len(MAGIC)] == MAGIC else b"")
        except msgspec.DecodeError as error:
            raise InvariantError(f"a segment does not have format version {SEGMENT_FORMAT.version}") from error
        SEGMENT_FORMAT.check_version(header.format_version, "a segment")
        self.data = np.frombuffer(data, np.uint8)
        self._header = header
        self._field_names = list(header.fields)
        self._fields = np.array(list(header.fields.values()), np.int64)
        self._count_offset, count_end = header_end, header_end + header.row_count
        self._filter_offset = count_end + -count_end % 8
        self._labels_offset = self._filter_offset + 8 * header.user_count
        self._rows_offset = self._labels_offset + header.labels_size
        if (
            self._rows_offset > len(data)
            or len(header.string_names) != STRING_COUNT
            or self._field_names[: 2 + STRING_COUNT] != ["label", "user_hash", *header.string_names]
        ):
            raise InvariantError(f"the header of a segment does not describe its {len(data)} bytes")
        self._field_bytes = _count_field_bytes(header.fields.values())
        user_words = self.data[self._filter_offset : self._labels_offset].view(np.uint64)
        try:
            *columns, self._row_bytes = packed_rows.scan_rows(
                self.data, self._rows_offset, self._fields, self._field_bytes, header.row_count, user_words
            )
        except IndexError as error:
            raise InvariantError(f"a row of a segment points outside its {len(data)} bytes") from error
        self._starts, *self._inputs, self._labels, self._record_hashes, self._user_indexes, self._users = columns
        self.row_count, expected_count = len(self._starts), np.count_nonzero(self.data[header_end:count_end])
        if not 0 < self.row_count == expected_count:
            raise InvariantError(f"a segment has {self.row_count} rows, expected {expected_count}")
        self.has_cleared_rows = self.row_count < header.row_count
        self.has_revisions = any(header.fields["revision"][1:])
        self.has_extra_values = bool(header.extra_columns) or header.fields["label"][1:] not in ((0, 0), (0, 1), (1, 0))

    def read_texts(self) -> tuple[np.ndarray, np.ndarray]:
        return self._inputs[0], self._inputs[1]

    def read_features(self) -> np.ndarray:
        return np.reshape(self._inputs[0].view(np.float32), (self.row_count, -1))

    def read_labels(self) -> np.ndarray:
        return np.asarray(self._labels)

    def read_distinct_users(self) -> np.ndarray:
        return np.asarray(self._users)

    def read_user_indexes(self) -> np.ndarray:
        return np.asarray(self._user_indexes)

    def get_record_hashes(self) -> np.ndarray:
        return np.asarray(self._record_hashes)

    def read_table(self, columns: Sequence[str], *, keeps_label_dictionary: bool = False) -> pa.Table:
        columns = [*columns, *(self._header.extra_columns if "label" in columns else ())]
        arrays = {name: self._read_column(name) for name in columns}
        if "labels" in arrays and not keeps_label_dictionary:
            arrays["labels"] = arrays["labels"].dictionary_decode()
        return pa.Table.from_arrays([arrays[name] for name in columns], names=columns)

    def list_cleared_ranges(self, rows: np.ndarray) -> tuple[bytes, int]:
        """Return the ranges to clear in order to remove `rows`, and the size of the rows that then remain."""
        starts = self._starts[rows]
        string_sizes = (packed_rows.read_field(self.data, starts, self._fields, 2 + i) for i in range(STRING_COUNT))
        sizes = sum(string_sizes, np.int64(self._field_bytes + HASH_BYTES))
        ranges = [np.column_stack([starts, starts + sizes])]
        ranges.append(self._count_offset + np.array([[self.row_count - len(rows), self.row_count]]))
        word_starts = self._filter_offset + 8 * _find_unused_entries(self._user_indexes, rows)
        ranges.append(np.column_stack([word_starts, word_starts + 8]))
        return encode_ranges(np.concatenate(ranges)), int(self._row_bytes - sizes.sum())

    def retains_values(self, rows: np.ndarray) -> bool:
        """Return whether the segment would show more than the position and size of a row, once `rows` are cleared.

        That includes the rows that are cleared already. At least one row must remain.
        """
        starts = np.delete(self._starts, rows)
        # These fields hold a position and sizes.
        layout_names = {"user_hash", *self._header.string_names}
        indexes = {
            name: index
            for index, (name, (_, width, _)) in enumerate(self._header.fields.items())
            # Every row has the value of a field without bits. The dictionary and the nulls depend on their fields.
            if name not in layout_names and (width or name.removesuffix(_VALIDITY_SUFFIX) in _INDIRECT_FIELD_NAMES)
        }
        columns = {
            name: packed_rows.read_field(self.data, starts, self._fields, index) for name, index in indexes.items()
        }
        if "labels" in columns:
            values = self._read_label_values().to_pylist()
            if values != sorted(values[index] for index in np.unique(columns["labels"])):
                return True
        fields, field_values = _encode_columns(columns)
        has_same_fields = np.array_equal(fields[:, 1:], self._fields[list(indexes.values()), 1:])
        pairs = zip(field_values, columns.values(), strict=True)
        return not has_same_fields or not all(new is old or np.array_equal(new, old) for new, old in pairs)

    def count_row_bytes(self) -> int:
        """Return the size of all rows, including the cleared ones."""
        return len(self.data) - self._rows_offset - PADDING_BYTES

    def _read_label_values(self) -> pa.Array:
        text = self.data[self._labels_offset : self._rows_offset].tobytes().decode()
        return pc.split_pattern(pa.array([text], pa.large_string()), "\n").values

    def _read_field(self, name: str) -> np.ndarray:
        return np.asarray(packed_rows.read_field(self.data, self._starts, self._fields, self._field_names.index(name)))

    def _read_strings(self, name: str) -> tuple[np.ndarray, np.ndarray]:
        if not (earlier_names := self._header.string_names[: self._header.string_names.index(name)]):
            return self.read_texts()
        starts = sum(map(self._read_field, earlier_names), self._starts + self._field_bytes + HASH_BYTES)
        values, offsets = packed_rows.read_strings(self.data, starts, self._read_field(name))
        return values, offsets

    def _create_array(self, name: str, data_type: pa.DataType, *buffers: np.ndarray) -> pa.Array:
        validity = None
        if self._header.fields.get(name + _VALIDITY_SUFFIX, (0, 0, 1))[1:] != (0, 1):
            validity = pa.py_buffer(np.packbits(self._read_field(name + _VALIDITY_SUFFIX), bitorder="little"))
        return pa.Array.from_buffers(data_type, self.row_count, [validity, *map(pa.py_buffer, buffers)])

    def _read_column(self, name: str) -> pa.Array:
        match name:
            case "label" if self.has_extra_values:
                return pa.array(self._labels, mask=self._labels == _NULL_LABEL)
            case "label":
                return self._create_array(name, pa.int8(), self._labels)
            case "labels":
                values = self._read_label_values()
                values = pc.if_else(
                    pc.greater(values, "\1"), values, None
                )  # The others are empty, or 0.8.0 cleared them.
                return pa.DictionaryArray.from_arrays(self._read_field(name), values)
            case "user_hash":
                return create_hash_column(self._users.take(self._user_indexes, axis=0))
            case "record_hash":
                return create_hash_column(self._record_hashes)
            case "features" if name in self._header.extra_columns:
                data, offsets = self._read_strings(_EXTRA_FEATURES)
                is_null = pa.array(self._read_field(name + _VALIDITY_SUFFIX) == 0)
                return pa.LargeListArray.from_arrays(offsets // 4, data.view(np.float32), mask=is_null)
            case "features":
                features = self.read_features()
                return pa.FixedSizeListArray.from_arrays(pa.array(features.ravel()), features.shape[1])
            case "weight":
                return self._create_array(name, pa.float32(), self._read_field(name).astype(np.uint32))
            case _ if name in self._header.string_names:
                return self._create_array(name, pa.large_string(), *self._read_strings(name)[::-1])
        return self._create_array(name, TIMESTAMP_TYPE if name == "created_at" else pa.int64(), self._read_field(name))


def _find_unused_entries(indexes: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return the distinct values that `indexes` has only at `rows`."""
    values, counts = np.unique(indexes[rows], return_counts=True)
    return np.asarray(values[np.bincount(indexes)[values] == counts])


def open_segment(data: bytes | memoryview) -> SegmentReader:
    return SegmentReaderV1(data) if data[: len(PARQUET_MAGIC)] == PARQUET_MAGIC else RowSegmentReader(data)


def decode_segment(data: bytes | memoryview, columns: Sequence[str]) -> pa.Table:
    return open_segment(data).read_table(columns)
