"""A controller: the real Leader and CommitLog, with a driver that only executes their commands."""

import math
from functools import partial

from expunge.control import events
from expunge.control.leader.term import HEARTBEAT_SECONDS, POLL_SECONDS, Leader
from expunge.control.machine import ControlMachine
from expunge.control.quorum.changes import advance_change, is_change_applied
from expunge.errors import NotLeaderError, UnavailableError
from expunge.services.controller.guarded_commits import GuardedCommitter
from expunge.services.controller.ledger_commands import execute_ledger_command
from expunge.storage.metadata.commit_log import CommitLog, LeadershipLostError, read_position
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.kernel import Future, Process
from tests.simulation.ledger import CheckedLedger
from tests.simulation.storage import CALL_TIMEOUT_SECONDS, MetadataClient

TAKEOVER_SECONDS = 2
STANDBY_POLL_SECONDS = 0.5
WATCH_TIMEOUT_SECONDS = 0.9
# The archive is slower than the ledger, so an acknowledgment often has to wait for it.
MAX_ARCHIVE_DELAY_SECONDS = 0.1
NOT_LEADER = NotLeaderError("this controller does not lead")


class Controller(Process):
    def __init__(self, cluster, name):
        super().__init__(cluster.world, name)
        self.cluster = cluster
        self.term = None
        self.log = None
        self.loop = SimulatedLoop(self)
        self.ledger = CheckedLedger(cluster, self.loop)
        # A fault can make a standby depose a leader at any time.
        self.is_takeover_forced = False
        self.start_task(self._run_elections)

    def handle_request(self, request, send_reply):
        if self.term is None:
            send_reply(NOT_LEADER)
        else:
            self.term.handle_request(request, send_reply)

    def handle_watch(self, request, send_reply):
        if (term := self.term) is None or request[0] != self.log.position.leader_id:
            return send_reply(NOT_LEADER)
        if request[1]:
            term.watch_time = self.world.time
        return send_reply(self.log.position if term.get_commit_seconds() < WATCH_TIMEOUT_SECONDS else NOT_LEADER)

    async def _run_elections(self):
        while True:
            store = MetadataClient(self)
            try:
                log = CommitLog(store, await read_position(store))
                await self._wait_for_leader_timeout(log)
                self.log = log
                commit_watermark, _ = await self.loop.run_coroutine(self.ledger.read_watermark())
                if (await read_position(store)).commit_number >= commit_watermark:
                    store.changes = None
                    await log.take_over(self.create_id().encode())
                    self.cluster.checker.check_recovered_state(log.position.commit_number, log.state)
                    self.term = Term(self, log)
                    await self.term.end
            except (LeadershipLostError, UnavailableError):
                pass
            await self.sleep(STANDBY_POLL_SECONDS)

    async def _wait_for_leader_timeout(self, log):
        """Follow the log as services/controller/standby.py does, up to the position from which to take over."""
        position, unchanged_poll_count, has_received_heartbeat = log.position, 0, False
        while position.leader_id and unchanged_poll_count < TAKEOVER_SECONDS / STANDBY_POLL_SECONDS:
            await self.sleep(STANDBY_POLL_SECONDS)
            leader = self.world.processes[position.leader_id.decode().partition("/")[0]]
            reply = await self.call(leader.handle_watch, (position.leader_id, has_received_heartbeat), 0.2)
            has_received_heartbeat = not isinstance(reply, UnavailableError)
            previous_position, position = position, reply if has_received_heartbeat else await read_position(log.store)
            log.position = position
            unchanged_poll_count = (
                unchanged_poll_count + 1 if position == previous_position and not has_received_heartbeat else 0
            )
            if self.is_takeover_forced:
                self.is_takeover_forced = False
                break
            if position != previous_position and self.random.random() < 0.3:
                await log.read_state()


class Term:
    """The counterpart of services/controller/leadership.py. A caller is the function that sends its reply."""

    def __init__(self, process, log):
        self._process = process
        self._log = log
        self._committer = GuardedCommitter(
            log,
            lambda: process.loop.run_coroutine(process.ledger.read_watermark()),
            lambda: events.ClockReading(process.read_clock(), process.read_unix_time()),
        )
        self._max_tick_delay_seconds = process.random.choice([0.02, 0.06, 0.1])
        self._tick_timer = None
        machine = ControlMachine(
            process.cluster.config,
            log.state,
            log.position.commit_number,
            process.read_clock(),
            process.read_unix_time(),
            quorum=process.cluster.quorum,
        )
        self.leader = Leader(machine, key_fingerprint=b"")
        self.start_time = process.world.time
        # When the standby last said that it hears from this leader.
        self.watch_time = -math.inf
        self._announced_quorum = process.cluster.quorum
        self.end = Future()
        # Whether the machine may have changed since the checker last saw it.
        self.is_unchecked = True
        process.start_task(self._send_ticks)

    def handle_request(self, request, send_reply):
        self._handle_event(events.RequestReceived(request, send_reply))

    def get_commit_seconds(self):
        return self.leader.get_commit_seconds(self._process.read_clock())

    def _advance_quorum(self):
        """A step of services/controller/quorum_driver.py, in which only the grantors can delay a change."""
        cluster, grantors = self._process.cluster, self.leader.machine.grantors
        if (quorum := cluster.quorum) is not self._announced_quorum:
            self._announced_quorum = quorum
            self._handle_event(events.QueryReceived(partial(grantors.adopt_quorum, quorum), lambda _: None, False))
        elif quorum.change is None:
            cluster.prepare_quorum_change()
        elif not is_change_applied(quorum) or grantors.has_handed_over(quorum.generation, self._process.read_clock()):
            cluster.quorum = advance_change(quorum)
            cluster.checker.counters["quorum change"] += cluster.quorum.change is None

    def _handle_event(self, event):
        process = self._process
        if process.term is not self:
            return
        self.is_unchecked |= isinstance(event, events.Tick) and self.leader._commit_start is None
        for command in self.leader.handle_event(event, self._committer.observe_clock()):
            match command:
                case events.SendReply():
                    command.caller(command.result)
                case events.Commit():
                    process.world.run_task(self._commit_changes(command))
                case events.StepDown():
                    self._end_term()
                case _ if isinstance(command, events.ArchiveCommand):
                    process.start_task(self._call_archive, command)
                case _:
                    process.start_task(self._call_ledger, command)
        process.cluster.checker.serving.check_activation(self.leader.machine.activation, self.start_time)
        if self._tick_timer is not None and self.leader.needs_iteration:
            delay_seconds = process.random.random() * self._max_tick_delay_seconds
            process.world.schedule_event(delay_seconds, process, self._tick_timer.resolve)
            self._tick_timer = None

    async def _send_ticks(self):
        """The real driver sends a Tick every 20 to 100 ms. One for each heartbeat keeps a seed cheap."""
        while self._process.term is self:
            self._tick_timer = self._process.sleep(HEARTBEAT_SECONDS)
            await self._tick_timer
            self._tick_timer = None
            self._advance_quorum()
            needs_heartbeats = self._process.world.time > self.watch_time + WATCH_TIMEOUT_SECONDS
            self._process.cluster.checker.counters["tick without heartbeats"] += not needs_heartbeats
            self._handle_event(events.Tick(needs_heartbeats))

    async def _commit_changes(self, command):
        self._log.store.changes = command.changes
        try:
            await self._committer.commit_changes(command.changes)
        except LeadershipLostError:
            self._end_term()
        else:
            self._handle_event(events.Committed(self._log.position.commit_number))

    async def _call_ledger(self, command):
        self._handle_event(
            await self._process.loop.run_coroutine(execute_ledger_command(self._process.ledger, command))
        )

    async def _call_archive(self, command):
        await self._process.sleep(self._process.random.random() * MAX_ARCHIVE_DELAY_SECONDS)
        event = await self._process.call(self._process.cluster.archive.execute_command, command, CALL_TIMEOUT_SECONDS)
        has_failed = isinstance(event, UnavailableError)
        self._handle_event(events.ArchiveCommandFailed(command, "timed out") if has_failed else event)

    def _end_term(self):
        if self._process.term is self:
            self._process.term, self._log.store.is_cancelled = None, True
            for reply in self.leader.end_term():
                reply.caller(reply.result)
            self.end.resolve()


class LeaderCaller(Process):
    """A process that calls the leader. After a failure it picks any controller that believes that it leads."""

    def __init__(self, cluster, name):
        super().__init__(cluster.world, name)
        self.cluster = cluster
        self.checker = cluster.checker
        self._leader = None

    async def call_leader(self, request, max_attempt_count=1000):
        """Repeat `request` until it has a reply, or an error other than UnavailableError, and return that."""
        for _ in range(max_attempt_count):
            if self._leader is None and (leaders := self.cluster.list_leaders()):
                self._leader = self.random.choice(leaders)
            if self._leader is not None:
                reply = await self.call(self._leader.handle_request, request, 2 * POLL_SECONDS + 0.1)
                if not isinstance(reply, UnavailableError):
                    return reply
                self._leader = None
            await self.sleep(0.25)
        return NOT_LEADER
