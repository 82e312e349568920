"""Calls to whichever controller leads."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Protocol

from expunge.config import NodeConfig, ProcessSettings
from expunge.errors import (
    ArchiveUnreadableError,
    CatalogChangedError,
    ClusterReplacedError,
    NotLeaderError,
    OverloadedError,
    RolledBackError,
    UnavailableError,
)
from expunge.protocol import GetClusterStatus, ProbeLeader, Reply, Request, SubmitErasures
from expunge.services.identity import check_identity, create_identity, describe_object_store
from expunge.services.shared_reads import SharedReads
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.rpc import RpcPool

# A call that is unanswered for this long makes the client ask whether another controller has taken over.
TAKEOVER_CHECK_SECONDS = 0.7
PROBE_TIMEOUT_SECONDS = 0.5
# Once a search has failed, a standby holds each probe for this long, and answers it at once if it takes over. Repeated
# probes from every node would otherwise delay the takeover.
PROBE_WAIT_SECONDS = 0.35
RETRY_DELAY_SECONDS = 0.05
# Status requests within this time share one call. After an outage, their replies would fill the leader's link.
STATUS_INTERVAL_SECONDS = 0.05
# The most informative first.
_INFORMATIVE_ERROR_TYPES = (ClusterReplacedError, RolledBackError, NotLeaderError)


def _select_error(errors: list[UnavailableError]) -> UnavailableError:
    """Only a controller that has just started needs the archive, so a standby may take over despite that refusal."""
    if any(isinstance(error, NotLeaderError) for error in errors):
        errors = [error for error in errors if not isinstance(error, ArchiveUnreadableError)]
    return max(errors, key=lambda error: [isinstance(error, item) for item in _INFORMATIVE_ERROR_TYPES])


class LeaderCaller(Protocol):
    async def call(self, request: Request[Reply], timeout_seconds: float = 10) -> Reply: ...


class LeaderClient:
    """Every request must be safe to repeat, because a call that fails may have been applied."""

    def __init__(self, pool: RpcPool, settings: ProcessSettings) -> None:
        self._pool = pool
        self._view = open_quorum_view(settings)
        self._identity = create_identity(settings)
        self._object_store = describe_object_store(settings)
        self._leader: NodeConfig | None = None
        self._search: asyncio.Task[NodeConfig | UnavailableError] | None = None
        # A standby's answer to the last search, if that found no leader. It names the processes that do not answer.
        self._standby_error: NotLeaderError | None = None
        # When the last search that found a leader ended.
        self._success_time = -math.inf
        self._status_reads, self._status_time = SharedReads(), -math.inf

    async def call(self, request: Request[Reply], timeout_seconds: float = 10) -> Reply:
        return await self.call_with_factory(lambda: request, timeout_seconds)

    async def call_with_factory(self, create_request: Callable[[], Request[Reply]], timeout_seconds: float) -> Reply:
        """Like `call`, for a request that states an elapsed time and must be created anew for each attempt."""
        loop = asyncio.get_running_loop()
        deadline, submission_count = loop.time() + timeout_seconds, 0
        while True:
            try:
                leader = self._leader or await self._find_leader()
                remaining_seconds = max(deadline - loop.time(), PROBE_TIMEOUT_SECONDS)
                if not isinstance(request := create_request(), GetClusterStatus):
                    submission_count += isinstance(request, SubmitErasures)
                    return await self._call_leader(leader, request, remaining_seconds)
                read_status = partial(self._read_status, leader, request, remaining_seconds)
                status: Reply = await self._status_reads.join_read((request, timeout_seconds), read_status)
                return status
            except (OverloadedError, CatalogChangedError) as error:
                if submission_count > 1:  # These errors state that nothing was applied.
                    raise UnavailableError(
                        f"the erasure may be stored, and its repetition was refused: {error}"
                    ) from error
                raise
            except RolledBackError:
                # The delay keeps callers that retry in a loop from spinning.
                await asyncio.sleep(PROBE_TIMEOUT_SECONDS)
                raise
            except UnavailableError as error:
                self._leader = None
                if loop.time() >= deadline:
                    reason = self._standby_error or error
                    raise UnavailableError(f"no leader answered within {timeout_seconds:g} s: {reason}") from error
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _read_status(
        self, leader: NodeConfig, request: GetClusterStatus, timeout_seconds: float, close_read: Callable[[], None]
    ) -> bytes:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(max(self._status_time + STATUS_INTERVAL_SECONDS - loop.time(), 0))
        close_read()
        self._status_time = loop.time()
        return await self._call_leader(leader, request, timeout_seconds)

    async def _call_leader(self, leader: NodeConfig, request: Request[Reply], timeout_seconds: float) -> Reply:
        """Wait for `leader`, however slow, until another controller leads."""
        reply = asyncio.ensure_future(
            self._pool.call(leader.host, leader.get_port("controller"), request, timeout_seconds)
        )
        check_delay_seconds = TAKEOVER_CHECK_SECONDS
        try:
            while not (await asyncio.wait([reply], timeout=check_delay_seconds))[0]:
                if leader == self._leader and time.monotonic() < self._success_time + TAKEOVER_CHECK_SECONDS / 2:
                    continue  # The search of another call has just found this leader.
                search = self._start_search()
                await asyncio.wait([reply, search], return_when=asyncio.FIRST_COMPLETED)
                if reply.done():
                    break
                if isinstance(result := search.result(), ClusterReplacedError):
                    raise result.with_traceback(None)
                has_leader = isinstance(result, NodeConfig)
                if has_leader and result != leader:
                    raise NotLeaderError(f"{leader.name} is no longer the leader")
                check_delay_seconds = TAKEOVER_CHECK_SECONDS if has_leader else RETRY_DELAY_SECONDS
            return reply.result()
        finally:
            if not reply.cancel() and not reply.cancelled():
                reply.exception()  # Marks the error as retrieved when the caller was cancelled.

    async def _find_leader(self) -> NodeConfig:
        result = await asyncio.shield(self._start_search())
        if isinstance(result, UnavailableError):
            raise result.with_traceback(None)
        return result

    def _start_search(self) -> asyncio.Task[NodeConfig | UnavailableError]:
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_leader())
        return self._search

    async def _search_leader(self) -> NodeConfig | UnavailableError:
        """Return the first controller that claims to lead, or else the most informative error."""
        nodes = self._view.get_quorum().list_nodes()
        errors: dict[NodeConfig, UnavailableError] = {}

        async def repeat_probe(node: NodeConfig) -> NodeConfig | None:
            """A standby may take over while the probe of a frozen controller waits for its timeout."""
            while True:
                wait_seconds = PROBE_WAIT_SECONDS if self._standby_error or node in errors else 0
                if isinstance(result := await self._probe_controller(node, wait_seconds), NodeConfig):
                    return result
                errors[node] = result
                if len(errors) == len(nodes) or isinstance(result, ClusterReplacedError):
                    return None
                await asyncio.sleep(RETRY_DELAY_SECONDS)

        probes = [asyncio.create_task(repeat_probe(node)) for node in nodes]
        try:
            finished, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in probes:
                task.cancel()
        if leaders := [node for probe in finished if (node := probe.result())]:
            self._leader, self._standby_error, self._success_time = leaders[0], None, time.monotonic()
            return leaders[0]
        error = _select_error(list(errors.values()))
        self._standby_error = error if isinstance(error, NotLeaderError) else None
        return error

    async def _probe_controller(self, node: NodeConfig, wait_seconds: float) -> NodeConfig | UnavailableError:
        probe = ProbeLeader(self._object_store, wait_seconds)
        try:
            identity = await self._pool.call(node.host, node.get_port("controller"), probe, PROBE_TIMEOUT_SECONDS)
        except UnavailableError as error:
            return error
        check_identity(self._identity, identity)
        return node
