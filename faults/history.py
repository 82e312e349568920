"""What the clients sent and received, and what the harness did. Times are seconds on the harness's monotonic clock.

`sent_at` is read before a request is written and `replied_at` after its reply is read, so a delay in the harness can
hide a violation but never invent one. `status` is the HTTP status, or 0 without a reply.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from expunge.api import ErasureInfo
from expunge.catalog import DEFAULT_ENSEMBLE_NAME
from expunge.config import Config
from expunge.privacy.bodies import ReceiptRequest

# The record with this index is never ingested. Every prediction starts with its text, whose score is the bias alone.
BASELINE_INDEX = 0
# Every wait for the cluster to recover is bounded by this.
RECOVERY_TIMEOUT_SECONDS = 180
# The ordinary faults that stop every node. An operator fault records an Outage.
OUTAGE_KINDS = ("kill_cluster", "cut_cluster_power")
# The `node` of a search of the `s3` object store.
BUCKET_NAME = "bucket"


class Event(Struct, tag=True, kw_only=True):
    pass


class Setup(Event):
    seed: int
    config: Config
    # Unix time less the harness's time.
    unix_time_offset: float
    has_ensembles: bool = False
    has_shipped_defaults: bool = False


class PublicKey(Event):
    """The key that verifies receipts, read before the first fault."""

    pem: str


class Record(Event):
    """A record that the workload may send. A `retained` record is a canary that is never erased."""

    index: int
    kind: Literal["baseline", "background", "retained", "canary"]
    user_id: str
    record_id: str
    text: str
    label: int
    created_at: str | None
    # The weights that this record's text changes. For a canary, no other text changes them.
    weight_indexes: list[int]
    revision: int = 0
    # For a correction, the index of the canary with the same record id and a lower revision.
    superseded_index: int | None = None

    def get_fields(self) -> dict[str, object]:
        names = ("user_id", "record_id", "text", "label", "revision")
        created_at = self.created_at or ("undated" if self.revision else None)
        return {name: getattr(self, name) for name in names} | {"created_at": created_at}


class Erasure(Event):
    number: int
    user_ids: list[str]
    record_indexes: list[int]


class Call(Event, kw_only=True):
    # "http", or "sdk" for a call that may consist of several requests.
    client: str
    url: str = ""
    sent_at: float
    replied_at: float
    status: int
    error: str = ""


class PredictCall(Call, kw_only=True):
    min_version: int | None
    # uint32 record indexes, float64 scores and uint8 labels.
    record_indexes: bytes
    scores: bytes = b""
    labels: bytes = b""
    version: int = 0
    voting_shards: int = 0
    # The request named `ensemble`. Otherwise that is the name in the reply, if there was one.
    is_shadow: bool = False
    ensemble: str = DEFAULT_ENSEMBLE_NAME

    def get_record_indexes(self) -> np.ndarray:
        return np.frombuffer(self.record_indexes, np.uint32)

    def get_scores(self) -> np.ndarray:
        return np.frombuffer(self.scores, np.float64)


class IngestCall(Call, kw_only=True):
    record_indexes: list[int]
    accepted: int = 0
    suppressed: int = 0


class ErasureCall(Call, kw_only=True):
    """A submission of an erasure, or a query of its state."""

    number: int
    info: ErasureInfo | None = None
    # For a submission, the state that its reply waits for.
    awaited_state: Literal["queued", "acknowledged"] | None = None


class ReceiptCall(Call, kw_only=True):
    request: ReceiptRequest
    # The JSON of the reply.
    document: bytes


class StatusCall(Call, kw_only=True):
    version: int = 0
    is_settled: bool = False
    # By shard index; None for a shard that does not vote.
    model_digests: list[str | None] = []
    ensemble: str = DEFAULT_ENSEMBLE_NAME


class HealthCall(Call, kw_only=True):
    """A gateway's verdict, which a 503 has too. `health` is empty without a reply."""

    health: str = ""
    # "code: message" of each problem.
    problems: list[str] = []
    node_names: list[str] = []


class Export(Event):
    """The user id, record id, text and label of each exported row, read while the cluster was settled at `version`."""

    version: int
    rows: list[tuple[str, str, str, int]]


class RecordListing(Event):
    """The texts of an export under load. It must reflect the ingests and erasures acknowledged before the two times."""

    source: str
    texts: list[str]
    ingested_before: float
    erased_before: float
    ended_at: float


class DiskSearch(Event):
    """For each canary token, user id and non-zero weight on one disk, the path of one file that holds it."""

    node: str
    started_at: float
    tokens: dict[str, str]
    checkpoint_weights: dict[int, str]
    model_weights: dict[int, str]


class Fault(Event):
    kind: str
    detail: str
    # The faults of one round overlap. `ended_at` is when the fault was lifted.
    round_index: int
    started_at: float
    ended_at: float
    unix_time: float


class Round(Event):
    """From the first of some overlapping faults until every service has answered again. Also the cluster's start."""

    kinds: list[str]
    started_at: float
    ended_at: float
    # The names of the quorum's members.
    members: list[str]
    # "node/role" of each process that a fault may have stopped, or cut off from its peers.
    impaired_services: set[str]


class Outage(Event):
    """An operator fault left the cluster without a leader, against assumption A6."""

    started_at: float
    ended_at: float
    stops_predictions: bool = True


class Restore(Event):
    """A restore, or a recovery from the ledger archive. The fields after the first two say what it may have lost."""

    # The cluster was started at this time, and must continue at or above this version.
    restored_at: float = 0
    version: int = 0
    has_lost_metadata: bool = False
    # Most of its copies, so that an erasure that was only queued may be gone.
    has_lost_ledger: bool = False
    # Records that were acknowledged after this time may be gone, except those that a surviving disk held.
    records_lost_since: float | None = None
    surviving_texts: list[str] = []
    # The disks hold the records again that were purged after this time.
    disks_rolled_back_to: float | None = None
    # The recovery lacked the metadata and a disk, so the epoch's erasures from before this time may lack their counts.
    unread_disk_until: float = 0
    # The NAME@ID of each disk with records that was lost. Counts may be null until each has a DiskDeclaration.
    lost_directory_ids: list[str] = []
    # A disk held these, so they must return even if an earlier recovery lacked them.
    recovered_texts: list[str] = []
    # No node ran from this time until the recovery.
    stopped_at: float = 0


class DiskDeclaration(Event):
    """A `remove-node` that declared a disk destroyed."""

    directory_id: str
    ended_at: float
    is_confirmed: bool = False


class RecoveryFailure(Event):
    """The cluster did not reach a required state in time after its faults were lifted."""

    message: str


AnyEvent = (
    Setup
    | PublicKey
    | Record
    | Erasure
    | PredictCall
    | IngestCall
    | ErasureCall
    | ReceiptCall
    | StatusCall
    | HealthCall
    | Export
    | RecordListing
    | DiskSearch
    | Fault
    | Round
    | Outage
    | Restore
    | DiskDeclaration
    | RecoveryFailure
)
EventType = TypeVar("EventType", bound=Event)


class History:
    def __init__(self, events: list[Event] | None = None) -> None:
        self.events = events or []

    def add_event(self, event: EventType) -> EventType:
        self.events.append(event)
        return event

    def select_events(self, event_type: type[EventType]) -> Iterator[EventType]:
        return (event for event in self.events if isinstance(event, event_type))

    def write_file(self, path: Path) -> None:
        path.write_bytes(msgspec.msgpack.encode(self.events))


def read_history(path: Path) -> History:
    return History(msgspec.msgpack.decode(path.read_bytes(), type=list[AnyEvent]))
