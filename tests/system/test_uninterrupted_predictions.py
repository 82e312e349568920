"""Predictions continue under the faults that put none of P2, P3 and P6 at risk. A refusal states its reason."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from expunge.formats import is_model_key
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

LEASE_SECONDS = 2
CONFIG = create_config(extra=f"[serving]\nlease_seconds = {LEASE_SECONDS}\n")
# Longer than a leader waits for a commit, so the cluster ends up without a leader too.
ETCD_STALL_SECONDS = 12


def predict_everywhere(urls, token):
    """Return the status and the version of one request with a version token and one without, for each of `urls`."""
    replies = [
        send_request(url, "POST", "/v1/predict", token, {"texts": ["word1"]}, headers)
        for url in urls
        for headers in ({"Expunge-Min-Version": "0"}, {})
    ]
    return {(reply.status, reply.body.get("version")) for reply in replies}


def is_serving(description, version):
    with contextlib.suppress(OSError):
        return predict_everywhere(description.predictor_urls, description.token) == {(200, version)}
    return False


def collect_replies(urls, token, seconds):
    replies, end_time = set(), time.monotonic() + seconds
    while time.monotonic() < end_time:
        replies |= predict_everywhere(urls, token)
        time.sleep(0.1)
    return replies


def load_records(client, urls, token):
    client.ingest(create_records(48))
    version = client.wait_until_settled(WAIT_SECONDS).version
    wait_until(lambda: predict_everywhere(urls, token) == {(200, version)})
    return version


def test_predictions_continue_while_every_etcd_member_is_frozen(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG, metadata="etcd")
    description = cluster.read_description()
    variables = {"EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls), "EXPUNGE_TOKEN": description.worker_token}
    with (
        cluster.create_client() as client,
        run_worker(tmp_path / "worker", variables, "--slots", "0", "--predictors", "1") as worker,
        ThreadPoolExecutor() as executor,
    ):
        urls = [*description.predictor_urls, worker.read_announcement()["predictor_url"]]
        version = load_records(client, urls, description.token)
        cluster.signal_processes(signal.SIGSTOP, role="etcd")
        try:
            erasure = executor.submit(client.erase, ["u1"])
            assert collect_replies(urls, description.token, ETCD_STALL_SECONDS) == {(200, version)}
            assert not erasure.done()
        finally:
            cluster.signal_processes(signal.SIGCONT, role="etcd")
        first_clean_version = erasure.result().first_clean_version
        replies = predict_everywhere(urls, description.token)
        assert all(status == 503 or version >= first_clean_version for status, version in replies)
        erasure.result().wait_until("purged", WAIT_SECONDS)


def test_predictions_return_after_every_grantor_was_killed_without_a_leader(start_cluster):
    cluster = start_cluster(CONFIG)
    description = cluster.read_description()
    urls = description.predictor_urls
    with cluster.create_client() as client:
        load_records(client, urls, description.token)
        first_clean_version = client.erase(["u1"]).wait_until("retrained", WAIT_SECONDS).first_clean_version
    cluster.signal_processes(signal.SIGSTOP, role="controller")
    try:
        old_pids = {item.pid for item in cluster.read_description().grantors}
        assert len(old_pids) == 3
        for pid in old_pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: len({item.pid for item in cluster.read_description().grantors} - old_pids) == 3)
        # A request without a token needs a round, so no lease from before the kill can answer it.
        wait_until(lambda: all(status == 200 for status, _ in predict_everywhere(urls, description.token)))
        versions = {version for status, version in predict_everywhere(urls, description.token) if status == 200}
        assert all(version >= first_clean_version for version in versions)
    finally:
        cluster.signal_processes(signal.SIGCONT, role="controller")


def test_active_version_is_served_while_nobody_can_load_the_committed_one(start_cluster):
    cluster = start_cluster(CONFIG)
    description = cluster.read_description()
    with cluster.create_client() as client:
        version = load_records(client, description.predictor_urls, description.token)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            # The restarts empty the caches, so no process has any model, or the sum of another version.
            cluster.signal_processes(signal.SIGKILL, role="predictor")
            wait_until(lambda: is_serving(description, version))
            cluster.signal_processes(signal.SIGSTOP, role="store")
            for path in cluster.data_directory.glob("node-*/objects/*/*"):
                if is_model_key(f"{path.parent.name}/{path.name}"):
                    path.unlink()
            old_pids = cluster.signal_processes(signal.SIGKILL, role="store")
            wait_until(lambda: set(cluster.signal_processes(0, role="store")) - set(old_pids))
            erasure = client.erase(["u1"], wait="queued")
            replies = collect_replies(description.predictor_urls, description.token, 3 * LEASE_SECONDS)
            assert replies == {(200, version)}
            assert client.get_erasure(erasure.id).state == "queued"
            assert client.predict(["word1"]).version == version
            status = client.get_status()
            assert (status.version > version, status.is_version_served) == (True, False)
            assert client.predict(["word1"]).version == version
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
        erasure.wait_until("acknowledged", WAIT_SECONDS)
        assert client.predict(["word1"]).version > version


def test_predictors_that_reach_no_majority_of_the_grantors_stop_and_say_why(start_cluster):
    cluster = start_cluster(CONFIG)
    description = cluster.read_description()
    urls, (first, second, _) = description.predictor_urls, description.grantors
    with cluster.create_client() as client:
        load_records(client, urls, description.token)
        os.kill(first.pid, signal.SIGSTOP)
        try:
            version = client.erase(["u1"]).wait_until("retrained", WAIT_SECONDS).first_clean_version
            assert all(
                reply >= (200, version) and reply[0] == 200 for reply in predict_everywhere(urls, description.token)
            )
            os.kill(second.pid, signal.SIGKILL)
            wait_until(lambda: second.pid not in [item.pid for item in cluster.read_description().grantors])
            second = wait_until(
                lambda: [item for item in cluster.read_description().grantors if item.node == second.node]
            )[0]
            client.erase(["u2"])
            os.kill(second.pid, signal.SIGSTOP)
            wait_until(lambda: predict_everywhere(urls, description.token) == {(503, None)})
            wait_until(lambda: "predictions_stopped" in [problem.code for problem in client.get_status().problems])
            assert client.get_status().health == "down"
            log_path = cluster.data_directory / "node-0" / "logs" / "predictor-0.log"
            wait_until(
                lambda: "refusing predictions, because no majority of the grantors answers" in log_path.read_text()
            )
        finally:
            cluster.signal_processes(signal.SIGCONT)
        wait_until(lambda: client.get_status().health == "healthy")
        assert {status for status, _ in predict_everywhere(urls, description.token)} == {200}
