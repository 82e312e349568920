"""Checks of what the cluster reports of each erasure, in replies and in receipts: P1, P6 and the counts."""

import bisect
import functools
from collections.abc import Iterator

import numpy as np

from expunge.formats import ERASURE_STATES
from faults.checks.facts import CLOCK_TOLERANCE_SECONDS, ErasureReport, Facts, Violation
from faults.history import Fault

_MAX_RECEIPT_DELAY_SECONDS = 2
_COUNT_FIELDS = {"matched_records", "unmatched_count"}
_PURGE_FIELDS = {"state", "purged_at"}


def get_failover_seconds(facts: Facts) -> float:
    """Return the time that assumption A8 allows a new leader. Shards are fenced this long before a deadline."""
    return min(60, facts.config.erasure.deadline_seconds / 4)


def check_erasures(facts: Facts) -> Iterator[Violation]:
    bounds = MatchBounds(facts)
    for number, reports in facts.erasure_reports.items():
        if facts.erasure_calls[number]:
            yield from _check_erasure_is_known(facts, number, reports)
            yield from _check_deadline(facts, number, reports)
            yield from _check_states(facts, reports)
            yield from _check_times(facts, number, reports)
            yield from _check_received_time(facts, number)
            yield from _check_matched_count(facts, bounds, number, reports)


class MatchBounds:
    """The least and the greatest number of records that an erasure can have matched."""

    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        erasure_counts = np.zeros(len(facts.records), np.int64)
        for number in facts.erasures:
            erasure_counts[facts.list_target_indexes(number)] += 1
        # A record that several erasures name counts for only one of them.
        is_counted = (erasure_counts == 1) & np.isinf(facts.correction_sent_at)
        self._is_certain_by_epoch = [
            (ingested_at < facts.erasure_sent_at) & is_counted for ingested_at in facts.ingested_at
        ]
        self._is_possible = facts.ingest_sent_at < facts.acknowledged_at

    def compute_bounds(self, record_indexes: list[int], replied_at: float) -> tuple[int, int]:
        is_certain = self._is_certain_by_epoch[self._facts.get_epoch_at(replied_at)]
        return int(is_certain[record_indexes].sum()), int(self._is_possible[record_indexes].sum())


def can_lack_counts(facts: Facts, erasure_id: str, replied_at: float) -> bool:
    """Return whether a restore may have met the erasure before `retrained`, without the data that counts it."""
    # A repeated request is the same erasure as the first.
    number = min(facts.erasure_numbers[erasure_id])
    sent_at = facts.get_send_time(number)
    if (epoch := facts.get_epoch_at(sent_at)) and sent_at < facts.unread_disk_until[epoch - 1]:
        return True
    for restore in facts.list_restores(sent_at, replied_at):
        states = {item.info.state for item in facts.erasure_reports[number] if item.replied_at < restore.restored_at}
        has_final_counts = not states.isdisjoint(("retrained", "purged"))
        if not has_final_counts and (restore.has_lost_metadata or restore.has_lost_ledger or not states):
            return True
    return False


def _check_erasure_is_known(facts: Facts, number: int, reports: list[ErasureReport]) -> Iterator[Violation]:
    for call in facts.erasure_calls[number]:
        if call.status == 404 and (not reports or reports[0].replied_at < call.sent_at):
            yield Violation("P1", f"a durable erasure is unknown: {call}")


def _check_deadline(facts: Facts, number: int, reports: list[ErasureReport]) -> Iterator[Violation]:
    """Without a leader, an erasure is neither received nor acknowledged. `check_canaries` covers that time."""
    reply_times = [report.replied_at for report in reports if report.info.state != "queued"]
    facts.counts["acknowledged erasures"] += bool(reply_times)
    end_time = min(reply_times) if reply_times else max(call.replied_at for call in facts.erasure_calls[number])
    send_time, deadline_seconds = facts.get_send_time(number), facts.config.erasure.deadline_seconds
    name = "longest acknowledgment, ms"
    facts.counts[name] = max(facts.counts[name], round(1000 * (end_time - send_time)))
    deadline = send_time + deadline_seconds
    durable_time = reports[0].replied_at if reports else np.inf
    for outage in facts.outages:
        if send_time < outage.ended_at and outage.started_at < min(durable_time, deadline):
            deadline = outage.ended_at + deadline_seconds
        elif outage.started_at < deadline:
            deadline = max(deadline, outage.ended_at + get_failover_seconds(facts))
    if end_time > deadline:
        yield Violation(
            "P6", f"erasure {number} of {send_time:.3f} was not acknowledged for {end_time - send_time:.1f} s"
        )


def _check_states(facts: Facts, reports: list[ErasureReport]) -> Iterator[Violation]:
    """A field that has a value keeps it, and the state never falls."""
    reply_times = [report.replied_at for report in reports]
    for later in reports:
        preceding_reports = reports[: bisect.bisect_left(reply_times, later.sent_at)]
        for earlier in {(report.info, report.has_total_counts): report for report in preceding_reports}.values():
            if names := _find_changed_fields(earlier, later) - _list_resettable_fields(facts, earlier, later):
                yield Violation("P1", f"an erasure changed its {sorted(names)} from {earlier} to {later}")
                return


def _find_changed_fields(earlier: ErasureReport, later: ErasureReport) -> set[str]:
    names = {
        name
        for name in earlier.info.__struct_fields__
        if getattr(earlier.info, name) not in (None, getattr(later.info, name))
    }
    if ERASURE_STATES.index(later.info.state) >= ERASURE_STATES.index(earlier.info.state):
        names.discard("state")
    if not (earlier.has_total_counts and later.has_total_counts and later.info.retrained_at):
        names -= _COUNT_FIELDS
    return names


def _list_resettable_fields(facts: Facts, earlier: ErasureReport, later: ErasureReport) -> set[str]:
    """Return the fields that docs/reference/restore-results.md lets the restores between the two reports change."""
    restores = facts.list_restores(earlier.replied_at, later.replied_at)
    if earlier.info.purged_at is None:
        has_lost_counts = earlier.info.retrained_at is None and any(restore.has_lost_metadata for restore in restores)
        return _COUNT_FIELDS if has_lost_counts else set()
    snapshot_times = [item.disks_rolled_back_to for item in restores if item.disks_rolled_back_to]
    purged_at = earlier.info.purged_at.timestamp()
    return (
        _PURGE_FIELDS if any(_find_last_reported_purge(facts, time) < purged_at for time in snapshot_times) else set()
    )


@functools.lru_cache(maxsize=32)
def _find_last_reported_purge(facts: Facts, end_time: float) -> float:
    """Return the highest `purged_at` that was reported before `end_time`.

    The leader sets `purged_at` before its archive write and its commit, so a later snapshot may still lack the purge.
    Purges commit in order, so it has all those through the last reported one.
    """
    reports = (item for items in facts.erasure_reports.values() for item in items if item.replied_at < end_time)
    return max((item.info.purged_at.timestamp() for item in reports if item.info.purged_at), default=0)


def _check_times(facts: Facts, number: int, reports: list[ErasureReport]) -> Iterator[Violation]:
    """The stated times are in order, lie between the request and the report, and agree with the state."""
    for report in reports:
        info = report.info
        stated_times = [info.received_at, info.acknowledged_at, info.retrained_at, info.purged_at]
        state_count = ERASURE_STATES.index(info.state) + 1
        send_time = min(map(facts.get_send_time, facts.erasure_numbers[info.id]))
        times = [
            send_time - CLOCK_TOLERANCE_SECONDS,
            *map(facts.convert_time, filter(None, stated_times)),
            report.replied_at + CLOCK_TOLERANCE_SECONDS,
        ]
        if not all(stated_times[:state_count]) or any(stated_times[state_count:]) or times != sorted(times):
            yield Violation("API", f"erasure {number} of {send_time:.3f} has impossible times: {report}")
            return


def _check_received_time(facts: Facts, number: int) -> Iterator[Violation]:
    """The deadline runs while a gateway waits for a frozen leader. Other faults can delay the gateway itself."""
    call = facts.erasure_calls[number][0]
    # A repeated request has the earlier time of the first, whose lower bound `_check_times` verifies.
    if call.info and call.client == "http" and facts.convert_time(call.info.received_at) > call.sent_at:
        # Of concurrent requests for the same targets, the first to reach a leader sets the time. It may be a retry.
        received_at = facts.convert_time(call.info.received_at)
        other_numbers = facts.erasure_numbers[call.info.id] - {number}
        send_times = [call.sent_at, *(item.sent_at for other in other_numbers for item in facts.erasure_calls[other])]
        delay_seconds = received_at - max(time for time in send_times if time < received_at + CLOCK_TOLERANCE_SECONDS)
        if delay_seconds > _MAX_RECEIPT_DELAY_SECONDS and any(
            fault.kind in ("lose_leader", "outlast_deadline") and fault.started_at < call.sent_at < fault.ended_at
            for fault in facts.history.select_events(Fault)
        ):
            yield Violation("P6", f"received_at omits the first {delay_seconds:.1f} s of erasure {number}")


def _check_matched_count(
    facts: Facts, bounds: MatchBounds, number: int, reports: list[ErasureReport]
) -> Iterator[Violation]:
    for report in reports:
        has_no_counts = report.info.retrained_at and report.info.matched_records is None
        if has_no_counts and not can_lack_counts(facts, report.info.id, report.replied_at):
            yield Violation("API", f"matched_records is null, although no recovery can have lost it: {report}")
            return
        if report.has_total_counts and report.info.matched_records is not None:
            min_count, max_count = bounds.compute_bounds(facts.list_target_indexes(number), report.replied_at)
            if not min_count <= report.info.matched_records <= max_count:
                yield Violation("API", f"matched_records is outside [{min_count}, {max_count}]: {report}")
                return
