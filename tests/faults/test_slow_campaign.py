"""Every predictor answers while etcd is frozen, a peer only fails, or a running node's objects are damaged."""

from faults.checks.availability import check_each_predictor
from faults.checks.facts import Facts
from faults.history import Round, read_history
from tests.support.fault_runs import run_harness

# The test's seed draws each once.
KINDS = ("freeze_etcd", "answer_with_errors", "damage_new_objects")


def test_predictors_answer_and_only_a_lost_majority_of_grantors_excuses_one(tmp_path):
    arguments = ["--seed", 15, "--fault-count", 3, "--max-overlap", 1, "--kinds", *KINDS]
    result = run_harness(*arguments, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    rounds = {item.kinds[0]: item for item in history.select_events(Round)}
    assert rounds.keys() == {"start", *KINDS}
    etcd_round, facts = rounds["freeze_etcd"], Facts(history)
    calls = (call for call in facts.predictions if call.url and call.sent_at > etcd_round.started_at)
    next(calls).status = 503
    for node_name, violation_count in (("node-0", 1), ("node-1", 0)):
        etcd_round.impaired_services.add(f"{node_name}/grantor")
        assert len(list(check_each_predictor(facts))) == violation_count
    etcd_round.kinds = ["change_quorum"]
    for node_names, violation_count in ((["node-0"], 1), (["node-0", "node-1"], 0)):
        etcd_round.impaired_services = {f"{name}/grantor" for name in node_names}
        assert len(list(check_each_predictor(facts))) == violation_count
