"""A node without a record of its last bucket probe starts with another bucket."""

import signal
from contextlib import ExitStack, suppress

import psutil

from expunge.errors import UnavailableError
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet
from tests.system.test_upload_endpoint_check import RECORD, has_record, set_endpoint


def test_upgraded_store_uploads_nothing_to_another_bucket_while_its_peers_are_silent(tmp_path, mock_s3):
    with run_mock_s3() as other_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.client_name = "d"
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("abcd", "abcd")
        nodes.stop_nodes("d")
        (nodes.directory / "d" / "confirmed-bucket").unlink(missing_ok=True)  # Release 0.6.0 wrote none.
        other_s3.objects = mock_s3.objects.copy()
        supervisors = [psutil.Process(nodes.supervisors[name].pid) for name in "abc"]
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
            resources.callback(supervisor.send_signal, signal.SIGCONT)
        wait_until(lambda: all(supervisor.status() == psutil.STATUS_STOPPED for supervisor in supervisors))
        set_endpoint(nodes, other_s3)
        nodes.start_nodes("d", "abcd")
        with nodes.create_client() as client, suppress(UnavailableError):
            client.ingest([RECORD])
        assert not has_record(other_s3)
