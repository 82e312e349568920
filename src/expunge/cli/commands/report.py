"""`expunge report`."""

import heapq
from collections import Counter
from datetime import UTC, datetime, timedelta

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import format_table, print_result
from expunge.cli.times import parse_time
from expunge.privacy.bodies import ErasureReport, RequestTimes
from expunge.privacy.receipt_page import replace_invisible_characters

MAX_AUDIT_TABLE_ROWS = 32
MAX_REQUEST_TABLE_ROWS = 100


def format_time(time: datetime | None, default: str = "-") -> str:
    return default if time is None else f"{time.astimezone(UTC):%Y-%m-%d %H:%M:%S}"


def format_seconds(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds:,.3f} s"


def format_summary(report: ErasureReport) -> str:
    end = f"before {format_time(report.until)}" if report.until else format_time(report.created_at)
    record_count = f"{report.matched_records:,}"
    if uncounted_count := report.uncounted_erasure_count:
        record_count = f"at least {record_count}, because the counts of {uncounted_count:,} erasure(s) are lost"
    repeats = f", and {report.repeated_id_count:,} repeats of earlier ones" if report.repeated_id_count else ""
    stages = [
        (
            name,
            f"{stage.count:,}",
            format_seconds(stage.median_seconds),
            format_seconds(stage.worst_seconds),
            f"{stage.pending_count:,}",
            format_seconds(stage.oldest_pending_seconds),
        )
        for name, stage in (
            ("acknowledged", report.acknowledged),
            ("retrained", report.retrained),
            ("purged", report.purged),
        )
    ]
    return (
        f"Erasures received from {format_time(report.since, 'the start')} to {end} (times are UTC)\n"
        f"Erasures: {report.erasure_count:,}. Ids: {report.id_count:,}{repeats}."
        f" Records removed: {record_count}.\n\n"
        + format_table([("TIME UNTIL", "COUNT", "MEDIAN", "WORST", "PENDING", "OLDEST PENDING"), *stages])
    )


def format_misses(report: ErasureReport) -> str:
    title = f"Not acknowledged within the deadline (now {report.deadline_seconds:g} s): {len(report.deadline_misses):,}"
    rows = [
        (
            miss.id,
            format_time(miss.received_at),
            format_time(miss.acknowledged_at, "STILL QUEUED"),
            format_seconds(miss.waited_seconds),
            f"{miss.deadline_seconds:g} s",
        )
        for miss in report.deadline_misses
    ]
    header = ("ERASURE", "RECEIVED", "ACKNOWLEDGED", "WAITED", "DEADLINE")
    return f"{title}\n{format_table([header, *rows])}" if rows else title


def format_request_times(report: ErasureReport) -> str:
    def compute_days(item: RequestTimes) -> float:
        return ((item.purged_at or report.created_at) - item.requested_at) / timedelta(days=1)

    title = f"Erasures with the caller's own time of the request: {len(report.request_times):,}"
    if len(report.request_times) > MAX_REQUEST_TABLE_ROWS:
        title += f". These {MAX_REQUEST_TABLE_ROWS} took longest, and --json lists all"
    rows = [
        (
            item.id,
            *map(format_time, (item.requested_at, item.received_at, item.acknowledged_at, item.purged_at)),
            f"{compute_days(item):.1f}",
        )
        for item in heapq.nlargest(MAX_REQUEST_TABLE_ROWS, report.request_times, compute_days)
    ]
    header = ("ERASURE", "REQUESTED", "RECEIVED", "ACKNOWLEDGED", "PURGED", "DAYS")
    return f"{title}\n{format_table([header, *rows])}" if rows else ""


def format_callers(report: ErasureReport) -> str:
    rows = [
        (item.requested_by or "(not recorded)", f"{item.erasure_count:,}", f"{item.id_count:,}")
        for item in report.callers
    ]
    return format_table([("REQUESTED BY", "ERASURES", "IDS"), *rows]) if rows else ""


def format_references(report: ErasureReport) -> str:
    title = f"Erasures with the caller's reference: {len(report.references):,}"
    if len(report.references) > MAX_REQUEST_TABLE_ROWS:
        title += f". These are the last {MAX_REQUEST_TABLE_ROWS}, and --json lists all"
    rows = [
        (
            item.id,
            format_time(item.received_at),
            format_time(item.purged_at),
            item.requested_by,
            replace_invisible_characters(item.reference),
        )
        for item in report.references[-MAX_REQUEST_TABLE_ROWS:]
    ]
    header = ("ERASURE", "RECEIVED", "PURGED", "REQUESTED BY", "REFERENCE")
    return f"{title}\n{format_table([header, *rows])}" if rows else ""


def format_no_matches(report: ErasureReport) -> str:
    title = f"Ids that matched no record: {sum(item.unmatched_count for item in report.no_matches):,}"
    rows = [
        (item.id, format_time(item.received_at), f"{item.unmatched_count:,} of {item.id_count:,}")
        for item in report.no_matches
    ]
    return f"{title}\n{format_table([('ERASURE', 'RECEIVED', 'IDS WITHOUT A MATCH'), *rows])}" if rows else title


def format_audits(report: ErasureReport) -> str:
    counts = Counter(audit.result for audit in report.audits)
    interval_seconds = report.audit_interval_seconds
    schedule = f"scheduled every {interval_seconds:g} s" if interval_seconds else "scheduled audits are disabled"
    oldest_time = min((audit.last_audit_at for audit in report.audits if audit.last_audit_at), default=None)
    title = (
        f"Last audit of each shard ({schedule}): {counts['passed']:,} passed, {counts['failed']:,} failed,"
        f" {counts['not_audited']:,} not yet audited{f'; oldest {format_time(oldest_time)}' if oldest_time else ''}"
    )
    listed_results = ("passed", "failed") if len(report.audits) <= MAX_AUDIT_TABLE_ROWS else ("failed",)
    rows = [
        (audit.index, audit.result, format_time(audit.last_audit_at), audit.ensemble)
        for audit in report.audits
        if audit.result in listed_results
    ]
    return f"{title}\n{format_table([('SHARD', 'RESULT', 'TIME', 'ENSEMBLE'), *rows])}" if rows else title


def run_report(
    *,
    since: str | None = None,
    until: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Report on the erasures of a period: count, times, callers, deadline misses, ids without a match, and audits.

    Parameters
    ----------
    since
        The first month (2026-03), day (2026-03-01) or time of the period. UTC unless it has an offset.
    until
        The last month or day of the period, which is included, or the time at which the period ends.
    json
        Print the report as JSON.
    """
    period = parse_time(since, "--since", is_end=False), parse_time(until, "--until", is_end=True)
    with open_client(connection) as client:
        report = client.get_erasure_report(*period)
    sections = [
        format_summary(report),
        format_callers(report),
        format_misses(report),
        format_request_times(report),
        format_references(report),
        format_no_matches(report),
        format_audits(report),
    ]
    print_result(report, "\n\n".join(filter(None, sections)), json)
