"""For each record, when the clients sent it, erased it, and were told so. A time of infinity means never."""

import bisect
import functools
from collections import Counter, defaultdict
from datetime import datetime
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from expunge.api import ErasureInfo
from expunge.data.records.placement import compute_shard_indexes
from expunge.privacy.bodies import SignedReceipt
from faults.history import (
    DiskDeclaration,
    Erasure,
    ErasureCall,
    History,
    IngestCall,
    Outage,
    PredictCall,
    ReceiptCall,
    Record,
    Restore,
    Setup,
)
from faults.layouts import get_specification

# The most by which a time that the cluster states may differ from the harness's clock.
CLOCK_TOLERANCE_SECONDS = 0.1


class Violation(NamedTuple):
    # P1 to P8; "receipt" for a false statement in one; "API" for a reply that the interface excludes; "control" if a
    # check lacks its evidence; "health" for a verdict that the requests contradict.
    promise: str
    message: str


class ErasureReport(NamedTuple):
    """The state of an erasure, from a reply about it or from a receipt."""

    sent_at: float
    replied_at: float
    info: ErasureInfo
    # The counts in a user's receipt cover that user alone, and a receipt omits those that a recovery has lost.
    has_total_counts: bool = True

    def __str__(self) -> str:
        return f"{msgspec.json.encode(self.info).decode()} at {self.replied_at:.3f}"


def _find_declaration_time(history: History, restore: Restore) -> float:
    """Return when the last lost disk of `restore` was declared destroyed, or 0. A confirmed declaration is final."""
    directory_ids, declared_at = set(restore.lost_directory_ids), 0.0
    for item in history.select_events(DiskDeclaration):
        if item.directory_id in directory_ids and item.ended_at > restore.restored_at:
            declared_at = item.ended_at
            if item.is_confirmed:
                directory_ids.remove(item.directory_id)
    return declared_at


class Facts:
    def __init__(self, history: History) -> None:
        self.history = history
        self.counts: Counter[str] = Counter()
        setup = next(history.select_events(Setup))
        self.config, self._unix_time_offset = setup.config, setup.unix_time_offset
        self.records = list(history.select_events(Record))
        self.predictions = [call for call in history.select_events(PredictCall) if call.status == 200]
        self.receipts = [
            (call, msgspec.json.decode(call.document, type=SignedReceipt).receipt)
            for call in history.select_events(ReceiptCall)
            if call.status == 200
        ]
        self.has_ensembles, self.has_shipped_defaults = setup.has_ensembles, setup.has_shipped_defaults
        # The shard index of each record, by the name of an ensemble.
        self.get_shard_indexes = functools.cache(
            functools.partial(self.compute_shard_indexes, [record.user_id for record in self.records])
        )
        kinds = np.array([record.kind for record in self.records])
        self.is_background, self.is_retained = kinds == "background", kinds == "retained"
        self.is_canary = self.is_retained | (kinds == "canary")
        self.user_record_indexes: dict[str, list[int]] = defaultdict(list)
        # By record id: a record and its correction.
        self._revision_indexes: dict[str, list[int]] = defaultdict(list)
        for record in self.records:
            self.user_record_indexes[record.user_id].append(record.index)
            self._revision_indexes[record.record_id].append(record.index)
        self.restores = list(history.select_events(Restore))
        # For each restore, the time until which the cluster could not exclude that a disk holds unread records.
        self.unread_disk_until = [
            max(restore.unread_disk_until, _find_declaration_time(history, restore)) for restore in self.restores
        ]
        self.outages = list(history.select_events(Outage))
        # By digest, the record indexes of each model that `check_versions` has trained.
        self.model_record_indexes: dict[str, np.ndarray] = {}
        self._add_ingests()
        corrections = [record for record in self.records if record.superseded_index is not None]
        self.correction_indexes = np.array([record.index for record in corrections], np.int64)
        self.superseded_indexes = np.array([record.superseded_index for record in corrections], np.int64)
        self.correction_sent_at = self._create_infinite_array()
        self.correction_sent_at[self.superseded_indexes] = self.ingest_sent_at[self.correction_indexes]
        self._collect_erasure_reports()
        self.erasure_sent_at, self.erasure_durable_at = self._create_infinite_array(), self._create_infinite_array()
        self.erasure_received_at, self.acknowledged_at = self._create_infinite_array(), self._create_infinite_array()
        self.first_clean_versions = self._create_infinite_array()
        # A rollback of every disk undoes the purges since its snapshot, until the cluster reports them again.
        self.purge_times_by_epoch = [self._create_infinite_array() for _ in range(len(self.restores) + 1)]
        self.purged_at = self.purge_times_by_epoch[0]
        for number in self.erasures:
            self._add_erasure(number)
        # A record must stay until this time.
        self.removal_sent_at = np.minimum(self.erasure_sent_at, self.correction_sent_at)

    def get_epoch(self, version: int) -> int:
        """Return the number of restores before `version`."""
        return bisect.bisect_right(self.restores, version, key=lambda restore: restore.version)

    def get_epoch_at(self, time: float) -> int:
        return bisect.bisect_right(self.restores, time, key=lambda restore: restore.restored_at)

    def list_restores(self, start_time: float, end_time: float) -> list[Restore]:
        return self.restores[self.get_epoch_at(start_time) : self.get_epoch_at(end_time)]

    def list_target_indexes(self, number: int) -> list[int]:
        erasure = self.erasures[number]
        indexes = [index for target in erasure.record_indexes for index in self.list_revision_indexes(target)]
        return indexes + [index for user_id in erasure.user_ids for index in self.user_record_indexes[user_id]]

    def list_revision_indexes(self, index: int) -> list[int]:
        return self._revision_indexes[self.records[index].record_id]

    def get_send_time(self, number: int) -> float:
        # A run that is cut short cancels calls, which are then not recorded.
        return min((call.sent_at for call in self.erasure_calls[number]), default=-np.inf)

    def compute_shard_indexes(self, user_ids: list[str], ensemble_name: str) -> np.ndarray:
        return compute_shard_indexes(
            pa.array(user_ids, pa.large_string()), get_specification(self.config, ensemble_name).ensemble
        )

    def convert_time(self, stated_time: datetime) -> float:
        return stated_time.timestamp() - self._unix_time_offset

    def get_event_time(self, report: ErasureReport, stated_time: datetime) -> float:
        """Return the latest time at which the event can have occurred, if `report` is true."""
        return min(report.replied_at, self.convert_time(stated_time) + CLOCK_TOLERANCE_SECONDS)

    def _create_infinite_array(self) -> np.ndarray:
        return np.full(len(self.records), np.inf)

    def _add_ingests(self) -> None:
        self.ingest_sent_at = self._create_infinite_array()
        # By epoch: the first acknowledgment of an ingest that no restore before that epoch may have lost.
        self.ingested_at = [self._create_infinite_array() for _ in range(len(self.restores) + 1)]
        for call in self.history.select_events(IngestCall):
            np.minimum.at(self.ingest_sent_at, call.record_indexes, call.sent_at)
            if call.status == 200:
                epoch = self.get_epoch_at(call.replied_at)
                np.minimum.at(self.ingested_at[epoch], call.record_indexes, call.replied_at)
        for restore, earlier, later in zip(self.restores, self.ingested_at, self.ingested_at[1:], strict=False):
            is_kept = np.isin([record.text for record in self.records], restore.surviving_texts)
            is_kept |= earlier < (np.inf if restore.records_lost_since is None else restore.records_lost_since)
            np.minimum(later, earlier, out=later, where=is_kept)
            is_recovered = np.isin([record.text for record in self.records], restore.recovered_texts)
            for epoch in range(self.get_epoch(restore.version)):
                np.minimum(later, self.ingested_at[epoch], out=later, where=is_recovered)

    def _collect_erasure_reports(self) -> None:
        self.erasures = {erasure.number: erasure for erasure in self.history.select_events(Erasure)}
        self.erasure_calls: dict[int, list[ErasureCall]] = defaultdict(list)
        # Requests for the same targets have the same id.
        self.erasure_numbers: dict[str, set[int]] = {}
        reports = defaultdict(list)
        for call in self.history.select_events(ErasureCall):
            self.erasure_calls[call.number].append(call)
            if call.info:
                self.erasure_numbers.setdefault(call.info.id, set()).add(call.number)
                reports[call.number].append(ErasureReport(call.sent_at, call.replied_at, call.info))
        for call, receipt in self.receipts:
            for part in receipt.erasures:
                info = msgspec.convert(part, ErasureInfo, from_attributes=True)
                has_total_counts = part.scope == "request" and part.matched_records is not None
                for number in self.erasure_numbers.get(part.id, ()):
                    reports[number].append(ErasureReport(call.sent_at, call.replied_at, info, has_total_counts))
        # In the order of the replies.
        self.erasure_reports = {number: self._select_binding_reports(reports[number]) for number in self.erasures}

    def _select_binding_reports(self, reports: list[ErasureReport]) -> list[ErasureReport]:
        """Omit the `queued` reports before a loss of the ledger: only an acknowledgment waits for the archive."""
        acknowledged_at = min((item.replied_at for item in reports if item.info.state != "queued"), default=np.inf)
        return [
            report
            for report in sorted(reports, key=lambda report: report.replied_at)
            if not any(restore.has_lost_ledger for restore in self.list_restores(report.replied_at, acknowledged_at))
        ]

    def _add_erasure(self, number: int) -> None:
        indexes = np.array(self.list_target_indexes(number), np.int64)
        np.minimum.at(self.erasure_sent_at, indexes, self.get_send_time(number))
        for report in self.erasure_reports[number]:
            info = report.info
            np.minimum.at(self.erasure_durable_at, indexes, report.replied_at)
            np.minimum.at(self.erasure_received_at, indexes, self.get_event_time(report, info.received_at))
            if info.acknowledged_at:
                np.minimum.at(self.acknowledged_at, indexes, self.get_event_time(report, info.acknowledged_at))
                np.minimum.at(self.first_clean_versions, indexes, info.first_clean_version)
            if info.purged_at:
                self._add_purge(indexes, self.get_event_time(report, info.purged_at), report.replied_at)

    def _add_purge(self, indexes: np.ndarray, purged_at: float, replied_at: float) -> None:
        for purge_times, restore in zip(self.purge_times_by_epoch, [*self.restores, None], strict=True):
            np.minimum.at(purge_times, indexes, purged_at)
            if restore and replied_at < restore.restored_at and (restore.disks_rolled_back_to or np.inf) < purged_at:
                return
