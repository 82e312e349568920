"""`GET /v1/status`, `expunge status`, `--wait-healthy` and the metrics give one verdict on a real cluster."""

import signal

from prometheus_client.parser import text_string_to_metric_families

from tests.support.commands import get_json_output, run_expunge
from tests.support.system import create_config, create_records, get_shard_index, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until


def read_route(cluster, path):
    description = cluster.read_description()
    return send_request(description.gateway_urls[0], "GET", path, description.monitor_token).body


def list_active_labels(cluster, metric_name, label_name):
    families = text_string_to_metric_families(read_route(cluster, "/metrics").decode())
    samples = [sample for family in families for sample in family.samples if sample.name == metric_name]
    return [sample.labels[label_name] for sample in samples if sample.value == 1]


def check_verdict(cluster, expected_health, expected_code):
    def has_expected_verdict():
        body = read_route(cluster, "/v1/status?timeout_seconds=1")
        return body["health"] == expected_health and expected_code in [problem["code"] for problem in body["problems"]]

    wait_until(has_expected_verdict)
    wait_until(lambda: list_active_labels(cluster, "expunge_health", "health") == [expected_health])
    wait_until(lambda: expected_code in list_active_labels(cluster, "expunge_problem", "code"))


def check_wait_fails(cluster, expected_code):
    result = run_expunge("status", "--wait-healthy", "--wait-seconds", 0, "--data-directory", cluster.data_directory)
    assert result.returncode == 1
    assert expected_code in result.stderr


def test_empty_cluster_frozen_processes_and_a_lost_segment(start_cluster):
    cluster = start_cluster(create_config())
    wait_arguments = ("status", "--wait-healthy", "--wait-seconds", 120, "--data-directory", cluster.data_directory)
    assert [problem["code"] for problem in get_json_output(*wait_arguments)["problems"]] == ["no_records"]
    check_verdict(cluster, "healthy", "no_records")
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        for node, role, expected_health, expected_code in [
            ("node-1", "trainer", "degraded", "trainers_down"),
            (None, "trainer", "degraded", "no_trainers"),
            ("node-1", "predictor", "degraded", "predictors_down"),
            (None, "predictor", "down", "no_predictors"),
        ]:
            cluster.signal_processes(signal.SIGSTOP, node, role)
            check_verdict(cluster, expected_health, expected_code)
            check_wait_fails(cluster, expected_code)
        cluster.signal_processes(signal.SIGCONT, role="predictor")
        assert get_json_output(*wait_arguments, "--ignore", "no_trainers")["health"] == "degraded"
        cluster.signal_processes(signal.SIGCONT)
        wait_until(lambda: client.get_status().health == "healthy")
        for path in cluster.data_directory.glob(f"node-*/objects/shard-{get_shard_index('u0')}/*segment*"):
            path.unlink()
        client.erase(["u0"])
    check_verdict(cluster, "degraded", "objects_lost")
    check_wait_fails(cluster, "objects_lost")


def test_cluster_without_a_leader_is_down_and_names_its_frozen_nodes(start_cluster):
    cluster = start_cluster(create_config(), metadata="etcd")
    check_verdict(cluster, "healthy", "no_records")
    for node in ("node-1", "node-2"):
        cluster.signal_processes(signal.SIGSTOP, node)
    check_verdict(cluster, "down", "no_leader")
    body = get_json_output("status", "--data-directory", cluster.data_directory, expected_status=1)
    cluster.signal_processes(signal.SIGCONT)
    assert (body["code"], body["health"]) == ("unavailable", "down")
    assert "controller on node-1, controller on node-2" in body["problems"][0]["message"]


def test_frozen_gateway_is_reported_and_keeps_the_other_nodes_running(start_cluster):
    cluster = start_cluster(create_config())
    assert cluster.signal_processes(signal.SIGSTOP, "node-1", "gateway")
    check_verdict(cluster, "degraded", "gateway_down")
    wait_until(lambda: "the gateway of another node" in str(read_route(cluster, "/health/stoppable")))
    cluster.signal_processes(signal.SIGCONT)
    wait_until(lambda: read_route(cluster, "/v1/status")["health"] == "healthy")
