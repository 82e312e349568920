"""Every promise holds when stores crash, or all nodes lose their power, between the steps of a purge in place."""

from faults.checks import check_history
from faults.history import Fault, read_history
from faults.namespaces import can_create_namespaces
from faults.purge_faults import PURGE_KINDS
from tests.support.fault_runs import run_harness


def test_crashes_within_purges_lose_no_record_and_leave_no_erased_one(tmp_path):
    kinds = {name for name, kind in PURGE_KINDS.items() if can_create_namespaces() or not kind.needs_namespaces}
    arguments = ["--seed", 1, "--fault-count", 0, "--operator-fault-count", len(kinds), "--kinds", "purge"]
    result = run_harness(*arguments, "--padding-bytes", 10_000, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stdout
    history = read_history(tmp_path / "history.msgpack")
    assert {fault.kind for fault in history.select_events(Fault)} == kinds
    assert check_history(history).counts["purged records"] > 0
