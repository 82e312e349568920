"""Clients that start before the nodes meet each port as it opens, at the founding and after a crash of all nodes."""

import errno
import itertools
import json
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.error import URLError

from tests.support.in_memory_shard import create_record
from tests.support.machines import MachineCluster
from tests.support.system import compute_expected_digests, get_settled_digests
from tests.support.waiting import WAIT_SECONDS, wait_until

REQUEST_COUNT = 4


class EarlyClients:
    """One thread for each kind of request and node. Each repeats a refused request, as a load balancer would."""

    def __init__(self, cluster):
        self.records, self.erased_ids, self.max_version = [], [], 0
        self._cluster, self._numbers, self._lock = cluster, itertools.count(), threading.Lock()

    def run_until_answered(self):
        """Launch the nodes once every thread has found its port closed. Return once each has its answers."""
        self._closed_counts, senders = Counter(), (self._ingest_record, self._erase_user, self._predict_text)
        clients = list(itertools.product(senders, self._cluster.nodes))

        def repeat_request(send, name):
            for _ in range(REQUEST_COUNT):
                send(name)

        with ThreadPoolExecutor(len(clients)) as executor:
            futures = [executor.submit(repeat_request, *client) for client in clients]
            wait_until(lambda: any(item.done() for item in futures) or len(self._closed_counts) == len(clients))
            self._cluster.start_nodes()
        for future in futures:
            future.result()

    def _send_until_answered(self, name, role, path, body):
        url, deadline = self._cluster.get_url(name, role) + path, time.monotonic() + 2 * WAIT_SECONDS
        while True:
            try:
                reply = self._cluster.send_request(url, self._cluster.secrets.token, body)
            except URLError as error:
                assert isinstance(error.reason, ConnectionRefusedError), error
                self._closed_counts[url] += 1
            else:
                if reply.status == 200:
                    return json.loads(reply.body)
                assert reply.status == 503 and reply.headers["Retry-After"], (url, reply)
                time.sleep(0.25)  # Trainers have the lowest priority, so a busy loop would starve them.
            assert time.monotonic() < deadline, f"{url} does not answer"
            time.sleep(0.01)

    def _ingest_record(self, name):
        """The request also has a record of the last erased user, whom a gateway that has just started must know."""
        record = create_record(f"kept{next(self._numbers)}", None)
        erased_records = [create_record(user_id, None) for user_id in self.erased_ids[-1:]]
        reply = self._send_until_answered(name, "gateway", "/v1/records", {"records": [record, *erased_records]})
        assert (reply["accepted"], reply["suppressed"]) == (1, len(erased_records))
        self.records.append(record)

    def _erase_user(self, name):
        user_id = f"erased{next(self._numbers)}"
        reply = self._send_until_answered(name, "gateway", "/v1/erasures", {"user_ids": [user_id]})
        self.erased_ids.append(user_id)
        self._record_version(reply["first_clean_version"])

    def _predict_text(self, name):
        min_version = self.max_version
        version = self._send_until_answered(name, "predictor", "/v1/predict", {"texts": ["word1"]})["version"]
        assert version >= min_version
        self._record_version(version)

    def _record_version(self, version):
        with self._lock:
            self.max_version = max(self.max_version, version)


def is_port_closed(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == errno.ECONNREFUSED


def test_requests_from_the_first_open_port_are_refused_or_answered_correctly(tmp_path):
    with MachineCluster(tmp_path) as cluster, cluster.create_client() as client:
        clients = EarlyClients(cluster)
        clients.run_until_answered()
        cluster.kill_nodes(*cluster.nodes)
        # A process that is still exiting would reset a connection.
        ports = [node.get_port(role) for node in cluster.nodes.values() for role in ("gateway", "predictor")]
        wait_until(lambda: all(map(is_port_closed, ports)))
        clients.run_until_answered()
        assert client.ingest([create_record(user_id, 0) for user_id in clients.erased_ids]).accepted == 0
        assert get_settled_digests(client) == compute_expected_digests(clients.records)
