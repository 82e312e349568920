"""Encrypts shard indexes before they are stored. `listed_shards.py` has the exception.

Placement uses no secret. One index of 1,024 shards reveals 10 bits of a user id, and those of three layouts would
identify a sequential id among a billion. The keys derive from the tombstone key, which protects the ids themselves.
"""

import functools

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack
from msgspec.structs import replace

from expunge.catalog import Routes, get_ensemble_id
from expunge.data.tombstones.keys import derive_key
from expunge.formats import Message, ShardResult, VersionHistory

_ROUTES_DECODER = msgpack.Decoder(Routes)
_PSEUDONYM_BYTES = 7
# No MessagePack value starts with this byte.
_SEALED_PREFIX = b"\xc1"


class SealedFields(Message, frozen=True):
    """The part of a ShardResult that names its shard, or shows which tombstones share one."""

    shard_index: int
    weights_digest: bytes
    # For each of `match_counts`, the fingerprint of its tombstone, as little-endian uint64.
    tombstone_fingerprints: bytes


class RouteCipher:
    def __init__(self, tombstone_key: bytes) -> None:
        self._cipher = AESSIV(derive_key(tombstone_key, "routes", 32))

    def seal_routes(self, routes: Routes, owner_id: str) -> bytes:
        """`owner_id` names the erasure or the batch. It makes equal routes of two owners differ."""
        return self._cipher.encrypt(msgpack.encode(routes), [owner_id.encode()]) if routes else b""

    def open_routes(self, sealed_routes: bytes, owner_id: str) -> Routes:
        if not sealed_routes:
            return {}
        return _ROUTES_DECODER.decode(self._cipher.decrypt(sealed_routes, [owner_id.encode()]))


class HistoryCipher:
    """A version history names the shards that each erasure changed, in every ensemble.

    Equal histories give equal bytes, so the copies of the ledger agree although each seals its own.
    """

    def __init__(self, tombstone_key: bytes) -> None:
        self._cipher = AESSIV(derive_key(tombstone_key, "version history", 32))

    def seal_history(self, data: bytes) -> bytes:
        """`data` is an encoded VersionHistory, or is already sealed."""
        return data if data.startswith(_SEALED_PREFIX) else _SEALED_PREFIX + self._cipher.encrypt(data, None)

    def open_history(self, data: bytes) -> VersionHistory:
        return msgpack.decode(self._cipher.decrypt(data.removeprefix(_SEALED_PREFIX), None), type=VersionHistory)


class ResultCipher:
    def __init__(self, tombstone_key: bytes) -> None:
        self._key = derive_key(tombstone_key, "results")

    @functools.cached_property
    def _cipher(self) -> AESSIV:
        return AESSIV(derive_key(self._key, "encryption", 32))

    def seal_result(self, result: ShardResult, tombstone_fingerprints: bytes) -> ShardResult:
        """Return `result` with a negative pseudonym as its `shard_index`, which is stable for one erasure and shard."""
        fields = SealedFields(result.shard_index, result.weights_digest, tombstone_fingerprints)
        return replace(
            result,
            shard_index=self.compute_pseudonym(result.erasure_id, result.shard_index),
            weights_digest=b"",
            ensemble_id=get_ensemble_id(result.shard_index),
            sealed_fields=self._cipher.encrypt(msgpack.encode(fields), [result.erasure_id.encode()]),
        )

    def open_result(self, result: ShardResult) -> SealedFields:
        data = self._cipher.decrypt(result.sealed_fields, [result.erasure_id.encode()])
        return msgpack.decode(data, type=SealedFields)

    def compute_pseudonym(self, erasure_id: str, shard_index: int) -> int:
        name = f"{erasure_id}/{shard_index}".encode()
        return -1 - int.from_bytes(blake3(name, key=derive_key(self._key, "pseudonym", 32)).digest(_PSEUDONYM_BYTES))

    def add_missing_digest(self, result: ShardResult, weights_digest: bytes) -> ShardResult:
        fields = self.open_result(result)
        result = replace(result, shard_index=fields.shard_index, weights_digest=fields.weights_digest or weights_digest)
        return self.seal_result(result, fields.tombstone_fingerprints)
