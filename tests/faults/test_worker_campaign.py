"""Every promise holds while workers are killed, frozen and cut off, and a weight on a worker's disk is reported."""

from faults.checks import check_history
from faults.checks.availability import check_each_predictor
from faults.checks.facts import Facts
from faults.history import DiskSearch, PredictCall, Round, read_history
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
    facts = Facts(history)
    node_urls = facts.config.cluster.list_urls("predictor")
    next(call for call in reversed(facts.predictions) if call.url and call.url not in node_urls).status = 503
    for round_ in history.select_events(Round):
        round_.kinds, round_.impaired_services = ["freeze_etcd"], set()
    assert any(violation.message.startswith("worker-") for violation in check_each_predictor(facts))
