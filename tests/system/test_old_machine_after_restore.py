"""A member of the lost quorum returns with its disk after a restore on new machines."""

from contextlib import ExitStack

import pytest

from expunge.cluster.ports import reserve_ports
from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.ingest([create_canary("early")])
        nodes.run_command("backup", "--output", tmp_path / "backup")
        nodes.stop_nodes("abc")
        nodes.client_name, nodes.ports["f"] = "d", reserve_ports(1, resources)
        nodes.start_nodes("defx", "defx", "--restore")
        flags = ["--backup", tmp_path / "backup", "--allow-lost-ledger"]
        run_expunge("restore", "--config", tmp_path / "d.toml", *flags).check_returncode()
        nodes.stop_nodes("defx")
        nodes.start_nodes("defx", "defx")
        with nodes.create_client() as client:
            client.ingest([create_canary("new")])
        nodes.run_command("quorum", "add", "x")
        yield nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-quorum-old-machine-does-not-join.md")
def test_old_member_joins_the_restored_cluster(nodes):
    nodes.launch_nodes("a", "defxa")
    with nodes.create_client() as client:
        wait_until(lambda: "a" in [node.name for node in client.get_status().nodes], 30)
