"""The benchmarks of a full admission queue and of an old cluster run at a tiny size."""

import json
import subprocess
import sys
from pathlib import Path

import pytest


def run_benchmark(name: str, options: str) -> dict:
    command = [sys.executable, Path(__file__).parents[2] / "benchmarks" / name, *options.split(), "--json"]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def test_new_leader_keeps_and_drains_a_backlog_of_several_iterations() -> None:
    result = run_benchmark("failover.py", "--erasures 25000 --failovers 1 --pause-seconds 1")
    assert len(result["failover_seconds"]) == 1


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark reads Linux's count of shared pages")
def test_cluster_with_tombstone_files_restarts_erases_and_rebuilds_a_ledger() -> None:
    result = run_benchmark("old_cluster.py", "--days 7 --erasures-per-day 2500 --restarts 1")
    assert (result["entries"], len(result["first_retrain_seconds"])) == (17_500, 1)
