"""A cluster with the shipped write delay, lease and model keeps every promise under faults and corrections."""

from pathlib import Path

from faults.checks import check_history
from faults.checks.facts import Facts
from faults.checks.versions import check_versions
from faults.history import read_history
from tests.faults.test_campaign import replace_final_scores
from tests.support.fault_runs import run_harness


def test_every_promise_holds_and_a_superseded_record_in_the_vote_is_reported(tmp_path: Path) -> None:
    arguments = ("--seed", 1, "--fault-count", 3, "--shipped-defaults", "--corrections")
    result = run_harness(*arguments, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    counts = check_history(history).counts
    for name in ("scores of erased canaries", "scores of superseded canaries", "recomputed digests", "purged records"):
        assert counts[name] > 0, counts
    for record_index in Facts(history).superseded_indexes:
        replace_final_scores(history, record_index, lambda score, baseline: baseline + 1e-9)
    assert any("a correction had superseded" in item.message for item in check_versions(Facts(history)))
