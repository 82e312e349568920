"""Reads where an etcd member's Raft log ends, from its write-ahead log. A member without a quorum cannot be asked."""

import functools
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from expunge.control.quorum.start_rule import LogPosition

# The low 56 bits are the length of a record, and the next three that of its padding.
_FRAME_HEADER = struct.Struct("<Q")
_ENTRY_RECORD_TYPE = 2
_SNAPSHOT_RECORD_TYPE = 5
_UNWRITTEN_SECTOR = bytes(512)
_CRC32C_POLYNOMIAL = 0x82F63B78


def read_log_position(wal_directory: Path) -> LogPosition:
    """Return the position of the last entry, or of a later snapshot that the leader sent in place of entries."""
    position = LogPosition()
    for path in sorted(wal_directory.glob("*.wal"), reverse=True):
        for data in reversed(_list_intact_records(path.read_bytes())):
            with suppress(DecodeError, KeyError, TypeError):  # Other types of records have other fields.
                record = _decode_fields(data)
                fields = _decode_fields(record[3])
                if record[1] == _ENTRY_RECORD_TYPE:
                    return max(position, LogPosition(fields[2], fields[3]))
                if record[1] == _SNAPSHOT_RECORD_TYPE:
                    position = max(position, LogPosition(fields[2], fields[1]))
    return position


def _list_intact_records(content: bytes) -> list[bytes]:
    """Return the records before the first torn one, where etcd truncates its log after a power loss.

    A sector that was not written reads as zeros. It lies inside one record, or else it covers a frame header and ends
    the list. Only those candidates are verified, because a file has 64 MB and the checksum is computed in Python.
    """
    records = list(_split_records(content))
    for index in range(1, len(records)):
        may_be_torn = index >= len(records) - 2 or _UNWRITTEN_SECTOR in records[index]
        if may_be_torn and not _has_valid_checksum(records[index], records[index - 1]):
            return records[:index]
    return records


def _has_valid_checksum(data: bytes, previous_data: bytes) -> bool:
    """Field 2 of a record is the CRC-32C of its field 3, continued from that of the previous record."""
    try:
        record = _decode_fields(data)
        return bool(record[2] == _extend_crc32c(_decode_fields(previous_data)[2], record.get(3, b"")))
    except (DecodeError, KeyError, TypeError):
        return False


def _extend_crc32c(checksum: int, data: bytes) -> int:
    table, value = _create_crc32c_table(), checksum ^ 0xFFFFFFFF
    for byte in data:
        value = table[(value ^ byte) & 0xFF] ^ (value >> 8)
    return value ^ 0xFFFFFFFF


@functools.cache
def _create_crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [(value >> 1) ^ (_CRC32C_POLYNOMIAL if value & 1 else 0) for value in table]
    return table


def _split_records(content: bytes) -> Iterator[bytes]:
    """The file is preallocated, so a zero header ends it."""
    offset = 0
    while offset + _FRAME_HEADER.size <= len(content) and (header := _FRAME_HEADER.unpack_from(content, offset)[0]):
        start = offset + _FRAME_HEADER.size
        end = start + header % 2**56
        yield content[start:end]
        offset = end + (header >> 56) % 8


def _decode_fields(message: bytes) -> dict[int, Any]:
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
