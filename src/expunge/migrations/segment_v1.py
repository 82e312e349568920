"""Reads a segment of format 1, which is a Parquet file. The first purge or merge of its records replaces it.

A training index lies between the last column chunk and the footer: its blocks, its header (MessagePack), and the size
of the header (uint32). It locates the texts or features inside their one uncompressed page, repeats the lengths and
labels, and holds the hashes. See journal/decisions/segment-format.md.
"""

from collections.abc import Sequence
from typing import Annotated

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from expunge.data.kernels.columns import create_hash_column, get_packed_values
from expunge.errors import InvariantError
from expunge.formats import Message

PARQUET_MAGIC = b"PAR1"
# A Parquet file ends with the size of its footer and PARQUET_MAGIC.
_SIZE_BYTES = 4
_TRAILER_BYTES = _SIZE_BYTES + len(PARQUET_MAGIC)
# The index has only lengths, labels and row numbers.
_MAX_WIDTH = 32
_Unsigned = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]


class _Block(Message, frozen=True):
    """A range of the file. Packed integers are stored less `minimum`, in `width` bits each, from the low bits on."""

    offset: _Unsigned
    size: _Unsigned
    minimum: _Unsigned = 0
    width: int = 0


class _Header(Message, frozen=True):
    format_version: Annotated[int, msgspec.Meta(ge=1, le=1)]
    row_count: int
    # By the name of a column, with a suffix for its further blocks. An input of several pages has none.
    blocks: dict[str, _Block]
    # The column `revision` is stored only if it has a value above 0.
    has_revisions: bool = False


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)


class SegmentReaderV1:
    """A `SegmentReader`. The results may refer to `data`."""

    def __init__(self, data: bytes | memoryview) -> None:
        footer_size = int.from_bytes(data[-_TRAILER_BYTES:][:_SIZE_BYTES], "little")
        end = len(data) - _TRAILER_BYTES - footer_size - _SIZE_BYTES
        try:
            header = _HEADER_DECODER.decode(data[end - int.from_bytes(data[end : end + _SIZE_BYTES], "little") : end])
        except msgspec.DecodeError as error:
            raise InvariantError("a Parquet file is no segment of format version 1") from error
        if not 0 < header.row_count <= end or not all(
            0 <= block.width <= _MAX_WIDTH
            and header.row_count * block.width <= 8 * block.size <= 8 * (end - block.offset)
            for block in header.blocks.values()
        ):
            raise InvariantError(f"the index of a segment points outside its {len(data)} bytes")
        self.row_count = header.row_count
        self.has_revisions = header.has_revisions
        self.has_extra_values = False
        self._blocks = header.blocks
        self._data = data
        self._file = np.frombuffer(data, np.uint8)

    def read_texts(self) -> tuple[np.ndarray, np.ndarray]:
        if "text" not in self._blocks:
            return get_packed_values(self._read_parquet(["text"])["text"])
        data, offsets = (
            self._get_block("text"),
            np.cumsum(np.append(0, self._read_integers("text/lengths"))),
        )
        if self._blocks["text/lengths"].minimum > len(data) or offsets[-1] != len(data):
            raise InvariantError(f"the lengths of a segment's texts do not add up to {len(data)} bytes")
        return data, offsets

    def read_features(self) -> np.ndarray:
        is_indexed = "features" in self._blocks
        data = self._get_block("features") if is_indexed else get_packed_values(self._read_parquet(["features"])[0])[0]
        return data.copy().view(np.float32).reshape(self.row_count, -1)

    def read_labels(self) -> np.ndarray:
        return self._read_integers("label").astype(np.int8)

    def read_distinct_users(self) -> np.ndarray:
        return np.column_stack([self._get_block(f"user_hash/{word}").view(np.uint64) for word in range(2)])

    def read_user_indexes(self) -> np.ndarray:
        return self._read_integers("user_hash")

    def get_record_hashes(self) -> np.ndarray:
        return self._get_block("record_hash").view(np.uint64).reshape(self.row_count, 2)

    def read_table(self, columns: Sequence[str], *, keeps_label_dictionary: bool = False) -> pa.Table:
        arrays = {name: self._read_indexed_column(name) for name in columns if name in self._blocks}
        if "revision" in columns and not self.has_revisions:
            arrays["revision"] = pa.array(np.zeros(self.row_count, np.int64))
        if parquet_columns := [name for name in columns if name not in arrays]:
            table = self._read_parquet(parquet_columns)
            arrays.update(zip(table.column_names, table.columns, strict=True))
        return pa.Table.from_arrays([arrays[name] for name in columns], names=list(columns))

    def _read_parquet(self, columns: list[str]) -> pa.Table:
        return pq.ParquetFile(pa.BufferReader(self._data), pre_buffer=False).read(columns, use_threads=False)

    def _read_indexed_column(self, name: str) -> pa.Array:
        match name:
            case "label":
                return pa.array(self.read_labels())
            case "features":
                features = self.read_features()
                return pa.FixedSizeListArray.from_arrays(pa.array(features.ravel()), features.shape[1])
            case "text":
                data, offsets = map(pa.py_buffer, self.read_texts())
                return pa.Array.from_buffers(pa.large_string(), self.row_count, [None, offsets, data])
            case "user_hash":
                return create_hash_column(self.read_distinct_users().take(self.read_user_indexes(), axis=0))
        return create_hash_column(self.get_record_hashes())

    def _get_block(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        return self._file[block.offset : block.offset + block.size]

    def _read_integers(self, name: str) -> np.ndarray:
        block = self._blocks[name]
        # Each byte starts one of these overlapping words. The header and the footer follow the last packed byte.
        words = np.ndarray(block.size + 1, "<i8", self._data, block.offset, strides=(1,))
        bit_offsets = np.arange(self.row_count) * block.width
        return np.asarray(block.minimum + (words[bit_offsets >> 3] >> (bit_offsets & 7) & (1 << block.width) - 1))
