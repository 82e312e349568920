"""A node reads a quorum record that has a higher history number, and only the addresses of another cluster."""

from contextlib import ExitStack

import pytest

from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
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
