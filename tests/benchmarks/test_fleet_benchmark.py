import sys

import pytest

from tests.benchmarks.test_benchmarks import run_benchmark

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the benchmark uses CPU affinity")


def test_tiny_fleet_recovers_from_a_wave_without_a_violation():
    exit_status, result = run_benchmark("fleet.py", "--waits-for-purge")
    assert (exit_status, result["violations"]) == (0, [])
    assert result["tokenless"]["mean_wait_ms"] > 0
    assert result["steady"]["leader"]["cores"] > 0
    assert result["wave_0_of_1000"]["erasure_jobs_per_shard"] >= 1
