"""A node with another bucket of the same name, whose probe has no result yet."""

from contextlib import ExitStack

from tests.support.disks import create_canary
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_cluster_identity import NodeSet


def test_node_uploads_no_record_before_the_quorum_sees_its_bucket(tmp_path, mock_s3):
    with run_mock_s3() as other_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)

        def refuse_probes(request):
            """This holds the node in the state that it has while its peers are down."""
            return (403, "AccessDenied") if request.command == "PUT" and "-probes/" in request.key else None

        archive_key, other_s3.intercept_request, nodes.client_name = nodes.cluster_keys, refuse_probes, "d"
        nodes.cluster_keys = archive_key + format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
        nodes.start_nodes("abcd", "abcd")
        nodes.stop_nodes("d")
        other_s3.objects = mock_s3.objects.copy()
        nodes.cluster_keys = archive_key + format_s3_config(other_s3.config).removeprefix("[cluster]\n")
        nodes.start_nodes("d", "abcd")
        record = create_canary("ann")
        with nodes.create_client() as client:
            assert client.ingest([record]).accepted == 1
        assert not any(record["text"].encode() in data for data in other_s3.objects.copy().values())
        assert any(record["text"].encode() in data for data in mock_s3.objects.copy().values())
        other_s3.intercept_request = lambda request: None
        assert nodes.supervisors["d"].wait(WAIT_SECONDS) == 1
        assert "they use another bucket" in nodes.read_log("d")
