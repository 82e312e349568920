"""Replies to long polls. They are computed between iterations, from committed state."""

from itertools import chain
from typing import Any

import msgspec

from expunge import protocol
from expunge.catalog import EnsembleDefinition, is_plug_in
from expunge.control.machine import ControlMachine

POLL_TYPES = (
    protocol.PollJobs,
    protocol.PollSweep,
    protocol.PollErasureChanges,
    protocol.PollAudit,
    protocol.ConfirmRetention,
)


def answer_poll(machine: ControlMachine, request: protocol.Request[Any], is_expired: bool, now: float) -> Any:
    """Return the reply to `request`, or None if nothing has changed. An expired poll gets a reply where one exists."""
    match request:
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


def _answer_gateway(
    machine: ControlMachine, request: protocol.PollErasureChanges, is_expired: bool
) -> protocol.ErasureChanges | None:
    # A cursor is valid only in its own term. None tells the gateway at once that it has missed changes.
    statuses = machine.erasures.read_feed(request.cursor) if request.leader_term == machine.leader_term else None
    if statuses is not None and not statuses and not is_expired:
        return None
    cursor, nodes = machine.erasures.get_feed_cursor(), machine.membership.list_storage_nodes()
    polls = (predictor.poll for predictor in machine.predictors.list_serving())
    worker_urls = tuple(sorted({poll.url for poll in polls if protocol.is_worker_name(poll.node_name)}))
    return protocol.ErasureChanges(machine.leader_term, cursor, statuses, nodes, worker_urls, machine.shards.catalog)


def _answer_trainer(
    machine: ControlMachine, request: protocol.PollJobs, is_expired: bool, now: float
) -> protocol.JobAssignment | None:
    trainer = machine.trainers.trainers.get(request.trainer_id)
    if trainer is None and request.offers is None:
        nodes = machine.membership.list_storage_nodes()
        return protocol.JobAssignment(request.known_attempt_ids, [], nodes, requests_offers=True)
    jobs = trainer.list_jobs() if trainer else []
    attempt_ids = [job.attempt_id for job in jobs]
    running_ids = set(request.known_attempt_ids).difference(trainer.finished_attempt_ids if trainer else ())
    if set(attempt_ids) == running_ids and not is_expired:
        return None
    if trainer:
        # The trainer could not poll again while this poll was held, however long a commit took.
        trainer.contact_time = now
        trainer.finished_attempt_ids.clear()
    new_jobs = [job for job in jobs if job.attempt_id not in request.known_attempt_ids]
    plug_ins = [item for item in machine.shards.catalog.ensembles if is_plug_in(item.specification)]
    return protocol.JobAssignment(
        attempt_ids,
        new_jobs,
        machine.membership.list_storage_nodes(),
        plug_in_ensemble_ids=tuple(ensemble.id for ensemble in plug_ins),
        unchecked_ensemble=_find_unchecked_ensemble(machine, plug_ins, request.trainer_id),
    )


def _find_unchecked_ensemble(
    machine: ControlMachine, plug_ins: list[EnsembleDefinition], trainer_id: str
) -> EnsembleDefinition | None:
    """The oldest trainers check one ensemble each, those of nodes first. A check that hangs delays no newer one."""
    if not (unchecked := [ensemble for ensemble in reversed(plug_ins) if ensemble.check_error is None]):
        return None
    trainers = machine.trainers.trainers.values()
    checkers = chain(
        (trainer.id for trainer in trainers if not protocol.is_worker_name(trainer.node_name)),
        (trainer.id for trainer in trainers if protocol.is_worker_name(trainer.node_name)),
    )
    return dict(zip(checkers, unchecked, strict=False)).get(trainer_id)
