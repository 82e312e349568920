"""Runs the rounds that renew the lease (I5), switch versions (I6), and admit the requests without a token (I7)."""

import asyncio
import functools
import logging
import math
import time
from collections.abc import Callable

from expunge.control.quorum.grantor import LeaseReply
from expunge.control.quorum.lease import Lease, Round
from expunge.services.agent.client import AgentGrantorClient
from expunge.services.clock import RunningClock, read_lease_clock
from expunge.services.grantor.client import MAX_CLUSTER_ROUNDS_PER_SECOND, GrantorCaller
from expunge.services.pauses import MAX_GAP_SECONDS
from expunge.services.predictor.versions import VersionLoader

logger = logging.getLogger(__name__)

MIN_ROUND_INTERVAL_SECONDS = 0.002
# With fewer predictors, the grantors answer each one's own rounds about as soon as an agent would.
MIN_BATCHED_PREDICTOR_COUNT = 64
# A shorter lease could end before its holder has noticed that the agent is paused.
MIN_BATCHED_LEASE_SECONDS = 2
# An unanswered round is followed by another after twice the last round's duration, within these bounds, so that
# busy grantors do not get more rounds. The delay doubles with each one in a row.
MIN_HEDGE_DELAY_SECONDS = 0.01
MAX_HEDGE_DELAY_SECONDS = 0.2
RELEASE_TIMEOUT_SECONDS = 0.5
# A predictor counts as stopped if it lacks one required version, or no majority answers its rounds, for this long.
# Requests without a token then time out.
MAX_LAG_SECONDS = 2
# Requests wait for a renewal during this much running time after the end of a lease. Later ones are refused at once.
RENEWAL_TIMEOUT_SECONDS = 2


class RoundRunner:
    """Runs rounds back to back while any is requested. A slow or failed round is overtaken by a later one.

    A round for a request calls only the last majority that answered, which saves a third or two fifths of the calls.
    Every other round calls all grantors.
    """

    def __init__(
        self, lease: Lease, loader: VersionLoader, grantors: GrantorCaller, agent: AgentGrantorClient | None = None
    ) -> None:
        # Called when a majority has answered a round.
        self.finish_listeners: list[Callable[[], None]] = []
        # Called when the predictor gains or loses its lease, and when `stop_reason` changes.
        self.state_listeners: list[Callable[[], None]] = []
        self.has_lease = False
        self.stop_reason: str | None = None
        self.late_count = 0
        self._lease = lease
        self._loader = loader
        self._grantors = grantors
        self._agent = agent
        # `agent`, if the cluster is large enough for it.
        self._batching_agent: AgentGrantorClient | None = None
        self._calls: set[asyncio.Task[None]] = set()
        self._min_interval_seconds = MIN_ROUND_INTERVAL_SECONDS
        self._requested_number = self._finished_number = 0
        self._last_start_time = self._last_renewal_time = self._next_request_time = -math.inf
        self._hedge_seconds = MIN_HEDGE_DELAY_SECONDS
        self._majority_names: list[str] | None = None
        # The confirmed and the proposed version of the last round.
        self._sent_versions: tuple[int, int] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf
        self._is_running = self._has_served = False
        self._start_time = read_lease_clock()
        # Times every wait, but never the lease. `update_stop_reason` reads it periodically.
        self.running_clock = RunningClock(MAX_GAP_SECONDS, self._start_time)
        self._logged_reason: str | None = None
        # On `running_clock`: the start of the first round since a majority last answered one, and the last time at
        # which the predictor held a lease.
        self._unanswered_since, self._held_time = math.inf, -math.inf
        # On that clock, by each required version that is not applied: when a round first found it.
        self._lag_start_times: dict[int, float] = {}
        loader.progress_listeners.append(self.report_progress)

    def set_cluster_size(self, node_count: int, predictors_per_node: int) -> None:
        """Limit this process to its share of the cluster's round rate. An agent sends a node's rounds as one."""
        is_large = predictors_per_node > 1 and node_count * predictors_per_node >= MIN_BATCHED_PREDICTOR_COUNT
        is_batched = is_large and self._lease.lease_seconds >= MIN_BATCHED_LEASE_SECONDS
        self._batching_agent = self._agent if is_batched else None
        sender_count = node_count * (1 if self._batching_agent else predictors_per_node)
        self._min_interval_seconds = max(MIN_ROUND_INTERVAL_SECONDS, sender_count / MAX_CLUSTER_ROUNDS_PER_SECOND)

    def start_renewals(self) -> None:
        self._is_running = True
        self._schedule_round()

    def stop_rounds(self) -> None:
        self._is_running = False
        if self._timer is not None:
            self._timer.cancel()

    async def release_lease(self) -> None:
        """Stop answering, and tell the grantors. If they do not hear, acknowledgments wait for one lease at most."""
        self._calls.update(self._grantors.start_calls(self._lease.release_lease(), lambda _: None, None))
        await asyncio.wait(self._calls, timeout=RELEASE_TIMEOUT_SECONDS)
        for call in self._calls:
            call.cancel()

    def request_round(self) -> None:
        """Make sure that a round starts after this call, and retry until a majority answers one."""
        if self._requested_number <= self._lease.started_round_number:
            self._requested_number = self._lease.started_round_number + 1
            self._schedule_round()

    def request_renewal(self, now: float) -> bool:
        """Call this for a request that finds no lease. Return whether it should wait for one instead of failing.

        A pause, a step of the clock or a slow load ends a lease although the next one follows soon. A predictor that
        is cut off does not know when it will get one, so its clients are sent elsewhere at once.
        """
        # A step of the lease clock does not advance the timer.
        self._schedule_round()
        running_time = self.running_clock.read_time(now)
        is_recent = running_time < self._held_time + RENEWAL_TIMEOUT_SECONDS
        return self._is_running and is_recent and not self._is_cut_off(running_time)

    def _is_cut_off(self, running_time: float) -> bool:
        return running_time >= self._unanswered_since + MAX_LAG_SECONDS

    def report_progress(self) -> None:
        """Propose or confirm a version at once. The rate of versions bounds that of these rounds."""
        if self._is_running and self._sent_versions != (
            self._loader.get_confirmed_version(),
            self._lease.select_proposal(),
        ):
            self._start_round(read_lease_clock(), calls_all=True)
            self._schedule_round()

    def _schedule_round(self) -> None:
        """Start the next round if it is due, and set the timer for the one after."""
        while self._is_running:
            now = read_lease_clock()
            is_unanswered = self._finished_number < self._lease.started_round_number
            due_time = renewal_time = self._last_renewal_time + self._lease.get_renewal_interval_seconds(now)
            if is_unanswered:
                due_time = self._last_start_time + max(self._min_interval_seconds, self._hedge_seconds)
            elif self._requested_number > self._finished_number:
                due_time = min(due_time, self._next_request_time)
            if now < due_time:
                self._set_timer(due_time, now)
                return
            if is_unanswered:
                self.late_count += self._hedge_seconds == MAX_HEDGE_DELAY_SECONDS
                self._hedge_seconds = min(2 * self._hedge_seconds, MAX_HEDGE_DELAY_SECONDS)
            self._start_round(now, calls_all=is_unanswered or now >= renewal_time)

    def _set_timer(self, due_time: float, now: float) -> None:
        """A timer that is too early stays, and then sets the next."""
        if due_time < self._timer_time:
            if self._timer is not None:
                self._timer.cancel()
            # uvloop rounds a delay to whole milliseconds, and would spin on one that rounds to 0.
            self._timer = asyncio.get_running_loop().call_later(max(due_time - now, 0.001), self._handle_timer)
            self._timer_time = due_time

    def _handle_timer(self) -> None:
        self._timer, self._timer_time = None, math.inf
        self._schedule_round()

    def _start_round(self, now: float, calls_all: bool) -> None:
        round_ = self._lease.start_round(self._loader.get_confirmed_version(), now)
        self._sent_versions = (round_.request.confirmed_version, round_.request.proposed_version)
        node_names = None if calls_all else self._majority_names
        self._last_start_time, self._next_request_time = now, now + self._compute_request_delay_seconds()
        self._unanswered_since = min(self._unanswered_since, self.running_clock.read_time(now))
        if node_names is None:
            self._last_renewal_time = now
        handle_reply = functools.partial(self._handle_reply, round_, node_names is None)
        agent = self._batching_agent
        grantors: GrantorCaller = agent if agent and agent.link.is_up() else self._grantors
        if grantors is agent and node_names is None:
            # Another round would wait for the same agent and grantors, and add to the load that delays this one.
            self._hedge_seconds = MAX_HEDGE_DELAY_SECONDS
        for call in grantors.start_calls(round_.request, handle_reply, node_names):
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)

    def _compute_request_delay_seconds(self) -> float:
        """The predictors of a node start their rounds at the same instants, so that none waits in the agent."""
        interval_seconds = self._min_interval_seconds
        if self._batching_agent is None:
            return interval_seconds
        return interval_seconds * (1.5 - (time.monotonic() / interval_seconds + self._batching_agent.phase) % 1)

    def _handle_reply(self, round_: Round, has_called_all: bool, reply: LeaseReply) -> None:
        lease = self._lease
        had_admitted = lease.has_checked_since(round_.number - 1)
        if not self._is_running or not lease.record_reply(round_, reply, read_lease_clock()):
            return
        self._unanswered_since = math.inf
        self._loader.apply_permitted_version()
        self._loader.revoke_blocking_pins(read_lease_clock())
        if lease.required_version > lease.applied_version:
            self._update_lag(self.running_clock.read_time(read_lease_clock()))
        has_admitted = lease.has_checked_since(round_.number - 1)
        if has_called_all and has_admitted and not had_admitted:
            replies = round_.replies.values()
            self._majority_names = [item.node_name for item in replies if item.max_version <= lease.applied_version]
        # The grantors that were not called may require a lower version.
        if (has_called_all or has_admitted) and round_.number > self._finished_number:
            self._finished_number, seconds = round_.number, read_lease_clock() - round_.start_time
            self._hedge_seconds = min(max(MIN_HEDGE_DELAY_SECONDS, 2 * seconds), MAX_HEDGE_DELAY_SECONDS)
        if not self.has_lease or self.stop_reason:
            self.update_stop_reason()
        self.report_progress()
        self._schedule_round()
        for listener in self.finish_listeners:
            listener()

    def _update_lag(self, running_time: float) -> bool:
        """Return whether a version is overdue. A predictor that is always behind, but applies each in time, answers."""
        lease = self._lease
        # The time of the first load is no lag.
        if lease.required_version <= lease.applied_version or not self._has_served:
            self._lag_start_times.clear()
            return False
        start_times = {key: value for key, value in self._lag_start_times.items() if key > lease.applied_version}
        self._lag_start_times = start_times
        if not (is_overdue := running_time >= min(start_times.values(), default=math.inf) + MAX_LAG_SECONDS):
            start_times.setdefault(lease.required_version, running_time)
        return is_overdue

    def update_stop_reason(self) -> None:
        """Call this periodically."""
        lease, now = self._lease, read_lease_clock()
        running_time = self.running_clock.read_time(now)
        has_lease, has_overdue_version, reason = lease.is_held(now), self._update_lag(running_time), None
        if has_lease:
            self._held_time = running_time
        if is_cut_off := self._is_cut_off(running_time):
            reason = "no majority of the grantors answers"
        elif not has_lease:
            reason = lease.describe_lapse()
        elif has_overdue_version:
            reason = "the version that the other predictors serve is not loaded"
        self._has_served |= has_lease
        if reason != self._logged_reason and (self._has_served or now > self._start_time + lease.lease_seconds):
            self._logged_reason = reason
            versions = {"applied_version": lease.applied_version, "required_version": lease.required_version}
            if reason is None:
                logger.info("answering predictions", extra=versions)
            else:
                logger.error("refusing predictions, because %s", reason, extra=versions)
        # A predictor that only loads its first version has not stopped.
        state = (has_lease, reason if self._has_served or is_cut_off else None)
        if state != (self.has_lease, self.stop_reason):
            self.has_lease, self.stop_reason = state
            for listener in self.state_listeners:
                listener()
