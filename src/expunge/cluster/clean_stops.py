"""Lets one of three members restart while another is down, without `expunge quorum resume`.

A starting member must hear from both peers, because its disk may be an old copy (`start_rule.py`). If only one peer
answers when it stops, it leaves a digest of its current disk in the memory of that *witness*. The same digest at a
start proves that the disk is current, provided that no other start of the member has confirmed a write since:

- A start under the ordinary rule has called the witness's ledger or exchanged a counter with it, which shows there.
- A start by this module has removed the digest from the one witness that had it.
- A start that the operator declares current needs no witness, so it first waits until the digest has expired.

journal/bugs/serving-restarted-grantors.md has the designs that fail.
"""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import NamedTuple

import msgspec

from expunge.cluster.deployment import Deployment
from expunge.cluster.files import write_private_file
from expunge.cluster.quorum_synchronizer import PEER_TIMEOUT_SECONDS, QuorumSynchronizer, fetch_quorum_records
from expunge.config import NodeConfig, Quorum
from expunge.control.quorum.grantor import compute_retention_seconds
from expunge.errors import ExpungeError, UnavailableError
from expunge.protocol import Request
from expunge.services.clock import read_clock, read_lease_clock
from expunge.services.ledger.node import START_ID_FILE_NAME, has_caught_up
from expunge.services.store.catalog_copy import read_disk_catalog
from expunge.storage.ledger.protocol import CountPeerMerges
from expunge.storage.objects.interface import compute_digest
from expunge.storage.quorum_view import DeclareDiskCurrent
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

FILE_NAME = "clean-stop.json"
# A witness keeps a digest for this long, which covers the reboot of a machine.
VALIDITY_SECONDS = 120
CALL_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 1
# With more members, a start under the ordinary rule may not call the witness.
_MEMBER_COUNT = 3


class RecordCleanStop(Request[None], frozen=True):
    """The caller's processes have stopped, and its disk was current until then."""

    node_name: str
    digest: bytes


class ClaimCleanStop(Request[bool], frozen=True):
    """Return whether the caller's disk is current. The witness forgets the stop, whatever it answers."""

    node_name: str
    digest: bytes


class _CleanStop(NamedTuple):
    digest: bytes
    contacts: tuple[int, bytes, int]
    expiry_time: float


class _StopFile(msgspec.Struct, frozen=True):
    witness: NodeConfig


class StopWitness:
    def __init__(self, node: NodeConfig, pool: RpcPool) -> None:
        # The owner counts the peers' ExchangeCounter calls here.
        self.exchange_count = 0
        self._node = node
        self._pool = pool
        self._stops: dict[str, _CleanStop] = {}

    async def record_stop(self, request: RecordCleanStop) -> None:
        expiry_time = read_lease_clock() + VALIDITY_SECONDS
        self._stops[request.node_name] = _CleanStop(request.digest, await self._count_contacts(), expiry_time)

    async def claim_stop(self, request: ClaimCleanStop) -> bool:
        if (stop := self._stops.pop(request.node_name, None)) is None or stop.digest != request.digest:
            return False
        with contextlib.suppress(UnavailableError):
            return await self._count_contacts() == stop.contacts and read_lease_clock() < stop.expiry_time
        return False

    async def _count_contacts(self) -> tuple[int, bytes, int]:
        """The result changes whenever any peer calls. If that was the third member, nobody needs a witness."""
        host, port = self._node.host, self._node.get_port("ledger")
        process_id, merge_count = await self._pool.call(host, port, CountPeerMerges(), PEER_TIMEOUT_SECONDS)
        return self.exchange_count, process_id, merge_count


class CleanStopClient:
    """The side of the member that restarts. It does nothing under `expunge up` and in a restore."""

    def __init__(self, deployment: Deployment, synchronizer: QuorumSynchronizer) -> None:
        self._deployment = deployment
        self._synchronizer = synchronizer
        self._name = "" if deployment.is_restoring else deployment.node_name or ""
        self._directory = deployment.data_directory / self._name
        self._expiry_time = read_clock() + compute_retention_seconds(VALIDITY_SECONDS)
        # The peer that may still hold the digest of the last stop.
        self._witness = self._read_witness()
        self._is_declaration_pending = False

    def _read_witness(self) -> NodeConfig | None:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            if self._name:
                return msgspec.json.decode((self._directory / FILE_NAME).read_bytes(), type=_StopFile).witness
        return None

    async def claim_last_stop(self) -> None:
        """Call this before any process starts."""
        if await self._send_claim():
            logger.info("this disk is unchanged since its node stopped, so one peer suffices for the start")
            with contextlib.suppress(UnavailableError):
                await self._synchronizer.trust_disk()
        if self._deployment.trusts_disk:
            self._log_wait()
            await self.revoke_last_stop()

    async def revoke_last_stop(self) -> None:
        """Return once no witness can confirm the last stop any more."""
        while self._witness and read_clock() < self._expiry_time:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            await self._send_claim()
        await self._forget_witness()
        if self._is_declaration_pending:
            try:
                await self._synchronizer.declare_disk_current(DeclareDiskCurrent())
            except UnavailableError as error:
                logger.error("`expunge quorum resume` has failed: %s", error)

    async def declare_disk_current(self, request: DeclareDiskCurrent) -> float | None:
        if self._witness is None:
            await self._synchronizer.declare_disk_current(request)
            return None
        if not self._is_declaration_pending:
            self._is_declaration_pending = True
            self._log_wait()
        return max(0, self._expiry_time - read_clock())

    def _log_wait(self) -> None:
        if self._witness:
            seconds = self._expiry_time - read_clock()
            logger.warning("this disk counts as current in %.0f s, or once %s answers", seconds, self._witness.name)

    async def _send_claim(self) -> bool:
        if (witness := self._witness) is None:
            return False
        try:
            request = ClaimCleanStop(self._name, await self._compute_digest())
            port = witness.get_port("supervisor")
            is_current = await self._synchronizer.pool.call(witness.host, port, request, CALL_TIMEOUT_SECONDS)
        except (ExpungeError, OSError):
            return False
        await self._forget_witness()
        return is_current

    async def _forget_witness(self) -> None:
        if self._witness:
            with contextlib.suppress(OSError):  # The next start then only asks again.
                await asyncio.to_thread((self._directory / FILE_NAME).unlink)
            self._witness = None

    async def record_stop(self, is_etcd_current: bool) -> None:
        """Call this once all processes have stopped, and the supervisor's port is closed."""
        quorum = self._synchronizer.quorum
        peers = [node for node in quorum.members if node.name != self._name]
        if self._witness or quorum.change or not len(peers) + 1 == len(quorum.members) == _MEMBER_COUNT:
            return
        try:
            if not await asyncio.to_thread(self._can_record_stop, is_etcd_current):
                return
            async with self._deployment.create_internal_pool() as pool:
                if len(running_peers := await fetch_quorum_records(pool, quorum, peers)) != 1:
                    return
                (witness,), request = running_peers, RecordCleanStop(self._name, await self._compute_digest())
                await pool.call(witness.host, witness.get_port("supervisor"), request, CALL_TIMEOUT_SECONDS)
            data = msgspec.json.encode(_StopFile(witness))
            await asyncio.to_thread(write_private_file, self._directory / FILE_NAME, data)
            logger.info("a member is down, so start this node within %d s for the others to resume", VALIDITY_SECONDS)
        except (ExpungeError, OSError) as error:
            logger.warning("a start of this node will wait for both of its peers: %s", error)

    def _can_record_stop(self, is_etcd_current: bool) -> bool:
        """A start of 0.8.0 would not wait for the digest's expiry."""
        catalog = read_disk_catalog(str(self._directory))
        return (
            catalog is not None
            and catalog.cluster_version >= 2
            and has_caught_up(self._directory / "ledger" / START_ID_FILE_NAME, self._deployment.start_id)
            and (is_etcd_current or not (self._directory / "etcd").exists())
        )

    async def _compute_digest(self) -> bytes:
        return await asyncio.to_thread(compute_disk_digest, self._directory, self._synchronizer.quorum)


def compute_disk_digest(node_directory: Path, quorum: Quorum) -> bytes:
    """No program can set a file's change time, so the digest also shows an old copy of a single file."""
    paths = (path for name in ("ledger", "etcd") for path in (node_directory / name).rglob("*") if path.is_file())
    files = sorted((str(path), path.stat().st_size, path.stat().st_ctime_ns) for path in paths)
    return compute_digest(msgspec.msgpack.encode([quorum.generation, files]))
