"""The interface of object stores: immutable objects under keys that are never reused."""

import mmap
from collections.abc import Sequence
from typing import Protocol, TypeAlias

from blake3 import blake3

from expunge.config import NodeConfig
from expunge.errors import UnavailableError
from expunge.formats import ObjectReference

Buffer: TypeAlias = bytes | bytearray | memoryview | mmap.mmap


def compute_digest(data: Buffer) -> bytes:
    """Return the BLAKE3 digest of `data`. Releases the GIL."""
    return blake3(memoryview(data).cast("B")).digest()


def check_digest(reference: ObjectReference, data: Buffer) -> None:
    """Raise UnavailableError if `data`, which was received for a write, is not the object that `reference` names."""
    if compute_digest(data) != reference.digest:
        raise UnavailableError(f"the bytes of {reference.key} do not match its digest")


class ObjectStore(Protocol):
    """Every read is verified against a digest, and raises ObjectUnavailableError if no reachable copy matches."""

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        """Replace the membership with the one from the leader's latest reply."""

    async def put(self, key: str, data: Buffer, *, is_durable: bool = True) -> ObjectReference:
        """Store `data`, which the caller must not modify afterwards.

        A durable object survives the loss of one machine. Any other has one copy, on this node, without fsync.
        Raises AttemptClosedError, DiskFullError or UnavailableError.
        """

    async def put_on_node(self, node_name: str, key: str, data: Buffer) -> None:
        """Store one copy without fsync on another node, unless that has just failed. Raises like `put`."""

    async def get(self, reference: ObjectReference) -> memoryview | bytes:
        """Return the whole object."""

    async def get_range(self, reference: ObjectReference, offset: int, size: int, digest: bytes) -> memoryview | bytes:
        """Return `size` bytes from `offset`, whose digest is `digest`."""

    async def map(self, reference: ObjectReference) -> memoryview:
        """Return a read-only mapping of a copy on this node's disk, which the node's processes share."""

    async def close(self) -> None:
        """Stop the background work."""
