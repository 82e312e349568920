"""The files of a backup. An archive is written in one pass and read at random.

Layout: the parts, the index (MessagePack), the index's BLAKE3 digest, its size (8 bytes, little-endian), and MAGIC. The
index holds each part's digest, so its own digest covers the file. A writer that fails puts its error in the index.
"""

import os
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import IO, Any, Generic, Self, TypeVar

import msgspec
from blake3 import blake3

from expunge.catalog import Catalog
from expunge.data.objects.checksums import matches_digest
from expunge.errors import ExpungeError, InvalidInputError, InvariantError, create_error
from expunge.format_versions import BACKUP_ARCHIVE_FORMAT
from expunge.formats import ByteRange, ClusterIdentity, ErasureDetails, Message, ObjectReference
from expunge.storage.objects.interface import compute_digest
from expunge.training.objects import create_completed_future

ARCHIVE_CONTENT_TYPE = "application/octet-stream"
MAGIC = f"EXPUNGE{BACKUP_ARCHIVE_FORMAT.version}".encode()
# Stands for the node of an object that has one copy.
_ANY_NODE = "any"
_TRAILER_BYTES = 32 + 8 + len(MAGIC)

Contents = TypeVar("Contents")


class LedgerCopy(Message, frozen=True):
    """The contents of the ledger's archive. Each part is a list of LedgerItem."""

    identity: ClusterIdentity
    # The backup adds this key to the ledger. A ledger that lacks it was lost or rolled back since.
    marker_key: str
    unfinished_erasures: list[ErasureDetails]
    catalog: Catalog | None = None


class _Index(Message, Generic[Contents], frozen=True):
    parts: dict[str, ByteRange]
    contents: Contents | None
    # The code and the message.
    error: tuple[str, str] | None = None


class ArchiveWriter:
    """Passes the archive to the blocking function `write`. Implements the writing part of ObjectAccess."""

    def __init__(self, write: Callable[[bytes | memoryview], None]) -> None:
        self._write = write
        self.parts: dict[str, ByteRange] = {}
        self.size = 0

    def start_put(self, key: str, data: bytes | memoryview, *, is_durable: bool = True) -> Future[ObjectReference]:
        part = PartWriter(self, key, is_durable=is_durable)
        part.append(data)
        return part.finish()

    def open_pack(self, key: str) -> "PartWriter":
        """No other part may be written until the result is finished."""
        return PartWriter(self, key, is_durable=False)

    def write_bytes(self, view: memoryview) -> None:
        self.size += len(view)
        self._write(view)

    def encode_ending(self, contents: object) -> bytes:
        """Return the last bytes of the archive, which hold `contents`, or the error if it is one."""
        index: _Index[Any] = _Index(self.parts, contents)
        if isinstance(contents, ExpungeError):
            index = _Index({}, None, (contents.code, str(contents)))
        data = msgspec.msgpack.encode(index)
        return data + compute_digest(data) + len(data).to_bytes(8, "little") + MAGIC


class PartWriter:
    """Streams one part into `archive`. It copies writable buffers, because `archive` may queue them."""

    def __init__(self, archive: ArchiveWriter, key: str, *, is_durable: bool) -> None:
        self._archive = archive
        self._key = key
        self._node_name = "" if is_durable else _ANY_NODE
        self._offset = archive.size
        self._size = 0
        self._hasher = blake3()

    def append(self, data: bytes | memoryview) -> None:
        if self._archive.size != self._offset + self._size:
            raise InvariantError(f"another part of the archive was written within {self._key}")
        view = memoryview(data).cast("B")
        self._hasher.update(view)
        self._size += len(view)
        self._archive.write_bytes(view if view.readonly else memoryview(bytes(view)))

    def finish(self) -> Future[ObjectReference]:
        part = self._archive.parts[self._key] = ByteRange(self._offset, self._size, self._hasher.digest())
        return create_completed_future(ObjectReference(self._key, part.size, part.digest, self._node_name))


class ArchiveReader(Generic[Contents]):
    """Implements the reading part of ObjectAccess. Raises InvalidInputError for damage, or the writer's error."""

    def __init__(self, path: Path | str, contents_type: type[Contents], file: IO[bytes] | None = None) -> None:
        """With `file`, which the caller may close at once, `path` only names the archive in messages."""
        self._path = path
        try:
            self._descriptor = os.dup(file.fileno()) if file else os.open(path, os.O_RDONLY)
        except OSError as error:
            raise InvalidInputError(f"the backup is damaged: {error}") from error
        try:
            self.size = os.fstat(self._descriptor).st_size
            self.digest, self.parts, self.contents = self._read_index(contents_type)
        except BaseException:
            os.close(self._descriptor)
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        os.close(self._descriptor)

    def read_part(self, part: ByteRange) -> bytes:
        data = os.pread(self._descriptor, part.size, part.offset)
        if not matches_digest(data, part.digest):
            raise self._create_damage_error(f"the bytes at offset {part.offset} do not match their digest")
        return data

    def verify_parts(self) -> None:
        for part in self.parts.values():
            self.read_part(part)

    def start_get(self, reference: ObjectReference) -> Future[bytes | memoryview]:
        offset = self.parts[reference.key].offset
        return create_completed_future(self.read_part(ByteRange(offset, reference.size, reference.digest)))

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[bytes | memoryview]]:
        parts = [ByteRange(self.parts[item.key].offset + part.offset, part.size, part.digest) for item, part in ranges]
        return create_completed_future([self.read_part(part) for part in parts])

    def _read_index(self, contents_type: type[Contents]) -> tuple[bytes, dict[str, ByteRange], Contents]:
        index_end = self.size - _TRAILER_BYTES
        trailer = os.pread(self._descriptor, _TRAILER_BYTES, max(index_end, 0))
        digest, index_size = trailer[:32], int.from_bytes(trailer[32:40], "little")
        if trailer[40:] != MAGIC or index_size > index_end:
            raise self._create_damage_error(
                f"it is truncated, or does not have format version {BACKUP_ARCHIVE_FORMAT.version}"
            )
        data = self.read_part(ByteRange(index_end - index_size, index_size, digest))
        try:
            index: _Index[Contents] = msgspec.msgpack.decode(data, type=_Index[contents_type])  # type: ignore[valid-type]
        except msgspec.DecodeError as error:
            raise self._create_damage_error(str(error)) from error
        if index.contents is None:
            raise create_error(*index.error) if index.error else self._create_damage_error("it has no contents")
        return digest, index.parts, index.contents

    def _create_damage_error(self, reason: str) -> InvalidInputError:
        return InvalidInputError(f"the backup is damaged: {self._path}: {reason}")
