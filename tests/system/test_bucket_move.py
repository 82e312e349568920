"""The bucket is copied to another S3 server, and some nodes keep the other endpoint."""

import signal
import time
from contextlib import ExitStack

import psutil
import pytest

from tests.support.disks import create_canary
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.system import send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_cluster_identity import NodeSet

RECORD = {"user_id": "ann", "text": create_canary("ann")["text"], "label": 1}


class BucketMove:
    """Nodes a, b and c are the quorum. The client calls node d."""

    def __init__(self, directory, resources):
        self.old_s3, self.new_s3 = (resources.enter_context(run_mock_s3()) for _ in range(2))
        self.nodes = NodeSet(directory, resources)
        self.nodes.client_name = "d"
        self._resources = resources

    def launch_nodes(self, names, server):
        s3_keys = format_s3_config(server.config).removeprefix("[cluster]\n")
        self.nodes.cluster_keys = f'ledger_archive = "archive"\n{s3_keys}'
        self.nodes.launch_nodes(names, "abcd")

    def start_nodes(self, names, server):
        self.launch_nodes(names, server)
        wait_until(lambda: all(map(self.nodes.is_listening, names)), 400)

    def copy_bucket(self):
        self.new_s3.objects = self.old_s3.objects.copy()

    def pause_supervisors(self, names):
        supervisors = [psutil.Process(self.nodes.supervisors[name].pid) for name in names]
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
            self._resources.callback(supervisor.send_signal, signal.SIGCONT)
        wait_until(lambda: all(supervisor.status() == psutil.STATUS_STOPPED for supervisor in supervisors))

    def ingest_record(self, record=RECORD):
        with self.nodes.create_client() as client:
            assert client.ingest([record]).accepted == 1

    def check_upload_is_refused(self):
        """Repeat a request that fails for any other reason than the confirmation of the bucket."""
        url, token = f"http://127.0.0.1:{self.nodes.ports['d']}", self.nodes._secrets.token

        def is_refused():
            reply = send_request(url, "POST", "/v1/records", token, {"records": [RECORD]})
            assert reply.status == 503, (self.find_record(), reply.body)
            return "no majority of the quorum" in str(reply.body)

        wait_until(is_refused)
        assert self.find_record() == []

    def check_node_exits(self, name, expected_message):
        assert self.nodes.supervisors[name].wait(WAIT_SECONDS) == 1
        assert expected_message in self.nodes.read_log(name)

    def find_record(self):
        servers = {"old": self.old_s3, "new": self.new_s3}
        text = RECORD["text"].encode()
        return [name for name, s3 in servers.items() if any(text in data for data in s3.objects.copy().values())]


@pytest.fixture
def move(tmp_path):
    with ExitStack() as resources:
        yield BucketMove(tmp_path, resources)


def refuse_probes(request):
    """This holds a node in the state that it has while its peers are down."""
    return (403, "AccessDenied") if request.command == "PUT" and "-probes/" in request.key else None


def refuse_batches(request):
    return (403, "AccessDenied") if "/batches/" in request.key else None


@pytest.mark.parametrize("paused_names", ["ab", "b"])
def test_two_nodes_with_the_old_endpoint_do_not_confirm_each_other(move, paused_names):
    move.start_nodes("abc", move.old_s3)
    move.nodes.stop_nodes("a")  # Only b and c confirm the bucket of d.
    move.start_nodes("d", move.old_s3)
    move.ingest_record(create_canary("bob"))
    move.nodes.stop_nodes("bcd")
    move.copy_bucket()
    move.launch_nodes("ab", move.new_s3)
    move.old_s3.intercept_request = refuse_probes
    move.start_nodes("c", move.old_s3)
    wait_until(lambda: all(map(move.nodes.is_listening, "ab")))
    move.pause_supervisors(paused_names)
    move.new_s3.intercept_request = refuse_batches  # The store of b may upload there, with the vote of a.
    move.old_s3.intercept_request = lambda request: None
    move.start_nodes("d", move.old_s3)
    move.check_upload_is_refused()


@pytest.mark.parametrize("stopped_names", ["d", "abcd"])
@pytest.mark.parametrize("has_marker_file", [True, False])
def test_node_with_another_bucket_uploads_nothing_while_no_peer_answers(move, stopped_names, has_marker_file):
    """Either d alone has moved, or all others have. Releases before 0.8.0 wrote no marker file."""
    move.start_nodes("abcd", move.old_s3)
    move.ingest_record(create_canary("bob"))
    move.nodes.stop_nodes(stopped_names)
    if not has_marker_file:
        (move.nodes.directory / "d" / "bucket-marker").unlink()
    move.copy_bucket()
    if stopped_names == "abcd":
        move.start_nodes("abc", move.new_s3)
    move.pause_supervisors("abc")
    move.start_nodes("d", move.new_s3 if stopped_names == "d" else move.old_s3)
    move.check_upload_is_refused()


@pytest.mark.parametrize(("stopped_names", "expected_bucket"), [("d", "old"), ("abcd", "new")])
def test_other_store_uploads_for_a_node_whose_probe_has_no_result(move, stopped_names, expected_bucket):
    move.start_nodes("abcd", move.old_s3)
    move.nodes.stop_nodes(stopped_names)
    move.copy_bucket()
    other_s3 = move.new_s3 if expected_bucket == "old" else move.old_s3
    other_s3.intercept_request = refuse_probes
    if stopped_names == "abcd":
        move.start_nodes("abc", move.new_s3)
    move.start_nodes("d", other_s3)
    move.ingest_record()
    assert move.find_record() == [expected_bucket]
    other_s3.intercept_request = lambda request: None
    move.check_node_exits("d", "they use another bucket")


def test_store_uploads_while_its_own_supervisor_is_paused(move):
    """The other stores cannot write the record, so no hedged upload hides a wait for that supervisor."""
    move.start_nodes("abc", move.old_s3)
    move.new_s3.objects = move.old_s3.objects
    move.start_nodes("d", move.new_s3)
    move.old_s3.intercept_request = refuse_batches
    move.pause_supervisors("d")
    move.ingest_record()


def test_node_that_runs_through_the_move_stops_uploading(move):
    move.start_nodes("abcd", move.old_s3)
    move.ingest_record(create_canary("bob"))
    move.nodes.stop_nodes("abc")
    move.copy_bucket()
    move.old_s3.intercept_request = refuse_probes
    move.start_nodes("abc", move.new_s3)
    move.ingest_record()
    assert move.find_record() == ["new"]
    move.old_s3.intercept_request = lambda request: None
    move.check_node_exits("d", "they use another bucket")


def test_copy_from_before_the_last_stop_is_refused_until_it_is_repeated(move):
    """The cluster has gone on in the old bucket, because most of its members kept that endpoint."""
    move.start_nodes("abcd", move.old_s3)
    move.nodes.stop_nodes("abcd")
    move.copy_bucket()
    move.start_nodes("abcd", move.old_s3)
    move.ingest_record()
    move.nodes.stop_nodes("abcd")
    move.launch_nodes("abcd", move.new_s3)
    for name in "abcd":
        move.check_node_exits(name, "copy the previous bucket again")
    move.copy_bucket()
    move.start_nodes("abcd", move.new_s3)
    with move.nodes.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        assert client.erase(["ann"]).wait_until("retrained", WAIT_SECONDS).matched_records == 1


def test_slow_bucket_accepts_records_through_one_endpoint_for_each_node(move):
    def delay_write(request):
        if request.command == "PUT":
            time.sleep(3)

    with ExitStack() as resources:
        servers = {name: resources.enter_context(run_mock_s3()) for name in "abcd"}
        for name, server in servers.items():
            server.objects = move.old_s3.objects
            move.launch_nodes(name, server)
        wait_until(lambda: all(map(move.nodes.is_listening, "abcd")), 400)
        move.nodes.stop_nodes("d")
        for server in servers.values():
            server.intercept_request = delay_write
        move.start_nodes("d", servers["d"])
        move.ingest_record()
        assert move.find_record() == ["old"]
