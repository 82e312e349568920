"""Summarizes the leader's activity once a second, for the gateways' charts and metrics and for the log.

It only reads the state machine. A wave of 50,000 erasures costs one log line a second.
"""

import logging
from bisect import bisect_left
from operator import attrgetter

from expunge.control.machine import ControlMachine
from expunge.control.scheduler import compute_minimum_voter_counts, get_deadline_seconds
from expunge.formats import ErasureStatus
from expunge.protocol import ACKNOWLEDGMENT_BOUNDS_SECONDS, ClusterActivity

logger = logging.getLogger(__name__)


class ActivityMonitor:
    def __init__(self, machine: ControlMachine) -> None:
        self._machine = machine
        self._feed_cursor = 0
        self._admitted_count = 0
        self._acknowledgment_counts = [0] * (len(ACKNOWLEDGMENT_BOUNDS_SECONDS) + 1)
        self._acknowledgment_seconds = 0.0
        self._missed_deadline_count = 0
        self._failed_audit_indexes: set[int] = set()
        self.activity = self._create_activity(None)

    def take_sample(self, admitted_count: int) -> None:
        """`admitted_count` counts the erasures that were admitted in this term."""
        erasures = self._machine.erasures
        statuses = erasures.read_feed(self._feed_cursor) or []
        self._feed_cursor = erasures.get_feed_cursor()
        durations = [_get_acknowledgment_seconds(status) for status in statuses if status.retrained_at is None]
        for seconds in durations:
            self._acknowledgment_counts[bisect_left(ACKNOWLEDGMENT_BOUNDS_SECONDS, seconds)] += 1
        self._acknowledgment_seconds += sum(durations)
        self._count_missed_deadlines([status for status in statuses if status.retrained_at is None])
        self.activity = self._create_activity(self._machine.predictors.get_prediction_rate())
        self._log_erasures(admitted_count - self._admitted_count, statuses, durations)
        self._admitted_count = admitted_count
        self._log_failed_audits()

    def _create_activity(self, predictions_per_second: float | None) -> ClusterActivity:
        machine = self._machine
        nonempty_count = machine.dispatcher.count_nonempty_shards()
        floor_count, _ = compute_minimum_voter_counts(machine.config, nonempty_count)
        return ClusterActivity(
            voter_count=machine.versions.voter_count,
            vote_floor=min(floor_count, nonempty_count),
            queued_count=len(machine.erasures.unacknowledged),
            oldest_queued_seconds=machine.erasures.unacknowledged.get_oldest_seconds(machine.now),
            predictions_per_second=predictions_per_second,
            acknowledgment_counts=list(self._acknowledgment_counts),
            acknowledgment_seconds=self._acknowledgment_seconds,
            missed_deadline_count=self._missed_deadline_count,
            stage_totals=machine.erasures.stages.list_totals(),
            started_job_counts=dict(machine.dispatcher.started_job_counts),
        )

    def _count_missed_deadlines(self, statuses: list[ErasureStatus]) -> None:
        config = self._machine.config
        missed = [item for item in statuses if _get_acknowledgment_seconds(item) > get_deadline_seconds(config, item)]
        if missed:
            self._missed_deadline_count += len(missed)
            fields = {"count": len(missed), "deadline_seconds": get_deadline_seconds(config, missed[0])}
            logger.error("erasures missed the deadline", extra=fields)

    def _log_erasures(self, admitted_count: int, statuses: list[ErasureStatus], durations: list[float]) -> None:
        if admitted_count or statuses:
            purged_count = len([status for status in statuses if status.purged_at is not None])
            fields = {
                "admitted": admitted_count,
                "acknowledged": len(durations),
                "retrained": len(statuses) - len(durations) - purged_count,
                "purged": purged_count,
                "queued": self.activity.queued_count,
                "max_acknowledgment_seconds": round(max(durations, default=0), 3),
                "voting_shards": self.activity.voter_count,
                "version": self._machine.versions.header.version,
            }
            logger.info("erasures advanced", extra=fields)

    def _log_failed_audits(self) -> None:
        shards = filter(attrgetter("record.has_failed_audit"), self._machine.shards)
        indexes = {shard.record.index for shard in shards}
        if new_indexes := indexes - self._failed_audit_indexes:
            logger.error("an audit failed", extra={"shard_indexes": sorted(new_indexes)})
        self._failed_audit_indexes = indexes


def _get_acknowledgment_seconds(status: ErasureStatus) -> float:
    assert status.acknowledged_at is not None, "the feed holds only acknowledged erasures"
    return status.acknowledged_at - status.received_at
