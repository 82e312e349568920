"""Replies to long polls. They are computed between iterations, from committed state."""

import enum
from collections.abc import Collection, Hashable
from itertools import chain
from operator import attrgetter
from typing import Any

import msgspec

from expunge import protocol
from expunge.catalog import EnsembleDefinition, get_required_resources
from expunge.control.leader.poll_batches import BatchResult, PollPredictors, PollTrainers
from expunge.control.machine import ControlMachine

# These are applied in an iteration, and answered after its commit.
POLL_TYPES = (
    protocol.PollJobs,
    PollTrainers,
    protocol.PollSweep,
    protocol.PollErasureChanges,
    protocol.PollAudit,
    protocol.ConfirmRetention,
)

# The reply to every idle trainer's expired poll.
_IDLE_ASSIGNMENT = protocol.JobAssignment([], [], [])
# The reply to a predictor's poll depends on these fields alone.
_get_version_state = attrgetter(
    "known_version",
    "known_active_version",
    "known_prefetch_number",
    "applied_version",
    "loaded_versions",
    "unreadable_keys",
    "nodes_digest",
)
_get_node_name = attrgetter("node_name")


class Topic(enum.IntEnum):
    """What a held poll waits for. The id of a trainer or of an erasure, and the name of a node, are topics too."""

    ITERATION = enum.auto()
    SWEEP_VIEW = enum.auto()
    ANY_ERASURE = enum.auto()
    VERSIONS = enum.auto()


def list_topics(request: protocol.Request[Any]) -> Collection[Hashable]:
    match request:
        case PollPredictors() | protocol.PollVersion():
            return (Topic.VERSIONS,)
        case PollTrainers():
            return dict.fromkeys(map(_get_node_name, request.polls))
        case protocol.PollJobs():
            return (request.trainer_id,)
        case protocol.PollSweep():
            return (Topic.SWEEP_VIEW,)
        case protocol.PollErasureChanges():
            return (Topic.ANY_ERASURE,) if request.ids is None else request.ids
    return (Topic.ITERATION,)


class TopicTracker:
    """Each method returns the topics that have changed since its last call."""

    def __init__(self, machine: ControlMachine) -> None:
        self._machine = machine
        self._view: protocol.SweepView | None = None
        self._feed_cursor = 0
        self._reply_state: object = None

    def take_iteration_topics(self) -> list[Hashable]:
        machine = self._machine
        changed_trainers = machine.trainers.changed_trainers
        topics: list[Hashable] = [Topic.ITERATION, *sorted(changed_trainers), *changed_trainers.values()]
        changed_trainers.clear()
        if machine.purge.view is not self._view:
            topics.append(Topic.SWEEP_VIEW)
        if (cursor := machine.erasures.get_feed_cursor()) != self._feed_cursor:
            # If the feed has dropped some of these changes, the polls that name erasures learn that when they expire.
            topics += [Topic.ANY_ERASURE, *(item.id for item in machine.erasures.read_feed(self._feed_cursor) or ())]
        self._view, self._feed_cursor = machine.purge.view, cursor
        return topics

    def take_serving_topics(self) -> list[Hashable]:
        old_state, self._reply_state = self._reply_state, self._machine.activation.get_reply_state()
        return [] if old_state == self._reply_state else [Topic.VERSIONS]


def apply_poll(machine: ControlMachine, request: protocol.Request[Any]) -> None:
    if isinstance(request, PollTrainers):
        for poll in request.polls:
            if not machine.trainers.record_known_poll(poll, machine.now):
                machine.handle_request(poll)
    else:
        machine.handle_request(request)


def record_trainer_heartbeats(machine: ControlMachine, request: protocol.Request[Any], now: float) -> bool:
    """Return whether `request` is a batch of known trainers, for which `apply_poll` would do no more than this."""
    polls = request.polls if isinstance(request, PollTrainers) else []
    return bool(polls) and all(machine.trainers.record_known_poll(poll, now) for poll in polls)


def answer_poll(machine: ControlMachine, request: protocol.Request[Any], is_expired: bool, now: float) -> Any:
    """Return the reply to `request`, or None if nothing has changed. An expired poll gets a reply where one exists."""
    match request:
        case PollPredictors():
            updates = _answer_predictors(machine, request.polls, is_expired, now)
            return release_batch(machine, request, now, updates) if is_expired or any(updates) else None
        case PollTrainers():
            assignments = [_answer_trainer(machine, poll, is_expired, now) for poll in request.polls]
            return release_batch(machine, request, now, assignments) if is_expired or any(assignments) else None
        case protocol.PollVersion():
            return _answer_predictor(machine, request, is_expired, now)
        case protocol.PollJobs():
            return _answer_trainer(machine, request, is_expired, now)
        case protocol.PollSweep():
            return machine.purge.answer_poll(request, is_expired)
        case protocol.PollErasureChanges():
            return _answer_gateway(machine, request, is_expired)
        case protocol.ConfirmRetention() if is_expired or not machine.retention.is_cutoff_pending(machine.unix_time):
            machine.retention.check_cutoff_in_effect(machine.unix_time)
            return msgspec.json.encode(machine.retention.create_status(machine.unix_time))
        case protocol.PollAudit():
            if (shard := machine.shards.find_shard(request.shard_index)) is None:
                return None  # Its ensemble was deleted, and the next poll is refused.
            if shard.is_empty and not shard.is_voting:
                return protocol.AuditOutcome(b"", b"", 0, shard.record.trained_sequence)
            if shard.audited_attempt_id >= request.ticket:
                return shard.audit_outcome
    return None


def add_heartbeats(machine: ControlMachine, request: protocol.Request[Any], result: Any, now: float) -> Any:
    """Return `result` with a reply for every trainer of a batch that would soon expire, which saves that exchange."""
    if not isinstance(request, PollTrainers):
        return result
    pairs = zip(request.polls, result.replies, strict=True)
    return release_batch(
        machine, request, now, [reply or _answer_trainer(machine, poll, True, now) for poll, reply in pairs]
    )


def release_batch(
    machine: ControlMachine, batch: protocol.Request[Any], now: float, replies: list[Any] | None = None
) -> BatchResult:
    """Return the reply to a batch that is no longer held. Without `replies`, another has superseded it."""
    for poll in batch.polls if isinstance(batch, PollPredictors) else ():
        machine.predictors.record_reply(poll, now)
    return BatchResult(replies or [], batch.batch_cursor if isinstance(batch, PollTrainers) else None)


def _answer_predictors(
    machine: ControlMachine, requests: list[protocol.PollVersion], is_expired: bool, now: float
) -> list[protocol.VersionUpdate | None]:
    """The predictors of a node are mostly in one state, whose reply is computed once."""
    updates: list[protocol.VersionUpdate | None] = []
    last_state = update = None
    for request in requests:
        if (state := _get_version_state(request)) != last_state:
            last_state, update = state, _answer_predictor(machine, request, is_expired, now)
        updates.append(update)
    return updates


def _answer_predictor(
    machine: ControlMachine, request: protocol.PollVersion, is_expired: bool, now: float
) -> protocol.VersionUpdate | None:
    nodes = machine.membership.list_changed_nodes(request.nodes_digest)
    return machine.activation.answer_poll(request, nodes, is_expired, now)


def _answer_gateway(
    machine: ControlMachine, request: protocol.PollErasureChanges, is_expired: bool
) -> protocol.ErasureChanges | None:
    # A cursor is valid only in its own term. None tells the gateway at once that it has missed changes.
    statuses = machine.erasures.read_feed(request.cursor) if request.leader_term == machine.leader_term else None
    if statuses and (ids := request.ids) is not None:
        statuses = [status for status in statuses if status.id in ids] if ids else []
    if statuses is not None and not statuses and not is_expired:
        return None
    cursor, nodes = machine.erasures.get_feed_cursor(), machine.membership.list_changed_nodes(request.nodes_digest)
    worker_urls = machine.predictors.list_worker_urls()
    removed_names = machine.removed_nodes.list_running_names()
    return protocol.ErasureChanges(
        machine.leader_term, cursor, statuses, nodes, worker_urls, machine.shards.catalog, removed_names
    )


def _answer_trainer(
    machine: ControlMachine, request: protocol.PollJobs, is_expired: bool, now: float
) -> protocol.JobAssignment | None:
    trainer = machine.trainers.trainers.get(request.trainer_id)
    if trainer is None and request.offers is None:
        nodes = machine.membership.list_changed_nodes(request.nodes_digest)
        return protocol.JobAssignment(request.known_attempt_ids, [], nodes, requests_offers=True)
    if trainer and not (is_expired or request.known_attempt_ids or trainer.slots or trainer.ending_jobs):
        return None
    jobs = {job.attempt_id: job for job in trainer.list_jobs()} if trainer else {}
    running_ids = set(request.known_attempt_ids).difference(trainer.finished_attempt_ids if trainer else ())
    if jobs.keys() == running_ids and not is_expired:
        return None
    if trainer:
        # The trainer could not poll again while this poll was held, however long a commit took.
        trainer.contact_time = now
        trainer.finished_attempt_ids.clear()
    nodes = machine.membership.list_changed_nodes(request.nodes_digest)
    plug_ins = machine.shards.plug_in_ensembles
    if not jobs and not nodes and not plug_ins:
        return _IDLE_ASSIGNMENT
    return protocol.JobAssignment(
        list(jobs),
        [job for attempt_id, job in jobs.items() if attempt_id not in request.known_attempt_ids],
        nodes,
        plug_in_ensemble_ids=tuple(ensemble.id for ensemble in plug_ins),
        unchecked_ensemble=_find_unchecked_ensemble(machine, plug_ins, request.trainer_id),
    )


def _find_unchecked_ensemble(
    machine: ControlMachine, plug_ins: list[EnsembleDefinition], trainer_id: str
) -> EnsembleDefinition | None:
    """The oldest trainers check one ensemble each, those of nodes first. A check that hangs delays no newer one."""
    if not (unchecked := [ensemble for ensemble in reversed(plug_ins) if ensemble.has_pending_checks]):
        return None
    trainers, checked_ensembles = machine.trainers.trainers.values(), {}
    for ensemble in unchecked:
        candidates = chain(
            (trainer for trainer in trainers if not protocol.is_worker_name(trainer.node_name)),
            (trainer for trainer in trainers if protocol.is_worker_name(trainer.node_name)),
        )
        # A trainer that differs from the pin may check too, since the checks may find that no two processes agree.
        required = get_required_resources(ensemble.specification)
        for trainer in candidates:
            if trainer.id not in checked_ensembles and trainer.resources.satisfies(required):
                checked_ensembles[trainer.id] = ensemble
                break
    return checked_ensembles.get(trainer_id)
