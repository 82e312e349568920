"""Every promise holds while workers are killed, frozen and cut off, and a weight on a worker's disk is reported."""

from faults.checks import check_history
from faults.history import DiskSearch, PredictCall, read_history
from faults.worker_faults import WORKER_KINDS
from tests.support.fault_runs import run_harness


def test_worker_faults_break_no_promise(tmp_path):
    options = ["--node-count", 1, "--worker-count", 1, "--fault-count", 3, "--max-overlap", 1, "--seed", 1]
    result = run_harness(*options, "--output-directory", tmp_path, "--kinds", *WORKER_KINDS)
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    assert len({call.url for call in history.select_events(PredictCall) if call.status == 200 and call.url}) == 2
    search = next(search for search in history.select_events(DiskSearch) if search.node == "worker-0")
    search.checkpoint_weights[1] = "checkpoint"
    assert list(check_history(history).list_broken_promises()) == ["P8"]
