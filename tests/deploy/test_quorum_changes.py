"""Quorums of five, and changes of the quorum, on real processes."""

import json
import os
import re
import shutil
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from expunge.cluster.temporary import TemporaryCluster
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import declare_disks_destroyed
from tests.support.machines import MachineCluster
from tests.support.restores import start_etcd
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until


def run_command(cluster: MachineCluster, node_name: str, *arguments: object):
    return get_json_output(*arguments, "--data-directory", cluster.get_data_directory(node_name))


def list_roles(cluster: MachineCluster, name: str) -> set[str]:
    description = json.loads((cluster.get_data_directory(name) / "cluster.json").read_text())
    return {process["role"] for process in description["processes"]}


def ingest_records(cluster: MachineCluster) -> None:
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)


def test_three_grow_to_five_while_serving_and_then_resume_without_two_founders(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        ingest_records(cluster)
        for name in "de":
            cluster.install_node(name)
        # The configuration of e lists five nodes, so e would found a quorum of five if its peers had none.
        cluster.start_nodes("d", "e")
        wait_until(lambda: len(run_command(cluster, "a", "status", "--wait-healthy")["nodes"]) == 5)
        assert "controller" not in list_roles(cluster, "e")
        with run_checked_traffic(cluster, create_records()):
            assert run_command(cluster, "a", "quorum", "add", "d")["members"] == list("abcd")
            assert run_command(cluster, "a", "quorum", "add", "e")["members"] == list("abcde")
        with cluster.create_client() as client:
            erasure = client.erase(["u239"], wait="retrained")
            expected_digests = get_settled_digests(client)
            cluster.kill_nodes(*"abcde")
            cluster.start_nodes(*"bcde")
            wait_until(lambda: len(client.get_status().unreachable_services) == 4)
            cluster.kill_nodes("b")
            assert client.get_erasure(erasure.id).state in ("retrained", "purged")
            # A model that was only in memory when every node was killed is trained again.
            assert get_settled_digests(client) == expected_digests
            assert client.erase(["u238"]).state != "queued"


def test_node_becomes_a_member_only_once_the_archive_names_it(tmp_path):
    with MachineCluster(tmp_path) as cluster, cluster.create_client() as client, ThreadPoolExecutor() as executor:
        cluster.start_nodes()
        ingest_records(cluster)
        cluster.install_node("d")
        cluster.start_nodes("d")
        wait_until(lambda: len(run_command(cluster, "a", "status", "--wait-healthy")["nodes"]) == 4)
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        addition = executor.submit(run_command, cluster, "a", "quorum", "add", "d")
        wait_until(lambda: addition.done() or "has not recorded d" in (client.get_status().quorum.wait_reason or ""))
        assert client.get_status().quorum.members == list("abc")
        (tmp_path / "unmounted").rename(tmp_path / "archive")
        assert addition.result()["members"] == list("abcd")


@pytest.mark.parametrize("has_managed_etcd", [True, False])
def test_lost_member_is_replaced_at_a_new_address_and_one_command_resumes_two_of_three(tmp_path, has_managed_etcd):
    with ExitStack() as resources:
        keys = "" if has_managed_etcd else f"etcd_endpoints = [{start_etcd(tmp_path / 'etcd', resources)!r}]"
        cluster = resources.enter_context(MachineCluster(tmp_path, keys))
        cluster.start_nodes()
        ingest_records(cluster)
        result = run_expunge("quorum", "remove", "c", "--data-directory", cluster.get_data_directory("a"))
        assert result.returncode == 1 and "fewer than 3 members" in result.stderr
        with cluster.create_client() as client:
            erasure = client.erase(["u0"], wait="purged")
        cluster.kill_nodes("c")
        cluster.install_node("c")
        cluster.start_nodes("c")
        with cluster.create_client() as client:
            predictors_url = f"{cluster.get_url('a')}/v1/predictors"
            new_url = cluster.get_url("c", "predictor")
            wait_until(lambda: new_url in cluster.send_request(predictors_url, cluster.secrets.token).body)
            assert run_command(cluster, "a", "quorum", "add", "c")["members"] == list("abc")
            declare_disks_destroyed(client)
            run_command(cluster, "a", "status", "--wait-healthy")

            cluster.kill_nodes(*"abc")
            shutil.copy(tmp_path / "expunge.toml", tmp_path / "b" / "etc")
            cluster.launch_nodes("b", "c")
            arguments = ("quorum", "resume", "--data-directory", cluster.get_data_directory("c"))
            wait_until(lambda: run_expunge(*arguments).returncode == 0)
            cluster.wait_until_listening("b", "c")
            assert client.get_erasure(erasure.id).state == "purged"
            client.erase(["u1"])
            assert get_settled_digests(client) == compute_expected_digests(remove_users(create_records(), ["u0", "u1"]))


def test_removal_that_would_stop_a_service_is_refused(tmp_path):
    with MachineCluster(tmp_path, node_names="abcde") as cluster:
        cluster.start_nodes()
        leader_name = run_command(cluster, "a", "status", "--wait-healthy")["leader_node"]
        removed_name, stalled_name, lost_name, _ = (name for name in cluster.nodes if name != leader_name)
        cluster.kill_nodes(lost_name)
        description = json.loads((cluster.get_data_directory(stalled_name) / "cluster.json").read_text())
        pids = [item["pid"] for item in description["processes"] if item["role"] == "etcd"]
        url = f"{cluster.get_url(leader_name)}/v1/quorum/{removed_name}"

        def request_removal():
            reply = cluster.send_request(url, cluster.secrets.token, method="DELETE")
            assert reply.status in (400, 503), reply.body
            return reply.body

        for service, pid in (("etcd", pids[0]), ("grantor", description["grantors"][0]["pid"])):
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda service=service: f"need the service {service}" in request_removal())
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: cluster.send_request(url, cluster.secrets.token, method="DELETE").status == 202)


def read_stored_etcd_members(cluster: MachineCluster, name: str) -> list[dict]:
    """The few members fit into the root page of etcd's bbolt file. Its newer header names that page."""
    data = (cluster.get_data_directory(name) / name / "etcd/member/snap/db").read_bytes()
    (page_size,) = struct.unpack_from("<I", data, 24)
    root_index, _ = max((struct.unpack_from("<Q24xQ", data, 32 + i * page_size) for i in range(2)), key=lambda x: x[1])
    (overflow_count,) = struct.unpack_from("<I", data, root_index * page_size + 12)
    page = data[root_index * page_size :][: (1 + overflow_count) * page_size]
    return list(map(json.loads, re.findall(rb'{"id":\d+,"peerURLs":[^}]*}', page)))


def test_node_that_joins_beside_a_lost_member_is_stored_as_a_voter(tmp_path):
    """etcd 3.5.1 to 3.5.19 do not store a promotion, and 3.6 then takes the member for a learner."""
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        cluster.install_node("d")
        cluster.start_nodes("d")
        wait_until(lambda: len(run_command(cluster, "a", "status", "--wait-healthy")["nodes"]) == 4)
        cluster.kill_nodes("c")
        assert run_command(cluster, "a", "quorum", "add", "d")["members"] == list("abcd")
        with cluster.create_client() as client:
            assert client.erase(["u0"]).state != "queued"
        for name in "abd":
            wait_until(
                lambda name=name: (
                    [item.get("isLearner") for item in read_stored_etcd_members(cluster, name)] == [None] * 4
                )
            )


def test_changes_continue_after_every_machine_is_killed_in_each_stage(tmp_path):
    def read_generation():
        paths = (cluster.get_data_directory(name) / "quorum.json" for name in cluster.nodes)
        return max(json.loads(path.read_text())["quorum"]["generation"] for path in paths)

    with MachineCluster(tmp_path, node_names="abcd") as cluster:
        cluster.start_nodes()
        ingest_records(cluster)
        with cluster.create_client() as client:
            client.erase(["u0"])
            for method, name, expected_names in (("PUT", "d", "abcd"), ("DELETE", "a", "bcd")):
                first_generation = read_generation()
                assert (
                    cluster.send_request(
                        f"{cluster.get_url('b')}/v1/quorum/{name}", cluster.secrets.token, method=method
                    ).status
                    == 202
                )
                for generation in (first_generation + 1, first_generation + 2):
                    wait_until(lambda generation=generation: read_generation() >= generation)
                    cluster.kill_nodes(*"abcd")
                    cluster.launch_nodes(*"abcd")
                wait_until(lambda generation=first_generation + 3: read_generation() == generation)
                cluster.wait_until_listening(*"abcd")
                assert client.get_status().quorum.members == list(expected_names)
            wait_until(lambda: not client.get_status().unreachable_services)
            wait_until(lambda: list_roles(cluster, "a") == {"gateway", "predictor", "store", "trainer"})
            cluster.kill_nodes("b")
            client.erase(["u1"])
            assert get_settled_digests(client) == compute_expected_digests(remove_users(create_records(), ["u0", "u1"]))


def test_wiped_member_with_an_incompatible_etcd_is_refused(tmp_path, monkeypatch):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        cluster.stop_node("c")
        shutil.rmtree(cluster.get_data_directory("c"))
        (tmp_path / "etcd").write_text("#!/bin/sh\necho 'etcd Version: 3.99.0'\n")
        (tmp_path / "etcd").chmod(0o700)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        cluster.launch_nodes("c")
        assert cluster.supervisors["c"].wait(WAIT_SECONDS) == 1
        assert "etcd 3.99 cannot join members that run etcd 3." in cluster.get_journal_path("c").read_text()


def test_restore_uses_the_current_members_after_the_metadata_store_is_lost(tmp_path):
    with TemporaryCluster(tmp_path, create_config(), node_count=4, metadata="etcd") as cluster:
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.add_quorum_member("node-3")
            members = client.remove_quorum_member("node-0").members
            client.erase(["u0"])
        cluster.stop()
        for directory in [*tmp_path.glob("node-*/etcd"), tmp_path / "node-0" / "ledger"]:
            shutil.rmtree(directory)
        get_json_output("restore", "--from-disks", "--data-directory", tmp_path)
        cluster.start()
        with cluster.create_client() as client:
            assert get_settled_digests(client) == compute_expected_digests(remove_users(create_records(), ["u0"]))
            assert client.add_quorum_member("node-0").members == [*members, "node-0"]
