"""An unpromoted plug-in that crashes or hangs, beside a promoted built-in model, on real processes."""

import signal

import pytest

from tests.support.ensembles import TEXTS, build_ensemble
from tests.support.plug_in_faults import HOSTILE_MODEL_NAME, is_running, open_fault_directory
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_plug_in_pins import find_score, send_to_predictor


@pytest.fixture
def faults(tmp_path, monkeypatch):
    with open_fault_directory(tmp_path, monkeypatch) as directory:
        yield directory


def start_with_candidate(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(20))
        build_ensemble(client, "next", {"ensemble": {"shard_count": 1}, "model": {"name": HOSTILE_MODEL_NAME}})
        client.wait_until_settled(WAIT_SECONDS)
    return cluster


@pytest.mark.parametrize("action", ["crash", "hold_gil"])
def test_restarted_processes_erase_and_predict_although_a_candidate_fails_at_import(start_cluster, faults, action):
    cluster = start_with_candidate(start_cluster)
    faults.start_fault("import", action)
    import_count = len(faults.list_pids("import"))
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: len(faults.list_pids("import")) > import_count and find_score(cluster))
        pids = {process.pid for process in cluster.read_description().processes}
        version = client.predict(TEXTS).version
        erasure = client.erase(["u0"])
        wait_until(lambda: sum(shard.record_count for shard in client.get_status().shards) < len(create_records(20)))
        assert client.predict(TEXTS).version > version
        assert {process.pid for process in cluster.read_description().processes} == pids
        assert pids.isdisjoint(faults.list_pids("import"))
        faults.end_fault()
        erasure.wait_until("purged", WAIT_SECONDS)
        client.wait_until_built("next", WAIT_SECONDS)


def test_plug_in_that_holds_the_gil_ends_with_its_killed_trainer(start_cluster, faults):
    cluster = start_with_candidate(start_cluster)
    with cluster.create_client() as client:
        wait_until(lambda: not client.get_ensemble("next").has_pending_checks)
        faults.start_fault("slice", "hold_gil")
        client.erase(["u0"], wait="queued")
        pids = [wait_until(lambda: faults.list_pids("hang"))[0], faults.list_pids("slice")[-1]]
        assert all(map(is_running, pids))
        cluster.signal_processes(signal.SIGKILL, role="trainer")
        wait_until(lambda: not any(map(is_running, pids)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-candidate-crashes-predictor.md")
def test_request_that_crashes_a_candidate_leaves_the_predictor_running(start_cluster, faults):
    cluster = start_with_candidate(start_cluster)
    (pid,) = (process.pid for process in cluster.read_description().processes if process.role == "predictor")
    faults.start_fault("request", "crash")
    send_to_predictor(cluster, 0, "POST", "/v1/predict", {"texts": ["fatal"], "ensemble": "next"})
    assert pid not in faults.list_pids("request")
