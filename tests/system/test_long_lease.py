"""A worker with `--long-lease` answers while it is cut off, and acknowledgments wait for it."""

import shutil
import signal
import time

import pytest

from expunge.cluster.deployment import resolve_local_deployment
from expunge.config import Config, ServingConfig
from expunge.control.scheduler import check_leases
from expunge.errors import InvalidInputError
from tests.support.disks import replace_directory
from tests.support.system import compute_expected_scores, create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

LEASE_SECONDS = 1
LONG_LEASE_SECONDS = 20


def test_only_a_long_lease_outlasts_a_cut_and_delays_an_acknowledgment(start_cluster, tmp_path):
    serving_table = f"[serving]\nlease_seconds = {LEASE_SECONDS}\nlong_lease_seconds = {LONG_LEASE_SECONDS}\n"
    cluster = start_cluster(create_config(extra=serving_table), node_count=1)
    description = cluster.read_description()
    variables = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.worker_token}
    with (
        cluster.create_client() as client,
        run_worker(tmp_path / "long", variables, "--predictors=1", "--long-lease") as long_worker,
        run_worker(tmp_path / "short", variables, "--predictors=1") as short_worker,
    ):
        long_url, short_url = (worker.read_announcement()["predictor_url"] for worker in (long_worker, short_worker))
        client.ingest(create_records(60))
        version = client.wait_until_settled(WAIT_SECONDS).version

        def get_prediction_status(url, min_version=version):
            headers = {"Expunge-Min-Version": str(min_version)}
            return send_request(url, "POST", "/v1/predict", description.token, {"texts": ["a"]}, headers=headers).status

        # An acknowledgment shows that the archive has the claim, and that the grantors have heard so.
        erasure = client.erase(["unknown"], wait="purged")
        wait_until(lambda: get_prediction_status(long_url) == get_prediction_status(short_url) == 200)
        for _ in range(50):
            assert client.predict(["a"]).version >= erasure.first_clean_version

        cut_time = time.monotonic()
        cluster.signal_processes(signal.SIGSTOP)
        try:
            wait_until(lambda: get_prediction_status(short_url) == 503)
            time.sleep(3 * LEASE_SECONDS)
            assert get_prediction_status(long_url) == 200
            assert client.predict(["a"]).version >= erasure.first_clean_version
            long_worker.signal_group(signal.SIGSTOP)
        finally:
            cluster.signal_processes(signal.SIGCONT)

        erasure = client.erase(["u1"])
        assert time.monotonic() - cut_time > LONG_LEASE_SECONDS - LEASE_SECONDS
        long_worker.signal_group(signal.SIGCONT)
        wait_until(lambda: get_prediction_status(long_url, erasure.first_clean_version) == 200)


def test_cut_off_worker_gives_the_right_scores_for_its_whole_lease_and_none_after_it(start_cluster, tmp_path):
    lease_seconds, records, texts = 12, create_records(60), ["word1 word2"]
    serving_table = f"[serving]\nlong_lease_seconds = {lease_seconds}\n"
    cluster = start_cluster(create_config(extra=serving_table), node_count=1)
    description = cluster.read_description()
    variables = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.worker_token}
    with (
        cluster.create_client() as client,
        run_worker(tmp_path / "worker", variables, "--predictors=1", "--long-lease") as worker,
    ):
        url = worker.read_announcement()["predictor_url"]
        client.ingest(records)
        # An acknowledgment shows that the archive has the claim, and that the grantors have heard so.
        client.erase(["unknown"], wait="purged")
        token_header = {"Expunge-Min-Version": str(client.wait_until_settled(WAIT_SECONDS).version)}
        expected_scores = compute_expected_scores(records, texts)

        def send_prediction(headers):
            return send_request(url, "POST", "/v1/predict", description.token, {"texts": texts}, headers=headers)

        def renew_lease():
            """A request without a token is answered only after a round that started later."""
            start_time = time.monotonic()
            return send_prediction({}).status == 200 and start_time

        wait_until(lambda: send_prediction(token_header).status == 200)
        renewal_time, results = wait_until(renew_lease), []
        cluster.signal_processes(signal.SIGSTOP)
        try:
            wait_until(lambda: send_prediction({}).status == 503)
            expiry_time = time.monotonic() + lease_seconds
            while not results or results[-1][0] < expiry_time:
                results.append((time.monotonic(), send_prediction(token_header), time.monotonic()))
                time.sleep(0.05)
        finally:
            cluster.signal_processes(signal.SIGCONT)
        for _, reply, end_time in results:
            if reply.status == 200 or end_time < renewal_time + 0.9 * lease_seconds:
                assert (reply.status, reply.body.get("scores")) == (200, expected_scores)
        assert (results[0][1].status, results[-1][1].status) == (200, 503)
        wait_until(renew_lease)


def test_acknowledgment_after_a_rollback_waits_for_a_lease_that_the_snapshot_does_not_know(start_cluster, tmp_path):
    archive_table = f'[cluster]\nledger_archive = "{tmp_path / "archive"}"\n[serving]\nlease_seconds = 1\n'
    cluster = start_cluster(create_config(extra=archive_table), node_count=1)
    with cluster.create_client() as client:
        client.erase(["first"], wait="purged")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.config_text = create_config(extra=f"{archive_table}long_lease_seconds = 12\n")
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["second"], wait="purged")
    cluster.stop()
    stop_time = time.monotonic()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.config_text = create_config(extra=archive_table)
    cluster.start()
    with cluster.create_client() as client:
        client.erase(["third"])
    assert time.monotonic() - stop_time > 12


@pytest.mark.parametrize(("lease_seconds", "deadline_seconds"), [(45, 30), (21.5, 30), (5, 6)])
def test_cluster_refuses_a_lease_that_could_outlast_the_deadline(tmp_path, lease_seconds, deadline_seconds):
    path = tmp_path / "expunge.toml"
    path.write_text(f"serving.lease_seconds = {lease_seconds}\nerasure.deadline_seconds = {deadline_seconds}\n")
    with pytest.raises(InvalidInputError, match=rf"lease_seconds \({lease_seconds}\) must be at most"):
        resolve_local_deployment(tmp_path / "data", path)


@pytest.mark.parametrize("seconds", [5, 801])
def test_long_lease_must_exceed_the_short_one_and_fit_in_the_deadline(seconds):
    check_leases(Config(serving=ServingConfig(long_lease_seconds=800)))
    with pytest.raises(InvalidInputError, match="at most 800 with"):
        check_leases(Config(serving=ServingConfig(long_lease_seconds=seconds)))
