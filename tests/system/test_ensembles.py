"""The life of several ensembles on real processes."""

import io
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.errors import ConflictError, InvalidInputError, NotFoundError
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, find_canary
from tests.support.ensembles import SECOND_CONFIG, TEXTS, build_ensemble, check_ensembles
from tests.support.in_memory_shard import create_record
from tests.support.restores import RECORDS
from tests.support.system import create_config, remove_users, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until

NEXT_CONFIG = "[ensemble]\nshard_count = 7\nseed = 5\n"


def check_refusals(client):
    for name, config, error_type, message in [
        ("a/b", {}, InvalidInputError, "name"),
        ("expunge", {}, InvalidInputError, "reserved"),
        ("bad", {"ensemble": {"shard_count": 0}}, InvalidInputError, "shard_count"),
        ("bad", {"erasure": {}}, InvalidInputError, "erasure"),
        ("bad", {"model": {"name": "absent"}}, InvalidInputError, "absent"),
        ("bad", SECOND_CONFIG | {"ensemble": {"user_id_type": "integer"}}, InvalidInputError, "user_id_type"),
        ("next", SECOND_CONFIG, ConflictError, "another specification"),
    ]:
        with pytest.raises(error_type, match=message):
            client.create_ensemble(name, config)
    with pytest.raises(ConflictError, match="promoted"):
        client.delete_ensemble("default")
    for call in (client.promote_ensemble, client.delete_ensemble, lambda name: client.predict(TEXTS, ensemble=name)):
        with pytest.raises(NotFoundError, match="default, next"):
            call("absent")


def check_open_inference(cluster):
    description = cluster.read_description()

    def send(method, path, body=None):
        return send_request(description.predictor_urls[0], method, path, description.predict_token, body)

    assert send("GET", "/v2").body["models"] == ["expunge", "default", "next"]
    assert [model["state"] for model in send("POST", "/v2/repository/index").body] == ["READY"] * 3
    assert [send("GET", f"/v2/models/{name}/ready").status for name in ("next", "absent")] == [200, 404]
    body = {"inputs": [{"name": "text", "datatype": "BYTES", "shape": [2], "data": TEXTS}]}
    reply = send("POST", "/v2/models/next/infer", body).body
    assert (reply["model_name"], reply["parameters"]["total_shards"]) == ("next", 7)
    # A body of this size is decoded in parts.
    texts = ["word1 " * 1000] * 100
    for body in ({"ensemble": "next", "texts": texts}, {"texts": texts, "ensemble": "next"}):
        assert send("POST", "/v1/predict", body).body["ensemble"] == "next"


def test_cluster_moves_to_a_new_ensemble_and_keeps_its_erasures(start_cluster, tmp_path):
    cluster = start_cluster(create_config())
    flags = ["--data-directory", cluster.data_directory]
    (tmp_path / "next.toml").write_text(NEXT_CONFIG)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        old_version = client.wait_until_settled(WAIT_SECONDS).version
        client.erase(["u0"], wait="purged")
        created = get_json_output("ensemble", "create", "next", "--config", tmp_path / "next.toml", "--wait", *flags)
        assert (created["state"], created["voting_shards"]) == ("ready", 7)
        assert client.ingest([create_canary("u0")]).suppressed == 1
        check_ensembles(client, remove_users(RECORDS, ["u0"]), ["default", "next"])
        assert client.predict(TEXTS).ensemble == "default"
        check_refusals(client)
        check_open_inference(cluster)

        shared_version, old_scores = client.get_status().version, client.predict(TEXTS, ensemble="next").scores
        erasure = client.erase(["u1", "unknown"], [{"user_id": "u2", "record_id": "r3"}])
        assert client.predict(TEXTS, ensemble="next").scores != old_scores
        erasure.wait_until("purged", WAIT_SECONDS)
        assert (erasure.matched_records, erasure.unmatched_count) == (7, 1)
        assert find_canary(cluster.data_directory, "u1") == []
        (part,) = client.get_receipt(user_id="u1").receipt.erasures
        assert [(shard.ensemble, shard.matched_records) for shard in part.shards] == [("default", 6), ("next", 6)]
        records = remove_users(RECORDS, ["u0", "u1"])
        records = [record for record in records if (record["user_id"], record["record_id"]) != ("u2", "r3")]
        check_ensembles(client, records, ["default", "next"])

        export_path = tmp_path / "records.parquet"
        get_json_output("export", "--ensemble", "next", "--output", export_path, *flags)
        assert pq.read_table(export_path).num_rows == len(records)
        for audit_flags in ([], ["--records", export_path]):
            assert len(get_json_output("audit", "--ensemble", "next", *audit_flags, *flags)["shards"]) == 7
        comparison = get_json_output("evaluate", export_path, "--ensemble", "default", "--ensemble", "next", *flags)
        assert [(item["ensemble"], item["min_voting_shards"]) for item in comparison["ensembles"]] == [
            ("default", 4),
            ("next", 7),
        ]
        comparison = run_expunge("evaluate", export_path, "--ensemble", "default", "--ensemble", "next", *flags)
        assert "next: The shards are too small" in comparison.stdout
        assert {audit.ensemble for audit in client.get_erasure_report().audits} == {"default", "next"}

        for name in ("next", "default", "next"):
            version = client.get_status().version
            assert get_json_output("ensemble", "promote", name, *flags)["version"] == version + 1
            assert get_json_output("predict", "text", *flags)["ensemble"] == name
        assert client.promote_ensemble("next").version == client.get_status().version == version + 1
        get_json_output("ensemble", "delete", "default", *flags)
        wait_until(lambda: not list(cluster.data_directory.glob("node-*/objects/shard-?/*")))
        assert "promoted" in run_expunge("status", *flags).stdout

    cluster.start()
    with cluster.create_client() as client:
        assert client.preview_erasure(["u3", "u1"]).matched_records == [4, 0]
        client.export_user("u3", stream := io.BytesIO())
        assert pa.ipc.open_stream(stream.getvalue()).read_all().num_rows == 4
        erasure = client.erase(["u3", "u1"], wait="purged")
        assert (erasure.matched_records, erasure.unmatched_count) == (4, 1)
        assert client.get_erasure_results(erasure.id, ["u1", "u3"]).matched_records == [0, 4]
        assert find_canary(cluster.data_directory, "u3") == []
        for version, expected in ((old_version, True), (shared_version, True), (client.min_version, False)):
            receipt = client.get_receipt(user_id="u3", check_version=version).receipt
            assert receipt.version_check.could_include_user == expected
        get_json_output("receipt", "--user-id", "u3", "--output", tmp_path / "receipt.html", *flags)
        (tmp_path / "key.pem").write_text(run_expunge("receipt-key", *flags).stdout)
        verified = get_json_output(
            "receipt", "--verify", tmp_path / "receipt.html", "--public-key", tmp_path / "key.pem"
        )
        assert '"ensemble": "next"' in json.dumps(verified)
        client.ingest([late_record := create_record("late", 5)])
        check_ensembles(client, [*remove_users(records, ["u3"]), late_record], ["next"])
        layout = client.create_ensemble("third", {"model": {"name": "logistic"}}).specification.ensemble
        assert (layout.shard_count, layout.seed, layout.get_aggregation()) == (7, 5, "mean_logit")


def test_changes_of_the_catalog_lose_nothing_under_traffic_and_crashes(start_cluster):
    cluster = start_cluster(create_config(min_slice_seconds=0.02))
    records, erased_ids, versions, is_finished = list(RECORDS), [], [], threading.Event()

    def send_record(client, index):
        records.append(create_record(f"new{index}", index % 6))
        client.ingest(records[-1:])

    def send_erasure(client, index):
        erased_ids.append(f"u{index}" if index % 2 else f"new{len(records) - len(RECORDS)}")
        client.erase(erased_ids[-1:], wait="retrained")

    def send_prediction(client, index):
        versions.append(client.predict(TEXTS).version)

    def repeat_request(send):
        with cluster.create_client() as client:
            for index, _ in enumerate(iter(lambda: is_finished.wait(0.05), True)):
                send(client, index)

    with cluster.create_client() as client, ThreadPoolExecutor() as executor:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        futures = [executor.submit(repeat_request, send) for send in (send_record, send_erasure, send_prediction)]
        try:
            client.create_ensemble("second", SECOND_CONFIG)
            cluster.signal_processes(signal.SIGKILL, role="controller")
            client.wait_until_built("second", 5 * WAIT_SECONDS)
            client.promote_ensemble("second")
            client.delete_ensemble("default")
            cluster.signal_processes(signal.SIGKILL, role="controller")
            # This aggregation is not fused, so the predictors load each model.
            build_ensemble(
                client, "third", SECOND_CONFIG | {"ensemble": {"shard_count": 3, "aggregation": "majority_vote"}}
            )
        finally:
            is_finished.set()
        for future in futures:
            future.result()
        check_ensembles(client, remove_users(records, erased_ids), ["second", "third"])
        wait_until(lambda: client.get_status().unpurged_erasures == 0)
    assert versions == sorted(versions) and find_canary(cluster.data_directory, "u1") == []
