"""Keeps all of a cluster's uploads in one bucket (P7).

No configuration shows which bucket a node uses: an endpoint has aliases, and a copy of a bucket on another server has
the same name and contents. Only an object that is newer than the copy tells the two apart. There are two rules:

1. A majority of the quorum's members must use this node's bucket. A running process cannot change its bucket, so one
   temporary *probe* that a member's supervisor has read holds until either side restarts.
2. The bucket must have the node's last *marker*. Any two majorities share a member, so the cluster cannot switch to a
   copy that lacks its uploads.

A store checks both before each upload, and each node of the majority has a marker by then.
`cluster/bucket_confirmation.py` has the supervisor's part.
"""

import asyncio
import fcntl
import logging
import os
from pathlib import Path

from expunge.config import NodeConfig, Quorum, S3Config, Secrets
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.protocol import Request
from expunge.storage.disk.durability import replace_file
from expunge.transport.quorum import QuorumError, discard_peer_error, gather_quorum
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

# In the data directory. It holds the name of the node's last marker.
MARKER_FILE_NAME = "bucket-marker"
PEER_TIMEOUT_SECONDS = 2
# Uploads wait for these requests to the bucket, so they must pass on a slow one too.
PROBE_TIMEOUT_SECONDS = 10


class GetBucketSession(Request[str], frozen=True):
    """Returns an id that changes whenever the supervisor may have changed its bucket. Fails unless rule 2 holds."""


class FindBucketProbe(Request[bool], frozen=True):
    """Returns whether the supervisor's bucket has the probe `name`."""

    name: str


class ConfirmBucketSession(Request[None], frozen=True):
    """A majority uses the bucket of `session_id`, so that supervisor writes a marker unless it has one."""

    session_id: str


class _OtherBucketError(ExpungeError):
    """The peer whose name is the message cannot read this node's probe."""


class BucketChecker:
    """Each check raises InvalidInputError if its rule fails, or UnavailableError if that is unknown."""

    def __init__(self, config: S3Config, secrets: Secrets, data_directory: Path, pool: RpcPool) -> None:
        from expunge.storage.bucket.probes import BucketProbes  # Only clusters with a bucket import obstore.

        self.probes = BucketProbes(config, secrets, PROBE_TIMEOUT_SECONDS)
        self._marker_path = data_directory / MARKER_FILE_NAME
        self._pool = pool
        self._is_marker_checked = False
        self._marker_lock = asyncio.Lock()
        # Both rules have held, and neither has failed since.
        self.is_confirmed = False
        # By the session id of a peer, whether it has read a probe that is newer than that session.
        self._comparisons: dict[str, asyncio.Task[bool]] = {}
        self._confirmed_session_ids: set[str] = set()

    def close(self) -> None:
        for comparison in self._comparisons.values():
            comparison.cancel()

    async def confirm_bucket(self, quorum: Quorum, node_name: str | None) -> None:
        """Check both rules, and write a marker when they first hold. `node_name` is None under `expunge up`."""
        try:
            await self.check_marker()
            if node_name is not None:  # The nodes of `expunge up` share one configuration.
                await self._check_majority(quorum, node_name)
        except InvalidInputError:
            self.is_confirmed = False
            raise
        await self.record_confirmation()

    async def record_confirmation(self) -> None:
        async with self._marker_lock:
            if not self.is_confirmed:
                await self.write_marker()
                self.is_confirmed = True

    async def write_marker(self) -> None:
        name = await self.probes.create_marker()
        try:
            await asyncio.to_thread(_replace_shared_file, self._marker_path, name.encode())
        except OSError as error:  # Uploads go on while the disk is full, and the previous marker stays valid.
            logger.warning("cannot write %s: %s", self._marker_path, error)

    async def check_marker(self) -> None:
        if self._is_marker_checked:
            return
        name = self._marker_path.read_text(errors="replace").strip() if self._marker_path.exists() else ""
        if name and not await self.probes.has_marker(name):
            raise InvalidInputError(
                f"{self.probes.url} lacks the marker {name} of this node's last run, so it is another bucket or an"
                " outdated copy, which may lack acknowledged records. Set the previous [cluster.s3], or stop every node"
                " and copy the previous bucket again. If that is lost, run `expunge restore`. If the other nodes"
                f" already run with this bucket, delete {self._marker_path}"
            )
        self._is_marker_checked = True

    async def _check_majority(self, quorum: Quorum, node_name: str) -> None:
        message = f"no majority of the quorum has seen the probe of {node_name} in {self.probes.url}"
        if not quorum.is_bootstrapped():
            raise UnavailableError(f"{message}: this node does not know the quorum yet")
        peers = [node for node in quorum.members if node.name != node_name]
        max_failure_count = len(quorum.members) - compute_majority_size(len(quorum.members))
        try:
            sessions = await gather_quorum(
                self._check_peer, peers, required_count=len(peers) - max_failure_count, initial_count=len(peers)
            )
        except QuorumError as quorum_error:
            names = sorted(str(error) for error in quorum_error.errors if isinstance(error, _OtherBucketError))
            if len(names) <= max_failure_count:
                raise UnavailableError(f"{message}: {quorum_error}") from None
            raise InvalidInputError(
                f"{', '.join(names)} cannot see this node's objects in {self.probes.url}, so they use another bucket:"
                " copy [cluster.s3] from another node"
            ) from None
        for peer, session_id in sessions:
            if session_id not in self._confirmed_session_ids:
                request = ConfirmBucketSession(session_id)
                await self._pool.call(peer.host, peer.get_port("supervisor"), request, PROBE_TIMEOUT_SECONDS)
                self._confirmed_session_ids.add(session_id)

    async def _check_peer(self, peer: NodeConfig) -> tuple[NodeConfig, str]:
        """Return `peer` and its session id, if it uses this node's bucket."""
        port = peer.get_port("supervisor")
        session_id = await self._pool.call(peer.host, port, GetBucketSession(), PEER_TIMEOUT_SECONDS)
        comparison = self._comparisons.get(session_id)
        if comparison is None or (comparison.done() and comparison.exception()):
            comparison = self._comparisons[session_id] = asyncio.create_task(self._compare_buckets(peer))
            comparison.add_done_callback(discard_peer_error)
        if not await asyncio.shield(comparison):
            raise _OtherBucketError(peer.name)
        return peer, session_id

    async def _compare_buckets(self, peer: NodeConfig) -> bool:
        async with self.probes.create_probe() as name:
            request = FindBucketProbe(name)
            return await self._pool.call(peer.host, peer.get_port("supervisor"), request, PROBE_TIMEOUT_SECONDS)


def _replace_shared_file(path: Path, data: bytes) -> None:
    """A node's store and its supervisor would otherwise write the same temporary file."""
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        pass  # The other process records a marker that is as new.
    else:
        replace_file(str(path), data, should_sync=True)
    finally:
        os.close(descriptor)
