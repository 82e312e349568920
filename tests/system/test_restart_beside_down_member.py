"""One of three members is down, and another one restarts."""

from contextlib import ExitStack

import pytest

from expunge.services.store.catalog_copy import read_disk_catalog
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def test_cluster_resumes_after_a_clean_restart(nodes):
    nodes.start_nodes("abc", "abc")
    wait_until(lambda: read_disk_catalog(str(nodes.directory / "b" / "b")))
    with nodes.create_client() as client:
        client.erase(["u0"])
        nodes.stop_nodes("a")
        client.erase(["u1"])
    nodes.stop_nodes("b")
    assert "start this node within" in nodes.read_log("b")
    nodes.launch_nodes("b", "abc")
    wait_until(lambda: nodes.is_listening("b"))
    assert count_suppressed_records(nodes, "u1") == 1
    with nodes.create_client() as client:
        client.erase(["u2"])
