"""Copies a pretrained base as numbered parts, whether to a peer, a bucket or a backup.

Part 0 lists the files with their sizes. Each later part is a range of one file, in that order. Only the digest of the
whole base is verified, before its directory gets its name in the base store.
"""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import Annotated, NamedTuple

import msgspec

from expunge.config import ModelConfig
from expunge.errors import InvalidInputError, NotFoundError, ObjectUnavailableError
from expunge.models.bases import fetch_source, get_base_source, get_download_prefix, verify_stored_base
from expunge.models.file_digests import compute_path_digest, list_files
from expunge.storage.disk.durability import create_directory, sync_descriptor, sync_path

PART_BYTES = 8 * 1024**2
# These limits refuse a directory that was named by mistake.
MAX_BASE_BYTES = 32 * 1024**3
MAX_FILE_COUNT = 1000

BaseDigest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
FileSizes = list[tuple[str, Annotated[int, msgspec.Meta(ge=0)]]]


class _Part(NamedTuple):
    name: str
    offset: int
    size: int


def _list_parts(files: FileSizes) -> list[_Part]:
    """Return the parts from 1 on."""
    if not 1 <= len(files) <= MAX_FILE_COUNT or sum(size for _, size in files) > MAX_BASE_BYTES:
        raise InvalidInputError(
            f"a base must have 1 to {MAX_FILE_COUNT:,} files and at most {MAX_BASE_BYTES // 1024**3} GiB; this one has"
            f" {len(files):,} files and {sum(size for _, size in files):,} bytes"
        )
    return [
        _Part(name, offset, min(PART_BYTES, size - offset))
        for name, size in files
        for offset in range(0, size, PART_BYTES)
    ]


class BaseReader:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files = [(path.relative_to(directory).as_posix(), path.stat().st_size) for path in list_files(directory)]
        self._parts = _list_parts(self._files)
        self.part_count = 1 + len(self._parts)

    def read_part(self, number: int) -> bytes:
        if not 0 <= number < self.part_count:
            raise NotFoundError(f"the base has no part {number}")
        if number == 0:
            return msgspec.json.encode(self._files)
        part = self._parts[number - 1]
        with (self._directory / part.name).open("rb") as file:
            return os.pread(file.fileno(), part.size, part.offset)

    def iterate_parts(self) -> Iterator[bytes]:
        return map(self.read_part, range(self.part_count))


class BaseWriter:
    """Call `add_part` until `is_complete`, and always `close`. Invalid parts raise ObjectUnavailableError."""

    def __init__(self, store: Path, digest: str) -> None:
        self.next_number = 0
        self.is_complete = False
        self._destination = store / digest
        self._parts: list[_Part] = []
        create_directory(store)
        self._directory = Path(tempfile.mkdtemp(prefix=get_download_prefix(digest), dir=store))

    def add_part(self, data: bytes | memoryview) -> None:
        if self.next_number == 0:
            self._create_files(data)
        else:
            with (self._directory / self._parts[self.next_number - 1].name).open("ab") as file:
                file.write(data)
                file.flush()
                sync_descriptor(file.fileno())
            os.utime(self._directory)  # The processes that wait for the base see the progress.
        self.next_number += 1
        if self.next_number > len(self._parts):
            self._publish_base()

    def close(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)

    def _create_files(self, file_list: bytes | memoryview) -> None:
        try:
            files = msgspec.json.decode(file_list, type=FileSizes)
            self._parts = _list_parts(files)
        except (ValueError, msgspec.DecodeError, InvalidInputError) as error:
            raise ObjectUnavailableError(f"the file list of base {self._destination.name}: {error}") from error
        for name, _ in files:
            if name.startswith("/") or ".." in PurePosixPath(name).parts:
                raise ObjectUnavailableError(f"base {self._destination.name} lists a file outside its directory")
            (self._directory / name).parent.mkdir(parents=True, exist_ok=True)
            (self._directory / name).touch()

    def _publish_base(self) -> None:
        if (digest := compute_path_digest(self._directory).hex()) != self._destination.name:
            raise ObjectUnavailableError(f"a copy of base {self._destination.name} has SHA-256 {digest}")
        for directory, _, _ in os.walk(self._directory):
            sync_path(directory)
        try:
            self._directory.rename(self._destination)
        except OSError:
            if not self._destination.is_dir():  # Otherwise another writer has finished first.
                raise
        sync_path(self._destination.parent)
        self.is_complete = True


def import_base(store: Path, model: ModelConfig) -> str:
    """Copy the base of `model` from its source into `store`, and return its digest. Raises InvalidInputError."""
    source = str(get_base_source(model))
    try:
        directory = fetch_source(source, model.base_digest)
        if store.resolve().is_relative_to(directory.resolve()):  # The copies would hold records that no purge reaches.
            raise InvalidInputError(f"model.options.base {source!r} contains the cluster's data directory")
        reader, digest = BaseReader(directory), compute_path_digest(directory).hex()
        if not verify_stored_base(store, digest):
            with contextlib.closing(BaseWriter(store, digest)) as writer:
                for data in reader.iterate_parts():
                    writer.add_part(data)
    except (OSError, ObjectUnavailableError) as error:
        raise InvalidInputError(f"cannot copy the base {source!r}: {error}") from error
    return digest
