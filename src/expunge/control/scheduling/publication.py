"""When the models of finished train jobs are announced to the predictors, and when they are committed.

Every announcement and every version costs a message to each predictor, and a version stalls the requests whose token is
ahead of their predictor. So models are announced in groups, and a group becomes one version once all have loaded it.
The predictors of a fused ensemble load the sum of exactly that version, so only one group is announced at a time.
journal/decisions/version-rate.md and journal/decisions/sum-distribution.md have the measurements.
"""

import math
from collections.abc import Iterable

from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.nodes.attempt_index import AttemptIndex
from expunge.control.scheduling.job_classes import ClusterConditions
from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import Attempt, Shard
from expunge.control.state.write_batch import WriteBatch
from expunge.control.versions.activation import MIN_OFFER_SECONDS, Announcement
from expunge.control.versions.predictors import PredictorRegistry
from expunge.formats import Voter

# Up to this limit, the interval between groups is a multiple of the time that the predictors took to load the last.
MAX_ANNOUNCEMENT_INTERVAL_SECONDS = 0.5
INTERVAL_TO_LOAD_TIME_RATIO = 4
# Steady erasures may drop few shards, so their acknowledgments wait while those are unpublished.
STEADY_INTERVAL_TO_LOAD_TIME_RATIO = 2
# These apply to a group that only adds new records to voting shards. A version costs every node the same CPU time and
# bytes however little it changes (journal/decisions/striped-sums.md).
MAX_INGEST_INTERVAL_SECONDS = 1
INGEST_INTERVAL_TO_LOAD_TIME_RATIO = 16
# Above this many nodes, that limit grows in proportion to them, up to this factor.
INGEST_INTERVAL_NODE_COUNT = 24
MAX_INGEST_NODE_FACTOR = 2.5
# A wave that should end within one load time gets no further group before its last, for this many load times at most.
MAX_HELD_LOAD_COUNT = 3
# From this size, a wave's last group is announced before its commit, so that its sum overlaps that.
MIN_OVERLAPPED_GROUP_SIZE = 128
# That commit blocks the event loop, so it follows the replies with the announcement by this time.
ANNOUNCEMENT_SEND_SECONDS = 0.02
# A group is committed after this time if half of the predictors have loaded it, so that it can become active at once.
# The model of an individual erasure does not wait for any.
MAX_PREFETCH_SECONDS = 1
MAX_INDIVIDUAL_PREFETCH_SECONDS = 0.1
# A model is committed with the results of all its erasures. Once an iteration has this many models and results, or has
# changed this many keys, the other models wait for the next one, so that a large backlog does not delay the heartbeat.
# The first limit admits 4,096 models with ten results each, and those of other erasures.
MAX_ITERATION_CHANGES = 60_000
MAX_ITERATION_KEYS = 30_000
# A predictor keeps its last prefetch number across leaders, so a term must start above the numbers of earlier ones. A
# term is a commit number, and nearly every announcement is followed by a commit of its own, so this factor is ample. If
# it were exceeded, predictors would only load some models late.
PREFETCH_NUMBERS_PER_COMMIT = 1024


def _has_result(shard: Shard) -> bool:
    return shard.attempt is not None and shard.attempt.result is not None


def _is_summed(attempt: Attempt | None) -> bool:
    result = attempt.result if attempt else None
    return result is not None and (result.model is None or result.model.checksum is not None)


def _serves_erasure(shard: Shard, attempt: Attempt) -> bool:
    return bool(shard.untrained) and shard.untrained[0].sequence <= attempt.job.snapshot.erasure_sequence


class ModelPublisher:
    def __init__(
        self,
        write_batch: WriteBatch,
        attempts: AttemptIndex,
        erasures: ErasureTracker,
        conditions: ClusterConditions,
        predictors: PredictorRegistry,
        transitions: ShardTransitions,
        leader_term: int,
    ) -> None:
        self._write_batch = write_batch
        self._attempts = attempts
        self._erasures = erasures
        self._conditions = conditions
        self._predictors = predictors
        self._transitions = transitions
        # How long the predictors took to load the last group, and whether that is the current one.
        self._load_seconds, self._is_group_loaded = 0.0, False
        # The number and the time of the last group's announcement.
        self._group_number = 0
        self._announcement_time = -math.inf
        self._expected_fence_indexes: set[int] = set()
        # The models that this iteration has published, and their results.
        self._change_count = 0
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
        voters: dict[int, Voter | None] = dict.fromkeys(self._expected_fence_indexes)
        first_numbers = {}
        for attempt, shard in self._attempts.announced.items():
            is_publishable = self._transitions.is_publishable(shard, attempt.job.snapshot.erasure_sequence)
            if attempt.result and is_publishable and (index := shard.record.index) not in voters:
                voters[index] = Voter(model.reference, model.checksum) if (model := attempt.result.model) else None
                first_numbers[index] = attempt.prefetch_number
        return Announcement(self.prefetch_number, voters, first_numbers, self._group_number)

    def advance_models(self, now: float, unix_time: float) -> None:
        if not (result_count := self._attempts.count_results()):
            return
        self._change_count = 0
        self._publish_models(self._list_overtaken_attempts(), now, unix_time)
        if self._load_seconds > MAX_INDIVIDUAL_PREFETCH_SECONDS and self._is_wave_trained():
            self._publish_complete_wave(now, unix_time)
        self._publish_loaded_models(now, unix_time)
        # The conditions still count the shards that were just published, and their commit would delay the announcement.
        is_group_deferred = self._conditions.is_wave_running and self._attempts.count_results() < result_count
        if self._announce_models(now, is_group_deferred) and not self._predictors.serving_count:
            self._publish_loaded_models(now, unix_time)

    def _expects_last_job(self) -> bool:
        """Return whether every pending retrain has started, and erasures are not arriving steadily."""
        conditions = self._conditions
        has_end = conditions.is_wave_running or not conditions.are_erasures_steady
        return has_end and bool(self._erasures.untrained_shards) and not conditions.waiting_retrain_count

    def _is_wave_trained(self) -> bool:
        shards = self._conditions.wave_shards
        return 0 < len(shards) <= self._attempts.count_results() and all(map(_has_result, shards))

    def _are_retrains_finished(self) -> bool:
        """The shards with an individual erasure do not count."""
        shards = self._erasures.untrained_shards
        if len(shards) > self._attempts.count_results() + len(self._erasures.individual_shards):
            return False
        return all(_has_result(shard) or shard.has_individual_erasure for shard in reversed(shards.values()))

    def _publish_complete_wave(self, now: float, unix_time: float) -> None:
        """Commit the rest of a fused ensemble's wave without waiting for a prefetch.

        The predictors then load one sum, in place of that of the current group and that of the last one. They get it at
        about the same time, so tokens stall few requests.
        """
        finished, announced = self._attempts.finished, self._attempts.announced
        if not all(_is_summed(shard.attempt) for shard in self._conditions.wave_shards):
            return
        attempts = [(attempt, shard) for attempt, shard in finished.items() if shard in self._conditions.wave_shards]
        if self._has_announced_group() and not self._fits_one_version(self._attempts.count_results()):
            # The version of this group needs no further sum, unlike one that ends wherever the iteration is full.
            self._publish_models(list(announced.items()), now, unix_time)
        elif attempts and len(announced) + len(attempts) >= MIN_OVERLAPPED_GROUP_SIZE:
            self._announce_group([*announced, *dict(attempts)], now)
        elif len(announced) < MIN_OVERLAPPED_GROUP_SIZE or self._is_group_sent(now):
            self._publish_models([*announced.items(), *attempts], now, unix_time)

    def _is_group_sent(self, now: float) -> bool:
        """An announcement is sent only once the offer of an earlier version has ended."""
        predictors = self._predictors
        is_sent = predictors.sent_prefetch_number >= self._group_number
        is_written = is_sent and now >= predictors.prefetch_send_time + ANNOUNCEMENT_SEND_SECONDS
        return is_written or now >= self._announcement_time + MIN_OFFER_SECONDS

    def _fits_one_version(self, model_count: int) -> bool:
        """A model changes its shard, and adds a result to each erasure. One shard of the wave is taken as typical."""
        shard = next(iter(self._erasures.untrained_shards.values()), None)
        result_count = model_count * len(shard.untrained) if shard else 0
        key_count = model_count + min(result_count, len(self._erasures.unfinished))
        return model_count + result_count <= MAX_ITERATION_CHANGES and key_count <= MAX_ITERATION_KEYS

    def _publish_loaded_models(self, now: float, unix_time: float) -> None:
        if not (announced := self._attempts.announced):
            return
        loaded_number = min(self._predictors.count_loaded_prefetch_numbers(now), default=math.inf)
        is_group_due = self._group_number <= loaded_number or (
            now >= self._announcement_time + MAX_PREFETCH_SECONDS
            and self._predictors.is_prefetch_loaded_by_half(self._group_number, now)
        )
        due_attempts = {
            attempt: shard
            for attempt, shard in self._list_individual_attempts()
            if attempt in announced
            and (
                attempt.prefetch_number <= loaded_number or now >= attempt.finish_time + MAX_INDIVIDUAL_PREFETCH_SECONDS
            )
        }
        if is_group_due and not self._is_group_loaded and self._has_announced_group():
            self._load_seconds, self._is_group_loaded = now - self._announcement_time, True
        if is_group_due and self._may_change_group(now):
            due_attempts |= {
                key: shard for key, shard in announced.items() if key.prefetch_number == self._group_number
            }
        self._publish_models(due_attempts.items(), now, unix_time)

    def _may_change_group(self, now: float) -> bool:
        """Under steady erasures, groups share the versions of the fences, and so their messages to every node."""
        conditions = self._conditions
        return now >= conditions.steady_version_time or conditions.is_wave_running or not conditions.are_erasures_steady

    def _publish_models(self, attempts: Iterable[tuple[Attempt, Shard]], now: float, unix_time: float) -> None:
        for attempt, shard in attempts:
            is_full = self._change_count >= MAX_ITERATION_CHANGES
            if attempt.result is None or is_full or self._write_batch.count_changes() >= MAX_ITERATION_KEYS:
                return
            self._change_count += 1 + len(attempt.result.results)
            self._transitions.publish_model(shard, attempt, attempt.result, now, unix_time)

    def _announce_models(self, now: float, is_group_deferred: bool) -> bool:
        """Return whether any model was announced. That of an individual erasure is announced at once, by itself."""
        finished = self._attempts.finished
        attempts = [
            attempt
            for attempt, shard in self._list_individual_attempts()
            if attempt in finished and _serves_erasure(shard, attempt)
        ]
        if attempts:
            self.prefetch_number += 1
            for attempt in attempts:
                self._attempts.record_announcement(attempt, self.prefetch_number)
        elif finished and not is_group_deferred and self._may_change_group(now) and self._is_group_due(now):
            self._announce_group(attempts := list(finished), now)
        return bool(attempts)

    def _announce_group(self, attempts: list[Attempt], now: float) -> None:
        self._group_number = self.prefetch_number = self.prefetch_number + 1
        self._announcement_time, self._is_group_loaded = now, False
        for attempt in attempts:
            self._attempts.record_announcement(attempt, self.prefetch_number)

    def _has_announced_group(self) -> bool:
        return any(attempt.prefetch_number == self._group_number for attempt in self._attempts.announced)

    def _is_group_due(self, now: float) -> bool:
        """The last group of a wave waits for its last job, and not for the interval."""
        if self._has_announced_group():
            return False
        elapsed_seconds = now - self._announcement_time
        is_steady = self._conditions.are_erasures_steady and not self._conditions.is_wave_running
        ratio = STEADY_INTERVAL_TO_LOAD_TIME_RATIO if is_steady else INTERVAL_TO_LOAD_TIME_RATIO
        interval_seconds = max(
            min(ratio * self._load_seconds, MAX_ANNOUNCEMENT_INTERVAL_SECONDS),
            self._conditions.version_interval_seconds,
        )
        if self._is_wave_trained():
            return True
        would_delay_last_sum = self._conditions.is_wave_ending and not self._attempts.urgent
        if would_delay_last_sum or self._should_await_last_group(elapsed_seconds):
            return False
        if self._expects_last_job() and self._has_finished_retrain():
            # If loads are slow, a group announced now would delay the last one.
            is_complete = self._are_retrains_finished()
            return is_complete or elapsed_seconds >= 2 * interval_seconds - self._conditions.version_interval_seconds
        if elapsed_seconds < interval_seconds:
            return False
        return bool(self._attempts.urgent) or elapsed_seconds >= self._compute_ingest_interval_seconds()

    def _should_await_last_group(self, elapsed_seconds: float) -> bool:
        """Return whether the wave, at its rate since the last group, ends before a slow load of another would."""
        load_seconds, wave_count = self._load_seconds, len(self._conditions.wave_shards)
        if not wave_count or load_seconds <= MAX_INDIVIDUAL_PREFETCH_SECONDS:
            return False
        finished_count = len(self._attempts.urgent)
        is_end_near = (wave_count - finished_count) * elapsed_seconds < finished_count * load_seconds
        return (
            is_end_near and elapsed_seconds < MAX_HELD_LOAD_COUNT * load_seconds and self._fits_one_version(wave_count)
        )

    def _has_finished_retrain(self) -> bool:
        return any(_serves_erasure(shard, attempt) for attempt, shard in self._attempts.urgent.items())

    def _compute_ingest_interval_seconds(self) -> float:
        """The limit grows with the time between a shard's ingest jobs, and with the nodes that pay for a version."""
        node_factor = min(self._conditions.node_count / INGEST_INTERVAL_NODE_COUNT, MAX_INGEST_NODE_FACTOR)
        max_seconds = MAX_INGEST_INTERVAL_SECONDS * max(self._conditions.ingest_delay_factor, node_factor)
        return min(INGEST_INTERVAL_TO_LOAD_TIME_RATIO * self._load_seconds, max_seconds)

    def _list_overtaken_attempts(self) -> list[tuple[Attempt, Shard]]:
        """Return the finished jobs of a wave that lack a later individual erasure.

        Its fence would discard them, and the wave would wait for one more job. With thousands of unpublished models,
        that happens more often than a job ends.
        """
        return [
            (attempt, shard)
            for attempt, shard in self._list_individual_attempts()
            if attempt.result
            and shard.is_in_wave
            and shard.last_wave_sequence <= attempt.job.snapshot.erasure_sequence < shard.last_individual_sequence
        ]

    def _list_individual_attempts(self) -> list[tuple[Attempt, Shard]]:
        return [(shard.attempt, shard) for shard in self._erasures.individual_shards if shard.attempt]
