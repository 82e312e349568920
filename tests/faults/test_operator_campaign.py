"""A rollback of every disk keeps every promise, and the checker excuses no more than the rollback may have lost."""

import copy
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import pytest

from faults.checks import check_history
from faults.checks.erasures import can_lack_counts
from faults.checks.facts import Facts
from faults.history import DiskDeclaration, DiskSearch, ErasureCall, History, ReceiptCall, RecordListing, read_history
from tests.support.fault_runs import run_harness

pytestmark = pytest.mark.xdist_group("operator-faults")


@pytest.fixture(scope="module")
def history_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("operator-faults")
    arguments = ["--fault-count", 0, "--operator-fault-count", 1, "--kinds", "roll_back_cluster", "--node-count", 1]
    result = run_harness(*arguments, "--backend", "existing_etcd", "--output-directory", directory)
    assert result.returncode == 0, result.stdout
    return directory / "history.msgpack"


def list_recovered_calls(facts: Facts, number: int) -> list[ErasureCall]:
    return [call for call in facts.erasure_calls[number] if call.info and facts.get_epoch_at(call.replied_at)]


def lose_record_of_the_snapshot(history: History, facts: Facts) -> None:
    next(history.select_events(RecordListing)).texts.remove(facts.records[facts.is_retained.argmax()].text)


def lose_record_of_a_surviving_disk(history: History, facts: Facts) -> None:
    lose_record_of_the_snapshot(history, facts)
    facts.restores[0].records_lost_since = 0
    facts.restores[0].surviving_texts = [facts.records[facts.is_retained.argmax()].text]


def list_erased_record(history: History, facts: Facts) -> None:
    next(history.select_events(RecordListing)).texts.append(facts.records[facts.purged_at.argmin()].text)


def stay_in_the_old_epoch(history: History, facts: Facts) -> None:
    facts.restores[0].version = max(call.version for call in facts.predictions)


def repeat_purge_from_before_the_snapshot(history: History, facts: Facts) -> None:
    for call in list_recovered_calls(facts, 0):
        call.info = msgspec.structs.replace(call.info, purged_at=call.info.retrained_at)


def keep_record_that_was_purged_again(history: History, facts: Facts) -> None:
    first_times, second_times = facts.purge_times_by_epoch
    search = list(history.select_events(DiskSearch))[-1]
    search.tokens[facts.records[np.flatnonzero(first_times < second_times)[0]].text] = "objects/segment"


def fail_prediction_after_the_outage(history: History, facts: Facts) -> None:
    next(call for call in reversed(facts.predictions) if call.client == "sdk").status = 503


def acknowledge_long_after_the_outage(history: History, facts: Facts) -> None:
    (outage,), calls = facts.outages, facts.erasure_calls[0]
    history.events = [event for event in history.events if not isinstance(event, ReceiptCall)]
    facts.restores[0].has_lost_ledger = False
    for call in calls:
        call.sent_at = call.replied_at = outage.ended_at + facts.config.erasure.deadline_seconds / 4 + 1
    queued_call = history.add_event(copy.copy(calls[0]))
    queued_call.sent_at = queued_call.replied_at = outage.started_at - facts.config.erasure.deadline_seconds + 1
    queued_call.info = msgspec.structs.replace(queued_call.info, state="queued")


def omit_counts_from_before_the_snapshot(history: History, facts: Facts) -> None:
    for call in list_recovered_calls(facts, 0):
        call.info = msgspec.structs.replace(call.info, matched_records=None)


def report_zero_for_a_lost_count(history: History, facts: Facts) -> None:
    """The erasure is seen only after the recovery, which may therefore have lost its count."""
    calls = list_recovered_calls(facts, 0)
    hidden_ids = set(map(id, facts.erasure_calls[0][1:])) - set(map(id, calls))
    history.events = [item for item in history.events if id(item) not in hidden_ids and type(item) is not ReceiptCall]
    for call in calls:
        call.info = msgspec.structs.replace(call.info, matched_records=0)


def hide_first_purge(history: History, facts: Facts) -> None:
    """Erasure 0 is then last reported as `retrained` before the rollback."""
    history.events = [event for event in history.events if not isinstance(event, ReceiptCall)]
    for call in facts.erasure_calls[0]:
        if call.info and call.info.purged_at and not facts.get_epoch_at(call.replied_at):
            call.info = msgspec.structs.replace(call.info, state="retrained", purged_at=None)


def acknowledge_unpurged_erasure_again(history: History, facts: Facts) -> None:
    hide_first_purge(history, facts)
    for call in list_recovered_calls(facts, 0):
        call.info = msgspec.structs.replace(call.info, acknowledged_at=call.info.received_at)


def omit_counts_of_a_retrained_erasure(history: History, facts: Facts) -> None:
    hide_first_purge(history, facts)
    omit_counts_from_before_the_snapshot(history, facts)


def answer_from_the_old_epoch_on_a_node(history: History, facts: Facts) -> None:
    """Within a lease, only a worker may do so."""
    (restore,), call = (
        facts.restores,
        history.add_event(copy.copy(next(item for item in facts.predictions if item.url))),
    )
    call.sent_at, call.replied_at = restore.stopped_at, restore.restored_at + 1


EXPECTED_MESSAGES = {
    acknowledge_unpurged_erasure_again: "changed its ['acknowledged_at']",
    omit_counts_of_a_retrained_erasure: "matched_records is null",
    answer_from_the_old_epoch_on_a_node: "not from the epoch",
    omit_counts_from_before_the_snapshot: "matched_records is null",
    report_zero_for_a_lost_count: "matched_records is outside",
    lose_record_of_the_snapshot: "lacks the records",
    lose_record_of_a_surviving_disk: "lacks the records",
    list_erased_record: "has the erased records",
    stay_in_the_old_epoch: "not from the epoch",
    repeat_purge_from_before_the_snapshot: "changed its ['purged_at']",
    keep_record_that_was_purged_again: "objects/segment holds",
    fail_prediction_after_the_outage: "a prediction at",
    acknowledge_long_after_the_outage: "was not acknowledged",
}


@pytest.mark.parametrize("modify_history", EXPECTED_MESSAGES)
def test_checker_rejects_modified_history(history_path: Path, modify_history: Callable[[History, Facts], None]) -> None:
    history = read_history(history_path)
    modify_history(history, Facts(history))
    messages = [violation.message for violation in check_history(history).violations]
    assert any(EXPECTED_MESSAGES[modify_history] in message for message in messages), messages[:5]


@pytest.mark.parametrize(
    ("directory_id", "delay_seconds", "is_excused"),
    [("lost", 0.001, True), ("lost", -0.001, False), ("other", 1, False)],
)
def test_counts_may_be_null_only_until_the_lost_disks_are_declared_destroyed(
    history_path: Path, directory_id: str, delay_seconds: float, is_excused: bool
) -> None:
    history = read_history(history_path)
    facts = Facts(history)
    sent_at, erasure_id = max((facts.get_send_time(min(items)), key) for key, items in facts.erasure_numbers.items())
    facts.restores[-1].lost_directory_ids = ["lost"]
    history.add_event(DiskDeclaration(directory_id=directory_id, ended_at=sent_at + delay_seconds))
    assert can_lack_counts(Facts(history), erasure_id, np.inf) == is_excused


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_repeated_declaration_excuses_no_erasure_after_a_confirmed_one(history_path: Path, is_confirmed: bool) -> None:
    history = read_history(history_path)
    facts = Facts(history)
    sent_at, erasure_id = max((facts.get_send_time(min(items)), key) for key, items in facts.erasure_numbers.items())
    facts.restores[-1].lost_directory_ids = ["lost"]
    history.add_event(DiskDeclaration(directory_id="lost", ended_at=sent_at - 0.001, is_confirmed=is_confirmed))
    history.add_event(DiskDeclaration(directory_id="lost", ended_at=sent_at + 100, is_confirmed=True))
    assert can_lack_counts(Facts(history), erasure_id, np.inf) != is_confirmed
