"""The interface between `Leader` and its driver: events go in, and commands come out.

A driver starts the commands in their order, may run them concurrently, and reports each result as an event. It makes no
decision: what must be durable before what is stated in `leader.py` alone.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec import Struct

from expunge.control.state.write_batch import Changes
from expunge.formats import ErasureDetails, LedgerEntry, LedgerHead, VersionHistory
from expunge.protocol import Request

# The driver's handle for one request. The leader only passes it back in SendReply.
Caller = Any


class ClockReading(NamedTuple):
    """The clocks, read after an event has occurred and before the resulting commands start."""

    monotonic_time: float
    unix_time: float


# Commands


class SendReply(Struct, frozen=True):
    caller: Caller
    # The reply to the request, or the ExpungeError to raise in its place.
    result: Any


class Commit(Struct, frozen=True):
    """Apply `changes` to the metadata store, and report Committed. If that fails, discard the leader."""

    changes: Changes


class StepDown(Struct, frozen=True):
    """Discard the leader, so that a standby takes over."""

    reason: str


class AppendEntry(Struct, frozen=True):
    """Make `entry` durable in the ledger, and report EntryAppended."""

    entry: LedgerEntry


class WriteWatermark(Struct, frozen=True):
    """Make it durable in the ledger that `commit_number` has landed with `ledger_head`, and report WatermarkWritten."""

    commit_number: int
    ledger_head: LedgerHead
    # The committed `HeaderRecord.change_number`.
    change_number: int


class ReadFinishedErasures(Struct, frozen=True):
    """Look `erasure_ids` up in the ledger, and report FinishedErasuresRead."""

    lookup_id: int
    erasure_ids: list[str]


class StoreFinishedErasures(Struct, frozen=True):
    """Make `erasures` durable in the ledger, and report FinishedErasuresStored. They need not be purged."""

    erasures: list[ErasureDetails]


class StoreVersionHistory(Struct, frozen=True):
    """Make `history` durable in the ledger, and report VersionHistoryStored."""

    history: VersionHistory


class AppendToArchive(Struct, frozen=True):
    """Make the committed chain through `head` durable in the ledger archive, with `version` if that takes a write."""

    head: LedgerHead
    version: int
    # The last entries through `head`. The driver reads any earlier ones from the ledger.
    recent_entries: list[LedgerEntry]
    change_number: int = 0
    # See `Membership.encode_disk_list`. It is written first, so that an archive which is ahead names every disk.
    disk_list: bytes = b""


class WriteArchiveVersion(Struct, frozen=True):
    """Make the committed `disk_list`, and then `version`, durable in the ledger archive."""

    version: int
    disk_list: bytes = b""


class WriteArchiveChangeNumber(Struct, frozen=True):
    """Make the committed `disk_list`, and then `change_number`, durable in the ledger archive. Ingests wait for it."""

    change_number: int
    disk_list: bytes = b""


class ArchiveFinishedErasures(Struct, frozen=True):
    """Make `erasures` durable in the ledger archive. They need not be purged."""

    erasures: list[ErasureDetails]


# The driver reports ArchiveUpdated or ArchiveCommandFailed.
ArchiveCommand = AppendToArchive | WriteArchiveVersion | WriteArchiveChangeNumber | ArchiveFinishedErasures
# These are idempotent. If one fails, the driver reports LedgerCommandFailed, and the leader issues it again.
LedgerCommand = AppendEntry | WriteWatermark | ReadFinishedErasures | StoreFinishedErasures | StoreVersionHistory
Command = SendReply | Commit | StepDown | LedgerCommand | ArchiveCommand


# Events


class Tick(Struct, frozen=True):
    """Runs an iteration. The driver sends one periodically, and soon after `Leader.needs_iteration` becomes true."""

    # False while every standby hears from this leader directly, so that an idle leader need not commit.
    needs_heartbeats: bool = True
    # False while the ledger archive may be on the leader's own disk, with which it would be rolled back.
    is_archive_shared: bool = True
    # False while `is_archive_shared` only means that the other members are slow to answer. Purges wait for this.
    is_archive_verified: bool = True
    # With False, it only answers the polls of the predictors and the grantors.
    starts_iteration: bool = True


class RequestReceived(Struct, frozen=True):
    request: Request[Any]
    caller: Caller


class QueryReceived(Struct, frozen=True):
    """The driver's own call to the machine. `read_state` runs in the next iteration, and its result is the reply."""

    read_state: Callable[[], object]
    caller: Caller
    # If true, the iteration commits even without changes, which proves that the reply comes from the current leader,
    # and the reply waits briefly until the committed version is served.
    is_linearizable: bool


class Committed(Struct, frozen=True):
    commit_number: int


class EntryAppended(Struct, frozen=True):
    head: LedgerHead


class WatermarkWritten(Struct, frozen=True):
    commit_number: int


class FinishedErasuresRead(Struct, frozen=True):
    lookup_id: int
    erasures: dict[str, ErasureDetails]


class FinishedErasuresStored(Struct, frozen=True):
    erasure_ids: list[str]


class VersionHistoryStored(Struct, frozen=True):
    version: int


class LedgerCommandFailed(Struct, frozen=True):
    """Too few ledger nodes answered. A write may have landed all the same."""

    command: LedgerCommand
    message: str
    # The other controllers cannot write to the ledger either, so none could take over.
    is_outage_shared: bool = False


class ArchiveUpdated(Struct, frozen=True):
    command: ArchiveCommand
    # The last sequence and the highest version that the archive now holds.
    sequence: int
    version: int


class ArchiveCommandFailed(Struct, frozen=True):
    command: ArchiveCommand
    message: str


Event = (
    Tick
    | RequestReceived
    | QueryReceived
    | Committed
    | EntryAppended
    | WatermarkWritten
    | FinishedErasuresRead
    | FinishedErasuresStored
    | VersionHistoryStored
    | LedgerCommandFailed
    | ArchiveUpdated
    | ArchiveCommandFailed
)
