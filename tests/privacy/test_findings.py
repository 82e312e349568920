"""The version check, the report's figures, its period, and the results file."""

import csv
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from expunge.cli.commands.report import format_misses, format_summary, parse_time
from expunge.cli.user_results import UserResult, write_results
from expunge.errors import InvalidInputError
from expunge.formats import ErasureStatus, VoterRecord
from expunge.privacy.bodies import StageDurations
from expunge.privacy.receipts import check_version
from expunge.privacy.reports import create_report

ACKNOWLEDGED = ErasureStatus("a", 5, 1, 0, first_clean_version=20, acknowledged_at=1)
QUEUED = ErasureStatus("b", 9, 1, 0)


@pytest.mark.parametrize(
    ("version", "voter_sequences", "erasures", "has_record_erasures", "expected"),
    [
        (20, None, [ACKNOWLEDGED], False, (False, "after_first_clean_version")),
        (20, {3: 5}, [QUEUED, ACKNOWLEDGED], True, (False, "after_first_clean_version")),
        (19, {3: 5}, [ACKNOWLEDGED], False, (False, "shard_retrained")),
        (19, {3: 4, 2: 5}, [ACKNOWLEDGED], False, (True, "before_erasure")),
        (19, {2: 0}, [ACKNOWLEDGED], False, (False, "shard_not_voting")),
        (19, None, [ACKNOWLEDGED], False, (True, "voters_unknown")),
        (30, {3: 8}, [QUEUED], False, (True, "before_erasure")),
        (30, {3: 9}, [], True, (True, "records_only")),
        (30, {3: 9}, [], False, (True, "not_erased")),
    ],
)
def test_version_is_excluded_only_with_evidence(version, voter_sequences, erasures, has_record_erasures, expected):
    voters = voter_sequences and {index: VoterRecord(b"", sequence) for index, sequence in voter_sequences.items()}
    check = check_version(version, voters, 3, erasures, has_record_erasures)
    assert (check.could_include_user, check.reason) == expected


def test_report_lists_late_and_overdue_erasures():
    statuses = [
        ErasureStatus("overdue", 4, 1, 40),
        ErasureStatus("fast", 1, 3, 10, 1, 11, 12, 13, matched_records=5, unmatched_count=2),
        ErasureStatus("at-deadline", 2, 1, 20, 2, 50),
        ErasureStatus("late", 3, 1, 30, 3, 61),
        ErasureStatus("waiting", 5, 1, 90),
    ]
    report = create_report(statuses, None, None, SimpleNamespace(deadline_seconds=30, shards=[]), 0, unix_time=100)
    assert (report.erasure_count, report.id_count, report.matched_records) == (5, 7, 5)
    assert report.acknowledged == StageDurations(3, 30, 31, pending_count=2, oldest_pending_seconds=60)
    assert [(miss.id, miss.waited_seconds) for miss in report.deadline_misses] == [("late", 31), ("overdue", 60)]
    assert [(item.id, item.unmatched_count) for item in report.no_matches] == [("fast", 2)]
    assert "STILL QUEUED" in format_misses(report).splitlines()[-1]


def test_report_says_that_its_total_lacks_the_lost_counts():
    statuses = [
        ErasureStatus("counted", 1, 1, 10, 1, 11, 12, matched_records=5),
        ErasureStatus("uncounted", 2, 1, 20, 2, 21, 22, matched_records=1, has_partial_counts=True),
    ]
    report = create_report(statuses, None, None, SimpleNamespace(deadline_seconds=30, shards=[]), 0, unix_time=100)
    assert "Records removed: at least 6, because the counts of 1 erasure(s) are lost." in format_summary(report)


@pytest.mark.parametrize(
    ("text", "expected_start", "expected_end"),
    [
        ("2026-02", (2026, 2, 1), (2026, 3, 1)),
        ("2026-12", (2026, 12, 1), (2027, 1, 1)),
        ("2026-03-31", (2026, 3, 31), (2026, 4, 1)),
        ("2026-03-31T18:00+02:00", (2026, 3, 31, 16), (2026, 3, 31, 16)),
    ],
)
def test_period_includes_its_last_day(text, expected_start, expected_end):
    assert parse_time(text, "--since", is_end=False) == datetime(*expected_start, tzinfo=UTC)
    assert parse_time(text, "--until", is_end=True) == datetime(*expected_end, tzinfo=UTC)


@pytest.mark.parametrize("text", ["01/02/2026", "2026-13", "9999-12-31"])
def test_unusable_date_is_refused(text):
    with pytest.raises(InvalidInputError, match="--until"):
        parse_time(text, "--until", is_end=True)


def test_results_file_holds_no_formula_and_no_number_that_a_spreadsheet_changes(tmp_path):
    escaped_ids = ["=1+1", "+1", "-5", "@a", "\t=1", "'a", "007", "1e3", "9007199254740993", "1-2"]
    plain_ids = ["17", "u1", "Zoë", 'a,"b"\nc', "3f2a"]
    write_results(tmp_path / "a.csv", [UserResult(item, "erased", 1, None, "", 1) for item in escaped_ids + plain_ids])
    with (tmp_path / "a.csv").open(encoding="utf-8-sig", newline="") as file:
        assert [row["user_id"] for row in csv.DictReader(file)] == [f"'{item}" for item in escaped_ids] + plain_ids
