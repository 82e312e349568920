"""The interface of the metadata store: a small, strongly consistent key-value store without watches or leases."""

from collections.abc import Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Protocol

MAX_TRANSACTION_OPERATIONS = 128
MAX_TRANSACTION_BYTES = 1280 * 1024


class MetadataReader(Protocol):
    async def read(self, keys: Sequence[str]) -> list[bytes | None]:
        """Return the values of `keys` (None if absent) from one snapshot that is taken after this call starts.

        The snapshot is established through consensus.
        """


class MetadataStore(MetadataReader, Protocol):
    """Keys are ordered by their UTF-8 bytes. Every method but `close` may raise UnavailableError."""

    async def read_range(self, start: str, end: str) -> list[tuple[str, bytes]]:
        """Return the entries with `start <= key < end`, sorted, from one snapshot that is as current as `read`'s."""

    async def compare_and_write(
        self,
        expected: Mapping[str, bytes | None],
        writes: Mapping[str, bytes | None],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        """Apply `writes` and `deleted_ranges` atomically and durably if every key has its `expected` value.

        None means an absent key in `expected` and a deletion in `writes`. No written key may lie in a deleted range.
        False means that a comparison failed. After UnavailableError the transaction may have landed, or may land later.
        """

    def open_replicas(self) -> AbstractAsyncContextManager[Sequence["MetadataStore"]]:
        """Return one store for each copy of the data, which reads only that copy."""

    async def compact(self) -> None:
        """Release the space of overwritten values. The leader calls this every few seconds."""

    async def close(self) -> None:
        """Release the connections."""


def check_read_limits(keys: Sequence[str]) -> None:
    """Raise ValueError if etcd would refuse to read `keys` in one transaction."""
    if len(keys) > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(f"a read has {len(keys)} keys: {MAX_TRANSACTION_OPERATIONS=}")


def check_write_limits(
    expected: Mapping[str, bytes | None], writes: Mapping[str, bytes | None], deleted_ranges: Sequence[tuple[str, str]]
) -> None:
    """Raise ValueError if etcd would refuse the transaction, so that both backends accept the same ones."""
    operation_count = max(len(expected), len(writes) + len(deleted_ranges))
    if operation_count > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(f"{operation_count=} exceeds {MAX_TRANSACTION_OPERATIONS=}")
    byte_count = sum(len(key) + len(value or b"") for entries in (expected, writes) for key, value in entries.items())
    if byte_count > MAX_TRANSACTION_BYTES:
        raise ValueError(f"{byte_count=} exceeds {MAX_TRANSACTION_BYTES=}")
    for start, end in deleted_ranges:
        for key, value in writes.items():
            if value is not None and start <= key < end:
                raise ValueError(f"{key=} is written inside a deleted range: {start=}, {end=}")
