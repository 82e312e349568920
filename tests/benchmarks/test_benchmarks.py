"""Each benchmark of the project's own code runs at a tiny size."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from benchmarks.harness.clusters import check_cluster_is_empty
from benchmarks.harness.profiles import PROFILES
from expunge.cluster.temporary import TemporaryCluster
from tests.support.machines import MachineCluster
from tests.support.waiting import WAIT_SECONDS

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the benchmarks use epoll and CPU affinity")
BENCHMARK_DIRECTORY = Path(__file__).parents[2] / "benchmarks"


def run_script(
    script: str, *arguments: str, variables: dict[str, str] | None = None
) -> subprocess.CompletedProcess[str]:
    environment = {name: value for name, value in os.environ.items() if not name.startswith("EXPUNGE_")}
    command = [sys.executable, BENCHMARK_DIRECTORY / script, "--profile", "tiny", "--json", *arguments]
    return subprocess.run(command, capture_output=True, text=True, env=environment | (variables or {}))


def run_benchmark(script: str, *arguments: str, variables: dict[str, str] | None = None) -> tuple[int, dict[str, Any]]:
    process = run_script(script, *arguments, variables=variables)
    assert process.stdout, process.stderr
    return process.returncode, json.loads(process.stdout)


def get_cluster_variables(cluster: TemporaryCluster) -> dict[str, str]:
    description = cluster.read_description()
    return {"EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls), "EXPUNGE_TOKEN": description.token}


def test_every_wave_shape_recovers_without_a_violation(tmp_path: Path) -> None:
    exit_status, result = run_benchmark("wave_recovery.py", "--timeline", str(tmp_path / "timeline.json"))
    assert (exit_status, result["violations"]) == (0, [])
    assert result["import"]["record_count"] == 30_000
    assert result["import"]["object_bytes"] > 0
    timelines = json.loads((tmp_path / "timeline.json").read_text())
    assert list(result["waves"]) == list(timelines) == ["new", "adjacent", "uniform"]
    for shape, wave in result["waves"].items():
        assert 0 < wave["last_acknowledgment_seconds"] <= wave["recovery_seconds"] <= result["wave_recovery_seconds"]
        assert wave["matched_records"] > 0
        assert result["main_figures"][shape]["quiet_acknowledged_ms"] > 0
        assert "predictor" in wave["cores"]["quiet"]
        assert wave["predictions"]["quiet"]["count"] > 0
        assert timelines[shape]["retrained_requests"][-1] == PROFILES["tiny"].bulk_requests


def test_attached_cluster_with_tls_reports_the_usage_of_each_machine(tmp_path: Path) -> None:
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        variables = {
            "EXPUNGE_GATEWAY_URLS": ",".join(map(cluster.get_url, cluster.nodes)),
            "EXPUNGE_TOKEN": cluster.secrets.token,
            "EXPUNGE_CA_FILE": str(cluster.ca_file),
        }
        # 200 messages fill more than one TLS record.
        arguments = ["--shapes", "uniform", "--day-seconds", "2", "--messages-per-request", "200", "--rate", "40"]
        arguments += ["--min-recall-ratio", "0", "--quiet-seconds", "2"]
        (tmp_path / "exchange").mkdir()
        # Two chunks, one for each driver.
        arguments += ["--driver-count", "2", "--exchange", str(tmp_path / "exchange"), "--scale", "0.00034"]
        arguments += ["--import-round-tables", "1"]
        with ThreadPoolExecutor() as executor:
            driver = executor.submit(run_script, "wave_driver.py", *arguments, "--driver-index=1", variables=variables)
            _, result = run_benchmark("wave_recovery.py", *arguments, variables=variables)
    assert driver.result().returncode == 0, driver.result().stderr
    assert result["violations"] == []
    assert result["import"]["record_count"] == 102_000
    (other_predictions,) = result["waves"]["uniform"]["predictions"]["other_drivers"]
    assert other_predictions["count"] > 0
    for period in ("ordinary_day", "wave_until_purged"):
        for name in ("sent_mb_per_second", "cores"):
            values = result["waves"]["uniform"]["machines"][period][name]["nodes"].values()
            assert len(values) == 3 and min(values) > 0


def test_attached_cluster_with_records_is_left_unchanged(tmp_path: Path) -> None:
    with TemporaryCluster(tmp_path, PROFILES["tiny"].format_config()) as cluster, cluster.create_client() as client:
        check_cluster_is_empty(client)
        client.ingest([{"user_id": user_id, "text": "a real message", "label": 1} for user_id in range(1, 1001)])
        process = run_script("wave_recovery.py", "--shapes", "uniform", variables=get_cluster_variables(cluster))
        status = client.wait_until_settled(WAIT_SECONDS)
    assert (status.record_count, status.erasure_sequence) == (1000, 0)
    assert process.returncode == 1 and "is not empty" in process.stderr, process.stderr


def test_attached_cluster_with_a_foreign_record_fails_the_checks(tmp_path: Path) -> None:
    with TemporaryCluster(tmp_path, PROFILES["tiny"].format_config()) as cluster, cluster.create_client() as client:
        client.ingest([{"user_id": "foreign", "text": "not part of the benchmark", "label": 1}])
        variables = get_cluster_variables(cluster)
        arguments = ["--allow-existing-records", "--shapes", "uniform", "--single-rate", "400"]
        exit_status, result = run_benchmark("wave_recovery.py", *arguments, variables=variables)
        assert exit_status == 1
        assert sorted(violation[:11] for violation in result["violations"]) == ["uniform: P5", "uniform: P7"]
        assert result["waves"]["uniform"]["single_requests"]["count"] == PROFILES["tiny"].wave_size

        exit_status, result = run_benchmark(
            "prediction_load.py", "--seconds", "1", "--no-version-token", variables=variables
        )
        assert (exit_status, result["violations"]) == (0, [])


def test_kernels_retrain_offline() -> None:
    exit_status, result = run_benchmark("peers/retraining.py", "--learners", "kernels", "--repeats", "1")
    assert exit_status == 0
    assert result["learners"]["kernels"]["auc"] > 0.6


def test_steady_erasures_are_purged_without_a_violation() -> None:
    exit_status, result = run_benchmark("steady_erasures.py", "--seconds=3", "--erasure-rate=30", "--shard-skew=1")
    assert (exit_status, result["violations"]) == (0, [])
    assert result["erasures"]["purged"]["count"] == 90
    assert 0.75 <= result["lowest_share_voting"] <= result["mean_share_voting"] <= 1
