"""A node reads a quorum record that has a higher history number, and only the addresses of another cluster."""

from contextlib import ExitStack

import pytest

from expunge.cluster.ports import reserve_ports
from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from faults.cluster import read_prefix_name
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def read_quorum(nodes, name):
    return read_quorum_file(nodes.directory / name / QUORUM_FILE_NAME).quorum


def test_restarted_member_keeps_its_quorum_if_a_copy_runs_at_a_listed_address(nodes):
    nodes.start_nodes("abc", "abcd")
    members = read_quorum(nodes, "a").members
    nodes.start_nodes("dex", "dex")  # Like a rehearsal, this cluster has the same secrets.
    wait_until(lambda: read_quorum(nodes, "d").history_number)
    nodes.stop_nodes("a")
    history_number = read_quorum(nodes, "a").history_number
    nodes.launch_nodes("a", "abcd")
    wait_until(lambda: read_quorum(nodes, "a").history_number > history_number)
    assert read_quorum(nodes, "a").members == members, "a has adopted the quorum of the copy"


def test_member_that_starts_alone_ignores_a_copy_with_a_higher_generation(nodes):
    nodes.start_nodes("abc", "abcd")
    members = read_quorum(nodes, "a").members
    nodes.stop_nodes("abc")
    original_keys, nodes.cluster_keys, nodes.client_name = nodes.cluster_keys, 'ledger_archive = "other-archive"\n', "d"
    with ExitStack() as resources:
        nodes.ports["f"] = reserve_ports(1, resources)
        nodes.start_nodes("dexf", "dexf")
        with nodes.create_client() as client:
            wait_until(lambda: client.get_status().health == "healthy")
        nodes.run_command("quorum", "add", "f")
        nodes.cluster_keys, nodes.client_name = original_keys, "c"
        nodes.launch_nodes("a", "abcd")
        wait_until(lambda: "is waiting" in nodes.read_log("a") or read_quorum(nodes, "a").members != members)
        assert read_quorum(nodes, "a").members == members, "a has adopted the quorum of the copy"
        nodes.start_nodes("bc", "abcd")
        assert [read_quorum(nodes, name).members for name in "abc"] == [members] * 3


def test_empty_member_that_reaches_only_a_copy_waits_for_its_peers(nodes, garage):
    bucket_keys = garage.format_config().removeprefix("[cluster]\n")
    nodes.cluster_keys += bucket_keys
    nodes.start_nodes("abc", "abcd")
    members = read_quorum(nodes, "a").members
    nodes.stop_nodes("abc")
    nodes.wipe_nodes("a")
    original_keys, nodes.cluster_keys = nodes.cluster_keys, 'id = "test"\n' + nodes.cluster_keys
    nodes.start_nodes("dex", "dex")
    nodes.cluster_keys = original_keys
    nodes.launch_nodes("a", "abcd")
    wait_until(lambda: any(text in nodes.read_log("a") for text in ("waiting for ['b', 'c']", "members are d")))
    assert "members are d" not in nodes.read_log("a"), "a has adopted the quorum of the copy"
    assert read_prefix_name(nodes.directory / "a") == read_prefix_name(nodes.directory / "b")
    nodes.start_nodes("bc", "abcd")
    wait_until(lambda: nodes.is_listening("a"))
    assert read_quorum(nodes, "a").members == members
