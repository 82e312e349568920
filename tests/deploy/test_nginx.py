"""Three machines behind nginx: with the shipped configuration, and with nginx's defaults."""

import json
import os
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from expunge import Client
from expunge.errors import NoCleanModelError, RequestTooLargeError
from tests.support.commands import get_json_output
from tests.support.ensembles import SECOND_CONFIG
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.nginx import RECORD_COUNT, create_large_records, create_server_config, run_nginx, suspend_role
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = [
    pytest.mark.xdist_group("nginx"),
    pytest.mark.skipif(not shutil.which("nginx") and not os.environ.get("CI"), reason="nginx is not on PATH"),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with MachineCluster(directory := tmp_path_factory.mktemp("machines")) as cluster:
        arguments = ["--config", directory / "expunge.toml", "--output", directory / "certificates"]
        get_json_output("init-certificates", *arguments, "--shared-name", "expunge.example.com")
        # A renewal keeps the shared name without the flag.
        shutil.rmtree(directory / "certificates" / "b")
        assert len(get_json_output("init-certificates", *arguments)["directories"]) == 1
        for name in NODE_NAMES:
            shutil.copytree(directory / "certificates" / name, directory / name / "etc" / "tls", dirs_exist_ok=True)
        cluster.start_nodes()
        yield cluster


def import_records(cluster, url, path):
    path.write_text("\n".join(map(json.dumps, create_large_records())))
    environment = {"EXPUNGE_GATEWAY_URLS": url, "EXPUNGE_TOKEN": cluster.secrets.token}
    return get_json_output("import", path, environment=environment | {"EXPUNGE_CA_FILE": str(cluster.ca_file)})


def test_every_certificate_has_the_shared_name(cluster):
    for node in cluster.nodes.values():
        connection = socket.create_connection((node.host, node.get_port("gateway")), WAIT_SECONDS)
        with cluster.tls_context.wrap_socket(connection, server_hostname=node.host) as secure:
            assert ("DNS", "expunge.example.com") in secure.getpeercert()["subjectAltName"]


def test_ingest_adapts_to_the_default_body_limit(cluster, tmp_path):
    port = find_free_port()
    url = f"http://127.0.0.1:{port}"
    config = f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {cluster.get_url('a')}; }} }}"
    with run_nginx(tmp_path, port, config), Client(url, cluster.secrets.token) as client:
        assert import_records(cluster, url, tmp_path / "records.jsonl")["accepted"] == RECORD_COUNT
        assert client.ingest(create_large_records()).accepted == RECORD_COUNT
        with pytest.raises(RequestTooLargeError, match="client_max_body_size"):
            client.ingest_arrow(bytes(64 * 1024**2))


def test_commands_predict_through_the_proxy_without_access_to_the_nodes(cluster, tmp_path):
    port, path = find_free_port(), tmp_path / "records.jsonl"
    url, proxy_certificates = f"https://127.0.0.1:{port}", tmp_path / "certificates" / "a"
    # The commands trust only the proxy's certificate authority, so they cannot connect to a node.
    arguments = ["--config", cluster.directory / "expunge.toml", "--output", proxy_certificates.parent]
    get_json_output("init-certificates", *arguments)
    config = create_server_config(cluster, port)
    for file_name in ("certificate.pem", "key.pem"):
        config = config.replace(str(cluster.ca_file.with_name(file_name)), str(proxy_certificates / file_name))
    environment = dict.fromkeys(["EXPUNGE_GATEWAY_URLS", "EXPUNGE_PREDICTOR_URLS"], url)
    environment |= {"EXPUNGE_TOKEN": cluster.secrets.token, "EXPUNGE_CA_FILE": str(proxy_certificates / "ca.pem")}
    path.write_text("\n".join(map(json.dumps, create_large_records()[:10])))
    with run_nginx(tmp_path, port, config), cluster.create_client() as client:
        client.ingest(create_large_records())
        client.wait_until_settled(WAIT_SECONDS)
        expected_scores = list(client.predict(["word1"]).scores)
        assert get_json_output("predict", "word1", environment=environment)["scores"] == expected_scores
        assert get_json_output("evaluate", path, environment=environment)["record_count"] == 10


def test_access_request_is_logged_with_the_address_that_the_proxy_saw(cluster, tmp_path):
    port = find_free_port()
    headers = {"Authorization": f"Bearer {cluster.secrets.token}", "Content-Type": "application/json"}
    connection = HTTPSConnection(
        "127.0.0.1", port, timeout=WAIT_SECONDS, source_address=("127.0.0.9", 0), context=cluster.tls_context
    )
    with run_nginx(tmp_path, port, create_server_config(cluster, port)), closing(connection):
        connection.request("POST", "/v1/user-exports", '{"user_id": "u1"}', headers | {"X-Forwarded-For": "127.0.0.8"})
        assert connection.getresponse().status == 200

    def read_audit_lines():
        logs = [path.read_text() for path in cluster.directory.glob("**/logs/gateway.log")]
        return [json.loads(line) for log in logs for line in log.splitlines() if "exported the records" in line]

    wait_until(read_audit_lines)
    (line,) = read_audit_lines()
    assert (line["client_address"], line.get("forwarded_for")) == ("127.0.0.1", "127.0.0.9")


def test_shadow_requests_to_a_building_ensemble_do_not_fail_other_requests(cluster, tmp_path):
    port, token = find_free_port(), cluster.secrets.token
    url = f"https://127.0.0.1:{port}/v1/predict"
    with run_nginx(tmp_path, port, create_server_config(cluster, port)), cluster.create_client() as client:
        client.ingest(create_large_records())
        client.wait_until_settled(WAIT_SECONDS)
        # Without trainers, the ensemble is never built.
        with suspend_role(cluster, "trainer", NODE_NAMES):
            client.create_ensemble("next", SECOND_CONFIG)
            for _ in range(2 * len(NODE_NAMES)):
                shadow_reply = cluster.send_request(url, token, {"texts": ["word1"], "ensemble": "next"})
                assert cluster.send_request(url, token, {"texts": ["word1"]}).status == 200
                assert (shadow_reply.status, "no_clean_model" in shadow_reply.body) == (409, True), shadow_reply.body
            with pytest.raises(NoCleanModelError):
                client.predict(["word1"], ensemble="next")
        client.delete_ensemble("next")


def test_refusals_of_one_client_do_not_fail_the_requests_of_others(cluster, tmp_path):
    port, token = find_free_port(), cluster.secrets.token
    url = f"https://127.0.0.1:{port}"
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        cluster.create_client() as client,
        ThreadPoolExecutor(len(NODE_NAMES)) as executor,
    ):
        client.ingest(create_large_records())
        client.wait_until_settled(WAIT_SECONDS)
        inputs = [{"name": "text", "shape": [1], "datatype": "BYTES", "data": ["word1"]}]
        arguments = (f"{url}/v2/models/default/infer", token, {"inputs": inputs, "parameters": {"min_version": 2**50}})
        refusals = [executor.submit(cluster.send_request, *arguments) for _ in NODE_NAMES]
        refusal_statuses = {refusal.result().status for refusal in refusals}
        assert cluster.send_request(f"{url}/v1/predict", token, {"texts": ["word1"]}).status == 200
        assert refusal_statuses == {503}


def test_requests_avoid_a_frozen_gateway_that_has_answered_before(cluster, tmp_path):
    port, token = find_free_port(), cluster.secrets.token
    url = f"https://127.0.0.1:{port}"
    with run_nginx(tmp_path, port, create_server_config(cluster, port)):
        for path, body in (("/v1/erasures", {"user_ids": ["unknown"]}), ("/v1/specification", None)):
            assert {cluster.send_request(url + path, token, body).status for _ in NODE_NAMES} == {200}
            with suspend_role(cluster, "gateway", ["c"]):
                assert {cluster.send_request(url + path, token, body).status for _ in NODE_NAMES} == {200}


def test_frozen_gateway_is_not_tried_again_within_its_fail_timeout(cluster, tmp_path):
    port = find_free_port()
    config = create_server_config(cluster, port).replace("fail_timeout=1s", "fail_timeout=1h")
    config = config.replace("proxy_connect_timeout 1s", "proxy_connect_timeout 5s")
    with run_nginx(tmp_path, port, config), suspend_role(cluster, "gateway", ["c"]):
        for _ in range(3 * len(NODE_NAMES)):
            url = f"https://127.0.0.1:{port}/v1/specification"
            assert cluster.send_request(url, cluster.secrets.token).status == 200
    assert (tmp_path / "error.log").read_text().count("upstream timed out") == 1


def test_erasure_without_a_reply_is_sent_again_and_still_gets_its_acknowledgment(cluster, tmp_path):
    port, token = find_free_port(), cluster.secrets.token
    config = create_server_config(cluster, port).replace("proxy_read_timeout 15s", "proxy_read_timeout 200ms")
    with run_nginx(tmp_path, port, config), ThreadPoolExecutor(1) as executor:
        with suspend_role(cluster, "controller", NODE_NAMES):
            body = {"user_ids": ["delayed"]}
            reply = executor.submit(cluster.send_request, f"https://127.0.0.1:{port}/v1/erasures", token, body)
            wait_until(lambda: (tmp_path / "error.log").read_text().count("upstream timed out") >= len(NODE_NAMES))
        assert reply.result().status == 200 and json.loads(reply.result().body)["acknowledged_at"]


def test_shipped_configuration_serves_through_the_loss_of_a_node(cluster, tmp_path):
    port, token = find_free_port(), cluster.secrets.token
    url = f"https://127.0.0.1:{port}"
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        Client(url, token, predictor_urls=url, ca_file=cluster.ca_file) as client,
    ):
        assert import_records(cluster, url, tmp_path / "records.jsonl")["accepted"] == RECORD_COUNT
        client.wait_until_settled(WAIT_SECONDS)
        assert len(client.predict(["word1 " * 1000] * 500).scores) == 500
        version = client.erase(["u0"], wait="purged").first_clean_version
        cluster.stop_node("c")
        for _ in range(2 * len(NODE_NAMES)):  # Unlike the SDK, this client repeats no request.
            reply = cluster.send_request(f"{url}/v1/predict", token, {"texts": ["word1"]})
            assert reply.status == 200 and json.loads(reply.body)["version"] >= version
            assert cluster.send_request(f"{url}/v1/specification", token).status == 200
    assert "temporary file" not in (tmp_path / "error.log").read_text()
