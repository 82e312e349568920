"""The layout of `<node_directory>/objects/`, and verified reads. Only the store process creates and deletes files."""

import mmap
import os
import re

import numpy as np

from expunge.data.objects.checksums import matches_digest
from expunge.errors import InvalidInputError
from expunge.formats import ObjectReference
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.protocol import ObjectRange

KEY_PATTERN = re.compile(r"[a-z][a-z0-9-]{0,62}/[0-9]{1,20}-[\w.=+-]{0,180}", re.ASCII)
# Reading and verifying this much from the page cache takes less time than a transfer to a thread.
INLINE_READ_BYTES = 128 * 1024


class CorruptCopyError(Exception):
    """A file exists, but cannot be read or does not match its digest."""


def get_objects_directory(node_directory: str) -> str:
    return os.path.join(node_directory, "objects")


def get_object_path(objects_directory: str, key: str) -> str:
    if not KEY_PATTERN.fullmatch(key):
        raise InvalidInputError(f"{key=} does not match {KEY_PATTERN.pattern}")
    return f"{objects_directory}/{key}"


def read_file_range(objects_directory: str, object_range: ObjectRange) -> bytes | None:
    """Return the verified bytes, or None if the file does not exist. Raises CorruptCopyError."""
    try:
        descriptor = os.open(get_object_path(objects_directory, object_range.key), os.O_RDONLY)
        try:
            data = os.pread(descriptor, object_range.size, object_range.offset)
        finally:
            os.close(descriptor)
    except FileNotFoundError:
        return None
    except OSError as error:
        raise CorruptCopyError(object_range.key) from error
    if not matches_digest(data, object_range.digest):
        raise CorruptCopyError(object_range.key)
    return data


def read_cached_range(objects_directory: str, object_range: ObjectRange) -> memoryview | None:
    """Return the verified range if the page cache has it, or else None."""
    if not hasattr(os, "RWF_NOWAIT"):
        return None
    # A bytearray would touch each new page while holding the GIL, which stalled a store for 0.3 s on one batch.
    data = np.empty(object_range.size, np.uint8).data
    try:
        descriptor = os.open(get_object_path(objects_directory, object_range.key), os.O_RDONLY)
        try:
            read_size = os.preadv(descriptor, [data], object_range.offset, os.RWF_NOWAIT)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    # After a short read, the rest of `data` may still hold the right bytes from an earlier one.
    return data if read_size == len(data) and matches_digest(data, object_range.digest) else None


def map_file(objects_directory: str, reference: ObjectReference) -> memoryview | None:
    """Return a verified read-only mapping, or None if the file is missing or does not match `reference`."""
    try:
        with open(get_object_path(objects_directory, reference.key), "rb", buffering=0) as file:
            if os.fstat(file.fileno()).st_size != reference.size:
                return None
            data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if reference.size else b"")
    except FileNotFoundError:
        return None
    return data if compute_digest(data) == reference.digest else None
