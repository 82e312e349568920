"""A short seeded run keeps every promise, and the checker rejects modified copies of its history."""

import dataclasses
import json
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from faults.checks import check_history
from faults.checks.facts import Facts
from faults.checks.predictions import check_availability
from faults.checks.receipts import ReceiptChecker
from faults.checks.versions import check_versions
from faults.history import (
    DiskSearch,
    ErasureCall,
    Export,
    Fault,
    History,
    IngestCall,
    PredictCall,
    ReceiptCall,
    RecoveryFailure,
    StatusCall,
    read_history,
)
from tests.support.fault_runs import run_harness

pytestmark = pytest.mark.xdist_group("faults")

FAULT_COUNT = 8


@dataclasses.dataclass(frozen=True)
class Run:
    exit_status: int
    output: str
    history_path: Path


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    directory = tmp_path_factory.mktemp("faults")
    result = run_harness("--seed", 0, "--fault-count", FAULT_COUNT, "--output-directory", directory)
    return Run(result.returncode, result.stdout, directory / "history.msgpack")


def test_every_promise_holds_under_faults(run: Run) -> None:
    assert run.exit_status == 0, run.output
    history = read_history(run.history_path)
    assert len(list(history.select_events(Fault))) == FAULT_COUNT
    counts = check_history(history).counts
    for name in (
        "scores of erased canaries",
        "recomputed scores",
        "recomputed digests",
        "purged records",
        "receipt digests",
    ):
        assert counts[name] > 0, counts


def replace_final_scores(history: History, record_index: int, compute_score: Callable[[float, float], float]) -> None:
    """Replace the record's score in every reply of the final version. The arguments are its score and the baseline."""
    version = next(history.select_events(Export)).version
    for call in history.select_events(PredictCall):
        if call.version == version:
            scores = call.get_scores().copy()
            for position in np.flatnonzero(call.get_record_indexes() == record_index):
                scores[position] = compute_score(scores[position], scores[0])
            call.scores, call.labels = scores.tobytes(), (scores >= 0.5).tobytes()


def find_purged_index(facts: Facts) -> int:
    return int(facts.purged_at.argmin())


def find_remaining_index(facts: Facts) -> int:
    is_remaining = np.isfinite(facts.ingested_at[0]) & np.isinf(facts.erasure_sent_at)
    return int(np.flatnonzero(is_remaining & facts.is_canary & ~facts.is_retained)[0])


def get_last_event(history: History, event_type: type):
    return list(history.select_events(event_type))[-1]


def forget_erasure(history: History, facts: Facts) -> None:
    call = get_last_event(history, ErasureCall)
    call.status, call.info = 404, None


def regress_erasure_state(history: History, facts: Facts) -> None:
    call = get_last_event(history, ErasureCall)
    call.info = replace(call.info, state="retrained", purged_at=None)


def serve_erased_canary(history: History, facts: Facts) -> None:
    replace_final_scores(history, find_purged_index(facts), lambda score, baseline: baseline + 1e-9)


def accept_erased_record(history: History, facts: Facts) -> None:
    sent_at = facts.purged_at.min() + 1
    call = IngestCall(
        client="http",
        sent_at=sent_at,
        replied_at=sent_at,
        status=200,
        record_indexes=[find_purged_index(facts)],
        accepted=1,
    )
    history.add_event(call)


def repeat_old_version(history: History, facts: Facts) -> None:
    sent_at = max(call.replied_at for call in facts.predictions) + 1
    oldest_call = min(facts.predictions, key=lambda call: call.version)
    changes = {"client": "http", "min_version": None, "sent_at": sent_at, "replied_at": sent_at}
    history.add_event(replace(oldest_call, **changes))


def answer_below_token(history: History, facts: Facts) -> None:
    facts.predictions[0].min_version = facts.predictions[0].version + 1


def vary_score_within_version(history: History, facts: Facts) -> None:
    call = facts.predictions[0]
    history.add_event(replace(call, scores=np.nextafter(call.get_scores(), 0).tobytes()))


def fail_sdk_prediction(history: History, facts: Facts) -> None:
    next(call for call in facts.predictions if call.client == "sdk").status = 503


def fail_one_predictor(history: History, facts: Facts) -> None:
    """The SDK would get its answer from another one."""
    calls = (call for call in reversed(facts.predictions) if call.client == "http")
    next(calls).status = 503


def drop_below_floor(history: History, facts: Facts) -> None:
    facts.predictions[0].voting_shards = 1


def change_last_bit(history: History, facts: Facts) -> None:
    replace_final_scores(history, find_remaining_index(facts), lambda score, baseline: np.nextafter(score, 0))


def change_digest(history: History, facts: Facts) -> None:
    version = next(history.select_events(Export)).version
    next(call for call in history.select_events(StatusCall) if call.version == version).model_digests[0] = "00" * 32


def delay_acknowledgment(history: History, facts: Facts) -> None:
    next(history.select_events(ErasureCall)).sent_at -= facts.config.erasure.deadline_seconds


def lose_record_from_vote(history: History, facts: Facts) -> None:
    replace_final_scores(history, find_remaining_index(facts), lambda score, baseline: baseline)


def lose_record_from_export(history: History, facts: Facts) -> None:
    next(history.select_events(Export)).rows.pop()


def fail_recovery(history: History, facts: Facts) -> None:
    history.add_event(RecoveryFailure(message="a shard did not return"))


def keep_purged_text(history: History, facts: Facts) -> None:
    get_last_event(history, DiskSearch).tokens[facts.records[find_purged_index(facts)].text] = "objects/segment"


def keep_purged_checkpoint(history: History, facts: Facts) -> None:
    weight_index = facts.records[find_purged_index(facts)].weight_indexes[0]
    get_last_event(history, DiskSearch).checkpoint_weights[weight_index] = "objects/checkpoint"


def log_retained_text(history: History, facts: Facts) -> None:
    get_last_event(history, DiskSearch).tokens[facts.records[find_remaining_index(facts)].text] = "logs/gateway.log"


def find_no_tokens(history: History, facts: Facts) -> None:
    for search in history.select_events(DiskSearch):
        search.tokens.clear()


def omit_final_state(history: History, facts: Facts) -> None:
    history.events.remove(next(history.select_events(Export)))


def serve_past_the_deadline(history: History, facts: Facts) -> None:
    call = next(call for call in facts.erasure_calls[0] if call.info)
    call.info = replace(call.info, received_at=call.info.received_at - timedelta(hours=1))


def omit_time_without_a_leader(history: History, facts: Facts) -> None:
    call = facts.erasure_calls[0][0]
    call.client, call.sent_at = "http", call.sent_at - 5
    fault = next(history.select_events(Fault))
    fault.kind, fault.started_at = "lose_leader", 0


def replace_receipt_fields(facts: Facts, **fields: object) -> None:
    """Make a receipt that of the first erasure, whose records were in the vote, but with other `fields`."""
    call = next(call for call, receipt in facts.receipts if receipt.user_id is None)
    info = next(call.info for call in reversed(facts.erasure_calls[0]) if call.info)
    signed = json.loads(call.document)
    (part,) = signed["receipt"]["erasures"]
    part.update({name: value for name, value in msgspec.to_builtins(info).items() if name in part}, **fields)
    call.document = json.dumps(signed).encode()


def sign_early_clean_version(history: History, facts: Facts) -> None:
    replace_receipt_fields(facts, first_clean_version=1)


def sign_early_acknowledgment(history: History, facts: Facts) -> None:
    replace_receipt_fields(facts, acknowledged_at="2020-01-01T00:00:00Z")


def sign_early_purge(history: History, facts: Facts) -> None:
    replace_receipt_fields(facts, purged_at="2020-01-01T00:00:00Z")
    search = next(history.select_events(DiskSearch))
    search.started_at = facts.get_send_time(0)
    search.tokens[facts.records[facts.list_target_indexes(0)[0]].text] = "objects/segment"


def sign_future_purge(history: History, facts: Facts) -> None:
    replace_receipt_fields(facts, purged_at="2999-01-01T00:00:00Z")


def refuse_receipt(history: History, facts: Facts) -> None:
    next(call for call in history.select_events(ReceiptCall) if call.request.erasure_id).status = 404


EXPECTED_PROMISES = {
    forget_erasure: "P1",
    regress_erasure_state: "P1",
    serve_erased_canary: "P2",
    accept_erased_record: "P2",
    repeat_old_version: "P3",
    answer_below_token: "P3",
    vary_score_within_version: "P3",
    fail_sdk_prediction: "P4",
    fail_one_predictor: "P4",
    drop_below_floor: "P4",
    change_last_bit: "P5",
    change_digest: "P5",
    delay_acknowledgment: "P6",
    lose_record_from_vote: "P7",
    lose_record_from_export: "P7",
    fail_recovery: "P7",
    keep_purged_text: "P8",
    keep_purged_checkpoint: "P8",
    log_retained_text: "P8",
    serve_past_the_deadline: "P6",
    omit_time_without_a_leader: "P6",
    sign_early_clean_version: "P2",
    sign_early_acknowledgment: "P2",
    sign_early_purge: "P8",
    sign_future_purge: "API",
    refuse_receipt: "receipt",
    find_no_tokens: "control",
    omit_final_state: "control",
}


@pytest.mark.parametrize("modify_history", EXPECTED_PROMISES)
def test_checker_rejects_modified_history(run: Run, modify_history: Callable[[History, Facts], None]) -> None:
    history = read_history(run.history_path)
    modify_history(history, Facts(history))
    assert EXPECTED_PROMISES[modify_history] in check_history(history).list_broken_promises()


def test_checker_finds_each_false_statement_of_a_receipt(run: Run) -> None:
    facts = Facts(read_history(run.history_path))
    assert not list(check_versions(facts))
    call, receipt = next(
        (call, receipt)
        for call, receipt in facts.receipts
        if receipt.version_check
        and [(part.scope, bool(part.matched_records)) for part in receipt.erasures] == [("user", True)]
    )
    (part,), user_indexes = receipt.erasures, facts.user_record_indexes[receipt.user_id]
    (shard,), true_check = part.shards, receipt.version_check
    facts.model_record_indexes["stale"] = np.array(user_indexes)
    false_parts = {
        "id": replace(part, id="unknown"),
        "scope, id_count or shards": replace(part, scope="records"),
        "unmatched_count": replace(part, unmatched_count=2),
        "matched_records": replace(part, matched_records=99),
        f"matched_records of shard {shard.index}": replace(part, shards=[replace(shard, matched_records=99)]),
        f"model_digest of shard {shard.index}": replace(part, shards=[replace(shard, model_digest="stale")]),
    }
    false_receipts = {name: replace(receipt, erasures=[false_part]) for name, false_part in false_parts.items()} | {
        "issued_at": replace(receipt, issued_at=receipt.issued_at - timedelta(minutes=1)),
        "format_version": replace(receipt, format_version=1, erasures=[replace(part, matched_records=0)]),
        "user_id": replace(receipt, user_id="another"),
        "list of erasures": replace(receipt, erasures=[]),
        "purge_meaning": replace(receipt, purge_meaning="The S3 service confirmed a DELETE."),
        "version_check": replace(receipt, version_check=replace(true_check, reason="not_erased")),
    }
    checker = ReceiptChecker(facts)
    assert not list(checker.find_false_statements(call, receipt))
    for name, false_receipt in false_receipts.items():
        sent_at = np.inf if name == "list of erasures" else call.sent_at
        assert name in checker.find_false_statements(replace(call, sent_at=sent_at), false_receipt)
    changed_call = replace(call, document=call.document.replace(b'"scope":"user"', b'"scope":"records"'))
    assert list(checker.find_false_statements(changed_call, receipt)) == ["signature"]

    # Version 0 is served with a weight for the user, and the receipt excludes the user from it.
    indexes, scores = np.array([0, user_indexes[0]], np.uint32), np.array([0.5, 0.6])
    call.request = replace(call.request, check_version=0)
    check = replace(true_check, version=0, could_include_user=False, reason="shard_retrained")
    assert not list(ReceiptChecker(facts).find_false_statements(call, replace(receipt, version_check=check)))
    facts.predictions.append(
        replace(facts.predictions[0], version=0, record_indexes=indexes.tobytes(), scores=scores.tobytes())
    )
    assert list(ReceiptChecker(facts).find_false_statements(call, replace(receipt, version_check=check))) == [
        "version_check"
    ]


@pytest.mark.parametrize(
    ("has_shipped_defaults", "kind", "delay_seconds", "voter_counts", "expected_count"),
    [
        (True, "kill_cluster", 11, [1, 2, 8, 1], 1),
        (True, "kill_cluster", 11, [2, 2, 3, 1, 8], 1),
        (True, "kill_cluster", 11, [1, 0, 8], 1),
        (True, "kill_cluster", 9, [1, 2, 8, 1], 3),
        (False, "kill_cluster", 11, [1, 2, 8, 1], 3),
        (True, "kill_node", 11, [1, 2, 8, 1], 3),
    ],
)
def test_floor_is_excused_only_after_lost_models_have_stopped_every_node(
    run: Run, has_shipped_defaults: bool, kind: str, delay_seconds: float, voter_counts: list[int], expected_count: int
) -> None:
    """`voter_counts` are those of consecutive versions. Below the floor, no erasure may drop a further shard."""
    facts = Facts(read_history(run.history_path))
    call = next(item for item in facts.predictions if item.url)
    call = replace(call, sent_at=1 + delay_seconds, replied_at=1 + delay_seconds)
    facts.predictions = [
        replace(call, version=version, voting_shards=count) for version, count in enumerate(voter_counts, 1)
    ]
    for item in facts.predictions:
        if not item.voting_shards:
            item.status, item.error = 503, f"no_clean_model: no shard votes in version {item.version}"
    fault = Fault(kind=kind, detail="", round_index=0, started_at=0, ended_at=1, unix_time=0)
    facts.history, facts.erasure_reports = History([fault, *facts.predictions]), {}
    facts.predictions = [item for item in facts.predictions if item.status == 200]
    facts.erasure_received_at.fill(np.inf)
    facts.has_shipped_defaults = has_shipped_defaults
    assert len(list(check_availability(facts))) == expected_count
