"""Drives the real Leader in simulated time, under given erasure requests, individual erasures and live ingest.

Commits, ledger writes and sweeps take no time, and no predictor holds a lease, so an acknowledgment follows its fence
by one iteration. The real cluster adds milliseconds to that, or one lease if a predictor has just failed.
"""

import bisect
import math
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec import Struct

from expunge import formats, protocol
from expunge.config import ClusterConfig, Config, EnsembleConfig, ErasureConfig, NodeConfig, TrainingConfig
from expunge.control import events
from expunge.control.leader import admission
from expunge.control.leader.term import Leader
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import encode_shard_indexes
from expunge.errors import InvariantError, OverloadedError
from expunge.planning.trainers import REFERENCE, SimulatedTrainers
from expunge.planning.workers import SimulatedWorkers
from expunge.planning.workload import SECONDS_PER_DAY, Population, Request

NODE = NodeConfig("node")
# Events that are closer than this share of a slice's training time share an iteration.
ITERATION_SLICE_SHARE = 1 / 32
MIN_ITERATION_SECONDS = 0.005
MAX_ARRIVAL_ITERATIONS = 3000
# Without events, this many iterations run within the deadline.
IDLE_ITERATIONS_PER_DEADLINE = 450
# Individual erasures and batches cause iterations no closer than this share of the elapsed time, which bounds
# a long run's cost.
MIN_BACKGROUND_STEP_SHARE = 1 / 2000
MAX_BATCHES_PER_SECOND = 5
MAX_BATCH_RECORDS = 1000
TIMELINE_POINT_COUNT = 600
TIMELINE_LEAD_POINT_COUNT = 10


class Timeline(Struct, frozen=True):
    """Columns with one row for each time step. benchmarks/wave_recovery.py records the same ones."""

    seconds: list[float]
    # The lowest count within the step; None if it is not known.
    voters: list[int | None]
    queued_erasures: list[int]
    acknowledged_requests: list[int]
    retrained_requests: list[int]


@dataclass(slots=True)
class RequestLog:
    """The times at which the requests of one kind reached each state, in ascending order."""

    sent_times: list[float] = field(default_factory=list)
    acknowledged_times: list[float] = field(default_factory=list)
    retrained_times: list[float] = field(default_factory=list)
    acknowledgment_seconds: list[float] = field(default_factory=list)
    purge_seconds: list[float] = field(default_factory=list)


def _raise_refusal(reply: object) -> None:
    if isinstance(reply, OverloadedError):
        raise reply


class Simulation:
    """Starts at time 0 with a settled cluster."""

    def __init__(self, population: Population, requests: Iterable[Request] = ()) -> None:
        workload, layout = population.workload, population.layout
        self.population = population
        self.trainers = SimulatedTrainers(population)
        self.workers = SimulatedWorkers(layout, self.trainers)
        self.now = 0.0
        self.wave, self.individual = RequestLog(), RequestLog()
        self.refused_batch_count = 0
        self._config = Config(
            EnsembleConfig(shard_count=layout.shard_count),
            erasure=ErasureConfig(workload.deadline_seconds, workload.min_voting_share),
            training=TrainingConfig(audit_interval_seconds=0),
            cluster=ClusterConfig((NODE,)),
        )
        self._requests = deque(sorted(requests, key=lambda request: request.time))
        self._wave_request_count = sum(request.is_wave for request in self._requests)
        self._logs: dict[str, RequestLog] = {}
        slice_seconds = workload.training_seconds / layout.shard_count / layout.slice_count
        iteration_seconds = max(slice_seconds * ITERATION_SLICE_SHARE, workload.wave_seconds / MAX_ARRIVAL_ITERATIONS)
        self._idle_seconds = workload.deadline_seconds / IDLE_ITERATIONS_PER_DEADLINE
        self._iteration_seconds = max(MIN_ITERATION_SECONDS, min(iteration_seconds, self._idle_seconds))
        self._individual_time = population.draw_interval_seconds(workload.erasures_per_day / SECONDS_PER_DAY)
        self._batch_rate = min(workload.records_per_second, MAX_BATCHES_PER_SECOND)
        self._batch_time = population.draw_interval_seconds(self._batch_rate)
        self._stored = self.trainers.create_trained_state()
        self._commit_number = 0
        self._needs_tick = False
        self._start_leader()
        self.nonempty_count = self.machine.versions.voter_count
        # The time and the new value of each change of the voter count.
        self.voter_changes = [(0.0, self.nonempty_count)]

    def is_recovered(self) -> bool:
        return len(self.wave.retrained_times) == self._wave_request_count

    def run_until_recovered(self, timeout_seconds: float) -> None:
        while not self.is_recovered() and self.now < timeout_seconds:
            self.run_iteration()

    def run_until(self, end_time: float) -> None:
        while self.now < end_time:
            self.run_iteration()

    def run_iteration(self) -> None:
        """Advance to the next event, and run one iteration of the leader."""
        machine = self.machine
        self.now = self._get_next_iteration_time()
        if self._wave_request_count:
            self.workers.update_slots(machine, self.now)
        # Heartbeats change nothing durable, and holding a long poll for each slot would dominate the run time.
        for poll in self.trainers.polls.values():
            machine.trainers.record_poll(poll, self.now)
        self._send_request(protocol.PollSweep(NODE, NODE.name, machine.leader_term, machine.purge.round + 1))
        for report in self.trainers.finish_jobs(machine, self.now):
            self._send_request(report)
        self._submit_requests()
        self._open_ingests()
        self._needs_tick = True
        while self._needs_tick:
            self._needs_tick = False
            self._send_event(events.Tick())
        self.trainers.follow_assignments(machine)
        self._record_changes()

    def _send_request(self, request: protocol.Request[Any], handle_reply: Callable[[Any], None] | None = None) -> None:
        self._send_event(events.RequestReceived(request, handle_reply))

    def _send_event(self, event: events.Event) -> None:
        """Pass `event` to the leader, and execute the resulting commands at once."""
        for command in self._leader.handle_event(event, events.ClockReading(self.now, self.now)):
            match command:
                case events.SendReply() if command.caller is not None:
                    command.caller(command.result)
                case events.Commit():
                    self._commit_changes(command)
                case events.AppendEntry():
                    self._send_event(events.EntryAppended(formats.LedgerHead(command.entry.sequence)))
                case events.WriteWatermark():
                    self._send_event(events.WatermarkWritten(command.commit_number))
                case events.ReadFinishedErasures():
                    self._send_event(events.FinishedErasuresRead(command.lookup_id, {}))  # No request is repeated.
                case _ if isinstance(command, events.ArchiveCommand):
                    self._needs_tick = True  # The next iteration reports what has waited for the write.
                    sequence, version = self.machine.header.ledger_head.sequence, self.machine.versions.header.version
                    self._send_event(events.ArchiveUpdated(command, sequence, version))
                case events.StoreFinishedErasures():
                    self._send_event(events.FinishedErasuresStored([item.status.id for item in command.erasures]))
                case events.StoreVersionHistory():
                    self._send_event(events.VersionHistoryStored(command.history.version))

    def _commit_changes(self, command: events.Commit) -> None:
        for key, value in command.changes.state.items():
            if value is None:
                self._stored.pop(key, None)
            else:
                self._stored[key] = value
        self._commit_number += 1
        self._send_event(events.Committed(self._commit_number))

    def get_lowest_voter_count(self) -> int:
        return min(voter_count for _, voter_count in self.voter_changes)

    def compute_mean_voting_share(self) -> float:
        end_times = [*(time for time, _ in self.voter_changes[1:]), self.now]
        voter_seconds = sum(
            count * (end - start) for (start, count), end in zip(self.voter_changes, end_times, strict=True)
        )
        return voter_seconds / self.now / self.nonempty_count

    def create_timeline(self) -> Timeline:
        step_seconds = self.now / TIMELINE_POINT_COUNT
        times = [index * step_seconds for index in range(-TIMELINE_LEAD_POINT_COUNT, TIMELINE_POINT_COUNT)] + [self.now]
        change_times = [time for time, _ in self.voter_changes]
        voters: list[int | None] = []
        for time in times:
            start, end = (max(1, bisect.bisect_right(change_times, bound)) for bound in (time, time + step_seconds))
            voters.append(min(voter_count for _, voter_count in self.voter_changes[start - 1 : end]))
        sent, acknowledged, retrained = (
            [bisect.bisect_right(column, time) for time in times]
            for column in (self.wave.sent_times, self.wave.acknowledged_times, self.wave.retrained_times)
        )
        queued = [sent_count - count for sent_count, count in zip(sent, acknowledged, strict=True)]
        return Timeline(times, voters, queued, acknowledged, retrained)

    def _start_leader(self) -> None:
        self._commit_number += 1
        self.machine = ControlMachine(self._config, self._stored, self._commit_number, self.now, self.now)
        self._leader = Leader(self.machine, key_fingerprint=b"")
        self._feed_cursor = 0

    def _get_next_iteration_time(self) -> float:
        has_unacknowledged_fence = len(self.machine.erasures.unacknowledged) > len(self.machine.erasures.unenforced)
        background_time = min(self._individual_time, self._batch_time, self.now + self._idle_seconds)
        event_time = min(
            self._requests[0].time if self._requests else math.inf,
            self.trainers.get_next_finish_time(),
            self.machine.dispatcher.timers.get_next_time(),
            self.now if has_unacknowledged_fence else math.inf,
            max(background_time, self.now * (1 + MIN_BACKGROUND_STEP_SHARE)),
        )
        return max(event_time, self.now + self._iteration_seconds)

    def _submit_requests(self) -> None:
        """Submit the requests that are due. Those that the leader would refuse wait, as a client's retries do."""
        if len(self.machine.erasures.unfinished) >= admission.MAX_UNFINISHED_ERASURES:
            return
        requests = []
        while self._requests and self._requests[0].time <= self.now:
            requests.append(self._requests.popleft())
        individual_rate = self.population.workload.erasures_per_day / SECONDS_PER_DAY
        tombstone_count = sum(len(request.targets) for request in requests)
        while self._individual_time <= self.now and tombstone_count < admission.MAX_QUEUED_TOMBSTONES:
            tombstone_count += 1
            requests.append(Request(self.now, [self.population.draw_user()], is_wave=False))
            self._individual_time += self.population.draw_interval_seconds(individual_rate)
        if not requests:
            return
        sequence, erasures = self.machine.header.ledger_head.sequence + 1, []
        for index, request in enumerate(requests):
            erasure_id = f"{sequence}-{index}"
            log = self._logs[erasure_id] = self.wave if request.is_wave else self.individual
            log.sent_times.append(request.time)
            for shard_index, first_slice in request.targets:
                self.trainers.shards[shard_index].unread_erasures.append((sequence, first_slice))
            tombstones = bytes(formats.TOMBSTONE_BYTES * len(request.targets))
            shard_indexes = encode_shard_indexes([shard_index for shard_index, _ in request.targets])
            erasures.append(protocol.ErasureRequest(erasure_id, self.now - request.time, tombstones, shard_indexes))
        self._send_request(protocol.SubmitErasures(erasures), _raise_refusal)

    def _open_ingests(self) -> None:
        while self._batch_time <= self.now:
            self._batch_time += self.population.draw_interval_seconds(self._batch_rate)
            record_count = min(round(self.population.workload.records_per_second / self._batch_rate), MAX_BATCH_RECORDS)
            shard_indexes = sorted({self.population.draw_user()[0] for _ in range(record_count)})
            self._send_request(protocol.OpenIngest(), partial(self._commit_batch, shard_indexes))

    def _commit_batch(self, shard_indexes: list[int], attempt: protocol.IngestAttempt | OverloadedError) -> None:
        if isinstance(attempt, OverloadedError):
            self.refused_batch_count += 1
            return

        def record_batch(batch_number: int) -> None:
            for shard_index in shard_indexes:
                self.trainers.shards[shard_index].has_unread_records = True

        batch = formats.BatchObject(REFERENCE, 0, b"")
        routes = {attempt.catalog.promoted_id: encode_shard_indexes(shard_indexes)}
        request = protocol.CommitBatch(attempt.attempt_id, batch, routes, is_bulk=False)
        self._send_request(request, record_batch)

    def _record_changes(self) -> None:
        if self.machine.versions.voter_count != self.voter_changes[-1][1]:
            self.voter_changes.append((self.now, self.machine.versions.voter_count))
        # The feed has one status for each state that an erasure reaches, from its acknowledgment on.
        statuses = self.machine.erasures.read_feed(self._feed_cursor)
        if statuses is None:
            raise InvariantError(f"one iteration overflowed the feed of statuses: {self._feed_cursor=}")
        self._feed_cursor += len(statuses)
        for status in statuses:
            log = self._logs[status.id]
            if status.purged_at is not None:
                log.purge_seconds.append(self.now - status.received_at)
                del self._logs[status.id]
            elif status.retrained_at is not None:
                log.retrained_times.append(self.now)
            else:
                log.acknowledged_times.append(self.now)
                log.acknowledgment_seconds.append(self.now - status.received_at)
