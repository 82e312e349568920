"""A node with another bucket of the same name, whose probe has no result yet."""

from contextlib import ExitStack

import pytest

from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-s3-node-runs-before-its-probe.md")
def test_node_does_not_join_before_the_quorum_sees_its_bucket(tmp_path, mock_s3):
    with run_mock_s3() as other_s3, ExitStack() as resources:
        nodes, probe_keys = NodeSet(tmp_path, resources), set()

        def refuse_probes(request):
            """This holds the node in the state that it has while its peers are down."""
            if request.command == "PUT" and "-probes/" in request.key:
                probe_keys.add(request.key)
                return (403, "AccessDenied")
            return None

        archive_key, other_s3.intercept_request = nodes.cluster_keys, refuse_probes
        nodes.cluster_keys = archive_key + format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
        nodes.start_nodes("abc", "abc")
        nodes.cluster_keys = archive_key + format_s3_config(other_s3.config).removeprefix("[cluster]\n")
        nodes.launch_nodes("d", "abcd")
        with nodes.create_client() as client:
            wait_until(
                lambda: nodes.supervisors["d"].poll() or len(probe_keys) > 6 or len(client.get_status().nodes) > 3
            )
            assert len(client.get_status().nodes) == 3
