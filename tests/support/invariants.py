"""What holds for a ControlMachine between any two iterations.

The machine keeps queues and counters so that an iteration need not visit every shard and erasure. These checks derive
each of them again from the durable records. That takes time in proportion to the backlog, so the simulation and the
tests run them, and a controller does not.
"""

from collections import Counter

from expunge.control.erasure.shard_references import create_references
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import Erasure, Shard
from expunge.control.status.shard_rows import PromotedRows, ShardRows
from expunge.errors import InvariantError
from expunge.formats import EPOCH_SHIFT


def check_invariants(machine: ControlMachine) -> None:
    """Raise InvariantError if the state of `machine` is inconsistent."""
    erasures = list(machine.erasures.unfinished.values())
    for shard in machine.shards:
        _check_shard(machine, shard, [erasure for erasure in erasures if shard in erasure.shards])
    for erasure in erasures:
        _check_erasure(machine, erasure)
    _check_counts(machine, erasures)
    _check_attempts(machine)
    records = [shard.record for shard in machine.shards]
    expected_references = [create_references(item.index, item.manifest, item.model) for item in records]
    if machine.references.list_references() != expected_references:
        raise InvariantError("the sweep view would not list the objects of the shards' records")


def check_status_rows(machine: ControlMachine) -> None:
    """The rows that a leader keeps between two statuses equal new ones. This would double a simulation's time."""
    rows = vars(machine).setdefault("checked_rows", PromotedRows(machine)).get_current_rows()
    expected = ShardRows(machine, machine.shards.promoted)
    if rows.rows != expected.rows or rows.columns.tobytes() != expected.columns.tobytes():
        raise InvariantError(f"the status has the outdated {rows.rows=}, {rows.columns=}: {expected.rows=}")


def _check_shard(machine: ControlMachine, shard: Shard, erasures: list[Erasure]) -> None:
    record, head = shard.record, machine.header.ledger_head
    if not record.clean_sequence <= record.trained_sequence <= record.required_sequence <= head.sequence:
        raise InvariantError(f"the sequences are out of order: {record}, {head.sequence=}")
    if not record.trained_cutoff_day <= record.cutoff_day <= machine.header.cutoff_day:
        raise InvariantError(f"the cutoffs are out of order: {record}, {machine.header.cutoff_day=}")
    if record.model is not None and record.model.erasure_sequence < record.required_sequence:
        raise InvariantError(f"I3: a model votes below its required_sequence: {record}")
    for name, queue, sequence in (
        ("unenforced", shard.unenforced, record.required_sequence),
        ("untrained", shard.untrained, record.trained_sequence),
        ("unclean", shard.unclean, record.clean_sequence),
    ):
        if list(queue) != [erasure for erasure in erasures if erasure.sequence > sequence]:
            raise InvariantError(f"{name} of shard {record.index} is not its erasures after {sequence=}")
    if bool(shard.untrained and shard.is_promoted) != (record.index in machine.erasures.untrained_shards):
        raise InvariantError(f"untrained_shards is wrong about shard {record.index}")
    if shard.is_promoted and not shard.is_built:
        raise InvariantError(f"shard {record.index} is promoted before the end of its build")
    if shard.first_batch and shard.untrained_time is None:
        raise InvariantError(f"P7: shard {record.index} has new records, and no job is due for them")


def _check_erasure(machine: ControlMachine, erasure: Erasure) -> None:
    status, records = erasure.record.status, [shard.record for shard in erasure.shards]
    counts = (erasure.unenforced_count, erasure.untrained_count, erasure.unclean_count)
    expected_counts = (
        len([record for record in records if record.required_sequence < status.sequence]),
        sum(max(shard.record.trained_sequence, shard.ready_sequence) < status.sequence for shard in erasure.shards),
        len([record for record in records if record.clean_sequence < status.sequence]),
    )
    if counts != expected_counts:
        raise InvariantError(f"erasure {status.id} has {counts=}, {expected_counts=}")
    # A restore replaces the shards with older ones, and an erasure that was retrained before it keeps that state.
    is_restored = (status.first_clean_version or 0) >> EPOCH_SHIFT < machine.leader_term >> EPOCH_SHIFT
    if (
        (status.acknowledged_at is not None and erasure.unenforced_count)
        or (status.retrained_at is not None and erasure.untrained_count and not is_restored)
        or (status.purged_at is not None and erasure.unclean_count)
    ):
        raise InvariantError(f"erasure {status.id} is {status.get_state()} ahead of its shards: {counts=}")
    if (status.id in machine.erasures.unenforced) != bool(erasure.unenforced_count):
        raise InvariantError(f"unenforced is wrong about erasure {status.id}")
    if (status.id in machine.erasures.purged) != (status.purged_at is not None):
        raise InvariantError(f"purged is wrong about erasure {status.id}")


def _check_counts(machine: ControlMachine, erasures: list[Erasure]) -> None:
    tracker, states = machine.erasures, Counter([erasure.record.status.get_state() for erasure in erasures])
    counts = (len(tracker.unacknowledged), len(tracker.unretrained), len(tracker.unpurged))
    if counts != (states["queued"], states["queued"] + states["acknowledged"], len(erasures) - states["purged"]):
        raise InvariantError(f"the age trackers have {counts=} for {states=}")
    if machine.versions.voter_count != len([shard for shard in machine.shards.promoted if shard.is_voting]):
        raise InvariantError(f"{machine.versions.voter_count=} is not the number of shards with a model")
    if +machine.shards.pending_copy_counts != Counter(
        key for shard in machine.shards for key in shard.record.copy_target_ids
    ):
        raise InvariantError(f"{machine.shards.pending_copy_counts=} are not those of the shards")
    batch_lists = [machine.ingest.matrix.list_batches(shard) for shard in machine.shards]
    if [next(iter(batches), None) for batches in batch_lists] != [shard.first_batch for shard in machine.shards]:
        raise InvariantError("the first batches of the shards are not those of the matrix")
    if {batch for batches in batch_lists for batch in batches} != set(machine.ingest.batches.values()):
        raise InvariantError(f"the batches {list(machine.ingest.batches)} are not those that a shard still needs")


def _check_attempts(machine: ControlMachine) -> None:
    pool = machine.trainers
    attempts = {shard: shard.attempt for shard in machine.shards if shard.attempt is not None}
    if pool.open_shards != {attempt.job.attempt_id: shard for shard, attempt in attempts.items()}:
        raise InvariantError(f"the open attempts {list(pool.open_shards)} are not those of the shards")
    speculations = {
        shard: shard.speculative_attempt for shard in machine.shards if shard.speculative_attempt is not None
    }
    if pool.speculative_shards != {attempt.job.attempt_id: shard for shard, attempt in speculations.items()}:
        raise InvariantError(f"the speculative attempts {list(pool.speculative_shards)} are not those of the shards")
    for shard, attempt in speculations.items():
        if shard not in attempts or attempts[shard].result or attempt.job.snapshot.manifest != shard.record.manifest:
            raise InvariantError(f"shard {shard.record.index} has changed, and {attempt.job.attempt_id=} is still open")
    open_attempts = [*attempts.values(), *speculations.values()]
    index = pool.attempts
    indexed_attempts = [list(attempts) for attempts in (index.running, index.finished, index.announced)]
    expected_attempts = [
        {item for item in open_attempts if item.result is None},
        {item for item in open_attempts if item.result is not None and not item.prefetch_number},
        {item for item in open_attempts if item.prefetch_number},
    ]
    if list(map(set, indexed_attempts)) != expected_attempts or index.short_train_jobs.keys() - index.running.keys():
        raise InvariantError("the index of the attempts does not have the open ones in their stages")
    if machine.erasures.individual_shards.keys() != {shard for shard in machine.shards if shard.has_individual_erasure}:
        raise InvariantError("individual_shards are not the shards with a pending individual erasure")
    assigned_jobs = {(trainer.id, job.attempt_id) for trainer in pool.trainers.values() for job in trainer.list_jobs()}
    running_jobs = {(item.trainer_id, item.job.attempt_id) for item in open_attempts if item.result is None}
    if assigned_jobs != running_jobs:
        raise InvariantError(f"the trainers have {assigned_jobs=}, and the shards {running_jobs=}")
    last_attempt_id = max(
        [*machine.trainers.list_open_attempt_ids(), *machine.ingest.attempts, *machine.purge.pins], default=0
    )
    if last_attempt_id > machine.header.reserved_attempt_id:
        raise InvariantError(f"a later leader could issue {last_attempt_id=} again")
