"""A member that joined the quorum after a snapshot starts again after the other members were rolled back."""

import shutil
from contextlib import ExitStack

import pytest

from tests.support.disks import replace_directory
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-quorum-member-from-abandoned-history.md")
def test_member_that_was_added_after_the_snapshot_leaves_the_recovered_quorum_intact(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.start_nodes("abc", "abc")
        with nodes.create_client() as client:
            client.erase(["u0"])
        nodes.stop_nodes("abc")
        for name in "abc":
            shutil.copytree(tmp_path / name, tmp_path / f"snapshot-{name}")
        nodes.start_nodes("abcd", "abcd")
        with nodes.create_client() as client:
            wait_until(lambda: len(client.get_status().nodes) == 4)
            client.add_quorum_member("d")
        nodes.stop_nodes("abcd")
        for name in "abc":
            replace_directory(tmp_path / name, tmp_path / f"snapshot-{name}")
        nodes.start_nodes("abc", "abcd")
        with nodes.create_client() as client:
            client.erase(["u1"])
            nodes.launch_nodes("d", "abcd")
            wait_until(lambda: nodes.supervisors["d"].poll() or (tmp_path / "d" / "cluster.json").exists())
            quorum_path = tmp_path / "c" / "quorum.json"
            assert '"d"' not in quorum_path.read_text(), "c has adopted the record of the abandoned history"
