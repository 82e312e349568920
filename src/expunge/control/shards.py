"""Every change of a shard's state. Other modules read shards, and the trackers keep their own queues in them.

Invariants, which `tests/support/invariants.py` checks:
- `clean_sequence` <= `trained_sequence` <= `required_sequence`, and none of them ever falls. A train job raises
  `trained_sequence`. So does the reset of a shard whose training fails, which leaves it without a model and without
  checkpoints, so that it delays no purge. A promoted shard is reset only while it is out of the vote.
- I3: a shard votes only with a model whose `erasure_sequence` is at least `required_sequence`.
- Only a shard's `attempt` can change its manifest or its model. A `speculative_attempt` has the same records and
  tombstones. Whichever of the two reports first becomes the `attempt`, and the other is closed before anything changes,
  because its result could reference objects that the change makes garbage.
"""

import math
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from expunge.catalog import Catalog, create_default_catalog
from expunge.config import Config
from expunge.control.erasure.blocked_purges import BlockedPurgeDetector
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.ingest import IngestTracker
from expunge.control.nodes.attempt_index import list_earlier_attempts
from expunge.control.nodes.trainers import TRAINER_TIMEOUT_SECONDS, Trainer, TrainerPool
from expunge.control.scheduler import (
    MAX_DELAY_SECONDS,
    MAX_SHORT_JOB_SECONDS,
    can_resume_retrain,
    get_fixed_job_timeout_seconds,
    get_job_timeout_seconds,
    get_restart_delay_seconds,
    get_started_retrain,
    get_train_attempt,
    is_audit_overdue,
    is_purge_delayed_by_unpromoted_job,
    is_restart_allowed,
)
from expunge.control.state.entities import (
    SHARD_PREFIX,
    Attempt,
    HeaderRecord,
    Shard,
    ShardRecord,
    StartedRetrain,
    get_shard_key,
)
from expunge.control.state.shard_table import CATALOG_KEY, ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.tracker import VersionTracker
from expunge.errors import ConflictError
from expunge.formats import ModelReference, ObjectReference
from expunge.protocol import AuditOutcome, FinishShardJob, Job, JobKind, JobReport, ShardSnapshot

RETRY_DELAY_SECONDS = 1
# A requested audit reports its error after this many attempts, which outlast the restart of a store.
MAX_FAILED_AUDIT_ATTEMPTS = 8
# Training has failed after this many attempts in a row, if they span more time than the restart of a store.
MIN_FAILED_TRAINING_ATTEMPTS = 3
MIN_FAILED_TRAINING_SECONDS = 8
# Workers come and go, so the loss of a trainer is a job's error only from this many failed attempts on.
MIN_REPORTED_LOSS_ATTEMPTS = 3
HUNG_NODE_PENALTY_SECONDS = 3600
# A reset discards checkpoints and counts. It follows failures of this duration if the shard is promoted, or if they
# are transient.
RESET_DELAY_SECONDS = 40


def load_shards(stored: Mapping[str, bytes], config: Config, now: float) -> ShardTable:
    shards = (
        Shard(
            record,
            paced_training_seconds=record.slice_count * config.training.min_slice_seconds,
            untrained_time=None if record.untrained_batch_number is None else now,
            unclean_time=now if record.clean_sequence < record.trained_sequence or record.needs_migration else None,
        )
        for record in load_values(stored, SHARD_PREFIX, ShardRecord)
    )
    # It is absent before the first commit, and where a release before 0.8.0 had the founding catalog.
    catalog = next(load_values(stored, CATALOG_KEY, Catalog), None)
    return ShardTable(catalog or create_default_catalog(config.get_specification()), shards)


def create_snapshot(shard: Shard, kind: JobKind, header: HeaderRecord, ingest: IngestTracker) -> ShardSnapshot:
    """A train job, a copy job or a reset applies every tombstone. The others must keep the voting model's records.

    A train job that continues an interrupted retrain leaves later erasures, batches and cutoffs to the next job.
    """
    record, is_reset = shard.record, kind == "rewrite" and shard.needs_reset
    applies_all_tombstones = is_reset or kind in ("train", "copy")
    cutoff_days = {"train": record.cutoff_day, "copy": header.cutoff_day}
    snapshot = ShardSnapshot(
        record.index,
        record.manifest,
        batches=[] if kind == "audit" else ingest.matrix.list_stored_batches(shard),
        batch_number=record.compacted_batch_number if kind == "audit" else header.last_batch_number,
        erasure_sequence=header.ledger_head.sequence if applies_all_tombstones else record.trained_sequence,
        ledger_head=header.ledger_head,
        model=record.model or (shard.retained_model if kind == "audit" else None),
        ignores_checkpoints=record.needs_full_retrain or is_reset,
        cutoff_day=record.cutoff_day if is_reset else cutoff_days.get(kind, record.trained_cutoff_day),
        has_failed_audit=shard.awaits_audit_repair,
        is_reset=is_reset,
        large_entry_sequence=header.large_entry_sequence,
        is_migration=kind == "rewrite" and record.needs_migration,
    )
    if kind != "train" or (retrain := get_started_retrain(shard)) is None:
        return snapshot
    batch_number = max(retrain.batch_number, record.compacted_batch_number)
    return replace(
        snapshot,
        batches=[batch for batch in snapshot.batches if batch.number <= batch_number],
        batch_number=batch_number,
        erasure_sequence=retrain.erasure_sequence,
        cutoff_day=retrain.cutoff_day,
    )


def fence_stored_shard(record: ShardRecord, sequence: int, cutoff_day: int = 0) -> None:
    """Fence a shard outside a leader's term. The caller saves `record`, and starts a version without its model."""
    record.required_sequence, record.model = max(record.required_sequence, sequence), None
    record.cutoff_day = max(record.cutoff_day, cutoff_day)


def _record_applied_cutoff(record: ShardRecord, cutoff_day: int) -> None:
    record.has_unarchived_expiry |= record.trained_cutoff_day < cutoff_day
    record.trained_cutoff_day = cutoff_day


def _clear_copy_failure(shard: Shard) -> None:
    """Call this when a copy job has succeeded, or none will run again. The failures of other jobs stay reported."""
    backoff = shard.backoffs.pop("copy", None)
    if backoff and backoff.last_failure_time > -math.inf and not shard.is_training_retried:
        shard.error = None


def _may_follow_outage(shard: Shard) -> bool:
    """Return whether the train jobs of `shard` may have failed only in an outage, which has ended during its reset.

    That reset then only shows that the stores work. The next one is committed, if a train job fails again.
    """
    backoff = shard.get_backoff("train")
    return not shard.record.has_failed_training and backoff.store_probe_time < backoff.first_transient_time < math.inf


def _get_competing_attempt(shard: Shard, attempt: Attempt) -> Attempt | None:
    return shard.speculative_attempt if attempt is shard.attempt else shard.attempt


class ShardTransitions:
    def __init__(
        self,
        write_batch: WriteBatch,
        shards: ShardTable,
        versions: VersionTracker,
        erasures: ErasureTracker,
        ingest: IngestTracker,
        trainers: TrainerPool,
    ) -> None:
        self._write_batch = write_batch
        self._shards = shards
        self._versions = versions
        self._erasures = erasures
        self._ingest = ingest
        self._trainers = trainers
        # An ordered set of the shards that may have become ready for a job. The dispatcher empties it.
        self.changed_shards: dict[Shard, None] = {}
        # Those whose record has changed since the last sweep view.
        self.saved_shards: dict[Shard, None] = {}
        self.blocked_purges = BlockedPurgeDetector(shards)

    # Work that becomes due

    def record_new_records(self, shards: Iterable[Shard], now: float) -> None:
        """`shards` have got their first batch, or MAX_SHARD_BATCHES."""
        for shard in shards:
            self.changed_shards[shard] = None
            if shard.untrained_time is None:
                shard.untrained_time = now

    def record_lost_model(self, shard: Shard) -> None:
        """The shard keeps voting on the predictors that have loaded the model, until a train job replaces it."""
        shard.is_model_lost = True
        self.changed_shards[shard] = None

    def request_checkpoints(self, shard: Shard) -> None:
        """Make a retrain from nothing due. Such a job waits for the disk, and drops no checkpoint."""
        shard.record.needs_full_retrain = True
        self._save_shard(shard)

    def request_reset(self, shard: Shard) -> None:
        """Make a reset due if `shard` has a pending erasure or expiry."""
        shard.needs_reset = bool(shard.untrained) or shard.is_expiring

    def request_audit(self, shard: Shard, ticket: int, now: float) -> None:
        """Raise ConflictError if the audit has failed repeatedly since `ticket`, or waits for training that fails."""
        if shard.record.has_failed_training and shard.error and (shard.untrained or not shard.is_voting):
            raise ConflictError(f"the shard has no model to audit, because its training fails: {shard.error}")
        if sum(attempt_id >= ticket for attempt_id in shard.failed_audit_attempt_ids) == MAX_FAILED_AUDIT_ATTEMPTS:
            raise ConflictError(f"the audit job failed {MAX_FAILED_AUDIT_ATTEMPTS} times: {shard.error}")
        shard.audit_ticket = max(shard.audit_ticket, ticket)
        if ticket > shard.audited_attempt_id:
            shard.audit_request_time = min(shard.audit_request_time, now)
            self.changed_shards[shard] = None

    def set_read_check_due(self, shard: Shard, is_due: bool) -> None:
        if shard.needs_read_check != is_due:
            shard.needs_read_check = is_due
            self.changed_shards[shard] = None
            if not shard.needs_copy_job:
                _clear_copy_failure(shard)

    def set_promotion_pending(self, shards: Iterable[Shard], is_pending: bool) -> None:
        for shard in shards:
            shard.is_promotion_pending = is_pending

    # Attempts

    def open_attempt(self, shard: Shard, job: Job, now: float) -> Attempt:
        if job.kind == "train":
            shard.retained_model = None
            self._record_started_retrain(shard, job.snapshot)
        trainer = self._trainers.select_trainer(shard, job, now)
        self._trainers.assign_job(shard, job, trainer)
        shard.attempt = Attempt(job, trainer.id, now)
        self._trainers.attempts.add_attempt(shard, shard.attempt)
        return shard.attempt

    def _record_started_retrain(self, shard: Shard, snapshot: ShardSnapshot) -> None:
        if shard.is_promoted and shard.untrained and shard.full_training_seconds > MAX_SHORT_JOB_SECONDS:
            previous = get_started_retrain(shard)
            is_resumed = previous is not None and previous.erasure_sequence == snapshot.erasure_sequence
            has_checkpoints = is_resumed and can_resume_retrain(shard) and not snapshot.ignores_checkpoints
            shard.record.started_retrain = StartedRetrain(
                snapshot.erasure_sequence, snapshot.batch_number, snapshot.cutoff_day, has_checkpoints
            )
            self._save_shard(shard)

    def discard_started_retrain(self, shard: Shard) -> None:
        """Let the next train job apply every erasure, and fences enforce them meanwhile."""
        if shard.record.started_retrain is not None:
            shard.record.started_retrain = None
            self._trainers.record_closed_shard(shard)
            self._save_shard(shard)

    def request_migration(self, shard: Shard, now: float) -> None:
        """Make a rewrite job due, which stores the shard's objects in the current formats."""
        if shard.record.manifest is not None:
            shard.record.needs_migration, shard.unclean_time = True, now
            self._save_shard(shard)

    def open_speculative_attempt(self, shard: Shard, job: Job, trainer: Trainer, now: float) -> Attempt:
        self._trainers.assign_job(shard, job, trainer, is_speculative=True)
        shard.speculative_attempt = Attempt(job, trainer.id, now)
        self._trainers.attempts.add_attempt(shard, shard.speculative_attempt)
        return shard.speculative_attempt

    def move_job(self, shard: Shard, job: Job, trainer: Trainer, now: float) -> Attempt:
        """Replace the shard's only attempt with one of `job`, which has the same records and tombstones."""
        attempt = self.open_speculative_attempt(shard, job, trainer, now)
        self._keep_only_attempt(shard, attempt)
        return attempt

    def adopt_attempt(self, shard: Shard, job: Job, trainer_id: str, now: float) -> None:
        self._trainers.adopt_job(shard, job, self._trainers.trainers[trainer_id])
        self._record_started_retrain(shard, job.snapshot)
        shard.attempt = Attempt(job, trainer_id, now, is_adopted=True)
        self._trainers.attempts.add_attempt(shard, shard.attempt)

    def _record_closed_attempt(self, shard: Shard, attempt: Attempt) -> None:
        shard.record.closed_attempt_id = max(shard.record.closed_attempt_id, attempt.job.attempt_id)
        self._save_shard(shard)

    def _keep_only_attempt(self, shard: Shard, attempt: Attempt) -> None:
        """Make `attempt` the shard's only one."""
        if competing_attempt := _get_competing_attempt(shard, attempt):
            self._trainers.release_competing_attempt(shard, attempt, competing_attempt)
            self._record_closed_attempt(shard, competing_attempt)
            shard.attempt, shard.speculative_attempt = attempt, None

    def _abandon_attempt(self, shard: Shard, attempt: Attempt) -> None:
        """Close `attempt`. If the shard has another, that one continues."""
        if competing_attempt := _get_competing_attempt(shard, attempt):
            self._keep_only_attempt(shard, competing_attempt)
        else:
            self.close_attempt(shard)

    def close_attempt(self, shard: Shard) -> None:
        """From now on the reports of the shard's attempts are refused, and their unreferenced objects are garbage."""
        if shard.attempt is not None:
            self._keep_only_attempt(shard, shard.attempt)
            self._trainers.release_attempt(shard, shard.attempt)
            self._record_closed_attempt(shard, shard.attempt)
            if shard.attempt.job.kind == "train" and not can_resume_retrain(shard):
                self.discard_started_retrain(shard)
            shard.attempt = None

    def cancel_job(self, shard: Shard, now: float) -> None:
        """Close the attempt, so that a new train job can apply the erasures that have arrived since it started."""
        if attempt := get_train_attempt(shard):
            delay_seconds = get_restart_delay_seconds(shard, attempt.job.snapshot.erasure_sequence)
            shard.backoffs["train"].retry_time = now + delay_seconds
            self.discard_started_retrain(shard)
        self.close_attempt(shard)

    def fail_job_of_other_chain(self, report: JobReport, now: float) -> bool:
        """Fail the attempt and return True if it has applied other tombstones than those of its snapshot."""
        shard, attempt = self._trainers.get_attempt(report.attempt_id)
        if report.ledger_head == (expected_head := attempt.job.snapshot.ledger_head):
            return False
        heads = (f"{head.sequence}/{head.digest.hex()}" for head in (report.ledger_head, expected_head))
        self.record_failure(shard, attempt, "the job applied the ledger through {}, expected {}".format(*heads), now)
        return True

    def finish_job(self, result: FinishShardJob, now: float, unix_time: float) -> None:
        """Commit a rewrite. A train job's result waits in its attempt until `publication.py` publishes it."""
        shard, attempt = self._trainers.get_attempt(result.attempt_id)
        self._trainers.record_finish(attempt)
        if backoff := shard.backoffs.get(attempt.job.kind):
            backoff.node_failure_counts.clear()
        if attempt.job.kind == "rewrite":
            self.blocked_purges.record_rewrite(shard)
            if attempt.job.snapshot.is_reset and _may_follow_outage(shard):
                shard.needs_reset, shard.backoffs["train"].store_probe_time = False, now
                self.close_attempt(shard)
            else:
                self._commit_rewrite(shard, attempt, result, now, unix_time)
        elif attempt.result is None:
            if shard.attempt is not None and attempt is shard.speculative_attempt:
                # The late trainer may be dead. Until that is known, its free slot must not attract the next job.
                self._trainers.penalize_trainer(shard.attempt.trainer_id, now, TRAINER_TIMEOUT_SECONDS)
                self._trainers.record_outcome(shard, shard.attempt, now, was_overdue=True)
            self._keep_only_attempt(shard, attempt)
            self._trainers.record_job_duration(shard, attempt, now)
            shard.last_node_name = result.checkpoint_node_name or self._trainers.trainers[attempt.trainer_id].node_name
            self._trainers.release_slot(attempt)
            attempt.result, attempt.finish_time = result, now
            self._trainers.attempts.record_result(attempt)
            if not shard.is_built:  # No predictor loads the model.
                self.publish_model(shard, attempt, result, now, unix_time)

    def remove_timed_out_trainers(self, now: float) -> None:
        for trainer in self._trainers.list_timed_out_trainers(now):
            for job in trainer.list_jobs():
                self._record_lost_attempt(*self._trainers.get_attempt(job.attempt_id), now)
            self._trainers.remove_trainer(trainer)

    def _record_lost_attempt(self, shard: Shard, attempt: Attempt, now: float) -> None:
        kind = attempt.job.kind
        if attempt.progress_time >= attempt.start_time:  # The next attempt resumes from the committed checkpoints.
            shard.backoffs[kind].node_failure_counts.clear()
        is_reported = shard.backoffs[kind].node_failure_counts.total() + 1 >= MIN_REPORTED_LOSS_ATTEMPTS
        if kind == "train" and not shard.is_promoted and (is_reported or shard.record.has_failed_training):
            is_reported = shard.is_crashing = shard.record.has_failed_training = True
        if not is_reported:
            self._count_node_failure(shard, attempt)
            self._abandon_attempt(shard, attempt)
        else:
            message = f"{attempt.trainer_id} stopped polling during the {kind} job, which may crash it or hold the GIL"
            self.record_failure(shard, attempt, message, now)

    def _count_node_failure(self, shard: Shard, attempt: Attempt) -> None:
        if trainer := self._trainers.trainers.get(attempt.trainer_id):
            shard.backoffs[attempt.job.kind].node_failure_counts[trainer.node_name] += 1

    # Durable changes

    def fence_shard(self, shard: Shard, sequence: int, unix_time: float) -> None:
        """Drop the shard from the vote until it has a model without the erasures through `sequence`."""
        shard.record.required_sequence = max(shard.record.required_sequence, sequence)
        self._replace_model(shard, None)
        self._erasures.advance_shard(shard, unix_time)
        self._save_shard(shard)

    def advance_cutoff(self, shard: Shard, cutoff_day: int) -> None:
        """Make a train job due that removes the records before `cutoff_day`. The old model votes until then."""
        if cutoff_day > shard.record.cutoff_day:
            shard.record.cutoff_day = cutoff_day
            self._save_shard(shard)

    def mark_expiry_archived(self, shard: Shard) -> None:
        shard.record.has_unarchived_expiry = False
        self._save_shard(shard)

    def is_publishable(self, shard: Shard, erasure_sequence: int) -> bool:
        """I3. False if the shard was fenced after the job had read its tombstones."""
        return erasure_sequence >= shard.record.required_sequence

    def publish_model(
        self, shard: Shard, attempt: Attempt, result: FinishShardJob, now: float, unix_time: float
    ) -> None:
        sequence = attempt.job.snapshot.erasure_sequence
        is_publishable = self.is_publishable(shard, sequence)
        # An unpromoted shard is fenced whatever its job is doing. The job is committed without its model, because a
        # stream of erasures would otherwise stall every purge.
        if not is_publishable and shard.is_promoted:
            self.close_attempt(shard)
            return
        record = shard.record
        # An erasure that arrived during the prefetch could have restarted the job, and so may fence its model.
        is_fence_allowed = not shard.untrained or is_restart_allowed(shard, sequence, now)
        record.required_sequence = max(record.required_sequence, sequence)
        record.trained_sequence = sequence
        _record_applied_cutoff(record, attempt.job.snapshot.cutoff_day)
        record.untrained_batch_number = None
        record.slice_count = result.slice_count
        record.full_training_seconds = result.full_training_seconds or record.full_training_seconds
        record.training_count += 1
        # A job that starts after a gap in the checkpoints leaves that gap.
        has_old_gap = shard.lacks_checkpoints and result.trained_slice_count < result.slice_count
        shard.lacks_checkpoints = result.has_dropped_checkpoints or has_old_gap
        record.needs_full_retrain = record.has_failed_training = shard.needs_reset = shard.is_crashing = False
        shard.backoffs.pop("train", None)
        if result.model is None:
            record.has_failed_audit = record.needs_repair_audit = False  # An empty shard is never audited.
        record.last_trained_slice_count = result.trained_slice_count
        record.audited_at = record.audited_at or unix_time
        self._replace_model(shard, result.model if is_publishable else None)
        weights_digest = result.model.weights_digest if result.model else b""
        if shard.is_built:  # A build has only some of the records, so a receipt must not state its counts or models.
            self._erasures.add_restored_digests(shard, weights_digest)
            self._erasures.add_results(result.results, weights_digest)
        self._commit_manifest(shard, attempt, result, now, unix_time)
        shard.untrained_time = shard.first_batch.commit_time if shard.first_batch else None
        shard.last_training_time, shard.last_publication_time = attempt.start_time, now
        shard.has_backlog = bool(shard.unenforced) and not is_fence_allowed
        if not shard.is_promoted and is_audit_overdue(shard, now):
            shard.retained_model = result.model
        shard.is_model_lost = False

    def _commit_rewrite(
        self, shard: Shard, attempt: Attempt, result: FinishShardJob, now: float, unix_time: float
    ) -> None:
        if attempt.job.snapshot.batches:
            shard.record.untrained_batch_number = shard.get_untrained_batch_number()
        # I3: the shard may have been fenced since the job read the model that it has migrated.
        if result.model is not None and shard.record.model == attempt.job.snapshot.model:
            self._replace_model(shard, result.model)
        shard.record.needs_migration &= not attempt.job.snapshot.is_migration
        shard.backoffs.pop("rewrite", None)
        if (sequence := attempt.job.snapshot.erasure_sequence) > shard.record.trained_sequence:
            shard.record.reset_sequence = sequence
            self.abandon_results([shard])
            self.fence_shard(shard, sequence, unix_time)
            shard.record.trained_sequence = sequence
        if attempt.job.snapshot.is_reset:
            self._replace_model(shard, None)
            _record_applied_cutoff(shard.record, attempt.job.snapshot.cutoff_day)
            shard.needs_reset = False
            if shard.is_crashing:  # Resets for a stream of erasures must leave the shard free for its retry.
                shard.backoffs["rewrite"].retry_time = now + RETRY_DELAY_SECONDS
        self._commit_manifest(shard, attempt, result, now, unix_time)

    def _commit_manifest(
        self, shard: Shard, attempt: Attempt, result: FinishShardJob, now: float, unix_time: float
    ) -> None:
        record = shard.record
        record.manifest = result.manifest
        record.record_count = result.record_count
        record.undated_count = result.undated_count
        record.compacted_batch_number = attempt.job.snapshot.batch_number
        if not result.has_erased_records:
            record.clean_sequence = record.trained_sequence
        if not result.has_erased_records and not record.needs_migration:
            shard.unclean_time = None
        elif shard.unclean_time is None:
            shard.unclean_time = now
        if not shard.is_training_retried:
            shard.error = None
        self._ingest.advance_shard(shard)
        self._erasures.advance_shard(shard, unix_time)
        self.close_attempt(shard)
        self._save_shard(shard)

    def commit_checkpoints(self, shard: Shard, attempt: Attempt, manifest: ObjectReference, now: float) -> None:
        self._keep_only_attempt(shard, attempt)
        attempt.progress_time = now
        if (retrain := get_started_retrain(shard)) and not attempt.job.snapshot.ignores_checkpoints:
            shard.record.started_retrain = replace(retrain, has_checkpoints=True)
        shard.record.manifest = manifest
        self._save_shard(shard)

    def add_copy_target(self, shard: Shard, ensemble_id: int) -> None:
        self._shards.pending_copy_counts[ensemble_id] += 1
        shard.record.copy_target_ids += (ensemble_id,)
        self._save_shard(shard)

    def remove_copy_targets(self, shard: Shard, ensemble_ids: Collection[int]) -> None:
        target_ids = shard.record.copy_target_ids
        if removed_ids := [key for key in target_ids if key in ensemble_ids]:
            self._shards.pending_copy_counts.subtract(removed_ids)
            shard.record.copy_target_ids = tuple(key for key in target_ids if key not in removed_ids)
            self._save_shard(shard)
            if not shard.needs_copy_job:
                _clear_copy_failure(shard)
            for key in removed_ids:
                if not self._shards.pending_copy_counts[key]:  # The build can train.
                    self.changed_shards.update(dict.fromkeys(self._shards.by_ensemble.get(key, ())))

    def finish_copy(self, shard: Shard, attempt: Attempt) -> None:
        """The caller commits the job's batches."""
        self.remove_copy_targets(shard, [target.id for target in attempt.job.copy_targets])
        shard.needs_read_check, shard.copied_attempt_id = False, attempt.job.attempt_id
        _clear_copy_failure(shard)
        self.close_attempt(shard)

    def abandon_results(self, shards: list[Shard]) -> None:
        """No train job of `shards` will report on their pending erasures."""
        self._erasures.drop_restored_results(shards)
        self._erasures.mark_partial_counts(shards, self._shards.compute_uncounted_sequence())

    def delete_shard(self, shard: Shard, header: HeaderRecord, unix_time: float) -> None:
        """Empty the shard, so that no erasure and no batch waits for it. The caller removes it from the table."""
        self.close_attempt(shard)
        self._replace_model(shard, None)
        sequence = header.ledger_head.sequence
        shard.record = ShardRecord(
            shard.record.index,
            required_sequence=sequence,
            trained_sequence=sequence,
            clean_sequence=sequence,
            compacted_batch_number=header.last_batch_number,
        )
        self._ingest.advance_shard(shard)
        self._erasures.advance_shard(shard, unix_time)
        self._write_batch.save(get_shard_key(shard.record.index), None)

    def record_audit(self, shard: Shard, attempt_id: int, outcome: AuditOutcome, unix_time: float) -> None:
        """A shard that fails is retrained from nothing. The dispatcher drops it from the vote meanwhile."""
        shard.audited_attempt_id = attempt_id
        shard.audit_outcome, shard.retained_model = outcome, None
        shard.failed_audit_attempt_ids, shard.audit_request_time = (), math.inf
        shard.backoffs.pop("audit", None)
        shard.error = None
        shard.record.audited_at = shard.record.last_audit_at = unix_time
        has_failed = outcome.served_digest != outcome.computed_digest
        # Only the first repair is audited at once: a model that is not deterministic would be retrained for ever.
        shard.record.needs_repair_audit = has_failed and not shard.record.has_failed_audit
        shard.record.has_failed_audit = shard.record.needs_full_retrain = has_failed
        self.close_attempt(shard)
        self._save_shard(shard)

    def record_failure(
        self, shard: Shard, attempt: Attempt, message: str, now: float, is_transient: bool = False
    ) -> None:
        """`is_transient` if a store or another service was unavailable, which says nothing about the shard."""
        shard.error = message
        backoff = shard.backoffs[attempt.job.kind]
        backoff.retry_time, backoff.last_failure_time = now + RETRY_DELAY_SECONDS, now
        if attempt.job.kind in ("train", "rewrite"):
            self.blocked_purges.record_failure(shard, attempt.job.kind == "rewrite", is_transient, now)
        if attempt.job.kind == "train":
            self._record_training_failure(shard, attempt, now, is_transient)
            if not is_transient or shard.record.has_failed_training:  # A later erasure may remove the cause.
                self.discard_started_retrain(shard)
        elif attempt.job.snapshot.is_reset and is_transient:
            shard.needs_reset, shard.backoffs["train"].first_transient_time = False, math.inf
        elif attempt.job.kind == "audit":
            shard.audit_request_time, shard.retained_model = math.inf, None
            attempt_ids = (*shard.failed_audit_attempt_ids, attempt.job.attempt_id)
            shard.failed_audit_attempt_ids = attempt_ids[-MAX_FAILED_AUDIT_ATTEMPTS:]
        self._trainers.penalize_trainer(attempt.trainer_id, now)
        self._count_node_failure(shard, attempt)
        shard.last_node_name = ""
        self._abandon_attempt(shard, attempt)
        if attempt.job.kind == "copy" and not shard.needs_copy_job:  # It was cancelled while it ran.
            _clear_copy_failure(shard)

    def _record_training_failure(self, shard: Shard, attempt: Attempt, now: float, is_transient: bool) -> None:
        """Resets alternate with train jobs, so that a stream of erasures cannot keep a repaired shard from training.

        A reset discards the model, the checkpoints and the erasures' counts. It needs the stores too, so after their
        outage it would only take the turn of a train job that succeeds.
        """
        backoff, shard.needs_reset = shard.backoffs["train"], False
        if is_transient and not shard.is_promoted:
            backoff.retry_sequence = attempt.job.snapshot.erasure_sequence + 1
            is_outage = any(item.is_training_retried for item in self._erasures.untrained_shards.values())
            backoff.first_transient_time = math.inf if is_outage else min(backoff.first_transient_time, now)
            if now >= backoff.first_transient_time + RESET_DELAY_SECONDS:
                self.request_reset(shard)
            return
        backoff.first_persistent_time = math.inf if is_transient else min(backoff.first_persistent_time, now)
        backoff.failure_count += 1
        backoff.first_failure_time = min(backoff.first_failure_time, now)
        shard.record.has_failed_training |= (
            backoff.failure_count >= MIN_FAILED_TRAINING_ATTEMPTS
            and now >= backoff.first_failure_time + MIN_FAILED_TRAINING_SECONDS
        )
        if shard.record.has_failed_training:
            backoff.retry_sequence = attempt.job.snapshot.erasure_sequence + 1
            # A slot with the ensemble's device takes minutes to replace, and its return repairs the shard.
            has_slot = self._trainers.count_suitable_slots("train", attempt.job.ensemble) > 0
            reset_time = backoff.first_persistent_time + (RESET_DELAY_SECONDS if has_slot else MAX_DELAY_SECONDS)
            if not shard.is_promoted or (now >= reset_time and not shard.is_voting):
                self.request_reset(shard)

    def fail_hung_jobs(self, config: Config, now: float) -> None:
        """P7: a trainer whose job thread hangs keeps polling, so its silence cannot end the attempt."""
        for attempt, shard in list_earlier_attempts(self._trainers.attempts.running, now - MAX_DELAY_SECONDS):
            timeout_seconds = get_job_timeout_seconds(shard, attempt.job.kind)
            if is_purge_delayed_by_unpromoted_job(shard):
                timeout_seconds = get_fixed_job_timeout_seconds(config, shard)
            self.fail_job_if_hung(shard, attempt, timeout_seconds, now)

    def fail_job_if_hung(self, shard: Shard, attempt: Attempt, timeout_seconds: float, now: float) -> None:
        if now > max(attempt.start_time, attempt.progress_time) + timeout_seconds:
            message = f"the {attempt.job.kind} job on {attempt.trainer_id} made no progress: {timeout_seconds=:.0f}"
            has_delayed_purge = is_purge_delayed_by_unpromoted_job(shard)
            self.record_failure(shard, attempt, message, now)
            # Each other job that hangs on that node would lose a whole timeout too.
            node_name = self._trainers.trainers[attempt.trainer_id].node_name
            self._trainers.penalize_node(node_name, now, HUNG_NODE_PENALTY_SECONDS)
            shard.backoffs[attempt.job.kind].timeout_count += 1
            if has_delayed_purge:  # P8: until the retry, resets and rewrites need not wait for another timeout.
                self.close_attempt(shard)  # A speculative attempt would continue, and get another.
                shard.is_crashing = shard.record.has_failed_training = True
                delay_seconds = min(get_job_timeout_seconds(shard, "train"), HUNG_NODE_PENALTY_SECONDS)
                shard.backoffs["train"].retry_time = now + delay_seconds

    def _replace_model(self, shard: Shard, model: ModelReference | None) -> None:
        if model != shard.record.model:
            self._versions.record_replacement(shard.record.index, shard.record.model, model)
            shard.record.model = model

    def _save_shard(self, shard: Shard) -> None:
        self.changed_shards[shard] = self.saved_shards[shard] = None
        self._write_batch.save(get_shard_key(shard.record.index), shard.record)
