"""Compares one etcd member's data with its peers'.

Raft replicates requests, not their results. A member whose copy of a compared value is damaged therefore gives each
transaction another outcome than its peers do, and never converges again. etcd's own check at a start is skipped if the
peers are down or have compacted since.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

from aetcd import rpc

from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import UnavailableError
from expunge.storage.metadata.commit_log import LOG_END_KEY, LOG_START_KEY
from expunge.storage.metadata.etcd_connection import EtcdConnection, create_consensus_read
from expunge.transport.quorum import gather_replies


async def has_member_diverged(member: EtcdConnection, peers: Sequence[EtcdConnection], prefix: str) -> bool:
    """Return whether a majority of all members agrees on data that `member` lacks, or raise UnavailableError.

    An ordinary read writes nothing to etcd's disks, but may be stale after a pause. So a difference is read again.
    """
    return await _compare_members(member, peers, prefix, uses_consensus=False) and await _compare_members(
        member, peers, prefix, uses_consensus=True
    )


async def _compare_members(
    member: EtcdConnection, peers: Sequence[EtcdConnection], prefix: str, *, uses_consensus: bool
) -> bool:
    async def read_ranges(connection: EtcdConnection, requests: list[Any]) -> Any:
        if uses_consensus:
            return await connection.call_hedged(create_consensus_read(requests))
        request = rpc.TxnRequest(success=[rpc.RequestOp(request_range=item) for item in requests])
        return await connection.call_once(lambda target, timeout: target.kv.Txn(request, timeout=timeout))

    async def read_revision(connection: EtcdConnection) -> int:
        return int((await read_ranges(connection, [rpc.RangeRequest(key=b"\0")])).header.revision)

    async def read_items(connection: EtcdConnection, revision: int) -> list[tuple[bytes, bytes]]:
        """The control log is left out: it is large, and has checksums."""
        ranges = [(b"\0", (prefix + LOG_START_KEY).encode()), ((prefix + LOG_END_KEY).encode(), b"\0")]
        requests = [rpc.RangeRequest(key=start, range_end=end, revision=revision) for start, end in ranges]
        reply = await read_ranges(connection, requests)
        return [(item.key, item.value) for response in reply.responses for item in response.response_range.kvs]

    # Reads are linearizable, so the member's revision lies between two of a peer that has applied the same writes.
    min_revisions = await gather_replies(read_revision, peers)
    revision = await read_revision(member)
    max_revisions = await gather_replies(read_revision, min_revisions)
    majority_size = compute_majority_size(len(peers) + 1)
    matching_peers = [peer for peer in max_revisions if min_revisions[peer] <= revision <= max_revisions[peer]]
    if len(max_revisions) - len(matching_peers) >= majority_size:
        return True
    items, items_by_peer = await asyncio.gather(
        read_items(member, revision), gather_replies(lambda peer: read_items(peer, revision), matching_peers)
    )
    copies = [items, *items_by_peer.values()]
    if (majority_items := next((copy for copy in copies if copies.count(copy) >= majority_size), None)) is None:
        raise UnavailableError(f"fewer than {majority_size} etcd members return the same data at {revision=}")
    return majority_items != items
