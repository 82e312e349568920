"""What a backup reveals about purged users after a store has lost its buffered checkpoints."""

import signal

from expunge.cluster.backup.directory import Backup
from tests.cluster.test_backup_privacy import read_shard_manifest
from tests.support.in_memory_shard import create_record
from tests.support.restores import run_backup
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


def test_checkpoint_counts_in_a_backup_do_not_identify_the_shard_of_a_purged_user(start_cluster, tmp_path):
    cluster = start_cluster(create_config(extra='[model]\nname = "network"\n'), node_count=1)
    with cluster.create_client() as client:
        client.ingest([create_record(f"u{index}", offset) for index in range(40) for offset in range(12)])
        client.wait_until_settled(WAIT_SECONDS)
        cluster.signal_processes(signal.SIGKILL, role="store")
        client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        client.wait_until_settled(WAIT_SECONDS)
        run_backup(cluster, tmp_path / "backup")
    backup = Backup(tmp_path / "backup")
    checkpoint_counts = [len(read_shard_manifest(backup, shard).checkpoints) for shard in backup.shards]
    assert len(set(checkpoint_counts)) == 1, checkpoint_counts
