"""A plug-in whose pretrained weights change on disk, on real processes."""

import signal

import pytest

from tests.support.commands import get_json_output
from tests.support.pretrained_plug_ins import write_base
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_plug_in_versions import get_problem_message

RECORDS = create_records(20)


def create_config(class_name, base_path):
    return f"""
        [ensemble]
        shard_count = 2
        [training]
        slots_per_node = 1
        [model]
        name = "tests.support.pretrained_plug_ins:{class_name}"
        options = {{ base_path = "{base_path}" }}
    """


def send_to_predictor(cluster, index, method, path, body=None):
    description = cluster.read_description()
    try:
        return send_request(description.predictor_urls[index], method, path, description.token, body)
    except ConnectionError:
        return None


def find_score(cluster, index=0):
    reply = send_to_predictor(cluster, index, "POST", "/v1/predict", {"texts": ["hello"]})
    return reply.body["scores"][0] if reply and reply.status == 200 else None


def is_ready(cluster, index=0):
    reply = send_to_predictor(cluster, index, "GET", "/health/ready")
    return reply is not None and reply.status == 200


def ingest_records(cluster, client, records=RECORDS):
    client.ingest(records)
    client.wait_until_settled(WAIT_SECONDS)
    return wait_until(lambda: find_score(cluster))


@pytest.mark.parametrize(
    ("class_name", "expected_text"),
    [("UndeclaredBaseModel", "probe inputs differ by up to"), ("DeclaredBaseModel", "model_files['base'] has SHA-256")],
)
def test_restarted_process_with_other_weights_neither_serves_nor_trains(
    start_cluster, tmp_path, class_name, expected_text
):
    base_path = write_base(tmp_path / "base", 2)
    cluster = start_cluster(create_config(class_name, base_path), node_count=3)
    with cluster.create_client() as client:
        score = ingest_records(cluster, client, RECORDS[1:])
        write_base(base_path, -2)
        cluster.signal_processes(signal.SIGKILL, role="predictor", node="node-0")
        wait_until(lambda: expected_text in get_problem_message(client, "predictors_down"))
        assert [is_ready(cluster, index) for index in range(3)] == [False, True, True]
        assert [find_score(cluster, index) for index in range(3)] == [None, score, score]

        cluster.signal_processes(signal.SIGKILL, role="trainer")
        client.ingest(RECORDS[:1])
        wait_until(lambda: any(expected_text in (shard.error or "") for shard in client.get_status().shards))
        assert client.get_status().record_count == len(RECORDS) - 1

        write_base(base_path, 2)
        wait_until(lambda: is_ready(cluster))
        assert client.wait_until_settled(WAIT_SECONDS).record_count == len(RECORDS)
        assert all(client.audit_shard(index).is_match for index in range(2))


def test_running_process_stops_when_its_mapped_weights_change(start_cluster, tmp_path):
    base_path = write_base(tmp_path / "base", 2)
    cluster = start_cluster(create_config("MappedBaseModel", base_path), node_count=1)
    with cluster.create_client() as client:
        score = ingest_records(cluster, client, RECORDS[1:])
        write_base(base_path, -2)
        client.ingest(RECORDS[:1])
        wait_until(lambda: not is_ready(cluster) and any(shard.error for shard in client.get_status().shards))
        assert (find_score(cluster), client.get_status().record_count) == (None, len(RECORDS) - 1)
        write_base(base_path, 2)
        assert client.wait_until_settled(WAIT_SECONDS).record_count == len(RECORDS)
        assert wait_until(lambda: find_score(cluster)) == pytest.approx(score, abs=0.01)
        assert all(client.audit_shard(index).is_match for index in range(2))


def test_pin_survives_a_restore_until_the_operator_removes_it(start_cluster, tmp_path):
    base_path = write_base(tmp_path / "base", 2)
    cluster = start_cluster(create_config("UndeclaredBaseModel", base_path), node_count=1)
    with cluster.create_client() as client:
        score = ingest_records(cluster, client)
        client.unpin_ensemble("default")  # The running predictor sets the same pin again.
        wait_until(lambda: not client.get_ensemble("default").has_pending_checks)
        assert wait_until(lambda: find_score(cluster)) == score
        run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    write_base(base_path, 2 + 1e-9)
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: "probe inputs differ" in get_problem_message(client, "predictions_stopped"))
        version = client.get_status().version
        get_json_output("ensemble", "unpin", "default", "--data-directory", cluster.data_directory)
        assert score != wait_until(lambda: find_score(cluster)) == pytest.approx(score)
        assert client.predict(["hello"]).version > version


def test_trainers_are_pinned_again_after_an_unpin_during_the_checks(start_cluster, tmp_path):
    base_path = write_base(tmp_path / "base", 2)
    cluster = start_cluster(create_config("UndeclaredBaseModel", base_path), node_count=1)
    with cluster.create_client() as client:
        ingest_records(cluster, client)
        client.unpin_ensemble("default")  # The first checks take seconds, so they are usually still running.
        wait_until(lambda: not client.get_ensemble("default").has_pending_checks)
    cluster.stop()
    write_base(base_path, 2 + 1e-9)
    cluster.start()
    with cluster.create_client() as client:
        erasure = client.erase([RECORDS[0]["user_id"]], wait="queued")

        def is_refused():
            assert client.get_erasure(erasure.id).retrained_at is None
            return "probe inputs differ" in get_problem_message(client, "jobs_failing")

        wait_until(is_refused)


def test_checks_that_a_start_skips_are_reported_later(start_cluster, tmp_path):
    cluster = start_cluster(create_config("SlowUnseededModel", write_base(tmp_path / "base", 2)), node_count=1)
    with cluster.create_client() as client:
        wait_until(lambda: not client.get_ensemble("default").has_pending_checks)
        assert "(repeated_run)" in get_problem_message(client, "model_nonconforming")
        assert client.get_status().health != "healthy"
