"""A predictor that is behind copies the applied version of another, with the promoted ensemble's sum.

That needs no leader, no metadata store and no reduction, and takes as long however many versions it has missed. The
copy is only loaded: the lease decides when it is applied (I5, I7), and it leaves the memory like any version (P8).
Only a predictor with a lease sends its version, so the grantors of this history have accepted that.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Mapping

from msgspec import msgpack

from expunge.config import NodeConfig
from expunge.control.quorum.lease import Lease
from expunge.control.state.deltas import compute_list_digest
from expunge.errors import ExpungeError, NotFoundError, UnavailableError
from expunge.formats import VersionHeader, VoterPage
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import EMPTY_PAGE
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.versions import VersionLoader
from expunge.services.sums.protocol import GetServedVersion, PollVersionRequests, SendServedVersion, VersionCopy
from expunge.services.sums.reducer_client import ReducerClient
from expunge.transport.quorum import gather_quorum

logger = logging.getLogger(__name__)

PEER_VERSIONS_CLUSTER_VERSION = 2
# The predictor's own load gets this long after the others have switched. The delay doubles after each fetch that loads
# nothing, because the reducers may be overloaded, or the fetch may only share a slow link with that load.
MIN_FETCH_DELAY_SECONDS = 0.15
MAX_FETCH_DELAY_SECONDS = 0.6
MAX_ASKED_NODE_COUNT = 4
HEDGE_SECONDS = 0.3
FETCH_TIMEOUT_SECONDS = 10
POLL_RETRY_SECONDS = 0.5


class PeerVersions:
    def __init__(
        self, lease: Lease, loader: VersionLoader, rounds: RoundRunner, reducers: ReducerClient, node_name: str
    ) -> None:
        self._lease = lease
        self._loader = loader
        self._rounds = rounds
        self._reducers = reducers
        self._node_name = node_name
        self._has_changed = asyncio.Event()
        rounds.finish_listeners.append(self._report_lag)
        loader.version_listeners.append(self._report_lag)

    async def fetch_missing_versions(self) -> None:
        """Run until cancelled."""
        delay_seconds = MIN_FETCH_DELAY_SECONDS
        while True:
            while not self._is_behind():
                self._has_changed.clear()
                await self._has_changed.wait()
            version = self._lease.get_target_version()
            await asyncio.sleep(delay_seconds)
            if self._lease.select_proposal() >= version or await self._fetch_version(version):
                delay_seconds = MIN_FETCH_DELAY_SECONDS
            else:
                delay_seconds = min(2 * delay_seconds, MAX_FETCH_DELAY_SECONDS)

    async def answer_requests(self) -> None:
        """Run until cancelled. A worker has no reducer, and sends no version."""
        reducers = self._reducers
        while True:
            if self._is_enabled() and (node := reducers.nodes.get(self._node_name)):
                with contextlib.suppress(ExpungeError):
                    if forwarded := await reducers.call_reducer(node, PollVersionRequests()):
                        copy = await self._copy_version(forwarded.request)
                        await reducers.call_reducer(node, SendServedVersion(forwarded.request_id, copy))
                        del copy
                    continue
            await asyncio.sleep(POLL_RETRY_SECONDS)

    def _is_enabled(self) -> bool:
        return self._loader.get_latest_version().catalog.cluster_version >= PEER_VERSIONS_CLUSTER_VERSION

    def _is_behind(self) -> bool:
        return self._lease.select_proposal() < self._lease.get_target_version() and self._is_enabled()

    def _report_lag(self) -> None:
        if self._is_behind():
            self._has_changed.set()

    async def _copy_version(self, request: GetServedVersion) -> VersionCopy | None:
        lease, version = self._lease, self._loader.applied
        if version is None or version.version < request.min_version:
            return None
        if not lease.is_held(read_lease_clock()) or not lease.has_kept_promise():
            return None
        header = VersionHeader(
            version.version, list(version.page_versions.values()), version.threshold, catalog=version.catalog
        )
        pages = {
            index: version.pages.get(index, EMPTY_PAGE)
            for index, page_version in version.page_versions.items()
            if page_version != request.page_versions.get(index, 0)
        }
        stripes = await self._loader.encode_applied_sum()
        return VersionCopy(header, pages, _compute_version_digest(header, version.pages), stripes)

    async def _fetch_version(self, min_version: int) -> bool:
        """Return whether another predictor's version, which is at least `min_version`, is now loaded."""
        reducers, base = self._reducers, self._loader.get_latest_version()
        request = GetServedVersion(min_version, base.page_versions)

        async def load_copy(node: NodeConfig) -> bool:
            if (copy := await reducers.call_reducer(node, request)) is None:
                raise NotFoundError(f"{node.name} has no idle predictor with {min_version=}")
            if copy.header.version <= self._lease.select_proposal():
                return False
            indexes = range(len(copy.header.page_versions))
            pages = dict.fromkeys(indexes, EMPTY_PAGE) | base.pages | copy.pages
            if _compute_version_digest(copy.header, pages) != copy.digest:
                raise UnavailableError(f"version {copy.header.version} from {node.name} does not match its digest")
            await self._loader.add_served_version(copy.header, pages, copy.stripes)
            self._rounds.request_round()
            return self._lease.select_proposal() >= min_version or copy.header.version in self._lease.loaded_versions

        nodes = random.sample(list(reducers.nodes.values()), len(reducers.nodes))
        nodes = reducers.pool.peers.sort_nodes(nodes, "reducer")[:MAX_ASKED_NODE_COUNT]
        try:
            async with asyncio.timeout(FETCH_TIMEOUT_SECONDS):
                results = await gather_quorum(
                    load_copy, nodes, required_count=1, initial_count=1, hedge_seconds=HEDGE_SECONDS
                )
        except (ExpungeError, TimeoutError) as error:
            logger.debug("no predictor has sent version %d: %r", min_version, error)
            return False
        return any(results)


def _compute_version_digest(header: VersionHeader, pages: Mapping[int, VoterPage]) -> bytes:
    """It covers named fields, because a later release may append others."""
    voters = [
        (index, reference.key, reference.size, reference.digest, reference.node, page.checksums.get(index))
        for page in pages.values()
        for index, reference in page.voters.items()
    ]
    return compute_list_digest(msgpack.encode((header.version, header.page_versions, header.threshold, sorted(voters))))
