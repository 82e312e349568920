"""The asyncio driver of one term: it passes events to `Leader`, and executes the commands that come back."""

import asyncio
import contextlib
import math
import statistics
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from expunge import protocol
from expunge.api import ClusterStatus
from expunge.config import ProcessSettings, Quorum
from expunge.control import events
from expunge.control.leader.term import MAX_COMMIT_SECONDS, Leader
from expunge.control.loading import LoadedState
from expunge.control.machine import ControlMachine
from expunge.control.quorum.changes import create_quorum_status
from expunge.control.quorum.reachability import CHECK_INTERVAL_SECONDS, Reachability
from expunge.control.status.shard_rows import PromotedRows
from expunge.control.status.summary import create_status
from expunge.errors import ExpungeError, NotLeaderError, UnavailableError
from expunge.services.controller.activity import ActivityMonitor
from expunge.services.controller.archive_client import ArchiveSession
from expunge.services.controller.archive_monitor import ArchiveMonitor
from expunge.services.controller.archive_probe import wait_for_local_archive_failure
from expunge.services.controller.guarded_commits import GuardedCommitter
from expunge.services.controller.ledger_commands import execute_ledger_command
from expunge.services.controller.ledger_probe import LedgerOutageMonitor, list_ledger_problems
from expunge.services.controller.model_inventory import watch_models
from expunge.services.controller.quorum_driver import QuorumDriver
from expunge.services.controller.quorum_probe import QuorumProbe
from expunge.services.controller.reply_encoder import ReplyEncoder
from expunge.services.controller.rollback_guard import RollbackGuard
from expunge.services.controller.status_summary import (
    GetStatusSummary,
    StatusSummary,
    compute_max_age_seconds,
    create_summary,
)
from expunge.services.controller.ticks import TickScheduler
from expunge.services.identity import create_identity
from expunge.services.shared_reads import SharedReads
from expunge.storage.ledger.client import Ledger
from expunge.storage.metadata.commit_log import CommitLog, LeadershipLostError
from expunge.transport.rpc import RpcPool

Result = TypeVar("Result")

COMPACTION_INTERVAL_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 1
# If a standby has not called for this long, or a commit has taken this long, the commits must show who leads.
WATCH_TIMEOUT_SECONDS = 0.6
# Status requests wait, up to this delay, so that they take no more than this share of the leader's time.
STATUS_TIME_SHARE = 0.04
MAX_STATUS_DELAY_SECONDS = 1
_DRIVER_REQUEST_TYPES = (protocol.ChangeQuorum, protocol.GetClusterStatus, GetStatusSummary, protocol.GetActivity)


class ResignationError(LeadershipLostError):
    """This leader cannot do its work, so another controller should lead."""


class Leadership:
    def __init__(
        self,
        settings: ProcessSettings,
        log: CommitLog,
        state: LoadedState,
        ledger: Ledger,
        ledger_monitor: LedgerOutageMonitor,
        probe: QuorumProbe,
        guard: RollbackGuard,
        quorum_driver: QuorumDriver,
        pool: RpcPool,
    ) -> None:
        self._pool = pool
        self._guard = guard
        self._archive = ArchiveSession(guard.archive_client)
        self._archive_monitor = ArchiveMonitor(self._archive)
        self._probe = probe
        self._quorum_driver = quorum_driver
        self._node_name = settings.node.name
        self._ledger = ledger
        self._ledger_monitor = ledger_monitor
        self._log = log
        self._committer = GuardedCommitter(
            log, ledger.read_watermark, lambda: events.ClockReading(time.monotonic(), time.time())
        )
        machine = ControlMachine(
            settings.config,
            state,
            log.position.commit_number,
            time.monotonic(),
            time.time(),
            quorum=quorum_driver.get_progress().quorum,
        )
        reservation = guard.reservation
        if reservation and reservation.skips_versions and reservation.stored_version == machine.versions.header.version:
            machine.versions.forget_history(reservation.stored_version)  # The guard has moved it to the ledger.
            machine.versions.start_version(reservation.first_version, set())
        machine.erasures.adopt_archived_times(guard.archived_statuses)
        self.leader = Leader(machine, create_identity(settings).key_fingerprint)
        self._encoder = ReplyEncoder(machine, lambda: quorum_driver.incarnation)
        self._monitor = ActivityMonitor(machine)
        self._commit_durations: deque[float] = deque([0.0], maxlen=201)
        # By node name, when each standby last said that it hears from this leader.
        self._watch_times: dict[str, float] = {}
        self._reachability = Reachability()
        self._status_reads, self._promoted_rows = SharedReads(), PromotedRows(machine)
        self._next_status_time = self._summary_expiry_time = -math.inf
        self._summary: StatusSummary | None = None
        self._ticks = TickScheduler(self.leader, self._send_tick)
        self._tasks: set[asyncio.Task[None]] = set()
        # Done once the term is over. Its exception is the reason.
        self._term_end: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run_term(self) -> None:
        """Lead until LeadershipLostError."""
        self._ticks.start_ticks()
        for coroutine in (self._compact_metadata(), self._sample_activity()):
            self._start_task(coroutine)
        self._start_task(self._guard.watch_ledger(self._log, lambda: self.leader.machine.header.ledger_head))
        self._start_task(self._quorum_driver.run_steps(self.leader.machine, self._adopt_quorum))
        self._start_task(self._archive_monitor.run_checks(partial(self._run_query, lambda: None, is_linearizable=True)))
        self._start_task(watch_models(self.leader.machine, self._pool))
        self._start_task(self._resign_when_unreachable())
        self._start_task(self._resign_without_archive())
        self._start_task(self._ledger_monitor.run_probes(self.leader.get_ledger_wait_seconds))
        try:
            await self._term_end
        finally:
            self._ticks.stop_ticks()
            for task in self._tasks:
                task.cancel()
            for reply in self.leader.end_term():
                self._send_reply(reply)
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def step_down(self, error: ExpungeError) -> None:
        self._end_term(error)

    def handle_request(self, request: protocol.Request[Any]) -> Awaitable[Any]:
        if self._term_end.done():
            raise NotLeaderError("this controller has stopped leading")
        if isinstance(request, _DRIVER_REQUEST_TYPES):
            return self._handle_driver_request(request)
        if isinstance(request, protocol.RemoveNode):
            return self._quorum_driver.handle_removal(request, self.leader.machine, self._submit_request)
        if isinstance(request, protocol.PollGrantor):
            self._reachability.record_grantor_call(request.node_name)
        return self._submit_request(request)

    def _submit_request(self, request: protocol.Request[Any]) -> Awaitable[Any]:
        if self._term_end.done():
            raise NotLeaderError("this controller has stopped leading")
        reply = self._term_end.get_loop().create_future()
        self._handle_event(events.RequestReceived(request, reply))
        return reply

    def _handle_driver_request(self, request: protocol.Request[Any]) -> Awaitable[Any]:
        if isinstance(request, protocol.ChangeQuorum):
            return self._quorum_driver.handle_request(request, self.leader.machine)
        if isinstance(request, protocol.GetClusterStatus):
            return self._status_reads.join_read(request, partial(self._encode_status, request))
        if isinstance(request, GetStatusSummary):
            if (summary := self._summary) and time.monotonic() < self._summary_expiry_time:
                return self._run_query(lambda: summary, is_linearizable=True)
            return self._status_reads.join_read(request, self._summarize_status)
        if isinstance(request, protocol.GetActivity):
            self.leader.machine.membership.record_gateway_call(request.node_name, self.leader.machine.now)
        return self._run_query(lambda: self._monitor.activity, is_linearizable=False)

    def answer_standby(self, request: protocol.WatchLeader) -> int | None:
        if self._term_end.done() or request.leader_id != self._log.position.leader_id:
            raise NotLeaderError("this controller does not lead in that term")
        if self._log.position.commit_number == self.leader.machine.leader_term:
            # After an answer, the standby would take over without the start-up checks and their skip of versions.
            raise NotLeaderError("this controller has not committed in its term yet")
        now = time.monotonic()
        if request.has_received_heartbeat:
            self._watch_times[request.node_name] = now
        self._reachability.record_standby_call(request.node_name, request.is_connection_refused)
        return None if self.leader.get_commit_seconds(now) > WATCH_TIMEOUT_SECONDS else self._log.position.commit_number

    def _are_standbys_watching(self) -> bool:
        nodes, min_time = (
            self._quorum_driver.get_progress().quorum.list_nodes(),
            time.monotonic() - WATCH_TIMEOUT_SECONDS,
        )
        return all(
            self._watch_times.get(node.name, -math.inf) > min_time for node in nodes if node.name != self._node_name
        )

    async def _adopt_quorum(self, quorum: Quorum) -> None:
        await self._run_query(partial(self.leader.machine.grantors.adopt_quorum, quorum), is_linearizable=False)

    async def _run_query(self, function: Callable[[], Result], is_linearizable: bool) -> Result:
        if self._term_end.done():
            raise NotLeaderError("this controller has stopped leading")
        reply: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._handle_event(events.QueryReceived(function, reply, is_linearizable))
        return await reply

    def _handle_event(self, event: events.Event) -> None:
        if self._term_end.done():
            return
        for command in self.leader.handle_event(event, self._committer.observe_clock()):
            if isinstance(command, events.SendReply):
                self._send_reply(command)
                continue
            self._ticks.record_activity()
            match command:
                case events.Commit():
                    self._start_task(self._commit_changes(command))
                case events.StepDown():
                    self._end_term(ResignationError(command.reason))
                case _ if isinstance(command, events.ArchiveCommand):
                    self._start_task(self._call_archive(command))
                case _:
                    self._start_task(self._call_ledger(command))
        self._ticks.schedule_ticks()

    async def _commit_changes(self, command: events.Commit) -> None:
        start_time = time.monotonic()
        await self._committer.commit_changes(command.changes)
        self._commit_durations.append(time.monotonic() - start_time)
        self._handle_event(events.Committed(self._log.position.commit_number))
        self._quorum_driver.require_generation(self.leader.machine.seat_disks.get_required_generation())

    async def _call_ledger(self, command: events.LedgerCommand) -> None:
        event = await execute_ledger_command(self._ledger, command)
        if isinstance(event, events.LedgerCommandFailed):
            event = replace(event, is_outage_shared=self._ledger_monitor.is_outage_shared())
        self._handle_event(event)

    async def _call_archive(self, command: events.ArchiveCommand) -> None:
        self._handle_event(await self._archive.execute_command(command))

    def _send_tick(self, starts_iteration: bool) -> None:
        try:
            needs_heartbeats, monitor = starts_iteration and not self._are_standbys_watching(), self._archive_monitor
            is_shared, is_verified = monitor.is_archive_shared(), monitor.is_archive_verified
            self._handle_event(events.Tick(needs_heartbeats, is_shared, is_verified, starts_iteration))
        except Exception as error:
            self._end_term(error)

    async def _resign_when_unreachable(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if self.leader.get_commit_seconds(time.monotonic()) > MAX_COMMIT_SECONDS:
                continue  # No poll is answered, so none follows. The standbys see no heartbeat either.
            names = [node.name for node in self._quorum_driver.get_progress().quorum.members]
            has_successor = any(self._probe.has_controller(name) for name in names if name != self._node_name)
            if has_successor and not self._reachability.check_majority(names):
                raise ResignationError("no majority of the grantors calls this leader, or can connect to it")

    async def _resign_without_archive(self) -> None:
        progress = self.leader.machine.archive
        await wait_for_local_archive_failure(self._guard.archive_client, progress)
        raise ResignationError(f"another member can write to the ledger archive, and this one cannot: {progress.error}")

    async def _sample_activity(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            self._monitor.take_sample(self.leader.admission.admitted_count)

    async def _compact_metadata(self) -> None:
        while True:
            await asyncio.sleep(COMPACTION_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._log.store.compact()

    async def _encode_status(self, request: protocol.GetClusterStatus, close_read: Callable[[], None]) -> bytes:
        return msgspec.json.encode(await self._read_status(request, close_read))

    async def _summarize_status(self, close_read: Callable[[], None]) -> StatusSummary:
        status = await self._read_status(protocol.GetClusterStatus(), close_read)
        self._summary = create_summary(status)
        self._summary_expiry_time = time.monotonic() + compute_max_age_seconds(status.total_shards)
        return self._summary

    async def _read_status(self, request: protocol.GetClusterStatus, close_read: Callable[[], None]) -> ClusterStatus:
        """In a wave, a status visits every shard. One for each request would delay the jobs, or the heartbeats."""

        def read_status() -> ClusterStatus:
            close_read()
            start_seconds = time.thread_time()
            status = self._create_status(request)
            delay_seconds = (time.thread_time() - start_seconds) / STATUS_TIME_SHARE
            self._next_status_time = time.monotonic() + min(delay_seconds, MAX_STATUS_DELAY_SECONDS)
            return status

        await asyncio.sleep(max(0, self._next_status_time - time.monotonic()))
        status = await self._run_query(read_status, is_linearizable=True)
        if not self.leader.machine.is_version_served(status.version):
            status = replace(status, is_version_served=False, is_settled=False)
        return status

    def _create_status(self, request: protocol.GetClusterStatus) -> ClusterStatus:
        median_commit_seconds = statistics.median(self._commit_durations)
        unreachable_services = self._probe.list_unreachable_services()
        quorum = create_quorum_status(self._quorum_driver.get_progress())
        ledger_wait_seconds = self.leader.get_ledger_wait_seconds(time.monotonic())
        return create_status(
            self.leader.machine,
            self._node_name,
            median_commit_seconds,
            unreachable_services,
            quorum,
            request.ensemble_name,
            [*list_ledger_problems(ledger_wait_seconds), *self._archive_monitor.list_problems()],
            self._promoted_rows,
        )

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` until the term ends. Its failure ends the term."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self._end_term(error)

    def _end_term(self, error: BaseException) -> None:
        if not self._term_end.done():
            self._term_end.set_exception(error)

    def _send_reply(self, reply: events.SendReply) -> None:
        future: asyncio.Future[Any] = reply.caller
        if future.done():
            return  # The RPC server has closed, and cancelled it.
        if isinstance(reply.result, ExpungeError):
            future.set_exception(reply.result)
        else:
            future.set_result(self._encoder.prepare_reply(reply.result))
