"""The open attempts by their stage, so that no iteration visits those for which nothing can be due."""

from collections.abc import Mapping
from itertools import takewhile

from expunge.control.scheduler import MAX_SHORT_JOB_SECONDS
from expunge.control.state.entities import Attempt, Shard


class AttemptIndex:
    def __init__(self) -> None:
        # The attempts without a result, oldest first, and those of them that are short train jobs.
        self.running: dict[Attempt, Shard] = {}
        self.short_train_jobs: dict[Attempt, Shard] = {}
        # The attempts with a result, before and after the announcement of their model. Each is in the order of arrival.
        self.finished: dict[Attempt, Shard] = {}
        self.announced: dict[Attempt, Shard] = {}
        # Those of `finished` whose model did more than add new records to a voter when it was reported.
        self.urgent: dict[Attempt, Shard] = {}

    def count_results(self) -> int:
        return len(self.finished) + len(self.announced)

    def add_attempt(self, shard: Shard, attempt: Attempt) -> None:
        self.running[attempt] = shard
        if attempt.job.kind == "train" and shard.full_training_seconds <= MAX_SHORT_JOB_SECONDS:
            self.short_train_jobs[attempt] = shard

    def record_result(self, attempt: Attempt) -> None:
        shard = self.finished[attempt] = self.running.pop(attempt)
        if shard.untrained or shard.is_model_lost or not shard.is_voting:
            self.urgent[attempt] = shard
        self.short_train_jobs.pop(attempt, None)

    def record_announcement(self, attempt: Attempt, prefetch_number: int) -> None:
        attempt.prefetch_number = prefetch_number
        if shard := self.finished.pop(attempt, None):
            self.announced[attempt] = shard
        self.urgent.pop(attempt, None)

    def remove_attempt(self, attempt: Attempt) -> None:
        for attempts in (self.running, self.short_train_jobs, self.finished, self.announced, self.urgent):
            attempts.pop(attempt, None)


def list_earlier_attempts(attempts: Mapping[Attempt, Shard], start_time: float) -> list[tuple[Attempt, Shard]]:
    """Return those of the running `attempts` that started by `start_time`. A speculative attempt is not included."""
    earlier_items = takewhile(lambda item: item[0].start_time <= start_time, attempts.items())
    return [(attempt, shard) for attempt, shard in earlier_items if shard.attempt is attempt]
