"""Readiness, draining, and what does and does not reach the logs and the metrics."""

import io
import json
import os
import signal
import time
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from tests.support.commands import get_json_output
from tests.support.in_memory_shard import create_record
from tests.support.restores import unmount_archive
from tests.support.system import create_config, create_records, get_shard_index, read_reply, send_request, start_request
from tests.support.waiting import WAIT_SECONDS, wait_until

# Part of every text, user id and record id that these tests send.
MARKER = "zq7marker"


def read_log_entries(cluster, message: str) -> list[dict]:
    paths = cluster.data_directory.glob("node-*/logs/[!e]*.log")
    entries = [json.loads(line) for path in paths for line in path.read_text().splitlines(True) if line[-1] == "\n"]
    return [entry for entry in entries if message in entry["message"]]


def read_samples(cluster) -> list:
    description = cluster.read_description()
    text = send_request(description.gateway_urls[0], "GET", "/metrics", description.monitor_token).body.decode()
    return [item for family in text_string_to_metric_families(text) for item in family.samples]


def read_metrics(cluster) -> dict[str, float]:
    return {item.name: item.value for item in read_samples(cluster)}


def get_readiness(url: str) -> int:
    return send_request(url, "GET", "/health/ready", None).status


def assert_no_marker(cluster) -> None:
    description = cluster.read_description()
    urls = description.gateway_urls + description.predictor_urls
    outputs = {url: send_request(url, "GET", "/metrics", description.monitor_token).body for url in urls}
    outputs["status"] = json.dumps(send_request(urls[0], "GET", "/v1/status", description.token).body).encode()
    cluster.stop()
    outputs |= {path: path.read_bytes() for path in cluster.data_directory.rglob("*.log")}
    assert len(outputs) > 20
    private_values = [MARKER, description.token, description.predict_token, description.monitor_token]
    assert [name for name, data in outputs.items() if any(value.encode() in data for value in private_values)] == []


def test_time_of_the_last_backup_is_a_metric_that_survives_a_restart(start_cluster, tmp_path):
    cluster, name = start_cluster(create_config(), node_count=1), "expunge_last_backup_timestamp_seconds"
    wait_until(lambda: read_metrics(cluster).get(name) == 0)
    with cluster.create_client() as client:  # The last download of a backup that then fails.
        client.download_backup_archive(None, io.BytesIO())
    assert wait_until(lambda: name in (metrics := read_metrics(cluster)) and metrics)[name] == 0
    start_time = int(time.time())
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.data_directory)
    cluster.start()
    assert start_time <= wait_until(lambda: read_metrics(cluster).get(name)) <= time.time()


def test_erasures_and_leader_changes_are_logged_and_counted_without_any_text_or_id(start_cluster, metadata):
    cluster = start_cluster(create_config(), metadata=metadata)
    description = cluster.read_description()
    records = [
        record | {field: f"{MARKER}{record[field]}" for field in ("user_id", "record_id", "text")}
        for record in create_records()
    ]
    with cluster.create_client() as client:
        client.ingest(records)
        leader_node = client.wait_until_settled(WAIT_SECONDS).leader_node
        for index in (0, 1, 2, 2):
            client.erase([f"{MARKER}u{index}"], wait="purged")
        wait_until(lambda: sum(entry["purged"] for entry in read_log_entries(cluster, "erasures advanced")) == 3)
        for field in ("admitted", "acknowledged", "retrained"):
            assert sum(entry[field] for entry in read_log_entries(cluster, "erasures advanced")) == 3
        metrics = read_metrics(cluster)
        assert metrics["expunge_erasure_acknowledgment_seconds_count"] == 3
        assert metrics["expunge_erasure_acknowledgment_seconds_sum"] > 0
        assert metrics["expunge_erasure_deadline_misses_total"] == 0
        stage_counts = [item for item in read_samples(cluster) if item.name == "expunge_erasure_stage_seconds_count"]
        assert [item.value for item in stage_counts if item.labels["kind"] == "individual"] == [3] * 12
        wait_until(lambda: client.predict([MARKER]) and client.get_status().predictions_per_second > 0)
        wait_until(lambda: client.get_status().predictions_per_second == 0)
        client.audit_shard(0)
        term_count = len(read_log_entries(cluster, "leading"))
        cluster.signal_processes(signal.SIGKILL, leader_node, "controller")
        client.erase([f"{MARKER}u3"])
        assert len(read_log_entries(cluster, "leading")) > term_count
    bodies = [
        {"user_id": MARKER},
        {"user_ids": [MARKER]},
        {MARKER: MARKER},
        {"texts": MARKER},
        {"records": [{"user_id": MARKER, "text": MARKER, "label": 1, "created_at": MARKER}]},
        MARKER.encode() + b"\xff",
    ]
    paths = ["/v1/records", "/v1/erasures", "/v1/receipts", "/v1/erasure-previews", "/v1/predict", f"/v1/{MARKER}"]
    for url in (description.gateway_urls[0], description.predictor_urls[0]):
        for path in paths:
            for body in bodies:
                assert send_request(url, "POST", path, description.token, body).status < 500
        for path in (f"/v1/erasures/{MARKER}", f"/v1/erasure-report?since={MARKER}", f"/static/{MARKER}"):
            assert 400 <= send_request(url, "GET", path, description.token).status < 500
        assert send_request(url, "GET", "/metrics", MARKER).status == 401
    assert_no_marker(cluster)


def test_failed_audits_and_jobs_are_logged_without_the_text_that_the_model_quotes(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    model = '[model]\nname = "tests.support.faulty_model:FaultyModel"\n[serving]\nallow_nonconforming_model = true'
    cluster = start_cluster(create_config(extra=model))
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        client.wait_until_settled(WAIT_SECONDS)
        shard_index = get_shard_index("u0")
        assert not client.audit_shard(shard_index).is_match
        entries = wait_until(lambda: read_log_entries(cluster, "an audit failed"))
        assert (entries[0]["level"], entries[0]["shard_indexes"]) == ("error", [shard_index])
        description = cluster.read_description()
        body = {"texts": [f"unsupported {MARKER}"]}
        url = description.predictor_urls[0]
        wait_until(lambda: send_request(url, "POST", "/v1/predict", description.token, body).status == 500)
        client.ingest([create_record(MARKER, 5) | {"text": body["texts"][0]}])
        wait_until(lambda: read_log_entries(cluster, "ValueError in the train job"))
        wait_until(lambda: read_metrics(cluster).get("expunge_failing_shards") == 1)
        assert read_metrics(cluster)["expunge_failed_audit_shards"] == 1
    assert_no_marker(cluster)


def test_late_acknowledgment_is_logged_and_counted(start_cluster):
    cluster = start_cluster(create_config(extra="[erasure]\ndeadline_seconds = 7"))
    with cluster.create_client() as client:
        with unmount_archive(cluster):
            erasure = client.erase(["u0"], wait="queued")
            wait_until(lambda: client.get_status().oldest_queued_seconds > 7)
        erasure.wait_until("purged", WAIT_SECONDS)
        assert "deadline_missed" in [problem.code for problem in client.get_status().problems]
    wait_until(lambda: read_metrics(cluster).get("expunge_erasure_deadline_misses_total") == 1)
    assert [entry["count"] for entry in read_log_entries(cluster, "missed the deadline")] == [1]


def test_readiness_follows_the_leader_and_the_lease(start_cluster):
    cluster = start_cluster(create_config(), metadata="etcd")
    description = cluster.read_description()
    urls = gateway_url, predictor_url = description.gateway_urls[0], description.predictor_urls[0]
    wait_until(lambda: [get_readiness(url) for url in urls] == [200, 200])
    cluster.signal_processes(signal.SIGSTOP, role="controller")
    wait_until(lambda: get_readiness(gateway_url) == 503)
    assert get_readiness(predictor_url) == 200
    assert read_metrics(cluster)["expunge_leader_up"] == 0
    for grantor in description.grantors:
        os.kill(grantor.pid, signal.SIGSTOP)
    wait_until(lambda: get_readiness(predictor_url) == 503)
    assert [send_request(url, "GET", "/health/live", None).status for url in urls] == [200, 200]
    cluster.signal_processes(signal.SIGCONT)
    wait_until(lambda: [get_readiness(url) for url in urls] == [200, 200])


def test_sigterm_fails_readiness_first_and_answers_every_open_request(start_cluster):
    cluster = start_cluster(create_config(extra="[serving]\ndrain_seconds = 5"))
    description = cluster.read_description()
    urls = gateway_url, predictor_url = description.gateway_urls[0], description.predictor_urls[0]
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        # No erasure is purged while a store is frozen.
        cluster.signal_processes(signal.SIGSTOP, "node-2", "store")
        erasure = client.erase(["u0"])
    long_poll = start_request(gateway_url, "GET", f"/v1/erasures/{erasure.id}?wait=purged", description.token)
    wait_until(lambda: [get_readiness(url) for url in urls] == [200, 200])
    for role in ("gateway", "predictor"):
        cluster.signal_processes(signal.SIGTERM, "node-0", role)
    wait_until(lambda: [get_readiness(url) for url in urls] == [503, 503])
    replies = [
        send_request(gateway_url, "GET", "/v1/predictors", description.token),
        send_request(predictor_url, "POST", "/v1/predict", description.token, {"texts": ["word1"]}),
    ]
    assert [(reply.status, reply.headers["connection"]) for reply in replies] == [(200, "close")] * 2
    reply = read_reply(long_poll)
    assert (reply.status, reply.body["code"], reply.headers["retry-after"]) == (503, "unavailable", "1")
    cluster.signal_processes(signal.SIGCONT)
