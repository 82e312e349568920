"""What the checkpoints in a backup reveal about purged users to a reader without the secrets."""

from expunge.cluster.backup.directory import Backup
from tests.cluster.test_backup_privacy import read_shard_manifest
from tests.support.in_memory_shard import create_record
from tests.support.restores import run_backup
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


def test_checkpoints_in_a_backup_do_not_identify_the_shard_of_a_purged_user(start_cluster, tmp_path):
    cluster = start_cluster(create_config(min_slice_seconds=0.2), node_count=1)
    with cluster.create_client() as client:
        for start in (0, 4, 8):
            offsets = range(start, start + 4)
            client.ingest([create_record(f"u{index}", offset) for index in range(40) for offset in offsets])
            client.wait_until_settled(WAIT_SECONDS)
        client.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        run_backup(cluster, tmp_path / "backup")
    backup = Backup(tmp_path / "backup")
    manifests = [read_shard_manifest(backup, shard) for shard in backup.shards]
    layouts = {tuple((entry.is_full, entry.is_durable) for entry in item.checkpoints) for item in manifests}
    assert len(layouts) == 1
