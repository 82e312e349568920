"""Decodes the header of the committed version. Neither etcd nor SQLite verifies what it reads."""

import msgspec

from expunge.data.objects.checksums import compute_checksum
from expunge.errors import UnavailableError
from expunge.formats import VERSION_KEY, VersionHeader


class DamagedHeaderError(UnavailableError):
    """The leader's next version replaces the header."""


def decode_version_header(value: bytes | None, checksum: bytes | None) -> VersionHeader:
    """The arguments are the values of VERSION_KEY and VERSION_CHECKSUM_KEY, from one read."""
    if checksum not in (None, msgspec.msgpack.encode(compute_checksum([value or b""]))):
        raise DamagedHeaderError(f"{VERSION_KEY} does not match its checksum in the metadata store")
    return VersionHeader(0, []) if value is None else msgspec.msgpack.decode(value, type=VersionHeader)
