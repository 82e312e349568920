"""The metadata store on etcd. Every key lies under one prefix, so a cluster can be shared."""

import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import Any

from aetcd import rpc

from expunge.storage.metadata.etcd_connection import EtcdConnection, create_consensus_read
from expunge.storage.metadata.interface import check_read_limits, check_write_limits

# etcd limits a page by keys only, and a page that takes longer than the hedged call's timeout is never read. So the
# first page is short, and each later one is sized by the largest value of the page before it.
MIN_RANGE_PAGE_SIZE = 4
RANGE_PAGE_SIZE = 256
RANGE_PAGE_BYTES = 2 * 1024**2


class EtcdMetadataStore:
    """Implements MetadataStore. Compaction affects every key of a cluster, so it runs only if `is_managed`."""

    def __init__(self, connection: EtcdConnection, prefix: str, is_managed: bool) -> None:
        self._connection = connection
        self._prefix = prefix.encode()
        self._is_managed = is_managed
        self._written_revision = 0
        self._next_compaction_revision = 0

    async def read(self, keys: Sequence[str]) -> list[bytes | None]:
        check_read_limits(keys)
        if not keys:
            return []
        call = create_consensus_read([rpc.RangeRequest(key=self._encode_key(key)) for key in keys])
        reply = await self._connection.call_hedged(call)
        return [entries[0].value if (entries := item.response_range.kvs) else None for item in reply.responses]

    async def read_range(self, start: str, end: str) -> list[tuple[str, bytes]]:
        if start >= end:
            return []
        entries: list[tuple[str, bytes]] = []
        start_key, end_key, revision = self._encode_key(start), self._encode_key(end), 0
        page_size = MIN_RANGE_PAGE_SIZE
        while True:
            request = rpc.RangeRequest(key=start_key, range_end=end_key, limit=page_size, revision=revision)
            reply = await self._connection.call_hedged(create_consensus_read([request]))
            page = reply.responses[0].response_range
            entries += [(entry.key[len(self._prefix) :].decode(errors="replace"), entry.value) for entry in page.kvs]
            if not page.more:
                return entries
            start_key, revision = page.kvs[-1].key + b"\0", revision or reply.header.revision
            max_value_size = max(1, *(len(entry.value) for entry in page.kvs))
            page_size = min(max(MIN_RANGE_PAGE_SIZE, RANGE_PAGE_BYTES // max_value_size), RANGE_PAGE_SIZE)

    async def compare_and_write(
        self,
        expected: Mapping[str, bytes | None],
        writes: Mapping[str, bytes | None],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        check_write_limits(expected, writes, deleted_ranges)
        request = rpc.TxnRequest(
            compare=[self._create_comparison(key, value) for key, value in expected.items()],
            success=[self._create_range_deletion(start, end) for start, end in deleted_ranges if start < end]
            + [self._create_write(key, value) for key, value in writes.items()],
        )
        if not request.success:
            return await self.read(list(expected)) == list(expected.values())
        reply = await self._connection.call_once(lambda member, timeout: member.kv.Txn(request, timeout=timeout))
        if reply.succeeded and any(value is not None for value in writes.values()):
            self._written_revision = reply.header.revision
        return bool(reply.succeeded)

    @contextlib.asynccontextmanager
    async def open_replicas(self) -> AsyncIterator[list["EtcdMetadataStore"]]:
        connections = list(map(self._connection.connect_to_member, self._connection.list_urls()))
        try:
            yield [EtcdMetadataStore(connection, self._prefix.decode(), is_managed=False) for connection in connections]
        finally:
            for connection in connections:
                await connection.close()

    async def compact(self) -> None:
        """Discard the history that preceded the previous call, so that a range read in progress keeps its revision."""
        revision, self._next_compaction_revision = self._next_compaction_revision, self._written_revision
        self._written_revision = 0
        if self._is_managed and revision:
            request = rpc.CompactionRequest(revision=revision)
            await self._connection.call_once(lambda member, timeout: member.kv.Compact(request, timeout=timeout))

    async def close(self) -> None:
        await self._connection.close()

    def _encode_key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    def _create_comparison(self, key: str, value: bytes | None) -> Any:
        if value is None:
            return rpc.Compare(key=self._encode_key(key), target=rpc.Compare.VERSION, version=0)
        return rpc.Compare(key=self._encode_key(key), target=rpc.Compare.VALUE, value=value)

    def _create_write(self, key: str, value: bytes | None) -> Any:
        if value is None:
            return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=self._encode_key(key)))
        return rpc.RequestOp(request_put=rpc.PutRequest(key=self._encode_key(key), value=value))

    def _create_range_deletion(self, start: str, end: str) -> Any:
        request = rpc.DeleteRangeRequest(key=self._encode_key(start), range_end=self._encode_key(end))
        return rpc.RequestOp(request_delete_range=request)
