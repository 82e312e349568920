"""The archive's JSON files, without which a cluster can neither start nor acknowledge. Each has a second copy.

The copy of ARCHIVE/DIRECTORY/NAME is ARCHIVE/copies/DIRECTORY_NAME: the BLAKE3 digest of the content, and the content.
It is read only if the file is damaged, because release 0.8.0 writes the file alone.
"""

import contextlib
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from expunge.errors import UnavailableError
from expunge.storage.archive.backends import ArchiveFiles, DamagedFileError
from expunge.storage.objects.interface import compute_digest

Value = TypeVar("Value")

_DIGEST_BYTES = 32


def _get_copy_key(key: str) -> str:
    *parents, directory, name = key.split("/")
    return "/".join([*parents, "copies", f"{directory}_{name}"])


async def write_json(files: ArchiveFiles, key: str, data: bytes) -> None:
    await files.write_file(key, data)
    await _write_copy(files, key, data)


async def _write_copy(files: ArchiveFiles, key: str, data: bytes) -> None:
    await files.write_file(_get_copy_key(key), compute_digest(data) + data)


async def _read_copy(files: ArchiveFiles, key: str) -> bytes | None:
    """Return None if the copy is damaged."""
    with contextlib.suppress(DamagedFileError):
        data = await files.read_file(_get_copy_key(key))
        if compute_digest(data[_DIGEST_BYTES:]) == data[:_DIGEST_BYTES]:
            return data[_DIGEST_BYTES:]
    return None


async def _read_valid_json(files: ArchiveFiles, key: str) -> bytes | None:
    with contextlib.suppress(DamagedFileError, msgspec.DecodeError, UnicodeDecodeError):
        msgspec.json.decode(data := await files.read_file(key))
        return data
    return None


async def read_json(files: ArchiveFiles, key: str, value_type: type[Value]) -> Value:
    """Raises DamagedFileError if neither the file nor its copy is valid."""
    try:
        return msgspec.json.decode(await files.read_file(key), type=value_type)
    except (DamagedFileError, msgspec.DecodeError, UnicodeDecodeError) as error:
        with contextlib.suppress(UnavailableError, msgspec.DecodeError):
            return msgspec.json.decode(await _read_copy(files, key) or b"", type=value_type)
        raise DamagedFileError(f"the file {key} is damaged, and has no intact copy: {error}") from error


async def repair_json(files: ArchiveFiles, directory: str, expected_data: Mapping[str, bytes | None]) -> int:
    """Make each file of `expected_data` and its copy intact, and return the number of files that were not.

    `expected_data` has each content by name, or None for that of the file, if it exists, or else of its copy.
    """
    names, repaired_count = await files.list_names(directory), 0
    copy_directory = _get_copy_key(f"{directory}/").rpartition("/")[0]
    copy_keys = {f"{copy_directory}/{name}" for name in await files.list_names(copy_directory)}
    for name, expected in expected_data.items():
        key = f"{directory}/{name}"
        data = await _read_valid_json(files, key) if name in names else None
        copied_data = await _read_copy(files, key) if _get_copy_key(key) in copy_keys else None
        if (expected := expected or data or (copied_data if name in names else None)) is None:
            continue
        if data != expected:
            await files.write_file(key, expected)
            repaired_count += 1
        if copied_data != expected:
            await _write_copy(files, key, expected)
    return repaired_count
