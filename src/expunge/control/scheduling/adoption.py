"""How a new leader takes over its predecessor's train jobs, so that an election does not restart them.

Open attempts are not stored. Instead the trainers offer their jobs, and their recent results, in a short period after
the takeover. Until then, a shard's `started_retrain` keeps avoidable fences from invalidating its slow job.

An attempt can be adopted only if no sweep view has closed it, because its objects may otherwise be gone:
- A leader that closes an attempt raises its shard's `closed_attempt_id`, which is committed before the next view.
- A new leader releases no view during the period. At its end, it commits which earlier attempts remain open.
"""

from collections.abc import Mapping

from msgspec import Struct

from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduler import can_resume_retrain, get_interrupted_retrain, should_cancel_job
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import HeaderRecord, Shard
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.errors import UnavailableError
from expunge.formats import EPOCH_SHIFT, parse_object_key
from expunge.protocol import Job, OfferedJob

ADOPTION_KEY = "adoption"
ADOPTION_SECONDS = 1


class AdoptionRecord(Struct, array_like=True):
    """Every attempt through `closed_attempt_id` is closed, except perhaps those in `adopted_attempt_ids`."""

    closed_attempt_id: int = 0
    adopted_attempt_ids: frozenset[int] = frozenset()


class JobAdopter:
    def __init__(
        self,
        write_batch: WriteBatch,
        stored: Mapping[str, bytes],
        header: HeaderRecord,
        shards: ShardTable,
        trainers: TrainerPool,
        transitions: ShardTransitions,
        now: float,
    ) -> None:
        self._write_batch = write_batch
        self._header = header
        self._shards = shards
        self._trainers = trainers
        self._transitions = transitions
        self._record = next(load_values(stored, ADOPTION_KEY, AdoptionRecord), AdoptionRecord())
        # No earlier leader has issued a higher id.
        self._last_earlier_attempt_id = header.reserved_attempt_id
        self._end_time = now + ADOPTION_SECONDS
        self.is_adopting = header.reserved_attempt_id > 0

    def end_period(self) -> None:
        if self.is_adopting:
            self.is_adopting, last_id = False, self._last_earlier_attempt_id
            adopted_ids = frozenset(key for key in self._trainers.list_open_attempt_ids() if key <= last_id)
            self._write_batch.save(ADOPTION_KEY, AdoptionRecord(last_id, adopted_ids))
            for shard in self._shards.promoted:
                if get_interrupted_retrain(shard) and not can_resume_retrain(shard):
                    self._transitions.discard_started_retrain(shard)

    def end_expired_period(self, now: float) -> None:
        if now >= self._end_time:
            self.end_period()

    def delay_early_commit(self, attempt_id: int) -> None:
        """Make a job that commits checkpoints before its trainer has offered it retry, instead of ending."""
        if self._may_be_open(attempt_id) and attempt_id not in self._trainers.list_open_attempt_ids():
            raise UnavailableError(f"the new leader has not adopted {attempt_id=}")

    def adopt_job(self, offer: OfferedJob, trainer_id: str, now: float, unix_time: float) -> None:
        """Open the attempt again if that is safe. It replaces one that this leader has just started for the shard."""
        job, shard = offer.job, self._shards.find_shard(offer.job.snapshot.shard_index)
        if shard is None or not self._may_be_open(job.attempt_id) or not self._is_job_current(job, shard):
            return
        if shard.attempt and (shard.attempt.result or shard.attempt.job.attempt_id <= self._last_earlier_attempt_id):
            return
        self._transitions.close_attempt(shard)
        self._transitions.adopt_attempt(shard, job, trainer_id, now)
        if should_cancel_job(shard, now):
            self._transitions.cancel_job(shard, now)
        elif offer.result is not None and not self._transitions.fail_job_of_other_chain(offer.result, now):
            self._transitions.finish_job(offer.result, now, unix_time)

    def _may_be_open(self, attempt_id: int) -> bool:
        record, last_id = self._record, self._last_earlier_attempt_id
        # A restore starts a new epoch, and its state knows nothing of the attempts before it.
        is_earlier = attempt_id <= last_id and attempt_id >> EPOCH_SHIFT == last_id >> EPOCH_SHIFT
        is_open = attempt_id > record.closed_attempt_id or attempt_id in record.adopted_attempt_ids
        return self.is_adopting and is_earlier and is_open

    def _is_job_current(self, job: Job, shard: Shard) -> bool:
        """Return whether no other attempt has changed the shard since `job` was created.

        The sequences are checked too, because a worker is not trusted to keep the leader's invariants.
        """
        record, snapshot, manifest = shard.record, job.snapshot, shard.record.manifest
        has_committed_checkpoints = manifest is not None and parse_object_key(manifest.key)[1] == job.attempt_id
        return (
            job.kind == "train"
            and shard.is_promoted
            and job.attempt_id > record.closed_attempt_id
            and (snapshot.manifest == manifest or has_committed_checkpoints)
            and record.required_sequence <= snapshot.erasure_sequence <= self._header.ledger_head.sequence
            and record.compacted_batch_number <= snapshot.batch_number <= self._header.last_batch_number
            and record.trained_cutoff_day <= snapshot.cutoff_day <= record.cutoff_day
        )
