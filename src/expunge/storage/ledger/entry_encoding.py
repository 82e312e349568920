"""The stored bytes of a ledger entry, which its digest covers.

In format version 2, the `tombstones` of a long list of users is an array that holds their packed form. Release 0.8.0
does not check the version, and fails on that type instead of misreading the bytes.
"""

from collections.abc import Iterable

from msgspec import msgpack
from msgspec.structs import astuple, replace

from expunge.data.tombstones.packing import USER_LIST_CLUSTER_VERSION, pack_tombstones, unpack_tombstones
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.formats import LedgerEntry, LedgerErasure, LedgerHead, Message


class _EntryPrefix(Message, frozen=True):
    format_version: int
    sequence: int
    parent_digest: bytes


class _StoredErasure(LedgerErasure, frozen=True):
    tombstones: bytes | tuple[bytes]  # type: ignore[assignment]


class _StoredEntry(LedgerEntry, frozen=True):
    erasures: list[_StoredErasure]  # type: ignore[assignment]


_PREFIX_DECODER = msgpack.Decoder(_EntryPrefix)


def get_min_cluster_version(entry: LedgerEntry) -> int:
    """Return the lowest cluster version at which a ledger may hold `entry`."""
    return USER_LIST_CLUSTER_VERSION if entry.format_version > 1 else 1


def pack_erasures(entry: LedgerEntry) -> dict[str, bytes]:
    """Return, by erasure id, the user hashes of the erasures that are stored packed."""
    erasures: Iterable[LedgerErasure] = entry.erasures if entry.format_version > 1 else ()
    return {erasure.id: hashes for erasure in erasures if (hashes := pack_tombstones(erasure.tombstones))}


def encode_entry_value(entry: LedgerEntry, user_hashes: dict[str, bytes] | None = None) -> bytes:
    """`user_hashes` is the result of `pack_erasures`. The `tombstones` of those erasures are not read."""
    if hashes := pack_erasures(entry) if user_hashes is None else user_hashes:
        erasures = [
            replace(item, tombstones=(hashes[item.id],)) if item.id in hashes else item for item in entry.erasures
        ]
        entry = replace(entry, erasures=erasures)
    return msgpack.encode(entry)


def decode_entry_value(value: bytes) -> LedgerEntry:
    prefix = _PREFIX_DECODER.decode(value)
    if prefix.format_version == 1:
        return msgpack.decode(value, type=LedgerEntry)
    LEDGER_ENTRY_FORMAT.check_version(prefix.format_version, f"the ledger entry {prefix.sequence}")
    stored = msgpack.decode(value, type=_StoredEntry)
    return replace(LedgerEntry(*astuple(stored)), erasures=list(map(_unpack_erasure, stored.erasures)))


def decode_parent_head(value: bytes) -> LedgerHead:
    """This copies no tombstone."""
    prefix = _PREFIX_DECODER.decode(value)
    return LedgerHead(prefix.sequence - 1, prefix.parent_digest)


def _unpack_erasure(stored: _StoredErasure) -> LedgerErasure:
    erasure = LedgerErasure(*astuple(stored))
    if isinstance(stored.tombstones, bytes):
        return erasure
    return replace(erasure, tombstones=unpack_tombstones(*stored.tombstones))
