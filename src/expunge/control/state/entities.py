"""The state of shards, erasures and batches.

A `...Record` is durable. Everything else is rebuilt from the records by each new leader. A name that ends in `_at` is
Unix time, which outlasts a leader; one that ends in `_time` is on the leader's monotonic clock.
"""

import math
from array import array
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from expunge.format_versions import CONTROL_STATE_FORMAT
from expunge.formats import (
    TOMBSTONE_BYTES,
    Batch,
    ErasureStatus,
    LedgerErasure,
    LedgerHead,
    ModelReference,
    ObjectReference,
    ShardResult,
)
from expunge.protocol import AuditOutcome, FinishShardJob, Job, JobKind

HEADER_KEY = "header"
SHARD_PREFIX = "shard/"
BATCH_PREFIX = "batch/"
ERASURE_PREFIX = "erasure/"
RESULT_PREFIX = "result/"
UNREAD_DATA_KEY = "unread-data"
# NumPy decodes shard indexes faster from this size on.
_MIN_VECTORIZED_BYTES = 512
# A larger ledger entry is a large one: a job reads only its shard's part, and a ledger node limits the rate of others.
MAX_SMALL_ENTRY_BYTES = 128 * 1024


class HeaderRecord(Struct, array_like=True):
    # A build that does not read this version cannot lead.
    format_version: int = CONTROL_STATE_FORMAT.version
    ledger_head: LedgerHead = LedgerHead()
    # The last attempt id that was issued or skipped. Releases before 0.4.0 reserved up to 1,023 more.
    reserved_attempt_id: int = 0
    last_batch_number: int = 0
    saved_at: float = 0
    # The retention cutoff in effect: the highest in the ledger through `ledger_head`, except `unarchived_cutoff_day`.
    cutoff_day: int = 0
    # Rises with each ingest and each change of the ensembles, which the ledger archive cannot repeat after a rollback.
    change_number: int = 0
    # The ingests that had not committed a batch. After a rollback to this commit, they may have been acknowledged.
    open_ingest_ids: tuple[int, ...] = ()
    # If above `cutoff_day`, it takes effect once the ledger archive has the entry `unarchived_cutoff_sequence`.
    unarchived_cutoff_day: int = 0
    unarchived_cutoff_sequence: int = 0
    # See ShardSnapshot. It affects only the speed of jobs, so a recovery need not correct it.
    large_entry_sequence: int = 0


class StartedRetrain(Struct, array_like=True, frozen=True):
    """The positions in the snapshot of a slow retrain. An attempt with the same ones resumes from its checkpoints."""

    erasure_sequence: int
    batch_number: int
    cutoff_day: int
    has_checkpoints: bool = False


class ShardRecord(Struct, array_like=True):
    index: int
    manifest: ObjectReference | None = None
    # The voting model. None while the shard is dropped or empty.
    model: ModelReference | None = None
    # I3: no model below this sequence may vote. It never falls.
    required_sequence: int = 0
    # The sequence of the last committed train job or reset. No model or checkpoint has seen data erased through it.
    trained_sequence: int = 0
    # No referenced object of the shard holds data that was erased through this sequence.
    clean_sequence: int = 0
    compacted_batch_number: int = 0
    # The first batch that a rewrite job has compacted and no train job has seen.
    untrained_batch_number: int | None = None
    record_count: int = 0
    slice_count: int = 0
    full_training_seconds: float = 0
    training_count: int = 0
    last_trained_slice_count: int = 0
    # The next background audit is due one interval after this: the last audit, or else the first training.
    audited_at: float = 0
    has_failed_audit: bool = False
    last_audit_at: float | None = None
    # The two steps of the repair after a failed audit. The first is also set to restore dropped checkpoints.
    needs_full_retrain: bool = False
    needs_repair_audit: bool = False
    # The ensembles to which a copy job has yet to copy this shard's records.
    copy_target_ids: tuple[int, ...] = ()
    # The retention cutoff of the next train job, and that of the last committed one.
    cutoff_day: int = 0
    trained_cutoff_day: int = 0
    undated_count: int = 0
    # An earlier release stored the shard's objects, and no rewrite job has been committed since.
    needs_migration: bool = False
    # No leader may adopt an attempt on this shard through this id.
    closed_attempt_id: int = 0
    # Train jobs have failed persistently, and none has succeeded since.
    has_failed_training: bool = False
    # The ledger archive may lack the version that applied `trained_cutoff_day`, so a rollback could undo it unnoticed.
    has_unarchived_expiry: bool = False
    # The last reset removed the records that were erased through this sequence, without counting them.
    reset_sequence: int = 0
    # It outlasts the attempt's trainer and leader. Read it through `scheduler.get_started_retrain`.
    started_retrain: StartedRetrain | None = None


class ErasureRecord(Struct, array_like=True, gc=False):
    status: ErasureStatus
    # Those that the ledger entry lists. Distinct, as little-endian uint16.
    shard_indexes: bytes
    # Empty if the erasure was recovered from the ledger, in which case it covers all shards of the other ensembles.
    sealed_routes: bytes = b""
    # By field of `status`, the times of the states that are reached and not yet reported (`control/erasure/`).
    pending_times: dict[str, float] | None = None
    # It was admitted before a recovery until which no disk could hold unread records.
    precedes_unread_data: bool = False


class BatchRecord(Struct, array_like=True):
    batch: Batch
    filtered_sequence: int
    # Empty. Formats 1 to 6 stored one ensemble's route here (`migrations/old_control_states.py`).
    unsealed_route: bytes
    is_bulk: bool
    sealed_routes: bytes = b""


class ResultTotal(Struct, gc=False):
    """The sums of one erasure's results in one ensemble."""

    result_count: int = 0
    record_count: int = 0
    id_count: int = 0
    unmatched_count: int = 0


class Erasure(Struct, eq=False):
    """A Struct is created several times faster than a dataclass, and a failover creates one for each erasure."""

    record: ErasureRecord
    # Erasures of the same single shard share one list.
    shards: list["Shard"]
    received_time: float
    # An individual erasure names few ids and did not arrive in a wave.
    is_individual: bool
    # The numbers of its shards whose required, trained and clean sequences are still below its sequence.
    unenforced_count: int = 0
    untrained_count: int = 0
    unclean_count: int = 0
    # For the progress of a wave: the number of its shards in the ensembles that were built at its admission.
    built_shard_count: int = 0
    # Above 0 if it counts towards that progress.
    ids_per_shard: float = 0
    # Its last model is committed, and no predictor has applied that version yet.
    awaits_activation: bool = False
    results: list[ShardResult] = msgspec.field(default_factory=list)
    # An ordered set of the keys that hold them (`results.py`).
    result_keys: dict[str, None] = msgspec.field(default_factory=dict)
    # By ensemble id. They cover a prefix of `results`, so read them through `results.update_totals`.
    result_totals: dict[int, ResultTotal] = msgspec.field(default_factory=dict)
    # When its current stage on each path started, or infinity if it is not traced (`control/erasure/stages.py`).
    acknowledgment_stage_time: float = math.inf
    retrain_stage_time: float = math.inf
    # The finish and the start of the last of its published jobs to finish.
    last_finish_time: float = -math.inf
    last_start_time: float = -math.inf

    @property
    def sequence(self) -> int:
        return self.record.status.sequence


@dataclass(slots=True, eq=False)
class UncompactedBatch:
    record: BatchRecord
    commit_time: float
    # An ordered set of the shards whose `first_batch` it is.
    first_shards: dict["Shard", None] = field(default_factory=dict)
    # A rewrite job must compact it: ingest would soon be refused, or it may hold records of an erasure that is clean.
    is_excess: bool = False
    delays_purge: bool = False


@dataclass(slots=True, eq=False)
class Attempt:
    """One run of a job. Its objects stay on the disks while it is open."""

    job: Job
    trainer_id: str
    start_time: float
    # How long it was expected to wait behind its trainer's earlier jobs.
    queue_seconds: float = 0
    # When the job last committed checkpoints.
    progress_time: float = -math.inf
    # When its trainer then expected it to end. Only the status uses this.
    expected_end_time: float | None = None
    # Set from the end of a train job until its model is published.
    result: FinishShardJob | None = None
    finish_time: float = math.inf
    # The announcement that told the predictors to load the model, or 0 before that.
    prefetch_number: int = 0
    # An earlier leader started the job, so `start_time` is too late.
    is_adopted: bool = False
    # The job has counted towards the speed of its node.
    has_outcome: bool = False
    # It runs within the share of its job class, so no other job takes its slot or its shard.
    is_reserved: bool = False


@dataclass(slots=True)
class Backoff:
    """The failures of one kind of job on one shard, since such a job last succeeded. Other kinds do not wait for it."""

    retry_time: float = -math.inf
    # The attempts that have failed for a cause that may lie in the shard, and when the first of them did.
    failure_count: int = 0
    first_failure_time: float = math.inf
    last_failure_time: float = -math.inf
    # Since when the train jobs of an unpromoted shard have lacked an object, while nothing showed an outage.
    first_transient_time: float = math.inf
    # When a reset last showed that the stores work, and was discarded.
    store_probe_time: float = -math.inf
    # Since when the train jobs have failed without a transient failure between them.
    first_persistent_time: float = math.inf
    timeout_count: int = 0
    # By node name, the attempts that have failed or lost their trainer.
    node_failure_counts: Counter[str] = field(default_factory=Counter)
    # Once jobs keep failing, the retry is queued like an erasure of this sequence. Otherwise 0.
    retry_sequence: int = 0


_NO_BACKOFF = Backoff()


@dataclass(slots=True, eq=False)
class Shard:
    record: ShardRecord
    # These two are those of its ensemble. `ready_sequence` is infinite during the build.
    is_promoted: bool = True
    ready_sequence: float = 0
    # A promotion waits for its ensemble to reach the vote floor.
    is_promotion_pending: bool = False
    # Erasures above the required, trained and clean sequences, in sequence order.
    unenforced: deque[Erasure] = field(default_factory=deque)
    untrained: deque[Erasure] = field(default_factory=deque)
    unclean: deque[Erasure] = field(default_factory=deque)
    # The oldest batch that it has yet to compact, and whether it has MAX_SHARD_BATCHES (`batch_matrix.py`).
    first_batch: UncompactedBatch | None = None
    has_many_batches: bool = False
    attempt: Attempt | None = None
    # Repeats a late `attempt` on another node. The first of the two to report progress closes the other.
    speculative_attempt: Attempt | None = None
    # What `min_slice_seconds` implied when this leader took over. It is not stored, because the setting may fall again.
    paced_training_seconds: float = 0
    # The highest sequences of its individual erasures and of its other ones.
    last_individual_sequence: int = 0
    last_wave_sequence: int = 0
    # When the last train job was published, erasures were waiting that had come too late to restart it.
    has_backlog: bool = False
    is_model_lost: bool = False
    # Its next copy job has no targets (`read_checks.py`), and the attempt id of the last one that succeeded.
    needs_read_check: bool = False
    copied_attempt_id: int = 0
    # Since when the shard has had records that no model has seen, and erased records in its segments.
    untrained_time: float | None = None
    unclean_time: float | None = None
    # When the last published train job started, and when it was published.
    last_training_time: float = -math.inf
    last_publication_time: float = -math.inf
    # The node that has the checkpoint from which the next job on new records starts.
    last_node_name: str = ""
    # The last train job dropped checkpoints, because memory was short.
    lacks_checkpoints: bool = False
    backoffs: defaultdict[JobKind, Backoff] = field(default_factory=lambda: defaultdict(Backoff))
    error: str | None = None
    # The train jobs of this unpromoted shard keep losing their trainers, or one has hung and delayed a purge.
    is_crashing: bool = False
    # The next rewrite job is a reset: it applies every tombstone and discards the checkpoints, in place of a train job.
    needs_reset: bool = False
    # An audit is requested while `audit_ticket` is above the attempt id of the last finished audit.
    audit_ticket: int = 0
    audited_attempt_id: int = 0
    # Since when a request has waited without an audit attempt that finished or failed.
    audit_request_time: float = math.inf
    # The last model of an unpromoted shard, which outlives its fence until its audit ends or a train job starts.
    retained_model: ModelReference | None = None
    audit_outcome: AuditOutcome | None = None
    # The last audit attempts that ended with an error instead of an outcome, oldest first.
    failed_audit_attempt_ids: tuple[int, ...] = ()

    @property
    def full_training_seconds(self) -> float:
        """The expected duration of a retrain from nothing."""
        return max(self.record.full_training_seconds, self.paced_training_seconds)

    @property
    def has_priority(self) -> bool:
        """Whether the shard is retrained like a promoted one, and acknowledgments wait for its swaps."""
        return self.is_promoted or self.is_promotion_pending

    @property
    def is_built(self) -> bool:
        """Whether the shard's ensemble can answer predictions."""
        return self.ready_sequence < math.inf

    @property
    def is_voting(self) -> bool:
        return self.record.model is not None

    @property
    def is_empty(self) -> bool:
        return self.record.record_count == 0 and self.first_batch is None

    @property
    def has_individual_erasure(self) -> bool:
        return self.last_individual_sequence > self.record.trained_sequence

    @property
    def is_in_wave(self) -> bool:
        return self.last_wave_sequence > self.record.trained_sequence

    @property
    def awaits_audit_repair(self) -> bool:
        """A retrain from nothing also restores dropped checkpoints, and the model is then correct."""
        return self.record.has_failed_audit and self.record.needs_full_retrain

    @property
    def needs_model(self) -> bool:
        record = self.record
        is_dropped = record.model is None and record.record_count > 0
        return self.is_model_lost or record.needs_full_retrain or record.has_failed_training or is_dropped

    @property
    def is_training_retried(self) -> bool:
        """Whether a train job has failed since the last publication."""
        return self.get_backoff("train").last_failure_time > -math.inf

    @property
    def needs_copy_job(self) -> bool:
        return self.needs_read_check or bool(self.record.copy_target_ids)

    @property
    def is_expiring(self) -> bool:
        return self.record.trained_cutoff_day < self.record.cutoff_day

    def get_backoff(self, kind: JobKind) -> Backoff:
        """The caller must not change the result. Unlike `backoffs[kind]`, this creates none for each job."""
        return self.backoffs.get(kind, _NO_BACKOFF)

    def get_untrained_batch_number(self) -> int | None:
        if self.record.untrained_batch_number is not None:
            return self.record.untrained_batch_number
        return self.first_batch.record.batch.number if self.first_batch else None


def get_shard_key(shard_index: int) -> str:
    return f"{SHARD_PREFIX}{shard_index}"


def get_batch_key(batch_number: int) -> str:
    return f"{BATCH_PREFIX}{batch_number}"


def get_erasure_key(erasure_id: str) -> str:
    return f"{ERASURE_PREFIX}{erasure_id}"


def get_result_key(result: ShardResult) -> str:
    return f"{RESULT_PREFIX}{result.erasure_id}/{result.shard_index}"


def create_erasure_record(erasure: LedgerErasure, sequence: int) -> ErasureRecord:
    """Return the record of `erasure` in the state `queued`."""
    status = ErasureStatus(
        erasure.id,
        sequence,
        len(erasure.tombstones) // TOMBSTONE_BYTES,
        erasure.received_at,
        deadline_seconds=erasure.deadline_seconds,
        requested_at=erasure.requested_at,
        requested_by=erasure.requested_by,
        reference=erasure.reference,
    )
    return ErasureRecord(status, encode_shard_indexes(decode_shard_indexes(erasure.shard_indexes)))


def decode_shard_indexes(data: bytes) -> list[int]:
    """Return the distinct little-endian uint16 values of `data` in ascending order."""
    if len(data) < _MIN_VECTORIZED_BYTES:
        return sorted(set(array("H", data)))
    return list(decode_index_array(data).tolist())


def decode_index_array(data: bytes) -> NDArray[np.intp]:
    return np.bincount(np.frombuffer(data, "<u2")).nonzero()[0]


def encode_shard_indexes(indexes: list[int]) -> bytes:
    return array("H", indexes).tobytes()
