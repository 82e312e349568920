"""Checks of a client's history. Each returns one message for each kind of violation that it finds."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

MIN_ANSWERED_SHARE = 0.999
# Enough Zipf-distributed requests for a window to hold thousands of distinct messages.
RECALL_WINDOW_REQUESTS = 20_000


class Acknowledgment(NamedTuple):
    sent_at: int
    acknowledged_at: int
    first_clean_version: int


class RecallRatios(NamedTuple):
    """The lowest recall of any window, relative to the settled ensemble's on the same messages."""

    at_1_percent_fpr: float
    at_fixed_threshold: float


def select_answered(records: np.ndarray) -> np.ndarray:
    return records[records["status"] == 200]


def check_no_failures(records: np.ndarray, request_kind: str = "predictions") -> list[str]:
    if len(records) == 0:
        return [f"no {request_kind} were sent"]
    statuses, counts = np.unique(records["status"][records["status"] // 100 != 2], return_counts=True)
    counts_by_status = dict(zip(statuses.tolist(), counts.tolist(), strict=True))
    return [f"{request_kind} failed (status 0 is no reply): {counts_by_status=}"] if counts_by_status else []


def check_latency(records: np.ndarray, max_seconds: float, max_attempt_count: int | None = 2) -> list[str]:
    """Check that each prediction had a 200 within `max_seconds` of its scheduled send, and in `max_attempt_count`."""
    is_failed = (records["status"] != 200) | (records["replied_at"] - records["scheduled_at"] > max_seconds * 1e9)
    if max_attempt_count is not None:
        is_failed |= records["attempt_count"] > max_attempt_count
    if not is_failed.any():
        return []
    first, last = ((records["scheduled_at"][is_failed][[0, -1]] - records["scheduled_at"][0]) / 1e9).round(1)
    limit = f"{max_seconds} s ({max_attempt_count=})"
    return [f"{is_failed.sum()} predictions had no 200 within {limit}, from {first} to {last} s into the load"]


def check_answered_share(records: np.ndarray) -> list[str]:
    """Check that a model answered MIN_ANSWERED_SHARE of the requests scheduled in each second."""
    seconds = (records["scheduled_at"] - records["scheduled_at"][:1]) // 10**9
    is_answered = (records["status"] == 200) & (records["voter_count"] > 0) & np.isfinite(records["score"])
    second_count = np.count_nonzero(np.bincount(seconds, is_answered) < MIN_ANSWERED_SHARE * np.bincount(seconds))
    return [f"under {MIN_ANSWERED_SHARE:.1%} of predictions were answered in {second_count} s"] if second_count else []


def count_older_versions(records: np.ndarray, times: np.ndarray, versions: np.ndarray) -> int:
    """Count the answered requests that were sent after some `times[i]` and got a version below `versions[i]`."""
    answered = select_answered(records)
    order = np.argsort(times, kind="stable")
    min_versions = np.concatenate([[0], np.maximum.accumulate(versions[order])])
    return int(np.count_nonzero(answered["version"] < min_versions[np.searchsorted(times[order], answered["sent_at"])]))


def check_monotonic_versions(records: np.ndarray) -> list[str]:
    answered = select_answered(records)
    count = count_older_versions(answered, answered["replied_at"], answered["version"])
    return [f"P3: {count} predictions got an older version than a reply that preceded their send"] if count else []


def check_consistent_scores(records: np.ndarray) -> list[str]:
    answered = select_answered(records)
    order = np.lexsort((answered["message_index"], answered["version"]))
    versions, indexes, scores = (answered[name][order] for name in ("version", "message_index", "score"))
    count = np.count_nonzero((np.diff(versions) == 0) & (np.diff(indexes) == 0) & (scores[1:] != scores[:-1]))
    return [f"P3: {count} scores differ from another of the same version and message"] if count else []


def check_clean_versions(records: np.ndarray, acknowledgments: Sequence[Acknowledgment]) -> list[str]:
    _, times, versions = np.array(acknowledgments, np.int64).reshape(-1, 3).T
    count = count_older_versions(records, times, versions)
    return [f"P2: {count} predictions sent after an acknowledgment are below its first_clean_version"] if count else []


def check_deadline(acknowledgments: Sequence[Acknowledgment], deadline_seconds: float) -> list[str]:
    count = sum(entry.acknowledged_at - entry.sent_at > deadline_seconds * 1e9 for entry in acknowledgments)
    return [f"P6: {count} erasures were acknowledged late: {deadline_seconds=}"] if count else []


def check_predictions(records: np.ndarray) -> list[str]:
    """Run every check that needs only the load generator's records."""
    checks = (check_no_failures, check_answered_share, check_monotonic_versions, check_consistent_scores)
    return [violation for check in checks for violation in check(records)]


def check_recomputed_scores(records: np.ndarray, version: int, expected_scores: np.ndarray) -> list[str]:
    """Check the scores served at `version` against `expected_scores`, which is indexed by message."""
    sample = select_answered(records[records["version"] == version])
    if len(sample) == 0:
        return [f"P5: no prediction was answered at the settled {version=}"]
    count = np.count_nonzero(sample["score"] != expected_scores[sample["message_index"]])
    return [f"P5: {count} of {len(sample)} scores differ from independent training: {version=}"] if count else []


def compute_threshold(labels: np.ndarray, scores: np.ndarray) -> float:
    """Return the score that at most 1% of the negative messages exceed."""
    return float(np.quantile(scores[labels == 0], 0.99, method="higher"))


def count_detected(labels: np.ndarray, scores: np.ndarray, fixed_threshold: float) -> np.ndarray:
    """Count the true positives at 1% false positives and at `fixed_threshold`."""
    return (scores[labels == 1, None] > [compute_threshold(labels, scores), fixed_threshold]).sum(axis=0)


def compute_recall_ratios(
    records: np.ndarray,
    labels: np.ndarray,
    settled_scores: np.ndarray,
    fixed_threshold: float,
    initial_scores: np.ndarray | None = None,
) -> RecallRatios:
    """Compare the served scores with `settled_scores`, counting each message once in a window.

    The windows are consecutive runs of requests, and the requests with the fewest voters. Both sides of a ratio use the
    same messages, which removes most sampling noise, and no probe request disturbs the latencies.
    The settled ensemble has learned later records. So with `initial_scores`, the reference starts at their recall, and
    rises with the best earlier window until it is that of `settled_scores`.
    """
    answered = select_answered(records)
    windows = np.array_split(answered, max(len(answered) // RECALL_WINDOW_REQUESTS, 1))
    windows.append(answered[np.argsort(answered["voter_count"], kind="stable")[:RECALL_WINDOW_REQUESTS]])
    ratios = []
    # For each window, the time of its last request and its recall relative to `settled_scores`.
    settled_ratios: list[tuple[int, np.ndarray]] = []
    for window in windows:
        indexes, rows = np.unique(window["message_index"], return_index=True)
        served_counts = count_detected(labels[indexes], window["score"][rows], fixed_threshold)
        settled_counts = np.maximum(count_detected(labels[indexes], settled_scores[indexes], fixed_threshold), 1)
        reference_counts = settled_counts
        if initial_scores is not None:
            initial_counts = count_detected(labels[indexes], initial_scores[indexes], fixed_threshold)
            start_time = window["scheduled_at"].min()
            earlier_counts = [ratio * settled_counts for end_time, ratio in settled_ratios if end_time <= start_time]
            reference_counts = np.minimum(settled_counts, np.max([initial_counts, *earlier_counts], axis=0))
            settled_ratios.append((window["scheduled_at"].max(), served_counts / settled_counts))
        ratios.append(served_counts / np.maximum(reference_counts, 1))
    return RecallRatios(*np.min(ratios, axis=0).round(4).tolist())


def check_recall(ratios: RecallRatios, min_ratio: float) -> list[str]:
    return [
        f"recall {name} fell to {ratio:.1%} of the settled ensemble's: {min_ratio=}"
        for name, ratio in ratios._asdict().items()
        if ratio < min_ratio
    ]
