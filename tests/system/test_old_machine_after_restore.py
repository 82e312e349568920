"""A member of the lost quorum returns with its disk after a restore on new machines."""

from contextlib import ExitStack

import pytest

from expunge.cluster.ports import reserve_ports
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, declare_disks_destroyed, find_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet
from tests.system.test_quorum_of_another_cluster import read_quorum


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("early")])
            nodes.run_command("backup", "--output", tmp_path / "backup")
            client.ingest([create_canary("late")])
        nodes.stop_nodes("abc")
        nodes.client_name, nodes.ports["f"] = "d", reserve_ports(1, resources)
        nodes.start_nodes("defx", "defx", "--restore")
        flags = ["--backup", tmp_path / "backup", "--allow-lost-ledger", "--replace"]
        run_expunge("restore", "--config", tmp_path / "d.toml", *flags).check_returncode()
        nodes.stop_nodes("defx")
        nodes.start_nodes("defx", "defx")
        with nodes.create_client() as client:
            client.ingest([create_canary("new")])
        yield nodes


def test_old_member_joins_the_restored_cluster(nodes):
    nodes.run_command("quorum", "add", "x")
    nodes.launch_nodes("a", "defxa")
    with nodes.create_client() as client:
        wait_until(lambda: "a" in [node.name for node in client.get_status().nodes], 30)


def test_old_member_joins_an_unchanged_quorum_after_the_merge_of_its_disk(nodes, tmp_path):
    nodes.stop_nodes("defx")
    nodes.launch_nodes("a", "defxa", "--restore")
    nodes.start_nodes("defx", "defxa", "--restore")
    wait_until(lambda: nodes.is_listening("a"))
    result = get_json_output("restore", "--config", tmp_path / "d.toml", "--from-disks")
    assert (result["record_count"], result["unread_nodes"]) == (3, [])
    nodes.stop_nodes("defxa")
    assert read_quorum(nodes, "a").members == read_quorum(nodes, "d").members
    nodes.start_nodes("defxa", "defxa")
    with nodes.create_client() as client:
        declare_disks_destroyed(client, disk_count=2)  # Those of b and c.
        assert client.erase(["early", "late", "new"], wait="purged").matched_records == 3
    assert not find_canary(tmp_path / "a", "late")
