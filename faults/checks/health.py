"""The health is not `healthy` while requests keep failing, and not `down` while they keep succeeding.

The allowances are the detection times of docs/reference/health.md. A stall only removes evidence: a gap in the calls
ends a period of failures or of successes, and a verdict counts only after MIN_REPLY_COUNT replies in a row.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

from expunge.config import Config
from expunge.control.status.health import CONTACT_TIMEOUT_SECONDS
from expunge.control.status.summary import MAX_ACTIVATION_SECONDS
from faults.checks.facts import Facts, Violation
from faults.history import Call, ErasureCall, HealthCall, History, IngestCall, PredictCall

MIN_REPLY_COUNT = 3
# Failed calls belong to one period while each is sent within this time of the reply to an earlier one.
MAX_GAP_SECONDS = 2
_SUCCESS_STATUSES = (200, 202)
# A 429 asks the client to slow down, and is neither a success nor a failure.
_FAILURE_STATUSES = (0, 503)
_WRITE_KINDS = ("erasures", "ingests")


class Period(NamedTuple):
    description: str
    start_time: float
    end_time: float
    # The consecutive replies of one gateway within the period. They number at least MIN_REPLY_COUNT.
    replies: list[HealthCall]


class _Calls:
    """The calls of one kind to one URL."""

    def __init__(self, calls: Iterable[Call] = ()) -> None:
        calls = sorted(calls, key=lambda call: call.sent_at)
        self.successes = [call for call in calls if call.status in _SUCCESS_STATUSES]
        self.failures = [call for call in calls if call.status in _FAILURE_STATUSES]

    def has_success(self, start_time: float, end_time: float) -> bool:
        return bool(_select_contained(self.successes, start_time, end_time))

    def has_failure(self, start_time: float, end_time: float) -> bool:
        return any(call.sent_at < end_time and start_time < call.replied_at for call in self.failures)

    def list_failure_runs(self) -> Iterator[list[Call]]:
        """Yield the failed calls that were sent between two replies of success, split at each gap."""
        success_times = sorted(call.replied_at for call in self.successes)
        for _, calls in itertools.groupby(self.failures, lambda call: bisect.bisect(success_times, call.sent_at)):
            run: list[Call] = []
            last_reply_time = 0.0
            for call in calls:
                if run and call.sent_at > last_reply_time + MAX_GAP_SECONDS:
                    yield run
                    run = []
                run.append(call)
                last_reply_time = max(last_reply_time, call.replied_at)
            yield run


def _select_contained(calls: list, start_time: float, end_time: float) -> list:
    """`calls` ascend by `sent_at`."""
    start, end = (bisect.bisect_left(calls, time, key=lambda call: call.sent_at) for time in (start_time, end_time))
    return [call for call in calls[start:end] if call.replied_at <= end_time]


def _list_runs(replies: list[HealthCall], is_selected: Callable[[HealthCall], bool]) -> list[list[HealthCall]]:
    runs = (list(run) for key, run in itertools.groupby(replies, is_selected) if key)
    return [run for run in runs if len(run) >= MIN_REPLY_COUNT]


def _covers_node(node_name: str | None, reply: HealthCall) -> bool:
    return reply.status == 200 and (node_name is None or node_name in reply.node_names)


def _get_kind(call: Call) -> str | None:
    if isinstance(call, PredictCall):
        return None if call.is_shadow else "predictions"
    if isinstance(call, ErasureCall):
        # An acknowledgment may wait for a retrain until the deadline, so a timeout of that wait is no failure.
        is_waiting = call.awaited_state == "acknowledged" and call.status not in _SUCCESS_STATUSES
        return "erasures" if call.awaited_state and not is_waiting else None
    return "ingests" if isinstance(call, IngestCall) else None


class HealthEvidence:
    """Finds the periods in which the clients' record rules out a verdict, whatever the replies say."""

    def __init__(self, history: History, config: Config) -> None:
        calls: dict[tuple[str | None, str], list[Call]] = defaultdict(list)
        self._replies: dict[str, list[HealthCall]] = defaultdict(list)
        for call in history.select_events(Call):
            calls[_get_kind(call), call.url].append(call)
            if isinstance(call, HealthCall):  # Each gateway has one request in progress at a time.
                self._replies[call.url].append(call)
        self._calls = defaultdict(_Calls, {key: _Calls(items) for key, items in calls.items() if key[0]})
        # A lost worker is no problem.
        self._node_names = {config.cluster.get_url(node, "predictor"): node.name for node in config.cluster.nodes}
        # A predictor may keep its lease, and so report no fault, while it fails the requests that need a round. One
        # that no longer reports may serve for as long. The leader then needs the timeout of a report.
        self._predictor_seconds = config.serving.lease_seconds + CONTACT_TIMEOUT_SECONDS
        # `version_not_loaded` is the slowest problem that stops erasures or ingest.
        self._write_seconds = MAX_ACTIVATION_SECONDS + CONTACT_TIMEOUT_SECONDS

    def list_failure_periods(self) -> Iterator[Period]:
        """A gateway answers for its own erasures and ingests, and for the predictions of every node that it lists."""
        for gateway_url, replies in self._replies.items():
            targets = [(kind, gateway_url, self._write_seconds) for kind in _WRITE_KINDS]
            targets += [("predictions", url, self._predictor_seconds) for url in self._node_names]
            for kind, url, allowance_seconds in targets:
                for run in self._calls[kind, url].list_failure_runs():
                    start_time, last = run[0].sent_at, run[-1]
                    late_replies = _select_contained(replies, start_time + allowance_seconds, last.sent_at)
                    description = f"all {len(run)} {kind} at {url} failed, the last with {last.status} {last.error}"
                    for items in _list_runs(late_replies, partial(_covers_node, self._node_names.get(url))):
                        yield Period(description, start_time, last.sent_at, items)

    def list_success_periods(self) -> Iterator[Period]:
        """Each kind of request succeeds in both halves, and no SDK prediction or write at the gateway fails."""
        predictions = [self._calls["predictions", url] for url in self._node_names]
        for gateway_url, replies in self._replies.items():
            writes = [self._calls[kind, gateway_url] for kind in _WRITE_KINDS]
            for index, first in enumerate(replies):
                start_time = first.replied_at
                end_index = bisect.bisect(replies, start_time + self._predictor_seconds, key=lambda call: call.sent_at)
                end_index = max(end_index, index + MIN_REPLY_COUNT - 1)
                if end_index >= len(replies):
                    break
                end_time = replies[end_index].sent_at
                halves = list(itertools.pairwise((start_time, (start_time + end_time) / 2, end_time)))
                if (
                    all(reply.health for reply in replies[index : end_index + 1])
                    and all(calls.has_success(*half) for calls in writes for half in halves)
                    and all(any(calls.has_success(*half) for calls in predictions) for half in halves)
                    and not any(
                        calls.has_failure(start_time, end_time) for calls in (*writes, self._calls["predictions", ""])
                    )
                ):
                    description = "erasures, ingests and predictions succeeded"
                    yield Period(description, start_time, end_time, replies[index : end_index + 1])


def _create_violation(period: Period, reply: HealthCall) -> Violation:
    return Violation(
        "health",
        f"{reply.url} reported {reply.health} at {reply.sent_at:.3f} with {reply.problems}, although from"
        f" {period.start_time:.3f} to {period.end_time:.3f} {period.description}",
    )


def check_health(facts: Facts) -> Iterator[Violation]:
    evidence = HealthEvidence(facts.history, facts.config)
    for period in evidence.list_failure_periods():
        facts.counts["health replies while requests failed"] += len(period.replies)
        if runs := _list_runs(period.replies, lambda reply: reply.health == "healthy"):
            yield _create_violation(period, runs[0][0])
    reported_urls = set()
    for period in evidence.list_success_periods():
        facts.counts["health replies while requests succeeded"] += 1
        reply = period.replies[-1]
        if all(item.health == "down" for item in period.replies) and reply.url not in reported_urls:
            reported_urls.add(reply.url)
            yield _create_violation(period, reply)
