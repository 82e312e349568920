"""`expunge up` and `expunge node`, with real processes."""

import itertools
import json
import os
import shutil
import signal
import stat
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import pytest

from expunge import Client
from expunge.client.description import read_description
from expunge.cluster.ports import reserve_ports
from expunge.cluster.processes import MAX_LOG_BYTES
from expunge.cluster.sqlite_lock import read_lock_state
from expunge.cluster.temporary import EXPUNGE_COMMAND
from expunge.errors import ExpungeError
from tests.support.disks import is_running
from tests.support.waiting import wait_until

SMALL_CONFIG = "[ensemble]\nshard_count = 2\n[training]\nslots_per_node = 1\n"


def list_pids(cluster, node=None):
    description = cluster.read_description()
    processes = (*description.processes, *description.grantors, *description.agents)
    return {process.pid for process in processes if node in (None, process.node)}


@pytest.mark.skipif(sys.platform != "linux", reason="SCHED_IDLE exists only on Linux")
def test_idle_priority_applies_only_to_trainers(start_cluster):
    processes = start_cluster(SMALL_CONFIG + "idle_priority = true\n").read_description().processes
    assert {process.role for process in processes if os.sched_getscheduler(process.pid) == os.SCHED_IDLE} == {"trainer"}


def test_cluster_is_described_private_and_resumable(start_cluster, metadata):
    cluster = start_cluster(SMALL_CONFIG, metadata=metadata)
    description = cluster.read_description()
    roles = ["gateway", "controller", "trainer", "predictor", "store"] + ["etcd"] * (metadata == "etcd")
    assert Counter(process.role for process in description.processes) == dict.fromkeys(roles, 3) | {"store": 9}
    assert description.predictor_urls == [f"http://127.0.0.1:{cluster.base_port + port}" for port in (1, 51, 101)]
    assert {psutil.Process(process.pid).nice() for process in description.processes if process.role == "trainer"} == {
        19
    }
    second_run = subprocess.run(
        [*EXPUNGE_COMMAND, "up", "--data-directory", cluster.data_directory], capture_output=True
    )
    assert second_run.returncode == 1 and b"already running" in second_run.stderr
    assert stat.S_IMODE((cluster.data_directory / "cluster.json").stat().st_mode) == 0o600

    cluster.stop()
    assert cluster.supervisor.returncode == 0
    assert not (cluster.data_directory / "cluster.json").exists()
    assert not any(is_running(process.pid) for process in description.processes)
    assert [path for path in cluster.data_directory.rglob("*") if path.stat().st_mode & 0o077] == []
    assert description.token not in cluster.log_path.read_text()

    cluster.node_count = 4
    cluster.start()
    resumed = cluster.read_description()
    assert (resumed.token, resumed.gateway_urls[:3]) == (description.token, description.gateway_urls)
    assert len(resumed.gateway_urls) == 4


def test_killed_node_restarts_in_a_deleted_directory(start_cluster, metadata):
    cluster = start_cluster(SMALL_CONFIG, metadata=metadata)
    other_pids = list_pids(cluster, "node-0")
    # The supervisor is paused, so that it restarts nothing before the directory is gone.
    cluster.supervisor.send_signal(signal.SIGSTOP)
    wait_until(lambda: psutil.Process(cluster.supervisor.pid).status() == psutil.STATUS_STOPPED)
    old_pids = cluster.signal_processes(signal.SIGKILL, node="node-1")
    wait_until(lambda: not any(map(is_running, old_pids)))
    shutil.rmtree(cluster.data_directory / "node-1")
    cluster.supervisor.send_signal(signal.SIGCONT)
    wait_until(lambda: len(list_pids(cluster, "node-1").difference(old_pids)) == len(old_pids))
    log_path = cluster.data_directory / "node-1" / "logs" / "store.log"
    wait_until(lambda: "\n" in log_path.read_text())
    assert json.loads(log_path.read_text().splitlines()[0])["node"] == "node-1"
    assert list_pids(cluster, "node-0") == other_pids

    with log_path.open("ab") as log_file:
        log_file.write(b"\n" * MAX_LOG_BYTES)
    wait_until(lambda: log_path.stat().st_size < MAX_LOG_BYTES)
    assert log_path.with_suffix(".log.1").stat().st_size > MAX_LOG_BYTES


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_supervisor(start_cluster, signal_number):
    cluster = start_cluster(SMALL_CONFIG, metadata="etcd")
    pids = [process.pid for process in psutil.Process(cluster.supervisor.pid).children(recursive=True)]
    assert list_pids(cluster) <= set(pids)
    cluster.signal_processes(signal.SIGSTOP, node="node-2")
    os.kill(cluster.supervisor.pid, signal_number)
    assert cluster.supervisor.wait(90) == (0 if signal_number == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))
    cluster.start()
    assert all(map(is_running, list_pids(cluster)))


def test_controller_that_is_frozen_with_the_sqlite_write_lock_is_replaced(start_cluster):
    cluster = start_cluster(SMALL_CONFIG + "[serving]\nlease_seconds = 2")
    sqlite_path = cluster.data_directory / "metadata" / "metadata.sqlite3"
    is_frozen = threading.Event()

    def erase_users(client):
        for index in itertools.count():
            client.erase(user_ids=[index])
            if is_frozen.is_set():
                return

    def freeze_lock_holder():
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            if state := read_lock_state(sqlite_path):
                os.kill(state[0], signal.SIGSTOP)
                time.sleep(0.2)
                if (read_lock_state(sqlite_path) or [None])[0] == state[0]:
                    return state[0]
                os.kill(state[0], signal.SIGCONT)
        pytest.fail("no process was frozen with the write lock")

    description = cluster.read_description()
    with (
        Client(description.gateway_urls, description.token, timeout_seconds=90) as client,
        ThreadPoolExecutor() as pool,
    ):
        erasures = pool.submit(erase_users, client)
        try:
            pid = freeze_lock_holder()
        finally:
            is_frozen.set()
        wait_until(lambda: not is_running(pid))
        erasures.result()
        assert client.erase(user_ids=["last"]).acknowledged_at is not None


def test_unknown_model_is_refused_before_anything_is_stored(start_cluster, tmp_path):
    with pytest.raises(ExpungeError, match="cannot load the model"):
        start_cluster('[model]\nname = "unknown"')
    assert list(tmp_path.rglob("specification.json")) == []


def test_nodes_form_a_cluster_over_tls(tmp_path):
    with ExitStack() as resources:
        base_port = reserve_ports(3, resources)
        names = ["a", "b", "c"]
        nodes = ", ".join(f'{{name = "{name}", base_port = {base_port + 50 * i}}}' for i, name in enumerate(names))
        for name in names:
            (tmp_path / f"{name}.toml").write_text(
                f'{SMALL_CONFIG}[cluster]\nnodes = [{nodes}]\nsecrets_file = "secrets.json"\n'
                'ledger_archive = "archive"\n[cluster.tls]\n'
                f'certificate_file = "tls/{name}/certificate.pem"\nkey_file = "tls/{name}/key.pem"\n'
                f'ca_file = "tls/{name}/ca.pem"'
            )
        subprocess.run([*EXPUNGE_COMMAND, "init-secrets", "--output", "secrets.json"], cwd=tmp_path, check=True)
        arguments = ["init-certificates", "--config", "a.toml", "--output", "tls"]
        subprocess.run([*EXPUNGE_COMMAND, *arguments], cwd=tmp_path, check=True)
        supervisors = []
        for name in names:
            arguments = ["--config", tmp_path / f"{name}.toml", "--name", name, "--data-directory", tmp_path / name]
            supervisors.append(resources.enter_context(subprocess.Popen([*EXPUNGE_COMMAND, "node", *arguments])))
            resources.callback(supervisors[-1].kill)

        def is_ready():
            assert [supervisor.poll() for supervisor in supervisors] == [None] * 3
            return all((tmp_path / name / "cluster.json").exists() for name in names)

        wait_until(is_ready, 400)
        description = read_description(tmp_path / "b")
        assert {process.node for process in description.processes} == {"b"}
        assert all(url.startswith("https://") for url in description.gateway_urls)
        with Client(
            description.gateway_urls, description.token, ca_file=description.ca_file, timeout_seconds=90
        ) as client:
            records = [{"user_id": index, "text": f"text {index}", "label": index % 2} for index in range(20)]
            client.wait_until_trained(client.ingest(records).batch_number)
            assert client.predict(["text 1"]).voting_shards == 2
