"""The leader's state machine. It decides every race between erasure, ingest and publication, and performs no I/O.

`leader.py` runs it in iterations, one at a time:
1. `start_iteration`, then any number of events (`handle_request`, `admit_entry`).
2. `finish_iteration`, which schedules and returns the changes to commit.
3. After the commit, `handle_commit`. If the commit fails, the machine is ahead of the stored state, and is discarded.

`record_serving_poll` and `advance_serving` use only committed state, so they may run at any time between those steps.
"""

import math
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec

from expunge import protocol
from expunge.catalog import Routes, check_cluster_version, get_ensemble_id
from expunge.config import Config, Quorum
from expunge.control.ensembles import EnsembleManager
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.erasure.blocked_purges import has_promoted_loss
from expunge.control.erasure.purge import PurgeTracker
from expunge.control.erasure.shard_references import ShardReferenceList, create_references
from expunge.control.ingest import IngestTracker, OpenIngestAttempt
from expunge.control.loading import LoadedState, load_state
from expunge.control.nodes.drain import check_drain
from expunge.control.nodes.membership import Membership
from expunge.control.nodes.removed_nodes import RemovedNodeTracker
from expunge.control.nodes.replaced_volumes import ReplacedVolumeTracker
from expunge.control.nodes.seat_disks import SeatDiskTracker
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.nodes.unread_disks import UnreadDiskTracker
from expunge.control.nodes.upgrades import SupportedVersions
from expunge.control.retention import RetentionManager
from expunge.control.scheduler import get_margin_seconds
from expunge.control.scheduling.adoption import JobAdopter
from expunge.control.scheduling.dispatcher import Dispatcher
from expunge.control.scheduling.publication import ModelPublisher
from expunge.control.shards import ShardTransitions, create_snapshot
from expunge.control.state.entities import HEADER_KEY, MAX_SMALL_ENTRY_BYTES, UNREAD_DATA_KEY, Shard
from expunge.control.state.recovery_report import RecoveryTracker
from expunge.control.state.skipped_attempts import (
    MAX_SKIPPED_RANGE_COUNT,
    add_skipped_attempts,
    compute_clock_attempt_id,
    drop_old_ranges,
)
from expunge.control.state.write_batch import Changes, load_values
from expunge.control.versions.acknowledgment import GrantorTracker, Requirement
from expunge.control.versions.activation import VersionActivator
from expunge.control.versions.predictors import PredictorRegistry
from expunge.control.versions.tracker import VersionTracker
from expunge.errors import (
    ConflictError,
    EnsembleBusyError,
    InvalidInputError,
    InvariantError,
    NotFoundError,
    OutdatedReleaseError,
    UnavailableError,
)
from expunge.format_versions import CONTROL_STATE_FORMAT
from expunge.formats import LedgerEntry, LedgerHead
from expunge.migrations.old_control_states import has_old_objects, list_registration_keys, may_have_retained_values
from expunge.protocol import JobKind, ShardReferences, SweepView

TIMEOUT_CHECK_INTERVAL_SECONDS = 0.05


class CommitWatermark(NamedTuple):
    commit_number: int
    ledger_head: LedgerHead


class ControlMachine:
    def __init__(
        self,
        config: Config,
        state: LoadedState | Mapping[str, bytes],
        leader_term: int,
        now: float,
        unix_time: float,
        quorum: Quorum | None = None,
    ) -> None:
        """Take over from `state`. `now` is after the commit that made this controller the leader.

        `quorum` is None in a simulation without grantors and predictors.
        """
        self.config = config
        self.leader_term = leader_term
        self.start_time = now
        self.now, self.unix_time = now, unix_time
        if not isinstance(state, LoadedState):
            # Only simulations pass a mapping, and their state is never stored.
            state = load_state(config, state, now, unix_time, tombstone_key=b"")
        stored = state.other_values
        self.header = state.header
        self._must_skip_to_clock = True
        self.write_batch = state.write_batch
        self.shards = state.shards
        self.erasures = state.erasures
        self.versions = VersionTracker(self.write_batch, stored, self.shards, config.serving.threshold)
        self.ingest = IngestTracker(self.write_batch, stored, self.shards, state.cipher, now)
        self.predictors = PredictorRegistry()
        predictor_count = len(config.cluster.nodes) * config.serving.processes_per_node if quorum else 0
        self.activation = VersionActivator(self.predictors, predictor_count, now)
        self.grantors = GrantorTracker(self.write_batch, stored, quorum, config.serving)
        self.membership = Membership(self.write_batch, stored, config.cluster, now)
        self.membership.apply_catalog(self.shards.catalog)
        self.seat_disks = SeatDiskTracker(self.write_batch, stored, self.membership, self.grantors)
        self.removed_nodes = RemovedNodeTracker(self.write_batch, stored, self.membership, self.predictors, now)
        self.replaced_volumes = ReplacedVolumeTracker(self.write_batch, stored, self.membership)
        self.purge = PurgeTracker(self.membership, leader_term)
        self.unread_data = next(load_values(stored, UNREAD_DATA_KEY, protocol.UnreadData), None)
        self.unread_disks = UnreadDiskTracker(
            self.write_batch, stored, self.membership, None if config.cluster.s3 else self.unread_data
        )
        self.recovery = RecoveryTracker(self.write_batch, stored)
        self.archive = ArchiveProgress()
        self.trainers = TrainerPool(are_segments_on_nodes=config.cluster.s3 is None)
        self.transitions = ShardTransitions(
            self.write_batch, self.shards, self.versions, self.erasures, self.ingest, self.trainers
        )
        self.references = ShardReferenceList(self.shards, self.transitions.saved_shards)
        self.transitions.record_new_records([shard for shard in self.shards if shard.first_batch], now)
        for key in list_registration_keys(stored):  # The takeover has waited for their leases.
            self.write_batch.save(key, None)
        self.adopter = JobAdopter(
            self.write_batch, stored, self.header, self.shards, self.trainers, self.transitions, now
        )
        self.dispatcher = Dispatcher(
            config,
            self.shards,
            self.versions,
            self.erasures,
            self.ingest,
            self.trainers,
            self.transitions,
            self._create_job,
        )
        self.publisher = ModelPublisher(
            self.write_batch,
            self.trainers.attempts,
            self.erasures,
            self.dispatcher.conditions,
            self.predictors,
            self.transitions,
            leader_term,
        )
        self.ensembles = EnsembleManager(
            config, state, self.versions, self.ingest, self.predictors, self.transitions, self._handle_catalog_change
        )
        self.retention = RetentionManager(config, state, self.trainers, self.transitions, self.archive, now)
        # The leader writes a commit watermark to the ledger while the required number is above the written one.
        self.required_watermark = CommitWatermark(0, self.header.ledger_head)
        self.commit_watermark = 0
        # The ids that the leader has received, and not yet admitted.
        self.queued_id_count = 0
        self._timeout_check_time = -math.inf
        if self.header.format_version < CONTROL_STATE_FORMAT.version:
            self._start_migration()

    def _handle_catalog_change(self) -> None:
        self.membership.apply_catalog(self.shards.catalog)
        self.dispatcher.apply_catalog()
        # The stores keep the catalog of the sweep view, for a restore without the metadata.
        self.purge.request_round()

    def start_iteration(self, now: float, unix_time: float) -> None:
        self.now, self.unix_time = now, unix_time
        self.erasures.stages.now = now

    # Events

    def admit_entry(
        self,
        entry: LedgerEntry,
        head: LedgerHead,
        erasure_routes: Mapping[str, Routes] | None = None,
    ) -> None:
        """Queue the erasures of `entry`, which is already durable in the ledger as `head`.

        `erasure_routes` maps the id of an erasure to the routes that `entry` does not list.
        """
        if entry.parent_head != self.header.ledger_head:
            raise InvariantError(f"the entry does not extend the ledger: {entry.sequence=}, {self.header.ledger_head=}")
        self.header.ledger_head = head
        if sum(len(erasure.tombstones) for erasure in entry.erasures) > MAX_SMALL_ENTRY_BYTES:
            self.header.large_entry_sequence = head.sequence
        self.retention.admit_entry(entry)
        self.archive.recent_entries.append(entry)
        self._save_header()
        self.ingest.admit_entry(entry)
        has_unread_data = self.unread_disks.may_have_unread_data()
        self.erasures.admit_entry(entry, erasure_routes or {}, self.now, self.unix_time, has_unread_data)

    def handle_watermark(self, commit_number: int) -> None:
        self.commit_watermark = max(self.commit_watermark, commit_number)
        self.purge.release_view(self.commit_watermark)

    def record_serving_poll(self, request: protocol.PollVersion | protocol.PollGrantor, now: float) -> None:
        if isinstance(request, protocol.PollVersion):
            self.predictors.record_poll(request, now)
        else:
            self.seat_disks.record_poll(request)
            if self.seat_disks.is_report_counted(request):
                self.grantors.record_report(request, now)

    def advance_serving(self, now: float) -> None:
        self.activation.advance_versions(self.grantors.find_due_version(now), now)
        self.grantors.raise_min_version(self.activation.active_version, now)
        self.erasures.stages.now = now
        self.erasures.trace_active_version(self.activation.active_version)

    def handle_request(self, request: protocol.Request[Any]) -> Any:
        """Apply `request` and return its reply. For a poll, `answer_poll` gives the reply."""
        if isinstance(request, protocol.JobReport) and self.transitions.fail_job_of_other_chain(request, self.now):
            return None
        match request:
            case protocol.PollGrantor():
                # Another machine with this name may have granted longer leases.
                has_recovered = request.has_recovered and self.seat_disks.is_report_counted(request)
                self.grantors.record_lease_seconds(msgspec.structs.replace(request, has_recovered=has_recovered))
            case protocol.PollJobs():
                self._handle_trainer_poll(request)
            case protocol.PollSweep():
                self.replaced_volumes.record_poll(request, self.unix_time)  # `membership` may refuse a returned volume.
                member = self.membership.record_poll(request, self.now)
                self.purge.record_sweep(member, request)
                self.unread_disks.record_poll(request, member.swept_round)
                self.trainers.record_store_report(request, self.now)
                self._record_lost_models(request.lost_keys)
                self._skip_attempt_ids(request.last_attempt_id)
                if not request.known_term:  # The store has just started, and serves nothing until it has a view.
                    self.adopter.end_period()
            case protocol.ReleasePredictor():
                self.predictors.release_predictor(request.predictor_id)
            case protocol.AnnounceJobEnd():
                self.trainers.release_slot_early(self.trainers.get_attempt(request.attempt_id)[1])
            case protocol.CommitCheckpoints():
                self.adopter.delay_early_commit(request.attempt_id)
                shard, attempt = self.trainers.get_attempt(request.attempt_id)
                self.transitions.commit_checkpoints(shard, attempt, request.manifest, self.now)
                attempt.expected_end_time = self.now + request.remaining_seconds if request.remaining_seconds else None
            case protocol.FinishShardJob():
                self.transitions.finish_job(request, self.now, self.unix_time)
            case protocol.FinishAudit():
                shard, attempt = self.trainers.get_attempt(request.attempt_id)
                self.transitions.record_audit(shard, attempt.job.attempt_id, request.outcome, self.unix_time)
            case protocol.FinishCopy():
                self._finish_copy(request)
            case protocol.FailJob():
                shard, attempt = self.trainers.get_attempt(request.attempt_id)
                self.transitions.record_failure(shard, attempt, request.message, self.now, request.is_transient)
            case protocol.OpenIngest():
                self._check_archive_is_mounted()
                self.ingest.check_capacity()
                if request.is_bulk:
                    members = self.membership.list_running_members(self.now)
                    self.ingest.check_bulk_capacity([item.report for item in members if item.report], self.now)
                attempt_id = self._create_attempt_id()
                ledger_head, cutoff_day = self.header.ledger_head, self.retention.compute_due_cutoff(self.unix_time)
                self.ingest.open_attempt(attempt_id, ledger_head.sequence, self.now, request.is_bulk, cutoff_day)
                nodes = self.membership.list_placed_nodes()
                pause_seconds = 0 if request.is_bulk else self.ingest.reserve_next_batch(self.now)
                return protocol.IngestAttempt(
                    attempt_id,
                    ledger_head,
                    nodes,
                    self.shards.catalog,
                    cutoff_day,
                    pause_seconds,
                    self.header.large_entry_sequence,
                )
            case protocol.CommitBatch():
                ingest_attempt = self.ingest.close_attempt(request.attempt_id)
                self.ingest.check_routes(request.routes)
                batch_number = self._commit_batch(request, ingest_attempt)
                self.header.change_number += request.object is not None
                return batch_number
            case protocol.PinShard():
                if request.needs_all_records and self.shards.pending_copy_counts[get_ensemble_id(request.shard_index)]:
                    raise EnsembleBusyError("records are still being copied to this ensemble: wait until it is settled")
                return self._pin_shard(self.get_shard(request.shard_index))
            case protocol.ReleasePin():
                self.purge.pins.pop(request.pin_id, None)
            case protocol.RequestAudit():
                if not self.get_shard(request.shard_index).is_built:
                    raise ConflictError("the ensemble is still being built, so it has no model to audit")
                # Attempt ids only rise, so an audit with this id or a higher one has started after the request.
                ticket = self.header.reserved_attempt_id + 1
                self.transitions.request_audit(self.get_shard(request.shard_index), ticket, self.now)
                return ticket
            case protocol.PollAudit():
                # A new leader learns of the request from the poll.
                self.transitions.request_audit(self.get_shard(request.shard_index), request.ticket, self.now)
            case protocol.ConfirmRetention():
                self.retention.confirm_setting(request.max_age_days, self.unix_time, request.seen_cutoff)
            case protocol.AcceptRecovery():
                return msgspec.json.encode(self.recovery.accept_report(request.seen_version))
            case protocol.RemoveNode(is_drain=True):
                check_drain(self.membership, request.name, self.config.cluster.s3 is not None, self.now)
                self.membership.remove_member(request.name, self.now, request.disk_id)
                self.purge.require_next_round()
            case protocol.RemoveNode():
                self.membership.remove_node(request.name, self.now, request.disk_id)
                self.purge.require_next_round()
            case protocol.PinModel():
                self._save_header()  # A deposed leader must not answer with an outdated pin.
                return self.ensembles.pin_model(request)
            case protocol.ReportModelCheck():
                self.ensembles.record_model_check(request)
            case (
                protocol.CreateEnsemble()
                | protocol.PromoteEnsemble()
                | protocol.DeleteEnsemble()
                | protocol.UnpinEnsemble()
                | protocol.SetThresholds()
                | protocol.FinalizeUpgrade()
            ):
                catalog = self.shards.catalog
                self._change_ensembles(request)
                self.header.change_number += self.shards.catalog != catalog
                return self.shards.catalog
            case protocol.GetEnsembleRevisions():
                self._save_header()  # The commit proves that this leader is current.
                return self.ensembles.history.get_revisions()
            case protocol.GetVersionEnsembles():
                self._save_header()
                return self.ensembles.history.find_ensembles(request.version, self.shards.catalog)
            case protocol.CheckVersionServed():
                return self.is_version_served(request.version)
        return None

    def is_version_served(self, version: int) -> bool:
        """Return whether a predictor has applied `version`. It is true in a cluster that has no predictors at all."""
        reports = (member.report for member in self.membership.members.values())
        has_predictors = any(report and report.predictor_count for report in reports)
        return version <= (self.activation.applied_version if has_predictors else self.activation.served_version)

    def get_shard(self, shard_index: int) -> Shard:
        if (shard := self.shards.find_shard(shard_index)) is None:
            raise NotFoundError("the shard's ensemble has been deleted")
        return shard

    def _handle_trainer_poll(self, request: protocol.PollJobs) -> None:
        """An unknown trainer gets no job before it has made its offers, since its slot may be in use."""
        try:
            check_cluster_version(self.shards.catalog.cluster_version, request.resources.max_cluster_version)
        except OutdatedReleaseError as error:  # It would end the leader, and this error ends the trainer.
            raise InvalidInputError(str(error)) from error
        is_known = request.trainer_id in self.trainers.trainers
        if is_known or request.offers is not None:
            self.trainers.record_poll(request, self.now)
        for offer in () if is_known else request.offers or ():
            self.adopter.adopt_job(offer, request.trainer_id, self.now, self.unix_time)

    def _change_ensembles(self, request: protocol.Request[Any]) -> None:
        self._save_header()  # A request that changes nothing commits too, so that a deposed leader cannot answer it.
        match request:
            case protocol.CreateEnsemble():
                self.ensembles.create_ensemble(request)
            case protocol.PromoteEnsemble():
                self.ensembles.promote_ensemble(request)
            case protocol.DeleteEnsemble():
                self.ensembles.delete_ensemble(request, self.unix_time, has_promoted_loss(self.membership, self.shards))
            case protocol.UnpinEnsemble():
                self.ensembles.unpin_ensemble(request)
            case protocol.SetThresholds():
                self.ensembles.set_thresholds(request)
            case protocol.FinalizeUpgrade():
                versions = SupportedVersions(self.membership, self.trainers, self.predictors)
                if versions.highest_version > self.shards.catalog.cluster_version:
                    versions.check_finalization()
                    if may_have_retained_values(self.shards.catalog.cluster_version):
                        self._request_migrations()
                    self.ensembles.set_cluster_version(versions.highest_version)

    def _check_archive_is_mounted(self) -> None:
        """Below an empty mount point, a cluster that has lost its disks looks new, and would accept erased users."""
        if not self.header.last_batch_number and not self.archive.is_shared:
            raise UnavailableError(
                "a new cluster accepts no records until a second member sees its ledger archive; see `expunge status`"
            )

    def _commit_batch(self, request: protocol.CommitBatch, attempt: OpenIngestAttempt) -> int:
        if request.object is not None:
            self.header.last_batch_number += 1
            self._save_header()
            number = self.header.last_batch_number
            shards = self.ingest.add_batch(number, request.object, request, attempt, self.now)
            self.transitions.record_new_records(shards, self.now)
        return self.header.last_batch_number

    def _finish_copy(self, request: protocol.FinishCopy) -> None:
        shard, attempt = self.trainers.get_attempt(request.attempt_id)
        # The batches hold only users of `shard`, so an erasure that does not name the shard cannot match them.
        sequence = attempt.job.snapshot.erasure_sequence if shard.untrained else self.header.ledger_head.sequence
        for batch in request.batches:
            # A bulk batch would pause the training of the promoted ensemble.
            commit = protocol.CommitBatch(request.attempt_id, batch.object, batch.routes, is_bulk=False)
            self._commit_batch(commit, OpenIngestAttempt(sequence, self.now))
        self.transitions.finish_copy(shard, attempt)

    def _pin_shard(self, shard: Shard) -> protocol.Pin:
        # An export omits a record only once no rollback can return it. In an outage of the archive, the cutoff stays.
        if self.archive.is_shared and not self.archive.is_lagging(self.now):
            self.retention.check_cutoff_in_effect(self.unix_time)
        snapshot = create_snapshot(shard, "copy", self.header, self.ingest)
        # The pinned objects may hold records that were erased after the lowest of these, so their purge must wait.
        sequences = [batch.record.filtered_sequence for batch in self.ingest.matrix.list_batches(shard)]
        sequences.append(shard.unclean[0].sequence - 1 if shard.unclean else snapshot.erasure_sequence)
        pin_id = self._create_attempt_id()
        self._save_header()  # The commit proves that this leader is current, and so that the snapshot is.
        self.purge.add_pin(pin_id, snapshot, min(sequences), self.now)
        return protocol.Pin(pin_id, snapshot, self.membership.list_placed_nodes())

    def _record_lost_models(self, keys: Iterable[str]) -> list[Shard]:
        """Queue the retraining of the shards whose committed model is among `keys`, and return them."""
        if not (key_set := set(keys)):
            return []
        shards = [shard for shard in self.shards if (model := shard.record.model) and model.reference.key in key_set]
        for shard in shards:
            self.transitions.record_lost_model(shard)
        return shards

    def _handle_unreadable_models(self) -> None:
        """The active version keeps every voter, so shards are dropped only if it is outdated or nobody has it."""
        if keys := self.predictors.take_blocking_keys(self.now):
            # Only a fused model, which has a checksum, can have been in memory alone.
            models = (model for shard in self.shards if (model := shard.record.model) and model.checksum is not None)
            self._record_lost_models(keys & {model.reference.key for model in models})
        if shards := self._record_lost_models(self.predictors.list_unreadable_keys(self.now)):
            active_version = self.activation.active_version
            # Near a deadline the grantors require a version whoever holds it, so it must be loadable by then.
            load_seconds = get_margin_seconds(self.config.erasure.deadline_seconds) / 2
            is_due = self.grantors.find_due_version(self.now + load_seconds) > active_version
            is_serving = any(predictor.is_serving for predictor in self.predictors.list_responsive(self.now))
            if self.erasures.get_awaited_version() > active_version or not is_serving:
                shards = [shard for shard in shards if shard.is_promoted]
                # The floor must not keep every predictor stopped. The delay lets late stores start.
                is_blocked = not is_serving and self.predictors.is_majority_blocked(self.now)
                has_other_voters = len(shards) < self.versions.voter_count
                self.dispatcher.drop_shards(shards, ignores_floor=is_due or (is_blocked and has_other_voters))

    def _start_migration(self) -> None:
        """The new format version and the shards' flags are committed together, so a failover loses no migration."""
        if has_old_objects(self.header.format_version):
            self._request_migrations()
        self.header.format_version = CONTROL_STATE_FORMAT.version
        self._save_header()

    def _request_migrations(self) -> None:
        for shard in self.shards:
            self.transitions.request_migration(shard, self.now)

    # The end of an iteration

    def finish_iteration(self) -> Changes:
        """Models are published first, so that a shard is not fenced for an erasure that its new model enforces.

        The version comes after all fences, and the erasures last, because they record the version that enforces them.
        """
        self.erasures.report_copied_states(self.unix_time)
        self.seat_disks.advance_seats(self.shards.catalog.cluster_version, self.now)
        self.publisher.advance_models(self.now, self.unix_time)
        if self.now >= self._timeout_check_time + TIMEOUT_CHECK_INTERVAL_SECONDS:
            self._handle_timeouts()
        self.dispatcher.schedule_iteration(self.now, self.unix_time, self.queued_id_count)
        self.versions.finish_iteration(self.activation.list_activatable_snapshots())
        self.retention.record_archived_expiries(self.versions.header.version)
        self.erasures.finish_iteration(self.versions.header.version)
        self.erasures.record_activation(self.activation.served_version, self.unix_time)
        self.erasures.acknowledge_erasures(
            self.grantors.get_enforced_version(), self.commit_watermark, self.archive, self.unix_time
        )
        if self.write_batch.has_changes():
            self.header.open_ingest_ids = tuple(self.ingest.attempts)
            self._save_header()  # Keeps `saved_at` current.
        return self.write_batch.take_changes()

    def handle_commit(self, commit_number: int, now: float) -> None:
        """The state equals that of commit `commit_number`, which landed before `now`."""
        self.erasures.stages.now = now
        is_watermark_needed = self.erasures.handle_commit(commit_number)
        self.seat_disks.record_commit()
        self._record_serving_state(commit_number, now)
        header = self.header
        self.archive.record_commit(header.ledger_head.sequence, self.versions.header.version, header.change_number, now)
        if not self.adopter.is_adopting and self.purge.start_round(now, self.dispatcher.conditions.is_wave_running):
            self.purge.stage_view(commit_number, self._create_sweep_view())
            self.purge.release_view(self.commit_watermark)
            is_watermark_needed = True
        if is_watermark_needed:
            self.required_watermark = CommitWatermark(commit_number, self.header.ledger_head)

    def _record_serving_state(self, commit_number: int, now: float) -> None:
        activation, version = self.activation, self.versions.header.version
        is_new_version = version != activation.committed_version
        if is_new_version:
            activation.record_commit(self.versions.create_snapshot(), now)
        if is_new_version or self.publisher.prefetch_number != activation.announcement.prefetch_number:
            activation.record_announcement(self.publisher.create_announcement())
        unenforced = Requirement(math.inf, self.dispatcher.find_countdown_end())
        self.grantors.record_commit(commit_number, version, [*self.erasures.list_requirements(), unenforced])
        self.advance_serving(now)

    def _handle_timeouts(self) -> None:
        self._timeout_check_time = self.now
        self.transitions.remove_timed_out_trainers(self.now)
        self.transitions.fail_hung_jobs(self.config, self.now)
        self.trainers.reconcile_trainers(self.now)
        self.adopter.end_expired_period(self.now)
        self.predictors.remove_timed_out_predictors(self.now)
        self.removed_nodes.update_names(self.shards.catalog.cluster_version, self.now)
        self._handle_unreadable_models()
        self.ingest.close_expired_attempts(self.now)
        blocking_ids = self.transitions.blocked_purges.find_ensemble_ids(self.membership, self.now)
        self.ensembles.reconcile_ensembles(
            self.unix_time, blocking_ids, has_promoted_loss(self.membership, self.shards)
        )
        self.retention.reconcile_retention(self.now, self.unix_time)
        self.membership.remove_timed_out_draining_stores(self.now)
        self._apply_volume_policy()
        self.trainers.set_storage_nodes(self.membership.list_placed_nodes())
        self._drop_old_skipped_attempts()
        filtered_sequence = self.ingest.get_filtered_sequence() if self.erasures.clean else 0
        self.purge.advance_erasures(self.erasures, filtered_sequence, self.archive, self.now, self.unix_time)

    def _apply_volume_policy(self) -> None:
        """After a recovery, a replaced volume may hold the only copy of some records, so the operator decides."""
        if (
            self.config.cluster.replaced_volumes_are_destroyed
            and not (self.recovery.get_unseen_report() or self.unread_disks.may_have_unread_data())
            and self.replaced_volumes.declare_volumes(self.now)
        ):
            self.purge.require_next_round()

    def _create_job(self, shard: Shard, kind: JobKind) -> protocol.Job:
        target_ids = shard.record.copy_target_ids if kind == "copy" and not shard.needs_read_check else ()
        return protocol.Job(
            self._create_attempt_id(),
            kind,
            create_snapshot(shard, kind, self.header, self.ingest),
            self.shards.ensembles[get_ensemble_id(shard.record.index)],
            tuple(filter(None, map(self.shards.catalog.find_ensemble, target_ids))),
        )

    def _create_attempt_id(self) -> int:
        """The id is committed before anyone learns it, so an object with a higher one is later than the state."""
        if self._must_skip_to_clock:
            self._must_skip_to_clock = False
            self._skip_attempt_ids(compute_clock_attempt_id(self.header.reserved_attempt_id, self.unix_time))
        self.header.reserved_attempt_id += 1
        self._save_header()
        return self.header.reserved_attempt_id

    def _skip_attempt_ids(self, last_attempt_id: int) -> None:
        if last_attempt_id >= (first_attempt_id := self.header.reserved_attempt_id + 1):
            self.unread_data = add_skipped_attempts(self.unread_data, first_attempt_id, last_attempt_id)
            self.write_batch.save(UNREAD_DATA_KEY, self.unread_data)
            self.header.reserved_attempt_id = last_attempt_id
            self._save_header()

    def _drop_old_skipped_attempts(self) -> None:
        """A store that keeps unread records confirms no round."""
        unread = self.unread_data
        if unread is None or len(unread.skipped) <= MAX_SKIPPED_RANGE_COUNT:
            return
        if all(member.swept_round for member in self.membership.list_required_sweepers()):
            self.unread_data = drop_old_ranges(unread)
            if self.unread_data != unread:
                self.write_batch.save(UNREAD_DATA_KEY, self.unread_data)

    def _save_header(self) -> None:
        self.header.saved_at = self.unix_time
        self.write_batch.save(HEADER_KEY, self.header)

    def _create_sweep_view(self) -> SweepView:
        snapshots = [pin.snapshot for pin in self.purge.pins.values()]
        shards = self.references.list_references()
        shards += [create_references(item.shard_index, item.manifest, item.model) for item in snapshots]
        audited_shards = filter(attrgetter("retained_model"), self.shards)
        shards += [create_references(item.record.index, None, item.retained_model) for item in audited_shards]
        shards += [ShardReferences(index, None, model) for index, model in self.activation.list_retained_models()]
        batches = list(map(attrgetter("record.batch.object.reference"), self.ingest.batches.values()))
        batches += {
            batch.object.reference
            for snapshot in snapshots
            for batch in snapshot.batches
            if batch.number not in self.ingest.batches
        }
        return SweepView(
            self.leader_term,
            self.purge.round,
            self.header.reserved_attempt_id,
            [*self.trainers.list_open_attempt_ids(), *self.ingest.attempts],
            shards,
            batches,
            self.membership.list_placed_nodes(),
            self.unread_data,
            catalog=self.shards.catalog,
            draining_nodes=tuple(item.record.node for item in self.membership.draining_stores.values()),
        )
