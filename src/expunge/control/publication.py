"""When the models of finished train jobs are announced to the predictors, and when they are committed.

Every announcement and every version costs a message to each predictor, and a version stalls the requests whose token is
ahead of their predictor. So models are announced in groups, and a group becomes one version once all have loaded it.
journal/version-rate.md has the measurements.
"""

import math

from expunge.control.acknowledgment import PredictorRegistry
from expunge.control.journal import Journal
from expunge.control.shards import ShardTransitions
from expunge.control.state import Attempt, Shard
from expunge.control.trainers import TrainerPool
from expunge.formats import ObjectReference

MIN_ANNOUNCEMENT_INTERVAL_SECONDS = 0.1
# A model is committed after this time even if a predictor is still loading it. Only a lone erasure is worth the stall.
MAX_PREFETCH_SECONDS = 1
MAX_LONE_PREFETCH_SECONDS = 0.1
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


def _get_publish_time(shard: Shard, attempt: Attempt) -> float:
    return attempt.finish_time + (MAX_LONE_PREFETCH_SECONDS if shard.has_lone_erasure else MAX_PREFETCH_SECONDS)


class ModelPublisher:
    def __init__(
        self,
        journal: Journal,
        trainers: TrainerPool,
        predictors: PredictorRegistry,
        transitions: ShardTransitions,
        leader_term: int,
    ) -> None:
        self._journal = journal
        self._trainers = trainers
        self._predictors = predictors
        self._transitions = transitions
        self._announcement_time = -math.inf
        self.prefetch_number = leader_term * PREFETCH_NUMBERS_PER_COMMIT

    def list_announced_models(self, known_prefetch_number: int) -> list[ObjectReference]:
        return [
            attempt.result.model.reference
            for _, attempt in self._list_attempts()
            if attempt.prefetch_number > known_prefetch_number and attempt.result and attempt.result.model
        ]

    def advance_models(self, now: float, unix_time: float) -> None:
        attempts = self._list_attempts()
        if self._is_announcement_due(attempts, now):
            self.prefetch_number += 1
            self._announcement_time = now
            for _, attempt in attempts:
                if _awaits_announcement(attempt):
                    attempt.prefetch_number = self.prefetch_number
        loaded_number = self._predictors.get_loaded_prefetch_number()
        for shard, attempt in attempts:
            if attempt.result is None or self._journal.count_changes() >= MAX_ITERATION_CHANGES:
                continue
            is_loaded = attempt.result.model is None or 0 < attempt.prefetch_number <= loaded_number
            if is_loaded or now >= _get_publish_time(shard, attempt):
                self._transitions.publish_model(shard, attempt, attempt.result, now, unix_time)

    def _is_announcement_due(self, attempts: list[tuple[Shard, Attempt]], now: float) -> bool:
        """Neither a lone erasure nor the last group of a wave waits for the interval."""
        finished = [(shard, attempt) for shard, attempt in attempts if _awaits_announcement(attempt)]
        if finished and now >= self._announcement_time + MIN_ANNOUNCEMENT_INTERVAL_SECONDS:
            return True
        shards = [shard for shard, attempt in finished if _serves_erasure(shard, attempt)]
        if not shards:
            return False
        is_retraining = any(shard.untrained and attempt.result is None for shard, attempt in attempts)
        return not is_retraining or any(shard.has_lone_erasure for shard in shards)

    def _list_attempts(self) -> list[tuple[Shard, Attempt]]:
        return [(shard, shard.attempt) for shard in self._trainers.open_shards.values() if shard.attempt]
