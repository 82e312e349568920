"""Start counters, by which a managed etcd member recognizes that its own disk is old or empty.

Each member's directory holds its own counter and the last counter that each peer reported. A member makes a new counter
durable before it reports it, so a peer that knows a higher one proves that the member's disk lost writes. The counter
also advances while the member runs and when it exits, so that a copy from the current run is recognized too.

A counter advances at least to the machine's Unix time. After a rollback of every disk, the counters therefore overtake
those of the abandoned history at once, and a copy from that history is old too, however long it had run.
"""

import asyncio
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from expunge.cluster.files import write_private_file
from expunge.cluster.quorum_synchronizer import PEER_TIMEOUT_SECONDS, START_COUNTERS_FILE_NAME, QuorumSynchronizer
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.quorum.start_rule import MemberState
from expunge.format_versions import START_COUNTERS_FORMAT
from expunge.protocol import Request
from expunge.storage.disk.durability import sync_descriptor

# One disk sector, which is overwritten atomically.
_FILE_BYTES = 512


class ExchangeCounter(Request[int], frozen=True):
    """Record the counter of `node_name`, and return the highest that it has ever reported."""

    node_name: str
    counter: int


class GetMemberState(Request[MemberState], frozen=True):
    pass


class CounterFile(msgspec.Struct, frozen=True):
    format_version: int = START_COUNTERS_FORMAT.version
    counters: dict[str, int] = {}
    # True if the member was added to a running cluster, as opposed to founding it.
    has_rejoined: bool = False


def compute_next_counter(counter: int) -> int:
    return max(counter + 1, time.time_ns() // 1_000_000)


class StartCounters:
    """The counter file of one member, and the calls to the supervisors of its peers."""

    def __init__(self, settings: ProcessSettings, etcd_directory: Path, synchronizer: QuorumSynchronizer) -> None:
        self._node = settings.node
        self._path = etcd_directory / START_COUNTERS_FILE_NAME
        self._synchronizer = synchronizer
        self._file_lock = asyncio.Lock()
        # The counter that was last stored for this member's running process, or 0 before its first start.
        self.running_counter = 0

    def list_peers(self) -> list[NodeConfig]:
        return [node for node in self._synchronizer.quorum.list_nodes() if node != self._node]

    def read_file(self) -> CounterFile:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=CounterFile)
        except (FileNotFoundError, msgspec.DecodeError):
            return CounterFile()

    def read_counter(self) -> int:
        return self.read_file().counters.get(self._node.name, 0)

    async def exchange_counter(self, counter: int) -> dict[NodeConfig, int]:
        """Report `counter`, and return the highest counter of this member that each reachable peer knows."""
        request = ExchangeCounter(self._node.name, counter)
        return await self._synchronizer.pool.call_nodes(self.list_peers(), "supervisor", request, PEER_TIMEOUT_SECONDS)

    async def write_counter(self, counter: int, has_rejoined: bool = False) -> None:
        """Store `counter`, creating the file if necessary."""
        async with self._file_lock:
            # A restore may have founded etcd anew since this node left, or since its old disk was copied. The peers'
            # counters then started again, and the higher ones in this file would declare all their disks old.
            content = CounterFile(has_rejoined=True) if has_rejoined else self.read_file()
            await asyncio.to_thread(
                write_private_file, self._path, self._encode_file(content, self._node.name, counter)
            )

    async def advance_counter(self) -> None:
        """Store and report the next counter, unless the file was replaced since it held `running_counter`."""
        async with self._file_lock:
            if (counter := self.read_counter()) != self.running_counter:
                return
            # This precedes the write: a stop may cancel this call after it, and then advances once more.
            self.running_counter = compute_next_counter(counter)
            if not await self._overwrite_counter(self._node.name, self.running_counter):
                self.running_counter = counter
                return
        await self.exchange_counter(self.running_counter)

    async def handle_exchange(self, request: ExchangeCounter) -> int:
        async with self._file_lock:
            known_counter = self.read_file().counters.get(request.node_name, 0)
            if request.counter > known_counter and request.node_name in (peer.name for peer in self.list_peers()):
                await self._overwrite_counter(request.node_name, request.counter)
        return known_counter

    async def _overwrite_counter(self, node_name: str, counter: int) -> bool:
        """Write in place, which works on a full disk and creates nothing in a directory that is being replaced."""
        try:
            with self._path.open("r+b", buffering=0) as file:
                # Six members with the longest names exceed _FILE_BYTES. Shorter content must overwrite all of that.
                file.write(self._encode_file(self.read_file(), node_name, counter).ljust(self._path.stat().st_size))
                await asyncio.to_thread(sync_descriptor, file.fileno())
        except OSError:
            return False
        return True

    def _encode_file(self, content: CounterFile, node_name: str, counter: int) -> bytes:
        """Former members are left out, so that the file stays within one sector."""
        names = {self._node.name, *(peer.name for peer in self.list_peers())}
        counters = {name: value for name, value in content.counters.items() if name in names} | {node_name: counter}
        return msgspec.json.encode(replace(content, counters=counters)).ljust(_FILE_BYTES)
