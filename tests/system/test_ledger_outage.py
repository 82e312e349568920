"""A ledger that answers nobody for some seconds delays erasures, and does not cost the leader its term."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from expunge.control.leader.term import LEDGER_TIMEOUT_SECONDS
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS


def test_leader_keeps_its_term_while_every_ledger_is_paused(start_cluster):
    cluster = start_cluster(create_config(), node_count=3)
    with cluster.create_client() as client, ThreadPoolExecutor() as executor:
        client.ingest(records := create_records(40))
        client.wait_until_settled(WAIT_SECONDS)
        processes = [psutil.Process(item.pid) for item in cluster.read_description().processes]
        ledgers = [process for process in processes if "".join(process.cmdline()).strip().endswith("/ledger")]
        assert len(ledgers) == 3
        for ledger in ledgers:
            ledger.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        erasure = executor.submit(client.erase, [records[0]["user_id"]])
        try:
            while (elapsed_seconds := time.monotonic() - start_time) < LEDGER_TIMEOUT_SECONDS + 1.5:
                assert client.get_status().leader_uptime_seconds > elapsed_seconds
                time.sleep(0.25)
            assert not erasure.done()
        finally:
            for ledger in ledgers:
                ledger.send_signal(signal.SIGCONT)
        assert erasure.result().acknowledged_at is not None
        assert client.get_status().leader_uptime_seconds > LEDGER_TIMEOUT_SECONDS
