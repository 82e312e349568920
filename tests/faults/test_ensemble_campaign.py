"""Every promise holds while ensembles are created, promoted and deleted, with a crash in each step."""

from msgspec.structs import replace

from faults.checks.availability import check_shadow_voters
from faults.checks.facts import Facts
from faults.history import RECOVERY_TIMEOUT_SECONDS, PredictCall, read_history
from tests.support.fault_runs import run_harness


def test_replacing_ensembles_breaks_no_promise(tmp_path):
    options = ["--ensembles", "--node-count", 1, "--fault-count", 2, "--min-slice-seconds", 0]
    result = run_harness(*options, "--output-directory", tmp_path, "--kinds", "replace_ensemble")
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    calls = [call for call in history.select_events(PredictCall) if call.status == 200]
    assert len({call.ensemble for call in calls if not call.is_shadow}) == 3
    shadow_call = next(call for call in reversed(calls) if call.is_shadow)
    for delay_seconds, violation_count in ((0, 0), (RECOVERY_TIMEOUT_SECONDS + 1, 1)):
        history.add_event(replace(shadow_call, status=409, sent_at=shadow_call.sent_at + delay_seconds))
        assert len(list(check_shadow_voters(Facts(history)))) == violation_count
