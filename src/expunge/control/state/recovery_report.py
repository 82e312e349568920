"""The stored report of the last recovery. It is a health problem until an operator has seen it."""

from collections.abc import Iterator, Mapping
from datetime import datetime
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from expunge.api import RecoveryAcceptance, RecoveryReport
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.errors import StateChangedError

RECOVERY_KEY = "recovery"
_MAX_LISTED_NAMES = 5


class RecoveryRecord(Struct, frozen=True, array_like=True):
    report: RecoveryReport
    # "printed": a restore has shown the report, which clears the health problem. Only "accepted" keeps a later recovery
    # from repeating it.
    state: Literal["new", "printed", "accepted"]
    # No records were lost since the start of this epoch, so the cluster has those of every backup made since.
    complete_epoch: int


class RecoveryTracker:
    def __init__(self, write_batch: WriteBatch, stored: Mapping[str, bytes]) -> None:
        self._write_batch = write_batch
        self._record = next(load_values(stored, RECOVERY_KEY, RecoveryRecord), None)

    def get_unseen_report(self) -> RecoveryReport | None:
        return self._record.report if self._record and self._record.state == "new" else None

    def accept_report(self, seen_version: int | None) -> RecoveryAcceptance:
        """A repeat commits too, so that a deposed leader cannot answer it."""
        if self._record and seen_version is not None and seen_version < self._record.report.version:
            raise StateChangedError("the cluster has recovered since this request was sent: read the new report first")
        self._record = self._record and replace(self._record, state="accepted")
        self._write_batch.save(RECOVERY_KEY, self._record)
        return RecoveryAcceptance(self._record.report if self._record else None)


def describe_findings(report: RecoveryReport) -> Iterator[str]:
    """Yield one paragraph for each loss or change of `report`, and none if the recovery lost and changed nothing."""
    if report.lost_erasure_ids:
        yield f"These erasures are lost. Send them again before any traffic: {join_names(report.lost_erasure_ids)}."
    if report.lost_sequence is not None:
        yield (
            f"No copy of the ledger has the entry with sequence {report.lost_sequence}, and later ones may be lost too."
            " Send the erasures of that time again."
        )
    if report.has_unread_archive:
        yield (
            "A ledger archive could not be read. If disks were lost or rolled back, send the erasures since their time"
            " again."
        )
    if report.erasures_unknown_since is not None:
        yield (
            f"Any erasures {_describe_period(report.erasures_unknown_since)} are lost, unless a surviving ledger had"
            " them. Send them again before any traffic, and ingest the records of that time again."
        )
    if report.changes_lost_since is not None:
        yield (
            f"Any records, corrections and changes of ensembles {_describe_period(report.changes_lost_since)} are lost,"
            f" and ensemble {report.ensemble} is served. Repeat them, or restore a later backup."
        )
    if report.changes_unknown_since is not None and report.changes_lost_since is None:
        yield (
            "The disks were rolled back. If the ledger archive was unreachable when the cluster stopped, records,"
            f" corrections and changes of ensembles {_describe_period(report.changes_unknown_since)} may be lost."
            " Repeat those of that outage."
        )
    if report.missing_keys:
        yield (
            f"No disk has a valid copy of {join_names(report.missing_keys)}. Records that neither the backup nor"
            " another object holds are missing, so ingest them again."
        )
    if report.previous_ensemble is not None:
        yield f"Ensemble {report.ensemble} is now served instead of {report.previous_ensemble}."
    if report.rebuilt_ensembles:
        yield f"These ensembles lacked records, and are built again: {join_names(report.rebuilt_ensembles)}."
    if report.undeleted_ensembles:
        yield (
            "These deleted ensembles have returned unpromoted, to supply their records. Delete them again once the"
            f" cluster has settled: {join_names(report.undeleted_ensembles)}."
        )


def _describe_period(since: datetime) -> str:
    return f"since {since:%Y-%m-%d %H:%M:%S} UTC" if since.timestamp() else "since an unknown time"


def join_names(names: list[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAMES
    return ", ".join(names[:_MAX_LISTED_NAMES]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")
