"""Workers on a real cluster."""

import asyncio
import signal
import socket
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil
import pytest
from yarl import URL

from expunge import protocol
from expunge.client.description import read_description
from expunge.cluster.credentials import read_secrets, replace_secrets
from expunge.cluster.ports import is_listening
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import NodeConfig
from expunge.errors import ForbiddenError, InvalidInputError, UnauthorizedError
from expunge.format_versions import PROTOCOL_VERSION
from expunge.formats import ObjectReference
from expunge.services.worker.protocol import ENROLLMENT_PATH, Enrollment, PutObject, ReadServingKeys, derive_relay_token
from expunge.storage.ledger.protocol import ReadItems
from expunge.transport.rpc import RpcPool
from tests.support.commands import get_json_output, run_expunge
from tests.support.machines import MachineCluster
from tests.support.system import (
    compute_expected_digests,
    compute_expected_scores,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

pytestmark = pytest.mark.xdist_group("workers")

AUTOSCALER_PATH = Path(__file__).parents[2] / "examples" / "autoscale_workers.py"
TEXTS = ["free money", "see you soon"]


@pytest.fixture(scope="module")
def records():
    """The records that remain. A test removes those that it erases."""
    return create_records()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, records):
    config = create_config(min_slice_seconds=0.5, extra="[erasure]\ndeadline_seconds = 12\n")
    with TemporaryCluster(tmp_path_factory.mktemp("cluster"), config, node_count=2) as cluster:
        with cluster.create_client() as client:
            client.ingest(records)
            client.wait_until_settled(WAIT_SECONDS)
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        wait_until(lambda: not client.get_status().workers)
        yield client


@pytest.fixture
def variables(cluster):
    description = cluster.read_description()
    return {"EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls), "EXPUNGE_TOKEN": description.worker_token}


def erase_wave(client, records, first_index):
    user_ids = [f"u{index}" for index in range(first_index, first_index + 60)]
    records[:] = remove_users(records, user_ids)
    return client.erase(user_ids, wait="queued")


def count_worker_processes(client, field_name):
    return sum(getattr(worker, field_name) for worker in client.get_status().workers)


def test_worker_alone_retrains_and_serves_exactly_and_stores_nothing(cluster, client, records, variables, tmp_path):
    description = cluster.read_description()
    with run_worker(tmp_path, variables, "--slots=4", "--predictors=1") as worker:
        announcement = worker.read_announcement()
        url = announcement["predictor_url"]
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            wait_until(lambda: any("Only workers" in problem.message for problem in client.get_status().problems))
            erasures = [
                erase_wave(client, records, 0),
                client.erase(records=[{"user_id": "u234", "record_id": "r2"}], wait="queued"),
            ]
            records[:] = [record for record in records if (record["user_id"], record["record_id"]) != ("u234", "r2")]
            for erasure in erasures:
                erasure.wait_until("purged", WAIT_SECONDS)
            assert get_settled_digests(client) == compute_expected_digests(records)
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")

        def list_predictor_urls():
            reply = send_request(description.gateway_urls[0], "GET", "/v1/predictors", description.predict_token)
            return reply.body["predictor_urls"]

        wait_until(lambda: url in list_predictor_urls())
        replies = [
            send_request(url, "POST", "/v1/predict", token, {"texts": TEXTS})
            for token in (description.predict_token, description.worker_token, "unknown", None)
        ]
        assert [reply.status for reply in replies] == [200, 403, 401, 401]
        assert replies[0].body["scores"] == compute_expected_scores(records, TEXTS)
        assert announcement["name"] in run_expunge("status", "--data-directory", cluster.data_directory).stdout
        assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == []

        worker.terminate()
        assert worker.wait(WAIT_SECONDS) == 0
        assert list(tmp_path.iterdir()) == []
        wait_until(lambda: url not in list_predictor_urls())


def test_frozen_worker_delays_no_purge_and_rejoins(client, records, variables, tmp_path):
    with run_worker(tmp_path, variables, "--slots=2") as worker:
        wait_until(lambda: count_worker_processes(client, "trainer_count") == 2)
        erasure = erase_wave(client, records, 60)
        wait_until(lambda: count_worker_processes(client, "busy_trainer_count"))
        worker.signal_group(signal.SIGSTOP)
        erasure.wait_until("purged", WAIT_SECONDS)
        assert client.get_status().workers == []
        worker.signal_group(signal.SIGCONT)
        psutil.Process(worker.pid).children()[0].kill()
        wait_until(lambda: count_worker_processes(client, "trainer_count") == 2)
        assert get_settled_digests(client) == compute_expected_digests(records)
        worker.kill()
        wait_until(lambda: not client.get_status().workers)


@pytest.mark.parametrize("predictor_count", [1, 2])
def test_worker_keeps_its_port_while_no_predictor_listens(client, variables, tmp_path, predictor_count):
    with run_worker(tmp_path, variables, f"--predictors={predictor_count}") as worker:
        url = URL(worker.read_announcement()["predictor_url"])
        supervisor = psutil.Process(worker.pid)
        supervisor.suspend()
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        predictors = supervisor.children()
        for predictor in predictors:
            predictor.kill()
        wait_until(
            lambda: all(item.status() == psutil.STATUS_ZOMBIE and item.num_threads() == 1 for item in predictors)
        )
        with pytest.raises(OSError, match="Address already in use"):
            socket.create_server((url.host, url.port)).close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((url.host, url.port))
        second_worker = run_expunge("worker", "--predictors=2", f"--port={url.port}", environment=variables)
        assert second_worker.returncode == 1 and "cannot listen" in second_worker.stderr
        supervisor.resume()
        wait_until(lambda: asyncio.run(is_listening(NodeConfig("worker", url.host, url.port - 1), "predictor")))
        assert worker.poll() is None


def test_example_starts_workers_for_a_wave_and_stops_them(cluster, client, records, variables, tmp_path):
    variables["EXPUNGE_MONITOR_TOKEN"] = cluster.read_description().monitor_token
    flags = ["--max-slots=2", "--interval-seconds=0.2", "--idle-seconds=1"]
    with run_worker(tmp_path, variables, *flags, command=(sys.executable, str(AUTOSCALER_PATH))) as autoscaler:
        # The demand then lasts until a worker has met it, however slow this machine is.
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            erase_wave(client, records, 120).wait_until("retrained", WAIT_SECONDS)
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
        wait_until(lambda: not psutil.Process(autoscaler.pid).children())
        assert autoscaler.poll() is None
    assert get_settled_digests(client) == compute_expected_digests(records)


async def test_worker_gets_no_other_secret_and_no_other_call(cluster):
    url, secrets = cluster.read_description().gateway_urls[0], read_secrets(cluster.data_directory / "secrets.json")
    assert send_request(url, "POST", ENROLLMENT_PATH, secrets.predict_token, {}).status == 403
    assert send_request(url, "GET", "/v1/shards/0/records", secrets.worker_token).status == 403
    body = send_request(url, "POST", ENROLLMENT_PATH, secrets.worker_token, {"protocol_version": PROTOCOL_VERSION}).body
    assert not [value for value in msgspec.structs.astuple(secrets) if isinstance(value, str) and value in str(body)]
    enrollment = msgspec.convert(body, Enrollment)
    assert "user id" not in enrollment.training_keys
    relay_token = derive_relay_token(secrets.worker_token, enrollment.relay_salt)
    node, pool = enrollment.config.cluster.nodes[0], RpcPool(relay_token, None)
    for service, request, error_type in [
        ("controller", protocol.GetLedgerHead(), UnauthorizedError),
        ("ledger", ReadItems([]), UnauthorizedError),
        ("store", protocol.SubmitErasures([]), InvalidInputError),
        ("store", protocol.PollJobs("trainer", node.name, []), ForbiddenError),
        ("store", ReadServingKeys(["control/identity"]), ForbiddenError),
        ("store", PutObject(ObjectReference("batches/1-batch", 0, b""), True, memoryview(b"")), ForbiddenError),
    ]:
        with pytest.raises(error_type):
            await pool.call(node.host, node.get_port(service), request, WAIT_SECONDS)
    await pool.close()


def test_token_is_added_to_a_tls_cluster_and_retiring_it_ends_the_worker(tmp_path):
    with MachineCluster(tmp_path, node_names=["a"]) as cluster:
        path, records = tmp_path / "a" / "etc" / "secrets.json", create_records()
        replace_secrets(path, msgspec.structs.replace(cluster.secrets, worker_token=None))

        def rotate_token():
            for step in ("add", "switch", "retire"):
                get_json_output("rotate-secrets", step, "worker_token", "--file", path)
            return read_secrets(path).worker_token

        variables = {"EXPUNGE_GATEWAY_URLS": cluster.get_url("a"), "EXPUNGE_CA_FILE": str(cluster.ca_file)}
        variables["EXPUNGE_TOKEN"] = rotate_token()
        cluster.start_nodes()
        with run_worker(tmp_path / "worker", variables, "--predictors=2") as worker, cluster.create_client() as client:
            client.ingest(records)
            client.wait_until_settled(WAIT_SECONDS)
            url = worker.read_announcement()["predictor_url"]
            list_url = f"{cluster.get_url('a')}/v1/predictors"
            wait_until(lambda: url in cluster.send_request(list_url, cluster.secrets.predict_token).body)
            processes = read_description(cluster.get_data_directory("a")).processes
            psutil.Process(next(process.pid for process in processes if process.role == "predictor")).suspend()
            prediction = client.predict(TEXTS, timeout_seconds=WAIT_SECONDS)
            assert prediction.scores == compute_expected_scores(records, TEXTS)

            rotate_token()
            assert worker.wait(WAIT_SECONDS) == 1


@pytest.mark.parametrize(
    ("flags", "token", "message"),
    [
        (["--slots=0"], None, "total 1 to"),
        (["--predictors=1", "--host=0.0.0.0"], None, "must name this machine"),
        (["--slots=1"], "unknown", "valid token"),
    ],
)
def test_invalid_start_is_refused(variables, flags, token, message):
    result = run_expunge("worker", *flags, environment=variables | ({"EXPUNGE_TOKEN": token} if token else {}))
    assert result.returncode == 1
    assert message in result.stderr


def test_thread_counts_can_be_set_before_numpy_is_imported():
    code = "import sys, expunge.cli.main, expunge.cli.commands.worker; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
