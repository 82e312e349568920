"""Plug-ins that are upgraded or uninstalled, on real nodes and workers."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest

from expunge.cluster.deployment import STORED_CLUSTER_FILE_NAME
from expunge.errors import ExpungeError
from tests.support import model_plugins
from tests.support.commands import get_json_output
from tests.support.ensembles import SECOND_CONFIG, TEXTS, build_ensemble, check_ensembles
from tests.support.machines import MachineCluster
from tests.support.restores import run_backup, run_nodes, run_restore, write_cluster_config
from tests.support.system import SHARD_COUNT, create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

PLUG_IN_NAME = "removable_plug_in:ByteModel"
PLUG_IN_TABLE = f'[model]\nname = "{PLUG_IN_NAME}"\n'
PLUG_IN_CONFIG = SECOND_CONFIG | {"model": {"name": PLUG_IN_NAME}}
RECORDS = create_records(40)


def install_plug_in(directory, version):
    """Replace the module of PLUG_IN_NAME in `directory`. A `version` of None uninstalls it."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    if version:
        source = Path(model_plugins.__file__).read_text().replace('version = "1"', f'version = "{version}"')
        (directory / "removable_plug_in.py").write_text(source)
    return directory


@pytest.fixture
def plug_in_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "plug-ins"), prepend=os.pathsep)
    return install_plug_in(tmp_path / "plug-ins", "1")


def start_worker(cluster, directory, plug_in_version, *flags):
    description, plug_in_directory = cluster.read_description(), install_plug_in(directory / "other", plug_in_version)
    variables = {
        "EXPUNGE_GATEWAY_URLS": description.gateway_urls[0],
        "EXPUNGE_TOKEN": description.worker_token,
        "PYTHONPATH": os.environ["PYTHONPATH"].replace(str(directory / "plug-ins"), str(plug_in_directory)),
    }
    return run_worker(directory / "worker", variables, *flags)


def get_problem_message(client, code):
    return " ".join(problem.message for problem in client.get_status().problems if problem.code == code)


def test_restarted_process_uses_no_other_version_of_the_founding_plug_in(start_cluster, plug_in_directory):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    description = cluster.read_description()

    def is_predicting():
        url = description.predictor_urls[0]
        try:
            return send_request(url, "POST", "/v1/predict", description.token, {"texts": TEXTS}).status == 200
        except ConnectionError:
            return False

    with cluster.create_client() as client:
        client.ingest(RECORDS[1:])
        client.wait_until_settled(WAIT_SECONDS)
        install_plug_in(plug_in_directory, "2")
        cluster.signal_processes(signal.SIGKILL, role="trainer")
        cluster.signal_processes(signal.SIGKILL, role="predictor")
        wait_until(lambda: "model version '1'" in get_problem_message(client, "predictions_stopped") or is_predicting())
        client.ingest(RECORDS[:1])
        wait_until(lambda: get_problem_message(client, "jobs_failing") or client.get_status().is_settled)
        assert (is_predicting(), client.get_status().record_count) == (False, len(RECORDS) - 1)
        assert any("model version '1'" in (shard.error or "") for shard in client.get_status().shards)

        install_plug_in(plug_in_directory, "1")
        cluster.start()
        assert client.wait_until_settled(WAIT_SECONDS).record_count == len(RECORDS)
        assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
        wait_until(is_predicting)


def test_worker_needs_the_plug_ins_of_the_current_ensembles(start_cluster, plug_in_directory, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        build_ensemble(client, "next", PLUG_IN_CONFIG)
    for version, expected_message in (("2", "ensemble next has model version"), (None, "cannot be imported")):
        with start_worker(cluster, tmp_path, version, "--slots=1") as worker:
            assert expected_message in str(worker.read_announcement())
            assert worker.wait(WAIT_SECONDS) == 1


def test_worker_needs_no_plug_in_of_a_deleted_ensemble(start_cluster, plug_in_directory, tmp_path):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    with cluster.create_client() as client:
        replace_default_ensemble(client)
        with start_worker(cluster, tmp_path, None, "--slots=1", "--predictors=1") as worker:
            assert "predictor_url" in worker.read_announcement()
            wait_until(lambda: any(item.trainer_count and item.predictor_count for item in client.get_status().workers))


def replace_default_ensemble(client):
    client.ingest(RECORDS)
    build_ensemble(client, "second")
    client.promote_ensemble("second")
    client.delete_ensemble("default")


def test_running_worker_exits_at_a_job_whose_plug_in_it_lacks(start_cluster, plug_in_directory, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client, start_worker(cluster, tmp_path, "2", "--slots=1") as worker:
        wait_until(lambda: client.get_status().workers)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        client.create_ensemble("next", PLUG_IN_CONFIG)
        client.ingest(RECORDS)
        assert worker.wait(WAIT_SECONDS) == 1
        cluster.signal_processes(signal.SIGCONT, role="trainer")
        assert client.wait_until_settled(WAIT_SECONDS, ensemble="next").record_count == len(RECORDS)


def test_status_names_the_running_worker_whose_predictor_lacks_a_plug_in(start_cluster, plug_in_directory, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client, start_worker(cluster, tmp_path, None, "--predictors=1") as worker:
        name = worker.read_announcement()["name"]
        client.ingest(RECORDS)
        client.create_ensemble("next", PLUG_IN_CONFIG)
        wait_until(lambda: "cannot be imported" in (client.get_ensemble("next").error or ""))
        wait_until(lambda: name in get_problem_message(client, "ensemble_failing"))
        worker.terminate()
        wait_until(lambda: client.get_ensemble("next").state == "ready")
        client.promote_ensemble("next")


def test_cluster_starts_without_the_plug_in_of_a_deleted_ensemble(start_cluster, plug_in_directory):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    with cluster.create_client() as client:
        replace_default_ensemble(client)
        install_plug_in(plug_in_directory, None)
        cluster.start()
        check_ensembles(client, RECORDS, ["second"])


def test_restore_needs_no_plug_in_of_a_deleted_ensemble(start_cluster, plug_in_directory, tmp_path):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    with cluster.create_client() as client:
        replace_default_ensemble(client)
        run_backup(cluster, tmp_path / "backup")
        cluster.stop()
        install_plug_in(plug_in_directory, None)
        run_restore(cluster, tmp_path / "backup")
        get_json_output("restore", "--from-disks", "--data-directory", cluster.data_directory)
        cluster.start()
        check_ensembles(client, RECORDS, ["second"])


@pytest.fixture
def node_config_path(plug_in_directory, tmp_path):
    """The configuration of the node `a`, whose founding model is the plug-in."""
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, ["a"], resources, PLUG_IN_TABLE)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        yield tmp_path / "cluster.toml"


def test_restore_without_a_data_directory_keeps_the_plug_in_version(node_config_path, plug_in_directory, tmp_path):
    arguments = ["restore", "--from-disks", "--config", node_config_path]
    with run_nodes(tmp_path, ["a"]) as client:
        client.ingest(RECORDS)
    install_plug_in(plug_in_directory, "2")
    with run_nodes(tmp_path, ["a"], "--restore"):
        assert "Install version '1'" in get_json_output(*arguments, expected_status=1)["error"]
        install_plug_in(plug_in_directory, "1")
        assert get_json_output(*arguments)["record_count"] == len(RECORDS)


def test_restore_without_a_data_directory_needs_no_deleted_plug_in(node_config_path, plug_in_directory, tmp_path):
    with run_nodes(tmp_path, ["a"]) as client:
        replace_default_ensemble(client)
    install_plug_in(plug_in_directory, None)
    with run_nodes(tmp_path, ["a"], "--restore"):
        get_json_output("restore", "--from-disks", "--config", node_config_path)
    with run_nodes(tmp_path, ["a"]) as client:
        check_ensembles(client, RECORDS, ["second"])


def test_start_is_refused_without_the_promoted_plug_in_in_its_version(start_cluster, plug_in_directory):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    for version, pattern in (("2", r"model\s+version\s+'1'"), (None, r"cannot\s+be\s+imported")):
        install_plug_in(plug_in_directory, version)
        with pytest.raises(ExpungeError, match=pattern):
            cluster.start()


def test_empty_node_joins_with_another_version_of_a_deleted_plug_in(plug_in_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(MachineCluster, "_get_environment", lambda cluster: {})
    with MachineCluster(tmp_path, extra_tables=PLUG_IN_TABLE) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            replace_default_ensemble(client)
            install_plug_in(plug_in_directory, "2")
            cluster.install_node("d")
            cluster.start_nodes("d")
            url, body = f"{cluster.get_url('d', 'predictor')}/v1/predict", {"texts": TEXTS}
            wait_until(lambda: cluster.send_request(url, cluster.secrets.token, body).status == 200)
            wait_until(lambda: [node.trainer_count for node in client.get_status().nodes] == [1] * 4)


def test_empty_node_without_the_promoted_plug_in_is_refused_before_it_joins(plug_in_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(MachineCluster, "_get_environment", lambda cluster: {})
    with MachineCluster(tmp_path, extra_tables=PLUG_IN_TABLE) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(RECORDS)
            client.wait_until_settled(WAIT_SECONDS)
            cluster.install_node("d")
            monkeypatch.setenv("PYTHONPATH", os.environ["PYTHONPATH"].replace(str(plug_in_directory), str(tmp_path)))
            for start_count in (1, 2):  # A service manager repeats the start.
                cluster.launch_nodes("d")
                assert cluster.supervisors["d"].wait(WAIT_SECONDS) == 1
                assert cluster.get_journal_path("d").read_text().count("imported") >= start_count
                assert not (cluster.get_data_directory("d") / STORED_CLUSTER_FILE_NAME).exists()
            assert sorted(node.name for node in client.get_status().nodes) == ["a", "b", "c"]


def test_start_is_refused_without_the_plug_in_of_the_unpromoted_founding_ensemble(start_cluster, plug_in_directory):
    cluster = start_cluster(create_config(extra=PLUG_IN_TABLE), node_count=1)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        build_ensemble(client, "second")
        client.promote_ensemble("second")
    install_plug_in(plug_in_directory, "2")
    with pytest.raises(ExpungeError, match=r"model\s+version\s+'1'"):
        cluster.start()
