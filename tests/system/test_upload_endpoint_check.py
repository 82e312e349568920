"""A store compares its endpoint with those of its peers before its first upload."""

import signal
import time
from contextlib import ExitStack, suppress

import psutil

from expunge.errors import UnavailableError
from expunge.services.peer_storage import CONFIRMED_BUCKET_FILE_NAME, PROBE_TIMEOUT_SECONDS
from tests.support.disks import create_canary
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet

RECORD = create_canary("ann")


def set_endpoint(nodes, server):
    nodes.cluster_keys = 'ledger_archive = "archive"\n' + format_s3_config(server.config).removeprefix("[cluster]\n")


def has_record(server):
    return any(RECORD["text"].encode() in data for data in server.objects.copy().values())


def test_store_uploads_nothing_to_another_bucket_while_no_peer_reports_its_endpoint(tmp_path, mock_s3):
    with run_mock_s3() as other_s3, ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.client_name = "d"
        set_endpoint(nodes, mock_s3)
        nodes.start_nodes("abcd", "abcd")
        wait_until((nodes.directory / "d" / CONFIRMED_BUCKET_FILE_NAME).exists)
        nodes.stop_nodes("d")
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


def test_slow_bucket_accepts_records_through_one_endpoint_for_each_node(tmp_path):
    def delay_write(request):
        if request.command == "PUT":
            time.sleep(PROBE_TIMEOUT_SECONDS + 1.5)

    with ExitStack() as resources:
        servers, objects = {name: resources.enter_context(run_mock_s3()) for name in "abc"}, {}
        nodes = NodeSet(tmp_path, resources)
        for name, server in servers.items():
            server.objects = objects
            set_endpoint(nodes, server)
            nodes.launch_nodes(name, "abc")
        wait_until(lambda: all(map(nodes.is_listening, "abc")), 400)
        for server in servers.values():
            server.intercept_request = delay_write
        with nodes.create_client() as client, suppress(UnavailableError):
            client.ingest([RECORD])
        assert has_record(servers["c"])
