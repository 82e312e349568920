"""One term of one leader: the order of ledger appends, commits, watermarks and replies. It performs no I/O.

The controller process, the simulation and the planner all drive this class through `events.py`. It works in iterations:
apply the waiting requests to the machine, commit the changes in one transaction, then release the replies.

Ordering requirements:
1. An entry is durable in the ledger before the commit that admits it (I4; `admission.py`).
2. A reply is sent only after the commit of the iteration that computed it, and a poll is answered only from committed
   state. A caller therefore never sees a state that a new leader would lack (P1).
3. One commit is in progress at a time, and no request is applied meanwhile. A batch of known trainers' polls is only a
   heartbeat, so it joins that commit's requests.
4. A commit watermark is written only after its commit has landed, and the machine learns of it only after the ledger
   has confirmed it. Acknowledgments, sweeps and the replies to ingests and changes of ensembles wait for that, so a
   rollback of the metadata store cannot undo them unnoticed (I4).
5. The polls of predictors and grantors change nothing durable, and are answered from the last commit's state even while
   the next commit is in progress. A linearizable poll is the exception: it is a request like any other.
6. The ledger archive receives only committed state. Acknowledgments and purges wait for it, so a rollback of every disk
   cannot undo them unnoticed either (`archive_writer.py`). Fences and retraining do not wait. The replies to
   ingests and changes of ensembles wait unless the archive fails or lags, so that their loss is reported.
"""

import math
from collections import deque
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from expunge import protocol
from expunge.control import events
from expunge.control.events import Caller, ClockReading, Command, Event, LedgerCommand, SendReply
from expunge.control.leader.admission import ErasureAdmission
from expunge.control.leader.archive_writer import ArchiveWriter
from expunge.control.leader.feed_pages import read_feed_page
from expunge.control.leader.held_polls import HeldPoll, HeldPolls
from expunge.control.leader.history import HistoryOffloader
from expunge.control.leader.poll_batches import PollBatch, PollPredictors
from expunge.control.leader.polls import (
    POLL_TYPES,
    TopicTracker,
    add_heartbeats,
    answer_poll,
    apply_poll,
    list_topics,
    record_trainer_heartbeats,
    release_batch,
)
from expunge.control.leader.report_batches import ReportJobs, apply_reports
from expunge.control.machine import CommitWatermark, ControlMachine
from expunge.errors import (
    CatalogChangedError,
    ConflictError,
    ExpungeError,
    InvariantError,
    NotLeaderError,
    OverloadedError,
    UnavailableError,
)

# Unless every standby hears from it directly, the leader commits at least this often, to show that it is alive.
HEARTBEAT_SECONDS = 0.25
# A leader whose commit takes longer may have been deposed, so its callers should look for another.
MAX_COMMIT_SECONDS = 2
POLL_SECONDS = 0.5
MAX_UNANSWERED_REQUESTS = 20_000
# A new member changes the placement, which takes 20 ms at 4,096 shards. Further ones wait for the next iterations, so
# that the start of 200 nodes costs no election.
MAX_JOINS_PER_ITERATION = 4
# A reply that shows a version waits this long at most until a predictor serves that version.
MAX_ACTIVATION_WAIT_SECONDS = 1
# A leader whose ledger command has failed for this long steps down, unless no standby reaches the ledger either.
LEDGER_TIMEOUT_SECONDS = 5
RETRY_DELAY_SECONDS = 0.05
# A leader without an event for this long was stalled. It reads the requests of that time within as long again.
STALL_SECONDS = 1
CATALOG_REQUEST_TYPES = (
    protocol.CreateEnsemble,
    protocol.PromoteEnsemble,
    protocol.DeleteEnsemble,
    protocol.UnpinEnsemble,
    protocol.SetThresholds,
    protocol.FinalizeUpgrade,
)
_VERSION_POLL_TYPES = (PollPredictors, protocol.PollVersion)
# The type of the event that confirms each type of ledger command.
_CONFIRMATION_TYPES: dict[type[Command], type[Event]] = {
    events.AppendEntry: events.EntryAppended,
    events.WriteWatermark: events.WatermarkWritten,
    events.ReadFinishedErasures: events.FinishedErasuresRead,
    events.StoreFinishedErasures: events.FinishedErasuresStored,
    events.StoreVersionHistory: events.VersionHistoryStored,
}


@dataclass(slots=True)
class _PendingRequest:
    caller: Caller
    apply: Callable[[], Any]
    # If true, the iteration commits even without changes, which proves that the reply comes from the current leader.
    is_linearizable: bool = False
    # A long poll is held after the commit until it has something to report, or expires.
    poll: HeldPoll | None = None
    serving_poll: "_ServingPoll | None" = None
    # The reply is held until the committed version is served, so that the caller's next prediction reflects it.
    awaits_activation: bool = False
    # The reply is held until the ledger knows the commit, and the archive its change number.
    awaits_watermark: bool = False
    result: Any = None


class _ServingPoll(NamedTuple):
    request: protocol.PollGrantor
    caller: Caller
    arrival_time: float


class _UnconfirmedRequest(NamedTuple):
    commit_number: int
    change_number: int
    request: _PendingRequest


class _HeldReply(NamedTuple):
    reply: SendReply
    version: int
    expiry_time: float


@dataclass(frozen=True, slots=True)
class _Retry:
    due_time: float
    command: LedgerCommand


def _create_held_poll(request: protocol.Request[Any], caller: Caller, now: float) -> HeldPoll:
    hold_seconds = request.hold_seconds if isinstance(request, PollBatch) else POLL_SECONDS
    return HeldPoll(request, caller, now + hold_seconds, list_topics(request))


class Leader:
    def __init__(self, machine: ControlMachine, key_fingerprint: bytes) -> None:
        self.machine = machine
        self._commands: list[Command] = []
        self.admission = ErasureAdmission(machine, key_fingerprint, self._commands)
        self._history = HistoryOffloader(machine, self._commands)
        self._archive = ArchiveWriter(machine, self._commands)
        # A request is in these before its iteration, during the commit, and afterwards if it is a poll.
        self._queued_requests: list[_PendingRequest] = []
        self._applied_requests: list[_PendingRequest] = []
        self._held_polls = HeldPolls()
        # The polls of the predictors, and those of the grantors.
        self._version_polls = HeldPolls()
        self._serving_polls: list[_ServingPoll] = []
        self._topics = TopicTracker(machine)
        self._held_replies: deque[_HeldReply] = deque()
        self._unconfirmed_requests: deque[_UnconfirmedRequest] = deque()
        # Whether a serving poll has arrived since the last Tick, and since the start of the last iteration.
        self.has_unanswered_poll = self._has_new_report = False
        # Whether an acknowledgment may wait for an event that has arrived since the start of the last iteration.
        self.has_urgent_input = False
        self._has_committed = False
        self._committed_change_number = 0
        self._commit_number = machine.leader_term
        # The clocks before the commit in progress was sent, or None between commits.
        self._commit_start: ClockReading | None = None
        # When the last commit that has landed was sent.
        self._last_commit_time = machine.now
        # When the ledger commands in progress time out, by the type of their confirmation.
        self._ledger_deadlines: dict[type[Event], float] = {}
        self._has_new_watermark = False
        self._retries: deque[_Retry] = deque()
        self._start_time = self._last_event_time = machine.now
        self._stall_start_time = self._stall_end_time = -math.inf

    @property
    def needs_iteration(self) -> bool:
        """Whether a Tick would find work now, so that the driver should not wait for the periodic one."""
        if self._commit_start is not None:
            return self.has_unanswered_poll
        has_input = bool(self._queued_requests) or self._has_new_watermark or self._has_new_report
        has_input |= self._archive.needs_iteration
        return has_input or self.admission.needs_iteration or self._history.needs_iteration

    @property
    def is_committing(self) -> bool:
        return self._commit_start is not None

    def get_commit_seconds(self, now: float) -> float:
        """Return the age of the commit in progress, or 0."""
        return 0 if self._commit_start is None else now - self._commit_start.monotonic_time

    def get_ledger_wait_seconds(self, now: float) -> float:
        """Return the age of the oldest unconfirmed ledger command, or 0."""
        return max(0, now + LEDGER_TIMEOUT_SECONDS - min(self._ledger_deadlines.values(), default=math.inf))

    def handle_event(self, event: Event, clock: ClockReading) -> list[Command]:
        if clock.monotonic_time > self._last_event_time + STALL_SECONDS:
            self._stall_start_time, self._stall_end_time = self._last_event_time, clock.monotonic_time
            self.machine.activation.expect_predictors(clock.monotonic_time)
        self._last_event_time = clock.monotonic_time
        if type(event) is events.RequestReceived:
            self._handle_request(event.request, event.caller, clock)
        else:
            self._handle_other_event(event, clock)
        if not self._commands:
            return []
        commands = self._commands.copy()
        self._commands.clear()
        for command in commands:
            if confirmation_type := _CONFIRMATION_TYPES.get(type(command)):
                self._ledger_deadlines.setdefault(confirmation_type, clock.monotonic_time + LEDGER_TIMEOUT_SECONDS)
        return commands

    def _handle_other_event(self, event: Event, clock: ClockReading) -> None:
        self._ledger_deadlines.pop(type(event), None)
        if isinstance(event, events.WatermarkWritten | events.ArchiveUpdated):
            self._check_acknowledgments()
        match event:
            case events.Tick():
                self._handle_tick(event, clock)
            case events.Committed():
                self._handle_commit(event.commit_number, clock)
            case events.WatermarkWritten():
                self._handle_watermark(event.commit_number)
            case events.QueryReceived():
                query = _PendingRequest(event.caller, event.read_state, event.is_linearizable)
                query.awaits_activation = event.is_linearizable
                self._queue_request(query)
            case events.FinishedErasuresRead():
                self.admission.handle_lookup(event)
            case events.EntryAppended():
                self.admission.handle_append(event.head)
                # The fences of steady erasures wait for the next version in any case.
                self.has_urgent_input |= not self.machine.dispatcher.conditions.are_erasures_steady
            case events.FinishedErasuresStored() | events.VersionHistoryStored():
                self._history.handle_confirmation(event)
            case events.LedgerCommandFailed():
                self._handle_ledger_failure(event, clock.monotonic_time)
            case events.ArchiveUpdated():
                self._archive.handle_update(event)
            case events.ArchiveCommandFailed():
                self._archive.handle_failure(event, clock.monotonic_time)

    def end_term(self) -> list[SendReply]:
        """Return a refusal for each unanswered request. The driver sends no more events."""
        requests = self._queued_requests + self._applied_requests
        requests += (item.request for item in self._unconfirmed_requests)
        callers = [request.caller for request in requests] + self.admission.list_callers()
        callers += self._held_polls.list_callers() + self._version_polls.list_callers()
        callers += [poll.caller for poll in self._serving_polls] + [held.reply.caller for held in self._held_replies]
        return [SendReply(caller, NotLeaderError("this controller has stopped leading")) for caller in callers]

    # Requests

    def _handle_request(self, request: protocol.Request[Any], caller: Caller, clock: ClockReading) -> None:
        now = clock.monotonic_time
        if isinstance(request, _VERSION_POLL_TYPES):
            for poll in request.polls if isinstance(request, PollPredictors) else (request,):
                self.machine.predictors.record_poll(poll, now)
            self.has_unanswered_poll = self._has_new_report = True
            self._hold_poll(self._version_polls, _create_held_poll(request, caller, now), now)
        elif isinstance(request, ReportJobs):
            self._queue_request(_PendingRequest(caller, partial(apply_reports, self.machine, request)))
        elif isinstance(request, POLL_TYPES):
            apply_request = partial(apply_poll, self.machine, request)
            pending = _PendingRequest(caller, apply_request, poll=_create_held_poll(request, caller, now))
            can_join = self.is_committing and len(self._applied_requests) < MAX_UNANSWERED_REQUESTS
            if can_join and record_trainer_heartbeats(self.machine, request, now):
                self._applied_requests.append(pending)
            else:
                self._queue_request(pending)
        elif isinstance(request, protocol.PollGrantor):
            self._handle_serving_poll(_ServingPoll(request, caller, now))
        elif isinstance(request, protocol.SubmitErasures | protocol.OpenIngest) and self._is_full():
            # Clients must slow new work down. Other requests get UnavailableError, which LeaderClient retries.
            self._refuse_request(caller, OverloadedError)
        elif isinstance(request, protocol.SubmitErasures):
            try:
                self.admission.submit_erasures(request, caller, now, self._estimate_arrival_time(request, clock))
            except (OverloadedError, CatalogChangedError) as error:
                self._commands.append(SendReply(caller, error))
            self.has_urgent_input |= self.admission.needs_iteration
        elif isinstance(request, protocol.AnnounceErasure):
            self.admission.record_announcement(request.announcement_id, now)
            self._commands.append(SendReply(caller, None))
        elif isinstance(request, protocol.ReadFeed):
            self._queue_request(
                _PendingRequest(caller, partial(read_feed_page, self.machine, self._start_time, request))
            )
        elif read_state := self._create_query(request):
            self._queue_request(_PendingRequest(caller, read_state, is_linearizable=True))
        else:
            changes_catalog = isinstance(request, CATALOG_REQUEST_TYPES)
            apply_request = partial(self.machine.handle_request, request)
            pending = _PendingRequest(caller, apply_request, awaits_activation=changes_catalog)
            pending.awaits_watermark = changes_catalog or isinstance(request, protocol.CommitBatch)
            self._queue_request(pending)

    def _handle_serving_poll(self, poll: _ServingPoll) -> None:
        self.machine.record_serving_poll(poll.request, poll.arrival_time)
        self.has_unanswered_poll = self._has_new_report = True
        self._check_acknowledgments()
        if poll.request.is_linearizable:
            apply_request = partial(self.machine.handle_request, poll.request)
            self._queue_request(_PendingRequest(poll.caller, apply_request, is_linearizable=True, serving_poll=poll))
        else:
            self._serving_polls.append(poll)

    def _check_acknowledgments(self) -> None:
        if self.machine.erasures.unacknowledged and not self.has_urgent_input:
            enforced_version = self.machine.grantors.get_enforced_version()
            self.has_urgent_input = self.machine.erasures.has_enforced_erasures(enforced_version)

    def _estimate_arrival_time(self, request: protocol.SubmitErasures, clock: ClockReading) -> float:
        """P6 counts the time in the socket. The gateway's clock may be offset, so it is trusted only within a stall."""
        if request.sent_at is None or clock.monotonic_time > self._stall_end_time + STALL_SECONDS:
            return clock.unix_time
        stalled_at = clock.unix_time - (clock.monotonic_time - self._stall_start_time)
        return min(max(request.sent_at, stalled_at), clock.unix_time)

    def _create_query(self, request: protocol.Request[Any]) -> Callable[[], object] | None:
        """Return the function that answers `request` if that only reads the state, or else None."""
        machine = self.machine
        match request:
            case protocol.GetErasures():
                return partial(machine.erasures.list_statuses, request.ids)
            case protocol.GetErasureDetails():
                return partial(machine.erasures.get_details, request.id)
            case protocol.GetLedgerHead():
                return lambda: machine.header.ledger_head
            case protocol.GetCatalog():
                return lambda: machine.shards.catalog
            case protocol.GetVersionHistory():
                return machine.versions.get_history
        return None

    def _is_full(self) -> bool:
        return len(self._queued_requests) + len(self._held_polls) >= MAX_UNANSWERED_REQUESTS

    def _queue_request(self, request: _PendingRequest) -> None:
        if self._is_full():
            self._refuse_request(request.caller, UnavailableError)
        else:
            self._queued_requests.append(request)

    def _refuse_request(self, caller: Caller, error_type: type[ExpungeError]) -> None:
        error = error_type(f"the leader has {MAX_UNANSWERED_REQUESTS} unanswered requests")
        self._commands.append(SendReply(caller, error))

    # Iterations

    def _handle_tick(self, tick: events.Tick, clock: ClockReading) -> None:
        self.machine.archive.is_shared = tick.is_archive_shared
        self.machine.archive.is_verified = tick.is_archive_verified
        while self._retries and self._retries[0].due_time <= clock.monotonic_time:
            self._commands.append(self._retries.popleft().command)
        if self.has_unanswered_poll or self._commit_start is not None:
            self._answer_serving_polls(clock.monotonic_time)
        if self._commit_start is None and tick.starts_iteration:
            is_heartbeat_due = clock.monotonic_time >= self._last_commit_time + HEARTBEAT_SECONDS
            self._start_iteration(clock, must_commit=is_heartbeat_due and tick.needs_heartbeats)

    def _start_iteration(self, clock: ClockReading, must_commit: bool) -> None:
        self.machine.start_iteration(clock.monotonic_time, clock.unix_time)
        self._has_new_watermark = self._has_new_report = self._archive.needs_iteration = self.has_urgent_input = False
        self._take_queued_requests()
        for request in self._applied_requests:
            must_commit |= request.is_linearizable
            try:
                request.result = request.apply()
            except InvariantError:
                raise
            except ExpungeError as error:
                request.result = error
        must_commit |= self.admission.admit_group()
        self.admission.announce_fences()
        self._history.forget_stored_history()
        changes = self.machine.finish_iteration()
        if changes or must_commit:
            self._commit_start = clock
            self._commands.append(events.Commit(changes))
        else:
            self._finish_iteration(clock.monotonic_time)

    def _take_queued_requests(self) -> None:
        requests, self._queued_requests, join_count = self._queued_requests, [], 0
        for request in requests:
            poll = request.poll.request if request.poll else None
            is_join = isinstance(poll, protocol.PollSweep) and poll.node.name not in self.machine.membership.members
            join_count += is_join
            is_delayed = is_join and join_count > MAX_JOINS_PER_ITERATION
            (self._queued_requests if is_delayed else self._applied_requests).append(request)

    def _handle_commit(self, commit_number: int, clock: ClockReading) -> None:
        if self._commit_start is None:
            raise InvariantError(f"no commit is in progress: {commit_number=}")
        self._last_commit_time = self._commit_start.monotonic_time
        self._commit_number, self._commit_start = commit_number, None
        self._finish_iteration(clock.monotonic_time)

    def _finish_iteration(self, now: float) -> None:
        """Act on the machine's state, which now equals the committed one."""
        self.machine.handle_commit(self._commit_number, now)
        self._committed_change_number = self.machine.header.change_number
        if any(request.awaits_watermark for request in self._applied_requests):
            self.machine.required_watermark = CommitWatermark(self._commit_number, self.machine.header.ledger_head)
        self._write_watermark()
        self._archive.start_writes(now)
        self._release_replies(now)
        self.admission.handle_commit(self._commit_number)
        self._history.start_write(now)
        self._has_committed = True
        self._answer_serving_polls(now)

    def _release_replies(self, now: float) -> None:
        unconfirmed = self._unconfirmed_requests
        numbers = self._commit_number, self._committed_change_number
        unconfirmed += (_UnconfirmedRequest(*numbers, item) for item in self._applied_requests if item.awaits_watermark)
        requests = [request for request in self._applied_requests if not request.awaits_watermark]
        while (
            unconfirmed
            and unconfirmed[0].commit_number <= self.machine.commit_watermark
            and not self.machine.archive.delays_change(unconfirmed[0].change_number, now)
        ):
            requests.append(unconfirmed.popleft().request)
        for request in requests:
            if request.serving_poll is not None:
                self._serving_polls.append(request.serving_poll)
            elif request.awaits_activation:
                reply, version = SendReply(request.caller, request.result), self.machine.versions.header.version
                self._held_replies.append(_HeldReply(reply, version, now + MAX_ACTIVATION_WAIT_SECONDS))
            elif request.poll is None or isinstance(request.result, ExpungeError):
                self._commands.append(SendReply(request.caller, request.result))
            else:
                self._hold_poll(self._held_polls, request.poll, now)
        self._applied_requests = []
        self._answer_polls(self._held_polls, self._topics.take_iteration_topics(), now)

    def _hold_poll(self, polls: HeldPolls, poll: HeldPoll, now: float) -> None:
        if superseded := polls.add_poll(poll):
            result: object = release_batch(self.machine, superseded.request, now)
            if self.get_commit_seconds(now) > MAX_COMMIT_SECONDS:  # A reply would keep the agent from looking further.
                result = NotLeaderError("this controller cannot commit to the metadata store")
            self._commands.append(SendReply(superseded.caller, result))

    def _answer_polls(self, polls: HeldPolls, changed_topics: Iterable[Hashable], now: float) -> None:
        """Answer those of `polls` that have expired or have something to report."""
        for poll in polls.take_due_polls(changed_topics, now):
            is_expired = now >= poll.expiry_time
            try:
                result = answer_poll(self.machine, poll.request, is_expired, now)
                if result and not is_expired and now >= poll.expiry_time - POLL_SECONDS / 2:
                    result = add_heartbeats(self.machine, poll.request, result, now)
            except UnavailableError as error:
                result = error
            if result is not None or is_expired:
                polls.remove_poll(poll)
                self._commands.append(SendReply(poll.caller, result))

    # Predictors and grantors

    def _answer_serving_polls(self, now: float) -> None:
        self.has_unanswered_poll = False
        # Before its first commit, the machine does not know which of its state is committed.
        if not self._has_committed or self.get_commit_seconds(now) > MAX_COMMIT_SECONDS:
            return
        machine, held_replies = self.machine, self._held_replies
        machine.advance_serving(now)
        polls, self._serving_polls = self._serving_polls, []
        for poll in polls:
            is_expired = now >= poll.arrival_time + POLL_SECONDS
            if not machine.seat_disks.may_get_updates(poll.request):
                if is_expired:
                    error = ConflictError(f"the seat of {poll.request.node_name} does not belong to this disk yet")
                    self._commands.append(SendReply(poll.caller, error))
                else:
                    self._serving_polls.append(poll)
                continue
            # A term's first write to the archive includes its claim.
            update = machine.grantors.answer_poll(
                poll.request,
                poll.arrival_time,
                is_expired,
                machine.archive.version > 0,
                machine.shards.catalog.cluster_version,
            )
            if update is None:
                self._serving_polls.append(poll)
            else:
                self._commands.append(SendReply(poll.caller, update))
        self._answer_polls(self._version_polls, self._topics.take_serving_topics(), now)
        self.admission.answer_admitted_groups()
        while held_replies and (
            held_replies[0].version <= machine.activation.served_version or now >= held_replies[0].expiry_time
        ):
            self._commands.append(held_replies.popleft().reply)

    # The ledger

    def _write_watermark(self) -> None:
        """One write is in progress at a time. The next covers all the commits that have landed meanwhile."""
        commit_number, ledger_head = self.machine.required_watermark
        if events.WatermarkWritten not in self._ledger_deadlines and commit_number > self.machine.commit_watermark:
            self._commands.append(events.WriteWatermark(commit_number, ledger_head, self._committed_change_number))

    def _handle_watermark(self, commit_number: int) -> None:
        self.machine.handle_watermark(commit_number)
        self._has_new_watermark = True
        self._write_watermark()

    def _handle_ledger_failure(self, event: events.LedgerCommandFailed, now: float) -> None:
        """Repeat the command unchanged, so that one leader never leaves two entries with one sequence."""
        is_overdue = now > self._ledger_deadlines.get(_CONFIRMATION_TYPES[type(event.command)], math.inf)
        if is_overdue and not event.is_outage_shared:
            self._commands.append(events.StepDown(f"the ledger is unavailable: {event.message}"))
        else:
            self._retries.append(_Retry(now + RETRY_DELAY_SECONDS, event.command))
