"""The runbook of docs/operating/rotate-secrets.md."""

import asyncio
import shutil
from typing import get_args

import pytest
from msgspec.structs import replace

from expunge import Client
from expunge.client.description import read_description
from expunge.cluster.credentials import generate_secrets, read_secrets, replace_secrets, write_secrets
from expunge.cluster.etcd import restarts
from expunge.cluster.etcd.restarts import RestartCoordinator, can_spare_member
from expunge.cluster.rotation import SecretName, rotate_secret
from expunge.config import NodeConfig
from expunge.errors import InvalidInputError, UnavailableError
from expunge.privacy.receipt_page import render_page, verify_receipt
from expunge.services.authorization import Authorizer, compute_gateway_digests
from expunge.services.secrets_state import SecretsState
from expunge.storage.metadata.etcd_connection import EtcdConnection, get_managed_url, issue_managed_credentials
from tests.support.commands import get_json_output, run_expunge
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import create_records
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

STEPS = ("add", "switch", "retire")


def test_repeated_step_changes_nothing_and_skipped_step_is_refused():
    secrets = generate_secrets()
    for step, later_step in zip(STEPS, ("switch", "retire", "add"), strict=True):
        with pytest.raises(InvalidInputError, match=f"next step for internal_token is `{step}`"):
            rotate_secret(secrets, "internal_token", later_step)
        secrets = rotate_secret(secrets, "internal_token", step)
        assert rotate_secret(secrets, "internal_token", step) == secrets
    assert secrets.list_accepted_values("internal_token") == [secrets.internal_token]


def test_retire_without_an_old_value_does_not_report_a_refused_token(tmp_path):
    write_secrets(path := tmp_path / "secrets.json", generate_secrets())
    result = run_expunge("rotate-secrets", "retire", "token", "--file", path)
    assert result.returncode == 1
    assert "next step for token is `add`" in result.stderr
    for step in STEPS:
        assert get_json_output("rotate-secrets", step, "token", "--file", path)["unchanged_names"] == []
    result = run_expunge("rotate-secrets", "retire", "token", "--file", path)
    assert result.returncode == 0
    assert "Nothing changed for token" in result.stdout
    assert "refused" not in result.stdout


def test_token_that_a_released_file_lacks_works_after_the_first_step():
    secrets = rotate_secret(replace(generate_secrets(), export_token=None), "export_token", "add")
    header = f"Bearer {secrets.next_values['export_token']}".encode()
    assert Authorizer(lambda: compute_gateway_digests(secrets)).check_scope(header, "export").scopes == ("export",)


@pytest.mark.parametrize("values", [{"tombstone_key": "0" * 64}, {"token": ""}, {"receipt_key": "x" * 64}])
def test_invalid_value_of_a_rotation_is_refused(tmp_path, values):
    write_secrets(tmp_path / "secrets.json", replace(generate_secrets(), next_values=values))
    with pytest.raises(InvalidInputError):
        read_secrets(tmp_path / "secrets.json")


@pytest.mark.parametrize(("peer_count", "required_count"), [(0, 0), (1, 1), (2, 2), (3, 3), (4, 3)])
def test_etcd_member_restarts_only_if_the_others_are_a_majority_or_all_healthy(peer_count, required_count):
    assert [can_spare_member(peer_count, count) for count in range(peer_count + 1)] == [
        count >= required_count for count in range(peer_count + 1)
    ]


async def test_etcd_members_restart_one_at_a_time(monkeypatch):
    monkeypatch.setattr(restarts, "CHECK_INTERVAL_SECONDS", 0.002)
    nodes = [NodeConfig(name, base_port=8700 + 50 * index) for index, name in enumerate("abcde")]
    stopped_urls, restarted_names = set(), []

    class Peers:
        async def call_nodes(self, peers, *_):
            await asyncio.sleep(0.001)
            return {peer: SecretsState("", "", True, coordinators[peer].has_claim) for peer in peers}

        async def probe_member(self, url, timeout_seconds):
            await asyncio.sleep(0.001)
            if url in stopped_urls:
                raise UnavailableError("the member is stopped")

    def create_coordinator(node):
        peers = [peer for peer in nodes if peer != node]
        return RestartCoordinator(node, lambda: ["old", "new"], lambda: peers, Peers(), Peers())

    async def run_member(node):
        coordinators[node].running_tokens = ["old"]
        await coordinators[node].wait_for_restart()
        assert not stopped_urls
        stopped_urls.add(get_managed_url(node))
        asyncio.get_running_loop().call_later(0.02, stopped_urls.clear)
        restarted_names.append(node.name)
        coordinators[node].running_tokens = ["old", "new"]
        await coordinators[node].wait_for_restart()

    coordinators = {node: create_coordinator(node) for node in nodes}
    async with asyncio.timeout(WAIT_SECONDS), asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_member(node)) for node in nodes]
        await asyncio.sleep(0)
        while any(coordinator.is_outdated() for coordinator in coordinators.values()):
            await asyncio.sleep(0.01)
        for task in tasks:
            task.cancel()
    assert sorted(restarted_names) == list("abcde")


def test_rotation_restarts_no_node_fails_no_request_and_old_receipts_still_verify(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        old_secrets, path = cluster.secrets, tmp_path / "secrets.json"
        token_paths = {name: tmp_path / name for name in ("token", "worker_token")}
        for name, token_path in token_paths.items():
            token_path.write_text(getattr(old_secrets, name) + "\n")
        urls = [cluster.get_url(name) for name in NODE_NAMES]
        cluster.create_client = lambda: Client(urls, token_paths["token"], ca_file=cluster.ca_file)
        variables = {"EXPUNGE_GATEWAY_URLS": ",".join(urls), "EXPUNGE_CA_FILE": str(cluster.ca_file)}
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.wait_until_settled(WAIT_SECONDS)
            old_receipt = client.get_receipt(client.erase(["nobody"]).id)

        def list_pids(names):
            descriptions = [read_description(cluster.get_data_directory(name)) for name in names]
            return {process.pid for item in descriptions for process in item.processes if process.role != "etcd"}

        def install_file(*names):
            for name in names:
                shutil.copy(path, tmp_path / name / "etc")

        def wait_for_secrets(*flags):
            environment = variables | {"EXPUNGE_TOKEN_FILE": str(token_paths["token"])}
            return run_expunge("wait-secrets", "--file", path, *flags, environment=environment)

        def run_step(step):
            secrets = read_secrets(path)
            for name in get_args(SecretName):
                secrets = rotate_secret(secrets, name, step)
            replace_secrets(path, secrets)
            install_file("a")
            # Nodes at consecutive steps work together, and the command names those that are behind.
            assert "c: its file has other content" in wait_for_secrets("--wait-seconds=1").stderr
            install_file("b", "c")
            assert (result := wait_for_secrets()).returncode == 0, result.stderr

        def predict(url, token):
            return cluster.send_request(f"{url}/v1/predict", token, {"texts": ["word1"]}).status

        predictor_url, pids = cluster.get_url("b", "predictor"), list_pids("ab")
        worker_variables = variables | {"EXPUNGE_TOKEN_FILE": str(token_paths["worker_token"])}
        with (
            run_worker(tmp_path / "worker", worker_variables, "--slots=1") as worker,
            run_checked_traffic(cluster, create_records()),
        ):
            worker.read_announcement()
            run_step("add")
            for name, token_path in token_paths.items():
                token_path.write_text(read_secrets(path).next_values[name])
            tokens = read_secrets(path).list_accepted_values("predict_token")
            assert [predict(predictor_url, token) for token in tokens] == [200, 200]
            cluster.stop_node("c")
            cluster.start_nodes("c")
            run_step("switch")
            assert [predict(predictor_url, token) for token in tokens] == [200, 200]
            run_step("retire")
            assert [predict(predictor_url, token) for token in tokens] == [401, 200]
            assert worker.poll() is None

            (tmp_path / "b/etc/secrets.json").write_bytes(path.read_bytes()[:300])
            with cluster.create_client() as client:
                wait_until(lambda: "secrets_invalid" in [problem.code for problem in client.get_status().problems])
                assert list_pids("ab") == pids
                # A process that starts now gets the last valid content.
                (predictor,) = cluster.list_processes("predictor", ["b"])
                predictor.kill()
                wait_until(
                    lambda: [item.pid for item in cluster.list_processes("predictor", "b")] not in ([], [predictor.pid])
                )
                with Client(urls, tokens[1], predictor_urls=predictor_url, ca_file=cluster.ca_file) as other_client:
                    assert len(other_client.predict(["word1"], timeout_seconds=WAIT_SECONDS).scores) == 1
                install_file("b")
                wait_until(lambda: "secrets_invalid" not in [problem.code for problem in client.get_status().problems])

        assert all(getattr(old_secrets, name) not in path.read_text() for name in get_args(SecretName))
        assert cluster.send_request(f"{urls[0]}/v1/status", old_secrets.token).status == 401
        assert read_description(cluster.get_data_directory("a")).token == read_secrets(path).token
        for node in cluster.nodes.values():
            asyncio.run(check_etcd_authority(node, old_secrets, read_secrets(path)))
        with cluster.create_client() as client:
            public_keys = client.get_receipt_key().public_key_pem.encode()
            receipts = [old_receipt, client.get_receipt(user_id="nobody")]
        assert len({verify_receipt(render_page(item).encode(), public_keys).key_fingerprint for item in receipts}) == 2

        # A node that starts after `retire` has only the new values.
        cluster.stop_node("c")
        cluster.start_nodes("c")
        get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory("c"))
        assert [predict(cluster.get_url("c", "predictor"), token) for token in tokens] == [401, 200]
        assert cluster.send_request(f"{urls[2]}/v1/status", old_secrets.token).status == 401


async def check_etcd_authority(node, old_secrets, new_secrets):
    """Both clients trust the member, so only its own authorities can refuse one."""
    url, credentials = get_managed_url(node), issue_managed_credentials(node, new_secrets)
    old_credentials = issue_managed_credentials(node, old_secrets)._replace(ca_certificate=credentials.ca_certificate)
    connection, old_connection = (EtcdConnection(lambda: [url], item) for item in (credentials, old_credentials))
    await connection.probe_member(url, WAIT_SECONDS)
    with pytest.raises(UnavailableError, match="UNAVAILABLE"):
        await old_connection.probe_member(url, WAIT_SECONDS)
    await connection.close()
    await old_connection.close()
