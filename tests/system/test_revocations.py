"""A revocation that has exited 0 holds everywhere, or `wait-secrets` names the node on which it does not."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from expunge.cli.commands.token import create_token, revoke_token
from expunge.cluster.credentials import generate_secrets, read_secrets, write_secrets
from expunge.control.versions.predictors import PREDICTOR_TIMEOUT_SECONDS
from tests.support.commands import run_expunge
from tests.support.system import create_config
from tests.support.waiting import wait_until

NAMES = [f"caller-{index}" for index in range(16)]


def test_concurrent_revocations_are_all_kept(tmp_path):
    write_secrets(path := tmp_path / "secrets.json", generate_secrets())
    for name in NAMES:
        create_token(name, scope=("export",), file=path)
    barrier = threading.Barrier(len(NAMES))

    def revoke_with_others(name):
        barrier.wait()
        revoke_token(name, file=path)

    with ThreadPoolExecutor(len(NAMES)) as executor:
        list(executor.map(revoke_with_others, NAMES))
    assert read_secrets(path).named_tokens == {}


def test_wait_secrets_names_a_removed_node_that_still_serves(start_cluster):
    cluster = start_cluster(create_config(), node_count=4)
    directory = cluster.data_directory
    arguments = ["--file", directory / "secrets.json", "--wait-seconds", 0, "--data-directory", directory]
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().health == "healthy")
        assert run_expunge("wait-secrets", *arguments).returncode == 0
        client.remove_node("node-3")
    result = wait_until(lambda: (result := run_expunge("wait-secrets", *arguments)).returncode and result)
    assert "node-3: it was removed from the cluster, and has served" in result.stderr
    cluster.signal_processes(signal.SIGSTOP, node="node-3")
    time.sleep(2 * PREDICTOR_TIMEOUT_SECONDS)
    assert "node-3: it was removed" in run_expunge("wait-secrets", *arguments).stderr
    for role in ("controller", "gateway"):
        assert cluster.signal_processes(signal.SIGKILL, role=role)
    with cluster.create_client() as client:
        client.erase(["u0"])
    result = run_expunge("wait-secrets", *arguments)
    assert result.returncode and "node-3: it was removed" in result.stderr
    cluster.signal_processes(signal.SIGCONT, node="node-3")
