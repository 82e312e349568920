"""Searches a directory for canary tokens, user ids and trained weights. It decodes files without the product's code."""

import contextlib
import json
import os
import re
import time
from collections.abc import Container, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from faults.history import DiskSearch, Record
from faults.memory_search import read_stable_blocks
from faults.records import TOKEN_PATTERN

_TOKEN_EXPRESSION = re.compile(TOKEN_PATTERN)
BUFFER_POOL_NAME = "the buffer pool"
_DELTA_MAGIC = b"EXPDELTA"
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
_MAX_FRAME_BYTES = 1 << 26
# By array name, the type that spans one feature, and whether the array belongs to a model or else to a checkpoint.
_WEIGHT_ARRAYS = {"weights": ("<i2", True), "codes": ("u1", True), "parameters": ("<u8", False), "rows": ("<u4", False)}
_NO_INDEXES = np.empty(0, np.int64)


class FileContents(NamedTuple):
    tokens: set[str]
    checkpoint_weights: np.ndarray = _NO_INDEXES
    model_weights: np.ndarray = _NO_INDEXES


def list_files(directory: Path) -> Iterator[Path]:
    """Yield the files under `directory`, which may change meanwhile."""
    return (Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


def read_assembled_file(path: Path) -> bytes:
    """Return the object of an overlay, and any other file as it is."""
    data = path.read_bytes()
    with contextlib.suppress(ValueError, LookupError, msgspec.DecodeError):
        if data.startswith(b"EXPOVRLY"):
            _, predecessor_name, ranges, *_ = msgspec.msgpack.decode(data[28:])[1][path.name]
            try:
                result = bytearray(path.with_name(f"{path.name}~{predecessor_name}").read_bytes())
            except FileNotFoundError:
                return path.read_bytes()  # The base may have replaced the overlay.
            for start, end in np.frombuffer(ranges, "<u4").reshape(-1, 2).tolist():
                result[start:end] = bytes(end - start)
            return bytes(result)
    return data


def decode_file(data: bytes) -> FileContents:
    """A file that is torn or damaged is searched as raw bytes and as zstd frames."""
    contents = FileContents(_find_tokens(data))
    with contextlib.suppress(ValueError, LookupError, OSError, pa.ArrowException):
        if data[:4] == b"PAR1":
            for column in pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False).columns:
                if pa.types.is_string(column.type) or pa.types.is_large_string(column.type):
                    contents.tokens.update(_find_tokens(" ".join(column.drop_null().to_pylist()).encode()))
            return contents
        if data[8:10] == b'{"' or data.startswith(_DELTA_MAGIC):
            return _decode_pack(memoryview(data), contents.tokens)
    for match in re.finditer(re.escape(_ZSTD_MAGIC), data):
        contents.tokens.update(_find_tokens(_decompress_frame(memoryview(data)[match.start() :])))
    return contents


def _decompress_frame(data: memoryview) -> bytes:
    """Return the contents of the zstd frame at the start of `data`, or nothing if it is damaged."""
    with contextlib.suppress(OSError, IndexError, pa.ArrowException):
        # RFC 8878, 3.1.1.1. A read past the frame's size would fail on the bytes that follow it.
        size_flag, is_single_segment = data[4] >> 6, data[4] >> 5 & 1
        size_bytes = data[6 - is_single_segment :][: 1 << size_flag]
        size = int.from_bytes(size_bytes, "little") + 256 * (size_flag == 1)
        return pa.CompressedInputStream(pa.BufferReader(data), "zstd").read(min(size, _MAX_FRAME_BYTES))
    return b""


def _find_tokens(data: bytes) -> set[str]:
    return {token.decode() for token in _TOKEN_EXPRESSION.findall(data)}


def _decode_pack(data: memoryview, tokens: set[str]) -> FileContents:
    """Decode a sequence of deltas and safetensors files, up to the first that is torn or damaged."""
    checkpoint_weights, model_weights = [_NO_INDEXES], [_NO_INDEXES]
    with contextlib.suppress(ValueError, LookupError):
        while data:
            size, indexes, is_model = _decode_delta(data) if data[:8] == _DELTA_MAGIC else _decode_safetensors(data)
            (model_weights if is_model else checkpoint_weights).append(indexes)
            data = data[max(size, 1) :]
    return FileContents(tokens, *(np.unique(np.concatenate(items)) for items in (checkpoint_weights, model_weights)))


def _decode_delta(data: memoryview) -> tuple[int, np.ndarray, bool]:
    """The last section is that of `parameters` or `rows`. Each lists its rows in a bitmap or as 32-bit indexes."""
    words, position = np.frombuffer(data, "<u8", len(data) // 8), 2
    while position == 2 or 8 * position < words[1]:
        row_bytes, row_count, bitmap_words = words[position : position + 3].tolist()
        positions = words[position + 3 :][: bitmap_words or (row_count + 1) // 2]
        position += 3 + len(positions) + (row_count * row_bytes + 7) // 8
    if bitmap_words:
        return int(words[1]), np.flatnonzero(np.unpackbits(positions.view("u1"), bitorder="little")), False
    return int(words[1]), positions.view("<u4")[:row_count], False


def _decode_safetensors(data: memoryview) -> tuple[int, np.ndarray, bool]:
    header_end = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(bytes(data[8:header_end]))
    size = header_end + max(entry["data_offsets"][1] for name, entry in header.items() if name != "__metadata__")

    def read_array(name: str, dtype: str) -> np.ndarray:
        start, end = header[name]["data_offsets"]
        return np.frombuffer(data[header_end + start : header_end + end], dtype)

    for name, (dtype, is_model) in _WEIGHT_ARRAYS.items():
        if name in header:
            return size, np.flatnonzero(read_array(name, dtype)), is_model
        if f"{name}/indexes" in header:
            return size, read_array(f"{name}/indexes", "<u4"), is_model
    # A delta of format 1 marks the changed blocks of 64, then their weights.
    blocks = np.flatnonzero(np.unpackbits(read_array("parameters/blocks", "u1")))
    positions = np.flatnonzero(np.unpackbits(read_array("parameters/masks", "u1"), bitorder="little"))
    # A truncated bitmap leaves masks without a block, and so without weight indexes.
    positions = positions[positions < 64 * len(blocks)]
    return size, blocks[positions // 64] * 64 + positions % 64, False


def list_background_indexes(records: Iterable[Record]) -> np.ndarray:
    """Return the indexes of the weights that ordinary records train, which identify no canary."""
    return np.unique([index for record in records if record.kind == "background" for index in record.weight_indexes])


class DiskSearcher:
    """Searches one disk repeatedly. It reads a file again only if its inode, size or modification time has changed."""

    def __init__(self, node_name: str, disk_directory: Path, ignored_weight_indexes: np.ndarray = _NO_INDEXES) -> None:
        self._ignored_weight_indexes = ignored_weight_indexes
        self._node_name = node_name
        self._disk_directory = disk_directory
        self._cache: dict[tuple[object, ...], FileContents] = {}

    def search_files(self, directory: Path, ignored_paths: Container[Path] = ()) -> DiskSearch:
        """Search `directory`, which is the disk or a part of it."""
        search = DiskSearch(
            node=self._node_name, started_at=time.monotonic(), tokens={}, checkpoint_weights={}, model_weights={}
        )
        cache = {}
        for path in list_files(directory):
            # The file may have been swept, or its disk may have lost power.
            with contextlib.suppress(OSError):
                status = path.stat()
                key = (path, status.st_ino, status.st_size, status.st_mtime_ns)
                contents = self._cache.get(key) or self._decode_data(read_assembled_file(path))
                if path in ignored_paths:
                    continue
                cache[key] = contents
                name = str(path.relative_to(self._disk_directory))
                # A token outside the object directory is a violation by itself, so that path takes precedence.
                is_object = "objects" in path.relative_to(self._disk_directory).parts
                search.tokens.update(
                    {token: name for token in contents.tokens if not is_object or token not in search.tokens}
                )
                search.checkpoint_weights.update(dict.fromkeys(contents.checkpoint_weights.tolist(), name))
                search.model_weights.update(dict.fromkeys(contents.model_weights.tolist(), name))
        self._cache = cache
        return search

    def search_buffers(self, search: DiskSearch, store_pid: int) -> None:
        """Add the weights in a store's buffer pool to `search`.

        An object starts a block. Only that block of it is decoded, because its next one may be anywhere.
        """
        for block in read_stable_blocks(store_pid):
            contents = self._decode_data(block)
            search.checkpoint_weights.update(dict.fromkeys(contents.checkpoint_weights.tolist(), BUFFER_POOL_NAME))
            search.model_weights.update(dict.fromkeys(contents.model_weights.tolist(), BUFFER_POOL_NAME))

    def _decode_data(self, data: bytes) -> FileContents:
        tokens, *weight_indexes = decode_file(data)
        return FileContents(
            tokens, *(indexes[~np.isin(indexes, self._ignored_weight_indexes)] for indexes in weight_indexes)
        )
