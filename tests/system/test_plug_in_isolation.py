"""An unpromoted plug-in that crashes or hangs, beside a promoted built-in model, on real processes."""

import math
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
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


def test_request_that_crashes_or_hangs_a_candidate_leaves_the_predictor_running(start_cluster, faults):
    def send_to_candidate(text):
        return send_to_predictor(cluster, 0, "POST", "/v1/predict", {"texts": [text], "ensemble": "next"})

    cluster = start_with_candidate(start_cluster)
    pids = {process.pid for process in cluster.read_description().processes}
    score = wait_until(lambda: find_score(cluster))
    wait_until(lambda: send_to_candidate("hello").status == 200)
    faults.start_fault("request", "crash")
    assert send_to_candidate("fatal").status == 500
    assert find_score(cluster) == score
    wait_until(lambda: send_to_candidate("hello").status == 200)

    faults.start_fault("request", "hold_gil")
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(send_to_candidate, "fatal")
        wait_until(lambda: faults.list_pids("hang"))
        assert (find_score(cluster), reply.done()) == (score, False)
        faults.end_fault()
    assert {process.pid for process in cluster.read_description().processes} == pids
    assert pids.isdisjoint(faults.list_pids("import"))


@pytest.mark.skipif(sys.platform != "linux", reason="the memory files are listed in /proc")
def test_deleted_ensemble_leaves_no_weights_and_no_process_in_a_predictor(start_cluster, faults):
    cluster = start_with_candidate(start_cluster)
    (predictor,) = (
        psutil.Process(item.pid) for item in cluster.read_description().processes if item.role == "predictor"
    )

    def has_weights():
        return "expunge-weights" in Path(f"/proc/{predictor.pid}/maps").read_text()

    with cluster.create_client() as client:
        client.predict(TEXTS, ensemble="next")
        assert has_weights()
        client.delete_ensemble("next")
        wait_until(lambda: not has_weights() and not predictor.children())


CLASSIFIER_SOURCE = """
import shared_constants
from tests.support.model_plugins import ByteModel


class Classifier(ByteModel):
    is_linear = True

    def compute_logits(self, weights, inputs):
        return shared_constants.SCALE * super().compute_logits(weights, inputs)
"""


def test_ensemble_is_not_scored_with_a_module_that_an_earlier_one_imported(start_cluster, tmp_path, monkeypatch):
    (directory := tmp_path / "plug-ins").mkdir()
    (directory / "classifier.py").write_text(CLASSIFIER_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    cluster, logits = start_cluster(create_config(), node_count=1), []
    with cluster.create_client() as client:
        client.ingest(create_records(20))
        for name, scale in (("first", "1"), ("second", "-1")):
            (directory / "shared_constants.py").write_text(f"SCALE = {scale}")
            build_ensemble(client, name, {"ensemble": {"shard_count": 1}, "model": {"name": "classifier:Classifier"}})
            client.wait_until_settled(WAIT_SECONDS, ensemble=name)
            (score,) = client.predict(TEXTS[:1], ensemble=name).scores
            logits.append(math.log(score / (1 - score)))
    assert logits[0] == pytest.approx(-logits[1]) and abs(logits[0]) > 1e-3
