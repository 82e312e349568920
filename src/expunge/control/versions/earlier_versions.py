"""The value of EARLIER_VERSIONS_KEY: the versions that may be active, as deltas from the committed one.

A predictor that starts without a leader needs the active version. It may not propose the committed one, because that
would oblige every other predictor to load it (`lease.py`).
"""

from collections.abc import Iterable

from msgspec import msgpack
from msgspec.structs import replace

from expunge.control.state.deltas import apply_page_delta, create_page_deltas
from expunge.control.versions.activation import VersionSnapshot
from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum
from expunge.formats import Message, VersionHeader
from expunge.protocol import PageDelta


class _EarlierVersion(Message, frozen=True):
    header: VersionHeader
    page_deltas: dict[int, PageDelta]


def _add_checksum(committed: VersionSnapshot, data: bytes) -> bytes:
    """The checksum covers the committed version's number, so the deltas are never applied to other pages."""
    return compute_checksum([str(committed.version).encode(), data]) + data


def encode_earlier_versions(committed: VersionSnapshot, snapshots: Iterable[VersionSnapshot]) -> bytes:
    versions = [
        _EarlierVersion(replace(header, page_checksums={}), create_page_deltas(committed.pages, pages))
        for header, pages in snapshots
    ]
    return _add_checksum(committed, msgpack.encode(versions))


def find_earlier_version(value: bytes, committed: VersionSnapshot, version: int) -> VersionSnapshot | None:
    """Return None if `value` lacks `version`, is corrupt, or was not written with `committed`."""
    if value != _add_checksum(committed, data := value[CHECKSUM_BYTES:]):
        return None
    for item in msgpack.decode(data, type=list[_EarlierVersion]):
        if item.header.version == version:
            pages = {key: apply_page_delta(committed.pages, key, delta) for key, delta in item.page_deltas.items()}
            return VersionSnapshot(item.header, {**committed.pages, **pages})
    return None
