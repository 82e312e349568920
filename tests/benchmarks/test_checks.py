"""Each check accepts a correct history, and rejects that history with one defect."""

import numpy as np
import pytest

from benchmarks.harness import checks, verification
from benchmarks.harness.checks import Acknowledgment
from benchmarks.harness.load import RECORD_DTYPE
from expunge.api import AuditResult

MESSAGE_COUNT = 10_000
REQUEST_COUNT = 100_000
INTERVAL_NS = 100_000
LABELS = (np.arange(MESSAGE_COUNT) % 5 == 0).astype(np.int8)
SCORES = 1 / (1 + np.exp(-np.random.default_rng(0).normal(3.0 * LABELS)))


@pytest.fixture
def records() -> np.ndarray:
    """Ten seconds of requests that each overlap the next two. The version is 1 for the first half, and then 2."""
    records = np.zeros(REQUEST_COUNT, RECORD_DTYPE)
    indexes = np.arange(REQUEST_COUNT)
    records["scheduled_at"] = records["sent_at"] = (indexes + 1) * INTERVAL_NS
    records["replied_at"] = records["sent_at"] + INTERVAL_NS * 5 // 2
    records["version"] = 1 + (indexes >= REQUEST_COUNT // 2)
    records["message_index"] = indexes % MESSAGE_COUNT
    records["score"] = SCORES[records["message_index"]]
    records["status"], records["voter_count"] = 200, 16
    return records


def test_correct_history_passes(records: np.ndarray) -> None:
    assert checks.check_predictions(records) == []
    assert checks.check_recomputed_scores(records, 2, SCORES) == []
    assert checks.compute_recall_ratios(records, LABELS, SCORES, 0.9) == (1, 1)


@pytest.mark.parametrize(("offset_ns", "is_violation"), [(0, False), (1, True)])
def test_reply_after_the_latency_limit_fails(records: np.ndarray, offset_ns: int, is_violation: bool) -> None:
    records["replied_at"][7] = records["scheduled_at"][7] + 10**9 + offset_ns
    assert bool(checks.check_latency(records, 1)) == is_violation


@pytest.mark.parametrize(("attempt_count", "is_violation"), [(2, False), (3, True)])
def test_reply_to_a_third_attempt_fails(records: np.ndarray, attempt_count: int, is_violation: bool) -> None:
    records["attempt_count"][7] = attempt_count
    assert bool(checks.check_latency(records, 1)) == is_violation


def test_empty_history_fails(records: np.ndarray) -> None:
    assert checks.check_no_failures(records[:0])


@pytest.mark.parametrize("status", [0, 503])
def test_one_failed_prediction_fails(records: np.ndarray, status: int) -> None:
    records["status"][7] = status
    assert checks.check_predictions(records) == checks.check_no_failures(records) != []


@pytest.mark.parametrize(("name", "value"), [("status", 503), ("voter_count", 0), ("score", np.nan)])
def test_one_second_below_the_answered_share_fails(records: np.ndarray, name: str, value: float) -> None:
    records[name][30_000:30_011] = value
    assert checks.check_answered_share(records)


@pytest.mark.parametrize(("offset", "is_violation"), [(2, False), (3, True)])
def test_older_version_fails_unless_concurrent(records: np.ndarray, offset: int, is_violation: bool) -> None:
    records["version"][REQUEST_COUNT // 2 + offset] = 1
    assert bool(checks.check_predictions(records)) == is_violation


def test_two_scores_for_one_version_and_message_fail(records: np.ndarray) -> None:
    records["score"][5] = np.nextafter(records["score"][5], 2)
    assert checks.check_predictions(records) == checks.check_consistent_scores(records) != []


@pytest.mark.parametrize(("offset_ns", "is_violation"), [(1, False), (-1, True)])
def test_stale_version_fails_only_after_the_acknowledgment(
    records: np.ndarray, offset_ns: int, is_violation: bool
) -> None:
    last_stale_send = int(records["sent_at"][REQUEST_COUNT // 2 - 1])
    acknowledgments = [Acknowledgment(0, last_stale_send + offset_ns, 2), Acknowledgment(0, 1, 1)]
    assert bool(checks.check_clean_versions(records, acknowledgments)) == is_violation


def test_late_acknowledgment_fails() -> None:
    assert checks.check_deadline([Acknowledgment(10**9, 901 * 10**9, 1)], 900) == []
    assert checks.check_deadline([Acknowledgment(10**9, 902 * 10**9, 1)], 900)


def test_score_that_differs_in_one_bit_from_the_recomputed_one_fails(records: np.ndarray) -> None:
    expected_scores = SCORES.copy()
    expected_scores[3] = np.nextafter(expected_scores[3], 2)
    assert checks.check_recomputed_scores(records, 2, expected_scores)


def test_recomputed_scores_need_a_sample(records: np.ndarray) -> None:
    assert checks.check_recomputed_scores(records, 3, SCORES)


def test_shrunken_scores_fail_only_at_the_fixed_threshold(records: np.ndarray) -> None:
    records["score"][40_000:60_000] *= 0.92
    (violation,) = checks.check_recall(checks.compute_recall_ratios(records, LABELS, SCORES, 0.9), 0.9)
    assert "at_fixed_threshold" in violation


def test_false_positives_fail_only_at_1_percent(records: np.ndarray) -> None:
    records["score"][40_001:60_000:20] = 1
    (violation,) = checks.check_recall(checks.compute_recall_ratios(records, LABELS, SCORES, 0.9), 0.9)
    assert "at_1_percent_fpr" in violation


@pytest.mark.parametrize(("score_factor", "is_violation"), [(0.92, False), (0.91, True)])
def test_recall_is_not_measured_against_later_training(
    records: np.ndarray, score_factor: float, is_violation: bool
) -> None:
    records["score"][:60_000] *= score_factor
    ratios = checks.compute_recall_ratios(records, LABELS, SCORES, 0.9, initial_scores=0.92 * SCORES)
    assert bool(checks.check_recall(ratios, 0.9)) == is_violation


@pytest.mark.parametrize(("start_index", "end_index"), [(60_000, 80_000), (55_000, 65_000)])
def test_loss_of_the_recall_that_ingest_has_added_fails(records: np.ndarray, start_index: int, end_index: int) -> None:
    records["score"][:20_000] *= 0.92
    records["score"][start_index:end_index] *= 0.92
    records["voter_count"][start_index : start_index + checks.RECALL_WINDOW_REQUESTS] = 12
    ratios = checks.compute_recall_ratios(records, LABELS, SCORES, 0.9, initial_scores=0.92 * SCORES)
    assert any("at_fixed_threshold" in violation for violation in checks.check_recall(ratios, 0.9))


def test_low_vote_that_spans_two_windows_fails(records: np.ndarray) -> None:
    records["voter_count"][35_000:45_000] = 4
    records["score"][35_000:45_000] = 0.5
    assert checks.compute_recall_ratios(records, LABELS, SCORES, 0.9) == (0, 0)


def test_audit_mismatch_fails() -> None:
    match, mismatch = AuditResult(0, True, "a", "a", 5, 1, ""), AuditResult(1, False, "a", "b", 5, 1, "")
    assert verification.check_audit([match]) == []
    assert verification.check_audit([match, mismatch]) == ["P5: the audit failed: shard_indexes=[1]"]


def test_lost_record_fails() -> None:
    assert verification.check_record_count(100, 100) == []
    assert verification.check_record_count(99, 100)
