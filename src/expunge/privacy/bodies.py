"""The JSON bodies of the privacy routes, shared by the gateway and the SDK."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from expunge.api import RecordKey
from expunge.catalog import DEFAULT_ENSEMBLE_NAME
from expunge.formats import ErasureState

# Version 2 has another page for an erasure that matched no record. Version 3 adds the ensemble of each shard.
# Version 4 says that the counts of a retrained erasure are "unknown", where the others say "not yet known".
# Version 5 adds the pretrained bases. Version 6 adds the caller and the reference of each erasure.
# Version 7 does not say that the models of an erasure with lost counts were retrained, since a shard may have none.
RECEIPT_FORMAT_VERSIONS = (1, 2, 3, 4, 5, 6, 7)
# In one request for the receipts of a list of users. The reply has about 1.4 kB for each.
MAX_RECEIPT_USERS = 20_000
MAX_ARCHIVE_CHECK_IDS = 1000

# What an erasure names, as far as a receipt shows it. "user" and "records" occur in the receipt of one user.
ErasureScope = Literal["user", "records", "request"]
VersionReason = Literal[
    "after_first_clean_version",
    "shard_retrained",
    "shard_not_voting",
    "before_erasure",
    "voters_unknown",
    "records_only",
    "not_erased",
]


class StrictBody(Struct, frozen=True, forbid_unknown_fields=True):
    """A request, or signed data. Neither may hold a field that its reader would ignore."""


class ReceiptRequest(StrictBody, frozen=True):
    """Either `erasure_id` or `user_id`. `check_version` needs `user_id`."""

    erasure_id: str | None = None
    user_id: str | int | None = None
    check_version: Annotated[int, Meta(ge=0, lt=2**53)] | None = None
    verbatim_ids: bool | None = None


class ShardReceipt(StrictBody, frozen=True, omit_defaults=True):
    """Both values are None until the shard is retrained. The digest stays None if no record remains in the shard."""

    index: int
    matched_records: int | None
    model_digest: str | None
    # None if the cluster has only ever had one ensemble.
    ensemble: str | None = None


class ErasureReceipt(StrictBody, frozen=True, omit_defaults=True):
    id: str
    scope: ErasureScope
    state: ErasureState
    received_at: datetime
    acknowledged_at: datetime | None
    retrained_at: datetime | None
    purged_at: datetime | None
    first_clean_version: int | None
    # In the receipt of one user, the counts and the shards cover that user alone.
    id_count: int
    matched_records: int | None
    unmatched_count: int | None
    shards: list[ShardReceipt]
    requested_by: str | None = None
    reference: str | None = None

    def has_lost_counts(self) -> bool:
        return self.retrained_at is not None and self.matched_records is None


class VersionCheck(StrictBody, frozen=True):
    version: int
    could_include_user: bool
    reason: VersionReason
    explanation: str


class BaseReceipt(StrictBody, frozen=True):
    """The pretrained files from which the models of an ensemble start. No erasure changes them."""

    ensemble: str
    name: str
    sha256: str


class Receipt(StrictBody, frozen=True, omit_defaults=True):
    """The signed data. It holds no float, so that its canonical form is the same in every language."""

    format_version: int
    key_fingerprint: str
    issued_at: datetime
    user_id: str | None
    erasures: list[ErasureReceipt]
    version_check: VersionCheck | None
    purge_meaning: str
    not_covered: list[str]
    bases: tuple[BaseReceipt, ...] = ()


class SignedReceipt(StrictBody, frozen=True):
    receipt: Receipt
    # Ed25519, in hexadecimal.
    signature: str


class ReceiptKey(Struct, frozen=True):
    # The key that signs now, followed by the cluster's other keys if `receipt_key` was ever rotated.
    public_key_pem: str
    # Of the key that signs now.
    key_fingerprint: str


class UserIdList(StrictBody, frozen=True):
    user_ids: list[str | int]
    verbatim_ids: bool | None = None


class TargetList(StrictBody, frozen=True):
    user_ids: list[str | int] = []
    records: list[RecordKey] = []
    verbatim_ids: bool | None = None


class RecordKeyList(StrictBody, frozen=True):
    records: list[RecordKey]
    verbatim_ids: bool | None = None


class IdIndexList(Struct, frozen=True):
    # Into the request's `user_ids`.
    indexes: list[int]


class CanonicalIdList(Struct, frozen=True):
    # In the order of the request's `user_ids`. None where an erasure would refuse the id.
    user_ids: list[str | None]


class DamagedId(Struct, frozen=True):
    """A damaged spelling of a requested id, and the number of records that are stored under it."""

    user_id: str
    record_count: int


class DamagedIdList(Struct, frozen=True):
    damaged_ids: list[DamagedId]


class ErasureIdList(StrictBody, frozen=True):
    erasure_ids: Annotated[list[str], Meta(max_length=MAX_ARCHIVE_CHECK_IDS)]


class ArchiveCheck(Struct, frozen=True):
    """The other erasures of the request are queued, and the ledger archive does not have them yet."""

    # These survive a restore or a rollback of every disk.
    archived_ids: list[str]
    # The cluster does not know these, so a restore or a rollback has lost them.
    missing_ids: list[str]


class UserRequest(StrictBody, frozen=True):
    user_id: str | int
    verbatim_ids: bool | None = None


class ConflictList(Struct, frozen=True):
    # The record ids for which one user has several records of the same revision.
    record_ids: list[str]


class UserReceipts(Struct, frozen=True):
    # In the order of the request's `user_ids`. None where no erasure names the user.
    receipts: list[SignedReceipt | None]


class UserMatches(Struct, frozen=True):
    """The lists are in the order of the request's `user_ids`."""

    matched_records: list[int]
    # An earlier erasure removed the whole user or, in a preview of records, that record.
    is_already_erased: list[bool]
    # Two spellings of one id count once.
    total_matched_records: int


class ErasurePreview(UserMatches, frozen=True):
    # The ensemble whose shards were read. The parts of a preview add up only if they have the same.
    ensemble_id: int = 0


class StageDurations(Struct, frozen=True):
    """Times from the receipt of an erasure to one state. The first three fields cover those that have reached it."""

    count: int
    median_seconds: float | None
    worst_seconds: float | None
    pending_count: int
    oldest_pending_seconds: float | None


class DeadlineMiss(Struct, frozen=True):
    id: str
    received_at: datetime
    # None while the erasure is queued; `waited_seconds` then runs to the time of the report.
    acknowledged_at: datetime | None
    waited_seconds: float
    # The deadline that this erasure had.
    deadline_seconds: float


class RequestTimes(Struct, frozen=True):
    """An erasure whose caller gave its own time of the request."""

    id: str
    requested_at: datetime
    received_at: datetime
    acknowledged_at: datetime | None
    purged_at: datetime | None


class CallerSummary(Struct, frozen=True):
    # None for the erasures from releases before 0.8.0.
    requested_by: str | None
    erasure_count: int
    # Without repeats, as in the report.
    id_count: int


class ErasureReference(Struct, frozen=True):
    """An erasure whose caller gave a reference."""

    id: str
    requested_by: str | None
    reference: str
    received_at: datetime
    purged_at: datetime | None


class NoMatch(Struct, frozen=True):
    id: str
    received_at: datetime
    id_count: int
    unmatched_count: int


class ShardAudit(Struct, frozen=True):
    index: int
    result: Literal["passed", "failed", "not_audited"]
    last_audit_at: datetime | None
    ensemble: str = DEFAULT_ENSEMBLE_NAME


class ErasureReport(Struct, frozen=True):
    """The erasures with `since` <= received_at < `until`. The audits are those of now, whatever the period."""

    created_at: datetime
    since: datetime | None
    until: datetime | None
    # The current setting. Each erasure is judged by the one at its receipt.
    deadline_seconds: float
    erasure_count: int
    # A user or a record counts once in the life of the cluster, for the first erasure that names it.
    id_count: int
    matched_records: int
    acknowledged: StageDurations
    retrained: StageDurations
    purged: StageDurations
    deadline_misses: list[DeadlineMiss]
    no_matches: list[NoMatch]
    audit_interval_seconds: float
    # One for each shard that has records.
    audits: list[ShardAudit]
    request_times: tuple[RequestTimes, ...] = ()
    # The erasures whose counts are lost. If there are any, `matched_records` is a lower bound.
    uncounted_erasure_count: int = 0
    # The ids that an earlier erasure had named. Neither `id_count` nor `no_matches` counts them.
    repeated_id_count: int = 0
    callers: tuple[CallerSummary, ...] = ()
    references: tuple[ErasureReference, ...] = ()
