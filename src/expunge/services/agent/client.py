"""The leader and the grantors as a trainer or a predictor reaches them: through its agent while that answers."""

import asyncio
import contextlib
import math
import time
import zlib
from collections.abc import Callable, Collection

from expunge.config import ProcessSettings
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import ExpungeError, RolledBackError, UnavailableError
from expunge.protocol import Reply, Request
from expunge.services.agent.protocol import FORWARDED_REQUEST_TYPES, ForwardRound, ProbeAgent
from expunge.services.grantor.client import ROUND_TIMEOUT_SECONDS
from expunge.services.identity import create_identity, describe_object_store
from expunge.services.leader_client import PROBE_TIMEOUT_SECONDS as MIN_CALL_TIMEOUT_SECONDS
from expunge.services.leader_client import RETRY_DELAY_SECONDS, LeaderClient
from expunge.services.node_ledger import NodeLedger
from expunge.storage.ledger.protocol import SelectedEntries, SelectTombstones
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.peer_table import get_address
from expunge.transport.rpc import RpcPool

# A call that is unanswered for this long makes the caller probe the agent. The first is above that of a long poll.
LEADER_CHECK_SECONDS = 0.6
ROUND_CHECK_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 0.3
LEDGER_TIMEOUT_SECONDS = 10
# An agent that has failed a probe gets the next after this time.
PROBE_INTERVAL_SECONDS = 1


class AgentLink:
    def __init__(self, pool: RpcPool, settings: ProcessSettings) -> None:
        self._pool = pool
        self._address = get_address(settings.node, "agent")
        self._identity = create_identity(settings), describe_object_store(settings)
        # None until the first probe has ended.
        self._is_up: bool | None = None
        self._probe: asyncio.Task[None] | None = None
        self._probe_time = -math.inf

    def is_up(self) -> bool:
        if not self._is_up and time.monotonic() >= self._probe_time + PROBE_INTERVAL_SECONDS:
            self._start_probe()
        return bool(self._is_up)

    async def wait_for_first_probe(self) -> None:
        if self._is_up is None:
            await asyncio.shield(self._start_probe())

    async def call(self, request: Request[Reply], timeout_seconds: float, check_seconds: float) -> Reply:
        """After UnavailableError, `is_up` tells whether the agent itself has failed."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check_agent() -> None:
            nonlocal timer
            self._start_probe()
            timer = loop.call_later(check_seconds, check_agent)

        timer = loop.call_later(check_seconds, check_agent)
        try:
            return await self._pool.call(*self._address, request, timeout_seconds)
        except UnavailableError:
            if self._is_up:
                await asyncio.shield(self._start_probe())
            raise
        finally:
            timer.cancel()

    def _start_probe(self) -> asyncio.Task[None]:
        if self._probe is None or self._probe.done():
            self._probe, self._probe_time = asyncio.create_task(self._probe_agent()), time.monotonic()
        return self._probe

    async def _probe_agent(self) -> None:
        """A process with another identity than its agent's calls the leader itself, which then refuses it."""
        identity = None
        with contextlib.suppress(ExpungeError):
            identity = await self._pool.call(*self._address, ProbeAgent(), PROBE_TIMEOUT_SECONDS)
        was_up, self._is_up = self._is_up, identity == self._identity
        if was_up and not self._is_up:
            self._pool.close_connections(self._address)


class AgentLeaderClient:
    """Implements `LeaderCaller`."""

    def __init__(self, pool: RpcPool, settings: ProcessSettings, link: AgentLink | None = None) -> None:
        self._link = link or AgentLink(pool, settings)
        self._direct = LeaderClient(pool, settings)

    async def call(self, request: Request[Reply], timeout_seconds: float = 10) -> Reply:
        deadline = time.monotonic() + timeout_seconds
        await self._link.wait_for_first_probe()
        while isinstance(request, FORWARDED_REQUEST_TYPES) and self._link.is_up():
            try:
                remaining_seconds = max(deadline - time.monotonic(), MIN_CALL_TIMEOUT_SECONDS)
                return await self._link.call(request, remaining_seconds, LEADER_CHECK_SECONDS)
            except RolledBackError:
                raise
            except UnavailableError:
                if self._link.is_up():
                    if time.monotonic() >= deadline:
                        raise
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
        return await self._direct.call(request, max(deadline - time.monotonic(), 0))


class AgentLedger(NodeLedger):
    """Selects tombstones over the agent's connections, so that no other process connects to a ledger in a wave."""

    def __init__(self, pool: RpcPool, settings: ProcessSettings, link: AgentLink) -> None:
        super().__init__(pool, open_quorum_view(settings), settings.node)
        self._link = link

    async def select_tombstones(self, request: SelectTombstones) -> SelectedEntries:
        await self._link.wait_for_first_probe()
        if self._link.is_up():
            try:
                return await self._link.call(request, LEDGER_TIMEOUT_SECONDS, LEADER_CHECK_SECONDS)
            except UnavailableError:
                if self._link.is_up():
                    raise
        return await super().select_tombstones(request)


class AgentGrantorClient:
    """Implements `GrantorCaller`. A round that a failed agent has lost is followed by another, which goes directly."""

    def __init__(self, link: AgentLink, node_name: str) -> None:
        self.link = link
        # A share of an interval, which is equal for the predictors of a node and differs between nodes.
        self.phase = zlib.crc32(node_name.encode()) / 2**32

    def start_calls(
        self, request: RenewLease, handle_reply: Callable[[LeaseReply], None], node_names: Collection[str] | None
    ) -> list[asyncio.Task[None]]:
        async def call_agent() -> None:
            round_ = ForwardRound(request, None if node_names is None else list(node_names))
            with contextlib.suppress(ExpungeError):
                for reply in await self.link.call(round_, ROUND_TIMEOUT_SECONDS, ROUND_CHECK_SECONDS):
                    handle_reply(reply)

        return [asyncio.create_task(call_agent())]
