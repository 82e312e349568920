"""The segment object: consecutive records of one shard, in training order, as a Parquet file.

A training index lies between the last column chunk and the footer, where Parquet readers ignore it: its blocks, its
header (MessagePack), and the size of the header (uint32). With it, a retrain needs no Parquet decoding. It locates the
texts or features inside their one uncompressed page, repeats the lengths and labels, and holds the hashes.

Format 2 is written only for records with extra fields (`extra_fields.py`), or without `label`. The index has each
distinct value of `labels` once, and for each row its number.

Each distinct user hash is stored once, in ascending order. The block of their first words is the user filter, with
which an erasure finds the affected segments without reading their records. See journal/decisions/segment-format.md.
"""

import functools
from collections.abc import Sequence
from typing import Annotated

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from blake3 import blake3

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import create_hash_column, get_contiguous_array, get_hashes, get_packed_values
from expunge.data.kernels.packed_integers import pack_integers, unpack_integers, unpack_offsets, unpack_word_pairs
from expunge.data.objects.batches import get_batch_schema
from expunge.data.records.extra_fields import (
    EXTRA_FEATURES_FIELD,
    append_extra_columns,
    has_extra_values,
    list_extra_columns,
)
from expunge.data.records.schema import REVISION_FIELD, get_revisions
from expunge.errors import InvariantError
from expunge.format_versions import SEGMENT_FORMAT
from expunge.formats import ByteRange, Message

_NULLABLE_FIELDS = ("record_id", "created_at")
# In the block `label`.
_NULL_LABEL = 2
# Starts the name of an empty block for each extra column that is stored.
_EXTRA_PREFIX = "extra/"
# Only the ids are compressed, because every retrain reads the text.
_COMPRESSION = {"user_id": "zstd", "record_id": "zstd"}
_MAX_PAGE_BYTES = 2**30
# A Parquet file ends with the size of its footer and a magic number.
_SIZE_BYTES = 4
_TRAILER_BYTES = _SIZE_BYTES + 4
_ALIGNMENT = 16
_Unsigned = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]


class _Block(Message, frozen=True):
    """A range of the file. Packed integers have a `minimum` and a `width`."""

    offset: _Unsigned
    size: _Unsigned
    minimum: _Unsigned = 0
    width: int = 0


class _Header(Message, frozen=True, omit_defaults=True):
    format_version: int
    row_count: int
    # By the name of a column, with a suffix for its further blocks. Other columns are decoded from Parquet.
    blocks: dict[str, _Block]
    # The column `revision` is stored only if it has a value above 0.
    has_revisions: bool = False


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
    stored_keys = np.frombuffer(user_filter, np.uint64)
    return bool((stored_keys.take(stored_keys.searchsorted(filter_keys), mode="clip") == filter_keys).any())


def _find_footer(data: bytes | memoryview) -> int:
    return len(data) - _TRAILER_BYTES - int.from_bytes(data[-_TRAILER_BYTES:][:_SIZE_BYTES], "little")


def _deduplicate_hashes(hashes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return `hashes` sorted by their first word without adjacent duplicates, and the index there of each row."""
    order = np.argsort(hashes[:, 0])
    hashes = hashes.take(order, axis=0)
    is_first = np.ones(len(hashes), np.bool_)
    is_first[1:] = (hashes[1:, 0] != hashes[:-1, 0]) | (hashes[1:, 1] != hashes[:-1, 1])
    indexes = np.empty(len(hashes), np.int64)
    indexes[order] = np.cumsum(is_first) - 1
    return hashes.compress(is_first, axis=0), indexes


def _write_parquet(table: pa.Table) -> tuple[np.ndarray, pq.FileMetaData]:
    string_fields = [field.name for field in table.schema if field.type == pa.large_string() and field.name != "labels"]
    nullable_fields = (*_NULLABLE_FIELDS, *list_extra_columns(table), *(["label"] if table["label"].null_count else []))
    # A required column has no definition levels to encode.
    schema = pa.schema([field.with_nullable(field.name in nullable_fields) for field in table.schema])
    sink, collected_metadata = pa.BufferOutputStream(), list[pq.FileMetaData]()
    pq.write_table(
        pa.Table.from_arrays(table.columns, schema=schema),
        sink,
        row_group_size=table.num_rows,
        max_rows_per_page=table.num_rows,
        write_batch_size=table.num_rows,
        data_page_size=_MAX_PAGE_BYTES,
        compression={name: _COMPRESSION.get(name, "none") for name in table.column_names},
        use_dictionary=["label", "labels", "batch_number"],
        column_encoding=dict.fromkeys(string_fields, "DELTA_LENGTH_BYTE_ARRAY") | {"created_at": "DELTA_BINARY_PACKED"},
        # Statistics would copy ids and message text into the footer.
        write_statistics=False,
        metadata_collector=collected_metadata,
    )
    return np.frombuffer(sink.getvalue(), np.uint8), collected_metadata[0]


class _SegmentWriter:
    def __init__(self, table: pa.Table) -> None:
        self.blocks: dict[str, _Block] = {}
        if extra_columns := list_extra_columns(table):
            table = append_extra_columns(table.drop_columns(extra_columns), table)
        self._table = table
        self._has_revisions = bool(get_revisions(table).any())
        unused_columns = [] if self._has_revisions else ["revision"]
        self._parquet_table = table.drop_columns(["user_hash", "record_hash", *unused_columns])
        self._file, self._metadata = _write_parquet(self._parquet_table)
        self._footer_offset = self._size = _find_footer(self._file.data)
        self._parts = [self._file[: self._footer_offset]]

    def encode(self) -> memoryview:
        table = self._table
        self._add_inputs("text" if "text" in table.column_names else "features")
        self._add_labels()
        self._add_block("record_hash", get_hashes(table["record_hash"]))
        user_hashes, indexes = _deduplicate_hashes(get_hashes(table["user_hash"]))
        self._add_block("user_hash", *pack_integers(indexes))
        self._add_block("user_hash/0", user_hashes[:, 0])
        self._add_block("user_hash/1", user_hashes[:, 1])
        format_version = SEGMENT_FORMAT.version if has_extra_values(table) else SEGMENT_FORMAT.oldest_version
        header = msgspec.msgpack.encode(_Header(format_version, table.num_rows, self.blocks, self._has_revisions))
        suffix = np.frombuffer(header + len(header).to_bytes(_SIZE_BYTES, "little"), np.uint8)
        return np.concatenate([*self._parts, suffix, self._file[self._footer_offset :]]).data

    def _add_labels(self) -> None:
        column = self._table["label"]
        labels = column.fill_null(_NULL_LABEL) if column.null_count else column
        self._add_block("label", *pack_integers(np.asarray(labels, np.int64)))
        self.blocks |= {_EXTRA_PREFIX + name: _Block(0, 0) for name in list_extra_columns(self._table)}
        if "labels" in self._table.column_names:
            encoded = get_contiguous_array(self._table["labels"]).fill_null("").dictionary_encode()
            self._add_block("labels", *pack_integers(np.asarray(encoded.indices, np.int64)))
            values = "\n".join(encoded.dictionary.to_pylist()).encode()
            self._add_block("labels/values", np.frombuffer(values, np.uint8))

    def _add_inputs(self, name: str) -> None:
        """Locate the values of a column, which end its page. A column that needed several pages gets no block."""
        data, offsets = get_packed_values(self._table[name])
        data = data[offsets[0] : offsets[-1]]
        chunk = self._metadata.row_group(0).column(self._parquet_table.column_names.index(name))
        end = chunk.data_page_offset + chunk.total_compressed_size
        if pa.py_buffer(self._file[max(0, end - len(data)) : end]).equals(pa.py_buffer(data)):
            self.blocks[name] = _Block(end - len(data), len(data))
            self._add_block(f"{name}/lengths", *pack_integers(offsets[1:] - offsets[:-1]))

    def _add_block(self, name: str, values: np.ndarray, minimum: int = 0, width: int = 0) -> None:
        padding = np.zeros(-self._size % _ALIGNMENT, np.uint8)
        self.blocks[name] = _Block(self._size + len(padding), values.nbytes, minimum, width)
        self._parts += [padding, values.ravel().view(np.uint8)]
        self._size += len(padding) + values.nbytes


def encode_segment(table: pa.Table) -> tuple[memoryview, ByteRange]:
    """Return the segment for a non-empty `table` in the segment schema, and the range of its user filter."""
    writer = _SegmentWriter(table)
    segment = writer.encode()
    offset, size = writer.blocks["user_hash/0"].offset, writer.blocks["user_hash/0"].size
    return segment, ByteRange(offset, size, blake3(segment[offset : offset + size]).digest())


class SegmentReader:
    """Reads a segment that was verified against its digest. The results may refer to `data`."""

    def __init__(self, data: bytes | memoryview) -> None:
        end = _find_footer(data) - _SIZE_BYTES
        try:
            header = _HEADER_DECODER.decode(data[end - int.from_bytes(data[end : end + _SIZE_BYTES], "little") : end])
        except msgspec.DecodeError as error:
            raise InvariantError(f"a segment does not have format version {SEGMENT_FORMAT.version}") from error
        SEGMENT_FORMAT.check_version(header.format_version, "a segment")
        # The kernels check no bounds, and read up to 8 bytes after the packed integers.
        if not 0 < header.row_count <= end or not all(
            0 <= block.width <= 64 and header.row_count * block.width <= 8 * block.size <= 8 * (end - block.offset)
            for block in header.blocks.values()
        ):
            raise InvariantError(f"the index of a segment points outside its {len(data)} bytes")
        self.row_count = header.row_count
        self.has_revisions = header.has_revisions
        # Whether a record has an extra field, or lacks `label`.
        self.has_extra_values = header.format_version > SEGMENT_FORMAT.oldest_version
        self._extra_columns = [name.removeprefix(_EXTRA_PREFIX) for name in header.blocks if _EXTRA_PREFIX in name]
        self._blocks = header.blocks
        self._data = data
        self._file = np.frombuffer(data, np.uint8)

    def has_indexed_column(self, name: str) -> bool:
        return name in self._blocks

    def read_texts(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the bytes and the offsets of the indexed column `text`."""
        data, block = self._get_block("text"), self._blocks["text/lengths"]
        offsets = unpack_offsets(self._file[block.offset :], self.row_count, block.minimum, block.width)
        if block.width > 32 or block.minimum > len(data) or offsets[-1] != len(data):
            raise InvariantError(f"the lengths of a segment's texts do not add up to {len(data)} bytes")
        return data, offsets

    def read_features(self) -> np.ndarray:
        """Return the indexed column `features` as an aligned copy, float32[row_count, feature_count]."""
        return self._get_block("features").copy().view(np.float32).reshape(self.row_count, -1)

    def read_labels(self) -> np.ndarray:
        """Return the block `label`. Only with `has_extra_values` may it hold _NULL_LABEL."""
        return self._read_integers("label").astype(np.int8)

    def read_user_hashes(self) -> np.ndarray:
        block, words = self._blocks["user_hash"], (self._get_block("user_hash/0"), self._get_block("user_hash/1"))
        hashes: np.ndarray = unpack_word_pairs(
            self._file[block.offset :], self.row_count, block.minimum, block.width, *words
        )
        return hashes

    def read_distinct_users(self) -> np.ndarray:
        """Return the user hashes, of which `read_user_indexes` selects one for each row."""
        return np.column_stack([self._get_block(f"user_hash/{word}").view(np.uint64) for word in range(2)])

    def read_user_indexes(self) -> np.ndarray:
        return self._read_integers("user_hash")

    def get_record_hashes(self) -> np.ndarray:
        return self._get_block("record_hash").view(np.uint64).reshape(self.row_count, 2)

    def read_table(self, columns: Sequence[str], *, keeps_label_dictionary: bool = False) -> pa.Table:
        """With `label`, the extra columns follow. `keeps_label_dictionary` returns `labels` as a dictionary array."""
        columns = [*columns, *(self._extra_columns if "label" in columns else ())]
        arrays = {name: self._read_indexed_column(name) for name in columns if name in self._blocks}
        if "labels" in arrays and not keeps_label_dictionary:
            arrays["labels"] = arrays["labels"].dictionary_decode()
        if "revision" in columns and not self.has_revisions:
            arrays["revision"] = pa.array(np.zeros(self.row_count, np.int64))
        if parquet_columns := [name for name in columns if name not in arrays]:
            file = pq.ParquetFile(pa.BufferReader(self._data), pre_buffer=False)
            table = file.read(parquet_columns, use_threads=False)
            arrays.update(zip(table.column_names, table.columns, strict=True))
            if "features" in self._extra_columns and "features" in arrays:
                arrays["features"] = arrays["features"].cast(EXTRA_FEATURES_FIELD.type)
        return pa.Table.from_arrays([arrays[name] for name in columns], names=list(columns))

    def _read_indexed_column(self, name: str) -> pa.Array:
        if name == "labels":
            values = [value or None for value in self._get_block("labels/values").tobytes().decode().split("\n")]
            return pa.DictionaryArray.from_arrays(self._read_integers(name), pa.array(values, pa.large_string()))
        if name == "label" and self.has_extra_values:
            labels = self.read_labels()
            return pa.array(labels, mask=labels == _NULL_LABEL)
        if name == "label":
            return pa.Array.from_buffers(pa.int8(), self.row_count, [None, pa.py_buffer(self.read_labels())])
        if name == "features":
            features = self.read_features()
            return pa.FixedSizeListArray.from_arrays(pa.array(features.ravel()), features.shape[1])
        if name == "text":
            data, offsets = map(pa.py_buffer, self.read_texts())
            return pa.Array.from_buffers(pa.large_string(), self.row_count, [None, offsets, data])
        return create_hash_column(self.read_user_hashes() if name == "user_hash" else self.get_record_hashes())

    def _get_block(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        return self._file[block.offset : block.offset + block.size]

    def _read_integers(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        values: np.ndarray = unpack_integers(self._file[block.offset :], self.row_count, block.minimum, block.width)
        return values


def decode_segment(data: bytes | memoryview, columns: Sequence[str]) -> pa.Table:
    return SegmentReader(data).read_table(columns)
