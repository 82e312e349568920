"""Every predictor answers, at the default lease, while the grantors or the controllers stall again and again."""

from faults.checks import check_history
from faults.history import Fault, Round, read_history
from faults.slow_faults import STALL_KINDS
from tests.support.fault_runs import run_harness


def test_repeated_stalls_fail_no_prediction(tmp_path):
    arguments = ["--seed", 1, "--fault-count", 3, "--shipped-defaults", "--kinds", "stall"]
    result = run_harness(*arguments, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    assert {fault.kind for fault in history.select_events(Fault)} == STALL_KINDS.keys()
    assert not any(item.impaired_services for item in history.select_events(Round) if item.kinds != ["start"])
    assert check_history(history).counts["predictions that had to be answered"] > 1000
