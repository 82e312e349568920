"""Encoding and reading of shard manifests."""

import msgspec

from expunge.errors import InvariantError
from expunge.format_versions import MANIFEST_FORMAT
from expunge.formats import ShardManifest
from expunge.protocol import ShardSnapshot
from expunge.training.objects import Data, ObjectAccess

_DECODER = msgspec.msgpack.Decoder(ShardManifest)


def encode_manifest(manifest: ShardManifest) -> bytes:
    return msgspec.msgpack.encode(manifest)


def read_manifest(snapshot: ShardSnapshot, objects: ObjectAccess) -> ShardManifest:
    """Return the manifest of `snapshot`, or an empty one if the shard has none."""
    if snapshot.manifest is None:
        return ShardManifest(MANIFEST_FORMAT.version, snapshot.shard_index, 0, [], [])
    return decode_manifest(objects.start_get(snapshot.manifest).result(), snapshot.manifest.key, snapshot.shard_index)


def decode_manifest(data: Data, key: str, shard_index: int) -> ShardManifest:
    manifest = _DECODER.decode(data)
    MANIFEST_FORMAT.check_version(manifest.format_version, key)
    if manifest.shard_index != shard_index:
        raise InvariantError(f"{key}: {manifest.shard_index=}, expected {shard_index}")
    return manifest
