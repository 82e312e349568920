"""The shipped three-machine deployment: TLS, tokens, a real Prometheus and a rolling restart."""

import itertools
import json
import re
import shutil
import socket
import ssl
import subprocess
import urllib.parse
from contextlib import suppress

import psutil
import pytest
import yaml

from benchmarks.harness.kafka import MockKafka, start_consumer
from expunge.client.description import read_description
from expunge.config import NodeConfig
from expunge.transport.certificates import CertificateAuthority
from tests.support.commands import get_json_output, run_expunge
from tests.support.fake_serving import find_free_port
from tests.support.machines import DEPLOY_DIRECTORY, NODE_NAMES, MachineCluster
from tests.support.system import (
    create_records,
    send_request,
)
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = pytest.mark.xdist_group("three_machines")

TOKEN_NAMES = ("token", "predict_token", "ingest_token", "erase_token", "monitor_token", "internal_token")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with MachineCluster(tmp_path_factory.mktemp("machines")) as cluster:
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.wait_until_settled(WAIT_SECONDS)
            client.predict(["word1"])
        yield cluster


def list_listening_ports(cluster: MachineCluster, name: str) -> set[int]:
    supervisor = psutil.Process(cluster.supervisors[name].pid)
    processes = [supervisor, *supervisor.children(recursive=True)]
    return {item.laddr.port for process in processes for item in process.net_connections() if item.status == "LISTEN"}


def test_every_port_has_a_verified_certificate_and_ignores_plaintext(cluster):
    node: NodeConfig = cluster.nodes["a"]
    ports = list_listening_ports(cluster, "a")
    assert ports == set(range(node.base_port, node.base_port + 11))
    etcd_authority = CertificateAuthority(cluster.secrets.internal_token).issue_credentials("test", ["127.0.0.1"])
    etcd_context = ssl.create_default_context(cadata=etcd_authority.ca_certificate.decode())
    etcd_ports = {node.get_port("etcd"), node.get_port("etcd_peer")}
    request = b"GET /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n"
    for port in ports:
        context = etcd_context if port in etcd_ports else cluster.tls_context
        with context.wrap_socket(socket.create_connection((node.host, port), 30), server_hostname=node.host) as secure:
            assert secure.version() in ("TLSv1.2", "TLSv1.3")
            if port in etcd_ports:
                # etcd requires a client certificate.
                with suppress(ssl.SSLError, ConnectionError):
                    secure.sendall(request)
                    assert secure.recv(100) == b""
        with socket.create_connection((node.host, port), 30) as plain, suppress(ConnectionError):
            plain.sendall(request)
            assert b" 200 " not in plain.recv(100)


def test_command_needs_the_certificate_authority(cluster):
    environment = {"EXPUNGE_GATEWAY_URLS": cluster.get_url("b"), "EXPUNGE_TOKEN": cluster.secrets.monitor_token}
    refused = run_expunge("status", "--timeout-seconds", 2, environment=environment)
    assert refused.returncode != 0
    assert "EXPUNGE_CA_FILE" in refused.stderr
    accepted = run_expunge("status", environment=environment | {"EXPUNGE_CA_FILE": str(cluster.ca_file)})
    assert "4 of 4 shards" in accepted.stdout


@pytest.mark.parametrize(
    ("role", "path", "body", "allowed_token"),
    [
        ("predictor", "/v1/predict", {"texts": ["word1"]}, "predict_token"),
        ("predictor", "/metrics", None, "monitor_token"),
        ("gateway", "/metrics", None, "monitor_token"),
        ("gateway", "/v1/status", None, "monitor_token"),
        ("gateway", "/v1/activity", None, "monitor_token"),
        ("gateway", "/v1/specification", None, "ingest_token"),
        ("gateway", "/v1/erasures", {"user_ids": ["nobody"]}, "erase_token"),
        ("gateway", "/v1/versions/1", None, "token"),
    ],
)
def test_each_token_opens_only_its_own_routes(cluster, role, path, body, allowed_token):
    wait_until(lambda: cluster.send_request(cluster.get_url("c", role) + "/health/ready").status == 200)
    url = cluster.get_url("c", role) + path
    statuses = {name: cluster.send_request(url, getattr(cluster.secrets, name), body).status for name in TOKEN_NAMES}
    assert statuses == dict.fromkeys(TOKEN_NAMES, 403) | {"token": 200, allowed_token: 200, "internal_token": 401}
    assert cluster.send_request(url, None, body).status == 401


def test_node_refuses_plaintext_beyond_loopback(cluster, tmp_path):
    config_path = tmp_path / "expunge.toml"
    # This address is reserved for documentation, so no machine can listen on it.
    config_text = f"[cluster]\nsecrets_file = '{cluster.directory}/secrets.json'\nledger_archive = 'archive'\n"
    config_text += "nodes = [{name = 'a', host = '192.0.2.1'}]\n"
    errors = []
    for setting in ("", "allow_plaintext = true"):
        config_path.write_text(config_text + setting)
        result = run_expunge("node", "--config", config_path, "--name", "a", "--data-directory", tmp_path / "data")
        assert result.returncode != 0
        errors.append(" ".join(result.stderr.split()))
    assert "without TLS" in errors[0]
    assert "cannot listen on 192.0.2.1" in errors[1]


@pytest.mark.parametrize("role", ["gateway", "predictor"])
def test_metrics_pass_promtool(cluster, role):
    text = cluster.send_request(cluster.get_url("a", role) + "/metrics", cluster.secrets.monitor_token).body
    result = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_prometheus_scrapes_every_metric_that_the_rules_use(cluster, tmp_path, monkeypatch):
    directory = shutil.copytree(DEPLOY_DIRECTORY / "prometheus", tmp_path / "prometheus")
    shutil.copy(cluster.ca_file, directory / "expunge-ca.pem")
    (directory / "expunge-monitor-token").write_text(cluster.secrets.monitor_token + "\n")
    config_text = (directory / "prometheus.yml").read_text().replace("15s", "2s")
    for (name, node), (role, port) in itertools.product(
        cluster.nodes.items(), [("gateway", 8700), ("predictor", 8701)]
    ):
        config_text = config_text.replace(f"{name}.example.com:{port}", f"127.0.0.1:{node.get_port(role)}")
    # The consumers' job is optional, so the file has it as a comment.
    consumer_port = find_free_port()
    config_text = re.sub(r"(?m)^  # (?=- |  )", "  ", config_text)
    config_text = re.sub(r'"consumer-a.*"', f'"127.0.0.1:{consumer_port}"', config_text)
    assert "example.com" not in config_text
    (directory / "prometheus.yml").write_text(config_text)
    groups = yaml.safe_load((directory / "alerts.yml").read_text())["groups"]
    expressions = [rule["expr"] for group in groups for rule in group["rules"]]
    metric_names = set(re.findall(r"\bexpunge_\w+", " ".join(expressions)))
    address = f"127.0.0.1:{find_free_port()}"

    def run_query(query: str) -> list:
        with suppress(ConnectionError):
            reply = send_request(f"http://{address}", "GET", f"/api/v1/query?query={urllib.parse.quote(query)}", None)
            return reply.body["data"]["result"] if reply.status == 200 else []
        return []

    # A cluster with records and no backup would raise ExpungeBackupOld.
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.get_data_directory("a"))
    get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory("a"))
    command = ["prometheus", f"--web.listen-address={address}", "--config.file=prometheus.yml"]
    monkeypatch.setenv("EXPUNGE_CA_FILE", str(cluster.ca_file))
    kafka, description = MockKafka(["records", "erasures", "dead"]), read_description(cluster.get_data_directory("a"))
    flags = ["--records-topic=records", "--erasures-topic=erasures", "--dead-letter-topic=dead"]
    flags.append(f"--metrics-port={consumer_port}")
    with (
        start_consumer(
            kafka, description.gateway_urls, description.token, flags, tmp_path / "consumer.log"
        ) as consumer,
        subprocess.Popen(command, cwd=directory) as prometheus,
    ):
        try:
            wait_until(lambda: len(run_query("up == 1")) == 7 and len(run_query("expunge_leader_up == 1")) == 3)
            assert [name for name in metric_names if not run_query(name)] == []
            # The free space of the test's disk is unknown.
            assert [item for item in expressions if "free_bytes" not in item and run_query(item)] == []
        finally:
            prometheus.terminate()
            consumer.kill()


def list_logged_errors(path):
    """Omit the refusals of a predictor whose first process started more than a lease before the cluster's founding."""
    entries = list(map(json.loads, path.read_text().splitlines()))
    errors = [entry for entry in entries if entry["level"] == "error"]
    if errors and errors[0]["pid"] == entries[0]["pid"] and errors[0].get("required_version") in (-1, 1):
        end_time = next(entry["time"] for entry in entries if entry["message"] == "answering predictions")
        early_errors = [entry for entry in errors if entry["time"] < end_time and entry["pid"] == entries[0]["pid"]]
        # Version 1 is that of the founding.
        return [entry for entry in errors if entry not in early_errors or entry.get("required_version") not in (-1, 1)]
    return errors


def test_rolling_restart_fails_no_request_and_loses_nothing(cluster):
    with run_checked_traffic(cluster, create_records()):
        for name in NODE_NAMES:
            cluster.stop_node(name)
            cluster.start_nodes(name)
            get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory(name))
    for name in NODE_NAMES:
        assert "is killed" not in cluster.get_journal_path(name).read_text()
        for path in (cluster.get_data_directory(name) / name / "logs").glob("[!e]*.log"):
            assert list_logged_errors(path) == []


def test_status_names_what_the_stopped_nodes_ran(cluster):
    cluster.stop_node("c")
    try:
        with cluster.create_client() as client:
            etcd_url = cluster.get_url("c", "etcd")
            expected_services = ("controller on c", f"etcd at {etcd_url}", "grantor on c", "ledger on c")
            wait_until(lambda: client.get_status().unreachable_services == expected_services)
        arguments = ("--wait-healthy", "--wait-seconds", 1, "--data-directory", cluster.get_data_directory("a"))
        result = run_expunge("status", *arguments)
        assert result.returncode != 0
        assert "ledger on c" in " ".join(result.stderr.split())
        cluster.stop_node("b")
        # Without a leader, the standby's explanation takes the place of the status.
        status_url = cluster.get_url("a") + "/v1/status"
        wait_until(
            lambda: "controller on b, controller on c" in cluster.send_request(status_url, cluster.secrets.token).body
        )
    finally:
        cluster.start_nodes(*(name for name in "bc" if cluster.supervisors[name].poll() is not None))
