"""The grantor process, which drives `control/quorum/grantor.py`.

It is a process of its own, so that no disk, no commit and no restart of a controller can delay a lease.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable
from pathlib import Path

from msgspec import Struct, msgpack
from msgspec.structs import replace

from expunge.config import NodeConfig, ProcessSettings
from expunge.control.quorum.grantor import Grantor, GrantorState, LeaseReply, RenewLease
from expunge.errors import ArchiveUnreadableError, ExpungeError, RolledBackError, UnavailableError
from expunge.protocol import GrantorReport, GrantorUpdate, PollGrantor, Reply, Request
from expunge.services.clock import LEASE_CLOCK, follow_hardware_clock, read_clock
from expunge.services.grantor.client import RenewLeases
from expunge.services.leader_client import LeaderCaller, LeaderClient
from expunge.services.pacing import MIN_DELAY_SECONDS
from expunge.services.pauses import READ_INTERVAL_SECONDS, PauseDetector, PauseState
from expunge.services.store.concurrency import run_until_stopped
from expunge.services.store.node_directory import find_node_disk_id
from expunge.services.supervisor_memory import SupervisorMemory, find_supervisor_memory
from expunge.storage.quorum_view import QuorumView, open_quorum_view
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool, create_internal_server

logger = logging.getLogger(__name__)

RETRY_DELAY_SECONDS = 0.05
# A linearizable poll waits for a commit, which a slow disk may delay for seconds.
POLL_TIMEOUT_SECONDS = 10
# After this long without an update, a grantor asks its peers whether the generation has changed.
RELAY_DELAY_SECONDS = 1
RELAY_INTERVAL_SECONDS = 0.25
RELAY_TIMEOUT_SECONDS = 2
DISK_CHECK_SECONDS = 1
URGENT_PAUSE_SHARE = 0.25
# The time between two reports, over the CPU time of one.
REPORT_PAUSE_RATIO = 10
MAX_REPORT_PAUSE_SECONDS = 0.005


class RelayGrantorPoll(Request[GrantorUpdate], frozen=True):
    """A grantor of a later generation than that of `poll` forwards it, and returns the leader's reply unchanged."""

    poll: PollGrantor


class _SavedState(Struct, frozen=True):
    """Older values of the fields after `grantor` only make the successor count a pause again."""

    grantor: GrantorState
    skipped_seconds: float
    clock: tuple[float, float, float]
    pauses: PauseState


def _create_done_future(result: Reply) -> asyncio.Future[Reply]:
    """A handler that returns a future costs no task."""
    future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
    future.set_result(result)
    return future


class GrantorService:
    def __init__(
        self,
        node_name: str,
        lease_seconds: float,
        leader: LeaderCaller,
        long_lease_seconds: float = 0,
        memory: SupervisorMemory | None = None,
    ) -> None:
        self._grantor = Grantor(node_name, lease_seconds, read_clock(), long_lease_seconds)
        self._lease_seconds = lease_seconds
        self._leader = leader
        self._disk_id = ""
        # The leader holds the current poll, which has another id, until it expires.
        self._has_new_disk = False
        self._direct_update_time = -math.inf
        # The report of the newest poll, and the number of the task that sent it.
        self._report = GrantorReport()
        self._poller_number = 0
        self._may_have_changed = asyncio.Event()
        self._skipped_seconds = LEASE_CLOCK.read_skipped_seconds()
        self._pauses = PauseDetector()
        self._memory = memory
        if memory and (value := memory.read_value()):
            self._restore_state(msgpack.decode(value, type=_SavedState))
        self._saved_max_version = self._grantor.max_version

    def _restore_state(self, state: _SavedState) -> None:
        self._grantor.restore_state(state.grantor)
        self._skipped_seconds = state.skipped_seconds
        LEASE_CLOCK.restore_state(state.clock)
        self._pauses.state = state.pauses
        if update := state.grantor.update:
            self._pauses.allowed_seconds = update.allowed_unchecked_seconds

    def _save_state(self) -> None:
        state = self._grantor.get_state()
        if self._memory:
            saved = _SavedState(state, self._skipped_seconds, LEASE_CLOCK.get_state(), self._pauses.state)
            self._memory.write_value(msgpack.encode(saved))
        self._saved_max_version = state.max_version

    async def _follow_clock(self) -> None:
        """Without these writes, a successor would take all time since the last change for a pause."""
        while True:
            await asyncio.sleep(READ_INTERVAL_SECONDS)
            self._pauses.read_time()
            self._save_state()

    def renew_lease(self, request: RenewLease) -> asyncio.Future[LeaseReply]:
        self._count_pauses()
        return _create_done_future(self._renew_lease(request, read_clock(), self._pauses.get_excess_seconds()))

    def renew_leases(self, batch: RenewLeases) -> asyncio.Future[list[LeaseReply | None]]:
        self._count_pauses()
        now, unchecked_seconds = read_clock(), self._pauses.get_excess_seconds()
        replies: list[LeaseReply | None] = []
        for request in batch.requests:
            try:
                replies.append(self._renew_lease(request, now, unchecked_seconds))
            except UnavailableError:
                replies.append(None)
        return _create_done_future(replies)

    def _renew_lease(self, request: RenewLease, now: float, unchecked_seconds: float) -> LeaseReply:
        reply = self._grantor.renew_lease(request, now, unchecked_seconds)
        if self._grantor.max_version != self._saved_max_version:
            self._save_state()
        if request.confirmed_version > self._report.enforced_version < self._grantor.min_version:
            self._may_have_changed.set()
        return reply

    def _count_pauses(self) -> float:
        """Subtract any new pause of the machine from the countdown, and return the sum of all pauses."""
        previous_seconds, self._skipped_seconds = self._skipped_seconds, LEASE_CLOCK.read_skipped_seconds()
        if self._skipped_seconds != previous_seconds:
            self._grantor.shorten_countdown(self._skipped_seconds - previous_seconds)
            self._save_state()
        return self._skipped_seconds

    async def follow_leader(self) -> None:
        """Run until cancelled. A new report starts a new poll at once, because an acknowledgment waits for it."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow_hardware_clock())
            tasks.create_task(self._follow_clock())
            tasks.create_task(self._poll_after_pauses(tasks))
            tasks.create_task(self._poll_leader(self._poller_number))
            report_seconds = 0.0
            while True:
                # A report visits every grant, and each predictor's confirmation asks for one.
                if (pause_seconds := REPORT_PAUSE_RATIO * report_seconds) >= MIN_DELAY_SECONDS:
                    await asyncio.sleep(min(pause_seconds, MAX_REPORT_PAUSE_SECONDS))
                self._may_have_changed.clear()
                now, start_seconds = read_clock(), time.thread_time()
                if (report := self._grantor.create_report(now)) != self._report or self._has_new_disk:
                    self._has_new_disk = False
                    self._report, self._poller_number = report, self._poller_number + 1
                    tasks.create_task(self._poll_leader(self._poller_number))
                delay_seconds = self._grantor.find_next_report_time(now) - now
                report_seconds = time.thread_time() - start_seconds
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None if delay_seconds == math.inf else max(delay_seconds, 0.001)):
                        await self._may_have_changed.wait()

    async def _poll_after_pauses(self, tasks: asyncio.TaskGroup) -> None:
        while await self._pauses.has_resumed.wait():
            self._pauses.has_resumed.clear()
            self._poller_number += 1
            tasks.create_task(self._poll_leader(self._poller_number))

    async def _poll_leader(self, poller_number: int) -> None:
        """A superseded poll is not cancelled, because only a call that stays unanswered detects a frozen leader."""
        while poller_number == self._poller_number:
            # Only a lease that a pause has shortened noticeably is worth a commit.
            if self._pauses.get_excess_seconds() > URGENT_PAUSE_SHARE * self._lease_seconds:
                self._grantor.require_current_leader()
            sent_time = read_clock()
            poll = self._create_poll(sent_time)
            self._report = poll.report
            self._may_have_changed.set()
            try:
                await self._send_poll(poll, sent_time, self._leader.call(poll, POLL_TIMEOUT_SECONDS))
                self._direct_update_time = read_clock()
            except ExpungeError as error:
                logger.debug("a poll failed: %s", error)
                # An archive that is merely unreadable is no evidence against the served version.
                if isinstance(error, RolledBackError) and not isinstance(error, ArchiveUnreadableError):
                    self._grantor.suspend_grants()
                    self._save_state()
                await asyncio.sleep(RETRY_DELAY_SECONDS)
        self._may_have_changed.set()

    def _create_poll(self, now: float) -> PollGrantor:
        return replace(self._grantor.create_poll(now), disk_id=self._disk_id)

    async def follow_disk(self, node_directory: Path) -> None:
        """Run until cancelled. The store creates the id, and again after a deletion. A failing disk changes nothing."""
        while True:
            if (disk_id := await asyncio.to_thread(find_node_disk_id, node_directory)) not in ("", self._disk_id):
                self._disk_id = disk_id
                self._has_new_disk = True
                self._may_have_changed.set()
            await asyncio.sleep(DISK_CHECK_SECONDS if self._disk_id else RETRY_DELAY_SECONDS)

    async def follow_generation(self, pool: RpcPool, view: QuorumView) -> None:
        """Run until cancelled. A grantor that cannot reach the leader would otherwise count in no later majority."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(RELAY_INTERVAL_SECONDS)
                if self._grantor.update and read_clock() > self._direct_update_time + RELAY_DELAY_SECONDS:
                    for node in view.get_quorum().list_nodes():
                        tasks.create_task(self._poll_through_peer(pool, node))

    async def _poll_through_peer(self, pool: RpcPool, peer: NodeConfig) -> None:
        sent_time = read_clock()
        poll = self._create_poll(sent_time)
        if peer.name != poll.node_name:
            with contextlib.suppress(ExpungeError):
                call = pool.call(peer.host, peer.get_port("grantor"), RelayGrantorPoll(poll), RELAY_TIMEOUT_SECONDS)
                await self._send_poll(poll, sent_time, call)

    async def relay_poll(self, request: RelayGrantorPoll) -> GrantorUpdate:
        """Other polls are refused, so that a leader that no majority can call still resigns (`reachability.py`)."""
        update, generation = self._grantor.update, request.poll.report.generation
        if update is None or update.generation <= generation:
            raise UnavailableError(f"the grantor knows no generation after {generation}")
        return await self._leader.call(request.poll, RELAY_TIMEOUT_SECONDS)

    async def _send_poll(self, poll: PollGrantor, sent_time: float, call: Awaitable[GrantorUpdate]) -> None:
        skipped_seconds, start_time = self._count_pauses(), self._pauses.read_time()
        update, previous = await call, self._grantor.update
        self._pauses.allowed_seconds = update.allowed_unchecked_seconds
        self._pauses.record_check(start_time, update.unchecked_seconds)
        # On the monotonic clock, a poll that was sent before a pause is older than it seems.
        self._grantor.apply_update(poll, sent_time - (self._count_pauses() - skipped_seconds), update, read_clock())
        self._save_state()
        if self._grantor.update is update and (previous is None or previous.generation != update.generation):
            logger.info("granting leases", extra={"generation": update.generation, "version": update.committed_version})


async def run_grantor(settings: ProcessSettings, stop: asyncio.Event) -> None:
    node, serving = settings.node, settings.config.serving
    pool = create_internal_pool(settings)
    server = create_internal_server(
        settings,
        {
            RenewLease: lambda request: service.renew_lease(request),
            RenewLeases: lambda request: service.renew_leases(request),
            RelayGrantorPoll: lambda request: service.relay_poll(request),
        },
    )
    try:
        # The grantor's start time must follow the end of its predecessor, which held the port.
        await server.start(settings.get_listen_host(), node.get_port("grantor"))
        service = GrantorService(
            node.name,
            serving.lease_seconds,
            LeaderClient(pool, settings),
            serving.long_lease_seconds,
            find_supervisor_memory(),
        )
        # The nodes of `expunge up` share one machine, whose ports admit only one grantor for each.
        jobs = [] if settings.is_local_cluster else [service.follow_disk(Path(settings.node_directory))]
        await run_until_stopped(
            stop, *jobs, service.follow_leader(), service.follow_generation(pool, open_quorum_view(settings))
        )
    finally:
        await server.close()
        await pool.close()
