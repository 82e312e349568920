"""Two of three members start while a cluster with their secrets runs at two other addresses of `nodes`."""

from contextlib import ExitStack

import pytest

from tests.support.commands import run_expunge
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys += "quorum_size = 3\n"
        nodes.start_nodes("abc", "abcde")
        nodes.stop_nodes("abc")
        original_keys, nodes.cluster_keys = nodes.cluster_keys, nodes.cluster_keys + 'id = "test"\n'
        nodes.start_nodes("dex", "dex")
        nodes.cluster_keys = original_keys
        nodes.launch_nodes("ab", "abcde")
        wait_until(lambda: all("is waiting" in nodes.read_log(name) for name in "ab"))
        yield nodes


def test_resume_ignores_the_quorum_of_a_rehearsal(nodes):
    result = run_expunge("quorum", "resume", "--data-directory", nodes.directory / "a")
    assert result.returncode == 0, result.stderr
