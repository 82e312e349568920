"""The archive's JSON files, without which a cluster can neither start nor acknowledge. Each has a second copy.

The copy of ARCHIVE/DIRECTORY/NAME is ARCHIVE/copies/DIRECTORY_NAME: the BLAKE3 digest of the content, and the content.
It is used only if the file is damaged, because release 0.8.0 writes the file alone. That release also compares the
bytes of the settings with its own, so only a claim has a checksum in the file itself. Any other file is damaged if it
does not decode, or if it differs from its intact copy in exactly one bit.
"""

import contextlib
import re
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from expunge.storage.archive.backends import ArchiveFiles, DamagedFileError
from expunge.storage.objects.interface import compute_digest

Value = TypeVar("Value")

_DIGEST_BYTES = 32
_CHECKSUM_PATTERN = re.compile(rb'(.*),"checksum":"(.{32})"}', re.DOTALL)


def add_checksum(data: bytes) -> bytes:
    """Return the non-empty JSON object `data` with a last key that has its checksum."""
    return data[:-1] + b',"checksum":"%s"}' % compute_digest(data)[:16].hex().encode()


async def _read_verified_file(files: ArchiveFiles, key: str) -> bytes:
    data = await files.read_file(key)
    if match := _CHECKSUM_PATTERN.fullmatch(data):
        if add_checksum(match[1] + b"}") != data:
            raise DamagedFileError("it does not match its checksum")
    elif (int.from_bytes(data) ^ int.from_bytes(await _read_copy(files, key) or data)).bit_count() == 1:
        raise DamagedFileError("it has a flipped bit")
    return data


def _get_copy_key(key: str) -> str:
    *parents, directory, name = key.split("/")
    return "/".join([*parents, "copies", f"{directory}_{name}"])


async def write_json(files: ArchiveFiles, key: str, data: bytes) -> None:
    await files.write_file(key, data)
    await _write_copy(files, key, data)


async def _write_copy(files: ArchiveFiles, key: str, data: bytes) -> None:
    await files.write_file(_get_copy_key(key), compute_digest(data) + data)


async def _read_copy(files: ArchiveFiles, key: str) -> bytes | None:
    """Return None if the copy is missing or damaged."""
    directory, _, name = _get_copy_key(key).rpartition("/")
    if name not in await files.list_names(directory):
        return None
    with contextlib.suppress(DamagedFileError):
        data = await files.read_file(f"{directory}/{name}")
        if compute_digest(data[_DIGEST_BYTES:]) == data[:_DIGEST_BYTES]:
            return data[_DIGEST_BYTES:]
    return None


async def _read_valid_json(files: ArchiveFiles, key: str) -> bytes | None:
    with contextlib.suppress(DamagedFileError, msgspec.DecodeError, UnicodeDecodeError):
        msgspec.json.decode(data := await _read_verified_file(files, key))
        return data
    return None


async def read_json(files: ArchiveFiles, key: str, value_type: type[Value]) -> Value:
    """Raises DamagedFileError if neither the file nor its copy is valid."""
    try:
        return msgspec.json.decode(await _read_verified_file(files, key), type=value_type)
    except (DamagedFileError, msgspec.DecodeError, UnicodeDecodeError) as error:
        with contextlib.suppress(msgspec.DecodeError):
            return msgspec.json.decode(await _read_copy(files, key) or b"", type=value_type)
        raise DamagedFileError(f"the file {key} is damaged, and has no intact copy: {error}") from error


async def repair_json(files: ArchiveFiles, directory: str, expected_data: Mapping[str, bytes | None]) -> int:
    """Make each file of `expected_data` and its copy intact, and return the number of files that were not.

    `expected_data` has each content by name, or None for that of the file, if it exists, or else of its copy.
    """
    names, repaired_count = await files.list_names(directory), 0
    for name, expected in expected_data.items():
        key = f"{directory}/{name}"
        data = await _read_valid_json(files, key) if name in names else None
        copied_data = await _read_copy(files, key)
        if (expected := expected or data or (copied_data if name in names else None)) is None:
            continue
        if data != expected:
            await files.write_file(key, expected)
            repaired_count += 1
        if copied_data != expected:
            await _write_copy(files, key, expected)
    return repaired_count
