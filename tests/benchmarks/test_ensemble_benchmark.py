import sys

import pytest

from tests.benchmarks.test_benchmarks import run_benchmark


@pytest.mark.skipif(sys.platform != "linux", reason="the load generator uses epoll")
def test_ensemble_is_built_and_promoted_under_load() -> None:
    options = ["--nodes", "1", "--metadata", "sqlite", "--rate", "100", "--quiet-seconds", "0"]
    exit_status, result = run_benchmark("ensemble_build.py", *options)
    assert (exit_status, result["violations"]) == (0, [])
    assert result["predictions"]["failed_count"] == 0 and len(result["wave_seconds_during_build"]) == 2
