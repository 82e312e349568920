"""The JSON bodies and limits of the public HTTP interface, shared by the servers and the SDK."""

import re
from datetime import UTC, date, datetime
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from expunge.catalog import DEFAULT_ENSEMBLE_NAME
from expunge.config import Share, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.formats import ErasureState, ErasureStatus

MAX_TEXT_BYTES = 64 * 1024
MAX_ID_BYTES = 1024
# A revision shares one word of the record hash's input with two flags.
MAX_REVISION = 2**62 - 1
MAX_PREDICT_INPUTS = 1024
MAX_INGEST_RECORDS = 10_000
MAX_ERASURE_IDS = 100_000
MAX_REFERENCE_BYTES = 256
MAX_JSON_BODY_BYTES = 128 * 1024**2
MAX_ARROW_BODY_BYTES = 256 * 1024**2
ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"


Health = Literal["healthy", "degraded", "down"]
# The health that a problem implies. A notice leaves the cluster healthy.
Severity = Literal["notice", "degraded", "down"]


class ErrorBody(Struct, frozen=True):
    error: str
    code: str


class Problem(Struct, frozen=True):
    code: str
    message: str
    severity: Severity


class StatusErrorBody(ErrorBody, frozen=True):
    """The body of `GET /v1/status` when no leader answers it."""

    health: Health
    problems: list[Problem]


class LabelOutput(Struct, frozen=True):
    scores: list[float]
    labels: list[int]


class Prediction(Struct, frozen=True):
    version: int
    # With `label_names`, these two are the output of `default_label_name`, or else empty.
    scores: list[float]
    labels: list[int]
    voting_shards: int
    total_shards: int
    ensemble: str = DEFAULT_ENSEMBLE_NAME
    # By each of the ensemble's `label_names`.
    outputs: dict[str, LabelOutput] = {}


class ItemResult(Struct, frozen=True, omit_defaults=True, gc=False):
    """The result of one item of a request with `per_item=true`. Only an ingest suppresses or expires an item."""

    status: Literal["accepted", "suppressed", "expired", "invalid"]
    # Why the item is invalid, and in which field, if it concerns one.
    reason: str | None = None
    field: str | None = None


ACCEPTED_ITEM = ItemResult("accepted")


class IngestResult(Struct, frozen=True, omit_defaults=True):
    accepted: int
    suppressed: int
    # Accepted records without `created_at`. They join the earliest slices, so each costs a long retrain.
    undated: int
    # The records are in the vote once the status's `trained_batch_number` reaches this.
    batch_number: int
    # Records that are dated before the retention cutoff. They do not count as accepted.
    expired: int = 0
    # With `per_item=true`, in the order of the request's records.
    items: list[ItemResult] | None = None


class RecordKey(Struct, frozen=True, forbid_unknown_fields=True):
    user_id: str | int
    record_id: str | int


class IngestRules(Struct, frozen=True):
    """The settings besides the specification that decide whether a record is valid."""

    user_id_pattern: str | None
    # If true, a date before 1970-01-02 is refused.
    has_retention: bool
    # What any ensemble reads. `default_label_name` is one of the names if an ensemble reads `label`.
    label_names: tuple[str, ...] = ()
    default_label_name: str | None = None
    extra_feature_count: int = 0
    # "+" if phone numbers with that sign may have been stored, and "" for those without.
    phone_signs: tuple[str, ...] = ()


class ErasureBody(Struct, frozen=True, forbid_unknown_fields=True):
    # Go and Java write null for a field that is not set.
    user_ids: tuple[str | int, ...] | None = None
    records: tuple[RecordKey, ...] | None = None
    # Accept damaged spellings, so that an id that was stored in one can be erased.
    verbatim_ids: bool | None = None
    # When the user asked, by the caller's records. Reports show it; it does not move the deadline.
    requested_at: Annotated[datetime, Meta(tz=True)] | None = None
    # The caller's label, such as a ticket number. It is kept for ever, so it must not hold a user id.
    reference: str | None = None


def normalize_reference(reference: object) -> str | None:
    """Return None for an empty `reference`. Raises InvalidInputError, which does not quote it."""
    if reference is None or reference == "":
        return None
    if not isinstance(reference, str):
        raise InvalidInputError(f"reference must be a string, not {type(reference).__name__}")
    if len(reference.encode(errors="replace")) > MAX_REFERENCE_BYTES:
        raise InvalidInputError(f"reference must have at most {MAX_REFERENCE_BYTES} bytes in UTF-8")
    if re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", reference):
        raise InvalidInputError("reference must be one line of valid Unicode, without control characters")
    return reference


class ErasureInfo(Struct, frozen=True):
    id: str
    state: ErasureState
    received_at: datetime
    acknowledged_at: datetime | None
    retrained_at: datetime | None
    purged_at: datetime | None
    first_clean_version: int | None
    # Both are None until `retrained`, and stay None if a recovery or an ensemble's deletion has lost a job's results.
    matched_records: int | None
    unmatched_count: int | None
    requested_at: datetime | None = None
    # The name of the token of the first request. None for an erasure from a release before 0.8.0.
    requested_by: str | None = None
    reference: str | None = None


class ErasureFeedPage(Struct, frozen=True):
    # One item for each change of state, with the erasure as it then was.
    erasures: list[ErasureInfo]
    cursor: str
    # The next page is ready.
    has_more: bool = False


class ErasureItemResults(Struct, frozen=True):
    """The reply to an erasure with `per_item=true`. The lists are in the order of the request's."""

    # It names the accepted items. None if there is none.
    erasure: ErasureInfo | None
    user_ids: list[ItemResult]
    records: list[ItemResult]


# A request of an erasure with this header is answered without the search for damaged spellings of its ids.
DEFER_ID_SEARCH_HEADER = "Expunge-Defer-Id-Search"
# They make a request that is delivered late fail. A gateway of release 0.8.0 ignores them.
SEEN_VERSION_HEADER = "Expunge-Seen-Version"
SEEN_CUTOFF_HEADER = "Expunge-Seen-Cutoff"
# Marks a node's removal as a drain. A gateway of release 0.8.0 ignores it, but refuses an unknown query parameter.
DRAIN_HEADER = "Expunge-Drain"


class DeferredIdSearch(Struct, frozen=True):
    """The field that a reply has in addition to those of ErasureInfo, if its caller must search for damaged ids."""

    needs_id_search: bool = False


class NodeSecrets(Struct, frozen=True):
    name: str
    # Equal on nodes that use the same secrets. None if the node does not answer.
    fingerprint: str | None
    # Why the node does not answer, or keeps the previous content of its secrets file.
    error: str = ""
    # The node's managed etcd member has yet to restart with the authorities of these secrets.
    has_outdated_etcd: bool = False


class SecretsReport(Struct, frozen=True):
    cluster_id: str
    nodes: list[NodeSecrets]


class ShardStatus(Struct, frozen=True):
    index: int
    state: Literal["voting", "dropped", "empty"]
    model_digest: str | None
    record_count: int
    erasure_sequence: int
    # The kind of the running job.
    job: str | None
    queued_erasures: int
    slice_count: int
    # Train jobs committed so far, and the slices that the last one trained.
    training_count: int
    last_trained_slice_count: int
    has_failed_audit: bool
    error: str | None
    # When the last audit finished, scheduled or requested. `has_failed_audit` is its result.
    last_audit_at: datetime | None = None
    # Why a dropped shard does not vote: "erasure", "first_training", "failed_audit" or "no_model".
    drop_reason: str | None = None
    # From 1, among the shards that wait for a slot to retrain for erasures.
    queue_position: int | None = None
    # How long `job` has run.
    job_seconds: float | None = None


class NodeStatus(Struct, frozen=True):
    name: str
    is_store_up: bool
    trainer_count: int
    predictor_count: int
    missing_copy_count: int
    free_bytes: int
    # The store refuses new records.
    is_disk_full: bool = False
    # False until the store has reported to this leader. The three fields above are then unknown.
    has_reported: bool = True
    # Processes that the node is configured to run, and that do not report although its store does.
    missing_trainer_count: int = 0
    missing_predictor_count: int = 0
    zone: str | None = None
    # The age of the oldest model or checkpoint that is only in the store's memory.
    oldest_unwritten_seconds: float = 0
    # Changes when the node starts with an empty directory. A removal may state it as a precondition.
    disk_id: str = ""
    # The version of its package, once it has reported.
    release: str | None = None
    # The nodes whose stores are up, and do not answer this node's store.
    unreachable_nodes: tuple[str, ...] = ()
    # The third copies of new objects among `missing_copy_count`, which are no problem.
    in_flight_copy_count: int = 0
    # The store's last write, within a minute, has failed although the disk is not full.
    is_disk_failing: bool = False
    # The node is configured to run a gateway, which has not called the leader for 10 s although its store does.
    is_gateway_down: bool = False


class WorkerStatus(Struct, frozen=True):
    name: str
    trainer_count: int
    # The trainers that run a job.
    busy_trainer_count: int
    predictor_count: int


class WaveProgress(Struct, frozen=True):
    """Counts of the user ids and record keys that the erasures of a wave name."""

    id_count: int
    acknowledged_id_count: int
    # An estimate, while an erasure has been retrained on only some of its shards.
    retrained_id_count: int


class QuorumStatus(Struct, frozen=True):
    members: list[str]
    # The change in progress, such as "add node-3", and what it waits for.
    change: str | None = None
    wait_reason: str | None = None
    # Rises with each stage of a change. A request may state it as a precondition.
    generation: int = 0
    # The removed member whose seat waits for a successor.
    vacancy: str | None = None


class EnsembleBody(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[ensemble]` and `[model]` tables of a configuration file. Omitted keys keep the served values."""

    ensemble: dict[str, Any] = {}
    model: dict[str, Any] = {}


class EnsembleStatus(Struct, frozen=True):
    name: str
    # Never reused, unlike the name.
    id: int
    # A `loading` ensemble is built, and some predictor has yet to load it.
    state: Literal["building", "loading", "ready", "promoted"]
    # From 0 to 1: the estimated share of the build's time that has passed.
    build_progress: float
    voting_shards: int
    total_shards: int
    record_count: int
    specification: TrainingSpecification
    # The last failed job of any of its shards, until that shard's next job succeeds.
    error: str | None = None
    # A trainer has yet to finish the plug-in's conformance checks. A failure is the problem `model_nonconforming`.
    has_pending_checks: bool = False
    # By each of `label_names`, or else for "label".
    thresholds: dict[str, float] = {}


class EnsembleList(Struct, frozen=True):
    ensembles: list[EnsembleStatus]
    # Rises with each creation, promotion and deletion. A request may state it as a precondition.
    revision: int = 0


class Promotion(Struct, frozen=True):
    ensemble: str
    # A prediction at this version comes from `ensemble`, unless the request names another.
    version: int


class ThresholdsBody(Struct, frozen=True, forbid_unknown_fields=True):
    # Omitted names keep their thresholds. Null returns a name to `[serving] threshold`.
    thresholds: dict[str, Share | None]


class ThresholdChange(Struct, frozen=True):
    ensemble: str
    # Those of all its labels.
    thresholds: dict[str, float]
    # A prediction at this version applies them.
    version: int


class DeletedEnsemble(Struct, frozen=True):
    deleted: str


class RetentionConfirmation(Struct, frozen=True, forbid_unknown_fields=True):
    max_age_days: Annotated[int, Meta(ge=1, le=36500)]


class RetentionStatus(Struct, frozen=True):
    max_age_days: int | None
    # Records that are dated before this day (UTC) have expired.
    cutoff: date | None
    # The shards, of all ensembles, that have yet to be retrained without them.
    pending_shards: int
    # The cutoff that a confirmation would put into effect.
    unconfirmed_cutoff: date | None


class RecoveryReport(Struct, frozen=True):
    """What a recovery has lost or changed. It is also stored, so a new field needs a default."""

    # The first version after the recovery.
    version: int
    recovered_at: datetime
    # The ensemble that the recovery left promoted.
    ensemble: str
    # Erasures that were accepted, and that no copy of the ledger holds.
    lost_erasure_ids: list[str]
    # The first ledger entry that is known to be lost.
    lost_sequence: int | None
    # Ingests and changes of ensembles since this time are lost. 1970 stands for all.
    changes_lost_since: datetime | None
    # Objects that the cluster is known to have used, and that no disk holds.
    missing_keys: list[str]
    # The ensemble that was promoted before, if it is another one.
    previous_ensemble: str | None
    # Ensembles that lacked many records, and answer nothing until they are built again.
    rebuilt_ensembles: list[str]
    # Deleted ensembles that have returned, unpromoted, to supply their records.
    undeleted_ensembles: list[str]
    # The operator has continued without a ledger archive, so more may be lost.
    has_unread_archive: bool
    # The ledger was lost without an archive, so any erasure since this time may be lost.
    erasures_unknown_since: datetime | None = None
    # The disks were rolled back to this time. The archive shows no later change, but misses those of its own outage.
    changes_unknown_since: datetime | None = None


class RecoveryAcceptance(Struct, frozen=True):
    # None if the cluster has no report of a recovery.
    report: RecoveryReport | None


class ClusterStatus(Struct, frozen=True):
    version: int
    is_settled: bool
    leader_node: str
    voting_shards: int
    total_shards: int
    record_count: int
    queued_erasures: int
    unpurged_erasures: int
    erasure_sequence: int
    trained_batch_number: int
    unfolded_batches: int
    deadline_seconds: float
    min_voting_share: float
    oldest_queued_seconds: float
    oldest_unpurged_seconds: float
    purge_blocking_nodes: list[str]
    median_commit_seconds: float
    warnings: list[str]
    nodes: list[NodeStatus]
    shards: list[ShardStatus]
    predictions_per_second: float = 0
    # Controllers, ledger nodes and etcd members that do not answer, such as "ledger on node-1".
    unreachable_services: tuple[str, ...] = ()
    # Set in every reply. The leader derives it from the other fields.
    health: Health | None = None
    problems: list[Problem] = []
    leader_uptime_seconds: float | None = None
    # None while no wave is running.
    wave: WaveProgress | None = None
    # Until every erasure is retrained and every dropped shard votes again. None if no trainer is up to do that.
    estimated_recovery_seconds: float | None = None
    # Set in every reply.
    quorum: QuorumStatus | None = None
    workers: list[WorkerStatus] = []
    # The slots, of nodes and workers together, that the pending retraining needs, and those that train now.
    desired_trainer_slots: int = 0
    busy_trainer_slots: int = 0
    # The ensemble that `is_settled`, `trained_batch_number`, `shards` and the counts of shards and records describe.
    ensemble: str = DEFAULT_ENSEMBLE_NAME
    ensembles: list[EnsembleStatus] = []
    # The records of `record_count` without `created_at`. They never expire.
    undated_count: int = 0
    # None if the cluster has neither the setting nor a cutoff.
    retention: RetentionStatus | None = None
    # False while no predictor has switched to `version`, which then is no use as a version token.
    is_version_served: bool = True
    # Decides which formats are written. `finalize-upgrade` raises it.
    cluster_version: int = 1


class ActivitySample(Struct, frozen=True):
    unix_time: float
    voting_shards: int
    queued_erasures: int
    oldest_queued_seconds: float
    predictions_per_second: float
    # The voters that `min_voting_share` required of the ensemble that was promoted at that time.
    vote_floor: int


class ActivityHistory(Struct, frozen=True):
    """One gateway's samples, oldest first. A second in which it reached no leader has none."""

    unix_time: float
    samples: list[ActivitySample]


class Voter(Struct, frozen=True):
    index: int
    model_digest: str
    erasure_sequence: int


class VersionInfo(Struct, frozen=True):
    version: int
    voters: list[Voter]
    ensemble: str = DEFAULT_ENSEMBLE_NAME


class Liveness(Struct, frozen=True):
    live: bool


class Readiness(Struct, frozen=True):
    ready: bool


class StopPermission(Struct, frozen=True):
    stoppable: bool


class ClusterVersion(Struct, frozen=True):
    cluster_version: int


class RemovedNode(Struct, frozen=True):
    removed: str


class PredictorList(Struct, frozen=True, omit_defaults=True):
    # With TLS this omits the workers, because the cluster's certificate authority does not verify them.
    predictor_urls: list[str]
    worker_predictor_urls: list[str] = []
    # With TLS, the authority (PEM) that verifies `worker_predictor_urls`. Trust it for no other URL.
    worker_ca_certificate: str | None = None


class AuditResult(Struct, frozen=True):
    """Both digests are None for a shard without records."""

    index: int
    is_match: bool
    served_digest: str | None
    computed_digest: str | None
    record_count: int
    erasure_sequence: int
    note: str


def convert_time(unix_time: float | None) -> datetime | None:
    return None if unix_time is None else datetime.fromtimestamp(unix_time, UTC)


def create_erasure_info(status: ErasureStatus) -> ErasureInfo:
    has_counts = status.retrained_at is not None and not status.has_partial_counts
    return ErasureInfo(
        id=status.id,
        state=status.get_state(),
        received_at=datetime.fromtimestamp(status.received_at, UTC),
        acknowledged_at=convert_time(status.acknowledged_at),
        retrained_at=convert_time(status.retrained_at),
        purged_at=convert_time(status.purged_at),
        first_clean_version=None if status.acknowledged_at is None else status.first_clean_version,
        matched_records=status.matched_records if has_counts else None,
        unmatched_count=status.unmatched_count if has_counts else None,
        requested_at=convert_time(status.requested_at),
        requested_by=status.requested_by,
        reference=status.reference,
    )
