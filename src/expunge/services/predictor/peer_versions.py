"""A predictor that is behind copies the applied version of another, with the promoted ensemble's sum.

That needs no leader, no metadata store and no reduction, and takes as long however many versions it has missed. The
copy is only loaded: the lease decides when it is applied (I5, I7), and it leaves the memory like any version (P8).
Only a predictor with a lease sends its version, so the grantors of this history have accepted that.
"""

import asyncio
import contextlib
import itertools
import logging
import random
from collections.abc import Mapping

from msgspec import msgpack

from expunge.config import NodeConfig
from expunge.control.quorum.lease import Lease
from expunge.control.state.deltas import compute_list_digest
from expunge.errors import ExpungeError, UnavailableError
from expunge.formats import VersionHeader, VoterPage
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.committed_versions import EMPTY_PAGE
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.versions import VersionLoader
from expunge.services.sums.protocol import GetServedVersion, PollVersionRequests, SendServedVersion, VersionCopy
from expunge.services.sums.reducer_client import ReducerClient

logger = logging.getLogger(__name__)

PEER_VERSIONS_CLUSTER_VERSION = 2
# The predictor's own load gets this long after the others have switched. The delay doubles whenever that load
# overtakes a fetch, which may only have shared a slow link with it, and after each copy that loads nothing.
MIN_FETCH_DELAY_SECONDS = 0.15
MAX_FETCH_DELAY_SECONDS = 0.4
DELAY_DECAY_RATIO = 0.9
# Another node is asked after this time without a reply.
HEDGE_SECONDS = 0.2
MAX_CALL_COUNT = 5
# The delay after a refusal grows, because after a start no predictor has a version for seconds.
MIN_RETRY_SECONDS = 0.005
MAX_RETRY_SECONDS = 0.4
RETRY_GROWTH_RATIO = 1.5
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
        # The node of the last copy.
        self._source_name = ""
        self._has_changed = asyncio.Event()
        rounds.finish_listeners.append(self._report_lag)
        loader.version_listeners.append(self._report_lag)

    async def fetch_missing_versions(self) -> None:
        """Run until cancelled."""
        lease, delay_seconds = self._lease, MIN_FETCH_DELAY_SECONDS
        while True:
            while not self._is_behind():
                self._has_changed.clear()
                await self._has_changed.wait()
            version = lease.get_target_version()
            await asyncio.sleep(delay_seconds)
            if lease.select_proposal() >= version:
                delay_seconds = max(DELAY_DECAY_RATIO * delay_seconds, MIN_FETCH_DELAY_SECONDS)
            elif await self._fetch_version(version) and (copied_version := self._get_highest_version()) >= version:
                delay_seconds = MIN_FETCH_DELAY_SECONDS
                # A promise that was made during the fetch keeps every request from using a lower version.
                if copied_version < lease.promised_version:
                    await self._fetch_version(lease.promised_version)
            else:
                delay_seconds = min(2 * delay_seconds, MAX_FETCH_DELAY_SECONDS)

    async def answer_requests(self) -> None:
        """Run until cancelled. A worker has no reducer, and sends no version."""
        reducers = self._reducers
        while True:
            if self._is_enabled() and (node := reducers.nodes.get(self._node_name)):
                with contextlib.suppress(ExpungeError):
                    if forwarded := await reducers.call_reducer(node, PollVersionRequests()):
                        # No variable holds the copy, whose sum must leave the memory with its version (P8).
                        await reducers.call_reducer(
                            node, SendServedVersion(forwarded.request_id, await self._copy_version(forwarded.request))
                        )
                    continue
            await asyncio.sleep(POLL_RETRY_SECONDS)

    def _get_highest_version(self) -> int:
        return max((self._lease.applied_version, *self._lease.loaded_versions))

    def _is_enabled(self) -> bool:
        return self._loader.get_latest_version().catalog.cluster_version >= PEER_VERSIONS_CLUSTER_VERSION

    def _is_behind(self) -> bool:
        is_behind = self._lease.select_proposal() < self._lease.get_target_version()
        return is_behind and self._is_enabled() and not self._loader.has_promoted_model_error()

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
        """Ask one node after another until `min_version` is loaded. Return True at the first valid copy."""
        reducers, calls, retry_seconds = self._reducers, set[asyncio.Task[bool]](), MIN_RETRY_SECONDS
        nodes = random.sample(list(reducers.nodes.values()), len(reducers.nodes))
        nodes.sort(key=lambda node: node.name != self._source_name)
        ordered_nodes = itertools.cycle(reducers.pool.peers.sort_nodes(nodes, "reducer"))
        # A worker's link may be so slow that concurrent copies would only delay each other.
        max_call_count = MAX_CALL_COUNT if self._node_name in reducers.nodes else 1
        try:
            while self._lease.select_proposal() < min_version <= self._lease.get_target_version():
                if len(calls) < max_call_count:
                    calls.add(asyncio.create_task(self._load_copy(next(ordered_nodes), min_version)))
                ended, calls = await asyncio.wait(calls, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED)
                if any(call.result() for call in ended):
                    return True
                if ended:
                    await asyncio.sleep(retry_seconds)
                    retry_seconds = min(RETRY_GROWTH_RATIO * retry_seconds, MAX_RETRY_SECONDS)
            return False
        finally:
            for call in calls:
                call.cancel()

    async def _load_copy(self, node: NodeConfig, min_version: int) -> bool:
        """Return whether `node` has sent a valid copy. Without a sum, its load may only have started."""
        base = self._loader.get_latest_version()
        try:
            async with asyncio.timeout(FETCH_TIMEOUT_SECONDS):
                copy = await self._reducers.call_reducer(node, GetServedVersion(min_version, base.page_versions))
            if copy is None or copy.header.version <= self._lease.select_proposal():
                return False
            pages = dict.fromkeys(range(len(copy.header.page_versions)), EMPTY_PAGE) | base.pages | copy.pages
            if _compute_version_digest(copy.header, pages) != copy.digest:
                raise UnavailableError(f"version {copy.header.version} does not match its digest")
            await self._loader.add_served_version(copy.header, pages, copy.stripes)
        except (ExpungeError, TimeoutError) as error:
            logger.debug("cannot copy the version of %s: %r", node.name, error)
            return False
        self._source_name = node.name
        self._rounds.request_round()
        return True


def _compute_version_digest(header: VersionHeader, pages: Mapping[int, VoterPage]) -> bytes:
    """It covers named fields, because a later release may append others."""
    voters = [
        (index, reference.key, reference.size, reference.digest, reference.node, page.checksums.get(index))
        for page in pages.values()
        for index, reference in page.voters.items()
    ]
    return compute_list_digest(msgpack.encode((header.version, header.page_versions, header.threshold, sorted(voters))))
