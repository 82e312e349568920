"""Keys derived from the cluster's tombstone key, one for each purpose."""

from typing import Self

from blake3 import blake3

from expunge.errors import ForbiddenError

# A train job reads the hashes of its users from the segments, so it needs no key that turns a user id into a tombstone.
_TRAINING_PURPOSES = ("record id", "key fingerprint", "results")


class RestrictedKey(bytes):
    """Replaces the tombstone key in a process that has only some derived keys. Its own value is empty."""

    derived_keys: dict[str, bytes]

    def __new__(cls, derived_keys: dict[str, bytes]) -> Self:
        key = super().__new__(cls)
        key.derived_keys = derived_keys
        return key


def derive_key(key: bytes, purpose: str, size: int = 16) -> bytes:
    if isinstance(key, RestrictedKey):
        if purpose not in key.derived_keys:
            raise ForbiddenError(f"this process has no key for {purpose=}")
        return key.derived_keys[purpose]
    return blake3(key, derive_key_context=f"expunge 1 {purpose}").digest(size)


def compute_key_fingerprint(key: bytes) -> bytes:
    """Return a value that identifies `key` and does not reveal it."""
    return derive_key(key, "key fingerprint")


def derive_training_keys(key: bytes) -> dict[str, bytes]:
    """Return the argument of a RestrictedKey that suffices for train and rewrite jobs."""
    return {purpose: derive_key(key, purpose) for purpose in _TRAINING_PURPOSES}
