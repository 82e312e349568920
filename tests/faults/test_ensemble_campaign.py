"""Every promise holds while ensembles are created, promoted and deleted, with a crash in each step."""

from faults.history import PredictCall, read_history
from tests.support.fault_runs import run_harness


def test_replacing_ensembles_breaks_no_promise(tmp_path):
    options = ["--ensembles", "--node-count", 1, "--fault-count", 2, "--min-slice-seconds", 0]
    result = run_harness(*options, "--output-directory", tmp_path, "--kinds", "replace_ensemble")
    assert result.returncode == 0, result.stdout
    calls = [
        call for call in read_history(tmp_path / "history.msgpack").select_events(PredictCall) if call.status == 200
    ]
    assert len({call.ensemble for call in calls if not call.is_shadow}) == 3
    assert any(call.is_shadow for call in calls)
