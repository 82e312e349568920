"""Makes a base durable before an ensemble depends on it."""

import asyncio
from collections.abc import Sequence

from expunge.config import NodeConfig
from expunge.control.replicas import get_layout
from expunge.services.bases.downloader import PART_TIMEOUT_SECONDS
from expunge.services.bases.protocol import StoreBase, WriteBasePart
from expunge.storage.backup_files import ArchiveReader
from expunge.transport.quorum import gather_quorum
from expunge.transport.rpc import RpcPool

STORE_TIMEOUT_SECONDS = 1800
# Another store is asked after this long, in case one is frozen.
_HEDGE_SECONDS = 10


async def replicate_base(pool: RpcPool, nodes: Sequence[NodeConfig], digest: str) -> None:
    """One of `nodes` has the base. Return once it survives the loss of a machine, or raise UnavailableError."""
    by_name = {node.name: node for node in nodes}
    ranked_nodes = [by_name[name] for name in get_layout(nodes).rank_nodes(digest)]
    copy_count = min(len(nodes), 2)
    await gather_quorum(
        lambda node: pool.call(node.host, node.get_port("store"), StoreBase(digest), STORE_TIMEOUT_SECONDS),
        pool.peers.sort_nodes(ranked_nodes, "store"),
        required_count=copy_count,
        initial_count=copy_count,
        hedge_seconds=_HEDGE_SECONDS,
    )


async def restore_base(pool: RpcPool, nodes: Sequence[NodeConfig], archive: ArchiveReader[str]) -> None:
    """Write the base of a backup to the restoring stores that own it. The others download it after the start."""
    digest = archive.contents
    owner_names = get_layout(nodes).select_owners(digest)
    for number in range(len(archive.parts)):
        data = memoryview(await asyncio.to_thread(archive.read_part, archive.parts[str(number)]))
        for node in nodes:
            if node.name in owner_names:
                request = WriteBasePart(digest, number, data)
                await pool.call(node.host, node.get_port("store"), request, PART_TIMEOUT_SECONDS)
