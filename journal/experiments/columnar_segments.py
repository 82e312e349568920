"""Rejected alternative to src/expunge/data/objects/segments.py: a segment format that is not Parquet.

Layout: the size of the header (uint32), the header (MessagePack), and the blocks that it lists. Texts, features and
record hashes are stored as they lie in memory, so a retrain decodes them without a copy. Each distinct user hash is
stored once, in ascending order. The block of their first words is the user filter, with which an erasure finds the
affected slices without reading their records. The encodings were chosen by measurement:
journal/decisions/segment-format.md.
"""

import functools
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3
from expunge.data.kernels.packed_integers import pack_integers, unpack_integers, unpack_offsets

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import (
    HASH_TYPE,
    create_hash_column,
    get_contiguous_array,
    get_hashes,
    get_packed_values,
    get_validity,
)
from expunge.data.objects.batches import get_batch_schema
from expunge.data.records.schema import TIMESTAMP_TYPE
from expunge.errors import InvariantError
from expunge.format_versions import SEGMENT_FORMAT
from expunge.formats import ByteRange, Message

_INTEGER_TYPES = {"label": pa.int8(), "created_at": TIMESTAMP_TYPE, "batch_number": pa.int64()}
# Only the ids are compressed: every retrain reads the text, and hashes do not compress.
_COMPRESSED_FIELDS = ("user_id", "record_id")
_CODEC = pa.Codec("zstd", 1)
_HEADER_SIZE_BYTES = 4
_ALIGNMENT = 16
PADDING_BYTES = 8


class _Block(Message, frozen=True):
    """`offset` counts from the aligned end of the header. A block of packed integers has a `width`."""

    offset: int
    size: int
    minimum: int = 0
    width: int = 0


class _Header(Message, frozen=True):
    format_version: int
    row_count: int
    # By the name of a column, followed by "/validity", "/lengths" and so on if it has several blocks.
    blocks: dict[str, _Block]


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)


@functools.cache
def get_segment_schema(ensemble: EnsembleConfig) -> pa.Schema:
    """Return the batch schema, followed by the lowest number of a batch that delivered the record."""
    return pa.schema([*get_batch_schema(ensemble), pa.field("batch_number", pa.int64())])


def compute_slice_digest(record_hashes: np.ndarray) -> bytes:
    """Return the digest of a set of records, given their distinct hashes (uint64[n, 2]) in training order."""
    return blake3(record_hashes.ravel().view(np.uint8).data).digest()


def get_filter_keys(user_hashes: np.ndarray) -> np.ndarray:
    # A binary search for ascending keys mispredicts fewer branches.
    return np.sort(user_hashes[:, 0])


def may_contain_users(user_filter: bytes | memoryview, filter_keys: np.ndarray) -> bool:
    """Return whether the segment may hold a user of `filter_keys`. There are no false negatives."""
    stored_keys = np.frombuffer(user_filter, np.uint64)
    return bool((stored_keys.take(stored_keys.searchsorted(filter_keys), mode="clip") == filter_keys).any())


def _get_body_offset(header_size: int) -> int:
    return -(-(_HEADER_SIZE_BYTES + header_size) // _ALIGNMENT) * _ALIGNMENT


def _deduplicate_hashes(hashes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return `hashes` sorted by their first word without adjacent duplicates, and the index there of each row."""
    order = np.argsort(hashes[:, 0])
    hashes = hashes.take(order, axis=0)
    is_first = np.ones(len(hashes), np.bool_)
    is_first[1:] = (hashes[1:, 0] != hashes[:-1, 0]) | (hashes[1:, 1] != hashes[:-1, 1])
    indexes = np.empty(len(hashes), np.int64)
    indexes[order] = np.cumsum(is_first) - 1
    return hashes.compress(is_first, axis=0), indexes


class _SegmentWriter:
    def __init__(self) -> None:
        self.blocks: dict[str, _Block] = {}
        self.parts: list[np.ndarray] = []
        self._size = 0

    def add_column(self, name: str, array: pa.Array) -> None:
        if array.null_count:
            self._add_block(f"{name}/validity", np.packbits(get_validity(array), bitorder="little"))
        if name in _INTEGER_TYPES:
            values = array.cast(pa.int64())
            self._add_block(name, *pack_integers(np.asarray(values.fill_null(0) if array.null_count else values)))
        elif name == "user_hash":
            hashes, indexes = _deduplicate_hashes(get_hashes(array))
            self._add_block(name, *pack_integers(indexes))
            self._add_block(f"{name}/0", hashes[:, 0])
            self._add_block(f"{name}/1", hashes[:, 1])
        elif name == "record_hash":
            self._add_block(name, get_hashes(array))
        else:
            data, offsets = get_packed_values(array)
            data = data[offsets[0] : offsets[-1]]
            self._add_block(
                name, np.frombuffer(_CODEC.compress(data), np.uint8) if name in _COMPRESSED_FIELDS else data
            )
            if name != "features":
                self._add_block(f"{name}/lengths", *pack_integers(offsets[1:] - offsets[:-1]))

    def _add_block(self, name: str, values: np.ndarray, minimum: int = 0, width: int = 0) -> None:
        self.blocks[name] = _Block(self._size, values.nbytes, minimum, width)
        padding = np.zeros(-values.nbytes % _ALIGNMENT, np.uint8)
        self.parts += [values.ravel().view(np.uint8), padding]
        self._size += values.nbytes + len(padding)


def encode_segment(table: pa.Table) -> tuple[memoryview, ByteRange]:
    """Return the segment for a non-empty `table` in the segment schema, and the range of its user filter."""
    writer = _SegmentWriter()
    for name in table.column_names:
        writer.add_column(name, get_contiguous_array(table[name]))
    header = msgspec.msgpack.encode(_Header(SEGMENT_FORMAT.version, table.num_rows, writer.blocks))
    prefix = (len(header).to_bytes(_HEADER_SIZE_BYTES, "little") + header).ljust(_get_body_offset(len(header)), b"\0")
    segment = np.concatenate([np.frombuffer(prefix, np.uint8), *writer.parts, np.zeros(PADDING_BYTES, np.uint8)]).data
    offset, size = len(prefix) + writer.blocks["user_hash/0"].offset, writer.blocks["user_hash/0"].size
    return segment, ByteRange(offset, size, blake3(segment[offset : offset + size]).digest())


class _SegmentReader:
    def __init__(self, data: bytes | memoryview) -> None:
        header_size = int.from_bytes(data[:_HEADER_SIZE_BYTES], "little")
        try:
            header = _HEADER_DECODER.decode(data[_HEADER_SIZE_BYTES : _HEADER_SIZE_BYTES + header_size])
        except msgspec.DecodeError as error:
            raise InvariantError(f"a segment does not have format version {SEGMENT_FORMAT.version}") from error
        if header.format_version != SEGMENT_FORMAT.version:
            raise InvariantError(f"a segment has {header.format_version=}, expected {SEGMENT_FORMAT.version}")
        self._row_count, self._blocks = header.row_count, header.blocks
        self._body = np.frombuffer(data, np.uint8, offset=_get_body_offset(header_size))

    def read_column(self, name: str) -> pa.Array:
        validity = pa.py_buffer(self._get_block(f"{name}/validity")) if f"{name}/validity" in self._blocks else None
        if name in _INTEGER_TYPES:
            values = self._read_integers(name).astype(f"i{_INTEGER_TYPES[name].byte_width}", copy=False)
            return pa.Array.from_buffers(_INTEGER_TYPES[name], self._row_count, [validity, pa.py_buffer(values)])
        if name == "user_hash":
            hashes = np.column_stack([self._get_block(f"{name}/{word}").view(np.uint64) for word in range(2)])
            return create_hash_column(hashes.take(self._read_integers(name), axis=0))
        data = pa.py_buffer(self._get_block(name))
        if name == "record_hash":
            return pa.Array.from_buffers(HASH_TYPE, self._row_count, [None, data])
        if name == "features":
            features = pa.array(np.frombuffer(data, np.float32))
            return pa.FixedSizeListArray.from_arrays(features, len(features) // self._row_count)
        block = self._blocks[f"{name}/lengths"]
        offsets = unpack_offsets(self._body[block.offset :], self._row_count, block.minimum, block.width)
        if name in _COMPRESSED_FIELDS:
            data = _CODEC.decompress(data, int(offsets[-1]))
        return pa.Array.from_buffers(pa.large_string(), self._row_count, [validity, pa.py_buffer(offsets), data])

    def _get_block(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        return self._body[block.offset : block.offset + block.size]

    def _read_integers(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        return unpack_integers(self._body[block.offset :], self._row_count, block.minimum, block.width)


def decode_segment(data: bytes | memoryview, columns: Sequence[str]) -> pa.Table:
    """Return `columns` of a segment that was verified against its digest. The table refers to `data`."""
    reader = _SegmentReader(data)
    return pa.Table.from_arrays([reader.read_column(name) for name in columns], names=list(columns))
