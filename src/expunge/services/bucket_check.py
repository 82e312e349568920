"""Keeps all of a cluster's uploads in one bucket (P7).

No configuration shows which bucket a node uses: an endpoint has aliases, and a copy of a bucket on another server has
the same name and contents. Only an object that is newer than the copy tells the two apart. There are two rules:

1. A majority of the quorum's members must use this node's bucket. A running process cannot change its bucket, so one
   temporary *probe* that a member's supervisor has read holds until either side restarts.
2. The bucket must have the node's last *marker*. Any two majorities share a member, so the cluster cannot switch to a
   copy that lacks its uploads.

A store checks both before each upload. `cluster/bucket_confirmation.py` has the supervisor's part.
"""

import asyncio
from pathlib import Path

from expunge.config import NodeConfig, Quorum, S3Config, Secrets
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.protocol import Request
from expunge.transport.quorum import QuorumError, discard_peer_error, gather_quorum
from expunge.transport.rpc import RpcPool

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
        # By the session id of a peer, whether it has read a probe that is newer than that session.
        self._comparisons: dict[str, asyncio.Task[bool]] = {}

    def close(self) -> None:
        for comparison in self._comparisons.values():
            comparison.cancel()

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

    async def check_majority(self, quorum: Quorum, node_name: str) -> None:
        message = f"no majority of the quorum has seen the probe of {node_name} in {self.probes.url}"
        if not quorum.is_bootstrapped():
            raise UnavailableError(f"{message}: this node does not know the quorum yet")
        peers = [node for node in quorum.members if node.name != node_name]
        max_failure_count = len(quorum.members) - compute_majority_size(len(quorum.members))
        try:
            await gather_quorum(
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

    async def _check_peer(self, peer: NodeConfig) -> None:
        port = peer.get_port("supervisor")
        session_id = await self._pool.call(peer.host, port, GetBucketSession(), PEER_TIMEOUT_SECONDS)
        comparison = self._comparisons.get(session_id)
        if comparison is None or (comparison.done() and comparison.exception()):
            comparison = self._comparisons[session_id] = asyncio.create_task(self._compare_buckets(peer))
            comparison.add_done_callback(discard_peer_error)
        if not await asyncio.shield(comparison):
            raise _OtherBucketError(peer.name)

    async def _compare_buckets(self, peer: NodeConfig) -> bool:
        async with self.probes.create_probe() as name:
            request = FindBucketProbe(name)
            return await self._pool.call(peer.host, peer.get_port("supervisor"), request, PROBE_TIMEOUT_SECONDS)
