"""The layout of `<node_directory>/objects/`, and verified reads. Only the store process creates and deletes files."""

import mmap
import os
import re

from expunge.data.objects.checksums import matches_digest
from expunge.errors import InvalidInputError
from expunge.formats import ObjectReference
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.overlays import read_object_from_device, read_object_range
from expunge.storage.objects.protocol import ObjectRange

GROUP_PATTERN = re.compile(r"[a-z][a-z0-9-]{0,62}")
KEY_PATTERN = re.compile(GROUP_PATTERN.pattern + r"/[0-9]{1,20}-[\w.=+-]{0,180}", re.ASCII)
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


def read_file_range(objects_directory: str, object_range: ObjectRange) -> memoryview | None:
    """Return the verified bytes, or None if the file does not exist. Raises CorruptCopyError."""
    path = get_object_path(objects_directory, object_range.key)
    try:
        data = read_object_range(path, object_range.offset, object_range.size)
    except FileNotFoundError:
        return None
    except OSError as error:
        raise CorruptCopyError(object_range.key) from error
    if not matches_digest(data, object_range.digest):
        raise CorruptCopyError(object_range.key)
    return data.toreadonly()


def is_intact_on_device(objects_directory: str, reference: ObjectReference) -> bool:
    """Return whether the device holds the object. Every other read may be answered by the page cache."""
    try:
        data = read_object_from_device(get_object_path(objects_directory, reference.key))
    except OSError:
        return False
    return matches_digest(data, reference.digest)


def read_cached_range(objects_directory: str, object_range: ObjectRange) -> memoryview | None:
    """Return the verified range if the page cache has it, or else None."""
    if not hasattr(os, "RWF_NOWAIT"):
        return None
    path = get_object_path(objects_directory, object_range.key)
    try:
        data = read_object_range(path, object_range.offset, object_range.size, os.RWF_NOWAIT)
    except OSError:
        return None
    return data if matches_digest(data, object_range.digest) else None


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
