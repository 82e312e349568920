"""Reads an object's file, which holds either the object or an *overlay* of it.

A purge replaces a segment with a copy in which some ranges are cleared. Until the sweep has deleted the old segment,
the new one is an overlay: MAGIC, the size (uint32) and the checksum of a header, and that header (MessagePack), which
lists the ranges. Its *base* NAME~PREDECESSOR is a link to the old file. The store then clears the ranges in the base,
and renames it to NAME (`services/store/overlay_files.py`). The overlays of one write are links to one file.
"""

import contextlib
import os
from collections.abc import Iterator

import msgspec
import numpy as np

from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum
from expunge.data.objects.cleared_ranges import clear_ranges
from expunge.format_versions import OVERLAY_FORMAT
from expunge.formats import Message
from expunge.storage.disk.device_reads import read_from_device

# No other object starts with these bytes.
MAGIC = b"EXPOVRLY"
BASE_SEPARATOR = "~"
_CHECKSUM_OFFSET = len(MAGIC) + 4
_HEADER_OFFSET = _CHECKSUM_OFFSET + CHECKSUM_BYTES


class Overlay(Message, frozen=True):
    # That of the object.
    size: int
    predecessor_name: str
    # As in ObjectPatch.
    ranges: bytes
    # That of the object. Empty in an overlay of release 0.8.0.
    digest: bytes = b""


class _Header(Message, frozen=True):
    format_version: int
    # By file name.
    overlays: dict[str, Overlay]


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)


def get_base_path(path: str, predecessor_name: str) -> str:
    return f"{path}{BASE_SEPARATOR}{predecessor_name}"


def encode_overlays(overlays: dict[str, Overlay]) -> bytes:
    header = msgspec.msgpack.encode(_Header(OVERLAY_FORMAT.version, overlays))
    return b"".join([MAGIC, len(header).to_bytes(4, "little"), compute_checksum([header]), header])


def read_bytes(descriptor: int, offset: int, size: int, flags: int = 0) -> memoryview:
    """Return fewer than `size` bytes only at the end of the file, or with `flags`."""
    # A bytearray would touch each new page while holding the GIL, which stalled a store for 0.3 s on one batch.
    data = np.empty(size, np.uint8).data
    read_size = count = os.preadv(descriptor, [data], offset, flags)
    # A read ends before a bad sector, and only the next one raises.
    while count and read_size < size and not flags:
        read_size += (count := os.preadv(descriptor, [data[read_size:]], offset + read_size))
    return data[:read_size]


def _decode_overlays(descriptor: int, prefix: memoryview, flags: int) -> dict[str, Overlay]:
    """Return the overlays in a file by their names. One with a damaged header counts as the object, and is corrupt."""
    if prefix[: len(MAGIC)] != MAGIC:
        return {}
    return _decode_overlay_file(read_bytes(descriptor, 0, os.fstat(descriptor).st_size, flags))


def _decode_overlay_file(data: memoryview) -> dict[str, Overlay]:
    header_data = data[_HEADER_OFFSET:][: int.from_bytes(data[len(MAGIC) : _CHECKSUM_OFFSET], "little")]
    if compute_checksum([header_data]) != data[_CHECKSUM_OFFSET:_HEADER_OFFSET]:
        return {}
    header = _HEADER_DECODER.decode(header_data)
    OVERLAY_FORMAT.check_version(header.format_version, "an overlay")
    return header.overlays


@contextlib.contextmanager
def open_descriptor(path: str, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_overlays(path: str) -> dict[str, Overlay]:
    with open_descriptor(path) as descriptor:
        return _decode_overlays(descriptor, read_bytes(descriptor, 0, len(MAGIC)), 0)


def read_object_range(path: str, offset: int = 0, size: int | None = None, flags: int = 0) -> memoryview:
    """Return the unverified bytes of a range, by default the whole object. They are fewer if a file is too short.

    `flags` are those of `os.preadv`.
    """
    descriptor = os.open(path, os.O_RDONLY)
    try:
        data = read_bytes(descriptor, offset, os.fstat(descriptor).st_size if size is None else size, flags)
        prefix = data if offset == 0 and len(data) >= len(MAGIC) else read_bytes(descriptor, 0, len(MAGIC), flags)
        overlays = _decode_overlays(descriptor, prefix, flags)
        if not overlays or (overlay := overlays.get(os.path.basename(path))) is None:
            return data
        try:
            base_descriptor = os.open(get_base_path(path, overlay.predecessor_name), os.O_RDONLY)
        except FileNotFoundError:
            if os.path.samestat(os.stat(path), os.fstat(descriptor)):
                raise
            return read_object_range(path, offset, size, flags)  # The base has replaced the overlay.
    finally:
        os.close(descriptor)
    try:
        data = read_bytes(base_descriptor, offset, overlay.size if size is None else size, flags)
    finally:
        os.close(base_descriptor)
    clear_ranges(data, overlay.ranges, offset)
    return data


def read_object_from_device(path: str) -> memoryview:
    """Return the unverified object as the device holds it."""
    data = read_from_device(path)
    if data[: len(MAGIC)] != MAGIC or (overlay := _decode_overlay_file(data).get(os.path.basename(path))) is None:
        return data
    try:
        data = read_from_device(get_base_path(path, overlay.predecessor_name))
    except FileNotFoundError:
        return read_from_device(path)  # The base has replaced the overlay, or else the copy is corrupt.
    clear_ranges(data, overlay.ranges)
    return data
