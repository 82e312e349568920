"""Reads an object's file, which holds either the object or an *overlay* of it.

A purge removes a few records from a segment, so most pages of the old file are also parts of the new object. The store
keeps that file as the *base*, and writes only an overlay: MAGIC, the size (uint32) and the checksum of a header, that
header (MessagePack), and the *literals*, which are the object's bytes between its runs of the base.

The base of the file NAME is NAME~PREDECESSOR while it is shared with that older object. It is NAME~ once it has been
*trimmed*, and then has only zeros outside the runs (`services/store/overlay_files.py`).
"""

import contextlib
import itertools
import os
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum
from expunge.format_versions import OVERLAY_FORMAT
from expunge.formats import Message

# No segment starts with these bytes, because it is a Parquet file.
MAGIC = b"EXPOVRLY"
BASE_SEPARATOR = "~"
# A read passes two buffers for each run to one system call, which accepts 1,024.
MAX_RUN_COUNT = 200
_CHECKSUM_OFFSET = len(MAGIC) + 4
_HEADER_OFFSET = _CHECKSUM_OFFSET + CHECKSUM_BYTES
# This covers a header of MAX_RUN_COUNT runs.
_MAX_PREFIX_BYTES = 4096


class Run(NamedTuple):
    """`size` bytes of the object from `offset` on, which a file has from `file_offset` on."""

    offset: int
    file_offset: int
    size: int


class _Header(Message, frozen=True):
    format_version: int
    size: int
    predecessor_name: str
    runs: list[Run]


class Overlay(NamedTuple):
    # That of the object.
    size: int
    predecessor_name: str
    # In the base. They ascend in both offsets.
    runs: list[Run]
    literals_offset: int


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)


def get_base_path(path: str, predecessor_name: str = "") -> str:
    return f"{path}{BASE_SEPARATOR}{predecessor_name}"


def _iterate_literal_runs(size: int, runs: list[Run], file_offset: int) -> Iterator[Run]:
    start = 0
    for offset, _, run_size in (*runs, Run(size, 0, 0)):
        yield Run(start, file_offset, offset - start)
        start, file_offset = offset + run_size, file_offset + offset - start


def encode_overlay(data: bytes | memoryview, predecessor_name: str, runs: list[Run]) -> bytes:
    header = msgspec.msgpack.encode(_Header(OVERLAY_FORMAT.version, len(data), predecessor_name, runs))
    literals = (
        memoryview(data)[offset : offset + size] for offset, _, size in _iterate_literal_runs(len(data), runs, 0)
    )
    return b"".join([MAGIC, len(header).to_bytes(4, "little"), compute_checksum([header]), header, *literals])


def read_overlay(descriptor: int, flags: int = 0) -> Overlay | None:
    """Return None if the file is no overlay. One with a damaged header counts as the object, and is corrupt."""
    prefix = bytearray(_MAX_PREFIX_BYTES)
    os.preadv(descriptor, [prefix], 0, flags)
    if prefix[: len(MAGIC)] != MAGIC:
        return None
    end = _HEADER_OFFSET + int.from_bytes(prefix[len(MAGIC) : _CHECKSUM_OFFSET], "little")
    if compute_checksum([prefix[_HEADER_OFFSET:end]]) != prefix[_CHECKSUM_OFFSET:_HEADER_OFFSET]:
        return None
    header = _HEADER_DECODER.decode(prefix[_HEADER_OFFSET:end])
    OVERLAY_FORMAT.check_version(header.format_version, "an overlay")
    return Overlay(header.size, header.predecessor_name, header.runs, end)


@contextlib.contextmanager
def open_descriptor(path: str, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_layout(path: str) -> tuple[int, Overlay | None]:
    """Return the size of the object at `path`, and its overlay if it has one."""
    with open_descriptor(path) as descriptor:
        overlay = read_overlay(descriptor)
        return overlay.size if overlay else os.fstat(descriptor).st_size, overlay


def read_object_range(path: str, offset: int = 0, size: int | None = None, flags: int = 0) -> memoryview:
    """Return the unverified bytes of a range, by default the whole object. They are fewer if a file is too short.

    `flags` are those of `os.preadv`.
    """
    with open_descriptor(path) as descriptor:
        overlay = read_overlay(descriptor, flags)
        if size is None:
            size = overlay.size if overlay else os.fstat(descriptor).st_size
        # A bytearray would touch each new page while holding the GIL, which stalled a store for 0.3 s on one batch.
        data = np.empty(size, np.uint8).data
        if overlay is None:
            return data[: os.preadv(descriptor, [data], offset, flags)]
        literal_runs = list(_iterate_literal_runs(overlay.size, overlay.runs, overlay.literals_offset))
        is_complete = _read_runs(descriptor, literal_runs, data, offset, flags)
    # The store renames a base in this order.
    try:
        base_descriptor = os.open(get_base_path(path, overlay.predecessor_name), os.O_RDONLY)
    except FileNotFoundError:
        base_descriptor = os.open(get_base_path(path), os.O_RDONLY)
    try:
        is_complete &= _read_runs(base_descriptor, overlay.runs, data, offset, flags)
    finally:
        os.close(base_descriptor)
    return data[: max(overlay.size - offset, 0) if is_complete else 0]


def _read_runs(descriptor: int, runs: list[Run], data: memoryview, data_offset: int, flags: int) -> bool:
    """Read the parts of `runs` that lie in `data`, which starts at `data_offset`. Return whether the file has them."""
    parts = [
        (file_offset + start - offset, data[start - data_offset : end - data_offset])
        for offset, file_offset, size in runs
        if (start := max(offset, data_offset)) < (end := min(offset + size, data_offset + len(data)))
    ]
    if not parts:
        return True
    # One call reads the gaps too, because a thread waits for the GIL after each.
    gap_sizes = [second[0] - first[0] - len(first[1]) for first, second in itertools.pairwise(parts)]
    gap, buffers = np.empty(max(gap_sizes, default=0), np.uint8).data, [parts[0][1]]
    for gap_size, (_, buffer) in zip(gap_sizes, parts[1:], strict=True):
        buffers += (gap[:gap_size], buffer)
    return os.preadv(descriptor, buffers, parts[0][0], flags) == sum(map(len, buffers))
