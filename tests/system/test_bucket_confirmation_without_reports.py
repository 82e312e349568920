"""A node keeps the endpoint that its peers have left, and no peer reports its endpoint."""

import signal
from contextlib import ExitStack, suppress

import psutil

from expunge.errors import UnavailableError
from expunge.services.peer_storage import CONFIRMED_BUCKET_FILE_NAME
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet
from tests.system.test_upload_endpoint_check import RECORD, has_record, set_endpoint


def test_store_uploads_nothing_to_the_previous_bucket_while_no_peer_answers(tmp_path, mock_s3):
    with run_mock_s3() as new_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.client_name = "d"
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("abcd", "abcd")
        wait_until((nodes.directory / "d" / CONFIRMED_BUCKET_FILE_NAME).exists)
        nodes.stop_nodes("abcd")
        new_s3.objects = mock_s3.objects.copy()
        set_endpoint(nodes, new_s3)
        nodes.start_nodes("abc", "abcd")
        supervisors = [psutil.Process(nodes.supervisors[name].pid) for name in "abc"]
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
            resources.callback(supervisor.send_signal, signal.SIGCONT)
        wait_until(lambda: all(supervisor.status() == psutil.STATUS_STOPPED for supervisor in supervisors))
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("d", "abcd")
        with nodes.create_client() as client, suppress(UnavailableError):
            client.ingest([RECORD])
        assert not has_record(mock_s3)
