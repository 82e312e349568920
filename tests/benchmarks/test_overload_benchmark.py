import sys

import pytest

from tests.benchmarks.test_benchmarks import run_benchmark


@pytest.mark.skipif(sys.platform != "linux", reason="the load generator uses epoll")
def test_every_overload_scenario_runs_with_consistent_scores() -> None:
    options = ["--seconds", "1", "--nodes", "1", "--metadata", "sqlite"]
    exit_status, result = run_benchmark("overload.py", *options, "--scenarios", "abusive", "plug-in")
    assert (exit_status, result["conflicting_score_count"]) == (0, 0)
    assert result["abusive"]["largest_request"]["beside"]["answered_per_second"] > 0
    assert result["abusive"]["pipelining"]["beside"]["answered_per_second"] > 0
    assert result["plug-in"]["half_capacity_with_evaluate"]["beside"]["records_per_second"] > 0
