"""The predictors that poll this leader. The grantors, and not this registry, know who holds a lease.

The questions of each iteration are answered from counts, so that their cost does not grow with the predictors.

Workers never outvote the nodes, because many of them may share one bad link. Their predictors decide which version is
active, which group is published and which model is lost only if no predictor of a node can.
"""

import itertools
import math
from collections import Counter
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import Any

from expunge.protocol import PollVersion, is_worker_name

# A predictor that has not polled for this long is forgotten. A new leader has heard from all the others by then.
PREDICTOR_TIMEOUT_SECONDS = 2
# A predictor polls again as soon as it has a reply. It is unresponsive if it has not done so after this time.
NEXT_POLL_TIMEOUT_SECONDS = 0.25
# A model counts as lost once a predictor has refused requests for this long because it cannot read models.
MAX_UNREADABLE_SECONDS = 10


@dataclass(slots=True)
class Predictor:
    # The newest poll.
    poll: PollVersion
    # Its first report of unreadable models since it last served. A load that fails for another reason reports none.
    unreadable_since: float = math.inf
    # The object groups of the keys that `take_blocking_keys` has returned for it since it last served.
    reported_groups: set[str] = field(default_factory=set)

    @property
    def is_serving(self) -> bool:
        return self.poll.has_lease


def holds_version(poll: PollVersion, version: int) -> bool:
    return poll.applied_version >= version or version in poll.loaded_versions


def _add_count(counts: dict[Any, int], key: Hashable, change: int) -> None:
    if count := counts.get(key, 0) + change:
        counts[key] = count
    else:
        del counts[key]


def _move_count(counts: dict[Any, int], old_key: Hashable, new_key: Hashable) -> None:
    if old_key != new_key:
        counts[new_key] = counts.get(new_key, 0) + 1
        if count := counts.pop(old_key) - 1:
            counts[old_key] = count


def _count_holders(counts: dict[tuple[int, tuple[int, ...]], int], version: int) -> int:
    return sum(count for (applied, loaded), count in counts.items() if applied >= version or version in loaded)


class PredictorRegistry:
    def __init__(self) -> None:
        self._predictors: dict[str, Predictor] = {}
        # By the id of each predictor without a held poll, the time of its last reply. Oldest first.
        self._reply_times: dict[str, float] = {}
        self._with_unreadable_keys: dict[str, Predictor] = {}
        self._with_model_errors: dict[str, Predictor] = {}
        # While no predictor serves: the models that no answering store has, and since when there have been any.
        self._absent_keys: set[str] = set()
        self._absent_since = math.inf
        # These count the serving predictors: by applied and loaded versions, by loaded prefetch number, and by URL.
        self._version_counts: dict[tuple[int, tuple[int, ...]], int] = {}
        self._prefetch_counts: dict[int, int] = {}
        self._worker_url_counts: dict[str, int] = {}
        # The workers' part of the first two.
        self._worker_version_counts: dict[tuple[int, tuple[int, ...]], int] = {}
        self._worker_prefetch_counts: dict[int, int] = {}
        self.serving_count = self.serving_worker_count = 0
        # The highest announcement that a reply has had, and the time of the first such reply.
        self.sent_prefetch_number, self.prefetch_send_time = 0, -math.inf

    def record_poll(self, request: PollVersion, now: float) -> None:
        predictor_id = request.predictor_id
        if (predictor := self._predictors.get(predictor_id)) is None:
            predictor = self._predictors[predictor_id] = Predictor(request)
            self._count_poll(request, 1)
        elif request.number >= (old := predictor.poll).number:
            predictor.poll = request
            self._reply_times.pop(predictor_id, None)
            if old.has_lease and request.has_lease and not is_worker_name(request.node_name):
                old_versions = old.applied_version, old.loaded_versions
                _move_count(self._version_counts, old_versions, (request.applied_version, request.loaded_versions))
                _move_count(self._prefetch_counts, old.loaded_prefetch_number, request.loaded_prefetch_number)
            else:
                self._count_poll(old, -1)
                self._count_poll(request, 1)
            is_stopped = request.stop_reason or not request.has_lease
            if not is_stopped:
                predictor.unreadable_since = math.inf
            elif request.unreadable_keys:
                predictor.unreadable_since = min(predictor.unreadable_since, now)
            if predictor.reported_groups and not is_stopped:
                predictor.reported_groups.clear()
        if predictor.poll.unreadable_keys:
            self._with_unreadable_keys[predictor_id] = predictor
        elif self._with_unreadable_keys:
            self._with_unreadable_keys.pop(predictor_id, None)
        if predictor.poll.model_errors:
            self._with_model_errors[predictor_id] = predictor
        elif self._with_model_errors:
            self._with_model_errors.pop(predictor_id, None)

    def record_absent_keys(self, keys: set[str], now: float) -> None:
        """No predictor can load `keys`. They count only while none serves, because one that does may hold them."""
        self._absent_keys = set() if self.serving_count else keys
        self._absent_since = min(self._absent_since, now) if self._absent_keys else math.inf

    def _count_poll(self, poll: PollVersion, change: int) -> None:
        if poll.has_lease:
            self._absent_keys, self._absent_since = set(), math.inf
            self.serving_count += change
            _add_count(self._version_counts, (poll.applied_version, poll.loaded_versions), change)
            _add_count(self._prefetch_counts, poll.loaded_prefetch_number, change)
            if is_worker_name(poll.node_name):
                self.serving_worker_count += change
                _add_count(self._worker_url_counts, poll.url, change)
                _add_count(self._worker_version_counts, (poll.applied_version, poll.loaded_versions), change)
                _add_count(self._worker_prefetch_counts, poll.loaded_prefetch_number, change)

    def record_reply(self, request: PollVersion, now: float) -> None:
        """The leader no longer holds `request`."""
        if (predictor := self._predictors.get(request.predictor_id)) and predictor.poll is request:
            self._reply_times.setdefault(request.predictor_id, now)

    def record_sent_announcement(self, prefetch_number: int, now: float) -> None:
        if prefetch_number > self.sent_prefetch_number:
            self.sent_prefetch_number, self.prefetch_send_time = prefetch_number, now

    def release_predictor(self, predictor_id: str) -> None:
        if predictor := self._predictors.pop(predictor_id, None):
            self._count_poll(predictor.poll, -1)
            self._reply_times.pop(predictor_id, None)
            self._with_unreadable_keys.pop(predictor_id, None)
            self._with_model_errors.pop(predictor_id, None)

    def remove_timed_out_predictors(self, now: float) -> None:
        for predictor_id in self._find_silent_ids(now - PREDICTOR_TIMEOUT_SECONDS):
            self.release_predictor(predictor_id)

    def _find_silent_ids(self, max_reply_time: float) -> dict[str, float]:
        return dict(itertools.takewhile(lambda item: item[1] <= max_reply_time, self._reply_times.items()))

    def _find_unresponsive_ids(self, now: float) -> dict[str, float]:
        return self._find_silent_ids(math.nextafter(now - NEXT_POLL_TIMEOUT_SECONDS, -math.inf))

    def list_predictors(self) -> list[Predictor]:
        return list(self._predictors.values())

    def list_serving(self) -> list[Predictor]:
        """One that is starting, or has lost its lease, delays no commit."""
        return [predictor for predictor in self._predictors.values() if predictor.is_serving]

    def list_refusing_polls(self, promoted_id: int) -> list[PollVersion]:
        """Return the polls of the predictors that have a lease, but cannot load the model of `promoted_id`."""
        polls = (predictor.poll for predictor in self._with_model_errors.values())
        return [poll for poll in polls if poll.has_lease and promoted_id in dict(poll.model_errors)]

    def is_majority_catching_up(self, promoted_id: int) -> bool:
        """Return whether more predictors lack a lease than have one.

        The former exclude those of workers, which must not delay the nodes, and those that cannot load the model of the
        ensemble `promoted_id`.
        """
        if 2 * self.serving_count >= len(self._predictors):
            return False
        polls = (predictor.poll for predictor in self._predictors.values() if not predictor.is_serving)
        node_polls = (poll for poll in polls if not is_worker_name(poll.node_name))
        return sum(promoted_id not in dict(poll.model_errors) for poll in node_polls) > self.serving_count

    def list_responsive(self, now: float) -> list[Predictor]:
        unresponsive_ids = self._find_unresponsive_ids(now)
        return [predictor for key, predictor in self._predictors.items() if key not in unresponsive_ids]

    def list_worker_urls(self) -> tuple[str, ...]:
        return tuple(sorted(self._worker_url_counts))

    def list_applied_versions(self) -> Iterable[int]:
        """Return those of the serving predictors."""
        return (applied_version for applied_version, _ in self._version_counts)

    def count_holders(self, version: int) -> int:
        """Count the serving predictors that have loaded `version`, or applied it or a later one."""
        return _count_holders(self._version_counts, version)

    def count_worker_holders(self, version: int) -> int:
        """Return the workers' part of `count_holders`."""
        return _count_holders(self._worker_version_counts, version)

    def count_loaded_prefetch_numbers(self, now: float) -> dict[int, int]:
        """Return how many of the responsive serving predictors have each `loaded_prefetch_number`."""
        counts = self._prefetch_counts.copy()
        for predictor_id in self._find_unresponsive_ids(now):
            if (poll := self._predictors[predictor_id].poll).has_lease:
                _add_count(counts, poll.loaded_prefetch_number, -1)
        return counts

    def is_prefetch_loaded_by_half(self, prefetch_number: int, now: float) -> bool:
        """Return whether half of the nodes' responsive serving predictors have loaded it, or else of the workers'."""
        counts = Counter(self.count_loaded_prefetch_numbers(now))
        worker_counts = Counter(self._worker_prefetch_counts)
        for predictor_id in self._find_unresponsive_ids(now):
            if (poll := self._predictors[predictor_id].poll).has_lease and is_worker_name(poll.node_name):
                worker_counts[poll.loaded_prefetch_number] -= 1
        counts = (counts - worker_counts) or counts
        return 2 * sum(count for number, count in counts.items() if number >= prefetch_number) >= counts.total()

    def _list_deciding_predictors(self, now: float) -> list[Predictor]:
        """Return the responsive predictors of the nodes, or all responsive ones if none of those has every plug-in."""
        predictors = self.list_responsive(now)
        node_predictors = [item for item in predictors if not is_worker_name(item.poll.node_name)]
        return predictors if all(item.poll.model_errors for item in node_predictors) else node_predictors

    def list_unreadable_keys(self, now: float) -> list[str]:
        """Return the models that so many predictors cannot read that no version with one of them can become active."""
        predictors = self._list_deciding_predictors(now) if self._with_unreadable_keys else []
        counts = Counter(key for predictor in predictors for key in predictor.poll.unreadable_keys)
        return list(self._absent_keys.union(key for key, count in counts.items() if 2 * count > len(predictors)))

    def is_majority_blocked(self, now: float) -> bool:
        """Return whether unreadable models have stopped most predictors for MAX_UNREADABLE_SECONDS."""
        if now >= self._absent_since + MAX_UNREADABLE_SECONDS:
            return True
        predictors = self._list_deciding_predictors(now)
        return 2 * sum(now >= item.unreadable_since + MAX_UNREADABLE_SECONDS for item in predictors) > len(predictors)

    def take_blocking_keys(self, now: float) -> set[str]:
        """Return the unreadable models that have stopped any predictor for MAX_UNREADABLE_SECONDS.

        Each shard is returned once for each outage of a predictor, because the fault may be the predictor's own.
        """
        keys = set()
        for predictor in self._with_unreadable_keys.values():
            if now >= predictor.unreadable_since + MAX_UNREADABLE_SECONDS:
                for key in predictor.poll.unreadable_keys:
                    if (group := key.partition("/")[0]) not in predictor.reported_groups:
                        predictor.reported_groups.add(group)
                        keys.add(key)
        return keys

    def get_prediction_rate(self) -> float:
        return round(math.fsum(item.poll.predictions_per_second for item in self._predictors.values()), 1)
