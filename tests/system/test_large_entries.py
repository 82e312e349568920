"""After a large ledger entry, jobs and ingests read only a part of its tombstones, and stay exact."""

import signal
from contextlib import ExitStack

import psutil

from expunge.control.state.entities import MAX_SMALL_ENTRY_BYTES
from expunge.formats import TOMBSTONE_BYTES
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

ABSENT_COUNT = MAX_SMALL_ENTRY_BYTES // TOMBSTONE_BYTES


def pause_processes(cluster, stack, name_suffix):
    description = cluster.read_description()
    processes = [psutil.Process(item.pid) for item in (*description.processes, *description.agents)]
    processes = [process for process in processes if " ".join(process.cmdline()).strip().endswith(name_suffix)]
    assert processes
    for process in processes:
        process.suspend()
        stack.callback(process.resume)


def test_large_lists_are_exact_without_agents_without_one_ledger_and_on_a_worker(start_cluster, tmp_path):
    cluster, records = start_cluster(create_config()), create_records()
    description = cluster.read_description()

    def erase_list(first_index):
        user_ids = [f"u{index}" for index in range(first_index, first_index + 20)]
        erased_records = [record for record in records if record["user_id"] in user_ids]
        erasure = client.erase([*user_ids, *(f"absent{first_index}-{index}" for index in range(ABSENT_COUNT))])
        assert client.ingest([*erased_records, records[-1]]).suppressed == len(erased_records) > 0
        erasure.wait_until("purged", WAIT_SECONDS)
        assert (erasure.matched_records, erasure.unmatched_count) == (len(erased_records), ABSENT_COUNT)
        records[:] = remove_users(records, user_ids)
        assert get_settled_digests(client) == compute_expected_digests(records)

    with cluster.create_client() as client, ExitStack() as stack:
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
        erase_list(0)
        with ExitStack() as pauses:
            pause_processes(cluster, pauses, "/agent")
            pause_processes(cluster, pauses, "node-1/ledger")
            erase_list(20)
        variables = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.worker_token}
        stack.enter_context(run_worker(tmp_path / "worker", variables, "--slots=2"))
        wait_until(lambda: sum(worker.trainer_count for worker in client.get_status().workers) == 2)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        stack.callback(cluster.signal_processes, signal.SIGCONT, role="trainer")
        erase_list(40)
