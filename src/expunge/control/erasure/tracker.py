"""Unfinished erasures, from their admission through `acknowledged` and `retrained` to `purged`.

A reported state must survive the loss of the metadata store, with its time and its counts. So it takes three steps:
1. Its time is committed in `ErasureRecord.pending_times`. Every leader therefore writes the same time.
2. The leader copies the resulting record to the ledger archive.
3. The next commit moves the time into the status, which clients see.

If the deadline passes during step 2 of an acknowledgment, steps 1 and 2 are repeated for `late_acknowledged_at`.
"""

import itertools
import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from expunge.catalog import Routes
from expunge.control.erasure.ages import AgeTracker
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.erasure.record_batches import select_batch
from expunge.control.erasure.stages import StageTracer
from expunge.control.erasure.stored_erasures import StoredErasure
from expunge.control.erasure.wave import WaveCounters
from expunge.control.scheduler import get_countdown_seconds
from expunge.control.state.entities import (
    Erasure,
    ErasureRecord,
    ResultTotal,
    Shard,
    create_erasure_record,
    encode_shard_indexes,
    get_erasure_key,
)
from expunge.control.state.results import ResultWriter, merge_results, update_totals
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.acknowledgment import Requirement
from expunge.data.tombstones.listed_shards import LISTED_ENSEMBLE_ID, is_shard_listed
from expunge.data.tombstones.sealing import ResultCipher, RouteCipher
from expunge.formats import ErasureDetails, ErasureStatus, LedgerEntry, ShardResult

# An erasure is individual if it and the other small erasures of about the last second name at most this many ids.
MAX_INDIVIDUAL_ID_COUNT = 16
# An iteration acknowledges, and purges, about this many erasures at most, so a backlog cannot delay the heartbeat.
MAX_ERASURES_PER_ITERATION = 10_000
MAX_FEED_LENGTH = 200_000
LAST_DEADLINE_MISS_KEY = "last-deadline-miss"


@dataclass(slots=True)
class Enforcement:
    """Erasures whose last shard reached their sequence in one commit."""

    erasures: list[Erasure]
    version: int
    last_sequence: int
    countdown_end_time: float
    commit_number: int | None = None
    is_active: bool = False


class ErasureTracker:
    def __init__(
        self,
        write_batch: WriteBatch,
        stored: Mapping[str, bytes],
        shards: ShardTable,
        tombstone_key: bytes,
        deadline_seconds: float,
        now: float,
    ) -> None:
        self._deadline_seconds = deadline_seconds
        self._write_batch = write_batch
        self._shards = shards
        self._cipher = RouteCipher(tombstone_key)
        self._result_cipher = ResultCipher(tombstone_key)
        self._results = ResultWriter(write_batch, shards)
        self._admitted: list[Erasure] = []
        self._newly_enforced: list[Erasure] = []
        self._newly_trained: list[Erasure] = []
        # Each version, with the erasures that are retrained once a predictor has applied it.
        self._activations: deque[tuple[int, list[Erasure]]] = deque()
        # This version has the models of every erasure that has become `retrained` in this term.
        self.retrained_version = 0
        self._enforcements: deque[Enforcement] = deque()
        # The grantors enforce these, and their acknowledgment waits only for the ledger archive.
        self._unarchived_enforcements: deque[Enforcement] = deque()
        self._recent_id_count = 0.0
        self._last_admission_time = now
        self._feed: list[ErasureStatus] = []
        self._feed_start = 0
        # Each of these is in the order of arrival at that stage.
        self.unfinished: dict[str, Erasure] = {}
        self.unenforced: dict[str, Erasure] = {}
        self.purged: dict[str, Erasure] = {}
        # The erasures with pending times whose record has no confirmed copy, and the confirmed copies before step 3.
        self.uncopied: dict[str, Erasure] = {}
        self._copied_statuses: deque[ErasureStatus] = deque()
        # The erasures whose acknowledgment was reported before a rollback, and is being reported again.
        self._reacknowledged_ids: set[str] = set()
        # By sequence, the retrained erasures whose shards reference none of their records.
        self.clean: dict[int, dict[str, Erasure]] = {}
        # The received times of the erasures that have not reached each state.
        self.unacknowledged = AgeTracker()
        self.unretrained = AgeTracker()
        self.unpurged = AgeTracker()
        self._ages_by_field = {
            "acknowledged_at": self.unacknowledged,
            "retrained_at": self.unretrained,
            "purged_at": self.unpurged,
        }
        # The sum of the shard counts of `unfinished`. Each costs three queue entries, and a result.
        self.named_shard_count = 0
        # How many purged erasures have left this tracker.
        self.evicted_count = 0
        # The highest sequence that has been in `clean`.
        self.last_clean_sequence = 0
        # The promoted shards with an erasure above their trained sequence.
        self.untrained_shards: dict[int, Shard] = {}
        # An ordered set of the shards of all ensembles with an individual erasure above their trained sequence.
        self.individual_shards: dict[Shard, None] = {}
        # When an erasure was last acknowledged after its deadline. It is durable, so that a new leader reports it too.
        self.last_deadline_miss_at = next(load_values(stored, LAST_DEADLINE_MISS_KEY, float), None)
        self.wave = WaveCounters()
        self.stages = StageTracer(now)
        # A restore removes records, and counts them, before any train job. These are the indexes of its results.
        self._restored_indexes: dict[tuple[str, int], int] = {}
        self.apply_catalog()

    def apply_catalog(self) -> None:
        """Call this after a change of the catalog. The new dispatcher gets every pending erasure as admitted."""
        catalog, promoted = self._shards.catalog, self._shards.promoted
        self._ensembles = tuple((item.id, item.name) for item in catalog.ensembles) if catalog.revision else ()
        self._single_shard_lists = (
            {} if catalog.revision else {encode_shard_indexes([shard.record.index]): [shard] for shard in promoted}
        )
        self.untrained_shards = {shard.record.index: shard for shard in promoted if shard.untrained}
        self._admitted = [erasure for erasure in self.unfinished.values() if erasure.unclean_count]

    def load_erasures(self, stored_erasures: Iterable[StoredErasure], now: float, unix_time: float) -> None:
        """Track the erasures of an earlier leader. This changes none of `stored_erasures`, so it can be repeated."""
        for stored in sorted(stored_erasures, key=StoredErasure.get_sequence):
            record = stored.get_record()
            if record.status.deadline_seconds is None:  # A restore or release 0.1.0 created the record.
                record = replace(record, status=replace(record.status, deadline_seconds=self._deadline_seconds))
            # The ledger does not replace its copy of a status with another of the same state.
            has_copy = record.status.acknowledged_at is not None or record.pending_times
            if self._ensembles and not record.status.ensembles and not has_copy:
                record = replace(record, status=replace(record.status, ensembles=self._ensembles))
            erasure = self._track_erasure(record, stored.routes, now, unix_time, is_individual=False)
            if stored.results:
                erasure.results, erasure.result_keys = merge_results(stored.results), dict.fromkeys(stored.results)
                if erasure.unclean_count:
                    self._index_restored_results(erasure)

    def _index_restored_results(self, erasure: Erasure) -> None:
        for index, result in enumerate(erasure.results):
            shard = self._shards.find_shard(result.shard_index)  # None for a sealed result.
            if shard is None or shard.record.trained_sequence < erasure.sequence:
                self._restored_indexes[result.erasure_id, result.shard_index] = index

    def admit_entry(
        self,
        entry: LedgerEntry,
        erasure_routes: Mapping[str, Routes],
        now: float,
        unix_time: float,
        has_unread_data: bool,
    ) -> None:
        """With `has_unread_data`, a disk may hold records that no job reads, and so none counts."""
        records = [create_erasure_record(erasure, entry.sequence) for erasure in entry.erasures]
        id_counts = [record.status.id_count for record in records]
        self._recent_id_count = self.count_recent_ids(now)
        self._recent_id_count += sum(id_count for id_count in id_counts if id_count <= MAX_INDIVIDUAL_ID_COUNT)
        self._last_admission_time = now
        # Until the copies that follow a restore have ended, each ensemble may hold records that the others lack.
        has_partial_counts = self._shards.pending_copy_counts[self._shards.catalog.promoted_id] > 0
        for record in records:
            record.status = replace(
                record.status,
                deadline_seconds=self._deadline_seconds,
                ensembles=self._ensembles,
                has_partial_counts=has_partial_counts or has_unread_data,
            )
            routes = erasure_routes.get(record.status.id, {})
            record.sealed_routes = self._cipher.seal_routes(routes, record.status.id)
            self._write_batch.save(get_erasure_key(record.status.id), record)
            is_individual = max(record.status.id_count, self._recent_id_count) <= MAX_INDIVIDUAL_ID_COUNT
            self._track_erasure(record, routes, now, unix_time, is_individual)

    def count_recent_ids(self, now: float) -> float:
        """Return the ids of the recent small erasures. The count decays with a time constant of one second."""
        return self._recent_id_count * math.exp(self._last_admission_time - now)

    def _track_erasure(
        self, record: ErasureRecord, routes: Routes, now: float, unix_time: float, is_individual: bool
    ) -> Erasure:
        status = record.status
        shards = self._single_shard_lists.get(record.shard_indexes)
        if shards is None:
            shards = self._shards.select_shards(record.shard_indexes, routes, status.sequence)
        received_time = now - (unix_time - status.received_at) if status.received_at < unix_time else now
        erasure = self.unfinished[status.id] = Erasure(record, shards, received_time, is_individual)
        self.named_shard_count += len(shards)
        if status.acknowledged_at is None:
            self.unacknowledged.add_time(received_time)
        if status.retrained_at is None:
            self.unretrained.add_time(received_time)
        if status.purged_at is None:
            self.unpurged.add_time(received_time)
        needs_job = False
        for shard in shards:
            if is_individual:
                shard.last_individual_sequence = status.sequence
            else:
                shard.last_wave_sequence = status.sequence
                erasure.built_shard_count += shard.ready_sequence < status.sequence
            if shard.record.required_sequence < status.sequence:
                shard.unenforced.append(erasure)
                erasure.unenforced_count += 1
            if shard.record.trained_sequence < status.sequence:
                shard.untrained.append(erasure)
                needs_job = True
                if is_individual:
                    self.individual_shards[shard] = None
                # An ensemble that could not answer at the admission delays only the purge.
                if shard.ready_sequence < status.sequence:
                    erasure.untrained_count += 1
                if shard.is_promoted:
                    self.untrained_shards[shard.record.index] = shard
            if shard.record.clean_sequence < status.sequence:
                shard.unclean.append(erasure)
                erasure.unclean_count += 1
        if needs_job:
            self._admitted.append(erasure)
        if not is_individual and status.retrained_at is None:
            if not self.wave.unretrained_erasure_count:
                self.wave = WaveCounters()
            self.wave.add_erasure(erasure)
        is_retrained = status.retrained_at is not None or "retrained_at" in (record.pending_times or ())
        if not is_retrained and not erasure.untrained_count:
            self._await_activation(erasure)
        if erasure.unenforced_count:
            self.unenforced[status.id] = erasure
        elif record.pending_times:
            self.uncopied[status.id] = erasure
        elif status.acknowledged_at is None:
            self._newly_enforced.append(erasure)
        elif status.purged_at is not None:
            self.purged[status.id] = erasure
        else:
            self._advance_erasure(erasure, unix_time)
        return erasure

    def _await_activation(self, erasure: Erasure) -> None:
        erasure.awaits_activation = True
        self._newly_trained.append(erasure)

    def take_admitted_erasures(self) -> list[Erasure]:
        """Return the erasures that were admitted or loaded since the last call, and that need a fence or a job."""
        erasures, self._admitted = self._admitted, []
        return erasures

    def add_results(self, results: Iterable[ShardResult], weights_digest: bytes) -> None:
        indexes = self._restored_indexes
        for result in results:
            # A trainer also reports the erasures that finished before a restore.
            if erasure := self.unfinished.get(result.erasure_id):
                # A build reports after the counts are final, and may have matched a batch that they do not include.
                if result.ensemble_id != LISTED_ENSEMBLE_ID and erasure.record.status.retrained_at is not None:
                    continue
                # After a restore has removed the records, the job matches none, so the restore's counts stay.
                index = indexes.pop((result.erasure_id, result.shard_index), None) if indexes else None
                kept_result = result if index is None else erasure.results[index]
                if not kept_result.weights_digest and not result.sealed_fields:
                    kept_result = replace(kept_result, weights_digest=weights_digest)
                if index is None:
                    self._results.append_result(erasure, kept_result)
                else:
                    erasure.results[index] = kept_result
                    self._results.save_changed_result(erasure, kept_result)

    def add_restored_digests(self, shard: Shard, weights_digest: bytes) -> None:
        """Complete the sealed results of a restore. The job that has just trained `shard` matched nothing to report."""
        if not self._restored_indexes or is_shard_listed(shard.record.index):
            return
        for erasure in itertools.takewhile(
            lambda item: item.sequence <= shard.record.trained_sequence, shard.untrained
        ):
            erasure_id, cipher = erasure.record.status.id, self._result_cipher
            key = erasure_id, cipher.compute_pseudonym(erasure_id, shard.record.index)
            if (index := self._restored_indexes.get(key)) is not None:
                result = erasure.results[index] = cipher.add_missing_digest(erasure.results[index], weights_digest)
                self._results.save_changed_result(erasure, result)

    def advance_shard(self, shard: Shard, unix_time: float) -> None:
        """Advance the erasures that the sequences in `shard.record` have reached."""
        for erasure in _pop_erasures(shard.unenforced, shard.record.required_sequence):
            erasure.unenforced_count -= 1
            if erasure.unenforced_count == 0:
                del self.unenforced[erasure.record.status.id]
                self._newly_enforced.append(erasure)
        _pop_erasures(shard.untrained, min(shard.record.trained_sequence, shard.ready_sequence))  # Those of its build.
        if erasures := _pop_erasures(shard.untrained, shard.record.trained_sequence):
            self._count_trained_shard(shard, erasures)
        for erasure in _pop_erasures(shard.unclean, shard.record.clean_sequence):
            erasure.unclean_count -= 1
            self._advance_erasure(erasure, unix_time)
        if not shard.has_individual_erasure:
            self.individual_shards.pop(shard, None)
        if not shard.untrained:
            self.untrained_shards.pop(shard.record.index, None)

    def _count_trained_shard(self, shard: Shard, erasures: list[Erasure]) -> None:
        attempt = shard.attempt if shard.attempt is not None and shard.attempt.result is not None else None
        if attempt:
            self.stages.record_job(erasures, attempt)
        id_count = 0.0
        for erasure in erasures:
            id_count += erasure.ids_per_shard
            erasure.untrained_count -= 1
            if not erasure.untrained_count:
                self._await_activation(erasure)
                self.stages.record_publication(erasure)
        self.wave.retrained_id_count += id_count
        if id_count and attempt:
            self.wave.count_job(shard, attempt)

    def drop_restored_results(self, shards: Iterable[Shard]) -> None:
        """Drop a restore's results for the deleted `shards`. Without a digest, each says that no record remains.

        The restore has counted in every ensemble, so the counts become partial only if the other results sum to less.
        """
        original_sums: dict[Erasure, tuple[int, int]] = {}
        for shard, erasure in ((item, pending) for item in shards for pending in item.untrained if pending.results):
            erasure_id, index = erasure.record.status.id, shard.record.index
            if not is_shard_listed(index):
                index = self._result_cipher.compute_pseudonym(erasure_id, index)
            if (position := self._restored_indexes.pop((erasure_id, index), None)) is None:
                continue
            if erasure not in original_sums and erasure.record.status.retrained_at is None:
                original_sums[erasure] = _sum_results(erasure)
            dropped_result, last_result = erasure.results[position], erasure.results.pop()
            if position < len(erasure.results):
                erasure.results[position] = last_result
                if (erasure_id, last_result.shard_index) in self._restored_indexes:
                    self._restored_indexes[erasure_id, last_result.shard_index] = position
            self._results.delete_result(erasure, dropped_result)
        for erasure, sums in original_sums.items():
            if _sum_results(erasure) != sums:
                self._update_status(erasure, has_partial_counts=True)

    def mark_partial_counts(self, shards: Iterable[Shard], max_sequence: float) -> None:
        """Record that `shards` will never report on their pending erasures through `max_sequence`."""
        for erasure in (erasure for shard in shards for erasure in shard.untrained if shard.is_built):
            status = erasure.record.status
            if status.sequence <= max_sequence and status.retrained_at is None and not status.has_partial_counts:
                self._update_status(erasure, has_partial_counts=True)

    def finish_iteration(self, version: int) -> None:
        """Start the wait of I6 for the erasures that this iteration enforced. `version` includes its changes."""
        self._results.finish_iteration()
        if self._newly_enforced:
            for erasure in self._newly_enforced:
                if erasure.record.status.first_clean_version is None:
                    self._update_status(erasure, first_clean_version=version)
            last_sequence = max(erasure.sequence for erasure in self._newly_enforced)
            countdown_end_time = min(
                item.received_time
                + get_countdown_seconds(item.record.status.deadline_seconds or self._deadline_seconds)
                for item in self._newly_enforced
            )
            self._enforcements.append(Enforcement(self._newly_enforced, version, last_sequence, countdown_end_time))
            self.stages.end_acknowledgment_stage(self._newly_enforced, "enforcement")
            self._newly_enforced = []
        if self._newly_trained:
            self._activations.append((version, self._newly_trained))
            self._newly_trained = []

    def list_requirements(self) -> list[Requirement]:
        return [Requirement(item.version, item.countdown_end_time) for item in self._enforcements]

    def record_activation(self, served_version: float, unix_time: float) -> None:
        """`retrained` says that the shards vote, so it waits until `served_version` has their models."""
        while self._activations and self._activations[0][0] <= served_version:
            self.retrained_version, erasures = self._activations.popleft()
            for erasure in erasures:
                erasure.awaits_activation = False
                self.stages.record_serving(erasure)
                self._advance_erasure(erasure, unix_time)

    def handle_commit(self, commit_number: int) -> bool:
        """Return whether the commit enforced an erasure."""
        if not self._enforcements or self._enforcements[-1].commit_number is not None:
            return False
        self._enforcements[-1].commit_number = commit_number
        self.stages.end_acknowledgment_stage(self._enforcements[-1].erasures, "commit")
        return True

    def trace_active_version(self, active_version: int) -> None:
        for enforcement in self._enforcements:
            if enforcement.version > active_version or enforcement.commit_number is None:
                return
            if not enforcement.is_active:
                enforcement.is_active = True
                self.stages.end_acknowledgment_stage(enforcement.erasures, "load")

    def get_awaited_version(self) -> int:
        """Return the highest version that the grantors must enforce before an acknowledgment, or 0."""
        return self._enforcements[-1].version if self._enforcements else 0

    def get_unreported_version(self) -> int:
        """Return the highest version that the ledger archive must have before `acknowledged` or `retrained`."""
        enforcements = self._enforcements or self._unarchived_enforcements
        retrained_version = self._activations[-1][0] if self._activations else self.retrained_version
        return max(enforcements[-1].version if enforcements else 0, retrained_version)

    def has_enforced_erasures(self, enforced_version: float) -> bool:
        """Return whether an acknowledgment may wait for nothing but the leader's own writes."""
        is_enforced = bool(self._enforcements) and self._enforcements[0].version <= enforced_version
        return is_enforced or bool(self._unarchived_enforcements or self.uncopied or self._copied_statuses)

    def acknowledge_erasures(
        self, enforced_version: float, commit_watermark: int, archive: ArchiveProgress, unix_time: float
    ) -> None:
        while self._enforcements and self._enforcements[0].version <= enforced_version:
            enforcement = self._enforcements[0]
            # I4: the number of the enforcing commit is in the ledger.
            if enforcement.commit_number is None or enforcement.commit_number > commit_watermark:
                break
            self.stages.end_acknowledgment_stage(enforcement.erasures, "leases")
            self._unarchived_enforcements.append(self._enforcements.popleft())
        remaining_count = MAX_ERASURES_PER_ITERATION
        while self._unarchived_enforcements and remaining_count > 0:
            enforcement = self._unarchived_enforcements[0]
            if archive.delays_acknowledgment(enforcement.last_sequence, enforcement.version):
                return
            erasures, enforcement.erasures = (
                enforcement.erasures[:remaining_count],
                enforcement.erasures[remaining_count:],
            )
            remaining_count -= len(erasures)
            if not enforcement.erasures:
                self._unarchived_enforcements.popleft()
            self.stages.end_acknowledgment_stage(erasures, "archive")
            for erasure in erasures:
                self._add_pending_time(erasure, "acknowledged_at", unix_time)
                self._advance_erasure(erasure, unix_time)

    def record_purge(self, erasure: Erasure, unix_time: float) -> None:
        self._add_pending_time(erasure, "purged_at", unix_time)

    def adopt_archived_times(self, statuses: Iterable[ErasureStatus]) -> None:
        """A rollback that loses no entry and no version needs no recovery, but may lose the times of `statuses`."""
        for archived in statuses:
            erasure = self.unfinished.get(archived.id)
            if erasure is None or erasure.record.status.first_clean_version != archived.first_clean_version:
                continue
            if archived.acknowledged_at is not None:
                if erasure.record.status.acknowledged_at is None and not erasure.record.pending_times:
                    self._reacknowledged_ids.add(archived.id)
                self._add_pending_time(erasure, "acknowledged_at", archived.acknowledged_at)
            if archived.retrained_at is not None and not erasure.untrained_count:
                self._add_pending_time(erasure, "retrained_at", archived.retrained_at)
            if archived.late_acknowledged_at is not None and erasure.record.status.acknowledged_at is None:
                self._set_pending_time(erasure, "late_acknowledged_at", archived.late_acknowledged_at)

    def list_uncopied_records(
        self,
        max_count: int,
        includes_purged: bool = True,
        max_result_count: float = math.inf,
        excluded_ids: Collection[str] = (),
    ) -> list[ErasureDetails]:
        """Step 2. Call this only while the state equals the committed one."""
        # While records are being written, each iteration calls this, and must not visit a whole backlog.
        items = itertools.islice(self.uncopied.items(), MAX_ERASURES_PER_ITERATION if excluded_ids else None)
        erasures = (
            erasure
            for key, erasure in items
            # A purge is the only pending state of a retrained erasure.
            if key not in excluded_ids and (includes_purged or erasure.record.status.retrained_at is None)
        )
        selected = select_batch(erasures, max_count, max_result_count)
        return [ErasureDetails(_create_pending_status(erasure), list(erasure.results)) for erasure in selected]

    def confirm_copies(self, records: Iterable[ErasureDetails]) -> None:
        """Step 2 has ended for `records`. This changes no stored state, so a commit may be in progress."""
        self._copied_statuses += (item.status for item in records if self.uncopied.pop(item.status.id, None))

    def report_copied_states(self, unix_time: float) -> None:
        """Step 3."""
        while self._copied_statuses:
            copied = self._copied_statuses.popleft()
            erasure = self.unfinished[copied.id]
            changes = _compute_pending_changes(erasure)
            if copied != replace(erasure.record.status, **changes):  # It has changed during the write.
                self.uncopied[copied.id] = erasure
                continue
            self.uncopied.pop(copied.id, None)
            deadline_at = copied.received_at + (copied.deadline_seconds or self._deadline_seconds)
            is_late = unix_time > deadline_at and copied.id not in self._reacknowledged_ids
            if is_late and changes.get("acknowledged_at", math.inf) <= deadline_at and not copied.late_acknowledged_at:
                self._set_pending_time(erasure, "late_acknowledged_at", unix_time)
                continue
            erasure.record.pending_times = None
            if "acknowledged_at" in changes:  # The feed gets one status for each state.
                self._reacknowledged_ids.discard(copied.id)
                acknowledged_at = changes.pop("acknowledged_at")
                late_acknowledged_at = changes.pop("late_acknowledged_at", None)
                self._update_status(erasure, acknowledged_at=acknowledged_at, late_acknowledged_at=late_acknowledged_at)
                self.stages.end_acknowledgment_stage([erasure], "report")
                if is_late:
                    self.last_deadline_miss_at = unix_time
                    self._write_batch.save(LAST_DEADLINE_MISS_KEY, unix_time)
                if not erasure.is_individual:
                    self.wave.acknowledged_id_count += copied.id_count
            if changes:
                self._update_status(erasure, **changes)
            if "retrained_at" in changes and not erasure.is_individual:
                self.wave.unretrained_erasure_count -= 1
            if "purged_at" in changes:
                self.purged[copied.id] = erasure
            else:
                self._advance_erasure(erasure, unix_time)

    def forget_erasures(self, erasure_ids: Iterable[str]) -> None:
        """Drop purged erasures that are now in the ledger."""
        for erasure_id in erasure_ids:
            self.named_shard_count -= len(self.unfinished.pop(erasure_id).shards)
            self.evicted_count += 1
            self._results.delete_results(erasure := self.purged.pop(erasure_id))
            for result in erasure.results if self._restored_indexes else ():
                self._restored_indexes.pop((erasure_id, result.shard_index), None)
            self._write_batch.save(get_erasure_key(erasure_id), None)

    def list_statuses(self, erasure_ids: Iterable[str] | None) -> list[ErasureStatus]:
        keys = self.unfinished if erasure_ids is None else erasure_ids
        return [self.unfinished[key].record.status for key in keys if key in self.unfinished]

    def get_details(self, erasure_id: str) -> ErasureDetails | None:
        erasure = self.unfinished.get(erasure_id)
        return None if erasure is None else ErasureDetails(erasure.record.status, list(erasure.results))

    def get_feed_cursor(self) -> int:
        return self._feed_start + len(self._feed)

    def read_feed(self, cursor: int, max_count: int = MAX_FEED_LENGTH) -> list[ErasureStatus] | None:
        """Return the status changes from `cursor` on, or None if some are no longer kept."""
        index = cursor - self._feed_start
        return self._feed[index : index + max_count] if index >= 0 else None

    def _add_pending_time(self, erasure: Erasure, field_name: str, unix_time: float) -> None:
        """Like `_set_pending_time`, but no time precedes that of an earlier state."""
        status, times = erasure.record.status, erasure.record.pending_times or {}
        last_time = status.retrained_at or status.acknowledged_at or status.received_at
        self._set_pending_time(erasure, field_name, max(unix_time, last_time, *times.values()))

    def _set_pending_time(self, erasure: Erasure, field_name: str, unix_time: float) -> None:
        """Step 1, unless `field_name` already has a time."""
        status, times = erasure.record.status, erasure.record.pending_times or {}
        if getattr(status, field_name) is None and field_name not in times:
            erasure.record.pending_times = times | {field_name: unix_time}
            if field_name == "retrained_at" and not status.ensembles and _has_unlisted_matches(erasure):
                # A restore has brought these ensembles, and their records, since the acknowledgment.
                erasure.record.status = replace(status, ensembles=self._ensembles)
            self._write_batch.save(get_erasure_key(status.id), erasure.record)
            self.uncopied[status.id] = erasure

    def _advance_erasure(self, erasure: Erasure, unix_time: float) -> None:
        status = erasure.record.status
        is_acknowledged = status.acknowledged_at is not None or erasure.record.pending_times
        if not is_acknowledged or erasure.untrained_count or erasure.awaits_activation:
            return
        if status.retrained_at is None:
            self._add_pending_time(erasure, "retrained_at", unix_time)
        elif erasure.unclean_count == 0:
            self.clean.setdefault(status.sequence, {})[status.id] = erasure
            if status.sequence > self.last_clean_sequence:
                self.last_clean_sequence = status.sequence

    def _update_status(self, erasure: Erasure, **changes: Any) -> None:
        for field_name in changes:
            if field_name in self._ages_by_field and getattr(erasure.record.status, field_name) is None:
                self._ages_by_field[field_name].remove_time(erasure.received_time)
        status = erasure.record.status = replace(erasure.record.status, **changes)
        self._write_batch.save(get_erasure_key(status.id), erasure.record)
        if status.acknowledged_at is not None:
            self._feed.append(status)
            if len(self._feed) > MAX_FEED_LENGTH:
                del self._feed[: MAX_FEED_LENGTH // 2]
                self._feed_start += MAX_FEED_LENGTH // 2


def _has_unlisted_matches(erasure: Erasure) -> bool:
    return any(total.record_count for key, total in update_totals(erasure).items() if key != LISTED_ENSEMBLE_ID)


def _compute_pending_changes(erasure: Erasure) -> dict[str, Any]:
    changes: dict[str, Any] = dict(erasure.record.pending_times or {})
    if "retrained_at" in changes:
        changes["matched_records"], changes["unmatched_count"] = _sum_results(erasure)
    return changes


def _create_pending_status(erasure: Erasure) -> ErasureStatus:
    return replace(erasure.record.status, **_compute_pending_changes(erasure))


def _sum_results(erasure: Erasure) -> tuple[int, int]:
    """Return the matched records and the unmatched ids. Each ensemble counts the same records, so the highest holds."""
    status, totals = erasure.record.status, update_totals(erasure)
    if not status.ensembles:
        # An ensemble that was created after the admission never held the records, and reports their ids as unmatched.
        listed = totals.get(LISTED_ENSEMBLE_ID, ResultTotal())
        return listed.record_count, listed.unmatched_count
    counts = ((total.record_count, total.id_count - total.unmatched_count) for total in totals.values())
    record_count, id_count = max(counts, default=(0, 0))
    return record_count, status.id_count - id_count


def _pop_erasures(erasures: deque[Erasure], sequence: float) -> list[Erasure]:
    popped = []
    while erasures and erasures[0].record.status.sequence <= sequence:
        popped.append(erasures.popleft())
    return popped
