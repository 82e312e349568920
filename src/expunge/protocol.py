"""The requests that processes send to the leader, and their replies. The rules of `formats.py` apply to them too."""

from datetime import date
from typing import Generic, Literal, TypeVar

from msgspec import field

from expunge.catalog import Catalog, EnsembleDefinition, ModelFingerprint, PinRole, Routes, SlotResources
from expunge.config import NodeConfig, Quorum, QuorumAction, TrainingSpecification
from expunge.format_versions import MAX_CLUSTER_VERSION, get_release
from expunge.formats import (
    Batch,
    BatchObject,
    ClusterIdentity,
    ErasureDetails,
    ErasureStatus,
    LedgerHead,
    Message,
    ModelReference,
    ObjectReference,
    ShardResult,
    VersionHeader,
    VersionHistory,
    Voter,
    VoterPage,
    parse_object_key,
)
from expunge.identity.claims import Incarnation

Reply = TypeVar("Reply")


class PlacedNode(NodeConfig, frozen=True):
    """A member and its part of the stored placement. A field of type NodeConfig accepts only its `get_config()`."""

    # For each ensemble id, `local_index * REPLICA_COUNT + owner_index` of each owned shard, as little-endian uint16.
    owned_shards: tuple[tuple[int, bytes], ...] = ()

    def get_config(self) -> NodeConfig:
        return NodeConfig(self.name, self.host, self.base_port, self.zone)


class Request(Message, Generic[Reply], frozen=True):
    """A call between processes. The type argument is the type of its reply."""


# A worker's trainers and predictors send its name as their `node_name`. The name of a node cannot contain a colon.
WORKER_NAME_PREFIX = "worker:"


def is_worker_name(node_name: str) -> bool:
    return node_name.startswith(WORKER_NAME_PREFIX)


# Trainers

JobKind = Literal["train", "rewrite", "audit", "copy"]
# The leader ignores AnnounceJobEnd from a trainer that has this many announced jobs.
MAX_ENDING_JOBS = 7


class ShardSnapshot(Message, frozen=True):
    """A shard's records: those of `manifest` and `batches`, less the tombstones through `erasure_sequence`."""

    shard_index: int
    manifest: ObjectReference | None
    batches: list[Batch]
    # `batches` holds every batch through this number that has records of the shard and is not in `manifest`.
    batch_number: int
    erasure_sequence: int
    ledger_head: LedgerHead
    model: ModelReference | None
    # The job drops the checkpoints of `manifest` and trains from nothing.
    ignores_checkpoints: bool = False
    # The records that are dated before this day since 1970 are left out too.
    cutoff_day: int = 0
    # The shard awaits the repair of a failed audit, so `model` and the checkpoints may be wrong.
    has_failed_audit: bool = False
    # The shard loses its model with this rewrite, so the job also removes the expired and superseded records.
    is_reset: bool = False
    # The sequence of the last large ledger entry. A trainer that lacks it reads only the tombstones of this shard.
    large_entry_sequence: int = 0
    # This rewrite job also replaces each partition in which an earlier release may have left an erased record's value.
    is_migration: bool = False


class Job(Message, frozen=True):
    """One attempt on one shard.

    train:   compact the batches, apply the tombstones, and train from the longest valid checkpoint prefix.
    rewrite: compact the batches and remove erased records from segments, without training.
    audit:   train from nothing on the records that `snapshot.model` states, and compare the weights.
    copy:    write the remaining records as batches for the shards of `copy_targets`. Without any, only read them.
    """

    attempt_id: int
    kind: JobKind
    snapshot: ShardSnapshot
    # The shard's ensemble.
    ensemble: EnsembleDefinition
    copy_targets: tuple[EnsembleDefinition, ...] = ()
    # The job is expected to take a few milliseconds, so its trainer gets several at once, without AnnounceJobEnd.
    is_pipelined: bool = False
    # False if no job is likely to wait for the slot, so that AnnounceJobEnd would only load the leader.
    should_announce_end: bool = True


class PollJobs(Request["JobAssignment"], frozen=True):
    """A trainer's heartbeat. The reply waits briefly for the assignment to differ from `known_attempt_ids`."""

    trainer_id: str
    node_name: str
    known_attempt_ids: list[int]
    # For a new leader to adopt. With None, the trainer sends them only after `JobAssignment.requests_offers`.
    offers: "tuple[OfferedJob, ...] | None" = ()
    resources: SlotResources = SlotResources()
    # The `compute_nodes_digest` of the last nodes that the caller has received. While it is current, a reply has none.
    nodes_digest: bytes = b""


class JobAssignment(Message, frozen=True):
    """The trainer cancels every attempt that `attempt_ids` lacks. It has one rewrite job and one other, at most,
    besides those whose end it has announced.
    """

    attempt_ids: list[int]
    new_jobs: list[Job]
    nodes: list[PlacedNode]
    requests_offers: bool = False
    # The plug-in ensembles of the catalog. The trainer ends the child processes of all others.
    plug_in_ensemble_ids: tuple[int, ...] = ()
    # One trainer runs the conformance checks of this ensemble, and sends ReportModelCheck.
    unchecked_ensemble: EnsembleDefinition | None = None


class AnnounceJobEnd(Request[None], frozen=True):
    """The job's computation ends soon, so the trainer can take its next job. Raises AttemptClosedError."""

    attempt_id: int


class CommitCheckpoints(Request[None], frozen=True):
    """Replace the manifest with one that differs only in its checkpoints. Raises AttemptClosedError."""

    attempt_id: int
    manifest: ObjectReference
    # The trainer's estimate of the job's remaining duration, for the status. 0 is unknown.
    remaining_seconds: float = 0


class FinishShardJob(Request[None], frozen=True):
    """The result of a train or rewrite job. The objects are durable, apart from checkpoints."""

    attempt_id: int
    ledger_head: LedgerHead
    manifest: ObjectReference
    record_count: int
    has_erased_records: bool
    # The remaining fields describe a train job. `model` is None if no records remain. A rewrite job sets
    # `model` only if it has migrated the voting model, whose weights stay the same.
    model: ModelReference | None = None
    results: tuple[ShardResult, ...] = ()
    slice_count: int = 0
    trained_slice_count: int = 0
    # The estimated duration of a retrain from nothing; 0 if this job trained no slice.
    full_training_seconds: float = 0
    # The records without a date. A rewrite job reports it too.
    undated_count: int = 0
    # The node with the only copy of the checkpoint before the last slice, if there is one.
    checkpoint_node_name: str = ""
    has_dropped_checkpoints: bool = False


class OfferedJob(Message, frozen=True):
    """A train job that is running, or has recently finished with `result`. See `control/scheduling/adoption.py`."""

    job: Job
    result: FinishShardJob | None = None


class AuditOutcome(Message, frozen=True):
    served_digest: bytes
    computed_digest: bytes
    record_count: int
    erasure_sequence: int
    # Differences between the environments of the training and of the audit, if the model depends on them.
    note: str = ""


class FinishAudit(Request[None], frozen=True):
    attempt_id: int
    ledger_head: LedgerHead
    outcome: AuditOutcome


class CopiedBatch(Message, frozen=True):
    """The fields are those of CommitBatch."""

    object: BatchObject
    routes: Routes


class FinishCopy(Request[None], frozen=True):
    attempt_id: int
    ledger_head: LedgerHead
    batches: list[CopiedBatch]


# Its `ledger_head` ends the chain whose tombstones the job applied. It must be that of the job's snapshot.
JobReport = FinishShardJob | FinishAudit | FinishCopy


class FailJob(Request[None], frozen=True):
    attempt_id: int
    message: str
    # The job raised UnavailableError, which says nothing about the model or the records.
    is_transient: bool = False


# Predictors


class PollVersion(Request["VersionUpdate"], frozen=True, kw_only=True):
    """A predictor's heartbeat. The reply waits briefly for a version to load or to apply, or a model to prefetch."""

    predictor_id: str
    # Rises with each poll. A predictor sends a new one whenever a field changes, and they may overtake each other.
    number: int
    node_name: str
    url: str = ""
    known_version: int
    known_active_version: int
    applied_version: int
    # The versions that the predictor holds, and has not applied.
    loaded_versions: tuple[int, ...] = ()
    has_lease: bool
    # Why a predictor that has answered before refuses predictions now.
    stop_reason: str | None = None
    # The highest `prefetch_number` that the predictor has received, and the highest that it has finished loading.
    known_prefetch_number: int = 0
    loaded_prefetch_number: int = 0
    predictions_per_second: float = 0
    # The ready ensembles whose voters the predictor has loaded at least once.
    loaded_ensemble_ids: tuple[int, ...] = ()
    # The models that no reachable node had when a version last failed to load.
    unreadable_keys: tuple[str, ...] = ()
    # The id of each ensemble whose plug-in the predictor cannot load, with the reason.
    model_errors: tuple[tuple[int, str], ...] = ()
    # See `PollJobs`.
    nodes_digest: bytes = b""
    max_cluster_version: int = MAX_CLUSTER_VERSION


class ReleasePredictor(Request[None], frozen=True):
    """The predictor has stopped for good."""

    predictor_id: str


class PageDelta(Message, frozen=True):
    changed: VoterPage
    dropped_indexes: frozenset[int]


class VersionUpdate(Message, frozen=True):
    """A committed version, with the pages that changed after `known_version`. See `control/versions/activation.py`."""

    header: VersionHeader
    pages: dict[int, VoterPage]
    prefetch_number: int
    nodes: list[PlacedNode]
    # With a new `prefetch_number`: every announced model that is not yet committed, by shard index.
    announced_voters: dict[int, Voter | None] = field(default_factory=dict)
    # These replace `pages` if `known_version` is recent. See `control/state/deltas.py`.
    page_deltas: dict[int, PageDelta] = field(default_factory=dict)
    active_version: int = 0
    # `announced_voters` omits these shards, whose models are those of the announcement `known_prefetch_number`.
    repeated_indexes: tuple[int, ...] = ()
    # By page, the shards that `page_deltas` omits for the same reason. See `control/versions/announced_voters.py`.
    omitted_indexes: dict[int, tuple[int, ...]] = field(default_factory=dict)
    omitted_digest: bytes = b""


# Grantors


class GrantorReport(Message, frozen=True):
    """All zero until the grantor is initialized. `control/quorum/grantor.py` defines the terms."""

    generation: int = 0
    commit_number: int = 0
    enforced_version: int = 0


class GrantorUpdate(Message, frozen=True):
    """The leader's state at one commit."""

    commit_number: int
    generation: int
    member_names: tuple[str, ...]
    committed_version: int
    min_version: int
    # How long after the poll's arrival a version below `min_version`, or that one, may still be served. Infinite if
    # `min_version` enforces every erasure.
    countdown_seconds: float
    # The longest lease that any process of this grantor may have granted, and that may be unexpired.
    max_lease_seconds: float
    # The value of `CLUSTER_ID_KEY`.
    cluster_id: bytes = b""
    # The time since the start of a pause of the controller, if it has not checked for a replacement since.
    unchecked_seconds: float = 0
    # The leader's setting, once the ledger archive has it. No grantor exceeds it, so a replacement waits long enough.
    long_lease_seconds: float = 0
    # The unchecked time after the start of a pause that shortens no lease, because a replacement waits as much longer.
    allowed_unchecked_seconds: float = 0


class PollGrantor(Request[GrantorUpdate], frozen=True):
    """The reply waits briefly for a change. If `is_linearizable`, it follows a commit that starts after the poll."""

    node_name: str
    report: GrantorReport
    is_linearizable: bool
    lease_seconds: float
    # Every grant of the node's earlier grantor processes has expired.
    has_recovered: bool
    known_min_version: int
    # `PollSweep.node_disk_id`. See `control/nodes/seat_disks.py`. Empty under `expunge up`, and before 0.9.0.
    disk_id: str = ""


# Stores


class ShardReferences(Message, frozen=True):
    shard_index: int
    manifest: ObjectReference | None
    model: ObjectReference | None


class SkippedAttempts(Message, frozen=True):
    """An inclusive range of ids whose outcome the state does not know. See `control/state/skipped_attempts.py`."""

    first_attempt_id: int
    last_attempt_id: int
    # The disks that a recovery has read since.
    read_disk_ids: frozenset[str] = frozenset()
    # The batches that a recovery has built from partial copies and committed. Repair copies them to any disk.
    committed_keys: frozenset[str] = frozenset()
    # An automatic recovery has skipped these ids without reading the archive, and so has not applied their erasures.
    has_unread_archive: bool = False


class UnreadData(Message, frozen=True):
    """The segments and batches that no restore has read, and that the state does not know.

    They may be the only copy of their records. A store keeps them, and confirms no sweep while it does, until a restore
    merges or discards them.
    """

    # Of the objects with lower attempt ids, the last restore has read only those on `read_disk_ids`.
    epoch_start: int
    read_disk_ids: frozenset[str]
    damaged_keys: frozenset[str]
    skipped: tuple[SkippedAttempts, ...] = ()

    def list_attempt_ranges(self, disk_id: str | None) -> list[range]:
        """Return the ids of the unread objects on `disk_id`. None is the bucket, which every restore reads."""
        ranges = [range(self.epoch_start)] if disk_id is not None and disk_id not in self.read_disk_ids else []
        return ranges + [
            range(item.first_attempt_id, item.last_attempt_id + 1)
            for item in self.skipped
            if not (item.read_disk_ids if disk_id is None else disk_id in item.read_disk_ids)
        ]

    def covers_key(self, key: str, disk_id: str | None) -> bool:
        """Return whether the copy of `key` on `disk_id`, whatever its kind, is damaged or has an unread attempt id."""
        if key in self.damaged_keys:
            return True
        if any(key in item.committed_keys for item in self.skipped):
            return False
        _, attempt_id = parse_object_key(key)
        return any(attempt_id in attempt_ids for attempt_ids in self.list_attempt_ranges(disk_id))


class SweepDelta(Message, frozen=True):
    """The view lists only the shards in `changed_indexes`, the new batches, and the nodes if they have changed.

    The rest is as in `base_round` of the same term.
    """

    base_round: int
    changed_indexes: frozenset[int]
    dropped_batches: frozenset[ObjectReference] = frozenset()


class SweepView(Message, frozen=True):
    """All references at one commit. An unreferenced object is garbage for ever unless its attempt is open."""

    leader_term: int
    round: int
    # Attempts above `last_attempt_id` count as open.
    last_attempt_id: int
    open_attempt_ids: list[int]
    # A pinned shard appears more than once.
    shards: list[ShardReferences]
    batches: list[ObjectReference]
    nodes: list[PlacedNode]
    unread_data: UnreadData | None = None
    # These two concern the receiving store alone. `control/nodes/membership.py` defines the terms.
    is_draining: bool = False
    previous_directories: tuple[str, ...] = ()
    # None only before a store's first view.
    catalog: Catalog | None = None
    delta: SweepDelta | None = None
    # The successor of `PollSweep.disk_list`, or empty if that is current.
    disk_list: bytes = b""
    # That of the leader, by which a store judges the claim on the bucket prefix.
    incarnation: Incarnation = Incarnation()
    # The removed nodes that still hand over their copies.
    draining_nodes: tuple[NodeConfig, ...] = ()


class PollSweep(Request[SweepView], frozen=True):
    """A store's heartbeat, which also joins it to the cluster. Raises ForbiddenError for a removed `disk_id`."""

    node: NodeConfig
    disk_id: str
    # The last view that the store has swept completely, temporary files included.
    swept_term: int = 0
    swept_round: int = 0
    # Durable objects that this store should hold and does not, and those of which no store has a valid copy.
    missing_copy_count: int = 0
    lost_keys: tuple[str, ...] = ()
    # The nodes among which the store divided the copies for that count. Empty before its first count, and None with s3.
    counted_node_names: frozenset[str] | None = None
    # The members whose stores do not answer this one's heartbeats.
    unreachable_nodes: tuple[NodeConfig, ...] = ()
    # With s3, a failure of a request, until a later check of the bucket or read of the object has succeeded.
    bucket_error: str = ""
    free_bytes: int = 0
    # The store refuses batches.
    is_disk_full: bool = False
    # The processes that the node is configured to run.
    trainer_count: int = 0
    predictor_count: int = 0
    # The node directory's absolute path. Empty under `expunge up`, whose nodes move together with their metadata.
    directory: str = ""
    # Those of `SweepView.previous_directories` that hold no objects, and those of them that this process saw with some.
    absent_directories: tuple[str, ...] = ()
    deleted_directories: tuple[str, ...] = ()
    # The last `SweepView.disk_list` that the store has saved. See `control/nodes/membership.py`.
    disk_list: bytes = b""
    # False once a removed disk is drained.
    may_hold_objects: bool = False
    # The store keeps objects of `SweepView.unread_data`.
    has_unread_data: bool = False
    # The store keeps records from before its start, because it has yet to read some referenced manifest.
    awaits_manifests: bool = False
    # The highest attempt id that the store has seen on its disk, in the bucket or in a view.
    last_attempt_id: int = 0
    # The conformance check that the plug-in failed on this node.
    model_error: str = ""
    # A view that the store holds, from which the reply may be a delta.
    known_term: int = 0
    known_round: int = 0
    # The disk's throughput when it was last busy.
    disk_bytes_per_second: float | None = None
    oldest_unwritten_seconds: float = 0
    # Replaces `disk_list` unless it is empty. A leader that needs the list itself raises StateChangedError.
    disk_list_digest: bytes = b""
    # The Unix time at which the node's certificate expires, if that is soon or past.
    certificate_expiry_time: float | None = None
    # Why the node keeps the previous content of a file of secrets or certificates.
    reload_error: str = ""

    release: str = field(default_factory=get_release)
    max_cluster_version: int = MAX_CLUSTER_VERSION
    # The store will soon refuse batches, and the compaction of those that it holds would make room.
    needs_compaction: bool = False
    # Differs in a copy of the node directory's files, which has the same `disk_id`. Empty before 0.9.0.
    copy_id: str = ""
    # Unlike `disk_id`, it does not change with the objects directory. See `PollGrantor.disk_id`. Empty before 0.9.0.
    node_disk_id: str = ""
    # No peer has confirmed, directly before this poll, that the address of `node` leads to the sender. A leader that
    # needs the confirmation raises ConflictError.
    is_address_unconfirmed: bool = False
    # The bases among `missing_copy_count`. Empty before 0.9.0.
    missing_base_digests: tuple[str, ...] = ()
    # The third copies among `missing_copy_count` that their writers may still be sending. 0 before 0.9.0.
    in_flight_copy_count: int = 0
    # The store's last write has failed, although the disk is not full. False before 0.9.0.
    is_disk_failing: bool = False
    # The node is configured to run a gateway, which sends `GetActivity.node_name`. False before 0.9.0.
    has_gateway: bool = False


# Gateways


class IngestAttempt(Message, frozen=True):
    """The batch must be filtered through `ledger_head` before it is written."""

    attempt_id: int
    ledger_head: LedgerHead
    nodes: list[PlacedNode]
    # The batch holds its records in the layout of each of these ensembles.
    catalog: Catalog
    cutoff_day: int = 0
    # The gateway collects small requests for this long before it opens its next attempt for them.
    pause_seconds: float = 0
    # See ShardSnapshot. A gateway that lacks that entry reads only the tombstones of the batch's users.
    large_entry_sequence: int = 0


class OpenIngest(Request[IngestAttempt], frozen=True):
    """Raises OverloadedError while too many batches are uncompacted."""

    is_bulk: bool = False


class CommitBatch(Request[int], frozen=True):
    """Close the attempt, and return the batch number. `object` is None if there is nothing to commit."""

    attempt_id: int
    object: BatchObject | None
    # The shards that have records in the batch, for every ensemble.
    routes: Routes
    is_bulk: bool
    # The first four bytes of the keyed hash of each record's user. None if the batch may hold any user.
    user_prefixes: bytes | None = None


class ErasureRequest(Message, frozen=True):
    id: str
    # Time since the gateway first received the request.
    waited_seconds: float
    tombstones: bytes
    shard_indexes: bytes
    # The caller's own time of the request.
    requested_at: float | None = None
    routes: Routes | None = None
    # See ErasureStatus.
    requested_by: str | None = None
    reference: str | None = None


class SubmitErasures(Request[list[ErasureStatus]], frozen=True):
    """Make the erasures durable. A known id joins the original erasure."""

    erasures: list[ErasureRequest]
    # The gateway's Unix time, from which a leader that was stalled learns how long the request was in its socket.
    sent_at: float | None = None
    # The ensembles that the erasures were routed for. If one is missing, the leader raises CatalogChangedError.
    routed_ensemble_ids: tuple[int, ...] = (0,)
    announcement_ids: tuple[int, ...] = ()


class AnnounceErasure(Request[None], frozen=True):
    """The gateway is receiving a long list. Other lists briefly wait for it, so that they share one ledger entry."""

    announcement_id: int


class SubmitUserLists(SubmitErasures, frozen=True):
    """The `tombstones` of each erasure are packed, and are being sent to the ledger nodes too (`StageUserList`)."""


class GetErasures(Request[list[ErasureStatus]], frozen=True):
    """Return the statuses of the unfinished erasures among `ids`, or of all. Finished ones are in the ledger."""

    ids: list[str] | None


class GetErasureDetails(Request[ErasureDetails | None], frozen=True):
    id: str


class ErasureChanges(Message, frozen=True):
    """`statuses` is None if the cursor was not valid, in which case the caller has missed changes."""

    leader_term: int
    cursor: int
    statuses: list[ErasureStatus] | None
    nodes: list[PlacedNode]
    worker_predictor_urls: tuple[str, ...]
    catalog: Catalog
    # The nodes that are no members any more, and whose predictors have polled the leader recently.
    running_removed_names: tuple[str, ...] = ()


class PollErasureChanges(Request[ErasureChanges], frozen=True):
    leader_term: int
    cursor: int
    # The erasures whose changes the reply waits for and reports. None stands for all.
    ids: frozenset[str] | None = None
    # See `PollJobs`.
    nodes_digest: bytes = b""


class FeedPosition(Message, frozen=True):
    """A position in the list of status changes that a leader keeps in memory."""

    leader_term: int
    # The leader's clock at the start of its term. A term's number can repeat after a rollback of every disk.
    start_time: float
    index: int


class FeedPage(Message, frozen=True):
    # None if the leader lacks the changes at the requested position. `position` is then the end of its list.
    statuses: list[ErasureStatus] | None
    position: FeedPosition
    is_truncated: bool
    ledger_head: LedgerHead
    # Every erasure through this sequence is purged, and has left the leader.
    finished_sequence: int
    # The ledger archive has every entry through this sequence. 0 from a leader of release 0.8.0.
    archived_sequence: int = 0


class ReadFeed(Request[FeedPage], frozen=True):
    """Return one page of the status changes from `position` on. It is answered at once, and needs no commit."""

    position: FeedPosition | None


class Pin(Message, frozen=True):
    id: int
    snapshot: ShardSnapshot
    nodes: list[PlacedNode]


class PinShard(Request[Pin], frozen=True):
    """Keep a shard's objects from the sweeper until ReleasePin, a timeout or a change of leader."""

    shard_index: int
    # Refuse while copy jobs may still add older records to the shard.
    needs_all_records: bool = False


class ReleasePin(Request[None], frozen=True):
    pin_id: int


class RequestAudit(Request[int], frozen=True):
    """Queue an audit, and return a ticket for PollAudit."""

    shard_index: int


class PollAudit(Request[AuditOutcome | None], frozen=True):
    """Wait briefly for an audit that started after `ticket` was issued."""

    shard_index: int
    ticket: int


class RemoveNode(Request[None], frozen=True):
    name: str
    # The node's disk as the caller saw it, or empty if it saw none. None accepts any disk.
    disk_id: str | None = None
    # Removes only the current disk, and only if the cluster can spare it (`control/nodes/drain.py`).
    is_drain: bool = False


class QuorumProgress(Message, frozen=True):
    quorum: Quorum
    # What `quorum.change` waited for at the leader's last attempt to advance it.
    wait_reason: str | None = None


class ChangeQuorum(Request[QuorumProgress], frozen=True):
    """Start the change if it is necessary and no other is in progress. It is complete once the reply has no change."""

    action: QuorumAction
    name: str
    # The generation of the quorum that the caller saw. None accepts any.
    generation: int | None = None


class EnsembleRevisions(Message, frozen=True):
    """Each request that changes an ensemble has a revision. A later one states the `revision` that its caller saw."""

    current: int
    # The revision of each name's last change, including the names of deleted ensembles.
    by_name: dict[str, int]


class GetEnsembleRevisions(Request[EnsembleRevisions], frozen=True):
    pass


class VersionEnsembles(Message, frozen=True):
    first_version: int
    last_version: int
    promoted_name: str
    # By name, the ids of the ensembles that were built.
    ids: dict[str, int]


class GetVersionEnsembles(Request[VersionEnsembles | None], frozen=True):
    version: int


class CheckVersionServed(Request[bool], frozen=True):
    version: int


class CreateEnsemble(Request[Catalog], frozen=True):
    name: str
    specification: TrainingSpecification
    model_version: str
    revision: int | None = None
    request_digest: bytes = b""


class PromoteEnsemble(Request[Catalog], frozen=True):
    name: str
    revision: int | None = None


class DeleteEnsemble(Request[Catalog], frozen=True):
    """It names the id, so that a late repeat cannot delete a new ensemble of the same name."""

    ensemble_id: int
    revision: int | None = None
    # Delete it even if the promoted ensemble has lost records. A leader before 0.9.0 always does.
    accepts_loss: bool = False


class PinModel(Request[EnsembleDefinition], frozen=True):
    """Store `fingerprint` unless `role` has a pin or the other pin contradicts it. Return the committed definition."""

    ensemble_id: int
    role: PinRole
    fingerprint: ModelFingerprint


class UnpinEnsemble(Request[Catalog], frozen=True):
    """Remove both pins, so that the next trainer and the next predictor set them again."""

    name: str
    revision: int | None = None


class SetThresholds(Request[Catalog], frozen=True):
    """Replace `EnsembleDefinition.thresholds`."""

    name: str
    thresholds: tuple[tuple[str, float], ...]
    revision: int | None = None


class FinalizeUpgrade(Request[Catalog], frozen=True):
    """Raise `cluster_version` to the leader's highest. Raises ConflictError unless every process supports that."""


class ReportModelCheck(Request[None], frozen=True):
    ensemble_id: int
    # See `EnsembleDefinition.check_error`.
    error: str
    # An unpin during the checks has removed the training pin, and this report prevents the checks that would set it.
    fingerprint: ModelFingerprint


class ConfirmRetention(Request[bytes], frozen=True):
    """Return the JSON of `api.RetentionStatus`."""

    max_age_days: int
    # The request is refused if it would confirm a later cutoff.
    seen_cutoff: date | None = None


class AcceptRecovery(Request[bytes], frozen=True):
    """Return the JSON of `api.RecoveryAcceptance`."""

    # The request is refused if the report is of a later version.
    seen_version: int | None = None


class GetCatalog(Request[Catalog], frozen=True):
    pass


class GetLedgerHead(Request[LedgerHead], frozen=True):
    pass


class GetClusterStatus(Request[bytes], frozen=True):
    """Return the JSON of `api.ClusterStatus`."""

    # None stands for the promoted ensemble.
    ensemble_name: str | None = None


ACKNOWLEDGMENT_BOUNDS_SECONDS = (
    0.01,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    5,
    10,
    30,
    60,
    120,
    300,
    600,
    900,
    1800,
    3600,
)


class StageTotal(Message, frozen=True):
    """The erasures of one kind that have passed one stage, and their time in it (`control/erasure/stages.py`)."""

    kind: str
    stage: str
    count: int
    seconds: float


class ClusterActivity(Message, frozen=True):
    """At most a second old. The fields from `acknowledgment_counts` on count from the start of the leader's term."""

    voter_count: int
    vote_floor: int
    queued_count: int
    oldest_queued_seconds: float
    # None in the first second of a term, before the predictors have reported to this leader.
    predictions_per_second: float | None
    # Erasures by the time from receipt to acknowledgment: one count for each of the bounds, and one for the rest.
    acknowledgment_counts: list[int]
    acknowledgment_seconds: float
    missed_deadline_count: int
    stage_totals: list[StageTotal] = field(default_factory=list)
    # By the name of a job class, the jobs that have started.
    started_job_counts: dict[str, int] = field(default_factory=dict)


class GetActivity(Request[ClusterActivity], frozen=True):
    # Set in a gateway's periodic request, which is its heartbeat. Empty before 0.9.0.
    node_name: str = ""


class GetVersionHistory(Request[VersionHistory], frozen=True):
    """Return the history that the leader has not yet moved to the ledger."""


class WatchLeader(Request[int | None], frozen=True):
    """A standby's call. Return the last commit's number, or None if the next is late. Raises NotLeaderError."""

    node_name: str
    leader_id: bytes
    # The standby's previous call got a number, so it is not about to take over.
    has_received_heartbeat: bool
    # The standby can open a new connection to another controller, and none to the leader.
    is_connection_refused: bool = False


class ProbeLeader(Request[ClusterIdentity], frozen=True):
    """Raises NotLeaderError unless this controller leads, and no commit of it is overdue."""

    # The caller's `describe_object_store`. A node with another one than the controller's finds no leader.
    object_store: str | None = None
    # A standby refuses only after this time, and answers at once if it takes over meanwhile.
    wait_seconds: float = 0
