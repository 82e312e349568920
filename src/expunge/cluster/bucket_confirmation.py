"""A supervisor's part in the rules of `services/bucket_check.py`.

It answers the peers' probes, and stops a node that fails a rule, because that node's reads fail too. It writes a marker
when both rules first hold, and another at its stop, which outdates each copy that was made while the stores ran.
"""

import asyncio
import contextlib
from secrets import token_hex
from typing import Any

from expunge.cluster.deployment import Deployment
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.config import ClusterConfig, S3Config
from expunge.errors import UnavailableError
from expunge.protocol import Request
from expunge.services.bucket_check import (
    MARKER_FILE_NAME,
    BucketChecker,
    ConfirmBucketSession,
    FindBucketProbe,
    GetBucketSession,
)
from expunge.transport.rpc import Handler

CHECK_INTERVAL_SECONDS = 2
# An outage of the bucket delays a start or a stop by at most this.
MAX_DELAY_SECONDS = 2


class BucketConfirmer:
    """Its context surrounds the life of the node's stores."""

    def __init__(self, deployment: Deployment, synchronizer: QuorumSynchronizer) -> None:
        self._deployment = deployment
        self._synchronizer = synchronizer
        self._checker: BucketChecker | None = None
        if config := deployment.config.cluster.s3:
            self._checker = BucketChecker(config, deployment.secrets, deployment.data_directory, synchronizer.pool)
        self._session_id = token_hex(16)

    def get_handlers(self) -> dict[type[Request[Any]], Handler]:
        if (checker := self._checker) is None:
            return {}

        async def get_session_id(request: GetBucketSession) -> str:
            await checker.check_marker()
            return self._session_id

        async def confirm_session(request: ConfirmBucketSession) -> None:
            if request.session_id != self._session_id:
                raise UnavailableError("this supervisor has restarted since the probe")
            await checker.record_confirmation()

        return {
            GetBucketSession: get_session_id,
            FindBucketProbe: lambda probe: checker.probes.has_probe(probe.name),
            ConfirmBucketSession: confirm_session,
        }

    async def __aenter__(self) -> None:
        """Raise InvalidInputError if a rule is known to fail. Predictions need neither the bucket nor its check."""
        await _check_features(self._deployment.config.cluster)
        if self._checker is None:
            return
        if self._deployment.is_restoring:  # A restore accepts any bucket, since the last one may be lost.
            (self._deployment.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)
        with contextlib.suppress(UnavailableError, TimeoutError):
            if not self._synchronizer.quorum.is_bootstrapped():
                await self._synchronizer.exchange_quorum(self._deployment.config.cluster.nodes)
            await asyncio.wait_for(self._confirm_bucket(self._checker), MAX_DELAY_SECONDS)

    async def __aexit__(self, *exception_info: object) -> None:
        if self._checker is None:
            return
        self._checker.close()
        if self._checker.is_confirmed:
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self._checker.write_marker(), MAX_DELAY_SECONDS)

    async def repeat_checks(self) -> None:
        """Run until InvalidInputError."""
        while self._checker is not None:
            with contextlib.suppress(UnavailableError):
                await self._confirm_bucket(self._checker)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _confirm_bucket(self, checker: BucketChecker) -> None:
        await checker.confirm_bucket(self._synchronizer.quorum, self._deployment.node_name)


async def _check_features(cluster: ClusterConfig) -> None:
    for section, config in (("s3", cluster.s3), ("ledger_archive", cluster.ledger_archive)):
        if isinstance(config, S3Config):
            from expunge.storage.bucket.features import check_bucket_features

            await check_bucket_features(section, config)
