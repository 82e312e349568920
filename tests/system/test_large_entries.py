"""After a large ledger entry, jobs and ingests read only a part of its tombstones, and stay exact."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil

from expunge.control.state.entities import MAX_SMALL_ENTRY_BYTES
from expunge.formats import TOMBSTONE_BYTES
from expunge.services.ledger.database import read_intact_items
from expunge.storage.ledger.client import ENTRY_PREFIX
from tests.support.commands import get_json_output
from tests.support.disks import replace_directory
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker
from tests.system.test_ledger_archive_recovery import take_snapshot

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


def test_concurrent_packed_lists_are_exact_after_a_restore_and_after_a_rollback_of_every_disk(start_cluster, tmp_path):
    """The backup has the first lists, and only the ledger archive has the others."""
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    config = create_config(extra=f'[cluster]\nledger_archive = "{archive_directory}"\n')
    cluster, records = start_cluster(config), create_records()
    all_records = records[:]

    def erase_lists(*indexes):
        lists = [[f"u{index}", *(f"absent{index}-{number}" for number in range(ABSENT_COUNT))] for index in indexes]
        with cluster.create_client() as client, ThreadPoolExecutor() as executor:
            erasures = list(executor.map(lambda user_ids: client.erase(user_ids, wait="retrained"), lists))
        for index, erasure in zip(indexes, erasures, strict=True):
            remaining_records = remove_users(records, [f"u{index}"])
            assert erasure.matched_records == len(records) - len(remaining_records) > 0
            records[:] = remaining_records

    def check_records():
        with cluster.create_client() as client:
            wait_until(lambda: get_settled_digests(client) == compute_expected_digests(records))
            assert client.ingest(all_records).suppressed == len(all_records) - len(records)

    with cluster.create_client() as client:
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
    erase_lists(0, 1, 2)
    get_json_output("backup", "--output", tmp_path / "backup", "--data-directory", cluster.data_directory)
    take_snapshot(cluster, tmp_path / "snapshot")
    erase_lists(3, 4)
    cluster.stop()
    values = [item.value for item in read_intact_items(cluster.data_directory / "node-0/ledger", ENTRY_PREFIX).items]
    assert 5 * 16 * ABSENT_COUNT < sum(map(len, values)) < 5 * TOMBSTONE_BYTES * ABSENT_COUNT
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    cluster.start()
    check_records()
    cluster.stop()
    replace_directory(cluster.data_directory, tmp_path / "snapshot")
    get_json_output("restore", "--backup", tmp_path / "backup", "--data-directory", cluster.data_directory)
    cluster.start()
    check_records()
