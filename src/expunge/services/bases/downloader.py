"""Fills the base store of a node or a worker from the nodes' stores."""

import asyncio
import contextlib
import functools
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from expunge.config import NodeConfig
from expunge.errors import ExpungeError, NotFoundError, UnavailableError
from expunge.services.bases.protocol import ListBases, ReadBasePart
from expunge.storage.base_files import BaseWriter
from expunge.storage.disk.durability import create_disk_error
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.5
PART_TIMEOUT_SECONDS = 30
LIST_TIMEOUT_SECONDS = 2

# Takes a digest and the number of a part.
PartSource = Callable[[str, int], Awaitable[memoryview]]


class BaseDownloader:
    def __init__(self, store: Path, pool: RpcPool) -> None:
        self.store = store
        # The bases that a source is supplying now.
        self.active_digests: set[str] = set()
        self._pool = pool
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._logged_errors: dict[str, str] = {}

    async def download_base(self, digest: str, nodes: Sequence[NodeConfig], bucket: PartSource | None = None) -> None:
        """Return at once if the store has the base. Raises UnavailableError."""
        async with self._locks[digest]:
            if await asyncio.to_thread((self.store / digest).is_dir):
                return
            # The order spreads the downloads over the nodes that have finished theirs.
            nodes = self._pool.peers.sort_nodes(random.sample(nodes, len(nodes)), "store")
            sources: list[PartSource] = [functools.partial(self._read_part, node) for node in nodes]
            failure = "no other node has it"
            for source in [*sources, *filter(None, [bucket])]:
                try:
                    await self._copy_base(digest, source)
                    return
                except NotFoundError:
                    pass
                except ExpungeError as error:
                    failure = str(error)
                except OSError as error:
                    raise create_disk_error(error) from error
            raise UnavailableError(f"cannot download the base with SHA-256 {digest}: {failure}")

    async def try_downloads(self, digests: Sequence[str], nodes: Sequence[NodeConfig]) -> None:
        """A base that no node has must not stop the other ensembles."""
        for digest in digests:
            try:
                await self.download_base(digest, nodes)
            except UnavailableError as error:
                self.log_error(digest, error)

    def log_error(self, digest: str, error: Exception) -> None:
        if self._logged_errors.get(digest) != str(error):
            self._logged_errors[digest] = str(error)
            logger.warning("%s", error)

    async def follow_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        """Download the base of each ensemble that a node lists, until cancelled. A worker has no catalog of its own."""
        while True:
            with contextlib.suppress(ExpungeError):
                node = self._pool.peers.sort_nodes(random.sample(nodes, len(nodes)), "store")[0]
                listing = await self._pool.call(node.host, node.get_port("store"), ListBases(), LIST_TIMEOUT_SECONDS)
                nodes = listing.nodes or nodes
                await self.try_downloads(listing.digests, nodes)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _read_part(self, node: NodeConfig, digest: str, number: int) -> memoryview:
        request = ReadBasePart(digest, number)
        return await self._pool.call(node.host, node.get_port("store"), request, PART_TIMEOUT_SECONDS)

    async def _copy_base(self, digest: str, source: PartSource) -> None:
        file_list = await source(digest, 0)
        writer = await asyncio.to_thread(BaseWriter, self.store, digest)
        self.active_digests.add(digest)
        try:
            await asyncio.to_thread(writer.add_part, file_list)
            while not writer.is_complete:
                await asyncio.to_thread(writer.add_part, await source(digest, writer.next_number))
        finally:
            self.active_digests.discard(digest)
            await asyncio.to_thread(writer.close)
