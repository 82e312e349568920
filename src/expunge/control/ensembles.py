"""Creates, promotes and deletes ensembles. Each change of the catalog is one version.

A new ensemble receives every record by one of two paths, and a record that takes both collapses into one (I1):
- Each batch that is committed after the creation holds its records in the new layout too. An ingest attempt that was
  opened before is closed, and its gateway repeats it.
- Each shard of the promoted ensemble gets a copy job, which commits the shard's remaining records as batches in the new
  layout. From there on they are trained, erased and purged like any other batch.

An unpromoted ensemble drops a shard for each erasure at once, so under a stream of erasures it stays below the vote
floor. Its promotion is then pending for as long as a gateway repeats the request: it is retrained like the promoted
ensemble, and acknowledgments wait for its swaps too, within the deadline.
"""

from collections.abc import Callable, Set
from typing import Literal

from msgspec.structs import replace

from expunge.catalog import (
    CLUSTER_WIDE_KEYS,
    MAX_ENSEMBLE_COUNT,
    PROMOTED_MODEL_NAME,
    Catalog,
    EnsembleDefinition,
    check_ensemble_name,
    requires_checks,
)
from expunge.config import Config
from expunge.control.ingest import MAX_UNCOMPACTED_BATCHES, IngestTracker
from expunge.control.loading import LoadedState
from expunge.control.read_checks import ReadCheckTracker
from expunge.control.scheduler import compute_minimum_voter_counts
from expunge.control.shards import ShardTransitions
from expunge.control.state.catalog_history import CatalogHistory
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import CATALOG_KEY
from expunge.control.state.skipped_attempts import CLOCK_START_SECONDS
from expunge.control.versions.predictors import PredictorRegistry
from expunge.control.versions.tracker import VersionTracker
from expunge.errors import ConflictError, EnsembleBusyError, InvalidInputError, NotFoundError, PromotionPendingError
from expunge.formats import EPOCH_SHIFT
from expunge.models.check_results import is_killed_check
from expunge.models.pins import add_pin
from expunge.protocol import (
    CreateEnsemble,
    DeleteEnsemble,
    PinModel,
    PromoteEnsemble,
    ReportModelCheck,
    SetThresholds,
    UnpinEnsemble,
)

# A restore may forget ensembles whose objects still exist, so each epoch has its own range of ids.
IDS_PER_EPOCH = 10**6
# An unpromoted ensemble that is this many batches behind is built again, so that it never makes ingest fail.
MAX_LAGGING_BATCHES = 2 * MAX_UNCOMPACTED_BATCHES
# A promotion stays pending for this long after its last request, which outlasts the failover to another gateway.
PENDING_PROMOTION_SECONDS = 15


class EnsembleManager:
    def __init__(
        self,
        config: Config,
        state: LoadedState,
        versions: VersionTracker,
        ingest: IngestTracker,
        predictors: PredictorRegistry,
        transitions: ShardTransitions,
        handle_change: Callable[[], None],
    ) -> None:
        """`handle_change` is called after each change of the catalog or of the pending promotions."""
        self._config = config
        self._write_batch = state.write_batch
        self._header = state.header
        self._shards = state.shards
        self._erasures = state.erasures
        self._versions = versions
        self._ingest = ingest
        self._predictors = predictors
        self._transitions = transitions
        self._handle_change = handle_change
        self._read_checks = ReadCheckTracker(state.header, state.shards, transitions)
        self.history = CatalogHistory(state.write_batch, state.other_values, versions.header.version)
        # By the id of a building ensemble whose copy jobs have finished, a batch number that follows all their batches.
        self._copied_batch_numbers: dict[int, int] = {}
        # By ensemble id, when its pending promotion was last requested. A new leader learns of it from a repeat.
        self._pending_promotions: dict[int, float] = {}
        self._reviewed_at = 0.0

    def create_ensemble(self, request: CreateEnsemble) -> None:
        """A repeat with the same specification succeeds, and changes nothing. `header.saved_at` must be current."""
        catalog = self._shards.catalog
        check_ensemble_name(request.name)
        for key in CLUSTER_WIDE_KEYS:
            if getattr(request.specification.ensemble, key) != (value := getattr(self._config.ensemble, key)):
                raise InvalidInputError(f"[ensemble] {key} belongs to the cluster, and must be {value!r} or omitted")
        if existing := next((item for item in catalog.ensembles if item.name == request.name), None):
            if existing.specification != request.specification:
                raise ConflictError(f"ensemble {request.name} exists with another specification")
            return
        self.history.check_revision(request.revision, request.name)
        for item in catalog.ensembles if request.specification.ensemble.extra_feature_count else ():
            count = item.specification.ensemble.extra_feature_count
            if count not in (0, request.specification.ensemble.extra_feature_count):
                raise InvalidInputError(f"[ensemble] extra_feature_count must be 0 or {count}, as in {item.name}")
        if len(catalog.ensembles) >= MAX_ENSEMBLE_COUNT:
            raise ConflictError(f"a cluster has at most {MAX_ENSEMBLE_COUNT} ensembles: delete one first")
        self.history.record_change(request.name)
        template = EnsembleDefinition(0, request.name, request.specification, request.model_version)
        self._start_build(replace(template, request_digest=request.request_digest), self._header.saved_at)

    def promote_ensemble(self, request: PromoteEnsemble) -> None:
        catalog, name = self._shards.catalog, request.name
        ensemble = catalog.get_ensemble(name)
        if ensemble.id == catalog.promoted_id:
            # This supersedes the promotions of other ensembles that were sent earlier, unless it is itself a repeat.
            if not self.history.has_changed(request.revision, PROMOTED_MODEL_NAME):
                self.history.record_change(PROMOTED_MODEL_NAME)
                self._end_pending_promotions()
            return
        self.history.check_revision(request.revision, name, PROMOTED_MODEL_NAME)
        if not ensemble.is_ready:
            raise ConflictError(f"ensemble {name} is still being built; `expunge ensemble list` shows its progress")
        needs_checks = requires_checks(ensemble.specification, self._config)
        if needs_checks and ensemble.check_error and not ensemble.has_pending_checks:
            raise ConflictError(
                f"in ensemble {name}, {ensemble.check_error}. If the cause has ended, `expunge ensemble unpin {name}`"
                " repeats the checks. To promote it anyway, set [serving] allow_nonconforming_model = true on the nodes"
            )
        if self._shards.pending_copy_counts[ensemble.id]:
            raise EnsembleBusyError(f"records are still being copied to ensemble {name}")
        shards = self._shards.by_ensemble[ensemble.id]
        if any(shard.record.has_failed_training for shard in shards):
            raise ConflictError(f"the training of ensemble {name} fails; `expunge ensemble list` shows the error")
        nonempty_count = sum(not shard.is_empty for shard in shards)
        floor_count, _ = compute_minimum_voter_counts(self._config, nonempty_count)
        if nonempty_count and (voter_count := sum(shard.is_voting for shard in shards)) < floor_count:
            if ensemble.id not in self._pending_promotions:
                self._set_promotion_pending(ensemble.id, True)
            self._pending_promotions[ensemble.id] = self._reviewed_at
            raise PromotionPendingError(
                f"only {voter_count} of the {nonempty_count} shards of ensemble {name} vote, and min_voting_share"
                f" requires {floor_count}; repeat the promotion once they are retrained"
            )
        if needs_checks and ensemble.has_pending_checks:
            # A gateway repeats the request for longer after this error than after EnsembleBusyError.
            raise PromotionPendingError(
                f"the plug-in of ensemble {name} is still being checked; repeat the promotion once `expunge ensemble"
                " list` no longer says so"
            )
        if shard := next((shard for shard in shards if shard.is_training_retried), None):
            raise EnsembleBusyError(f"a train job of ensemble {name} has failed, and is being repeated: {shard.error}")
        if node_names := self.list_loading_nodes(ensemble):
            raise EnsembleBusyError(f"the predictors on {', '.join(node_names)} have not loaded ensemble {name}")
        self.history.record_change(name, catalog.get_ensemble(None).name, PROMOTED_MODEL_NAME)
        self._end_pending_promotions()
        self._change_catalog(replace(catalog, promoted_id=ensemble.id))

    def delete_ensemble(self, request: DeleteEnsemble, unix_time: float, has_promoted_loss: bool) -> None:
        catalog = self._shards.catalog
        if (ensemble := catalog.find_ensemble(request.ensemble_id)) is None:
            return
        self.history.check_revision(request.revision, ensemble.name)
        if ensemble.id == catalog.promoted_id:
            raise ConflictError(f"ensemble {ensemble.name} is promoted: promote another one first")
        if has_promoted_loss and not request.accepts_loss:
            raise ConflictError(
                f"ensemble {ensemble.name} may have the only copy of records that the promoted ensemble cannot read."
                " Restore a backup first, or delete it with --accept-loss (accept_loss=true)"
            )
        if self._is_copy_source(ensemble.id):
            raise EnsembleBusyError(f"the records of ensemble {ensemble.name} are still being copied to another one")
        shards, max_sequence = self._shards.by_ensemble[ensemble.id], self._shards.compute_uncounted_sequence()
        if shard_count := sum(self._has_unreported_counts(shard, max_sequence) for shard in shards):
            raise EnsembleBusyError(
                f"ensemble {ensemble.name} is still retraining {shard_count} of its shards for erasures that the"
                " promoted ensemble cannot count: repeat the deletion when those erasures are retrained"
            )
        self.history.record_change(ensemble.name)
        self._remove_ensemble(ensemble.id, unix_time)

    def pin_model(self, request: PinModel) -> EnsembleDefinition:
        ensemble = add_pin(self._get_ensemble(request.ensemble_id), request.role, request.fingerprint)
        self._update_ensemble(ensemble)
        return ensemble

    def unpin_ensemble(self, request: UnpinEnsemble) -> None:
        """A process that matched the old pin and still runs is the first to report, so this alone stops none."""
        ensemble = self._shards.catalog.get_ensemble(request.name)
        self.history.check_revision(request.revision, ensemble.name)
        self.history.record_change(ensemble.name)
        check_error = ensemble.check_error or None
        ensemble = replace(ensemble, check_error=check_error, are_checks_repeated=bool(check_error))
        self._update_ensemble(replace(ensemble, training_pin=None, serving_pin=None), "unpin")

    def set_thresholds(self, request: SetThresholds) -> None:
        ensemble = self._shards.catalog.get_ensemble(request.name)
        if ensemble.thresholds != request.thresholds:
            self.history.check_revision(request.revision, ensemble.name)
            self.history.record_change(ensemble.name)
            self._update_ensemble(replace(ensemble, thresholds=request.thresholds), "thresholds")

    def set_cluster_version(self, cluster_version: int) -> None:
        catalog = self._shards.catalog
        original_revision, _ = catalog.get_precedence()
        self._change_catalog(replace(catalog, cluster_version=cluster_version), original_revision)

    def record_model_check(self, request: ReportModelCheck) -> None:
        ensemble = add_pin(self._get_ensemble(request.ensemble_id), "training", request.fingerprint)
        ensemble = replace(
            ensemble,
            check_error=request.error,
            must_pass_checks=ensemble.must_pass_checks and bool(request.error),
            are_checks_repeated=False,
        )
        self._update_ensemble(ensemble)

    def _get_ensemble(self, ensemble_id: int) -> EnsembleDefinition:
        if (ensemble := self._shards.catalog.find_ensemble(ensemble_id)) is None:
            raise NotFoundError(f"no ensemble has {ensemble_id=}; it may have been deleted")
        return ensemble

    def _update_ensemble(
        self, ensemble: EnsembleDefinition, setting: Literal["thresholds", "unpin"] | None = None
    ) -> None:
        """A change after a rollback must not supersede the promotions and deletions of a later backup.

        `setting` is the field of SettingRevisions that a user has changed.
        """
        catalog = self._shards.catalog
        ensembles = tuple(ensemble if item.id == ensemble.id else item for item in catalog.ensembles)
        if ensembles != catalog.ensembles:
            original_revision, _ = catalog.get_precedence()
            if setting:
                revisions = {item.id: catalog.get_setting_revisions(item.id) for item in ensembles}
                revisions[ensemble.id] = replace(revisions[ensemble.id], **{setting: self._versions.header.version + 1})
                catalog = replace(catalog, setting_revisions=tuple(revisions.values()))
            self._change_catalog(replace(catalog, ensembles=ensembles), original_revision)

    def _remove_ensemble(self, ensemble_id: int, unix_time: float) -> None:
        """The ensemble's objects become garbage, and the next sweep round, which every purge awaits, deletes them."""
        catalog = self._shards.catalog
        shards = self._shards.by_ensemble[ensemble_id]
        self._pending_promotions.pop(ensemble_id, None)
        self._transitions.abandon_results(shards)
        for shard in self._shards:
            self._transitions.remove_copy_targets(shard, [ensemble_id])
        for shard in shards:
            self._transitions.delete_shard(shard, self._header, unix_time)
        ensembles = tuple(item for item in catalog.ensembles if item.id != ensemble_id)
        self._change_catalog(replace(catalog, ensembles=ensembles))

    def reconcile_ensembles(self, unix_time: float, blocking_ids: Set[int], has_promoted_loss: bool) -> None:
        """Finish the builds that are complete. After read checks, rebuild `blocking_ids` and the lagging ensembles.

        `has_promoted_loss` voids every check that has passed.
        """
        self._reviewed_at = unix_time
        self._end_pending_promotions(PENDING_PROMOTION_SECONDS)
        catalog = self._shards.catalog
        # The checks start before the limit, so that they seldom delay the rebuild of a lagging ensemble.
        removable_ids = self._read_checks.reconcile_checks(
            {
                ensemble.id
                for ensemble in catalog.ensembles
                if ensemble.id != catalog.promoted_id
                and not has_promoted_loss
                and (ensemble.id in blocking_ids or self._is_lagging(ensemble.id, MAX_LAGGING_BATCHES * 7 // 8))
                and not self._is_copy_source(ensemble.id)
            }
        )
        for ensemble in catalog.ensembles:
            if is_killed_check(ensemble.check_error):
                self._update_ensemble(replace(ensemble, check_error=None))
            elif ensemble.must_pass_checks and not requires_checks(ensemble.specification, self._config):
                self._update_ensemble(replace(ensemble, must_pass_checks=False))
            elif ensemble.id in removable_ids and (
                ensemble.id in blocking_ids or self._is_lagging(ensemble.id, MAX_LAGGING_BATCHES)
            ):
                self._remove_ensemble(ensemble.id, unix_time)
                self._start_build(ensemble, unix_time)
            elif not ensemble.is_ready and not self._shards.pending_copy_counts[ensemble.id]:
                self._copied_batch_numbers.setdefault(ensemble.id, self._header.last_batch_number)
                if all(self._is_built(shard, ensemble.id) for shard in self._shards.by_ensemble[ensemble.id]):
                    self._finish_build(ensemble)

    def count_built_shards(self, ensemble: EnsembleDefinition) -> int:
        shards = self._shards.by_ensemble[ensemble.id]
        return len(shards) if ensemble.is_ready else sum(self._is_built(shard, ensemble.id) for shard in shards)

    def list_loading_nodes(self, ensemble: EnsembleDefinition) -> list[str]:
        """Return the nodes with a predictor that would stall if the unpromoted `ensemble` were promoted now."""
        polls = (predictor.poll for predictor in self._predictors.list_serving())
        return sorted({poll.node_name for poll in polls if ensemble.id not in poll.loaded_ensemble_ids})

    def _end_pending_promotions(self, min_age_seconds: float = 0) -> None:
        for ensemble_id, requested_at in list(self._pending_promotions.items()):
            if abs(self._reviewed_at - requested_at) >= min_age_seconds:  # The clock may have been set back.
                del self._pending_promotions[ensemble_id]
                self._set_promotion_pending(ensemble_id, False)

    def _set_promotion_pending(self, ensemble_id: int, is_pending: bool) -> None:
        """Only the leader's priorities change, so this is no new version."""
        self._transitions.set_promotion_pending(self._shards.by_ensemble[ensemble_id], is_pending)
        self._erasures.apply_catalog()
        self._handle_change()

    def _has_unreported_counts(self, shard: Shard, max_sequence: float) -> bool:
        """Return whether a train job of `shard` will count an erasure through `max_sequence`."""
        return not shard.record.has_failed_training and any(
            shard.ready_sequence < erasure.sequence <= max_sequence for erasure in shard.untrained
        )

    def _is_built(self, shard: Shard, ensemble_id: int) -> bool:
        copied_number, untrained_number = (
            self._copied_batch_numbers.get(ensemble_id),
            shard.get_untrained_batch_number(),
        )
        return copied_number is not None and (untrained_number is None or untrained_number > copied_number)

    def _is_copy_source(self, ensemble_id: int) -> bool:
        return any(shard.record.copy_target_ids for shard in self._shards.by_ensemble[ensemble_id])

    def _is_lagging(self, ensemble_id: int, batch_count: int) -> bool:
        return (
            len(self._ingest.batches) >= batch_count
            and self._ingest.count_pending_batches(self._shards.by_ensemble[ensemble_id]) >= batch_count
        )

    def _start_build(self, template: EnsembleDefinition, unix_time: float) -> None:
        catalog, epoch = self._shards.catalog, self._versions.header.version >> EPOCH_SHIFT
        # A lost history of this epoch may have used the ids after `last_id`, and the disk with its objects may start
        # only after this creation. The clock is the only counter that a rollback does not reset.
        clock_offset = max(int(unix_time) - CLOCK_START_SECONDS, 0)
        ensemble = replace(
            template,
            id=max(catalog.last_id, epoch * IDS_PER_EPOCH + clock_offset) + 1,
            created_sequence=self._header.ledger_head.sequence,
            ready_sequence=None,
        )
        self._ingest.close_all_attempts()
        for shard in self._shards.promoted:
            if shard.record.manifest or shard.first_batch:  # A shard without records may have markers.
                self._transitions.add_copy_target(shard, ensemble.id)
        # After a restore, the promoted ensemble may itself still await records from the others.
        for shard in self._shards:
            if catalog.promoted_id in shard.record.copy_target_ids:
                self._transitions.add_copy_target(shard, ensemble.id)
        self._change_catalog(replace(catalog, last_id=ensemble.id, ensembles=(*catalog.ensembles, ensemble)))

    def _finish_build(self, ensemble: EnsembleDefinition) -> None:
        self._update_ensemble(replace(ensemble, ready_sequence=self._header.ledger_head.sequence))
        del self._copied_batch_numbers[ensemble.id]
        for shard in self._shards.by_ensemble[ensemble.id]:
            if shard.record.model is not None:
                self._versions.record_replacement(shard.record.index, None, shard.record.model)

    def _change_catalog(self, catalog: Catalog, original_revision: int | None = None) -> None:
        self.history.record_replaced_catalog(self._shards.catalog, self._versions.header.version)
        # This drops those of a deleted ensemble, and stores those that `catalog.revision` has implied so far.
        setting_revisions = tuple(catalog.get_setting_revisions(item.id) for item in catalog.ensembles)
        catalog = replace(catalog, setting_revisions=setting_revisions)
        if original_revision is None:
            catalog = replace(catalog, changed_at=max(catalog.changed_at, int(self._header.saved_at)))
        self._shards.apply_catalog(
            replace(catalog, revision=self._versions.header.version + 1, original_revision=original_revision)
        )
        self._write_batch.save(CATALOG_KEY, self._shards.catalog)
        self._versions.apply_catalog()
        self._erasures.apply_catalog()
        self._handle_change()
