"""A node keeps the endpoint that its peers have left, and its probe has no result yet."""

from contextlib import ExitStack

from expunge.services.peer_storage import CONFIRMED_BUCKET_FILE_NAME
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet
from tests.system.test_upload_endpoint_check import RECORD, has_record, set_endpoint


def refuse_probes(request):
    """This holds the node in the state that it has while its peers are down."""
    return (403, "AccessDenied") if request.command == "PUT" and "-probes/" in request.key else None


def test_store_uploads_nothing_to_a_bucket_that_its_peers_have_left(tmp_path, mock_s3):
    with run_mock_s3() as new_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.client_name = "d"
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("abcd", "abcd")
        wait_until((nodes.directory / "d" / CONFIRMED_BUCKET_FILE_NAME).exists)
        nodes.stop_nodes("abcd")
        new_s3.objects, mock_s3.intercept_request = mock_s3.objects.copy(), refuse_probes
        set_endpoint(nodes, new_s3)
        nodes.start_nodes("abc", "abcd")
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("d", "abcd")
        with nodes.create_client() as client:
            client.ingest([RECORD])
        assert (has_record(mock_s3), has_record(new_s3)) == (False, True)
