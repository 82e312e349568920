"""The report on the erasures of a period."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

from expunge.api import ClusterStatus, ShardStatus, convert_time
from expunge.formats import ErasureStatus
from expunge.privacy.bodies import (
    CallerSummary,
    DeadlineMiss,
    ErasureReference,
    ErasureReport,
    NoMatch,
    RequestTimes,
    ShardAudit,
    StageDurations,
)


def create_report(
    statuses: Sequence[ErasureStatus],
    since: datetime | None,
    until: datetime | None,
    cluster: ClusterStatus,
    audit_interval_seconds: float,
    unix_time: float,
    unpromoted_ensembles: Sequence[ClusterStatus] = (),
    repeated_counts: Mapping[str, int] | None = None,
) -> ErasureReport:
    """Summarize `statuses`, which are the distinct erasures of the period.

    `repeated_counts` has, by erasure id, the number of its ids that an earlier erasure named. Those match no record.
    """
    statuses = sorted(statuses, key=lambda status: status.received_at)
    misses, no_matches, request_times, references = [], [], [], []
    # By `requested_by`.
    erasure_counts, id_counts = Counter[str | None](), Counter[str | None]()
    repeated_id_count = 0
    for status in statuses:
        repeated_count = repeated_counts.get(status.id, 0) if repeated_counts else 0
        repeated_id_count += repeated_count
        waited_seconds = (status.late_acknowledged_at or status.acknowledged_at or unix_time) - status.received_at
        deadline_seconds = status.deadline_seconds or cluster.deadline_seconds
        received_at = datetime.fromtimestamp(status.received_at, UTC)
        acknowledged_at = convert_time(status.acknowledged_at)
        if waited_seconds > deadline_seconds:
            misses.append(DeadlineMiss(status.id, received_at, acknowledged_at, waited_seconds, deadline_seconds))
        if requested_at := convert_time(status.requested_at):
            purged_at = convert_time(status.purged_at)
            request_times.append(RequestTimes(status.id, requested_at, received_at, acknowledged_at, purged_at))
        erasure_counts[status.requested_by] += 1
        id_counts[status.requested_by] += status.id_count - repeated_count
        if status.reference is not None:
            purged_at = convert_time(status.purged_at)
            references.append(
                ErasureReference(status.id, status.requested_by, status.reference, received_at, purged_at)
            )
        if (unmatched_count := status.unmatched_count - repeated_count) > 0 and not status.has_partial_counts:
            no_matches.append(NoMatch(status.id, received_at, status.id_count - repeated_count, unmatched_count))
    return ErasureReport(
        created_at=datetime.fromtimestamp(unix_time, UTC),
        since=since,
        until=until,
        deadline_seconds=cluster.deadline_seconds,
        erasure_count=len(statuses),
        id_count=sum(status.id_count for status in statuses) - repeated_id_count,
        matched_records=sum(status.matched_records for status in statuses),
        acknowledged=_summarize_stage(
            [(item.received_at, item.late_acknowledged_at or item.acknowledged_at) for item in statuses], unix_time
        ),
        retrained=_summarize_stage([(item.received_at, item.retrained_at) for item in statuses], unix_time),
        purged=_summarize_stage([(item.received_at, item.purged_at) for item in statuses], unix_time),
        deadline_misses=misses,
        no_matches=no_matches,
        audit_interval_seconds=audit_interval_seconds,
        audits=[
            describe_audit(shard, status.ensemble)
            for status in (cluster, *unpromoted_ensembles)
            for shard in status.shards
            if shard.state != "empty"
        ],
        request_times=tuple(request_times),
        uncounted_erasure_count=sum(status.has_partial_counts for status in statuses),
        repeated_id_count=repeated_id_count,
        callers=tuple(CallerSummary(name, count, id_counts[name]) for name, count in erasure_counts.most_common()),
        references=tuple(references),
    )


def describe_audit(shard: ShardStatus, ensemble_name: str) -> ShardAudit:
    if shard.has_failed_audit:
        return ShardAudit(shard.index, "failed", shard.last_audit_at, ensemble_name)
    return ShardAudit(
        shard.index, "not_audited" if shard.last_audit_at is None else "passed", shard.last_audit_at, ensemble_name
    )


def _summarize_stage(intervals: Sequence[tuple[float, float | None]], unix_time: float) -> StageDurations:
    durations = [end - start for start, end in intervals if end is not None]
    ages = [max(0, unix_time - start) for start, end in intervals if end is None]
    median_seconds = statistics.median(durations) if durations else None
    return StageDurations(
        len(durations), median_seconds, max(durations, default=None), len(ages), max(ages, default=None)
    )
