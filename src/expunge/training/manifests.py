"""Encoding and reading of shard manifests."""

import msgspec

from expunge.data.objects.shard_manifest import ShardManifest, is_dated_slice
from expunge.errors import ExpungeError, InvariantError
from expunge.format_versions import MANIFEST_FORMAT
from expunge.formats import Message
from expunge.migrations.manifest_v1 import decode_manifest_v1
from expunge.protocol import ShardSnapshot
from expunge.training.objects import Data, ObjectAccess


class _Header(Message, frozen=True):
    format_version: int


_HEADER_DECODER = msgspec.msgpack.Decoder(_Header)
_DECODER = msgspec.msgpack.Decoder(ShardManifest)


def encode_manifest(manifest: ShardManifest) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.replace(manifest, format_version=MANIFEST_FORMAT.version))


def decode_manifest(data: Data, key: str, error_type: type[ExpungeError] = InvariantError) -> ShardManifest:
    """Raises msgspec.DecodeError, or `error_type` for an unknown format version."""
    format_version = _HEADER_DECODER.decode(data).format_version
    MANIFEST_FORMAT.check_version(format_version, key, error_type)
    return decode_manifest_v1(data) if format_version == 1 else _DECODER.decode(data)


def decode_shard_manifest(data: Data, key: str, shard_index: int) -> ShardManifest:
    manifest = decode_manifest(data, key)
    if manifest.shard_index != shard_index:
        raise InvariantError(f"{key}: {manifest.shard_index=}, expected {shard_index}")
    return manifest


def read_manifest(snapshot: ShardSnapshot, objects: ObjectAccess) -> ShardManifest:
    """Return the manifest of `snapshot`, or an empty one if the shard has none."""
    if snapshot.manifest is None:
        return ShardManifest(MANIFEST_FORMAT.version, snapshot.shard_index, 0, [], [], [])
    data = objects.start_get(snapshot.manifest).result()
    return decode_shard_manifest(data, snapshot.manifest.key, snapshot.shard_index)


def count_undated_records(manifest: ShardManifest) -> int:
    return sum(entry.record_count for entry in manifest.slices if not is_dated_slice(entry.index))
