"""Fast checksums of the bytes that every retrain reads and writes: segments and checkpoints.

A checksum detects damage as well as a digest does, in a ninth of the time. It does not resist a deliberate collision,
so it never identifies content. Its length tells it from a BLAKE3 digest.
"""

from collections.abc import Iterable

import xxhash
from blake3 import blake3

CHECKSUM_BYTES = 16


def compute_checksum(parts: Iterable[bytes | bytearray | memoryview]) -> bytes:
    """Return the XXH3-128 hash of the joined `parts`."""
    hasher = xxhash.xxh3_128()
    for part in parts:
        hasher.update(part)
    return hasher.digest()


def matches_digest(data: bytes | bytearray | memoryview, digest: bytes) -> bool:
    """`digest` is a checksum or a BLAKE3 digest."""
    return digest == (compute_checksum([data]) if len(digest) == CHECKSUM_BYTES else blake3(data).digest())
