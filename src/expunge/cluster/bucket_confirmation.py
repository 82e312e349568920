"""Keeps all of a cluster's uploads in one bucket (P7).

No configuration shows which bucket a node uses: an endpoint has aliases, and a copy of a bucket on another server has
the same name and contents. Only an object that is newer than the copy tells the two apart. There are two rules:

1. Before each upload, a majority of the quorum's members must use this node's bucket. A running supervisor cannot
   change its bucket, so one temporary *probe* that it has read holds until either of the two restarts.
2. A node's bucket must have its last *marker*, which it writes when rule 1 first holds and when it stops. Any two
   majorities share a member, so the cluster cannot switch to a copy that lacks its uploads.
"""

import asyncio
import contextlib
import functools
import logging
from secrets import token_hex
from typing import TYPE_CHECKING, Any

from expunge.cluster.deployment import Deployment
from expunge.cluster.files import write_private_file
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.config import ClusterConfig, NodeConfig, S3Config
from expunge.control.quorum.changes import compute_majority_size
from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.protocol import Request
from expunge.services.store.upload_check import ConfirmBucket
from expunge.transport.quorum import QuorumError, discard_peer_error, gather_quorum
from expunge.transport.rpc import Handler

if TYPE_CHECKING:
    from expunge.storage.bucket.probes import BucketProbes

logger = logging.getLogger(__name__)

# In the data directory. It holds the name of the node's last marker.
MARKER_FILE_NAME = "bucket-marker"
PEER_TIMEOUT_SECONDS = 2
# Uploads wait for these requests to the bucket, so they must pass on a slow one too.
PROBE_TIMEOUT_SECONDS = 10
CHECK_INTERVAL_SECONDS = 2
# An outage of the bucket delays a start or a stop by at most this.
MAX_DELAY_SECONDS = 2


class GetBucketSession(Request[str], frozen=True):
    """Returns an id that changes whenever the supervisor may have changed its bucket. Fails unless rule 2 holds."""


class FindBucketProbe(Request[bool], frozen=True):
    """Returns whether the supervisor's bucket has the probe `name`."""

    name: str


class _OtherBucketError(ExpungeError):
    """The peer whose name is the message cannot read this node's probe."""


class BucketConfirmer:
    """Its context surrounds the life of the node's stores. Without `[cluster.s3]`, it does nothing."""

    def __init__(self, deployment: Deployment, synchronizer: QuorumSynchronizer) -> None:
        self._deployment = deployment
        self._config = deployment.config.cluster.s3
        self._synchronizer = synchronizer
        self._session_id = token_hex(16)
        self._marker_path = deployment.data_directory / MARKER_FILE_NAME
        self._marker_lock = asyncio.Lock()
        self._is_marker_checked = False
        self._is_confirmed = False
        # By the session id of a peer, whether it has read a probe that is newer than that session.
        self._comparisons: dict[str, asyncio.Task[bool]] = {}

    @functools.cached_property
    def _probes(self) -> "BucketProbes":
        if self._config is None:
            raise UnavailableError(f"{self._deployment.node_name} has no [cluster.s3]")
        from expunge.storage.bucket.probes import BucketProbes  # Only clusters with a bucket import obstore.

        return BucketProbes(self._config, self._deployment.secrets, PROBE_TIMEOUT_SECONDS)

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        return {
            ConfirmBucket: lambda _: self.confirm_bucket(),
            GetBucketSession: self._get_session_id,
            FindBucketProbe: lambda request: self._probes.has_probe(request.name),
        }

    async def __aenter__(self) -> None:
        """Raise InvalidInputError if a rule is known to fail. Predictions need neither the bucket nor its check."""
        await _check_features(self._deployment.config.cluster)
        if self._config is None:
            return
        if self._deployment.is_restoring:  # A restore accepts any bucket, since the last one may be lost.
            self._marker_path.unlink(missing_ok=True)
        with contextlib.suppress(UnavailableError, TimeoutError):
            if not self._synchronizer.quorum.is_bootstrapped():
                await self._synchronizer.exchange_quorum(self._deployment.config.cluster.nodes)
            await asyncio.wait_for(self.confirm_bucket(), MAX_DELAY_SECONDS)

    async def __aexit__(self, *exception_info: object) -> None:
        """The last marker outdates each copy that was made while the stores ran."""
        for comparison in self._comparisons.values():
            comparison.cancel()
        if self._is_confirmed:
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self._write_marker(), MAX_DELAY_SECONDS)

    async def repeat_checks(self) -> None:
        """Run until InvalidInputError. A node with another bucket must stop, because its reads fail too."""
        while self._config is not None:
            with contextlib.suppress(UnavailableError):
                await self.confirm_bucket()
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def confirm_bucket(self) -> None:
        """Raise InvalidInputError if a rule fails, or UnavailableError if that is unknown."""
        await self._check_marker()
        if self._deployment.node_name is not None:  # The nodes of `expunge up` share one configuration.
            await self._check_majority()
        async with self._marker_lock:
            if not self._is_confirmed:
                await self._write_marker()
                self._is_confirmed = True

    async def _get_session_id(self, request: GetBucketSession) -> str:
        await self._check_marker()
        return self._session_id

    async def _check_marker(self) -> None:
        if self._is_marker_checked:
            return
        name = self._marker_path.read_text(errors="replace").strip() if self._marker_path.exists() else ""
        if name and not await self._probes.has_marker(name):
            raise InvalidInputError(
                f"{self._config} lacks the marker {name} of this node's last run, so it is another bucket or an"
                " outdated copy, which may lack acknowledged records. Set the previous [cluster.s3], or stop every node"
                " and copy the previous bucket again. If that is lost, run `expunge restore`. If the other nodes"
                f" already run with this bucket, delete {self._marker_path}"
            )
        self._is_marker_checked = True

    async def _write_marker(self) -> None:
        name = await self._probes.create_marker()
        try:
            await asyncio.to_thread(write_private_file, self._marker_path, name.encode())
        except OSError as error:  # Uploads go on while the disk is full, and the previous marker stays valid.
            logger.warning("cannot write %s: %s", self._marker_path, error)

    async def _check_majority(self) -> None:
        quorum, node_name = self._synchronizer.quorum, self._deployment.node_name
        message = f"no majority of the quorum has seen the probe of {node_name} in {self._config}"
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
            self._is_confirmed = False
            raise InvalidInputError(
                f"{', '.join(names)} cannot see this node's objects in {self._config}, so they use another bucket: copy"
                " [cluster.s3] from another node"
            ) from None

    async def _check_peer(self, peer: NodeConfig) -> None:
        pool, port = self._synchronizer.pool, peer.get_port("supervisor")
        session_id = await pool.call(peer.host, port, GetBucketSession(), PEER_TIMEOUT_SECONDS)
        comparison = self._comparisons.get(session_id)
        if comparison is None or (comparison.done() and comparison.exception()):
            comparison = self._comparisons[session_id] = asyncio.create_task(self._compare_buckets(peer))
            comparison.add_done_callback(discard_peer_error)
        if not await asyncio.shield(comparison):
            raise _OtherBucketError(peer.name)

    async def _compare_buckets(self, peer: NodeConfig) -> bool:
        pool, port = self._synchronizer.pool, peer.get_port("supervisor")
        async with self._probes.create_probe() as name:
            return await pool.call(peer.host, port, FindBucketProbe(name), PROBE_TIMEOUT_SECONDS)


async def _check_features(cluster: ClusterConfig) -> None:
    for section, config in (("s3", cluster.s3), ("ledger_archive", cluster.ledger_archive)):
        if isinstance(config, S3Config):
            from expunge.storage.bucket.features import check_bucket_features

            await check_bucket_features(section, config)
