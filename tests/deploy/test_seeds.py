"""Nodes that share one configuration with seeds, on real processes."""

import json
import re
import shutil
import socket

from tests.support.commands import get_json_output
from tests.support.disks import create_canary
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until

RECORDS = [*create_records(60), create_canary("erased-user")]


class SeededCluster(MachineCluster):
    """`a`, `b` and `c` are the seeds, and `d` is in no file. All have one certificate."""

    def __init__(self, directory):
        super().__init__(directory, node_names="abcd")
        self.config_path = directory / "expunge.toml"
        seeds = [f"127.0.0.1:{self.nodes[name].base_port}" for name in "abc"]
        self.config_path.write_text(re.sub(r"(?s)nodes = \[.*?\]", f"seeds = {seeds}", self.config_path.read_text()))
        certificates = directory / "certificates"
        arguments = ["--config", self.config_path, "--output", certificates, "--shared-name", "127.0.0.1"]
        get_json_output("init-certificates", *arguments)
        shutil.copytree(certificates / "shared", directory / "tls")
        self.flags = []

    def list_node_arguments(self, name):
        return [
            *("node", "--config", self.config_path, "--data-directory", self.get_data_directory(name)),
            *("--name", name, "--advertise-address", f"127.0.0.1:{self.nodes[name].base_port}"),
            *("--zone", f"zone-{name}", "--log-to-stdout", *self.flags),
        ]

    def read_log(self, name):
        return [json.loads(line) for line in self.get_journal_path(name).read_text().split("\n")[:-1]]

    def wait_for_message(self, name, text):
        wait_until(lambda: any(text in record.get("message", "") for record in self.read_log(name)))


def test_seeds_found_one_cluster_and_never_an_empty_one_over_it(tmp_path):
    with SeededCluster(tmp_path) as cluster, cluster.create_client() as client:
        cluster.launch_nodes("d")
        cluster.wait_for_message("d", "have not founded the cluster")
        cluster.start_nodes("a", "b", "c")
        client.ingest(RECORDS)
        status = wait_until(lambda: len((status := client.get_status()).nodes) == 4 and status)
        assert [node.zone for node in status.nodes] == [f"zone-{name}" for name in "abcd"]
        assert sorted(status.quorum.members) == ["a", "b", "c"]
        client.erase(["erased-user"]).wait_until("purged", WAIT_SECONDS)
        assert {"store", "gateway", "controller", "trainer"} <= {item.get("role") for item in cluster.read_log("a")}
        for name in cluster.nodes:
            log_text = cluster.get_journal_path(name).read_text()
            assert "erased-user" not in log_text and not any(record["text"] in log_text for record in RECORDS)

        cluster.kill_nodes(*"abcd")
        for name in "abc":
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.launch_nodes("a", "b", "c")
        for name in "abc":
            cluster.wait_for_message(name, "the cluster exists")
        for name in "abc":
            cluster.stop_node(name)
            assert not (cluster.get_data_directory(name) / "quorum.json").exists()


def test_listed_node_with_an_empty_disk_waits_for_its_bucket_until_it_is_stopped(tmp_path):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        table = (
            f'[cluster.ledger_archive]\nendpoint = "http://127.0.0.1:{closed_port.getsockname()[1]}"\n'
            'bucket = "archive"\naccess_key_id = "id"\nsecret_access_key = "key"\n'
        )
        with MachineCluster(tmp_path, extra_tables=table) as cluster:
            cluster.launch_nodes("a")
            wait_until(lambda: "waiting to start" in cluster.get_journal_path("a").read_text())
            cluster.stop_node("a")
