"""The default model of a new cluster keeps every promise under faults."""

from pathlib import Path

from faults.checks import check_history
from faults.history import read_history
from tests.support.fault_runs import run_harness


def test_every_promise_holds_with_subword(tmp_path: Path) -> None:
    arguments = ("--seed", 1, "--fault-count", 3, "--aggregation", "count_weighted", "--output-directory", tmp_path)
    result = run_harness(*arguments)
    assert result.returncode == 0, result.stdout
    counts = check_history(read_history(tmp_path / "history.msgpack")).counts
    for name in ("scores of erased canaries", "recomputed scores", "recomputed digests", "purged records"):
        assert counts[name] > 0, counts
