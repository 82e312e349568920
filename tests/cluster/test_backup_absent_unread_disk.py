"""A backup while the node with the unread records is down."""

import shutil
import signal

from tests.support.commands import run_expunge
from tests.support.disks import create_canary
from tests.support.restores import RECORDS, delete_archive
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


def test_backup_fails_while_a_disk_with_known_unread_records_is_absent(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=3)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    cluster.stop()
    for name in ("node-0", "node-1", "node-2/ledger", "metadata"):
        shutil.rmtree(cluster.data_directory / name)
    delete_archive(cluster)
    cluster.start()
    wait_until(lambda: "unread_data" in list_problem_codes(cluster))
    with cluster.create_client() as client:
        client.ingest([create_canary("new")])
    # The supervisor restarts the controllers, and the stopped store never reports to the new leader.
    cluster.signal_processes(signal.SIGSTOP, "node-2", "store")
    cluster.signal_processes(signal.SIGKILL, role="controller")
    result = run_expunge("backup", "--data-directory", cluster.data_directory, "--output", tmp_path / "backup")
    cluster.signal_processes(signal.SIGCONT, "node-2", "store")
    assert result.returncode == 1, result.stdout
