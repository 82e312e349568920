"""When the models of finished train jobs are announced to the predictors, and when they are committed.

Every announcement and every version costs a message to each predictor, and a version stalls the requests whose token is
ahead of their predictor. So models are announced in groups, and a group becomes one version once all have loaded it.
The predictors of a fused ensemble load the sum of exactly that version, so only one group is announced at a time.
journal/decisions/version-rate.md and journal/decisions/sum-distribution.md have the measurements.
"""

import math
from collections.abc import Iterable

from expunge.control.nodes.trainers import TrainerPool
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Erasure, Shard
from expunge.control.state.write_batch import WriteBatch
from expunge.control.versions.activation import Announcement, PredictorRegistry
from expunge.formats import Voter

# Within these bounds, the interval between groups is a multiple of the time that the predictors took to load the last.
MIN_ANNOUNCEMENT_INTERVAL_SECONDS = 0.1
MAX_ANNOUNCEMENT_INTERVAL_SECONDS = 0.5
INTERVAL_TO_LOAD_TIME_RATIO = 4
# These apply to a group that only adds new records to voting shards. A version costs every node the same CPU time and
# bytes however little it changes (journal/decisions/striped-sums.md).
MAX_INGEST_INTERVAL_SECONDS = 1
INGEST_INTERVAL_TO_LOAD_TIME_RATIO = 16
# A group is committed after this time if half of the predictors have loaded it, so that it can become active at once.
# The model of an individual erasure does not wait for any.
MAX_PREFETCH_SECONDS = 1
MAX_INDIVIDUAL_PREFETCH_SECONDS = 0.1
# A model is committed with the results of all its erasures. Once an iteration has changed this many keys, the other
# models wait for the next one, so that a large backlog does not delay the heartbeat.
MAX_ITERATION_CHANGES = 20_000
# A predictor keeps its last prefetch number across leaders, so a term must start above the numbers of earlier ones. A
# term is a commit number, and nearly every announcement is followed by a commit of its own, so this factor is ample. If
# it were exceeded, predictors would only load some models late.
PREFETCH_NUMBERS_PER_COMMIT = 1024


def _awaits_announcement(attempt: Attempt) -> bool:
    return attempt.result is not None and not attempt.prefetch_number


def _serves_erasure(shard: Shard, attempt: Attempt) -> bool:
    return bool(shard.untrained) and shard.untrained[0].sequence <= attempt.job.snapshot.erasure_sequence


def _has_started_all_jobs(erasure: Erasure, retrains: list[tuple[Shard, Attempt]]) -> bool:
    return sum(shard.untrained[0].sequence <= erasure.sequence for shard, _ in retrains) >= erasure.untrained_count


def _compute_interval_seconds(load_seconds: float, is_ingest: bool) -> float:
    if is_ingest:
        interval_seconds = min(INGEST_INTERVAL_TO_LOAD_TIME_RATIO * load_seconds, MAX_INGEST_INTERVAL_SECONDS)
    else:
        interval_seconds = min(INTERVAL_TO_LOAD_TIME_RATIO * load_seconds, MAX_ANNOUNCEMENT_INTERVAL_SECONDS)
    return max(interval_seconds, MIN_ANNOUNCEMENT_INTERVAL_SECONDS)


class ModelPublisher:
    def __init__(
        self,
        write_batch: WriteBatch,
        trainers: TrainerPool,
        predictors: PredictorRegistry,
        transitions: ShardTransitions,
        leader_term: int,
    ) -> None:
        self._write_batch = write_batch
        self._trainers = trainers
        self._predictors = predictors
        self._transitions = transitions
        self._load_seconds = 0.0
        # The number and the time of the last group's announcement.
        self._group_number = 0
        self._announcement_time = -math.inf
        self._expected_fence_indexes: set[int] = set()
        self.prefetch_number = leader_term * PREFETCH_NUMBERS_PER_COMMIT

    def announce_fences(self, shards: Iterable[Shard]) -> None:
        """Replace the shards that are about to be fenced, so that the predictors compute their sum in advance.

        Otherwise they would finish at different times after the commit, and the tokens from the first would stall the
        requests at all the others.
        """
        indexes = {
            shard.record.index for shard in shards if (model := shard.record.model) and model.checksum is not None
        }
        if not indexes <= self._expected_fence_indexes:
            self.prefetch_number += 1
        self._expected_fence_indexes = indexes

    def create_announcement(self) -> Announcement:
        """Return the changes that all announced models and fences would make now. None is a shard without a vote."""
        voters = {
            shard.record.index: Voter(model.reference, model.checksum) if (model := attempt.result.model) else None
            for shard, attempt in self._list_attempts()
            if attempt.prefetch_number
            and attempt.result
            and self._transitions.is_publishable(shard, attempt.job.snapshot.erasure_sequence)
        }
        return Announcement(self.prefetch_number, voters | dict.fromkeys(self._expected_fence_indexes))

    def advance_models(self, now: float, unix_time: float) -> None:
        if self._load_seconds > MAX_INDIVIDUAL_PREFETCH_SECONDS:
            self._publish_complete_wave(now, unix_time)
        self._publish_loaded_models(now, unix_time)
        if self._announce_models(now) and not self._predictors.list_serving():
            self._publish_loaded_models(now, unix_time)

    def _publish_complete_wave(self, now: float, unix_time: float) -> None:
        """Commit the rest of a fused ensemble's wave without a prefetch, once its last job has finished.

        The predictors then load one sum, in place of that of the current group and that of the last one. They get it at
        about the same time, so tokens stall few requests.
        """
        retrains = [
            (shard, attempt) for shard, attempt in self._list_attempts() if shard.is_promoted and shard.is_in_wave
        ]
        results = [attempt.result for _, attempt in retrains]
        if not results or not all(item and (item.model is None or item.model.checksum is not None) for item in results):
            return
        oldest = min((shard.untrained[0] for shard, _ in retrains), key=lambda erasure: erasure.sequence)
        if _has_started_all_jobs(oldest, retrains):
            for shard, attempt in retrains:
                if attempt.result is not None and self._write_batch.count_changes() < MAX_ITERATION_CHANGES:
                    self._transitions.publish_model(shard, attempt, attempt.result, now, unix_time)

    def _publish_loaded_models(self, now: float, unix_time: float) -> None:
        if not (announced := [(shard, attempt) for shard, attempt in self._list_attempts() if attempt.prefetch_number]):
            return
        numbers = [
            item.poll.loaded_prefetch_number for item in self._predictors.list_responsive(now) if item.is_serving
        ]
        loaded_number = min(numbers, default=math.inf)
        is_half_loaded = 2 * sum(number >= self._group_number for number in numbers) >= len(numbers)
        group_seconds = MAX_PREFETCH_SECONDS if is_half_loaded else math.inf
        for shard, attempt in announced:
            if attempt.result is None or self._write_batch.count_changes() >= MAX_ITERATION_CHANGES:
                return
            is_in_group = attempt.prefetch_number == self._group_number
            if is_in_group and not shard.has_individual_erasure:
                timeout_time = self._announcement_time + group_seconds
            else:
                timeout_time = attempt.finish_time + MAX_INDIVIDUAL_PREFETCH_SECONDS
            if attempt.prefetch_number <= loaded_number or now >= timeout_time:
                self._transitions.publish_model(shard, attempt, attempt.result, now, unix_time)
                if is_in_group:
                    self._load_seconds = now - self._announcement_time

    def _announce_models(self, now: float) -> bool:
        """Return whether any model was announced. That of an individual erasure is announced at once, by itself."""
        attempts = self._list_attempts()
        finished = [(shard, attempt) for shard, attempt in attempts if _awaits_announcement(attempt)]
        announced = [
            attempt for shard, attempt in finished if shard.has_individual_erasure and _serves_erasure(shard, attempt)
        ]
        if not announced and finished and self._is_group_due(attempts, finished, now):
            announced = [attempt for _, attempt in finished]
            self._group_number, self._announcement_time = self.prefetch_number + 1, now
        if announced:
            self.prefetch_number += 1
        for attempt in announced:
            attempt.prefetch_number = self.prefetch_number
        return bool(announced)

    def _is_group_due(
        self, attempts: list[tuple[Shard, Attempt]], finished: list[tuple[Shard, Attempt]], now: float
    ) -> bool:
        """The last group of a wave waits for its last job, and not for the interval."""
        if any(0 < attempt.prefetch_number == self._group_number for _, attempt in attempts):
            return False
        is_ingest = all(shard.is_voting and not shard.untrained and not shard.is_model_lost for shard, _ in finished)
        interval_seconds = _compute_interval_seconds(self._load_seconds, is_ingest)
        due_time = self._announcement_time + interval_seconds
        retrains = [(shard, attempt) for shard, attempt in attempts if shard.is_promoted and shard.untrained]
        if not (erasures := [shard.untrained[0] for shard, attempt in finished if _serves_erasure(shard, attempt)]):
            return now >= due_time
        oldest = min(erasures, key=lambda erasure: erasure.sequence)
        if not _has_started_all_jobs(oldest, retrains):
            return now >= due_time
        # Every remaining job has started. If loads are slow, a group announced now would delay the last one.
        extension_seconds = interval_seconds - MIN_ANNOUNCEMENT_INTERVAL_SECONDS
        is_complete = all(attempt.result is not None for shard, attempt in retrains if not shard.has_individual_erasure)
        return is_complete or now >= due_time + extension_seconds

    def _list_attempts(self) -> list[tuple[Shard, Attempt]]:
        return [(shard, shard.attempt) for shard in self._trainers.open_shards.values() if shard.attempt]
